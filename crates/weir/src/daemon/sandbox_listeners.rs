//! The socket of each sandboxed tree, and the upkeep of those trees.

use std::collections::HashMap;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::lchown;
use std::os::unix::net::UnixListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{Timespec, epoll};
use weir_format::limits::MAX_SANDBOX_CONNECTION_COUNT;
use weir_lib::location::SOCKET_FILE;
use weir_lib::{ApiError, ApiResult, ErrorCode, Leaf, PathContext, SandboxedTree};
use weir_os::threads::{get_core_count, map_on_threads};
use weir_os::unix_socket::bind_unix_socket;

use super::connection::Connection;
use super::handler::RequestHandler;

/// The most trees of which one round accepts a client, before the daemon turns to its other work.
const MAX_EVENT_COUNT: usize = 64;
/// How long the upkeep waits for the trees whose servers are running, and whose mounts are therefore almost always in place.
const RUNNING_SERVER_TIMEOUT: Duration = Duration::from_secs(1);

/// The tree that a connection belongs to. The listener and each connection hold a reference, which counts them.
pub(super) struct SandboxName(pub String);

/// They outlast each opening of the leaf.
pub(crate) struct SandboxListeners {
    /// It is readable while a client waits.
    pub poller: OwnedFd,
    listeners: Mutex<Listeners>,
    is_maintenance_running: AtomicBool,
}

#[derive(Default)]
struct Listeners {
    /// By the number that the poller reports.
    sockets: HashMap<u64, (UnixListener, Arc<SandboxName>)>,
    numbers: HashMap<String, u64>,
    last_number: u64,
}

impl SandboxListeners {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self {
            poller: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            listeners: Mutex::default(),
            is_maintenance_running: AtomicBool::new(false),
        })
    }

    /// Listens for exactly the sandboxed trees of `leaf`. A tree that fails does not affect the others.
    pub(super) fn synchronize(&self, leaf: &Leaf) -> ApiResult<()> {
        let mut guard = self.listeners.lock();
        let listeners = &mut *guard;
        let is_removed = |name: &String, _: &mut u64| leaf.sandboxes.get(name).is_none();
        for (_, number) in listeners.numbers.extract_if(is_removed) {
            listeners.sockets.remove(&number);
        }
        let mut result = Ok(());
        for tree in leaf.sandboxes.list() {
            if !listeners.numbers.contains_key(&tree.name) {
                result = result.and(self.listen(&tree, listeners));
            }
        }
        result
    }

    fn listen(&self, tree: &SandboxedTree, listeners: &mut Listeners) -> ApiResult<()> {
        let path = tree.get_public_directory().join(SOCKET_FILE);
        listeners.last_number += 1;
        let number = listeners.last_number;
        let bind = || {
            // It gets its name once its owner can connect.
            let temporary_path = path.with_extension("new");
            let socket = bind_unix_socket(&temporary_path)?;
            lchown(&temporary_path, tree.owner, tree.owner)?;
            std::fs::rename(&temporary_path, &path)?;
            socket.set_nonblocking(true)?;
            let data = epoll::EventData::new_u64(number);
            epoll::add(&self.poller, &socket, data, epoll::EventFlags::IN)?;
            Ok(socket)
        };
        let socket = bind().with_path(&path)?;
        let name = Arc::new(SandboxName(tree.name.clone()));
        listeners.sockets.insert(number, (socket, name));
        listeners.numbers.insert(tree.name.clone(), number);
        Ok(())
    }

    /// Accepts one client of each tree that has any, so that a flood delays no other tree.
    pub(super) fn accept_clients(&self) -> Vec<io::Result<Connection>> {
        let mut events = Vec::with_capacity(MAX_EVENT_COUNT);
        let buffer = rustix::buffer::spare_capacity(&mut events);
        if let Err(error) = epoll::wait(&self.poller, buffer, Some(&Timespec::default())) {
            return vec![Err(error.into())];
        }
        let listeners = self.listeners.lock();
        let mut connections = Vec::new();
        for event in events {
            let Some((socket, name)) = listeners.sockets.get(&event.data.u64()) else {
                continue;
            };
            let stream = match socket.accept() {
                Ok((stream, _)) => stream,
                Err(error) => {
                    connections.push(Err(error));
                    continue;
                }
            };
            if Arc::strong_count(name) <= MAX_SANDBOX_CONNECTION_COUNT {
                connections.push(Ok(Connection::from_sandbox(stream, name.clone())));
                continue;
            }
            let message =
                format!("this tree has {MAX_SANDBOX_CONNECTION_COUNT} connections to the daemon");
            let error = ApiError::new(ErrorCode::Unavailable, message)
                .with_hint("run the command again when others have ended");
            // The message fits an empty socket, so this does not block.
            let _ = Connection::new(stream).finish_request(Err::<(), _>(error));
        }
        connections
    }

    /// Mounts the trees that have no server, and finishes removals. That takes long, and so gets a thread.
    pub(super) fn start_maintenance(handler: &Arc<RequestHandler>) {
        let is_running = &handler.sandbox_listeners.is_maintenance_running;
        if is_running.swap(true, Ordering::Acquire) {
            return;
        }
        let thread_handler = handler.clone();
        let builder = std::thread::Builder::new().name("sandboxes".into());
        let result = builder.spawn(move || {
            let listeners = &thread_handler.sandbox_listeners;
            if let Some(Ok(leaf)) = thread_handler.leaf.try_read().as_deref() {
                listeners.maintain_trees(leaf);
            }
            (listeners.is_maintenance_running).store(false, Ordering::Release);
        });
        if result.is_err() {
            is_running.store(false, Ordering::Release);
        }
    }

    /// Does the work of [`Self::start_maintenance`] on this thread.
    pub(super) fn maintain_trees(&self, leaf: &Leaf) {
        // A paused server delays only the mounting of its own tree, so each tree with a server gets a thread that is not joined.
        let mut trees = leaf.sandboxes.list();
        trees.retain(|tree| tree.needs_mounting());
        let (sender, receiver) = mpsc::channel::<()>();
        for tree in trees.extract_if(.., |tree| tree.has_server()) {
            let sender = sender.clone();
            // Without the thread, the next round or the tree's next command mounts it.
            let _ = std::thread::Builder::new().spawn(move || {
                mount_tree(&tree);
                drop(sender);
            });
        }
        drop(sender);
        let Ok(_) = map_on_threads(&trees, get_core_count(), |tree| {
            mount_tree(tree);
            Ok::<_, std::convert::Infallible>(())
        });
        let _ = receiver.recv_timeout(RUNNING_SERVER_TIMEOUT);
        if let Err(error) = self.synchronize(leaf) {
            tracing::warn!(%error, "cannot listen for a tree");
        }
        leaf.sandboxes.finish_removals();
    }
}

fn mount_tree(tree: &SandboxedTree) {
    if let Err(error) = tree.mount() {
        tracing::warn!(%error, directory = %tree.directory.display(), "cannot mount a tree");
    }
}
