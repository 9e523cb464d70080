//! The rate at which a node sends bulk data: the highest that adds no queueing delay to the small lane.
//!
//! While it sends, the node times probes on small-lane connections. A round trip above the recent minimum means that
//! bulk data is queued in front of small pushes. journal/design/large-pushes.md has the measurements behind the constants.

use std::time::Duration;

use crate::Time;

/// The queueing delay above which a hub's rate falls. An acknowledgement passes through three such queues.
pub(super) const HUB_TARGET_DELAY: Duration = Duration::from_millis(2);
/// A leaf's probe is answered through its hub's queue. With the same target, its push would yield to that hub's feed.
pub(super) const LEAF_TARGET_DELAY: Duration = Duration::from_millis(8);
/// A target is at least this multiple of the jitter, which is averaged over about `JITTER_PROBE_COUNT` probes. Busy
/// machines delay most probes whatever the rate, which would otherwise fall to its minimum.
const JITTER_MULTIPLE: f64 = 1.4;
const JITTER_PROBE_COUNT: u32 = 64;
/// A decrease takes the ratio of the queueing delay to this off the rate, and at most `MAX_DECREASE`.
const DECREASE_DELAY: Duration = Duration::from_millis(30);
const MAX_DECREASE: f64 = 0.5;
/// The relative increase for each probe. It starts low after a decrease, and accelerates while no queue forms.
const MIN_GROWTH: f64 = 0.005;
const MAX_GROWTH: f64 = 0.1;
const GROWTH_ACCELERATION: f64 = 1.1;
/// The rate starts at this multiple of the minimum.
const INITIAL_RATE_MULTIPLE: f64 = 8.0;
/// The rate stays between these multiples of the sustained rate, so that noise moves it little.
const SUSTAINED_RATE_BOUNDS: (f64, f64) = (0.9, 2.0);
/// The sustained rate is a mean over at least this many target delays.
const MEASUREMENT_TARGET_MULTIPLE: u32 = 50;
/// A probe that is late by this many target delays holds sending at the minimum rate, which bounds the queue.
const OVERDUE_TARGET_MULTIPLE: u32 = 3;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(4);
/// After this long an unanswered probe is replaced.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The base round trip and the sustained rate cover the last one to two such intervals. Delay that bulk data does not
/// cause therefore stops counting soon.
const HISTORY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct BulkRate {
    target_delay: Duration,
    min_rate: f64,
    bytes_per_second: f64,
    growth: f64,
    /// The moving average of the round trips' second difference. A queue changes steadily, and adds little to it.
    jitter: Duration,
    /// The minimum round trip of the previous and the current interval.
    base_round_trips: [Duration; 2],
    /// For the same intervals, the highest mean rate that left no queue, or 0.
    sustained_rates: [f64; 2],
    interval_end_time: Time,
    /// The start of the current measurement of the mean rate, and the bytes sent since.
    measurement: (Time, usize),
    /// The last two round trips, newest first.
    recent_round_trips: [Duration; 2],
    last_probe_time: Time,
    is_probe_pending: bool,
}

impl BulkRate {
    pub(crate) fn new(now: Time, target_delay: Duration, min_rate: f64) -> Self {
        Self {
            target_delay,
            min_rate,
            bytes_per_second: min_rate * INITIAL_RATE_MULTIPLE,
            growth: MAX_GROWTH,
            jitter: Duration::ZERO,
            base_round_trips: [Duration::MAX; 2],
            sustained_rates: [0.0; 2],
            interval_end_time: now + HISTORY_INTERVAL,
            measurement: (now, 0),
            recent_round_trips: [Duration::ZERO; 2],
            last_probe_time: Time::ZERO,
            is_probe_pending: false,
        }
    }

    pub(crate) fn get_bytes_per_second(&self, now: Time) -> f64 {
        let is_overdue =
            self.is_probe_pending && now - self.last_probe_time > self.get_overdue_round_trip();
        if is_overdue {
            self.min_rate
        } else {
            self.bytes_per_second
        }
    }

