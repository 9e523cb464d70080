//! The routes that store artifacts. Each returns only once P1 holds.

mod credentials;
mod deletions;
mod documents;
mod submodules;
mod writer;

use std::io::Write;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_format::limits::MAX_BLOB_BYTES;
use weir_format::{FormatError, Id, Kind, Record, Reference};
use weir_history::{CredentialScanner, FileSplitter, check_scanned_credentials};
use weir_lib::operations::push::LandingReport;
use weir_lib::{ApiResult, ErrorCode, LocalQueries};

use self::credentials::add_override_hint;
use self::documents::EncodedPush;
use self::writer::{HubNames, StoredPush, Writer};
use super::body::RequestBody;
use super::context::convert_join_error;
use super::request::{Parameters, PathId, deserialize_flag, parse_json};
use super::response::{HttpResult, create_json_response};

/// An upload is split into chunks whenever this much of it is buffered.
const UPLOAD_WINDOW_BYTES: usize = 3 * MAX_BLOB_BYTES;
/// How many groups, or windows of an upload, one request has in flight.
const PIPELINE_DEPTH: usize = 3;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PushParameters {
    #[serde(default, deserialize_with = "deserialize_flag")]
    dry_run: bool,
    #[serde(default, deserialize_with = "deserialize_flag")]
    allow_credentials: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BlobParameters {
    #[serde(default, deserialize_with = "deserialize_flag")]
    allow_credentials: bool,
}

#[derive(Serialize)]
struct Acknowledged<T> {
    #[serde(flatten)]
    result: T,
    acknowledged_by: HubNames,
}

#[derive(Serialize)]
struct PushResult<T> {
    blobs: Vec<Reference>,
    manifests: Vec<T>,
    #[serde(flatten)]
    landing: Option<LandingReport>,
}

#[derive(Serialize)]
struct DryRunResult {
    id: Id,
}

/// `POST /v1/blobs`: streams a file of any size.
pub(super) async fn post_blob(
    writer: Writer,
    Parameters(BlobParameters { allow_credentials }): Parameters<BlobParameters>,
    mut body: RequestBody,
) -> HttpResult {
    let context = &writer.context;
    let max_buffered_bytes = (PIPELINE_DEPTH + 1) * UPLOAD_WINDOW_BYTES;
    let mut splitter = FileSplitter::default();
    let mut scanner = (!allow_credentials).then(CredentialScanner::default);
    let mut scanned_length = 0;
    let mut acknowledged_by = HubNames::new();
    // Dropping the set, as an error does, cancels its tasks.
    let mut windows = tokio::task::JoinSet::new();
    while let Some(piece) = body.read_piece(max_buffered_bytes).await? {
        splitter.buffer.extend_from_slice(&piece);
        if splitter.buffer.len() < UPLOAD_WINDOW_BYTES {
            continue;
        }
        let chunks;
        (chunks, splitter, scanner) = context
            .run_blocking(move |_| {
                if let Some(scanner) = &mut scanner {
                    scanner.write_all(&splitter.buffer[scanned_length..])?;
                    if scanner.has_match() {
                        check_scanned_credentials(scanner).map_err(add_override_hint)?;
                    }
                }
                Ok((splitter.take_chunks()?, splitter, scanner))
            })
            .await?;
        scanned_length = splitter.buffer.len();
        acknowledged_by.extend(join_windows(&mut windows, PIPELINE_DEPTH - 1).await?);
        let writer = writer.clone();
        windows.spawn(async move {
            let records = writer
                .context
                .run_blocking(move |_| Ok(chunks.iter().map(Record::from_artifact).collect()))
                .await?;
            writer.push_records(records, false).await
        });
    }
    let finish_upload = move |queries: &LocalQueries| {
        if let Some(scanner) = &mut scanner {
            scanner.write_all(&splitter.buffer[scanned_length..])?;
        }
        let (reference, records) = finish_file(splitter)?;
        if let Some(scanner) = &scanner
            && let Err(error) = check_scanned_credentials(scanner)
            && !queries
                .history()
                .repository()
                .contains_artifact(reference)?
        {
            return Err(add_override_hint(error));
        }
        Ok((reference, records))
    };
    let (result, records) = context.run_blocking(finish_upload).await?;
    acknowledged_by.extend(writer.push_records(records, false).await?);
    acknowledged_by.extend(join_windows(&mut windows, 0).await?);
    Ok(create_json_response(&Acknowledged {
        result,
        acknowledged_by,
    }))
}

/// Returns a file's reference and its remaining records.
fn finish_file(splitter: FileSplitter) -> ApiResult<(Reference, Vec<Record>)> {
    let (reference, artifacts) = splitter.finish()?;
    let records = artifacts.iter().map(Record::from_artifact).collect();
    Ok((reference, records))
}

/// `PUT /v1/blobs/{id}`
pub(super) async fn put_blob(
    writer: Writer,
    PathId(id): PathId,
    Parameters(BlobParameters { allow_credentials }): Parameters<BlobParameters>,
    mut body: RequestBody,
) -> HttpResult {
    let content = body
        .read_all(MAX_BLOB_BYTES)
        .await
        .map_err(|error| match error.code {
            ErrorCode::LimitExceeded => error.with_hint("send a larger file with POST /v1/blobs"),
            _ => error,
        })?;
    let record = writer
        .context
        .run_blocking(move |queries| {
            let record = Record::from_content(Kind::Blob, content.clone())?;
            if !allow_credentials {
                let result = queries.history().check_content_credentials(
                    b"",
                    &content,
                    record.reference(),
                    &[],
                );
                result.map_err(add_override_hint)?;
            }
            Ok(record)
        })
        .await?;
    if record.id != id {
        return Err(FormatError::HashMismatch {
            expected: id,
            actual: record.id,
        }
        .into());
    }
    let acknowledged_by = writer.push_records(vec![record], false).await?;
    Ok(create_json_response(&Acknowledged {
        result: Reference::blob(id),
        acknowledged_by,
    }))
}

/// Reads a JSON document from `body`, encodes it with `encode`, and checks it for credentials unless those are allowed.
async fn read_push<Document: DeserializeOwned + 'static>(
    writer: &Writer,
    body: &mut RequestBody,
    allow_credentials: bool,
    encode: fn(Document, &LocalQueries) -> ApiResult<EncodedPush>,
) -> HttpResult<EncodedPush> {
    let content = body.read_json().await?;
    let push = writer
        .context
        .run_blocking(move |queries| {
            let mut push = encode(parse_json(&content)?, queries)?;
            if !allow_credentials {
                push.check_credentials(queries)?;
            }
            Ok(push)
        })
        .await?;
    Ok(push)
}

