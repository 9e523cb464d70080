//! The open `.git` directories of a leaf's working trees.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use weir_gitdir::GitDirectory;
use weir_worktree::mount::{PUBLIC_DIRECTORY, is_sandboxed_tree};
use weir_worktree::{find_git_directory, protect_metadata_directory};

use super::Leaf;
use super::git_packs::MaintenanceScheduler;
use super::git_update::convert_git_error;
use crate::{ApiResult, PathContext};

/// How long closing a sandboxed tree waits for the maintenance of its packs.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(1);

/// The `.git` of one working tree. A command holds the lock while it uses the tree.
pub(super) struct GitEntry {
    tree_root: PathBuf,
    /// `None` if it is not open, or if the tree has no `.git` that weir made.
    pub directory: Mutex<Option<GitDirectory>>,
    /// [`GitDirectories::release_deleted`] holds it around its lock of `directory`.
    release_lock: Mutex<()>,
    pub maintenance: MaintenanceScheduler,
}

impl GitEntry {
    /// Locks the directory, unless another command is using it.
    pub(super) fn lock_unless_used(&self) -> Option<MutexGuard<'_, Option<GitDirectory>>> {
        let _guard = self.release_lock.lock();
        self.directory.try_lock()
    }

    /// Makes `directory`, which is this entry's, the handle of what the tree has now, and restores its lost objects.
    pub(super) fn refresh_handle(
        &self,
        directory: &mut Option<GitDirectory>,
        leaf: &Leaf,
    ) -> ApiResult<()> {
        self.reopen_if_replaced(directory)?;
        if let (Some(open), Ok(_)) = (directory, &leaf.write_access) {
            open.restore_lost_objects(leaf.queries.history(), &leaf.git_packs.shared)
                .map_err(|error| convert_git_error(error, &self.tree_root))?;
        }
        Ok(())
    }

    fn reopen_if_replaced(&self, directory: &mut Option<GitDirectory>) -> ApiResult<()> {
        if let Some(open) = directory
            && !open.is_replaced().with_path(&self.tree_root.join(".git"))?
        {
            return Ok(());
        }
        if directory.take().is_some()
            && let Err(error) = protect_metadata_directory(&self.tree_root)
        {
            tracing::warn!(%error, "`git clean` may delete .weir");
        }
        *directory = GitDirectory::open(&find_git_directory(&self.tree_root)?)
            .map_err(|error| convert_git_error(error, &self.tree_root))?;
        if let Some(open) = directory
            && is_sandboxed_tree(&self.tree_root)
        {
            open.use_read_only_links(&self.tree_root.join(PUBLIC_DIRECTORY));
        }
        Ok(())
    }
}

/// An entry for each working tree that has been used, by its root.
#[derive(Default)]
pub struct GitDirectories {
    entries: Mutex<HashMap<PathBuf, Arc<GitEntry>>>,
}

impl GitDirectories {
    pub(super) fn get_entry(&self, tree_root: &Path) -> Arc<GitEntry> {
        let mut entries = self.entries.lock();
        let entry = entries.entry(tree_root.to_owned()).or_insert_with(|| {
            Arc::new(GitEntry {
                tree_root: tree_root.to_owned(),
                directory: Mutex::default(),
                release_lock: Mutex::default(),
                maintenance: MaintenanceScheduler::default(),
            })
        });
        entry.clone()
    }

    /// Closes each directory, after the maintenance that is due.
    pub(super) fn close_all(&self) {
        let entries = std::mem::take(&mut *self.entries.lock());
        for entry in entries.into_values() {
            if let Some(mut open) = entry.directory.lock().take() {
                entry.maintain_packs(&mut open);
            }
        }
    }

    /// As [`Self::close_all`], for a directory in which a sandbox can block a read for ever. The maintenance stays due.
    pub(super) fn abandon_all(&self) {
        let entries = std::mem::take(&mut *self.entries.lock());
        for entry in entries.into_values() {
            if let Some(mut directory) = entry.directory.try_lock_for(ABANDON_TIMEOUT) {
                *directory = None;
                entry.maintenance.wait_until_idle(ABANDON_TIMEOUT);
            }
        }
    }

    pub(super) fn adopt_entries(&self, previous: &Self) {
        *self.entries.lock() = std::mem::take(&mut *previous.entries.lock());
    }

    pub(super) fn find_entry(&self, tree_root: &Path) -> Option<Arc<GitEntry>> {
        self.entries.lock().get(tree_root).cloned()
    }

    /// Forgets the unused entries without a directory, and those whose directory has been deleted or moved.
    pub fn release_deleted(&self) {
        weir_gitdir::release_idle_buffers();
        let entries = Vec::from_iter(self.entries.lock().values().cloned());
        for entry in entries {
            if let Some(_guard) = entry.release_lock.try_lock()
                && let Some(mut directory) = entry.directory.try_lock()
            {
                directory.take_if(|open| open.is_replaced().unwrap_or(false));
            }
        }
        self.entries.lock().retain(|_, entry| {
            Arc::get_mut(entry).is_none_or(|entry| entry.directory.get_mut().is_some())
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_of_deleted_directories_does_not_count_as_a_use() {
        let directories = GitDirectories::default();
        let entry = directories.get_entry(Path::new("tree"));
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| (0..20_000).for_each(|_| directories.release_deleted()));
            while !thread.is_finished() {
                assert!(entry.lock_unless_used().is_some());
            }
        });
    }
}