    pub(crate) fn record_send(&mut self, byte_count: usize) {
        self.measurement.1 += byte_count;
    }

    /// Returns whether to send a probe now. Its answer must bring `now` back to [`BulkRate::finish_probe`].
    pub(crate) fn begin_probe(&mut self, now: Time) -> bool {
        let interval = if self.is_probe_pending {
            PROBE_TIMEOUT
        } else {
            MIN_PROBE_INTERVAL
        };
        if now < self.last_probe_time + interval {
            return false;
        }
        if now >= self.interval_end_time + HISTORY_INTERVAL {
            *self = Self::new(now, self.target_delay, self.min_rate);
        }
        (self.last_probe_time, self.is_probe_pending) = (now, true);
        true
    }

    /// Adjusts the rate to the first answer to the latest probe, and returns false for any other answer.
    /// `is_rate_limited` says whether data has been waiting without a pause since the previous adjustment.
    pub(crate) fn finish_probe(
        &mut self,
        now: Time,
        probe_time: Time,
        is_rate_limited: bool,
    ) -> bool {
        let is_latest = probe_time.as_micros() == self.last_probe_time.as_micros();
        if !is_latest || !std::mem::take(&mut self.is_probe_pending) {
            return false;
        }
        let round_trip = now - self.last_probe_time;
        self.update_history(now, round_trip);
        let [previous, oldest] = self.recent_round_trips;
        self.recent_round_trips = [round_trip, previous];
        let difference = (round_trip + oldest)
            .abs_diff(previous * 2)
            .min(self.get_hub_target() * 2);
        self.jitter = (self.jitter * (JITTER_PROBE_COUNT - 1) + difference) / JITTER_PROBE_COUNT;
        let (base, target, overdue) = (
            self.get_base_round_trip(),
            self.get_target(),
            self.get_overdue_round_trip(),
        );
        // One or two slow probes are usually a thread that was not running. A queue delays consecutive ones.
        let persistent = round_trip.min(previous).min(oldest);
        if persistent > overdue {
            self.sustained_rates = [0.0; 2];
        }
        let delay = if round_trip > overdue {
            round_trip
        } else {
            persistent
        }
        .saturating_sub(base);
        let is_draining = round_trip + target / 2 < previous;
        if delay > target && !is_draining {
            self.growth = MIN_GROWTH;
            self.bytes_per_second *= 1.0
                - delay
                    .div_duration_f64(DECREASE_DELAY.max(base * 2))
                    .min(MAX_DECREASE);
        } else if round_trip <= base + target {
            self.measure_sustained_rate(now);
            // Between the two targets a queue may be forming, so a leaf's rate grows slowly.
            let is_prompt = round_trip <= base + self.get_hub_target();
            if is_rate_limited && is_prompt {
                self.growth = (self.growth * GROWTH_ACCELERATION).min(MAX_GROWTH);
                self.bytes_per_second *= 1.0 + self.growth;
            } else if is_rate_limited {
                self.bytes_per_second *= 1.0 + MIN_GROWTH;
            }
        }
        let sustained_rate = self.sustained_rates[0].max(self.sustained_rates[1]);
        if sustained_rate > 0.0 {
            let (low, high) = SUSTAINED_RATE_BOUNDS;
            self.bytes_per_second = self.bytes_per_second.clamp(
                sustained_rate * low,
                (sustained_rate * high).max(self.min_rate * INITIAL_RATE_MULTIPLE),
            );
        }
        self.bytes_per_second = self.bytes_per_second.max(self.min_rate);
        true
    }

    /// Call it when the link has no queue: the link has then carried all that was sent.
    fn measure_sustained_rate(&mut self, now: Time) {
        let (start_time, byte_count) = self.measurement;
        if now - start_time >= self.get_target() * MEASUREMENT_TARGET_MULTIPLE {
            let rate = byte_count as f64 / (now - start_time).as_secs_f64();
            (self.sustained_rates[1], self.measurement) =
                (self.sustained_rates[1].max(rate), (now, 0));
        }
    }

