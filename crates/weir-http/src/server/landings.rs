//! Landings: those that a client requests, and those that a write to a protected branch implies.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use axum::extract::{Extension, State};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use tokio::time::Instant;
use weir_format::limits::MAX_MESSAGE_BYTES;
use weir_format::{FormatError, Id, escape_path, validate_literal_branch};
use weir_lib::operations::land::build_refusal_error;
use weir_lib::operations::push::LandingRecord;
use weir_lib::text::format_count;
use weir_lib::{ApiError, ApiResult, ErrorCode, LocalQueries};
use weir_node::{NodeError, select_landing_sources};
use weir_protocol::{
    BranchRequest, BranchResponse, Fence, LandingKind, LandingOutcome, LandingRequest,
};
use weir_store::ManifestInfo;
use weir_sync::{Release, is_abandoned, select_landed_manifests};

use super::access::Caller;
use super::arrival::ArrivalTime;
use super::body::RequestBody;
use super::context::ServerContext;
use super::ledgers::find_unsafe_delay;
use super::request::{NoParameters, Parameters, parse_json};
use super::response::{HttpResult, create_json_response};

/// How long a request waits for all its landings.
pub(super) const LANDING_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a source that another hub has acknowledged gets to arrive.
const SOURCE_WAIT_SECONDS: f64 = 5.0;
/// How many landings of one write are in flight.
const PIPELINE_DEPTH: usize = 256;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LandingDocument {
    source: Id,
    branch: String,
    message: Option<String>,
}

/// `POST /v1/landings`
pub(super) async fn post_landing(
    State(context): State<ServerContext>,
    Extension(caller): Extension<Caller>,
    _: Parameters<NoParameters>,
    Extension(arrival_time): Extension<ArrivalTime>,
    mut body: RequestBody,
) -> HttpResult {
    let content = body.read_json().await?;
    let LandingDocument {
        source,
        branch,
        message,
    } = context.run_blocking(move |_| parse_json(&content)).await?;
    validate_literal_branch(&branch)?;
    FormatError::check_limit(
        "message length",
        message.as_ref().map_or(0, String::len) as u64,
        MAX_MESSAGE_BYTES,
    )?;
    wait_for_source(&context, source).await?;
    let outcome = request_explicit_landing(
        &context,
        &caller,
        LandingRequest {
            source,
            branch: branch.clone(),
            message,
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::Explicit,
        },
        arrival_time,
    )
    .await?;
    if let Some((tip, conflicts)) = outcome.find_conflicts() {
        let message = format!(
            "{source:.12} conflicts with the tip of {} in {}",
            branch,
            format_count(conflicts.len(), "file")
        );
        let conflicts: Vec<_> = conflicts
            .iter()
            .map(|conflict| json!({"path": escape_path(&conflict.path), "kind": conflict.kind}))
            .collect();
        return Err(ApiError::new(ErrorCode::MergeConflict, message)
            .with_hint("store a merge of the source and `tip` that resolves them, and land that")
            .with_detail("tip", tip)
            .with_detail("conflicts", conflicts)
            .into());
    }
    match outcome {
        LandingOutcome::Landed {
            id, already_landed, ..
        } => Ok(create_json_response(
            &json!({"id": id, "already_landed": already_landed, "conflicts": []}),
        )),
        LandingOutcome::Conflicted { .. } => unreachable!("the record of a conflict has a tip"),
        LandingOutcome::Refused { reason, message } => {
            Err(build_refusal_error(reason, message).into())
        }
    }
}

/// `GET /v1/branches`
pub(super) async fn list_branches(
    State(context): State<ServerContext>,
    _: Parameters<NoParameters>,
) -> HttpResult {
    context.answer_query(LocalQueries::list_branches).await
}

/// As [`request_landing`], and fails if the branch may have been unprotected since the client gave `request` up.
async fn request_explicit_landing(
    context: &ServerContext,
    caller: &Caller,
    mut request: LandingRequest,
    ArrivalTime(arrival_time): ArrivalTime,
) -> ApiResult<LandingOutcome> {
    if !context.hub().shared().get_membership().is_finalized() {
        return request_landing(context, caller, request, LANDING_TIMEOUT).await;
    }
    caller.check_permission(request.authorize(&caller.token))?;
    super::fairness::charge_time(weir_node::fairness::LANDING_COST);
    let branch = request.branch.clone();
    let mut request = BranchRequest::Fenced(Fence::default(), BranchRequest::Land(request).into());
    loop {
        let result = context.hub().ask_leader(request.clone(), LANDING_TIMEOUT);
        let fence = match result.await.map_err(describe_leader_error)? {
            BranchResponse::Landing(outcome) => return Ok(outcome),
            BranchResponse::Fence(fence) => fence,
            response => unreachable!("a landing was answered with {response:?}"),
        };
        if let Some(delay) = find_unsafe_delay(arrival_time, fence) {
            let message = format!(
                "the request may be {} ms old, and {branch} may have been unprotected meanwhile",
                delay.as_millis()
            );
            return Err(ApiError::new(ErrorCode::Unavailable, message)
                .with_hint("to land and protect the branch, send the same request again"));
        }
        request.set_fence(fence);
    }
}

