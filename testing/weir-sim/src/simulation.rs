//! The state of a run and its phases: load with faults, healing, and convergence.

use std::fmt;
use std::hash::{DefaultHasher, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::Rng;
use weir_sync::Time;

use crate::checkers::Acknowledged;
use crate::membership::{MembershipChange, make_hub_address};
use crate::model::Model;
use crate::network::Network;
use crate::node::{Node, NodeIndex, Role};
use crate::report::{CheckResult, require};
use crate::scheduler::{Event, Scheduler};
use crate::workload::Workload;
use crate::{Check, Report, Scenario, Statistics, Violation};

/// The time that P5 allows.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// Far more events than any run needs. Past it, some nodes are in a loop.
const MAX_EVENT_COUNT: u64 = 20_000_000;

pub struct Simulation<'a> {
    pub scenario: &'a Scenario,
    pub scheduler: Scheduler,
    pub network: Network,
    pub nodes: Vec<Node>,
    pub model: Model,
    pub workload: Workload,
    pub acknowledged: Acknowledged,
    pub membership_change: Option<MembershipChange>,
    /// Whether the faults and the load have ended.
    pub are_faults_ended: bool,
    pub statistics: Statistics,
    pub trace_hasher: DefaultHasher,
    pub is_tracing: bool,
    event_count: u64,
}

/// Runs `scenario` to its end or its first violation. With `is_tracing`, prints every event.
pub fn run_scenario(scenario: &Scenario, is_tracing: bool) -> Report {
    let mut simulation = Simulation::new(scenario, is_tracing);
    let result = catch_unwind(AssertUnwindSafe(|| simulation.run())).unwrap_or_else(|payload| {
        let text = payload
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(payload.downcast_ref().copied());
        Err(Violation {
            check: Check::Fault,
            message: format!("panic: {}", text.unwrap_or("no message")),
        })
    });
    simulation
        .statistics
        .0
        .insert("events", simulation.event_count);
    simulation.statistics.0.insert(
        "manifests",
        simulation.model.list_manifests().count() as u64,
    );
    Report {
        violation: result.err(),
        trace_hash: simulation.trace_hasher.finish(),
        end_time: simulation.scheduler.now,
        convergence_time: simulation.scheduler.now.saturating_sub(scenario.duration),
        mutation_counts: simulation
            .nodes
            .iter()
            .map(|node| node.disk.get_mutation_count())
            .collect(),
        statistics: simulation.statistics,
    }
}

impl<'a> Simulation<'a> {
    fn new(scenario: &'a Scenario, is_tracing: bool) -> Self {
        let mut scheduler = Scheduler::new(scenario.seed);
        let hubs: Vec<_> = (0..scenario.hub_count).map(make_hub_address).collect();
        let hub_roles = hubs.iter().map(|hub| (hub.name.clone(), Role::Hub));
        let leaves = scenario.leaves.iter().zip(hubs.len()..);
        let leaf_roles =
            leaves.map(|(kind, index)| (format!("leaf-{index}"), Role::Leaf(kind.clone())));
        let make_node =
            |(name, role)| Node::new(name, role, hubs.clone(), scheduler.random.random());
        Self {
            scenario,
            nodes: hub_roles.chain(leaf_roles).map(make_node).collect(),
            scheduler,
            network: Network::new(scenario.max_network_latency),
            model: Model::default(),
            workload: Workload::default(),
            acknowledged: Acknowledged::default(),
            membership_change: None,
            are_faults_ended: false,
            statistics: Statistics::default(),
            trace_hasher: DefaultHasher::new(),
            is_tracing,
            event_count: 0,
        }
    }

    fn run(&mut self) -> CheckResult {
        for node_index in 0..self.nodes.len() {
            self.scheduler
                .schedule_within(Duration::from_millis(5), Event::Start(node_index));
        }
        self.schedule_workload();
        self.schedule_faults();
        for _ in 0..8 {
            self.scheduler
                .schedule_within(self.scenario.duration, Event::Audit);
        }
        self.run_until(self.scenario.duration)?;

        self.end_faults()?;
        let deadline = self.scheduler.now + CONVERGENCE_TIMEOUT;
        loop {
            let interval =
                (self.scheduler.now - self.scenario.duration) / 4 + Duration::from_millis(50);
            self.run_until(deadline.min(self.scheduler.now + interval))?;
            self.advance_membership_change()?;
            match self.check_convergence() {
                Ok(()) => return self.check_final_state(),
                Err(violation) if self.scheduler.now >= deadline => return Err(violation),
                Err(violation) => self.trace(format_args!("not converged: {}", violation.message)),
            }
        }
    }

    fn run_until(&mut self, deadline: Time) -> CheckResult {
        while let Some(event) = self.scheduler.pop_until(deadline) {
            self.event_count += 1;
            require!(
                self.event_count < MAX_EVENT_COUNT,
                Fault,
                "the nodes are in a loop, now at {event:?}"
            );
            match event {
                Event::Process {
                    node_index,
                    process_number,
                    event,
                } => {
                    if self.nodes[node_index].process_number == process_number {
                        self.handle_process_event(node_index, event)?;
                    }
                }
                Event::Packet(direction) => self.deliver_packet(direction)?,
                Event::Start(node_index) => self.start_node(node_index)?,
                Event::Workload(event) => self.handle_workload_event(event)?,
                Event::Fault(event) => self.handle_fault_event(event)?,
                Event::Audit => {
                    let node_index = self.scheduler.random.random_range(0..self.nodes.len());
                    self.check_missing_reports(node_index)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the nodes that have not been retired and satisfy `predicate`.
    pub fn select_nodes(&self, predicate: impl Fn(&Node) -> bool) -> Vec<NodeIndex> {
        (0..self.nodes.len())
            .filter(|&index| !self.nodes[index].is_retired && predicate(&self.nodes[index]))
            .collect()
    }

    pub fn trace(&self, line: fmt::Arguments<'_>) {
        if self.is_tracing {
            println!("{:10.6} {line}", self.scheduler.now.as_secs_f64());
        }
    }
}
