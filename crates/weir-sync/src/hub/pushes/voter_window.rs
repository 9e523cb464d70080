//! Keeps pushes from starving landings (journal/design/hub-admission.md).
//!
//! Any two hubs acknowledge a push, but a landing waits until the leader and a majority of the voters have stored all
//! earlier batches of its streams. So while there are landings, a hub's small stream stays about [`TARGET_DELAY`] ahead of
//! those hubs. A hub that stores nothing does not count, so a dead, paused or hung one limits nothing.
//!
//! While hubs are short of CPU, the window may shrink to a few pushes, and the majority's applies without landings too
//! (journal/design/push-admission.md).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_format::Lane;
use weir_protocol::TipPosition;

use crate::Time;
use crate::hub::peers::Peers;
use crate::replica::Replica;

/// A hub may lack as much as it has stored within this time and two round trips.
const TARGET_DELAY: Duration = Duration::from_millis(250);
/// The cost that it may lack at any rate, unless it is congested: about 170 small pushes.
const MIN_WINDOW_COST: u64 = 1 << 20;
/// The same for a congested hub, which is late while it or this hub is short of CPU: about four small pushes.
const MIN_CONGESTED_WINDOW_COST: u64 = 24 << 10;
/// After a congestion, the minimum grows by its value divided by this in each tick. It is restored in 3 s.
const WINDOW_GROWTH_DIVISOR: u64 = 16;
/// For how long after a change of the tip log the window applies.
const LANDING_TIMEOUT: Duration = Duration::from_secs(10);
/// A hub that has stored nothing for this long, beyond two round trips, does not count.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

/// The hubs that a landing waits for, as this hub knows them.
pub(crate) struct LandingQuorum<'a> {
    pub leader: Option<&'a str>,
    pub voters: &'a [String],
    pub last_commit: TipPosition,
}

#[derive(Default)]
pub(super) struct VoterWindow {
    /// The cost that may be appended until the next tick. `None` is no limit.
    credit: Option<i64>,
    last_commit: TipPosition,
    /// When that last changed.
    commit_time: Option<Time>,
    streams: BTreeMap<String, VoterStream>,
}

/// How much of this hub's small stream one voter holds.
#[derive(Default)]
struct VoterStream {
    /// The time, the stored cost and the appended cost at recent ticks, oldest first.
    samples: VecDeque<(Time, u64, u64)>,
    /// What replaces [`MIN_WINDOW_COST`] since the voter was congested.
    reduced_min_cost: Option<u64>,
    /// When the voter last stored something, or lacked nothing.
    progress_time: Time,
    /// The cost of the whole stream at the last tick.
    appended_cost: u64,
    /// A cost that the voter has not reached yet, and when this hub had appended it.
    probe: Option<(Time, u64)>,
    /// The least time that it has taken to store a batch and to say so.
    min_round_trip: Option<Duration>,
}

impl VoterStream {
    /// Returns the cost that may be appended now for this voter's sake. `None` is no limit.
    /// `is_busy` says that the voter or this hub is short of CPU.
    fn update_credit(
        &mut self,
        now: Time,
        appended_cost: u64,
        stored_cost: u64,
        is_busy: bool,
    ) -> Option<u64> {
        let previous_cost = self.samples.back().map_or(stored_cost, |sample| sample.1);
        if stored_cost > previous_cost || stored_cost == appended_cost {
            self.progress_time = now;
        }
        let earlier_cost = std::mem::replace(&mut self.appended_cost, appended_cost);
        if earlier_cost < appended_cost {
            self.probe.get_or_insert((now, earlier_cost + 1));
        }
        if let Some((time, _)) = self.probe.take_if(|(_, cost)| *cost <= stored_cost) {
            self.min_round_trip = Some((now - time).min(self.min_round_trip.unwrap_or(now - time)));
        }
        let latency = 2 * self.min_round_trip.unwrap_or_default();
        self.samples.push_back((now, stored_cost, appended_cost));
        let is_old = |sample: &(Time, u64, u64)| now - sample.0 >= TARGET_DELAY + latency;
        while self.samples.get(1).is_some_and(is_old) {
            self.samples.pop_front();
        }
        let oldest = &self.samples[0];
        self.reduced_min_cost = if is_busy && is_old(oldest) && stored_cost < oldest.2 {
            Some(MIN_CONGESTED_WINDOW_COST)
        } else {
            (self.reduced_min_cost)
                .map(|cost| cost + cost / WINDOW_GROWTH_DIVISOR)
                .filter(|&cost| cost < MIN_WINDOW_COST)
        };
        let min_cost = self.reduced_min_cost.unwrap_or(MIN_WINDOW_COST);
        let window_cost = stored_cost.saturating_sub(oldest.1).max(min_cost);
        let free_cost = window_cost.saturating_sub(appended_cost - stored_cost);
        // A backlog from before the window applied drains at half of the voter's rate, and stops no push meanwhile.
        let credit = free_cost.max(stored_cost.saturating_sub(previous_cost) / 2);
        (now - self.progress_time < PROGRESS_TIMEOUT + latency).then_some(credit)
    }
}

