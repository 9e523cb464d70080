//! One machine's share of the load. Both ends of a handoff are timed on the sender's clock.

use std::collections::BTreeMap;
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::agent::{Agent, PushKind};
use super::breakdown::HandoffTrace;
use super::git_status::read_git_status;
use super::leaves::Leaves;
use super::machine_usage::{NEW_TREES, measure_calibration_ms};
use super::old_tasks::{OLD_BRANCH_PREFIX, OldTaskOptions};
use super::peer::{Peer, configure_stream, receive_message, send_message};
use super::pool::AgentPool;
use super::record::{Clock, MachineRecord, Recorder, Schedule};
use super::stopwatch::{Stopwatch, sum_stages};
use super::task::Task;
use crate::workload::make_random;

/// A machine hands off to those whose indexes are greater by these.
const PEER_OFFSETS: [usize; 4] = [1, 2, 7, 29];
/// The share of the pushes that merge main into their task.
const MERGE_SHARE: f64 = 0.1;
/// From the end of a handoff to the receiver's search.
const SEARCH_DELAY: Duration = Duration::from_secs(5);
const GIT_STATUS_STAGE: &str = "git_status";
const SECONDS_PER_DAY: f64 = 86_400.0;

/// Shapes the load. Every machine must use the same values.
#[derive(Args, Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LoadOptions {
    /// Pushes a minute, of all machines together
    #[arg(long, default_value_t = 5000.0)]
    pub(super) rate: f64,
    #[command(flatten)]
    pub(super) clock: Clock,
    #[command(flatten)]
    pub(super) schedule: Schedule,
    #[command(flatten)]
    pub(super) old_tasks: OldTaskOptions,
    /// The mean seconds that an agent takes to resolve a conflict
    #[arg(long, default_value_t = 20.0)]
    resolution_seconds: f64,
    /// The agents of each machine that run no command until they receive a handoff
    #[arg(long, default_value_t = 0)]
    pub(super) idle_agents: usize,
    /// The seconds of the run in which they receive none
    #[arg(long, default_value_t = 3600.0)]
    idle_seconds: f64,
    /// The share of the pushes that land their task. With 1, a single machine can move main as fast as a fleet does
    #[arg(long, default_value_t = 0.1)]
    pub(super) landing_share: f64,
    /// The share of the landings that change 2,000 files
    #[arg(long, default_value_t = 0.0005)]
    pub(super) large_landing_share: f64,
    /// The share of the receivers that search their tree with ripgrep 5 s after the handoff
    #[arg(long, default_value_t = 1.0 / 3.0)]
    search_share: f64,
    /// The share of the handoffs that go to a new sandbox, which replaces the receiver's tree
    #[arg(long, default_value_t = 1.0 / 30.0)]
    sandbox_share: f64,
    /// A shell command, such as a build, that each receiver runs after its checkout, as part of the handoff
    #[arg(long)]
    receiver_command: Option<String>,
    /// The seed of the arrivals and the tasks; each run on one cluster needs its own
    #[arg(long)]
    pub(super) seed: u64,
}

impl LoadOptions {
    pub(super) fn with_clock(&self, clock: Clock) -> Self {
        Self {
            clock,
            ..self.clone()
        }
    }
}

/// An acknowledged commit. The receiver answers with a [`Receipt`], or with an error.
#[derive(Serialize, Deserialize)]
struct Handoff {
    task: Task,
    id: Id,
    /// The receiver must be on another hub.
    hub_index: usize,
    needs_new_sandbox: bool,
    should_search: bool,
    seed: u64,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    was_idle: bool,
    /// The receiver's part.
    trace: HandoffTrace,
}

struct Machine<'a> {
    leaves: &'a Leaves,
    load: &'a LoadOptions,
    recorder: &'a Recorder,
    pool: AgentPool<'a>,
    calibration_ms: f64,
    /// The measure of each push that has not ended, by its scheduled time.
    unfinished_pushes: Mutex<BTreeMap<Instant, &'static str>>,
}

