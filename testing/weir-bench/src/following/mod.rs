//! What scoped leaves cost while `main` moves: a hub's CPU, the leaves' growth and waits, and clones.
//!
//! Wire clients make the whole fleet's pushes, pulls and landings. The followers are real leaves without working
//! trees, all on the last hub, so one machine can give that hub its share of the fleet.

pub(crate) mod followers;
mod load;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use parking_lot::RwLock;
use serde::Serialize;
use weir_node::ClientConfig;
use weir_sync::Tuning;

use self::followers::{Followers, clone_leaf, get_last_hub};
use self::load::Load;
use crate::landing_throughput::checker::Checker;
use crate::landing_throughput::task::TaskGenerator;
use crate::landing_throughput::{connect_to_hubs, land_initial_tree, read_cpu_times};
use crate::process::{LocalCluster, Weir};
use crate::statistics::{Summary, summarize_samples, to_milliseconds};
use crate::workload::tasks::TaskTree;

const SECONDS_PER_DAY: f64 = 86_400.0;

/// Shapes the run.
#[derive(Args, Clone, Debug)]
pub(crate) struct Arguments {
    /// Where to put the leaves and the temporary cluster
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// Use this new cluster instead of a temporary one; `fleet sample-hubs` then gives the hubs' CPU time
    #[arg(long)]
    client_config: Option<PathBuf>,
    /// The number of hubs of the temporary cluster
    #[arg(long, default_value_t = 12)]
    hubs: usize,
    /// The files of the initial tree
    #[arg(long, default_value_t = 60_000)]
    files: usize,
    /// The leaves that are in use
    #[arg(long, default_value_t = 250)]
    followers: usize,
    /// Further leaves that get no request, and so are idle after five minutes
    #[arg(long, default_value_t = 0)]
    idle_followers: usize,
    /// Let the leaves fetch only what a pull or a handoff needs
    #[arg(long)]
    on_demand: bool,
    /// The agents that share the pulls and handoffs; each follower is one of them
    #[arg(long, default_value_t = 3000)]
    agents: usize,
    /// Run the workload this many times faster; the followers then pull as often as they would fetch
    #[arg(long, default_value_t = 1.0)]
    speed: f64,
    /// Leave out the tasks that do not land
    #[arg(long)]
    only_landings: bool,
    /// The number of reports
    #[arg(long, default_value_t = 10)]
    periods: u32,
    /// The seconds of the workload that each report covers
    #[arg(long, default_value_t = 60.0)]
    period_seconds: f64,
    /// The clones to time after the load, one after another
    #[arg(long, default_value_t = 3)]
    clones: usize,
    /// The seed of the tree, the arrivals and the tasks
    #[arg(long)]
    seed: u64,
}

#[derive(Serialize)]
struct PeriodReport {
    period: u32,
    landing_count: u64,
    /// For each hub. Only the last has followers.
    hub_cores: Vec<f64>,
    /// From a commit's acknowledgement until a follower shows it.
    wait_ms: Summary,
    pull_ms: Summary,
    /// The growth of each store's log, summaries and index, scaled to a day.
    growth_gb_per_day: Summary,
    idle_growth_gb_per_day: Summary,
}

#[derive(Serialize)]
struct CloneReport {
    clone_ms: f64,
    hub_cpu_ms: Option<f64>,
}

/// The hubs of the run.
struct Hubs {
    config: ClientConfig,
    /// The directory of a temporary cluster.
    directory: Option<PathBuf>,
}

impl Hubs {
    /// Returns the result of `run`, and the CPU time that each hub of a temporary cluster took meanwhile.
    fn measure_cpu<T>(&self, run: impl FnOnce() -> Result<T>) -> Result<(T, Vec<Duration>)> {
        let Some(directory) = &self.directory else {
            return Ok((run()?, Vec::new()));
        };
        let start_times = read_cpu_times(directory, &self.config)?;
        let result = run()?;
        let end_times = read_cpu_times(directory, &self.config)?.into_iter();
        let durations = end_times.zip(start_times).map(|(end, start)| end - start);
        Ok((result, durations.collect()))
    }
}

