//! The routes that store artifacts. Each returns only once P1 holds.

mod documents;
mod encoder;

use std::collections::BTreeSet;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode, LocalQueries, MissingRecord};
use weir_format::limits::{MAX_BLOB_BYTES, MAX_JSON_BODY_BYTES};
use weir_format::{FormatError, Id, Kind, Record, Reference};

use self::documents::EncodedPush;
use self::encoder::{FileEncoder, encode_chunks};
use super::access::Caller;
use super::context::Context;
use super::request::{NoParameters, Parameters, PathId, parse_json, read_body, read_body_piece};
use super::response::{HttpResult, create_json_response};

/// An upload is split into chunks whenever this much of it is buffered.
const UPLOAD_WINDOW_BYTES: usize = 3 * MAX_BLOB_BYTES;
/// The records of a request go to the hub in groups of about this size.
const GROUP_BYTES: usize = 4 << 20;
/// How many groups, or windows of an upload, one request has in flight.
const PIPELINE_DEPTH: usize = 3;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PushParameters {
    #[serde(default)]
    dry_run: bool,
}

/// The hubs that confirmed a request. Each artifact is on at least two of them.
type HubNames = BTreeSet<String>;

#[derive(Serialize)]
struct ManifestResult {
    id: Id,
    state: &'static str,
    /// `None` if the reports of earlier manifests have filled the response.
    missing: Option<Vec<MissingRecord>>,
}

impl ManifestResult {
    fn create_visible(id: Id) -> Self {
        Self { id, state: "visible", missing: Some(Vec::new()) }
    }

    fn is_visible(&self) -> bool {
        self.missing.as_ref().is_some_and(Vec::is_empty)
    }
}

#[derive(Serialize)]
struct Acknowledged<T> {
    #[serde(flatten)]
    result: T,
    acknowledged_by: HubNames,
}

/// `POST /v1/blobs`: streams a file of any size.
pub async fn post_blob(
    State(context): State<Context>,
    Extension(caller): Extension<Caller>,
    _: Parameters<NoParameters>,
    mut body: Body,
) -> HttpResult {
    let max_buffered_bytes = (PIPELINE_DEPTH + 1) * UPLOAD_WINDOW_BYTES;
    let declared_bytes = body.size_hint().exact().unwrap_or(u64::MAX);
    let _permit = context.reserve_body_bytes(declared_bytes.min(max_buffered_bytes as u64) as usize).await?;

    let mut encoder = FileEncoder::default();
    let mut acknowledged_by = HubNames::new();
    // Dropping the set, as an error does, cancels its tasks.
    let mut windows = tokio::task::JoinSet::new();
    while let Some(piece) = read_body_piece(&mut body).await? {
        if encoder.append(&piece) < UPLOAD_WINDOW_BYTES {
            continue;
        }
        let chunks;
        (chunks, encoder) = context.run_blocking(move |_| Ok((encoder.take_chunks()?, encoder))).await?;
        acknowledged_by.extend(join_windows(&mut windows, PIPELINE_DEPTH - 1).await?);
        let (context, caller) = (context.clone(), caller.clone());
        windows.spawn(async move {
            let records = context.run_blocking(|_| encode_chunks(chunks)).await?;
            push_groups(&context, &caller, records, false).await
        });
    }
    let (result, records) = context.run_blocking(|_| encoder.finish()).await?;
    acknowledged_by.extend(push_groups(&context, &caller, records, false).await?);
    acknowledged_by.extend(join_windows(&mut windows, 0).await?);
    Ok(create_json_response(&Acknowledged { result, acknowledged_by }))
}

/// `PUT /v1/blobs/{id}`
pub async fn put_blob(
    State(context): State<Context>,
    Extension(caller): Extension<Caller>,
    PathId(id): PathId,
    _: Parameters<NoParameters>,
    body: Body,
) -> HttpResult {
    let (content, _permit) =
        read_body(&context, body, MAX_BLOB_BYTES).await.map_err(|error| match error.code {
            ErrorCode::LimitExceeded => error.with_hint("send a larger file with POST /v1/blobs"),
            _ => error,
        })?;
    let record = context.run_blocking(|_| Ok(Record::from_content(Kind::Blob, content)?)).await?;
    if record.id != id {
        return Err(FormatError::HashMismatch { expected: id, actual: record.id }.into());
    }
    let acknowledged_by = push_groups(&context, &caller, vec![record], false).await?;
    Ok(create_json_response(&Acknowledged { result: Reference::blob(id), acknowledged_by }))
}

/// `POST /v1/manifests`
pub async fn post_manifest(
    State(context): State<Context>,
    Extension(caller): Extension<Caller>,
    Parameters(PushParameters { dry_run }): Parameters<PushParameters>,
    body: Body,
) -> HttpResult {
    let (body, _permit) = read_body(&context, body, MAX_JSON_BODY_BYTES).await?;
    let mut push = EncodedPush::default();
    let push = context.run_blocking(move |_| push.add_manifest(parse_json(&body)?).map(|()| push)).await?;
    if dry_run {
        return Ok(create_json_response(&json!({"id": push.manifest_records[0].id})));
    }
    let (results, acknowledged_by) = store_push(&context, &caller, push).await?;
    Ok(create_json_response(&Acknowledged { result: &results[0], acknowledged_by }))
}

