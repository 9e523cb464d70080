//! `branch pause` and `branch resume`.

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_protocol::{BranchRequest, BranchResponse, Companion, LandingOutcome, PauseRequest};

use super::land::build_refusal_error;
use super::{Access, Operation};
use crate::{ApiError, ApiResult, Context, ErrorCode, Session};

/// Lets only the leaf's token land into a protected branch. That is the administrator's, or may set one of its tip checks.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PauseBranchRequest {
    /// The branch.
    pub name: String,
}

/// Ends a pause, whichever token began it. It needs a token that could pause the branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResumeBranchRequest {
    /// The branch.
    pub name: String,
}

/// A branch after a pause or a resumption.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PauseResult {
    /// The branch.
    pub name: String,
    /// Its tip. During a pause, only the token `paused_by` moves it.
    pub tip: Option<Id>,
    /// The name of the only token that may land.
    pub paused_by: Option<String>,
}

impl Operation for PauseBranchRequest {
    const NAME: &str = "pause_branch";
    type Output = PauseResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<PauseResult> {
        set_pause(&self.name, true, session, context)
    }
}

impl Operation for ResumeBranchRequest {
    const NAME: &str = "resume_branch";
    type Output = PauseResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<PauseResult> {
        set_pause(&self.name, false, session, context)
    }
}

fn set_pause(
    name: &str,
    is_paused: bool,
    session: &Session,
    context: &Context,
) -> ApiResult<PauseResult> {
    let request = BranchRequest::SetPause(PauseRequest::new(name.to_owned(), is_paused)?);
    PauseResult::from_response(name, session.leaf.ask_leader(request, context)?)
}

impl PauseResult {
    /// Interprets the `response` to a [`BranchRequest::SetPause`] of the branch `name`.
    pub fn from_response(name: &str, response: BranchResponse) -> ApiResult<Self> {
        let records = match response {
            BranchResponse::ConfirmedTips(records) => records,
            BranchResponse::Landing(LandingOutcome::Refused { reason, message }) => {
                return Err(build_refusal_error(reason, message)
                    .with_hint("`weir branch list` shows the protected branches, their tip checks and their pauses"));
            }
            response => {
                let message = format!("a request for a pause was answered with {response:?}");
                return Err(ApiError::new(ErrorCode::Incompatible, message));
            }
        };
        let find_record = |name: &str| records.iter().find(|record| record.branch == name);
        let controls = find_record(&Companion::Controls.get_record_name(name));
        Ok(Self {
            name: name.to_owned(),
            tip: find_record(name).and_then(|record| record.get_tip()),
            paused_by: controls.and_then(|record| record.policy.controls().paused_by.clone()),
        })
    }
}
