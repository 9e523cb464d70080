//! The kinds of merge conflict.

use serde::{Deserialize, Serialize};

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
