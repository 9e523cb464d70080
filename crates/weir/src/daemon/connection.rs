//! The daemon's end of one client's connection.

use std::io::{self, BufReader, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{SendFlags, send};
use serde::Serialize;
use weir_format::limits::MAX_COMMAND_FRAME_BYTES;
use weir_lib::ApiResult;
use weir_os::unix_socket::has_unread_data;

use super::peer::PeerCredentials;
use super::protocol::{
    Callback, CallbackResult, MAX_PAYLOAD_BYTES, MAX_PROOF_FILE_BYTES, Reply, Request,
    encode_message, read_message, read_payload,
};
use super::sandbox_listeners::SandboxName;

/// Carries one client's requests, one at a time.
pub(crate) struct Connection {
    stream: Arc<UnixStream>,
    reader: Mutex<BufReader<SharedStream>>,
    /// Keeps messages whole.
    write_lock: Mutex<()>,
    state: Mutex<ConnectionState>,
    wait_timer: Mutex<WaitTimer>,
    /// Whether the client had the daemon's mount namespace and root directory at its first request.
    pub has_own_view: OnceLock<bool>,
    /// Whether the running request has read input or written output, and so cannot be run again.
    pub has_streamed: AtomicBool,
    /// Whether the running request has yielded to an exchange of the store.
    pub needs_repetition: AtomicBool,
    /// Where its next run continues.
    pub continuation: weir_lib::operations::Continuation,
    /// Whether the other end of `stream` is this process's relay to a pair of FIFOs.
    pub is_relayed: bool,
    /// The tree whose socket accepted it, unless that was the leaf's.
    pub(super) sandbox: Option<Arc<SandboxName>>,
    /// The root of such a tree for the daemon and for the client. Errors and notices name the second.
    pub root_paths: Mutex<Option<(PathBuf, PathBuf)>>,
}

#[derive(Clone, Copy, PartialEq)]
enum ConnectionState {
    Idle,
    Running,
    /// The running request is the last.
    Closing,
    Closed,
}

#[derive(Default)]
struct WaitTimer {
    waiter_count: usize,
    start_time: Option<Instant>,
    /// The sum of the running request's finished waits.
    earlier_duration: Duration,
}

/// How long a request has waited for its client.
pub(super) struct ClientWait {
    pub current: Duration,
    pub total: Duration,
}

/// What has become of the replies that were written to a connection.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ReplyState {
    Read,
    Unread,
    /// The client has closed the connection without reading them all.
    Discarded,
}

impl Connection {
    /// Wraps an accepted socket.
    pub(crate) fn new(stream: UnixStream) -> Self {
        let stream = Arc::new(stream);
        Connection {
            reader: Mutex::new(BufReader::new(SharedStream(stream.clone()))),
            stream,
            write_lock: Mutex::default(),
            wait_timer: Mutex::default(),
            has_own_view: OnceLock::new(),
            has_streamed: AtomicBool::new(false),
            needs_repetition: AtomicBool::new(false),
            continuation: Default::default(),
            is_relayed: false,
            sandbox: None,
            root_paths: Mutex::default(),
            state: Mutex::new(ConnectionState::Idle),
        }
    }

    /// Wraps the socket of a client that uses the FIFOs.
    pub(crate) fn from_relay(stream: UnixStream) -> Self {
        Connection {
            is_relayed: true,
            ..Self::new(stream)
        }
    }

    /// Wraps the socket of a client of the sandboxed tree `name`.
    pub(super) fn from_sandbox(stream: UnixStream, name: Arc<SandboxName>) -> Self {
        Connection {
            sandbox: Some(name),
            ..Self::new(stream)
        }
    }

    /// Returns `None` unless the running request waits for the client to read a reply or to answer a callback.
    pub(super) fn get_client_wait(&self) -> Option<ClientWait> {
        let timer = self.wait_timer.lock();
        let current = timer.start_time?.elapsed();
        let total = timer.earlier_duration + current;
        Some(ClientWait { current, total })
    }

    /// Runs `wait`, which blocks for as long as the client likes. Calls may overlap.
    fn time_client_wait<T>(&self, wait: impl FnOnce() -> T) -> T {
        let mut timer = self.wait_timer.lock();
        timer.waiter_count += 1;
        timer.start_time.get_or_insert_with(Instant::now);
        let result = MutexGuard::unlocked(&mut timer, wait);
        timer.waiter_count -= 1;
        if timer.waiter_count == 0
            && let Some(start_time) = timer.start_time.take()
        {
            timer.earlier_duration += start_time.elapsed();
        }
        result
    }

    /// Sends `message` as a notice, unless the client has gone.
    pub(crate) fn send_notice(&self, message: &str) {
        let message = match &*self.root_paths.lock() {
            Some((own, client)) => {
                message.replace(&*own.to_string_lossy(), &client.to_string_lossy())
            }
            None => message.to_owned(),
        };
        let _ = self.send_reply(&Reply::Notice(message), &[]);
    }

    /// Waits for the client's next request.
    pub(crate) fn read_request(&self) -> io::Result<Request> {
        read_message(&mut *self.reader.lock(), MAX_COMMAND_FRAME_BYTES)
    }