/// Listens on the port of this machine's element of `addresses`.
pub(super) fn bind_listener(leaves: &Leaves, addresses: &[String]) -> Result<TcpListener> {
    let address = addresses
        .get(leaves.options.machine_index)
        .and_then(|address| address.rsplit_once(':'));
    let (_, port) = address.context("--machines has no HOST:PORT for this machine")?;
    Ok(TcpListener::bind(format!("0.0.0.0:{port}"))?)
}

/// Runs the load, and serves handoffs on `listener` until the machines at `addresses` have finished. Calls
/// `write_record` once: at the end, or at the deadline of `load`, after which the remaining work still drains.
pub(super) fn run_machine(
    leaves: &Leaves,
    load: &LoadOptions,
    listener: &TcpListener,
    addresses: &[String],
    write_record: impl FnOnce(MachineRecord) -> Result<()> + Send,
) -> Result<()> {
    let old_tips = load.old_tasks.load_old_tips()?;
    let machine_index = leaves.options.machine_index;
    let tree = leaves.options.tree.build_tree()?;
    let calibration_ms = measure_calibration_ms();
    let recorder = Recorder::new(load.clock);
    recorder.lock().steps = load.schedule.steps.list_steps(load.clock.duration);
    // An absent machine is a failure of the run, and must not keep its senders from starting.
    let connect_to_peer = |offset: usize| {
        let index = (machine_index + offset) % addresses.len();
        let peer = Peer::connect(&addresses[index], recorder.start_time)
            .inspect_err(|error| recorder.add_failure("connecting to a peer", error));
        Some((index, peer.ok()?))
    };
    let peers = PEER_OFFSETS
        .into_iter()
        .filter_map(connect_to_peer)
        .collect();
    let agents = (0..leaves.options.agents).map(|index| Agent {
        index,
        hub_index: leaves.get_hub_index(machine_index, index),
        is_idle: index + load.idle_agents >= leaves.options.agents,
        has_failed: false,
        created_paths: Vec::new(),
        task: None,
        resolution_duration: Duration::from_secs_f64(load.resolution_seconds),
        client: leaves.create_client(index),
        tree: &tree,
        old_tips: &old_tips,
        recorder: &recorder,
    });
    let machine = Machine {
        leaves,
        load,
        recorder: &recorder,
        pool: AgentPool::new(agents.collect()),
        calibration_ms,
        unfinished_pushes: Mutex::default(),
    };
    for &duration_ms in &leaves.clone_durations_ms {
        recorder.add_sample("clone_ms", recorder.start_time, duration_ms);
    }
    thread::scope(|scope| {
        let (end_sender, end_receiver) = mpsc::channel::<()>();
        let machine = &machine;
        let writer = scope.spawn(move || write_record(machine.wait_for_record(&end_receiver)));
        let result = machine.run_and_check(listener, peers, addresses.len());
        drop(end_sender);
        result.and(writer.join().expect("writing the record does not panic"))
    })
}

