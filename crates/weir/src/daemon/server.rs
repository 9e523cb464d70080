//! The daemon: it owns the leaf, and runs each client's command on a thread of its own.

use std::fs;
use std::os::unix::net::{UnixListener, UnixStream};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use clap::Parser;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde_json::json;
use signal_hook::consts::{SIGINT, SIGTERM};
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_node::{Connectivity, bind_unix_socket};

use super::base_cache::BaseCacheSizer;
use super::connection::Connection;
use super::protocol::{self, HEARTBEAT_INTERVAL, Request, Tag};
use crate::arguments::{Arguments, Command, DaemonCommand};
use crate::commands;
use crate::context::Context;
use crate::leaf::{Leaf, Session};
use crate::location::{LeafLock, Location};
use crate::memory::HeapTrimmer;
use crate::output::{ErrorFormat, PathContext, report_error};

/// How long a stopping daemon lets running commands finish. Every command is safe to interrupt.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Opens the leaf, prints that the daemon is running, and serves until it is stopped or the leaf is deleted.
pub fn run_daemon(location: &Location, lock: &LeafLock, context: &Context) -> ApiResult<()> {
    crate::logging::initialize_logging(false)?;
    let (stop_receiver, stop_sender) = UnixStream::pair()?;
    for signal in [SIGINT, SIGTERM] {
        signal_hook::low_level::pipe::register(signal, stop_sender.try_clone()?)?;
    }
    let (socket_path, pid_path) = (location.get_socket_path(), location.get_pid_path());
    let mut is_first_start = true;
    loop {
        let heap_trimmer = HeapTrimmer::start();
        let leaf = Arc::new(Leaf::open(lock, Connectivity::Daemon, context)?);
        fs::write(&pid_path, format!("{}\n", std::process::id())).with_path(&pid_path)?;
        let listener = bind_unix_socket(&socket_path).with_path(&socket_path)?;
        listener.set_nonblocking(true)?;
        if std::mem::take(&mut is_first_start) {
            // The process that started the daemon may have been killed.
            let _ = print_running(context);
        }
        let mut server = Server {
            leaf,
            connections: Vec::new(),
            heap_trimmer,
            base_cache_sizer: BaseCacheSizer::default(),
        };
        let cause = server.accept_until_stopped(&listener, &stop_receiver, lock);
        tracing::info!(?cause, "closing the leaf");
        if cause == StopCause::LeafRemoved {
            // The paths may belong to a new leaf by now, so nothing more is written to them.
            std::process::exit(0);
        }
        drop(listener);
        let is_drained = server.drain_connections();
        let _ = (fs::remove_file(&socket_path), fs::remove_file(&pid_path));
        if !is_drained {
            // The lock must outlast every thread that writes, so only the end of the process may release it.
            std::process::exit(0);
        }
        server.leaf.close();
        if cause == StopCause::Requested {
            return Ok(());
        }
    }
}

#[derive(Debug, PartialEq)]
enum StopCause {
    Requested,
    LeafRemoved,
    /// A write or fsync failed, and the store recovers by being opened again.
    NodeFailed,
}

fn print_running(context: &Context) -> ApiResult<()> {
    let pid = std::process::id();
    context.print_result(&json!({ "running": true, "pid": pid }), || {
        format!("The daemon is running (pid {pid}).")
    })
}

struct Server {
    leaf: Arc<Leaf>,
    connections: Vec<Weak<Connection>>,
    heap_trimmer: HeapTrimmer,
    base_cache_sizer: BaseCacheSizer,
}

impl Server {
    fn accept_until_stopped(
        &mut self,
        listener: &UnixListener,
        stop_receiver: &UnixStream,
        lock: &LeafLock,
    ) -> StopCause {
        let poll_timeout = Timespec::try_from(HEARTBEAT_INTERVAL).expect("the interval is small");
        let mut last_heartbeat_time = Instant::now();
        loop {
            let mut descriptors = [
                PollFd::new(listener, PollFlags::IN),
                PollFd::new(stop_receiver, PollFlags::IN),
            ];
            // A signal interrupts the call, and the next one sees the pipe.
            let _ = poll(&mut descriptors, Some(&poll_timeout));
            let [is_client_waiting, is_stop_requested] =
                descriptors.map(|entry| !entry.revents().is_empty());
            if lock.is_orphaned() {
                return StopCause::LeafRemoved;
            } else if is_stop_requested {
                return StopCause::Requested;
            } else if self.leaf.node.get_stop_reason().is_some() {
                return StopCause::NodeFailed;
            }
            if is_client_waiting && let Err(error) = self.accept_client(listener) {
                tracing::warn!(%error, "cannot accept a client");
                std::thread::sleep(DRAIN_POLL_INTERVAL);
            }
            if last_heartbeat_time.elapsed() >= HEARTBEAT_INTERVAL {
                last_heartbeat_time = Instant::now();
                self.send_heartbeats();
                self.leaf.trees.release_deleted();
                if self.connections.is_empty() {
                    if self.base_cache_sizer.shrink_if_idle(self.leaf.node.store()) {
                        self.heap_trimmer.schedule_trim();
                    }
                    self.heap_trimmer.trim_if_grown();
                }
            }
        }
    }

