//! Heads as a tree sees them while some manifests are only in other trees' outboxes (I16).
//!
//! The hubs may refuse those trees' tokens for good, so such a manifest retires and closes nothing for this tree.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};

use weir_format::Id;
use weir_store::{Head, HeadQuery};
use weir_sync::{Identity, select_landed_manifests};

use super::LocalQueries;
use crate::{ApiResult, HeadRecord, HeadsPage, HeadsQuery};

impl LocalQueries {
    /// Returns the queries of a leaf's tree that writes as `identity`.
    pub(crate) fn with_identity(self, identity: Identity) -> Self {
        let identity = Some(identity);
        Self { identity, ..self }
    }

    /// Returns the withheld heads, or only the closed ones, on `branch` or else on any.
    fn list_withheld_heads(&self, branch: Option<&str>, closed_only: bool) -> ApiResult<Vec<Id>> {
        let mut head_ids = Vec::new();
        let ids =
            (self.identity).map(|identity| self.shared_state.list_withheld_manifests(identity));
        for id in ids.unwrap_or_default() {
            if let Some(info) = self.store.get_manifest_info(id)?
                && branch.is_none_or(|branch| branch == info.branch)
                && (info.closed || !closed_only)
                && self.store.is_head(id)?
            {
                head_ids.push(id);
            }
        }
        Ok(head_ids)
    }

    fn is_withheld(&self, id: Id) -> bool {
        (self.identity).is_some_and(|identity| self.shared_state.is_withheld(id, identity))
    }

    /// Returns the open manifests that would be heads without `withheld_ids` and their withheld ancestors.
    fn list_covered_heads(&self, withheld_ids: &[Id]) -> ApiResult<Vec<Head>> {
        let (mut pending_ids, mut candidate_ids) = (withheld_ids.to_vec(), BTreeSet::new());
        let mut visited_ids = HashSet::new();
        while let Some(id) = pending_ids.pop() {
            if !self.is_withheld(id) {
                candidate_ids.insert(id);
            } else if visited_ids.insert(id) {
                pending_ids.extend(self.list_branch_parents(id, 0)?);
            }
        }
        let mut heads = Vec::new();
        for &id in &candidate_ids {
            let manifest = self.history.read_manifest(id)?;
            let header = manifest.header();
            let query = HeadQuery {
                branch: Some(&header.branch),
                ..HeadQuery::default()
            };
            let other_heads = self.store.list_heads(query, usize::MAX)?.into_iter();
            let other_ids = other_heads
                .map(|head| head.id)
                .filter(|id| !withheld_ids.contains(id));
            let other_ids = other_ids.chain(candidate_ids.iter().copied()).collect();
            if !header.closed && !self.has_child_among_ancestors(id, other_ids)? {
                heads.push(Head {
                    id,
                    branch: header.branch.clone(),
                    time_microseconds: header.time_microseconds,
                    closed: false,
                });
            }
        }
        Ok(heads)
    }

    /// Returns the visible parents of `id` that are on its branch, unless its generation is at most `min_generation`.
    fn list_branch_parents(&self, id: Id, min_generation: u64) -> ApiResult<Vec<Id>> {
        let mut parent_ids = Vec::new();
        if let Some(info) = self.store.get_manifest_info(id)?
            && info.generation > min_generation
        {
            for parent_id in info.parents {
                let parent = self.store.get_manifest_info(parent_id)?;
                parent_ids.extend(
                    parent
                        .filter(|parent| parent.branch == info.branch)
                        .map(|_| parent_id),
                );
            }
        }
        Ok(parent_ids)
    }

    /// Whether one of `ids`, or of their ancestors on their branches, is a published child of `parent_id` on its branch.
    fn has_child_among_ancestors(&self, parent_id: Id, mut ids: Vec<Id>) -> ApiResult<bool> {
        let generation =
            (self.store.get_manifest_info(parent_id)?).map_or(0, |info| info.generation);
        let mut visited_ids = HashSet::new();
        while let Some(id) = ids.pop() {
            if visited_ids.insert(id) {
                let parent_ids = self.list_branch_parents(id, generation)?;
                if parent_ids.contains(&parent_id) && !self.is_withheld(id) {
                    return Ok(true);
                }
                ids.extend(parent_ids);
            }
        }
        Ok(false)
    }

