//! What git's `HEAD` and branches have that weir did not write.

use std::collections::HashSet;
use std::io;

use gix_hash::ObjectId;
use weir_format::Id;

use super::GitDirectory;
use crate::barrier::{Barrier, GuardedFile};
use crate::graph::CommitGraph;
use crate::index_state::MERGE_AUTOSTASH_FILE;
use crate::refs::{BRANCH_PREFIX, GitHead, Refs, is_valid_ref_name};
use crate::replacements::REPLACEMENT_PREFIX;
use crate::{Error, MAIN_BRANCH, Result};

/// Exists if git stores the refs in the reftable format.
const REFTABLE_LIST_FILE: &str = "reftable/tables.list";

/// The net effect of the private commits on a ref.
pub struct PrivateChanges {
    /// The newest private commit.
    pub git_id: ObjectId,
    /// The commit that weir wrote, and that is checked out with it. There is none in an empty repository.
    pub base_git_id: Option<ObjectId>,
    /// The sorted paths at which the two differ. There is at least one.
    pub paths: Vec<Vec<u8>>,
}

/// How git has moved, deleted or renamed a branch since weir wrote it.
pub struct BranchMove {
    /// The name that weir wrote.
    pub branch: String,
    /// The manifests that the branch contained, and does not contain.
    pub dropped_ids: HashSet<Id>,
    /// The nearest manifests that it contains.
    pub target_ids: Vec<Id>,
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

    /// Returns the `HEAD` that git last saw.
    pub(super) fn read_head(&self) -> Result<GitHead> {
        let path = self.locate_guarded_file(GuardedFile::Head)?;
        Ok(self.open_refs()?.read_head(&path)?)
    }

    /// Whether the pending update replaces `HEAD`, or writes the first one.
    fn is_head_obsolete(&self) -> io::Result<bool> {
        Ok(self.has_moved
            || self.record.position.is_none()
            || self.is_pending() && !self.locate_guarded_file(GuardedFile::Index)?.try_exists()?)
    }

    /// Returns whether git had detached `HEAD` when the working tree last followed it, or `None` if the next update
    /// replaces `HEAD`. weir itself detaches `HEAD` for a branch whose name git does not allow, so there only a move counts.
    pub fn find_detachment(&self) -> Result<Option<bool>> {
        let (Some(position), false) = (&self.record.position, self.is_head_obsolete()?) else {
            return Ok(None);
        };
        Ok(Some(
            self.record.head.branch.is_none()
                && self.record.head.commit.is_some()
                && (self.record.has_parents_from_git
                    || is_valid_ref_name(&format!("{BRANCH_PREFIX}{}", position.branch))),
        ))
    }

    /// Whether the last update wrote git's `branch`.
    pub fn has_written_branch(&self, branch: &str) -> bool {
        let name = format!("{BRANCH_PREFIX}{branch}");
        self.record.refs.contains_key(&name)
    }

    /// Compares the branches that the last update wrote with git's refs. Returns `None` if there is nothing to compare:
    /// no update has written a ref, or an interrupted one has begun to replace them.
    pub fn list_branch_moves(&self) -> Result<Option<Vec<BranchMove>>> {
        let has_started_update = self.barrier.as_ref().map(Barrier::has_started_update);
        if self.record.refs.is_empty() || has_started_update.transpose()? == Some(true) {
            return Ok(None);
        }
        let mut moves = Vec::new();
        let refs = self.open_refs()?;
        for (name, &old_id) in &self.record.refs {
            if let Some(branch) = name.strip_prefix(BRANCH_PREFIX)
                && let new_id = refs.find_target(name)?
                && new_id != Some(old_id)
            {
                let graph = CommitGraph::open(&self.files, &self.record);
                let list_manifests = |bases: &[_]| -> HashSet<Id> {
                    let commits = graph.find_reachable_commits(bases).into_values();
                    commits.map(|commit| commit.manifest_id).collect()
                };
                let bases = graph.find_bases(new_id.as_slice())?;
                moves.push(BranchMove {
                    branch: branch.to_owned(),
                    dropped_ids: &list_manifests(&graph.find_bases(&[old_id])?)
                        - &list_manifests(&bases),
                    target_ids: bases.iter().map(|base| base.manifest_id).collect(),
                });
            }
        }
        Ok(Some(moves))
    }

