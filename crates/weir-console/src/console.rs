//! This process's standard streams and files, as an operation uses them.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};

use weir_lib::progress::ProgressUpdate;
use weir_lib::text::escape_stream;
use weir_lib::{ApiError, ApiResult, Caller, ErrorCode, PathContext};

const CLEAR_LINE: &str = "\r\x1b[K";
const SIGPIPE_EXIT_STATUS: i32 = 141;

/// Writes all of `bytes` to stdout. For a terminal, control characters are escaped.
pub fn try_write_stdout(bytes: &[u8]) -> io::Result<()> {
    let escaped = io::stdout().is_terminal().then(|| escape_stream(bytes));
    crate::spool::write_output(escaped.as_deref().unwrap_or(bytes))
}

/// As [`try_write_stdout`], but a closed pipe ends the process.
pub fn write_stdout(bytes: &[u8]) -> io::Result<()> {
    match try_write_stdout(bytes) {
        // The reader has all that it needs, as in `weir log | head`. End quietly, as SIGPIPE would.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
            std::process::exit(SIGPIPE_EXIT_STATUS)
        }
        result => result,
    }
}

/// Returns the device and inode numbers of stdout, if it is a regular file.
pub fn identify_stdout_file() -> Option<(u64, u64)> {
    let status = rustix::fs::fstat(io::stdout()).ok()?;
    let is_file = rustix::fs::FileType::from_raw_mode(status.st_mode).is_file();
    is_file.then_some((status.st_dev, status.st_ino))
}

/// Writes `text` to stderr. A closed stderr does not fail the command.
pub fn write_stderr(text: &str) {
    let _ = io::stderr().write_all(text.as_bytes());
}

/// This process as the caller of an operation. The kernel checks its access to directories.
pub struct ProcessCaller {
    /// The directory that relative paths start from.
    pub working_directory: PathBuf,
}

impl Caller for ProcessCaller {
    fn write_output(&self, bytes: &[u8]) -> io::Result<()> {
        write_stdout(bytes)
    }

    /// Opens only stdin and regular files, since a FIFO could block without a bound.
    fn open_input(&self, path: &Path) -> ApiResult<Box<dyn Read + Send>> {
        if ["-", "/dev/stdin", "/dev/fd/0"]
            .map(Path::new)
            .contains(&path)
        {
            return Ok(Box::new(io::stdin()));
        }
        let absolute_path = self.working_directory.join(path);
        let metadata = match absolute_path.metadata() {
            Err(error) if weir_lib::is_absent(&error) => {
                let message = format!("cannot open {path:?}: {error}");
                return Err(ApiError::new(ErrorCode::NotFound, message));
            }
            result => result.with_path(path)?,
        };
        if !metadata.is_file() {
            let message = format!("{path:?} is not a regular file");
            return Err(ApiError::new(ErrorCode::InvalidInput, message)
                .with_hint("name a file, or pass `-` to read stdin"));
        }
        Ok(Box::new(File::open(&absolute_path).with_path(path)?))
    }

    fn check_tree_access(&self, _root: &Path) -> ApiResult<Vec<PathBuf>> {
        Ok(Vec::new())
    }

    fn check_new_directory(&self, _directory: &Path) -> ApiResult<()> {
        Ok(())
    }

    fn report_notice(&self, message: &str) {
        write_stderr(&format!("notice: {message}\n"));
    }

    fn report_progress(&self, update: Option<&ProgressUpdate>) {
        let line = update.map(format_progress).unwrap_or_default();
        write_stderr(&format!("{CLEAR_LINE}{line}"));
    }
}

/// Returns the progress line for `update`.
fn format_progress(update: &ProgressUpdate) -> String {
    const BAR_WIDTH: usize = 24;
    let &ProgressUpdate {
        ref label,
        done_count,
        total_count,
    } = update;
    if total_count == 0 {
        return format!("{label}: {done_count}");
    }
    let bar = "#".repeat((done_count.min(total_count) * BAR_WIDTH as u64 / total_count) as usize);
    format!("{label} [{bar:<BAR_WIDTH$}] {done_count}/{total_count}")
}
