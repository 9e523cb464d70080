//! Sending origin streams. A subscriber costs a vector and a credit window, and never a queue.
//!
//! Each subscriber gets the batches that it lacks in this node's log order, in which delta bases come first. Recent
//! batches come from a cache, and older ones from a read job, so a slow subscriber delays no other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use weir_format::{Batch, Lane, Origin, VersionVector};

use super::batches::BatchCache;
use super::connection::{Connection, MIN_WINDOW_BYTES};
use crate::{ConnectionId, Time, Tuning};

/// The time that the feed leaves between two rounds of writes, for each subscriber. A TLS write costs about half of
/// it, so the feed takes at most about half a core, and a round carries more batches as the load rises.
pub(super) const FEED_INTERVAL_PER_SUBSCRIPTION: Duration = Duration::from_micros(12);

/// Paced subscriptions that are due within this much of each other are served in one poll.
const SCHEDULE_RESOLUTION: Duration = Duration::from_millis(2);

/// The subscriptions that share one limit on what may be sent.
#[derive(Default)]
pub(crate) struct Publisher {
    /// The last batch of each origin that may be sent.
    limit: VersionVector,
    /// The last batch of each origin that was sent to any peer.
    pub(super) sent: VersionVector,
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

/// Batches that a job must read for a subscriber that is behind the cache.
pub(super) struct LogRead {
    /// Origins, each with a first and a last sequence number.
    pub ranges: Vec<(Origin, u64, u64)>,
    pub budget_bytes: usize,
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
    pub(crate) fn raise_limit(&mut self, origin: Origin, sequence: u64) {
        if self.limit.advance(origin, sequence) && !self.subscriptions.is_empty() {
            self.changed_origins.insert(origin);
        }
    }

    pub(crate) fn has_subscriptions(&self) -> bool {
        !self.subscriptions.is_empty()
    }

    pub(crate) fn limit(&self) -> &VersionVector {
        &self.limit
    }

    pub(crate) fn sent(&self) -> &VersionVector {
        &self.sent
    }

    pub(crate) fn remove_subscription(&mut self, id: ConnectionId) {
        self.subscriptions.remove(&id);
        self.uncached_ids.remove(&id);
    }

    pub(crate) fn add_origin(&mut self, id: ConnectionId, origin: Origin, after: u64) {
        let subscription = self.subscriptions.entry(id).or_default();
        subscription.sent.insert(origin, after);
        subscription.behind_origins.insert(origin);
        self.ready_ids.insert(id);
    }

    pub(crate) fn remove_origin(&mut self, id: ConnectionId, origin: Origin) {
        if let Some(subscription) = self.subscriptions.get_mut(&id) {
            subscription.sent.remove(&origin);
            subscription.behind_origins.remove(&origin);
        }
    }

    /// Whether the subscriber `id` has or was sent the batch.
    pub(crate) fn has_sent(&self, id: ConnectionId, origin: Origin, sequence: u64) -> bool {
        self.subscriptions
            .get(&id)
            .is_some_and(|subscription| subscription.get_next_sequence(origin) > sequence)
    }

    /// Serves `id` in the next poll.
    pub(super) fn wake_subscription(&mut self, id: ConnectionId) {
        self.ready_ids.insert(id);
    }

