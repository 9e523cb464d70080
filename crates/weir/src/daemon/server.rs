//! The daemon: it owns the leaf, and serves each connection on a thread of its own.

use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use signal_hook::consts::{SIGINT, SIGTERM};
use weir_console::context::CommandContext;
use weir_console::memory::HeapTrimmer;
use weir_lib::location::{LeafLock, Location};
use weir_lib::operations::reclone::delete_retired_store;
use weir_lib::{ApiError, ApiResult, ErrorCode, Leaf, PathContext};
use weir_node::Connectivity;
use weir_os::lease::LEASE_BREAK_SIGNAL;
use weir_os::unix_socket::bind_unix_socket;

use super::connection::Connection;
use super::handler::RequestHandler;
use super::ownership::LeafOwnership;
use super::pipes::PipeListener;
use super::protocol::HEARTBEAT_INTERVAL;
use super::sandbox_listeners::SandboxListeners;

/// How long a stopping daemon lets running requests finish. Every operation is safe to interrupt.
pub(super) const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A sandbox's command is stalled after it has waited this long for its client in all, so a trickle does not hide it.
const SANDBOX_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Any other command is stalled after one wait of this length.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay between attempts to open a leaf that has failed.
const REOPEN_INTERVAL: Duration = Duration::from_secs(1);

/// Opens the leaf, prints that the daemon is running, and serves until it is stopped or the leaf is
/// deleted. After a failure of the store, it opens the leaf again for as long as that takes.
pub(crate) fn run_daemon(
    location: &Location,
    lock: LeafLock,
    context: &CommandContext,
) -> ApiResult<()> {
    weir_console::logging::initialize_logging(false)?;
    let (stop_receiver, stop_sender) = UnixStream::pair()?;
    for signal in [SIGINT, SIGTERM] {
        signal_hook::low_level::pipe::register(signal, stop_sender.try_clone()?)?;
    }
    let (read_signal_receiver, read_signal_sender) = UnixStream::pair()?;
    read_signal_receiver.set_nonblocking(true)?;
    signal_hook::low_level::pipe::register(LEASE_BREAK_SIGNAL, read_signal_sender)?;
    weir_console::process::unblock_signals();
    let stop_sender = Arc::new(stop_sender);
    let heap_trimmer = HeapTrimmer::start();
    let mut leaf = Ok(Leaf::open(&lock, Connectivity::Daemon, context)?);
    let socket_path = location.get_socket_path();
    let pid_path = location.get_pid_path();
    // The file is only for operators, so a full disk does not prevent the start.
    if let Err(error) = fs::write(&pid_path, format!("{}\n", std::process::id())) {
        tracing::warn!(%error, "cannot write {}", pid_path.display());
    }
    let pipe_listener = PipeListener::create(&location.leaf_directory)
        .inspect_err(
            |error| tracing::warn!(%error, "cannot create the FIFOs for sandboxed clients"),
        )
        .ok();
    let listener = bind_unix_socket(&socket_path).with_path(&socket_path)?;
    listener.set_nonblocking(true)?;
    let ownership = Arc::new(LeafOwnership::new(lock, &socket_path)?);
    let mut server = Server {
        stop_receiver,
        read_signal_receiver,
        pipe_listener,
        connections: Vec::new(),
        heap_trimmer,
        tree_maintenance_thread: None,
    };
    let sandbox_listeners = Arc::new(SandboxListeners::new()?);
    if let Ok(leaf) = &leaf {
        if let Err(error) = delete_retired_store(&leaf.directory) {
            tracing::warn!(%error, "cannot delete the store that a reclone has replaced");
        }
        sandbox_listeners.maintain_trees(leaf);
        leaf.announce_token(context);
        let session = weir_lib::Session::new(leaf, &location.tree_root);
        if let Err(error) = session.repair_git_directory(context) {
            tracing::warn!(%error, "cannot repair .git");
        }
    }
    // The process that started the daemon may have been killed.
    let text = super::format_running(std::process::id(), context);
    let _ = weir_console::console::try_write_stdout(text.as_bytes());
    loop {
        let handler = Arc::new(RequestHandler {
            leaf: leaf.into(),
            daemon_context: weir_lib::Context::clone(context),
            base_cache_sizer: Default::default(),
            command_generation: Default::default(),
            reclone_schedule: Default::default(),
            record_locks: Default::default(),
            unread_results: Default::default(),
            sandbox_listeners: sandbox_listeners.clone(),
            ownership: ownership.clone(),
            stop_sender: stop_sender.clone(),
        });
        let cause = server.accept_until_stopped(&listener, &handler);
        tracing::info!(?cause, "closing the leaf");
        match cause {
            StopCause::Requested => {
                drop(listener);
                server.pipe_listener = None;
                ownership.delete_socket(&socket_path);
                let _ = fs::remove_file(&pid_path);
                if !server.close_leaf(&handler) {
                    // The lock must outlast every thread that writes, so only the end of the
                    // process may release it.
                    weir_console::logging::flush_log();
                    std::process::exit(0);
                }
                return Ok(());
            }
            StopCause::NodeFailed => {
                while !server.close_leaf(&handler) {
                    // A client that neither reads nor answers must not keep the leaf closed.
                    for connection in server.connections.iter().filter_map(Weak::upgrade) {
                        connection.abort();
                    }
                }
                leaf = handler.reopen_leaf();
            }
        }
    }
}

