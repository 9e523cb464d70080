//! Git LFS's batch API and basic transfers. An upload succeeds once two hubs hold the object (P1).

use std::fs::File;
use std::io::Read;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{Method, header, request};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::json;
use weir_git::LfsPointer;
use weir_history::CredentialCheckingReader;
use weir_lib::{ApiError, ApiResult, ErrorCode};

use super::GitServer;
use super::bodies::{BodyReader, MAX_PUSH_BYTES, read_body, stream_output};
use super::hub_session::HubSession;
use super::hub_sink::HubSink;
use super::routes::{PUSH_PERMITS, acquire_permit};

/// Follows the repository's part of a request's path.
pub(super) const OBJECTS_PATH: &str = "/info/lfs/objects/";
pub(super) const CONTENT_TYPE: &str = "application/vnd.git-lfs+json";
/// git-lfs sends no push options, but it sends git's `http.extraHeader`.
const OVERRIDE_HEADER: &str = "Weir-Allow-Credentials";
const ABSENT_OBJECT_MESSAGE: &str = "no upload and no exported commit has this object; if its branch is not listed, run `git fetch origin BRANCH` first";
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
    token: String,
    name: &str,
    parts: &request::Parts,
    body: Body,
) -> ApiResult<Response> {
    if name == "batch" {
        let content = read_body(body).await?;
        let parts = parts.clone();
        return server
            .run_blocking(move |server| {
                answer_batch(server, &server.open_session(token)?, &parts, &content)
            })
            .await;
    }
    let (hash, length) = name.split_once('/').unwrap_or_default();
    let length = length.parse().unwrap_or_default();
    let pointer = parse_pointer(hash, length)?;
    if parts.method == Method::PUT {
        weir_format::FormatError::check_limit("Git LFS object size", length, MAX_PUSH_BYTES)?;
        let permit = acquire_permit(&PUSH_PERMITS).await;
        let allows_credentials = parts
            .headers
            .get(OVERRIDE_HEADER)
            .is_some_and(|value| value == "true");
        // The object goes to the hubs as it arrives, since git-lfs waits only 30 s for the answer.
        let upload = move |server: &GitServer| {
            let _permit = permit;
            let session = server.open_session(token)?;
            let source = BodyReader::new(body).take(length + 1);
            if allows_credentials {
                return store_object(server, &session, &pointer, source);
            }
            let source = CredentialCheckingReader::new(source);
            store_object(server, &session, &pointer, source).map_err(|mut error| {
                if error.code == ErrorCode::CredentialsFound {
                    error.message += &format!("; if it is not secret, run `git -c http.extraHeader={OVERRIDE_HEADER}:true push`");
                }
                error
            })
        };
        server.run_blocking(upload).await?;
        return Ok(().into_response());
    }
    let open_object = move |server: &GitServer| {
        let store = server.mirror.lfs_store();
        server
            .leaf
            .get_bridge()
            .export_lfs_upload(&pointer, store)?;
        Ok(File::open(store.get_object_path(&pointer))?)
    };
    let file = tokio::fs::File::from_std(server.run_blocking(open_object).await?);
    Ok((
        [(header::CONTENT_TYPE, "application/octet-stream")],
        stream_output(file, ()),
    )
        .into_response())
}

fn store_object(
    server: &GitServer,
    session: &HubSession<'_>,
    pointer: &LfsPointer,
    source: impl Read,
) -> ApiResult<()> {
    let sink = HubSink::new(session, &*server.leaf, None);
    Ok(server
        .leaf
        .get_bridge()
        .store_lfs_upload(pointer, source, &sink)?)
}

/// Returns whether the hubs hold the object of `pointer` as an upload, which every server can find. One that only the
/// mirror has is sent to them, since the client need not have it.
pub(super) fn confirm_upload(
    server: &GitServer,
    session: &HubSession<'_>,
    pointer: &LfsPointer,
) -> ApiResult<bool> {
    if server.leaf.get_bridge().find_lfs_upload(pointer)?.is_some() {
        return Ok(true);
    }
    let path = server.mirror.lfs_store().get_object_path(pointer);
    let is_in_mirror = path.try_exists()?;
    if is_in_mirror {
        store_object(server, session, pointer, File::open(path)?)?;
    }
    Ok(is_in_mirror)
}

fn answer_batch(
    server: &GitServer,
    session: &HubSession<'_>,
    parts: &request::Parts,
    content: &[u8],
) -> ApiResult<Response> {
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
    // Another server may have acknowledged an upload that the leaf has yet to receive.
    let bridge = server.pull_leaf()?;
    let (mut objects, mut has_exported) = (Vec::new(), false);
    for BatchObject { oid, size } in request.objects {
        let pointer = parse_pointer(&oid, size)?;
        let is_stored = if request.operation == "upload" {
            confirm_upload(server, session, &pointer)?
        } else {
            let path = server.mirror.lfs_store().get_object_path(&pointer);
            let is_stored = path.try_exists()? || bridge.has_lfs_upload(&pointer)?;
            // An agent's object comes with the export of its commit, which the client may have from another mirror.
            if !is_stored && !std::mem::replace(&mut has_exported, true) {
                server.mirror.update_branches(&bridge)?;
            }
            is_stored || path.try_exists()?
        };
        let action = json!({"href": format!("{objects_url}{oid}/{size}"), "header": {"Authorization": get_header(header::AUTHORIZATION)}});
        let mut object = json!({"oid": oid, "size": size});
        match (request.operation.as_str(), is_stored) {
            ("upload", true) => {}
            ("upload", false) => object["actions"] = json!({"upload": action}),
            (_, true) => object["actions"] = json!({"download": action}),
            (_, false) => object["error"] = json!({"code": 404, "message": ABSENT_OBJECT_MESSAGE}),
        }
        objects.push(object);
    }
    let document = json!({"transfer": "basic", "objects": objects}).to_string();
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], document).into_response())
}

fn parse_pointer(hash: &str, length: u64) -> ApiResult<LfsPointer> {
    LfsPointer::new(hash, length).ok_or_else(|| {
        ApiError::new(
            ErrorCode::InvalidInput,
            "a Git LFS object id has 64 hexadecimal digits",
        )
    })
}
