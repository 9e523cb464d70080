//! Conversions from the errors of the lower crates.

use std::io;

use weir_format::FormatError;

use crate::{ApiError, ErrorCode};

impl From<io::Error> for ApiError {
    fn from(error: io::Error) -> Self {
        // A reader or writer that wraps weir's own code carries its error inside `io::Error`.
        let error = match error.downcast::<ApiError>() {
            Ok(inner) => return inner,
            Err(error) => error,
        };
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                ApiError::new(ErrorCode::DiskFull, error.to_string()).with_hint("free disk space, then retry")
            }
            io::ErrorKind::TimedOut => ApiError::new(ErrorCode::Timeout, error.to_string()),
            _ => ApiError::new(ErrorCode::Io, error.to_string()),
        }
    }
}

impl From<FormatError> for ApiError {
    fn from(error: FormatError) -> Self {
        let code = match error {
            FormatError::Malformed { .. } | FormatError::InvalidBranch { .. } => ErrorCode::InvalidInput,
            FormatError::LimitExceeded { .. } => ErrorCode::LimitExceeded,
            FormatError::UnsupportedVersion { .. } => ErrorCode::Incompatible,
            FormatError::HashMismatch { .. } => ErrorCode::HashMismatch,
            FormatError::InvalidPath { .. } => ErrorCode::InvalidPath,
        };
        ApiError::new(code, error.to_string())
    }
}
