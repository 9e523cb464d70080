//! The open-loop load.

use std::thread;
use std::time::{Instant, SystemTime};

use anyhow::Result;
use clap::Args;
use parking_lot::Mutex;
use rand::Rng;
use rayon::prelude::*;

use super::agent::{Agent, Head};
use super::expectation::Expectation;
use super::fleet::Fleet;
use super::pool::{AgentPool, Lease};
use super::propagation::{Transfer, measure_propagation};
use super::report::{RunRecord, Sample};
use crate::process::Weir;
use crate::statistics::to_milliseconds;
use crate::workload::{generate_arrivals, make_random};

const MERGE_PROBABILITY: f64 = 0.2;

/// Shapes the load.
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
}

struct Machine<'a> {
    fleet: &'a Fleet,
    load: &'a LoadOptions,
    agents: Vec<Agent<'a>>,
    pool: AgentPool,
    transfers: Mutex<Vec<Transfer>>,
    violations: Mutex<Vec<String>>,
}

/// Runs the handoffs, and then verifies every working tree and leaf.
pub(crate) fn run_load(weir: &Weir, fleet: &Fleet, load: &LoadOptions) -> Result<RunRecord> {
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

    let samples = machine.send_handoffs()?;
    machine.record_violation(fleet.wait_for_convergence(weir));
    for (index, agent) in machine.agents.iter().enumerate() {
        machine.record_violation(
            expectation.check_tree(&agent.root, &machine.pool.get_head(index).overlay),
        );
    }
    Ok(RunRecord {
        samples,
        propagation_ms: measure_propagation(fleet, &machine.transfers.into_inner())?,
        violations: machine.violations.into_inner(),
    })
}

fn get_initial_head(fleet: &Fleet) -> Head {
    Head {
        id: fleet.initial_id.clone(),
        overlay: Default::default(),
    }
}

impl Machine<'_> {
    fn record_violation<T>(&self, result: Result<T>) -> Option<T> {
        result
            .map_err(|error| self.violations.lock().push(format!("{error:#}")))
            .ok()
    }

    fn reset_agent(&self, lease: &Lease<'_>) {
        self.record_violation(self.agents[lease.index].reset(&self.pool.get_head(lease.index).id));
    }

    fn send_handoffs(&self) -> Result<Vec<Sample>> {
        let mut random = make_random(self.load.seed, 0);
        let arrivals = generate_arrivals(&mut random, self.load.rate / 60.0, self.load.duration);
        let (started, started_unix) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
        let samples = Mutex::new(Vec::new());
        thread::scope(|scope| {
            for offset in arrivals {
                let seed = random.random();
                thread::sleep((started + offset).saturating_duration_since(Instant::now()));
                let samples = &samples;
                scope.spawn(move || {
                    let mut sample = Sample {
                        start_unix_seconds: (started_unix + offset).as_secs_f64(),
                        ..Sample::default()
                    };
                    let result = self.send_handoff(started + offset, seed, &mut sample);
                    sample.error = result.err().map(|error| format!("{error:#}"));
                    samples.lock().push(sample);
                });
            }
        });
        Ok(samples.into_inner())
    }

    fn send_handoff(&self, scheduled: Instant, seed: u64, sample: &mut Sample) -> Result<()> {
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
        let (id, sender_index, sender_hub_index) = (push.id.clone(), lease.index, sample.hub_index);
        thread::scope(|scope| {
            let expected_head = scope.spawn(move || {
                let head = self.record_violation(agent.read_head(&ours, &push))?;
                lease.set_head(head.clone());
                Some(head)
            });
            let start_time = Instant::now();
            let receiver = self.pool.lease_agent(&mut random, |index| {
                f64::from(self.fleet.get_hub_index(index) != sender_hub_index)
            });
            let queue_ms = to_milliseconds(start_time.elapsed());
            let result = self.agents[receiver.index]
                .check_out(&id)
                .map(|mut stages| {
                    measurements.append(&mut stages);
                    measurements.extend([
                        ("receiver_queue_ms".into(), queue_ms),
                        (
                            "receiver_command_ms".into(),
                            to_milliseconds(start_time.elapsed()) - queue_ms,
                        ),
                        ("handoff_ms".into(), to_milliseconds(scheduled.elapsed())),
                    ]);
                });
            if !is_merge {
                self.transfers.lock().push(Transfer {
                    id,
                    sender_index,
                    receiver_index: receiver.index,
                });
            }
            match expected_head.join().expect("the thread does not panic") {
                Some(head) if result.is_ok() => {
                    let previous = self.pool.get_head(receiver.index);
                    self.record_violation(
                        self.agents[receiver.index].verify_checkout(&previous, &head),
                    );
                    receiver.set_head(head);
                }
                _ => self.reset_agent(&receiver),
            }
            result
        })
    }
}
