//! Measures the CPU time that a leaf spends on its feed, by replaying a stopped node's log into a new store.
//!
//! The batches before the first blob delta, which hold the initial tree, are not timed.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::usage::get_process_cpu_time;
use anyhow::{Context, Result};
use clap::Args;
use weir_format::{Batch, Kind};
use weir_store::disk::FileDisk;
use weir_store::{Arrival, Store, StoreOptions, StoreWriter, UnverifiedRecords};

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    /// The store directory of a stopped hub or leaf that has run the handoff benchmark
    store_directory: PathBuf,
    /// Replay into this many stores in turn, so that each runs with cold processor caches as on a shared machine
    #[arg(long, default_value_t = 16)]
    leaves: usize,
    /// The batches that a leaf verifies together and then flushes
    #[arg(long, default_value = "2")]
    group_size: std::num::NonZeroUsize,
    /// The most threads that verify a group [default: a leaf's]
    #[arg(long)]
    threads: Option<usize>,
    /// The size of each store's cache of delta bases [default: a leaf's]
    #[arg(long)]
    base_cache_bytes: Option<usize>,
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let source = open_store(&arguments.store_directory, StoreOptions::for_hub())?;
    let batches = read_batches(source.store())?;
    let has_delta = |batch: &Batch| {
        batch
            .parse_records()
            .is_ok_and(|records| records.iter().any(|record| record.base().is_some()))
    };
    let (initial, pushes) = batches.split_at(
        batches
            .iter()
            .position(has_delta)
            .context("the store has no blob delta")?,
    );
    let mut options = StoreOptions::for_leaf();
    options.base_cache_bytes = arguments
        .base_cache_bytes
        .unwrap_or(options.base_cache_bytes);
    options.verification_thread_count = arguments
        .threads
        .unwrap_or(options.verification_thread_count);
    let directory = tempfile::tempdir()?;
    let open_leaf =
        |index: usize| open_store(&directory.path().join(index.to_string()), options.clone());
    let mut leaves: Vec<StoreWriter> = (0..arguments.leaves)
        .map(open_leaf)
        .collect::<Result<_>>()?;
    replay_batches(&mut leaves, initial, 1)?;
    let timings = replay_batches(&mut leaves, pushes, arguments.group_size.get())?;

    let records: Vec<_> = pushes
        .iter()
        .map(Batch::parse_records)
        .collect::<Result<Vec<_>, _>>()?
        .concat();
    let push_count = records
        .iter()
        .filter(|record| record.kind == Kind::Manifest)
        .count() as f64;
    let blobs = || records.iter().filter(|record| record.kind == Kind::Blob);
    let to_microseconds =
        |total: Duration| (total.as_secs_f64() * 1e6 / push_count / leaves.len() as f64).round();
    let report = serde_json::json!({
        "push_count": push_count,
        "per_push": {
            "blob_count": blobs().count() as f64 / push_count,
            "blob_content_bytes": blobs().map(|record| f64::from(record.content_length)).sum::<f64>() / push_count,
            "feed_bytes": pushes.iter().map(|batch| batch.body.len() as f64).sum::<f64>() / push_count,
            "verify_microseconds": to_microseconds(timings.verify_cpu_time),
            "verify_wall_microseconds": to_microseconds(timings.verify_wall_time),
            "store_microseconds": to_microseconds(timings.store_cpu_time),
        },
        "log_bytes": leaves[0].store().get_status().log_bytes,
    });
    println!("{report}");
    Ok(())
}

fn open_store(directory: &Path, options: StoreOptions) -> Result<StoreWriter> {
    std::fs::create_dir_all(directory)?;
    Ok(StoreWriter::open(Arc::new(FileDisk::open(directory)?), options)?.0)
}

/// Returns every replicated batch, in log order.
fn read_batches(store: &Store) -> Result<Vec<Batch>> {
    let mut batches = Vec::new();
    for (origin, last_sequence) in store.get_vector().iter() {
        for sequence in 1..=last_sequence {
            let batch = store
                .read_batch(origin, sequence)?
                .context("the vector names an absent batch")?;
            batches.push((store.get_batch_position(origin, sequence)?, batch));
        }
    }
    batches.sort_by_key(|(position, _)| *position);
    Ok(batches.into_iter().map(|(_, batch)| batch).collect())
}

/// The time of a replay, summed over the leaves.
#[derive(Default)]
struct Timings {
    verify_cpu_time: Duration,
    verify_wall_time: Duration,
    /// Appending, flushing and indexing.
    store_cpu_time: Duration,
}

fn replay_batches(
    leaves: &mut [StoreWriter],
    batches: &[Batch],
    group_size: usize,
) -> Result<Timings> {
    let mut timings = Timings::default();
    for group in batches.chunks(group_size) {
        for leaf in leaves.iter_mut() {
            let (start_cpu_time, start_time) = (get_process_cpu_time(), Instant::now());
            let bodies = group
                .iter()
                .map(|batch| UnverifiedRecords::parse(batch.body.clone()))
                .collect();
            let results = leaf.store().verify_bodies(bodies);
            timings.verify_wall_time += start_time.elapsed();
            let verified_cpu_time = get_process_cpu_time();
            for (batch, records) in group.iter().zip(results) {
                leaf.append(batch.origin, batch.sequence, records?, Arrival::default())?;
            }
            leaf.flush()?;
            leaf.run_jobs()?;
            timings.verify_cpu_time += verified_cpu_time - start_cpu_time;
            timings.store_cpu_time += get_process_cpu_time() - verified_cpu_time;
        }
    }
    Ok(timings)
}
