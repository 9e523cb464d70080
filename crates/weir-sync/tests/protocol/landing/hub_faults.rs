//! Handoffs and landings of shared leaves in the seconds after one hub fails.

use std::ops::Range;
use std::time::Duration;

use weir_format::Id;
use weir_protocol::BranchRequest;
use weir_sync::{Identity, Request, Response, Scope, Time};

use super::make_landing_request;
use crate::support::{Cluster, WRITE_TOKEN, seconds};

const HUB_COUNT: u8 = 7;
const LEAF_COUNT: usize = 3;
const AGENTS_PER_LEAF: usize = 6;
const STEP_DURATION: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    CutOffFromHubs,
    CutOffFromAll,
    /// The probability that the hub loses a packet.
    PacketLoss(f64),
}

/// What an agent waits for.
enum Stage {
    /// It starts the next operation at the agent's `start_time`: the landing of this commit, or else a handoff.
    Idle(Option<Id>),
    Confirmation(u64),
    Acknowledgement(u64, Id),
    Checkout(u64, Id),
    Landing(u64),
}

struct Agent {
    leaf: String,
    receiver: String,
    identity: Identity,
    stage: Stage,
    start_time: Time,
}

/// Scoped leaves, each with several identities that hand off a commit and land it, in a loop.
struct Fleet {
    cluster: Cluster,
    root: Id,
    agents: Vec<Agent>,
    /// The longest operation so far, and its description.
    max_latency: (Duration, String),
    landing_count: usize,
}

impl Fleet {
    /// The first two leaves use the leader if `uses_leader`, and otherwise a learner.
    fn start(uses_leader: bool) -> Self {
        let (mut cluster, root) = Cluster::start_with_root(HUB_COUNT);
        let (leader, others) = cluster.find_roles("hub-a");
        let shared_hub = if uses_leader { &leader } else { &others[5] };
        let mut agents = Vec::new();
        for (index, hub) in [shared_hub, shared_hub, &others[0]].into_iter().enumerate() {
            let leaf = format!("leaf-{index}");
            cluster.start_leaf_with(&leaf, hub, |options| {
                options.scope = Some(Scope {
                    branches: vec!["main".to_owned()],
                    ..Scope::default()
                })
            });
            for number in 0..AGENTS_PER_LEAF {
                let token = WRITE_TOKEN.to_owned();
                let response = cluster.request(&leaf, Request::AddIdentity { token });
                let Ok(Response::Identity(identity)) = response else {
                    panic!("the request ended with {response:?}");
                };
                agents.push(Agent {
                    leaf: leaf.clone(),
                    receiver: format!("leaf-{}", (index + 1 + number % 2) % LEAF_COUNT),
                    identity,
                    stage: Stage::Idle(None),
                    start_time: cluster.network.now + seconds(0.37) * agents.len() as u32,
                });
            }
        }
        Self {
            cluster,
            root,
            agents,
            max_latency: Default::default(),
            landing_count: 0,
        }
    }

    fn run_step(&mut self) {
        let cluster = &mut self.cluster;
        let now = cluster.network.now;
        for (index, agent) in self.agents.iter_mut().enumerate() {
            let (leaf, identity) = (&agent.leaf, agent.identity);
            let begin_request = |cluster: &mut Cluster, request| {
                let request = Box::new(request);
                cluster.begin_request(leaf, Request::AsIdentity { identity, request })
            };
            let (node, request_id, name) = match agent.stage {
                Stage::Idle(_) if now < agent.start_time => continue,
                Stage::Idle(None) => {
                    let request = Request::Branch(BranchRequest::ConfirmTips);
                    agent.stage = Stage::Confirmation(begin_request(cluster, request));
                    continue;
                }
                Stage::Idle(Some(id)) => {
                    let request = Request::Branch(make_landing_request(id));
                    agent.stage = Stage::Landing(begin_request(cluster, request));
                    continue;
                }
                Stage::Confirmation(request_id) => (leaf, request_id, "confirmation"),
                Stage::Acknowledgement(request_id, _) => (leaf, request_id, "push"),
                Stage::Checkout(request_id, _) => (&agent.receiver, request_id, "handoff"),
                Stage::Landing(request_id) => (leaf, request_id, "landing"),
            };
            if now - agent.start_time > self.max_latency.0 {
                let description = format!("{name} on {node} from {:?}", agent.start_time);
                self.max_latency = (now - agent.start_time, description);
            }
            let Some(result) = cluster.network.get_node(node).replies.remove(&request_id) else {
                continue;
            };
            let pause = seconds(2.0 + 0.31 * index as f64);
            match (&agent.stage, result) {
                (Stage::Confirmation(_), result) => {
                    assert!(result.is_ok() || result.is_err_and(|error| error.code.is_retryable()));
                    let task = cluster.make_task(self.root, 100);
                    let records = cluster.get_store(leaf).verify_records(&task).unwrap();
                    begin_request(cluster, Request::Write { records });
                    let request_id = begin_request(cluster, Request::WaitUntilAcknowledged);
                    (agent.stage, agent.start_time) =
                        (Stage::Acknowledgement(request_id, task[1].id), now);
                }
                (_, Err(error)) => panic!("a {name} failed: {error}"),
                (&Stage::Acknowledgement(_, id), _) => {
                    let request = Request::WaitUntilVisible { id };
                    agent.stage =
                        Stage::Checkout(cluster.begin_request(&agent.receiver, request), id);
                }
                (&Stage::Checkout(_, id), _) => {
                    (agent.stage, agent.start_time) = (Stage::Idle(Some(id)), now + pause)
                }
                _ => {
                    self.landing_count += 1;
                    (agent.stage, agent.start_time) = (Stage::Idle(None), now + pause)
                }
            }
        }
        cluster.run_for(STEP_DURATION);
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.cluster.network.now + duration;
        while self.cluster.network.now < deadline {
            self.run_step();
        }
    }

