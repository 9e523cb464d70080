//! The requests of this hub's clients: each is sent to the leader, and again to each new one, until it is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use weir_consensus::Consensus;
use weir_protocol::{BranchRequest, BranchResponse, LandingKind, OrderingMessage, Tag};

use super::mesh::{Mesh, Route};
use super::replies::Caller;
use super::sources::request_early_reports;
use crate::hub::revocations::RevokedNames;
use crate::inbound::make_backlog_error;
use crate::replica::Replica;
use crate::{ConnectionId, ErrorCode, SyncError, Time};

/// How often the requests are checked for their timeouts.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The memory of all unanswered requests, past which further ones are refused as retryable.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// The estimated size of a request without its message.
const REQUEST_BYTES: usize = 1024;
/// The delay before a request goes again to a hub that is elected but does not accept proposals yet.
const REDIRECTION_DELAY: Duration = Duration::from_millis(10);
/// How long a request waits while this hub hears no majority of the voters. The failover timeout precedes it.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(400);
/// How long a request waits for an election among voters that this hub hears.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection with this many unanswered landings may push nothing more (journal/design/landing-admission.md).
const MAX_BACKLOG_COUNT: usize = 16;
/// That holds for this long after the last outcome of one of them, so landings that are stuck stop no push.
const BACKLOG_LIFETIME: Duration = Duration::from_secs(2);

/// The unanswered landings of one connection.
#[derive(Default)]
struct Backlog {
    count: usize,
    last_outcome_time: Option<Time>,
}

impl Backlog {
    fn is_full(&self, replica: &Replica) -> bool {
        let is_recent = |time| replica.get_age(time) < BACKLOG_LIFETIME;
        self.count >= MAX_BACKLOG_COUNT && self.last_outcome_time.is_some_and(is_recent)
    }
}

struct PendingRequest {
    caller: Caller,
    request: BranchRequest,
    /// Whether this hub sends the request again with each fence, instead of passing that to the caller.
    renews_fence: bool,
    /// How many tokens with the name of the request's token were revoked when it arrived.
    revocation_count: u64,
    start_time: Time,
    /// Since when the request has had no leader that accepts it.
    waiting_start_time: Option<Time>,
}

impl PendingRequest {
    fn is_for_deferred_write(&self) -> bool {
        matches!((&self.caller, &self.request), (Caller::Local(_), BranchRequest::Land(request))
            if request.kind == LandingKind::Delayed)
    }

    /// Returns the connection of a client's landing.
    fn get_landing_connection(&self) -> Option<ConnectionId> {
        match (self.caller, self.request.get_landing()) {
            (Caller::Client(id, _), Some(_)) => Some(id),
            _ => None,
        }
    }

    fn estimate_bytes(&self) -> usize {
        if let Some(request) = self.request.get_landing() {
            return REQUEST_BYTES + request.message.as_ref().map_or(0, String::len);
        }
        match &self.request {
            BranchRequest::CreateTags(tags) => {
                REQUEST_BYTES + tags.iter().map(Tag::get_max_bytes).sum::<usize>()
            }
            BranchRequest::CreateTag(tag) => REQUEST_BYTES + tag.get_max_bytes(),
            BranchRequest::SetCheck(_, result) => REQUEST_BYTES + result.count_detail_bytes(),
            BranchRequest::Lock(request) => {
                let entries = request.branches.iter();
                let sizes = entries.map(|entry| size_of_val(entry) + entry.0.len());
                REQUEST_BYTES + sizes.sum::<usize>()
            }
            _ => REQUEST_BYTES,
        }
    }
}