    pub(crate) fn set_interval(&mut self, id: ConnectionId, interval: Duration) {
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
        if is_holding {
            self.ready_ids.insert(id);
        }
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

    /// Subscribes `id` to every origin of `lane`, from after `vector`.
    pub(super) fn add_lane(&mut self, id: ConnectionId, lane: Lane, vector: &VersionVector) {
        let origins = self.limit.iter().map(|(origin, _)| origin);
        let subscription = self.subscriptions.entry(id).or_default();
        subscription.whole_lane = Some(lane);
        subscription.sent = vector.iter().collect();
        subscription.behind_origins = origins.filter(|origin| origin.lane() == lane).collect();
        self.ready_ids.insert(id);
    }

    /// Returns the subscriptions to serve now, and when to ask again. Each subscription of a round delays the
    /// next round by `round_interval`.
    pub(super) fn take_due(
        &mut self,
        now: Time,
        round_interval: Duration,
    ) -> (BTreeSet<ConnectionId>, Time) {
        let mut wake_time = Time::MAX;
        if !self.changed_origins.is_empty() {
            if now >= self.next_round_time {
                self.begin_round(now);
                self.next_round_time = now + round_interval * self.ready_ids.len() as u32;
            } else {
                wake_time = self.next_round_time;
            }
        }
        let due = self.schedule.extract_if(
            ..(now + SCHEDULE_RESOLUTION, ConnectionId::Outbound(0)),
            |_| true,
        );
        self.ready_ids.extend(due.map(|(_, id)| id));
        if let Some(&(time, _)) = self.schedule.first() {
            wake_time = wake_time.min(time);
        }
        (std::mem::take(&mut self.ready_ids), wake_time)
    }

    /// Returns the next cached batches of the subscriber `id`, up to `credit` bytes, and whether they end at one
    /// that is not cached.
    pub(super) fn take_cached(
        &mut self,
        id: ConnectionId,
        now: Time,
        cache: &BatchCache,
        credit: usize,
        random: &mut impl Rng,
    ) -> (Vec<Batch>, bool) {
        let Some(
            subscription @ Subscription {
                is_reading: false, ..
            },
        ) = self.subscriptions.get_mut(&id)
        else {
            return (Vec::new(), false);
        };
        let (batches, is_cache_miss) = subscription.take_cached(&self.limit, cache, credit);
        if !subscription.interval.is_zero() && !batches.is_empty() {
            self.schedule.remove(&(subscription.next_send_time, id));
            // The jitter keeps the leaves of one machine from all waking and fsyncing together.
            subscription.next_send_time =
                now + subscription.interval.mul_f64(random.random_range(0.7..1.0));
        }
        if is_cache_miss {
            self.uncached_ids.insert(id);
        } else if subscription.behind_origins.is_empty() {
            self.uncached_ids.remove(&id);
        }
        (batches, is_cache_miss)
    }

    /// Plans a read after a cache miss, unless the subscriber has used its share of the common budget.
    pub(super) fn begin_read(
        &mut self,
        id: ConnectionId,
        connection: &Connection,
        tuning: &Tuning,
    ) -> Option<LogRead> {
        let subscription = self.subscriptions.get_mut(&id)?;
        let share_bytes = tuning.max_pending_bytes / self.uncached_ids.len().max(1);
        let window_bytes = connection
            .get_window_bytes(tuning)
            .min(share_bytes.max(MIN_WINDOW_BYTES));
        let credit = connection.get_credit(window_bytes);
        if credit == 0 {
            return None;
        }
        subscription.is_reading = true;
        let get_range = |&origin| {
            (
                origin,
                subscription.get_next_sequence(origin),
                self.limit.get(origin),
            )
        };
        Some(LogRead {
            ranges: subscription.behind_origins.iter().map(get_range).collect(),
            budget_bytes: credit.min(window_bytes / 4),
        })
    }

    /// Keeps those of `batches` that are still next: the subscription may have changed during the read.
    /// Returns whether it is a subscription to a whole lane.
    pub(super) fn finish_read(&mut self, id: ConnectionId, batches: &mut Vec<Batch>) -> bool {
        let Some(subscription) = self.subscriptions.get_mut(&id) else {
            batches.clear();
            return false;
        };
        subscription.is_reading = false;
        batches.retain(|batch| {
            let is_next = subscription.includes(batch.origin)
                && subscription.get_next_sequence(batch.origin) == batch.sequence;
            if is_next {
                subscription.sent.insert(batch.origin, batch.sequence);
            }
            is_next
        });
        // After a read that yields nothing, such as one of a damaged batch, the next tick tries again.
        if !batches.is_empty() {
            self.ready_ids.insert(id);
        }
        subscription.whole_lane.is_some()
    }

    /// Serves every subscription that is behind again.
    pub(super) fn tick(&mut self, now: Time) {
        for (&id, subscription) in &self.subscriptions {
            if !subscription.behind_origins.is_empty() && subscription.next_send_time <= now {
                self.ready_ids.insert(id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use weir_format::{Kind, Record};

    use super::*;

    #[test]
    fn a_subscriber_gets_batches_in_log_order_within_its_credit_and_the_limit() {
        let [first, second] = [1 << 8, 2 << 8].map(|bits| Origin::from_random(bits, Lane::Small));
        let log = [(second, 1), (first, 1), (second, 2), (first, 2)];
        let records = [Record::from_content(Kind::Blob, vec![0]).unwrap()];
        let mut cache = BatchCache::default();
        for (position, (origin, sequence)) in (1..).zip(log) {
            cache.insert(
                Time::ZERO,
                position,
                Batch::from_records(origin, sequence, &records),
                usize::MAX,
            );
        }
        let id = ConnectionId::Inbound(1);
        let mut publisher = Publisher::new([(first, 1), (second, 2)].into_iter().collect());
        publisher.add_lane(id, Lane::Small, &VersionVector::default());
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for (credit, expected) in [(0, &log[..0]), (1, &log[..1]), (1000, &log[1..3])] {
            let (batches, is_cache_miss) =
                publisher.take_cached(id, Time::ZERO, &cache, credit, random);
            let keys: Vec<_> = batches
                .iter()
                .map(|batch| (batch.origin, batch.sequence))
                .collect();
            assert_eq!((&keys[..], is_cache_miss), (expected, false));
        }
        publisher.raise_limit(second, 3);
        assert!(
            publisher
                .take_due(Time::ZERO, Duration::ZERO)
                .0
                .contains(&id)
        );
        assert_eq!(
            publisher.take_cached(id, Time::ZERO, &cache, 1000, random),
            (Vec::new(), true)
        );
    }
}
