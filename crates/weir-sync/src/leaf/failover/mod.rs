//! Choosing a hub, and leaving one that is dead, paused, slow or cut off from its peers.
//!
//! The leaf connects to other hubs while it keeps the suspect one, and moves only when one of them reports that it
//! is serving. A false suspicion therefore costs a handshake and no outage, which allows short timeouts.

mod push_hedge;
mod slow_transfer;
mod staleness;
mod suspicion;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use weir_format::Lane;
use weir_store::Store;

use self::push_hedge::PushHedge;
use self::slow_transfer::SlowTransfer;
pub(super) use self::staleness::MAJORITY_CHECK_REQUEST_ID;
use self::staleness::MajorityCheck;
pub(super) use self::suspicion::HubUsage;
use self::suspicion::Suspicion;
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
/// The first and the greatest delay between attempts, once every hub has been tried.
const MIN_DIAL_DELAY: Duration = Duration::from_millis(25);
const MAX_DIAL_DELAY: Duration = Duration::from_millis(700);
/// The first and the greatest interval between attempts to return to the first hub.
const MIN_RETURN_INTERVAL: Duration = Duration::from_millis(2500);
const MAX_RETURN_INTERVAL: Duration = Duration::from_secs(30);
/// How long a request of an identity waits for an avoided hub that it still hears. Most have their answer by then.
const MIN_IDENTITY_FOLLOWING_DELAY: Duration = Duration::from_millis(50);
/// How long the leaf's own connection stays at a hub before the identities follow it there.
const SETTLING_TIME: Duration = Duration::from_secs(120);

/// The leaf's connections to hubs.
pub(super) struct HubLinks {
    membership: Membership,
    is_offline: bool,
    /// Whether these are the links of an identity, which does not return to its first hub by itself.
    pub(super) is_identity: bool,
    preferred_hub: Option<String>,
    /// The hubs in the order in which they are tried. The leaf returns to the first, which keeps the spread even.
    order: Vec<HubAddress>,
    next_index: usize,
    current: Option<Link>,
    candidates: Vec<Link>,
    search: Search,
    next_dial_time: Time,
    /// The attempts that have failed since the leaf last had a good hub.
    failure_count: usize,
    /// The hubs that refused the leaf for a reason that is not retryable, since one last accepted it.
    refusing_hubs: BTreeSet<String>,
    /// The latest final refusal and the name of its hub, unless that hub has failed in another way since.
    final_refusal: Option<(String, SyncError)>,
    /// The hubs that the current search has passed over because they are lagging.
    lagging_hubs: BTreeSet<String>,
    lag_tolerance_end_time: Time,
    pub(super) accepts_lagging_preferred_hub: bool,
    last_error: Option<String>,
    /// Recent moves away from a hub that was slow to answer. Each doubles the time that an answer may take, so
    /// overload or a slow link does not make the leaf move forever.
    pub timeout_backoff_exponent: u32,
    /// Recent moves away from a silent hub. Each after the first doubles the limits on silence, since on a slow link
    /// one TLS record takes longer than they allow.
    silent_move_count: u32,
    last_silence_time: Time,
    push_hedge: PushHedge,
    slow_transfer: SlowTransfer,
    next_return_time: Time,
    return_count: u32,
}

/// How far the leaf is in looking for another hub.
enum Search {
    Inactive,
    /// The hub has been suspect since this time, and the leaf has searched too often.
    Delayed(Time),
    Running,
}

struct Link {
    hub: HubAddress,
    /// The connection of each lane. Only the current hub has a bulk connection.
    connections: [Option<ConnectionId>; 2],
    /// `None` until the hub's welcome.
    state: Option<NodeState>,
    is_lagging: bool,
    majority_check: MajorityCheck,
    start_time: Time,
    /// Zero until the link becomes the current one.
    handshake_duration: Duration,
}

impl Link {
    fn get_small_connection(&self) -> Option<ConnectionId> {
        let [small, _] = self.connections;
        small
    }

    fn close(&self, replica: &mut Replica) {
        for id in self.connections.into_iter().flatten() {
            replica.close(
                id,
                SyncError::new(ErrorCode::Unavailable, "the leaf chose another hub"),
            );
        }
    }
}

