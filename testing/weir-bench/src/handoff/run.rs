//! One machine's share of the open-loop load.

use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::agent::{Agent, Head, Measurements};
use super::expectation::{Expectation, Overlay};
use super::fleet::{Fleet, Topology};
use super::peer::{Notice, Peer, Request, configure_stream, receive_message, send_message};
use super::pool::{AgentPool, Lease};
use super::propagation::{
    ClockOffset, Role, Transfer, get_unix_seconds, measure_clock_offset, read_visibilities,
};
use super::report::{MachineRecord, Sample};
use crate::process::Weir;
use crate::statistics::to_milliseconds;
use crate::workload::{generate_arrivals, make_random};

const MERGE_PROBABILITY: f64 = 0.2;

/// Shapes the load. Every machine must use the same values.
#[derive(Args, Clone, Debug)]
pub(crate) struct LoadOptions {
    /// Pushes a minute, on all machines together
    #[arg(long, default_value_t = 5_000.0)]
    pub rate: f64,
    /// Seconds for which pushes start
    #[arg(long, default_value_t = 60.0)]
    pub duration: f64,
    /// The seed of the arrivals and edits
    #[arg(long)]
    pub seed: u64,
    /// An agent whose tree differs from the initial tree in more files than this starts a new task from the
    /// initial tree, which gives a run a steady state [default: agents diverge without limit]
    #[arg(long)]
    pub task_files: Option<usize>,
}

struct Machine<'a> {
    fleet: &'a Fleet,
    load: &'a LoadOptions,
    agents: Vec<Agent<'a>>,
    pool: AgentPool,
    transfers: Mutex<Vec<Transfer>>,
    violations: Mutex<Vec<String>>,
}

/// Runs this machine's handoffs and serves the other machines', then verifies every working tree and leaf.
/// `addresses` has each machine's load generator; if it is empty, this machine is the only one.
pub(crate) fn run_load(
    weir: &Weir,
    fleet: &Fleet,
    load: &LoadOptions,
    addresses: &[String],
) -> Result<MachineRecord> {
    let expectation = Expectation::new(fleet.options.tree.build_tree());
    let make_agent = |index| Agent {
        weir,
        expectation: &expectation,
        root: fleet.get_root(index),
    };
    let agents: Vec<Agent<'_>> = (0..fleet.options.agents).map(make_agent).collect();
    agents
        .par_iter()
        .try_for_each(|agent| agent.reset(&fleet.initial_id))?;
    let machine = Machine {
        fleet,
        pool: AgentPool::new(agents.len(), get_initial_head(fleet)),
        load,
        transfers: Mutex::default(),
        agents,
        violations: Mutex::default(),
    };

    let (listener, addresses) = bind_listener(addresses, fleet.options.machine_index)?;
    let is_finished = AtomicBool::new(false);
    let (samples, clock_offsets) = thread::scope(|scope| {
        scope.spawn(|| machine.serve_peers(&listener, addresses.len(), &is_finished));
        let result = machine.send_handoffs(&addresses);
        is_finished.store(true, Ordering::Relaxed);
        result
    })?;
    // A faster machine's next run must not mistake this listener for the start of that run.
    drop(listener);

    let visible_digest = machine.record_violation(fleet.wait_for_convergence(weir));
    for (index, agent) in machine.agents.iter().enumerate() {
        machine.record_violation(
            expectation.check_tree(&agent.root, &machine.pool.get_head(index).overlay),
        );
    }
    Ok(MachineRecord {
        samples,
        visibilities: read_visibilities(machine.transfers.into_inner(), clock_offsets)?,
        clock_error_ms: clock_offsets[0]
            .error_seconds
            .max(clock_offsets[1].error_seconds)
            * 1000.0,
        visible_digest,
        violations: machine.violations.into_inner(),
    })
}

fn get_initial_head(fleet: &Fleet) -> Head {
    Head {
        id: fleet.initial_id.clone(),
        overlay: Default::default(),
    }
}

fn bind_listener(addresses: &[String], machine_index: usize) -> Result<(TcpListener, Vec<String>)> {
    if addresses.is_empty() {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?.to_string();
        return Ok((listener, vec![address]));
    }
    let own_port = addresses
        .get(machine_index)
        .and_then(|address| address.rsplit_once(':'));
    let (_, port) = own_port
        .with_context(|| format!("--machines has no HOST:PORT at index {machine_index}"))?;
    Ok((
        TcpListener::bind(format!("0.0.0.0:{port}"))?,
        addresses.to_vec(),
    ))
}