    fn update_history(&mut self, now: Time, round_trip: Duration) {
        if now >= self.interval_end_time {
            self.base_round_trips = [self.base_round_trips[1], round_trip];
            self.sustained_rates = [self.sustained_rates[1], 0.0];
            self.interval_end_time = now + HISTORY_INTERVAL;
        }
        self.base_round_trips[1] = self.base_round_trips[1].min(round_trip);
    }

    fn get_base_round_trip(&self) -> Duration {
        self.base_round_trips[0].min(self.base_round_trips[1])
    }

    /// On a long path a queue is a smaller part of each acknowledgement, and the rate reacts later.
    fn get_hub_target(&self) -> Duration {
        HUB_TARGET_DELAY
            .max(self.get_base_round_trip() / 8)
            .max(self.jitter.mul_f64(JITTER_MULTIPLE))
    }

    fn get_target(&self) -> Duration {
        self.target_delay.max(self.get_hub_target())
    }

    fn get_overdue_round_trip(&self) -> Duration {
        self.get_base_round_trip()
            .saturating_add(self.get_target() * OVERDUE_TARGET_MULTIPLE)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Sends for 10 s through a link of `capacity` bytes a second, with the round trip `get_base_seconds(time)` plus
    /// the link's queue. Returns the share of the capacity used, and the longest queueing delay, in the last 5 s.
    fn run_link(capacity: f64, mut get_base_seconds: impl FnMut(f64) -> f64) -> (f64, f64) {
        const STEP_SECONDS: f64 = 0.0001;
        let mut rate = BulkRate::new(Time::ZERO, HUB_TARGET_DELAY, 8e6);
        let (mut queue_seconds, mut sent_bytes, mut max_delay, mut probe) =
            (0.0, 0.0, 0.0_f64, None);
        for time in (1..=100_000).map(|step| f64::from(step) * STEP_SECONDS) {
            let now = Duration::from_secs_f64(time);
            if let Some((probe_time, _)) = probe.take_if(|(_, answer_time)| *answer_time <= time) {
                rate.finish_probe(now, probe_time, true);
            }
            if rate.begin_probe(now) {
                probe = Some((now, time + get_base_seconds(time) + queue_seconds));
            }
            let byte_count = rate.get_bytes_per_second(now) * STEP_SECONDS;
            rate.record_send(byte_count as usize);
            queue_seconds = (queue_seconds + byte_count / capacity - STEP_SECONDS).max(0.0);
            if time > 5.0 {
                (sent_bytes, max_delay) = (sent_bytes + byte_count, max_delay.max(queue_seconds));
            }
        }
        (sent_bytes / 5.0 / capacity, max_delay)
    }

    #[test]
    fn the_rate_fills_links_of_any_capacity_with_a_short_queue() {
        for capacity in [12e6, 100e6, 1e9, 5e9] {
            let (share, max_delay) = run_link(capacity, |_| 0.002);
            assert!(
                share > 0.85 && max_delay < 0.006,
                "{capacity} B/s: share {share}, delay {max_delay} s"
            );
        }
        assert!(run_link(100e6, |_| 0.08).0 > 0.8);
    }

    #[test]
    fn delay_from_another_cause_does_not_hold_the_rate_down() {
        assert!(run_link(100e6, |time| if time < 1.0 { 0.002 } else { 0.02 }).0 > 0.85);
        let mut probe_count = 0;
        let add_outliers = |_| {
            probe_count += 1;
            if probe_count % 10 == 0 { 0.008 } else { 0.002 }
        };
        assert!(run_link(100e6, add_outliers).0 > 0.8);
    }

    #[test]
    fn jitter_of_any_size_does_not_hold_the_rate_down() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for max_jitter in [0.002, 0.005, 0.01, 0.02] {
            let (share, _) = run_link(100e6, |_| 0.002 + random.random_range(0.0..max_jitter));
            assert!(share > 0.7, "jitter of up to {max_jitter} s: share {share}");
        }
    }
}