/// `POST /v1/push`
pub async fn post_push(
    State(context): State<Context>,
    Extension(caller): Extension<Caller>,
    Parameters(PushParameters { dry_run }): Parameters<PushParameters>,
    body: Body,
) -> HttpResult {
    let (body, _permit) = read_body(&context, body, MAX_JSON_BODY_BYTES).await?;
    let mut push = context.run_blocking(move |_| EncodedPush::from_document(parse_json(&body)?)).await?;
    let blobs = std::mem::take(&mut push.blob_references);
    if dry_run {
        let manifests: Vec<_> = push.manifest_records.iter().map(|record| json!({"id": record.id})).collect();
        return Ok(create_json_response(&json!({"blobs": blobs, "manifests": manifests})));
    }
    #[derive(Serialize)]
    struct PushResult {
        blobs: Vec<Reference>,
        manifests: Vec<ManifestResult>,
    }
    let (manifests, acknowledged_by) = store_push(&context, &caller, push).await?;
    Ok(create_json_response(&Acknowledged { result: PushResult { blobs, manifests }, acknowledged_by }))
}

/// Stores a push on two hubs, and returns the state of each manifest.
async fn store_push(
    context: &Context,
    caller: &Caller,
    push: EncodedPush,
) -> ApiResult<(Vec<ManifestResult>, HubNames)> {
    let check_push = |queries: &LocalQueries| {
        let records = push.content_records.iter().chain(&push.manifest_records);
        let is_one_group = records.map(count_group_bytes).sum::<usize>() <= GROUP_BYTES;
        Ok((is_one_group && push.is_complete(queries.store()), push))
    };
    let (is_complete_group, push) = context.run_blocking(check_push).await?;
    let EncodedPush { content_records: mut records, manifest_records, .. } = push;
    records.extend(manifest_records.iter().cloned());
    let mut hub_names = push_groups(context, caller, records, is_complete_group).await?;
    let ids: Vec<Id> = manifest_records.iter().map(|record| record.id).collect();
    if is_complete_group {
        return Ok((ids.into_iter().map(ManifestResult::create_visible).collect(), hub_names));
    }

    let results = context.run_blocking(move |queries| describe_manifests(queries, &ids)).await?;
    // This hub may hold the only copy of a blob from an unacknowledged push. `visible` must survive its loss, so a
    // second hub confirms that it shows the manifest too.
    let visible = manifest_records.into_iter().zip(&results).filter(|(_, result)| result.is_visible());
    hub_names.extend(push_groups(context, caller, visible.map(|(record, _)| record).collect(), true).await?);
    Ok((results, hub_names))
}

/// Describes stored manifests. One that lacks nothing counts as visible, although it may still be being linked.
fn describe_manifests(queries: &LocalQueries, ids: &[Id]) -> ApiResult<Vec<ManifestResult>> {
    let mut reports = queries.find_deferred(ids)?.into_iter();
    let describe_manifest = |&id: &Id| {
        let missing = match reports.next() {
            Some(Some(deferred)) if !deferred.missing.is_empty() => Some(deferred.missing),
            None if !queries.store().is_visible(id)? => None,
            _ => return Ok(ManifestResult::create_visible(id)),
        };
        Ok(ManifestResult { id, state: "deferred", missing })
    };
    ids.iter().map(describe_manifest).collect()
}

fn count_group_bytes(record: &Record) -> usize {
    record.get_encoded_length().max(record.content_length as usize)
}

async fn push_groups(
    context: &Context,
    caller: &Caller,
    records: Vec<Record>,
    require_visible: bool,
) -> ApiResult<HubNames> {
    let mut groups: Vec<Vec<Record>> = Vec::new();
    let mut group_bytes = 0;
    for record in records {
        let record_bytes = count_group_bytes(&record);
        group_bytes += record_bytes;
        match groups.last_mut() {
            Some(group) if group_bytes <= GROUP_BYTES => group.push(record),
            _ => {
                group_bytes = record_bytes;
                groups.push(vec![record]);
            }
        }
    }
    stream::iter(groups)
        .map(|group| context.push_records(group, require_visible, &caller.name))
        .buffered(PIPELINE_DEPTH)
        .try_concat()
        .await
        .map(HubNames::from_iter)
}

/// Waits until at most `max_pending_count` windows of an upload are unacknowledged.
async fn join_windows(
    windows: &mut tokio::task::JoinSet<ApiResult<HubNames>>,
    max_pending_count: usize,
) -> ApiResult<HubNames> {
    let mut hub_names = HubNames::new();
    while windows.len() > max_pending_count
        && let Some(result) = windows.join_next().await
    {
        hub_names.extend(result.map_err(|error| ApiError::new(ErrorCode::Internal, error.to_string()))??);
    }
    Ok(hub_names)
}
