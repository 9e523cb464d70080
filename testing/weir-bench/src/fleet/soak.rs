//! A day's pushes at an accelerated rate from [`WireAgents`], with the real agents of one machine beside them.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;
use rustix::thread::{CpuSet, Pid, sched_setaffinity};
use serde::Serialize;
use serde_json::json;
use tokio::runtime::Runtime;
use weir_format::Id;
use weir_node::ClientConfig;

use super::checker::{Model, fetch_mainline, replay_mainline};
use super::leaves::{LeafOptions, Leaves};
use super::machine::{LoadOptions, run_machine};
use super::mainline::MainlineFollower;
use super::record::{Clock, MachineRecord, Recorder, Schedule, group_samples};
use super::wire_agents::{REQUEST_TIMEOUT, WireAgents};
use super::{TreeOptions, print_json, push_tree, sample_hubs};
use crate::connection::Connection;
use crate::process::{LocalCluster, Weir, confine_to_cores};
use crate::statistics::summarize_samples;

const WIRE_AGENT_COUNT: usize = 300;
/// The pause between two advances of the model.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(20);
/// The most failures and violations that a report prints.
const MAX_EXAMPLE_COUNT: usize = 5;
/// The fewest hexadecimal digits that count as an id in a failure's message.
const MIN_ID_LENGTH: usize = 12;

/// The cluster, and the real agents.
#[derive(Args)]
pub(crate) struct MixedOptions {
    /// Use this cluster, which has the initial tree, instead of a temporary one
    #[arg(long)]
    client_config: Option<PathBuf>,
    /// Where to put the temporary directory; it must be on a real disk
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// The number of hubs of the temporary cluster
    #[arg(long, default_value_t = 3)]
    hubs: usize,
    /// Give each hub of the temporary cluster this many cores of its own, and the agents the others
    #[arg(long)]
    hub_cores: Option<usize>,
    /// The most files that a wire client's task edits; fewer save disk space
    #[arg(long, default_value_t = 100)]
    max_task_files: usize,
    #[command(flatten)]
    leaves: LeafOptions,
    #[command(flatten)]
    pub(super) load: LoadOptions,
}

#[derive(Args)]
pub(crate) struct Arguments {
    /// The pushes of the wire clients during --duration, a tenth of them landings; --rate is that of the real agents
    #[arg(long, default_value_t = 7_000_000)]
    pushes: u64,
    #[command(flatten)]
    options: MixedOptions,
}

pub(super) fn run(Arguments { pushes, options }: Arguments) -> Result<()> {
    let duration = options.load.clock.duration;
    let outcome = run_mixed_load(options, pushes as f64 / duration, |_, _, _| Ok(()))?;
    outcome.print_report(&summarize_intervals(&outcome.records, duration, 10))
}

/// The checked records of a run.
pub(super) struct Outcome {
    pub(super) records: Vec<MachineRecord>,
    pub(super) violations: Vec<String>,
    /// The landings of `main`, oldest first.
    pub(super) tips: Vec<Id>,
}

impl Outcome {
    /// Fails if any answer differs from the model's.
    pub(super) fn print_report(&self, measures: &impl Serialize) -> Result<()> {
        let count = |get_length: fn(&MachineRecord) -> usize| {
            self.records.iter().map(get_length).sum::<usize>()
        };
        let failures = self.records.iter().flat_map(|record| &record.failures);
        let checkout_count = count(|record| record.checkouts.len());
        print_json(&json!({
            "landing_count": count(|record| record.landings.len()),
            "conflict_count": count(|record| record.conflicts.len()),
            "checked_checkout_count": checkout_count,
            "failure_count": count(|record| record.failures.len()),
            "failure_counts_by_kind": count_failure_kinds(failures.clone()),
            "failures": Vec::from_iter(failures.take(MAX_EXAMPLE_COUNT)),
            "violation_count": self.violations.len(),
            "violations": Vec::from_iter(self.violations.iter().take(MAX_EXAMPLE_COUNT)),
            "measures": measures,
        }))?;
        ensure!(
            self.violations.is_empty(),
            "the run had {} violations",
            self.violations.len()
        );
        ensure!(checkout_count > 0, "the run has no checkout");
        Ok(())
    }
}

/// Counts the messages that are equal except for their ids.
pub(super) fn count_failure_kinds<'a>(
    failures: impl Iterator<Item = &'a String>,
) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for failure in failures {
        let kind = failure
            .split(|character: char| !character.is_ascii_hexdigit())
            .filter(|digits| digits.len() >= MIN_ID_LENGTH)
            .fold(failure.clone(), |kind, id| kind.replacen(id, "ID", 1));
        *counts.entry(kind).or_default() += 1;
    }
    counts
}

