//! The leaf daemon, its thin client, and the `daemon` command.

mod access;
mod base_cache;
mod callbacks;
pub(crate) mod client;
mod connection;
mod handler;
mod ownership;
mod peer;
mod pipes;
pub(crate) mod protocol;
mod reclone;
mod record_locks;
mod remote_caller;
pub(crate) mod remote_store;
pub(crate) mod sandbox_client;
mod sandbox_listeners;
mod server;
mod transport;
mod unread_results;
mod upgrade;

use std::time::{Duration, Instant};

use serde::de::IgnoredAny;
use serde_json::json;
use weir_console::context::CommandContext;
use weir_lib::background::start_process;
use weir_lib::location::{LeafLock, Location};
use weir_lib::{ApiError, ApiResult, ErrorCode};

use self::client::{DaemonClient, Dispatch};
use self::protocol::{DaemonStatus, Request, STATUS_OPERATION, STOP_OPERATION, VERSION};
use crate::arguments::DaemonCommand;

const STOP_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Runs `daemon start`, `stop` or `run`.
pub(crate) fn run_command(command: DaemonCommand, context: &CommandContext) -> ApiResult<()> {
    let location = Location::find(&context.environment.working_directory)?;
    if let DaemonCommand::Stop = command {
        stop_daemon(&location, context)?;
        return context.print_result(&json!({ "running": false }), || {
            "The daemon is stopped.".to_owned()
        });
    }
    if let DaemonCommand::Run = command {
        Location::find_leaf(&location.tree_root, "daemon run")?;
    }
    let client = DaemonClient::new(&location, context);
    let mut client = match command {
        DaemonCommand::Run => client.for_new_daemon(),
        _ => client.with_priority(),
    };
    match (command, query_daemon(&mut client, context)?) {
        (DaemonCommand::Run, Dispatch::Locked(lock)) => {
            drop(client);
            server::run_daemon(&location, lock, context)
        }
        (DaemonCommand::Run, Dispatch::Finished(DaemonStatus { pid, .. })) => {
            let message = format!("a daemon is already running for this leaf (pid {pid})");
            Err(ApiError::new(ErrorCode::AlreadyExists, message)
                .with_hint("run `weir daemon stop` first"))
        }
        (_, Dispatch::Finished(status)) => print_running(status.pid, context),
        (_, Dispatch::Locked(lock)) => {
            drop(lock);
            start_daemon(&location, context)?;
            drop(client);
            let Dispatch::Finished(status) = query_or_lock(&location, context)? else {
                let message = "the daemon exited right after it had started";
                return Err(ApiError::new(ErrorCode::Unavailable, message)
                    .with_hint(format!("see {}", location.get_log_path().display())));
            };
            print_running(status.pid, context)
        }
    }
}

/// Returns the status of the leaf's daemon, or the leaf's lock if no daemon is running.
pub(crate) fn query_or_lock(
    location: &Location,
    context: &weir_lib::Context,
) -> ApiResult<Dispatch<DaemonStatus>> {
    query_daemon(&mut DaemonClient::new(location, context), context)
}

fn query_daemon(
    client: &mut DaemonClient,
    context: &weir_lib::Context,
) -> ApiResult<Dispatch<DaemonStatus>> {
    let request = Request {
        operation: STATUS_OPERATION.to_owned(),
        token: context.environment.token.clone(),
        version: Some(VERSION.to_owned()),
        ..Request::default()
    };
    client.send_or_lock(&request, &[])
}

fn print_running(pid: u32, context: &CommandContext) -> ApiResult<()> {
    Ok(weir_console::console::write_stdout(
        format_running(pid, context).as_bytes(),
    )?)
}

fn format_running(pid: u32, context: &CommandContext) -> String {
    context.format_result(&json!({ "running": true, "pid": pid }), || {
        format!("The daemon is running (pid {pid}).")
    })
}

/// Starts `weir daemon run` in a session of its own, and returns when it or another daemon accepts commands.
pub(crate) fn start_daemon(location: &Location, context: &CommandContext) -> ApiResult<()> {
    let timeout = context.get_timeout().as_secs_f64().to_string();
    start_process(
        location.get_clone_root(),
        &["daemon", "run", "--timeout", &timeout],
        &location.get_log_path(),
        "the daemon",
    )
}

/// Asks the daemon to stop, if one is running, and returns when it has released the leaf.
pub(crate) fn stop_daemon(location: &Location, context: &CommandContext) -> ApiResult<()> {
    let request = Request {
        operation: STOP_OPERATION.to_owned(),
        ..Request::default()
    };
    let mut client = DaemonClient::new(location, context).with_priority();
    if let Dispatch::Locked(_) = client.send_or_lock::<IgnoredAny>(&request, &[])? {
        return Ok(());
    }
    let deadline = Instant::now() + context.get_timeout();
    loop {
        // A command or a new daemon that took the leaf first would pass for the old daemon.
        client.reserve_leaf();
        if LeafLock::try_acquire(&location.leaf_directory)?.is_some() {
            return Ok(());
        }
        if Instant::now() >= deadline {
            return Err(ApiError::new(
                ErrorCode::Timeout,
                "the daemon is still finishing its commands",
            )
            .with_hint("run `weir daemon stop` again"));
        }
        std::thread::sleep(STOP_POLL_INTERVAL);
    }
}
