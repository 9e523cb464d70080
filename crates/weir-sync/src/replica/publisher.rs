//! Sending origin streams. A subscriber costs a vector and a credit window, and never a queue.
//!
//! Each subscriber gets the batches that it lacks in this node's log order, in which delta bases come first. Recent
//! batches come from a cache, and older ones from a read job, so a slow subscriber delays no other.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use weir_format::{Batch, Lane, Origin, VersionVector};
use weir_protocol::write_batch_header;
use weir_store::{LogPosition, Store, StoreError};

use super::connection::MAX_UNREPORTED_BYTES;
use super::{Replica, Role};
use crate::job::Output;
use crate::{ConnectionId, Time};

/// The time that the feed leaves between two rounds of writes, for each subscriber. A TLS write costs about half of
/// it, so the feed takes at most about half a core, and a round carries more batches as the load rises.
const FEED_INTERVAL_PER_SUBSCRIPTION: Duration = Duration::from_micros(12);

/// Paced subscriptions that are due within this much of each other are served in one poll.
const SCHEDULE_RESOLUTION: Duration = Duration::from_millis(2);

/// The subscriptions that share one limit on what may be sent.
#[derive(Default)]
pub(crate) struct Publisher {
    /// The last batch of each origin that may be sent.
    limit: VersionVector,
    /// The last batch of each origin that was sent to any peer.
    sent: VersionVector,
    /// The origins whose limit rose since the last round.
    changed_origins: BTreeSet<Origin>,
    subscriptions: BTreeMap<ConnectionId, Subscription>,
    /// The subscriptions to serve in the next poll, whether or not a round is due.
    ready_ids: BTreeSet<ConnectionId>,
    /// The subscriptions that are behind the cache. Their batches are not shared, so they divide one budget.
    uncached_ids: BTreeSet<ConnectionId>,
    /// The paced subscriptions that have batches to send, by when to serve them.
    schedule: BTreeSet<(Time, ConnectionId)>,
    next_round_time: Time,
}

#[derive(Default)]
struct Subscription {
    /// The lane whose origins are all included. If `None`, only the keys of `sent` are.
    whole_lane: Option<Lane>,
    /// The last sequence number that the subscriber has or was sent.
    sent: BTreeMap<Origin, u64>,
    /// The origins that may have batches to send.
    behind_origins: BTreeSet<Origin>,
    is_reading: bool,
    /// How long new batches may be held, and the earliest time of the next write.
    interval: Duration,
    next_send_time: Time,
}

impl Subscription {
    fn includes(&self, origin: Origin) -> bool {
        self.whole_lane.map_or_else(
            || self.sent.contains_key(&origin),
            |lane| origin.lane() == lane,
        )
    }

    fn get_next_sequence(&self, origin: Origin) -> u64 {
        self.sent.get(&origin).map_or(1, |sequence| sequence + 1)
    }

    /// Takes the cached batches that are next in log order, up to `credit` bytes. The second result is true if it
    /// stopped at a batch that is not cached.
    fn take_cached(
        &mut self,
        limit: &VersionVector,
        cache: &BatchCache,
        mut credit: usize,
    ) -> (Vec<Batch>, bool) {
        let mut behind_origins = std::mem::take(&mut self.behind_origins);
        let mut batches = Vec::new();
        let is_cache_miss = loop {
            behind_origins.retain(|&origin| self.get_next_sequence(origin) <= limit.get(origin));
            // `None` sorts first, so a miss in any origin ends the loop.
            let candidates = behind_origins
                .iter()
                .map(|&origin| cache.get(origin, self.get_next_sequence(origin)));
            match candidates.min_by_key(|entry| entry.map(|(position, _)| *position)) {
                Some(Some((_, batch))) if credit > 0 => {
                    credit = credit.saturating_sub(batch.body.len());
                    self.sent.insert(batch.origin, batch.sequence);
                    batches.push(batch.clone());
                }
                Some(None) => break credit > 0,
                _ => break false,
            }
        };
        self.behind_origins = behind_origins;
        (batches, is_cache_miss)
    }
}

impl Publisher {
    pub(super) fn new(limit: VersionVector) -> Self {
        Self {
            limit,
            ..Self::default()
        }
    }

    /// Allows the batches of `origin` up to `sequence` to be sent.
    pub fn raise_limit(&mut self, origin: Origin, sequence: u64) {
        if self.limit.advance(origin, sequence) && !self.subscriptions.is_empty() {
            self.changed_origins.insert(origin);
        }
    }

    pub fn has_subscriptions(&self) -> bool {
        !self.subscriptions.is_empty()
    }

    pub fn limit(&self) -> &VersionVector {
        &self.limit
    }

    pub fn sent(&self) -> &VersionVector {
        &self.sent
    }

