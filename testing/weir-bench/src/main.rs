//! The command line of the benchmarks. docs/performance.md has the commands behind each figure.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod catch_up;
mod cgroup;
mod cold_disks;
mod cold_receivers;
mod command_line;
mod connection;
mod deferred_designs;
mod deferred_hub;
mod environment;
mod feed_replay;
mod fleet;
mod following;
mod handoff;
mod history;
mod http;
mod landing_loop;
mod landing_throughput;
mod process;
mod replay;
mod small_push;
mod statistics;
mod store_scale;
mod supervisor;
mod tip_log;
mod tokens;
mod usage;
mod wire_bytes;
mod working_loop;
mod workload;

use std::path::{Path, PathBuf};

use crate::handoff::TreeOptions;
use crate::process::{LocalCluster, Weir, confine_to_cores};
use crate::small_push::{SmallPushOptions, run_small_pushes};
use anyhow::Result;
use clap::{Parser, Subcommand};
use rustix::thread::CpuSet;
use weir_node::ClientConfig;

/// The benchmarks of weir. Each checks its answers, and prints its results as JSON.
#[derive(Parser)]
struct Arguments {
    /// The weir binary [default: the one beside this program]
    #[arg(long, global = true)]
    weir: Option<PathBuf>,
    #[command(subcommand)]
    command: Benchmark,
}

#[derive(Subcommand)]
enum Benchmark {
    /// Run the fleet workload: scoped leaves that hand off and land tasks while main moves
    #[command(subcommand)]
    Fleet(Box<crate::fleet::Command>),
    /// Measure what scoped leaves cost while main moves: hub CPU, growth, waits and clones
    Following(following::Arguments),
    /// Measure the handoff between full replicas, for a comparison with early commits
    Handoff(handoff::Arguments),
    /// Land tasks from agents with scoped leaves, on a temporary cluster
    LandingLoop(landing_loop::Arguments),
    /// Measure landings a second on one branch, from wire clients on a temporary cluster
    LandingThroughput(landing_throughput::Arguments),
    /// Time the handoff beside stock git's, on the history of a git repository
    Replay(replay::Arguments),
    /// Measure small pushes straight to the hubs, of a temporary cluster or of an existing one
    SmallPush {
        /// Use this cluster instead of a temporary one
        #[arg(long)]
        client_config: Option<PathBuf>,
        /// Where to put the temporary cluster; it must be on a real disk
        #[arg(long, default_value = ".")]
        directory: PathBuf,
        /// The number of hubs of the temporary cluster
        #[arg(long, default_value_t = 3)]
        hubs: usize,
        /// Confine the temporary cluster to this many cores, and the agents to the others
        #[arg(long)]
        hub_cores: Option<usize>,
        #[command(flatten)]
        load: SmallPushOptions,
    },
    /// Time the catch-up of a hub with an empty disk
    CatchUp(catch_up::Arguments),
    /// Time pushes to hubs whose data is far larger than their memory
    #[command(subcommand)]
    ColdDisks(cold_disks::Command),
    /// Time a clone, and a handoff to a leaf that is far behind, until git status returns
    ColdReceivers(cold_receivers::Arguments),
    /// Time whole weir processes, and measure an idle leaf
    CommandLine(command_line::Arguments),
    /// Compare designs for the deferred set, in memory
    DeferredDesigns(deferred_designs::Arguments),
    /// Measure the deferred set on real hubs
    DeferredHub(deferred_hub::Arguments),
    /// Measure a leaf's CPU time for its feed
    FeedReplay(feed_replay::Arguments),
    /// Measure baselines, blob deltas, merges and history queries
    History(history::Arguments),
    /// Time the HTTP API
    Http(http::Arguments),
    /// Build and measure one large store
    StoreScale(store_scale::Arguments),
    /// Measure the commit latency of the tip log alone
    TipLog(tip_log::Arguments),
    /// Time issuing tokens and pushing with them, and measure a hub through a million
    Tokens(tokens::Arguments),
    /// Count the bytes that a commit sends
    WireBytes(wire_bytes::Arguments),
    /// Time one agent's commands
    WorkingLoop(working_loop::Arguments),
    /// Write the agent workload's initial tree into a directory
    WriteTree {
        directory: PathBuf,
        #[command(flatten)]
        tree: TreeOptions,
    },
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(path) = &arguments.weir {
        Weir::select(path)?;
    }
    match arguments.command {
        Benchmark::Handoff(arguments) => handoff::run(arguments),
        Benchmark::SmallPush {
            client_config: Some(path),
            load,
            ..
        } => print_small_pushes(&path, &load),
        Benchmark::SmallPush {
            client_config: None,
            directory,
            hubs,
            hub_cores,
            load,
        } => {
            let directory = tempfile::Builder::new()
                .prefix("weir-bench-")
                .tempdir_in(directory)?;
            hub_cores
                .map(|count| confine_to_cores(0..count))
                .transpose()?;
            let cluster = LocalCluster::start(&Weir::find()?, directory.path(), hubs)?;
            hub_cores
                .map(|count| confine_to_cores(count..CpuSet::MAX_CPU))
                .transpose()?;
            print_small_pushes(&cluster.get_client_config(), &load)
        }
        Benchmark::Fleet(command) => crate::fleet::run(*command),
        Benchmark::Following(arguments) => following::run(arguments),
        Benchmark::LandingLoop(arguments) => landing_loop::run(arguments),
        Benchmark::LandingThroughput(arguments) => landing_throughput::run(arguments),
        Benchmark::Replay(arguments) => replay::run(arguments),
        Benchmark::CatchUp(arguments) => catch_up::run(arguments),
        Benchmark::ColdDisks(command) => cold_disks::run(command),
        Benchmark::ColdReceivers(arguments) => cold_receivers::run(arguments),
        Benchmark::CommandLine(arguments) => command_line::run(arguments),
        Benchmark::DeferredDesigns(arguments) => deferred_designs::run(arguments),
        Benchmark::DeferredHub(arguments) => deferred_hub::run(arguments),
        Benchmark::FeedReplay(arguments) => feed_replay::run(arguments),
        Benchmark::History(arguments) => history::run(arguments),
        Benchmark::Http(arguments) => http::run(arguments),
        Benchmark::StoreScale(arguments) => store_scale::run(arguments),
        Benchmark::TipLog(arguments) => tip_log::run(&arguments),
        Benchmark::Tokens(arguments) => tokens::run(arguments),
        Benchmark::WireBytes(arguments) => wire_bytes::run(arguments),
        Benchmark::WorkingLoop(arguments) => working_loop::run(arguments),
        Benchmark::WriteTree { directory, tree } => {
            println!(
                "{}",
                serde_json::json!({ "byte_count": tree.build_tree().write_files(&directory)? })
            );
            Ok(())
        }
    }
}

fn print_small_pushes(client_config: &Path, load: &SmallPushOptions) -> Result<()> {
    for report in run_small_pushes(&ClientConfig::load(client_config)?, load)? {
        println!("{}", serde_json::to_string(&report)?);
    }
    Ok(())
}

#[test]
fn subcommands_have_consistent_options() {
    <Arguments as clap::CommandFactory>::command().debug_assert();
}
