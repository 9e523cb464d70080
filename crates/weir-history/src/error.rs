//! The error of every operation in this crate.

use weir_format::{FormatError, Id, Reference};

/// The result of an operation in this crate.
pub type Result<T, E = HistoryError> = std::result::Result<T, E>;

/// Why a history operation failed.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// The manifest is deferred or unknown on this node.
    #[error("manifest {0} is not visible on this node")]
    NotVisible(Id),
    /// The repository does not hold the artifact.
    #[error("{0} is not stored on this node")]
    Missing(Reference),
    /// The stored copy fails its hash check. The node fetches it again, so the operation can be retried.
    #[error("the stored copy of {0} is damaged")]
    Damaged(Reference),
    /// The result depends on ancestors beyond a scoped leaf's horizon. Fetch `missing` and retry.
    #[error("history is missing: the result depends on {} manifest(s) outside this leaf's scope, such as {}", missing.len(), missing[0])]
    HistoryMissing {
        /// The absent ancestors, sorted. There is at least one.
        missing: Vec<Id>,
    },
    /// The manifest to revert is a merge with no one side that stays.
    #[error("cannot tell which side of the merge {0} it brought in: name its commits one by one")]
    AmbiguousRevert(Id),
    /// What is to be written adds a credential.
    #[error("{subject} has {description}")]
    Credential {
        /// A path, or a part of a commit.
        subject: String,
        /// The kind of credential.
        description: &'static str,
    },
    /// A manifest or a file to be written is invalid.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// A reader or a writer that the caller passed in failed.
    #[error(transparent)]
    Io(std::io::Error),
    /// A [`crate::Repository`] or a [`crate::RecordSink`] failed. Downcast the box to recover the cause.
    #[error(transparent)]
    Storage(Box<dyn std::error::Error + Send + Sync>),
}

impl From<std::io::Error> for HistoryError {
    fn from(error: std::io::Error) -> Self {
        error.downcast().unwrap_or_else(Self::Io)
    }
}
