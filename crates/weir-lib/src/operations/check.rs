//! `check set` and `check list`.

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_protocol::{BranchRequest, BranchResponse, CheckResult, CheckState};

use super::{Access, Operation};
use crate::history::revision::{CURRENT_REVISION, wait_for_revision};
use crate::records::format_unix_time;
use crate::tree_state::record::OperationRecord;
use crate::tree_state::repeat::run_with_first_target;
use crate::{ApiError, ApiResult, Context, ErrorCode, Session};

/// Records the result of a check, in place of any earlier one. The leaf's token must have been made for that check.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetCheckRequest {
    /// The revision that was checked.
    pub revision: String,
    /// The name of the check.
    pub name: String,
    /// Its state.
    pub state: CheckState,
    /// The reason for that state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    /// Where to read more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
}

/// Asks the leader for the check results on a revision.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListChecksRequest {
    /// The revision, or else the checked-out one.
    pub revision: Option<String>,
}

/// The check results on one manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckList {
    /// The manifest.
    pub id: Id,
    /// The latest result of each check, in order of name.
    pub checks: Vec<CheckRecord>,
}

/// One result of a check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckRecord {
    /// The name of the check.
    pub name: String,
    /// Its state.
    pub state: CheckState,
    /// The reason for that state.
    pub message: Option<String>,
    /// Where to read more. It may be any text.
    pub url: Option<String>,
    /// The name of the token that recorded the result.
    pub set_by: String,
    /// When the leader recorded it, in RFC 3339.
    pub time: String,
}

impl Operation for SetCheckRequest {
    const NAME: &str = "set_check";
    type Output = CheckList;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn keeps_record(&self) -> bool {
        self.revision.parse::<Id>().is_err()
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CheckList> {
        let request = self.clone();
        let set_check =
            move |id, session: &Session, context: &Context| request.set_check(id, session, context);
        if let Ok(id) = self.revision.parse() {
            return set_check(id, session, context);
        }
        let record = OperationRecord::locate(self, session.tree_root, context);
        run_with_first_target(record, &self.revision, session, context, set_check)
    }
}

impl SetCheckRequest {
    fn set_check(&self, id: Id, session: &Session, context: &Context) -> ApiResult<CheckList> {
        let request = build_check_request(
            id,
            self.name.clone(),
            self.state,
            self.message.as_deref(),
            self.url.as_deref(),
        )?;
        let response =
            session
                .leaf
                .ask_leader(request, context)
                .map_err(|error| match error.code {
                    ErrorCode::Forbidden => {
                        error.with_hint("run it in a clone that has such a token")
                    }
                    _ => error,
                })?;
        Ok(CheckList::from_response(id, response))
    }
}

impl Operation for ListChecksRequest {
    const NAME: &str = "list_checks";
    type Output = CheckList;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CheckList> {
        let revision = self.revision.as_deref().unwrap_or(CURRENT_REVISION);
        let id = resolve_checked_id(revision, session, context)?;
        let response = session
            .leaf
            .ask_leader(BranchRequest::ListChecks(id), context)?;
        Ok(CheckList::from_response(id, response))
    }
}

impl CheckList {
    /// Interprets the `response` to a request about the checks on `id`.
    pub fn from_response(id: Id, response: BranchResponse) -> Self {
        let BranchResponse::Checks { results, .. } = response else {
            unreachable!("a request about checks was answered with {response:?}");
        };
        Self {
            id,
            checks: results.into_iter().map(CheckRecord::from).collect(),
        }
    }
}

impl From<CheckResult> for CheckRecord {
    fn from(result: CheckResult) -> Self {
        Self {
            name: result.name,
            state: result.state,
            message: result.message,
            url: result.url,
            set_by: result.set_by,
            time: format_unix_time(result.time),
        }
    }
}

/// Returns a request, with a new nonce, to record a result on `id`.
pub fn build_check_request(
    id: Id,
    name: String,
    state: CheckState,
    message: Option<&str>,
    url: Option<&str>,
) -> ApiResult<BranchRequest> {
    let [message, url] = [message, url].map(Option::unwrap_or_default);
    let result = CheckResult::new(name, state, rand::random())?.with_details(message, url)?;
    for (noun, text) in [("message", message), ("URL", url)] {
        if let Some(credential) = weir_history::find_credential(text) {
            return Err(ApiError::new(
                ErrorCode::CredentialsFound,
                format!("the check's {noun} has {credential}"),
            )
            .with_hint("it would be replicated permanently; leave it out"));
        }
    }
    Ok(BranchRequest::SetCheck(id, result))
}

/// The leaf need not hold a manifest that is named by its full id.
fn resolve_checked_id(revision: &str, session: &Session, context: &Context) -> ApiResult<Id> {
    match revision.parse() {
        Ok(id) => Ok(id),
        Err(_) => Ok(wait_for_revision(revision, session, context)?.id),
    }
}
