//! The log of a hub or a leaf daemon.

use tracing_subscriber::filter::LevelFilter;
use weir_api::{ApiError, ApiResult, ErrorCode};

const LEVEL_VARIABLE: &str = "WEIR_LOG_LEVEL";

/// Sends this process's log events to stderr: one JSON object a line with `json`, and otherwise text.
pub fn initialize_logging(json: bool) -> ApiResult<()> {
    // A closed or full stderr must not stop a node, and the subscriber would report it with a panicking macro.
    let builder = tracing_subscriber::fmt()
        .with_max_level(read_level()?)
        .with_writer(std::io::stderr)
        .with_target(false)
        .log_internal_errors(false);
    // This fails only if logging is initialized already.
    let _ = if json {
        builder.json().flatten_event(true).try_init()
    } else {
        builder.try_init()
    };
    Ok(())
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
