//! Blob deltas against whole compressed blobs: bytes, CPU time, and reads through long chains.

use crate::workload::SourceTree;
use anyhow::{Context, Result, ensure};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use weir_format::{Artifact, FileState, Kind, Mode, Record};
use weir_history::RecordSink;
use weir_store::disk::MemoryDisk;

use super::measure;
use super::repository::{Changes, Repository, make_header};

const COMMIT_COUNT: usize = 1_000;
const FILES_PER_COMMIT: usize = 5;
const CHAINED_FILE_COUNT: u64 = 2_000;

pub(super) fn run_benchmark(source: &SourceTree, random: &mut ChaCha8Rng) -> Result<()> {
    for uses_deltas in [false, true] {
        measure_commits(source, &mut random.clone(), uses_deltas)?;
    }
    for (uses_deltas, version_count) in [(false, 1), (true, 8), (true, 32), (true, 100)] {
        measure_chain_reads(source, &mut random.clone(), uses_deltas, version_count)?;
    }
    Ok(())
}

/// Each commit changes three lines in each of five files.
fn measure_commits(source: &SourceTree, random: &mut ChaCha8Rng, uses_deltas: bool) -> Result<()> {
    let (repository, mut head) = Repository::create_with_tree(source)?;
    let initial_log_bytes = repository.store.get_status().log_bytes;
    let [
        mut blob_bytes,
        mut payload_bytes,
        mut plain_bytes,
        mut skip_bytes,
    ] = [0; 4];
    let (mut encode_time, mut store_time) = (0.0, 0.0);
    for sequence in 1..=COMMIT_COUNT {
        let (tree, mut changes) = (repository.history.load_tree(head)?, Changes::new());
        while changes.len() < FILES_PER_COMMIT {
            let path = source
                .get_path(source.choose_popular_key(random))
                .into_bytes();
            if changes.contains_key(&path) {
                continue;
            }
            let base_id = tree
                .find_file(&path)
                .context("no file is deleted")?
                .content
                .id;
            let artifact = Artifact::parse(
                Kind::Blob,
                source
                    .text
                    .edit_text(random, &repository.history.read_blob(base_id)?)
                    .into(),
            )?;
            let (record, time) = measure(|| match uses_deltas {
                true => repository
                    .history
                    .read_blob(base_id)
                    .map(|base| Record::from_artifact_with_base(&artifact, base_id, &base)),
                false => Ok(Record::from_artifact(&artifact)),
            });
            let record = record?;
            encode_time += time;
            blob_bytes += record.get_encoded_length();
            payload_bytes += record.payload.len();
            let (result, time) = measure(|| repository.sink.write_record(record));
            result?;
            store_time += time;
            changes.insert(
                path,
                Some(FileState {
                    mode: Mode::File,
                    content: artifact.reference(),
                }),
            );
        }
        let manifest =
            repository.commit(make_header("main", &[head], sequence), Some(head), &changes)?;
        let is_plain = manifest.header().baseline == Some(head);
        head = manifest.id();
        *if is_plain {
            &mut plain_bytes
        } else {
            &mut skip_bytes
        } += Record::from_artifact(&Artifact::Manifest(manifest)).get_encoded_length();
    }
    let report = json!({
        "uses_deltas": uses_deltas,
        "record_bytes_per_commit": (blob_bytes + plain_bytes + skip_bytes) / COMMIT_COUNT,
        "of_which": {
            "blob_payloads": payload_bytes / COMMIT_COUNT,
            "blob_headers": (blob_bytes - payload_bytes) / COMMIT_COUNT,
            "plain_manifests": plain_bytes / COMMIT_COUNT,
            "skip_manifests": skip_bytes / COMMIT_COUNT,
        },
        "log_bytes_per_commit": (repository.store.get_status().log_bytes - initial_log_bytes) / COMMIT_COUNT as u64,
        "encode_us_per_commit": (encode_time * 1000.0) as usize / COMMIT_COUNT,
        "verify_us_per_commit": (store_time * 1000.0) as usize / COMMIT_COUNT,
    });
    println!("{report}");
    Ok(())
}

/// Edits every file `version_count` times, then reads the last versions from a newly opened store.
fn measure_chain_reads(
    source: &SourceTree,
    random: &mut ChaCha8Rng,
    uses_deltas: bool,
    version_count: usize,
) -> Result<()> {
    let repository = Repository::open(MemoryDisk::new(0))?;
    let mut files: Vec<_> = (0..CHAINED_FILE_COUNT)
        .map(|key| (source.generate_content(key), None))
        .collect();
    for _ in 0..version_count {
        for (content, file) in &mut files {
            *content = source.text.edit_text(random, content);
            *file = Some(repository.write_file(content.clone(), file.filter(|_| uses_deltas))?);
        }
        repository.sink.flush()?;
    }
    let repository = Repository::open(repository.disk.snapshot(0))?;
    let mut read_time = 0.0;
    for (content, file) in &files {
        let id = file.context("there is a version")?.content.id;
        let (blob, time) = measure(|| repository.history.read_blob(id));
        ensure!(blob? == content, "the blob {id} has the wrong content");
        read_time += time;
    }
    let read_us_per_file = (read_time * 1000.0 / files.len() as f64).round();
    println!(
        "{}",
        json!({"uses_deltas": uses_deltas, "version_count": version_count, "read_us_per_file": read_us_per_file})
    );
    Ok(())
}
