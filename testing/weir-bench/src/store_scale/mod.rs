//! Benchmarks of one store, without a network. docs/performance/scale.md has the commands and the results.

mod feed;
pub(crate) mod history;
pub(crate) mod hubs;
mod pipeline;
mod queries;
mod versions;
mod writes;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::small_push::SmallPushOptions;
use anyhow::Result;
use clap::{Args, Subcommand};
use weir_store::disk::FileDisk;
use weir_store::{RecoveryReport, StoreOptions, StoreWriter};

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    /// The store's directory; it must be on a real disk
    directory: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Fill an empty store with a history of four blobs per manifest, and exit without a checkpoint
    Build {
        #[arg(long)]
        manifests: u64,
    },
    /// Fill a store with versions of files of 50 KB, or continue an interrupted fill
    Versions(versions::Arguments),
    /// Time the restart and the queries of a store that `build` made
    Query {
        /// Evict the store's files from the page cache first
        #[arg(long)]
        cold: bool,
    },
    /// Measure the memory and the lookups of a store's index
    Lookups {
        /// Replaces a hub's memory for its index, in MiB
        #[arg(long)]
        index_memory_mb: Option<usize>,
        /// Evict the store's files from the page cache first
        #[arg(long)]
        cold: bool,
    },
    /// Start three hubs on links to a store (or on an empty directory), push to them, and kill and restart them
    Hubs {
        /// Confine the hubs to this many cores, and the agents to the others
        #[arg(long, default_value_t = 12)]
        hub_cores: usize,
        #[command(flatten)]
        load: SmallPushOptions,
    },
    /// Time the write path with new random blobs
    Ingest {
        #[arg(long)]
        blobs: u64,
        #[arg(long)]
        blob_bytes: usize,
    },
    /// Time small pushes, one flush each
    Flush {
        #[arg(long, default_value_t = 20_000)]
        pushes: u64,
        #[arg(long)]
        no_prewrite: bool,
    },
    /// Time a leaf's work for feed batches of four deltas and one manifest
    Feed {
        #[arg(long, default_value_t = 20_000)]
        batches: u64,
        #[arg(long)]
        base_cache_bytes: Option<usize>,
    },
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let Arguments { directory, command } = arguments;
    let report = match command {
        Command::Build { manifests } => history::build_store(&directory, manifests)?,
        Command::Versions(arguments) => versions::fill_store(&directory, &arguments)?,
        Command::Query { cold } => queries::measure_queries(&directory, cold)?,
        Command::Lookups {
            index_memory_mb,
            cold,
        } => queries::measure_lookups(&directory, index_memory_mb, cold)?,
        Command::Hubs { hub_cores, load } => {
            hubs::measure_hubs(&directory.canonicalize()?, hub_cores, &load)?
        }
        Command::Ingest { blobs, blob_bytes } => {
            writes::measure_ingest(&directory, blobs, blob_bytes)?
        }
        Command::Flush {
            pushes,
            no_prewrite,
        } => writes::measure_flushes(&directory, pushes, !no_prewrite)?,
        Command::Feed {
            batches,
            base_cache_bytes,
        } => feed::measure_feed(&directory, batches, base_cache_bytes)?,
    };
    println!("{report}");
    Ok(())
}

fn open_store(directory: &Path, options: StoreOptions) -> Result<(StoreWriter, RecoveryReport)> {
    Ok(StoreWriter::open(
        Arc::new(FileDisk::open(directory)?),
        options,
    )?)
}

/// Returns the 50th and 99th percentiles and the maximum.
fn list_percentiles(samples: impl IntoIterator<Item = f64>) -> [f64; 3] {
    let summary = crate::statistics::summarize_samples(samples);
    [summary.p50, summary.p99, summary.max]
}
