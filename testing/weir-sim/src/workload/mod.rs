//! The load: agents that fork and merge on leaves, and API clients that push parts of check-ins.

mod agents;
mod clients;
mod commit;
#[cfg(test)]
mod delivery_tests;

use std::fmt::Debug;

use weir_format::Reference;
use weir_sync::{Response, SyncError, Time};

pub use self::agents::Agents;
pub use self::clients::Clients;
use crate::checkers::Checkers;
use crate::cluster::{Cluster, Observation};
use crate::node::{Node, NodeIndex};
use crate::report::{CheckResult, require};
use crate::scheduler::Event;

/// The agents that fork, and then merge, in one storm.
const STORM_AGENT_COUNT: usize = 16;

#[derive(Debug)]
pub enum WorkloadEvent {
    /// An agent commits on its leaf.
    Commit { is_storm: bool },
    /// An agent merges all heads of a branch.
    Merge,
    /// An agent pulls, waits for a manifest or widens its scope.
    Query,
    /// A client makes a check-in and splits it into pushes.
    ClientCommit,
    /// A client sends, or sends again, `push` to a random hub.
    ClientPush(Push),
    ClientTimeout {
        node_index: NodeIndex,
        request_id: u64,
    },
}

/// Artifacts that are acknowledged together.
#[derive(Clone, Debug)]
pub struct Push {
    pub references: Vec<Reference>,
    pub require_visible: bool,
    pub start_time: Time,
}

#[derive(Default)]
pub struct Workload {
    pub agents: Agents,
    pub clients: Clients,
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
    pub fn schedule_workload(&mut self, cluster: &mut Cluster) {
        let duration = cluster.scenario.duration;
        for _ in 0..cluster.scenario.commit_count {
            for event in [
                WorkloadEvent::Commit { is_storm: false },
                WorkloadEvent::ClientCommit,
                WorkloadEvent::Query,
                WorkloadEvent::Query,
            ] {
                cluster
                    .scheduler
                    .schedule_within(duration, Event::Workload(event));
            }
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

    pub fn handle_event(
        &mut self,
        cluster: &mut Cluster,
        checkers: &Checkers,
        event: WorkloadEvent,
    ) -> CheckResult {
        let visibility = &checkers.visibility;
        match event {
            WorkloadEvent::ClientPush(push) => self.clients.send_push(cluster, push)?,
            WorkloadEvent::ClientTimeout {
                node_index,
                request_id,
            } => self.clients.handle_timeout(cluster, node_index, request_id),
            _ if cluster.are_faults_ended => {}
            WorkloadEvent::Commit { is_storm } => {
                self.agents.run_commit(cluster, visibility, is_storm)
            }
            WorkloadEvent::Merge => self.agents.run_merge(cluster),
            WorkloadEvent::Query => self.agents.run_query(cluster, visibility),
            WorkloadEvent::ClientCommit => self.clients.run_commit(cluster),
        }
        Ok(())
    }

    pub fn handle_observation(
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
        self.agents
            .handle_observation(cluster, checkers, node_index, observation)
    }
}