pub(super) struct Forwarder {
    /// By number, which is the order of arrival.
    requests: BTreeMap<u64, PendingRequest>,
    pending_bytes: usize,
    /// The connections with an unanswered landing or a recent outcome.
    backlogs: BTreeMap<ConnectionId, Backlog>,
    /// It starts at random, so that an answer to an earlier process of this hub matches no request.
    last_number: u64,
    /// The leader, if this hub hears one.
    destination: Option<(String, Route)>,
    /// Since when this hub has heard too few hubs for a leader to work.
    minority_start_time: Option<Time>,
    /// The requests that the destination does not have.
    unsent_numbers: BTreeSet<u64>,
    next_send_time: Time,
    next_expiry_time: Time,
    revoked_names: RevokedNames,
}

impl Forwarder {
    pub(super) fn new(replica: &mut Replica) -> Self {
        Self {
            requests: BTreeMap::new(),
            pending_bytes: 0,
            backlogs: BTreeMap::new(),
            last_number: replica.random.random::<u64>() >> 1,
            destination: None,
            minority_start_time: None,
            unsent_numbers: BTreeSet::new(),
            next_send_time: replica.now,
            next_expiry_time: replica.now,
            revoked_names: RevokedNames::default(),
        }
    }

    pub(super) fn add_request(
        &mut self,
        replica: &mut Replica,
        caller: Caller,
        request: BranchRequest,
    ) {
        if let Err(error) =
            replica.check_finalized(request.get_required_capabilities(), "this request")
        {
            return caller.reply(replica, Err(error));
        }
        if let Some(landing) = request.get_landing()
            && let Some(token_name) = &landing.requested_by
        {
            replica
                .token_counters
                .record_landing(replica.now, token_name);
        }
        if self.pending_bytes >= MAX_PENDING_BYTES {
            let message = format!(
                "{} is overloaded: {} landings and pulls are unanswered",
                replica.name,
                self.requests.len()
            );
            return caller.reply(replica, Err(SyncError::new(ErrorCode::Overloaded, message)));
        }
        let pending = PendingRequest {
            renews_fence: matches!(caller, Caller::Local(_))
                && !matches!(request, BranchRequest::Fenced(..)),
            revocation_count: self
                .revoked_names
                .count_revocations(replica, request.get_token_name()),
            caller,
            request,
            start_time: replica.now,
            waiting_start_time: None,
        };
        self.pending_bytes += pending.estimate_bytes();
        if let Some(id) = pending.get_landing_connection() {
            self.backlogs.entry(id).or_default().count += 1;
        }
        self.last_number += 1;
        self.requests.insert(self.last_number, pending);
        self.unsent_numbers.insert(self.last_number);
    }

    /// Fails if the connection `id` requests landings faster than the leader decides them. Refusing its next task before
    /// the push costs one hub a verification. Afterwards every hub has stored it, and it grows stale in the queue.
    pub(super) fn check_backlog(
        &self,
        replica: &Replica,
        id: ConnectionId,
    ) -> Result<(), SyncError> {
        match self.backlogs.get(&id) {
            Some(backlog) if backlog.is_full(replica) => Err(make_backlog_error(&replica.name)),
            _ => Ok(()),
        }
    }

    pub(super) fn cancel_connection(&mut self, id: ConnectionId) {
        self.backlogs.remove(&id);
        self.remove_requests(
            |pending| matches!(pending.caller, Caller::Client(other, _) if other == id),
        );
    }

    pub(super) fn cancel_local_request(&mut self, request_id: u64) {
        self.remove_requests(|pending| pending.caller == Caller::Local(request_id));
    }

    /// Removes the request that `result` answers, and returns its caller. With `renews_fence`, a fence
    /// makes it send the request again instead.
    pub(super) fn finish_request(
        &mut self,
        replica: &mut Replica,
        number: u64,
        result: &Result<BranchResponse, SyncError>,
    ) -> Option<Caller> {
        let pending = self.requests.get_mut(&number)?;
        if let Ok(BranchResponse::Fence(fence)) = result
            && pending.renews_fence
        {
            pending.request.set_fence(*fence);
            self.unsent_numbers.insert(number);
            replica.wake_at(replica.now);
            return None;
        }
        let pending = self.remove_request(number)?;
        crate::hub::audit::log_answer(&pending.request, result);
        if let Ok(BranchResponse::Landing(outcome)) = result {
            let latency = replica.get_age(pending.start_time);
            replica.counters.record_landing(outcome, latency);
            if let Some(backlog) = self.get_backlog_mut(&pending) {
                backlog.last_outcome_time = Some(replica.now);
            }
        }
        Some(pending.caller)
    }

