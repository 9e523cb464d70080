//! A transfer that advances on a slow link. Moving to another hub would start its frames again.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::Time;

/// The most hubs that a leaf tries for a fast link. Each move doubles the time that the next hub gets.
pub(super) const MAX_TRIED_HUB_COUNT: usize = 6;
/// The least time that a hub may be silent during a transfer. On a slow link, one TLS record outlasts the usual limit.
pub(super) const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The bounds of the time that a transfer may show no progress. The buffers of a proxy hide the end of an upload.
const PROGRESS_TIMEOUTS: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(30));
/// The time after the last report of a slow hub until none counts as slow.
const SLOW_HUB_RETENTION: Duration = Duration::from_secs(60);

/// Decides whether the leaf stays at its hub while slow frames advance.
#[derive(Default)]
pub(super) struct SlowTransfer {
    /// The hubs to or from which a frame has been slow, or which the leaf has left for silence.
    slow_hubs: BTreeSet<String>,
    last_slow_hub_time: Time,
    progress_time: Time,
    /// When the transfer at the current hub began, if no other hub is likely to be faster.
    start_time: Option<Time>,
}

impl SlowTransfer {
    pub(super) fn record_slow_hub(&mut self, now: Time, hub: &str) {
        if now >= self.last_slow_hub_time + SLOW_HUB_RETENTION {
            self.slow_hubs.clear();
        }
        self.slow_hubs.insert(hub.to_owned());
        self.last_slow_hub_time = now;
    }

    /// Records that a slow frame has advanced at the current hub. The leaf stays once `required_hub_count` hubs are slow.
    pub(super) fn record_progress(&mut self, now: Time, required_hub_count: usize) {
        if !self.is_running(now) {
            self.start_time = (self.slow_hubs.len() >= required_hub_count).then_some(now);
        }
        self.progress_time = now;
    }

    pub(super) fn record_move(&mut self) {
        self.start_time = None;
    }

    /// Whether the leaf stays, since the transfer has been without progress for less time than it has run.
    pub(super) fn is_running(&self, now: Time) -> bool {
        self.start_time.is_some_and(|start_time| {
            let duration = self.progress_time - start_time;
            now < self.progress_time + duration.clamp(PROGRESS_TIMEOUTS.0, PROGRESS_TIMEOUTS.1)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_running_after_move(transfer: &mut SlowTransfer, seconds: u64, hub: &str) -> bool {
        let now = Time::from_secs(seconds);
        transfer.record_move();
        transfer.record_slow_hub(now, hub);
        transfer.record_progress(now, 3);
        transfer.is_running(now)
    }

    #[test]
    fn leaf_stays_only_after_slow_frames_at_enough_distinct_hubs() {
        let mut transfer = SlowTransfer::default();
        for (seconds, hub) in [(1, "a"), (3, "b"), (7, "a"), (15, "b")] {
            assert!(!is_running_after_move(&mut transfer, seconds, hub));
        }
        assert!(is_running_after_move(&mut transfer, 31, "c"));
        assert!(!transfer.is_running(Time::from_secs(31) + PROGRESS_TIMEOUTS.0));
        assert!(is_running_after_move(&mut transfer, 40, "a"));
        assert!(!is_running_after_move(&mut transfer, 100, "b"));
    }
}