    fn accept_client(&mut self, listener: &UnixListener) -> std::io::Result<()> {
        let connection = Arc::new(Connection::new(listener.accept()?.0));
        self.connections.push(Arc::downgrade(&connection));
        self.base_cache_sizer.handle_command(self.leaf.node.store());
        let leaf = self.leaf.clone();
        std::thread::Builder::new()
            .name("command".into())
            .spawn(move || serve_connection(&leaf, connection))?;
        Ok(())
    }

    /// Also removes the connections whose commands have finished.
    fn send_heartbeats(&mut self) {
        self.connections.retain(|entry| {
            entry
                .upgrade()
                .inspect(|connection| connection.send_heartbeat())
                .is_some()
        });
    }

    /// Returns whether every command has finished.
    fn drain_connections(&mut self) -> bool {
        self.leaf.interrupt_waits();
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        while !self.connections.is_empty() && Instant::now() < deadline {
            std::thread::sleep(DRAIN_POLL_INTERVAL);
            self.send_heartbeats();
        }
        self.connections.is_empty()
    }
}

fn serve_connection(leaf: &Leaf, connection: Arc<Connection>) {
    let Ok(request) = connection.start_request() else {
        return;
    };
    let exit_status = match Arguments::try_parse_from(&request.command_line) {
        Ok(arguments) => {
            let context = Context::new(
                &arguments.global,
                request.environment.clone(),
                connection.clone(),
            );
            let result = catch_unwind(AssertUnwindSafe(|| {
                run_request(leaf, &request, arguments.command, &context)
            }));
            result
                .unwrap_or_else(|_| Err(build_panic_error()))
                .map_or_else(|error| context.report_error(&error), |()| 0)
        }
        // The client has parsed the same command line, so it is another build.
        Err(_) => report_error(
            &build_version_error(&request),
            ErrorFormat::from_command_line(&request.command_line),
            &*connection,
        ),
    };
    let _ = connection.send_frame(Tag::Exit, &[exit_status]);
}

fn run_request(
    leaf: &Leaf,
    request: &Request,
    command: Command,
    context: &Context,
) -> ApiResult<()> {
    let session = Session::new(leaf, &request.tree_root);
    match command {
        Command::Daemon(DaemonCommand::Stop) => Ok(signal_hook::low_level::raise(SIGTERM)?),
        _ if request.version != protocol::VERSION => Err(build_version_error(request)),
        // A query uses no token, or with `--hub` the caller's own.
        Command::Leaf(command) if commands::is_query(&command) => {
            commands::run_leaf_command(command, &session, context)
        }
        _ if context
            .environment
            .token
            .as_ref()
            .is_some_and(|token| *token != leaf.node.get_config().token) =>
        {
            Err(build_token_error())
        }
        Command::Daemon(DaemonCommand::Start) => print_running(context),
        Command::Daemon(DaemonCommand::Run) => {
            let message = format!(
                "a daemon is already running for this leaf (pid {})",
                std::process::id()
            );
            Err(ApiError::new(ErrorCode::AlreadyExists, message)
                .with_hint("run `weir daemon stop` first"))
        }
        Command::Clone(arguments) => commands::clone::populate_leaf(&arguments, &session, context),
        Command::Leaf(command) => commands::run_leaf_command(command, &session, context),
        Command::Demo
        | Command::Verify { .. }
        | Command::Admin(_)
        | Command::Completions { .. } => Err(build_version_error(request)),
    }
}

fn build_version_error(request: &Request) -> ApiError {
    let message = format!(
        "the daemon (version {}) is another build of weir than this command (version {})",
        protocol::VERSION,
        request.version
    );
    ApiError::new(ErrorCode::Incompatible, message)
        .with_hint("run `weir daemon stop`, then `weir daemon start`")
}

/// The daemon pushes and fetches for all of its working trees over one connection, and so with one token.
fn build_token_error() -> ApiError {
    let message =
        "WEIR_TOKEN is not the token that this leaf's daemon uses, so the command was not run";
    ApiError::new(ErrorCode::InvalidState, message).with_hint(
        "to switch the leaf to WEIR_TOKEN, run `weir daemon stop`, then `weir daemon start`; to keep the daemon's token, unset WEIR_TOKEN",
    )
}

fn build_panic_error() -> ApiError {
    ApiError::new(
        ErrorCode::Internal,
        "the command panicked inside the daemon",
    )
    .with_hint("see .weir/daemon.log; run `weir daemon stop`, then `weir daemon start`")
}
