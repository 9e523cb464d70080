//! Delays a search while another tree of the leaf runs a command or an [earlier search](super::admission)
//! (journal/design/search-scheduling.md).
//!
//! A search takes every core for seconds, and a handoff needs them for milliseconds. No thread priority can express that,
//! since the search is the user's process, perhaps in a cgroup of its own. But it waits for each `open`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use super::admission::SearchAdmission;
use super::requester::Requester;
use super::scheduling::list_scarce_cores;
use super::store_client::StoreClient;
use super::volume::Volume;
use crate::mount::protocol::read_monotonic_time;

/// A command is taken to run for this long after each of its requests. That includes the `git status` after a checkout.
const COMMAND_NANOSECONDS: u64 = 40_000_000;
/// Searches are delayed for at most one part in this many of the time, beyond [`MAX_BURST_NANOSECONDS`].
const DELAY_DIVISOR: u64 = 3;
const MAX_BURST_NANOSECONDS: u64 = 300_000_000;
/// A command in the search's own tree ends its delay within this long.
const MAX_SLEEP_NANOSECONDS: u64 = 10_000_000;

#[derive(Default)]
pub(super) struct SearchThrottle {
    /// That of the last command in this tree, which may be the one that searches.
    command_end_time: AtomicU64,
    budget: Mutex<DelayBudget>,
    admission: Mutex<SearchAdmission>,
}

impl SearchThrottle {
    pub(super) fn record_command(&self, store: &StoreClient) {
        let end_time = read_monotonic_time() + COMMAND_NANOSECONDS;
        self.command_end_time.store(end_time, Ordering::Relaxed);
        if let Some(objects) = store.get_objects()
            && let Some(times) = objects.get_times()
        {
            times
                .command_end_time
                .fetch_max(end_time, Ordering::Relaxed);
        }
    }

    /// Returns how long an `open` by `requester` must sleep before it asks again, if at all.
    pub(super) fn reserve_delay(&self, volume: &Volume, requester: Requester) -> Option<Duration> {
        let search = volume.state.lock().searches.continue_search(requester)?;
        let objects = volume.store.get_objects();
        let times = objects.as_ref()?.get_times()?;
        let now = read_monotonic_time();
        if self.command_end_time.load(Ordering::Relaxed) > now {
            return None;
        }
        if !self
            .admission
            .lock()
            .admit_open(times, search.start_time, now)
        {
            return list_scarce_cores().map(|_| Duration::from_nanos(MAX_SLEEP_NANOSECONDS));
        }
        let end_time = times.command_end_time.load(Ordering::Relaxed);
        if end_time <= now {
            return None;
        }
        list_scarce_cores()?;
        let end_time = end_time.min(now + MAX_SLEEP_NANOSECONDS);
        let end_time = self.budget.lock().reserve_until(now, end_time)?;
        Some(Duration::from_nanos(end_time - now))
    }
}

/// A token bucket. Threads that sleep at the same time are charged once.
#[derive(Default)]
struct DelayBudget {
    /// The end of the last delay.
    reserved_time: u64,
    /// When the bucket is full again.
    refill_time: u64,
}

impl DelayBudget {
    /// Returns the end of a delay that starts at `now`: `end_time`, that of a running one, or `None` without a budget.
    fn reserve_until(&mut self, now: u64, end_time: u64) -> Option<u64> {
        if self.reserved_time <= now {
            let refill_time = self.refill_time.max(now) + (end_time - now) * DELAY_DIVISOR;
            if refill_time - now > MAX_BURST_NANOSECONDS * (DELAY_DIVISOR - 1) {
                return None;
            }
            (self.reserved_time, self.refill_time) = (end_time, refill_time);
        }
        Some(self.reserved_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_commands_delay_a_search_by_a_burst_and_a_third_of_the_time() {
        let mut budget = DelayBudget::default();
        let (mut now, mut total_delay, mut first_progress_time) = (0, 0, None);
        while now < 200 * MAX_BURST_NANOSECONDS {
            let end_time = budget.reserve_until(now, now + MAX_SLEEP_NANOSECONDS);
            // A second thread shares that delay.
            if let Some(time) = end_time {
                assert_eq!(budget.reserve_until(now + 1, time + 1), end_time);
                total_delay += time - now;
            } else {
                first_progress_time.get_or_insert(now);
            }
            now = end_time.unwrap_or(now + 100_000);
        }
        let difference = first_progress_time.unwrap().abs_diff(MAX_BURST_NANOSECONDS);
        assert!(difference <= MAX_SLEEP_NANOSECONDS, "{difference}");
        let allowed_delays = now / DELAY_DIVISOR..now / DELAY_DIVISOR + MAX_BURST_NANOSECONDS;
        assert!(allowed_delays.contains(&total_delay), "{total_delay}");
    }
}
