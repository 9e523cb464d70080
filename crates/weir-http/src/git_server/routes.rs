//! The requests of git's smart HTTP protocol.

use std::io::{self, Read};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header, request};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use http_body_util::BodyExt;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use weir_format::FormatError;
use weir_git::{FetchRequest, Service};
use weir_lib::{ApiError, ApiResult, ErrorCode};

use super::GitServer;
use super::push::receive_push;
use crate::server::{BASIC_CHALLENGE, find_token};

const MAX_FETCH_REQUEST_BYTES: usize = 16 << 20;
const MAX_PUSH_BYTES: usize = 8 << 30;
/// The longest pause within a request body.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const PIECE_BYTES: usize = 64 << 10;

/// Bound the git processes, threads and spool files. Further requests wait.
static FETCH_PERMITS: Semaphore = Semaphore::const_new(64);
static PUSH_PERMITS: Semaphore = Semaphore::const_new(32);

pub(super) fn create_router(server: Arc<GitServer>) -> Router {
    let handler = async |State(server): State<Arc<GitServer>>, request: Request| {
        answer_request(&server, request)
            .await
            .unwrap_or_else(create_error_response)
    };
    Router::new().fallback(handler).with_state(server)
}

async fn answer_request(server: &Arc<GitServer>, request: Request) -> ApiResult<Response> {
    let (parts, body) = request.into_parts();
    let service = find_service(&parts)?;
    let token = find_token(&parts.headers).ok_or_else(|| {
        ApiError::new(
            ErrorCode::Unauthenticated,
            "give a weir token as the password",
        )
    })?;
    let checked_token = token.clone();
    let check_token = move |server: &GitServer| match server.open_session(checked_token)? {
        session if service == Service::ReceivePack => session.check_write_access(),
        _ => Ok(()),
    };
    server.run_blocking(check_token).await?;

    let (suffix, body) = if parts.method == Method::GET {
        let advertise = move |server: &GitServer| {
            let bridge = match service {
                Service::UploadPackVersion2 => server.leaf.get_bridge(),
                _ => server.pull_leaf(),
            };
            Ok(server.mirror.advertise(&bridge, service)?)
        };
        (
            "advertisement",
            server.run_blocking(advertise).await?.into(),
        )
    } else if service == Service::ReceivePack {
        ("result", answer_push(server, token, body).await?)
    } else {
        ("result", answer_fetch(server, service, &parts, body).await?)
    };
    let content_type = format!("application/x-git-{}-{suffix}", service.get_name());
    let headers = [
        (header::CONTENT_TYPE, content_type.as_str()),
        (header::CACHE_CONTROL, "no-store"),
    ];
    Ok((headers, body).into_response())
}

/// The cluster has one repository, so the start of the path is free. It names the directory of a clone.
fn find_service(parts: &request::Parts) -> ApiResult<Service> {
    let path = parts.uri.path();
    let name = match parts.method {
        Method::GET if path.ends_with("/info/refs") => parts
            .uri
            .query()
            .and_then(|query| query.strip_prefix("service=")),
        Method::POST => path.rsplit('/').next(),
        _ => None,
    };
    let protocol = parts
        .headers
        .get("git-protocol")
        .and_then(|value| value.to_str().ok());
    let is_version_2 =
        protocol.is_some_and(|fields| fields.split(':').any(|field| field == "version=2"));
    match name {
        Some("git-upload-pack") if is_version_2 => Ok(Service::UploadPackVersion2),
        Some("git-upload-pack") => Ok(Service::UploadPack),
        Some("git-receive-pack") => Ok(Service::ReceivePack),
        _ => Err(ApiError::new(
            ErrorCode::NotFound,
            format!(
                "there is no route {} {path:.200}; this server answers git clone, fetch and push",
                parts.method
            ),
        )),
    }
}

