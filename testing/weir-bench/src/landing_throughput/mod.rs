//! Landings a second on one branch: wire clients push the fleet's tasks and land them, in an open loop.

pub(crate) mod checker;
pub(crate) mod model;
pub(crate) mod task;

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use parking_lot::RwLock;
use rustix::thread::CpuSet;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};
use weir_format::Lane;
use weir_node::{ClientConfig, WireClient};
use weir_protocol::{BranchRecord, ErrorCode, LandingOutcome, SyncError};

use self::checker::Checker;
use self::model::Model;
use self::task::{Task, TaskGenerator};
use crate::connection::Connection;
use crate::process::{LocalCluster, Weir, confine_to_cores, get_text};
use crate::statistics::{Summary, summarize_samples, to_milliseconds};
use crate::usage::read_cpu_time;
use crate::workload::tasks::TaskTree;
use crate::workload::{generate_arrivals, make_random};

/// A landing that has no answer this long after its scheduled start fails the run.
const LANDING_TIMEOUT: Duration = Duration::from_secs(30);
/// For this long after the administrator's last request, a hub holds all busy clients to a quarter of its cores.
const SETUP_DELAY: Duration = Duration::from_secs(2);
const CONNECTIONS_PER_HUB: usize = 8;
const CHECK_NAME: &str = "unit";

/// Shapes the load.
#[derive(Args, Clone, Debug)]
pub(crate) struct Arguments {
    /// Where to put the temporary cluster; it must be on a real disk
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// The number of hubs
    #[arg(long, default_value_t = 3)]
    hubs: usize,
    /// Confine the hubs to this many cores, and the clients to the others
    #[arg(long)]
    hub_cores: Option<usize>,
    /// Landings a second; each of several rates is a separate run on the same cluster
    #[arg(long, value_delimiter = ',', default_value = "2000")]
    rates: Vec<f64>,
    /// Seconds for which tasks start, at each rate
    #[arg(long, default_value_t = 60.0)]
    duration: f64,
    /// The files of the initial tree
    #[arg(long, default_value_t = 60_000)]
    files: usize,
    /// The mean number of landings between a task's fork and its own landing
    #[arg(long, default_value_t = 500.0)]
    lag: f64,
    /// The commits of each task
    #[arg(long, default_value_t = 1)]
    commits: usize,
    /// Give `main` a policy, and record a check result on each task before it lands
    #[arg(long)]
    require_check: bool,
    /// The seed of the tree, the arrivals and the tasks
    #[arg(long)]
    seed: u64,
}

/// The result at one rate.
#[derive(Serialize)]
struct Report {
    offered_per_second: f64,
    /// Successful landings, over the time from the first request to the last answer.
    landed_per_second: f64,
    conflict_count: usize,
    /// The tasks whose push a hub refused as overloaded. They are not repeated.
    refused_count: usize,
    /// From each request's scheduled start to its answer, without the refused tasks.
    landing_ms: Summary,
    /// Each hub's CPU time for a task, with its push and its closing manifest.
    hub_cpu_microseconds: Vec<u128>,
}

