//! The client's side of the daemon's callbacks. It does only what its own request calls for, since
//! the daemon may have fewer permissions than the client.

use std::io::Read;

use weir_lib::{ApiError, ApiResult, Context, ErrorCode, LocalPath};

use super::protocol::{Callback, MAX_PAYLOAD_BYTES};

/// Answers the callbacks of one request.
pub struct CallbackHandler<'a> {
    context: &'a Context,
    input_paths: &'a [LocalPath],
    input: Option<Box<dyn Read + Send>>,
}

impl<'a> CallbackHandler<'a> {
    /// `input_paths` are the files that the request names.
    pub fn new(context: &'a Context, input_paths: &'a [LocalPath]) -> Self {
        CallbackHandler {
            context,
            input_paths,
            input: None,
        }
    }

    /// Does `callback`, and returns the bytes of the answer.
    pub fn run_callback(&mut self, callback: &Callback) -> ApiResult<Vec<u8>> {
        match (callback, &mut self.input) {
            (Callback::OpenInput { path }, _) if self.input_paths.contains(path) => {
                self.input = Some(self.context.open_input(path)?);
                Ok(Vec::new())
            }
            (&Callback::ReadInput { max_byte_count }, Some(input)) => {
                let mut buffer = vec![0; max_byte_count.min(MAX_PAYLOAD_BYTES)];
                let byte_count = input.read(&mut buffer)?;
                buffer.truncate(byte_count);
                Ok(buffer)
            }
            _ => {
                let message = format!("the daemon's callback {callback:?} is not for this request");
                Err(ApiError::new(ErrorCode::Forbidden, message))
            }
        }
    }
}
