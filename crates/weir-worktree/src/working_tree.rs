//! The public handle of a working tree.

use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};

use parking_lot::{Condvar, Mutex};
use weir_format::{Id, Reference, validate_path};
use weir_gitdir::MonitorSnapshot;
use weir_history::{Change, Conflict, PickDirection};
use weir_os::files::allow_absence;

use crate::disk::{FileSystem, open_file};
use crate::error::IoContext;
use crate::flush::{FlushJob, FlushPriority};
use crate::journal::{Journal, Phase};
use crate::maintenance::{Schedule, log_failure, run_maintenance};
use crate::monitor::{MonitorServer, take_snapshot};
use crate::open_tree::OpenTree;
use crate::scan::Scope;
use crate::state_directory::STATE_DIRECTORY;
use crate::system::Linux;
use crate::update::adopt_checkout;
use crate::{
    CheckoutRequest, Commit, CommitRequest, Description, Error, MergeOutcome, MergeRequest,
    PathChange, Result, StagedCheckout, Status, TreeContext, TreeState, commands,
};

/// How a working tree is opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Whether the handle serves many commands, as in a daemon. It then watches the tree with inotify, and has a
    /// thread that syncs files some seconds after a command. Otherwise each command scans, and files are synced
    /// when the handle is dropped.
    pub background: bool,
    /// Whether changes to the tree's state stay in memory. The caller must run no command that writes files.
    pub is_read_only: bool,
}

/// A directory with a checked-out manifest. Its state is in `.weir/worktree`.
///
/// Commands run one at a time, and each first finishes whatever a crash interrupted. The caller must ensure that a
/// tree has one handle at a time. Paths are relative to the root; a directory's path stands for everything below it.
pub struct WorkingTree {
    shared: Arc<Shared>,
    maintenance_thread: Option<JoinHandle<()>>,
    monitor_server: Option<MonitorServer>,
}

pub(crate) struct Shared {
    pub tree: Mutex<OpenTree>,
    /// See [`Options::background`].
    is_background: bool,
    /// How many commands wait for `tree`. A background scan stops when it is not zero.
    pub waiting_count: AtomicUsize,
    /// The journal's count at the start of the last command.
    repaired_file_count: AtomicUsize,
    /// The state at the end of the last command.
    last_state: Mutex<TreeState>,
    /// Held during a flush.
    flush_lock: Mutex<()>,
    pub schedule: Mutex<Schedule>,
    pub schedule_changed: Condvar,
}

impl Shared {
    /// Syncs the files of all earlier commands, and saves the stat cache.
    pub(crate) fn flush(&self) -> Result<()> {
        self.run_flush(FlushPriority::Background)
    }

    fn run_flush(&self, priority: FlushPriority) -> Result<()> {
        let _guard = self.flush_lock.lock();
        let Some(job) = FlushJob::begin(&mut self.tree.lock()) else {
            return Ok(());
        };
        // Otherwise the next process could not tell whether the page cache has survived.
        let can_hand_over = self.tree.lock().journal.cache_identity().superblock_id != 0;
        let outcome = job.run(|| match *self.schedule.lock() {
            Schedule {
                is_discarded: true, ..
            } => FlushPriority::Canceled,
            Schedule {
                is_stopping: true, ..
            } if self.is_background => FlushPriority::Stopping,
            Schedule {
                is_stopping: true, ..
            } if can_hand_over => FlushPriority::Exiting,
            Schedule {
                is_stopping: true, ..
            } => FlushPriority::Awaited,
            _ => priority,
        })?;
        job.finish(&mut self.tree.lock(), outcome)
    }
}

impl WorkingTree {
    /// Makes `root` a working tree with nothing checked out, whose first commit goes to `branch`.
    pub fn create(root: &Path, branch: &str, options: Options) -> Result<Self> {
        Self::create_state(root, branch)?;
        Self::open(root, options)
    }

    /// As [`Self::create`], without opening the tree.
    pub fn create_state(root: &Path, branch: &str) -> Result<()> {
        OpenTree::create(root, branch)
    }