    pub fn remove_subscription(&mut self, id: ConnectionId) {
        self.subscriptions.remove(&id);
        self.uncached_ids.remove(&id);
    }

    pub fn add_origin(&mut self, id: ConnectionId, origin: Origin, after: u64) {
        let subscription = self.subscriptions.entry(id).or_default();
        subscription.sent.insert(origin, after);
        subscription.behind_origins.insert(origin);
        self.ready_ids.insert(id);
    }

    pub fn remove_origin(&mut self, id: ConnectionId, origin: Origin) {
        if let Some(subscription) = self.subscriptions.get_mut(&id) {
            subscription.sent.remove(&origin);
            subscription.behind_origins.remove(&origin);
        }
    }

    /// Whether the subscriber `id` has or was sent the batch.
    pub fn has_sent(&self, id: ConnectionId, origin: Origin, sequence: u64) -> bool {
        self.subscriptions
            .get(&id)
            .is_some_and(|subscription| subscription.get_next_sequence(origin) > sequence)
    }

    pub(super) fn set_interval(&mut self, id: ConnectionId, interval: Duration) {
        self.release_batches(id);
        self.subscriptions
            .entry(id)
            .and_modify(|subscription| subscription.interval = interval);
    }

    /// Sends a paced subscriber the batches that are being held for it. Returns whether there are any.
    pub(super) fn release_batches(&mut self, id: ConnectionId) -> bool {
        let Some(subscription) = self.subscriptions.get_mut(&id) else {
            return false;
        };
        let is_holding = self
            .schedule
            .remove(&(std::mem::take(&mut subscription.next_send_time), id));
        self.ready_ids.extend(is_holding.then_some(id));
        is_holding
    }

    fn begin_round(&mut self, now: Time) {
        for (&id, subscription) in &mut self.subscriptions {
            let mut is_changed = false;
            for &origin in &self.changed_origins {
                if subscription.includes(origin) {
                    subscription.behind_origins.insert(origin);
                    is_changed = true;
                }
            }
            if is_changed && subscription.next_send_time > now {
                self.schedule.insert((subscription.next_send_time, id));
            } else if is_changed {
                self.ready_ids.insert(id);
            }
        }
        self.changed_origins.clear();
    }
}

/// The most recent batches of each lane, with their log positions.
#[derive(Default)]
pub(super) struct BatchCache {
    entries: HashMap<(Origin, u64), (LogPosition, Batch)>,
    /// For each lane, the keys in order of insertion and the total size.
    lanes: [(VecDeque<(Origin, u64)>, usize); 2],
    /// When a bulk batch was last inserted.
    bulk_time: Time,
}

impl BatchCache {
    fn get(&self, origin: Origin, sequence: u64) -> Option<&(LogPosition, Batch)> {
        self.entries.get(&(origin, sequence))
    }

    fn clear_bulk_lane(&mut self) {
        let (keys, _) = std::mem::take(&mut self.lanes[Lane::Bulk as usize]);
        keys.iter().for_each(|key| drop(self.entries.remove(key)));
    }

    fn insert(&mut self, position: LogPosition, batch: Batch, capacity_bytes: usize) {
        /// The memory of an entry apart from its body.
        const ENTRY_BYTES: usize = 160;
        let (keys, total_bytes) = &mut self.lanes[batch.origin.lane() as usize];
        while *total_bytes > capacity_bytes
            && let Some((_, evicted)) = keys.pop_front().and_then(|key| self.entries.remove(&key))
        {
            *total_bytes -= evicted.body.len() + ENTRY_BYTES;
        }
        *total_bytes += batch.body.len() + ENTRY_BYTES;
        keys.push_back((batch.origin, batch.sequence));
        self.entries
            .insert((batch.origin, batch.sequence), (position, batch));
    }
}

/// The frames of the last list of batches that was encoded. Subscribers that are up to date all share them.
#[derive(Default)]
pub(super) struct EncodedBatches {
    keys: Vec<(Origin, u64)>,
    parts: Vec<Bytes>,
}

impl EncodedBatches {
    /// Returns the frames of `batches`. Small bodies are copied into one part, and large ones are shared.
    fn encode(&mut self, batches: &[Batch]) -> &[Bytes] {
        const MAX_COPIED_BYTES: usize = 16 << 10;
        let keys = batches.iter().map(|batch| (batch.origin, batch.sequence));
        if !keys.clone().eq(self.keys.iter().copied()) {
            (self.keys, self.parts) = (keys.collect(), Vec::new());
            let mut buffer = Vec::new();
            for batch in batches {
                write_batch_header(&mut buffer, batch);
                if batch.body.len() <= MAX_COPIED_BYTES {
                    buffer.extend_from_slice(&batch.body);
                } else {
                    self.parts
                        .extend([std::mem::take(&mut buffer).into(), batch.body.clone()]);
                }
            }
            self.parts
                .extend((!buffer.is_empty()).then(|| buffer.into()));
        }
        &self.parts
    }
}

