//! What a command that succeeds must still tell the user about a path.

/// A path that a commit leaves out or refuses, although no ignore rule explains that to the user.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Warning {
    /// Why.
    pub kind: WarningKind,
    /// The file or directory, relative to the root.
    pub path: Vec<u8>,
}

/// The cause of a [`Warning`]. [`crate::CommitRequest::allowed_paths`] overrides all but the first.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum WarningKind {
    /// An untracked directory that the user may not read. It is left out.
    Unreadable,
    /// Files that a mount or a device file hides, as in a sandbox. They count as unchanged.
    Masked,
    /// It was ignored until an update changed the rules. It is left out.
    PreviouslyIgnored,
    /// An ignored file that seems to be a tracked one, moved and edited. The commit is refused.
    IgnoredAfterMove,
    /// A recovery could not tell a lost write from an edit. The commit is refused.
    PossiblyDamaged,
    /// git tracks it, and `.weirignore` matches it. It is left out.
    TrackedOnlyByGit,
}
