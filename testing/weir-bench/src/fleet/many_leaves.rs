//! The hubs' share of a large fleet: leaves in this process, with a token for each agent and no working trees.
//!
//! Their agents pull, push and receive commits, while hubs are paused and restarted. Wire clients make the landings and
//! the rest of the pushes.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use rand::Rng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use weir_node::{AdminConfig, ClientConfig, LeafHandle, NodeError};
use weir_sync::{Request, Tuning};

use super::leaves::create_tokens;
use super::soak::{MixedOptions, run_mixed_load, summarize_intervals};
use super::wire_agents::WireAgents;
use crate::following::followers::{clone_leaf, pull_confirmed_tip};
use crate::process::Weir;
use crate::workload::{generate_arrivals, make_random};

/// The fleet's rate for each agent.
const PUSHES_PER_AGENT_SECOND: f64 = 5000.0 / 3000.0 / 60.0;
const TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const INTERVALS_PER_FAULT: usize = 4;

#[derive(Args)]
pub(crate) struct Arguments {
    /// The leaves in this process, which prefer the hubs in turn. Each agent takes two descriptors
    #[arg(long, default_value_t = 250)]
    token_leaves: usize,
    /// The agents of each
    #[arg(long, default_value_t = 30)]
    tokens: usize,
    /// The pushes a minute of the wire clients; --rate is that of the agents with working trees
    #[arg(long, default_value_t = 37_500.0)]
    wire_rate: f64,
    /// The seconds at the start of --duration in which the leaves are cloned and every token connects
    #[arg(long, default_value_t = 20.0)]
    setup_seconds: f64,
    /// The faults, each of which has an equal part of the rest of --duration
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "none,pause,kill,kill-all"
    )]
    faults: Vec<Fault>,
    #[command(flatten)]
    options: MixedOptions,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    None,
    /// The first hub is paused for half of the part
    Pause,
    /// The second hub is killed, and restarted after half of the part
    Kill,
    /// Every hub is killed and restarted
    KillAll,
}

/// A handle for each agent of one leaf.
type Agents = Vec<LeafHandle>;

pub(super) fn run(arguments: Arguments) -> Result<()> {
    let Arguments { faults, .. } = &arguments;
    let (faults, setup_seconds) = (faults.clone(), arguments.setup_seconds);
    let (leaf_count, token_count) = (arguments.token_leaves, arguments.tokens);
    let seed = arguments.options.load.seed;
    let seconds = arguments.options.load.clock.duration - setup_seconds;
    let part_duration = Duration::try_from_secs_f64(seconds / faults.len() as f64)
        .context("--duration must exceed --setup-seconds")?;
    let mut outcome = run_mixed_load(
        arguments.options,
        arguments.wire_rate / 60.0,
        |wire_agents, config_path, directory| {
            let create = |index| create_leaf(config_path, directory, index, token_count);
            let leaves = (0..leaf_count).into_par_iter().map(create);
            let leaves = leaves.collect::<Result<Vec<Agents>>>()?;
            let start_time =
                wire_agents.recorder.start_time + Duration::from_secs_f64(setup_seconds);
            let cluster_directory = config_path.parent().context("the path has no parent")?;
            thread::scope(|scope| {
                scope.spawn(|| run_pushes(wire_agents, &leaves, start_time, seconds, seed));
                (0..).zip(&faults).try_for_each(|(index, fault)| {
                    sleep_until(start_time + part_duration * index);
                    fault.apply(cluster_directory, part_duration / 2)
                })
            })
        },
    )?;
    for record in &mut outcome.records {
        record.discard_samples_before(setup_seconds);
    }
    let interval_count = faults.len() * INTERVALS_PER_FAULT;
    outcome.print_report(&summarize_intervals(
        &outcome.records,
        seconds,
        interval_count,
    ))
}

fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}