fn is_avoided(replica: &Replica, hub: &HubAddress) -> bool {
    let backoff = &replica.failure_backoff;
    backoff.get_departure_time(replica.now, &hub.name).is_some()
}

/// Returns the `configured` hubs with the changes that the leaf of `store` has learned since.
pub fn load_membership(store: &Store, configured: &[HubAddress]) -> Membership {
    let mut membership = Membership::new(configured, &[]);
    if let Some(Ok(changes)) = store
        .get_metadata(METADATA_KEY)
        .map(|value| decode_hub_changes(&value))
    {
        for change in changes {
            membership.apply_change(change);
        }
    }
    membership
}

impl HubLinks {
    pub(crate) fn new(replica: &mut Replica, options: &LeafOptions) -> Self {
        let mut links = Self {
            membership: load_membership(&replica.store, &options.hubs),
            is_offline: options.hubs.is_empty(),
            is_identity: false,
            preferred_hub: options.preferred_hub.clone(),
            order: Vec::new(),
            next_index: 0,
            current: None,
            candidates: Vec::new(),
            search: Search::Inactive,
            next_dial_time: replica.now,
            failure_count: 0,
            refusing_hubs: BTreeSet::new(),
            final_refusal: None,
            lagging_hubs: BTreeSet::new(),
            lag_tolerance_end_time: Time::ZERO,
            accepts_lagging_preferred_hub: false,
            last_error: None,
            timeout_backoff_exponent: 0,
            slow_transfer: SlowTransfer::default(),
            silent_move_count: 0,
            last_silence_time: replica.now,
            push_hedge: PushHedge::default(),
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

    pub(crate) fn get_current_name(&self) -> Option<&str> {
        self.current.as_ref().map(|link| link.hub.name.as_str())
    }

    /// Returns the current hub's connection of each lane. The bulk one may not be established yet.
    pub(crate) fn get_connections(&self) -> [Option<ConnectionId>; 2] {
        self.current
            .as_ref()
            .map_or([None; 2], |link| link.connections)
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.current
            .as_ref()
            .is_some_and(|link| link.state == Some(NodeState::Serving))
    }

    /// Returns the connection on which to ask for a manifest by its id, whose answer cannot be stale.
    pub(crate) fn get_fetch_connection(&self) -> Option<ConnectionId> {
        self.current.as_ref()?.get_small_connection()
    }

    /// Whether the leaf has tried every hub, and has found none that is serving.
    pub(crate) fn is_cut_off(&self) -> bool {
        !self.is_serving() && self.failure_count >= self.order.len()
    }

    /// Returns the error for a request that needs a hub while [`Self::is_cut_off`] holds.
    pub(super) fn make_cut_off_error(&self) -> SyncError {
        match &self.final_refusal {
            Some((_, error)) => error.clone(),
            None => SyncError::new(
                ErrorCode::Unavailable,
                self.describe_problem().unwrap_or_default(),
            ),
        }
    }

    pub(crate) fn set_state(&mut self, id: ConnectionId, state: NodeState, is_lagging: bool) {
        let mut links = self.current.iter_mut().chain(&mut self.candidates);
        if let Some(link) = links.find(|link| link.get_small_connection() == Some(id)) {
            (link.state, link.is_lagging) = (Some(state), is_lagging);
            if !link.may_be_stale() {
                link.majority_check = MajorityCheck::Unsent;
            }
        }
    }

    pub(crate) fn describe_problem(&self) -> Option<String> {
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

    /// Returns every hub but the current one, in this leaf's order.
    pub(super) fn list_other_hubs(&self) -> impl Iterator<Item = HubAddress> {
        self.order
            .iter()
            .filter(|hub| Some(hub.name.as_str()) != self.get_current_name())
            .cloned()
    }

    /// Returns the next hub in the order to which there is no connection. The first attempt skips those that the leaf avoids.
    fn choose_hub(&mut self, replica: &Replica) -> Option<HubAddress> {
        let is_linked = |hub: &HubAddress| {
            self.current
                .iter()
                .chain(&self.candidates)
                .any(|link| link.hub == *hub)
        };
        let is_first_attempt = self.failure_count == 0 && self.candidates.is_empty();
        let index = (0..self.order.len())
            .map(|offset| (self.next_index + offset) % self.order.len())
            .filter(|&index| !is_linked(&self.order[index]))
            .min_by_key(|&index| is_first_attempt && is_avoided(replica, &self.order[index]))?;
        self.next_index = index + 1;
        Some(self.order[index].clone())
    }

    /// Looks for another hub while the current one is suspect. Returns whether the leaf has moved.
    pub(super) fn update(&mut self, replica: &mut Replica, usage: &HubUsage<'_>) -> bool {
        self.update_lag_tolerance(replica);
        self.update_silence_backoff(replica);
        let suspicion = self.assess_hub(replica, usage);
        let is_suspect = suspicion.describe().is_some();
        if suspicion.is_failure() && self.current.is_some() {
            replica.failure_backoff.record_suspicion(replica.now);
        }
        for candidate in self
            .candidates
            .extract_if(.., |link| link.state.is_some())
            .collect::<Vec<_>>()
        {
            let is_serving = self.is_acceptable(replica, &candidate);
            // Moving sends the unacknowledged writes again, so a return waits until there are none.
            // It also restarts a slow transfer, for which a request may be waiting.
            let is_return = self.order.first() == Some(&candidate.hub)
                && !candidate.is_lagging
                && usage.outbox.count_unacknowledged() == 0
                && !(usage.is_awaited && self.slow_transfer.is_running(replica.now));
            let is_reachable = self.get_connections()[0]
                .is_some_and(|id| !self.is_connection_silent(replica, usage, id));
            if is_reachable && self.is_move_futile(replica, &suspicion, &candidate) {
                // The next dial is charged, so the search backs off instead of trying every hub.
                candidate.close(replica);
                if is_suspect {
                    replica.record_busy_cluster();
                    (self.search, self.next_dial_time) =
                        (Search::Delayed(replica.now), replica.now);
                }
                continue;
            }
            if (is_serving && (is_suspect || is_return))
                || (!is_reachable && candidate.state != Some(NodeState::Recovering))
            {
                self.record_move(replica, &candidate, &suspicion);
                self.switch_to_hub(replica, candidate);
                replica.wake_at(replica.now);
                return true;
            }
            if self.current.is_none() {
                self.last_error = Some(format!(
                    "no hub is available; {} is recovering",
                    candidate.hub.name
                ));
            }
            candidate.close(replica);
            self.record_failure(replica);
        }
        let now = replica.now;
        if !is_suspect {
            self.search = Search::Inactive;
            self.failure_count = 0;
            self.lagging_hubs.clear();
            self.next_dial_time = now;
            // A hub skips the handshake of a client that has left.
            let is_needless = |link: &mut Link| self.order.first() != Some(&link.hub);
            for candidate in self.candidates.extract_if(.., is_needless) {
                candidate.close(replica);
            }
            if !self.is_identity
                && now >= self.next_return_time
                && replica.dial_budget.has_dial(now)
            {
                let interval =
                    compute_backoff(MIN_RETURN_INTERVAL, self.return_count, MAX_RETURN_INTERVAL);
                self.next_return_time =
                    now + interval.mul_f64(replica.random.random_range(0.5..1.5));
                self.return_count = self.return_count.saturating_add(1);
                let first = self
                    .order
                    .first()
                    .filter(|hub| Some(hub.name.as_str()) != self.get_current_name())
                    .filter(|hub| !is_avoided(replica, hub));
                if let Some(hub) = first.cloned()
                    && self.candidates.is_empty()
                {
                    self.dial_hub(replica, hub);
                }
            }
        } else if self.begin_search(replica, &suspicion)
            && now >= self.next_dial_time
            && self.candidates.len() < MAX_CANDIDATE_COUNT
        {
            // A paused hub accepts the connection and never answers, so the next attempt does not wait for this one.
            self.next_dial_time = now + replica.tuning.failover_timeout;
            if let Some(hub) = self.choose_hub(replica) {
                self.dial_hub(replica, hub);
            }
        }
        false
    }

    /// Whether `candidate` is busy, and the current hub is either not suspect, or is only slow because it is busy too.
    fn is_move_futile(&self, replica: &Replica, suspicion: &Suspicion, candidate: &Link) -> bool {
        let is_busy =
            |link: &Link| (link.get_small_connection()).is_some_and(|id| replica.is_hub_busy(id));
        is_busy(candidate)
            && (suspicion.describe().is_none()
                || (suspicion.may_be_load() && self.current.as_ref().is_some_and(is_busy)))
    }

    /// Returns whether the search for another hub than the suspect one may run, and charges it.
    fn begin_search(&mut self, replica: &mut Replica, suspicion: &Suspicion) -> bool {
        let now = replica.now;
        let suspicion_time = match self.search {
            Search::Running => return true,
            Search::Inactive => now,
            Search::Delayed(time) => time,
        };
        let duration = replica.get_age(suspicion_time);
        let mut following_delay = replica.failure_backoff.get_following_delay();
        if self.is_identity {
            following_delay = following_delay.max(MIN_IDENTITY_FOLLOWING_DELAY);
        }
        let should_follow =
            suspicion.is_avoided && (suspicion.is_silent || duration >= following_delay);
        let connection = self.get_fetch_connection();
        if suspicion.may_be_load() && connection.is_some_and(|id| replica.is_dial_futile(id)) {
            self.search = Search::Delayed(suspicion_time);
            return false;
        }
        let has_left = |name| should_follow || replica.dial_budget.has_left(now, name);
        if self.get_current_name().is_none_or(has_left) {
            // Replacing a closed connection and following another identity are free.
        } else if suspicion.is_failure() && duration >= replica.failure_backoff.get_delay() {
            replica.failure_backoff.record_search();
        } else if suspicion.is_slowness() && duration >= replica.dial_budget.get_delay(now) {
            replica.dial_budget.charge_dial(now);
        } else {
            self.search = Search::Delayed(suspicion_time);
            return false;
        }
        self.search = Search::Running;
        true
    }

    /// Makes the next suspicion wait for its whole delay. Call it when nothing waits for the hub any longer.
    pub(super) fn cancel_search(&mut self, replica: &mut Replica) {
        self.search = Search::Inactive;
        for candidate in self.candidates.drain(..) {
            candidate.close(replica);
        }
    }

    /// Returns the current hub, if the leaf has used it for [`SETTLING_TIME`].
    pub(super) fn get_settled_name(&self, replica: &Replica) -> Option<&str> {
        let link = self.current.as_ref()?;
        let is_settled = replica.get_age(link.start_time) >= SETTLING_TIME && !link.may_be_stale();
        is_settled.then_some(&link.hub.name)
    }

    /// Connects the bulk lane of the current hub, unless it has a connection.
    pub(super) fn open_bulk_connection(&mut self, replica: &mut Replica) {
        if let Some(link) = &mut self.current {
            link.connections[Lane::Bulk as usize].get_or_insert_with(|| {
                replica.connect(Endpoint::Hub(link.hub.clone()), Lane::Bulk)
            });
        }
    }

    fn dial_hub(&mut self, replica: &mut Replica, hub: HubAddress) {
        let id = replica.connect(Endpoint::Hub(hub.clone()), Lane::Small);
        let link = Link {
            hub,
            connections: [Some(id), None],
            state: None,
            is_lagging: false,
            majority_check: MajorityCheck::default(),
            start_time: replica.now,
            handshake_duration: Duration::ZERO,
        };
        self.candidates.push(link);
    }

    /// Counts, logs and charges the move from the current hub, if any, to `candidate`.
    fn record_move(&mut self, replica: &mut Replica, candidate: &Link, suspicion: &Suspicion) {
        self.slow_transfer.record_move();
        // On a slow link, one TLS record exceeds the limit on silence before its frame counts as slow.
        if let Some(link) = self.current.as_ref().filter(|_| suspicion.is_silent) {
            (self.slow_transfer).record_slow_hub(replica.now, &link.hub.name);
        }
        self.timeout_backoff_exponent += u32::from(suspicion.is_overdue);
        self.silent_move_count += u32::from(suspicion.is_silent);
        if suspicion.is_hedge_due {
            self.push_hedge.record_move();
        }
        let Some(name) = self.get_current_name() else {
            return;
        };
        let reason = suspicion.describe().unwrap_or("is not the first choice");
        replica.log_info(format!(
            "moving from {name} to {}: the former {reason}",
            candidate.hub.name
        ));
        replica.counters.failover_count += 1;
        if suspicion.is_failure() {
            replica.failure_backoff.record_departure(replica.now, name);
        } else if !suspicion.is_avoided {
            replica.dial_budget.charge_move(replica.now, name);
        }
    }

    fn switch_to_hub(&mut self, replica: &mut Replica, mut link: Link) {
        if let Some(previous) = self.current.take() {
            previous.close(replica);
        }
        if link.state == Some(NodeState::Serving) {
            if !link.is_lagging {
                self.search = Search::Inactive;
            }
            for candidate in self.candidates.drain(..) {
                candidate.close(replica);
            }
        } else {
            self.record_failure(replica);
        }

        // A hub that took long to connect to is far away, and its answers will take long too.
        link.handshake_duration = replica.get_age(link.start_time);
        let handshake_ratio = link
            .handshake_duration
            .div_duration_f64(replica.tuning.failover_timeout);
        self.timeout_backoff_exponent = self
            .timeout_backoff_exponent
            .max((1.0 + handshake_ratio).log2() as u32);
        self.next_return_time = self.next_return_time.max(replica.now + MIN_RETURN_INTERVAL);
        self.refusing_hubs.clear();
        self.final_refusal = None;
        self.current = Some(link);
        self.last_error = None;
    }

    /// Schedules the next attempt: at once while untried hubs remain, and with backoff and jitter after that.
    fn record_failure(&mut self, replica: &mut Replica) {
        self.failure_count += 1;
        let delay = match self.failure_count / self.order.len().max(1) {
            0 => Duration::ZERO,
            round_count => compute_backoff(MIN_DIAL_DELAY, round_count as u32, MAX_DIAL_DELAY),
        };
        self.next_dial_time = replica.now + delay.mul_f64(replica.random.random_range(0.5..1.5));
        replica.wake_at(self.next_dial_time);
    }

    /// Returns whether `reason` is final: several hubs have refused the leaf, and it has no other.
    pub(super) fn handle_closed(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        reason: &SyncError,
    ) -> bool {
        let has_connection = |link: &mut Link| link.connections.contains(&Some(id));
        let link = if let Some(link) = self.current.take_if(has_connection) {
            replica.log_info(format!(
                "lost the connection to {}: {reason}",
                link.hub.name
            ));
            replica.counters.failover_count += 1;

            link
        } else {
            let Some(link) = self.candidates.extract_if(.., has_connection).next() else {
                return false;
            };
            link
        };
        link.close(replica);
        self.record_failure(replica);
        self.last_error = Some(format!("no hub is available; {}: {reason}", link.hub.name));
        // One refusal proves little: a new token may not have reached that hub yet.
        if reason.code.is_retryable() {
            self.final_refusal
                .take_if(|(name, _)| *name == link.hub.name);
            return false;
        }
        self.refusing_hubs.insert(link.hub.name.clone());
        let is_final =
            self.current.is_none() && self.refusing_hubs.len() >= self.order.len().min(2);
        if is_final {
            self.final_refusal = Some((link.hub.name, reason.clone()));
        }
        is_final
    }

    /// Applies the additions and removals of hubs that `source` has learned.
    pub(super) fn copy_membership(&mut self, replica: &mut Replica, source: &Self) {
        if self.membership != source.membership {
            self.membership = source.membership.clone();
            self.shuffle_hubs(replica);
        }
    }

    pub(super) fn apply_hub_changes(&mut self, replica: &mut Replica, changes: Vec<AdminChange>) {
        let previous = self.membership.clone();
        for change in changes {
            self.membership.apply_change(change);
        }
        if self.membership != previous {
            replica.set_metadata(
                METADATA_KEY,
                encode_hub_changes(&self.membership.list_hub_changes()),
            );
            self.shuffle_hubs(replica);
            replica.push_action(Action::HubsChanged(self.membership.list_hubs()));
        }
    }
}
