//! The history of the handoff benchmark, without processes or files: agents commit, merge a neighbour's head, and
//! hand the result to another agent. The same seed gives the same ids, so `digest` shows whether a result changed.

use std::collections::BTreeMap;

use crate::statistics::summarize_samples;
use crate::usage::get_process_cpu_time;
use crate::workload::{SourceTree, sample_zipf};
use anyhow::Result;
use clap::Args;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use weir_format::{Id, Kind, Record};
use weir_history::{HistoryError, MergeRequest, RecordSink};

use super::merges::commit_edits;
use super::repository::{Changes, Repository, make_header, to_entries};

const AGENTS_PER_MACHINE: usize = 8;
/// One checkout in this many reads its blobs.
const CHECKOUT_SAMPLE_INTERVAL: usize = 25;

#[derive(Args)]
pub(super) struct Arguments {
    #[arg(long, default_value_t = 100)]
    machine_count: usize,
    #[arg(long, default_value_t = 10_000)]
    push_count: usize,
    /// Pushes in each line of output. At 5,000 a minute, 2,500 are 30 s
    #[arg(long, default_value_t = 2_500)]
    window: usize,
    /// The store's cache of delta bases, as in a daemon that is running commands
    #[arg(long, default_value_t = 64)]
    base_cache_megabytes: usize,
    /// Count the files with conflict markers as new blobs. A working tree keeps them in its journal
    #[arg(long)]
    push_conflict_markers: bool,
}

