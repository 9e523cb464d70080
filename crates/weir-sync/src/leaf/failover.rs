//! Choosing a hub, and leaving one that is dead, paused, slow or cut off from its peers.
//!
//! The leaf connects to other hubs while it keeps the suspect one, and moves only when one of them reports that it
//! is serving. A false suspicion therefore costs a handshake and no outage, which allows short timeouts.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use weir_format::Lane;
use weir_store::Store;

use super::Leaf;
use super::metadata::{decode_hub_changes, encode_hub_changes};
use crate::replica::{Replica, compute_backoff};
use crate::{
    Action, AdminChange, ConnectionId, Endpoint, ErrorCode, HubAddress, LeafOptions, Membership,
    NodeState, SyncError, Time,
};

/// The metadata that holds the learned changes to the list of hubs.
const METADATA_KEY: &str = "hubs";
/// The most connection attempts in progress at once.
const MAX_CANDIDATE_COUNT: usize = 6;

pub(super) struct HubLinks {
    membership: Membership,
    is_offline: bool,
    preferred_hub: Option<String>,
    /// The hubs in the order in which they are tried. The leaf returns to the first, which keeps the spread even.
    order: Vec<HubAddress>,
    next_index: usize,
    current: Option<Link>,
    candidates: Vec<Link>,
    next_dial_time: Time,
    /// The attempts that have failed since the leaf last had a good hub.
    failure_count: usize,
    /// The hubs that refused the leaf for a reason that is not retryable, since one last accepted it.
    refusing_hubs: BTreeSet<String>,
    last_error: Option<String>,
    /// Recent moves away from a hub that was slow to answer. Each doubles the time that an answer may take, so
    /// overload or a slow link does not make the leaf move forever.
    pub timeout_backoff_exponent: u32,
    next_return_time: Time,
    return_count: u32,
}

struct Link {
    hub: HubAddress,
    /// The connection of each lane. Only the current hub has a bulk connection.
    connections: [Option<ConnectionId>; 2],
    /// `None` until the hub's welcome.
    state: Option<NodeState>,
    is_lagging: bool,
    start_time: Time,
}

/// Returns the `configured` hubs with the changes that the leaf of `store` has learned since.
pub fn load_membership(store: &Store, configured: &[HubAddress]) -> Membership {
    let mut membership = Membership::new(configured, &[]);
    if let Some(Ok(changes)) = store
        .get_metadata(METADATA_KEY)
        .map(|value| decode_hub_changes(&value))
    {
        changes
            .into_iter()
            .for_each(|change| membership.apply_change(change));
    }
    membership
}

impl HubLinks {
    pub fn new(replica: &mut Replica, options: &LeafOptions) -> Self {
        let mut links = Self {
            membership: load_membership(&replica.store, &options.hubs),
            is_offline: options.hubs.is_empty(),
            preferred_hub: options.preferred_hub.clone(),
            order: Vec::new(),
            next_index: 0,
            current: None,
            candidates: Vec::new(),
            next_dial_time: replica.now,
            failure_count: 0,
            refusing_hubs: BTreeSet::new(),
            last_error: None,
            timeout_backoff_exponent: 0,
            next_return_time: replica.now,
            return_count: 0,
        };
        links.shuffle_hubs(replica);
        links
    }

    fn shuffle_hubs(&mut self, replica: &mut Replica) {
        self.order = if self.is_offline {
            Vec::new()
        } else {
            self.membership.list_hubs()
        };
        self.order.shuffle(&mut replica.random);
        self.order
            .sort_by_key(|hub| self.preferred_hub.as_ref() != Some(&hub.name));
    }

    pub fn get_current_name(&self) -> Option<&str> {
        self.current.as_ref().map(|link| link.hub.name.as_str())
    }

    /// Returns the current hub's connection of each lane. The bulk one may not be established yet.
    pub fn get_connections(&self) -> [Option<ConnectionId>; 2] {
        self.current
            .as_ref()
            .map_or([None; 2], |link| link.connections)
    }

