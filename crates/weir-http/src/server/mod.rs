//! The routes, and the life of a connection.

mod access;
mod archive;
mod arrival;
mod body;
mod branch_events;
mod check_events;
mod connection;
mod content;
mod context;
mod events;
mod fairness;
mod landings;
mod ledgers;
mod monitoring;
mod reads;
mod request;
mod response;
mod review;
mod status_page;
mod writes;

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::{HeaderValue, Method, Uri, header};
use axum::middleware::{from_fn_with_state, map_request, map_response};
use axum::response::Response;
use axum::routing::{get, post, put};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use weir_lib::{ApiError, ErrorCode};
use weir_node::tls::ServerStream;
use weir_node::{HttpHandler, HubHandle};

pub(crate) use self::access::{BASIC_CHALLENGE, find_token};
use self::arrival::{ArrivalTracker, PauseDetector};
use self::connection::{CONNECTION, ConnectionState, TrackedStream};
use self::context::ServerContext;
pub(crate) use self::context::convert_join_error;
use self::request::{NoParameters, Parameters};
use self::response::{HttpError, create_response};

/// The OpenAPI 3.1 description of the API, as YAML.
pub const OPENAPI_DOCUMENT: &str = include_str!("../../openapi.yaml");

/// How long a connection may take to send the headers of its next request.
const HEADER_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a closing connection discards input. Closing with unread input resets the connection, and a client that
/// is still uploading would lose the error response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
/// No response may run a script, load a resource or be framed, whatever a user's text or file holds.
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

/// Returns the function that serves a hub's HTTPS connections. Call it on the runtime that serves them.
pub fn create_handler() -> HttpHandler {
    let current: Mutex<Option<(HubHandle, Router)>> = Mutex::new(None);
    let pauses = PauseDetector::start();
    Arc::new(move |hub, stream, accept_time| {
        let mut current = current.lock();
        // Connections share caches and limits, until the hub reopens its store after a failed write.
        current.take_if(|(cached_hub, _)| !std::ptr::eq(cached_hub.store(), hub.store()));
        let (_, router) =
            current.get_or_insert_with(|| (hub.clone(), create_router(ServerContext::new(hub))));
        Box::pin(serve_connection(
            router.clone(),
            stream,
            pauses.clone(),
            accept_time,
        ))
    })
}

