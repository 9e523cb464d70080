//! Measures the deferred set through the sockets of real hubs. docs/performance/deferred.md has the results.

mod cluster;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use rayon::prelude::*;
use serde_json::{Value, json};
use weir_format::{Artifact, Id, Kind, Record, Reference};
use weir_lib::{DeferredQuery, PageRequest, Queries};

use self::cluster::TestCluster;
use crate::statistics::{Summary, summarize_samples, to_milliseconds};
use crate::workload::placeholder::{
    make_placeholder_blob, make_placeholder_content, make_placeholder_manifest,
};

const RECORDS_PER_PUSH: usize = 1000;
const FILES_PER_DELTA: usize = 3;
const FILES_PER_TREE: usize = 60_000;

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    /// Where to create the cluster
    #[arg(long, global = true, default_value = ".")]
    directory: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// The rate and CPU cost of blob arrivals, for each size of the deferred set
    Arrivals {
        #[arg(long, value_delimiter = ',', default_value = "0,20000,200000,2000000")]
        deferred_counts: Vec<usize>,
        #[arg(long, default_value_t = 2_000_000)]
        blob_count: usize,
        #[arg(long, default_value_t = 3)]
        repeat_count: usize,
    },
    /// Memory, status latency and restart time
    Memory {
        #[arg(long, default_value_t = 200_000)]
        delta_count: usize,
        #[arg(long, default_value_t = 1000)]
        full_count: usize,
    },
    /// The latency of other pushes while one blob promotes many manifests
    Promotion {
        #[arg(long, default_value_t = 100_000)]
        manifest_count: usize,
    },
    /// The requests that unresolvable manifests cause on hubs and leaves
    Requests {
        #[arg(long, default_value_t = 200_000)]
        deferred_count: usize,
        #[arg(long, default_value_t = 100)]
        leaf_count: usize,
        #[arg(long, default_value_t = 60)]
        duration_seconds: u64,
    },
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let Arguments { directory, command } = arguments;
    match command {
        Command::Arrivals {
            deferred_counts,
            blob_count,
            repeat_count,
        } => {
            for &deferred_count in deferred_counts
                .iter()
                .cycle()
                .take(deferred_counts.len() * repeat_count)
            {
                println!(
                    "{}",
                    measure_arrivals(&directory, deferred_count, blob_count)?
                );
            }
        }
        Command::Memory {
            delta_count,
            full_count,
        } => {
            println!("{}", measure_memory(&directory, delta_count, full_count)?);
        }
        Command::Promotion { manifest_count } => {
            for is_chain in [false, true] {
                println!(
                    "{}",
                    measure_promotion(&directory, manifest_count, is_chain)?
                );
            }
        }
        Command::Requests {
            deferred_count,
            leaf_count,
            duration_seconds,
        } => {
            let duration = Duration::from_secs(duration_seconds);
            println!(
                "{}",
                measure_requests(&directory, deferred_count, leaf_count, duration)?
            );
        }
    }
    Ok(())
}

fn make_manifest_record(number: usize, parent: Option<Id>, files: &[Reference]) -> Result<Record> {
    Ok(Record::from_artifact(&Artifact::Manifest(
        make_placeholder_manifest(number, parent, files)?,
    )))
}

fn make_pushes(
    numbers: Range<usize>,
    make: impl Fn(usize) -> Result<Record> + Sync,
) -> Result<Vec<Vec<Record>>> {
    numbers
        .into_par_iter()
        .chunks(RECORDS_PER_PUSH)
        .map(|chunk| chunk.into_iter().map(&make).collect())
        .collect()
}

fn make_blob_pushes(seed: u64, count: usize) -> Result<Vec<Vec<Record>>> {
    make_pushes(0..count, |number| {
        Ok(Record::from_content(
            Kind::Blob,
            make_placeholder_content(seed, number),
        )?)
    })
}

fn summarize_latencies(latencies: Vec<Duration>) -> Summary {
    summarize_samples(latencies.into_iter().map(to_milliseconds))
}

