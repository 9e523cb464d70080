//! Measures the CPU time that a leaf spends on its feed, by replaying a stopped node's log into a new store.
//!
//! The batches before the first blob delta, which hold the initial tree, are not timed.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use weir_format::{Batch, Kind};
use weir_store::disk::FileDisk;
use weir_store::{Arrival, Store, StoreOptions, StoreWriter};

#[derive(Parser)]
struct Arguments {
    /// The store directory of a stopped hub or leaf that has run the handoff benchmark
    store_directory: PathBuf,
    /// Replay into this many stores in turn, so that each runs with cold processor caches as on a shared machine
    #[arg(long, default_value_t = 16)]
    leaves: usize,
    /// The size of each store's cache of delta bases [default: a leaf's]
    #[arg(long)]
    base_cache_bytes: Option<usize>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let source = open_store(&arguments.store_directory, StoreOptions::for_hub())?;
    let batches = read_batches(source.store())?;
    let has_delta = |batch: &Batch| {
        batch.parse_records().is_ok_and(|records| records.iter().any(|record| record.base().is_some()))
    };
    let (initial, pushes) =
        batches.split_at(batches.iter().position(has_delta).context("the store has no blob delta")?);
    let mut options = StoreOptions::for_leaf();
    options.base_cache_bytes = arguments.base_cache_bytes.unwrap_or(options.base_cache_bytes);
    let directory = tempfile::tempdir()?;
    let open_leaf = |index: usize| open_store(&directory.path().join(index.to_string()), options.clone());
    let mut leaves: Vec<StoreWriter> = (0..arguments.leaves).map(open_leaf).collect::<Result<_>>()?;
    replay_batches(&mut leaves, initial)?;
    let [verify, store] = replay_batches(&mut leaves, pushes)?;

    let records: Vec<_> = pushes.iter().map(Batch::parse_records).collect::<Result<Vec<_>, _>>()?.concat();
    let push_count = records.iter().filter(|record| record.kind == Kind::Manifest).count() as f64;
    let blobs = || records.iter().filter(|record| record.kind == Kind::Blob);
    let to_microseconds =
        |total: Duration| (total.as_secs_f64() * 1e6 / push_count / leaves.len() as f64).round();
    let report = serde_json::json!({
        "push_count": push_count,
        "per_push": {
            "blob_count": blobs().count() as f64 / push_count,
            "blob_content_bytes": blobs().map(|record| f64::from(record.content_length)).sum::<f64>() / push_count,
            "feed_bytes": pushes.iter().map(|batch| batch.body.len() as f64).sum::<f64>() / push_count,
            "verify_microseconds": to_microseconds(verify),
            "store_microseconds": to_microseconds(store),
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
            let batch = store.read_batch(origin, sequence)?.context("the vector names an absent batch")?;
            batches.push((store.get_batch_position(origin, sequence)?, batch));
        }
    }
    batches.sort_by_key(|(position, _)| *position);
    Ok(batches.into_iter().map(|(_, batch)| batch).collect())
}

/// Returns the CPU time of verification, and that of appending, flushing and indexing.
fn replay_batches(leaves: &mut [StoreWriter], batches: &[Batch]) -> Result<[Duration; 2]> {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    let mut totals = [Duration::ZERO; 2];
    // At the peak rate, a leaf flushes about every second batch.
    for group in batches.chunks(2) {
        for leaf in leaves.iter_mut() {
            let started = get_cpu_time()?;
            let mut verify_time = Duration::ZERO;
            for batch in group {
                let verify_started = get_cpu_time()?;
                let records = leaf.store().verify_body(batch.body.clone())?;
                verify_time += get_cpu_time()? - verify_started;
                leaf.append(batch.origin, batch.sequence, records, Arrival::default())?;
            }
            leaf.flush()?;
            leaf.run_jobs()?;
            totals[0] += verify_time;
            totals[1] += get_cpu_time()? - started - verify_time;
        }
    }
    Ok(totals)
}
