//! The background thread of a cached working tree. It does between commands what would otherwise delay one.

use std::sync::atomic::Ordering;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use crate::open_tree::OpenTree;
use crate::scan::Scanner;
use crate::working_tree::Shared;
use crate::{Error, Result};

/// How long after a command the watcher's events are processed, so that the next command finds few.
const REFRESH_DELAY: Duration = Duration::from_millis(5);
/// How long files stay unsynced. A file that changes again meanwhile is written once. It is below the kernel's 30 s,
/// after which that writes them in one burst.
const FLUSH_DELAY: Duration = Duration::from_secs(20);
/// This many transitions are flushed at once, which keeps the journal within one block.
const MAX_TRANSITION_COUNT: usize = 48;
/// How long a flush that is due waits for the previous one before it checks again.
const FLUSH_RETRY_DELAY: Duration = Duration::from_millis(200);
/// While commands arrive, a full scan this often finds what has no event: a write through a new hard link outside
/// the watched directories, or through a mapping that stays open.
const FULL_SCAN_INTERVAL: Duration = Duration::from_secs(60);

/// When each task is due.
#[derive(Default)]
pub struct Schedule {
    refresh_time: Option<Instant>,
    flush_time: Option<Instant>,
    pub is_stopping: bool,
}

impl Schedule {
    pub fn handle_command_finished(&mut self, transition_count: usize) {
        let now = Instant::now();
        self.refresh_time = Some(now + REFRESH_DELAY);
        self.flush_time = if transition_count >= MAX_TRANSITION_COUNT {
            Some(now)
        } else {
            self.flush_time.or(Some(now + FLUSH_DELAY))
        };
    }
}

/// Runs until [`Schedule::is_stopping`] is set.
pub fn run_maintenance(shared: &Shared) {
    thread::scope(|scope| {
        let mut flush_thread: Option<ScopedJoinHandle<'_, ()>> = None;
        let mut last_full_scan_time = Instant::now();
        let mut schedule = shared.schedule.lock();
        while !schedule.is_stopping {
            let now = Instant::now();
            if schedule.flush_time.take_if(|time| *time <= now).is_some() {
                // A flush can take seconds, in which the watcher's queue must not fill up.
                let spawn_flush =
                    || thread::Builder::new().spawn_scoped(scope, || log_failure(shared.flush())).ok();
                match flush_thread
                    .as_ref()
                    .is_none_or(ScopedJoinHandle::is_finished)
                    .then(spawn_flush)
                    .flatten()
                {
                    Some(thread) => flush_thread = Some(thread),
                    None => schedule.flush_time = Some(now + FLUSH_RETRY_DELAY),
                }
            } else if schedule.refresh_time.take_if(|time| *time <= now).is_some() {
                let is_full = now >= last_full_scan_time + FULL_SCAN_INTERVAL;
                match MutexGuard::unlocked(&mut schedule, || refresh_watcher(shared, is_full)) {
                    // The command that interrupted the scan schedules the next one.
                    Err(Error::Interrupted) => continue,
                    result => log_failure(result),
                }
                if is_full {
                    last_full_scan_time = now;
                }
            } else if let Some(deadline) = schedule.refresh_time.into_iter().chain(schedule.flush_time).min()
            {
                shared.schedule_changed.wait_until(&mut schedule, deadline);
            } else {
                shared.schedule_changed.wait(&mut schedule);
            }
        }
    });
}

fn log_failure(result: Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "working tree maintenance failed");
    }
}

fn refresh_watcher(shared: &Shared, is_full: bool) -> Result<()> {
    let tree: &mut OpenTree = &mut shared.tree.lock();
    if !tree.is_recovered || tree.is_stale || !tree.watcher.is_enabled() {
        return Ok(());
    }
    let should_stop = || shared.waiting_count.load(Ordering::Relaxed) > 0;
    let (scanner, watcher) = tree.create_scanner();
    let scanner = Scanner { should_stop: Some(&should_stop), ..scanner };
    if is_full { watcher.scan_all(scanner) } else { watcher.scan(scanner) }.map(drop)
}
