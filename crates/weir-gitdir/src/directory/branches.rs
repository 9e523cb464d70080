//! What git's `HEAD` and branches have that weir did not write.

use std::io;

use gix_hash::ObjectId;

use super::GitDirectory;
use crate::barrier::GuardedFile;
use crate::graph::CommitGraph;
use crate::refs::{BRANCH_PREFIX, Refs, is_valid_ref_name};
use crate::{Error, Result};

/// Exists if git stores the refs in the reftable format.
const REFTABLE_LIST_FILE: &str = "reftable/tables.list";

/// The net effect of the private commits on a ref.
pub struct PrivateChanges {
    /// The newest private commit.
    pub git_id: ObjectId,
    /// The nearest commit along its first parents that weir wrote.
    pub base_git_id: ObjectId,
    /// The sorted paths at which the two differ. There is at least one.
    pub paths: Vec<Vec<u8>>,
}

impl GitDirectory {
    pub(super) fn check_ref_format(&self) -> Result<()> {
        if self.files.join(REFTABLE_LIST_FILE).try_exists()? {
            return Err(Error::Reftable);
        }
        Ok(())
    }

    /// Opens the refs that git last saw, also during a pending update.
    pub(super) fn open_refs(&self) -> Result<Refs<'_>> {
        self.check_ref_format()?;
        let packed_refs_path = self.locate_guarded_file(GuardedFile::PackedRefs)?;
        Ok(Refs::open(&self.files, &packed_refs_path)?)
    }

    /// Whether the pending update replaces `HEAD`, or writes the first one.
    fn is_head_obsolete(&self) -> io::Result<bool> {
        Ok(self.has_moved
            || self.record.position.is_none()
            || self.is_pending() && !self.locate_guarded_file(GuardedFile::Index)?.try_exists()?)
    }

    /// Whether git had detached `HEAD` when the working tree last followed it. weir itself detaches `HEAD` for a branch
    /// whose name git does not allow, so there only a move counts.
    pub fn is_detached(&self) -> Result<bool> {
        let (head, Some(position)) = (&self.record.head, &self.record.position) else {
            return Ok(false);
        };
        Ok(head.branch.is_none()
            && head.commit.is_some()
            && (self.record.has_parents_from_git
                || is_valid_ref_name(&format!("{BRANCH_PREFIX}{}", position.branch)))
            && !self.is_head_obsolete()?)
    }

    /// Whether the last update wrote git's `branch`.
    pub fn has_written_branch(&self, branch: &str) -> bool {
        let name = format!("{BRANCH_PREFIX}{branch}");
        self.record.refs.contains_key(&name)
    }

    /// Returns what the private commits of `HEAD` change, if they change a file.
    pub fn find_private_head_changes(&self) -> Result<Option<PrivateChanges>> {
        if self.is_head_obsolete()? {
            return Ok(None);
        }
        let head_path = self.locate_guarded_file(GuardedFile::Head)?;
        self.find_private_changes(self.open_refs()?.read_head(&head_path)?.commit)
    }

    /// As [`Self::find_private_head_changes`], for git's `branch` unless that is checked out.
    pub fn find_private_branch_changes(&self, branch: &str) -> Result<Option<PrivateChanges>> {
        if self.record.position.is_none() || self.record.head.branch.as_deref() == Some(branch) {
            return Ok(None);
        }
        let name = format!("{BRANCH_PREFIX}{branch}");
        self.find_private_changes(self.open_refs()?.find_target(&name)?)
    }

    fn find_private_changes(&self, git_id: Option<ObjectId>) -> Result<Option<PrivateChanges>> {
        let is_private = |id: &ObjectId| self.record.commits.iter().all(|own| own.git_id != *id);
        let Some(git_id) = git_id.filter(is_private) else {
            return Ok(None);
        };
        let graph = CommitGraph::open(&self.files, &self.record)?;
        let Some(base) = graph.find_bases(&[git_id])?.first().copied() else {
            return Ok(None);
        };
        let trees = [graph.find_tree(base.git_id)?, graph.find_tree(git_id)?];
        let mut paths = Vec::new();
        graph.visit_changed_entries(trees.map(Some), |path, _| {
            paths.push(path.to_vec());
            true
        })?;
        paths.sort_unstable();
        Ok((!paths.is_empty()).then_some(PrivateChanges {
            git_id,
            base_git_id: base.git_id,
            paths,
        }))
    }
}
