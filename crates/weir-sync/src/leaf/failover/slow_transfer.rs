//! A transfer that advances on a slow link. Moving to another hub would start its frames again.

use std::time::Duration;

use crate::Time;

/// After this many moves from slow hubs, the cause is probably the leaf's own link.
pub(super) const MIN_MOVE_COUNT: u32 = 2;
/// The least time that a hub may be silent during a transfer. On a slow link, one TLS record outlasts the usual limit.
pub(super) const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The bounds of the time that a transfer may show no progress. The buffers of a proxy hide the end of an upload.
const PROGRESS_TIMEOUTS: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(30));

#[derive(Clone, Copy)]
pub(super) struct SlowTransfer {
    pub start_time: Time,
    pub progress_time: Time,
}

impl SlowTransfer {
    /// Whether it has been without progress for less time than it has run.
    pub(super) fn is_running(&self, now: Time) -> bool {
        let duration = self.progress_time - self.start_time;
        now < self.progress_time + duration.clamp(PROGRESS_TIMEOUTS.0, PROGRESS_TIMEOUTS.1)
    }
}
