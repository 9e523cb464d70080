//! Relays: taking the feed from another leaf on this machine, and serving it to others.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use weir_format::Lane;

use crate::replica::{Replica, Role};
use crate::{Access, ConnectionId, Endpoint, ErrorCode, Hello, NodeState, SyncError, Time};

/// The delay between two attempts to connect to the relay.
const RECONNECT_DELAY: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(2);
/// The delay before a leaf returns to a relay that stalled, whose heartbeats say nothing of that.
const STALL_RECONNECT_DELAY: Duration = Duration::from_secs(30);

/// Returns what a leaf sends to its relay in place of `token`. It proves that both have the same token,
/// and no hub accepts it.
pub(super) fn derive_relay_key(token: &str) -> String {
    blake3::Hash::from(blake3::derive_key("weir relay key", token.as_bytes())).to_string()
}

/// A leaf's connections to its relay.
pub(super) struct RelayLink {
    state: RelayState,
    /// Why the last connections closed. Until the first attempt ends, the leaf does not take the feed from its hub.
    last_error: Option<SyncError>,
}

#[derive(Clone, Copy)]
enum RelayState {
    Disabled,
    Disconnected {
        next_dial_time: Time,
    },
    /// The relay has not reported a live feed on these connections.
    Connecting {
        connections: [ConnectionId; 2],
        start_time: Time,
    },
    /// The leaf takes the feed from the relay, which has had none since `outage_time`.
    Ready {
        connections: [ConnectionId; 2],
        outage_time: Option<Time>,
    },
}

impl RelayLink {
    pub(super) fn new(is_enabled: bool) -> Self {
        let state = if is_enabled {
            RelayState::Disconnected {
                next_dial_time: Time::ZERO,
            }
        } else {
            RelayState::Disabled
        };
        Self {
            state,
            last_error: None,
        }
    }

    pub(super) fn is_enabled(&self) -> bool {
        !matches!(self.state, RelayState::Disabled)
    }

    fn get_connections(&self) -> Option<[ConnectionId; 2]> {
        match self.state {
            RelayState::Connecting { connections, .. } | RelayState::Ready { connections, .. } => {
                Some(connections)
            }
            RelayState::Disabled | RelayState::Disconnected { .. } => None,
        }
    }

    pub(super) fn has_connection(&self, id: ConnectionId) -> bool {
        self.get_connections()
            .is_some_and(|connections| connections.contains(&id))
    }

    pub(super) fn describe_problem(&self) -> Option<String> {
        let error = self.last_error.as_ref()?;
        if error.code.is_retryable() || matches!(self.state, RelayState::Ready { .. }) {
            return None;
        }
        Some(format!("the feed comes from a hub, because {error}"))
    }

    /// Returns the connections on which to take the feed, or `None` if it should come from the hub.
    pub(super) fn get_feed_connections(&self) -> Option<[Option<ConnectionId>; 2]> {
        match self.state {
            RelayState::Ready { connections, .. } => Some(connections.map(Some)),
            RelayState::Disconnected { .. } | RelayState::Connecting { .. }
                if self.last_error.is_none() =>
            {
                Some([None; 2])
            }
            _ => None,
        }
    }

    pub(super) fn set_state(&mut self, id: ConnectionId, state: NodeState, now: Time) {
        let Some(connections @ [small, _]) = self.get_connections() else {
            return;
        };
        if id != small {
            return;
        }
        if state == NodeState::Serving {
            self.state = RelayState::Ready {
                connections,
                outage_time: None,
            };
        } else if let RelayState::Ready { outage_time, .. } = &mut self.state {
            outage_time.get_or_insert(now);
        }
    }

    /// Connects to the relay, or leaves one that has no live feed.
    pub(super) fn update(&mut self, replica: &mut Replica, feed_connection: Option<ConnectionId>) {
        let (id, outage_time) = match self.state {
            RelayState::Disconnected { next_dial_time } if replica.now >= next_dial_time => {
                let connections =
                    [Lane::Small, Lane::Bulk].map(|lane| replica.connect(Endpoint::Relay, lane));
                self.state = RelayState::Connecting {
                    connections,
                    start_time: replica.now,
                };
                return;
            }
            RelayState::Disabled | RelayState::Disconnected { .. } => return,
            RelayState::Connecting {
                connections: [small, _],
                start_time,
            } => (small, Some(start_time)),
            RelayState::Ready {
                connections: [small, _],
                outage_time,
            } => (small, outage_time),
        };
        // A relay that has lost its hub normally finds another within the failover timeout.
        let has_outage = outage_time
            .is_some_and(|time| replica.get_age(time) >= replica.tuning.failover_timeout);
        if has_outage || (feed_connection == Some(id) && !replica.is_responsive(id)) {
            let reason = SyncError::new(ErrorCode::Unavailable, "the relay has no live feed");
            self.handle_closed(replica, id, &reason);
        }
    }

    /// Leaves the relay for a while, if `feed_connection` is to it.
    pub(super) fn handle_stall(&mut self, replica: &mut Replica, feed_connection: ConnectionId) {
        if self.has_connection(feed_connection) {
            let reason = SyncError::new(ErrorCode::Unavailable, "the relay's feed has stalled");
            self.handle_closed(replica, feed_connection, &reason);
            let next_dial_time = replica.now + STALL_RECONNECT_DELAY;
            self.state = RelayState::Disconnected { next_dial_time };
        }
    }

    pub(super) fn handle_closed(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        reason: &SyncError,
    ) {
        if !self.has_connection(id) {
            return;
        }
        for id in self.get_connections().into_iter().flatten() {
            replica.close(id, reason.clone());
        }
        if matches!(self.state, RelayState::Ready { .. }) {
            replica.log_info("lost the relay: taking the feed from the hub".to_owned());
            replica.counters.failover_count += 1;
        }
        let next_dial_time = replica.now + replica.random.random_range(RECONNECT_DELAY);
        self.state = RelayState::Disconnected { next_dial_time };
        self.last_error = Some(reason.clone());
    }

    /// Admits a leaf on this machine. It must have this leaf's `token`, so that revoking its token
    /// also ends this leaf's feed.
    pub(super) fn accept_client(
        &self,
        replica: &mut Replica,
        id: ConnectionId,
        hello: Hello,
        token: &str,
    ) -> Result<(), SyncError> {
        replica.check_hello(id, &hello)?;
        // Without this rule, relays could feed each other in a cycle that never reaches a hub.
        if !matches!(self.state, RelayState::Disabled) || replica.is_scoped() {
            return Err(SyncError::new(
                ErrorCode::Unavailable,
                "a leaf that is scoped or uses a relay cannot be one",
            ));
        }
        // Hashes compare in constant time.
        let expected_hash = blake3::hash(derive_relay_key(token).as_bytes());
        if hello.token.as_ref().map(|key| blake3::hash(key.as_bytes())) != Some(expected_hash) {
            return Err(SyncError::new(
                ErrorCode::Unauthenticated,
                "a relay serves only leaves that have its own token",
            ));
        }
        let role = Role::Client {
            access: Access::Read,
            token: None,
        };
        replica.send_welcome(id, role, hello.name.as_str().into(), &hello);
        Ok(())
    }
}