/// Runs the load at each rate on a temporary cluster, and fails if any answer differs from the model's.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    ensure!(arguments.commits > 0, "--commits must be at least 1");
    let directory = tempfile::Builder::new()
        .prefix("weir-bench-")
        .tempdir_in(&arguments.directory)?;
    if let Some(count) = arguments.hub_cores {
        confine_to_cores(0..count)?;
    }
    let cluster = LocalCluster::start(&Weir::find()?, directory.path(), arguments.hubs)?;
    if let Some(count) = arguments.hub_cores {
        confine_to_cores(count..CpuSet::MAX_CPU)?;
    }
    let config = ClientConfig::load(&cluster.get_client_config())?;
    let runtime = tokio::runtime::Runtime::new()?;
    let generator = Arc::new(TaskGenerator {
        tree: TaskTree::new(arguments.seed, arguments.files)?,
        commit_count: arguments.commits,
    });
    let (model, record) = runtime.block_on(land_initial_tree(&config, &generator))?;
    let model = Arc::new(RwLock::new(model));
    let mut checker = Checker::new(model.clone(), record);
    let tokens = create_tokens(&cluster, CONNECTIONS_PER_HUB * arguments.hubs)?;
    if arguments.require_check {
        cluster.run_admin_command(&[
            "branch",
            "protect",
            "main",
            "--allow-token=agent-*",
            "--require-check",
            CHECK_NAME,
        ])?;
    }

    std::thread::sleep(SETUP_DELAY);
    for (run_index, &rate) in (1..).zip(&arguments.rates) {
        let connections = runtime.block_on(connect_with_tokens(&config, &tokens))?;
        let start_cpu_times = read_cpu_times(directory.path(), &config)?;
        let (sender, answers) = mpsc::channel();
        let load = Load {
            seed: arguments.seed.wrapping_mul(1000).wrapping_add(run_index),
            task_duration: Duration::from_secs_f64(arguments.lag / rate),
            is_check_required: arguments.require_check,
            generator: generator.clone(),
            model: model.clone(),
            connections: connections.clone(),
            answers: sender,
        };
        let run = runtime.spawn(Arc::new(load).run_tasks(rate, arguments.duration));
        let conflict_count = checker.check_answers(answers, &connections[0], runtime.handle())?;
        let (results, elapsed) = runtime.block_on(run)??;
        let latencies_ms = Vec::from_iter(results.iter().flatten().copied());
        let cpu_times = read_cpu_times(directory.path(), &config)?;
        runtime.block_on(checker.check_final_tips(&connections[..config.hubs.len()]))?;
        let task_count = latencies_ms.len();
        ensure!(task_count > 0, "the run has no landing");
        let report = Report {
            offered_per_second: rate,
            landed_per_second: ((task_count - conflict_count) as f64 / elapsed.as_secs_f64())
                .round(),
            conflict_count,
            refused_count: results.len() - task_count,
            landing_ms: summarize_samples(latencies_ms),
            hub_cpu_microseconds: (cpu_times.into_iter().zip(start_cpu_times))
                .map(|(end, start)| (end - start).as_micros() / task_count as u128)
                .collect(),
        };
        println!("{}", serde_json::to_string(&report)?);
    }
    Ok(())
}

/// Makes the initial files of `tree` the tip of `main`.
pub(crate) async fn push_initial_tree(config: &ClientConfig, tree: TaskTree) -> Result<()> {
    land_initial_tree(
        config,
        &TaskGenerator {
            tree,
            commit_count: 1,
        },
    )
    .await?;
    Ok(())
}

pub(crate) async fn land_initial_tree(
    config: &ClientConfig,
    generator: &TaskGenerator,
) -> Result<(Model, BranchRecord)> {
    let connection = Connection::open(config, &config.hubs[0]).await?;
    // A new leader first gives `main` the head that the hubs' stores may already have.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (model, records) = generator.create_initial_tree(connection.confirm_main_tip().await?)?;
    let (mut client, _) = WireClient::connect(config, &config.hubs[0], "setup", Lane::Bulk).await?;
    for part in records.chunks(1000) {
        client.push(part, true).await?;
    }
    let root = model.tree.id().context("the initial tree is empty")?;
    match Connection::open(config, &config.hubs[0])
        .await?
        .land(root)
        .await?
    {
        LandingOutcome::Landed { id, record, .. } if id == root => Ok((model, record)),
        outcome => anyhow::bail!("the initial tree got {outcome:?}"),
    }
}

/// Returns connections that alternate between the hubs.
pub(crate) async fn connect_to_hubs(config: &ClientConfig) -> Result<Vec<Connection>> {
    let tokens = vec![config.token.clone(); CONNECTIONS_PER_HUB * config.hubs.len()];
    connect_with_tokens(config, &tokens).await
}

