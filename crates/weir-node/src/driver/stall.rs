//! Noticing, from outside, that a thread on which every push depends is blocked.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_consensus::STALL_TIMEOUT;

/// Times the steps of one thread.
#[derive(Default)]
pub(crate) struct StallTimer {
    step_start_time: Mutex<Option<Instant>>,
}

impl StallTimer {
    pub(super) fn begin_step(&self, now: Instant) {
        *self.step_start_time.lock() = Some(now);
    }

    pub(super) fn end_step(&self) {
        *self.step_start_time.lock() = None;
    }

    /// Returns the duration of the current step, if that is past the timeout.
    pub(super) fn get_stall_duration(&self, now: Instant) -> Option<Duration> {
        self.get_step_duration(now)
            .filter(|&duration| duration >= STALL_TIMEOUT)
    }

    pub(super) fn get_step_duration(&self, now: Instant) -> Option<Duration> {
        Some(now.saturating_duration_since((*self.step_start_time.lock())?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_running_step_past_the_timeout_is_a_stall() {
        let (timer, start_time) = (StallTimer::default(), Instant::now());
        timer.begin_step(start_time);
        assert_eq!(
            timer.get_stall_duration(start_time + STALL_TIMEOUT / 2),
            None
        );
        assert_eq!(
            timer.get_stall_duration(start_time + STALL_TIMEOUT),
            Some(STALL_TIMEOUT)
        );
        timer.end_step();
        assert_eq!(timer.get_stall_duration(start_time + STALL_TIMEOUT), None);
    }
}