    /// Returns git's current branch and its manifest, if weir wrote that branch and no merge is pending.
    pub fn find_checked_out_commit(&self) -> Result<Option<(String, Id)>> {
        let (Some(position), false) = (&self.record.position, self.is_head_obsolete()?) else {
            return Ok(None);
        };
        let change = match self.find_head_change() {
            Err(Error::UnrelatedHead(_)) => return Ok(None),
            result => result?,
        };
        let (head, position) = match &change {
            Some(change) => (&change.head, &change.position),
            None => (&self.record.head, position),
        };
        Ok(match (&head.branch, &position.parents[..]) {
            (Some(branch), &[id]) if self.has_written_branch(branch) => Some((branch.clone(), id)),
            _ => None,
        })
    }

    /// Returns the name of a ref, or of the `HEAD` of a linked working tree, whose commit exists only in this directory.
    pub fn find_private_ref(&self) -> Result<Option<String>> {
        for name in [
            MERGE_AUTOSTASH_FILE,
            "rebase-merge/autostash",
            "rebase-apply/autostash",
        ] {
            if self.files.read_file(name)?.is_some() {
                return Ok(Some(name.to_owned()));
            }
        }
        let commits = self.record.index_commits();
        let refs = self.open_refs()?;
        let mut targets = refs.list_targets()?;
        for (name, head) in refs.list_linked_heads()? {
            targets.extend(head.commit.map(|id| (name.display().to_string(), id)));
        }
        // A remote has the commits of its refs.
        targets.retain(|name, id| {
            !name.starts_with("refs/remotes/")
                && !name.starts_with(REPLACEMENT_PREFIX)
                && !commits.contains_key(id)
        });
        Ok(targets.into_keys().next())
    }

    /// Returns what the private commits of `HEAD` change, if they change a file.
    pub fn find_private_head_changes(&self) -> Result<Option<PrivateChanges>> {
        if self.is_head_obsolete()? {
            return Ok(None);
        }
        let head = self.read_head()?;
        self.find_private_changes(head.commit, head.branch.as_deref())
    }

    /// As [`Self::find_private_head_changes`], for git's `branch` unless that is checked out.
    pub fn find_private_branch_changes(&self, branch: &str) -> Result<Option<PrivateChanges>> {
        if self.record.position.is_none() || self.record.head.branch.as_deref() == Some(branch) {
            return Ok(None);
        }
        let name = format!("{BRANCH_PREFIX}{branch}");
        self.find_private_changes(self.open_refs()?.find_target(&name)?, Some(branch))
    }

    fn find_private_changes(
        &self,
        git_id: Option<ObjectId>,
        branch: Option<&str>,
    ) -> Result<Option<PrivateChanges>> {
        let is_private = |id: &ObjectId| self.record.commits.iter().all(|own| own.git_id != *id);
        let Some(git_id) = git_id.filter(is_private) else {
            return Ok(None);
        };
        let graph = CommitGraph::open(&self.files, &self.record);
        let mut bases = graph.find_bases(&[git_id])?;
        // As in `find_head_change`, `git merge --no-ff` is a merge only on `main`.
        if branch != Some(MAIN_BRANCH) {
            graph.remove_ancestors(&mut bases);
        }
        let base_git_id = bases.first().map(|base| base.git_id);
        let base_tree = base_git_id.map(|id| graph.find_tree(id)).transpose()?;
        let trees = [base_tree, Some(graph.find_tree(git_id)?)];
        let mut paths = Vec::new();
        graph.visit_changed_entries(trees, |path, _| {
            paths.push(path.to_vec());
            true
        })?;
        paths.sort_unstable();
        Ok((!paths.is_empty()).then_some(PrivateChanges {
            git_id,
            base_git_id,
            paths,
        }))
    }
}
