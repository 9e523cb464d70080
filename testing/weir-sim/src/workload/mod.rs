//! The load: agents that fork and merge on leaves, API clients that push parts of check-ins, and tasks that land.

mod agents;
mod clients;
mod commit;
#[cfg(test)]
mod delivery_tests;
mod ledgers;
pub(crate) mod task_files;
mod tasks;

use std::fmt::Debug;
use std::time::Duration;

use rand::Rng;
use weir_format::Reference;
use weir_sync::{Response, SyncError, Time};

pub(crate) use self::agents::Agents;
pub(crate) use self::clients::Clients;
pub(crate) use self::tasks::{Route, Step, Task, TaskIndex, Tasks, make_task_commit};
use crate::checkers::Checkers;
use crate::cluster::{Cluster, Observation};
use crate::node::{Node, NodeIndex};
use crate::report::{CheckResult, require};
use crate::scenario::Finalization;
use crate::scheduler::Event;

/// The agents that fork, and then merge, in one storm.
const STORM_AGENT_COUNT: usize = 16;

#[derive(Debug)]
pub(crate) enum WorkloadEvent {
    /// An agent commits on its leaf.
    Commit {
        is_storm: bool,
    },
    /// An agent merges all heads of a branch.
    Merge,
    /// An agent pulls, waits for a manifest or widens its scope.
    Query,
    /// A client makes a check-in and splits it into pushes.
    ClientCommit,
    /// A client sends, or sends again, `push` to a random hub.
    ClientPush(Push),
    StartTask,
    /// A delayed landing of a fork races with its cancellation.
    StartCancellation,
    AdvanceTask(TaskIndex),
    StartLedgerClient,
    AdvanceLedgerClient(usize),
    ClientTimeout {
        node_index: NodeIndex,
        request_id: u64,
    },
}

/// Artifacts that are acknowledged together.
#[derive(Clone, Debug)]
pub(crate) struct Push {
    pub references: Vec<Reference>,
    pub require_visible: bool,
    pub start_time: Time,
}

#[derive(Default)]
pub(crate) struct Workload {
    pub agents: Agents,
    pub clients: Clients,
    pub tasks: Tasks,
    pub ledgers: ledgers::LedgerClients,
}

/// Checks that the reply to `request`, which is no success, is an error that invites a retry.
fn require_retryable(
    node: &Node,
    request: &dyn Debug,
    result: &Result<Response, SyncError>,
) -> CheckResult {
    let is_retryable = result
        .as_ref()
        .is_err_and(|error| error.code.is_retryable());
    require!(
        is_retryable,
        Fault,
        "{} answered {request:?} with {result:?}",
        node.name
    );
    Ok(())
}

impl Workload {
    pub(crate) fn schedule_workload(&mut self, cluster: &mut Cluster) {
        let duration = cluster.scenario.duration;
        for _ in 0..cluster.scenario.commit_count {
            for event in [
                WorkloadEvent::Commit { is_storm: false },
                WorkloadEvent::ClientCommit,
            ] {
                cluster
                    .scheduler
                    .schedule_within(duration, Event::Workload(event));
            }
        }
        for _ in 0..cluster.scenario.query_count {
            cluster
                .scheduler
                .schedule_within(duration, Event::Workload(WorkloadEvent::Query));
        }
        // Tasks start in bursts, so that landings are pipelined and conflict.
        let mut burst_time = duration / 8;
        for _ in 0..cluster.scenario.task_count {
            let delay = burst_time + cluster.scheduler.draw_delay(duration / 8);
            cluster
                .scheduler
                .schedule(delay, Event::Workload(WorkloadEvent::StartTask));
            if cluster.scheduler.random.random_ratio(1, 3) {
                burst_time = duration.mul_f64(cluster.scheduler.random.random());
            }
        }
        if cluster.scenario.finalization != Finalization::Never {
            for _ in 0..cluster.scenario.task_count / 4 {
                let event = Event::Workload(WorkloadEvent::StartCancellation);
                cluster.scheduler.schedule_within(duration, event);
            }
        }
        for _ in 0..cluster.scenario.ledger_client_count {
            cluster
                .scheduler
                .schedule_within(duration, Event::Workload(WorkloadEvent::StartLedgerClient));
        }
        for _ in 0..cluster.scenario.storm_count {
            let fork_time = cluster.scheduler.draw_delay(duration * 3 / 4) + duration / 8;
            let spread = cluster.scheduler.draw_delay(duration / 2);
            for _ in 0..STORM_AGENT_COUNT {
                let fork_delay = fork_time + cluster.scheduler.draw_delay(spread / 4);
                cluster.scheduler.schedule(
                    fork_delay,
                    Event::Workload(WorkloadEvent::Commit { is_storm: true }),
                );
                let merge_delay = fork_time + spread / 4 + cluster.scheduler.draw_delay(spread);
                cluster
                    .scheduler
                    .schedule(merge_delay, Event::Workload(WorkloadEvent::Merge));
            }
        }
    }

