//! The error of reading or updating a git directory.

use std::io;

use gix_hash::ObjectId;
use weir_git::GitError;
use weir_history::HistoryError;

/// The result of an operation in this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a git directory could not be read or updated.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No manifest is known to be the base of the files, so committing them could revert any work.
    #[error("git has checked out {0}, which descends from no commit that weir wrote")]
    UnrelatedHead(ObjectId),
    /// The commit may have landed work, which the next commit would record as its own.
    #[error("git's HEAD contains {0}, which weir wrote in another tree's .git")]
    ForeignCommit(ObjectId),
    /// As `ForeignCommit`, for a commit that a rebase or a cherry-pick has copied.
    #[error(
        "git's HEAD contains {0}, a copy of a commit in an unrelated history that git had checked out"
    )]
    ReplayedCommit(ObjectId),
    /// As `ForeignCommit`, for the history of an export or a git server, which git has merged as unrelated.
    #[error("git has merged {0}, which is from another copy of this repository's history")]
    MergedCopy(ObjectId),
    /// Without the index, it is unknown which files git hides or adds.
    #[error("cannot read git's index: {0}")]
    UnreadableIndex(String),
    /// git keeps the refs in a format that this crate neither reads nor writes.
    #[error("git has migrated .git to the reftable format, which weir cannot read")]
    Reftable,
    /// The holder could write an index or a commit of the old position after the tree has moved.
    #[error("a git command holds .git/{0}.lock")]
    HeldLock(String),
    /// A file of the git directory could not be read, parsed or written.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The weir repository could not be read.
    #[error(transparent)]
    History(#[from] HistoryError),
}

impl From<GitError> for Error {
    fn from(error: GitError) -> Self {
        match error {
            GitError::History(error) => Self::History(error),
            error => Self::Io(io::Error::other(error)),
        }
    }
}

/// Converts an error of gitoxide, with its causes.
pub(crate) fn convert_error(error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("{error:#}"))
}