    /// Takes the statement of `hub` that it does not lead.
    pub(super) fn handle_redirection(&mut self, replica: &Replica, hub: &str, number: u64) {
        if self
            .destination
            .as_ref()
            .is_some_and(|(leader, _)| leader == hub)
            && let Some(pending) = self.requests.get_mut(&number)
        {
            pending.waiting_start_time.get_or_insert(replica.now);
            self.unsent_numbers.insert(number);
            self.next_send_time = replica.now + REDIRECTION_DELAY;
        }
    }

    pub(super) fn poll(&mut self, replica: &mut Replica, consensus: &Consensus, mesh: &mut Mesh) {
        self.publish_backlogs(replica);
        self.update_destination(replica, consensus, mesh);
        if replica.now >= self.next_expiry_time {
            self.next_expiry_time = replica.now + EXPIRY_CHECK_INTERVAL;
            self.fail_overdue_requests(replica, consensus, mesh);
        }
        let Some((leader, _)) = &self.destination else {
            return;
        };
        if replica.now < self.next_send_time {
            return replica.wake_at(self.next_send_time);
        }
        let mut sources = Vec::new();
        for request_id in std::mem::take(&mut self.unsent_numbers) {
            let request = self.requests[&request_id].request.clone();
            if let Some(request) = request.get_landing() {
                sources.push(request.source);
            }
            // It only saves a round trip: the leader asks each voter that has not said so.
            let is_source_visible = matches!(request.get_landing(), Some(request)
                if matches!(replica.closures.is_known_closed(weir_format::Reference::manifest(request.source)), Ok(true)));
            mesh.send(
                replica,
                leader,
                OrderingMessage::Forward {
                    request_id,
                    request,
                    is_source_visible,
                    revocation_count: self.requests[&request_id].revocation_count,
                },
            );
        }
        if !sources.is_empty() && **leader != *replica.name {
            request_early_reports(replica, consensus, mesh, leader, &sources);
        }
    }

    /// Lets the connections' tasks refuse what [`Self::check_backlog`] would, before they verify it.
    fn publish_backlogs(&mut self, replica: &Replica) {
        if self.backlogs.is_empty() {
            return;
        }
        self.backlogs.retain(|_, backlog| {
            let is_recent = |time| replica.get_age(time) < BACKLOG_LIFETIME;
            backlog.count > 0 || backlog.last_outcome_time.is_some_and(is_recent)
        });
        let full_backlogs = (self.backlogs.iter()).filter(|(_, backlog)| backlog.is_full(replica));
        (replica.shared).set_backlogged_connections(full_backlogs.map(|(&id, _)| id).collect());
    }

    fn update_destination(&mut self, replica: &mut Replica, consensus: &Consensus, mesh: &Mesh) {
        let leader = consensus
            .get_leader()
            .and_then(|name| Some((name, mesh.find_responsive_route(replica, name)?)));
        if leader
            == self
                .destination
                .as_ref()
                .map(|(name, route)| (name.as_str(), *route))
        {
            return;
        }
        self.destination = leader.map(|(name, route)| (name.to_owned(), route));
        self.next_send_time = replica.now;
        // Another hub's request for the same deferred write may have been refused meanwhile, which its caller finds out.
        let requests = self
            .requests
            .iter()
            .filter(|(_, pending)| pending.is_for_deferred_write());
        for number in Vec::from_iter(requests.map(|(&number, _)| number)) {
            let pending = self.remove_request(number).expect("it was just listed");
            let message = format!("the route of {} to the leader has changed", replica.name);
            pending.caller.reply(
                replica,
                Err(SyncError::new(ErrorCode::Unavailable, message)),
            );
        }
        for (&number, pending) in &mut self.requests {
            pending.waiting_start_time = None;
            self.unsent_numbers.insert(number);
        }
    }

