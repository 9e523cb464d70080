//! Why a landing has no result.

use std::panic::{AssertUnwindSafe, catch_unwind};

use weir_history::HistoryError;
use weir_protocol::{ErrorCode, RefusalReason, SyncError};
use weir_store::StoreError;

#[derive(Debug, thiserror::Error)]
pub(crate) enum LandingError {
    /// The request is invalid, and a retry gets the same answer.
    #[error("{1}")]
    Refused(RefusalReason, String),
    /// This hub cannot read something at present.
    #[error(transparent)]
    Unreadable(HistoryError),
}

impl LandingError {
    pub(crate) fn from_unrelated_source(source: weir_format::Id, branch: &str) -> Self {
        let message = format!("{source:.12} and {branch} have no common ancestor");
        Self::Refused(RefusalReason::UnrelatedHistories, message)
    }
}

impl From<HistoryError> for LandingError {
    fn from(error: HistoryError) -> Self {
        match error {
            HistoryError::Format(error) => Self::Refused(
                RefusalReason::InvalidResult,
                format!("the merged tree is invalid: {error}"),
            ),
            error => Self::Unreadable(error),
        }
    }
}

impl From<StoreError> for LandingError {
    fn from(error: StoreError) -> Self {
        Self::Unreadable(error.into())
    }
}

/// Returns the retryable error for a request that the leader's store failed.
pub(crate) fn make_storage_error(error: impl std::fmt::Display) -> SyncError {
    SyncError::new(
        ErrorCode::StorageFailure,
        format!("the leader cannot land at present: {error}"),
    )
}

/// Runs a merge, and refuses its request if it panics. Clients retry, so a panic would stop each leader in turn.
pub(crate) fn refuse_on_panic<T>(
    merge: impl FnOnce() -> Result<T, LandingError>,
) -> Result<T, LandingError> {
    catch_unwind(AssertUnwindSafe(merge)).unwrap_or_else(|_| {
        Err(LandingError::Refused(
            RefusalReason::InvalidResult,
            "the merge failed an internal check, which the leader's log describes".to_owned(),
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_in_a_merge_refuses_the_request() {
        let result = refuse_on_panic::<()>(|| panic!("an invariant of the merge does not hold"));
        assert!(matches!(
            result,
            Err(LandingError::Refused(RefusalReason::InvalidResult, _))
        ));
    }
}