/// Replaces the dead mounts of the open trees that have no token of their own, and closes the deleted ones.
fn maintain_open_trees(leaf: &Leaf) {
    leaf.trees.replace_dead_mounts();
    leaf.trees.release_deleted();
    leaf.git_directories.release_deleted();
}

#[derive(Debug, PartialEq)]
enum StopCause {
    Requested,

    /// A write or fsync failed, and the store recovers by being opened again.
    NodeFailed,
}

struct Server {
    stop_receiver: UnixStream,
    /// Becomes readable when a sandboxed client has asked for FIFOs.
    read_signal_receiver: UnixStream,
    pipe_listener: Option<PipeListener>,
    connections: Vec<Weak<Connection>>,
    heap_trimmer: HeapTrimmer,
    tree_maintenance_thread: Option<JoinHandle<()>>,
}

impl Server {
    fn accept_until_stopped(
        &mut self,
        listener: &UnixListener,
        handler: &Arc<RequestHandler>,
    ) -> StopCause {
        let poll_timeout = Timespec::try_from(HEARTBEAT_INTERVAL).expect("the interval is small");
        let start_time = Instant::now();
        let mut last_heartbeat_time = start_time;
        loop {
            let mut descriptors = vec![
                PollFd::new(listener, PollFlags::IN),
                PollFd::new(&self.stop_receiver, PollFlags::IN),
                PollFd::new(&self.read_signal_receiver, PollFlags::IN),
                PollFd::new(&handler.sandbox_listeners.poller, PollFlags::IN),
            ];
            let first_pipe_index = descriptors.len();
            let pipes = self
                .pipe_listener
                .iter()
                .flat_map(PipeListener::iterate_requests);
            descriptors.extend(pipes.map(|pipe| PollFd::new(pipe, PollFlags::IN)));
            // A signal interrupts the call, and the next one sees the pipe.
            let _ = poll(&mut descriptors, Some(&poll_timeout));
            let is_ready = |entry: &PollFd<'_>| !entry.revents().is_empty();
            let [
                is_client_waiting,
                is_stop_requested,
                has_file_signal,
                is_sandbox_waiting,
            ] = std::array::from_fn(|index| is_ready(&descriptors[index]));
            let open_pipe_index = descriptors[first_pipe_index..].iter().position(is_ready);
            let must_reopen = match handler.leaf.try_read().as_deref() {
                None => false,
                Some(Ok(leaf)) => leaf.node.get_stop_reason().is_some(),
                Some(Err(_)) => start_time.elapsed() >= REOPEN_INTERVAL,
            };
            handler.ownership.exit_if_replaced();
            if is_stop_requested {
                return StopCause::Requested;
            } else if must_reopen {
                return StopCause::NodeFailed;
            }
            let connection = match self.pipe_listener.as_mut().zip(open_pipe_index) {
                Some((pipes, index)) => Some(pipes.accept(index).map(Connection::from_relay)),
                None => is_client_waiting.then(|| Ok(Connection::new(listener.accept()?.0))),
            };
            // This changes the indexes of the FIFOs.
            if has_file_signal {
                self.handle_file_signal();
            }
            let mut connections = Vec::from_iter(connection);
            if is_sandbox_waiting {
                connections.extend(handler.sandbox_listeners.accept_clients());
            }
            for connection in connections {
                if let Err(error) =
                    connection.and_then(|connection| self.serve_client(connection, handler))
                {
                    tracing::warn!(%error, "cannot accept a client");
                    std::thread::sleep(DRAIN_POLL_INTERVAL);
                }
            }
            if last_heartbeat_time.elapsed() >= HEARTBEAT_INTERVAL {
                last_heartbeat_time = Instant::now();
                self.handle_file_signal();
                self.send_heartbeats();
                self.abort_stalled_commands(handler);
                self.maintain_leaf(handler);
            }
        }
    }