    pub fn is_serving(&self) -> bool {
        self.current
            .as_ref()
            .is_some_and(|link| link.state == Some(NodeState::Serving))
    }

    /// Returns the connection on which to ask what the hub has. A hub that has lost its peers may be stale, so it
    /// is asked only after every other has been tried.
    pub fn get_readable_connection(&self) -> Option<ConnectionId> {
        self.get_connections()[0]
            .filter(|_| self.is_serving() || self.failure_count + 1 >= self.order.len())
    }

    /// Whether the leaf has tried every hub, and has found none that is serving.
    pub fn is_cut_off(&self) -> bool {
        !self.is_serving() && self.failure_count >= self.order.len()
    }

    pub fn set_state(&mut self, id: ConnectionId, state: NodeState, is_lagging: bool) {
        let mut links = self.current.iter_mut().chain(&mut self.candidates);
        if let Some(link) = links.find(|link| link.connections[0] == Some(id)) {
            (link.state, link.is_lagging) = (Some(state), is_lagging);
        }
    }

    pub fn describe_problem(&self) -> Option<String> {
        match &self.current {
            Some(Link {
                state: Some(NodeState::Serving),
                ..
            }) => None,
            Some(Link {
                state: Some(NodeState::Isolated),
                hub,
                ..
            }) => Some(format!(
                "{} has lost its peers, and no other hub is serving",
                hub.name
            )),
            Some(link) => Some(format!(
                "{} cannot write, and no other hub is serving",
                link.hub.name
            )),
            None if self.is_offline => Some("the leaf is offline".to_owned()),
            None => Some(
                self.last_error
                    .clone()
                    .unwrap_or_else(|| "the leaf is connecting to a hub".to_owned()),
            ),
        }
    }

    /// Returns the next hub in the order to which there is no connection.
    fn choose_hub(&mut self) -> Option<HubAddress> {
        let is_linked = |hub: &HubAddress| {
            self.current
                .iter()
                .chain(&self.candidates)
                .any(|link| link.hub == *hub)
        };
        let mut indexes =
            (0..self.order.len()).map(|offset| (self.next_index + offset) % self.order.len());
        let index = indexes.find(|&index| !is_linked(&self.order[index]))?;
        self.next_index = index + 1;
        Some(self.order[index].clone())
    }
}

impl Leaf {
    pub(super) fn update_hub_links(&mut self) {
        let is_slow = self.is_hub_slow();
        let is_suspect = is_slow
            || !self.is_hub_healthy()
            || self.is_awaited_hub_silent()
            || self.branches.is_hub_suspect(self.replica.now);
        for candidate in self
            .hubs
            .candidates
            .extract_if(.., |link| link.state.is_some())
            .collect::<Vec<_>>()
        {
            let is_serving = candidate.state == Some(NodeState::Serving) && !candidate.is_lagging;
            // Moving sends the unacknowledged writes again, so a return waits until there are none.
            let is_return = self.hubs.order.first() == Some(&candidate.hub)
                && self.outbox.count_unacknowledged() == 0;
            let is_reachable =
                self.hubs.get_connections()[0].is_some_and(|id| !self.is_feed_silent(id));
            if (is_serving && (is_suspect || is_return))
                || (!is_reachable && candidate.state != Some(NodeState::Recovering))
            {
                self.hubs.timeout_backoff_exponent += u32::from(is_slow);
                self.switch_to_hub(candidate);
                return self.replica.wake_at(self.replica.now);
            }
            if self.hubs.current.is_none() {
                self.hubs.last_error = Some(format!(
                    "no hub is available; {} is recovering",
                    candidate.hub.name
                ));
            }
            self.close_link(&candidate);
            self.record_failure();
        }
        let (now, tuning) = (self.replica.now, &self.replica.tuning);
        if !is_suspect {
            (self.hubs.failure_count, self.hubs.next_dial_time) = (0, now);
            if now >= self.hubs.next_return_time {
                let interval = compute_backoff(
                    tuning.connection_timeout / 2,
                    self.hubs.return_count,
                    tuning.client_timeout,
                );
                self.hubs.next_return_time =
                    now + interval.mul_f64(self.replica.random.random_range(0.5..1.5));
                self.hubs.return_count = self.hubs.return_count.saturating_add(1);
                let first = self
                    .hubs
                    .order
                    .first()
                    .filter(|hub| Some(hub.name.as_str()) != self.hubs.get_current_name());
                if let Some(hub) = first.cloned().filter(|_| self.hubs.candidates.is_empty()) {
                    self.dial_hub(hub);
                }
            }
        } else if now >= self.hubs.next_dial_time
            && self.hubs.candidates.len() < MAX_CANDIDATE_COUNT
        {
            // A paused hub accepts the connection and never answers, so the next attempt does not wait for this one.
            self.hubs.next_dial_time = now + tuning.failover_timeout;
            self.hubs
                .choose_hub()
                .into_iter()
                .for_each(|hub| self.dial_hub(hub));
        }
    }