async fn answer_push(server: &Arc<GitServer>, token: String, body: Body) -> ApiResult<Body> {
    let permit = acquire_permit(&PUSH_PERMITS).await;
    let mut file = tokio::fs::File::from_std(server.mirror.create_spool_file()?);
    copy_body(body, &mut file, MAX_PUSH_BYTES).await?;
    file.rewind().await?;
    let file = file.into_std().await;
    let receive = move |server: &GitServer| {
        let _permit = permit;
        receive_push(server, &server.open_session(token)?, file)
    };
    Ok(server.run_blocking(receive).await?.into())
}

async fn answer_fetch(
    server: &Arc<GitServer>,
    service: Service,
    parts: &request::Parts,
    body: Body,
) -> ApiResult<Body> {
    let permit = acquire_permit(&FETCH_PERMITS).await;
    let mut content = Vec::new();
    copy_body(body, &mut content, MAX_FETCH_REQUEST_BYTES).await?;
    if parts.headers.contains_key(header::CONTENT_ENCODING) {
        content = server
            .run_blocking(move |_| decompress_request(&content))
            .await?;
    }
    if service == Service::UploadPackVersion2
        && let FetchRequest::ListRefs(prefixes) = FetchRequest::parse(&content)?
    {
        let list_refs = move |server: &GitServer| {
            Ok(server
                .mirror
                .list_refs(&server.pull_leaf(), &prefixes, &content)?)
        };
        return Ok(server.run_blocking(list_refs).await?.into());
    }

    let command = server
        .run_blocking(move |server| Ok(server.mirror.build_upload_command(service, &content)?))
        .await?;
    let mut child = tokio::process::Command::from(command)
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()?;
    let output = child.stdout.take().expect("stdout is piped");
    // git sends its errors to the client in this stream, and the client notices if it ends early.
    let pieces = stream::try_unfold(
        (output, child, permit),
        async |(mut output, child, permit)| {
            let mut piece = Vec::with_capacity(PIECE_BYTES);
            let byte_count = output.read_buf(&mut piece).await?;
            io::Result::Ok((byte_count > 0).then_some((piece, (output, child, permit))))
        },
    );
    Ok(Body::from_stream(pieces))
}

async fn acquire_permit(permits: &'static Semaphore) -> SemaphorePermit<'static> {
    permits
        .acquire()
        .await
        .expect("the semaphore is never closed")
}

async fn copy_body(
    mut body: Body,
    output: &mut (impl AsyncWrite + Unpin),
    max_bytes: usize,
) -> ApiResult<()> {
    let mut byte_count = 0;
    while let Some(frame) = tokio::time::timeout(BODY_IDLE_TIMEOUT, body.frame())
        .await
        .map_err(io::Error::from)?
    {
        let piece = frame
            .map_err(io::Error::other)?
            .into_data()
            .unwrap_or_default();
        byte_count += piece.len() as u64;
        FormatError::check_limit("request size", byte_count, max_bytes)?;
        output.write_all(&piece).await?;
    }
    Ok(output.flush().await?)
}

fn decompress_request(content: &[u8]) -> ApiResult<Vec<u8>> {
    let mut request = Vec::new();
    let mut decoder =
        flate2::read::GzDecoder::new(content).take(MAX_FETCH_REQUEST_BYTES as u64 + 1);
    decoder.read_to_end(&mut request).map_err(|error| {
        ApiError::new(
            ErrorCode::InvalidInput,
            format!("the request is not valid gzip: {error}"),
        )
    })?;
    FormatError::check_limit(
        "request size",
        request.len() as u64,
        MAX_FETCH_REQUEST_BYTES,
    )?;
    Ok(request)
}

/// git prints a body of plain text, and asks for credentials after a challenge.
fn create_error_response(error: ApiError) -> Response {
    let status =
        StatusCode::from_u16(error.code.get_http_status()).expect("the table has valid statuses");
    if status.is_server_error() {
        tracing::warn!(%error, "a git request failed");
    }
    let challenge = (status == StatusCode::UNAUTHORIZED)
        .then_some([(header::WWW_AUTHENTICATE, BASIC_CHALLENGE)]);
    (status, challenge, format!("{}\n", error.message)).into_response()
}
