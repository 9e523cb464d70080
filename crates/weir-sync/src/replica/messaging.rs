//! What a [`Replica`] does with its connections: handshakes, sending, credit and closing.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_format::limits::{MAX_FETCH_REFERENCE_COUNT, MAX_PENDING_FETCH_COUNT};
use weir_format::{Batch, Lane, Reference, VersionVector};
use weir_protocol::{DeltaFetch, EncodedMessage};
use weir_store::StoreError;

use super::batches::{EncodedBatches, read_batches};
use super::bulk_sender::PROBED_PEER_COUNT;
use super::publisher::{FEED_INTERVAL_PER_SUBSCRIPTION, Publisher};
use super::reply_charge::charge_reply;
use super::{Connection, Event, FetchPurpose, FetchRequest, Lag, Replica, Role};
use crate::job::Output;
use crate::{
    Action, Capabilities, ConnectionId, Endpoint, ErrorCode, Hello, Identity, JobClass, Message,
    NodeState, Progress, Release, SyncError, Welcome,
};

impl Replica {
    pub(crate) fn connect(&mut self, endpoint: Endpoint, lane: Lane) -> ConnectionId {
        let id = ConnectionId::Outbound(self.allocate_number());
        let name = match &endpoint {
            Endpoint::Hub(hub) => hub.name.as_str().into(),
            Endpoint::Relay => "relay".into(),
        };
        let mut connection = Connection::new(self.now, Role::Dialing);
        connection.name = name;
        connection.lane = lane;
        self.connections.insert(id, connection);
        self.push_action(Action::Connect {
            connection: id,
            endpoint,
        });
        id
    }

    pub(crate) fn send_hello(&mut self, id: ConnectionId, token: Option<String>) {
        let Some(&Connection { lane, identity, .. }) = self.connections.get(&id) else {
            return;
        };
        let mut hello = Hello::new(&self.repository, &self.name, lane, token.as_deref());
        hello.is_scoped = self.is_scoped();
        if identity != Identity::LEAF {
            hello.capabilities = hello.capabilities | Capabilities::QUIET;
        }
        self.send(id, &Message::Hello(hello));
    }

