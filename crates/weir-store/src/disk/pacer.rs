//! Keeps long sequences of I/O just below the rate at which the device queues them, so that pushes find no queue.
//!
//! The kernel's I/O priorities cannot do this: a cloud disk's limits are enforced behind the guest's scheduler.
//! The rate is found by probing, as a congestion window is. journal/design/disk-pacing.md has the measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Priority;

/// The bytes that cost as much as one operation: the ratio of a cloud disk's 125 MB/s and 3,000 IOPS.
const BYTES_PER_OPERATION: f64 = 40_000.0;
/// In operations a second. The minimum is twice what the scrub of 2 TB needs.
const MIN_RATE: f64 = 400.0;
const INITIAL_RATE: f64 = 2000.0;
/// How often the rate changes.
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
/// An operation that takes this much longer than its size explains has waited in a queue.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(5);
const MAX_DECREASE: f64 = 0.3;
/// The relative increase for each interval. It starts low after a decrease, and accelerates while no queue forms.
const MIN_GROWTH: f64 = 0.005;
const MAX_GROWTH: f64 = 0.2;
const GROWTH_ACCELERATION: f64 = 1.1;
/// The rate rises only after an interval that used this much of it. A shorter burst says nothing about a device whose
/// limit is a budget for each interval.
const MIN_UTILIZATION: f64 = 0.9;
/// The unused time that later operations may make up for.
const MAX_BURST_TIME: Duration = Duration::from_millis(5);
/// Nothing is paced after this long without a flush.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// The pace of one device.
#[derive(Debug)]
pub(super) struct Pacer(Mutex<Schedule>);

impl Pacer {
    pub(super) fn new() -> Self {
        Self(Mutex::new(Schedule::new(Instant::now())))
    }

    /// Notes an fsync that somebody waits for.
    pub(super) fn record_flush(&self) {
        self.0.lock().idle_time = Instant::now() + IDLE_TIMEOUT;
    }

    pub(super) fn is_idle(&self) -> bool {
        self.0.lock().idle_time <= Instant::now()
    }

    /// Runs `operation`, which transfers `byte_count` bytes, in its turn.
    pub(super) fn run_operation<T>(
        &self,
        priority: Priority,
        byte_count: u64,
        operation: impl FnOnce() -> T,
    ) -> T {
        let delay = self
            .0
            .lock()
            .reserve_turn(Instant::now(), priority, byte_count);
        std::thread::sleep(delay);
        let start_time = Instant::now();
        let output = operation();
        let end_time = Instant::now();
        self.0
            .lock()
            .record_latency(end_time, end_time - start_time, byte_count);
        output
    }
}

#[derive(Debug)]
struct Schedule {
    /// In operations a second.
    rate: f64,
    growth: f64,
    /// When pacing ends, unless another flush comes.
    idle_time: Instant,
    /// The next turn of each priority. Background work also waits for the interactive turns.
    next_interactive_time: Instant,
    next_background_time: Instant,
    interval_end_time: Instant,
    /// The longest queueing delay of this interval.
    queueing_delay: Duration,
    /// The turns of this interval's operations.
    used_time: Duration,
}

impl Schedule {
    fn new(now: Instant) -> Self {
        Self {
            rate: INITIAL_RATE,
            growth: MIN_GROWTH,
            idle_time: now,
            next_interactive_time: now,
            next_background_time: now,
            interval_end_time: now,
            queueing_delay: Duration::ZERO,
            used_time: Duration::ZERO,
        }
    }

    fn get_turn_duration(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64((byte_count as f64 / BYTES_PER_OPERATION).max(1.0) / self.rate)
    }

    /// Returns how long the operation must wait.
    fn reserve_turn(&mut self, now: Instant, priority: Priority, byte_count: u64) -> Duration {
        if now >= self.idle_time {
            return Duration::ZERO;
        }
        let duration = self.get_turn_duration(byte_count);
        let earliest_time = now.checked_sub(MAX_BURST_TIME).unwrap_or(now);
        let take_turn = |next_time: &mut Instant| {
            let start_time = earliest_time.max(*next_time);
            *next_time = start_time + duration;
            start_time.saturating_duration_since(now)
        };
        // Higher priorities postpone a turn only so far, so nothing starves.
        let postpone = |next_time: &mut Instant| {
            if *next_time < now + ADJUSTMENT_INTERVAL {
                take_turn(next_time);
            }
        };
        match priority {
            Priority::Urgent => {
                postpone(&mut self.next_interactive_time);
                postpone(&mut self.next_background_time);
                Duration::ZERO
            }
            Priority::Interactive => {
                postpone(&mut self.next_background_time);
                take_turn(&mut self.next_interactive_time)
            }
            Priority::Background => take_turn(&mut self.next_background_time),
        }
    }