async fn request_landing(
    context: &ServerContext,
    caller: &Caller,
    mut request: LandingRequest,
    timeout: Duration,
) -> ApiResult<LandingOutcome> {
    caller.check_permission(request.authorize(&caller.token))?;
    super::fairness::charge_time(weir_node::fairness::LANDING_COST);
    let result = context.hub().land(request, timeout).await;
    result.map_err(describe_leader_error)
}

/// Fails unless the manifest `id`, which another hub may have acknowledged, becomes visible here soon.
pub(super) async fn wait_for_source(context: &ServerContext, id: Id) -> ApiResult<()> {
    context
        .wait_until_visible(id, Some(SOURCE_WAIT_SECONDS))
        .await?;
    context
        .run_blocking(move |queries| queries.require_visible(id))
        .await
}

/// Converts the error of a request to the leader.
pub(super) fn describe_leader_error(error: NodeError) -> ApiError {
    let hint = "send the same request again, here or at another hub: it is idempotent";
    match error {
        NodeError::Timeout { .. } | NodeError::Stopped => ApiError::new(
            ErrorCode::OutcomeUnknown,
            format!("the request was not confirmed: {error}"),
        )
        .with_hint(hint),
        NodeError::Refused(error) if error.code.is_retryable() => {
            ApiError::new(ErrorCode::Unavailable, error.message).with_hint(hint)
        }
        error => error.into(),
    }
}

/// Requests the landings of acknowledged `manifests`. Returns a record for each open one
/// on a protected branch, unless a later one closes it.
pub(super) async fn land_written_manifests(
    context: &ServerContext,
    manifests: Vec<WrittenManifest>,
    caller: &Caller,
) -> ApiResult<Vec<LandingRecord>> {
    let sort_manifests = move |queries: &LocalQueries| {
        let mut visible = Vec::new();
        let mut deferred = Vec::new();
        for manifest in manifests {
            if queries.is_protected(&manifest.branch)? {
                match queries.store().get_manifest_info(manifest.id)? {
                    Some(info) => visible.push(info),
                    None => deferred.push(manifest),
                }
            }
        }
        visible.sort_by_key(|info| info.ordinal);
        visible.dedup();
        let mut requests = Vec::new();
        for request in select_landing_sources(&visible) {
            // A repeated write must not land what has been closed since.
            let tip = queries.find_tip(&request.branch)?;
            if !is_abandoned(queries.store(), request.source, tip)? {
                requests.push(request);
            }
        }
        Ok((requests, visible, deferred))
    };
    let (requests, mut visible, deferred) = context.run_blocking(sort_manifests).await?;
    // Hubs store nothing of an issued token, so none could land for it later.
    let is_issued = caller.token.issuer_hash.is_some();
    if !deferred.is_empty() && !is_issued {
        let (hub, token_hash) = (context.hub(), caller.token.hash);
        let parents = deferred
            .iter()
            .map(|manifest| (manifest.id, &manifest.parents[..]))
            .collect();
        hub.deferred_landings()
            .add_manifests(hub, &parents, token_hash, LANDING_TIMEOUT)
            .await
            .map_err(|error| {
                ApiError::new(ErrorCode::Unavailable, error.to_string())
                    .with_hint("retry at another hub")
            })?;
    }

    let deadline = Instant::now() + LANDING_TIMEOUT;
    let land = |request: LandingRequest| async move {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let result = request_landing(context, caller, request.clone(), timeout).await;
        let is_needed = !result.as_ref().is_ok_and(LandingOutcome::is_unneeded);
        let record = LandingRecord::from_result(request.source, request.branch, result);
        is_needed.then_some((request.source, record))
    };
    let records: HashMap<_, _> = stream::iter(requests)
        .map(land)
        .buffered(PIPELINE_DEPTH)
        .filter_map(std::future::ready)
        .collect()
        .await;
    let sources: HashSet<Id> = records.keys().copied().collect();
    let mut records = extend_to_ancestors(records, &visible);
    let is_unverified =
        |record: &LandingRecord| record.landed == Some(false) && !sources.contains(&record.source);
    if records.iter().any(is_unverified) {
        let unverified = records.iter().filter(|record| is_unverified(record));
        let ids: HashSet<Id> = unverified.map(|record| record.source).collect();
        visible.retain(|info| ids.contains(&info.id));
        let result = find_earlier_landings(context, visible, deadline).await;
        for record in records.iter_mut().filter(|record| is_unverified(record)) {
            let (source, branch) = (record.source, record.branch.clone());
            match result.as_ref().map(|tips| tips.get(&source)) {
                Ok(Some(&tip)) => *record = LandingRecord::from_landing(source, branch, tip),
                Ok(None) => {}
                Err(error) => {
                    *record = LandingRecord::from_result(source, branch, Err(error.clone()))
                }
            }
        }
    }
    for manifest in deferred.into_iter().filter(|manifest| !manifest.closed) {
        let message = if is_issued {
            "it is deferred, and the token is an issued one, so request its landing once it is visible"
        } else {
            "it is deferred, and this hub requests its landing once it is visible"
        };
        let error = ApiError::new(ErrorCode::NotVisible, message);
        records.push(LandingRecord::from_result(
            manifest.id,
            manifest.branch,
            Err(error),
        ));
    }
    Ok(records)
}