fn create_leaf(
    config_path: &Path,
    directory: &Path,
    index: usize,
    token_count: usize,
) -> Result<Agents> {
    let config = ClientConfig::load(config_path)?;
    let hub_name = &config.hubs[index % config.hubs.len()].name;
    let admin = AdminConfig::load(&config_path.with_file_name("admin.toml"))?;
    let names = (0..token_count).map(|number| format!("token-{index}-{number}"));
    let secrets = create_tokens(&admin, hub_name, names)?;
    // A hub tells leaves apart by the name of the parent directory.
    let leaf_directory = directory.join(format!("token-leaf-{index}/leaf"));
    let leaf = clone_leaf(&config, hub_name, &leaf_directory, Tuning::default())?;
    let add_agent = |secret: &String| {
        let agent = leaf.add_identity(secret)?;
        agent.begin_request(Request::Connect).wait(TIMEOUT)?;
        Ok(agent)
    };
    secrets.iter().map(add_agent).collect()
}

fn run_pushes(
    wire_agents: &WireAgents,
    leaves: &[Agents],
    start_time: Instant,
    seconds: f64,
    seed: u64,
) {
    let rate = leaves.iter().map(Vec::len).sum::<usize>() as f64 * PUSHES_PER_AGENT_SECOND;
    let mut random = make_random(seed, u64::MAX - 1);
    thread::scope(|scope| {
        for offset in generate_arrivals(&mut random, rate, seconds) {
            let time = start_time + offset;
            sleep_until(time);
            let mut random = make_random(random.random(), 0);
            scope.spawn(move || {
                let result = hand_off_commit(wire_agents, leaves, time, &mut random);
                let recorder = &wire_agents.recorder;
                recorder.add_latency("token.handoff_ms", time, &result);
                if let Err(error) = result {
                    recorder.add_failure("a token's handoff", &error);
                }
            });
        }
    });
}

/// Pulls, pushes a task's first commit, and waits until another leaf shows it.
fn hand_off_commit(
    wire_agents: &WireAgents,
    leaves: &[Agents],
    time: Instant,
    random: &mut impl Rng,
) -> Result<()> {
    let mut choose_agent = || leaves.choose(random)?.choose(random);
    let (sender, receiver) = (choose_agent().zip(choose_agent())).context("there is no agent")?;
    let generated = wire_agents.generate_task(1, random)?;
    let recorder = &wire_agents.recorder;
    // Any command of a tree connects its token.
    for agent in [sender, receiver] {
        drop(agent.begin_request(Request::Connect));
    }
    while let Err(error) = pull_confirmed_tip(sender) {
        let is_retryable = matches!(error.downcast_ref(), Some(NodeError::Refused(error)) if error.code.is_retryable());
        if !is_retryable || time.elapsed() > TIMEOUT {
            return Err(error);
        }
        thread::sleep(RETRY_DELAY);
    }
    sender.wait_until_visible(generated.task.base, TIMEOUT)?;
    recorder.add_latency("token.pull_ms", time, &Ok(()));

    let push_time = Instant::now();
    sender.begin_write(&generated.commits[0])?.wait(TIMEOUT)?;
    sender.push(TIMEOUT)?;
    recorder.add_latency("token.acknowledged_ms", push_time, &Ok(()));
    Ok(receiver.wait_until_visible(generated.source, TIMEOUT)?)
}

impl Fault {
    fn apply(self, cluster_directory: &Path, duration: Duration) -> Result<()> {
        let hubs = ClientConfig::load(&cluster_directory.join("client.toml"))?.hubs;
        let send_signal = |index: usize, signal| {
            let path = cluster_directory.join(format!("{}.pid", hubs[index].name));
            let pid = Pid::from_raw(std::fs::read_to_string(path)?.trim().parse()?);
            anyhow::Ok(kill_process(pid.context("the pid is 0")?, signal)?)
        };
        match self {
            Self::None => return Ok(()),
            Self::Pause => {
                send_signal(0, Signal::STOP)?;
                thread::sleep(duration);
                return send_signal(0, Signal::CONT);
            }
            Self::Kill => {
                send_signal(1, Signal::KILL)?;
                thread::sleep(duration);
            }
            Self::KillAll => {
                (0..hubs.len()).try_for_each(|index| send_signal(index, Signal::KILL))?;
                // `cluster up` starts only the hubs whose processes have ended.
                thread::sleep(Duration::from_millis(300));
            }
        }
        let arguments = ["cluster", "up", "--directory", "."];
        Weir::find()?.run(cluster_directory, &arguments).map(drop)
    }
}