    pub(crate) fn handle_event(
        &mut self,
        cluster: &mut Cluster,
        checkers: &mut Checkers,
        event: WorkloadEvent,
    ) -> CheckResult {
        let visibility = &checkers.visibility;
        match event {
            WorkloadEvent::ClientPush(push) => self.clients.send_push(cluster, push)?,
            WorkloadEvent::ClientTimeout {
                node_index,
                request_id,
            } => {
                self.clients.handle_timeout(cluster, node_index, request_id);
                self.tasks.handle_timeout(cluster, node_index, request_id);
                self.ledgers.handle_timeout(cluster, node_index, request_id);
            }
            WorkloadEvent::AdvanceTask(task_index) => {
                self.tasks.advance_task(cluster, checkers, task_index)
            }
            WorkloadEvent::AdvanceLedgerClient(index) => {
                self.ledgers.send_request(cluster, checkers, index)
            }
            _ if cluster.are_faults_ended => {}
            WorkloadEvent::Commit { is_storm } => {
                self.agents.run_commit(cluster, visibility, is_storm)
            }
            WorkloadEvent::StartTask => self.tasks.start_random_task(cluster, checkers),
            WorkloadEvent::StartCancellation => self.tasks.start_cancellation(cluster, checkers),
            WorkloadEvent::StartLedgerClient => self.ledgers.start_client(cluster, checkers),
            WorkloadEvent::Merge => self.agents.run_merge(cluster),
            WorkloadEvent::Query => self.agents.run_query(cluster, visibility),
            WorkloadEvent::ClientCommit => self.clients.run_commit(cluster),
        }
        Ok(())
    }

    pub(crate) fn handle_observation(
        &mut self,
        cluster: &mut Cluster,
        checkers: &mut Checkers,
        node_index: NodeIndex,
        observation: &Observation,
    ) -> CheckResult {
        match observation {
            Observation::Stopped => self.clients.handle_stop(cluster, node_index),
            Observation::Reply { request_id, result } => {
                let durability = &mut checkers.durability;
                self.clients
                    .handle_reply(cluster, durability, node_index, *request_id, result)?;
            }
            _ => {}
        }
        self.tasks
            .handle_observation(cluster, checkers, &self.agents, node_index, observation)?;
        self.ledgers
            .handle_observation(cluster, checkers, node_index, observation)?;
        self.agents
            .handle_observation(cluster, checkers, node_index, observation)
    }
}

/// Once the faults have ended, a client of the leader waits long enough for the slowest disks.
fn schedule_client_timeout(cluster: &mut Cluster, node_index: NodeIndex, request_id: u64) {
    let max_timeout = Duration::from_secs(if cluster.are_faults_ended { 10 } else { 2 });
    let timeout = WorkloadEvent::ClientTimeout {
        node_index,
        request_id,
    };
    cluster
        .scheduler
        .schedule_within(max_timeout, Event::Workload(timeout));
}
