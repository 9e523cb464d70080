//! A client of the daemon as the caller of one operation.

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use weir_format::Id;
use weir_lib::operations::Continuation;
use weir_lib::progress::ProgressUpdate;
use weir_lib::{ApiResult, Caller};

use super::access::AccessChecker;
use super::connection::Connection;
use super::protocol::{Callback, MAX_PAYLOAD_BYTES, Reply, build_malformed_error};

/// Turns an operation's calls into replies and callbacks.
pub(crate) struct RemoteCaller {
    pub connection: Arc<Connection>,
    pub access: AccessChecker,
}

impl Caller for RemoteCaller {
    fn write_output(&self, bytes: &[u8]) -> io::Result<()> {
        self.connection.has_streamed.store(true, Relaxed);
        for chunk in bytes.chunks(MAX_PAYLOAD_BYTES) {
            let byte_count = chunk.len();
            self.connection
                .send_reply(&Reply::Output { byte_count }, chunk)?;
        }
        Ok(())
    }

    fn open_input(&self, path: &Path) -> ApiResult<Box<dyn Read + Send>> {
        self.connection.has_streamed.store(true, Relaxed);
        self.connection
            .run_callback(Callback::OpenInput { path: path.into() })?;
        Ok(Box::new(ClientInput(self.connection.clone())))
    }

    fn report_notice(&self, message: &str) {
        self.connection.send_notice(message);
    }

    fn report_progress(&self, update: Option<&ProgressUpdate>) {
        let _ = self
            .connection
            .send_reply(&Reply::Progress(update.cloned()), &[]);
    }

    fn announce_commit(&self, id: Id) {
        let _ = self.connection.send_reply(&Reply::Committed(id), &[]);
    }

    fn request_repetition(&self) -> bool {
        let can_repeat = !self.connection.has_streamed.load(Relaxed);
        self.connection.needs_repetition.store(can_repeat, Relaxed);
        can_repeat
    }

    fn get_continuation(&self) -> Option<&Continuation> {
        Some(&self.connection.continuation)
    }

    fn is_disconnected(&self) -> bool {
        self.connection.is_disconnected()
    }

    fn check_tree_access(&self, root: &Path) -> ApiResult<Vec<PathBuf>> {
        self.access.check_tree(root)
    }

    fn list_read_only_paths(&self, root: &Path) -> Vec<PathBuf> {
        self.access.list_read_only_paths(root)
    }

    fn check_new_directory(&self, directory: &Path) -> ApiResult<()> {
        self.access.check_new_directory(directory)
    }
}

/// The file that the client has opened last.
struct ClientInput(Arc<Connection>);

impl Read for ClientInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let max_byte_count = buffer.len().min(MAX_PAYLOAD_BYTES);
        let bytes = self
            .0
            .run_callback(Callback::ReadInput { max_byte_count })
            .map_err(io::Error::other)?;
        if bytes.len() > max_byte_count {
            return Err(build_malformed_error("byte_count exceeds max_byte_count"));
        }
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }
}
