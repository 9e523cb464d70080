//! Connections: their roles, heartbeats and timeouts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_format::{Id, Lane, VersionVector};

use super::digest::DigestHistory;
use super::{Event, FetchRequest, Lag, Replica};
use crate::{
    Access, Action, Capabilities, ConnectionId, Endpoint, ErrorCode, Hello, Message, Progress,
    SyncError, Time, Welcome,
};

/// The consumed bytes at which credit is returned. It is below the smallest window that a sender uses.
pub(super) const MAX_UNREPORTED_BYTES: u64 = 128 << 10;

/// What the other side of a connection is, which decides the messages that it may send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// Waiting for the other side's hello.
    Accepted { certified_hub: Option<String> },
    /// Waiting for the other side's welcome.
    Dialing,
    /// A hub, as seen by a hub.
    Peer,
    /// A leaf or another client. A relay's clients have no token.
    Client {
        access: Access,
        token_hash: Option<Id>,
    },
    /// A hub or a relay, as seen by a leaf.
    Upstream,
}

impl Role {
    pub fn is_established(&self) -> bool {
        !matches!(self, Self::Accepted { .. } | Self::Dialing)
    }
}

#[derive(Debug)]
pub(crate) struct Connection {
    pub role: Role,
    /// The other side's name. A client's is `TOKEN/LABEL`.
    pub name: Arc<str>,
    pub lane: Lane,
    /// Whether the client follows the feed or the timeline, and so needs frequent heartbeats.
    pub is_following: bool,
    /// Whether the other side is a scoped leaf.
    pub is_scoped: bool,
    pub capabilities: Capabilities,
    pub last_receive_time: Time,
    /// When records last arrived, or received batches were last consumed.
    pub last_data_time: Time,
    /// The durable vector that the peer has been told.
    pub announced: VersionVector,
    last_send_time: Time,
    last_progress_time: Time,
    /// The bytes of received batches that are durable or were discarded.
    consumed_bytes: u64,
    reported_consumed_bytes: u64,
    /// The bytes of batches that were sent, and how many of those the other side has consumed.
    pub(super) sent_bytes: u64,
    pub(super) returned_bytes: u64,
    /// This node's unanswered fetches.
    pub(super) fetches: BTreeMap<u64, FetchRequest>,
    /// The other side's requests that jobs are answering.
    pub(super) pending_reply_count: usize,
    pub(super) digest_history: DigestHistory,
}

impl Connection {
    pub(super) fn new(now: Time, role: Role) -> Self {
        Self {
            role,
            name: Arc::default(),
            lane: Lane::Small,
            is_following: false,
            is_scoped: false,
            capabilities: Capabilities::NONE,
            last_receive_time: now,
            last_data_time: now,
            announced: VersionVector::default(),
            last_send_time: now,
            last_progress_time: now,
            consumed_bytes: 0,
            reported_consumed_bytes: 0,
            sent_bytes: 0,
            returned_bytes: 0,
            fetches: BTreeMap::new(),
            pending_reply_count: 0,
            digest_history: DigestHistory::default(),
        }
    }

    /// Whether this is a client's first connection: each client has one in the small lane.
    pub fn is_small_client(&self) -> bool {
        self.lane == Lane::Small && matches!(self.role, Role::Client { .. })
    }
}

impl Replica {
    pub fn connect(&mut self, endpoint: Endpoint, lane: Lane) -> ConnectionId {
        let id = ConnectionId::Outbound(self.allocate_number());
        let name = match &endpoint {
            Endpoint::Hub(hub) => hub.name.as_str().into(),
            Endpoint::Relay => "relay".into(),
        };
        self.connections.insert(
            id,
            Connection {
                name,
                lane,
                ..Connection::new(self.now, Role::Dialing)
            },
        );
        self.push_action(Action::Connect {
            connection: id,
            endpoint,
        });
        id
    }

    pub fn send_hello(&mut self, id: ConnectionId, token: Option<String>) {
        let Some(lane) = self.connections.get(&id).map(|connection| connection.lane) else {
            return;
        };
        let hello = Hello {
            is_scoped: self.is_scoped,
            ..Hello::new(&self.repository, &self.name, lane, token.as_deref())
        };
        self.send(id, &Message::Hello(hello));
    }

