//! Conversions from the errors of the lower crates.

use std::io;

use weir_format::{FormatError, Kind, Reference};
use weir_history::HistoryError;
use weir_node::NodeError;
use weir_store::StoreError;
use weir_sync::SyncError;

use crate::{ApiError, ErrorCode};

const DISK_FULL_HINT: &str = "free disk space, then retry";
const DAMAGED_WRITE_HINT: &str = "commits that do not need it are pushed; `weir blob put FILE` with the \
     intact file repairs a blob, and otherwise commit the files again in a new clone";
const UNRESOLVABLE_WRITE_HINT: &str = "other commits are pushed; run `weir push` in a leaf that has the \
     history, or check out a commit that the hubs have and commit the changes again";
const DAMAGE_HINT: &str = "retry: the node is fetching a good copy";

impl From<io::Error> for ApiError {
    fn from(error: io::Error) -> Self {
        // A reader or writer that wraps weir's own code carries its error inside `io::Error`.
        let error = match error.downcast::<ApiError>() {
            Ok(inner) => return inner,
            Err(error) => error,
        };
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                ApiError::new(ErrorCode::DiskFull, error.to_string()).with_hint(DISK_FULL_HINT)
            }
            io::ErrorKind::TimedOut => ApiError::new(ErrorCode::Timeout, error.to_string()),
            _ => ApiError::new(ErrorCode::Io, error.to_string()),
        }
    }
}

impl From<FormatError> for ApiError {
    fn from(error: FormatError) -> Self {
        let code = match error {
            FormatError::Malformed { .. }
            | FormatError::InvalidBranch { .. }
            | FormatError::InvalidName { .. } => ErrorCode::InvalidInput,
            FormatError::LimitExceeded { .. } => ErrorCode::LimitExceeded,
            FormatError::UnsupportedVersion { .. } => ErrorCode::Incompatible,
            FormatError::HashMismatch { .. } => ErrorCode::HashMismatch,
            FormatError::InvalidPath { .. } => ErrorCode::InvalidPath,
        };
        ApiError::new(code, error.to_string())
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        let create_error = |code| ApiError::new(code, error.to_string());
        match &error {
            StoreError::Invalid(cause) => cause.clone().into(),
            StoreError::MissingBase(_) => create_error(ErrorCode::UnknownId),
            StoreError::Damaged(_) | StoreError::UnreadableBatch { .. } => {
                create_error(ErrorCode::Damaged).with_hint(DAMAGE_HINT)
            }
            StoreError::DiskFull => create_error(ErrorCode::DiskFull).with_hint(DISK_FULL_HINT),
            StoreError::Io { .. } => create_error(ErrorCode::Io),
            StoreError::Failed { .. } => create_error(ErrorCode::Unavailable),
            StoreError::UnsupportedFormat { .. } => create_error(ErrorCode::Incompatible),
            StoreError::OutOfOrder { .. } => create_error(ErrorCode::Internal),
        }
    }
}

impl From<SyncError> for ApiError {
    fn from(error: SyncError) -> Self {
        use weir_sync::ErrorCode as SyncCode;
        let create_error = |code| ApiError::new(code, &error.message);
        match error.code {
            SyncCode::UnsupportedVersion | SyncCode::WrongRepository => create_error(ErrorCode::Incompatible),
            SyncCode::Unauthenticated => create_error(ErrorCode::Unauthenticated)
                .with_hint("use the token of a current client.toml, or create one with `weir token create`"),
            SyncCode::PermissionDenied => create_error(ErrorCode::Forbidden).with_hint("use a write token that allows it: `weir token create` makes one, and WEIR_TOKEN replaces the configured one"),
            SyncCode::InvalidInput | SyncCode::MissingBase => create_error(ErrorCode::InvalidInput),
            SyncCode::Incomplete => create_error(ErrorCode::NotVisible),
            SyncCode::Unavailable | SyncCode::Overloaded | SyncCode::StorageFailure => {
                create_error(ErrorCode::Unavailable).with_hint("retry, here or at another hub")
            }
            SyncCode::DiskFull => create_error(ErrorCode::DiskFull).with_hint(DISK_FULL_HINT),
            SyncCode::DamagedWrite => create_error(ErrorCode::VerificationFailed).with_hint(DAMAGED_WRITE_HINT),
            SyncCode::UnresolvableWrite => create_error(ErrorCode::HistoryMissing).with_hint(UNRESOLVABLE_WRITE_HINT),
            SyncCode::NotFound => create_error(ErrorCode::UnknownId),
            SyncCode::QuotaExceeded => create_error(ErrorCode::QuotaExceeded)
                .with_hint("run `weir deferred`, and supply what is missing with `weir blob put`"),
        }
    }
}

impl From<HistoryError> for ApiError {
    fn from(error: HistoryError) -> Self {
        let message = error.to_string();
        match error {
            HistoryError::NotVisible(id) => ApiError::new(ErrorCode::NotVisible, message)
                .with_hint(format!("run `weir wait {id}` to wait for it"))
                .with_detail("id", id),
            HistoryError::Missing(reference) => ApiError::from_unknown(reference),
            HistoryError::Damaged(_) => {
                ApiError::new(ErrorCode::Damaged, message).with_hint(DAMAGE_HINT)
            }
            HistoryError::HistoryMissing { missing } => {
                ApiError::new(ErrorCode::HistoryMissing, message)
                    .with_hint(
                        "run `weir scope widen --depth N` with a depth that covers the history",
                    )
                    .with_detail("missing_ancestors", missing)
            }
            HistoryError::AmbiguousRevert(_) => ApiError::new(ErrorCode::InvalidInput, message),
            HistoryError::Credential { .. } => ApiError::new(ErrorCode::CredentialsFound, message),
            HistoryError::Format(cause) => cause.into(),
            HistoryError::Io(cause) => cause.into(),
            HistoryError::Storage(cause) => cause
                .downcast::<ApiError>()
                .map(|cause| *cause)
                .or_else(|cause| cause.downcast::<StoreError>().map(|cause| (*cause).into()))
                .or_else(|cause| cause.downcast::<NodeError>().map(|cause| (*cause).into()))
                .unwrap_or_else(|_| ApiError::new(ErrorCode::Io, message)),
        }
    }
}

impl From<NodeError> for ApiError {
    fn from(error: NodeError) -> Self {
        let message = error.to_string();
        match error {
            NodeError::InvalidConfig { .. } => ApiError::new(ErrorCode::InvalidConfig, message),
            NodeError::InvalidArgument(_) => ApiError::new(ErrorCode::InvalidInput, message),
            NodeError::Io { source, .. } => ApiError {
                message,
                ..source.into()
            },
            NodeError::UnknownHub { .. } => ApiError::new(ErrorCode::NotFound, message),
            NodeError::Store(cause) => cause.into(),
            NodeError::Refused(cause) => cause.into(),
            NodeError::Timeout { .. } => ApiError::new(ErrorCode::Timeout, message),
            NodeError::Stopped => ApiError::new(ErrorCode::Unavailable, message),
        }
    }
}

impl ApiError {
    /// Returns the error for an artifact that this node does not hold.
    pub fn from_unknown(reference: Reference) -> Self {
        let hint = match reference.kind {
            Kind::Manifest => format!("it may be in transit: run `weir wait {}`", reference.id),
            _ => "it may be in transit: retry".to_owned(),
        };
        ApiError::new(
            ErrorCode::UnknownId,
            format!("{reference} is not stored on this node"),
        )
        .with_hint(hint)
        .with_detail("id", reference.id)
    }
}
