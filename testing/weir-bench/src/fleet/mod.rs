//! The fleet workload: agents on leaves scoped to `main` hand tasks to each other and land them, through the socket API.
//!
//! Each [`machine`] records what its agents did and read. The [`checker`] then replays the landings in `main` on a
//! model, and compares every record with it.

mod ageing;
mod agent;
mod checker;
mod convergence;
mod history;
mod leaves;
mod machine;
mod mainline;
mod overload;
mod peer;
mod pool;
mod record;
mod soak;
mod socket;
mod task;
mod wire_agents;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde::{Deserialize, Serialize};
use weir_node::ClientConfig;

use self::leaves::{LeafOptions, Leaves};
use self::machine::{LoadOptions, run_machine};
use self::record::{Clock, MachineRecord, Recorder, build_report};
use crate::landing_throughput::push_initial_tree;
use crate::process::{LocalCluster, Weir};
use crate::store_scale::hubs::link_store;
use crate::workload::tasks::TaskTree;

/// Selects the tree. Every step must use the same values.
#[derive(Args, Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TreeOptions {
    /// The number of files in the initial tree
    #[arg(long, default_value_t = 60_000)]
    files: usize,
    /// The seed of the tree
    #[arg(long, default_value_t = 1)]
    tree_seed: u64,
}

impl TreeOptions {
    fn build_tree(self) -> Result<TaskTree> {
        TaskTree::new(self.tree_seed, self.files)
    }
}

/// One machine's whole run, or one step of a run on several.
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Run every step on this machine, with a temporary cluster
    Local {
        /// Where to put the temporary directory; it must be on a real disk
        #[arg(long, default_value = ".")]
        directory: PathBuf,
        /// The number of hubs
        #[arg(long, default_value_t = 12)]
        hubs: usize,
        /// Start the hubs on links to this store of `build-history`, which must be on the same file system
        #[arg(long)]
        history: Option<PathBuf>,
        #[command(flatten)]
        leaves: LeafOptions,
        #[command(flatten)]
        load: LoadOptions,
    },
    /// Put a day's pushes through a cluster from wire clients, with real agents beside them, and report each tenth
    Soak(soak::Arguments),
    /// Time the commands of three scoped leaves on a young and on an aged repository, in turn
    Ageing(ageing::Arguments),
    /// Report the other agents' latencies while one floods a hub
    Overload(overload::Arguments),
    /// Report each tenth of records, such as those of `sample-hubs` during a soak
    Tenths {
        #[arg(required = true)]
        record_files: Vec<PathBuf>,
        /// The seconds of the run
        #[arg(long)]
        duration: f64,
    },
    /// For an aged repository, before a hub first starts: fill its data directory with history
    BuildHistory {
        directory: PathBuf,
        /// There are four blobs for each
        #[arg(long, default_value_t = 10_000_000)]
        manifests: u64,
        /// The abandoned branches, of one manifest each, for each landed one, which has six
        #[arg(long, default_value_t = 4)]
        abandoned: u64,
    },
    /// Step 1, once: make the initial tree the tip of main
    PushTree {
        client_config: PathBuf,
        #[command(flatten)]
        tree: TreeOptions,
    },
    /// Step 2, on each agents' machine: clone its leaves into DIRECTORY
    Clone {
        client_config: PathBuf,
        directory: PathBuf,
        #[command(flatten)]
        leaves: LeafOptions,
    },
    /// Step 3, on each agents' machine: run its share of the load, and print its record
    Run {
        directory: PathBuf,
        /// HOST:PORT of every machine, in order of --machine-index
        #[arg(long, value_delimiter = ',', required = true)]
        machines: Vec<String>,
        #[command(flatten)]
        load: LoadOptions,
    },
    /// Step 3, on each hub's machine: print a record of its CPU time
    SampleHubs {
        /// Files that each hold a hub's process id
        #[arg(required = true)]
        pid_files: Vec<PathBuf>,
        #[command(flatten)]
        clock: Clock,
    },
    /// After step 3, on each agents' machine: print a record of how long its leaves take to show the last landing
    Converge {
        directory: PathBuf,
        #[command(flatten)]
        clock: Clock,
    },
    /// Step 4, once: check the records against main, and combine them
    Report {
        client_config: PathBuf,
        #[arg(required = true)]
        record_files: Vec<PathBuf>,
        #[command(flatten)]
        tree: TreeOptions,
        /// Keep only the samples of the 10 s after this Unix time, such as that of a fault
        #[arg(long)]
        window_start: Option<f64>,
    },
}

