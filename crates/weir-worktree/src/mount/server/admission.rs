//! Runs a leaf's searches in the order of their starts (journal/design/search-scheduling.md).
//!
//! One search uses all cores, so two that share them end no earlier than the second of two in turn.

use std::sync::atomic::Ordering;

use crate::mount::objects::SharedTimes;

const WINDOW_NANOSECONDS: u64 = 10_000_000;
/// A slower search leaves a core idle, so nobody waits for it.
const MIN_OPENS_PER_WINDOW: u32 = 150;
const LEASE_NANOSECONDS: u64 = 3 * WINDOW_NANOSECONDS;
/// A search that began this long ago waits for no other, and takes no lease: an endless one would delay all that follow.
const MAX_WAIT_NANOSECONDS: u64 = 10_000_000_000;

/// One tree's state. A race between servers lets both of their searches run until the next window.
#[derive(Default)]
pub(super) struct SearchAdmission {
    window_end_time: u64,
    window_open_count: u32,
    /// The start of the search for which this tree last took the lease.
    leased_start_time: u64,
}

impl SearchAdmission {
    /// Returns whether a search that began at `start_time` may open a file at `now`, and if so counts that.
    pub(super) fn admit_open(&mut self, times: &SharedTimes, start_time: u64, now: u64) -> bool {
        if now.saturating_sub(start_time) > MAX_WAIT_NANOSECONDS {
            return true;
        }
        let holder_start_time = times.search_start_time.load(Ordering::Relaxed);
        if now < times.search_lease_end_time.load(Ordering::Relaxed)
            && holder_start_time < start_time
            && holder_start_time != self.leased_start_time
        {
            return false;
        }
        if now >= self.window_end_time {
            (self.window_end_time, self.window_open_count) = (now + WINDOW_NANOSECONDS, 0);
        }
        self.window_open_count += 1;
        if self.window_open_count == MIN_OPENS_PER_WINDOW {
            self.leased_start_time = start_time;
            times.search_start_time.store(start_time, Ordering::Relaxed);
            let end_time = now + LEASE_NANOSECONDS;
            times
                .search_lease_end_time
                .store(end_time, Ordering::Relaxed);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many files each of two trees opens in `duration`, if it tries every so many nanoseconds.
    fn count_opens(intervals: [u64; 2], duration: u64) -> [u64; 2] {
        let times = SharedTimes::default();
        let mut trees = [(); 2].map(|()| SearchAdmission::default());
        let mut counts = [0; 2];
        for now in (0..duration).step_by(50_000) {
            // The later search asks first.
            for index in [1, 0]
                .into_iter()
                .filter(|&index| now % intervals[index] == 0)
            {
                counts[index] += u64::from(trees[index].admit_open(&times, index as u64 + 1, now));
            }
        }
        counts
    }

    #[test]
    fn later_search_waits_only_for_a_rapid_one_and_only_up_to_the_limit() {
        let second = 1_000_000_000;
        let [earlier_count, later_count] = count_opens([50_000; 2], second);
        assert_eq!((earlier_count, later_count), (20_000, 150));
        assert_eq!(count_opens([200_000, 50_000], second), [5_000, 20_000]);
        let [_, later_count] = count_opens([50_000; 2], MAX_WAIT_NANOSECONDS + second);
        assert!(later_count > 20_000, "{later_count}");
    }

    #[test]
    fn search_older_than_the_limit_delays_no_new_one() {
        let times = SharedTimes::default();
        let [mut old_tree, mut new_tree] = [(); 2].map(|()| SearchAdmission::default());
        let new_start_time = MAX_WAIT_NANOSECONDS + LEASE_NANOSECONDS;
        for now in (1..new_start_time + LEASE_NANOSECONDS).step_by(50_000) {
            assert!(old_tree.admit_open(&times, 1, now), "now = {now}");
            if now >= new_start_time {
                let is_admitted = new_tree.admit_open(&times, new_start_time, now);
                assert!(is_admitted, "now = {now}");
            }
        }
    }
}