/// Pushes one visible manifest, and `count` deltas on it that each lack their own blobs of `seed`.
fn defer_deltas(cluster: &TestCluster, seed: u64, count: usize) -> Result<()> {
    let root = make_manifest_record(0, None, &[])?;
    cluster.push_all(vec![vec![root.clone()]])?;
    cluster.push_all(make_pushes(0..count, |number| {
        let files: [_; FILES_PER_DELTA] = std::array::from_fn(|index| {
            make_placeholder_blob(seed, number * FILES_PER_DELTA + index)
        });
        make_manifest_record(number, Some(root.id), &files)
    })?)?;
    cluster.wait_until(|status| status.summary.deferred_count == count as u64)
}

fn measure_arrivals(directory: &Path, deferred_count: usize, blob_count: usize) -> Result<Value> {
    let (cluster, seed) = (TestCluster::start(directory)?, rand::random());
    defer_deltas(&cluster, seed, deferred_count)?;
    // Lets the checkpoints and merges of the setup finish.
    std::thread::sleep(Duration::from_secs(2));
    let time_pushes = |seed, count: usize, promoted_count: usize| -> Result<Value> {
        let pushes = make_blob_pushes(seed, count)?;
        let (old_cpu_time, start) = (cluster.read_cpu_time()?, Instant::now());
        let latencies = cluster.push_all(pushes)?;
        cluster.wait_until(|status| status.summary.visible_count == 1 + promoted_count as u64)?;
        let seconds = start.elapsed().as_secs_f64();
        Ok(json!({
            "blobs_per_second": (count as f64 / seconds).round(),
            "hub_cpu_ns_per_blob": (cluster.read_cpu_time()? - old_cpu_time).as_nanos() as usize / count,
            "push_ms": summarize_latencies(latencies),
        }))
    };
    let unrelated = time_pushes(!seed, blob_count, 0)?;
    let promoted_count = deferred_count.min(blob_count / FILES_PER_DELTA);
    let awaited_count = promoted_count * FILES_PER_DELTA;
    let awaited = (awaited_count > 0)
        .then(|| time_pushes(seed, awaited_count, promoted_count))
        .transpose()?;
    cluster.wait_until(|status| status.blob_count == (blob_count + awaited_count) as u64)?;
    Ok(json!({ "deferred_count": deferred_count, "unrelated": unrelated, "awaited": awaited }))
}

fn measure_memory(directory: &Path, delta_count: usize, full_count: usize) -> Result<Value> {
    let (cluster, seed) = (TestCluster::start(directory)?, rand::random());
    let empty_mb = cluster.read_anonymous_mb()?;
    defer_deltas(&cluster, seed, delta_count)?;
    let deltas_mb = cluster.read_anonymous_mb()?;

    let (client, mut page, mut page_latencies) =
        (cluster.connect_http(0)?, PageRequest::default(), Vec::new());
    for _ in 0..200 {
        let start = Instant::now();
        let result = client.list_deferred(&DeferredQuery::default(), &page)?;
        page_latencies.push(start.elapsed());
        ensure!(
            result
                .deferred
                .iter()
                .all(|record| record.missing.len() == FILES_PER_DELTA),
            "wrong report"
        );
        page.cursor = result.next_cursor;
    }

    // Each full manifest has files of its own, which is the worst case for the index of watchers.
    for first_number in (0..full_count).step_by(4) {
        let pushes = (first_number..full_count.min(first_number + 4))
            .into_par_iter()
            .map(|number| {
                let tree_seed = seed ^ (number as u64 + 1);
                let files: Vec<_> = (0..FILES_PER_TREE)
                    .map(|index| make_placeholder_blob(tree_seed, index))
                    .collect();
                Ok(vec![make_manifest_record(number, None, &files)?])
            });
        cluster.push_all(pushes.collect::<Result<_>>()?)?;
    }
    let total_count = (delta_count + full_count) as u64;
    cluster.wait_until(|status| status.summary.deferred_count == total_count)?;
    std::thread::sleep(Duration::from_secs(15));
    let total_mb = cluster.read_anonymous_mb()?;

    cluster.hubs.run_command(&["down"])?;
    let start = Instant::now();
    cluster.hubs.run_command(&["up"])?;
    let restart_ms = to_milliseconds(start.elapsed()).round();
    cluster.wait_until(|status| status.summary.deferred_count == total_count)?;
    std::thread::sleep(Duration::from_secs(15));
    Ok(json!({
        "empty_mb": empty_mb,
        "deltas_mb": deltas_mb,
        "total_mb": total_mb,
        "page_ms": summarize_latencies(page_latencies),
        "restart_ms": restart_ms,
        "restarted_mb": cluster.read_anonymous_mb()?,
    }))
}