    /// Checks that `hello` opens an accepted connection to this repository. Returns the name in its certificate.
    pub(crate) fn check_hello(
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
    pub(crate) fn send_welcome(
        &mut self,
        id: ConnectionId,
        role: Role,
        name: Arc<str>,
        hello: &Hello,
    ) {
        let (state, is_lagging) = self.get_client_state();
        let mut capabilities = Capabilities::SUPPORTED;
        if self.is_busy() {
            capabilities = capabilities | Capabilities::BUSY;
        }
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        connection.role = role;
        connection.name = name;
        connection.lane = hello.lane;
        connection.is_scoped = hello.is_scoped;
        connection.capabilities = hello.capabilities;
        connection.release = hello.release;
        connection.reported_state = (state, is_lagging);
        self.send(
            id,
            &Message::Welcome(Welcome {
                capabilities,
                name: self.name.to_string(),
                state,
                is_lagging,
                release: Release::CURRENT,
            }),
        );
    }

    /// Completes the handshake of a connection that this node made. Returns false if there is none in progress.
    pub(crate) fn accept_welcome(
        &mut self,
        id: ConnectionId,
        role: Role,
        welcome: &Welcome,
    ) -> bool {
        match self.connections.get_mut(&id) {
            Some(connection) if connection.role == Role::Dialing => {
                connection.role = role;
                connection.capabilities = welcome.capabilities;
                connection.release = welcome.release;
            }
            _ => self.refuse_message(id),
        }
        if welcome.capabilities.contains(Capabilities::BUSY) {
            self.record_busy_hub(id);
        }
        self.connections.contains_key(&id)
    }

    /// Whether the connection is open, and the other side has announced `capabilities`.
    pub(crate) fn has_capabilities(&self, id: ConnectionId, capabilities: Capabilities) -> bool {
        self.connections
            .get(&id)
            .is_some_and(|connection| connection.capabilities.contains(capabilities))
    }

    /// Fails, with an error that names `feature`, unless this hub may store and forward what requires `capabilities` (I18).
    pub(crate) fn check_finalized(
        &self,
        capabilities: Capabilities,
        feature: &str,
    ) -> Result<(), SyncError> {
        match capabilities.get_required_release() {
            Release::UNANNOUNCED => Ok(()),
            release => self
                .shared
                .get_membership()
                .check_finalized(release, feature),
        }
    }

    /// Sends `message`, unless the connection has been closed or lacks the capability.
    pub(crate) fn send(&mut self, id: ConnectionId, message: &Message) {
        if !self.has_capabilities(id, message.get_required_capabilities()) {
            return;
        }
        if !self.is_hub()
            && let Some(connection) = self.connections.get_mut(&id)
        {
            connection.record_query(self.now, message);
        }
        let charge = |bytes| match self.connections[&id].role {
            Role::Client { .. } => charge_reply(&self.shared, bytes),
            _ => bytes,
        };
        match message {
            Message::Push { .. }
            | Message::Artifacts { .. }
            | Message::AttributedArtifacts { .. }
                if self.is_background_connection(id) =>
            {
                let parts = message.encode_parts().into_iter().map(charge).collect();
                self.queue_bulk_frame(id, parts);
            }
            _ => self.send_frames(id, charge(message.encode())),
        }
    }

    /// As [`Self::send`], for a message that was encoded once for several connections.
    pub(crate) fn send_encoded(&mut self, id: ConnectionId, message: &EncodedMessage) {
        if self.has_capabilities(id, message.required_capabilities) {
            self.send_frames(id, message.frame.clone());
        }
    }

    /// Sends frames whose capabilities the caller has checked, or batches, which need none.
    fn send_frames(&mut self, id: ConnectionId, frames: Bytes) {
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

    /// Returns the state and the lagging flag that a client is told.
    fn get_client_state(&self) -> (NodeState, bool) {
        (self.state, self.lag == Lag::BehindPeers)
    }

    /// Reports a change of the state or the lag on the connections whose role satisfies `predicate`. An idle quiet
    /// client is told in the first tick after its next message.
    pub(super) fn report_state(&mut self, predicate: impl Fn(&Role) -> bool) {
        for id in self.list_connections(predicate) {
            let connection = &self.connections[&id];
            if !connection.is_quiet()
                || connection.is_state_report_due(self.now, self.get_client_state())
            {
                self.send_progress(id);
            }
        }
    }

    pub(crate) fn send_progress(&mut self, id: ConnectionId) {
        let is_stalled = self.is_flush_stalled();
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        let is_lagging = match self.lag {
            Lag::None => false,
            Lag::ClusterWide => connection.role == Role::Peer,
            Lag::BehindPeers => true,
        };
        connection.reported_state = (self.state, is_lagging);
        let mut progress = Progress {
            state: self.state,
            is_lagging,
            is_stalled,
            consumed_bytes: connection.record_progress(self.now),
            ..Progress::default()
        };
        if connection.role == Role::Peer && connection.lane == Lane::Small {
            progress.durable_changes = self
                .storage
                .durable_since_start
                .get_changes_since(&connection.announced);
            connection.announced.merge(&progress.durable_changes);
        }

        self.send(id, &Message::Progress(progress));
    }

    /// Tells the other side why the connection ends, and closes it.
    pub(crate) fn refuse(&mut self, id: ConnectionId, error: SyncError) {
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
        for part in self.bulk_sender.remove_connection(id) {
            self.write_frames(id, part);
        }
        self.send(id, &Message::Refused(error.clone()));
        self.close(id, error);
    }

    /// Refuses a connection for sending a message that its role does not allow.
    pub(crate) fn refuse_message(&mut self, id: ConnectionId) {
        let message =
            "the sender's role on this connection does not allow the message that it sent";
        self.refuse(id, SyncError::new(ErrorCode::PermissionDenied, message));
    }

    pub(crate) fn close(&mut self, id: ConnectionId, reason: SyncError) {
        if self.connections.contains_key(&id) {
            self.push_action(Action::Close { connection: id });
            self.remove_connection(id, reason);
        }
    }

    pub(crate) fn remove_connection(&mut self, id: ConnectionId, reason: SyncError) {
        if let Some(connection) = self.connections.remove(&id) {
            tracing::debug!(name = ?connection.name, lane = ?connection.lane, ?reason, "a connection ended");
            connection.cancellation.cancel();
            self.mesh.remove_subscription(id);
            self.feed.remove_subscription(id);
            self.bulk_sender.remove_connection(id);
            self.events.push_back(Event::Closed(id, reason));
        }
    }

    pub(crate) fn list_connections(&self, predicate: impl Fn(&Role) -> bool) -> Vec<ConnectionId> {
        self.connections
            .iter()
            .filter(|(_, connection)| predicate(&connection.role))
            .map(|(id, _)| *id)
            .collect()
    }

    pub(crate) fn is_established(&self, id: ConnectionId) -> bool {
        self.connections
            .get(&id)
            .is_some_and(|connection| connection.role.is_established())
    }

    /// Whether the connection is established and was heard within the failover timeout.
    pub(crate) fn is_responsive(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|connection| {
            connection.role.is_established()
                && connection.get_silence(self.now) < self.tuning.failover_timeout
        })
    }

    /// Notes that the other side is alive. Returns whether the connection exists.
    pub(crate) fn record_activity(&mut self, id: ConnectionId) -> bool {
        self.connections
            .get_mut(&id)
            .map(|connection| connection.last_receive_time = self.now)
            .is_some()
    }

    /// Notes that records are arriving.
    pub(crate) fn record_data(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        connection.last_data_time = self.now;
        if connection.lane == Lane::Bulk {
            self.last_bulk_time = Some(self.now);
        }
    }

    /// Counts a request that will be answered later. Returns false, and closes the connection, if it has too many.
    pub(crate) fn begin_reply(&mut self, id: ConnectionId) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else {
            return false;
        };
        connection.pending_reply_count += 1;
        // Listings need room beside the fetches.
        if connection.pending_reply_count > 2 * MAX_PENDING_FETCH_COUNT {
            let message = format!("more than {MAX_PENDING_FETCH_COUNT} fetches are unanswered");
            self.refuse(id, SyncError::new(ErrorCode::Overloaded, message));
        }
        self.connections.contains_key(&id)
    }

