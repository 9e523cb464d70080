//! Three-way merges of trees.

use serde::{Deserialize, Serialize};
use weir_format::{Id, Manifest};

use crate::{Change, History, RecordSink, Result};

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
    /// The parents of the merge commit, sorted. They leave out `ours` if it is an ancestor of another head.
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

/// A path that needs a decision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    pub path: Vec<u8>,
    pub kind: ConflictKind,
}

/// Why a path conflicts, and what the merged tree holds there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictKind {
    /// Both sides changed the same lines. The file has conflict markers.
    Content,
    /// Both sides added different text files. The file has conflict markers.
    AddAdd,
    /// One side changed a file that the other deleted. The changed file is kept.
    EditDelete,
    /// One side has a file where the other has a directory. The file moves to `PATH~conflict`.
    FileDirectory,
    /// Both sides added the file with different modes, or one has a symlink and the other a file. Ours is kept.
    Mode,
    /// Both sides changed a symlink's target. Ours is kept.
    Symlink,
    /// Both sides changed a binary or very large file. Ours is kept.
    Binary,
    /// One side renamed a file that the other deleted. The renamed file is kept.
    RenameDelete,
    /// The sides renamed one file to different paths. Both are kept.
    RenameRename,
}

impl ConflictKind {
    /// The name in JSON and in messages.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Content => "content",
            Self::AddAdd => "add_add",
            Self::EditDelete => "edit_delete",
            Self::FileDirectory => "file_directory",
            Self::Mode => "mode",
            Self::Symlink => "symlink",
            Self::Binary => "binary",
            Self::RenameDelete => "rename_delete",
            Self::RenameRename => "rename_rename",
        }
    }
}

impl History {
    /// Merges the heads of `request`. A clean result does not depend on which of them is `ours`.
    ///
    /// Fails with `HistoryMissing` if a scoped leaf lacks history that could change the result.
    pub fn merge(&self, _request: MergeRequest<'_>, _sink: &dyn RecordSink) -> Result<Merge> {
        todo!()
    }

    /// Builds the deterministic manifest of a clean `merge` on `branch`, and stores nothing. If the merge has one
    /// parent and it is on `branch` (a fast-forward, or nothing to merge), the result is that existing manifest.
    pub fn build_merge_manifest(&self, _merge: &Merge, _branch: &str) -> Result<Manifest> {
        todo!()
    }

    /// Undoes, in the tree of `ours`, the changes that `target` made to its first parent.
    pub fn revert(&self, _ours: Id, _target: Id, _sink: &dyn RecordSink) -> Result<TreeMerge> {
        todo!()
    }
}
