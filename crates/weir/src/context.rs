//! What a command knows about its caller, and how it prints.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde::Serialize;
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::Id;

use crate::arguments::GlobalOptions;
use crate::output::{ErrorFormat, PathContext, report_error};
use crate::terminal::escape_stream;

/// The bound on a wait if `--timeout` is absent.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
const SIGPIPE_EXIT_STATUS: i32 = 141;

/// The caller's standard streams: this process's own, or those of a client of the daemon.
pub trait Console: Send + Sync {
    /// Writes all of `bytes` to the caller's stdout.
    fn write_stdout(&self, bytes: &[u8]) -> io::Result<()>;
    /// Writes all of `bytes` to the caller's stderr.
    fn write_stderr(&self, bytes: &[u8]) -> io::Result<()>;
    /// Reads from the caller's stdin, as [`Read::read`] does.
    fn read_stdin(&self, buffer: &mut [u8]) -> io::Result<usize>;
    /// Tells the caller that the manifest `id` is durable, so that it can name it if the daemon dies.
    fn announce_commit(&self, _id: Id) {}
    /// Returns whether the caller has exited, so that nobody waits for the command's effects.
    fn is_disconnected(&self) -> bool {
        false
    }
}

/// The standard streams of this process.
pub struct ProcessConsole;

impl Console for ProcessConsole {
    fn write_stdout(&self, bytes: &[u8]) -> io::Result<()> {
        let mut stdout = io::stdout().lock();
        let escaped = stdout.is_terminal().then(|| escape_stream(bytes));
        match stdout
            .write_all(escaped.as_deref().unwrap_or(bytes))
            .and_then(|()| stdout.flush())
        {
            // The reader has all that it needs, as in `weir log | head`. End quietly, as SIGPIPE would.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                std::process::exit(SIGPIPE_EXIT_STATUS)
            }
            result => result,
        }
    }

    fn write_stderr(&self, bytes: &[u8]) -> io::Result<()> {
        io::stderr().write_all(bytes)
    }

    fn read_stdin(&self, buffer: &mut [u8]) -> io::Result<usize> {
        io::stdin().read(buffer)
    }
}

/// The parts of the caller's process state that affect a command.
#[derive(Clone, Debug, PartialEq)]
pub struct Environment {
    /// The absolute directory that relative paths start from, after `-C`.
    pub working_directory: PathBuf,
    /// `WEIR_AUTHOR`, or else the login name.
    pub author: String,
    /// `WEIR_TOKEN`.
    pub token: Option<String>,
    /// Whether progress lines may be drawn on stderr.
    pub stderr_is_terminal: bool,
}

impl Environment {
    /// Captures this process's environment, and applies `-C`.
    pub fn capture(global: &GlobalOptions) -> ApiResult<Self> {
        let directory = global
            .working_directory
            .as_deref()
            .unwrap_or(Path::new("."));
        let working_directory = directory.join(".").canonicalize().map_err(|error| {
            ApiError::new(
                ErrorCode::NotFound,
                format!("cannot enter directory {directory:?}: {error}"),
            )
            .with_hint("change to an existing directory, or pass one to `-C`")
        })?;
        let author = read_variable("WEIR_AUTHOR")?.or_else(|| read_variable("USER").ok()?);
        Ok(Environment {
            working_directory,
            author: author.unwrap_or_else(|| "unknown".to_owned()),
            token: read_variable("WEIR_TOKEN")?,
            stderr_is_terminal: io::stderr().is_terminal(),
        })
    }
}

/// Returns the variable `name` unless it is blank, without the byte order mark and line ending of a file that it
/// was read from.
fn read_variable(name: &str) -> ApiResult<Option<String>> {
    let value = std::env::var_os(name)
        .unwrap_or_default()
        .into_string()
        .map_err(|_| {
            ApiError::new(ErrorCode::Usage, format!("{name} is not valid UTF-8"))
                .with_hint("if it was read from a file, save that file as UTF-8")
        })?;
    Ok(Some(value.trim_start_matches('\u{feff}').trim().to_owned())
        .filter(|value| !value.is_empty()))
}

/// One invocation of the command line.
///
/// A command may run inside the daemon, so it never uses the process's streams, environment variables or
/// current directory. It prints exactly one result, or returns an error and prints nothing on stdout.
pub struct Context {
    /// Whether stdout is one JSON document.
    pub json: bool,
    /// The caller's directory and variables.
    pub environment: Environment,
    /// The value of `--timeout`, if it was given.
    pub explicit_timeout: Option<Duration>,
    start_time: Instant,
    is_json_array_open: AtomicBool,
    console: Arc<dyn Console>,
}

