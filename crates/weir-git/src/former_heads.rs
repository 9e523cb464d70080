//! Whether git has moved a branch back to a former head, or is merely behind.

use std::collections::{BTreeSet, HashSet};

use weir_format::Id;
use weir_protocol::BranchRecord;
use weir_store::Head;

use crate::commit::is_from_git;
use crate::{Bridge, Result, skip_ref_manifests};

impl Bridge<'_> {
    /// Returns whether `branch`, which has `heads`, needs a new head if git has it at the former head `id`.
    pub(crate) fn is_rewound(
        &self,
        branch: &str,
        id: Id,
        heads: &[Head],
        merge_closing_ids: &BTreeSet<Id>,
    ) -> Result<bool> {
        let head_ids = heads.iter().map(|head| head.id);
        Ok(
            self.was_moved_by_git(branch, id, head_ids, merge_closing_ids)?
                && !self.has_landed_descendant(branch, skip_ref_manifests(self.history, id)?)?,
        )
    }

    pub(crate) fn find_open_head(&self, branch: &str, commit: Id) -> Result<Option<Id>> {
        for head in self.store.list_heads(Some(branch), true)? {
            if skip_ref_manifests(self.history, head.id)? == commit {
                return Ok(Some(head.id));
            }
        }
        Ok(None)
    }

    /// Returns whether the former head `id` was retired only by what imports and git pushes wrote. If a commit,
    /// `weir land` or `weir close` continues it or a pointer to it, or closes a descendant, git is merely behind.
    fn was_moved_by_git(
        &self,
        branch: &str,
        id: Id,
        heads: impl Iterator<Item = Id>,
        merge_closing_ids: &BTreeSet<Id>,
    ) -> Result<bool> {
        let history = self.history;
        let commit = skip_ref_manifests(history, id)?;
        let mut stack = Vec::from_iter(heads);
        let mut seen_ids = HashSet::from([commit]);
        while let Some(current_id) = stack.pop() {
            if !seen_ids.insert(current_id) || !self.is_visible(current_id)? {
                continue;
            }
            let manifest = history.read_manifest(current_id)?;
            let header = manifest.header();
            if header.branch != branch {
                continue;
            }
            if !is_from_git(header) && !merge_closing_ids.contains(&current_id) {
                if header.closed
                    && history.find_independent_heads(&[current_id, commit])? == [current_id]
                {
                    return Ok(false);
                }
                for &parent in &header.parents {
                    if self.is_visible(parent)? && skip_ref_manifests(history, parent)? == commit {
                        return Ok(false);
                    }
                }
            }
            stack.extend(&header.parents);
        }
        Ok(true)
    }

    /// Returns whether an open head of `branch` descends from `commit` and has landed. The leader closes a source
    /// only after it has answered for the landing.
    fn has_landed_descendant(&self, branch: &str, commit: Id) -> Result<bool> {
        let history = self.history;
        let is_ancestor = |ancestor, id| -> Result<bool> {
            Ok(history.find_independent_heads(&[ancestor, id])? == [id])
        };
        let records = self.store.list_branch_records()?;
        for head in self.store.list_heads(Some(branch), true)? {
            if !is_ancestor(commit, head.id)? {
                continue;
            }
            for mut id in records.iter().filter_map(BranchRecord::get_tip) {
                if !self.is_visible(id)? || !is_ancestor(head.id, id)? {
                    continue;
                }
                // A merge in git closes nothing, so git may still rewind the branch.
                while let manifest = history.read_manifest(id)?
                    && let Some(parent) = history.find_first_parent(manifest.header())?
                {
                    let header = manifest.header();
                    if header.get_landing_term().is_some()
                        && header.parents.last() == Some(&head.id)
                    {
                        return Ok(true);
                    }
                    id = parent;
                }
            }
        }
        Ok(false)
    }
}
