//! The rate at which this hub may append pushes to one lane, so that no serving member falls ever further behind (P5).
//!
//! Every hub sees every stream and every peer's vector, so each computes the same limit for the cluster, and takes the
//! share of it that its pushes have had of the recent batches. Landings are never delayed, but reduce all shares.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use weir_format::Lane;

use super::backlog::PeerBacklog;
use crate::Time;
use crate::hub::peers::Peers;
use crate::replica::Replica;

/// The cost a second that a hub may always append to the small lane.
const MIN_SMALL_RATE: f64 = (256 << 10) as f64;
/// How long a batch may take to become durable on a peer that keeps up.
const TRANSIT_TIME: Duration = Duration::from_secs(1);
/// The time constant of the averages that give this hub's share.
const SHARE_DECAY_SECONDS: f64 = 5.0;
/// The part of the limit that the members divide equally, so that a small share can grow.
const EQUAL_FRACTION: f64 = 0.1;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct RateLimiter {
    backlogs: BTreeMap<Arc<str>, PeerBacklog>,
    /// The lane's appended cost at each tick of the last [`TRANSIT_TIME`].
    appended_costs: VecDeque<(Time, u64)>,
    /// Decaying sums of the costs of this hub's pushes, and of all batches.
    own_cost: f64,
    total_cost: f64,
    slowest_hub: Option<Arc<str>>,
    /// The cost a second that this hub may append, while there is a `slowest_hub`.
    rate: f64,
    /// The cost that may be appended now. The last push may make it negative.
    credit: f64,
    /// What a push cost beyond a second's worth. It takes half of the rate, so that smaller pushes continue.
    debt: f64,
    next_warning_time: Time,
}

impl RateLimiter {
    /// Returns the hub for which the rate is limited, if it is.
    pub(super) fn get_slowest_hub(&self) -> Option<&Arc<str>> {
        self.slowest_hub.as_ref()
    }

    /// Whether a push of `cost` may be appended now.
    pub(super) fn allows_push(&self, cost: u64) -> bool {
        self.slowest_hub.is_none()
            || (self.credit > 0.0 && (self.debt <= 0.0 || cost as f64 <= self.rate))
    }

    pub(super) fn charge_push(&mut self, cost: u64) {
        let cost = cost as f64;
        self.own_cost += cost;
        if self.slowest_hub.is_some() {
            self.credit -= cost.min(self.rate);
            self.debt += (cost - self.rate).max(0.0);
        }
    }

    /// Updates the limit. With `is_far_behind`, this hub is the slow one, and gets the minimum rate.
    pub(super) fn tick(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        lane: Lane,
        is_far_behind: bool,
    ) {
        let (elapsed_seconds, recent_cost) = self.sample_appended_cost(replica, lane);
        let peer_limit = self.update_backlogs(replica, peers, lane, recent_cost);
        let own_limit = is_far_behind.then(|| (replica.name.clone(), 0.0));
        let Some((name, cluster_rate)) = own_limit.or(peer_limit) else {
            (self.slowest_hub, self.credit, self.debt) = (None, 0.0, 0.0);
            return;
        };
        let share = (1.0 - EQUAL_FRACTION) * (self.own_cost / self.total_cost.max(1.0)).min(1.0)
            + EQUAL_FRACTION / (1 + peers.list_members().count()) as f64;
        let rate = (cluster_rate * share).max(match lane {
            Lane::Small => MIN_SMALL_RATE,
            Lane::Bulk => replica.tuning.min_bulk_rate,
        });
        if self.credit < self.debt && replica.now >= self.next_warning_time {
            self.next_warning_time = replica.now + WARNING_INTERVAL;
            replica.log_warning(format!(
                "limiting pushes to about {rate:.0} bytes a second, because {name} does not keep up with them"
            ));
        }
        let increment = rate * elapsed_seconds;
        let excess = self.credit + increment - rate;
        let repayment = self.debt.min(excess.max(increment / 2.0));
        self.debt -= repayment;
        self.credit = (self.credit + increment - repayment).min(rate);
        self.rate = rate;
        self.slowest_hub = Some(name);
    }

    /// Returns the seconds since the last tick, and the cost of the batches of the last [`TRANSIT_TIME`].
    fn sample_appended_cost(&mut self, replica: &Replica, lane: Lane) -> (f64, u64) {
        let sample = (replica.now, replica.stream_costs.get_appended_cost(lane));
        let previous = self.appended_costs.back().copied().unwrap_or(sample);
        let elapsed_seconds = replica.get_age(previous.0).as_secs_f64();
        let decay = SHARE_DECAY_SECONDS / (SHARE_DECAY_SECONDS + elapsed_seconds);
        self.own_cost *= decay;
        self.total_cost = (self.total_cost + (sample.1 - previous.1) as f64) * decay;
        self.appended_costs.push_back(sample);
        let is_expired = |sample: &mut (Time, u64)| replica.get_age(sample.0) > TRANSIT_TIME;
        while self.appended_costs.pop_front_if(is_expired).is_some() {}
        (elapsed_seconds, sample.1 - self.appended_costs[0].1)
    }

    /// Returns the peer that needs the lowest limit for the cluster, with that limit.
    fn update_backlogs(
        &mut self,
        replica: &Replica,
        peers: &Peers,
        lane: Lane,
        recent_cost: u64,
    ) -> Option<(Arc<str>, f64)> {
        self.backlogs.retain(|name, _| peers.can_confirm(name));
        let serving_peers = peers.iter().filter(|(_, peer)| peer.can_confirm());
        let limits = serving_peers.filter_map(|(name, peer)| {
            let backlog = self.backlogs.entry(name.clone()).or_default();
            let rate = backlog.update_rate_limit(replica, lane, &peer.durable, recent_cost)?;
            Some((name.clone(), rate))
        });
        limits.min_by(|left, right| left.1.total_cmp(&right.1))
    }
}
