//! The full mesh: connections to the other hubs, and what each of them holds.

use std::sync::Arc;
use std::time::Duration;

use weir_format::{Lane, Origin, VersionVector};

use super::Hub;
use super::lag::Probe;
use crate::replica::{Replica, compute_backoff};
use crate::{
    ConnectionId, Endpoint, HubAddress, Message, NodeState, PeerState, PeerStatus, Progress,
    SyncError, Time,
};

/// Another hub.
pub(super) struct Peer {
    pub address: HubAddress,
    /// A removed hub is a source of batches while it is connected, but counts for nothing.
    pub is_member: bool,
    /// Whether it is a removed hub that may still connect.
    pub is_draining: bool,
    /// The connection of each lane, established or not.
    connections: [Option<ConnectionId>; 2],
    /// The last reported state, while the peer is connected.
    pub state: Option<NodeState>,
    /// The streams that the peer's current process writes.
    pub origins: Option<[Origin; 2]>,
    /// What the peer last reported as durable.
    pub durable: VersionVector,
    /// What the peer's earlier processes reported, until it has recovered (I9).
    pub remembered: VersionVector,
    /// How many times this process has sent the peer its vector in full.
    synchronize_count: u32,
    next_dial_times: [Time; 2],
    failure_count: u32,
    last_heard_time: Time,
    needs_announcement: bool,
    /// Whether the peer reports that it is lagging.
    pub is_lagging: bool,
    /// Whether the latest probe of the peer took too long.
    pub is_late: bool,
    pub probe: Option<Probe>,
}

impl Peer {
    pub fn new(address: HubAddress, now: Time) -> Self {
        Self {
            address,
            is_member: true,
            is_draining: false,
            connections: [None; 2],
            state: None,
            origins: None,
            durable: VersionVector::default(),
            remembered: VersionVector::default(),
            synchronize_count: 0,
            next_dial_times: [now; 2],
            failure_count: 0,
            last_heard_time: now,
            needs_announcement: false,
            is_lagging: false,
            is_late: false,
            probe: None,
        }
    }

    /// Whether this hub accepts the peer's certificate.
    pub fn may_connect(&self) -> bool {
        self.is_member || self.is_draining
    }

    /// Returns the established connection of `lane`.
    pub fn get_connection(&self, replica: &Replica, lane: Lane) -> Option<ConnectionId> {
        self.connections[lane as usize].filter(|&id| replica.is_established(id))
    }

    /// Returns all that the peer has reported as durable since it last recovered.
    pub fn get_announced(&self) -> VersionVector {
        self.remembered.iter().chain(self.durable.iter()).collect()
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.connections.iter().flatten().copied().collect()
    }

    /// Whether the peer has sent its state and was heard within the failover timeout.
    pub fn is_responsive(&self, replica: &Replica) -> bool {
        self.state.is_some()
            && self.connections[Lane::Small as usize].is_some_and(|id| replica.is_responsive(id))
    }

    /// Whether the peer's confirmations count towards an acknowledgement.
    pub fn can_confirm(&self) -> bool {
        self.is_member && matches!(self.state, Some(NodeState::Serving | NodeState::Isolated))
    }

    pub fn get_status(&self, replica: &Replica, now: Time) -> PeerStatus {
        PeerStatus {
            name: self.address.name.clone(),
            address: self.address.address.clone(),
            connected: self.is_responsive(replica),
            state: self.state,
            silence_seconds: now.saturating_sub(self.last_heard_time).as_secs_f64(),
            lag_batch_count: replica
                .storage
                .durable
                .count_batches_ahead_of(&self.durable),
        }
    }
}

impl Hub {
    /// Connects to the peers whose names sort after this hub's. The others connect to it, but a draining hub does
    /// not wait long for that, because their configurations may no longer have its address.
    pub(super) fn dial_peers(&mut self) {
        let is_draining = self
            .administration
            .membership
            .is_draining(&self.replica.name);
        for (name, peer) in &mut self.peers {
            let delay = match self.replica.name < *name {
                // A draining peer may not have heard of its removal.
                true if peer.may_connect() && !peer.address.address.is_empty() => Duration::ZERO,
                false if is_draining && peer.is_member => self.replica.tuning.failover_timeout * 2,
                _ => continue,
            };
            for lane in [Lane::Small, Lane::Bulk] {
                let index = lane as usize;
                if peer.connections[index].is_none()
                    && self.replica.now >= peer.next_dial_times[index] + delay
                {
                    peer.connections[index] = Some(
                        self.replica
                            .connect(Endpoint::Hub(peer.address.clone()), lane),
                    );
                }
            }
        }
    }

    /// Starts to use a peer's connection, whose handshake has just completed.
    pub(super) fn attach_peer(&mut self, id: ConnectionId) {
        let connection = &self.replica.connections[&id];
        let (name, lane) = (connection.name.clone(), connection.lane);
        let Some(peer) = self.peers.get_mut(&name) else {
            return self.replica.refuse_message(id);
        };
        let replaced_id = peer.connections[lane as usize]
            .replace(id)
            .filter(|&replaced_id| replaced_id != id);
        peer.failure_count = 0;
        if lane == Lane::Small {
            self.branches.attach_connection(&mut self.replica, id);
            (peer.state, peer.probe) = (None, None);
            peer.synchronize_count += 1;
            peer.remembered = peer.get_announced();
            let durable = self.replica.storage.durable.clone();
            self.replica
                .connections
                .entry(id)
                .and_modify(|connection| connection.announced = durable.clone());
            let (state, remembered) = (self.replica.get_state(), peer.remembered.clone());
            let message = Message::Synchronize(PeerState {
                state,
                origins: self.origins,
                durable,
                remembered,
            });
            self.replica.send(id, &message);
        }
        if let Some(replaced_id) = replaced_id {
            let reason = SyncError::new(
                crate::ErrorCode::Unavailable,
                "the peer made a new connection",
            );
            self.replica.close(replaced_id, reason);
        }
        self.pushes.restart_confirmations(&name);
        self.sources.request_update();
    }

