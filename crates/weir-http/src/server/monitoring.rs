//! The routes that answer while the hub is recovering.

use axum::Extension;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use serde_json::json;
use weir_lib::{ApiError, ErrorCode};
use weir_sync::NodeState;

use super::access::{Caller, get_credentials};
use super::context::ServerContext;
use super::request::{NoParameters, Parameters};
use super::response::{HttpResult, create_json_response, create_response};

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// `GET /v1/status`
pub(super) async fn get_status(
    State(context): State<ServerContext>,
    _: Parameters<NoParameters>,
) -> HttpResult {
    Ok(create_json_response(&context.get_status().await?))
}

/// `GET /v1/membership`: the hubs and the hashes of the tokens, for the administration commands.
pub(super) async fn get_membership(
    State(context): State<ServerContext>,
    Extension(caller): Extension<Caller>,
    _: Parameters<NoParameters>,
) -> HttpResult {
    caller.check_write_access()?;
    Ok(create_json_response(
        &*context.hub().shared().get_membership(),
    ))
}

/// `GET /metrics`
pub(super) async fn get_metrics(State(context): State<ServerContext>) -> HttpResult {
    let metrics = context.hub().render_metrics().await?;
    Ok(create_response(METRICS_CONTENT_TYPE, metrics))
}

/// Answers `GET /metrics` while the state machine is blocked, when the token check would refuse it and
/// [`get_metrics`] would wait.
pub(super) async fn report_stall(
    State(context): State<ServerContext>,
    request: Request,
    next: Next,
) -> Response {
    let secret =
        get_credentials(request.headers(), "Bearer").filter(|_| request.method().is_safe());
    match secret.and_then(|secret| context.hub().render_stall_metrics(secret)) {
        Some(metrics) => create_response(METRICS_CONTENT_TYPE, metrics),
        None => next.run(request).await,
    }
}

/// `GET /healthz`: 200 only while the hub acknowledges pushes. It needs no token, so it tells only the state.
pub(super) async fn get_health(State(context): State<ServerContext>) -> HttpResult {
    let state = context.hub().shared().get_state();
    if context.hub().check_stall().is_err() {
        return Err(
            ApiError::new(ErrorCode::Unavailable, "the hub is waiting for its disk")
                .with_detail("state", state)
                .into(),
        );
    }
    let code = match state {
        NodeState::Serving => return Ok(create_json_response(&json!({"state": state}))),
        NodeState::Recovering => ErrorCode::Recovering,
        _ => ErrorCode::Unavailable,
    };
    Err(ApiError::new(code, "the hub is not serving")
        .with_detail("state", state)
        .into())
}
