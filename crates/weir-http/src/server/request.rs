//! The parts of a request: parameters, the id in the path, and the body.

use std::error::Error;
use std::io;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Request};
use axum::http::header;
use axum::http::request::Parts;
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use tokio::sync::OwnedSemaphorePermit;
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::{FormatError, Id, normalize_encoding};

use super::context::Context;
use super::response::HttpError;

/// The longest pause within a request body.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The query string. `T` refuses unknown names, so that a misspelt `dry_run` stores nothing.
pub struct Parameters<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let pairs = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
        serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs))
            .map(Self)
            .map_err(|error| create_input_error(format!("invalid query string: {error}")).into())
    }
}

/// Deserializes a boolean parameter as HTTP libraries write it: `true`, `True` or `1`.
pub fn deserialize_flag<'de, D: Deserializer<'de>>(deserializer: D) -> Result<bool, D::Error> {
    match String::deserialize(deserializer)?
        .to_ascii_lowercase()
        .as_str()
    {
        "true" | "1" => Ok(true),
        "false" | "0" => Ok(false),
        text => Err(serde::de::Error::custom(format!(
            "expected true or false, and found {text:?}"
        ))),
    }
}

/// The parameters of a route that takes none.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoParameters {}

/// The `{id}` of `/v1/COLLECTION/{id}`. axum's own extractor would refuse a file path that is not UTF-8.
pub struct PathId(pub Id);

impl<S: Sync> FromRequestParts<S> for PathId {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let id = parts
            .uri
            .path()
            .split('/')
            .nth(3)
            .unwrap_or_default()
            .parse();
        let hint = "GET /v1/revision?name=NAME returns the id of a branch or of an id prefix";
        Ok(Self(
            id.map_err(|error| ApiError::from(error).with_hint(hint))?,
        ))
    }
}

/// Refuses a compressed or multipart body, which would be stored with its wrapping as if that were the file.
pub async fn require_plain_body(request: Request) -> Result<Request, HttpError> {
    let get_header = |name| {
        request
            .headers()
            .get(name)
            .map_or(&b""[..], |value| value.as_bytes())
            .to_ascii_lowercase()
    };
    let message = if !matches!(&get_header(header::CONTENT_ENCODING)[..], b"" | b"identity") {
        "a request body with a Content-Encoding is not supported"
    } else if get_header(header::CONTENT_TYPE).starts_with(b"multipart/form-data") {
        "a multipart/form-data body is not supported"
    } else {
        return Ok(request);
    };
    Err(create_input_error(message)
        .with_hint("send the bytes as they are, as `curl --data-binary @FILE` does")
        .into())
}

/// Returns an [`ErrorCode::InvalidInput`].
pub fn create_input_error(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::InvalidInput, message)
}

/// Parses a JSON body. The error names the field.
pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    let body = &*normalize_encoding(body);
    serde_json::from_slice(body).map_err(|error| {
        // Tracking the field costs time, so only a body that has failed is parsed that way.
        let tracked = serde_path_to_error::deserialize::<_, T>(
            &mut serde_json::Deserializer::from_slice(body),
        );
        let reason = tracked
            .err()
            .map_or_else(|| error.to_string(), |error| error.to_string());
        create_input_error(format!("invalid JSON body: {reason:.500}"))
    })
}

/// Returns the next piece of `body`, or `None` at its end. A truncated body is an error.
pub async fn read_body_piece(body: &mut Body) -> ApiResult<Option<Bytes>> {
    let frame = tokio::time::timeout(BODY_IDLE_TIMEOUT, body.frame())
        .await
        .map_err(|_| {
            ApiError::new(
                ErrorCode::Timeout,
                format!("the request body stalled for {BODY_IDLE_TIMEOUT:?}"),
            )
        })?;
    Ok(frame
        .transpose()
        .map_err(convert_body_error)?
        .map(|frame| frame.into_data().unwrap_or_default()))
}

/// Malformed chunk framing is the client's error. A connection that ends within the body is retryable.
fn convert_body_error(error: axum::Error) -> ApiError {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    match causes
        .find_map(|cause| cause.downcast_ref::<io::Error>())
        .map(io::Error::kind)
    {
        Some(io::ErrorKind::InvalidInput | io::ErrorKind::InvalidData) => {
            create_input_error(format!("invalid request body: {error}"))
        }
        _ => ApiError::new(
            ErrorCode::Unavailable,
            format!("the request body was cut off: {error}"),
        )
        .with_hint("send the same request again, here or at another hub"),
    }
}

/// Reads a body of at most `limit` bytes. Hold the permit until the bytes and what is made of them are dropped.
pub async fn read_body(
    context: &Context,
    mut body: Body,
    limit: usize,
) -> ApiResult<(Bytes, OwnedSemaphorePermit)> {
    let check_size = |size| FormatError::check_limit("request body size", size, limit);
    let declared_size = body.size_hint().exact().map(check_size).transpose()?;
    let permit = context
        .reserve_body_bytes(declared_size.unwrap_or(limit))
        .await?;
    let mut content = Vec::with_capacity(declared_size.unwrap_or(0));
    while let Some(piece) = read_body_piece(&mut body).await? {
        check_size((content.len() + piece.len()) as u64)?;
        content.extend_from_slice(&piece);
    }
    Ok((content.into(), permit))
}
