//! The client's side of the daemon's callbacks. It does only what its own request calls for, since
//! the daemon may have fewer permissions than the client.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use weir_lib::{ApiError, ApiResult, Context, ErrorCode, LocalPath};
use weir_node::LEAF_DIRECTORY;

use super::access::{KEY_FILE, OWN_MOUNT_TABLE, PROOF_PREFIX, read_proof_file};
use super::protocol::{Callback, MAX_PAYLOAD_BYTES};

/// Answers the callbacks of one request.
pub(crate) struct CallbackHandler<'a> {
    context: &'a Context,
    tree_root: &'a Path,
    input_paths: &'a [LocalPath],
    input: Option<Box<dyn Read + Send>>,
}

impl<'a> CallbackHandler<'a> {
    /// `input_paths` are the files that the request names.
    pub(crate) fn new(
        context: &'a Context,
        tree_root: &'a Path,
        input_paths: &'a [LocalPath],
    ) -> Self {
        CallbackHandler {
            context,
            tree_root,
            input_paths,
            input: None,
        }
    }

    /// Does `callback`, and returns the bytes of the answer.
    pub(crate) fn run_callback(&mut self, callback: &Callback) -> ApiResult<Vec<u8>> {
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
            (Callback::ReadFile { path }, _)
                if **path == *Path::new(OWN_MOUNT_TABLE)
                    || **path == self.tree_root.join(LEAF_DIRECTORY).join(KEY_FILE) =>
            {
                convert_result(read_proof_file(path))
            }
            (Callback::CreateFile { path }, _) if is_proof(path) => {
                convert_result(File::create_new(&**path).map(|_| Vec::new()))
            }
            (Callback::CreateDirectory { path }, _) if is_proof(path) => {
                convert_result(fs::create_dir(&**path).map(|()| Vec::new()))
            }
            _ => {
                let message = format!("the daemon's callback {callback:?} is not for this request");
                Err(ApiError::new(ErrorCode::Forbidden, message))
            }
        }
    }
}

fn is_proof(path: &Path) -> bool {
    path.file_name()
        .is_some_and(|name| name.as_encoded_bytes().starts_with(PROOF_PREFIX.as_bytes()))
}

fn convert_result(result: io::Result<Vec<u8>>) -> ApiResult<Vec<u8>> {
    result.map_err(|error| match error.kind() {
        ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem => {
            ApiError::new(ErrorCode::Forbidden, error.to_string())
                .with_hint("the daemon does only what its caller could; change the sandbox's rules")
        }
        _ => error.into(),
    })
}
