//! The requests of git's smart HTTP protocol.

use std::process::Stdio;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header, request};
use axum::response::{IntoResponse, Response};
use tokio::sync::{Semaphore, SemaphorePermit};
use weir_git::{FetchRequest, Service};
use weir_lib::{ApiError, ApiResult, ErrorCode};

use super::advertisement::advertise_to_push;
use super::bodies::{decompress_request, read_body, spool_body, stream_output};
use super::push::receive_push;
use super::{GitServer, lfs};
use crate::server::{BASIC_CHALLENGE, find_token};

/// Bound the git processes, threads and spool files. Further requests wait.
static FETCH_PERMITS: Semaphore = Semaphore::const_new(64);
pub(super) static PUSH_PERMITS: Semaphore = Semaphore::const_new(32);

pub(super) fn create_router(server: Arc<GitServer>) -> Router {
    let handler = async |State(server): State<Arc<GitServer>>, request: Request| {
        let is_lfs_request = request.uri().path().contains(lfs::OBJECTS_PATH);
        answer_request(&server, request)
            .await
            .unwrap_or_else(|error| create_error_response(error, is_lfs_request))
    };
    Router::new().fallback(handler).with_state(server)
}

async fn answer_request(server: &Arc<GitServer>, request: Request) -> ApiResult<Response> {
    let (parts, body) = request.into_parts();
    let token = find_token(&parts.headers).ok_or_else(|| {
        ApiError::new(
            ErrorCode::Unauthenticated,
            "give a weir token as the password",
        )
    })?;
    if let Some((_, name)) = parts.uri.path().split_once(lfs::OBJECTS_PATH) {
        check_token(server, token.clone(), parts.method == Method::PUT).await?;
        return lfs::answer_request(server, token, name, &parts, body).await;
    }
    let service = find_service(&parts)?;
    check_token(server, token.clone(), service == Service::ReceivePack).await?;

    let (suffix, body) = if parts.method == Method::GET {
        let advertise = move |server: &GitServer| {
            let bridge = match service {
                Service::UploadPackVersion2 if !server.mirror.is_empty() => {
                    server.leaf.get_bridge()
                }
                _ => server.pull_leaf()?,
            };
            if service != Service::ReceivePack {
                return Ok(server.mirror.advertise(&bridge, service, &[])?.body);
            }
            advertise_to_push(server, &server.open_session(token)?, &bridge)
        };
        (
            "advertisement",
            server.run_blocking(advertise).await?.into(),
        )
    } else if service == Service::ReceivePack {
        ("result", answer_push(server, token, body).await?)
    } else {
        (
            "result",
            answer_fetch(server, token, service, &parts, body).await?,
        )
    };
    let content_type = format!("application/x-git-{}-{suffix}", service.get_name());
    let headers = [
        (header::CONTENT_TYPE, content_type.as_str()),
        (header::CACHE_CONTROL, "no-store"),
    ];
    Ok((headers, body).into_response())
}

async fn check_token(
    server: &Arc<GitServer>,
    token: String,
    needs_write_access: bool,
) -> ApiResult<()> {
    let check = move |server: &GitServer| match server.open_session(token)? {
        session if needs_write_access => session.check_write_access(),
        _ => Ok(()),
    };
    server.run_blocking(check).await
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
    let file = spool_body(server, body).await?;
    let receive = move |server: &GitServer| {
        let _permit = permit;
        receive_push(server, &server.open_session(token)?, file)
    };
    Ok(server.run_blocking(receive).await?.into())
}

async fn answer_fetch(
    server: &Arc<GitServer>,
    token: String,
    service: Service,
    parts: &request::Parts,
    body: Body,
) -> ApiResult<Body> {
    let permit = acquire_permit(&FETCH_PERMITS).await;
    let mut content = read_body(body).await?;
    // The token may have been revoked while the body arrived.
    check_token(server, token, false).await?;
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
                .list_refs(&server.pull_leaf()?, &prefixes, &content)?)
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
    Ok(stream_output(output, (child, permit)))
}

pub(super) async fn acquire_permit(permits: &'static Semaphore) -> SemaphorePermit<'static> {
    permits
        .acquire()
        .await
        .expect("the semaphore is never closed")
}

/// git prints a body of plain text, and asks for credentials after a challenge.
fn create_error_response(error: ApiError, is_lfs_request: bool) -> Response {
    let status =
        StatusCode::from_u16(error.code.get_http_status()).expect("the table has valid statuses");
    if status.is_server_error() {
        tracing::warn!(%error, "a git request failed");
    }
    let challenge = (status == StatusCode::UNAUTHORIZED)
        .then_some([(header::WWW_AUTHENTICATE, BASIC_CHALLENGE)]);
    if is_lfs_request {
        // git-lfs prints a message only from this form.
        let document = serde_json::json!({"message": error.message}).to_string();
        return (
            status,
            challenge,
            [(header::CONTENT_TYPE, lfs::CONTENT_TYPE)],
            document,
        )
            .into_response();
    }
    (status, challenge, format!("{}\n", error.message)).into_response()
}