    /// Serves the processes that wait for FIFOs.
    fn handle_file_signal(&mut self) {
        let _ = io::Read::read(&mut self.read_signal_receiver, &mut [0; 256]);
        if let Some(Err(error)) = self.pipe_listener.as_mut().map(PipeListener::update_pairs) {
            tracing::warn!(%error, "cannot create the FIFOs for a sandboxed client");
        }
    }

    fn serve_client(
        &mut self,
        connection: Connection,
        handler: &Arc<RequestHandler>,
    ) -> io::Result<()> {
        let connection = Arc::new(connection);
        self.connections.push(Arc::downgrade(&connection));
        let result = std::thread::Builder::new().name("command".into()).spawn({
            let handler = handler.clone();
            let connection = connection.clone();
            move || handler.serve_connection(&connection)
        });
        if let Err(error) = &result {
            let message = format!("the daemon cannot start a thread: {error}");
            let error = ApiError::new(ErrorCode::Unavailable, message);
            connection.finish_request(Err::<(), _>(error.with_hint("run the command again")))?;
        }
        result.map(drop)
    }

    /// Also removes the connections that have ended.
    fn send_heartbeats(&mut self) {
        self.connections.retain(|entry| entry.strong_count() > 0);
        for connection in self.connections.iter().filter_map(Weak::upgrade) {
            connection.send_heartbeat();
        }
    }

    /// Ends each command that waits for its client, if its tree is removed, or if it is stalled and a reclone has failed
    /// for a running command. A command holds the store while it waits.
    fn abort_stalled_commands(&self, handler: &RequestHandler) {
        let is_reclone_blocked = std::mem::take(&mut handler.reclone_schedule.lock().is_blocked);
        let is_removed = |name: &str| matches!(handler.leaf.try_read().as_deref(), Some(Ok(leaf)) if leaf.sandboxes.get(name).is_none());
        for connection in self.connections.iter().filter_map(Weak::upgrade) {
            let Some(wait) = connection.get_client_wait() else {
                continue;
            };
            let must_abort = match &connection.sandbox {
                Some(name) => {
                    (is_reclone_blocked && wait.total >= SANDBOX_STALL_TIMEOUT)
                        || is_removed(&name.0)
                }
                None => is_reclone_blocked && wait.current >= STALL_TIMEOUT,
            };
            if must_abort {
                let peer = connection.read_peer().ok();
                let pid = peer.and_then(|peer| Some(peer.pid?.as_raw_pid()));
                tracing::warn!(pid, wait = ?wait.current, "ending a command whose client is stalled");
                connection.abort();
            }
        }
    }

    /// Replaces dead mounts, and releases unused memory.
    fn maintain_leaf(&mut self, handler: &Arc<RequestHandler>) {
        let leaf_guard = handler.leaf.try_read();
        let Some(Ok(leaf)) = leaf_guard.as_deref() else {
            return;
        };
        if leaf.sandboxes.needs_maintenance() {
            SandboxListeners::start_maintenance(handler);
        }
        handler.start_due_reclone(leaf);
        if !leaf.trees.has_mounted_trees() {
            maintain_open_trees(leaf);
        } else if (self.tree_maintenance_thread.as_ref()).is_none_or(JoinHandle::is_finished) {
            // It would wait for a paused server, and this thread accepts every tree's clients.
            let handler = handler.clone();
            let maintain = move || {
                if let Some(Ok(leaf)) = handler.leaf.try_read().as_deref() {
                    maintain_open_trees(leaf);
                }
            };
            self.tree_maintenance_thread = std::thread::Builder::new().spawn(maintain).ok();
        }
        let mut connections = self.connections.iter().filter_map(Weak::upgrade);
        if connections.any(|connection| connection.is_running()) {
            return;
        }
        if handler
            .base_cache_sizer
            .lock()
            .shrink_if_idle(leaf.node.store())
        {
            self.heap_trimmer.schedule_trim();
        }
        self.heap_trimmer.trim_if_grown();
    }

    /// Closes the connections and then the leaf. Returns `false`, with the leaf still open, if a
    /// request has not finished within [`DRAIN_TIMEOUT`].
    fn close_leaf(&mut self, handler: &RequestHandler) -> bool {
        for connection in self.connections.iter().filter_map(Weak::upgrade) {
            connection.close_when_idle();
        }

        let deadline = Instant::now() + DRAIN_TIMEOUT;
        while !self.connections.is_empty() {
            // A reclone may replace the leaf meanwhile.
            if let Some(Ok(leaf)) = handler.leaf.try_read().as_deref() {
                leaf.interrupt_waits();
            }
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(DRAIN_POLL_INTERVAL);
            self.send_heartbeats();
        }
        if let Ok(leaf) = &*handler.leaf.read() {
            leaf.close();
        }
        true
    }
}
