//! The error that refuses a connection, a push or a local request.

use serde::Serialize;

/// Why something was refused. The discriminants are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum ErrorCode {
    /// The other side speaks another protocol version.
    UnsupportedVersion = 0,
    /// The other side belongs to another cluster.
    WrongRepository = 1,
    /// The token is unknown, revoked or expired, or the hub is not a member.
    Unauthenticated = 2,
    /// The sender may not send this message, such as a push with a read token.
    PermissionDenied = 3,
    /// A frame or an artifact is malformed, exceeds a limit or does not match its hash.
    InvalidInput = 4,
    /// A delta's base is absent. Send the whole blob instead.
    MissingBase = 5,
    /// The artifacts are stored, but a manifest that had to become visible still lacks references.
    Incomplete = 6,
    /// The hub is recovering, isolated or being removed, or the leaf has no hub.
    Unavailable = 7,
    /// The hub holds too much unacknowledged data.
    Overloaded = 8,
    /// The disk has failed.
    StorageFailure = 9,
    /// The artifact exists on no node that was asked.
    NotFound = 10,
    /// The token has too many deferred manifests.
    QuotaExceeded = 11,
    /// The disk is full.
    DiskFull = 12,
    /// A leaf cannot read one of its own writes, which no hub has.
    DamagedWrite = 13,
    /// A leaf's write depends on an artifact that neither it nor any hub has.
    UnresolvableWrite = 14,
}

impl ErrorCode {
    /// Every code, indexed by its discriminant.
    pub(crate) const ALL: [Self; 15] = [
        Self::UnsupportedVersion,
        Self::WrongRepository,
        Self::Unauthenticated,
        Self::PermissionDenied,
        Self::InvalidInput,
        Self::MissingBase,
        Self::Incomplete,
        Self::Unavailable,
        Self::Overloaded,
        Self::StorageFailure,
        Self::NotFound,
        Self::QuotaExceeded,
        Self::DiskFull,
        Self::DamagedWrite,
        Self::UnresolvableWrite,
    ];

    /// Whether the same request may succeed later or at another hub.
    pub fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::Incomplete
                | Self::Unavailable
                | Self::Overloaded
                | Self::StorageFailure
                | Self::NotFound
                | Self::DiskFull
        )
    }
}

/// A refusal, with a message that names the cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[error("{message}")]
pub struct SyncError {
    /// The kind of refusal.
    pub code: ErrorCode,
    /// The cause, for the user.
    pub message: String,
}

impl SyncError {
    /// Makes an error of `code`.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self {
            code,
            message: message.to_string(),
        }
    }
}

impl From<weir_format::FormatError> for SyncError {
    fn from(error: weir_format::FormatError) -> Self {
        Self::new(ErrorCode::InvalidInput, error)
    }
}

#[cfg(feature = "store")]
impl From<weir_store::StoreError> for SyncError {
    fn from(error: weir_store::StoreError) -> Self {
        let code = match error {
            weir_store::StoreError::Invalid(_) => ErrorCode::InvalidInput,
            weir_store::StoreError::MissingBase(_) => ErrorCode::MissingBase,

            weir_store::StoreError::DiskFull => ErrorCode::DiskFull,
            _ => ErrorCode::StorageFailure,
        };
        Self::new(code, error)
    }
}
