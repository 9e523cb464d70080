//! The `.git` directories of a leaf's working trees, and when their pending updates run.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use weir_gitdir::GitDirectory;
use weir_sync::NodeState;
use weir_worktree::mount::{is_mounted_tree, is_served};
use weir_worktree::{TreeRegistry, find_git_directory, protect_metadata_directory};

use super::Leaf;
use super::git_update::{
    FETCH_TIMEOUT, convert_git_error, count_tracked_files, update_git_directory,
};
use crate::{ApiResult, Context, PathContext};

/// A pending update holds three descriptors, and all of them together get an eighth of the limit.
const DESCRIPTOR_LIMIT_PER_TREE: u64 = 3 * 8;
/// A stopping daemon leaves a `.git` that has never been read pending if its tree has more files than this.
const MAX_UNREQUESTED_FILE_COUNT: usize = 5000;

/// The `.git` of one working tree. A command holds the lock while it uses the tree.
pub(super) struct GitEntry {
    tree_root: PathBuf,
    /// Whether an update may wait for a reader.
    pub should_lease: bool,
    /// `None` if it is not open, or if the tree has no `.git` that weir made.
    pub directory: Mutex<Option<GitDirectory>>,
}

impl GitEntry {
    /// Makes `directory`, which is this entry's, the handle of what the tree has now.
    pub(super) fn refresh_handle(&self, directory: &mut Option<GitDirectory>) -> ApiResult<()> {
        if let Some(open) = directory
            && !open.is_replaced().with_path(&self.tree_root.join(".git"))?
        {
            return Ok(());
        }
        // Opening the files would wait for the old handle's leases.
        if directory.take().is_some()
            && let Err(error) = protect_metadata_directory(&self.tree_root)
        {
            tracing::warn!(%error, "`git clean` may delete .weir");
        }
        *directory = GitDirectory::open(&find_git_directory(&self.tree_root)?, self.should_lease)
            .map_err(|error| convert_git_error(error, &self.tree_root))?;
        Ok(())
    }

    /// Runs the pending update if `is_due` accepts it. After an error, readers fail until the next command.
    fn update_if(
        &self,
        directory: &mut Option<GitDirectory>,
        leaf: &Leaf,
        fetch_timeout: Duration,
        is_due: impl FnOnce(&GitDirectory) -> bool,
    ) -> ApiResult<()> {
        if let Some(open) = directory.take_if(|open| open.is_pending() && is_due(open))
            && !open.is_replaced()?
        {
            *directory = Some(update_git_directory(
                open,
                &self.tree_root,
                leaf,
                fetch_timeout,
            )?);
        }
        Ok(())
    }
}

/// An entry for each working tree that has been used, by its root.
pub struct GitDirectories {
    is_daemon: bool,
    entries: Mutex<HashMap<PathBuf, Arc<GitEntry>>>,
}

impl GitDirectories {
    pub(super) fn new(is_daemon: bool) -> Self {
        Self {
            is_daemon,
            entries: Mutex::default(),
        }
    }

    pub(super) fn get_entry(&self, tree_root: &Path) -> Arc<GitEntry> {
        if let Some(entry) = self.entries.lock().get(tree_root) {
            return entry.clone();
        }
        // The tree may have been moved here, with files that the entry of its old root has leased.
        self.release_deleted();
        let mut entries = self.entries.lock();
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let entry = GitEntry {
            tree_root: tree_root.to_owned(),
            should_lease: self.is_daemon
                && (entries.len() as u64) < descriptor_limit / DESCRIPTOR_LIMIT_PER_TREE,
            directory: Mutex::default(),
        };
        entries
            .entry(tree_root.to_owned())
            .or_insert(Arc::new(entry))
            .clone()
    }

    fn list_entries(&self) -> Vec<Arc<GitEntry>> {
        self.entries.lock().values().cloned().collect()
    }