    fn is_feed_silent(&self, id: ConnectionId) -> bool {
        self.feed_connections[0] == Some(id) && !self.replica.is_responsive(id)
    }

    fn is_hub_healthy(&self) -> bool {
        self.hubs.current.as_ref().is_some_and(|link| {
            link.state == Some(NodeState::Serving)
                && !link.is_lagging
                && self.hubs.order.contains(&link.hub)
                && link.connections[0].is_some_and(|id| !self.is_feed_silent(id))
        })
    }

    /// Whether the hub has missed two heartbeats while a push or a request is waiting for it. Idle leaves wait for
    /// the failover timeout, so a short stall of a hub moves only the few that gain from it.
    fn is_awaited_hub_silent(&self) -> bool {
        let (replica, id) = (&self.replica, self.hubs.get_connections()[0]);
        let Some(connection) = id.and_then(|id| replica.connections.get(&id)) else {
            return false;
        };
        let timeout = compute_backoff(
            replica.tuning.heartbeat_interval * 2,
            self.hubs.timeout_backoff_exponent,
            Duration::MAX,
        );
        replica.get_age(connection.last_receive_time) >= timeout
            && (self.outbox.is_overdue(replica.now, timeout)
                || (self.feed_connections[0] == id && self.is_feed_awaited()))
    }

    /// Whether the current hub has left a push or a pull unanswered for too long.
    fn is_hub_slow(&self) -> bool {
        let tuning = &self.replica.tuning;
        let timeout = compute_backoff(
            tuning.failover_timeout,
            self.hubs.timeout_backoff_exponent,
            tuning.client_timeout * 4,
        );
        self.outbox.is_overdue(self.replica.now, timeout)
            || self
                .get_oldest_pull_time()
                .is_some_and(|time| self.replica.get_age(time) >= timeout)
    }

    /// Shortens the time that an answer may take again, after one that took only `latency`.
    pub(super) fn record_answer_latency(&mut self, latency: Duration) {
        let timeout = compute_backoff(
            self.replica.tuning.failover_timeout,
            self.hubs.timeout_backoff_exponent,
            Duration::MAX,
        );
        if latency < timeout / 4 {
            self.hubs.timeout_backoff_exponent =
                self.hubs.timeout_backoff_exponent.saturating_sub(1);
        }
    }

    fn dial_hub(&mut self, hub: HubAddress) {
        let id = self
            .replica
            .connect(Endpoint::Hub(hub.clone()), Lane::Small);
        let link = Link {
            hub,
            connections: [Some(id), None],
            state: None,
            is_lagging: false,
            start_time: self.replica.now,
        };
        self.hubs.candidates.push(link);
    }