/// Runs `command`. A report fails if any answer differs from the model's.
pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Local {
            directory,
            hubs,
            history,
            leaves,
            load,
        } => run_locally(&directory, hubs, history.as_deref(), leaves, load),
        Command::Soak(arguments) => soak::run(arguments),
        Command::Overload(arguments) => overload::run(arguments),
        Command::Ageing(arguments) => ageing::run(arguments),
        Command::Tenths {
            record_files,
            duration,
        } => print_json(&soak::summarize_intervals(
            &read_records(&record_files)?,
            duration,
            10,
        )),
        Command::BuildHistory {
            directory,
            manifests,
            abandoned,
        } => print_json(&history::build_history(&directory, manifests, abandoned)?),
        Command::PushTree {
            client_config,
            tree,
        } => push_tree(&client_config, tree),
        Command::Clone {
            client_config,
            directory,
            leaves,
        } => Leaves::new(&client_config, &directory, leaves)?.create(&client_config),
        Command::Run {
            directory,
            machines,
            load,
        } => {
            let leaves = Leaves::open(&directory)?;
            leaves.control_mounts("mount")?;
            leaves.control_daemons("start")?;
            leaves.prepare_agents(load.idle_agents)?;
            print_json(&run_machine(&leaves, &load, &machines)?)
        }
        Command::Converge { directory, clock } => print_json(&convergence::measure_convergence(
            &Leaves::open(&directory)?,
            clock,
        )),
        Command::SampleHubs { pid_files, clock } => print_json(&sample_hubs(&pid_files, clock)),
        Command::Report {
            client_config,
            record_files,
            tree,
            window_start,
        } => print_report(
            &client_config,
            tree,
            &read_records(&record_files)?,
            window_start,
        ),
    }
}

fn read_records(paths: &[PathBuf]) -> Result<Vec<MachineRecord>> {
    let mut records = Vec::new();
    for path in paths {
        let record = serde_json::from_slice(&fs::read(path)?);
        records.push(record.with_context(|| format!("{} is no record", path.display()))?);
    }
    Ok(records)
}

fn run_locally(
    directory: &Path,
    hub_count: usize,
    history: Option<&Path>,
    options: LeafOptions,
    mut load: LoadOptions,
) -> Result<()> {
    let directory = tempfile::Builder::new()
        .prefix("weir-bench-")
        .tempdir_in(directory)?;
    let cluster_directory = directory.path().join("cluster");
    if let Some(history) = history {
        for number in 1..=hub_count {
            link_store(
                history,
                &cluster_directory.join(format!("hub-{number}.data")),
            )?;
        }
    }
    let cluster = LocalCluster::start(&Weir::find()?, &cluster_directory, hub_count)?;
    let config = cluster.get_client_config();
    push_tree(&config, options.tree)?;
    let mut leaves = Leaves::new(&config, directory.path(), options)?;
    let pid_files = Vec::from_iter(
        (1..=hub_count).map(|number| cluster_directory.join(format!("hub-{number}.pid"))),
    );
    let records = leaves.create(&config).and_then(|()| {
        load.clock = load.clock.fix_start_time();
        std::thread::scope(|scope| {
            let hubs = scope.spawn(|| sample_hubs(&pid_files, load.clock));
            let record = run_machine(&leaves, &load, &[])?;
            Ok([record, hubs.join().expect("sampling does not panic")])
        })
    });
    let stopped = leaves
        .control_mounts("unmount")
        .and(leaves.control_daemons("stop"));
    print_report(&config, options.tree, &records?, None)?;
    stopped
}

fn push_tree(client_config: &Path, tree: TreeOptions) -> Result<()> {
    let config = ClientConfig::load(client_config)?;
    tokio::runtime::Runtime::new()?.block_on(push_initial_tree(&config, tree.build_tree()?))
}

fn sample_hubs(pid_files: &[PathBuf], clock: Clock) -> MachineRecord {
    let recorder = Recorder::new(clock);
    recorder.sample_processes("hub", pid_files);
    recorder.finish()
}

fn print_report(
    client_config: &Path,
    tree: TreeOptions,
    records: &[MachineRecord],
    window_start: Option<f64>,
) -> Result<()> {
    let violations = checker::check_records(
        &ClientConfig::load(client_config)?,
        &tree.build_tree()?,
        records,
    )?;
    let report = build_report(records, &violations, window_start);
    print_json(&report)?;
    ensure!(
        violations.is_empty(),
        "the run had {} violations",
        violations.len()
    );
    ensure!(report.checked_checkout_count > 0, "the run has no checkout");
    Ok(())
}

fn print_json(value: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(value)?);
    Ok(())
}
