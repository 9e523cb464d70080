//! The full mesh: connections to the other hubs, and what each of them holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_format::{Lane, Origin, PerLane, VersionVector};

use crate::replica::{Replica, compute_backoff};
use crate::{
    ConnectionId, Endpoint, ErrorCode, HubAddress, Membership, Message, NodeState, PeerState,
    PeerStatus, Progress, SyncError, Time,
};

/// The first and the longest delay before a closed connection is made again.
const REDIAL_DELAYS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(350));
/// How long a hub waits for a member to connect, which may lack its address, or may have revoked it. This is within
/// the time for which a recovery waits for absent peers.
const FALLBACK_DIAL_DELAY: Duration = Duration::from_millis(500);

/// The silence after which a member may have been replaced, or may never have heard of this hub.
pub(super) const STALE_MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(5);

/// A peer's standing in the membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PeerMembership {
    Member,
    /// It is a source of batches and may connect, but counts for nothing.
    Draining,
    /// It keeps the connections that it has until it has drained, and can make no new ones.
    Revoked,
}

/// Another hub.
pub(super) struct Peer {
    address: HubAddress,
    membership: PeerMembership,
    /// Whether the peer was admitted by records that it chose itself, so a revocation disconnects it at once.
    is_self_introduced: bool,
    /// The connection of each lane, established or not.
    connections: PerLane<Option<ConnectionId>>,
    /// The last reported state, while the peer is connected.
    pub state: Option<NodeState>,
    /// Whether the peer reports that it is lagging.
    pub is_lagging: bool,
    /// Whether the peer reports that its flush has hung.
    pub is_stalled: bool,
    /// The streams that the peer's current process writes.
    pub origins: Option<PerLane<Origin>>,
    /// What the peer last reported as durable.
    pub durable: VersionVector,
    /// What the peer's earlier processes reported, until it has recovered (I9).
    remembered: VersionVector,
    /// How many times this process has sent the peer its vector in full.
    synchronize_count: u32,
    next_dial_times: PerLane<Time>,
    failure_count: u32,
    last_heard_time: Time,
    needs_announcement: bool,
}

impl Peer {
    fn new(address: HubAddress, now: Time) -> Self {
        Self {
            address,
            membership: PeerMembership::Member,
            is_self_introduced: false,
            connections: [None; 2],
            state: None,
            is_lagging: false,
            is_stalled: false,
            origins: None,
            durable: VersionVector::default(),
            remembered: VersionVector::default(),
            synchronize_count: 0,
            next_dial_times: [now; 2],
            failure_count: 0,
            last_heard_time: now,
            needs_announcement: false,
        }
    }

    pub(crate) fn is_member(&self) -> bool {
        self.membership == PeerMembership::Member
    }

    /// Whether this hub accepts the peer's certificate.
    pub(crate) fn may_connect(&self) -> bool {
        self.membership != PeerMembership::Revoked
    }

    /// Returns the established connection of `lane`.
    pub(crate) fn get_connection(&self, replica: &Replica, lane: Lane) -> Option<ConnectionId> {
        self.connections[lane].filter(|&id| replica.is_established(id))
    }

    /// Returns all that the peer has reported as durable since it last recovered.
    pub(crate) fn get_announced(&self) -> VersionVector {
        self.remembered.iter().chain(self.durable.iter()).collect()
    }

    /// Whether the peer cannot have heard from this process before its current connection.
    pub(crate) fn is_first_connection(&self) -> bool {
        self.synchronize_count <= 1
    }

    pub(crate) fn is_writer_of(&self, origin: Origin) -> bool {
        self.origins
            .is_some_and(|origins| origins.contains(&origin))
    }

    /// Whether the peer has sent its state and was heard within the failover timeout.
    pub(crate) fn is_responsive(&self, replica: &Replica) -> bool {
        self.state.is_some()
            && self.connections[Lane::Small].is_some_and(|id| replica.is_responsive(id))
    }

    /// Whether the peer has been silent for longer than a restart takes.
    pub(crate) fn is_unreachable(&self, replica: &Replica) -> bool {
        replica.get_age(self.last_heard_time) >= STALE_MEMBERSHIP_TIMEOUT
    }

    /// Whether the peer's confirmations count towards an acknowledgement.
    pub(crate) fn can_confirm(&self) -> bool {
        self.is_member() && matches!(self.state, Some(NodeState::Serving | NodeState::Isolated))
    }

    fn set_state(&mut self, now: Time, state: NodeState) {
        if self.state.replace(state) != Some(state) {
            tracing::debug!(
                peer = self.address.name,
                ?state,
                "a peer reports a new state"
            );
        }
        self.last_heard_time = now;
        if state != NodeState::Recovering {
            self.remembered = VersionVector::default();
        }
    }
}

