//! Runs a leaf's searches in the order of their starts (journal/design/search-scheduling.md).
//!
//! One search uses all cores, so two that share them end no earlier than the second of two in turn.

use std::sync::atomic::Ordering;

use super::requester::Requester;
use crate::mount::objects::SharedTimes;

const WINDOW_NANOSECONDS: u64 = 10_000_000;
/// A slower search with one thread leaves a core idle, so nobody waits for it.
const MIN_OPENS_PER_WINDOW: u32 = 150;
/// The same for a search with several threads, which uses all cores. It must reach this with uncached files, and while
/// other searches share the cores.
const MIN_PARALLEL_OPENS_PER_WINDOW: u32 = 10;
const LEASE_NANOSECONDS: u64 = 3 * WINDOW_NANOSECONDS;
/// A search that began this long ago waits for no other, and takes no lease: an endless one would delay all that follow.
const MAX_WAIT_NANOSECONDS: u64 = 10_000_000_000;

/// One tree's state. A race between servers lets both of their searches run until the next window.
#[derive(Default)]
pub(super) struct SearchAdmission {
    window_end_time: u64,
    window_open_count: u32,
    /// The thread of the window's first `open`, until another thread opens a file.
    only_thread_id: Option<u32>,
    /// The start of the search for which this tree last took the lease.
    leased_start_time: u64,
}

impl SearchAdmission {
    /// Returns whether the search of `requester`, which began at `start_time`, may open a file at `now`, and if so counts that.
    pub(super) fn admit_open(
        &mut self,
        times: &SharedTimes,
        requester: Requester,
        start_time: u64,
        now: u64,
    ) -> bool {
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
            self.only_thread_id = Some(requester.0);
        }
        self.only_thread_id.take_if(|id| *id != requester.0);
        self.window_open_count += 1;
        let min_open_count = match self.only_thread_id {
            Some(_) => MIN_OPENS_PER_WINDOW,
            None => MIN_PARALLEL_OPENS_PER_WINDOW,
        };
        if self.window_open_count >= min_open_count {
            // The next `open` starts a window.
            self.window_end_time = now;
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

    /// Returns how many files each of two trees opens in `duration`, if it tries every so many nanoseconds on one
    /// of `thread_count` threads.
    fn count_opens(intervals: [u64; 2], thread_count: u64, duration: u64) -> [u64; 2] {
        let times = SharedTimes::default();
        let mut trees = [(); 2].map(|()| SearchAdmission::default());
        let mut counts = [0; 2];
        for now in (0..duration).step_by(50_000) {
            // The later search asks first.
            for index in [1, 0]
                .into_iter()
                .filter(|&index| now % intervals[index] == 0)
            {
                let requester = Requester((1 + counts[index] % thread_count) as u32);
                let is_admitted = trees[index].admit_open(&times, requester, index as u64 + 1, now);
                counts[index] += u64::from(is_admitted);
            }
        }
        counts
    }

    #[test]
    fn later_search_waits_only_for_a_rapid_one_and_only_up_to_the_limit() {
        let second = 1_000_000_000;
        let [earlier_count, later_count] = count_opens([50_000; 2], 1, second);
        assert_eq!((earlier_count, later_count), (20_000, 150));
        assert_eq!(count_opens([200_000, 50_000], 1, second), [5_000, 20_000]);
        let [_, later_count] = count_opens([50_000; 2], 1, MAX_WAIT_NANOSECONDS + second);
        assert!(later_count > 20_000, "{later_count}");
    }

    #[test]
    fn later_search_waits_for_a_slow_one_with_several_threads_unless_that_nearly_stops() {
        let second = 1_000_000_000;
        assert_eq!(count_opens([500_000; 2], 2, second), [2_000, 10]);
        assert_eq!(count_opens([2_000_000, 500_000], 2, second), [500, 2_000]);
    }

    #[test]
    fn search_older_than_the_limit_delays_no_new_one() {
        let times = SharedTimes::default();
        let [mut old_tree, mut new_tree] = [(); 2].map(|()| SearchAdmission::default());
        let new_start_time = MAX_WAIT_NANOSECONDS + LEASE_NANOSECONDS;
        for now in (1..new_start_time + LEASE_NANOSECONDS).step_by(50_000) {
            assert!(
                old_tree.admit_open(&times, Requester(1), 1, now),
                "now = {now}"
            );
            if now >= new_start_time {
                let is_admitted = new_tree.admit_open(&times, Requester(2), new_start_time, now);
                assert!(is_admitted, "now = {now}");
            }
        }
    }
}