/// Runs the real agents, wire clients at `pushes_per_second`, and `run_other_load`. That gets the path of the client
/// configuration and a scratch directory.
pub(super) fn run_mixed_load(
    options: MixedOptions,
    pushes_per_second: f64,
    run_other_load: impl FnOnce(&Arc<WireAgents>, &Path, &Path) -> Result<()> + Send,
) -> Result<Outcome> {
    let directory = tempfile::Builder::new()
        .prefix("weir-bench-")
        .tempdir_in(&options.directory)?;
    let mut pid_files = Vec::new();
    let (_cluster, config_path) = match options.client_config.clone() {
        Some(path) => (None, path),
        None => {
            let path = directory.path().join("cluster");
            pid_files
                .extend((1..=options.hubs).map(|number| path.join(format!("hub-{number}.pid"))));
            if let Some(count) = options.hub_cores {
                confine_to_cores(0..count)?;
            }
            let cluster = LocalCluster::start(&Weir::find()?, &path, options.hubs)?;
            if let Some(count) = options.hub_cores {
                for (index, pid_file) in pid_files.iter().enumerate() {
                    confine_process(pid_file, index * count..(index + 1) * count)?;
                }
                confine_to_cores(options.hubs * count..CpuSet::MAX_CPU)?;
            }
            let config_path = cluster.get_client_config();
            push_tree(&config_path, options.leaves.tree)?;
            (Some(cluster), config_path)
        }
    };
    let mut leaves = Leaves::new(&config_path, directory.path(), options.leaves)?;
    let outcome = leaves.create(None).and_then(|()| {
        leaves.prepare_agents(options.load.idle_agents)?;
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let addresses = [listener.local_addr()?.to_string()];
        let wire_load = WireLoad {
            pushes_per_second,
            max_task_file_count: options.max_task_files,
            landing_share: options.load.landing_share,
            // A day's large landings would delete most of the initial files.
            large_landing_share: 0.0,
            schedule: options.load.schedule.clone(),
        };
        run_beside_wire_agents(
            &ClientConfig::load(&config_path)?,
            options.leaves.tree,
            (options.load.clock, options.load.seed),
            wire_load,
            &pid_files,
            |clock| {
                let load = options.load.with_clock(clock);
                let mut records = Vec::new();
                run_machine(&leaves, &load, &listener, &addresses, |record| {
                    records.push(record);
                    Ok(())
                })?;
                Ok(records)
            },
            |agents| run_other_load(agents, &config_path, directory.path()),
        )
    });
    let stopped = leaves.stop_processes();
    outcome.and_then(|outcome| stopped.map(|()| outcome))
}