    /// Makes `root` a working tree with the state of a deleted one, whose journal is in `journal_directory`. No file of
    /// the tree is written.
    pub fn recreate(root: &Path, journal_directory: &Path) -> Result<()> {
        OpenTree::recreate(root, journal_directory)
    }

    /// Whether `root` is the root of a working tree.
    pub fn exists(root: &Path) -> Result<bool> {
        let path = root.join(STATE_DIRECTORY);
        let metadata = allow_absence(path.metadata()).at_path("stat", &path)?;
        Ok(metadata.is_some_and(|metadata| metadata.is_dir()))
    }

    /// Returns the state of the tree at `root`, unless a commit or an update is unfinished. It needs no handle.
    pub fn read_stored_state(root: &Path) -> Result<Option<TreeState>> {
        let journal = Journal::open(&root.join(STATE_DIRECTORY), true, &Linux)?;
        Ok((*journal.phase() == Phase::Finished).then(|| journal.state().clone()))
    }

    /// Loads the state and the stat cache of the working tree at `root`.
    pub fn open(root: &Path, options: Options) -> Result<Self> {
        let tree = OpenTree::open(root, options, &Linux)?;
        let last_state = Mutex::new(tree.state().clone());
        let shared = Arc::new(Shared {
            tree: Mutex::new(tree),
            is_background: options.background,
            waiting_count: AtomicUsize::new(0),
            repaired_file_count: AtomicUsize::new(0),
            last_state,
            flush_lock: Mutex::default(),
            schedule: Mutex::default(),
            schedule_changed: Condvar::new(),
        });
        shared.schedule.lock().is_discarded = options.is_read_only;
        let mut maintenance_thread = None;
        if options.background {
            let shared = Arc::clone(&shared);
            let thread = thread::Builder::new()
                .name("worktree".to_owned())
                .spawn(move || run_maintenance(&shared));
            maintenance_thread = Some(thread.at_path("start a thread for", root)?);
        }
        let monitor_server = (options.background && !options.is_read_only)
            .then(|| MonitorServer::start(root, Arc::clone(&shared)))
            .transpose()
            .inspect_err(|error| tracing::info!(%error, "git examines every file of the tree"))
            .unwrap_or_default();
        Ok(Self {
            shared,
            maintenance_thread,
            monitor_server,
        })
    }

    /// Returns what is checked out, without looking at the files.
    pub fn get_state(&self, context: TreeContext<'_>) -> Result<TreeState> {
        self.run_command(context, |tree| Ok(tree.state().clone()))
    }

    /// Returns what the last command left checked out. Unlike [`Self::get_state`], it waits for no background work.
    pub fn get_last_state(&self) -> TreeState {
        self.shared.last_state.lock().clone()
    }

    /// Returns how many files were repaired after a lost write, with no commit between that and the start of the
    /// last command. The caller must tell the user. [`crate::REPAIR_REPORT_PATH`] lists them.
    pub fn get_repaired_file_count(&self) -> usize {
        self.shared.repaired_file_count.load(Ordering::Relaxed)
    }

    /// Returns what is checked out and how the files differ from it.
    pub fn get_status(&self, context: TreeContext<'_>) -> Result<Status> {
        self.run_command(context, |tree| commands::get_status(tree, context))
    }

    /// As [`Self::get_status`], with the start of what git's fsmonitor hook reports, if this handle answers it.
    pub fn get_monitored_status(
        &self,
        context: TreeContext<'_>,
    ) -> Result<(Status, Option<MonitorSnapshot>)> {
        self.run_command(context, |tree| {
            let status = commands::get_status(tree, context)?;
            let server = self.monitor_server.as_ref();
            Ok((status, server.and_then(|_| take_snapshot(tree))))
        })
    }

    /// Returns the changes in `paths`, or in the whole tree if there are none, with the ids that a commit would
    /// give them. The new content is not stored: [`Self::open_file`] reads it.
    pub fn list_changes(&self, context: TreeContext<'_>, paths: &[Vec<u8>]) -> Result<Vec<Change>> {
        self.run_command(context, |tree| commands::list_changes(tree, context, paths))
    }