impl Context {
    /// Creates the context of a command that starts now.
    pub fn new(
        global: &GlobalOptions,
        environment: Environment,
        console: Arc<dyn Console>,
    ) -> Self {
        Context {
            json: global.json,
            environment,
            explicit_timeout: global.timeout,
            start_time: Instant::now(),
            is_json_array_open: AtomicBool::new(false),
            console,
        }
    }

    /// Returns a context for cleaning up, which must not fail because `--timeout` has been used up.
    pub fn with_default_timeout(&self) -> Self {
        let global = GlobalOptions {
            json: self.json,
            ..GlobalOptions::default()
        };
        Context::new(&global, self.environment.clone(), self.console.clone())
    }

    /// Returns the bound for a wait that starts now. An explicit `--timeout` bounds the sum of the command's
    /// waits; the default applies to each wait, so long local work does not consume it.
    pub fn get_timeout(&self) -> Duration {
        match self.explicit_timeout {
            Some(timeout) => timeout.saturating_sub(self.start_time.elapsed()),
            None => DEFAULT_TIMEOUT,
        }
    }

    /// Returns `path` as an absolute path, relative to the caller's directory.
    pub fn resolve_path(&self, path: &Path) -> PathBuf {
        self.environment.working_directory.join(path)
    }

    /// Prints the command's result: `document` with `--json`, and otherwise the text that `format_text`
    /// returns, ending with a newline unless it is empty.
    pub fn print_result(
        &self,
        document: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> ApiResult<()> {
        let mut text = if self.json {
            serde_json::to_string(document).expect("results serialize to JSON")
        } else {
            format_text()
        };
        if !text.is_empty() && !text.ends_with('\n') {
            text.push('\n');
        }
        Ok(self.console.write_stdout(text.as_bytes())?)
    }

    /// Records that stdout holds the start of a document, up to an element of an array. An error then ends
    /// that document instead of starting a second one.
    pub fn mark_json_array_open(&self) {
        self.is_json_array_open.store(true, Ordering::Relaxed);
    }

    /// Prints `error` and returns its exit status.
    pub fn report_error(&self, error: &ApiError) -> u8 {
        let format = match (self.json, self.is_json_array_open.load(Ordering::Relaxed)) {
            (false, _) => ErrorFormat::Text,
            (true, false) => ErrorFormat::Json,
            (true, true) => ErrorFormat::JsonAfterArray,
        };
        report_error(error, format, &*self.console)
    }

    /// Prints `message` as a line on stderr. A closed stderr does not fail the command.
    pub fn print_notice(&self, message: &str) {
        let _ = self.console.write_stderr(format!("{message}\n").as_bytes());
    }

    /// Returns the caller's stdout, unbuffered, for commands whose output is a byte stream.
    pub fn get_stdout(&self) -> impl Write + Send + use<> {
        ConsoleStream(self.console.clone())
    }

    /// Opens the regular file `path`, or the caller's stdin for `-`. Anything else is refused: in the daemon,
    /// `/dev/fd/N` would be one of the daemon's own descriptors, and a FIFO could block without a bound.
    pub fn open_input(&self, path: &Path) -> ApiResult<Box<dyn Read + Send>> {
        if ["-", "/dev/stdin", "/dev/fd/0"]
            .map(Path::new)
            .contains(&path)
        {
            return Ok(Box::new(ConsoleStream(self.console.clone())));
        }
        let absolute_path = self.resolve_path(path);
        let build_open_error = |error| {
            ApiError::new(
                ErrorCode::NotFound,
                format!("cannot open {path:?}: {error}"),
            )
        };
        let is_descriptor = ["/dev/fd", "/proc/self"]
            .iter()
            .any(|prefix| absolute_path.starts_with(prefix));
        if is_descriptor
            || !absolute_path
                .metadata()
                .map_err(build_open_error)?
                .is_file()
        {
            return Err(ApiError::new(
                ErrorCode::InvalidInput,
                format!("{path:?} is not a regular file"),
            )
            .with_hint("name a file, or pass `-` to read stdin"));
        }
        Ok(Box::new(File::open(&absolute_path).with_path(path)?))
    }

    /// Returns the caller's streams.
    pub fn get_console(&self) -> &Arc<dyn Console> {
        &self.console
    }
}

struct ConsoleStream(Arc<dyn Console>);

impl Write for ConsoleStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write_stdout(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for ConsoleStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read_stdin(buffer)
    }
}