    /// Takes the leases of the updates that an earlier process left pending.
    pub(super) fn open_all(&self, leaf_directory: &Path) {
        let linked_roots = TreeRegistry::new(leaf_directory)
            .list_roots()
            .unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot list the working trees");
                Default::default()
            });
        for root in leaf_directory
            .parent()
            .map(Path::to_owned)
            .into_iter()
            .chain(linked_roots)
        {
            let entry = self.get_entry(&root);
            if let Err(error) = entry.refresh_handle(&mut entry.directory.lock()) {
                tracing::warn!(%error, "cannot open a git directory");
            }
        }
    }

    /// Returns the root of each tree in which a process waits for an update. A tree that a command is using cannot be
    /// examined, and is included if `includes_busy`.
    pub fn list_roots_with_readers(&self, includes_busy: bool) -> Vec<PathBuf> {
        let mut entries = self.list_entries();
        entries.retain(|entry| match entry.directory.try_lock() {
            Some(directory) => directory.as_ref().is_some_and(GitDirectory::has_reader),
            None => includes_busy,
        });
        entries
            .iter()
            .map(|entry| entry.tree_root.clone())
            .collect()
    }

    /// Runs the update of the tree at `tree_root`, if a process waits for it.
    pub fn serve_readers(&self, tree_root: &Path, leaf: &Leaf) {
        let entry = self.get_entry(tree_root);
        if let Err(error) = entry.update_if(
            &mut entry.directory.lock(),
            leaf,
            FETCH_TIMEOUT,
            GitDirectory::has_reader,
        ) {
            tracing::warn!(%error, "a reader of a git directory fails");
        }
    }

    /// Runs the updates that cannot wait for a reader. The command's own outcome stands if one fails.
    pub(crate) fn update_unleased(&self, leaf: &Leaf, context: &Context) {
        for entry in self.list_entries() {
            // The command that holds the lock does this when it ends.
            if let Some(mut directory) = entry.directory.try_lock()
                && let Err(error) = entry.update_if(&mut directory, leaf, FETCH_TIMEOUT, |open| {
                    !open.has_leases()
                })
            {
                context.report_notice(&format!("git fails in this tree for now: {error}"));
            }
        }
    }

    /// Runs the update of the tree at `tree_root`, if git has ever read it. It may then hold private work, and an
    /// archiver, which opens files with `O_NONBLOCK`, does not wait on a lease.
    pub(super) fn update_used(&self, tree_root: &Path, leaf: &Leaf, context: &Context) {
        // A command that needs no hub must not wait for one that is down.
        let fetch_timeout = match leaf.node.shared().get_state() {
            NodeState::Serving => FETCH_TIMEOUT.min(context.get_timeout()),
            _ => Duration::ZERO,
        };
        let is_used = |open: &GitDirectory| open.has_leases() && open.get_position().is_some();
        let entry = self.get_entry(tree_root);
        if let Some(mut directory) = entry.directory.try_lock()
            && let Err(error) = entry.update_if(&mut directory, leaf, fetch_timeout, is_used)
        {
            context.report_notice(&format!("git fails in this tree for now: {error}"));
        }
    }

    /// Forgets the unused entries without a directory, and those whose directory has been deleted or moved.
    pub fn release_deleted(&self) {
        for entry in self.list_entries() {
            if let Some(mut directory) = entry.directory.try_lock() {
                directory.take_if(|open| open.is_replaced().unwrap_or(false));
            }
        }
        self.entries.lock().retain(|_, entry| {
            Arc::get_mut(entry).is_none_or(|entry| entry.directory.get_mut().is_some())
        });
    }

    /// Runs the pending updates, since their leases end with this process.
    pub(super) fn close_all(&self, leaf: &Leaf) {
        for entry in std::mem::take(&mut *self.entries.lock()).into_values() {
            // An update would mount a tree that the user has unmounted.
            let root = &entry.tree_root;
            let is_unmounted = is_mounted_tree(root).unwrap_or(true) && !is_served(root);
            let is_due = |open: &GitDirectory| {
                open.get_position().is_some()
                    || count_tracked_files(&entry.tree_root, leaf)
                        .is_ok_and(|count| count <= MAX_UNREQUESTED_FILE_COUNT)
            };
            let mut directory = entry.directory.lock();
            if !is_unmounted
                && let Err(error) = entry.update_if(&mut directory, leaf, FETCH_TIMEOUT, is_due)
            {
                tracing::warn!(%error, "a git directory stays pending");
            }
            *directory = None;
        }
    }
}