    fn record_latency(&mut self, now: Instant, latency: Duration, byte_count: u64) {
        if now >= self.idle_time {
            return;
        }
        let duration = self.get_turn_duration(byte_count);
        self.used_time += duration;
        let delay = latency.saturating_sub(duration);
        self.queueing_delay = self.queueing_delay.max(delay);
        if now < self.interval_end_time {
            return;
        }
        if self.queueing_delay > MAX_QUEUEING_DELAY {
            // A device that stalls for a tenth of the interval was given a tenth too much.
            let excess = self.queueing_delay.div_duration_f64(ADJUSTMENT_INTERVAL);
            self.rate = (self.rate * (1.0 - excess.min(MAX_DECREASE))).max(MIN_RATE);
            self.growth = MIN_GROWTH;
        } else if self.used_time
            >= (now - self.interval_end_time + ADJUSTMENT_INTERVAL).mul_f64(MIN_UTILIZATION)
        {
            self.rate *= 1.0 + self.growth;
            self.growth = (self.growth * GROWTH_ACCELERATION).min(MAX_GROWTH);
        }
        self.interval_end_time = now + ADJUSTMENT_INTERVAL;
        self.queueing_delay = Duration::ZERO;
        self.used_time = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Runs 32 readers on a first-in, first-out device for 60 s. Returns, for the last 30 s, the fraction of
    /// `device_rate` that they used and their mean queueing delay.
    fn simulate_readers(device_rate: f64) -> (f64, Duration) {
        let start_time = Instant::now();
        let (mut now, mut free_time) = (start_time, start_time);
        let mut schedule = Schedule::new(now);
        let mut running: VecDeque<(Instant, Instant)> = VecDeque::new();
        let (mut read_count, mut total_delay) = (0, Duration::ZERO);
        while now < start_time + Duration::from_secs(60) {
            if running.len() == 32 {
                now = now.max(running[0].1);
            }
            schedule.idle_time = now + IDLE_TIMEOUT;
            while let Some((start, end)) = running.pop_front_if(|read| read.1 <= now) {
                schedule.record_latency(end, end - start, 4096);
            }
            now += schedule.reserve_turn(now, Priority::Background, 4096);
            if now >= start_time + Duration::from_secs(30) {
                read_count += 1;
                total_delay += free_time.saturating_duration_since(now);
            }
            free_time = free_time.max(now) + Duration::from_secs_f64(1.0 / device_rate);
            running.push_back((now, free_time));
        }
        (
            f64::from(read_count) / 30.0 / device_rate,
            total_delay / read_count,
        )
    }

    #[test]
    fn the_rate_follows_the_device_and_leaves_a_short_queue() {
        for device_rate in [1000.0, 3000.0, 20_000.0] {
            let (utilization, delay) = simulate_readers(device_rate);
            assert!(utilization > 0.85, "{device_rate}: {utilization}");
            assert!(delay < Duration::from_millis(3), "{device_rate}: {delay:?}");
        }
    }

    #[test]
    fn background_work_waits_for_interactive_work_and_only_while_there_are_flushes() {
        let now = Instant::now();
        let mut schedule = Schedule::new(now);
        for _ in 0..100 {
            assert!(
                schedule
                    .reserve_turn(now, Priority::Background, 1 << 20)
                    .is_zero()
            );
        }
        schedule.idle_time = now + IDLE_TIMEOUT;
        let turn = schedule.get_turn_duration(4096);
        let mut reserve_turn = |priority| schedule.reserve_turn(now, priority, 4096);
        assert_eq!(reserve_turn(Priority::Background), Duration::ZERO);
        assert_eq!(reserve_turn(Priority::Interactive), Duration::ZERO);
        assert_eq!(reserve_turn(Priority::Urgent), Duration::ZERO);
        assert_eq!(reserve_turn(Priority::Interactive), 2 * turn);
        assert_eq!(reserve_turn(Priority::Background), 4 * turn);
    }
}
