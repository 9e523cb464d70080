//! The requests of this hub's clients: each is sent to the leader, and again to each new one, until it is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use weir_consensus::Consensus;
use weir_protocol::{
    BranchMessage, BranchRecord, BranchRequest, BranchResponse, LandingOutcome, OrderingMessage,
};

use super::mesh::{Mesh, Route};
use crate::replica::Replica;
use crate::tips::TipTable;
use crate::{ConnectionId, ErrorCode, Message, Response, SyncError, Time};

/// The memory of all unanswered requests, past which further ones are refused as retryable.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// The estimated size of a request without its message.
const REQUEST_BYTES: usize = 1024;
/// The delay before a request goes again to a hub that is elected but does not accept proposals yet.
const REDIRECTION_DELAY: Duration = Duration::from_millis(10);
/// How long this hub must have lacked a leader before it fails requests, if it hears no majority of the voters.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(600);
/// How long a request waits for an election among voters that this hub hears.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Who gets the answer, with the caller's own number for the request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Caller {
    Client(ConnectionId, u64),
    Local(u64),
}

impl Caller {
    pub(super) fn reply(self, replica: &mut Replica, result: Result<BranchResponse, SyncError>) {
        match self {
            Self::Local(request_id) => replica.reply(request_id, result.map(Response::Branch)),
            Self::Client(id, request_id) => {
                let message = match result {
                    Ok(response) => BranchMessage::Response {
                        request_id,
                        response,
                    },
                    Err(error) => BranchMessage::Rejected { request_id, error },
                };
                replica.send(id, &Message::Branch(message));
            }
        }
    }
}

struct PendingRequest {
    caller: Caller,
    request: BranchRequest,
    start_time: Time,
}

impl PendingRequest {
    fn estimate_bytes(&self) -> usize {
        match &self.request {
            BranchRequest::Land(request) => {
                REQUEST_BYTES + request.message.as_ref().map_or(0, String::len)
            }
            _ => REQUEST_BYTES,
        }
    }
}

enum Destination {
    Leader { name: String, route: Route },
    Unknown { start_time: Time },
}

pub(super) struct Forwarder {
    /// By number, which is the order of arrival.
    requests: BTreeMap<u64, PendingRequest>,
    pending_bytes: usize,
    /// It starts at random, so that an answer to an earlier process of this hub matches no request.
    last_number: u64,
    destination: Destination,
    /// The requests that the destination does not have.
    unsent_numbers: BTreeSet<u64>,
    next_send_time: Time,
    next_expiry_time: Time,
    /// The responses to this process that wait until the hub shows their records, since the caller reads next.
    held_replies: Vec<(u64, BranchResponse)>,
}

impl Forwarder {
    pub(super) fn new(replica: &mut Replica) -> Self {
        Self {
            requests: BTreeMap::new(),
            pending_bytes: 0,
            last_number: replica.random.random::<u64>() >> 1,
            destination: Destination::Unknown {
                start_time: replica.now,
            },
            unsent_numbers: BTreeSet::new(),
            next_send_time: replica.now,
            next_expiry_time: replica.now,
            held_replies: Vec::new(),
        }
    }

    pub(super) fn add_request(
        &mut self,
        replica: &mut Replica,
        caller: Caller,
        request: BranchRequest,
    ) {
        if self.pending_bytes >= MAX_PENDING_BYTES {
            let message = format!(
                "{} is overloaded: {} landings and pulls are unanswered",
                replica.name,
                self.requests.len()
            );
            return caller.reply(replica, Err(SyncError::new(ErrorCode::Overloaded, message)));
        }
        let pending = PendingRequest {
            caller,
            request,
            start_time: replica.now,
        };
        self.pending_bytes += pending.estimate_bytes();
        self.last_number += 1;
        self.requests.insert(self.last_number, pending);
        self.unsent_numbers.insert(self.last_number);
    }

    pub(super) fn cancel_connection(&mut self, id: ConnectionId) {
        self.extract_requests(
            |pending| matches!(pending.caller, Caller::Client(other, _) if other == id),
        );
    }

    pub(super) fn cancel_local_request(&mut self, request_id: u64) {
        self.extract_requests(|pending| pending.caller == Caller::Local(request_id));
        self.held_replies.retain(|&(other, _)| other != request_id);
    }

    pub(super) fn handle_answer(
        &mut self,
        replica: &mut Replica,
        number: u64,
        result: Result<BranchResponse, SyncError>,
    ) {
        let Some(pending) = self.remove_request(number) else {
            return;
        };
        if let Ok(BranchResponse::Landing(outcome)) = &result {
            let latency = replica.get_age(pending.start_time);
            replica.counters.record_landing(outcome, latency);
        }
        match (pending.caller, result) {
            (Caller::Local(request_id), Ok(response)) => {
                self.held_replies.push((request_id, response))
            }
            (caller, result) => caller.reply(replica, result),
        }
    }

    /// Takes the statement of `hub` that it does not lead.
    pub(super) fn handle_redirection(&mut self, replica: &Replica, hub: &str, number: u64) {
        if matches!(&self.destination, Destination::Leader { name, .. } if name == hub)
            && self.requests.contains_key(&number)
        {
            self.unsent_numbers.insert(number);
            self.next_send_time = replica.now + REDIRECTION_DELAY;
        }
    }

