//! What an import or an export could not keep as it was.

use serde::{Deserialize, Serialize};

/// One thing that was left out or changed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Warning {
    /// The type of `name`.
    pub kind: WarningKind,
    /// The tag, ref, path or commit.
    pub name: String,
    /// What happened to it.
    pub message: String,
}

/// The type of the thing that a [`Warning`] names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WarningKind {
    /// A git tag.
    Tag,
    /// A ref that is neither a branch nor a tag, such as notes.
    Ref,
    /// A branch of git or of weir.
    Branch,
    /// The path of a submodule.
    Submodule,
    /// A signed commit, which a fast-import stream cannot carry.
    Signature,
    /// A commit.
    Commit,
    /// The path of a file in Git LFS.
    Lfs,
    /// A path that git refuses to check out.
    Path,
}

impl Warning {
    pub(crate) fn new(kind: WarningKind, name: impl ToString, message: impl Into<String>) -> Self {
        Self {
            kind,
            name: name.to_string(),
            message: message.into(),
        }
    }
}
