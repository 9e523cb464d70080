//! Measuring how fast a peer that is behind stores the batches of one lane.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_consensus::STALL_TIMEOUT;
use weir_format::{Lane, Origin, VersionVector};

use crate::Time;
use crate::replica::Replica;

/// The shortest period over which a peer's rate is measured, and the age beyond which only one sample is kept.
const RATE_PERIODS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(10));
/// The backlog, in seconds at the peer's rate, at which the hubs append as fast as the peer stores.
const TARGET_BACKLOG_SECONDS: f64 = 10.0;
/// The range of the rate limit, as a multiple of the peer's rate. Above it there is no limit.
const RATE_FACTORS: (f64, f64) = (0.5, 1.5);
/// The longest wait for an advance that counts as slow, not hung. Two such flushes exceed P5's 60 s at any rate.
const MAX_ADVANCE_DELAY: Duration = Duration::from_secs(30);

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
    /// The advances since the peer fell behind.
    samples: VecDeque<Sample>,
}

impl PeerBacklog {
    /// Takes the peer's `durable` vector, and returns the cost a second that all hubs together may append to `lane`, if
    /// the peer needs a limit. A backlog of up to `recent_cost` counts as in transit.
    pub(super) fn update_rate_limit(
        &mut self,
        replica: &Replica,
        lane: Lane,
        durable: &VersionVector,
        recent_cost: u64,
    ) -> Option<f64> {
        let previous_cost = self.stored_cost;
        let delay = replica.get_age(*self.progress_time.get_or_insert(replica.now));
        let backlog_cost = self.update_positions(replica, lane, durable);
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
        let (first, last) = (self.samples.front()?, self.samples.back()?);
        let period = last.time - first.time;
        if period < RATE_PERIODS.0 {
            // A second slow flush follows the first. The backlog must not grow until its end gives a rate.
            let is_stalled_again =
                first.delay >= STALL_TIMEOUT && replica.get_age(last.time) >= RATE_PERIODS.0;
            return is_stalled_again.then_some(0.0);
        }
        let rate = (last.stored_cost - first.stored_cost) as f64 / period.as_secs_f64();
        let factor = 2.0 - backlog_cost as f64 / rate / TARGET_BACKLOG_SECONDS;
        (factor <= RATE_FACTORS.1).then(|| rate * factor.max(RATE_FACTORS.0))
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
            if position
                .1
                .is_some_and(|time| replica.get_age(time) < stall_timeout)
            {
                backlog_cost += get_cost(last_sequence) - get_cost(sequence);
            }
        }
        if is_current {
            self.progress_time = Some(replica.now);
        }
        backlog_cost
    }
}
