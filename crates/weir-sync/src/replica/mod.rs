//! Everything that hubs and leaves do alike: connections, the log, streams, fetches by id and healing.
//!
//! A [`Replica`] handles the inputs that it can, and queues the rest as [`Event`]s for the hub or leaf that owns it.

pub(crate) mod absence;
mod batch_hashes;
mod batch_repair;
mod bulk_rate;
mod bulk_sender;
mod connection;
mod digest;
mod fetcher;
#[cfg(test)]
pub(crate) mod fixture;
mod missing_artifacts;
mod publisher;
mod receiver;
mod storage;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::{Batch, Id, Lane, Origin, PerLane};
use weir_store::{Published, Store, StoreError, StoreWriter, VerifiedRecords};

pub(crate) use self::bulk_sender::BulkSender;
pub(crate) use self::connection::{Connection, Role};
pub(crate) use self::fetcher::{FetchPurpose, FetchReply, FetchRequest};
pub(crate) use self::missing_artifacts::{AbsentReferences, FetchTarget};
pub(crate) use self::receiver::{find_absent_bases, has_base};
use crate::inbound::{Content, PreparedPush, WirePush};
use crate::job::Output;
use crate::{
    Action, ConnectionId, Counters, ErrorCode, Input, Job, LogLevel, Message, NodeState, Request,
    Response, SharedState, Status, SyncError, Time, Tuning,
};

/// What a [`Replica`] leaves to its owner.
#[derive(Debug)]
pub(crate) enum Event {
    Connected(ConnectionId),
    Message(ConnectionId, Message),
    Push(ConnectionId, WirePush, Result<PreparedPush, StoreError>),
    /// The connection has been removed, for the given reason.
    Closed(ConnectionId, SyncError),
    Published(Published),
    Fetched(FetchReply),
    JobFinished(Output),
    Request(u64, Request),
    RequestCancelled(u64),
}

/// Whether a hub gets most of its peers' batches late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lag {
    None,
    /// So does every peer. Only they are told, since moving leaves would add to the load.
    ClusterWide,
    /// A peer is doing better, so the clients are told too.
    BehindPeers,
}

/// Returns `base` doubled `exponent` times, and at most `limit`.
pub(crate) fn compute_backoff(base: Duration, exponent: u32, limit: Duration) -> Duration {
    base.saturating_mul(1 << exponent.min(20)).min(limit)
}

/// The state that hubs and leaves have in common.
pub(crate) struct Replica {
    pub name: Arc<str>,
    pub repository: String,
    pub tuning: Tuning,
    pub now: Time,
    pub unix_time: u64,
    pub random: ChaCha8Rng,
    pub store: Store,
    pub shared: SharedState,
    pub counters: Counters,
    pub connections: BTreeMap<ConnectionId, Connection>,
    pub events: VecDeque<Event>,
    /// The streams that a hub writes, indexed by lane. A leaf has none.
    pub origins: Option<[Origin; 2]>,
    /// Whether this is a scoped leaf, whose owner admits everything that is fetched.
    pub is_scoped: bool,
    lag: Lag,
    pub storage: storage::Storage,
    /// Sends staged batches to peers.
    pub mesh: publisher::Publisher,
    /// Sends batches that are durable on two hubs to clients.
    pub feed: publisher::Publisher,
    pub bulk_sender: BulkSender,
    pub missing_artifacts: missing_artifacts::MissingArtifactFetcher,
    pub batch_repair: batch_repair::BatchRepair,
    pub batch_hashes: batch_hashes::BatchHashes,
    receiver: receiver::Receiver,
    cache: publisher::BatchCache,
    digests: digest::DigestChecker,
    actions: Vec<Action>,
    state: NodeState,
    state_time: Time,
    /// The source of connection numbers and fetch ids.
    last_number: u64,
    next_tick_time: Time,
    /// When the owner or a part of the replica asked for the next poll.
    wake_time: Time,
    /// The last time at which bulk data arrived. What is missing then is probably in flight.
    last_bulk_time: Option<Time>,
    visibility_waiters: BTreeMap<Id, Vec<u64>>,
}

