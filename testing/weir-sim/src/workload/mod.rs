//! The load: agents that fork and merge on leaves, and API clients that push parts of check-ins.

mod agents;
mod clients;
mod commit;
#[cfg(test)]
mod delivery_tests;

use std::time::Duration;

use weir_format::{Id, Reference};
use weir_sync::{Input, Request, Response, Scope, SyncError, Time};

use crate::node::NodeIndex;
use crate::report::{CheckResult, require};
use crate::scheduler::Event;
use crate::simulation::Simulation;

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

#[derive(Debug)]
pub enum PendingRequest {
    Write(Push),
    /// Covers this many of the leaf's unacknowledged writes.
    Acknowledgement {
        write_count: usize,
    },
    /// A pull or a wait, after which these manifests must be visible.
    Query(Vec<Id>),
    Widening(Scope),
    ClientPush(Push),
}

#[derive(Default)]
pub struct Workload {
    last_request_id: u64,
    /// Client pushes that have not been acknowledged. Clients retry until they are.
    pub pending_push_count: usize,
}

impl Simulation<'_> {
    pub fn schedule_workload(&mut self) {
        let duration = self.scenario.duration;
        for _ in 0..self.scenario.commit_count {
            for event in [
                WorkloadEvent::Commit { is_storm: false },
                WorkloadEvent::ClientCommit,
                WorkloadEvent::Query,
            ] {
                self.scheduler
                    .schedule_within(duration, Event::Workload(event));
            }
        }
        for _ in 0..self.scenario.storm_count {
            let fork_time = self.scheduler.draw_delay(duration * 3 / 4) + duration / 8;
            let spread = self.scheduler.draw_delay(duration / 2);
            for _ in 0..STORM_AGENT_COUNT {
                let fork_delay = fork_time + self.scheduler.draw_delay(spread / 4);
                self.scheduler.schedule(
                    fork_delay,
                    Event::Workload(WorkloadEvent::Commit { is_storm: true }),
                );
                let merge_delay = fork_time + spread / 4 + self.scheduler.draw_delay(spread);
                self.scheduler
                    .schedule(merge_delay, Event::Workload(WorkloadEvent::Merge));
            }
        }
    }

    pub fn handle_workload_event(&mut self, event: WorkloadEvent) -> CheckResult {
        match event {
            WorkloadEvent::ClientPush(push) => return self.send_client_push(push),
            WorkloadEvent::ClientTimeout {
                node_index,
                request_id,
            } => self.cancel_request(node_index, request_id),
            _ if self.are_faults_ended => {}
            WorkloadEvent::Commit { is_storm } => self.run_agent_commit(is_storm),
            WorkloadEvent::Merge => self.run_agent_merge(),
            WorkloadEvent::Query => self.run_agent_query(),
            WorkloadEvent::ClientCommit => self.run_client_commit(),
        }
        Ok(())
    }

    fn send_request(
        &mut self,
        node_index: NodeIndex,
        request: Request,
        pending: PendingRequest,
    ) -> u64 {
        self.workload.last_request_id += 1;
        let request_id = self.workload.last_request_id;
        self.trace(format_args!(
            "{} request {request_id}: {pending:?}",
            self.nodes[node_index].name
        ));
        self.get_process(node_index)
            .requests
            .insert(request_id, pending);
        self.queue_input(
            node_index,
            Input::Request {
                request_id,
                request,
            },
        );
        request_id
    }

    fn cancel_request(&mut self, node_index: NodeIndex, request_id: u64) {
        let process = self.nodes[node_index].process.as_mut();
        if let Some(request) = process.and_then(|process| process.requests.remove(&request_id)) {
            self.queue_input(node_index, Input::CancelRequest { request_id });
            self.abandon_request(request);
        }
    }

    /// Handles a request that failed, timed out, or ended with its process.
    pub fn abandon_request(&mut self, request: PendingRequest) {
        if let PendingRequest::ClientPush(push) = request {
            let event = Event::Workload(WorkloadEvent::ClientPush(push));
            self.scheduler
                .schedule_within(Duration::from_millis(400), event);
        }
    }

    pub fn handle_reply(
        &mut self,
        node_index: NodeIndex,
        request_id: u64,
        result: Result<Response, SyncError>,
    ) -> CheckResult {
        let Some(request) = self.get_process(node_index).requests.remove(&request_id) else {
            return Ok(());
        };
        match (request, result) {
            (PendingRequest::Write(push), Ok(_)) => {
                self.check_local_write(node_index, &push)?;
                self.nodes[node_index].unacknowledged.push(push);
                self.request_acknowledgement(node_index);
            }
            (PendingRequest::Acknowledgement { write_count }, Ok(_)) => {
                for push in self.nodes[node_index]
                    .unacknowledged
                    .drain(..write_count)
                    .collect::<Vec<_>>()
                {
                    self.check_acknowledged_durability(&push, None)?;
                }
                self.request_acknowledgement(node_index);
            }
            (PendingRequest::ClientPush(push), Ok(Response::Acknowledged { hubs })) => {
                self.workload.pending_push_count -= 1;
                self.check_acknowledged_durability(&push, Some(&hubs))?;
            }
            (PendingRequest::Widening(scope), Ok(_)) => {
                self.nodes[node_index].widenings.push(scope)
            }
            (PendingRequest::Query(ids), Ok(_)) => self.check_announced(node_index, &ids)?,
            (request, result) => {
                let is_retryable = result
                    .as_ref()
                    .is_err_and(|error| error.code.is_retryable());
                let name = &self.nodes[node_index].name;
                require!(
                    is_retryable,
                    Fault,
                    "{name} answered {request:?} with {result:?}"
                );
                self.abandon_request(request);
                self.request_acknowledgement(node_index);
            }
        }
        Ok(())
    }
}
