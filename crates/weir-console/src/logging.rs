//! The log of a hub or a leaf daemon.

use std::sync::{Mutex, PoisonError};

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::LevelFilter;
use weir_lib::{ApiError, ApiResult, ErrorCode};

const LEVEL_VARIABLE: &str = "WEIR_LOG_LEVEL";

/// The lines that may wait for stderr. Further ones are dropped.
const MAX_QUEUED_LINE_COUNT: usize = 2048;

static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Sends this process's log events to stderr: one JSON object a line with `json`, and otherwise text.
///
/// A thread of its own writes them, so a full pipe blocks no other (I13). Call [`flush_log`] before exiting.
pub fn initialize_logging(json: bool) -> ApiResult<()> {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
        .thread_name("weir-log")
        .finish(std::io::stderr());
    // A closed or full stderr must not stop a node, and the subscriber would report it with a panicking macro.
    let builder = tracing_subscriber::fmt()
        .with_max_level(read_level()?)
        .with_writer(writer)
        .with_target(false)
        .log_internal_errors(false);
    // This fails only if logging is initialized already.
    let result = if json {
        builder.json().flatten_event(true).try_init()
    } else {
        builder.try_init()
    };
    if result.is_ok() {
        *WRITER_GUARD.lock().unwrap_or_else(PoisonError::into_inner) = Some(guard);
    }
    Ok(())
}

/// Ends the log, after waiting up to a second for stderr to take the queued lines.
pub fn flush_log() {
    WRITER_GUARD
        .lock()
        .unwrap_or_else(PoisonError::into_inner)
        .take();
}

fn read_level() -> ApiResult<LevelFilter> {
    let Some(value) = std::env::var_os(LEVEL_VARIABLE).filter(|value| !value.is_empty()) else {
        return Ok(LevelFilter::INFO);
    };
    value.to_string_lossy().trim().parse().map_err(|_| {
        let message = format!("{LEVEL_VARIABLE} is {value:?}, expected error, warn, info or debug");
        ApiError::new(ErrorCode::Usage, message)
    })
}