/// Reads the batches in `ranges` (origin, first, last) in log order, up to `budget_bytes`. An origin whose next
/// batch cannot be read is left out.
pub(super) fn read_batches(
    store: &Store,
    ranges: &[(Origin, u64, u64)],
    budget_bytes: usize,
) -> (Vec<Batch>, Option<StoreError>) {
    let (mut batches, mut first_error, mut total_bytes) = (Vec::new(), None, 0);
    let locate = |origin, sequence, last| {
        let position = if sequence <= last {
            store.get_batch_position(origin, sequence)
        } else {
            Ok(None)
        };
        // After an error, position 0 makes the read come next and report it.
        position
            .unwrap_or(Some(0))
            .map(|position| (position, origin, sequence, last))
    };
    let mut heads: BTreeSet<_> = ranges
        .iter()
        .filter_map(|&(origin, first, last)| locate(origin, first, last))
        .collect();
    while total_bytes < budget_bytes
        && let Some((_, origin, sequence, last)) = heads.pop_first()
    {
        match store.read_batch(origin, sequence) {
            Ok(Some(batch)) => {
                total_bytes += batch.body.len();
                batches.push(batch);
                heads.extend(locate(origin, sequence + 1, last));
            }
            Ok(None) => {}
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    (batches, first_error)
}

impl Replica {
    /// Makes a batch that was just staged available to subscribers.
    pub(super) fn offer_batch(&mut self, position: LogPosition, batch: Batch) {
        self.mesh.raise_limit(batch.origin, batch.sequence);
        if self.origins.is_none() {
            // Everything in a leaf's streams came from a feed, so it is durable on two hubs.
            self.feed.raise_limit(batch.origin, batch.sequence);
        }
        if self.origins.is_some() || !self.feed.subscriptions.is_empty() {
            let capacity_bytes = 2 * self.tuning.window_bytes[batch.origin.lane() as usize];
            if batch.origin.lane() == Lane::Bulk {
                self.cache.bulk_time = self.now;
            }
            self.cache.insert(position, batch, capacity_bytes);
        }
    }

    pub(super) fn subscribe_to_feed(&mut self, id: ConnectionId, vector: VersionVector) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        connection.is_following = true;
        let lane = connection.lane;
        let origins = self.feed.limit.iter().map(|(origin, _)| origin);
        let subscription = self.feed.subscriptions.entry(id).or_default();
        subscription.whole_lane = Some(lane);
        subscription.sent = vector.iter().collect();
        subscription.behind_origins = origins.filter(|origin| origin.lane() == lane).collect();
        self.feed.ready_ids.insert(id);
    }

    pub(super) fn unsubscribe_from_feed(&mut self, id: ConnectionId) {
        self.connections
            .entry(id)
            .and_modify(|connection| connection.is_following = false);
        self.feed.remove_subscription(id);
    }

    pub(super) fn get_publisher(&mut self, id: ConnectionId) -> &mut Publisher {
        match self.connections.get(&id) {
            Some(connection) if connection.role == Role::Peer => &mut self.mesh,
            _ => &mut self.feed,
        }
    }

    pub(super) fn return_credit(&mut self, id: ConnectionId, consumed_bytes: u64) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        if consumed_bytes > connection.returned_bytes {
            connection.returned_bytes = consumed_bytes.min(connection.sent_bytes);
            self.get_publisher(id).ready_ids.insert(id);
        }
    }

    /// Sends every subscriber what it lacks and has credit for.
    pub(super) fn publish_batches(&mut self) {
        if !self.mesh.changed_origins.is_empty() {
            self.mesh.begin_round(self.now);
        }
        if !self.feed.changed_origins.is_empty() {
            if self.now >= self.feed.next_round_time {
                self.feed.begin_round(self.now);
                let interval = FEED_INTERVAL_PER_SUBSCRIPTION * self.feed.ready_ids.len() as u32;
                self.feed.next_round_time = self.now + interval;
            } else {
                self.wake_at(self.feed.next_round_time);
            }
        }
        let due = self.feed.schedule.extract_if(
            ..(self.now + SCHEDULE_RESOLUTION, ConnectionId::Outbound(0)),
            |_| true,
        );
        self.feed.ready_ids.extend(due.map(|(_, id)| id));
        if let Some(&(time, _)) = self.feed.schedule.first() {
            self.wake_at(time);
        }
        let mut encoded = EncodedBatches::default();
        for id in std::mem::take(&mut self.mesh.ready_ids)
            .into_iter()
            .chain(std::mem::take(&mut self.feed.ready_ids))
        {
            self.serve_subscription(id, &mut encoded);
        }
    }

    fn serve_subscription(&mut self, id: ConnectionId, encoded: &mut EncodedBatches) {
        let Some(connection) = self.connections.get(&id) else {
            return;
        };
        let window_bytes = self.tuning.window_bytes[connection.lane as usize];
        let in_flight_bytes = (connection.sent_bytes - connection.returned_bytes) as usize;
        let credit = window_bytes.saturating_sub(in_flight_bytes);
        let publisher = if connection.role == Role::Peer {
            &mut self.mesh
        } else {
            &mut self.feed
        };
        let Some(subscription) = publisher.subscriptions.get_mut(&id) else {
            return;
        };
        if subscription.is_reading {
            return;
        }
        let (batches, is_cache_miss) =
            subscription.take_cached(&publisher.limit, &self.cache, credit);
        if !subscription.interval.is_zero() && !batches.is_empty() {
            publisher
                .schedule
                .remove(&(subscription.next_send_time, id));
            // The jitter keeps the leaves of one machine from all waking and fsyncing together.
            subscription.next_send_time = self.now
                + subscription
                    .interval
                    .mul_f64(self.random.random_range(0.7..1.0));
        }
        if is_cache_miss {
            publisher.uncached_ids.insert(id);
        } else if subscription.behind_origins.is_empty() {
            publisher.uncached_ids.remove(&id);
        }
        let share_bytes = self.tuning.max_pending_bytes / publisher.uncached_ids.len().max(1);
        let window_bytes = window_bytes.min(share_bytes.max(2 * MAX_UNREPORTED_BYTES as usize));
        let credit = window_bytes.saturating_sub(in_flight_bytes);
        if is_cache_miss && credit > 0 {
            subscription.is_reading = true;
            let origins = subscription.behind_origins.iter();
            let ranges: Vec<_> = origins
                .map(|&origin| {
                    (
                        origin,
                        subscription.get_next_sequence(origin),
                        publisher.limit.get(origin),
                    )
                })
                .collect();
            let budget_bytes = credit.min(window_bytes / 4);
            self.spawn_job(move |store| {
                let (batches, error) = read_batches(store, &ranges, budget_bytes);
                Output::BatchesRead {
                    connection: id,
                    batches,
                    error,
                }
            });
        }
        self.send_batches(id, &batches, encoded);
    }

    pub(super) fn send_batches(
        &mut self,
        id: ConnectionId,
        batches: &[Batch],
        encoded: &mut EncodedBatches,
    ) {
        let Some(connection) = self
            .connections
            .get_mut(&id)
            .filter(|_| !batches.is_empty())
        else {
            return;
        };
        connection.sent_bytes += batches
            .iter()
            .map(|batch| batch.body.len() as u64)
            .sum::<u64>();
        self.counters.sent_batch_count += batches.len() as u64;
        if connection.role == Role::Peer {
            for batch in batches {
                self.mesh.sent.advance(batch.origin, batch.sequence);
            }
        }
        if self.is_background_connection(id) {
            batches
                .chunks(1)
                .for_each(|batch| self.queue_bulk_frame(id, encoded.encode(batch).to_vec().into()));
        } else {
            encoded
                .encode(batches)
                .iter()
                .for_each(|part| self.send_frames(id, part.clone()));
        }
    }

    pub(super) fn finish_read(
        &mut self,
        id: ConnectionId,
        mut batches: Vec<Batch>,
        error: Option<StoreError>,
    ) {
        let publisher = self.get_publisher(id);
        let Some(subscription) = publisher.subscriptions.get_mut(&id) else {
            return;
        };
        subscription.is_reading = false;
        // The subscription may have changed while the job ran.
        batches.retain(|batch| {
            let is_next = subscription.includes(batch.origin)
                && subscription.get_next_sequence(batch.origin) == batch.sequence;
            is_next
                .then(|| subscription.sent.insert(batch.origin, batch.sequence))
                .is_some()
        });
        // After a read that yields nothing, such as one of a damaged batch, the next tick tries again.
        if !batches.is_empty() {
            publisher.ready_ids.insert(id);
        }
        let is_feed = subscription.whole_lane.is_some();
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

    pub(super) fn tick_publishers(&mut self) {
        if self.get_age(self.cache.bulk_time) >= self.tuning.connection_timeout {
            self.cache.clear_bulk_lane();
        }
        for publisher in [&mut self.mesh, &mut self.feed] {
            let subscriptions = publisher.subscriptions.iter();
            let behind = subscriptions.filter(|(_, subscription)| {
                !subscription.behind_origins.is_empty() && subscription.next_send_time <= self.now
            });
            publisher.ready_ids.extend(behind.map(|(&id, _)| id));
        }
    }
}
