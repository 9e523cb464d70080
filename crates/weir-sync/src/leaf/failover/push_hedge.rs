//! When a push is so much slower than usual that another hub is worth a handshake (journal/design/failover.md).

use std::time::Duration;

/// A push is slow after this many times the usual latency, and at least after the minimum.
const LATENCY_FACTOR: u32 = 4;
const MIN_TIMEOUT: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(super) struct PushHedge {
    /// A moving average of the acknowledgements' latency.
    usual_latency: Duration,
    /// If the next hub is slow too, the cause is probably the push or the leaf's link.
    has_moved_since_answer: bool,
}

impl PushHedge {
    /// Returns how long a push may stay unanswered, or `None` if the leaf has already tried another hub.
    pub(super) fn get_timeout(&self) -> Option<Duration> {
        let timeout = MIN_TIMEOUT.max(self.usual_latency * LATENCY_FACTOR);
        (!self.has_moved_since_answer).then_some(timeout)
    }

    pub(super) fn record_answer(&mut self, latency: Duration) {
        self.usual_latency = (self.usual_latency + latency) / 2;
        self.has_moved_since_answer = false;
    }

    pub(super) fn record_move(&mut self) {
        self.has_moved_since_answer = true;
    }
}
