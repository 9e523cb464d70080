//! One machine's share of the load. Both ends of a handoff are timed on the sender's clock.

use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::agent::{Agent, PushKind};
use super::leaves::Leaves;
use super::peer::{Peer, configure_stream, receive_message, send_message};
use super::pool::AgentPool;
use super::record::{Clock, MachineRecord, Recorder};
use super::socket::SocketClient;
use super::task::Task;
use crate::workload::{generate_arrivals, make_random};

/// A machine hands off to those whose indexes are greater by these.
const PEER_OFFSETS: [usize; 4] = [1, 2, 7, 29];
/// The share of the pushes that merge main into their task.
const MERGE_SHARE: f64 = 0.1;
const SECONDS_PER_DAY: f64 = 86_400.0;

/// Shapes the load. Every machine must use the same values.
#[derive(Args, Clone, Debug)]
pub(crate) struct LoadOptions {
    /// Pushes a minute, of all machines together
    #[arg(long, default_value_t = 5000.0)]
    rate: f64,
    #[command(flatten)]
    pub(super) clock: Clock,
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
    landing_share: f64,
    /// A shell command, such as a search or a build, that each receiver runs in its tree as part of the handoff
    #[arg(long)]
    receiver_command: Option<String>,
    /// The seed of the arrivals and the tasks; each run on one cluster needs its own
    #[arg(long)]
    pub(super) seed: u64,
}

/// An acknowledged commit. The receiver answers with whether its agent was idle, or with an error.
#[derive(Serialize, Deserialize)]
struct Handoff {
    task: Task,
    id: Id,
    /// The receiver must be on another hub.
    hub_index: usize,
    seed: u64,
}

struct Machine<'a> {
    leaves: &'a Leaves,
    load: &'a LoadOptions,
    recorder: &'a Recorder,
    pool: AgentPool<'a>,
}

/// Runs the load, and serves handoffs until the other machines have finished. Without `addresses` there is no other.
pub(super) fn run_machine(
    leaves: &Leaves,
    load: &LoadOptions,
    addresses: &[String],
) -> Result<MachineRecord> {
    let machine_index = leaves.options.machine_index;
    let (listener, addresses) = if addresses.is_empty() {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?.to_string();
        (listener, vec![address])
    } else {
        let address = addresses
            .get(machine_index)
            .and_then(|address| address.rsplit_once(':'));
        let (_, port) = address.context("--machines has no HOST:PORT for this machine")?;
        (
            TcpListener::bind(format!("0.0.0.0:{port}"))?,
            addresses.to_vec(),
        )
    };
    let mut peers = Vec::new();
    for offset in PEER_OFFSETS {
        let index = (machine_index + offset) % addresses.len();
        peers.push((index, Peer::connect(&addresses[index])?));
    }

    let tree = leaves.options.tree.build_tree()?;
    let recorder = Recorder::new(load.clock);
    let agents = (0..leaves.options.agents).map(|index| Agent {
        index,
        hub_index: leaves.get_hub_index(machine_index, index),
        is_idle: index + load.idle_agents >= leaves.options.agents,
        has_failed: false,
        task: None,
        resolution_duration: Duration::from_secs_f64(load.resolution_seconds),
        client: SocketClient::new(
            &leaves.get_leaf_root(index),
            leaves.get_root(index),
            format!("agent-{machine_index}-{index}"),
        ),
        tree: &tree,
        recorder: &recorder,
    });
    let machine = Machine {
        leaves,
        load,
        recorder: &recorder,
        pool: AgentPool::new(agents.collect()),
    };
    for &duration_ms in &leaves.clone_durations_ms {
        recorder.add_sample("clone_ms", recorder.start_time, duration_ms);
    }
    let start_bytes = leaves.measure_leaf_bytes();
    machine.run(&listener, peers, addresses.len())?;
    for (start, end) in start_bytes.into_iter().zip(leaves.measure_leaf_bytes()) {
        let gigabytes_per_day =
            (end as f64 - start as f64) / 1e9 * SECONDS_PER_DAY / load.clock.duration;
        recorder.add_sample(
            "leaf_growth_gb_per_day",
            recorder.start_time,
            gigabytes_per_day,
        );
    }
    drop(machine);
    Ok(recorder.finish())
}