impl VoterWindow {
    pub(super) fn allows_push(&self) -> bool {
        self.credit.is_none_or(|credit| credit > 0)
    }

    /// Whether a voter was congested in the last seconds, and the window applies.
    pub(super) fn is_congested(&self) -> bool {
        self.credit.is_some() && self.has_reduced_stream()
    }

    fn has_reduced_stream(&self) -> bool {
        (self.streams.values()).any(|stream| stream.reduced_min_cost.is_some())
    }

    pub(super) fn charge_push(&mut self, cost: u64) {
        self.credit = self.credit.map(|credit| credit - cost as i64);
    }

    pub(super) fn tick(&mut self, replica: &Replica, peers: &Peers, quorum: &LandingQuorum<'_>) {
        if std::mem::replace(&mut self.last_commit, quorum.last_commit) != quorum.last_commit {
            self.commit_time = Some(replica.now);
        }
        let origin = replica.get_origins()[Lane::Small];
        let last_sequence = replica.storage.staged.get(origin);
        let get_cost = |sequence: u64| {
            (replica.stream_costs).get_prefix_cost(origin, sequence.min(last_sequence))
        };
        self.streams.retain(|name, _| quorum.voters.contains(name));
        let (mut credits, mut leader_credit) = (Vec::new(), u64::MAX);
        for name in quorum.voters {
            let credit = match peers.get(name) {
                None if **name == *replica.name => Some(u64::MAX),
                Some(peer) if peer.can_confirm() && peer.is_responsive(replica) => {
                    let stream = self
                        .streams
                        .entry(name.clone())
                        .or_insert_with(|| VoterStream {
                            appended_cost: get_cost(last_sequence),
                            progress_time: replica.now,
                            ..VoterStream::default()
                        });
                    let stored_cost = get_cost(peer.durable.get(origin));
                    let is_busy = replica.is_short_of_cpu()
                        || (peer.get_connection(replica, Lane::Small))
                            .is_some_and(|id| replica.is_hub_busy(id));
                    stream.update_credit(replica.now, get_cost(last_sequence), stored_cost, is_busy)
                }
                _ => None,
            };
            credits.extend(credit);
            if quorum.leader == Some(name) {
                leader_credit = credit.unwrap_or(u64::MAX);
            }
        }
        credits.sort_unstable_by(|left, right| right.cmp(left));
        let majority_credit = credits.get(quorum.voters.len() / 2).copied();
        let has_landings =
            (self.commit_time).is_some_and(|time| replica.get_age(time) < LANDING_TIMEOUT);
        let credit = match has_landings {
            true => majority_credit.map(|credit| credit.min(leader_credit)),
            false => majority_credit.filter(|_| self.has_reduced_stream()),
        };
        self.credit = credit.and_then(|credit| credit.try_into().ok());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);

    /// Offers unlimited pushes for 20 s to a voter that stores `tick_cost` in each tick, `latency_tick_count` ticks after
    /// their appending at the earliest. Returns the share of its rate that the last 10 s used, and its final backlog in ticks.
    fn simulate_voter(tick_cost: u64, latency_tick_count: usize) -> (f64, u64) {
        let (mut stream, mut stored_costs) = (VoterStream::default(), vec![0]);
        let mut appended_costs = vec![0; latency_tick_count + 1];
        for tick in 0..400 {
            let (appended_cost, stored_cost) = (
                appended_costs[tick + latency_tick_count],
                stored_costs[tick],
            );
            let credit =
                stream.update_credit(TICK * tick as u32, appended_cost, stored_cost, false);
            appended_costs.push(appended_cost + credit.expect("the voter advances"));
            stored_costs.push(appended_costs[tick + 1].min(stored_cost + tick_cost));
        }
        let share = (stored_costs[400] - stored_costs[200]) as f64 / (200 * tick_cost) as f64;
        (
            share,
            (appended_costs.last().unwrap() - stored_costs[400]) / tick_cost,
        )
    }

    #[test]
    fn a_voter_stays_busy_with_a_short_backlog_at_any_rate_and_latency() {
        for (tick_cost, latency_tick_count) in [(200_000, 0), (10_000_000, 1), (2_000_000, 10)] {
            let (share, backlog_tick_count) = simulate_voter(tick_cost, latency_tick_count);
            assert!(share > 0.95, "{tick_cost}: {share}");
            let max_count = 8 + 2 * latency_tick_count as u64;
            assert!(
                backlog_tick_count <= max_count,
                "{tick_cost}: {backlog_tick_count}"
            );
        }
    }

    #[test]
    fn a_voter_that_stores_nothing_limits_nothing() {
        let mut stream = VoterStream::default();
        let credits =
            [Time::ZERO, PROGRESS_TIMEOUT].map(|now| stream.update_credit(now, 1 << 30, 0, false));
        assert_eq!(credits, [Some(0), None]);
    }
}
