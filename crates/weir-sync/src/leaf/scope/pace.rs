//! How often a scoped leaf fetches what no request is waiting for.

use std::time::Duration;

use rand::Rng;

use crate::Time;

/// The mean interval between the requests of a leaf in use, where no message of its hub sets their pace.
const ACTIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The mean interval between the queries of an idle leaf. It needs one after a jump, to retire its old head.
const IDLE_LISTING_INTERVAL: Duration = Duration::from_secs(4);
/// The mean time from the last new tip until an idle leaf jumps. With their jitter, both stay within P5's 60 s.
const IDLE_JUMP_DELAY: Duration = Duration::from_secs(16);

/// Schedules background work. A leaf that is in use follows its hub's updates, which come once a second.
pub(super) struct Pace {
    idle_timeout: Duration,
    last_request_time: Time,
    next_listing_time: Time,
    next_tip_time: Time,
    /// When the tips count as having stopped, unless another one is announced.
    tips_stopped_time: Time,
}

fn add_jitter(interval: Duration, random: &mut impl Rng) -> Duration {
    interval.mul_f64(random.random_range(0.5..1.5))
}

impl Pace {
    pub(super) fn new(now: Time, idle_timeout: Duration) -> Self {
        Self {
            idle_timeout,
            last_request_time: now,
            next_listing_time: now,
            next_tip_time: now,
            tips_stopped_time: now,
        }
    }

    fn is_idle(&self, now: Time) -> bool {
        now >= self.last_request_time + self.idle_timeout
    }

    pub(super) fn record_request(&mut self, now: Time) {
        if self.is_idle(now) {
            self.next_listing_time = now;
        }
        self.last_request_time = now;
    }

    pub(super) fn record_listing(&mut self, now: Time, random: &mut impl Rng) {
        let interval = if self.is_idle(now) {
            IDLE_LISTING_INTERVAL
        } else {
            ACTIVE_INTERVAL
        };
        self.next_listing_time = now + add_jitter(interval, random);
    }

    pub(super) fn record_new_tip(&mut self, now: Time, random: &mut impl Rng) {
        self.next_tip_time = now;
        self.tips_stopped_time = now + add_jitter(IDLE_JUMP_DELAY, random);
    }

    pub(super) fn record_tip_fetch(&mut self, now: Time, random: &mut impl Rng) {
        self.next_tip_time = now + add_jitter(ACTIVE_INTERVAL, random);
    }

    /// Returns when to send the next background query. The hub paces one that `may_wait`.
    pub(super) fn get_listing_time(&self, now: Time, may_wait: bool) -> Time {
        if may_wait && !self.is_idle(now) {
            now
        } else {
            self.next_listing_time
        }
    }

    /// Returns when to fetch the newest tips. An idle leaf fetches none while they keep moving.
    pub(super) fn get_tip_fetch_time(&self, now: Time) -> Time {
        if self.is_idle(now) {
            self.tips_stopped_time.max(self.next_tip_time)
        } else {
            self.next_tip_time
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn an_idle_leaf_fetches_only_after_the_tips_stop_or_a_request_arrives() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let idle_timeout = crate::Tuning::default().leaf_idle_timeout;
        let mut pace = Pace::new(Time::ZERO, idle_timeout);
        let mut now = idle_timeout;
        for _ in 0..1000 {
            now += Duration::from_secs(5);
            pace.record_new_tip(now, &mut random);
            let delay = pace.get_tip_fetch_time(now) - now;
            assert!(delay > Duration::from_secs(5) && delay <= Duration::from_secs(30));
        }
        pace.record_request(now);
        assert!(pace.get_tip_fetch_time(now) <= now);
    }
}
