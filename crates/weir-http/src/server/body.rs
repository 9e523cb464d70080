//! Reads request bodies within the hub's memory. A body is charged for what has arrived, never for what it announces,
//! so a client that stalls blocks no other.

use std::error::Error;
use std::io;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout};
use weir_format::limits::{MAX_BUFFERED_BODY_BYTES, MAX_JSON_BODY_BYTES, MAX_JSON_CONTAINER_COUNT};
use weir_format::{FormatError, normalize_encoding};
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::frame_memory::{FrameReservation, STEP_TIMEOUT};

use super::context::ServerContext;
use super::request::create_input_error;

/// The longest pause within a request body.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a body waits for more memory.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(20);
/// About the memory of one JSON object or array, with its record and its part of the response.
const JSON_CONTAINER_BYTES: usize = 512;
/// A shorter JSON body is scanned in less time than it takes to reach another thread.
const MAX_INLINE_SCAN_BYTES: usize = 64 << 10;

/// A request's body, and its share of the memory. Keep it until all that is made of the bytes is dropped.
pub(super) struct RequestBody {
    context: ServerContext,
    body: Body,
    reservation: FrameReservation,
    /// Whether the last piece was charged. A streamed upload is charged only until it reuses its buffers.
    is_growing: bool,
    received_bytes: usize,
}

impl FromRequest<ServerContext> for RequestBody {
    type Rejection = std::convert::Infallible;

    async fn from_request(
        request: Request,
        context: &ServerContext,
    ) -> Result<Self, Self::Rejection> {
        Ok(Self {
            context: context.clone(),
            body: request.into_body(),
            reservation: FrameReservation::default(),
            is_growing: true,
            received_bytes: 0,
        })
    }
}

impl RequestBody {
    /// Returns the next piece, or `None` at the end, for a caller that holds at most `max_held_bytes` of the body at a
    /// time. A truncated body is an error.
    pub(super) async fn read_piece(&mut self, max_held_bytes: usize) -> ApiResult<Option<Bytes>> {
        let start_time = Instant::now();
        let frame = loop {
            let result = timeout(STEP_TIMEOUT, self.body.frame()).await;
            if (result.is_err() || self.is_growing)
                && self.context.body_memory().should_evict(&self.reservation)
            {
                return Err(ApiError::new(
                    ErrorCode::Timeout,
                    "the request body stalled while other uploads needed its memory",
                ));
            }
            match result {
                Ok(frame) => break frame.transpose().map_err(convert_body_error)?,
                Err(_) if start_time.elapsed() < BODY_IDLE_TIMEOUT => {}
                Err(_) => {
                    return Err(ApiError::new(
                        ErrorCode::Timeout,
                        format!("the request body stalled for {BODY_IDLE_TIMEOUT:?}"),
                    ));
                }
            }
        };
        let Some(frame) = frame else { return Ok(None) };
        let piece = frame.into_data().unwrap_or_default();
        self.received_bytes += piece.len();
        self.is_growing = self.received_bytes <= max_held_bytes;
        self.reserve_memory(self.received_bytes.min(max_held_bytes))
            .await?;
        Ok(Some(piece))
    }

    /// Reads a body of at most `limit` bytes.
    pub(super) async fn read_all(&mut self, limit: usize) -> ApiResult<Bytes> {
        let check_size = |size| FormatError::check_limit("request body size", size, limit);
        check_size(self.body.size_hint().lower())?;
        let mut content = Vec::new();
        while let Some(piece) = self.read_piece(limit).await? {
            check_size((content.len() + piece.len()) as u64)?;
            content.extend_from_slice(&piece);
        }
        Ok(content.into())
    }

    /// Reads a JSON body, and reserves the memory that it takes once it is parsed.
    pub(super) async fn read_json(&mut self) -> ApiResult<Bytes> {
        let content = self.read_all(MAX_JSON_BODY_BYTES).await?;
        let count = if content.len() <= MAX_INLINE_SCAN_BYTES {
            count_json_containers(&content)
        } else {
            let content = content.clone();
            self.context
                .run_blocking(move |_| Ok(count_json_containers(&content)))
                .await?
        };
        let count = FormatError::check_limit(
            "number of JSON objects and arrays",
            count,
            MAX_JSON_CONTAINER_COUNT,
        )?;
        self.reserve_memory(content.len() + count * JSON_CONTAINER_BYTES)
            .await?;
        Ok(content)
    }

    async fn reserve_memory(&mut self, total_bytes: usize) -> ApiResult<()> {
        let growth = self
            .context
            .body_memory()
            .grow(&mut self.reservation, total_bytes);
        timeout(MEMORY_TIMEOUT, growth).await.map_err(|_| {
            let message =
                format!("other uploads hold this hub's {MAX_BUFFERED_BODY_BYTES} bytes of buffers");
            ApiError::new(ErrorCode::Unavailable, message)
                .with_hint("retry, here or at another hub")
        })
    }
}

/// Counts the objects and arrays of a JSON text, without allocating for any.
fn count_json_containers(body: &[u8]) -> u64 {
    let text = normalize_encoding(body);
    let mut count = 0;
    let mut offset = 0;
    let mut is_in_string = false;
    while offset < text.len() {
        if is_in_string {
            let Some(distance) = memchr::memchr2(b'"', b'\\', &text[offset..]) else {
                break;
            };
            offset += distance;
        }
        match text[offset] {
            b'"' => is_in_string = !is_in_string,
            b'\\' => offset += 1,
            b'{' | b'[' => count += 1,
            _ => {}
        }
        offset += 1;
    }
    count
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn brackets_in_strings_are_not_containers() {
        assert_eq!(
            count_json_containers(br#"{"a\"{[": [{}, "\\", {"b": "}{"}]}"#),
            4
        );
        assert_eq!(count_json_containers(b"\xff\xfe[\0\"\0\"{\"\0,\0{\0"), 2);
    }
}
