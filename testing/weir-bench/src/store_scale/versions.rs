//! Fills a store with many versions of files of 50 KB. Each is a delta that replaces three lines, and is verified as a
//! hub verifies a push.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rand::Rng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use weir_format::{Artifact, Entry, Id, Manifest, ManifestHeader, Record, Reference};
use weir_history::{History, Tree};
use weir_store::{HeadQuery, Store, StoreError, StoreOptions, VerifiedRecords};

use super::open_store;
use super::pipeline::{append_batch, run_pipeline};
use crate::landing_throughput::task::{commit, to_artifact};
use crate::workload::tasks::{File, generate_region};
use crate::workload::{TextGenerator, make_random};

/// Each stream has a thread, a branch and its share of the files.
const STREAM_COUNT: usize = 8;
const FILE_BYTES: usize = 50_000;
const FILES_PER_COMMIT: usize = 20;
const FILES_PER_PUSH: usize = 100;
/// The branch whose head has the last version of every file.
const MERGED_BRANCH: &str = "versions";
const MAX_ATTEMPT_COUNT: usize = 600_000;

/// Shapes the history.
#[derive(Args)]
pub(super) struct Arguments {
    /// The number of files. A fill that is continued must have the same
    #[arg(long, default_value_t = 60_000)]
    files: usize,
    /// The mean number of versions of each file
    #[arg(long, default_value_t = 667)]
    versions: usize,
    /// Stop when the disk has less free space than this, in GB
    #[arg(long, default_value_t = 8)]
    min_free_gb: u64,
}

/// What a stream has written. The message of each of its commits records it.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    blob_count: usize,
    logical_bytes: usize,
}

struct Stream<'a> {
    store: &'a Store,
    index: usize,
    files: Vec<File>,
    tree: Tree,
    progress: Progress,
}

fn find_head(store: &Store, branch: &str) -> Result<Option<Id>> {
    let query = HeadQuery {
        branch: Some(branch),
        ..HeadQuery::default()
    };
    Ok(store.list_heads(query, 1)?.first().map(|head| head.id))
}

fn format_branch(stream_index: usize) -> String {
    format!("versions-{stream_index}")
}

impl<'a> Stream<'a> {
    /// Continues after the stream's last commit in `store`, if it has one.
    fn open(store: &'a Store, index: usize, file_count: usize) -> Result<Self> {
        let head = find_head(store, &format_branch(index))?;
        let tree = History::new(Arc::new(store.clone())).load_tree(head)?;
        let progress = match head
            .map(|id| store.read_artifact(Reference::manifest(id)))
            .transpose()?
        {
            Some(Some(Artifact::Manifest(manifest))) => {
                serde_json::from_str(&manifest.header().message)?
            }
            _ => Progress::default(),
        };
        let (text, mut random) = (TextGenerator::new(1), make_random(1, index as u64));
        let load_file = |number| {
            let path = format!(
                "services-{index}/component-{}/src/module-{number}.rs",
                number / 20
            );
            let content = match tree.find_file(path.as_bytes()) {
                Some(file) => store
                    .read_blob(file.content.id)?
                    .context("a blob is absent")?,
                None => text.generate_text(&mut random, FILE_BYTES).into(),
            };
            Ok(File::new(path, content))
        };
        let files = (0..file_count).map(load_file).collect::<Result<_>>()?;
        Ok(Self {
            store,
            index,
            files,
            tree,
            progress,
        })
    }

    /// Returns the records of the next commits: first those that add the files, and then those that edit them.
    fn create_push(&mut self) -> Result<Vec<Record>> {
        let (blob_count, file_count) = (self.progress.blob_count, self.files.len());
        let mut random = make_random(blob_count as u64 + 2, self.index as u64);
        let is_initial = blob_count < file_count;
        let indexes = if is_initial {
            Vec::from_iter(blob_count..file_count.min(blob_count + FILES_PER_COMMIT))
        } else {
            rand::seq::index::sample(&mut random, file_count, FILES_PER_PUSH.min(file_count))
                .into_vec()
        };
        let mut records = Vec::new();
        for indexes in indexes.chunks(FILES_PER_COMMIT) {
            for &index in indexes {
                let file = &mut self.files[index];
                if is_initial {
                    records.push(Record::from_artifact(&to_artifact(file)));
                } else {
                    let region_index = random.random_range(0..file.count_regions());
                    let edited = file.replace_region(region_index, &generate_region(&mut random));
                    records.push(Record::from_artifact_with_base(
                        &to_artifact(&edited),
                        file.id,
                        &file.content,
                    ));
                    *file = edited;
                }
                self.progress.blob_count += 1;
                self.progress.logical_bytes += file.content.len();
            }
            let entries = indexes.iter().map(|&index| to_entry(&self.files[index]));
            let message = serde_json::to_string(&self.progress)?;
            self.tree = commit(
                &self.tree,
                &format_branch(self.index),
                message,
                entries,
                &mut records,
            )?;
        }
        Ok(records)
    }