/// Cancels the forks of protected branches that acknowledged `manifests` close. Returns for each such manifest whether
/// the fork is cancelled, or `None` if that is unknown. The result is empty until the cluster is finalized.
pub(super) async fn cancel_closed_forks(
    context: &ServerContext,
    manifests: &[WrittenManifest],
    caller: &Caller,
) -> ApiResult<HashMap<Id, Option<bool>>> {
    let closings = manifests.iter().filter(|manifest| manifest.closed);
    let closings = Vec::from_iter(closings.map(|manifest| (manifest.id, manifest.branch.clone())));
    if closings.is_empty()
        || !context
            .hub()
            .shared()
            .get_membership()
            .is_finalized_at(Release::PREVIOUS)
    {
        return Ok(HashMap::new());
    }
    let select_forks = move |queries: &LocalQueries| {
        let mut forks = Vec::new();
        for (id, branch) in closings {
            if queries.is_protected(&branch)? {
                forks.push((id, branch, queries.store().is_visible(id)?));
            }
        }
        Ok(forks)
    };
    let deadline = Instant::now() + LANDING_TIMEOUT;
    let cancel = |(source, branch, is_visible): (Id, String, bool)| async move {
        if !is_visible {
            return (source, None);
        }
        let request = LandingRequest {
            source,
            branch,
            message: None,
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::Cancellation,
        };
        let timeout = deadline.saturating_duration_since(Instant::now());
        let result = request_landing(context, caller, request, timeout).await;
        (
            source,
            result
                .and_then(weir_lib::operations::close::is_cancelled)
                .ok(),
        )
    };
    let forks = context.run_blocking(select_forks).await?;
    Ok(stream::iter(forks)
        .map(cancel)
        .buffered(PIPELINE_DEPTH)
        .collect()
        .await)
}

/// Returns the confirmed tip for each of `manifests` that its branch contains. The failure of a descendant's landing
/// says nothing about these.
async fn find_earlier_landings(
    context: &ServerContext,
    manifests: Vec<ManifestInfo>,
    deadline: Instant,
) -> ApiResult<HashMap<Id, Id>> {
    let timeout = deadline.saturating_duration_since(Instant::now());
    let confirmation = context
        .hub()
        .ask_leader(BranchRequest::ConfirmTips, timeout);
    confirmation.await.map_err(describe_leader_error)?;
    let find_landings = move |queries: &LocalQueries| {
        let mut by_branch: HashMap<&str, Vec<&ManifestInfo>> = HashMap::new();
        for info in &manifests {
            by_branch.entry(&info.branch).or_default().push(info);
        }
        let mut tips = HashMap::new();
        for (branch, manifests) in by_branch {
            if let Some(tip) = queries.find_tip(branch)? {
                let ids = select_landed_manifests(queries.store(), tip, &manifests)?;
                tips.extend(ids.into_iter().map(|id| (id, tip)));
            }
        }
        Ok(tips)
    };
    context.run_long_query(find_landings).await
}

/// A manifest that a request has stored.
pub(super) struct WrittenManifest {
    pub id: Id,
    pub branch: String,
    pub closed: bool,
    pub parents: Vec<Id>,
}

/// Gives each of `manifests`, which has parents first, the outcome of the source that descends from it.
fn extend_to_ancestors(
    mut records: HashMap<Id, LandingRecord>,
    manifests: &[ManifestInfo],
) -> Vec<LandingRecord> {
    let mut ordered = Vec::new();
    for info in manifests.iter().rev() {
        let Some(record) = records
            .remove(&info.id)
            .filter(|record| record.branch == info.branch)
        else {
            continue;
        };
        for &source in &info.parents {
            if record.landed == Some(true) || !records.contains_key(&source) {
                records.insert(
                    source,
                    LandingRecord {
                        source,
                        ..record.clone()
                    },
                );
            }
        }
        ordered.push(record);
    }
    ordered.reverse();
    ordered
}
