//! The fleet workload: agents on leaves scoped to `main` hand tasks to each other and land them, through the socket API.
//!
//! Each [`machine`] records what its agents did and read. The [`checker`] then replays the landings in `main` on a
//! model, and compares every record with it.

mod ageing;
mod agent;
mod breakdown;
mod checker;
mod convergence;
mod git_status;
mod history;
mod leaves;
mod local;
mod machine;
mod machine_usage;
mod mainline;
mod many_leaves;
mod old_tasks;
mod overload;
mod peer;
mod pool;
mod receiver;
mod record;
mod report;
mod search;
mod soak;
mod socket;
mod steps;
mod stopwatch;
mod task;
mod wire_agents;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use weir_node::ClientConfig;

use self::leaves::{LeafOptions, Leaves};
use self::machine::{LoadOptions, bind_listener, run_machine};
use self::record::{Clock, MachineRecord, Recorder};
use self::report::{PeriodOptions, build_report};
use crate::landing_throughput::push_initial_tree;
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
    /// Run the workload on this host: a temporary cluster, agents' machines in cgroups, and the rest of the fleet's load
    Local(local::Arguments),
    /// The process of one machine of `local`
    #[command(hide = true)]
    LocalMachine,
    /// Put a day's pushes through a cluster from wire clients, with real agents beside them, and report each tenth
    Soak(soak::Arguments),
    /// Time the commands of three scoped leaves on a young and on an aged repository, in turn
    Ageing(ageing::Arguments),
    /// Report the other agents' latencies while one floods a hub
    Overload(overload::Arguments),
    /// Give the hubs their share of a large fleet's leaves and tokens, and pause and restart them
    ManyLeaves(many_leaves::Arguments),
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
    /// For old tasks, once after step 1: land tasks from wire clients, and print the tips for `run --old-tips`
    AddLandings {
        client_config: PathBuf,
        #[command(flatten)]
        tree: TreeOptions,
        /// The printed tips are from a sixth of this to this many landings old
        #[arg(long, default_value_t = 60_000)]
        landings: usize,
        /// The seed of the tasks
        #[arg(long)]
        seed: u64,
    },
    /// Step 2, on each agents' machine: clone its leaves into DIRECTORY
    Clone {
        client_config: PathBuf,
        directory: PathBuf,
        #[command(flatten)]
        leaves: LeafOptions,
        /// Copy the shared leaf from this one of `weir clone --branch main --depth 1 --no-checkout --no-daemon`, as a
        /// machine's image would have it
        #[arg(long, requires = "shared")]
        image: Option<PathBuf>,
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
    /// From the end of step 3's load, on each agents' machine: print a record of when its leaves show the last landing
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
        #[command(flatten)]
        periods: PeriodOptions,
        /// The first seconds of the run, in which the trees fall behind main. They are checked, and not measured
        #[arg(long, default_value_t = 0.0)]
        warm_up: f64,
    },
}

/// Runs `command`. A report fails if any answer differs from the model's.
pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Local(arguments) => local::run(arguments),
        Command::LocalMachine => local::run_machine_process(),
        Command::Soak(arguments) => soak::run(arguments),
        Command::Overload(arguments) => overload::run(arguments),
        Command::ManyLeaves(arguments) => many_leaves::run(arguments),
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
        Command::AddLandings {
            client_config,
            tree,
            landings,
            seed,
        } => print_json(&old_tasks::add_landings(
            &client_config,
            tree,
            landings,
            seed,
        )?),
        Command::Clone {
            client_config,
            directory,
            leaves,
            image,
        } => {
            let mut leaves = Leaves::new(&client_config, &directory, leaves)?;
            leaves.create(image.as_deref())?;
            // The first `git status` of each tree is slow, and `run` must be ready by its start time.
            leaves.prepare_agents(leaves.options.agents)?;
            leaves.save()
        }
        Command::Run {
            directory,
            machines,
            load,
        } => {
            let leaves = Leaves::open(&directory)?;
            leaves.start_processes()?;
            leaves.prepare_agents(load.idle_agents)?;
            let listener = bind_listener(&leaves, &machines)?;
            let result = run_machine(&leaves, &load, &listener, &machines, |record| {
                leaves.save()?;
                print_json(&record)
            });
            leaves.save().and(result)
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
            periods,
            warm_up,
        } => {
            let mut records = read_records(&record_files)?;
            for record in &mut records {
                record.discard_samples_before(warm_up);
            }
            print_report(&client_config, tree, &records, &periods)
        }
    }
}

fn read_records(paths: &[PathBuf]) -> Result<Vec<MachineRecord>> {
    let read_record = |path: &PathBuf| {
        serde_json::from_slice(&fs::read(path)?)
            .with_context(|| format!("{} is no record", path.display()))
    };
    paths.par_iter().map(read_record).collect()
}

fn push_tree(client_config: &Path, tree: TreeOptions) -> Result<()> {
    let config = ClientConfig::load(client_config)?;
    tokio::runtime::Runtime::new()?.block_on(push_initial_tree(&config, tree.build_tree()?))
}

fn sample_hubs(pid_files: &[PathBuf], clock: Clock) -> MachineRecord {
    let recorder = Recorder::new(clock);
    std::thread::scope(|scope| {
        scope.spawn(|| recorder.sample_machine("hub"));
        recorder.sample_processes("hub", || pid_files.to_vec());
    });
    recorder.finish()
}

fn print_report(
    client_config: &Path,
    tree: TreeOptions,
    records: &[MachineRecord],
    periods: &PeriodOptions,
) -> Result<()> {
    let config = ClientConfig::load(client_config)?;
    // The times are reported even if no hub answers.
    let violations = checker::check_records(&config, &tree.build_tree()?, records)
        .unwrap_or_else(|error| vec![format!("the records cannot be checked: {error:#}")]);
    let report = build_report(records, &violations, periods);
    print_json(&report)?;
    report.check_answers()
}

fn print_json(value: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(value)?);
    Ok(())
}
