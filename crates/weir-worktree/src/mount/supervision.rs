//! Examines and kills the server of a mounted tree without a request through its mount, which a paused one never answers.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{OpenTreeFlags, open_tree};
use rustix::process::{Signal, kill_process};
use weir_os::files::allow_absence;
use weir_os::unix_socket::connect_unix_socket;

use super::protocol::{Channel, ControlReply, ControlRequest};
use super::{CONTROL_SOCKET, MOUNT_DIRECTORY};
use crate::Result;
use crate::error::IoContext;

/// A server answers a request for its version on a thread of its own, whatever else it is doing.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

/// In the process of a server, the last token of [`send_leaf_token`].
pub(super) static LEAF_TOKEN: Mutex<Option<Option<String>>> = Mutex::new(None);

/// A directory as it is without the mounts below it.
pub struct UncoveredDirectory {
    path: PathBuf,
    _root: Option<OwnedFd>,
}

impl UncoveredDirectory {
    /// A process that may not mount gets `directory` itself.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        let mount = match open_tree(rustix::fs::CWD, directory, flags) {
            Err(Errno::PERM | Errno::INVAL | Errno::NOSYS) => None,
            result => Some(result?),
        };
        // Closing the clone detaches it, which waits for the kernel's lock on all mounts. That must not happen when the
        // process exits with the leaf's lock, so this keeps only a descriptor of its root.
        let open_root =
            |mount| rustix::fs::openat(mount, ".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let root: Option<OwnedFd> = mount.map(open_root).transpose()?;
        let get_path = |root: &OwnedFd| format!("/proc/self/fd/{}", root.as_raw_fd()).into();
        let path = root.as_ref().map_or_else(|| directory.to_owned(), get_path);
        Ok(Self { path, _root: root })
    }

    /// Returns a path that is valid in this process, while this value exists.
    pub fn get_path(&self) -> &Path {
        &self.path
    }
}

/// Returns whether a server of the tree at `root` is running or starting.
pub fn has_server(root: &Path) -> io::Result<bool> {
    match allow_absence(File::open(root.join(MOUNT_DIRECTORY)))?.map(|file| file.try_lock_shared())
    {
        None | Some(Ok(())) => Ok(false),
        Some(Err(TryLockError::WouldBlock)) => Ok(true),
        Some(Err(TryLockError::Error(error))) => Err(error),
    }
}

/// Returns `None` if no server listens.
fn connect_to_server(uncovered_root: &Path) -> io::Result<Option<Channel>> {
    match connect_unix_socket(&uncovered_root.join(MOUNT_DIRECTORY).join(CONTROL_SOCKET)) {
        Err(error) if is_server_absent(&error) => Ok(None),
        result => result.map(|stream| Some(Channel::new(stream))),
    }
}

/// Whether `error`, of a connection to a server's socket, says that none listens.
pub(super) fn is_server_absent(error: &io::Error) -> bool {
    use ErrorKind::*;
    matches!(
        error.kind(),
        NotFound | NotADirectory | ConnectionRefused | NotConnected | ConnectionAborted
    )
}

/// Returns whether the tree's server exists and does not answer. `uncovered_root` is in an [`UncoveredDirectory`].
pub fn is_server_paused(uncovered_root: &Path) -> Result<bool> {
    let send_request = || {
        let Some(mut channel) = connect_to_server(uncovered_root)? else {
            return Ok(false);
        };
        channel.stream().set_read_timeout(Some(RESPONSE_TIMEOUT))?;
        let reply = (channel.send_message(&ControlRequest::GetVersion))
            .and_then(|()| channel.receive_message::<ControlReply<u32>>());
        io::Result::Ok(reply.is_err_and(|error| error.kind() == ErrorKind::WouldBlock))
    };
    send_request().in_operation("connect to the server of", MOUNT_DIRECTORY.as_bytes())
}

/// Kills the tree's server, if it has one, and waits until that has ended. `uncovered_root` is in an [`UncoveredDirectory`].
pub fn kill_server(uncovered_root: &Path) -> Result<()> {
    const POLL_INTERVAL: Duration = Duration::from_millis(10);
    const MAX_POLL_COUNT: usize = 1000;
    let kill = || {
        let Some(channel) = connect_to_server(uncovered_root)? else {
            return Ok(());
        };
        // The file with the server's id may be outdated, as after a full disk.
        let peer = rustix::net::sockopt::socket_peercred(channel.stream())?;
        kill_process(peer.pid, Signal::KILL)?;
        // The daemon may start another server at once, so only this connection tells.
        for _ in 0..MAX_POLL_COUNT {
            if channel.is_closed() {
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        io::Result::Err(ErrorKind::TimedOut.into())
    };
    kill().in_operation("kill the server of", MOUNT_DIRECTORY.as_bytes())
}

/// Tells the tree's server which `WEIR_TOKEN` to give a daemon that it starts. An older server keeps that of its start.
pub fn send_leaf_token(root: &Path, token: Option<&str>) -> io::Result<()> {
    if let Some(mut channel) = connect_to_server(root)? {
        channel.stream().set_read_timeout(Some(RESPONSE_TIMEOUT))?;
        channel.send_message(&ControlRequest::SetLeafToken(token.map(str::to_owned)))?;
        // A server that does not know the request closes the connection, and a paused one reads it later.
        let _ = channel.receive_message::<ControlReply<()>>();
    }
    Ok(())
}

/// Returns the token that this process, a server, has last got from [`send_leaf_token`], if it has got that request.
pub fn get_leaf_token() -> Option<Option<String>> {
    LEAF_TOKEN.lock().clone()
}
