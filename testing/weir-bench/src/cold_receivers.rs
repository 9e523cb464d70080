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
const RECEIVER_HUB_NUMBER: usize = 2;
const CONCURRENT_TASK_COUNT: usize = 16;
/// The landings between two stale leaves, as a fraction of `--landings`. Only those that are cloned together share their bases.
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
    /// Start a stale leaf every this many seconds instead, on all hubs and the other cores in turn, and time no clone
    #[arg(long)]
    interval: Option<f64>,
    /// The seed of the tree and the tasks
    #[arg(long)]
    seed: u64,
}

#[derive(Serialize)]
struct ReceiverReport {
    kind: &'static str,
    checkout_ms: f64,
    git_status_ms: f64,
    /// Of the busiest hub, until the checkout. A leaf may fetch from another than its own. With `--interval` it
    /// includes the work for other leaves.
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

/// A leaf to clone and to time.
struct Receiver<'a> {
    weir: &'a Weir,
    root: PathBuf,
    cores: &'a [usize],
    hub_number: usize,
    cluster_directory: &'a Path,
    config: &'a ClientConfig,
}

impl Receiver<'_> {
    fn clone_tree(&self) -> Result<()> {
        let (root, hub) = (
            self.root.to_string_lossy(),
            format!("hub-{}", self.hub_number),
        );
        let arguments = ["clone", "client.toml", &root, "--hub", &hub];
        let arguments = [&arguments[..], &["--branch", "main", "--depth", "1"]].concat();
        self.weir.run(self.cluster_directory, &arguments).map(drop)
    }

    /// Confines the calling thread, and times `check_out` and a `git status` after it from `start_time`.
    fn time_checkout(
        &self,
        kind: &'static str,
        start_time: Instant,
        check_out: impl FnOnce() -> Result<()>,
    ) -> Result<ReceiverReport> {
        let (root, read_hub_times) = (&self.root, || {
            read_cpu_times(self.cluster_directory, self.config)
        });
        confine_to_cores(self.cores.iter().copied())?;
        std::thread::sleep(start_time.saturating_duration_since(Instant::now()));
        let start_hub_times = read_hub_times()?;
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
    }
}

/// Syncs the disk, and then times `check_out` for each of `receivers`, which start `interval` apart.
fn time_receivers(
    kind: &'static str,
    receivers: &[Receiver<'_>],
    interval: Duration,
    check_out: impl Fn(&Receiver<'_>) -> Result<()> + Sync,
) -> Result<Vec<ReceiverReport>> {
    rustix::fs::syncfs(fs::File::open(receivers[0].cluster_directory)?)?;
    let (start_time, check_out) = (Instant::now(), &check_out);
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..).zip(receivers).map(|(index, receiver)| {
            let start_time = start_time + interval * index;
            scope.spawn(move || receiver.time_checkout(kind, start_time, || check_out(receiver)))
        }));
        (threads
            .into_iter()
            .map(|thread| thread.join().expect("it does not panic")))
        .collect()
    })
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
    let interval = (arguments.interval.map(Duration::try_from_secs_f64)).transpose()?;
    let mut core_sets = Vec::from_iter(cores.rchunks(RECEIVER_CORE_COUNT));
    let max_set_count = cores.len().saturating_sub(HUB_CORE_COUNT) / RECEIVER_CORE_COUNT;
    core_sets.truncate(interval.map_or(1, |_| max_set_count.max(1)));
    let list_receivers = |name: &str| {
        Vec::from_iter((0..arguments.receivers).map(|index| Receiver {
            weir: &weir,
            root: directory.join(format!("{name}-{index}")),
            cores: core_sets[index % core_sets.len()],
            hub_number: interval.map_or(RECEIVER_HUB_NUMBER, |_| index % HUB_COUNT + 1),
            cluster_directory: &cluster_directory,
            config: &config,
        }))
    };

    repository.land_tasks(checker, arguments.landings)?;
    let stale_receivers = list_receivers("stale");
    for receivers in stale_receivers.chunks(core_sets.len()) {
        repository.land_tasks(checker, arguments.landings / STALENESS_STEP_DIVISOR)?;
        time_receivers("set-up", receivers, Duration::ZERO, |leaf| {
            leaf.clone_tree()
        })?;
        for receiver in receivers {
            // A daemon stops following only after five idle minutes.
            signal_daemon(&receiver.root, Signal::STOP)?;
        }
    }
    repository.land_tasks(checker, arguments.landings)?;
    let tip = repository.model.read().tree.id();
    let tip = tip.context("main has no tip")?.to_string();

    let print_reports = |receivers: &[Receiver<'_>], reports: Vec<ReceiverReport>| {
        for (Receiver { root, .. }, report) in receivers.iter().zip(reports) {
            repository.check_files(root)?;
            println!("{}", serde_json::to_string(&report)?);
            weir.run(root, &["daemon", "stop"])?;
        }
        anyhow::Ok(())
    };
    let resume_leaf = |receiver: &Receiver<'_>| {
        signal_daemon(&receiver.root, Signal::CONT)?;
        weir.run(&receiver.root, &["checkout", &tip]).map(drop)
    };
    for receivers in stale_receivers.chunks(interval.map_or(1, |_| usize::MAX)) {
        let reports = time_receivers(
            "stale",
            receivers,
            interval.unwrap_or_default(),
            resume_leaf,
        )?;
        print_reports(receivers, reports)?;
    }
    for receivers in list_receivers("clone")
        .chunks(1)
        .filter(|_| interval.is_none())
    {
        let reports = time_receivers("clone", receivers, Duration::ZERO, |leaf| leaf.clone_tree())?;
        print_reports(receivers, reports)?;
    }
    println!("{}", describe_environment(directory)?);
    Ok(())
}