impl Replica {
    pub fn new(
        now: Time,
        name: &str,
        repository: String,
        seed: u64,
        tuning: Tuning,
        writer: StoreWriter,
    ) -> Self {
        Self {
            name: name.into(),
            repository,
            now,
            unix_time: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            store: writer.store().clone(),
            shared: SharedState::default(),
            counters: Counters::default(),
            connections: BTreeMap::new(),
            events: VecDeque::new(),
            origins: None,
            is_scoped: false,
            lag: Lag::None,
            mesh: publisher::Publisher::new(writer.get_staged_vector()),
            feed: publisher::Publisher::default(),
            storage: storage::Storage::new(writer, now + tuning.scrub_interval),
            bulk_sender: BulkSender::for_hub(now, &tuning),
            missing_artifacts: missing_artifacts::MissingArtifactFetcher::default(),
            batch_repair: batch_repair::BatchRepair::default(),
            batch_hashes: batch_hashes::BatchHashes::default(),
            receiver: receiver::Receiver::default(),
            cache: publisher::BatchCache::default(),
            digests: digest::DigestChecker::default(),
            tuning,
            actions: Vec::new(),
            state: NodeState::default(),
            state_time: now,
            last_number: 0,
            next_tick_time: now,
            wake_time: now,
            last_bulk_time: None,
            visibility_waiters: BTreeMap::new(),
        }
    }

    pub fn handle_input(&mut self, now: Time, input: Input) {
        self.advance_time(now);
        match input {
            Input::Connected { connection } => {
                if self.record_activity(connection) {
                    self.events.push_back(Event::Connected(connection));
                }
            }
            Input::Accepted {
                connection,
                certified_hub,
            } => {
                self.connections.insert(
                    connection,
                    Connection::new(self.now, Role::Accepted { certified_hub }),
                );
            }
            Input::Received {
                connection,
                inbound,
            } => {
                if self.record_activity(connection) {
                    self.counters.received_bytes += inbound.frame_bytes as u64;
                    match inbound.content {
                        Ok(content) => self.handle_content(connection, content),
                        Err(error) => self.refuse(connection, error),
                    }
                }
            }
            Input::Receiving { connection } => {
                if self.record_activity(connection) {
                    self.record_data(connection);
                }
            }
            Input::Disconnected { connection, reason } => {
                self.remove_connection(connection, SyncError::new(ErrorCode::Unavailable, reason));
            }
            Input::JobFinished(output) => self.handle_output(output.0),
            Input::Request {
                request_id,
                request: Request::Flush,
            } => self.request_flush(request_id),
            Input::Request {
                request_id,
                request,
            } => self.events.push_back(Event::Request(request_id, request)),
            Input::CancelRequest { request_id } => {
                self.visibility_waiters.retain(|_, request_ids| {
                    request_ids.retain(|&waiting_id| waiting_id != request_id);
                    !request_ids.is_empty()
                });
                self.events.push_back(Event::RequestCancelled(request_id));
            }
            Input::WallClock { unix_time } => self.unix_time = unix_time,
        }
    }