    pub(crate) fn cancel_reply(&mut self, id: ConnectionId) {
        self.connections
            .entry(id)
            .and_modify(|connection| connection.pending_reply_count -= 1);
    }

    pub(crate) fn finish_reply(&mut self, id: ConnectionId, message: &Message) {
        self.cancel_reply(id);
        self.send(id, message);
    }

    /// Requests as many of `references` as fit one message. Returns whether the connection took the request.
    pub(crate) fn fetch(
        &mut self,
        id: ConnectionId,
        mut references: Vec<Reference>,
        purpose: FetchPurpose,
    ) -> bool {
        references.truncate(MAX_FETCH_REFERENCE_COUNT);
        let request = FetchRequest {
            references: references.clone(),
            purpose,
            allows_deltas: false,
        };
        self.send_fetch(id, request, |request_id| Message::Fetch {
            request_id,
            references,
        })
    }

    /// Like [`Self::fetch`], for a scoped leaf that names what it has.
    pub(crate) fn fetch_deltas(
        &mut self,
        id: ConnectionId,
        fetch: DeltaFetch,
        purpose: FetchPurpose,
    ) -> bool {
        let request = FetchRequest {
            references: fetch.list_references(),
            purpose,
            allows_deltas: true,
        };
        self.send_fetch(id, request, |request_id| Message::FetchDeltas {
            request_id,
            fetch,
        })
    }

