//! Three-way merges of trees. docs/reference/merging.md states the rules, and journal/design/merges.md the reasons.

mod attributes;
mod backoff;
mod conflict;
mod content;
mod file;
mod heads;
pub(crate) mod landing_cache;
mod manifest;
mod output;
mod paths;
mod record;
mod rename;
mod replay;
mod reverts;
mod submodules;
mod three_way;
mod tree;
mod undone;

use std::collections::{BTreeMap, BTreeSet};

use weir_format::{Id, Manifest};

pub use self::attributes::GitAttributes;
pub use self::conflict::{Conflict, ConflictKind};
use self::content::ContentAccess;
pub use self::content::MergeCache;
use self::file::MergePurpose;
use self::heads::HeadMerger;
use self::output::build_output;
pub use self::paths::{PathMerge, PathMergeRequest};
use self::record::MergeRecord;
pub use self::reverts::RevertConflict;
pub(crate) use self::submodules::inherit_submodules;
pub use self::submodules::{
    RESTORED_EXTENSION, SubmoduleCache, Submodules, encode_submodules, find_submodules, is_git_id,
    is_occupied,
};
pub use self::undone::UndoneQuery;
use crate::{Change, History, HistoryError, RecordSink, Result};

/// The author of every deterministic merge.
const MERGE_AUTHOR: &str = "weir";

/// What to merge.
#[derive(Clone, Copy, Debug)]
pub struct MergeRequest<'a> {
    /// The working tree's manifest.
    pub ours: Id,
    /// The manifests to merge into it.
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
    /// The merged tree.
    pub tree: TreeMerge,
}

/// A merged tree, as changes to the tree of `ours`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TreeMerge {
    /// Sorted by path. New content, with its conflict markers, was sent to the sink and is readable after a flush.
    pub changes: Vec<Change>,
    /// Sorted by path, with at most one for each path.
    pub conflicts: Vec<Conflict>,
    /// The renames that the merge followed, sorted. They explain each changed path that the other side did not change.
    pub renames: Vec<Rename>,
    /// The header extensions of a merge manifest that has exactly the merged tree. Empty if there are conflicts.
    pub extensions: BTreeMap<String, Vec<u8>>,
}

impl TreeMerge {
    /// Records that a manifest with this tree is the automatic merge of its parents.
    fn record_automatic_merge(&mut self) {
        if self.conflicts.is_empty() {
            let record = MergeRecord {
                renames: self.renames.clone(),
                ..MergeRecord::default()
            };
            self.extensions = record.to_extensions();
        }
    }
}

/// What [`History::pick_changes`] does with a manifest's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PickDirection {
    /// It applies them: a cherry-pick.
    Forward,
    /// It undoes them: a revert.
    Reverse,
}

/// A file that moved.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rename {
    /// The old path.
    pub source: Vec<u8>,
    /// The new path.
    pub target: Vec<u8>,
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
        let mut cache = MergeCache::default();
        let mut merger = HeadMerger::new(
            self,
            &mut cache,
            ContentAccess::Parallel,
            MergePurpose::Output,
        );
        let heads = merger.find_independent_heads(&[&[ours], others].concat())?;
        let merged = merger.merge_heads(&heads, Some(ours))?;
        let submodules = self.merge_head_submodules(&heads, Some(ours))?;
        let mut tree = build_output(&self.load_tree(ours)?, merged.tree);
        merger.contents().write_contents(&tree.changes, sink)?;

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
        if parents.len() > 1 {
            tree.record_automatic_merge();
            if let Some(submodules) = submodules {
                submodules.add_to_tree(&self.load_tree(ours)?, &mut tree)?;
            }
        }
        Ok(Merge {
            ours,
            parents: parents.into_iter().collect(),
            tree,
        })
    }

    /// Undoes, in the tree of `ours`, the changes that `target` made to its mainline.
    ///
    /// Reverting a merge undoes what it brought in. It fails with `AmbiguousRevert` unless some of its parents, but
    /// not all, are its mainline (see [`History::list_mainline_parents`]).
    pub fn revert(&self, ours: Id, target: Id, sink: &dyn RecordSink) -> Result<TreeMerge> {
        self.pick_changes(ours, target, PickDirection::Reverse, sink)
    }

    /// Applies or undoes, in the tree of `ours`, the changes that `target` made to its mainline. It fails as
    /// [`History::revert`] does.
    pub fn pick_changes(
        &self,
        ours: Id,
        target: Id,
        direction: PickDirection,
        sink: &dyn RecordSink,
    ) -> Result<TreeMerge> {
        let manifest = self.read_manifest(target)?;
        let parent_count = manifest.header().parents.len();
        let mainline = self.list_mainline_parents(manifest.header())?;
        if parent_count > 1 && [0, parent_count].contains(&mainline.len()) {
            return Err(HistoryError::AmbiguousRevert(target));
        }
        let mut cache = MergeCache::default();
        let mut merger = HeadMerger::new(
            self,
            &mut cache,
            ContentAccess::Parallel,
            MergePurpose::Output,
        );
        let mainline = match merger.find_independent_heads(&mainline) {
            Err(HistoryError::NotVisible(id)) => {
                return Err(HistoryError::HistoryMissing { missing: vec![id] });
            }
            result => result?,
        };
        let our_tree = self.load_tree(ours)?;
        let (bases, theirs) = match direction {
            PickDirection::Forward => (mainline, self.load_tree(target)?.into()),
            PickDirection::Reverse => (vec![target], merger.merge_heads(&mainline, None)?),
        };
        let merged = merger.merge_sides(&bases, our_tree.clone().into(), theirs)?;
        let tree = build_output(&our_tree, merged.tree);
        merger.contents().write_contents(&tree.changes, sink)?;
        Ok(tree)
    }

    fn read_manifests<'a>(&self, ids: impl IntoIterator<Item = &'a Id>) -> Result<Vec<Manifest>> {
        ids.into_iter().map(|&id| self.read_manifest(id)).collect()
    }
}