    /// Opens the content of the file, or the target of the symlink, at `path`. No symlink is followed.
    pub fn open_file(&self, path: &[u8]) -> Result<impl Read + use<>> {
        validate_path(path)?;
        let tree = self.shared.tree.lock();
        open_file(&mut tree.disk.create_cursor(), path)?
            .ok_or_else(|| Error::PathNotFound(path.to_vec()))
    }

    /// Commits, and returns after the manifest and this tree's new state are durable.
    pub fn commit(&self, context: TreeContext<'_>, request: CommitRequest<'_>) -> Result<Commit> {
        self.run_command(context, |tree| commands::commit(tree, context, request))
    }

    /// Returns the changes that a commit of `paths` would hold, or the error that it would fail with.
    pub fn preview_commit(
        &self,
        context: TreeContext<'_>,
        paths: &[Vec<u8>],
        allowed_paths: &[Vec<u8>],
    ) -> Result<Vec<PathChange>> {
        self.run_command(context, |tree| {
            commands::preview_commit(tree, context, paths, allowed_paths)
        })
    }

    /// Returns what the pending merge left at the paths that it changed, unless git made it.
    pub fn list_merged_files(
        &self,
        context: TreeContext<'_>,
    ) -> Result<Option<Vec<crate::MergedFile>>> {
        self.run_command(context, |tree| commands::list_merged_files(tree, context))
    }

    /// Moves to another manifest, and returns how many files were written or deleted. Uncommitted changes to other
    /// files stay.
    pub fn checkout(
        &self,
        context: TreeContext<'_>,
        request: CheckoutRequest<'_>,
    ) -> Result<usize> {
        self.run_command(context, |tree| commands::checkout(tree, context, request))
    }

    /// Makes `staged` the tree's first checkout, and returns its file count. Returns `None` and deletes it, unless
    /// its manifest is visible and the tree is empty.
    pub fn adopt_checkout(
        &self,
        context: TreeContext<'_>,
        staged: StagedCheckout,
    ) -> Result<Option<usize>> {
        self.run_command(context, |tree| adopt_checkout(tree, context, staged))
    }

    /// Makes a commit refuse the deletion of each tracked file that is absent now, unless that is allowed. Returns their count.
    pub fn mark_deletions_ambiguous(&self, context: TreeContext<'_>) -> Result<usize> {
        self.run_command(context, |tree| {
            commands::mark_deletions_ambiguous(tree, context)
        })
    }

    /// Leaves a tree that is at `lost_id` with nothing checked out, so that a forced checkout of `target_id` can
    /// follow. The files that differ from that manifest go to `backup_directory`, since they may have no other copy.
    /// Returns the paths of those that a mounted tree could not read, and has removed.
    pub fn leave_lost_commit(
        &self,
        context: TreeContext<'_>,
        lost_id: Id,
        target_id: Id,
        backup_directory: &Path,
    ) -> Result<Vec<Vec<u8>>> {
        let _flush_guard = self.shared.flush_lock.lock();
        // A recovery would read the lost manifest.
        let mut guard = CommandGuard(self.shared.tree.lock());
        if guard.0.state().id != Some(lost_id) {
            return Ok(Vec::new());
        }
        commands::leave_lost_commit(&mut guard.0, context, target_id, backup_directory)
    }

    /// Durably sets the branch of the next commit.
    pub fn set_branch(&self, context: TreeContext<'_>, branch: &str) -> Result<()> {
        self.run_command(context, |tree| commands::set_branch(tree, context, branch))
    }

    /// Durably makes `parents` those of the next commit, and the first of them the checked-out manifest. No file
    /// changes: another program has already written them. See [`crate::MergeRequest::landing_branch`].
    pub fn reset_state(
        &self,
        context: TreeContext<'_>,
        parents: &[Id],
        branch: &str,
        landing_branch: Option<&str>,
    ) -> Result<()> {
        self.run_command(context, |tree| {
            commands::reset_state(tree, context, parents, branch, landing_branch)
        })
    }

    /// Fails if [`TreeContext::git`] is a state that a commit cannot record.
    pub fn check_git_state(&self, context: TreeContext<'_>) -> Result<()> {
        self.run_command(context, |tree| {
            commands::check_git_state(tree, context, &Scope::default())
        })
    }

