//! Git LFS's batch API and basic transfers. An uploaded object reaches the hubs with the push that has its pointer.

use std::sync::Arc;

use axum::body::Body;
use axum::http::{Method, header, request};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::json;
use weir_git::LfsPointer;
use weir_lib::{ApiError, ApiResult, ErrorCode};

use super::GitServer;
use super::bodies::{read_body, spool_body, stream_output};

/// Follows the repository's part of a request's path.
pub(super) const OBJECTS_PATH: &str = "/info/lfs/objects/";
const MAX_BATCH_OBJECT_COUNT: usize = 10_000;

#[derive(Deserialize)]
struct BatchRequest {
    operation: String,
    objects: Vec<BatchObject>,
}

#[derive(Deserialize)]
struct BatchObject {
    oid: String,
    size: u64,
}

/// Answers a request whose path has `name` after [`OBJECTS_PATH`]: `batch`, or `OID/SIZE`.
pub(super) async fn answer_request(
    server: &Arc<GitServer>,
    name: &str,
    parts: &request::Parts,
    body: Body,
) -> ApiResult<Response> {
    if name == "batch" {
        let content = read_body(body).await?;
        let parts = parts.clone();
        return server
            .run_blocking(move |server| answer_batch(server, &parts, &content))
            .await;
    }
    let (hash, length) = name.split_once('/').unwrap_or_default();
    let pointer = parse_pointer(hash, length.parse().unwrap_or_default())?;
    if parts.method == Method::PUT {
        let file = spool_body(server, body).await?;
        server
            .run_blocking(move |server| Ok(server.mirror.lfs_store().add_object(&pointer, file)?))
            .await?;
        return Ok(().into_response());
    }
    let file = tokio::fs::File::open(server.mirror.lfs_store().get_object_path(&pointer)).await?;
    Ok((
        [(header::CONTENT_TYPE, "application/octet-stream")],
        stream_output(file, ()),
    )
        .into_response())
}

fn answer_batch(server: &GitServer, parts: &request::Parts, content: &[u8]) -> ApiResult<Response> {
    let request: BatchRequest = serde_json::from_slice(content).map_err(|error| {
        ApiError::new(
            ErrorCode::InvalidInput,
            format!("invalid Git LFS request: {error}"),
        )
    })?;
    weir_format::FormatError::check_limit(
        "Git LFS object count",
        request.objects.len() as u64,
        MAX_BATCH_OBJECT_COUNT,
    )?;
    let get_header = |name| {
        parts
            .headers
            .get(name)
            .and_then(|value| value.to_str().ok())
            .unwrap_or_default()
    };
    let objects_url = format!(
        "https://{:.300}{:.1000}",
        get_header(header::HOST),
        parts.uri.path().trim_end_matches("batch")
    );
    let mut objects = Vec::new();
    for BatchObject { oid, size } in request.objects {
        let is_stored = server
            .mirror
            .lfs_store()
            .get_object_path(&parse_pointer(&oid, size)?)
            .try_exists()?;
        let action = json!({"href": format!("{objects_url}{oid}/{size}"), "header": {"Authorization": get_header(header::AUTHORIZATION)}});
        let mut object = json!({"oid": oid, "size": size});
        match (request.operation.as_str(), is_stored) {
            ("upload", true) => {}
            ("upload", false) => object["actions"] = json!({"upload": action}),
            (_, true) => object["actions"] = json!({"download": action}),
            (_, false) => {
                object["error"] =
                    json!({"code": 404, "message": "weir has only the pointer of this object"})
            }
        }
        objects.push(object);
    }
    let document = json!({"transfer": "basic", "objects": objects}).to_string();
    Ok((
        [(header::CONTENT_TYPE, "application/vnd.git-lfs+json")],
        document,
    )
        .into_response())
}

fn parse_pointer(hash: &str, length: u64) -> ApiResult<LfsPointer> {
    LfsPointer::new(hash, length).ok_or_else(|| {
        ApiError::new(
            ErrorCode::InvalidInput,
            "a Git LFS object id has 64 hexadecimal digits",
        )
    })
}
