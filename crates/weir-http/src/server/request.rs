//! The parts of a request: parameters, the id in the path, and the body.

use axum::extract::{FromRequestParts, Request};
use axum::http::header;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use weir_format::limits::MAX_PAGE_SIZE;
use weir_format::{Id, normalize_encoding};
use weir_lib::{ApiError, ApiResult, ErrorCode};

use super::response::HttpError;

/// The query string. `T` refuses unknown names, so that a misspelt `dry_run` stores nothing.
pub(super) struct Parameters<T>(pub T);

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
pub(super) fn deserialize_flag<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<bool, D::Error> {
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

/// Deserializes the `limit` of a page.
pub(super) fn deserialize_limit<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<usize>, D::Error> {
    match usize::deserialize(deserializer)? {
        limit @ 1..=MAX_PAGE_SIZE => Ok(Some(limit)),
        limit => Err(serde::de::Error::custom(format!(
            "expected 1 to {MAX_PAGE_SIZE}, and found {limit}"
        ))),
    }
}

/// The parameters of a route that takes none.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoParameters {}

/// The `{id}` of `/v1/COLLECTION/{id}`. axum's own extractor would refuse a file path that is not UTF-8.
pub(super) struct PathId(pub Id);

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
pub(super) async fn require_plain_body(request: Request) -> Result<Request, HttpError> {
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
pub(super) fn create_input_error(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::InvalidInput, message)
}

/// Parses a JSON body. The error names the field.
pub(super) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    let body = &*normalize_encoding(body);
    // serde would take the elements for the fields, in the order of their declaration.
    if body.trim_ascii_start().starts_with(b"[") {
        return Err(create_input_error(
            "invalid JSON body: expected an object, found an array",
        ));
    }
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
