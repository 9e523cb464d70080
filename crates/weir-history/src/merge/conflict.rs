//! The kinds of merge conflict.

use serde::{Deserialize, Serialize};
use strum::{FromRepr, IntoStaticStr};

/// A path that needs a decision.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// The path in the merged tree.
    pub path: Vec<u8>,
    /// Why it conflicts.
    pub kind: ConflictKind,
}

/// Why a path conflicts, and what the merged tree holds there. Merge manifests store the discriminants.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    IntoStaticStr,
    FromRepr,
)]
#[strum(serialize_all = "snake_case")]
#[repr(u8)]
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
    /// Both sides changed a binary or very large file, or one whose attributes forbid a line merge. Ours is kept.
    Binary,
    /// One side renamed a file that the other deleted. The renamed file is kept.
    RenameDelete,
    /// The sides renamed one file to different paths. Both are kept, with both sides' edits if those merge.
    RenameRename,
    /// One side added a file to a directory that the other renamed. The file moves too, if its new path is free.
    DirectoryRename,
    /// The sides changed a git submodule differently. Ours is kept. The tree has no file for it.
    Submodule,
}

impl ConflictKind {
    /// The name in JSON and in messages.
    pub fn as_str(self) -> &'static str {
        self.into()
    }

    /// Returns whether the conflicted file has conflict markers.
    pub fn has_markers(self) -> bool {
        matches!(self, Self::Content | Self::AddAdd)
    }
}
