//! Noticing that a hub has more work than CPU, which is no fault (journal/design/hub-admission.md).

use std::time::{Duration, Instant};

/// Work that has waited for this long is late. A leaf hedges a push no sooner.
const LATE_DELAY: Duration = Duration::from_millis(30);
/// This many late frames are a backlog. Fewer may only have met a pause of the state machine's thread.
const MIN_LATE_FRAME_COUNT: usize = 32;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A hub whose flush takes this long is slow for another reason than its load.
const SLOW_FLUSH_DURATION: Duration = Duration::from_millis(200);

pub(super) struct BacklogMonitor {
    late_frame_count: usize,
    next_check_time: Instant,
}

impl BacklogMonitor {
    pub(super) fn new() -> Self {
        Self {
            late_frame_count: 0,
            next_check_time: Instant::now(),
        }
    }

    /// Notes that a frame has waited for the state machine for `delay`.
    pub(super) fn record_frame(&mut self, delay: Duration) {
        self.late_frame_count += usize::from(delay >= LATE_DELAY);
    }

    /// Returns whether a check is due at `now`, and finds a backlog since the last one.
    pub(super) fn check_backlog(&mut self, now: Instant, driver: &super::DriverHandle) -> bool {
        if now < self.next_check_time {
            return false;
        }
        self.next_check_time = now + CHECK_INTERVAL;
        (std::mem::take(&mut self.late_frame_count) >= MIN_LATE_FRAME_COUNT
            || driver.scheduler().job_threads.get_core_delay() >= LATE_DELAY)
            && driver.get_flush_duration() < Some(SLOW_FLUSH_DURATION)
    }
}