    /// A landing that the leader has accepted is never overdue, because its merge may be slow.
    fn fail_overdue_requests(&mut self, replica: &mut Replica, consensus: &Consensus, mesh: &Mesh) {
        let minority = describe_minority(replica, consensus, mesh);
        self.minority_start_time = minority
            .as_ref()
            .map(|_| self.minority_start_time.unwrap_or(replica.now));
        let has_lasted = |start_time: Option<Time>, timeout| {
            start_time.is_some_and(|time| replica.get_age(time) >= timeout)
        };
        let mut failures = Vec::new();
        for (&number, pending) in &mut self.requests {
            if self.destination.is_none() {
                pending.waiting_start_time.get_or_insert(replica.now);
            }
            let age = replica.get_age(pending.start_time);
            let cause = if let Some(minority) = &minority
                && has_lasted(self.minority_start_time, MINORITY_TIMEOUT)
                && (self.destination.is_none()
                    || (pending.request == BranchRequest::ConfirmTips && age >= MINORITY_TIMEOUT))
            {
                minority
            } else if self.unsent_numbers.contains(&number)
                && has_lasted(pending.waiting_start_time, ELECTION_TIMEOUT)
            {
                "knows no leader that accepts landings"
            } else if pending.request == BranchRequest::ConfirmTips
                && age >= replica.tuning.connection_timeout
            {
                "got no confirmation of the tips from the leader"
            } else {
                continue;
            };
            failures.push((
                number,
                SyncError::new(ErrorCode::Unavailable, format!("{} {cause}", replica.name)),
            ));
        }
        for (number, error) in failures {
            let pending = self.remove_request(number).expect("it was just listed");
            pending.caller.reply(replica, Err(error));
        }
    }

    fn remove_request(&mut self, number: u64) -> Option<PendingRequest> {
        let pending = self.requests.remove(&number)?;
        self.pending_bytes -= pending.estimate_bytes();
        self.unsent_numbers.remove(&number);
        if let Some(backlog) = self.get_backlog_mut(&pending) {
            backlog.count -= 1;
        }
        Some(pending)
    }

    fn get_backlog_mut(&mut self, pending: &PendingRequest) -> Option<&mut Backlog> {
        self.backlogs.get_mut(&pending.get_landing_connection()?)
    }

    fn remove_requests(&mut self, predicate: impl Fn(&PendingRequest) -> bool) {
        for (number, pending) in self
            .requests
            .extract_if(.., |_, pending| predicate(pending))
        {
            self.pending_bytes -= pending.estimate_bytes();
            self.unsent_numbers.remove(&number);
        }
    }
}

/// Says which silent hubs keep this one from having a leader, if any do.
fn describe_minority(replica: &Replica, consensus: &Consensus, mesh: &Mesh) -> Option<String> {
    let status = consensus.get_status();
    let list_silent = |mut hubs: Vec<String>| {
        hubs.retain(|hub| mesh.find_responsive_route(replica, hub).is_none());
        hubs
    };
    let voter_count = status.voters.len();
    let silent_voters = list_silent(status.voters);
    if voter_count > 0 && 2 * silent_voters.len() >= voter_count {
        return Some(format!(
            "reaches no majority of the voters: it does not hear {}",
            silent_voters.join(", ")
        ));
    }
    let awaited_hubs = list_silent(status.awaited_hubs);
    if status.leader.is_none() && !awaited_hubs.is_empty() {
        return Some(format!(
            "has no leader: it is waiting for {}",
            awaited_hubs.join(", ")
        ));
    }
    None
}
