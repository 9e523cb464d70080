//! Three-way merges of trees. docs/merging.md states the rules, and journal/merges.md the reasons.

mod backoff;
mod conflict;
mod content;
mod file;
mod output;
mod rename;
mod virtual_tree;

use std::collections::BTreeSet;

use weir_format::{Id, Manifest, ManifestHeader};

pub use self::conflict::{Conflict, ConflictKind};
use self::virtual_tree::Merger;
use crate::{Change, History, HistoryError, RecordSink, Result};

/// The author of every deterministic merge.
const MERGE_AUTHOR: &str = "weir";
/// The most branches that a deterministic merge's message names.
const MAX_NAMED_BRANCH_COUNT: usize = 3;

/// What to merge.
#[derive(Clone, Copy, Debug)]
pub struct MergeRequest<'a> {
    /// The working tree's manifest.
    pub ours: Id,
    pub others: &'a [Id],
    /// Whether every one of `others` becomes a parent, even an ancestor of another head. `merge --all-heads` and
    /// `land` set it, so that the merge retires each open head.
    pub keep_all_parents: bool,
}

/// The result of [`History::merge`].
#[derive(Clone, Debug)]
pub struct Merge {
    /// The request's `ours`, to which the changes apply.
    pub ours: Id,
    /// The parents of the merge commit, sorted. A head that is an ancestor of another is left out, unless it is
    /// needed to retire a head of its branch.
    pub parents: Vec<Id>,
    pub tree: TreeMerge,
}

/// A merged tree, as changes to the tree of `ours`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TreeMerge {
    /// Sorted by path. New content, with its conflict markers, was sent to the sink and is readable after a flush.
    pub changes: Vec<Change>,
    /// Sorted by path, with at most one for each path.
    pub conflicts: Vec<Conflict>,
}

impl History {
    /// Merges the heads of `request`. A clean result does not depend on which of them is `ours`.
    ///
    /// Fails with `HistoryMissing` if a scoped leaf lacks history that could change the result.
    pub fn merge(&self, request: MergeRequest<'_>, sink: &dyn RecordSink) -> Result<Merge> {
        let MergeRequest {
            ours,
            others,
            keep_all_parents,
        } = request;
        let mut merger = Merger::new(self);
        let heads = merger
            .ancestry
            .find_independent_heads(&[&[ours], others].concat())?;
        let tree = merge_heads(&mut merger, ours, &heads)?;
        merger.write_contents(&tree, sink)?;

        let mut parents = BTreeSet::from_iter(heads);
        if keep_all_parents {
            parents.extend(others);
        } else if !parents.contains(&ours) {
            let branch = self.read_manifest(ours)?.header().branch.clone();
            if self
                .read_manifests(&parents)?
                .iter()
                .all(|parent| parent.header().branch != branch)
            {
                parents.insert(ours);
            }
        }
        Ok(Merge {
            ours,
            parents: parents.into_iter().collect(),
            tree,
        })
    }

    /// Builds the deterministic manifest of a clean `merge` on `branch`, and stores nothing. If the merge has one
    /// parent and it is on `branch` (a fast-forward, or nothing to merge), the result is that existing manifest.
    pub fn build_merge_manifest(&self, merge: &Merge, branch: &str) -> Result<Manifest> {
        let parents = self.read_manifests(&merge.parents)?;
        let headers = parents.iter().map(Manifest::header);
        let mut other_branches: BTreeSet<&str> = headers
            .clone()
            .map(|header| header.branch.as_str())
            .collect();
        other_branches.remove(branch);
        let message = match (other_branches.len(), parents.as_slice()) {
            (0, [parent]) => return Ok(parent.clone()),
            (0, _) => format!("Merge {} heads of {branch}", parents.len()),
            (1..=MAX_NAMED_BRANCH_COUNT, _) => {
                format!(
                    "Merge {} into {branch}",
                    Vec::from_iter(other_branches).join(", ")
                )
            }
            (branch_count, _) => format!("Merge {branch_count} branches into {branch}"),
        };
        let header = ManifestHeader {
            parents: merge.parents.clone(),
            branch: branch.to_owned(),
            author: MERGE_AUTHOR.to_owned(),
            time_microseconds: headers
                .map(|header| header.time_microseconds)
                .max()
                .unwrap_or(0),
            message,
            ..ManifestHeader::default()
        };
        self.build_manifest(
            header,
            Some(merge.ours),
            merge.tree.changes.iter().map(Change::to_entry),
        )
    }

    /// Undoes, in the tree of `ours`, the changes that `target` made to its parent.
    ///
    /// Reverting a merge undoes what it brought in from other branches. Parents have no meaningful order, so a merge
    /// fails with `AmbiguousRevert` unless some of its parents, but not all, are on its own branch.
    pub fn revert(&self, ours: Id, target: Id, sink: &dyn RecordSink) -> Result<TreeMerge> {
        let manifest = self.read_manifest(target)?;
        let parents =
            self.read_manifests(&manifest.header().parents)
                .map_err(|error| match error {
                    HistoryError::NotVisible(parent) => HistoryError::HistoryMissing {
                        missing: vec![parent],
                    },
                    error => error,
                })?;
        let is_mainline = |parent: &&Manifest| {
            parents.len() == 1 || parent.header().branch == manifest.header().branch
        };
        let mainline: Vec<Id> = parents
            .iter()
            .filter(is_mainline)
            .map(Manifest::id)
            .collect();
        if parents.len() > 1 && [0, parents.len()].contains(&mainline.len()) {
            return Err(HistoryError::AmbiguousRevert(target));
        }
        let mut merger = Merger::new(self);
        let (ours_node, base) = (merger.load_node(&[ours])?, merger.load_node(&[target])?);
        let mainline = merger.ancestry.find_independent_heads(&mainline)?;
        let parent_node = merger.load_node(&mainline)?;
        let root = merger.join_nodes([ours_node, parent_node], Some(base));
        let tree = merger.evaluate_changes(ours_node, root)?;
        merger.write_contents(&tree, sink)?;
        Ok(tree)
    }

    fn read_manifests<'a>(&self, ids: impl IntoIterator<Item = &'a Id>) -> Result<Vec<Manifest>> {
        ids.into_iter().map(|&id| self.read_manifest(id)).collect()
    }
}

/// Merges the independent `heads` into changes to `ours`.
///
/// The order by id decides whether a merge is clean, so that it is the same for everyone. Conflicts must show `ours`
/// as ours, which takes a second evaluation, except for two heads: their merge is symmetric.
fn merge_heads(merger: &mut Merger<'_>, ours: Id, heads: &[Id]) -> Result<TreeMerge> {
    let ours_node = merger.load_node(&[ours])?;
    let their_heads: Vec<Id> = heads.iter().copied().filter(|&head| head != ours).collect();
    let mut sorted_merge = None;
    if heads.len() != 2 || their_heads.len() == 2 {
        let root = merger.load_node(heads)?;
        let tree = merger.evaluate_changes(ours_node, root)?;
        if tree.conflicts.is_empty() || their_heads.len() == heads.len() || heads[0] == ours {
            return Ok(tree);
        }
        sorted_merge = Some(tree);
    }
    let their_node = merger.load_node(&their_heads)?;
    let root = merger.join_nodes([ours_node, their_node], None);
    let tree = merger.evaluate_changes(ours_node, root)?;
    Ok(sorted_merge
        .filter(|_| tree.conflicts.is_empty())
        .unwrap_or(tree))
}