    /// Tells the client that its request has started. This fails if the client has timed out
    /// meanwhile, so a daemon that was paused runs no stale request.
    pub(crate) fn start_request(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        if *state != ConnectionState::Idle {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        *state = ConnectionState::Running;
        drop(state);
        self.wait_timer.lock().earlier_duration = Duration::ZERO;
        self.send_reply(&Reply::Heartbeat {}, &[])
    }

    /// Sends the last reply to a request.
    pub(crate) fn finish_request(&self, result: ApiResult<impl Serialize>) -> io::Result<()> {
        let result = result.map_err(|error| match &*self.root_paths.lock() {
            Some((own, client)) => error.replace_path(own, client),
            None => error,
        });
        let line = encode_message(&result.map_or_else(Reply::Error, Reply::Result), &[]);
        // The state changes under the write lock, so that no heartbeat follows the last reply.
        let _guard = self.write_lock.lock();
        (&*self.stream).write_all(&line)?;
        let mut state = self.state.lock();
        match *state {
            ConnectionState::Idle | ConnectionState::Running => *state = ConnectionState::Idle,
            ConnectionState::Closing | ConnectionState::Closed => {
                *state = ConnectionState::Idle;
                drop(state);
                self.close_when_idle();
            }
        }
        Ok(())
    }

    /// Returns whether a request is running.
    pub(crate) fn is_running(&self) -> bool {
        matches!(
            *self.state.lock(),
            ConnectionState::Running | ConnectionState::Closing
        )
    }

    /// Closes the connection as soon as no request is running.
    pub(crate) fn close_when_idle(&self) {
        let mut state = self.state.lock();
        match *state {
            ConnectionState::Running => *state = ConnectionState::Closing,
            ConnectionState::Idle => {
                *state = ConnectionState::Closed;
                let line = encode_message(&Reply::<()>::Closed {}, &[]);
                let _ = send(&self.stream, &line, SendFlags::DONTWAIT);
                self.abort();
            }
            ConnectionState::Closing | ConnectionState::Closed => {}
        }
    }

    /// Closes the connection now, which fails the running request's reads and writes.
    pub(crate) fn abort(&self) {
        let _ = self.stream.shutdown(Shutdown::Both);
    }

    /// Sends a heartbeat for the running request unless that would block, in which case the client
    /// has other messages to read.
    pub(crate) fn send_heartbeat(&self) {
        if let Some(_guard) = self.write_lock.try_lock()
            && self.is_running()
        {
            // A message this small is sent whole or not at all.
            let line = encode_message(&Reply::<()>::Heartbeat {}, &[]);
            let _ = send(&self.stream, &line, SendFlags::DONTWAIT);
        }
    }

    /// Has the client do `callback`, and returns the bytes of its answer.
    pub(crate) fn run_callback(&self, callback: Callback) -> ApiResult<Vec<u8>> {
        let max_bytes = match callback {
            Callback::ReadFile { .. } => MAX_PROOF_FILE_BYTES,
            _ => MAX_PAYLOAD_BYTES,
        };
        let mut reader = self.reader.lock();
        self.send_reply(&Reply::Callback(callback), &[])?;
        let answer = self.time_client_wait(|| {
            read_message(&mut *reader, MAX_COMMAND_FRAME_BYTES).and_then(
                |result: CallbackResult| {
                    Ok((
                        read_payload(&mut *reader, result.byte_count, max_bytes)?,
                        result.error,
                    ))
                },
            )
        });
        // After a malformed answer, the start of the next message is unknown.
        let (payload, error) = answer.inspect_err(|_| self.close_when_idle())?;
        error.map_or(Ok(payload), Err)
    }

    /// Returns the client's process and user.
    pub(crate) fn read_peer(&self) -> io::Result<PeerCredentials> {
        let mut peer = PeerCredentials::read(&self.stream)?;
        if self.is_relayed {
            peer.pid = None;
        }
        Ok(peer)
    }

    /// Returns whether the client has closed the connection.
    pub(crate) fn is_disconnected(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.stream, PollFlags::empty())];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|ready_count| ready_count > 0)
    }

    /// Returns whether the client has read every reply from the socket.
    pub(crate) fn get_reply_state(&self) -> ReplyState {
        // Closing a socket with unread data sets the peer's error first, and then empties the queue.
        let has_unread_data = has_unread_data(&self.stream);
        let mut descriptors = [PollFd::new(&self.stream, PollFlags::empty())];
        let has_error = poll(&mut descriptors, Some(&Timespec::default())).is_err()
            || descriptors[0].revents().contains(PollFlags::ERR);
        match has_unread_data {
            Ok(true) if !has_error => ReplyState::Unread,
            Ok(false) if !has_error => ReplyState::Read,
            _ => ReplyState::Discarded,
        }
    }

    /// Sends `reply` and then `payload`, and blocks while the client is not reading.
    pub(crate) fn send_reply(&self, reply: &Reply, payload: &[u8]) -> io::Result<()> {
        let bytes = encode_message(reply, payload);
        self.time_client_wait(|| {
            let _guard = self.write_lock.lock();
            (&*self.stream).write_all(&bytes)
        })
    }
}

/// The reading half of a socket, without a second descriptor.
struct SharedStream(Arc<UnixStream>);

impl Read for SharedStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self.0).read(buffer)
    }
}
