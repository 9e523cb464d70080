//! The background thread of a cached working tree. It does between commands what would otherwise delay one.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::Ordering;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use crate::commands::record_recent_edits;
use crate::journal::Readiness;
use crate::open_tree::OpenTree;
use crate::scan::Backlog;
use crate::working_tree::Shared;
use crate::{Error, Result};

/// How long after a command the watcher's events are processed, so that the next command finds few.
const REFRESH_DELAY: Duration = Duration::from_millis(5);
/// How long files stay unsynced at most. A file that changes again meanwhile is written once. It is below the
/// kernel's 30 s, after which that writes them in one burst.
const FLUSH_DELAY: Duration = Duration::from_secs(20);
/// The same for more than [`MAX_DELAYED_FILE_COUNT`] files, whose dirty pages would keep the machine's other trees
/// from syncing in bulk.
const LARGE_FLUSH_DELAY: Duration = Duration::from_secs(2);
const MAX_DELAYED_FILE_COUNT: usize = 256;
/// This many transitions are flushed at once, which keeps the journal within one block.
const MAX_TRANSITION_COUNT: usize = 48;
/// How long a flush that is due waits for the previous one before it checks again.
const FLUSH_RETRY_DELAY: Duration = Duration::from_millis(200);
/// How often the watcher's queue is checked between commands. A file that a build or a search opened loses its watch.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The same during a flush, which opens files fast enough to overflow the queue within [`POLL_INTERVAL`].
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Under endless events, refreshes take one part in this many of the time, after a burst of [`REFRESH_BURST`].
const REFRESH_SHARE_DIVISOR: u32 = 10;
const REFRESH_BURST: Duration = Duration::from_secs(3);
/// A file that changed this recently is likely to be opened again, by the flush or the next checkout. A watch that fires
/// costs about as much as 15 `lstat` calls (journal/design/finding-changes.md).
const MIN_WATCHED_FILE_AGE: Duration = Duration::from_secs(30);

/// When each task is due.
#[derive(Default)]
pub(crate) struct Schedule {
    refresh_time: Option<Instant>,
    flush_time: Option<Instant>,
    poll_time: Option<Instant>,
    pub is_stopping: bool,
    /// Whether syncing stops too. The journal then keeps its transitions.
    pub is_discarded: bool,
}

impl Schedule {
    pub(crate) fn handle_command_finished(&mut self, tree: &OpenTree) {
        let now = Instant::now();
        self.refresh_time = Some(now + REFRESH_DELAY);
        let max_delay = if tree.journal.transitions().len() >= MAX_TRANSITION_COUNT {
            Duration::ZERO
        } else if tree.unsynced_files.count_files() > MAX_DELAYED_FILE_COUNT {
            LARGE_FLUSH_DELAY
        } else {
            FLUSH_DELAY
        };
        if self.flush_time.is_none_or(|time| time > now + max_delay) {
            self.flush_time = Some(now + draw_delay(max_delay));
        }
    }
}

/// Returns half to all of `max_delay`, so that agents that start together do not flush together.
fn draw_delay(max_delay: Duration) -> Duration {
    max_delay.mul_f64(0.5 + (RandomState::new().hash_one(()) % 1000) as f64 / 2000.0)
}

/// Runs until [`Schedule::is_stopping`] is set.
pub(crate) fn run_maintenance(shared: &Shared) {
    thread::scope(|scope| {
        let mut flush_thread: Option<ScopedJoinHandle<'_, _>> = None;
        let mut was_after_command = false;
        // When the time that refreshes have used will have been earned.
        let mut budget_refill_time = Instant::now();

        let mut schedule = shared.schedule.lock();
        while !schedule.is_stopping {
            let now = Instant::now();
            if schedule.flush_time.take_if(|time| *time <= now).is_some() {
                // A flush can take seconds, in which the watcher's queue must not fill up.
                let new_thread = if flush_thread
                    .as_ref()
                    .is_none_or(ScopedJoinHandle::is_finished)
                {
                    thread::Builder::new()
                        .spawn_scoped(scope, || log_failure(shared.flush()))
                        .ok()
                } else {
                    None
                };
                match new_thread {
                    Some(thread) => {
                        flush_thread = Some(thread);
                        schedule.poll_time = schedule
                            .poll_time
                            .map(|time| time.min(now + FLUSH_POLL_INTERVAL));
                    }
                    None => schedule.flush_time = Some(now + FLUSH_RETRY_DELAY),
                }
            } else if [schedule.refresh_time, schedule.poll_time]
                .into_iter()
                .flatten()
                .any(|time| time <= now)
            {
                // A command that interrupts the refresh schedules the next one.
                let is_after_command = schedule.refresh_time.take().is_some();
                let is_due =
                    std::mem::replace(&mut was_after_command, is_after_command) || is_after_command;
                let is_watching = MutexGuard::unlocked(&mut schedule, || {
                    refresh_watcher(shared, is_due, !is_after_command)
                });
                let burst_window = REFRESH_BURST * REFRESH_SHARE_DIVISOR;
                budget_refill_time = budget_refill_time.clamp(now, now + burst_window)
                    + now.elapsed() * REFRESH_SHARE_DIVISOR;
                let is_flushing = flush_thread
                    .as_ref()
                    .is_some_and(|thread| !thread.is_finished());
                let interval = if is_flushing {
                    FLUSH_POLL_INTERVAL
                } else {
                    POLL_INTERVAL
                };
                schedule.poll_time = is_watching.then(|| {
                    now + interval.max((budget_refill_time - now).saturating_sub(burst_window))
                });
            } else if let Some(deadline) = [
                schedule.refresh_time,
                schedule.flush_time,
                schedule.poll_time,
            ]
            .into_iter()
            .flatten()
            .min()
            {
                shared.schedule_changed.wait_until(&mut schedule, deadline);
            } else {
                shared.schedule_changed.wait(&mut schedule);
            }
        }
    });
}

pub(crate) fn log_failure(result: Result<()>) {
    match result {
        Ok(()) | Err(Error::Interrupted) => {}
        Err(error) => tracing::warn!(%error, "working tree maintenance failed"),
    }
}

/// Refreshes the watcher if there is a reason to, giving way to commands. Returns false if the tree has no watcher.
///
/// `should_record_edits` journals edits to unsynced files, so that a recovery keeps them. That can take an fsync.
fn refresh_watcher(shared: &Shared, is_due: bool, should_record_edits: bool) -> bool {
    let tree: &mut OpenTree = &mut shared.tree.lock();
    let backlog = tree.detector.get_backlog();
    if tree.journal.readiness() != Readiness::Ready || backlog == Backlog::Unsupported {
        return false;
    }
    if is_due || backlog == Backlog::Pending {
        let should_stop = || shared.waiting_count.load(Ordering::Relaxed) > 0;
        let (mut scanner, detector) = tree.create_scanner();
        scanner.should_stop = Some(&should_stop);
        match detector.refresh(scanner, MIN_WATCHED_FILE_AGE) {
            Ok(result) if should_record_edits && !should_stop() => {
                log_failure(record_recent_edits(tree, result.candidates))
            }
            Ok(_) => {}
            Err(error) => log_failure(Err(error)),
        }
    }
    true
}
