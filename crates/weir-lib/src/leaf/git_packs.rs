//! The background work on git's packs: following `main` for the leaf, and the maintenance of each tree's own.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_gitdir::{GitDirectory, PackFollower, SharedPacks};
use weir_node::Connectivity;

use super::git_directories::GitEntry;
use crate::LocalQueries;
use crate::operations::DEFAULT_BRANCH;

/// The directory, in the leaf's, through which its working trees share packs.
pub(super) const SHARED_PACK_DIRECTORY: &str = "git-packs";
/// A scoped leaf hears of a new tip this often.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a failed step, which may have been long and may fail again, as on a full disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// Maintenance leaves the CPU and the disk to the `git status` that usually follows an update.
const MAINTENANCE_DELAY: Duration = Duration::from_millis(500);
/// After this many attempts that a command has outdated, maintenance waits for the next update.
const MAX_MAINTENANCE_ATTEMPT_COUNT: u32 = 8;

/// A leaf's shared packs, and in a daemon the thread that keeps them current.
pub(crate) struct GitPacks {
    pub shared: Arc<SharedPacks>,
    queries: LocalQueries,
    /// Dropping the sender ends the thread.
    follower: Mutex<Option<(Sender<()>, JoinHandle<()>)>>,
}

impl GitPacks {
    pub(super) fn open(
        leaf_directory: &Path,
        queries: &LocalQueries,
        connectivity: Connectivity,
    ) -> Self {
        let shared = Arc::new(SharedPacks::new(leaf_directory.join(SHARED_PACK_DIRECTORY)));
        let mut follower = None;
        if connectivity == Connectivity::Daemon {
            let (sender, receiver) = channel();
            let mut packs = PackFollower::new(shared.clone(), queries.history().clone());
            let (queries, mut interval) = (queries.clone(), FOLLOW_INTERVAL);
            let result = thread::Builder::new()
                .name("git-packs".into())
                .spawn(move || {
                    while receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                        interval = FOLLOW_INTERVAL;
                        if let Err(error) =
                            packs.follow_tip(find_visible_tip(&queries), Instant::now())
                        {
                            tracing::info!(%error, "cannot update the shared git packs");
                            interval = RETRY_INTERVAL;
                        }
                    }
                });
            match result {
                Ok(handle) => follower = Some((sender, handle)),
                Err(error) => tracing::warn!(%error, "cannot start the thread for git's packs"),
            }
        }
        Self {
            shared,
            queries: queries.clone(),
            follower: Mutex::new(follower),
        }
    }

    /// Stops the thread. Without one, it compacts the packs if this process has added any.
    pub(super) fn close(&self) {
        if let Some((sender, handle)) = self.follower.lock().take() {
            self.shared.stop_follower();
            drop(sender);
            let _ = handle.join();
        } else if self.shared.has_added_pack()
            && let mut packs =
                PackFollower::new(self.shared.clone(), self.queries.history().clone())
            && let Err(error) = packs.compact_packs(find_visible_tip(&self.queries))
        {
            tracing::info!(%error, "cannot compact the shared git packs");
        }
    }
}

fn find_visible_tip(queries: &LocalQueries) -> Option<weir_format::Id> {
    let tip = queries.find_tip(DEFAULT_BRANCH).ok()??;
    queries.store().is_visible(tip).ok()?.then_some(tip)
}

/// Runs the maintenance of one tree's packs after its updates.
#[derive(Default)]
pub(super) struct MaintenanceScheduler {
    /// Whether no maintenance has finished since the last update.
    is_due: AtomicBool,
    has_thread: AtomicBool,
    /// Held during a maintenance. Its holder never waits for the directory's lock, whose holder may wait for this.
    run_lock: Mutex<()>,
}

impl MaintenanceScheduler {
    /// Returns once no maintenance is running, or after `timeout`.
    pub(super) fn wait_until_idle(&self, timeout: Duration) {
        drop(self.run_lock.try_lock_for(timeout));
    }
}

impl GitEntry {
    /// Follows each update of `directory`, which is this entry's. A thread that this one starts has its restrictions.
    pub(super) fn schedule_maintenance(
        self: &Arc<Self>,
        directory: &mut GitDirectory,
        is_daemon: bool,
    ) {
        self.maintenance.is_due.store(true, Ordering::SeqCst);
        if !is_daemon || directory.is_maintenance_overdue() {
            self.maintain_packs(directory);
        } else if !self.maintenance.has_thread.swap(true, Ordering::SeqCst) {
            let (entry, budget) = (self.clone(), weir_gitdir::ReadBudget::get_current());
            let builder = thread::Builder::new().name("git-maintenance".into());
            if builder
                .spawn(move || entry.run_maintenance_thread(budget))
                .is_err()
            {
                self.maintenance.has_thread.store(false, Ordering::SeqCst);
                self.maintain_packs(directory);
            }
        }
    }

    /// Runs the maintenance of `directory`, which is this entry's, if it is due, and deletes the obsolete packs.
    pub(super) fn maintain_packs(&self, directory: &mut GitDirectory) {
        let _lock = self.maintenance.run_lock.lock();
        let mut maintain = || {
            if self.maintenance.is_due.swap(false, Ordering::SeqCst)
                && let Some(mut maintenance) = directory.start_maintenance()
            {
                maintenance.run()?;
                directory.finish_maintenance(maintenance)?;
            }
            directory.delete_obsolete_packs()
        };
        if let Err(error) = maintain() {
            tracing::info!(%error, "cannot maintain the packs of a git directory");
        }
    }

    fn run_maintenance_thread(&self, budget: Option<weir_gitdir::ReadBudget>) {
        let mut attempt_count = 0;
        loop {
            thread::sleep(MAINTENANCE_DELAY);
            let _scope = budget.as_ref().map(|budget| budget.enter_scope());
            let guard = self.directory.lock();
            let maintenance = (guard.as_ref())
                .filter(|open| {
                    self.maintenance.is_due.load(Ordering::SeqCst)
                        && matches!(open.is_replaced(), Ok(false))
                })
                .and_then(GitDirectory::start_maintenance);
            let Some(mut maintenance) =
                maintenance.filter(|_| attempt_count < MAX_MAINTENANCE_ATTEMPT_COUNT)
            else {
                // An update holds the same lock, so it sees this.
                return self.maintenance.has_thread.store(false, Ordering::SeqCst);
            };
            let run_lock = self.maintenance.run_lock.lock();
            drop(guard);
            let result = maintenance.run();
            drop(run_lock);
            let mut guard = self.directory.lock();
            let result = result.and_then(|()| match &mut *guard {
                Some(directory) => directory.finish_maintenance(maintenance),
                None => Ok(true),
            });
            match result {
                Ok(true) => {
                    self.maintenance.is_due.store(false, Ordering::SeqCst);
                    return self.maintenance.has_thread.store(false, Ordering::SeqCst);
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(%error, "cannot maintain the packs of a git directory")
                }
            }
            attempt_count += 1;
        }
    }
}
