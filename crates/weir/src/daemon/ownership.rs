//! Whether the files that the daemon has open are still its leaf.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::fs::{Mode, OFlags};
use weir_lib::location::LeafLock;
use weir_lib::{ApiResult, PathContext};

/// The daemon's lock and socket file.
pub(crate) struct LeafOwnership {
    pub lock: LeafLock,
    socket_file: OwnedFd,
    has_deleted_socket: AtomicBool,
}

impl LeafOwnership {
    /// The daemon must be listening on `socket_path`.
    pub(crate) fn new(lock: LeafLock, socket_path: &Path) -> ApiResult<Self> {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let socket_file = rustix::fs::open(socket_path, flags, Mode::empty())
            .map_err(std::io::Error::from)
            .with_path(socket_path)?;
        Ok(LeafOwnership {
            lock,
            socket_file,
            has_deleted_socket: false.into(),
        })
    }

    /// Deletes the socket of a daemon that is stopping, which [`Self::exit_if_replaced`] then does not take for a restore.
    pub(crate) fn delete_socket(&self, socket_path: &Path) {
        self.has_deleted_socket.store(true, SeqCst);
        let _ = std::fs::remove_file(socket_path);
    }

    /// Ends the process if the leaf was deleted or moved, or a copy was restored over it. The paths
    /// may belong to another leaf by now, so nothing more is written to them.
    pub(crate) fn exit_if_replaced(&self) {
        // A restore that overwrites files in place keeps the lock's inode, but deletes the socket.
        let is_socket_deleted = rustix::fs::fstat(&self.socket_file)
            .is_ok_and(|status| status.st_nlink == 0)
            && !self.has_deleted_socket.load(SeqCst);
        if is_socket_deleted || self.lock.is_orphaned() {
            tracing::info!("the leaf was deleted, moved or replaced");
            weir_console::logging::flush_log();
            std::process::exit(0);
        }
    }
}
