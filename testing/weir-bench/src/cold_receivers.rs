//! Receivers that start from nothing or from an old tip: the time until their `git status` returns, and the hubs' CPU.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use parking_lot::RwLock;
use rayon::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::Serialize;
use tokio::runtime::Runtime;
use weir_node::ClientConfig;
use weir_protocol::LandingOutcome;

use crate::connection::Connection;
use crate::environment::{describe_environment, measure_stored_bytes};
use crate::landing_throughput::checker::Checker;
use crate::landing_throughput::model::Model;
use crate::landing_throughput::task::{Task, TaskGenerator};
use crate::landing_throughput::{connect_to_hubs, land_initial_tree, read_cpu_times};
use crate::process::{LocalCluster, Weir, build_git_command, confine_to_cores, read_output};
use crate::statistics::to_milliseconds;
use crate::supervisor::run_supervised;
use crate::workload::make_random;
use crate::workload::tasks::TaskTree;

const RUN_TIMEOUT: Duration = Duration::from_secs(3600);
const HUB_COUNT: usize = 3;
const HUB_CORE_COUNT: usize = 8;
const RECEIVER_CORE_COUNT: usize = 2;
const RECEIVER_HUB: &str = "hub-2";
const CONCURRENT_TASK_COUNT: usize = 16;
/// The landings between two stale leaves, as a fraction of `--landings`. No two then share their bases.
const STALENESS_STEP_DIVISOR: u64 = 30;

/// Shapes the run.
#[derive(Args)]
pub(crate) struct Arguments {
    /// Where to put the temporary directory; it must be on a real disk
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// The files of the initial tree
    #[arg(long, default_value_t = 60_000)]
    files: usize,
    /// The landings before the stale leaves are cloned, and again before their handoffs
    #[arg(long, default_value_t = 15_000)]
    landings: u64,
    /// The stale leaves, and the clones, to time one after another
    #[arg(long, default_value_t = 3)]
    receivers: usize,
    /// The seed of the tree and the tasks
    #[arg(long)]
    seed: u64,
}

#[derive(Serialize)]
struct ReceiverReport {
    kind: &'static str,
    checkout_ms: f64,
    git_status_ms: f64,
    /// Of the busiest hub, until the checkout. A leaf may fetch from another than its own.
    hub_cpu_ms: f64,
    store_mb: u64,
}

/// A cluster whose `main` follows a model.
struct Repository {
    runtime: Runtime,
    connections: Vec<Connection>,
    generator: TaskGenerator,
    model: Arc<RwLock<Model>>,
    seed: u64,
    task_count: AtomicU64,
}

impl Repository {
    /// Lands at least `landing_count` tasks.
    fn land_tasks(&self, checker: &mut Checker, landing_count: u64) -> Result<()> {
        let landed_count = AtomicU64::new(0);
        let run_agent = |connection: &Connection, answers: mpsc::Sender<(Task, LandingOutcome)>| {
            while landed_count.load(Ordering::Relaxed) < landing_count {
                let index = self.task_count.fetch_add(1, Ordering::Relaxed);
                let (task, records) = (self.generator)
                    .create_task(&mut make_random(self.seed, index), &self.model)?;
                self.runtime.block_on(connection.push(&records))?;
                let outcome = self.runtime.block_on(connection.land(task.source))?;
                let has_landed = matches!(outcome, LandingOutcome::Landed { .. });
                landed_count.fetch_add(has_landed.into(), Ordering::Relaxed);
                ensure!(answers.send((task, outcome)).is_ok(), "the checker failed");
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let (sender, answers) = mpsc::channel();
            let connections = self.connections.iter().cycle().take(CONCURRENT_TASK_COUNT);
            let agents = Vec::from_iter(connections.map(move |connection| {
                let sender = sender.clone();
                scope.spawn(move || run_agent(connection, sender))
            }));
            checker.check_answers(answers, &self.connections[0], self.runtime.handle())?;
            (agents.into_iter()).try_for_each(|agent| agent.join().expect("no agent panics"))
        })?;
        (self.runtime).block_on(checker.check_final_tips(&self.connections[..HUB_COUNT]))
    }

    /// Fails unless the tree at `root` has the model's files, and git tracks no other.
    fn check_files(&self, root: &Path) -> Result<()> {
        let files = &self.model.read().files;
        let paths = read_output(build_git_command(root).args(["ls-files", "-z"]))?;
        let path_count = paths.iter().filter(|&&byte| byte == 0).count();
        ensure!(path_count == files.len(), "git tracks {path_count} files");
        files.par_iter().try_for_each(|(_, file)| {
            let path = root.join(&file.path);
            ensure!(fs::read(&path)? == file.content, "{path:?} is wrong");
            Ok(())
        })
    }
}

/// Runs commands on the receivers' cores.
struct Receivers<'a> {
    weir: Weir,
    cores: &'a [usize],
    cluster_directory: &'a Path,
    config: &'a ClientConfig,
}

