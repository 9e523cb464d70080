//! A Unix socket with a thread for each connection.

use std::io;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{Shutdown, shutdown};
use weir_os::unix_socket::bind_unix_socket;

use super::protocol::Channel;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

/// The open connections of a [`Listener`].
#[derive(Clone, Default)]
pub(super) struct Connections(Arc<Mutex<Vec<Weak<UnixStream>>>>);

impl Connections {
    /// Closes each connection once it has finished its request.
    pub(super) fn close_all(&self) {
        for stream in self.0.lock().iter().filter_map(Weak::upgrade) {
            let _ = shutdown(&*stream, Shutdown::Read);
        }
    }
}

/// Dropping it lets each connection finish its request, and waits for the threads.
pub(super) struct Listener {
    socket: Arc<UnixListener>,
    thread: Option<JoinHandle<()>>,
}

impl Listener {
    /// Calls `answer_request` on each connection to `path` until it fails.
    pub(super) fn start(
        path: &Path,
        connections: Connections,
        answer_request: impl Fn(&mut Channel) -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let socket = Arc::new(bind_unix_socket(path)?);
        let thread = thread::Builder::new()
            .name("mount-socket".to_owned())
            .spawn({
                let socket = Arc::clone(&socket);
                move || accept_connections(&socket, &connections, &answer_request)
            })?;
        Ok(Self {
            socket,
            thread: Some(thread),
        })
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if shutdown(&*self.socket, Shutdown::Read).is_ok()
            && let Some(thread) = self.thread.take()
        {
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }
}

fn is_shut_down(socket: &UnixListener) -> bool {
    let mut descriptors = [PollFd::new(socket, PollFlags::RDHUP)];
    poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
}

fn accept_connections(
    socket: &UnixListener,
    connections: &Connections,
    answer_request: &(impl Fn(&mut Channel) -> io::Result<()> + Sync),
) {
    thread::scope(|scope| {
        loop {
            let result = socket.accept().and_then(|(stream, _)| {
                let duplicate = Arc::new(stream.try_clone()?);
                let mut streams = connections.0.lock();
                streams.retain(|stream| stream.strong_count() > 0);
                streams.push(Arc::downgrade(&duplicate));
                thread::Builder::new().spawn_scoped(scope, move || {
                    let mut channel = Channel::new(stream);
                    while answer_request(&mut channel).is_ok() {}
                    drop(duplicate);
                })
            });
            match result {
                Ok(_) => {}
                // The socket has been shut down.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => break,
                // Without a free descriptor, accept(2) fails before it looks at the socket.
                Err(_) if is_shut_down(socket) => break,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection for a mounted tree");
                    thread::sleep(ACCEPT_RETRY_DELAY);
                }
            }
        }
        connections.close_all();
    });
}
