//! A byte stream as a field of a JSON document, for `cat`, `diff` and `git export`.

use std::io::{self, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use weir_format::limits::MAX_JSON_CONTENT_BYTES;

use crate::{ApiError, ApiResult, ErrorCode};

/// How a JSON string represents bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Encoding {
    /// The string is the bytes, which are valid UTF-8.
    #[serde(rename = "utf-8")]
    Utf8,
    /// The string is standard base64, with padding.
    #[serde(rename = "base64")]
    Base64,
}

/// Collects an operation's byte stream for a JSON string.
#[derive(Default)]
pub(crate) struct JsonContent {
    bytes: Vec<u8>,
    is_too_large: bool,
}

impl JsonContent {
    /// Returns what `write_content` returns, and the bytes that it writes as a string.
    pub(crate) fn collect<T>(
        write_content: impl FnOnce(&mut dyn Write) -> ApiResult<T>,
    ) -> ApiResult<(T, Encoding, String)> {
        let mut content = JsonContent::default();
        let write_result = write_content(&mut content);
        if content.is_too_large {
            let message = format!(
                "the output exceeds {MAX_JSON_CONTENT_BYTES} bytes, the limit for `--json`"
            );
            return Err(ApiError::new(ErrorCode::LimitExceeded, message)
                .with_hint("run the command without `--json` to stream the bytes"));
        }
        let value = write_result?;
        Ok(match String::from_utf8(content.bytes) {
            Ok(text) => (value, Encoding::Utf8, text),
            Err(error) => (
                value,
                Encoding::Base64,
                BASE64_STANDARD.encode(error.as_bytes()),
            ),
        })
    }
}

impl Write for JsonContent {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.bytes.len() + bytes.len() > MAX_JSON_CONTENT_BYTES {
            self.is_too_large = true;
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
