//! What every component of a node works with: the clock, the log, the connections and their streams.
//!
//! The parts of a [`Replica`] own their state and return what is to be done. The replica joins them: in
//! `writing` for the log, and in `messaging` for connections.

mod batch_hashes;
mod batches;
mod bulk_rate;
mod bulk_sender;
mod busy_hubs;
mod closure_lookups;
mod connection;
mod dial_budget;
mod failure_backoff;
mod fetch;
#[cfg(test)]
pub(crate) mod fixture;
mod messaging;
mod preload;
mod publisher;
mod reply_charge;
mod storage;
mod stream_costs;
mod visibility_waiters;
mod writing;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::{Id, Lane, Origin, PerLane, Reference};
use weir_store::{Presence, Published, Store, StoreError, StoreWriter};

pub(crate) use self::batches::read_batches;
use self::bulk_sender::BulkSender;
pub(crate) use self::closure_lookups::ClosureLookups;
pub(crate) use self::connection::{Connection, Role};
use self::dial_budget::DialBudget;
use self::failure_backoff::FailureBackoff;
pub(crate) use self::fetch::{FetchPurpose, FetchReply, FetchRequest};
pub(crate) use self::preload::preload_message;
pub(crate) use self::stream_costs::compute_cost;
use crate::inbound::{PreparedPush, WirePush};
use crate::job::Output;
use crate::token_activity::TokenCounters;
use crate::{
    Action, ConnectionId, Counters, Job, JobClass, JobKind, LogLevel, Message, NodeState, Request,
    Response, SharedState, Status, SyncError, Time, Tuning,
};

/// The interval of the periodic work, and so the resolution of every timer that has no wake-up of its own.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A tick that is this late means that the process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_nanos(233_333_333);

/// What kind of node a replica belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NodeRole {
    /// With the streams that this process writes.
    Hub(PerLane<Origin>),
    FullLeaf,
    /// The leaf admits everything that is fetched before it is stored.
    ScopedLeaf,
}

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
    pub closures: ClosureLookups,
    pub shared: SharedState,
    pub counters: Counters,
    pub token_counters: TokenCounters,
    pub connections: BTreeMap<ConnectionId, Connection>,
    pub events: VecDeque<Event>,
    pub role: NodeRole,

    lag: Lag,
    /// Until when this hub counts as busy.
    busy_end_time: Time,
    /// The same, because it delays pushes for busy hubs.
    push_delay_end_time: Time,
    /// On a leaf, until when all hubs count as busy.
    cluster_busy_end_time: Time,
    pub storage: storage::Storage,
    /// Sends staged batches to peers.
    pub mesh: publisher::Publisher,
    /// Sends batches that are durable on two hubs to clients.
    pub feed: publisher::Publisher,
    pub bulk_sender: BulkSender,
    /// Only a leaf uses it.
    pub dial_budget: DialBudget,
    pub failure_backoff: FailureBackoff,
    pub batch_hashes: batch_hashes::BatchHashes,
    pub stream_costs: stream_costs::StreamCosts,
    cache: batches::BatchCache,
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
    pub visibility_waiters: visibility_waiters::VisibilityWaiters,
}