    /// Returns the sorted paths of the ignored files that a commit takes because [`TreeContext::git`] tracks them.
    pub fn list_forced_paths(&self, context: TreeContext<'_>) -> Result<Vec<Vec<u8>>> {
        self.run_command(context, |tree| {
            let files = commands::list_forced_files(tree, context, |_| true)?;
            Ok(files.into_iter().map(|file| file.path).collect())
        })
    }

    /// Returns the conflicts in [`TreeContext::git`] that keep the files from being committed.
    pub fn list_git_conflicts(&self, context: TreeContext<'_>) -> Result<Vec<Conflict>> {
        self.run_command(context, |tree| commands::list_git_conflicts(tree, context))
    }

    /// Merges other heads into the tree. Uncommitted changes to other files stay, and are not committed.
    pub fn merge(
        &self,
        context: TreeContext<'_>,
        request: MergeRequest<'_>,
    ) -> Result<MergeOutcome> {
        self.run_command(context, |tree| commands::merge(tree, context, request))
    }

    /// Undoes the changes of `target`, and commits that with `description` if there is one and nothing conflicts.
    /// Otherwise the result is pending, as a merge's is.
    pub fn revert(
        &self,
        context: TreeContext<'_>,
        target: Id,
        description: Option<Description<'_>>,
    ) -> Result<MergeOutcome> {
        self.run_command(context, |tree| {
            commands::pick_changes(tree, context, target, PickDirection::Reverse, description)
        })
    }

    /// Commits the revert of each of `targets`, in that order, as one commit. If one conflicts, the tree is unchanged.
    pub fn revert_all(
        &self,
        context: TreeContext<'_>,
        targets: &[Id],
        description: Description<'_>,
    ) -> Result<Result<MergeOutcome, weir_history::RevertConflict>> {
        self.run_command(context, |tree| {
            commands::revert_all(tree, context, targets, description)
        })
    }

    /// As [`Self::revert`], but applies the changes of `target`.
    pub fn cherry_pick(
        &self,
        context: TreeContext<'_>,
        target: Id,
        description: Option<Description<'_>>,
    ) -> Result<MergeOutcome> {
        self.run_command(context, |tree| {
            commands::pick_changes(tree, context, target, PickDirection::Forward, description)
        })
    }

    /// Returns the conflicts that keep the pending merge from being committed. One with markers is resolved by removing
    /// them, any other by changing its file, and each by [`Self::resolve_conflicts`].
    pub fn list_unresolved_conflicts(&self, context: TreeContext<'_>) -> Result<Vec<Conflict>> {
        self.run_command(context, |tree| {
            commands::list_unresolved_conflicts(tree, context.history)
        })
    }

    /// Durably marks the conflicts at and below `paths` as resolved, and returns their paths.
    /// A file that may have markers must be named itself.
    pub fn resolve_conflicts(
        &self,
        context: TreeContext<'_>,
        paths: &[Vec<u8>],
    ) -> Result<Vec<Vec<u8>>> {
        self.run_command(context, |tree| commands::resolve_conflicts(tree, paths))
    }

    /// Resets the files that the pending merge changed, and returns how many were written or deleted.
    pub fn abort_merge(&self, context: TreeContext<'_>) -> Result<usize> {
        self.run_command(context, |tree| commands::abort_merge(tree, context))
    }

    /// Resets `paths` to their state in `source`, or else in the pending merge's result or the checked-out manifest, and
    /// returns how many files were written or deleted. An untracked file is overwritten only if it is named itself.
    pub fn restore(
        &self,
        context: TreeContext<'_>,
        paths: &[Vec<u8>],
        source: Option<Id>,
    ) -> Result<usize> {
        self.run_command(context, |tree| {
            commands::restore(tree, context, paths, source)
        })
    }

    /// Returns the stored content that the files depend on, beyond that of the checked-out manifest.
    /// A mounted tree has no copy of a file that was only moved or restored.
    pub fn list_referenced_contents(&self, context: TreeContext<'_>) -> Result<Vec<Reference>> {
        self.run_command(context, |tree| tree.kind.list_referenced_contents(tree))
    }