fn measure_promotion(directory: &Path, manifest_count: usize, is_chain: bool) -> Result<Value> {
    let (cluster, seed) = (TestCluster::start(directory)?, rand::random());
    let files = [make_placeholder_blob(seed, 0)];
    let mut records: Vec<Record> = Vec::new();
    for number in 0..manifest_count {
        let parent = records.last().filter(|_| is_chain).map(|record| record.id);
        records.push(make_manifest_record(
            number,
            parent,
            if parent.is_some() { &[] } else { &files },
        )?);
    }
    records.reverse();
    cluster.push_all(
        records
            .chunks(RECORDS_PER_PUSH)
            .map(<[_]>::to_vec)
            .collect(),
    )?;
    cluster.wait_until(|status| status.summary.deferred_count == manifest_count as u64)?;

    let mut probes = (0..).map(|number| make_manifest_record(number, None, &[]));
    let idle_latencies = cluster.push_while(probes.by_ref().take(200), || Ok(true))?;
    let (client, start) = (cluster.connect_http(0)?, Instant::now());
    let is_running = || Ok(client.get_status()?.summary.deferred_count > 0);
    let busy_latencies = std::thread::scope(|scope| {
        let blob_push = scope.spawn(|| cluster.push_all(make_blob_pushes(seed, 1)?));
        let latencies = cluster.push_while(probes.take(1_000_000), is_running);
        blob_push
            .join()
            .expect("the push does not panic")
            .and(latencies)
    })?;
    Ok(json!({
        "is_chain": is_chain,
        "promotion_ms": to_milliseconds(start.elapsed()).round(),
        "idle_push_ms": summarize_latencies(idle_latencies),
        "push_during_promotion_ms": summarize_latencies(busy_latencies),
    }))
}

fn measure_requests(
    directory: &Path,
    deferred_count: usize,
    leaf_count: usize,
    duration: Duration,
) -> Result<Value> {
    let (cluster, seed) = (TestCluster::start(directory)?, rand::random());
    // The daemons exit when the cluster's directory is deleted.
    let (root, config_path) = (cluster.directory.path(), cluster.hubs.get_client_config());
    let leaves: Vec<_> = (0..leaf_count)
        .map(|index| root.join(format!("leaf-{index}")))
        .collect();
    leaves.par_iter().try_for_each(|leaf| {
        cluster
            .weir
            .run(root, &[Path::new("clone"), &config_path, leaf])
            .map(drop)
    })?;
    let measure_traffic = |duration: Duration| -> Result<Value> {
        let read_totals = || -> Result<[u64; 4]> {
            let counters = cluster.connect_http(0)?.get_status()?.node.counters;
            let cpu_milliseconds = cluster.read_cpu_time()?.as_millis() as u64;
            Ok([
                counters.requested_reference_count,
                counters.sent_bytes,
                counters.received_bytes,
                cpu_milliseconds,
            ])
        };
        let old_totals = read_totals()?;
        std::thread::sleep(duration);
        let names = [
            "hub_requested_references",
            "hub_sent_bytes",
            "hub_received_bytes",
            "hub_cpu_ms",
        ];
        let differences = read_totals()?
            .into_iter()
            .zip(old_totals)
            .map(|(new, old)| new - old);
        Ok(names
            .into_iter()
            .zip(differences.map(|difference| difference / duration.as_secs()))
            .collect())
    };
    let idle = measure_traffic(Duration::from_secs(5))?;
    defer_deltas(&cluster, seed, deferred_count)?;
    for leaf in &leaves {
        cluster.weir.run(leaf, &["pull", "--timeout", "300"])?;
        let status = cluster.weir.run(leaf, &["status"])?;
        ensure!(
            status["deferred_count"] == deferred_count,
            "{} has the status {status}",
            leaf.display()
        );
    }
    let (first, second) = (measure_traffic(duration)?, measure_traffic(duration)?);
    Ok(
        json!({ "idle_per_second": idle, "first_period_per_second": first, "second_period_per_second": second }),
    )
}