/// Returns the secrets of new tokens. Agents have a token each, and only the requests of one token share a batch.
fn create_tokens(cluster: &LocalCluster, token_count: usize) -> Result<Vec<String>> {
    let mut tokens = Vec::new();
    for index in 0..token_count {
        let name = format!("agent-{index}");
        let document =
            cluster.run_admin_command(&["token", "create", &name, "--check", CHECK_NAME])?;
        tokens.push(get_text(&document, "token")?.to_owned());
    }
    Ok(tokens)
}

async fn connect_with_tokens(config: &ClientConfig, tokens: &[String]) -> Result<Vec<Connection>> {
    let mut connections = Vec::new();
    for (token, hub) in tokens.iter().zip(config.hubs.iter().cycle()) {
        let config = ClientConfig {
            token: token.clone(),
            ..config.clone()
        };
        let name = format!("agent-{}", connections.len());
        connections.push(Connection::open_as(&config, hub, &name).await?);
    }
    Ok(connections)
}

/// Returns the user and system time of each hub of the cluster in `directory`.
pub(crate) fn read_cpu_times(directory: &Path, config: &ClientConfig) -> Result<Vec<Duration>> {
    config
        .hubs
        .iter()
        .map(|hub| read_cpu_time(&directory.join(format!("{}.pid", hub.name))))
        .collect()
}

/// The tasks of one run.
struct Load {
    seed: u64,
    /// The time from a task's fork to its landing.
    task_duration: Duration,
    is_check_required: bool,
    generator: Arc<TaskGenerator>,
    model: Arc<RwLock<Model>>,
    connections: Vec<Connection>,
    answers: mpsc::Sender<(Task, LandingOutcome)>,
}

impl Load {
    /// Returns the latency of each task that was not refused, and the time from the first request to the last answer.
    async fn run_tasks(
        self: Arc<Self>,
        rate: f64,
        duration_seconds: f64,
    ) -> Result<(Vec<Option<f64>>, Duration)> {
        let arrivals = generate_arrivals(
            &mut make_random(self.seed, u64::MAX),
            rate,
            duration_seconds,
        );
        let start_time = Instant::now();
        let mut tasks = JoinSet::new();
        for (index, offset) in arrivals.into_iter().enumerate() {
            sleep_until(start_time + offset).await;
            let landing_time = start_time + offset + self.task_duration;
            tasks.spawn(timeout_at(
                landing_time + LANDING_TIMEOUT,
                self.clone().run_task(index, landing_time),
            ));
        }
        let mut latencies_ms = Vec::new();
        while let Some(result) = tasks.join_next().await {
            latencies_ms.push(result?.context("a landing got no answer")??);
        }
        Ok((latencies_ms, (start_time + self.task_duration).elapsed()))
    }

    async fn run_task(self: Arc<Self>, index: usize, landing_time: Instant) -> Result<Option<f64>> {
        let load = self.clone();
        let (task, records) = tokio::task::spawn_blocking(move || {
            load.generator
                .create_task(&mut make_random(load.seed, index as u64), &load.model)
        })
        .await??;
        let connection = &self.connections[index % self.connections.len()];
        let is_overloaded = |error: &SyncError| error.code == ErrorCode::Overloaded;
        match connection.push(&records).await {
            Err(error) if error.downcast_ref().is_some_and(is_overloaded) => return Ok(None),
            result => result?,
        }
        if self.is_check_required {
            connection.pass_check(task.source, CHECK_NAME).await?;
        }
        sleep_until(landing_time).await;
        let outcome = connection.land(task.source).await?;
        let latency_ms = to_milliseconds(landing_time.elapsed());
        ensure!(
            self.answers.send((task, outcome)).is_ok(),
            "the checker has failed"
        );
        Ok(Some(latency_ms))
    }
}