/// `POST /v1/manifests`
pub(super) async fn post_manifest(
    writer: Writer,
    Parameters(PushParameters {
        dry_run,
        allow_credentials,
    }): Parameters<PushParameters>,
    mut body: RequestBody,
) -> HttpResult {
    let push = read_push(
        &writer,
        &mut body,
        allow_credentials,
        EncodedPush::from_manifest,
    )
    .await?;
    if dry_run {
        return Ok(create_json_response(&DryRunResult {
            id: push.manifest_records[0].id,
        }));
    }
    let StoredPush {
        manifests,
        acknowledged_by,
        ..
    } = writer.store_and_land(push).await?;
    Ok(create_json_response(&Acknowledged {
        result: &manifests[0],
        acknowledged_by,
    }))
}

/// `POST /v1/push`
pub(super) async fn post_push(
    writer: Writer,
    Parameters(PushParameters {
        dry_run,
        allow_credentials,
    }): Parameters<PushParameters>,
    mut body: RequestBody,
) -> HttpResult {
    let mut push = read_push(
        &writer,
        &mut body,
        allow_credentials,
        EncodedPush::from_document,
    )
    .await?;
    let blobs = std::mem::take(&mut push.blob_references);
    if dry_run {
        let manifests: Vec<_> = push
            .manifest_records
            .iter()
            .map(|record| DryRunResult { id: record.id })
            .collect();
        return Ok(create_json_response(&PushResult {
            blobs,
            manifests,
            landing: None,
        }));
    }
    let StoredPush {
        manifests,
        acknowledged_by,
        landing,
    } = writer.store_and_land(push).await?;
    Ok(create_json_response(&Acknowledged {
        result: PushResult {
            blobs,
            manifests,
            landing,
        },
        acknowledged_by,
    }))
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
        hub_names.extend(result.map_err(convert_join_error)??);
    }
    Ok(hub_names)
}
