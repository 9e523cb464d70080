//! Reaches the directory that a dead mount covers, without showing it at the tree's path
//! (journal/design/replacing-a-dead-mount.md).

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::server::{detach_dead_mount, detach_mount, open_dead_mount};
use super::supervision::is_server_absent;
use super::worker::Worker;

/// A view of the file system in which no dead mount covers a tree's root.
pub struct UncoveredView {
    /// The dead mount, and a thread whose own mount namespace lacks it.
    namespace: Option<(OwnedFd, Worker)>,
}

impl UncoveredView {
    /// Returns a view for the canonical path `root`. Without a dead mount there, it is that of this thread.
    pub fn create(root: &Path) -> io::Result<Self> {
        let Some(dead_mount) = open_dead_mount(root)? else {
            return Ok(Self { namespace: None });
        };
        let path = root.to_owned();
        let result = Worker::start(move || {
            // SAFETY: the thread keeps sharing its descriptors.
            unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
            mount_change(
                "/",
                MountPropagationFlags::PRIVATE | MountPropagationFlags::REC,
            )?;
            while let Some(dead_mount) = open_dead_mount(&path)? {
                if !detach_mount(&dead_mount)? {
                    return Err(io::Error::other("the dead mount is locked"));
                }
            }
            Ok(())
        });
        let error = match result {
            Ok(worker) => {
                let namespace = Some((dead_mount, worker));
                return Ok(Self { namespace });
            }
            // A later attempt may have the thread, the memory or the descriptor.
            Err(error)
                if matches!(
                    error.raw_os_error(),
                    Some(libc::EAGAIN | libc::ENOMEM | libc::EMFILE | libc::ENFILE)
                ) =>
            {
                return Err(error);
            }
            // An outer tree's server has died. Its successor finds this tree by the dead mount.
            Err(error) if is_server_absent(&error) => return Err(error),
            Err(error) => error,
        };
        // A process in a chroot cannot make its namespace private.
        tracing::warn!(%error, "cannot create a mount namespace; detaching the dead mount first");
        detach_dead_mount(root)?;
        Ok(Self { namespace: None })
    }

    /// Whether [`Self::run`] uses a namespace of its own. A descriptor from there has no path afterwards.
    pub fn is_private(&self) -> bool {
        self.namespace.is_some()
    }

    /// Calls `work` in this view. A thread that it starts stays in the view.
    pub fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match &self.namespace {
            Some((_, worker)) => worker.run(work),
            None => work(),
        }
    }

    /// Detaches the dead mount that this view lacks, unless another process has.
    pub fn detach_dead_mount(&self) -> io::Result<()> {
        let mut dead_mounts = self.namespace.iter();
        dead_mounts.try_for_each(|(dead_mount, _)| detach_mount(dead_mount).map(drop))
    }
}
