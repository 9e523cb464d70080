//! The background work on git's packs: following `main` for the leaf, and the maintenance of each tree's own.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_gitdir::{GitDirectory, PackFollower, SharedPacks};
use weir_node::Connectivity;
use weir_store::{BlobSubscription, FetchedBlob, SubscriptionOptions};

use super::git_directories::GitEntry;
use crate::LocalQueries;
use crate::operations::DEFAULT_BRANCH;

/// The directory, in the leaf's, through which its working trees share packs.
pub(super) const SHARED_PACK_DIRECTORY: &str = "git-packs";
/// A scoped leaf hears of a new tip this often.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a failed step, which may have been long and may fail again, as on a full disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// The follower gets the blobs of a jump as they are verified. It delays the fetch only briefly if it is compacting.
const JUMP_SUBSCRIPTION: SubscriptionOptions = SubscriptionOptions {
    min_entry_count: 1024,
    send_timeout: Duration::from_millis(300),
};
/// The pack of a jump ends when no blob has arrived for this long.
const JUMP_IDLE_TIMEOUT: Duration = Duration::from_millis(150);
/// Maintenance leaves the CPU and the disk to the `git status` that usually follows an update.
const MAINTENANCE_DELAY: Duration = Duration::from_millis(500);
/// After this many attempts that a command has outdated, maintenance waits for the next update.
const MAX_MAINTENANCE_ATTEMPT_COUNT: u32 = 8;

/// A leaf's shared packs, and the thread that keeps them current.
pub(crate) struct GitPacks {
    pub shared: Arc<SharedPacks>,
    queries: LocalQueries,
    is_daemon: bool,
    /// Closing the subscription ends the thread.
    follower: Mutex<Option<(Arc<BlobSubscription>, JoinHandle<()>)>>,
}

impl GitPacks {
    pub(super) fn open(
        leaf_directory: &Path,
        queries: &LocalQueries,
        connectivity: Connectivity,
    ) -> Self {
        let shared = Arc::new(SharedPacks::new(leaf_directory.join(SHARED_PACK_DIRECTORY)));
        let mut follower = None;
        let is_daemon = connectivity == Connectivity::Daemon;
        if is_daemon || connectivity == Connectivity::Client {
            let subscription = Arc::new(queries.store().subscribe_to_blobs(JUMP_SUBSCRIPTION));
            let inputs = (shared.clone(), queries.clone(), subscription.clone());
            let result = thread::Builder::new()
                .name("git-packs".into())
                .spawn(move || run_follower(&inputs.0, &inputs.1, &inputs.2, is_daemon));
            match result {
                Ok(handle) => follower = Some((subscription, handle)),
                Err(error) => tracing::warn!(%error, "cannot start the thread for git's packs"),
            }
        }
        Self {
            shared,
            queries: queries.clone(),
            is_daemon,
            follower: Mutex::new(follower),
        }
    }

    fn stop_thread(&self) {
        if let Some((subscription, handle)) = self.follower.lock().take() {
            if self.is_daemon {
                self.shared.stop_follower();
            }
            subscription.close();
            let _ = handle.join();
        }
    }

    /// Stops the thread. Outside a daemon, it then compacts the packs if this process has added any.
    pub(super) fn close(&self) {
        self.stop_thread();
        if !self.is_daemon
            && self.shared.has_added_pack()
            && let mut packs =
                PackFollower::new(self.shared.clone(), self.queries.history().clone())
            && let Err(error) = packs.compact_packs(find_visible_tip(&self.queries))
        {
            tracing::info!(%error, "cannot compact the shared git packs");
        }
    }
}

impl Drop for GitPacks {
    fn drop(&mut self) {
        self.stop_thread();
    }
}

/// Packs the blobs of jumps, and in a daemon those of each tip of `main`.
fn run_follower(
    shared: &Arc<SharedPacks>,
    queries: &LocalQueries,
    subscription: &BlobSubscription,
    is_daemon: bool,
) {
    let mut packs = PackFollower::new(shared.clone(), queries.history().clone());
    let mut interval = FOLLOW_INTERVAL;
    loop {
        let result = match subscription.receive_blobs(interval) {
            _ if subscription.is_closed() => return,
            Some(blobs) => pack_fetched_blobs(shared, blobs, subscription),
            None if !is_daemon => Ok(()),
            None => (packs.follow_tip(find_visible_tip(queries), Instant::now()))
                .map_err(io::Error::other),
        };
        interval = FOLLOW_INTERVAL;
        if let Err(error) = result {
            tracing::info!(%error, "cannot update the shared git packs");
            interval = RETRY_INTERVAL;
        }
    }
}

/// Writes one pack of `first_blobs` and the blobs that follow them, unless no tree uses the packs.
fn pack_fetched_blobs(
    shared: &SharedPacks,
    first_blobs: Vec<FetchedBlob>,
    subscription: &BlobSubscription,
) -> io::Result<()> {
    if !shared.is_in_use()? {
        return Ok(());
    }
    let pack = shared.start_pack()?;
    let later_blobs = std::iter::from_fn(|| subscription.receive_blobs(JUMP_IDLE_TIMEOUT));
    for blobs in std::iter::once(first_blobs).chain(later_blobs) {
        pack.add_blobs(blobs.iter().map(|blob| (&blob.record, &blob.content[..])))?;
    }
    pack.finish()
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

/// After a failure, the next command reads the index itself and reports the error.
fn read_merge_index(directory: &mut Option<GitDirectory>) {
    if let Some(Err(error)) = directory.as_mut().map(GitDirectory::read_merge_index) {
        tracing::debug!(%error, "cannot read the index of a pending merge");
    }
}

impl GitEntry {
    /// Follows each update of `directory`, which is this entry's. A thread that this one starts has its restrictions.
    pub(super) fn schedule_maintenance(
        self: &Arc<Self>,
        directory: &mut GitDirectory,
        is_daemon: bool,
    ) {
        let was_due = self.maintenance.is_due.swap(true, Ordering::SeqCst);
        // After a rebuild of the shared packs, one update makes all links private. The thread can still prune those.
        if !is_daemon || was_due && directory.is_maintenance_overdue() {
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
            let mut guard = self.directory.lock();
            read_merge_index(&mut guard);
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
                    // A merge that ran meanwhile has started no thread.
                    read_merge_index(&mut guard);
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