    /// Makes the leaves spend their dials on false alarms: each hub runs for 10 ms in every 100, for `step_count` steps.
    fn throttle_hubs(&mut self, step_count: usize) {
        for step in 0..=step_count {
            for (index, hub) in self.cluster.hubs.iter().enumerate() {
                self.cluster.network.get_node(&hub.name).is_paused =
                    step < step_count && step % 10 != index;
            }
            self.run_step();
        }
    }

    fn inject_fault(&mut self, fault: Fault, hub: &str) {
        let cluster = &mut self.cluster;
        let mut names = Vec::from_iter(cluster.network.nodes.keys().cloned());
        match fault {
            Fault::Kill => cluster.network.kill(hub),
            Fault::Pause => cluster.network.get_node(hub).is_paused = true,
            Fault::CutOffFromHubs => {
                names.retain(|name| name.starts_with("hub"));
                cluster.isolate(hub, &names)
            }
            Fault::CutOffFromAll => cluster.isolate(hub, &names),
            Fault::PacketLoss(probability) => {
                cluster.network.get_node(hub).loss_probability = probability
            }
        }
    }
}

/// Injects `fault` at the hub of a leaf that has its dials, and of one that has none, and at the leader.
/// Describes each run in which an operation took longer than `max_latency`.
fn find_slow_runs(fault: Fault, seeds: Range<u32>, max_latency: Duration) -> Vec<String> {
    let mut failures = Vec::new();
    for seed in seeds {
        for (uses_leader, throttled_step_count) in
            [(true, 0), (false, 0), (true, 1500), (false, 1500)]
        {
            let mut fleet = Fleet::start(uses_leader);
            fleet.run_for(seconds(7.0 + 0.173 * seed as f64));
            fleet.throttle_hubs(throttled_step_count);
            fleet.run_for(seconds(3.0));
            let hub = match uses_leader {
                true => fleet.cluster.find_roles("hub-a").0,
                false => fleet.cluster.get_status("leaf-0").hub.unwrap(),
            };
            (fleet.max_latency, fleet.landing_count) = Default::default();
            let fault_time = fleet.cluster.network.now;
            fleet.inject_fault(fault, &hub);
            fleet.run_for(seconds(20.0));
            let (latency, description) = &fleet.max_latency;
            let summary = format!(
                "{fault:?} of {hub} at {fault_time:?} (seed {seed}, uses_leader {uses_leader}, \
                 {throttled_step_count} throttled steps): {latency:?} for a {description}"
            );
            println!("{summary}");
            assert!(fleet.landing_count >= fleet.agents.len(), "{summary}");
            if *latency > max_latency {
                failures.push(summary);
            }
        }
    }
    failures
}

fn check_fault(fault: Fault) {
    let seed_count = std::env::var("WEIR_TEST_SEED_COUNT").map_or(1, |text| text.parse().unwrap());
    let failures = find_slow_runs(fault, 0..seed_count, seconds(0.9));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_killed_hub_delays_nothing_for_a_second() {
    check_fault(Fault::Kill);
}

#[test]
fn a_paused_hub_delays_nothing_for_a_second() {
    check_fault(Fault::Pause);
}

#[test]
fn a_hub_that_is_cut_off_from_its_peers_delays_nothing_for_a_second() {
    check_fault(Fault::CutOffFromHubs);
}

#[test]
fn an_unreachable_hub_delays_nothing_for_a_second() {
    check_fault(Fault::CutOffFromAll);
}

#[test]
fn a_lossy_hub_delays_nothing_for_a_second() {
    check_fault(Fault::PacketLoss(0.05));
}

#[test]
#[should_panic(expected = "known issue: a lossy hub delays a request for over a second")]
fn a_lossy_hub_meets_the_target_with_other_seeds_and_more_loss() {
    let failures = [(0.05, 5..6), (0.2, 0..1)].map(|(probability, seeds)| {
        find_slow_runs(Fault::PacketLoss(probability), seeds, seconds(1.0))
    });
    assert!(
        failures.iter().all(Vec::is_empty),
        "known issue: a lossy hub delays a request for over a second: {failures:#?}"
    );
}
