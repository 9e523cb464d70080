//! Limits how often a leaf leaves hubs that seem to have failed (journal/design/overload.md).
//!
//! Hubs that are all short of CPU seem silent or lagging again and again, whereas the failure of one follows a period
//! without such suspicion. So the first search is immediate, whatever the leaf has spent on slow answers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::compute_backoff;
use crate::Time;

/// The delays of the second search and of the last.
const SEARCH_DELAYS: (Duration, Duration) = (Duration::from_millis(125), Duration::from_secs(8));
/// The most searches that the failure of one hub explains. More mean that every hub is overloaded.
const MAX_SINGLE_FAILURE_SEARCH_COUNT: u32 = 2;
/// The time without a suspicion after which the next search is immediate again.
const RESET_INTERVAL: Duration = Duration::from_secs(10);
/// For how long all identities avoid a hub that one has left. A lossy hub seems healthy between its losses.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);

/// It is shared by all of a leaf's identities.
#[derive(Default)]
pub(crate) struct FailureBackoff {
    search_count: u32,
    last_suspicion_time: Time,
    /// When an identity last left each hub because that had failed.
    departure_times: BTreeMap<String, Time>,
}

impl FailureBackoff {
    pub(crate) fn record_suspicion(&mut self, now: Time) {
        if now >= self.last_suspicion_time + RESET_INTERVAL {
            self.search_count = 0;
        }
        self.last_suspicion_time = now;
    }

    /// Returns how long a hub must stay suspect before the leaf dials another.
    pub(crate) fn get_delay(&self) -> Duration {
        (self.search_count.checked_sub(1)).map_or(Duration::ZERO, |exponent| {
            compute_backoff(SEARCH_DELAYS.0, exponent, SEARCH_DELAYS.1)
        })
    }

    /// Returns how long an identity waits for an avoided hub that it still hears, before it follows the others.
    pub(crate) fn get_following_delay(&self) -> Duration {
        if self.search_count <= MAX_SINGLE_FAILURE_SEARCH_COUNT {
            return Duration::ZERO;
        }
        self.get_delay()
    }

    pub(crate) fn record_search(&mut self) {
        self.search_count = self.search_count.saturating_add(1);
    }

    pub(crate) fn record_departure(&mut self, now: Time, hub: &str) {
        self.departure_times.insert(hub.to_owned(), now);
    }

    /// Returns when an identity left `hub`, if the leaf still avoids it.
    pub(crate) fn get_departure_time(&self, now: Time, hub: &str) -> Option<Time> {
        let time = self.departure_times.get(hub).copied();
        time.filter(|&time| now < time + AVOIDANCE_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identities_follow_at_once_only_until_searches_repeat() {
        let mut backoff = FailureBackoff::default();
        let delays = [(); 4].map(|()| {
            backoff.record_search();
            backoff.get_following_delay().as_millis()
        });
        assert_eq!(delays, [0, 0, 500, 1000]);
    }
}
