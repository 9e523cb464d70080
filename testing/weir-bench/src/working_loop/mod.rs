//! Measures one agent's commands, and the design choices behind them.
//! docs/performance/working-loop.md has the results.

mod checkout;
mod commands;
mod detection;
mod git_directory;
mod mount;
mod report;
mod search;
mod tools;
mod writes;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    /// Where to create the temporary files. It selects the file system that is measured.
    #[arg(long, global = true, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// The seed of the workload. The default is a fresh one.
    #[arg(long, global = true, default_value_t = rand::random())]
    seed: u64,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Subcommand)]
enum Benchmark {
    /// Times large checkouts on few cores, and counts the CPU time and disk requests that they cause.
    Checkout(checkout::Options),
    /// Times commands through the CLIs of weir and git, alternately, and checks every resulting tree.
    Commands(commands::Options),
    /// Times `status` in the library with the watcher, with the parallel scan, and from a cold handle.
    Detection(detection::Options),
    /// Times what `.git` adds to a checkout, a commit and a new tree. It needs permission to mount.
    GitDirectory(git_directory::Options),
    /// Compares plain files with a mounted tree. It needs permission to mount.
    Mount(mount::Options),
    /// Times a search of a plain tree with and without a daemon, and the commands after it. It needs ripgrep.
    Search(search::Options),
    /// Times the ways to replace a file's content, and to make many files durable.
    Writes(writes::Options),
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        directory,
        seed,
        benchmark,
    } = arguments;
    let temporary_directory = tempfile::tempdir_in(directory)?;
    let directory = temporary_directory.path().canonicalize()?;
    let report = match benchmark {
        Benchmark::Checkout(options) => checkout::run_benchmark(&options, &directory, seed),
        Benchmark::Commands(options) => commands::run_benchmark(&options, &directory, seed),
        Benchmark::Detection(options) => detection::run_benchmark(&options, &directory, seed),
        Benchmark::GitDirectory(options) => {
            git_directory::run_benchmark(&options, &directory, seed)
        }
        Benchmark::Mount(options) => mount::run_benchmark(&options, &directory, seed),
        Benchmark::Search(options) => search::run_benchmark(&options, &directory, seed),
        Benchmark::Writes(options) => writes::run_benchmark(&options, &directory, seed),
    }?;
    println!(
        "seed {seed}, {} cores\n{report}",
        std::thread::available_parallelism()?
    );
    Ok(())
}
