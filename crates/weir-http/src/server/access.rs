//! The checks that precede a handler: the token, its access, and the hub's readiness.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{self, Poll, ready};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures_util::{StreamExt, stream};
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_protocol::Action;
use weir_sync::{SyncError, Token, log_refusal};

use super::connection::CONNECTION;
use super::context::ServerContext;
use super::response::{HttpError, HttpResult};

/// Makes a browser or git ask for a password.
pub(crate) const BASIC_CHALLENGE: &str = "Basic realm=\"weir: the password is a token\"";

/// How soon a request that waits ends after its token is revoked or expires.
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The same for an idle stream, of which a hub may have thousands.
const STREAM_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The authenticated client of a request.
#[derive(Clone)]
pub(super) struct Caller {
    pub token: Arc<Token>,
    pub secret: String,
}

impl Caller {
    /// Fails if the token is read-only.
    pub(super) fn check_write_access(&self) -> ApiResult<()> {
        self.check_permission(self.token.authorize(Action::Write))
    }

    /// Logs and converts the refusal in `result`, which is the token's answer to an action.
    pub(super) fn check_permission(&self, result: Result<(), SyncError>) -> ApiResult<()> {
        result.map_err(|error| {
            log_refusal(Some(&self.token.name), &error);
            let error = ApiError::from(error);
            ApiError {
                hint: None,
                ..error
            }
        })
    }
}

/// Requires a bearer token, with write access unless the method only reads. Adds the [`Caller`] to the request.
pub(super) async fn require_token(
    State(context): State<ServerContext>,
    mut request: Request,
    next: Next,
) -> HttpResult {
    let caller = authenticate_caller(&context, &mut request)?;
    if !request.method().is_safe() {
        // A hub that is catching up may lack a revocation, so it gives no final answer about a token.
        context.check_caught_up()?;
        caller.check_write_access()?;
    }
    run_while_authenticated(context, caller.secret, next.run(request)).await
}

/// As [`require_token`], for a route whose handler decides what the token allows.
pub(super) async fn require_any_token(
    State(context): State<ServerContext>,
    mut request: Request,
    next: Next,
) -> HttpResult {
    let caller = authenticate_caller(&context, &mut request)?;
    context.check_caught_up()?;
    run_while_authenticated(context, caller.secret, next.run(request)).await
}

/// Checks the token `secret` before each step of `handler` and each piece of a streamed response. A request can stay
/// open without limit, and must neither write nor read once its token is revoked or has expired.
async fn run_while_authenticated(
    context: ServerContext,
    secret: String,
    handler: impl Future<Output = Response>,
) -> HttpResult {
    let mut handler = pin!(handler);
    let mut timer = create_timer(TOKEN_CHECK_INTERVAL);
    let response = poll_fn(|task| {
        context.authenticate_token(&secret)?;
        let result = handler.as_mut().poll(task).map(ApiResult::Ok);
        while result.is_pending() && timer.poll_tick(task).is_ready() {}
        result
    })
    .await?;
    let token = ResponseToken {
        context: context.clone(),
        secret: secret.clone(),
        timer: None,
    };
    CONNECTION.with(|state| state.lock().token = Some(token));
    Ok(response.map(|body| {
        if body.size_hint().exact().is_some() {
            return body;
        }
        let mut timer = create_timer(STREAM_CHECK_INTERVAL);
        let mut pieces = body.into_data_stream();
        Body::from_stream(stream::poll_fn(move |task| {
            context
                .authenticate_token(&secret)
                .map_err(axum::Error::new)?;
            let result = pieces.poll_next_unpin(task);
            while result.is_pending() && timer.poll_tick(task).is_ready() {}
            result
        }))
    }))
}

/// The token for which a response is sent. Nothing polls the body while its client does not read.
pub(super) struct ResponseToken {
    context: ServerContext,
    secret: String,
    timer: Option<tokio::time::Interval>,
}

impl ResponseToken {
    /// Is ready once the token is revoked or has expired.
    pub(super) fn poll_invalidation(&mut self, task: &mut task::Context<'_>) -> Poll<ApiError> {
        let timer = self
            .timer
            .get_or_insert_with(|| create_timer(STREAM_CHECK_INTERVAL));
        loop {
            ready!(timer.poll_tick(task));
            timer.reset();
            if let Err(error) = self.context.authenticate_token(&self.secret)
                && error.code == ErrorCode::Unauthenticated
            {
                return Poll::Ready(error);
            }
        }
    }
}

fn create_timer(period: Duration) -> tokio::time::Interval {
    tokio::time::interval_at(tokio::time::Instant::now() + period, period)
}

fn authenticate_caller(context: &ServerContext, request: &mut Request) -> ApiResult<Caller> {
    let secret = get_credentials(request.headers(), "Bearer")
        .ok_or_else(create_missing_token_error)?
        .to_owned();
    let token = context.authenticate_token(&secret)?.into();
    let caller = Caller { token, secret };
    request.extensions_mut().insert(caller.clone());
    Ok(caller)
}

/// Requires a token as a bearer token or as the password of Basic authentication, which makes a browser prompt.
///
/// Only the HTML pages accept Basic credentials. A browser attaches them to cross-site requests too, so they must
/// never authorize a write or serve a user's file as it is.
pub(super) async fn require_browser_token(
    State(context): State<ServerContext>,
    request: Request,
    next: Next,
) -> Response {
    let result = match find_token(request.headers()) {
        Some(secret) => run_while_authenticated(context, secret, next.run(request)).await,
        None => Err(HttpError(create_missing_token_error())),
    };
    result.unwrap_or_else(|error| {
        ([(header::WWW_AUTHENTICATE, BASIC_CHALLENGE)], error).into_response()
    })
}

/// Refuses the request while the hub must not answer queries (I9).
pub(super) async fn require_caught_up(
    State(context): State<ServerContext>,
    request: Request,
    next: Next,
) -> HttpResult {
    context.check_caught_up()?;
    Ok(next.run(request).await)
}

/// As [`require_caught_up`], for reads by id. A hub cannot catch up while its disk is full, but what it holds under an
/// id is right whatever it lacks. So it then answers those reads that succeed.
pub(super) async fn require_caught_up_or_found(
    State(context): State<ServerContext>,
    request: Request,
    next: Next,
) -> HttpResult {
    let Err(error) = context.check_caught_up() else {
        return Ok(next.run(request).await);
    };
    if error.code == ErrorCode::Recovering && context.hub().store().get_status().is_disk_full {
        let response = next.run(request).await;
        if response.status().is_success() {
            return Ok(response);
        }
    }
    Err(error.into())
}

/// Returns the bearer token, or else the password of Basic authentication.
pub(crate) fn find_token(headers: &HeaderMap) -> Option<String> {
    get_credentials(headers, "Bearer")
        .map(str::to_owned)
        .or_else(|| get_basic_password(headers))
}

pub(super) fn get_credentials<'a>(
    headers: &'a HeaderMap,
    expected_scheme: &str,
) -> Option<&'a str> {
    let (scheme, credentials) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    scheme
        .eq_ignore_ascii_case(expected_scheme)
        .then(|| credentials.trim())
}

fn get_basic_password(headers: &HeaderMap) -> Option<String> {
    let credentials =
        String::from_utf8(STANDARD.decode(get_credentials(headers, "Basic")?).ok()?).ok()?;
    Some(credentials.split_once(':')?.1.to_owned())
}

fn create_missing_token_error() -> ApiError {
    ApiError::new(
        ErrorCode::Unauthenticated,
        "the request has no bearer token",
    )
    .with_hint("send `Authorization: Bearer TOKEN`, with the `token` of client.toml")
}
