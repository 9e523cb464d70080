//! Response bodies: JSON documents, errors and streams.

use axum::body::Body;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use serde_json::json;
use weir_lib::{ApiError, ApiResult, ErrorCode};

use super::context::ServerContext;

/// The result of a request handler.
pub(super) type HttpResult<T = Response> = Result<T, HttpError>;

/// An [`ApiError`] as a response.
pub(super) struct HttpError(pub ApiError);

impl<E: Into<ApiError>> From<E> for HttpError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let Self(mut error) = self;
        let status = StatusCode::from_u16(error.code.get_http_status())
            .expect("the table has valid statuses");
        if status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::warn!(
                code = error.code.as_str(),
                "an HTTP request failed: {error}"
            );
        }
        // A deferred manifest is described as `POST /v1/manifests` describes it, beside the error.
        let mut response = create_json_response(&match error.details.remove("missing") {
            Some(missing) => {
                json!({"id": error.details.get("id"), "state": "deferred", "missing": missing, "error": error})
            }
            None if error.code == ErrorCode::MergeConflict => {
                json!({"id": null, "conflicts": error.details.get("conflicts"), "error": error})
            }
            None => json!({"error": error}),
        });
        *response.status_mut() = status;
        if error.retryable {
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if error.code == ErrorCode::Unauthenticated {
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

/// Returns a 200 response with `body`.
pub(super) fn create_response(content_type: &'static str, body: impl Into<Body>) -> Response {
    ([(header::CONTENT_TYPE, content_type)], body.into()).into_response()
}

/// Returns a 200 response with `document` and a final newline.
pub(super) fn create_json_response(document: &impl Serialize) -> Response {
    let mut body = serde_json::to_vec(document).expect("records serialize to JSON");
    body.push(b'\n');
    create_response("application/json", body)
}

/// Streams the output of a blocking iterator, which advances only when the client has read the previous piece, so
/// a slow client holds no thread.
///
/// An error in the first two pieces is an error response. A later one aborts the connection before the final chunk,
/// so that a client cannot take a partial body for a whole one.
pub(super) async fn create_stream_response<I>(
    context: ServerContext,
    content_type: &'static str,
    pieces: I,
) -> HttpResult
where
    I: Iterator<Item = ApiResult<Bytes>> + Send + 'static,
{
    let read_first_pieces = |mut pieces: I| {
        Ok((
            pieces.by_ref().take(2).collect::<ApiResult<Vec<_>>>()?,
            pieces,
        ))
    };
    let (mut first_pieces, pieces) = context
        .run_blocking(move |_| read_first_pieces(pieces))
        .await?;
    if first_pieces.len() < 2 {
        return Ok(create_response(
            content_type,
            first_pieces.pop().unwrap_or_default(),
        ));
    }
    let later_pieces = stream::try_unfold((context, pieces), |(context, mut pieces)| async move {
        let (piece, pieces) = context
            .run_blocking(move |_| Ok((pieces.next().transpose()?, pieces)))
            .await?;
        ApiResult::Ok(piece.map(|piece| (piece, (context, pieces))))
    });
    let body = Body::from_stream(stream::iter(first_pieces).map(Ok).chain(later_pieces));
    Ok(create_response(content_type, body))
}
