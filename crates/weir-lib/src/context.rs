//! What an operation knows about its caller.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use weir_format::Id;

use crate::ApiResult;
use crate::operations::Continuation;
use crate::progress::ProgressUpdate;

/// The bound on a wait if the caller gives no timeout.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// Whoever requested an operation: this process, or a client of the daemon.
pub trait Caller: Send + Sync {
    /// Sends `bytes` of the operation's output stream.
    fn write_output(&self, bytes: &[u8]) -> io::Result<()>;
    /// Opens a file in the caller's own process. The `path` `-` is the caller's stdin.
    fn open_input(&self, path: &Path) -> ApiResult<Box<dyn Read + Send>>;
    /// Fails unless the caller itself could do to the working tree at `root` what the operation may:
    /// read it for a query, and otherwise write it. Returns the mount points in the tree, relative to
    /// `root`, for which that does not hold.
    fn check_tree_access(&self, root: &Path) -> ApiResult<Vec<PathBuf>>;
    /// Returns those of the paths of [`Self::check_tree_access`] that lead to the daemon's files, and are only read-only.
    fn list_read_only_paths(&self, _root: &Path) -> Vec<PathBuf> {
        Vec::new()
    }
    /// Fails unless the caller itself could create the absolute path `directory`, or files in it.
    fn check_new_directory(&self, directory: &Path) -> ApiResult<()>;
    /// Sends a remark that is neither a result nor an error.
    fn report_notice(&self, message: &str);
    /// Sends the progress of a stage, or `None` when that stage has ended.
    fn report_progress(&self, update: Option<&ProgressUpdate>);
    /// Says that the manifest `id` is durable, so that the caller can name it if the daemon dies.
    fn announce_commit(&self, _id: Id) {}
    /// Asks for the operation to be run again after it has returned a retryable error. Returns whether it will be.
    fn request_repetition(&self) -> bool {
        false
    }
    /// Returns what the runs of the request share, if it may be run again.
    fn get_continuation(&self) -> Option<&Continuation> {
        None
    }
    /// Returns whether the caller has exited, so that nobody waits for the operation's effects.
    fn is_disconnected(&self) -> bool {
        false
    }
}

/// The parts of the caller's process state that affect an operation.
#[derive(Clone, Debug)]
pub struct Environment {
    /// The absolute directory that relative paths start from, after `-C`.
    pub working_directory: PathBuf,
    /// `WEIR_AUTHOR`, or else the login name.
    pub author: String,
    /// `WEIR_TOKEN`.
    pub token: Option<String>,
    /// Whether the caller receives progress updates.
    pub shows_progress: bool,
    /// The caller's umask, real current directory and global git excludes.
    pub tree_caller: weir_worktree::Caller,
}

/// Where a caller sees a sandboxed tree, which is at another path for the daemon.
#[derive(Clone, Debug)]
pub struct CallerView {
    /// The tree's root.
    pub root: PathBuf,
    /// The directory, at or below `root`, that relative paths start from.
    pub directory: PathBuf,
}

/// The caller of one operation. The operation may run inside the daemon, so it never uses the
/// process's streams, environment variables or current directory.
#[derive(Clone)]
pub struct Context {
    /// The caller's directory and variables.
    pub environment: Environment,
    /// The value of `--timeout`, if it was given.
    pub explicit_timeout: Option<Duration>,
    /// It is set for the client of a sandboxed tree.
    pub caller_view: Option<CallerView>,
    start_time: Instant,
    caller: Arc<dyn Caller>,
}

impl Context {
    /// Creates the context of an operation that starts now.
    pub fn new(
        environment: Environment,
        explicit_timeout: Option<Duration>,
        caller: Arc<dyn Caller>,
    ) -> Self {
        Context {
            environment,
            explicit_timeout,
            caller_view: None,
            start_time: Instant::now(),
            caller,
        }
    }

    /// Returns the context in which the host's command uses the sandboxed tree at `root`. The caller has shown that it
    /// may write the leaf.
    pub(crate) fn for_host_command(&self, root: &Path) -> Self {
        let mut context = self.clone();
        context.environment.working_directory = root.to_owned();
        context.environment.token = None;
        context.caller = Arc::new(HostCaller(self.caller.clone()));
        context
    }

    /// Returns the context of an operation of the same caller that starts now.
    pub fn restart(&self, explicit_timeout: Option<Duration>) -> Self {
        Self::new(
            self.environment.clone(),
            explicit_timeout,
            self.caller.clone(),
        )
    }

    /// Returns the bound for a wait that starts now. An explicit `--timeout` bounds the sum of the command's
    /// waits; the default applies to each wait, so long local work does not consume it.
    pub fn get_timeout(&self) -> Duration {
        match self.explicit_timeout {
            Some(timeout) => timeout.saturating_sub(self.start_time.elapsed()),
            None => DEFAULT_TIMEOUT,
        }
    }

    /// Returns the end of an explicit `--timeout`.
    pub(crate) fn get_deadline(&self) -> Option<Instant> {
        self.start_time.checked_add(self.explicit_timeout?)
    }

    /// Returns `path` as an absolute path, relative to the caller's directory.
    pub fn resolve_path(&self, path: &Path) -> PathBuf {
        self.environment.working_directory.join(path)
    }

    /// Sends `message` to the caller as a notice.
    pub fn report_notice(&self, message: &str) {
        self.caller.report_notice(message);
    }

    /// Returns the caller's output stream, unbuffered.
    pub fn get_output(&self) -> impl Write + Send + use<> {
        CallerStream(self.caller.clone())
    }

    /// Has the caller open `path`, which the operation's `list_input_paths` must return.
    pub fn open_input(&self, path: &Path) -> ApiResult<Box<dyn Read + Send>> {
        self.caller.open_input(path)
    }

    /// Returns the caller.
    pub fn get_caller(&self) -> &Arc<dyn Caller> {
        &self.caller
    }
}

/// A caller whose access to a sandboxed tree needs no check.
struct HostCaller(Arc<dyn Caller>);

impl Caller for HostCaller {
    fn write_output(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_output(bytes)
    }

    fn open_input(&self, path: &Path) -> ApiResult<Box<dyn Read + Send>> {
        self.0.open_input(path)
    }

    fn check_tree_access(&self, _root: &Path) -> ApiResult<Vec<PathBuf>> {
        Ok(Vec::new())
    }

    fn check_new_directory(&self, directory: &Path) -> ApiResult<()> {
        self.0.check_new_directory(directory)
    }

    fn report_notice(&self, message: &str) {
        self.0.report_notice(message);
    }

    fn report_progress(&self, update: Option<&ProgressUpdate>) {
        self.0.report_progress(update);
    }

    fn request_repetition(&self) -> bool {
        self.0.request_repetition()
    }

    fn is_disconnected(&self) -> bool {
        self.0.is_disconnected()
    }
}

struct CallerStream(Arc<dyn Caller>);

impl Write for CallerStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write_output(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
