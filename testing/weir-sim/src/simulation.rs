//! The event loop that connects the components of a run, and its phases: load with faults, then convergence.

use std::hash::Hasher;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::Rng;
use weir_sync::Time;

use crate::checkers::{
    Checkers, check_convergence, check_final_state, check_included_heads, check_landing_numbers,
    check_missing_reports,
};
use crate::cluster::{Cluster, Observation};
use crate::faults::{FaultInjector, end_faults, reclone_damaged_leaves};
use crate::group::{find_leader, has_majority, is_group_settled};
use crate::operator::Operator;
use crate::report::{CheckResult, require};
use crate::scheduler::Event;
use crate::workload::Workload;
use crate::{Check, Report, Scenario, Violation};

/// The time that P5 allows.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// Far more events than any run needs. Past it, some nodes are in a loop.
const MAX_EVENT_COUNT: u64 = 20_000_000;

pub(crate) struct Simulation {
    pub cluster: Cluster,
    pub checkers: Checkers,
    pub workload: Workload,
    pub faults: FaultInjector,
    pub operator: Operator,
    event_count: u64,
    /// When the faults and the load ended.
    fault_end_time: Time,
    /// Whether a hub is permanently dead, and the others have lacked a majority since. I12 then stops landings.
    is_majority_lost: bool,
}

/// Runs `scenario` to its end or its first violation. With `is_tracing`, prints every event.
pub fn run_scenario(scenario: &Scenario, is_tracing: bool) -> Report {
    let mut simulation = Simulation {
        cluster: Cluster::new(scenario.clone(), is_tracing),
        checkers: Checkers::default(),
        workload: Workload::default(),
        faults: FaultInjector::default(),
        operator: Operator::default(),
        event_count: 0,
        fault_end_time: scenario.duration,
        is_majority_lost: false,
    };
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
    let mut cluster = simulation.cluster;
    let manifest_count = cluster.model.list_manifests().count() as u64;
    cluster
        .statistics
        .0
        .insert("events", simulation.event_count);
    cluster.statistics.0.insert("manifests", manifest_count);
    Report {
        violation: result.err(),
        trace_hash: cluster.trace_hasher.finish(),
        end_time: cluster.scheduler.now,
        convergence_time: cluster
            .scheduler
            .now
            .saturating_sub(simulation.fault_end_time),
        mutation_counts: cluster
            .nodes
            .iter()
            .map(|node| node.disk.get_mutation_count())
            .collect(),
        statistics: cluster.statistics,
    }
}

impl Simulation {
    fn run(&mut self) -> CheckResult {
        let cluster = &mut self.cluster;
        let duration = cluster.scenario.duration;
        for node_index in 0..cluster.nodes.len() {
            cluster
                .scheduler
                .schedule_within(Duration::from_millis(5), Event::Start(node_index));
        }
        Operator::schedule_finalization(cluster, &mut self.workload.clients);
        self.operator
            .bootstrap_group(cluster, &mut self.workload.clients);
        if let Some(script) = cluster.scenario.script {
            script.run(self)?;
        } else {
            self.workload.schedule_workload(cluster);
            self.faults.schedule_faults(cluster);
            for _ in 0..8 {
                cluster.scheduler.schedule_within(duration, Event::Audit);
            }
            self.run_until(duration)?;
        }
        self.fault_end_time = self.cluster.scheduler.now;
        end_faults(&mut self.cluster);
        self.run_until_converged()?;
        check_final_state(&mut self.cluster, &self.checkers.visibility)
    }

    fn run_until_converged(&mut self) -> CheckResult {
        let start_time = self.cluster.scheduler.now;
        let deadline = start_time + CONVERGENCE_TIMEOUT;
        loop {
            let now = self.cluster.scheduler.now;
            let interval = (now - start_time) / 4 + Duration::from_millis(50);
            self.run_until(deadline.min(now + interval))?;
            self.advance_membership_change()?;
            reclone_damaged_leaves(&mut self.cluster)?;
            match self.check_convergence() {
                Err(violation) if self.cluster.scheduler.now < deadline => {
                    self.cluster
                        .trace(format_args!("not converged: {}", violation.message));
                }
                result => return result,
            }
        }
    }

