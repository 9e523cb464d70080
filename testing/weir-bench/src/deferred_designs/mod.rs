//! Compares designs for the deferred set in memory, without a disk or a socket.
//!
//! Prints one JSON line per workload and design. journal/design/deferred-set.md discusses the results.

mod designs;
mod heap;
mod workloads;

use std::time::{Duration, Instant};

use crate::statistics::to_milliseconds;
use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use serde_json::json;

use self::designs::{Design, MemoryStore};
use self::workloads::{Workload, WorkloadName};

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    /// The workloads to run [default: all]
    #[arg(long)]
    workload: Vec<WorkloadName>,
    /// The designs to run [default: all]
    #[arg(long)]
    design: Vec<Design>,
    /// Stops a run after this many seconds, and reports how far it got
    #[arg(long, default_value_t = 15)]
    time_limit_seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn select_or_all<T: ValueEnum>(selected: &[T]) -> &[T] {
    if selected.is_empty() {
        T::value_variants()
    } else {
        selected
    }
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    for &name in select_or_all(&arguments.workload) {
        let workload = name.generate(arguments.seed)?;
        for &design in select_or_all(&arguments.design) {
            let mut result = run_design(
                design,
                &workload,
                Duration::from_secs(arguments.time_limit_seconds),
            )?;
            result["workload"] = format!("{name:?}").into();
            result["design"] = format!("{design:?}").into();
            println!("{result}");
        }
    }
    Ok(())
}

fn run_design(
    design: Design,
    workload: &Workload,
    time_limit: Duration,
) -> Result<serde_json::Value> {
    let mut store = MemoryStore::new(workload);
    heap::reset_peak();
    let mut set = design.create();

    let start = Instant::now();
    for (reference, _) in &workload.manifests {
        store.durable.insert(*reference);
        set.add_manifest(&store, *reference);
        while set.run_step(&store).is_some() {}
    }
    let deferral_time = start.elapsed();
    store.load_count.set(0);

    let start = Instant::now();
    let (mut arrival_count, mut closed_count, mut longest_step) = (0, 0, Duration::ZERO);
    let mut step_start = start;
    for &blob in &workload.blobs {
        if step_start - start > time_limit {
            break;
        }
        store.durable.insert(blob);
        set.add_blob(blob);
        loop {
            let step_closed_count = set.run_step(&store);
            let now = Instant::now();
            longest_step = longest_step.max(now - std::mem::replace(&mut step_start, now));
            let Some(step_closed_count) = step_closed_count else {
                break;
            };
            closed_count += step_closed_count;
        }
        arrival_count += 1;
    }
    let arrival_time = start.elapsed();
    let is_complete = arrival_count == workload.blobs.len();
    ensure!(
        !is_complete || closed_count == workload.expected_closed_count,
        "{design:?} closed {closed_count} manifests, expected {}",
        workload.expected_closed_count
    );
    Ok(json!({
        "deferral_ms": to_milliseconds(deferral_time).round(),
        "arrival_ms": to_milliseconds(arrival_time).round(),
        "arrival_count": arrival_count,
        "is_complete": is_complete,
        "ns_per_arrival": arrival_time.as_nanos() as u64 / arrival_count as u64,
        "longest_step_us": longest_step.as_micros() as u64,
        "load_count": store.load_count.get(),
        "peak_mb": (heap::get_peak() as f64 / 1e5).round() / 10.0,
    }))
}
