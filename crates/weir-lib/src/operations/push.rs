//! `push`.

use serde::{Deserialize, Serialize};

use super::{Access, Operation};
use crate::{ApiResult, Context, Session};

/// Waits until every local commit is acknowledged by two hubs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PushRequest {}

/// The result of a [`PushRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushResult {
    /// The hubs that hold the latest write. Empty if there was nothing to push.
    pub acknowledged_by: Vec<String>,
}

impl Operation for PushRequest {
    const NAME: &str = "push";
    type Output = PushResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<PushResult> {
        Ok(PushResult {
            acknowledged_by: session.leaf.push(context)?,
        })
    }
}
