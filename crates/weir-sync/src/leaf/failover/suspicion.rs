//! When the current hub is suspect.

use std::time::Duration;

use super::HubLinks;
use super::slow_transfer::{MAX_TRIED_HUB_COUNT, MIN_SILENCE_TIMEOUT};
use crate::leaf::outbox::Outbox;
use crate::replica::{Replica, compute_backoff};
use crate::{ConnectionId, Time};

/// The greatest time that an answer may take, however often the leaf has moved.
const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(120);
/// How many heartbeats a hub may miss while something is waiting for it.
const MAX_MISSED_HEARTBEAT_COUNT: u32 = 2;
/// How long a hub must miss no two heartbeats in a row before the limits on its silence are the shortest again.
const SILENCE_BACKOFF_DURATION: Duration = Duration::from_secs(10);

/// What the rest of the leaf is waiting for at the current hub.
pub(in crate::leaf) struct HubUsage<'a> {
    pub outbox: &'a Outbox,
    /// The connection whose silence counts, since it carries the feed or answers pings.
    pub monitored_connection: Option<ConnectionId>,
    /// Whether a request may be waiting for that connection.
    pub is_awaited: bool,
    pub oldest_pull_time: Option<Time>,
    /// Whether the hub seems to reach no majority of the voters.
    pub lacks_majority: bool,
    /// Whether the hub withholds its feed or the answer to a query.
    pub is_stalled: bool,
}

/// The reasons to leave the current hub.
pub(super) struct Suspicion {
    pub is_silent: bool,
    pub is_unhealthy: bool,
    /// Whether another identity has left the hub for one of those two reasons, since this one connected.
    pub is_avoided: bool,
    pub lacks_majority: bool,
    pub is_stalled: bool,
    pub is_overdue: bool,
    pub is_hedge_due: bool,
}

impl Suspicion {
    /// Whether the hub seems to have failed, as opposed to being slow.
    pub(super) fn is_failure(&self) -> bool {
        (self.is_silent || self.is_unhealthy) && !self.is_avoided
    }

    /// Whether a shortage of CPU on a working hub explains it.
    pub(super) fn may_be_load(&self) -> bool {
        !self.is_silent && !self.is_unhealthy && !self.lacks_majority
    }

    pub(super) fn is_slowness(&self) -> bool {
        self.lacks_majority || self.is_stalled || self.is_overdue || self.is_hedge_due
    }

    /// Returns `None` if the hub is not suspect.
    pub(super) fn describe(&self) -> Option<&'static str> {
        let reasons = [
            (self.is_silent, "is silent"),
            (self.is_unhealthy, "is not serving, or lags"),
            (self.is_avoided, "has failed for another identity"),
            (self.lacks_majority, "does not answer for the leader"),
            (self.is_stalled, "withholds data"),
            (self.is_overdue || self.is_hedge_due, "is slow"),
        ];
        (reasons.into_iter()).find_map(|(holds, text)| holds.then_some(text))
    }
}

impl HubLinks {
    pub(super) fn assess_hub(&self, replica: &Replica, usage: &HubUsage<'_>) -> Suspicion {
        let [connection, _] = self.get_connections();
        // Any request or answer may be behind a slow frame.
        let is_answer_expected = !self.slow_transfer.is_running(replica.now);
        Suspicion {
            is_silent: self.is_awaited_hub_silent(replica, usage)
                || connection.is_some_and(|id| self.is_connection_silent(replica, usage, id)),
            is_unhealthy: !self.current.as_ref().is_some_and(|link| {
                self.is_acceptable(replica, link) && self.order.contains(&link.hub)
            }),
            is_avoided: self.current.as_ref().is_some_and(|link| {
                (replica.failure_backoff)
                    .get_departure_time(replica.now, &link.hub.name)
                    .is_some_and(|time| link.start_time < time)
            }),
            lacks_majority: is_answer_expected && usage.lacks_majority,
            is_stalled: is_answer_expected && usage.is_stalled,
            is_overdue: is_answer_expected && self.is_hub_slow(replica, usage),
            is_hedge_due: self
                .get_hedge_deadline(usage.outbox)
                .is_some_and(|deadline| deadline <= replica.now),
        }
    }

