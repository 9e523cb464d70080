//! Conversions from the errors of the lower crates.

use std::io;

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
