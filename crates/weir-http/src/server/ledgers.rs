//! Tags, check results and pauses.

use std::time::{Duration, Instant};

use axum::extract::{Extension, State};
use axum::http::Uri;
use serde::Deserialize;
use weir_format::Id;
use weir_lib::operations::branch::check_name_has_no_credential;
use weir_lib::operations::check::{CheckList, build_check_request};
use weir_lib::operations::pause::PauseResult;
use weir_lib::operations::tag::{CreateTagResult, check_tag_hides_no_branch};
use weir_lib::{ApiError, ApiResult, ErrorCode, LocalQueries};
use weir_protocol::{BranchRequest, BranchResponse, CheckState, Fence, PauseRequest, Tag};

use super::access::Caller;
use super::arrival::{ArrivalTime, MAX_REQUEST_DELAY};
use super::body::RequestBody;
use super::context::ServerContext;
use super::landings::{LANDING_TIMEOUT, describe_leader_error, wait_for_source};
use super::request::{NoParameters, Parameters, PathId, parse_json};
use super::response::{HttpResult, create_json_response};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TagDocument {
    name: String,
    id: Id,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CheckDocument {
    state: CheckState,
    message: Option<String>,
    url: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PauseDocument {
    branch: String,
    paused: bool,
}

/// `GET /v1/tags`
pub(super) async fn list_tags(
    State(context): State<ServerContext>,
    _: Parameters<NoParameters>,
) -> HttpResult {
    context.answer_query(LocalQueries::list_tags).await
}

/// `POST /v1/tags`
pub(super) async fn post_tag(
    State(context): State<ServerContext>,
    Extension(caller): Extension<Caller>,
    _: Parameters<NoParameters>,
    mut body: RequestBody,
) -> HttpResult {
    let content = body.read_json().await?;
    let parse_tag = move |queries: &LocalQueries| {
        let TagDocument { name, id } = parse_json(&content)?;
        check_name_has_no_credential("tag", &name)?;
        let tag = Tag::new(name, id, Vec::new())?;
        check_tag_hides_no_branch(&tag.name, queries)?;
        Ok(tag)
    };
    let tag = context.run_blocking(parse_tag).await?;
    let request = BranchRequest::CreateTag(tag.clone());
    let response = ask_leader(&context, &caller, tag.target, request).await?;
    Ok(create_json_response(&CreateTagResult::from_response(
        tag, response,
    )?))
}

/// `GET /v1/manifests/{id}/checks`
pub(super) async fn list_checks(
    State(context): State<ServerContext>,
    Extension(caller): Extension<Caller>,
    PathId(id): PathId,
    _: Parameters<NoParameters>,
) -> HttpResult {
    let response = ask_leader(&context, &caller, id, BranchRequest::ListChecks(id)).await?;
    Ok(create_json_response(&CheckList::from_response(
        id, response,
    )))
}

/// `PUT /v1/manifests/{id}/checks/{name}`
pub(super) async fn put_check(
    State(context): State<ServerContext>,
    Extension(caller): Extension<Caller>,
    PathId(id): PathId,
    _: Parameters<NoParameters>,
    Extension(ArrivalTime(arrival_time)): Extension<ArrivalTime>,
    uri: Uri,
    mut body: RequestBody,
) -> HttpResult {
    let (_, name) = uri.path().rsplit_once('/').expect("the route has a name");
    let name = percent_encoding::percent_decode_str(name).decode_utf8_lossy();
    let content = body.read_json().await?;
    let CheckDocument {
        state,
        message,
        url,
    } = context.run_blocking(move |_| parse_json(&content)).await?;
    let mut request = build_check_request(
        id,
        name.to_string(),
        state,
        message.as_deref(),
        url.as_deref(),
    )?;
    let mut fence = Fence::default();
    loop {
        request.set_fence(fence);
        fence = match ask_leader(&context, &caller, id, request.clone()).await? {
            BranchResponse::Fence(fence) => fence,
            response => {
                return Ok(create_json_response(&CheckList::from_response(
                    id, response,
                )));
            }
        };
        if let Some(delay) = find_unsafe_delay(arrival_time, fence) {
            refuse_other_state(&context, &caller, id, (&name, state), delay).await?;
        }
    }
}

/// `POST /v1/pauses`
pub(super) async fn post_pause(
    State(context): State<ServerContext>,
    Extension(caller): Extension<Caller>,
    _: Parameters<NoParameters>,
    Extension(ArrivalTime(arrival_time)): Extension<ArrivalTime>,
    mut body: RequestBody,
) -> HttpResult {
    let content = body.read_json().await?;
    let PauseDocument { branch, paused } =
        context.run_blocking(move |_| parse_json(&content)).await?;
    let mut request = BranchRequest::SetPause(PauseRequest::new(branch.clone(), paused)?);
    caller.check_permission(request.authorize(&caller.token))?;
    super::fairness::charge_time(weir_node::fairness::ENTRY_COST);
    let send_request = async |request| {
        let result = context.hub().ask_leader(request, LANDING_TIMEOUT).await;
        result.map_err(describe_leader_error)
    };
    let mut fence = Fence::default();
    loop {
        request.set_fence(fence);
        fence = match send_request(request.clone()).await? {
            BranchResponse::Fence(fence) => fence,
            response => {
                let result = PauseResult::from_response(&branch, response)?;
                return Ok(create_json_response(&result));
            }
        };
        if let Some(delay) = find_unsafe_delay(arrival_time, fence) {
            let response = send_request(BranchRequest::ConfirmTips).await?;
            let paused_by = PauseResult::from_response(&branch, response)?.paused_by;
            if paused_by.as_ref() != paused.then_some(&caller.token.name) {
                let message = format!(
                    "the request may be {} ms old, and {branch} may have been paused or resumed meanwhile",
                    delay.as_millis()
                );
                let hint = "to change that, send the same request again";
                return Err(ApiError::new(ErrorCode::Unavailable, message)
                    .with_hint(hint)
                    .into());
            }
        }
    }
}

/// Returns the age of a request, if its client may have given up and the value of `fence` may have changed since it arrived.
pub(super) fn find_unsafe_delay(arrival_time: Instant, fence: Fence) -> Option<Duration> {
    let value_age = Duration::from_millis(fence.value_age_milliseconds);
    Some(arrival_time.elapsed()).filter(|&delay| delay > MAX_REQUEST_DELAY.max(value_age))
}

/// Fails if the check `name` has a result other than `state` on `id`. It may be newer than a request of age `delay`.
async fn refuse_other_state(
    context: &ServerContext,
    caller: &Caller,
    id: Id,
    (name, state): (&str, CheckState),
    delay: Duration,
) -> ApiResult<()> {
    let response = ask_leader(context, caller, id, BranchRequest::ListChecks(id)).await?;
    if let BranchResponse::Checks { results, .. } = response
        && results
            .iter()
            .any(|result| result.name == name && result.state != state)
    {
        let message = format!(
            "the request may be {} ms old, and {name} may have got its present result meanwhile",
            delay.as_millis()
        );
        return Err(ApiError::new(ErrorCode::Unavailable, message)
            .with_hint("to replace that result, send the same request again"));
    }
    Ok(())
}

/// Sends the `request` of `caller` about the manifest `id`, once that is visible here.
async fn ask_leader(
    context: &ServerContext,
    caller: &Caller,
    id: Id,
    mut request: BranchRequest,
) -> ApiResult<BranchResponse> {
    caller.check_permission(request.authorize(&caller.token))?;
    wait_for_source(context, id).await?;
    // The default fence only fetches another.
    if !matches!(request, BranchRequest::Fenced(fence, _) if fence == Fence::default()) {
        super::fairness::charge_time(weir_node::fairness::ENTRY_COST);
    }
    let result = context.hub().ask_leader(request, LANDING_TIMEOUT).await;
    result.map_err(describe_leader_error)
}