impl Machine<'_> {
    /// Takes the record when the sender of `end_receiver` is dropped, or at the deadline.
    fn wait_for_record(&self, end_receiver: &mpsc::Receiver<()>) -> MachineRecord {
        let deadline = self.recorder.get_deadline(&self.load.schedule);
        let timeout = deadline.map_or(Duration::MAX, |time| {
            time.saturating_duration_since(Instant::now())
        });
        let has_timed_out = end_receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout);
        let unfinished_pushes = self.unfinished_pushes.lock();
        for (&time, name) in unfinished_pushes.iter() {
            self.recorder
                .add_sample(&format!("{name}_ms"), time, f64::INFINITY);
            self.recorder
                .add_failure(name, &anyhow!("it had not ended after --drain-seconds"));
        }
        if has_timed_out && unfinished_pushes.is_empty() {
            eprintln!("the checks after the load had not ended after --drain-seconds");
        }
        std::mem::take(&mut self.recorder.lock())
    }

    fn run_and_check(
        &self,
        listener: &TcpListener,
        peers: Vec<(usize, Peer)>,
        machine_count: usize,
    ) -> Result<()> {
        let (leaves, recorder, duration) = (self.leaves, self.recorder, self.load.clock.duration);
        let start_bytes = leaves.measure_leaf_bytes();
        self.run(listener, peers, machine_count)?;
        for (root, end) in leaves.measure_leaf_bytes() {
            // A leaf that a new sandbox has cloned has no sample.
            let Some(&start) = start_bytes.get(&root) else {
                continue;
            };
            let gigabytes_per_day = (end as f64 - start as f64) / 1e9 * SECONDS_PER_DAY / duration;
            recorder.add_sample(
                "leaf_growth_gb_per_day",
                recorder.start_time + Duration::from_secs_f64(duration),
                gigabytes_per_day,
            );
        }
        if leaves.options.has_git() {
            self.check_statuses_of_edits();
        }
        Ok(())
    }

    fn run(
        &self,
        listener: &TcpListener,
        peers: Vec<(usize, Peer)>,
        machine_count: usize,
    ) -> Result<()> {
        let sample_processes = |kind, list_roots: fn(&Leaves) -> Vec<PathBuf>, pid_path| {
            self.recorder.sample_processes(kind, || {
                Vec::from_iter(
                    list_roots(self.leaves)
                        .iter()
                        .map(|root| root.join(pid_path)),
                )
            })
        };
        let connection_count = &AtomicUsize::new(0);
        let has_finished = &AtomicBool::new(false);
        let own_address = ("127.0.0.1", listener.local_addr()?.port());
        thread::scope(|scope| {
            scope.spawn(|| self.recorder.sample_machine("agent"));
            scope.spawn(|| sample_processes("daemon", Leaves::list_leaf_roots, ".weir/daemon.pid"));
            scope.spawn(|| {
                sample_processes(
                    "mount",
                    Leaves::list_mounted_roots,
                    ".weir/mount/server.pid",
                )
            });
            scope.spawn(move || {
                for stream in listener
                    .incoming()
                    .flatten()
                    .take_while(|_| !has_finished.load(Ordering::SeqCst))
                {
                    connection_count.fetch_add(1, Ordering::SeqCst);
                    scope.spawn(move || {
                        // It ends with the connection, and the sender records a handoff that got no answer.
                        let _ = self.serve_handoffs(stream);
                        connection_count.fetch_sub(1, Ordering::SeqCst);
                    });
                }
            });
            self.run_pushes(&peers, machine_count);
            drop(peers);
            while connection_count.load(Ordering::SeqCst) > 0 {
                thread::sleep(Duration::from_millis(100));
            }
            has_finished.store(true, Ordering::SeqCst);
            TcpStream::connect(own_address)?;
            Ok(())
        })
    }

    fn run_pushes(&self, peers: &[(usize, Peer)], machine_count: usize) {
        let mut random = make_random(self.load.seed, self.leaves.options.machine_index as u64);
        let rate = self.load.rate / 60.0 / machine_count as f64;
        thread::scope(|scope| {
            for offset in (self.load.schedule.steps).generate_arrivals(
                &mut random,
                rate,
                self.load.clock.duration,
            ) {
                let time = self.recorder.start_time + offset;
                thread::sleep(time.saturating_duration_since(Instant::now()));
                let mut random = make_random(random.random(), 0);
                scope.spawn(move || self.run_push(peers, time, &mut random));
            }
        });
    }

    fn run_push(&self, peers: &[(usize, Peer)], time: Instant, random: &mut impl Rng) {
        let load = self.load;
        let kind = match random.random::<f64>() {
            draw if draw < load.landing_share * load.large_landing_share => PushKind::LandLargeTask,
            draw if draw < load.landing_share => PushKind::Land,
            draw if draw < load.landing_share + MERGE_SHARE => PushKind::MergeMain,
            _ => PushKind::Commit,
        };
        let needs_new_sandbox = random.random::<f64>() < load.sandbox_share;
        let should_search = random.random::<f64>() < load.search_share;
        let name = match kind {
            PushKind::Land | PushKind::LandLargeTask => "land",
            _ if needs_new_sandbox => "sandbox_handoff",
            _ => "handoff",
        };
        self.unfinished_pushes.lock().insert(time, name);
        let mut stopwatch = Stopwatch::new(time);
        let handoff = self.pool.use_agent(
            random,
            |agent| !agent.is_idle,
            |agent, random| {
                let commit = agent.push(kind, &mut stopwatch, random)?;
                Ok(commit.map(|(task, id)| Handoff {
                    task,
                    id,
                    hub_index: agent.hub_index,
                    needs_new_sandbox,
                    should_search,
                    seed: random.random(),
                }))
            },
        );
        let is_old = matches!(&handoff, Ok(Some(handoff)) if handoff.task.branch.starts_with(OLD_BRANCH_PREFIX));
        let result =
            (handoff.transpose()).map(|handoff| self.send_handoff(peers, &handoff?, random));
        // The record has each push either as a sample or as unfinished.
        let mut unfinished_pushes = self.unfinished_pushes.lock();
        unfinished_pushes.remove(&time);
        let Some(result) = result else {
            return;
        };
        let name = match &result {
            _ if is_old => "old_handoff",
            Ok(receipt) if receipt.was_idle && name == "handoff" => "idle_handoff",
            _ => name,
        };
        self.record_handoff(name, stopwatch, result);
    }

    /// Adds the samples `NAME_ms`, `NAME_to_checkout_ms` and `NAME.STAGE_ms`.
    fn record_handoff(&self, name: &str, mut stopwatch: Stopwatch, result: Result<Receipt>) {
        let time = stopwatch.start_time;
        let add_sample = |suffix: &str, value| {
            self.recorder
                .add_sample(&format!("{name}{suffix}_ms"), time, value)
        };
        let (mut latency_ms, mut git_status_ms) = (f64::INFINITY, 0.0);
        match result {
            Ok(Receipt { trace, .. }) => {
                let mut phases = std::mem::take(&mut stopwatch.phases);
                phases.extend(trace.phases);
                stopwatch.finish_nested_stages("notification", trace.stages);
                latency_ms = sum_stages(&stopwatch.stages);
                for (stage, duration_ms) in &stopwatch.stages {
                    add_sample(&format!(".{stage}"), *duration_ms);
                    if stage == GIT_STATUS_STAGE {
                        git_status_ms = *duration_ms;
                    }
                }
                if name == "handoff" {
                    self.recorder.lock().traces.push(HandoffTrace {
                        second: self.recorder.get_second(time),
                        sender_index: self.leaves.options.machine_index,
                        stages: stopwatch.stages,
                        phases,
                        ..trace
                    });
                }
            }
            Err(error) => {
                let machine_index = self.leaves.options.machine_index;
                self.recorder
                    .add_failure(&format!("machine {machine_index}"), &error);
            }
        }
        add_sample("", latency_ms);
        if name != "land" {
            add_sample("_to_checkout", latency_ms - git_status_ms);
        }
    }

    fn send_handoff(
        &self,
        peers: &[(usize, Peer)],
        handoff: &Handoff,
        random: &mut impl Rng,
    ) -> Result<Receipt> {
        let has_other_hub = |(machine_index, _): &&(usize, Peer)| {
            (0..self.leaves.options.agents)
                .any(|index| self.leaves.get_hub_index(*machine_index, index) != handoff.hub_index)
        };
        let (_, peer) = peers
            .iter()
            .filter(has_other_hub)
            .choose(random)
            .context("no peer has a leaf on another hub")?;
        let answer: Result<Receipt, String> = peer.use_stream(|stream| {
            send_message(stream, handoff)?;
            receive_message(stream)
        })?;
        answer.map_err(|error| anyhow!("the receiver's {error}"))
    }

    fn serve_handoffs(&self, stream: TcpStream) -> Result<()> {
        let stream = &configure_stream(stream)?;
        thread::scope(|scope| {
            loop {
                let handoff = receive_message(stream)?;
                let stopwatch = Stopwatch::new(Instant::now());
                // The agent stays busy after its answer, while the connection carries the next handoff.
                scope.spawn(move || self.serve_handoff(handoff, stopwatch, stream));
            }
        })
    }

    fn serve_handoff(&self, handoff: Handoff, mut stopwatch: Stopwatch, stream: &TcpStream) {
        let may_be_idle =
            self.recorder.start_time.elapsed().as_secs_f64() >= self.load.idle_seconds;
        let mut has_answered = false;
        let result = self.pool.use_agent(
            &mut make_random(handoff.seed, 0),
            |agent| agent.hub_index != handoff.hub_index && (may_be_idle || !agent.is_idle),
            |agent, random| {
                stopwatch.finish_stage("receiver_queue");
                let was_idle = std::mem::take(&mut agent.is_idle);
                let send_receipt = |stopwatch: Stopwatch| {
                    has_answered = true;
                    let trace = HandoffTrace {
                        receiver_index: self.leaves.options.machine_index,
                        calibration_ms: self.calibration_ms,
                        file_count: stopwatch.file_count,
                        stages: stopwatch.stages,
                        phases: stopwatch.phases,
                        ..HandoffTrace::default()
                    };
                    send_message(stream, &Ok::<_, String>(Receipt { was_idle, trace }))
                };
                self.receive_handoff(agent, &handoff, stopwatch, send_receipt, random)
            },
        );
        match result {
            Ok(()) => {}
            Err(error) if has_answered => self.recorder.add_failure("after a handoff", &error),
            // If this fails too, the sender records a handoff that got no answer.
            Err(error) => drop(send_message(
                stream,
                &Err::<Receipt, _>(format!("{error:#}")),
            )),
        }
    }

    /// Calls `send_receipt` when the handoff has ended, and then does the receiver's other work.
    fn receive_handoff(
        &self,
        agent: &mut Agent<'_>,
        handoff: &Handoff,
        mut stopwatch: Stopwatch,
        send_receipt: impl FnOnce(Stopwatch) -> Result<()>,
        random: &mut impl Rng,
    ) -> Result<()> {
        let mut replaced_root = None;
        if handoff.needs_new_sandbox {
            let replace_tree = || self.leaves.replace_tree(agent.index, handoff.id);
            replaced_root = Some(NEW_TREES.count_operation(replace_tree)?);
            agent.client = self.leaves.create_client(agent.index);
            (agent.task, agent.has_failed) = (None, false);
            stopwatch.finish_stage("new_tree");
        }
        // `worktree add` has checked out the commit, and `clone` has checked out main.
        if !(handoff.needs_new_sandbox && self.leaves.options.shares_leaves()) {
            agent.check_out_commit(handoff.id, &mut stopwatch)?;
        }
        if let Some(command) = &self.load.receiver_command {
            agent.run_shell_command(command)?;
            stopwatch.finish_stage("receiver_command");
        }
        let mut checkout = agent.read_task(handoff.task.clone(), handoff.id, random)?;
        stopwatch.finish_stage("read");
        let mut status = None;
        if self.leaves.options.has_git() {
            status = Some(read_git_status(&agent.client.root)?);
            stopwatch.finish_stage(GIT_STATUS_STAGE);
        }
        send_receipt(stopwatch)?;

        let search_time = Instant::now() + SEARCH_DELAY;
        checkout.git = status
            .map(|status| agent.build_git_view(&handoff.task, status))
            .transpose()?;
        self.recorder.lock().checkouts.push(checkout);
        thread::scope(|scope| {
            if let Some(root) = replaced_root {
                let agent_index = agent.index;
                scope.spawn(move || self.remove_sandbox(agent_index, root));
            }
            if handoff.should_search {
                agent.search_tree(handoff.task.clone(), search_time)?;
            }
            Ok(())
        })
    }

    fn remove_sandbox(&self, agent_index: usize, root: PathBuf) {
        let time = Instant::now();
        let result = self.leaves.remove_tree(agent_index, &root);
        self.recorder
            .add_latency("sandbox_removal_ms", time, &result);
        if let Err(error) = result {
            self.recorder.add_failure("removing a sandbox", &error);
        }
    }

    fn check_statuses_of_edits(&self) {
        let agents = self.pool.take_agents().into_par_iter();
        agents.filter(|agent| !agent.is_idle).for_each(|mut agent| {
            if let Err(error) = agent.check_status_of_edits() {
                self.recorder.add_failure("git status of edits", &error);
            }
        });
    }
}
