//! The errors of a store, classified by what the caller does next.

use std::io;

use weir_format::{FormatError, Id, Origin, Reference};

/// Why a store operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The input is invalid. Nothing was stored.
    #[error(transparent)]
    Invalid(#[from] FormatError),
    /// A delta's base is absent or damaged. Nothing was stored; retry once the base is.
    #[error("the delta base {0} is not stored here")]
    MissingBase(Id),
    /// A batch is not the next one of its stream. Nothing was stored.
    #[error(
        "batch {sequence} of origin {origin} is out of order: the next sequence number is {expected}"
    )]
    OutOfOrder {
        /// The batch's stream.
        origin: Origin,
        /// The batch's sequence number.
        sequence: u64,
        /// The next sequence number of that stream.
        expected: u64,
    },
    /// The stored copy fails its check. It is in [`crate::Store::list_damaged`] until a whole record replaces it.
    #[error("the stored copy of {0} is damaged and awaits repair")]
    Damaged(Reference),
    /// A batch is damaged and cannot be rebuilt, so this node cannot forward it until it is replaced.
    #[error(
        "batch {sequence} of origin {origin} is damaged, and cannot be rebuilt from its summary"
    )]
    UnreadableBatch {
        /// The batch's stream.
        origin: Origin,
        /// The batch's sequence number.
        sequence: u64,
    },
    /// Writes are refused until a flush succeeds. Reads still work.
    #[error("the disk is full")]
    DiskFull,
    /// An operation failed and changed nothing. It may be retried.
    #[error("cannot {operation}: {reason}")]
    Io {
        /// What was attempted, as a verb phrase.
        operation: String,
        /// The system's error.
        reason: String,
    },
    /// A log write or fsync failed, or the index is damaged. The store takes no more writes: open it again.
    #[error("the store must be reopened: {reason}")]
    Failed {
        /// The first failure.
        reason: String,
    },
    /// The directory holds a store of another format version, or files that are not a store's.
    #[error("unsupported store format: {reason}")]
    UnsupportedFormat {
        /// What the directory holds.
        reason: String,
    },
}

impl StoreError {
    pub(crate) fn from_io(operation: impl Into<String>, error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Io {
                operation: operation.into(),
                reason: error.to_string(),
            },
        }
    }
}