/// The other hubs, by name.
pub(super) struct Peers {
    by_name: BTreeMap<Arc<str>, Peer>,
    /// The last time at which a member was not responsive.
    last_absence_time: Time,
}

impl Peers {
    pub(crate) fn new(now: Time) -> Self {
        Self {
            by_name: BTreeMap::new(),
            last_absence_time: now,
        }
    }

    pub(crate) fn get(&self, name: &str) -> Option<&Peer> {
        self.by_name.get(name)
    }

    /// Returns the peers in order of name.
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = (&Arc<str>, &Peer)> + Clone {
        self.by_name.iter()
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &Peer> {
        self.by_name.values()
    }

    pub(crate) fn list_members(&self) -> impl Iterator<Item = &Peer> {
        self.values().filter(|peer| peer.is_member())
    }

    pub(crate) fn can_confirm(&self, name: &str) -> bool {
        self.get(name).is_some_and(Peer::can_confirm)
    }

    pub(crate) fn apply_membership(&mut self, replica: &Replica, membership: &Membership) {
        for hub in membership
            .list_peers()
            .filter(|hub| *hub.name != *replica.name)
        {
            let peer = self
                .by_name
                .entry(hub.name.as_str().into())
                .or_insert_with(|| Peer::new(hub.clone(), replica.now));
            peer.address = hub;
        }
        for (name, peer) in &mut self.by_name {
            peer.membership = if membership.is_member(name) {
                PeerMembership::Member
            } else if membership.is_draining(name) {
                PeerMembership::Draining
            } else {
                PeerMembership::Revoked
            };
        }
    }

    /// Takes what the peer `name` had announced to an earlier process of this hub.
    pub(crate) fn restore_announced(&mut self, name: &str, vector: VersionVector) {
        if let Some(peer) = self.by_name.get_mut(name) {
            peer.remembered = vector;
        }
    }

    pub(crate) fn mark_self_introduced(&mut self, name: &str) {
        if let Some(peer) = self.by_name.get_mut(name) {
            peer.is_self_introduced = true;
        }
    }

    pub(crate) fn are_all_unreachable(&self, replica: &Replica) -> bool {
        self.list_members().all(|peer| peer.is_unreachable(replica))
    }

    /// Forgets the revoked hubs that are disconnected or have drained.
    pub(crate) fn remove_revoked(&mut self, replica: &mut Replica) {
        let is_finished = |peer: &mut Peer| {
            !peer.may_connect()
                && (peer.is_self_introduced
                    || matches!(peer.state, None | Some(NodeState::Removed)))
        };
        for (_, peer) in self.by_name.extract_if(.., |_, peer| is_finished(peer)) {
            for id in peer.connections.into_iter().flatten() {
                replica.close(
                    id,
                    SyncError::new(ErrorCode::Unauthenticated, "the hub was removed"),
                );
            }
        }
    }

    /// Connects to the peers whose names sort after this hub's. The others connect to it, and are
    /// dialed only if they do not.
    pub(crate) fn dial(&mut self, replica: &mut Replica) {
        for (name, peer) in &mut self.by_name {
            let is_dialer = replica.name < *name;
            // A draining peer is included, because it may not have heard of its removal.
            let delay = if is_dialer && peer.may_connect() && !peer.address.address.is_empty() {
                Duration::ZERO
            } else if !is_dialer && peer.is_member() {
                FALLBACK_DIAL_DELAY
            } else {
                continue;
            };
            for lane in Lane::ALL {
                if peer.connections[lane].is_none()
                    && replica.now >= peer.next_dial_times[lane] + delay
                {
                    peer.connections[lane] =
                        Some(replica.connect(Endpoint::Hub(peer.address.clone()), lane));
                }
            }
        }
    }

    /// Starts to use a connection whose handshake has just completed.
    pub(crate) fn attach_connection(&mut self, replica: &mut Replica, id: ConnectionId) {
        let connection = &replica.connections[&id];
        let lane = connection.lane;
        let peer = self
            .by_name
            .get_mut(&connection.name)
            .expect("the connection is a peer's");
        let previous_id = peer.connections[lane].replace(id);
        peer.failure_count = 0;
        if lane == Lane::Small {
            peer.state = None;
            peer.synchronize_count += 1;
            peer.remembered = peer.get_announced();
            let durable = replica.storage.durable.clone();
            if let Some(connection) = replica.connections.get_mut(&id) {
                connection.announced = durable.clone();
            }
            let state = PeerState {
                state: replica.get_state(),
                origins: replica.get_origins(),
                durable,
                remembered: peer.remembered.clone(),
            };
            replica.send(id, &Message::Synchronize(state));
        }
        if let Some(previous_id) = previous_id
            && previous_id != id
        {
            replica.close(
                previous_id,
                SyncError::new(ErrorCode::Unavailable, "the peer made a new connection"),
            );
        }
    }

    /// Whether `id` is the small-lane connection of a peer that has not been silent for long. If that closes, no timeout closed it.
    pub(crate) fn was_heard_lately(&self, replica: &Replica, id: ConnectionId) -> bool {
        self.values().any(|peer| {
            peer.connections[Lane::Small] == Some(id)
                && replica.get_age(peer.last_heard_time) < replica.tuning.connection_timeout / 2
        })
    }

    /// Returns whether the closed connection was a peer's.
    pub(crate) fn handle_closed(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        reason: &SyncError,
    ) -> bool {
        let Some(peer) = self
            .by_name
            .values_mut()
            .find(|peer| peer.connections.contains(&Some(id)))
        else {
            return false;
        };
        let lane = if peer.connections[Lane::Small] == Some(id) {
            Lane::Small
        } else {
            Lane::Bulk
        };
        peer.connections[lane] = None;
        peer.next_dial_times[lane] =
            replica.now + compute_backoff(REDIAL_DELAYS.0, peer.failure_count / 4, REDIAL_DELAYS.1);
        peer.failure_count = peer.failure_count.saturating_add(1);
        let was_connected = lane == Lane::Small && peer.state.take().is_some();
        if was_connected || (peer.failure_count == 1 && !reason.code.is_retryable()) {
            replica.log_warning(format!("no connection to {}: {reason}", peer.address.name));
        }
        true
    }

    pub(crate) fn handle_synchronize(
        &mut self,
        replica: &mut Replica,
        name: &str,
        state: &PeerState,
    ) {
        let Some(peer) = self.by_name.get_mut(name) else {
            return;
        };
        replica.log_info(format!("connected to {name}"));
        peer.origins = Some(state.origins);
        peer.durable = state.durable.clone();
        peer.set_state(replica.now, state.state);
        for (origin, _) in state.durable.iter() {
            self.update_feed_limit(replica, origin);
        }
    }

    pub(crate) fn handle_progress(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        name: &str,
        progress: &Progress,
    ) {
        if let Some(peer) = self.by_name.get_mut(name)
            && peer.connections[Lane::Small] == Some(id)
            && peer.state.is_some()
        {
            peer.durable.merge(&progress.durable_changes);
            peer.is_lagging = progress.is_lagging;
            peer.is_stalled = progress.is_stalled;
            peer.set_state(replica.now, progress.state);
            for (origin, _) in progress.durable_changes.iter() {
                self.update_feed_limit(replica, origin);
            }
        }
    }

    /// Lets the feed carry the batches of `origin` that are durable on two hubs, so that no leaf gets
    /// ahead of the hubs that survive a failure.
    fn update_feed_limit(&self, replica: &mut Replica, origin: Origin) {
        let mut highest = replica.storage.durable.get(origin);
        let mut second_highest = 0;
        for peer in self.list_members() {
            let sequence = peer.durable.get(origin);
            second_highest = second_highest.max(highest.min(sequence));
            highest = highest.max(sequence);
        }
        let limit = second_highest.min(replica.storage.staged.get(origin));
        replica.feed.raise_limit(origin, limit);
    }

    /// Tells the peers whose feeds are waiting for `batches` that they are durable here: their writers,
    /// and everyone for this hub's own. The heartbeat tells the rest.
    pub(crate) fn announce_durable_batches(
        &mut self,
        replica: &mut Replica,
        batches: &[(Origin, u64)],
    ) {
        let origins: BTreeSet<Origin> = batches.iter().map(|&(origin, _)| origin).collect();
        for origin in origins {
            self.update_feed_limit(replica, origin);
            let is_own = replica.get_origins().contains(&origin);
            for peer in self.by_name.values_mut() {
                peer.needs_announcement |= is_own || peer.is_writer_of(origin);
            }
        }
    }

    pub(crate) fn send_announcements(&mut self, replica: &mut Replica) {
        for peer in self.by_name.values_mut() {
            if std::mem::take(&mut peer.needs_announcement)
                && let Some(id) = peer.get_connection(replica, Lane::Small)
            {
                replica.send_progress(id);
            }
        }
    }

    pub(crate) fn record_absences(&mut self, replica: &Replica) {
        if !self.list_members().all(|peer| peer.is_responsive(replica)) {
            self.last_absence_time = replica.now;
        }
    }

    /// Whether every member has had time to supply what this hub has been requesting since `start_time`.
    pub(crate) fn has_request_timeout_elapsed(&self, replica: &Replica, start_time: Time) -> bool {
        replica.get_age(start_time.max(self.last_absence_time)) >= replica.tuning.max_fetch_interval
    }

    /// Returns how many batches connected peers hold that this hub lacks.
    pub(crate) fn count_backlog(&self, replica: &Replica) -> u64 {
        let connected = self.values().filter(|peer| peer.state.is_some());
        let highest: VersionVector = connected.flat_map(|peer| peer.durable.iter()).collect();
        highest.count_batches_ahead_of(&replica.storage.durable)
    }

    /// Whether a responsive peer holds a bulk batch that this hub has not received.
    pub(crate) fn has_bulk_backlog(&self, replica: &Replica) -> bool {
        let holders = self.values().filter(|peer| {
            peer.is_responsive(replica) && peer.get_connection(replica, Lane::Bulk).is_some()
        });
        (holders.flat_map(|peer| peer.durable.iter())).any(|(origin, sequence)| {
            origin.lane() == Lane::Bulk && sequence > replica.storage.staged.get(origin)
        })
    }

    /// Returns the batches that would be lost with this hub's disk, as origins with a first and a last sequence number.
    pub(crate) fn list_sole_copies(&self, replica: &Replica) -> Vec<(Origin, u64, u64)> {
        let holders = self.values().filter(|peer| peer.can_confirm());
        let held: VersionVector = holders.flat_map(|peer| peer.durable.iter()).collect();
        let ahead = replica.storage.durable.get_changes_since(&held);
        ahead
            .iter()
            .map(|(origin, last)| (origin, held.get(origin) + 1, last))
            .collect()
    }

    /// Returns how many batches may have been acknowledged with a second copy on no present member.
    pub(crate) fn count_last_copies(&self, replica: &Replica) -> u64 {
        let mut held = VersionVector::default();
        for peer in self.list_members() {
            held.merge(&peer.get_announced());
        }
        let mut batch_count = 0;
        for (origin, mut sequence) in replica.storage.durable.iter() {
            if replica.get_origins().contains(&origin) {
                // No peer has reported the later ones.
                sequence = sequence.min(replica.feed.limit().get(origin));
            }
            if !self.list_members().any(|peer| peer.is_writer_of(origin)) {
                batch_count += sequence.saturating_sub(held.get(origin));
            }
        }
        batch_count
    }

    pub(crate) fn list_statuses(&self, replica: &Replica, now: Time) -> Vec<PeerStatus> {
        let get_status = |peer: &Peer| PeerStatus {
            name: peer.address.name.clone(),
            address: peer.address.address.clone(),
            connected: peer.is_responsive(replica),
            state: peer.state,
            release: peer
                .get_connection(replica, Lane::Small)
                .map(|id| replica.connections[&id].release),
            silence_seconds: now.saturating_sub(peer.last_heard_time).as_secs_f64(),
            lag_batch_count: replica
                .storage
                .durable
                .count_batches_ahead_of(&peer.durable),
        };
        self.values().map(get_status).collect()
    }
}

#[cfg(test)]
mod tests {
    use crate::hub::fixture::{Fixture, create_membership};
    use crate::replica::fixture::{append_blob, flush};
    use crate::{AdminChange, Removal};

    #[test]
    fn the_feed_carries_a_batch_once_two_members_hold_it() {
        let mut hub = Fixture::new();
        let mut membership = create_membership();
        membership.apply_change(AdminChange::RemoveHub {
            name: "hub-c".into(),
            removal: Removal::Draining,
        });
        hub.peers.apply_membership(&hub.replica, &membership);
        let origin = append_blob(&mut hub.replica, b"content").origin;
        let published = flush(&mut hub.replica);
        hub.peers
            .announce_durable_batches(&mut hub.replica, &published.batches);
        hub.connect_peer("hub-c", &[(origin, 1)]);
        assert_eq!(hub.replica.feed.limit().get(origin), 0);
        hub.connect_peer("hub-b", &[(origin, 1)]);
        assert_eq!(hub.replica.feed.limit().get(origin), 1);
    }

    #[test]
    fn a_new_connection_replaces_the_previous_one() {
        let mut hub = Fixture::new();
        let ids = [(); 2].map(|()| hub.connect_peer("hub-b", &[]).0);
        assert_eq!(ids.map(|id| hub.replica.is_established(id)), [false, true]);
        assert!(hub.peers.can_confirm("hub-b"));
    }
}
