//! Cursors: opaque, URL-safe text that holds the whole state of a listing, so that a node keeps none.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use weir_format::Id;

use crate::{ApiError, ApiResult, ErrorCode};

pub(super) fn encode_cursor(state: &[u8]) -> String {
    URL_SAFE_NO_PAD.encode(state)
}

pub(super) fn decode_cursor(cursor: &str) -> ApiResult<Vec<u8>> {
    URL_SAFE_NO_PAD
        .decode(cursor)
        .map_err(|_| create_malformed_cursor_error(cursor))
}

pub(super) fn decode_id_cursor(cursor: &str) -> ApiResult<Id> {
    decode_cursor(cursor)?
        .try_into()
        .map(Id)
        .map_err(|_| create_malformed_cursor_error(cursor))
}

pub(super) fn create_malformed_cursor_error(cursor: &str) -> ApiError {
    ApiError::new(
        ErrorCode::InvalidCursor,
        format!("\"{cursor:.80}\" is not a cursor of this list"),
    )
    .with_hint("pass the previous page's next_cursor unchanged, with the same parameters")
}