impl Machine<'_> {
    fn record_violation<T>(&self, result: Result<T>) -> Option<T> {
        result
            .map_err(|error| self.violations.lock().push(format!("{error:#}")))
            .ok()
    }

    /// Returns once this machine has finished, and every machine has connected and closed its connections.
    fn serve_peers(&self, listener: &TcpListener, machine_count: usize, is_finished: &AtomicBool) {
        listener
            .set_nonblocking(true)
            .expect("a listener can be made non-blocking");
        thread::scope(|scope| {
            let mut servers: Vec<thread::ScopedJoinHandle<'_, _>> = Vec::new();
            let started = Instant::now();
            loop {
                if let Ok((stream, _)) = listener.accept() {
                    servers
                        .push(scope.spawn(move || self.serve_stream(&configure_stream(stream)?)));
                    continue;
                }
                let has_all_peers =
                    servers.len() >= machine_count || started.elapsed() > Duration::from_secs(300);
                if is_finished.load(Ordering::Relaxed)
                    && has_all_peers
                    && servers.iter().all(|server| server.is_finished())
                {
                    return;
                }
                wait_until_readable(listener);
            }
        });
    }

    fn serve_stream(&self, stream: &TcpStream) -> Result<()> {
        loop {
            let Request::Handoff(notice) = receive_message(stream)? else {
                send_message(stream, &get_unix_seconds())?;
                continue;
            };
            // With worktrees a machine has one hub, and the sender chose a machine on another.
            let is_eligible = |index| {
                self.fleet.options.topology == Topology::Worktrees
                    || self.fleet.get_hub_index(index) != notice.sender_hub_index
            };
            let started = Instant::now();
            let lease = self.pool.lease_agent(&mut rand::rng(), |index| {
                f64::from(u8::from(is_eligible(index)))
            });
            let queue_ms = to_milliseconds(started.elapsed());
            let agent = &self.agents[lease.index];
            let result = agent
                .check_out(&notice.id)
                .map_err(|error| format!("{error:#}"))
                .map(|mut measurements| {
                    measurements.insert("receiver_queue_ms".into(), queue_ms);
                    measurements.insert(
                        "receiver_command_ms".into(),
                        to_milliseconds(started.elapsed()) - queue_ms,
                    );
                    measurements
                });
            self.record_transfer(&lease, &notice.id, Role::Receiver);
            let overlay =
                send_message(stream, &result).and_then(|()| receive_message::<Overlay>(stream));
            match (result, overlay) {
                (Ok(_), Ok(overlay)) => {
                    let head = Head {
                        id: notice.id,
                        overlay: overlay.into(),
                    };
                    self.record_violation(
                        agent.verify_checkout(&self.pool.get_head(lease.index), &head),
                    );
                    self.advance_agent(&lease, head);
                }
                _ => self.reset_agent(&lease),
            }
        }
    }

    fn record_transfer(&self, lease: &Lease<'_>, id: &str, role: Role) {
        let leaf_root = self.fleet.get_leaf_root(lease.index);
        self.transfers.lock().push(Transfer {
            leaf_root,
            id: id.to_owned(),
            role,
        });
    }

    /// Records that the agent is at `head`, and starts its next task if `head` is past `--task-files`.
    fn advance_agent(&self, lease: &Lease<'_>, head: Head) {
        if self
            .load
            .task_files
            .is_none_or(|limit| head.overlay.count_files() <= limit)
        {
            return lease.set_head(head);
        }
        let initial_head = get_initial_head(self.fleet);
        lease.set_head(initial_head.clone());
        self.reset_agent(lease);
        self.record_violation(self.agents[lease.index].verify_checkout(&head, &initial_head));
    }

    fn reset_agent(&self, lease: &Lease<'_>) {
        self.record_violation(self.agents[lease.index].reset(&self.pool.get_head(lease.index).id));
    }

    fn send_handoffs(&self, addresses: &[String]) -> Result<(Vec<Sample>, [ClockOffset; 2])> {
        let load = self.load;
        let peers: Vec<Peer> = addresses
            .iter()
            .map(|address| Peer::connect(address))
            .collect::<Result<_>>()?;
        let options = &self.fleet.options;
        let is_receiver = |index: usize| {
            options.topology != Topology::Worktrees
                || peers.len() == 1
                || index % options.hubs != self.fleet.get_hub_index(0)
        };
        let receivers: Vec<&Peer> = (0..peers.len())
            .filter(|&index| is_receiver(index))
            .map(|index| &peers[index])
            .collect();
        let mut random = make_random(load.seed, options.machine_index as u64);
        let arrivals = generate_arrivals(
            &mut random,
            load.rate / 60.0 / peers.len() as f64,
            load.duration,
        );
        let first_offset = measure_clock_offset(&peers[0])?;
        let (started, started_unix) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
        let samples = Mutex::new(Vec::new());
        thread::scope(|scope| {
            for offset in arrivals {
                let (peer, seed) = (
                    *receivers.choose(&mut random).expect("there is a receiver"),
                    random.random(),
                );
                thread::sleep((started + offset).saturating_duration_since(Instant::now()));
                let samples = &samples;
                scope.spawn(move || {
                    let mut sample = Sample {
                        start_unix_seconds: (started_unix + offset).as_secs_f64(),
                        ..Sample::default()
                    };
                    let result = self.send_handoff(started + offset, peer, seed, &mut sample);
                    sample.error = result.err().map(|error| format!("{error:#}"));
                    samples.lock().push(sample);
                });
            }
        });
        Ok((
            samples.into_inner(),
            [first_offset, measure_clock_offset(&peers[0])?],
        ))
    }

    fn send_handoff(
        &self,
        scheduled: Instant,
        peer: &Peer,
        seed: u64,
        sample: &mut Sample,
    ) -> Result<()> {
        let mut random = make_random(seed, 0);
        // Hubs are Zipf-distributed, and so are the agents of one hub.
        let get_weight = |index| {
            1.0 / ((self.fleet.get_hub_index(index) + 1) * (index / self.fleet.options.hubs + 1))
                as f64
        };
        let lease = self.pool.lease_agent(&mut random, get_weight);
        sample.hub_index = self.fleet.get_hub_index(lease.index);
        let measurements = &mut sample.measurements;
        measurements.insert(
            "sender_queue_ms".into(),
            to_milliseconds(scheduled.elapsed()),
        );

        let agent = &self.agents[lease.index];
        let ours = self.pool.get_head(lease.index);
        let theirs = self
            .pool
            .get_head(random.random_range(0..self.agents.len()));
        let is_merge = random.random_bool(MERGE_PROBABILITY) && theirs.id != ours.id;
        let push = if is_merge {
            agent.push_merge(&ours, &theirs)
        } else {
            agent.push_commit(&mut random)
        };
        let mut push = push.inspect_err(|_| self.reset_agent(&lease))?;
        let name = if is_merge {
            "sender_merge_ms"
        } else {
            "sender_commit_ms"
        };
        measurements.insert(name.into(), to_milliseconds(scheduled.elapsed()));
        measurements.append(&mut push.measurements);
        if !is_merge {
            self.record_transfer(&lease, &push.id, Role::Sender);
        }

        peer.use_stream(|stream| {
            let notice = Notice {
                id: push.id.clone(),
                sender_hub_index: sample.hub_index,
            };
            send_message(stream, &Request::Handoff(notice))?;
            thread::scope(|scope| {
                let expectation_sender = scope.spawn(move || {
                    let head = agent.read_head(&ours, &push).inspect_err(|error| {
                        self.violations.lock().push(format!("{error:#}"));
                    })?;
                    self.advance_agent(&lease, head.clone());
                    drop(lease);
                    send_message(stream, &*head.overlay)
                });
                let answer: Result<Measurements, String> = receive_message(stream)?;
                let handoff_ms = to_milliseconds(scheduled.elapsed());
                expectation_sender
                    .join()
                    .expect("the thread does not panic")?;
                Ok(answer.map(|mut answer| {
                    measurements.append(&mut answer);
                    measurements.insert("handoff_ms".into(), handoff_ms);
                }))
            })
        })?
        .map_err(|error| anyhow!(error))
    }
}

fn wait_until_readable(listener: &TcpListener) {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    // An interrupted or failed poll only makes the caller check again sooner.
    let _ = poll(
        &mut [PollFd::new(listener, PollFlags::IN)],
        Some(&Timespec {
            tv_sec: 0,
            tv_nsec: 50_000_000,
        }),
    );
}