fn create_router(context: ServerContext) -> Router {
    let admission = from_fn_with_state(context.clone(), fairness::admit_request);
    let immutable_routes = Router::new()
        .route("/v1/blobs/{id}", get(reads::get_blob))
        .route("/v1/manifests/{id}", get(reads::get_manifest))
        .route("/v1/manifests/{id}/files", get(reads::list_files))
        .route("/v1/manifests/{id}/files/{*path}", get(reads::get_file))
        .route("/v1/manifests/{id}/archive", get(reads::get_archive))
        .route_layer(from_fn_with_state(
            context.clone(),
            access::require_caught_up_or_found,
        ));
    let repository_routes = Router::new()
        .route("/v1/blobs", post(writes::post_blob))
        .route("/v1/blobs/{id}", put(writes::put_blob))
        .route("/v1/manifests", post(writes::post_manifest))
        .route("/v1/push", post(writes::post_push))
        .route(
            "/v1/landings",
            post(landings::post_landing).layer(map_request(arrival::add_arrival_time)),
        )
        .route("/v1/branches", get(landings::list_branches))
        .route("/v1/tags", get(ledgers::list_tags).post(ledgers::post_tag))
        .route("/v1/revision", get(reads::resolve_revision))
        .route("/v1/diff", get(review::get_diff))
        .route("/v1/merge-base", get(review::get_merge_base))
        .route("/v1/landing-status", get(review::get_landing_status))
        .route("/v1/import-matches", post(review::match_import))
        .route("/v1/blame", get(review::get_blame))
        .route("/v1/timeline", get(reads::list_timeline))
        .route("/v1/leaves", get(reads::list_heads))
        .route("/v1/deferred", get(reads::list_deferred))
        .route("/v1/events", get(events::stream_events))
        .route_layer(map_request(request::require_plain_body))
        .route_layer(from_fn_with_state(
            context.clone(),
            access::require_caught_up,
        ));
    let token_routes = repository_routes
        .merge(immutable_routes)
        .route_layer(admission.clone())
        .route("/v1/status", get(monitoring::get_status))
        .route("/v1/membership", get(monitoring::get_membership))
        .route(
            "/v1/openapi.yaml",
            get(async |_: Parameters<NoParameters>| {
                create_response("application/yaml", OPENAPI_DOCUMENT)
            }),
        )
        .route_layer(from_fn_with_state(context.clone(), access::require_token));
    let metrics_routes = Router::new()
        .route("/metrics", get(monitoring::get_metrics))
        .route_layer(from_fn_with_state(context.clone(), access::require_token))
        .route_layer(from_fn_with_state(
            context.clone(),
            monitoring::report_stall,
        ));
    let check_routes = Router::new()
        .route("/v1/manifests/{id}/checks", get(ledgers::list_checks))
        .route("/v1/manifests/{id}/checks/{name}", put(ledgers::put_check))
        .route("/v1/pauses", post(ledgers::post_pause))
        .route_layer(admission)
        .route_layer(map_request(arrival::add_arrival_time))
        .route_layer(from_fn_with_state(
            context.clone(),
            access::require_any_token,
        ));
    let browser_routes = Router::new()
        .route("/commits/{id}", get(status_page::commit::get_commit_page))
        .route("/tasks", get(status_page::tasks::get_task_list))
        .route("/tasks/{id}", get(status_page::tasks::get_task_page))
        .route_layer(from_fn_with_state(
            context.clone(),
            access::require_caught_up,
        ))
        .route("/", get(status_page::get_status_page))
        .route_layer(from_fn_with_state(
            context.clone(),
            access::require_browser_token,
        ));
    token_routes
        .merge(metrics_routes)
        .merge(check_routes)
        .merge(browser_routes)
        .route("/healthz", get(monitoring::get_health))
        .fallback(async |method, uri| create_route_error(ErrorCode::NotFound, &method, &uri))
        .method_not_allowed_fallback(async |method, uri| {
            create_route_error(ErrorCode::MethodNotAllowed, &method, &uri)
        })
        .layer(map_response(add_security_headers))
        .with_state(context)
}

fn create_route_error(code: ErrorCode, method: &Method, uri: &Uri) -> HttpError {
    ApiError::new(
        code,
        format!("there is no route {method} {:.200}", uri.path()),
    )
    .with_hint("GET /v1/openapi.yaml lists the routes")
    .into()
}

async fn add_security_headers(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.insert(
        header::CONTENT_SECURITY_POLICY,
        HeaderValue::from_static(CONTENT_SECURITY_POLICY),
    );
    headers.insert(
        header::X_CONTENT_TYPE_OPTIONS,
        HeaderValue::from_static("nosniff"),
    );
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

pub(crate) async fn serve_connection(
    router: Router,
    mut stream: ServerStream,
    pauses: Arc<PauseDetector>,
    accept_time: Instant,
) {
    let socket = stream.get_ref().0.as_raw_fd();
    let address = stream.get_ref().0.peer_addr();
    let address = address.map(|address| address.ip().to_canonical().to_string());
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .serve_connection(
            TokioIo::new(TrackedStream(&mut stream)),
            TowerToHyperService::new(router),
        );
    let state = ConnectionState {
        arrivals: ArrivalTracker::new(socket, pauses, accept_time),
        token: None,
    };
    let connection = CONNECTION.scope(Mutex::new(state), connection);
    if let Err(error) = fairness::serve_peer(address.unwrap_or_default(), connection).await {
        // No TLS close_notify is sent, so even an HTTP/1.0 client can tell an aborted body from a whole one.
        tracing::debug!(%error, "an HTTP connection failed");
        return;
    }
    let discard_input = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    let _ = tokio::time::timeout(LINGER_TIMEOUT, discard_input).await;
}