    pub(super) fn poll(&mut self, replica: &mut Replica, consensus: &Consensus, mesh: &mut Mesh) {
        self.update_destination(replica, consensus, mesh);
        if self.requests.is_empty() {
            return;
        }
        match &self.destination {
            Destination::Unknown { start_time } => {
                self.fail_without_leader(replica, consensus, mesh, *start_time)
            }
            Destination::Leader { .. } if replica.now < self.next_send_time => {
                replica.wake_at(self.next_send_time)
            }
            Destination::Leader { name, .. } => {
                for request_id in std::mem::take(&mut self.unsent_numbers) {
                    let request = self.requests[&request_id].request.clone();
                    // It only saves a round trip: the leader asks each voter that has not said so.
                    let is_source_visible = matches!(&request, BranchRequest::Land(request)
                        if matches!(replica.store.is_visible(request.source), Ok(true)));
                    mesh.send(
                        replica,
                        name,
                        OrderingMessage::Forward {
                            request_id,
                            request,
                            is_source_visible,
                        },
                    );
                }
            }
        }
        // A landing has no such limit, because its merge may be slow.
        if replica.now >= self.next_expiry_time {
            self.next_expiry_time = replica.now + replica.tuning.heartbeat_interval;
            let timeout = replica.tuning.connection_timeout;
            for pending in self.extract_requests(|pending| {
                pending.request == BranchRequest::ConfirmTips
                    && replica.get_age(pending.start_time) >= timeout
            }) {
                let message = format!("the leader did not confirm the tips within {timeout:?}");
                pending.caller.reply(
                    replica,
                    Err(SyncError::new(ErrorCode::Unavailable, message)),
                );
            }
        }
    }

    /// Sends the responses to this process whose records the hub shows.
    pub(super) fn send_held_replies(&mut self, replica: &mut Replica, tips: &TipTable) {
        let is_shown = |(_, response): &mut (u64, BranchResponse)| {
            list_records(response)
                .iter()
                .all(|record| tips.includes(record))
        };
        for (request_id, response) in self.held_replies.extract_if(.., is_shown) {
            Caller::Local(request_id).reply(replica, Ok(response));
        }
    }

    /// Returns the committed records that responses are waiting for. The tip log may bring them later.
    pub(super) fn list_held_records(&self) -> impl Iterator<Item = &BranchRecord> {
        self.held_replies
            .iter()
            .flat_map(|(_, response)| list_records(response))
    }

    fn update_destination(&mut self, replica: &Replica, consensus: &Consensus, mesh: &Mesh) {
        let leader = consensus
            .get_leader()
            .and_then(|name| Some((name, mesh.find_responsive_route(replica, name)?)));
        let previous_leader = match &self.destination {
            Destination::Leader { name, route } => Some((name.as_str(), *route)),
            Destination::Unknown { .. } => None,
        };
        if leader == previous_leader {
            return;
        }
        self.destination = match leader {
            Some((name, route)) => Destination::Leader {
                name: name.to_owned(),
                route,
            },
            None => Destination::Unknown {
                start_time: replica.now,
            },
        };
        self.unsent_numbers = self.requests.keys().copied().collect();
        self.next_send_time = replica.now;
    }

    /// Fails the requests that should wait no longer for the leader that has been absent since `start_time`.
    fn fail_without_leader(
        &mut self,
        replica: &mut Replica,
        consensus: &Consensus,
        mesh: &Mesh,
        start_time: Time,
    ) {
        if replica.get_age(start_time) < MINORITY_TIMEOUT {
            return;
        }
        let status = consensus.get_status();
        let is_silent = |hub: &&String| mesh.find_responsive_route(replica, hub).is_none();
        let silent_voters: Vec<String> = status.voters.iter().filter(is_silent).cloned().collect();
        let is_in_minority =
            !silent_voters.is_empty() && 2 * silent_voters.len() >= status.voters.len();
        let (timeout, cause) = if is_in_minority {
            (
                Duration::ZERO,
                format!(
                    "it reaches no majority of the voters, without {}",
                    silent_voters.join(", ")
                ),
            )
        } else if status.awaited_hubs.iter().any(|hub| is_silent(&hub)) {
            (
                MINORITY_TIMEOUT,
                format!("it is waiting for {}", status.awaited_hubs.join(", ")),
            )
        } else {
            (
                ELECTION_TIMEOUT,
                "no majority of the voters has elected one".to_owned(),
            )
        };
        while let Some((&number, pending)) = self.requests.first_key_value()
            && replica.get_age(pending.start_time) >= timeout
        {
            let message = format!("{} has no leader: {cause}", replica.name);
            self.handle_answer(
                replica,
                number,
                Err(SyncError::new(ErrorCode::Unavailable, message)),
            );
        }
    }

    fn remove_request(&mut self, number: u64) -> Option<PendingRequest> {
        let pending = self.requests.remove(&number)?;
        self.pending_bytes -= pending.estimate_bytes();
        self.unsent_numbers.remove(&number);
        Some(pending)
    }

    fn extract_requests(
        &mut self,
        predicate: impl Fn(&PendingRequest) -> bool,
    ) -> Vec<PendingRequest> {
        let numbers: Vec<u64> = self
            .requests
            .iter()
            .filter(|(_, pending)| predicate(pending))
            .map(|(&number, _)| number)
            .collect();
        numbers
            .into_iter()
            .filter_map(|number| self.remove_request(number))
            .collect()
    }
}

fn list_records(response: &BranchResponse) -> &[BranchRecord] {
    match response {
        BranchResponse::ConfirmedTips(records) => records,
        BranchResponse::Landing(
            LandingOutcome::Landed { record, .. } | LandingOutcome::Conflicted { record, .. },
        ) => std::slice::from_ref(record),
        BranchResponse::Landing(LandingOutcome::Refused { .. }) => &[],
    }
}