    /// Checks that `hello` opens an accepted connection to this repository. Returns the name in its certificate.
    pub fn check_hello(
        &self,
        id: ConnectionId,
        hello: &Hello,
    ) -> Result<Option<String>, SyncError> {
        let Some(Role::Accepted { certified_hub }) =
            self.connections.get(&id).map(|connection| &connection.role)
        else {
            return Err(SyncError::new(
                ErrorCode::InvalidInput,
                "a hello is only valid as the first message",
            ));
        };
        if hello.repository != self.repository {
            let message = format!(
                "{} serves another repository than {:?}",
                self.name, hello.repository
            );
            return Err(SyncError::new(ErrorCode::WrongRepository, message));
        }
        Ok(certified_hub.clone())
    }

    /// Completes the handshake of an accepted connection.
    pub fn send_welcome(&mut self, id: ConnectionId, role: Role, name: Arc<str>, hello: &Hello) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        connection.role = role;
        connection.name = name;
        connection.lane = hello.lane;
        connection.is_scoped = hello.is_scoped;
        connection.capabilities = hello.capabilities;
        self.send(
            id,
            &Message::Welcome(Welcome {
                capabilities: Capabilities::SUPPORTED,
                name: self.name.to_string(),
                state: self.state,
                is_lagging: self.lag == Lag::BehindPeers,
            }),
        );
    }

    /// Completes the handshake of a connection that this node made. Returns false if there is none in progress.
    pub fn accept_welcome(&mut self, id: ConnectionId, role: Role, welcome: &Welcome) -> bool {
        match self.connections.get_mut(&id) {
            Some(connection) if connection.role == Role::Dialing => {
                connection.role = role;
                connection.capabilities = welcome.capabilities;
            }
            _ => self.refuse_message(id),
        }
        self.connections.contains_key(&id)
    }

    /// Whether the connection is open, and the other side understands `message`.
    pub fn can_send(&self, id: ConnectionId, message: &Message) -> bool {
        self.connections.get(&id).is_some_and(|connection| {
            connection
                .capabilities
                .contains(message.get_required_capabilities())
        })
    }

    /// Sends `message`, unless the connection has been closed or lacks the capability.
    pub fn send(&mut self, id: ConnectionId, message: &Message) {
        if !self.can_send(id, message) {
            return;
        }
        match message {
            Message::Push { .. } | Message::Artifacts { .. }
                if self.is_background_connection(id) =>
            {
                self.queue_bulk_frame(id, [message.encode()].into());
            }
            _ => self.send_frames(id, message.encode()),
        }
    }

    /// Sends encoded messages.
    pub fn send_frames(&mut self, id: ConnectionId, frames: Bytes) {
        match self.bulk_sender.get_partial_frame(id) {
            Some(parts) => parts.push_back(frames),
            None => self.write_frames(id, frames),
        }
    }

    pub(super) fn write_frames(&mut self, id: ConnectionId, frames: Bytes) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        connection.last_send_time = self.now;
        self.counters.sent_bytes += frames.len() as u64;
        self.push_action(Action::Send {
            connection: id,
            frames,
        });
    }

    pub fn send_progress(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        let mut progress = Progress {
            state: self.state,
            consumed_bytes: connection.consumed_bytes,
            ..Progress::default()
        };
        progress.is_lagging = if connection.role == Role::Peer {
            self.lag != Lag::None
        } else {
            self.lag == Lag::BehindPeers
        };
        if connection.role == Role::Peer && connection.lane == Lane::Small {
            progress.durable_changes = self
                .storage
                .durable_since_start
                .get_changes_since(&connection.announced);
            connection.announced.merge(&progress.durable_changes);
        }
        connection.reported_consumed_bytes = connection.consumed_bytes;
        connection.last_progress_time = self.now;
        self.send(id, &Message::Progress(progress));
    }

    /// Counts `byte_count` bytes of batches as consumed, and returns the credit once it is worth a message.
    pub(super) fn consume_bytes(&mut self, id: ConnectionId, byte_count: usize) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        connection.consumed_bytes += byte_count as u64;
        connection.last_data_time = self.now;
        let window_bytes = self.tuning.window_bytes[connection.lane as usize] as u64;
        if connection.consumed_bytes - connection.reported_consumed_bytes
            >= (window_bytes / 4).min(MAX_UNREPORTED_BYTES)
        {
            self.send_progress(id);
        }
    }

    /// Tells the other side why the connection ends, and closes it.
    pub fn refuse(&mut self, id: ConnectionId, error: SyncError) {
        let Some(connection) = self.connections.get(&id) else {
            return;
        };
        if !error.code.is_retryable() && connection.role.is_established() {
            self.log_warning(format!(
                "closing the connection of {:?}: {error}",
                connection.name
            ));
        }
        self.counters.refused_connection_count += 1;
        self.bulk_sender
            .remove_connection(id)
            .into_iter()
            .for_each(|part| self.write_frames(id, part));
        self.send(id, &Message::Refused(error.clone()));
        self.close(id, error);
    }

    /// Refuses a connection for sending a message that its role does not allow.
    pub fn refuse_message(&mut self, id: ConnectionId) {
        let message =
            "the sender's role on this connection does not allow the message that it sent";
        self.refuse(id, SyncError::new(ErrorCode::PermissionDenied, message));
    }

    pub fn close(&mut self, id: ConnectionId, reason: SyncError) {
        if self.connections.contains_key(&id) {
            self.push_action(Action::Close { connection: id });
            self.remove_connection(id, reason);
        }
    }

    pub(super) fn remove_connection(&mut self, id: ConnectionId, reason: SyncError) {
        if self.connections.remove(&id).is_some() {
            self.mesh.remove_subscription(id);
            self.feed.remove_subscription(id);
            self.bulk_sender.remove_connection(id);
            self.events.push_back(Event::Closed(id, reason));
        }
    }

    pub fn list_connections(&self, predicate: impl Fn(&Role) -> bool) -> Vec<ConnectionId> {
        self.connections
            .iter()
            .filter(|(_, connection)| predicate(&connection.role))
            .map(|(id, _)| *id)
            .collect()
    }

    pub fn is_established(&self, id: ConnectionId) -> bool {
        self.connections
            .get(&id)
            .is_some_and(|connection| connection.role.is_established())
    }

    /// Whether the connection is established and was heard within the failover timeout.
    pub fn is_responsive(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|connection| {
            connection.role.is_established()
                && self.get_age(connection.last_receive_time) < self.tuning.failover_timeout
        })
    }

    /// Notes that the other side is alive. Returns whether the connection exists.
    pub fn record_activity(&mut self, id: ConnectionId) -> bool {
        self.connections
            .get_mut(&id)
            .map(|connection| connection.last_receive_time = self.now)
            .is_some()
    }

    /// Notes that records are arriving.
    pub(super) fn record_data(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        connection.last_data_time = self.now;
        if connection.lane == Lane::Bulk {
            self.last_bulk_time = Some(self.now);
        }
    }

    /// Sends the heartbeats that are due, and closes the connections that timed out.
    pub(super) fn tick_connections(&mut self) {
        let (mut idle_ids, mut expired) = (Vec::new(), Vec::new());
        for (&id, connection) in &self.connections {
            let timeout = match connection.role {
                Role::Client { .. } => self.tuning.client_timeout,
                _ => self.tuning.connection_timeout,
            };
            if self.get_age(connection.last_receive_time) >= timeout {
                expired.push((id, timeout));
            } else if self.is_heartbeat_due(connection) {
                idle_ids.push(id);
            }
        }
        // Batches that are being held for a subscriber serve as its heartbeat.
        idle_ids.retain(|&id| !self.feed.release_batches(id));
        idle_ids.into_iter().for_each(|id| self.send_progress(id));
        for (id, timeout) in expired {
            self.close(
                id,
                SyncError::new(
                    ErrorCode::Unavailable,
                    format!("no message arrived for {timeout:?}"),
                ),
            );
        }
    }

    fn is_heartbeat_due(&self, connection: &Connection) -> bool {
        // Ticks are half a heartbeat interval apart, so three quarters of it selects every second tick.
        let short_interval = self.tuning.heartbeat_interval * 3 / 4;
        let is_small = connection.lane == Lane::Small;
        let (last_time, interval): (Time, Duration) = match connection.role {
            Role::Accepted { .. } | Role::Dialing => return false,
            Role::Peer if is_small => (connection.last_progress_time, short_interval),
            Role::Client { .. } if is_small && connection.is_following => {
                (connection.last_send_time, short_interval)
            }
            Role::Peer => (
                connection.last_progress_time,
                self.tuning.connection_timeout / 5,
            ),
            Role::Client { .. } => (
                connection.last_send_time,
                self.tuning.connection_timeout / 5,
            ),
            Role::Upstream => (
                connection.last_progress_time,
                self.tuning.client_timeout / 6,
            ),
        };
        self.get_age(last_time) >= interval
    }
}