impl Machine<'_> {
    fn run(
        &self,
        listener: &TcpListener,
        peers: Vec<(usize, Peer)>,
        machine_count: usize,
    ) -> Result<()> {
        let pid_files = Vec::from_iter(
            self.leaves
                .list_leaf_roots()
                .iter()
                .map(|root| root.join(".weir/daemon.pid")),
        );
        let mounted_roots = self.leaves.list_mounted_roots().into_iter();
        let server_pid_files =
            Vec::from_iter(mounted_roots.map(|root| root.join(".weir/mount/server.pid")));
        let connection_count = &AtomicUsize::new(0);
        let has_finished = &AtomicBool::new(false);
        let own_address = ("127.0.0.1", listener.local_addr()?.port());
        thread::scope(|scope| {
            scope.spawn(|| self.recorder.sample_processes("daemon", &pid_files));
            scope.spawn(|| self.recorder.sample_processes("mount", &server_pid_files));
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
            for offset in generate_arrivals(&mut random, rate, self.load.clock.duration) {
                let time = self.recorder.start_time + offset;
                thread::sleep(time.saturating_duration_since(Instant::now()));
                let mut random = make_random(random.random(), 0);
                scope.spawn(move || self.run_push(peers, time, &mut random));
            }
        });
    }

    fn run_push(&self, peers: &[(usize, Peer)], mut time: Instant, random: &mut impl Rng) {
        let kind = match random.random::<f64>() {
            draw if draw < self.load.landing_share => PushKind::Land,
            draw if draw < self.load.landing_share + MERGE_SHARE => PushKind::MergeMain,
            _ => PushKind::Commit,
        };
        let handoff = self.pool.use_agent(
            random,
            |agent| !agent.is_idle,
            |agent, random| {
                let commit = agent.push(kind, &mut time, random)?;
                Ok(commit.map(|(task, id)| Handoff {
                    task,
                    id,
                    hub_index: agent.hub_index,
                    seed: random.random(),
                }))
            },
        );
        let Some(handoff) = handoff.transpose() else {
            return;
        };
        let result = handoff.and_then(|handoff| self.send_handoff(peers, &handoff, random));
        let name = match (kind, &result) {
            (PushKind::Land, _) => "land_ms",
            (_, Ok(true)) => "idle_handoff_ms",
            _ => "handoff_ms",
        };
        self.recorder.add_latency(name, time, &result);
        if let Err(error) = result {
            let machine_index = self.leaves.options.machine_index;
            self.recorder
                .lock()
                .failures
                .push(format!("machine {machine_index}: {error:#}"));
        }
    }

    /// Returns whether the receiver was idle.
    fn send_handoff(
        &self,
        peers: &[(usize, Peer)],
        handoff: &Handoff,
        random: &mut impl Rng,
    ) -> Result<bool> {
        let has_other_hub = |(machine_index, _): &&(usize, Peer)| {
            (0..self.leaves.options.agents)
                .any(|index| self.leaves.get_hub_index(*machine_index, index) != handoff.hub_index)
        };
        let (_, peer) = peers
            .iter()
            .filter(has_other_hub)
            .choose(random)
            .context("no peer has a leaf on another hub")?;
        let answer: Result<bool, String> = peer.use_stream(|stream| {
            send_message(stream, handoff)?;
            receive_message(stream)
        })?;
        answer.map_err(|error| anyhow!("the receiver's {error}"))
    }

    fn serve_handoffs(&self, stream: TcpStream) -> Result<()> {
        let stream = configure_stream(stream)?;
        loop {
            let Handoff {
                task,
                id,
                hub_index,
                seed,
            } = receive_message(&stream)?;
            let may_be_idle =
                self.recorder.start_time.elapsed().as_secs_f64() >= self.load.idle_seconds;
            let result = self.pool.use_agent(
                &mut make_random(seed, 0),
                |agent| agent.hub_index != hub_index && (may_be_idle || !agent.is_idle),
                |agent, random| {
                    let was_idle = std::mem::take(&mut agent.is_idle);
                    agent.receive(task, id, random)?;
                    if let Some(command) = &self.load.receiver_command {
                        agent.run_shell_command(command)?;
                    }
                    Ok(was_idle)
                },
            );
            send_message(&stream, &result.map_err(|error| format!("{error:#}")))?;
        }
    }
}
