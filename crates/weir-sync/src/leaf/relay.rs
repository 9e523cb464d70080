//! Relays: taking the feed from another leaf on this machine, and serving it to others.

use rand::Rng;
use weir_format::Lane;

use super::Leaf;
use crate::replica::Role;
use crate::{Access, ConnectionId, Endpoint, ErrorCode, Hello, NodeState, SyncError, Time};

/// Returns what a leaf sends to its relay in place of `token`. It proves that both have the same token,
/// and no hub accepts it.
pub(super) fn derive_relay_key(token: &str) -> String {
    blake3::Hash::from(blake3::derive_key("weir relay key", token.as_bytes())).to_string()
}

/// A leaf's connections to its relay.
pub(super) struct RelayLink {
    is_enabled: bool,
    connections: Option<[ConnectionId; 2]>,
    /// Whether the relay has reported a live feed on these connections.
    is_ready: bool,
    /// Since when the relay has had no live feed.
    outage_time: Option<Time>,
    next_dial_time: Time,
    /// Until the first attempt ends, the leaf does not take the feed from its hub.
    has_failed: bool,
    /// Why the relay permanently refused the last connection.
    refusal: Option<String>,
}

impl RelayLink {
    pub fn new(is_enabled: bool) -> Self {
        Self {
            is_enabled,
            connections: None,
            is_ready: false,
            outage_time: None,
            next_dial_time: Time::ZERO,
            has_failed: false,
            refusal: None,
        }
    }

    pub fn has_connection(&self, id: ConnectionId) -> bool {
        self.connections
            .is_some_and(|connections| connections.contains(&id))
    }

    pub fn record_refusal(&mut self, id: ConnectionId, reason: &SyncError) {
        if self.has_connection(id) && !reason.code.is_retryable() {
            self.refusal = Some(reason.to_string());
        }
    }

    pub fn describe_problem(&self) -> Option<String> {
        if self.is_ready {
            return None;
        }
        self.refusal
            .as_ref()
            .map(|reason| format!("the feed comes from a hub, because {reason}"))
    }

    /// Returns the connections on which to take the feed, or `None` if it should come from the hub.
    pub fn get_feed_connections(&self) -> Option<[Option<ConnectionId>; 2]> {
        match self.connections {
            Some(connections) if self.is_ready => Some(connections.map(Some)),
            _ => (self.is_enabled && !self.has_failed).then_some([None; 2]),
        }
    }

    pub fn set_state(&mut self, id: ConnectionId, state: NodeState, now: Time) {
        if self
            .connections
            .is_some_and(|connections| connections[0] == id)
        {
            self.is_ready |= state == NodeState::Serving;
            self.outage_time =
                (state != NodeState::Serving).then(|| self.outage_time.unwrap_or(now));
        }
    }
}

impl Leaf {
    pub(super) fn update_relay_link(&mut self) {
        let now = self.replica.now;
        match self.relay.connections {
            None if self.relay.is_enabled && now >= self.relay.next_dial_time => {
                self.relay.connections = Some(
                    [Lane::Small, Lane::Bulk]
                        .map(|lane| self.replica.connect(Endpoint::Relay, lane)),
                );
                self.relay.outage_time = Some(now);
            }
            None => {}
            Some([id, _]) => {
                // A relay that has lost its hub normally finds another within the failover timeout.
                let timeout = self.replica.tuning.failover_timeout;
                let has_outage = self
                    .relay
                    .outage_time
                    .is_some_and(|time| now - time >= timeout);
                if has_outage
                    || (self.feed_connections[0] == Some(id) && !self.replica.is_responsive(id))
                {
                    self.replica.close(
                        id,
                        SyncError::new(ErrorCode::Unavailable, "the relay has no live feed"),
                    );
                    self.handle_relay_closed(id);
                }
            }
        }
    }

    pub(super) fn handle_relay_closed(&mut self, id: ConnectionId) {
        let Some(connections) = self
            .relay
            .connections
            .take_if(|connections| connections.contains(&id))
        else {
            return;
        };
        for id in connections {
            self.replica.close(
                id,
                SyncError::new(
                    ErrorCode::Unavailable,
                    "the relay's other connection closed",
                ),
            );
        }
        if std::mem::take(&mut self.relay.is_ready) {
            self.replica
                .log_info("lost the relay: taking the feed from the hub".to_owned());
            self.replica.counters.failover_count += 1;
        }
        let delay = self
            .replica
            .tuning
            .connection_timeout
            .mul_f64(self.replica.random.random_range(0.2..0.4));
        (self.relay.has_failed, self.relay.next_dial_time) = (true, self.replica.now + delay);
    }

    /// Admits a leaf on this machine. It must have this leaf's token, so that revoking its
    /// token also ends this leaf's feed.
    pub(super) fn accept_relay_client(
        &mut self,
        id: ConnectionId,
        hello: Hello,
    ) -> Result<(), SyncError> {
        self.replica.check_hello(id, &hello)?;
        // Without this rule, relays could feed each other in a cycle that never reaches a hub.
        if self.relay.is_enabled || self.scope.is_some() {
            return Err(SyncError::new(
                ErrorCode::Unavailable,
                "a leaf that is scoped or uses a relay cannot be one",
            ));
        }
        // Hashes compare in constant time.
        let expected_hash = blake3::hash(derive_relay_key(&self.token).as_bytes());
        if hello.token.as_ref().map(|key| blake3::hash(key.as_bytes())) != Some(expected_hash) {
            return Err(SyncError::new(
                ErrorCode::Unauthenticated,
                "a relay serves only leaves that have its own token",
            ));
        }
        let role = Role::Client {
            access: Access::Read,
            token_hash: None,
        };
        self.replica
            .send_welcome(id, role, hello.name.as_str().into(), &hello);
        Ok(())
    }
}