/// Moves every thread of the process in `pid_file` to `cores`.
fn confine_process(pid_file: &Path, cores: Range<usize>) -> Result<()> {
    let mut set = CpuSet::new();
    for core in cores {
        set.set(core);
    }
    for entry in fs::read_dir(format!(
        "/proc/{}/task",
        fs::read_to_string(pid_file)?.trim()
    ))? {
        let thread_id = entry?.file_name().to_string_lossy().parse()?;
        match sched_setaffinity(Pid::from_raw(thread_id), &set) {
            Ok(()) | Err(Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Returns connections that alternate between the hubs, each with a name of its own.
pub(super) async fn connect_wire_agents(config: &ClientConfig) -> Result<Vec<Connection>> {
    let mut connections = Vec::new();
    for index in 0..WIRE_AGENT_COUNT.div_ceil(config.hubs.len()) {
        for hub in &config.hubs {
            let name = format!("agent-{index}");
            connections.push(Connection::open_reconnecting(config, hub, &name).await?);
        }
    }
    Ok(connections)
}

/// What the wire clients do.
pub(super) struct WireLoad {
    pub(super) pushes_per_second: f64,
    pub(super) max_task_file_count: usize,
    pub(super) landing_share: f64,
    pub(super) large_landing_share: f64,
    pub(super) schedule: Schedule,
}

/// Runs the wire clients, `run_machines` and `run_other_load` from one start time, and checks all records.
/// `pid_files` are those of the hubs.
pub(super) fn run_beside_wire_agents(
    config: &ClientConfig,
    tree: TreeOptions,
    (clock, seed): (Clock, u64),
    wire_load: WireLoad,
    pid_files: &[PathBuf],
    run_machines: impl FnOnce(Clock) -> Result<Vec<MachineRecord>> + Send,
    run_other_load: impl FnOnce(&Arc<WireAgents>) -> Result<()> + Send,
) -> Result<Outcome> {
    let runtime = Runtime::new()?;
    let tree = &*Box::leak(Box::new(tree.build_tree()?));
    let (root, earlier_landings) = runtime.block_on(fetch_mainline(config))?;
    let model = RwLock::new(Model::new(tree, &root)?);
    let connections = runtime.block_on(connect_wire_agents(config))?;
    let connection = runtime.block_on(Connection::open_reconnecting(
        config,
        &config.hubs[config.hubs.len() - 1],
        "agent",
    ))?;
    let mut follower = MainlineFollower::new(connection.clone());
    follower.apply_landings(&model, earlier_landings)?;

    let clock = clock.fix_start_time();
    let has_deadline = wire_load.schedule.drain_seconds.is_some();
    let agents = Arc::new(WireAgents {
        tree,
        model,
        recorder: Recorder::new(clock),
        max_task_file_count: wire_load.max_task_file_count,
        large_landing_share: wire_load.large_landing_share,
        new_landings: Mutex::default(),
    });
    let tasks = agents.clone().run_tasks(
        connections,
        wire_load.pushes_per_second,
        wire_load.landing_share,
        clock.duration,
        wire_load.schedule,
        !seed,
    );
    // The result is returned only at the end of the real agents' run.
    let tasks = runtime.spawn(async {
        tasks
            .await
            .inspect_err(|error| eprintln!("the wire clients have stopped: {error:#}"))
    });
    let mut records = std::thread::scope(|scope| {
        let hubs = scope.spawn(|| sample_hubs(pid_files, clock));
        let machine = scope.spawn(|| run_machines(clock));
        let other_load = scope.spawn(|| run_other_load(&agents));
        loop {
            let has_ended =
                tasks.is_finished() && machine.is_finished() && other_load.is_finished();
            let advance = async {
                let tip = connection
                    .confirm_main_tip()
                    .await?
                    .context("main has no tip")?;
                // Meanwhile the answers to the landings up to `tip` arrive.
                tokio::time::sleep(FOLLOW_INTERVAL).await;
                let known_landings = std::mem::take(&mut *agents.new_landings.lock());
                follower
                    .advance_model(&agents.model, known_landings, tip)
                    .await
            };
            let result =
                runtime.block_on(async { tokio::time::timeout(REQUEST_TIMEOUT, advance).await? });
            match result {
                Ok(()) if has_ended => break,
                Ok(()) => {}
                Err(error)
                    if !has_ended
                        && (error.is::<weir_protocol::SyncError>()
                            || has_deadline && error.is::<tokio::time::error::Elapsed>()) =>
                {
                    agents
                        .recorder
                        .lock()
                        .failures
                        .push(format!("confirming the tip: {error}"));
                    std::thread::sleep(FOLLOW_INTERVAL);
                }
                Err(error) => {
                    // The scope ends only with the real agents' run.
                    eprintln!("cannot follow main: {error:#}");
                    tasks.abort();
                    return Err(error);
                }
            }
        }
        runtime.block_on(tasks)??;
        other_load.join().expect("the load does not panic")?;
        let mut records = machine.join().expect("the machine does not panic")?;
        records.push(hubs.join().expect("sampling does not panic"));
        Ok(records)
    })?;
    records.push(std::mem::take(&mut *agents.recorder.lock()));
    drop(agents);
    let tips = Vec::from_iter(follower.landings.iter().map(|landing| landing.id));
    let violations = replay_mainline(tree, &root, follower.landings, &records)?;
    Ok(Outcome {
        records,
        violations,
        tips,
    })
}

/// One measure, with an element for each interval of the run.
#[derive(Default, Serialize)]
pub(super) struct IntervalSummaries {
    count: Vec<usize>,
    p50: Vec<f64>,
    p99: Vec<f64>,
    max: Vec<f64>,
}

/// Divides `duration_seconds` into `interval_count` equal intervals. Later samples count towards the last.
pub(super) fn summarize_intervals(
    records: &[MachineRecord],
    duration_seconds: f64,
    interval_count: usize,
) -> BTreeMap<&String, IntervalSummaries> {
    let mut measures = BTreeMap::new();
    for (name, mut intervals) in
        group_samples(records, duration_seconds / interval_count as f64, None)
    {
        intervals.resize(intervals.len().max(interval_count), Vec::new());
        let last_samples = intervals.split_off(interval_count - 1).concat();
        intervals.push(last_samples);
        let summaries: &mut IntervalSummaries = measures.entry(name).or_default();
        for summary in intervals.into_iter().map(summarize_samples) {
            summaries.count.push(summary.count);
            summaries.p50.push(summary.p50);
            summaries.p99.push(summary.p99);
            summaries.max.push(summary.max);
        }
    }
    measures
}

#[test]
fn failures_that_differ_only_in_ids_have_one_kind() {
    let failures = [
        "hub-1 lacks 0123456789ab",
        "hub-1 lacks ba9876543210ff",
        "hub-2 is full",
    ];
    assert_eq!(
        json!(count_failure_kinds(failures.map(String::from).iter())),
        json!({"hub-1 lacks ID": 2, "hub-2 is full": 1})
    );
}