/// Runs the load and the clones, and fails if a landing or a leaf's files differ from the model's.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    ensure!(arguments.speed >= 1.0, "--speed must be at least 1");
    ensure!(
        arguments.agents > arguments.followers,
        "--agents must exceed --followers"
    );
    let directory = tempfile::Builder::new()
        .prefix("weir-bench-")
        .tempdir_in(&arguments.directory)?;
    let directory = directory.path();
    let (config_path, cluster) = match &arguments.client_config {
        Some(path) => (path.clone(), None),
        None => {
            let cluster = LocalCluster::start(&Weir::find()?, directory, arguments.hubs)?;
            (cluster.get_client_config(), Some(cluster))
        }
    };
    let hubs = Hubs {
        config: ClientConfig::load(&config_path)?,
        directory: cluster.is_some().then(|| directory.to_owned()),
    };
    let runtime = tokio::runtime::Runtime::new()?;
    let generator = TaskGenerator {
        tree: TaskTree::new(arguments.seed, arguments.files)?,
        commit_count: load::COMMITS_PER_TASK,
    };
    let (model, record) = runtime.block_on(land_initial_tree(&hubs.config, &generator))?;
    let model = Arc::new(RwLock::new(model));
    let followers = Arc::new(Followers::create(&hubs.config, directory, &arguments)?);

    let connections = runtime.block_on(connect_to_hubs(&hubs.config))?;
    let (sender, answers) = mpsc::channel();
    let landing_count = Arc::<AtomicU64>::default();
    let load = Load {
        arguments: arguments.clone(),
        generator,
        model: model.clone(),
        connections: connections.clone(),
        followers: followers.clone(),
        landing_count: landing_count.clone(),
        answers: sender,
    };
    let load = runtime.spawn(Arc::new(load).run_tasks());
    let mut checker = Checker::new(model.clone(), record);
    std::thread::scope(|scope| {
        let reports = scope.spawn(|| report_periods(&arguments, &hubs, &followers, &landing_count));
        checker.check_answers(answers, &connections[0], runtime.handle())?;
        reports.join().expect("reporting does not panic")
    })?;
    runtime.block_on(load)??;
    runtime.block_on(checker.check_final_tips(&connections[..hubs.config.hubs.len()]))?;
    followers.check_files(&model.read().tree)?;
    drop((followers, connections));
    report_clones(arguments.clones, &hubs, directory)
}

fn report_periods(
    arguments: &Arguments,
    hubs: &Hubs,
    followers: &Followers,
    landing_count: &AtomicU64,
) -> Result<()> {
    let duration = Duration::from_secs_f64(arguments.period_seconds / arguments.speed);
    for period in 1..=arguments.periods {
        let start_bytes = followers.measure_store_bytes();
        let ((), cpu_times) = hubs.measure_cpu(|| followers.follow(duration, arguments.speed))?;
        let mut growths = (followers.measure_store_bytes().into_iter().zip(start_bytes))
            .map(|(end, start)| (end as f64 - start as f64) / 1e9)
            .map(|gigabytes| gigabytes * SECONDS_PER_DAY / arguments.period_seconds);
        let latencies = followers.take_latencies();
        let report = PeriodReport {
            period,
            landing_count: landing_count.swap(0, Ordering::Relaxed),
            hub_cores: (cpu_times.iter())
                .map(|time| (time.div_duration_f64(duration) * 1e3).round() / 1e3)
                .collect(),
            wait_ms: summarize_samples(latencies.wait_ms),
            pull_ms: summarize_samples(latencies.pull_ms),
            growth_gb_per_day: summarize_samples(growths.by_ref().take(arguments.followers)),
            idle_growth_gb_per_day: summarize_samples(growths),
        };
        println!("{}", serde_json::to_string(&report)?);
    }
    Ok(())
}

fn report_clones(clone_count: usize, hubs: &Hubs, directory: &Path) -> Result<()> {
    for _ in 0..clone_count {
        let leaf_directory = tempfile::tempdir_in(directory)?;
        let start_time = Instant::now();
        let (_leaf, cpu_times) = hubs.measure_cpu(|| {
            clone_leaf(
                &hubs.config,
                get_last_hub(&hubs.config),
                &leaf_directory.path().join("leaf"),
                Tuning::default(),
            )
        })?;
        let report = CloneReport {
            clone_ms: to_milliseconds(start_time.elapsed()).round(),
            hub_cpu_ms: cpu_times.last().copied().map(to_milliseconds),
        };
        println!("{}", serde_json::to_string(&report)?);
    }
    Ok(())
}
