//! Keeps a search's requests on the core that sends them (journal/design/search-scheduling.md).
//!
//! The kernel wakes the waiting threads in turn, on any core, and on a virtual machine such a wakeup costs more than
//! the request. So during a search only one thread on each core reads requests, and it preempts nobody. It runs when a
//! searching thread blocks in `open`, and answers that thread's previous `release` too.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::process::getpid;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

use super::fuse::THREAD_COUNT;

/// The suspended threads resume after such an interval with too few releases. The others may all be blocked.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// A lone request may go to a thread whose core is busy, and wait for a time slice. So a compiler must not reach this.
const MIN_RELEASES_PER_INTERVAL: u64 = 32;
/// Only one in this many releases takes the lock.
const RELEASES_PER_ASSIGNMENT: u64 = 15;

#[derive(Default)]
pub(super) struct SearchScheduler {
    release_count: AtomicU64,
    /// Is set while a thread is in [`Self::supervise_search`].
    search: Mutex<Option<Search>>,
    search_ended: Condvar,
}

#[derive(Default)]
struct Search {
    pinned_ids: Vec<Pid>,
    /// The cores that have no pinned thread yet. It is `None` during the first interval.
    free_cores: Option<Vec<usize>>,
}

impl SearchScheduler {
    /// Is called after the answer to a search's `release`, without any lock. It may return only after the search.
    pub(super) fn schedule_current_thread(&self) {
        let release_count = self.release_count.fetch_add(1, Ordering::Relaxed);
        if !release_count.is_multiple_of(RELEASES_PER_ASSIGNMENT) {
            return;
        }
        let mut guard = self.search.lock();
        let Some(search) = &mut *guard else {
            if let Some(cores) = list_scarce_cores() {
                self.supervise_search(&mut guard, cores);
            }
            return;
        };
        let thread_id = gettid();
        if let Some(free_cores) = &mut search.free_cores
            && !search.pinned_ids.contains(&thread_id)
        {
            let Some(core) = free_cores.pop() else {
                return self.search_ended.wait(&mut guard);
            };
            search.pinned_ids.push(thread_id);
            let mut cores = CpuSet::new();
            cores.set(core);
            set_scheduling(thread_id, &cores, libc::SCHED_BATCH);
        }
    }

    fn supervise_search(&self, guard: &mut MutexGuard<'_, Option<Search>>, cores: Vec<usize>) {
        let is_next_interval_busy = || {
            let start_count = self.release_count.load(Ordering::Relaxed);
            std::thread::sleep(SAMPLE_INTERVAL);
            self.release_count.load(Ordering::Relaxed) - start_count >= MIN_RELEASES_PER_INTERVAL
        };
        **guard = Some(Search::default());
        if MutexGuard::unlocked(guard, is_next_interval_busy) {
            guard.get_or_insert_default().free_cores = Some(cores);
            MutexGuard::unlocked(guard, || while is_next_interval_busy() {});
        }
        let search = guard.take().unwrap_or_default();
        search.pinned_ids.into_iter().for_each(reset_scheduling);
        self.search_ended.notify_all();
    }
}

/// Returns the cores of this process, if they are fewer than its threads and nobody has changed its policy.
pub(super) fn list_scarce_cores() -> Option<Vec<usize>> {
    let cores = sched_getaffinity(Some(getpid())).ok()?;
    ((cores.count() as usize) < THREAD_COUNT && read_process_policy() == libc::SCHED_OTHER)
        .then(|| Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core))))
}

/// Gives the thread `thread_id` the cores and the policy of the main thread. New threads and processes inherit both.
pub(super) fn reset_scheduling(thread_id: Pid) {
    if let Ok(cores) = sched_getaffinity(Some(getpid())) {
        set_scheduling(thread_id, &cores, read_process_policy());
    }
}

fn read_process_policy() -> libc::c_int {
    // SAFETY: the call takes only an integer.
    unsafe { libc::sched_getscheduler(getpid().as_raw_pid()) }
}

/// A failure costs only time.
fn set_scheduling(thread_id: Pid, cores: &CpuSet, policy: libc::c_int) {
    let _ = sched_setaffinity(Some(thread_id), cores);
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: `parameters` outlives the call.
    unsafe { libc::sched_setscheduler(thread_id.as_raw_pid(), policy, &parameters) };
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::time::Instant;

    use super::*;

    fn read_scheduling() -> (u32, libc::c_int) {
        // SAFETY: the call takes only an integer.
        let policy = unsafe { libc::sched_getscheduler(0) };
        (sched_getaffinity(None).unwrap().count(), policy)
    }

    #[test]
    fn thread_is_pinned_only_until_the_releases_stop() {
        let scheduler = SearchScheduler::default();
        let (initial, has_ended) = (read_scheduling(), AtomicBool::new(false));
        let deadline = Instant::now() + Duration::from_secs(60);
        let mut was_pinned = false;
        std::thread::scope(|scope| {
            let supervisor = scope.spawn(|| {
                let core = rustix::thread::sched_getcpu();
                while !has_ended.load(Ordering::Relaxed) {
                    scheduler.supervise_search(&mut scheduler.search.lock(), vec![core]);
                }
            });
            while !was_pinned && Instant::now() < deadline {
                scheduler.schedule_current_thread();
                was_pinned = read_scheduling() == (1, libc::SCHED_BATCH);
            }
            has_ended.store(true, Ordering::Relaxed);
            supervisor.join().unwrap();
        });
        assert!(was_pinned);
        assert_eq!(read_scheduling(), initial);
    }
}
