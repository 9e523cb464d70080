//! The background thread of a cached working tree. It does between commands what would otherwise delay one.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use crate::open_tree::OpenTree;
use crate::scan::Scanner;
use crate::working_tree::Shared;
use crate::{Error, Result};

/// How long after a command the watcher's events are processed, so that the next command finds few.
const REFRESH_DELAY: Duration = Duration::from_millis(5);
/// How long files stay unsynced. A shorter time means more disk writes, a longer one more to check after a power loss.
const FLUSH_DELAY: Duration = Duration::from_secs(5);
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
    pub fn handle_command_finished(&mut self) {
        let now = Instant::now();
        self.refresh_time = Some(now + REFRESH_DELAY);
        self.flush_time.get_or_insert(now + FLUSH_DELAY);
    }
}

/// Runs until [`Schedule::is_stopping`] is set.
pub fn run_maintenance(shared: &Shared) {
    let mut last_full_scan_time = Instant::now();
    let mut schedule = shared.schedule.lock();
    while !schedule.is_stopping {
        let now = Instant::now();
        let result = if schedule.flush_time.take_if(|time| *time <= now).is_some() {
            MutexGuard::unlocked(&mut schedule, || shared.flush())
        } else if schedule.refresh_time.take_if(|time| *time <= now).is_some() {
            let is_full = now >= last_full_scan_time + FULL_SCAN_INTERVAL;
            let result = MutexGuard::unlocked(&mut schedule, || refresh_watcher(shared, is_full));
            if is_full && !matches!(result, Err(Error::Interrupted)) {
                last_full_scan_time = now;
            }
            result
        } else {
            match schedule.refresh_time.into_iter().chain(schedule.flush_time).min() {
                Some(deadline) => drop(shared.schedule_changed.wait_until(&mut schedule, deadline)),
                None => shared.schedule_changed.wait(&mut schedule),
            }
            Ok(())
        };
        match result {
            // The command that interrupted the scan schedules the next one.
            Ok(()) | Err(Error::Interrupted) => {}
            Err(error) => tracing::warn!(%error, "working tree maintenance failed"),
        }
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
