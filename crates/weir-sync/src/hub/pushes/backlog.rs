//! Measuring how fast a peer that is behind stores the batches of one lane.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_consensus::STALL_TIMEOUT;
use weir_format::{Lane, Origin, VersionVector};

use crate::Time;
use crate::replica::Replica;

/// The shortest and the longest period over which a peer's rate is measured.
const RATE_PERIODS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(10));
/// The backlog, in seconds at the peer's rate, at which the hubs append as fast as the peer stores.
const TARGET_BACKLOG_SECONDS: f64 = 10.0;
/// The range of the rate limit, as a multiple of the peer's rate. Above it there is no limit.
const RATE_FACTORS: (f64, f64) = (0.5, 1.5);

#[derive(Default)]
pub(super) struct PeerBacklog {
    /// The last sequence number of each origin that both hubs hold, and when that last rose.
    positions: BTreeMap<Origin, (u64, Option<Time>)>,
    stored_cost: u64,
    /// The values of `stored_cost` since the peer fell behind, each with the time at which it was reached.
    samples: VecDeque<(Time, u64)>,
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
        let backlog_cost = self.update_positions(replica, lane, durable);
        if backlog_cost <= recent_cost {
            self.samples.clear();
        } else if self.stored_cost > previous_cost {
            self.samples.push_back((replica.now, self.stored_cost));
            let is_expired = |sample: &mut (Time, u64)| replica.get_age(sample.0) > RATE_PERIODS.1;
            while self.samples.pop_front_if(is_expired).is_some() {}
        }
        let (first, last) = (self.samples.front()?, self.samples.back()?);
        let period = Some(last.0 - first.0).filter(|&period| period >= RATE_PERIODS.0)?;
        let rate = (last.1 - first.1) as f64 / period.as_secs_f64();
        let factor = 2.0 - backlog_cost as f64 / rate / TARGET_BACKLOG_SECONDS;
        (factor <= RATE_FACTORS.1).then(|| rate * factor.max(RATE_FACTORS.0))
    }

    /// Returns the cost of what the peer lacks of the streams in which it advances. Fewer pushes would not help the others.
    fn update_positions(&mut self, replica: &Replica, lane: Lane, durable: &VersionVector) -> u64 {
        let mut backlog_cost = 0;
        let streams = replica.storage.staged.iter();
        for (origin, last_sequence) in streams.filter(|(origin, _)| origin.lane() == lane) {
            let get_cost = |sequence| replica.stream_costs.get_prefix_cost(origin, sequence);
            let sequence = durable.get(origin).min(last_sequence);
            let position = self.positions.entry(origin).or_insert((sequence, None));
            if sequence > position.0 {
                self.stored_cost += get_cost(sequence) - get_cost(position.0);
                *position = (sequence, Some(replica.now));
            }
            if position
                .1
                .is_some_and(|time| replica.get_age(time) < STALL_TIMEOUT)
            {
                backlog_cost += get_cost(last_sequence) - get_cost(sequence);
            }
        }
        backlog_cost
    }
}
