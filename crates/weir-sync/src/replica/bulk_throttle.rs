//! Keeps a hub's bulk feed from taking its link while a large push is still passing along the ring.
//!
//! Every subscriber needs its own copy, so the feed would otherwise leave the one copy that the acknowledgement
//! waits for a small share of the link (journal/large-pushes.md).

use std::time::Duration;

use crate::Time;

/// A pause in arriving bulk data of this length ends a burst.
const BURST_GAP: Duration = Duration::from_millis(500);
/// A smaller burst is over before throttling would shorten it.
const MIN_BURST_BYTES: usize = 16 << 20;
/// During a burst the feed sends one batch in this time, so it is never starved.
const THROTTLED_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct BulkThrottle {
    burst_bytes: usize,
    burst_end_time: Time,
    next_send_time: Time,
}

impl BulkThrottle {
    pub fn record_arrival(&mut self, now: Time, byte_count: usize) {
        self.burst_bytes = byte_count + if now < self.burst_end_time { self.burst_bytes } else { 0 };
        self.burst_end_time = now + BURST_GAP;
    }

    /// Returns the bytes after which a send to one subscriber must stop. A batch that starts below it is sent whole.
    pub fn take_budget(&mut self, now: Time) -> usize {
        if now >= self.burst_end_time || self.burst_bytes < MIN_BURST_BYTES {
            usize::MAX
        } else if now >= self.next_send_time {
            self.next_send_time = now + THROTTLED_INTERVAL;
            1
        } else {
            0
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_burst_in_progress_throttles_the_feed() {
        let mut throttle = BulkThrottle::default();
        let mut now = Duration::from_secs(1);
        throttle.record_arrival(now, MIN_BURST_BYTES - 1);
        assert_eq!(throttle.take_budget(now), usize::MAX);
        throttle.record_arrival(now, 1);
        assert_eq!([now, now, now + THROTTLED_INTERVAL].map(|time| throttle.take_budget(time)), [1, 0, 1]);
        now += BURST_GAP;
        assert_eq!(throttle.take_budget(now), usize::MAX);
        throttle.record_arrival(now, 1);
        assert_eq!(throttle.take_budget(now), usize::MAX);
    }
}
