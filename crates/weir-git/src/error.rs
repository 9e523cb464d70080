//! The error of an import or an export.

use weir_format::{FormatError, Id};
use weir_history::HistoryError;
use weir_store::StoreError;

/// The result of an operation in this crate.
pub type Result<T, E = GitError> = std::result::Result<T, E>;

/// Why an import or an export failed. Only after `History` can an import have made manifests visible.
#[derive(Debug, thiserror::Error)]
pub enum GitError {
    /// The stream is malformed, is cut off, or holds something that weir cannot store.
    #[error("line {line_number} of the fast-import stream: {reason}")]
    Stream {
        /// The line of the stream, from 1.
        line_number: u64,
        /// What is wrong there.
        reason: String,
    },
    /// The stream may be cut off.
    #[error("the fast-import stream does not end with `done`, so it may be cut off")]
    MissingDone,
    /// A commit of a git repository holds something that weir cannot store.
    #[error("git commit {git_id}: {reason}")]
    Commit {
        /// The commit's id.
        git_id: String,
        /// What is wrong with it.
        reason: String,
    },
    /// The source has the parents of this commit, whose manifest lacks them.
    #[error(
        "git commit {0} was imported from a shallow clone without its parents, and a manifest cannot gain parents"
    )]
    ShallowImport(String),
    /// The source lacks the parents of this commit, and weir may have them under other ids.
    #[error(
        "git commit {0} lacks its parents in this shallow clone, and they may be commits that were made in weir"
    )]
    ShallowBoundary(String),
    /// A new commit has a pointer at this path, and the source lacks its object.
    #[error(
        "the source lacks the Git LFS object of a version of {0}, so checkouts would have its pointer for good"
    )]
    AbsentLfsObject(String),
    /// The source has an abridged commit of a tree's `.git` for this manifest, which is not visible.
    #[error(
        "the source has commit {0} without its real parents, as a working tree's .git does, and this leaf lacks the original"
    )]
    AbsentAbridgedCommit(Id),
    /// The source has an abridged commit for this manifest, with other files or text.
    #[error(
        "the source has an amended version of commit {0} without its real parents, so its landing could undo other commits"
    )]
    AmendedAbridgedCommit(Id),
    /// A new commit has an alias for the submodule at this path, and no visible manifest has its id.
    #[error(
        "the source has only an alias of the commit of the submodule {0}, and this leaf lacks its id"
    )]
    UnresolvedSubmoduleAlias(String),
    /// A protected branch of the source lacks a commit that git had on it before.
    #[error(
        "{branch} in the source lacks commit {id:.12}, which git had on it before, and a landing would keep that commit's changes"
    )]
    DivergedBranch {
        /// The branch.
        branch: String,
        /// The commit.
        id: Id,
    },
    /// The commit of this ref is outside a scoped leaf's scope, and the hubs' answer does not identify its manifest.
    #[error(
        "the commit of {0} is outside this leaf's scope, and cannot be identified without its history"
    )]
    RefOutsideScope(String),
    /// The git repository exists, and does not have this hash function.
    #[error("the git repository exists, and its object format is not {0}")]
    OtherObjectFormat(&'static str),
    /// An option names a branch that does not exist.
    #[error("there is no branch {0:?}")]
    UnknownBranch(String),
    /// A request of a git client is malformed, or over a limit.
    #[error("invalid git request: {0}")]
    Request(String),
    /// git could not be started, or it failed.
    #[error("`git {subcommand}` failed: {reason}")]
    Process {
        /// The name of the git command.
        subcommand: String,
        /// Its message and exit status.
        reason: String,
    },
    /// git was killed, or its refs changed meanwhile. The same call may succeed.
    #[error("{0}")]
    Interrupted(String),
    /// Reading or writing the weir repository, or the stream, failed.
    #[error(transparent)]
    History(#[from] HistoryError),
}

impl GitError {
    pub(crate) fn from_process(arguments: &[&str], reason: String) -> Self {
        Self::Process {
            subcommand: arguments[0].to_owned(),
            reason,
        }
    }

    pub(crate) fn at_line(line_number: u64, reason: impl ToString) -> Self {
        Self::Stream {
            line_number,
            reason: reason.to_string(),
        }
    }
}

impl From<std::io::Error> for GitError {
    fn from(error: std::io::Error) -> Self {
        Self::History(error.into())
    }
}

impl From<StoreError> for GitError {
    fn from(error: StoreError) -> Self {
        Self::History(error.into())
    }
}

impl From<FormatError> for GitError {
    fn from(error: FormatError) -> Self {
        Self::History(error.into())
    }
}
