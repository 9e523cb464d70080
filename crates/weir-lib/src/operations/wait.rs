//! `wait`.

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::frame_loss::is_full_id;
use super::{Access, Operation};
use crate::{ApiResult, Context, ErrorCode, Session};

/// Waits until a manifest is visible on this leaf.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WaitRequest {
    /// The manifest's id. A prefix names only one that has arrived, visible or deferred.
    pub id: String,
}

/// The result of a [`WaitRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitResult {
    /// The visible manifest.
    pub id: Id,
}

impl Operation for WaitRequest {
    const NAME: &str = "wait";
    type Output = WaitResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn tolerates_lost_frame(&self) -> bool {
        is_full_id(&self.id)
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<WaitResult> {
        let id = session
            .leaf
            .queries
            .resolve_id(&self.id)
            .map_err(|error| match error.code {
                ErrorCode::NotFound => error.with_hint(
                    "to wait for a manifest that has not arrived, pass all 64 digits of its id",
                ),
                _ => error,
            })?;
        session.leaf.wait_until_visible(id, context)?;
        Ok(WaitResult { id })
    }
}