    fn check_convergence(&mut self) -> CheckResult {
        let Workload {
            agents,
            clients,
            tasks,
            ledgers,
        } = &self.workload;
        let cluster = &self.cluster;
        let list_statuses = || {
            Vec::from_iter(
                (0..cluster.nodes.len()).filter_map(|index| cluster.get_consensus_status(index)),
            )
        };
        require!(
            self.operator.is_idle(),
            P5,
            "a membership change does not finish: {:?}",
            list_statuses()
        );
        require!(
            clients.is_idle(),
            P5,
            "a client's push is never acknowledged"
        );
        require!(agents.is_idle(), P5, "a leaf's write is never acknowledged");
        if !self.is_majority_lost {
            require!(
                has_majority(cluster)
                    && find_leader(cluster).is_some()
                    && (cluster.scenario.has_dead_hub || is_group_settled(cluster)),
                Liveness,
                "the group does not settle: {:?}",
                list_statuses()
            );
            let task = tasks.find_unfinished();
            require!(task.is_none(), Liveness, "{task:?} does not finish");
            ledgers.check_finished()?;
        }
        let visible = check_convergence(&self.cluster, &self.checkers, agents)?;
        self.checkers.tags.check_convergence(&self.cluster)?;
        let (branches, model) = (&self.checkers.branches, &self.cluster.model);
        branches.check_closed_heads(model, &visible, !self.is_majority_lost)?;
        branches.check_revert_refusals(model)?;
        if let Some(tip) = branches.get_known_tips().get_tip("main") {
            branches.cancellations.check_tip(&self.cluster, tip)?;
            check_landing_numbers(model, tip)?;
            if !self.is_majority_lost && self.cluster.rebuild_count == 0 {
                check_included_heads(model, &visible, tip, &branches.get_known_tips())?;
            }
        }
        self.checkers.check_leader_manifests(&mut self.cluster)
    }

    pub(crate) fn run_until(&mut self, deadline: Time) -> CheckResult {
        self.dispatch_observations()?;
        while let Some(event) = self.cluster.scheduler.pop_until(deadline) {
            self.event_count += 1;
            require!(
                self.event_count < MAX_EVENT_COUNT,
                Fault,
                "the nodes are in a loop, now at {event:?}"
            );
            self.handle_event(event)?;
            self.dispatch_observations()?;
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> CheckResult {
        if matches!(event, Event::Fault(_) | Event::ChangeMembership) {
            self.advance_membership_change()?;
        }
        let cluster = &mut self.cluster;
        match event {
            Event::Process {
                node_index,
                process_number,
                event,
            } => {
                if cluster.nodes[node_index].process_number == process_number {
                    cluster.handle_process_event(node_index, event);
                }
            }
            Event::Packet(direction) => cluster.deliver_packet(direction),
            Event::Start(node_index) => cluster.start_node(node_index)?,
            Event::Workload(event) => {
                self.workload
                    .handle_event(cluster, &mut self.checkers, event)?
            }
            Event::Fault(event) => {
                self.faults
                    .handle_fault_event(cluster, &self.operator, event)?
            }
            Event::ChangeMembership if cluster.are_faults_ended => {}
            Event::ChangeMembership => self
                .operator
                .begin_membership_change(cluster, &mut self.workload.clients),
            Event::Audit => {
                let node_index = cluster
                    .scheduler
                    .random
                    .random_range(0..cluster.nodes.len());
                check_missing_reports(cluster, node_index)?;
            }
        }
        Ok(())
    }

    fn dispatch_observations(&mut self) -> CheckResult {
        let Self {
            cluster,
            checkers,
            workload,
            ..
        } = self;
        while let Some((node_index, observation)) = cluster.pop_observation() {
            checkers.handle_observation(cluster, node_index, &observation)?;
            workload.handle_observation(cluster, checkers, node_index, &observation)?;
            let has_dead_hub =
                cluster.scenario.has_dead_hub && cluster.nodes.iter().any(|node| node.is_retired);
            if matches!(observation, Observation::Stopped) && has_dead_hub {
                self.is_majority_lost |= !has_majority(cluster);
            }
            if let Observation::Failed { reason } = observation {
                cluster.handle_store_failure(node_index, &reason)?;
            }
        }
        Ok(())
    }

    fn advance_membership_change(&mut self) -> CheckResult {
        let has_removed_hub = self
            .operator
            .advance_membership_change(&mut self.cluster, &mut self.workload.clients);
        self.operator
            .rebuild_lost_group(&mut self.cluster, &mut self.workload.clients)?;
        if has_removed_hub {
            self.checkers
                .durability
                .check_copies_after_removal(&self.cluster)?;
        }
        self.dispatch_observations()
    }
}
