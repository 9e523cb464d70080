//! Times the flushes of one file, so that a hung disk can be told from one that is only slow.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// A disk whose flush takes this long is stalled.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A flush that takes this long has hung, however slow the earlier ones were.
const MAX_FLUSH_DURATION: Duration = Duration::from_secs(120);
/// How long a finished flush describes its disk.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);
/// One flush can be several fsyncs, so a smaller ratio between two durations says nothing about the disks.
const SLOWDOWN_FACTOR: u32 = 4;

/// Whether a flush that has been running for `age` is far slower than one of `duration`.
pub(crate) fn is_far_slower(age: Duration, duration: Duration) -> bool {
    age / SLOWDOWN_FACTOR > duration
}

#[derive(Default)]
pub(crate) struct FlushTimer {
    start_time: Option<Time>,
    /// The end time and duration of each recent flush that is longer than all later ones, oldest first.
    samples: VecDeque<(Time, Duration)>,
    /// Of the last two flushes, the newer one first.
    last_durations: [Duration; 2],
}

impl FlushTimer {
    /// Takes the `start_time` of the unfinished flush, if there is one. A change means that the previous one has ended.
    pub(crate) fn update(&mut self, now: Time, start_time: Option<Time>) {
        if let Some(previous) = std::mem::replace(&mut self.start_time, start_time)
            && Some(previous) != start_time
        {
            let duration = now.saturating_sub(previous);
            self.last_durations = [duration, self.last_durations[0]];
            while self.samples.back().is_some_and(|last| last.1 <= duration) {
                self.samples.pop_back();
            }
            self.samples.push_back((now, duration));
        }
        let is_expired = |sample: &mut (Time, Duration)| now >= sample.0 + SAMPLE_LIFETIME;
        while self.samples.pop_front_if(is_expired).is_some() {}
    }

    /// Returns for how long the unfinished flush has been running, or zero.
    pub(crate) fn get_age(&self, now: Time) -> Duration {
        now.saturating_sub(self.start_time.unwrap_or(now))
    }

    /// Whether the unfinished flush is past [`STALL_TIMEOUT`], and far slower than the recent ones and the last one.
    pub(crate) fn is_hung(&self, now: Time) -> bool {
        let timeout = self.get_peak().max(self.last_durations[0]) * SLOWDOWN_FACTOR;
        self.get_age(now) >= timeout.clamp(STALL_TIMEOUT, MAX_FLUSH_DURATION)
    }

    /// Returns the shorter of the last two flushes, which a single hang does not raise.
    pub(crate) fn get_usual_duration(&self) -> Duration {
        let [last, previous] = self.last_durations;
        last.min(previous).min(MAX_FLUSH_DURATION)
    }

    /// Returns the duration of the longest flush that has finished recently, or zero.
    pub(crate) fn get_peak(&self) -> Duration {
        self.samples.front().map_or(Duration::ZERO, |first| first.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peak_is_the_longest_flush_that_has_not_expired() {
        let seconds = Duration::from_secs;
        let mut timer = FlushTimer::default();
        for (now, start_time, expected_age, expected_peak) in [
            (0, Some(0), 0, 0),
            (2, Some(0), 2, 0),
            (3, Some(3), 0, 3),
            (4, None, 0, 3),
            (13, None, 0, 1),
            (14, None, 0, 0),
        ] {
            timer.update(seconds(now), start_time.map(seconds));
            assert_eq!(
                (timer.get_age(seconds(now)), timer.get_peak()),
                (seconds(expected_age), seconds(expected_peak))
            );
        }
    }

    #[test]
    fn a_flush_has_hung_only_if_it_is_far_slower_than_the_last() {
        let seconds = Duration::from_secs;
        for (last_duration, expected_timeout) in [(0, 5), (1, 5), (6, 24), (600, 120)] {
            let mut timer = FlushTimer::default();
            timer.update(seconds(0), Some(seconds(0)));
            timer.update(seconds(last_duration), None);
            timer.update(seconds(1000), Some(seconds(1000)));
            assert!(!timer.is_hung(seconds(999 + expected_timeout)));
            assert!(timer.is_hung(seconds(1000 + expected_timeout)));
            assert_eq!(timer.get_usual_duration(), Duration::ZERO);
        }
    }
}
