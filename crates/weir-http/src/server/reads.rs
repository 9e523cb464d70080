//! The routes that read manifests, files, blobs and lists.

use axum::extract::State;
use axum::http::{HeaderMap, Uri};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use weir_format::{Id, Reference, unescape_path, validate_path};
use weir_history::HistoryError;
use weir_lib::{
    ApiError, ApiResult, DeferredQuery, HeadsQuery, LogQuery, ManifestRecord, PageRequest, Queries,
};
use weir_store::Presence;

use super::archive::Archive;
use super::content::create_content_response;
use super::context::ServerContext;
use super::request::{NoParameters, Parameters, PathId, deserialize_flag, deserialize_limit};
use super::response::{HttpResult, create_stream_response};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct WaitParameters {
    wait_seconds: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FilesParameters {
    wait_seconds: Option<f64>,
    #[serde(default, deserialize_with = "deserialize_limit")]
    limit: Option<usize>,
    cursor: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TimelineParameters {
    start: Option<Id>,
    path: Option<String>,
    exclude: Option<Id>,
    #[serde(default)]
    first_parent: bool,
    author: Option<String>,
    pushed_by: Option<String>,
    since: Option<String>,
    grep: Option<String>,
    #[serde(default, deserialize_with = "deserialize_limit")]
    limit: Option<usize>,
    cursor: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LeavesParameters {
    branch: Option<String>,
    #[serde(default, deserialize_with = "deserialize_flag")]
    open: bool,
    path: Option<String>,
    #[serde(default, deserialize_with = "deserialize_flag")]
    long: bool,
    #[serde(default, deserialize_with = "deserialize_limit")]
    limit: Option<usize>,
    cursor: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DeferredParameters {
    id: Option<String>,
    #[serde(default, deserialize_with = "deserialize_limit")]
    limit: Option<usize>,
    cursor: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RevisionParameters {
    name: String,
}

#[derive(Serialize)]
struct VisibleManifest {
    state: &'static str,
    #[serde(flatten)]
    record: ManifestRecord,
}

/// `GET /v1/manifests/{id}`
pub(super) async fn get_manifest(
    State(context): State<ServerContext>,
    PathId(id): PathId,
    Parameters(WaitParameters { wait_seconds }): Parameters<WaitParameters>,
) -> HttpResult {
    context.wait_until_visible(id, wait_seconds).await?;
    context
        .answer_query(move |queries| {
            Ok(VisibleManifest {
                state: "visible",
                record: queries.describe_manifest(id)?,
            })
        })
        .await
}

/// `GET /v1/manifests/{id}/files`
pub(super) async fn list_files(
    State(context): State<ServerContext>,
    PathId(id): PathId,
    Parameters(FilesParameters {
        wait_seconds,
        limit,
        cursor,
    }): Parameters<FilesParameters>,
) -> HttpResult {
    context.wait_until_visible(id, wait_seconds).await?;
    context
        .answer_query(move |queries| queries.list_files(id, &PageRequest { limit, cursor }))
        .await
}

/// `GET /v1/manifests/{id}/files/{path}`
pub(super) async fn get_file(
    State(context): State<ServerContext>,
    PathId(id): PathId,
    Parameters(WaitParameters { wait_seconds }): Parameters<WaitParameters>,
    uri: Uri,
    headers: HeaderMap,
) -> HttpResult {
    let path = parse_file_path(&uri)?;
    context.wait_until_visible(id, wait_seconds).await?;
    let content = context
        .run_blocking(move |queries| Ok(queries.find_file(id, &path)?.content))
        .await?;
    create_content_response(context, content, &headers).await
}

/// `GET /v1/manifests/{id}/archive`
pub(super) async fn get_archive(
    State(context): State<ServerContext>,
    PathId(id): PathId,
    Parameters(WaitParameters { wait_seconds }): Parameters<WaitParameters>,
) -> HttpResult {
    context.wait_until_visible(id, wait_seconds).await?;
    let archive = context
        .run_blocking(move |queries| Archive::new(queries, id))
        .await?;
    create_stream_response(context, "application/x-tar", archive).await
}

/// `GET /v1/blobs/{id}`: a blob, or the whole file that a chunk list stands for.
pub(super) async fn get_blob(
    State(context): State<ServerContext>,
    PathId(id): PathId,
    _: Parameters<NoParameters>,
    headers: HeaderMap,
) -> HttpResult {
    let content = context
        .run_blocking(move |queries| {
            let history = queries.history();
            let content = match history
                .repository()
                .read_artifact(Reference::chunk_list(id))
            {
                Err(HistoryError::Missing(_)) => Reference::blob(id),
                result => {
                    // An absent chunk must be an error response, not a truncated body.
                    for chunk in result?.references() {
                        if queries.store().get_presence(chunk)? == Presence::Absent {
                            return Err(ApiError::from_unknown(chunk)
                                .with_context(Reference::chunk_list(id)));
                        }
                    }
                    Reference::chunk_list(id)
                }
            };
            Ok(content)
        })
        .await?;
    create_content_response(context, content, &headers).await
}

/// `GET /v1/revision`
pub(super) async fn resolve_revision(
    State(context): State<ServerContext>,
    Parameters(RevisionParameters { name }): Parameters<RevisionParameters>,
) -> HttpResult {
    context
        .answer_query(move |queries| queries.resolve_revision(&name))
        .await
}

/// `GET /v1/timeline`
pub(super) async fn list_timeline(
    State(context): State<ServerContext>,
    Parameters(TimelineParameters {
        start,
        path,
        exclude,
        first_parent,
        author,
        pushed_by,
        since,
        grep,
        limit,
        cursor,
    }): Parameters<TimelineParameters>,
) -> HttpResult {
    let query = LogQuery {
        start,
        path,
        exclude,
        first_parent,
        author,
        pushed_by,
        since: since
            .map(|text| weir_lib::parse_time(&text, jiff::Timestamp::now()))
            .transpose()?,
        grep,
    };
    let page = PageRequest { limit, cursor };
    context
        .answer_query(move |queries| queries.list_manifests(&query, &page))
        .await
}

/// `GET /v1/leaves`
pub(super) async fn list_heads(
    State(context): State<ServerContext>,
    Parameters(LeavesParameters {
        branch,
        open,
        path,
        long,
        limit,
        cursor,
    }): Parameters<LeavesParameters>,
) -> HttpResult {
    let (query, page) = (
        HeadsQuery {
            branch,
            open,
            path,
            long,
        },
        PageRequest { limit, cursor },
    );
    context
        .answer_query(move |queries| queries.list_heads(&query, &page))
        .await
}

/// `GET /v1/deferred`
pub(super) async fn list_deferred(
    State(context): State<ServerContext>,
    Parameters(DeferredParameters { id, limit, cursor }): Parameters<DeferredParameters>,
) -> HttpResult {
    let (query, page) = (DeferredQuery { id }, PageRequest { limit, cursor });
    context
        .answer_query(move |queries| queries.list_deferred(&query, &page))
        .await
}

/// Returns the `{path}` of `/v1/manifests/{id}/files/{path}`: a path's text form, or bytes that are not UTF-8.
fn parse_file_path(uri: &Uri) -> ApiResult<Vec<u8>> {
    let bytes = percent_decode_str(uri.path().splitn(6, '/').nth(5).unwrap_or_default()).collect();
    let path = String::from_utf8(bytes).map_or_else(
        |error| error.into_bytes(),
        |text| unescape_path(&text).into(),
    );
    validate_path(&path)?;
    Ok(path)
}
