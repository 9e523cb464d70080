//! Updates a working tree's `.git` when a process opens it.

use std::io::{self, Read};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use weir_os::lease::LEASE_BREAK_SIGNAL;

use super::handler::RequestHandler;

pub(super) struct GitReaders {
    /// Becomes readable when a process has opened a leased file.
    pub signal_receiver: UnixStream,
}

impl GitReaders {
    pub(super) fn register() -> io::Result<Self> {
        let (signal_receiver, signal_sender) = UnixStream::pair()?;
        signal_receiver.set_nonblocking(true)?;
        signal_hook::low_level::pipe::register(LEASE_BREAK_SIGNAL, signal_sender)?;
        Ok(Self { signal_receiver })
    }

    /// Starts a thread for each `.git` that may have a reader. Calling it periodically too makes up for a signal that
    /// came while the leaf was closed, or while no thread could be started.
    pub(super) fn start_updates(&self, handler: &Arc<RequestHandler>) {
        let has_signal = (&self.signal_receiver).read(&mut [0; 256]).is_ok();
        let tree_roots = match handler.leaf.try_read().as_deref() {
            Some(Ok(leaf)) => leaf.git_directories.list_roots_with_readers(has_signal),
            _ => return,
        };
        for tree_root in tree_roots {
            let handler = handler.clone();
            let result = std::thread::Builder::new()
                .name("git".into())
                .spawn(move || {
                    if let Ok(leaf) = &*handler.leaf.read() {
                        handler
                            .base_cache_sizer
                            .lock()
                            .handle_command(leaf.node.store());
                        leaf.git_directories.serve_readers(&tree_root, leaf);
                    }
                });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot start a thread to update .git");
            }
        }
    }
}