    /// A base may be in the previous push, which the writer has yet to append.
    fn verify_push(&self, records: &[Record]) -> Result<VerifiedRecords> {
        for _ in 1..MAX_ATTEMPT_COUNT {
            match self.store.verify_records(records) {
                Err(StoreError::MissingBase(_)) => std::thread::sleep(Duration::from_millis(1)),
                result => return Ok(result?),
            }
        }
        Ok(self.store.verify_records(records)?)
    }

    fn send_pushes(
        mut self,
        directory: &Path,
        arguments: &Arguments,
        sender: &SyncSender<VerifiedRecords>,
    ) -> Result<Self> {
        while self.progress.blob_count < self.files.len() * arguments.versions {
            let space = rustix::fs::statvfs(directory)?;
            ensure!(
                space.f_bavail * space.f_frsize >= arguments.min_free_gb * 1_000_000_000,
                "the disk has less than --min-free-gb {} free; the same command continues the fill",
                arguments.min_free_gb
            );
            let records = self.create_push()?;
            sender.send(self.verify_push(&records)?)?;
        }
        Ok(self)
    }
}

fn to_entry(file: &File) -> Entry<'_> {
    Entry {
        path: file.path.as_bytes(),
        file: Some(file.get_state()),
    }
}

/// Returns a commit with the files of all `streams`, which replaces the head of [`MERGED_BRANCH`].
fn merge_streams(store: &Store, streams: &[Stream<'_>]) -> Result<Record> {
    let heads = streams.iter().filter_map(|stream| stream.tree.id());
    let header = ManifestHeader {
        parents: Vec::from_iter(find_head(store, MERGED_BRANCH)?.into_iter().chain(heads)),
        branch: MERGED_BRANCH.to_owned(),
        ..ManifestHeader::default()
    };
    let files = streams.iter().flat_map(|stream| &stream.files);
    Ok(Record::from_artifact(&Artifact::Manifest(Manifest::build(
        &header,
        files.map(to_entry),
    )?)))
}

pub(super) fn fill_store(directory: &Path, arguments: &Arguments) -> Result<Value> {
    ensure!(
        arguments.files >= STREAM_COUNT,
        "--files must be at least {STREAM_COUNT}"
    );
    let options = StoreOptions {
        verification_thread_count: 1,
        ..StoreOptions::for_hub()
    };
    let (mut writer, _) = open_store(directory, options)?;
    let store = &writer.store().clone();
    let (sender, batches) = mpsc::sync_channel(STREAM_COUNT);
    let (streams, mut report) = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..STREAM_COUNT).map(move |index| {
            let sender = sender.clone();
            scope.spawn(move || {
                Stream::open(store, index, arguments.files / STREAM_COUNT)?
                    .send_pushes(directory, arguments, &sender)
            })
        }));
        let (_, report) = run_pipeline(&mut writer, batches)?;
        let streams = threads
            .into_iter()
            .map(|thread| thread.join().expect("no stream panics"));
        anyhow::Ok((streams.collect::<Result<Vec<_>>>()?, report))
    })?;
    append_batch(
        &mut writer,
        0,
        store.verify_records(&[merge_streams(store, &streams)?])?,
    )?;
    writer.flush()?;
    writer.run_jobs()?;
    let status = store.get_status();
    let sum_streams = |get_count: fn(&Progress) -> usize| -> usize {
        streams
            .iter()
            .map(|stream| get_count(&stream.progress))
            .sum()
    };
    let blob_count = sum_streams(|progress| progress.blob_count);
    ensure!(
        (status.blob_count, status.deferred_count) == (blob_count as u64, 0),
        "the store has {status:?}, for {blob_count} blobs"
    );
    report["store"] = json!({
        "blob_count": blob_count,
        "manifest_count": status.visible_count,
        "logical_bytes": sum_streams(|progress| progress.logical_bytes),
        "log_bytes": status.log_bytes,
        "index_bytes": status.index_bytes,
        "physical_bytes": crate::environment::measure_stored_bytes(directory),
    });
    Ok(report)
}
