//! Measuring how fast a peer that is behind stores the batches of one lane.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_consensus::STALL_TIMEOUT;
use weir_format::{Lane, Origin, VersionVector};

use crate::Time;
use crate::hub::peers::Peer;
use crate::replica::Replica;

/// The shortest period over which a peer's rate is measured, and the age beyond which only one sample is kept.
const RATE_PERIODS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(10));
/// The backlog, in seconds at the peer's rate, at which the hubs append as fast as the peer stores.
const TARGET_BACKLOG_SECONDS: f64 = 10.0;
/// The range of the rate limit, as a multiple of the peer's rate. Above it there is no limit.
const RATE_FACTORS: (f64, f64) = (0.5, 1.5);
/// The longest wait for an advance that counts as slow, not hung. Two such flushes exceed P5's 60 s at any rate.
const MAX_ADVANCE_DELAY: Duration = Duration::from_secs(30);
/// The backlog, in seconds at the peer's rate, above which P5's 60 s take priority over the hubs' minimum rates.
const MAX_BACKLOG_SECONDS: f64 = 25.0;
/// What a peer may lack during its first slow flush before pushes slow down. With what the minimum rate then adds, it
/// fits one window of a stalled peer.
const MAX_STALLED_BACKLOG_COST: u64 = 32 << 20;

/// What one peer needs of the other hubs' pushes.
pub(super) struct RateLimit {
    /// The cost a second that all hubs together may append.
    pub(super) cluster_rate: f64,
    /// Whether the peer's throughput, and not the duration of its flushes, has left it [`MAX_BACKLOG_SECONDS`] behind.
    pub(super) is_backlog_critical: bool,
}

impl RateLimit {
    /// Leaves each hub its minimum rate.
    pub(super) const MINIMUM: Self = Self {
        cluster_rate: 0.0,
        is_backlog_critical: false,
    };
}

/// An advance of the peer's vector.
struct Sample {
    time: Time,
    stored_cost: u64,
    /// How long the peer had lacked batches and stored none.
    delay: Duration,
}

#[derive(Default)]
pub(super) struct PeerBacklog {
    /// The last sequence number of each origin that both hubs hold, and when that last rose.
    positions: BTreeMap<Origin, (u64, Option<Time>)>,
    stored_cost: u64,
    /// When the peer last advanced or lacked nothing.
    progress_time: Option<Time>,
    /// When the peer last lacked only batches in transit.
    current_time: Option<Time>,
    /// The cost of all that the peer lacks, also of streams in which it does not advance.
    missing_cost: u64,
    /// The advances since the peer fell behind.
    samples: VecDeque<Sample>,
}

impl PeerBacklog {
    /// Returns the limit for `lane`, if `peer` needs one. A backlog of up to `recent_cost` counts as in transit.
    pub(super) fn update_rate_limit(
        &mut self,
        replica: &Replica,
        lane: Lane,
        peer: &Peer,
        recent_cost: u64,
    ) -> Option<RateLimit> {
        let previous_cost = self.stored_cost;
        let delay = replica.get_age(*self.progress_time.get_or_insert(replica.now));
        let backlog_cost = self.update_positions(replica, lane, &peer.durable);
        if self.missing_cost <= recent_cost {
            self.current_time = Some(replica.now);
        }
        if backlog_cost <= recent_cost {
            self.samples.clear();
        } else if self.stored_cost > previous_cost {
            self.samples.push_back(Sample {
                time: replica.now,
                stored_cost: self.stored_cost,
                delay,
            });
            let is_expired = |sample: &Sample| replica.get_age(sample.time) > RATE_PERIODS.1;
            while self.samples.get(1).is_some_and(is_expired) {
                self.samples.pop_front();
            }
        }
        if lane == Lane::Small && self.is_first_flush_overloaded(replica, peer) {
            return Some(RateLimit::MINIMUM);
        }
        let (first, last) = (self.samples.front()?, self.samples.back()?);
        let period = last.time - first.time;
        if period < RATE_PERIODS.0 {
            // A second slow flush follows the first. The backlog must not grow until its end gives a rate.
            let is_stalled_again =
                first.delay >= STALL_TIMEOUT && replica.get_age(last.time) >= RATE_PERIODS.0;
            return is_stalled_again.then_some(RateLimit::MINIMUM);
        }
        let rate = (last.stored_cost - first.stored_cost) as f64 / period.as_secs_f64();
        let backlog_seconds = backlog_cost as f64 / rate;
        let factor = 2.0 - backlog_seconds / TARGET_BACKLOG_SECONDS;
        // A slow flush stores whatever has arrived, so that rate would fall with every lower limit.
        let has_slow_flush = self
            .samples
            .iter()
            .any(|sample| sample.delay >= STALL_TIMEOUT);
        (factor <= RATE_FACTORS.1).then(|| RateLimit {
            cluster_rate: rate * factor.max(RATE_FACTORS.0),
            is_backlog_critical: backlog_seconds > MAX_BACKLOG_SECONDS && !has_slow_flush,
        })
    }

    /// Whether `peer` is in a flush that may still turn out slow and not hung, and lacks nearly as much as its next flush
    /// can store.
    fn is_first_flush_overloaded(&self, replica: &Replica, peer: &Peer) -> bool {
        peer.is_stalled
            && peer.is_responsive(replica)
            && self.missing_cost > MAX_STALLED_BACKLOG_COST
            && (self.current_time).is_some_and(|time| replica.get_age(time) <= MAX_ADVANCE_DELAY)
    }

    /// Returns the time without an advance after which a stream counts as hung: twice the longest recent delay.
    fn compute_stall_timeout(&self) -> Duration {
        let delays = self.samples.iter().map(|sample| sample.delay);
        delays
            .filter(|&delay| delay <= MAX_ADVANCE_DELAY)
            .fold(STALL_TIMEOUT, |timeout, delay| timeout.max(2 * delay))
    }

    /// Returns the cost of what the peer lacks of the streams in which it advances. Fewer pushes would not help the others.
    fn update_positions(&mut self, replica: &Replica, lane: Lane, durable: &VersionVector) -> u64 {
        let stall_timeout = self.compute_stall_timeout();
        let (mut backlog_cost, mut is_current) = (0, true);
        self.missing_cost = 0;
        let streams = replica.storage.staged.iter();
        for (origin, last_sequence) in streams.filter(|(origin, _)| origin.lane() == lane) {
            let get_cost = |sequence| replica.stream_costs.get_prefix_cost(origin, sequence);
            let sequence = durable.get(origin).min(last_sequence);
            let position = self.positions.entry(origin).or_insert((sequence, None));
            if sequence > position.0 {
                self.stored_cost += get_cost(sequence) - get_cost(position.0);
                *position = (sequence, Some(replica.now));
                self.progress_time = Some(replica.now);
            }
            is_current &= sequence == last_sequence;
            let missing_cost = get_cost(last_sequence) - get_cost(sequence);
            self.missing_cost += missing_cost;
            if position
                .1
                .is_some_and(|time| replica.get_age(time) < stall_timeout)
            {
                backlog_cost += missing_cost;
            }
        }
        if is_current {
            self.progress_time = Some(replica.now);
        }
        backlog_cost
    }
}
