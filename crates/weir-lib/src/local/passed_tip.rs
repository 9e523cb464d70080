//! The revision `NAME@passed`.

use weir_format::Id;
use weir_protocol::PASSED_SUFFIX;

use super::LocalQueries;
use crate::{ApiError, ApiResult, ErrorCode};

impl LocalQueries {
    /// Returns the passed tip, if `revision` is the name of a protected branch and [`PASSED_SUFFIX`].
    pub(crate) fn find_passed_tip(&self, revision: &str) -> ApiResult<Option<Id>> {
        let Some(branch) = revision.strip_suffix(PASSED_SUFFIX) else {
            return Ok(None);
        };
        if let Some(id) = weir_sync::read_passed_tip(&self.store, branch)? {
            return Ok(Some(id));
        }
        let tip_checks = weir_sync::read_controls(&self.store, branch)?.tip_checks;
        if !tip_checks.is_empty() {
            let message = format!(
                "no tip of {branch} has passed {} yet",
                tip_checks.join(", ")
            );
            return Err(
                ApiError::new(ErrorCode::ChecksPending, message).with_hint(format!(
                    "retry once a runner has recorded its result, or use {branch}"
                )),
            );
        }
        if !self.is_protected(branch)? {
            return Ok(None);
        }
        let message = format!("{branch} has no tip checks, so there is no {revision}");
        Err(
            ApiError::new(ErrorCode::NotFound, message).with_hint(format!(
                "`weir branch protect {branch} --tip-check NAME` defines it"
            )),
        )
    }
}
