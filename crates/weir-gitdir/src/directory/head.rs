//! Follows the moves of git's `HEAD`.

use std::collections::BTreeSet;
use std::io;

use super::GitDirectory;
use crate::graph::CommitGraph;
use crate::record::{Ancestry, Record};
use crate::reflog::Reflog;
use crate::refs::{BRANCH_PREFIX, GitHead, read_squashed_commit};
use crate::replays::{find_merged_copy, find_replayed_commit};
use crate::{Error, MAIN_BRANCH, Position, Result};

/// A change that git has made to what is checked out.
pub struct HeadChange {
    /// The position that the working tree must take.
    pub position: Position,
    pub(super) head: GitHead,
}

impl HeadChange {
    /// Whether the new `HEAD` is on no branch.
    pub fn is_detached(&self) -> bool {
        self.head.branch.is_none()
    }
}

impl GitDirectory {
    /// Returns how git has moved `HEAD` since the last update or [`Self::confirm_head_change`].
    ///
    /// The new parents are the nearest commits that weir wrote. So git's own commits count as uncommitted changes.
    pub fn find_head_change(&self) -> Result<Option<HeadChange>> {
        let (Some(old_position), None) = (&self.record.position, &self.barrier) else {
            return Ok(None);
        };
        let head = self.read_head()?;
        if let Some(squashed_id) = read_squashed_commit(&self.files)? {
            let graph = CommitGraph::open(&self.files, &self.record);
            let copy_id =
                match graph.find_foreign_commit(&[squashed_id], &self.record.directory_id)? {
                    None => find_merged_copy(&self.record, &graph, &[squashed_id])?,
                    id => id,
                };
            if let Some(id) = copy_id {
                return Err(Error::MergedCopy(id));
            }
        }
        if head == self.record.head {
            return Ok(None);
        }
        let mut position = old_position.clone();
        if let Some(branch) = &head.branch {
            position.branch.clone_from(branch);
        }
        // A branch without a commit starts from the files as they were.
        if let Some(commit) = head.commit {
            let graph = CommitGraph::open(&self.files, &self.record);
            let find_parents = |head: &GitHead| -> io::Result<Vec<_>> {
                let start_ids =
                    Vec::from_iter(head.commit.iter().chain(&head.merge_commits).copied());
                let mut bases = graph.find_bases(&start_ids)?;
                let first_base = bases.first().copied();
                graph.remove_ancestors(&mut bases);
                // After `git merge --no-ff TASK`, only a merge puts a commit on `main`.
                if let (Some(first), [other]) = (first_base, &bases[..])
                    && head.branch.as_deref() == Some(MAIN_BRANCH)
                    && first.manifest_id != other.manifest_id
                    && other.ancestry == Ancestry::Complete
                {
                    bases.insert(0, first);
                }
                Ok(bases.iter().map(|base| base.manifest_id).collect())
            };
            let start_ids = [&[commit], &head.merge_commits[..]].concat();
            if let Some(id) = graph.find_foreign_commit(&start_ids, &self.record.directory_id)? {
                return Err(Error::ForeignCommit(id));
            }
            let parents = find_parents(&head)?;
            if !parents.is_empty()
                && let Some(id) =
                    find_replayed_commit(&self.files, &self.record, &graph, &start_ids)?
            {
                return Err(Error::ReplayedCommit(id));
            }
            if !parents.is_empty()
                && let Some(id) = find_merged_copy(&self.record, &graph, &start_ids)?
            {
                return Err(Error::MergedCopy(id));
            }
            // Several manifests can be one commit, so the same bases keep the same position.
            if parents != find_parents(&self.record.head)? {
                if parents.is_empty() {
                    return Err(Error::UnrelatedHead(commit));
                }
                position.parents = parents;
            } else if head.merge_commits.is_empty()
                && (graph.find_record(commit).is_some()
                    || Reflog::read(&self.files, &self.record)?.has_moved_without_merge())
            {
                // git has aborted the revert or cherry-pick, if one was pending.
                position.parents.dedup();
            }
        }
        Ok(Some(HeadChange { position, head }))
    }

    /// Whether git has moved `HEAD` among commits of 0.4.0, which omit SHA-256 submodules.
    pub fn has_moved_without_aliases(&self) -> bool {
        self.record.aliased_submodule_ids.is_none() && self.record.has_parents_from_git
    }

    /// Returns the ids of the private commits on the branch of `position`, if they descend from all of its parents. No
    /// update may be pending.
    pub fn find_private_merge(&self, position: &Position) -> Result<Option<BTreeSet<String>>> {
        let name = format!("{BRANCH_PREFIX}{}", position.branch);
        let commit = self.open_refs()?.find_target(&name)?;
        let graph = CommitGraph::open(&self.files, &self.record);
        let (bases, git_ids) = graph.walk_private_commits(commit.as_slice())?;
        let is_base = |&id| bases.iter().any(|base| base.manifest_id == id);
        let is_merge = position.parents.iter().all(is_base);
        Ok(is_merge.then(|| git_ids.iter().map(ToString::to_string).collect()))
    }

    /// Records that the working tree has taken the position of `change`, on disk if `is_durable`.
    pub fn confirm_head_change(&mut self, change: HeadChange, is_durable: bool) -> Result<()> {
        self.index_version = None;
        let old_parents = self.record.position.as_ref().map(|old| &old.parents);
        let record = Record {
            has_parents_from_git: self.record.has_parents_from_git
                || old_parents != Some(&change.position.parents),
            position: Some(change.position),
            head: change.head,
            ..self.record.clone()
        };
        self.set_record(record, is_durable)
    }
}