    fn send_fetch(
        &mut self,
        id: ConnectionId,
        request: FetchRequest,
        build_message: impl FnOnce(u64) -> Message,
    ) -> bool {
        let request_id = self.allocate_number();
        let Some(connection) = self.connections.get_mut(&id) else {
            return false;
        };
        if connection.fetches.len() >= MAX_PENDING_FETCH_COUNT {
            return false;
        }
        let reference_count = request.references.len();
        tracing::trace!(from = ?connection.name, reference_count, "fetching artifacts");
        self.counters.requested_reference_count += reference_count as u64;
        connection.fetches.insert(request_id, request);
        self.send(id, &build_message(request_id));
        true
    }

    /// Counts `byte_count` bytes of batches as consumed, and returns the credit once it is worth a message.
    pub(crate) fn consume_bytes(&mut self, id: ConnectionId, byte_count: usize) {
        if let Some(connection) = self.connections.get_mut(&id)
            && connection.consume_bytes(self.now, byte_count, &self.tuning)
        {
            self.send_progress(id);
        }
    }

    pub(crate) fn subscribe_to_feed(&mut self, id: ConnectionId, vector: &VersionVector) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.is_following = true;
            self.feed.add_lane(id, connection.lane, vector);
        }
    }

    pub(crate) fn unsubscribe_from_feed(&mut self, id: ConnectionId) {
        self.connections
            .entry(id)
            .and_modify(|connection| connection.is_following = false);
        self.feed.remove_subscription(id);
    }

    pub(crate) fn get_publisher(&mut self, id: ConnectionId) -> &mut Publisher {
        match self.connections.get(&id) {
            Some(connection) if connection.role == Role::Peer => &mut self.mesh,
            _ => &mut self.feed,
        }
    }

    pub(crate) fn return_credit(&mut self, id: ConnectionId, consumed_bytes: u64) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        if consumed_bytes > connection.returned_bytes {
            connection.returned_bytes = consumed_bytes.min(connection.sent_bytes);
            self.get_publisher(id).wake_subscription(id);
        }
    }

    /// Sends every subscriber what it lacks and has credit for.
    pub(super) fn publish_batches(&mut self) {
        let (peer_ids, _) = self.mesh.take_due(self.now, Duration::ZERO);
        let (client_ids, wake_time) = self.feed.take_due(self.now, FEED_INTERVAL_PER_SUBSCRIPTION);
        self.wake_at(wake_time);
        let mut encoded = EncodedBatches::default();
        for id in peer_ids.into_iter().chain(client_ids) {
            self.serve_subscription(id, &mut encoded);
        }
    }

    fn serve_subscription(&mut self, id: ConnectionId, encoded: &mut EncodedBatches) {
        let Some(connection) = self.connections.get(&id) else {
            return;
        };
        let publisher = if connection.role == Role::Peer {
            &mut self.mesh
        } else {
            &mut self.feed
        };
        let credit = connection.get_credit(connection.get_window_bytes(&self.tuning));
        let (batches, is_cache_miss) =
            publisher.take_cached(id, self.now, &self.cache, credit, &mut self.random);
        if is_cache_miss && let Some(read) = publisher.begin_read(id, connection, &self.tuning) {
            self.spawn_requested_job(JobClass::Transfer, id, move |store| {
                let (batches, error) = read_batches(store, &read.ranges, read.budget_bytes);
                Output::BatchesRead {
                    connection: id,
                    batches,
                    error,
                }
            });
        }
        self.send_batches(id, &batches, encoded);
    }

    pub(crate) fn finish_read(
        &mut self,
        id: ConnectionId,
        mut batches: Vec<Batch>,
        error: Option<StoreError>,
    ) {
        let is_feed = self.get_publisher(id).finish_read(id, &mut batches);
        self.send_batches(id, &batches, &mut EncodedBatches::default());
        match error {
            // A peer changes its source by itself, but a client does not know that a batch is being withheld.
            Some(error @ StoreError::UnreadableBatch { .. }) if is_feed => {
                self.refuse(id, error.into())
            }
            Some(error) => self.stop_if_failed(&error),
            None => {}
        }
    }

    pub(crate) fn send_batches(
        &mut self,
        id: ConnectionId,
        batches: &[Batch],
        encoded: &mut EncodedBatches,
    ) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        self.counters.sent_batch_count += batches.len() as u64;
        for batch in batches {
            connection.sent_bytes += batch.body.len() as u64;
            if connection.role == Role::Peer {
                self.mesh.sent.advance(batch.origin, batch.sequence);
            }
        }
        if self.is_background_connection(id) {
            for batch in batches.chunks(1) {
                self.queue_bulk_frame(id, encoded.encode(batch).to_vec());
            }
        } else if !batches.is_empty() {
            for part in encoded.encode(batches) {
                self.send_frames(id, part.clone());
            }
        }
    }

    /// Whether records for `id` go through the bulk sender. A relay's clients share no link with it.
    fn is_background_connection(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|connection| {
            connection.lane == Lane::Bulk && (self.is_hub() || connection.role == Role::Upstream)
        })
    }

    fn queue_bulk_frame(&mut self, id: ConnectionId, parts: Vec<Bytes>) {
        let Some(connection) = self.connections.get(&id) else {
            return;
        };
        let is_client = matches!(connection.role, Role::Client { .. });
        if let Err(error) = self.bulk_sender.queue_frame(id, is_client, parts.into()) {
            self.close(id, error);
        }
    }

    pub(super) fn send_bulk_data(&mut self) {
        if self.bulk_sender.is_empty() {
            return;
        }
        if let Some(probe) = self.bulk_sender.begin_probe(self.now) {
            for id in self.bulk_sender.probe_connections.clone() {
                self.send(id, &probe);
            }
        }
        let (slices, next_time) = self
            .bulk_sender
            .take_due_slices(self.now, self.tuning.min_bulk_rate);
        for (id, slice) in slices {
            self.write_frames(id, slice);
        }
        // Also when the queues are empty: a leaf's outbox refills them in the next poll.
        self.wake_at(next_time);
    }

    /// Sends the heartbeats that are due, closes the connections that timed out, and chooses the peers to probe.
    pub(super) fn tick_connections(&mut self) {
        let (mut idle_ids, mut silent_ids, mut expired) = (Vec::new(), Vec::new(), Vec::new());
        let state = self.get_client_state();
        for (&id, connection) in &mut self.connections {
            if let Some(timeout) = connection.find_expired_timeout(self.now, &self.tuning) {
                expired.push((id, timeout));
            } else if connection.is_heartbeat_due(self.now, &self.tuning)
                || (connection.is_quiet() && connection.is_state_report_due(self.now, state))
            {
                idle_ids.push(id);
            }
            if connection.is_ping_due(self.now, &self.tuning) {
                connection.last_ping_time = self.now;
                silent_ids.push(id);
            }
        }
        for id in silent_ids {
            let payload = self.now.as_micros() as u64;
            self.send(id, &Message::Ping { payload });
        }
        for id in idle_ids {
            // Batches that are being held for a subscriber serve as its heartbeat.
            if !self.feed.release_batches(id) {
                self.send_progress(id);
            }
        }
        for (id, timeout) in expired {
            let message = format!("no message arrived for {timeout:?}");
            self.close(id, SyncError::new(ErrorCode::Unavailable, message));
        }
        if self.is_hub() {
            let mut peers = self.list_connections(|role| *role == Role::Peer);
            peers.retain(|id| self.connections[id].lane == Lane::Small && self.is_responsive(*id));
            peers.truncate(PROBED_PEER_COUNT);
            self.bulk_sender.probe_connections = peers;
        }
    }
}
