//! The leaf daemon, its thin client, and the `daemon` command.

mod base_cache;
pub mod client;
mod connection;
mod protocol;
mod server;

use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, Instant};

use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode, ErrorDocument};

use self::client::{Dispatch, forward_command, forward_or_lock};
use crate::arguments::DaemonCommand;
use crate::context::Context;
use crate::location::{LeafLock, Location};
use crate::output::PathContext;
use crate::process::{build_detached_command, classify_exit};

const STOP_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Runs `daemon start`, `stop` or `run`, and returns the exit status.
pub fn run_command(
    command: DaemonCommand,
    context: &Context,
    command_line: &[OsString],
) -> ApiResult<u8> {
    let location = Location::find(&context.environment.working_directory)?;
    if let DaemonCommand::Stop = command {
        stop_daemon(&location, context)?;
        context.print_result(&json!({ "running": false }), || {
            "The daemon is stopped.".to_owned()
        })?;
        return Ok(0);
    }
    match (command, forward_or_lock(&location, context, command_line)?) {
        (_, Dispatch::Finished { exit_status }) => Ok(exit_status),
        (DaemonCommand::Run, Dispatch::Locked(lock)) => {
            server::run_daemon(&location, &lock, context).map(|()| 0)
        }
        (_, Dispatch::Locked(lock)) => {
            drop(lock);
            start_daemon(&location, context)?;
            forward_command(&location, context, command_line)?.ok_or_else(|| {
                ApiError::new(
                    ErrorCode::Unavailable,
                    "the daemon exited right after it had started",
                )
                .with_hint(format!("see {}", location.get_log_path().display()))
            })
        }
    }
}

/// Starts `weir daemon run` in a session of its own, and returns when it or another daemon accepts commands.
pub fn start_daemon(location: &Location, context: &Context) -> ApiResult<()> {
    let log_path = location.get_log_path();
    let log_file = File::options()
        .create(true)
        .append(true)
        .open(&log_path)
        .with_path(&log_path)?;
    let mut command = build_detached_command()?;
    command.args([
        "daemon",
        "run",
        "--json",
        "--timeout",
        &context.get_timeout().as_secs_f64().to_string(),
    ]);
    command.arg("-C").arg(location.get_clone_root());
    let mut child = command.stdout(Stdio::piped()).stderr(log_file).spawn()?;

    // The daemon prints one JSON document: that it is running, or why it is not.
    let mut document = String::new();
    BufReader::new(child.stdout.take().expect("stdout is piped")).read_line(&mut document)?;
    match serde_json::from_str::<ErrorDocument>(&document) {
        Ok(ErrorDocument { error }) if error.code != ErrorCode::AlreadyExists => Err(error),
        _ if document.is_empty() => {
            let exit_status = child.wait()?;
            let message = format!("the daemon ended while starting ({exit_status})");
            Err(
                ApiError::new(classify_exit(exit_status, ErrorCode::Internal), message)
                    .with_hint(format!("see {}", log_path.display())),
            )
        }
        _ => Ok(()),
    }
}

/// Asks the daemon to stop, if one is running, and returns when it has released the leaf.
pub fn stop_daemon(location: &Location, context: &Context) -> ApiResult<()> {
    if let Dispatch::Locked(_) = forward_or_lock(
        location,
        context,
        &["weir", "daemon", "stop"].map(OsString::from),
    )? {
        return Ok(());
    }
    let deadline = Instant::now() + context.get_timeout();
    while LeafLock::try_acquire(&location.leaf_directory)?.is_none() {
        if Instant::now() >= deadline {
            return Err(ApiError::new(
                ErrorCode::Timeout,
                "the daemon is still finishing its commands",
            )
            .with_hint("run `weir daemon stop` again"));
        }
        std::thread::sleep(STOP_POLL_INTERVAL);
    }
    Ok(())
}