#[derive(Default)]
struct Samples(BTreeMap<&'static str, Vec<f64>>);

impl Samples {
    fn add(&mut self, name: &'static str, value: usize) {
        self.0.entry(name).or_default().push(value as f64);
    }

    /// Runs `function`, and records the CPU time of all threads in milliseconds.
    fn measure<T>(&mut self, name: &'static str, function: impl FnOnce() -> T) -> T {
        let read_clock = || get_process_cpu_time().as_secs_f64() * 1e3;
        let start_time = read_clock();
        let result = function();
        self.0
            .entry(name)
            .or_default()
            .push(read_clock() - start_time);
        result
    }
}

type NewBlobs = BTreeMap<Id, Record>;

/// Collects records, so that storing them is not timed.
#[derive(Default)]
struct BufferSink {
    records: parking_lot::Mutex<Vec<Record>>,
}

impl RecordSink for BufferSink {
    fn write_record(&self, record: Record) -> Result<(), HistoryError> {
        self.records.lock().push(record);
        Ok(())
    }

    fn flush(&self) -> Result<(), HistoryError> {
        Ok(())
    }
}

impl BufferSink {
    /// Stores the records, and adds them to `new_blobs`.
    fn store_records(self, repository: &Repository, new_blobs: &mut NewBlobs) -> Result<()> {
        for record in self.records.into_inner() {
            new_blobs.insert(record.id, record.clone());
            repository.sink.write_record(record)?;
        }
        Ok(repository.sink.flush()?)
    }
}

pub(super) fn run_benchmark(
    arguments: &Arguments,
    source: &SourceTree,
    random: &mut ChaCha8Rng,
) -> Result<()> {
    let (repository, root) = Repository::create_with_tree(source)?;
    repository
        .store
        .set_base_cache_capacity(arguments.base_cache_megabytes << 20);
    let mut heads = vec![root; arguments.machine_count * AGENTS_PER_MACHINE];
    let (mut samples, mut digest) = (Samples::default(), root);
    for sequence in 1..=arguments.push_count {
        let first_agent = random.random_range(0..arguments.machine_count) * AGENTS_PER_MACHINE;
        let sender = first_agent + sample_zipf(random, AGENTS_PER_MACHINE);
        let (ours, theirs) = (
            heads[sender],
            heads[first_agent + random.random_range(0..AGENTS_PER_MACHINE)],
        );
        let id = match random.random_bool(0.2) && ours != theirs {
            true => merge_heads(
                &repository,
                arguments,
                [ours, theirs],
                sequence,
                &mut samples,
            )?,
            false => commit_edits(&repository, ours, "task", sequence, source, random)?,
        };
        let receiver = random.random_range(0..heads.len());
        if sequence % CHECKOUT_SAMPLE_INTERVAL == 0 {
            read_checkout(&repository, heads[receiver], id, &mut samples)?;
        }
        (heads[sender], heads[receiver]) = (id, id);
        digest = Id::compute(Kind::Blob, &[digest.0, id.0].concat());
        if sequence % arguments.window == 0 {
            let summaries = std::mem::take(&mut samples).0.into_iter();
            let summaries: BTreeMap<_, _> = summaries
                .map(|(name, values)| (name, summarize_samples(values)))
                .collect();
            println!(
                "{}",
                json!({"push_count": sequence, "digest": digest, "stages": summaries})
            );
        }
    }
    Ok(())
}

/// Merges, and resolves each conflict by keeping every line but the markers.
fn merge_heads(
    repository: &Repository,
    arguments: &Arguments,
    [ours, theirs]: [Id; 2],
    sequence: usize,
    samples: &mut Samples,
) -> Result<Id> {
    let (history, sink, mut new_blobs) =
        (&repository.history, BufferSink::default(), NewBlobs::new());
    let request = MergeRequest {
        ours,
        others: &[theirs],
        keep_all_parents: false,
    };
    let merge = samples.measure("merge_ms", || history.merge(request, &sink))?;
    sink.store_records(repository, &mut new_blobs)?;
    let mut changes: Changes = merge
        .tree
        .changes
        .iter()
        .map(|change| (change.path.clone(), change.new))
        .collect();
    let (ours_tree, sink) = (history.load_tree(ours)?, BufferSink::default());
    for conflict in &merge.tree.conflicts {
        let Some(Some(file)) = changes.get_mut(&conflict.path) else {
            continue;
        };
        let content = history
            .read_content(file.content, usize::MAX)?
            .unwrap_or_default();
        if !arguments.push_conflict_markers {
            new_blobs.remove(&file.content.id);
        }
        let lines = content
            .split_inclusive(|&byte| byte == b'\n')
            .filter(|line| !b"<|=>".contains(&line[0]));
        let previous = ours_tree.find_file(&conflict.path).map(|file| file.content);
        file.content =
            history.write_content(lines.collect::<Vec<_>>().concat().into(), previous, &sink)?;
    }
    sink.store_records(repository, &mut new_blobs)?;
    let header = make_header("task", &merge.parents, sequence);
    let manifest = samples.measure("manifest_ms", || {
        history.build_resolved_manifest(header, Some(ours), to_entries(&changes))
    })?;
    repository.sink.write_manifest(&manifest)?;
    repository.sink.flush()?;
    samples.add("changed_file_count", changes.len());
    samples.add("conflict_count", merge.tree.conflicts.len());
    samples.add("manifest_entry_count", manifest.entry_count());
    samples.add("new_blob_count", new_blobs.len());
    samples.add(
        "new_blob_payload_bytes",
        new_blobs.values().map(|record| record.payload.len()).sum(),
    );
    samples.add(
        "new_blob_content_bytes",
        new_blobs
            .values()
            .map(|record| record.content_length as usize)
            .sum(),
    );
    Ok(manifest.id())
}

fn read_checkout(repository: &Repository, old: Id, new: Id, samples: &mut Samples) -> Result<()> {
    let changes = samples.measure("checkout_diff_ms", || {
        repository.history.diff(Some(old), Some(new))
    })?;
    let read_blobs = || {
        let files = changes.iter().filter_map(|change| change.new);
        files
            .map(|file| Ok(repository.history.compute_content_length(file.content)? as usize))
            .sum::<Result<usize>>()
    };
    let byte_count = samples.measure("checkout_read_ms", read_blobs)?;
    samples.add("checkout_file_count", changes.len());
    samples.add("checkout_bytes", byte_count);
    Ok(())
}
