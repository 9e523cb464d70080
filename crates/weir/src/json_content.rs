//! A byte stream as a field of a JSON document, for `cat`, `diff` and `git export`.

use std::io::{self, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Map, Value};
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::limits::MAX_JSON_CONTENT_BYTES;

/// Collects a command's byte stream for a JSON string.
#[derive(Default)]
pub struct JsonContent {
    bytes: Vec<u8>,
    is_too_large: bool,
}

impl JsonContent {
    /// Sets `field` and `encoding` (`utf-8` or `base64`), if `write_result` says that the stream is whole.
    pub fn insert_into(
        self,
        write_result: ApiResult<()>,
        field: &str,
        document: &mut Map<String, Value>,
    ) -> ApiResult<()> {
        if self.is_too_large {
            let message = format!(
                "the output exceeds {MAX_JSON_CONTENT_BYTES} bytes, the limit for `--json`"
            );
            return Err(ApiError::new(ErrorCode::LimitExceeded, message)
                .with_hint("run the command without `--json` to stream the bytes"));
        }
        write_result?;
        let (encoding, text) = match String::from_utf8(self.bytes) {
            Ok(text) => ("utf-8", text),
            Err(error) => ("base64", BASE64_STANDARD.encode(error.as_bytes())),
        };
        document.extend([
            ("encoding".to_owned(), encoding.into()),
            (field.to_owned(), text.into()),
        ]);
        Ok(())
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