    /// Returns the manifests and the contents that a recovery would read, until [`Self::sync_files`] or the next flush.
    pub fn list_journal_references(&self) -> Vec<Reference> {
        let mut references = Vec::new();
        for transition in self.shared.tree.lock().journal.transitions() {
            let ids = [transition.from, transition.to].into_iter().flatten();
            references.extend(ids.map(Reference::manifest));
            let files = (transition.overrides.iter()).flat_map(|change| [change.old, change.new]);
            references.extend(files.flatten().map(|file| file.content));
        }
        references
    }

    /// Syncs the files of all earlier commands.
    pub fn sync_files(&self) -> Result<()> {
        self.shared.run_flush(FlushPriority::Awaited)
    }

    /// Returns the attributes of each of `paths` that is an unedited file, in one request to the mount's server.
    /// Returns `None` for a tree of plain files, or a server of 0.5.0.
    pub fn read_mounted_stats(
        &self,
        context: TreeContext<'_>,
        paths: &[&[u8]],
    ) -> Result<Option<Vec<Option<crate::mount::MountedStat>>>> {
        self.run_command(context, |tree| tree.kind.read_mounted_stats(tree, paths))
    }

    /// Whether this is a mounted tree whose server has ended. While a command runs, it is not known to be.
    pub fn is_disconnected(&self) -> bool {
        self.shared
            .tree
            .try_lock()
            .is_some_and(|tree| tree.kind.is_disconnected())
    }

    /// Stops syncing files, now and when the handle is dropped, for a tree that is deleted or moved. The journal
    /// still lists them, so the next handle of a moved tree syncs or repairs them.
    pub fn discard(&self) {
        self.shared.schedule.lock().is_discarded = true;
    }

    fn run_command<T>(
        &self,
        context: TreeContext<'_>,
        command: impl FnOnce(&mut OpenTree) -> Result<T>,
    ) -> Result<T> {
        self.shared.waiting_count.fetch_add(1, Ordering::Relaxed);
        let mut guard = CommandGuard(context.measure("lock", || self.shared.tree.lock()));
        self.shared.waiting_count.fetch_sub(1, Ordering::Relaxed);
        let tree = &mut *guard.0;
        let is_background = self.shared.is_background;
        let result = tree.prepare(context);
        self.shared
            .repaired_file_count
            .store(tree.journal.repaired_file_count(), Ordering::Relaxed);
        let result = result.and_then(|()| command(tree));
        let mut last_state = self.shared.last_state.lock();
        if *last_state != *tree.state() {
            last_state.clone_from(tree.state());
        }
        drop(last_state);
        if is_background {
            self.shared.schedule.lock().handle_command_finished(tree);
            self.shared.schedule_changed.notify_one();
        }
        // Where the next process cannot tell whether the page cache has survived, it would question the agent's edits.
        let must_flush = is_background
            && tree.disk.file_system != FileSystem::MountedTree
            && tree.journal.cache_identity().superblock_id == 0
            && !tree.journal.transitions().is_empty();
        drop(guard);
        if must_flush && let Err(error) = self.shared.run_flush(FlushPriority::Awaited) {
            tracing::warn!(%error, "cannot sync the working tree");
        }
        result
    }
}

impl Drop for WorkingTree {
    fn drop(&mut self) {
        self.shared.schedule.lock().is_stopping = true;
        self.monitor_server = None;
        if let Some(thread) = self.maintenance_thread.take() {
            self.shared.waiting_count.fetch_add(1, Ordering::Relaxed);
            self.shared.schedule_changed.notify_one();
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
        let is_discarded = self.shared.schedule.lock().is_discarded;
        if !is_discarded {
            log_failure(self.shared.flush());
        }
    }
}

/// Marks the in-memory state as stale if a command panics, so that the next one recovers from the journal.
struct CommandGuard<'a>(parking_lot::MutexGuard<'a, OpenTree>);

impl Drop for CommandGuard<'_> {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.journal.mark_stale();
        }
    }
}