    pub(super) fn handle_peer_closed(&mut self, id: ConnectionId, reason: &SyncError) {
        let Some(peer) = self
            .peers
            .values_mut()
            .find(|peer| peer.connections.contains(&Some(id)))
        else {
            return;
        };
        let index = usize::from(peer.connections[0] != Some(id));
        peer.connections[index] = None;
        let tuning = &self.replica.tuning;
        let delay = compute_backoff(
            tuning.heartbeat_interval / 2,
            peer.failure_count / 4,
            tuning.failover_timeout,
        );
        peer.next_dial_times[index] = self.replica.now + delay;
        peer.failure_count = peer.failure_count.saturating_add(1);
        let was_connected = index == Lane::Small as usize && peer.state.take().is_some();
        if was_connected || (peer.failure_count == 1 && !reason.code.is_retryable()) {
            self.replica
                .log_warning(format!("no connection to {}: {reason}", peer.address.name));
        }
        self.sources.request_update();
    }

    pub(super) fn handle_synchronize(&mut self, name: &Arc<str>, state: PeerState) {
        let Some(peer) = self.peers.get_mut(name) else {
            return;
        };
        (peer.origins, peer.durable) = (Some(state.origins), state.durable.clone());
        let (is_first, id) = (
            peer.synchronize_count <= 1,
            peer.connections[Lane::Small as usize],
        );
        if self.detect_process_rollback(name, &state) {
            return;
        }
        self.replica.log_info(format!("connected to {name}"));
        self.set_peer_state(name, state.state);
        self.set_recovery_target(name, &state, is_first);
        state
            .durable
            .iter()
            .for_each(|(origin, _)| self.update_feed_limit(origin));
        self.sources.request_update();
        id.into_iter()
            .for_each(|id| self.replica.restart_missing_fetches(id));
    }

    pub(super) fn handle_peer_progress(
        &mut self,
        id: ConnectionId,
        name: &Arc<str>,
        progress: &Progress,
    ) {
        let Some(peer) = self.peers.get_mut(name) else {
            return;
        };
        if peer.connections[Lane::Small as usize] == Some(id) && peer.state.is_some() {
            peer.durable.merge(&progress.durable_changes);
            peer.is_lagging = progress.is_lagging;
            self.set_peer_state(name, progress.state);
            progress
                .durable_changes
                .iter()
                .for_each(|(origin, _)| self.update_feed_limit(origin));
        }
    }

    fn set_peer_state(&mut self, name: &Arc<str>, state: NodeState) {
        let Some(peer) = self.peers.get_mut(name) else {
            return;
        };
        let could_confirm = peer.can_confirm();
        (peer.state, peer.last_heard_time) = (Some(state), self.replica.now);
        if state != NodeState::Recovering {
            peer.remembered = VersionVector::default();
        }
        if peer.can_confirm() && !could_confirm {
            self.pushes.restart_confirmations(name);
        }
    }

    /// Lets the feed carry the batches of `origin` that are durable on two hubs, so that no leaf gets ahead of the
    /// hubs that survive a failure.
    pub(super) fn update_feed_limit(&mut self, origin: Origin) {
        let members = self
            .peers
            .values()
            .filter(|peer| peer.is_member)
            .map(|peer| peer.durable.get(origin));
        let (_, second_highest) = members.fold(
            (self.replica.storage.durable.get(origin), 0),
            |(first, second), next| (first.max(next), second.max(first.min(next))),
        );
        self.replica.feed.raise_limit(
            origin,
            second_highest.min(self.replica.storage.staged.get(origin)),
        );
    }

    /// Tells the peers whose feeds are waiting for `batches` that they are durable here: their writers, and everyone
    /// for this hub's own. The heartbeat tells the rest.
    pub(super) fn announce_durable_batches(&mut self, batches: &[(Origin, u64)]) {
        let mut origins: Vec<Origin> = batches.iter().map(|&(origin, _)| origin).collect();
        origins.sort_unstable();
        origins.dedup();
        for origin in origins {
            self.update_feed_limit(origin);
            for peer in self.peers.values_mut() {
                let is_writer = peer
                    .origins
                    .is_some_and(|origins| origins.contains(&origin));
                peer.needs_announcement |= is_writer || self.origins.contains(&origin);
            }
        }
    }

    pub(super) fn send_announcements(&mut self) {
        for peer in self.peers.values_mut() {
            if std::mem::take(&mut peer.needs_announcement)
                && let Some(id) = peer.get_connection(&self.replica, Lane::Small)
            {
                self.replica.send_progress(id);
            }
        }
    }

    /// Returns how many batches connected peers hold that this hub lacks.
    pub(super) fn count_backlog(&self) -> u64 {
        let connected = self.peers.values().filter(|peer| peer.state.is_some());
        let highest: VersionVector = connected.flat_map(|peer| peer.durable.iter()).collect();
        highest.count_batches_ahead_of(&self.replica.storage.durable)
    }
}
