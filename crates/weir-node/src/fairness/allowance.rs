//! The time of a hub that each client may use without waiting: a token bucket.

use std::time::{Duration, Instant};

/// A client earns a second of one core in this many. An agent of the fleet uses about a fiftieth of that.
const SECONDS_PER_CORE_SECOND: u32 = 20;
/// A client saves what it earns in this time: 250 ms, or the fetch of several thousand files. It owes at most as much.
const SAVING_DURATION: Duration = Duration::from_secs(5);
/// A new client has only what it would earn in this time, or a flood of clones would never run out.
const INITIAL_SAVING_DURATION: Duration = Duration::from_millis(500);
/// The cost of a job is known only at its end, so this bounds how far a client can overdraw.
const MAX_RUNNING_JOB_COUNT: usize = 4;

pub(super) struct Allowance {
    /// When the balance was or will be zero.
    zero_time: Instant,
    pub(super) running_job_count: usize,
}

impl Allowance {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            zero_time: now - INITIAL_SAVING_DURATION,
            running_job_count: 0,
        }
    }

    pub(super) fn is_available(&self, now: Instant) -> bool {
        self.zero_time < now && self.running_job_count < MAX_RUNNING_JOB_COUNT
    }

    pub(super) fn is_mostly_unused(&self, now: Instant) -> bool {
        self.zero_time + SAVING_DURATION / 2 < now
    }

    pub(super) fn was_used_recently(&self, now: Instant) -> bool {
        self.zero_time + 3 * SAVING_DURATION > now
    }

    /// Returns whether the balance has covered `cost`.
    pub(super) fn charge_time(&mut self, now: Instant, cost: Duration) -> bool {
        let zero_time = self.zero_time.max(now - SAVING_DURATION) + cost * SECONDS_PER_CORE_SECOND;
        self.zero_time = zero_time.min(now + SAVING_DURATION).max(self.zero_time);
        self.zero_time <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn savings_and_debts_are_bounded() {
        let mut allowance = Allowance::new(Instant::now());
        let now = Instant::now() + Duration::from_secs(3600);
        let covered_count = (0..1000)
            .filter(|_| allowance.charge_time(now, Duration::from_millis(10)))
            .count();
        assert_eq!(covered_count, 25);
        let get_state = |seconds| {
            let time = now + Duration::from_secs(seconds);
            (
                allowance.is_available(time),
                allowance.is_mostly_unused(time),
            )
        };
        assert_eq!(
            [4, 6, 8].map(get_state),
            [(false, false), (true, false), (true, true)]
        );
    }
}