    /// Returns the heads of `branch`, or else of any, that only a withheld manifest has closed.
    pub(super) fn list_reopened_heads(&self, branch: Option<&str>) -> ApiResult<Vec<Head>> {
        self.list_covered_heads(&self.list_withheld_heads(branch, true)?)
    }

    /// As [`weir_store::Store::list_heads`], with the heads that withheld manifests close in place of those manifests.
    pub(crate) fn list_heads_without_withheld_closes(
        &self,
        branch: Option<&str>,
        open_only: bool,
    ) -> ApiResult<Vec<Head>> {
        let query = HeadQuery {
            branch,
            open_only,
            after: None,
        };
        let mut heads = self.store.list_heads(query, usize::MAX)?;
        let closing_ids = self.list_withheld_heads(branch, true)?;
        if !closing_ids.is_empty() {
            heads.retain(|head| !closing_ids.contains(&head.id));
            heads.extend(self.list_covered_heads(&closing_ids)?);
            heads.sort_by_cached_key(|head| {
                (
                    head.branch.clone(),
                    Reverse((head.time_microseconds, head.id)),
                )
            });
        }
        Ok(heads)
    }

    /// Whether the manifest `id` is an open head, or only withheld manifests keep it from being one. Or it is a closed head.
    pub(crate) fn is_published_head(&self, id: Id) -> ApiResult<bool> {
        if self.store.is_head(id)? {
            return Ok(true);
        }
        let Some(info) = self.store.get_manifest_info(id)? else {
            return Ok(false);
        };
        let withheld_ids = self.list_withheld_heads(Some(&info.branch), false)?;
        Ok((self.list_covered_heads(&withheld_ids)?.iter()).any(|head| head.id == id))
    }

    /// Whether `id` is in a head of `branch` that only a withheld manifest has closed, and so is not abandoned.
    pub(super) fn is_in_reopened_head(&self, id: Id, branch: &str) -> ApiResult<bool> {
        let Some(info) = self.store.get_manifest_info(id)? else {
            return Ok(false);
        };
        let mut heads = self.list_reopened_heads(Some(branch))?;
        if info.branch != branch {
            heads.extend(self.list_reopened_heads(Some(&info.branch))?);
        }
        for head in heads {
            if !select_landed_manifests(&self.store, head.id, &[&info])?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a published manifest has closed `id`, which is meant for `branch` and is in neither `tip` nor a fork.
    pub(crate) fn is_abandoned(&self, id: Id, branch: &str, tip: Option<Id>) -> ApiResult<bool> {
        Ok(weir_sync::is_abandoned(&self.store, id, tip)?
            && !self.is_in_reopened_head(id, branch)?)
    }

    /// Takes the withheld closing manifests out of `page`. The last page gets the heads that they close.
    pub(super) fn undo_withheld_closes(
        &self,
        query: &HeadsQuery,
        mut page: HeadsPage,
    ) -> ApiResult<HeadsPage> {
        let closing_ids = self.list_withheld_heads(query.branch.as_deref(), true)?;
        page.leaves
            .retain(|record| !closing_ids.contains(&record.id));
        if page.next_cursor.is_some() {
            return Ok(page);
        }
        for head in self.list_covered_heads(&closing_ids)? {
            let record = weir_sync::read_branch_record(&self.store, &head.branch)?;
            if record.as_ref().and_then(|record| record.get_tip()) != Some(head.id) {
                let index = (page.leaves).partition_point(|record| record.branch <= head.branch);
                let head = HeadRecord {
                    id: head.id,
                    branch: head.branch,
                    closed: false,
                    fork: record.is_some_and(|record| record.are_heads_forks()),
                    details: None,
                };
                page.leaves.insert(index, head);
            }
        }
        Ok(page)
    }
}