    fn handle_content(&mut self, id: ConnectionId, content: Content) {
        let role = &self.connections[&id].role;

        let (is_established, is_client) =
            (role.is_established(), matches!(role, Role::Client { .. }));
        match content {
            Content::Other(Message::Refused(error)) => {
                let error = weir_protocol::explain_refusal(&self.connections[&id].name, error);
                self.close(id, error);
            }
            Content::Other(message @ (Message::Hello(_) | Message::Welcome(_)))
                if !is_established =>
            {
                self.events.push_back(Event::Message(id, message));
            }
            _ if !is_established => {
                self.refuse(
                    id,
                    SyncError::new(
                        ErrorCode::Unauthenticated,
                        "the first message must be a hello",
                    ),
                );
            }
            Content::Batch(..) | Content::Other(Message::LostBatch { .. }) if is_client => {
                self.refuse_message(id)
            }
            Content::Other(message) if !self.can_send(id, &message) => self.refuse_message(id),
            Content::Other(message)
                if is_client
                    && self.state == NodeState::Recovering
                    && !matches!(message, Message::Progress(_)) =>
            {
                self.refuse(
                    id,
                    SyncError::new(
                        ErrorCode::Unavailable,
                        format!("{} is recovering", self.name),
                    ),
                );
            }
            Content::Batch(batch, records) => self.receive_batch(id, batch, records),
            Content::Other(Message::LostBatch { origin, sequence }) => {
                self.batch_repair.has_received_lost_batch = true;
                self.receive_batch(
                    id,
                    Batch::from_records(origin, sequence, &[]),
                    Some(Ok(VerifiedRecords::default())),
                );
            }
            Content::Push(push, prepared) => {
                self.record_data(id);
                self.events.push_back(Event::Push(id, push, prepared));
            }
            Content::Other(Message::Progress(progress)) => {
                self.return_credit(id, progress.consumed_bytes);
                if !is_client {
                    self.events
                        .push_back(Event::Message(id, Message::Progress(progress)));
                }
            }
            Content::Other(Message::Subscribe { vector }) if is_client => {
                self.subscribe_to_feed(id, vector)
            }
            Content::Other(Message::Pace {
                interval_milliseconds,
            }) if is_client => {
                self.feed
                    .set_interval(id, Duration::from_millis(interval_milliseconds.into()));
            }
            Content::Other(Message::Unsubscribe) if is_client => self.unsubscribe_from_feed(id),
            Content::Other(Message::Fetch {
                request_id,
                references,
            }) => {
                self.serve_fetch(id, request_id, references);
            }
            Content::Other(Message::Artifacts {
                request_id,
                searched_count,
                records,
            }) => {
                self.receive_artifacts(id, request_id, searched_count, records);
            }
            Content::Other(Message::FetchBatches(ranges)) => self.serve_batch_fetch(id, ranges),
            Content::Other(Message::Ping { payload }) => self.send(id, &Message::Pong { payload }),
            Content::Other(Message::Pong { payload }) if !is_client => self.finish_probe(payload),
            Content::Other(Message::Digest(digest)) => self.compare_digest(id, digest),
            Content::Other(Message::ListVisible { cursor }) => self.serve_visible_list(id, cursor),
            Content::Other(Message::VisibleList { next_cursor, ids }) => {
                self.reconcile(id, next_cursor, ids)
            }
            Content::Other(message) => self.events.push_back(Event::Message(id, message)),
        }
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Flushed(result) => self.finish_flush(result),
            Output::Maintained(result) => self.finish_maintenance(result),
            Output::BatchVerified {
                origin,
                sequence,
                result,
            } => self.finish_verification(origin, sequence, result),
            Output::BatchesRead {
                connection,
                batches,
                error,
            } => self.finish_read(connection, batches, error),
            Output::BatchCopiesRead {
                connection,
                batches,
            } => self.send_batch_copies(connection, &batches),
            Output::ReplyRead {
                connection,
                message,
            } => self.finish_reply(connection, &message),
            Output::FetchVerified {
                connection,
                request,
                searched_count,
                result,
            } => {
                self.finish_fetch(connection, request, searched_count, result);
            }
            Output::AbsentFound { target, entries } => self.request_absent(target, entries),
            output => self.events.push_back(Event::JobFinished(output)),
        }
    }

    /// Sets the time. If this process was paused, the pause does not count as silence of the other nodes.
    fn advance_time(&mut self, now: Time) {
        let expected_time =
            self.next_tick_time.max(self.now) + self.tuning.failover_timeout * 2 / 3;
        if now > expected_time {
            let pause = now - self.now;
            self.connections
                .values_mut()
                .for_each(|connection| connection.last_receive_time += pause);
        }
        self.now = self.now.max(now);
    }

    /// Starts a poll, and returns whether the periodic work is due. If so, the replica's own share has run.
    pub fn begin_poll(&mut self, now: Time) -> bool {
        self.advance_time(now);
        self.wake_time = Time::MAX;
        self.run_promotion();
        let is_tick = self.now >= self.next_tick_time;
        if is_tick {
            self.next_tick_time = self.now + self.tuning.heartbeat_interval / 2;
            self.tick_connections();
            self.tick_storage();
            self.tick_receiver();
            self.tick_publishers();
            self.tick_bulk_sender();
            self.tick_missing_artifacts();
            self.tick_batch_repair();
            self.tick_digests();
        }
        self.advance_queues();
        is_tick
    }

    /// Starts the flush and sends the batches that are due.
    pub fn begin_output(&mut self, is_flush_urgent: bool) {
        self.start_storage_jobs(is_flush_urgent);
        self.publish_batches();
    }

    /// Ends a poll.
    pub fn take_actions(&mut self, actions: &mut Vec<Action>) {
        self.send_bulk_data();
        if !self.events.is_empty() {
            self.wake_at(self.now);
        }
        actions.append(&mut self.actions);
    }

    /// Returns the time of the next poll. A node with nothing to do may postpone its periodic work by `tick_delay`.
    pub fn get_next_timeout(&self, tick_delay: Duration) -> Time {
        self.wake_time.min(self.next_tick_time + tick_delay)
    }

    pub fn wake_at(&mut self, time: Time) {
        self.wake_time = self.wake_time.min(time);
    }

    pub fn get_age(&self, time: Time) -> Duration {
        self.now.saturating_sub(time)
    }

    pub fn get_state(&self) -> NodeState {
        self.state
    }

    /// Returns how long the node has been in its state.
    pub fn get_state_age(&self) -> Duration {
        self.get_age(self.state_time)
    }

    /// Changes the state and tells every peer and client. A storage fault overrides a state in which the node works.
    pub fn set_state(&mut self, state: NodeState) {
        let state = match (self.storage.get_fault(), state) {
            // Queries are refused only in this state, so no fault may end it (I9).
            (_, NodeState::Recovering) | (None, _) => state,
            (Some(fault), _) => fault,
        };
        if state != self.state {
            (self.state, self.state_time) = (state, self.now);
            self.shared.set_state(state);
            for id in self.list_connections(|role| matches!(role, Role::Peer | Role::Client { .. }))
            {
                self.send_progress(id);
            }
        }
    }

    /// Makes this the replica of a hub, with new origins (I6).
    pub fn assume_hub_role(&mut self) {
        self.origins = Some(Lane::ALL.map(|lane| Origin::from_random(self.random.random(), lane)));
    }

    pub fn get_origins(&self) -> PerLane<Origin> {
        self.origins.expect("a leaf writes no stream")
    }

    pub fn get_lag(&self) -> Lag {
        self.lag
    }

    pub fn set_lag(&mut self, lag: Lag) {
        let previous = std::mem::replace(&mut self.lag, lag);
        if (previous == Lag::BehindPeers) != (lag == Lag::BehindPeers) {
            tracing::debug!(?lag, "telling the clients whether the hub is lagging");
            for id in self.list_connections(|role| matches!(role, Role::Client { .. })) {
                self.send_progress(id);
            }
        }
    }

    pub fn push_action(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn reply(&mut self, request_id: u64, result: Result<Response, SyncError>) {
        self.actions.push(Action::Reply { request_id, result });
    }

    pub fn log_info(&mut self, message: String) {
        self.actions.push(Action::Log {
            level: LogLevel::Info,
            message,
        });
    }

    pub fn log_warning(&mut self, message: String) {
        self.actions.push(Action::Log {
            level: LogLevel::Warning,
            message,
        });
    }

    /// Runs `work` on the store, off this thread.
    pub fn spawn_job(&mut self, work: impl FnOnce(&Store) -> Output + Send + 'static) {
        let store = self.store.clone();
        self.actions
            .push(Action::RunJob(Job::new(false, move || work(&store))));
    }

    pub fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Replies to `request_id` once the manifest `id` is visible. Returns whether it has to wait.
    pub fn wait_until_visible(&mut self, request_id: u64, id: Id) -> bool {
        match self.store.is_visible(id) {
            Ok(false) => {
                self.visibility_waiters
                    .entry(id)
                    .or_default()
                    .push(request_id);
                return true;
            }
            Ok(true) => self.reply(request_id, Ok(Response::Done)),
            Err(error) => self.reply(request_id, Err(error.into())),
        }
        false
    }

    /// Returns the manifests that requests are waiting for.
    pub fn list_awaited_manifests(&self) -> impl ExactSizeIterator<Item = Id> + '_ {
        self.visibility_waiters.keys().copied()
    }

    /// Answers every request that waits for the manifest `id`.
    pub fn answer_visibility_waiters(&mut self, id: Id, result: &Result<Response, SyncError>) {
        for request_id in self.visibility_waiters.remove(&id).unwrap_or_default() {
            self.reply(request_id, result.clone());
        }
    }

    /// Whether bulk data arrived within the last `interval`.
    pub fn has_recent_bulk_data(&self, interval: Duration) -> bool {
        self.last_bulk_time
            .is_some_and(|time| self.get_age(time) < interval)
    }

    /// Returns the part of the status that does not depend on the role.
    pub fn get_status(&self, now: Time) -> Status {
        let clients = self
            .connections
            .iter()
            .filter(|(_, connection)| connection.is_small_client());
        Status {
            name: self.name.to_string(),
            state: self.state,
            state_age_seconds: now.saturating_sub(self.state_time).as_secs_f64(),
            detail: self.storage.describe_fault(),
            client_count: clients.clone().count() as u64,
            subscriber_count: clients
                .filter(|(_, connection)| connection.is_following)
                .count() as u64,
            digest_alarm: self.has_digest_alarm(),
            counters: self.counters,
            ..Status::default()
        }
    }
}