    fn switch_to_hub(&mut self, mut link: Link) {
        if let Some(previous) = self.hubs.current.take() {
            self.replica.log_info(format!(
                "moving from {} to {}",
                previous.hub.name, link.hub.name
            ));
            self.replica.counters.failover_count += 1;
            self.close_link(&previous);
        }
        if link.state == Some(NodeState::Serving) {
            std::mem::take(&mut self.hubs.candidates)
                .iter()
                .for_each(|candidate| self.close_link(candidate));
        } else {
            self.record_failure();
        }
        link.connections[Lane::Bulk as usize] = Some(
            self.replica
                .connect(Endpoint::Hub(link.hub.clone()), Lane::Bulk),
        );
        link.connections[0]
            .into_iter()
            .for_each(|id| self.replica.restart_missing_fetches(id));
        // A hub that took long to connect to is far away, and its answers will take long too.
        let handshake_ratio = self
            .replica
            .get_age(link.start_time)
            .div_duration_f64(self.replica.tuning.failover_timeout);
        self.hubs.timeout_backoff_exponent = self
            .hubs
            .timeout_backoff_exponent
            .max((1.0 + handshake_ratio).log2() as u32);
        self.hubs.next_return_time = self
            .hubs
            .next_return_time
            .max(self.replica.now + self.replica.tuning.connection_timeout / 2);
        self.hubs.refusing_hubs.clear();
        (self.hubs.current, self.hubs.last_error) = (Some(link), None);
        self.reset_hub_requests();
    }

    fn close_link(&mut self, link: &Link) {
        for id in link.connections.into_iter().flatten() {
            self.replica.close(
                id,
                SyncError::new(ErrorCode::Unavailable, "the leaf chose another hub"),
            );
        }
    }

    /// Schedules the next attempt: at once while untried hubs remain, and with backoff and jitter after that.
    fn record_failure(&mut self) {
        self.hubs.failure_count += 1;
        let tuning = &self.replica.tuning;
        let delay = match self.hubs.failure_count / self.hubs.order.len().max(1) {
            0 => Duration::ZERO,
            round_count => compute_backoff(
                tuning.heartbeat_interval / 4,
                round_count as u32,
                tuning.failover_timeout * 2,
            ),
        };
        self.hubs.next_dial_time =
            self.replica.now + delay.mul_f64(self.replica.random.random_range(0.5..1.5));
        self.replica.wake_at(self.hubs.next_dial_time);
    }

    pub(super) fn handle_hub_closed(&mut self, id: ConnectionId, reason: &SyncError) {
        let has_connection = |link: &mut Link| link.connections.contains(&Some(id));
        let link = if let Some(link) = self.hubs.current.take_if(has_connection) {
            self.replica.log_info(format!(
                "lost the connection to {}: {reason}",
                link.hub.name
            ));
            self.replica.counters.failover_count += 1;
            self.reset_hub_requests();
            link
        } else {
            let Some(link) = self.hubs.candidates.extract_if(.., has_connection).next() else {
                return;
            };
            link
        };
        self.close_link(&link);
        self.record_failure();
        self.hubs.last_error = Some(format!("no hub is available; {}: {reason}", link.hub.name));
        // One refusal proves little: a new token may not have reached that hub yet.
        if !reason.code.is_retryable() {
            self.hubs.refusing_hubs.insert(link.hub.name);
            if self.hubs.current.is_none()
                && self.hubs.refusing_hubs.len() >= self.hubs.order.len().min(2)
            {
                self.fail_hub_requests(reason);
            }
        }
    }

    pub(super) fn apply_hub_changes(&mut self, changes: Vec<AdminChange>) {
        let previous = self.hubs.membership.clone();
        changes
            .into_iter()
            .for_each(|change| self.hubs.membership.apply_change(change));
        if self.hubs.membership != previous {
            self.replica.set_metadata(
                METADATA_KEY,
                encode_hub_changes(&self.hubs.membership.list_hub_changes()),
            );
            self.hubs.shuffle_hubs(&mut self.replica);
            self.replica
                .push_action(Action::HubsChanged(self.hubs.membership.list_hubs()));
        }
    }
}
