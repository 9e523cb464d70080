//! Baselines, blob deltas, merges and history queries. docs/performance/history.md has the results.

mod ancestry;
mod baselines;
mod deltas;
mod merges;
pub(crate) mod repository;
mod scaling;

use std::time::Instant;

use crate::statistics::to_milliseconds;
use anyhow::Result;
use clap::{Args, Subcommand};

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// Files in the tree
    #[arg(long, global = true, default_value_t = 60_000)]
    file_count: usize,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Compare ways to tell whether the tip contains an old commit
    Ancestry(ancestry::Arguments),
    /// Compare ways to choose a manifest's baseline
    Baselines(baselines::Arguments),
    /// Compare blob deltas with whole compressed blobs
    Deltas,
    /// Time merges while many agents fork and land
    Merges(merges::Arguments),
    /// Time queries as the history grows
    Scaling(scaling::Arguments),
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        seed,
        file_count,
        command,
    } = arguments;
    let source = crate::workload::SourceTree::new(seed, file_count);
    let random = &mut crate::workload::make_random(seed, 1 << 60);
    match command {
        Command::Ancestry(arguments) => ancestry::run_benchmark(&arguments),
        Command::Baselines(arguments) => baselines::run_benchmark(&arguments, &source, random),
        Command::Deltas => deltas::run_benchmark(&source, random),
        Command::Merges(arguments) => merges::run_benchmark(&arguments, &source, random),
        Command::Scaling(arguments) => scaling::run_benchmark(&arguments, &source, random),
    }
}

/// Returns the result of `function` and its duration in milliseconds.
fn measure<T>(function: impl FnOnce() -> T) -> (T, f64) {
    let start_time = Instant::now();
    let result = std::hint::black_box(function());
    (result, to_milliseconds(start_time.elapsed()))
}