impl Replica {
    pub(crate) fn new(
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
            closures: ClosureLookups::new(writer.store().clone()),
            shared: SharedState::default(),
            counters: Counters::default(),
            token_counters: TokenCounters::default(),
            connections: BTreeMap::new(),
            events: VecDeque::new(),
            role: NodeRole::FullLeaf,

            lag: Lag::None,
            busy_end_time: Time::ZERO,
            push_delay_end_time: Time::ZERO,
            cluster_busy_end_time: Time::ZERO,
            mesh: publisher::Publisher::new(writer.get_staged_vector()),
            feed: publisher::Publisher::default(),
            storage: storage::Storage::new(writer, now + tuning.scrub_interval),
            bulk_sender: BulkSender::for_leaf(now, &tuning),
            dial_budget: DialBudget::default(),
            failure_backoff: FailureBackoff::default(),
            batch_hashes: batch_hashes::BatchHashes::default(),
            stream_costs: stream_costs::StreamCosts::default(),
            cache: batches::BatchCache::default(),
            tuning,
            actions: Vec::new(),
            state: NodeState::default(),
            state_time: now,
            last_number: 0,
            next_tick_time: now,
            wake_time: now,
            last_bulk_time: None,
            visibility_waiters: visibility_waiters::VisibilityWaiters::default(),
        }
    }

    /// Sets the time. If this process was paused, the pause does not count as silence of the other nodes.
    pub(crate) fn advance_time(&mut self, now: Time) {
        let expected_time = self.next_tick_time.max(self.now) + PAUSE_THRESHOLD;
        if now > expected_time {
            let pause = now - self.now;
            for connection in self.connections.values_mut() {
                connection.last_receive_time += pause;
            }
        }
        self.now = self.now.max(now);
    }

    /// Starts a poll, and returns whether the periodic work is due. If so, the replica's own share has run.
    pub(crate) fn begin_poll(&mut self, now: Time) -> bool {
        self.advance_time(now);
        self.wake_time = Time::MAX;
        if self.storage.is_publication_due {
            self.publish(storage::Storage::publish_frame);
        }
        self.publish(storage::Storage::promote);
        if self.now < self.next_tick_time {
            return false;
        }
        self.next_tick_time = self.now + TICK_INTERVAL;
        self.tick_connections();
        // A read on another thread may have found the index damaged.
        if self
            .storage
            .advance_scrub(self.now, self.tuning.scrub_interval)
            && let Some(reason) = self.store.get_status().failure
        {
            self.stop_if_failed(&StoreError::Failed { reason });
        }
        self.cache.free_idle_bulk_lane(self.now);
        self.mesh.tick(self.now);
        self.feed.tick(self.now);
        true
    }

    /// Starts the flush and sends the batches that are due.
    pub(crate) fn begin_output(&mut self, is_flush_urgent: bool) {
        self.start_storage_jobs(is_flush_urgent);
        self.publish_batches();
    }

    /// Ends a poll.
    pub(crate) fn take_actions(&mut self, actions: &mut Vec<Action>) {
        self.send_bulk_data();
        if !self.events.is_empty() {
            self.wake_at(self.now);
        }
        actions.append(&mut self.actions);
        actions.extend(self.closures.poll_job().map(Action::RunJob));
    }

    /// Returns the time of the next poll. A node with nothing to do may postpone its periodic work by `tick_delay`.
    pub(crate) fn get_next_timeout(&self, tick_delay: Duration) -> Time {
        self.wake_time.min(self.next_tick_time + tick_delay)
    }

    pub(crate) fn wake_at(&mut self, time: Time) {
        self.wake_time = self.wake_time.min(time);
    }

    pub(crate) fn get_age(&self, time: Time) -> Duration {
        self.now.saturating_sub(time)
    }

    pub(crate) fn get_state(&self) -> NodeState {
        self.state
    }

    /// Returns how long the node has been in its state.
    pub(crate) fn get_state_age(&self) -> Duration {
        self.get_age(self.state_time)
    }

    /// Changes the state and tells every peer and client. A storage fault overrides a state in which the node works.
    pub(crate) fn set_state(&mut self, state: NodeState) {
        let state = match (self.storage.get_fault(), state) {
            // Queries are refused only in this state, so no fault may end it (I9).
            (_, NodeState::Recovering) | (None, _) => state,
            // `remove-hub` waits for these states.
            (Some(NodeState::DiskFull), NodeState::Draining | NodeState::Removed) => state,
            (Some(fault), _) => fault,
        };
        if state != self.state {
            (self.state, self.state_time) = (state, self.now);
            self.shared.set_state(state);
            self.report_state(|role| matches!(role, Role::Peer | Role::Client { .. }));
        }
    }

    /// Makes this the replica of a hub, with new origins (I6).
    pub(crate) fn assume_hub_role(&mut self) {
        self.role =
            NodeRole::Hub(Lane::ALL.map(|lane| Origin::from_random(self.random.random(), lane)));

        self.bulk_sender = BulkSender::for_hub(self.now, &self.tuning);
    }

    pub(crate) fn is_hub(&self) -> bool {
        matches!(self.role, NodeRole::Hub(_))
    }

    pub(crate) fn is_scoped(&self) -> bool {
        self.role == NodeRole::ScopedLeaf
    }

    /// Returns the streams that this hub writes.
    pub(crate) fn get_origins(&self) -> PerLane<Origin> {
        let NodeRole::Hub(origins) = self.role else {
            panic!("a leaf writes no stream");
        };
        origins
    }

    pub(crate) fn get_lag(&self) -> Lag {
        self.lag
    }

    pub(crate) fn set_lag(&mut self, lag: Lag) {
        let previous = std::mem::replace(&mut self.lag, lag);
        if (previous == Lag::BehindPeers) != (lag == Lag::BehindPeers) {
            tracing::debug!(?lag, "telling the clients whether the hub is lagging");
            self.report_state(|role| matches!(role, Role::Client { .. }));
        }
    }

    pub(crate) fn push_action(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub(crate) fn reply(&mut self, request_id: u64, result: Result<Response, SyncError>) {
        self.actions.push(Action::Reply { request_id, result });
    }

    pub(crate) fn log_info(&mut self, message: String) {
        self.actions.push(Action::Log {
            level: LogLevel::Info,
            message,
        });
    }

    pub(crate) fn log_warning(&mut self, message: String) {
        self.actions.push(Action::Log {
            level: LogLevel::Warning,
            message,
        });
    }

    /// Returns a background job that runs `work` on the store.
    pub(crate) fn create_job(&self, work: impl FnOnce(&Store) -> Output + Send + 'static) -> Job {
        let store = self.store.clone();
        Job::new(JobKind::Background, move || {
            store.with_priority(weir_store::Priority::Interactive, || work(&store))
        })
    }

    /// Runs `work` on the store, off this thread. Nothing delays it, so it must not be work for a hub's clients.
    pub(crate) fn spawn_job(&mut self, work: impl FnOnce(&Store) -> Output + Send + 'static) {
        self.push_action(Action::RunJob(self.create_job(work)));
    }

    /// As [`Self::spawn_job`], for a hub's clients. The driver may also delay it while `requester` is over its share.
    pub(crate) fn spawn_shared_job(
        &mut self,
        class: JobClass,
        requester: Option<ConnectionId>,
        work: impl FnOnce(&Store) -> Output + Send + 'static,
    ) {
        let mut job = self.create_job(work);
        (job.class, job.requester) = (Some(class), requester);
        self.push_action(Action::RunJob(job));
    }

    /// Runs `work`, whose output only `requester` needs. If that is a hub's client, the job ends when it disconnects.
    pub(crate) fn spawn_requested_job(
        &mut self,
        class: JobClass,
        requester: ConnectionId,
        work: impl FnOnce(&Store) -> Output + Send + 'static,
    ) {
        let Some(connection) = self.connections.get(&requester) else {
            return;
        };
        if !self.is_hub() || connection.role == Role::Peer {
            return self.spawn_job(work);
        }
        let cancellation = connection.cancellation.clone();
        self.spawn_shared_job(class, Some(requester), move |store| {
            (cancellation.run_reads(u64::MAX, || work(store))).unwrap_or(Output::Cancelled)
        });
    }

    pub(crate) fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Replies to `request_id` once the manifest `id` is visible. Returns whether it has to wait.
    pub(crate) fn wait_until_visible(&mut self, request_id: u64, id: Id) -> bool {
        match self.store.is_visible(id) {
            Ok(false) => {
                self.visibility_waiters.add_request(id, request_id);
                return true;
            }
            Ok(true) => self.reply(request_id, Ok(Response::Done)),
            Err(error) => self.reply(request_id, Err(error.into())),
        }
        false
    }

    /// Returns the manifests that requests are waiting for.
    pub(crate) fn list_awaited_manifests(&self) -> impl ExactSizeIterator<Item = Id> + '_ {
        self.visibility_waiters.list_manifests()
    }

    /// Whether a request is waiting for the manifest `id`.
    pub(crate) fn is_awaited(&self, id: Id) -> bool {
        self.visibility_waiters.contains(id)
    }

    /// Answers every request that waits for the manifest `id`.
    pub(crate) fn answer_visibility_waiters(
        &mut self,
        id: Id,
        result: &Result<Response, SyncError>,
    ) {
        for request_id in self.visibility_waiters.take_requests(id) {
            self.reply(request_id, result.clone());
        }
    }

    /// Whether bulk data arrived within the last `interval`.
    pub(crate) fn has_recent_bulk_data(&self, interval: Duration) -> bool {
        self.last_bulk_time
            .is_some_and(|time| self.get_age(time) < interval)
    }

    /// Returns the part of the status that does not depend on the role.
    pub(crate) fn get_status(&self, now: Time) -> Status {
        let clients = self
            .connections
            .iter()
            .filter(|(_, connection)| connection.is_small_client());
        let mut clients_by_release = BTreeMap::new();
        for (_, connection) in clients.clone() {
            *clients_by_release.entry(connection.release).or_default() += 1;
        }
        Status {
            name: self.name.to_string(),
            release: crate::Release::CURRENT,
            clients_by_release,
            state: self.state,
            state_age_seconds: now.saturating_sub(self.state_time).as_secs_f64(),
            detail: self.storage.describe_fault(),
            client_count: clients.clone().count() as u64,
            subscriber_count: clients
                .filter(|(_, connection)| connection.is_following)
                .count() as u64,

            counters: self.counters,
            busiest_tokens: self.token_counters.list_busiest(now),
            ..Status::default()
        }
    }

    /// Whether the artifact is not known to be stored intact. After an error it stays needed, so nothing that
    /// waits for it finishes without it.
    pub(crate) fn needs_artifact(&self, reference: Reference) -> bool {
        !matches!(
            self.store.get_presence(reference),
            Ok(Presence::Staged | Presence::Durable)
        )
    }
}
