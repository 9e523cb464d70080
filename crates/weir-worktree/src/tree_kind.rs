//! What differs between the kinds of working tree. The commands, the plan of an update and the journal are shared.

use std::collections::HashMap;

use weir_format::{Id, Manifest, Reference};
use weir_history::Change;

use crate::disk::{Fingerprint, Timestamp};
use crate::mount::MountedStat;
use crate::open_tree::OpenTree;
use crate::scan::{ScanResult, Scanner, Scope};
use crate::update::{self, PlannedUpdate};
use crate::{Result, TreeContext, TreeState};

/// A commit whose files have been read.
pub(crate) struct PreparedCommit<'a> {
    pub manifest: &'a Manifest,
    /// Sorted by path.
    pub changes: &'a [Change],
    /// One for each of `changes`.
    pub fingerprints: &'a [Option<Fingerprint>],
    /// The paths of `changes` that the scan has examined, if the others are from [`TreeKind::scan_beside_merge`].
    pub examined_paths: Option<&'a Scope>,
    /// The regular files that the scan found at the paths of `changes`, among others.
    pub inodes: &'a HashMap<Vec<u8>, u64>,
    /// A reading of the file system's clock from before any file was read.
    pub read_time: Timestamp,
}

impl PreparedCommit<'_> {
    pub(crate) fn iterate_changes(&self) -> impl Iterator<Item = (&Change, Option<Fingerprint>)> {
        self.changes.iter().zip(self.fingerprints.iter().copied())
    }

    pub(crate) fn changes_path(&self, path: &[u8]) -> bool {
        self.changes
            .binary_search_by(|change| (*change.path).cmp(path))
            .is_ok()
    }
}

/// How a working tree holds its files.
pub(crate) trait TreeKind: Send + Sync {
    /// Whether the files are out of reach until the tree is opened again.
    fn is_disconnected(&self) -> bool;

    /// Returns the stored content that the files depend on, beyond that of the checked-out manifest.
    fn list_referenced_contents(&self, tree: &OpenTree) -> Result<Vec<Reference>>;

    /// Removes the files that differ from `target_id` and whose content the store has lost, after passing each path to
    /// `back_up`.
    fn remove_lost_files(
        &self,
        tree: &OpenTree,
        context: TreeContext<'_>,
        target_id: Id,
        back_up: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()>;

    /// Returns the paths outside which the files are known to equal the index.
    fn list_dirty_paths(&self, tree: &OpenTree) -> Result<Scope>;

    /// Returns a scan of the whole tree that leaves out the pending merge's changes which are known to be unedited, and
    /// those changes, sorted by path. Returns `None` if this kind knows of none.
    fn scan_beside_merge(
        &self,
        _scanner: Scanner<'_>,
    ) -> Result<Option<(ScanResult, Vec<Change>)>> {
        Ok(None)
    }

    /// Returns the sorted paths that the pending merge has deleted, and that are known to be absent still.
    fn list_merged_deletions(&self, _tree: &OpenTree) -> Result<Vec<Vec<u8>>> {
        Ok(Vec::new())
    }

    /// Returns the ignored files that may have lost a store through a mapping.
    fn list_damaged_ignored_paths(&self, _tree: &OpenTree) -> Result<Vec<Vec<u8>>> {
        Ok(Vec::new())
    }

    /// See [`crate::WorkingTree::read_mounted_stats`].
    fn read_mounted_stats(
        &self,
        _tree: &OpenTree,
        _paths: &[&[u8]],
    ) -> Result<Option<Vec<Option<MountedStat>>>> {
        Ok(None)
    }

    /// Makes `state` the first checkout of an empty tree, if this kind has a quicker way than an update.
    /// Returns the count of the files then.
    fn populate(
        &self,
        _tree: &mut OpenTree,
        _context: TreeContext<'_>,
        _state: &TreeState,
    ) -> Result<Option<usize>> {
        Ok(None)
    }

    /// Carries out `update` whole, or leaves the tree as it was.
    fn execute_update(
        &self,
        tree: &mut OpenTree,
        context: TreeContext<'_>,
        update: PlannedUpdate<'_>,
    ) -> Result<()>;

    /// Stores the manifest of `commit`, and makes it the checked-out one.
    fn apply_commit(
        &self,
        tree: &mut OpenTree,
        context: TreeContext<'_>,
        commit: PreparedCommit<'_>,
    ) -> Result<()>;

    /// Finishes or undoes whatever a failure interrupted.
    fn recover(&self, tree: &mut OpenTree, context: TreeContext<'_>) -> Result<()>;
}

/// Every file is a file of the directory's own file system.
pub(crate) struct PlainFiles;

impl TreeKind for PlainFiles {
    fn is_disconnected(&self) -> bool {
        false
    }

    fn list_referenced_contents(&self, _tree: &OpenTree) -> Result<Vec<Reference>> {
        Ok(Vec::new())
    }

    fn remove_lost_files(
        &self,
        _tree: &OpenTree,
        _context: TreeContext<'_>,
        _target_id: Id,
        _back_up: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        Ok(())
    }

    fn list_dirty_paths(&self, _tree: &OpenTree) -> Result<Scope> {
        Ok(Scope::all())
    }

    fn execute_update(
        &self,
        tree: &mut OpenTree,
        context: TreeContext<'_>,
        update: PlannedUpdate<'_>,
    ) -> Result<()> {
        update::write_update(tree, context, update)
    }

    fn apply_commit(
        &self,
        tree: &mut OpenTree,
        context: TreeContext<'_>,
        commit: PreparedCommit<'_>,
    ) -> Result<()> {
        update::apply_commit(tree, context, commit)
    }

    fn recover(&self, tree: &mut OpenTree, context: TreeContext<'_>) -> Result<()> {
        update::recover(tree, context)
    }
}