    pub(super) fn is_connection_silent(
        &self,
        replica: &Replica,
        usage: &HubUsage<'_>,
        id: ConnectionId,
    ) -> bool {
        let exponent = self.silent_move_count.saturating_sub(1);
        let timeout = compute_backoff(replica.tuning.failover_timeout, exponent, Duration::MAX);
        let timeout = match self.slow_transfer.is_running(replica.now) {
            true => timeout.max(MIN_SILENCE_TIMEOUT),
            false => timeout,
        };
        usage.monitored_connection == Some(id)
            && replica
                .connections
                .get(&id)
                .is_none_or(|connection| connection.get_silence(replica.now) >= timeout)
    }

    pub(super) fn update_silence_backoff(&mut self, replica: &Replica) {
        let [id, _] = self.get_connections();
        let threshold = replica.tuning.heartbeat_interval * MAX_MISSED_HEARTBEAT_COUNT;
        if let Some(connection) = id.and_then(|id| replica.connections.get(&id))
            && connection.get_silence(replica.now) >= threshold
        {
            self.last_silence_time = replica.now;
        } else if replica.get_age(self.last_silence_time) >= SILENCE_BACKOFF_DURATION {
            self.silent_move_count = 0;
        }
    }

    /// Whether the hub has missed two heartbeats while a push or a request is waiting for it. Idle leaves wait for
    /// the failover timeout, so a short stall of a hub moves only the few that gain from it.
    fn is_awaited_hub_silent(&self, replica: &Replica, usage: &HubUsage<'_>) -> bool {
        let [id, _] = self.get_connections();
        let Some(connection) = id.and_then(|id| replica.connections.get(&id)) else {
            return false;
        };
        let timeout = compute_backoff(
            replica.tuning.heartbeat_interval * MAX_MISSED_HEARTBEAT_COUNT,
            self.timeout_backoff_exponent
                .max(self.silent_move_count.saturating_sub(1)),
            Duration::MAX,
        );
        connection.get_silence(replica.now) >= timeout
            && !self.slow_transfer.is_running(replica.now)
            && (usage.outbox.is_overdue(replica.now, timeout)
                || (usage.monitored_connection == id && usage.is_awaited))
    }

    /// Returns when the pushes in flight will have taken much longer than usual.
    pub(in crate::leaf) fn get_hedge_deadline(&self, outbox: &Outbox) -> Option<Time> {
        outbox.get_hedge_deadline(self.push_hedge.get_timeout()?)
    }

    /// Notes that a slow frame has advanced on the connection `id`, which may also be one of a hedged fetch.
    pub(in crate::leaf) fn record_slow_frame(
        &mut self,
        replica: &Replica,
        now: Time,
        id: ConnectionId,
    ) {
        if let Some(connection) = replica.connections.get(&id) {
            self.slow_transfer.record_slow_hub(now, &connection.name);
        }
        if !self.get_connections().contains(&Some(id)) {
            return;
        }
        // With a timeout that has doubled this often, each further attempt would cost minutes.
        let required_hub_count = match self.timeout_backoff_exponent as usize {
            MAX_TRIED_HUB_COUNT.. => 1,
            _ => self.order.len().min(MAX_TRIED_HUB_COUNT),
        };
        self.slow_transfer.record_progress(now, required_hub_count);
    }

    /// Whether the current hub has left a push or a pull unanswered for too long.
    fn is_hub_slow(&self, replica: &Replica, usage: &HubUsage<'_>) -> bool {
        let tuning = &replica.tuning;
        let timeout = compute_backoff(
            tuning.failover_timeout,
            self.timeout_backoff_exponent,
            MAX_ANSWER_TIMEOUT,
        );
        usage.outbox.is_overdue(replica.now, timeout)
            || usage
                .oldest_pull_time
                .is_some_and(|time| replica.get_age(time) >= timeout)
    }

    /// Shortens the time that an answer may take again, after one that took only `latency`.
    pub(in crate::leaf) fn record_answer_latency(
        &mut self,
        replica: &mut Replica,
        latency: Duration,
    ) {
        replica.dial_budget.record_answer();
        self.push_hedge.record_answer(latency);
        let timeout = compute_backoff(
            replica.tuning.failover_timeout,
            self.timeout_backoff_exponent,
            Duration::MAX,
        );
        if latency < timeout / 4 {
            self.timeout_backoff_exponent = self.timeout_backoff_exponent.saturating_sub(1);
        }
    }
}