impl Receivers<'_> {
    fn clone_tree(&self, root: &Path) -> Result<()> {
        let (root, scope) = (root.to_string_lossy(), ["--branch", "main", "--depth", "1"]);
        let arguments = ["clone", "client.toml", &root, "--hub", RECEIVER_HUB];
        let arguments = [&arguments[..], &scope].concat();
        self.weir.run(self.cluster_directory, &arguments).map(drop)
    }

    /// Times `check_out`, and a `git status` in `root` after it.
    fn time_receiver(
        &self,
        kind: &'static str,
        root: &Path,
        check_out: impl FnOnce() -> Result<()> + Send,
    ) -> Result<ReceiverReport> {
        let read_hub_times = || read_cpu_times(self.cluster_directory, self.config);
        let measure = || {
            confine_to_cores(self.cores.iter().copied())?;
            rustix::fs::syncfs(fs::File::open(self.cluster_directory)?)?;
            let (start_hub_times, start_time) = (read_hub_times()?, Instant::now());
            check_out()?;
            let checkout_ms = to_milliseconds(start_time.elapsed()).round();
            let hub_times = read_hub_times()?.into_iter().zip(start_hub_times);
            let hub_time = hub_times.map(|(end, start)| end - start).max();
            let hub_cpu_ms = to_milliseconds(hub_time.unwrap_or_default()).round();
            let status = read_output(build_git_command(root).args(["status", "--porcelain"]))?;
            let git_status_ms = to_milliseconds(start_time.elapsed()).round();
            ensure!(status.is_empty(), "git status lists changes in {root:?}");
            Ok(ReceiverReport {
                kind,
                checkout_ms,
                git_status_ms,
                hub_cpu_ms,
                store_mb: measure_stored_bytes(&root.join(".weir/store")) / 1_000_000,
            })
        };
        std::thread::scope(|scope| scope.spawn(measure).join().expect("it does not panic"))
    }
}

fn signal_daemon(root: &Path, signal: Signal) -> Result<()> {
    let pid = fs::read_to_string(root.join(".weir/daemon.pid"))?;
    let pid = Pid::from_raw(pid.trim().parse()?).context("daemon.pid is 0")?;
    Ok(kill_process(pid, signal)?)
}

/// Prints a report for each receiver, and fails if a landing or a receiver's files differ from the model's.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    run_supervised(&arguments.directory, RUN_TIMEOUT, |directory| {
        run_worker(&arguments, directory)
    })
}

fn run_worker(arguments: &Arguments, directory: &Path) -> Result<()> {
    let allowed_cores = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed_cores.is_set(core)));
    let (weir, cluster_directory) = (Weir::find()?, directory.join("cluster"));
    confine_to_cores(cores.iter().copied().take(HUB_CORE_COUNT))?;
    let cluster = LocalCluster::start(&weir, &cluster_directory, HUB_COUNT)?;
    confine_to_cores(cores.iter().copied())?;
    let config = ClientConfig::load(&cluster.get_client_config())?;
    let receivers = Receivers {
        weir,
        cores: &cores[cores.len().saturating_sub(RECEIVER_CORE_COUNT)..],
        cluster_directory: &cluster_directory,
        config: &config,
    };
    let runtime = Runtime::new()?;
    let generator = TaskGenerator {
        tree: TaskTree::new(arguments.seed, arguments.files)?,
        commit_count: 2,
    };
    let (model, record) = runtime.block_on(land_initial_tree(&config, &generator))?;
    let repository = Repository {
        connections: runtime.block_on(connect_to_hubs(&config))?,
        runtime,
        generator,
        model: Arc::new(RwLock::new(model)),
        seed: arguments.seed,
        task_count: AtomicU64::new(0),
    };
    let checker = &mut Checker::new(repository.model.clone(), record);
    let list_roots = |name: &str| {
        Vec::from_iter(
            (0..arguments.receivers).map(|index| directory.join(format!("{name}-{index}"))),
        )
    };

    repository.land_tasks(checker, arguments.landings)?;
    for root in list_roots("stale") {
        repository.land_tasks(checker, arguments.landings / STALENESS_STEP_DIVISOR)?;
        receivers.time_receiver("set-up", &root, || receivers.clone_tree(&root))?;
        // A daemon stops following only after five idle minutes.
        signal_daemon(&root, Signal::STOP)?;
    }
    repository.land_tasks(checker, arguments.landings)?;
    let tip = repository.model.read().tree.id();
    let tip = tip.context("main has no tip")?.to_string();

    let print_report = |root: &Path, report: ReceiverReport| {
        repository.check_files(root)?;
        println!("{}", serde_json::to_string(&report)?);
        receivers.weir.run(root, &["daemon", "stop"]).map(drop)
    };
    for root in list_roots("stale") {
        let report = receivers.time_receiver("stale", &root, || {
            signal_daemon(&root, Signal::CONT)?;
            receivers.weir.run(&root, &["checkout", &tip]).map(drop)
        })?;
        print_report(&root, report)?;
    }
    for root in list_roots("clone") {
        let report = receivers.time_receiver("clone", &root, || receivers.clone_tree(&root))?;
        print_report(&root, report)?;
    }
    println!("{}", describe_environment(directory)?);
    Ok(())
}
