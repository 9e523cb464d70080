//! What the kernel reports about the other end of a Unix socket.

use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use rustix::process::Pid;

/// The process that made or accepted a connection.
#[derive(Clone, Copy)]
pub(crate) struct PeerCredentials {
    /// `None` if the process is outside this PID namespace.
    pub pid: Option<Pid>,
    pub uid: u32,
}

impl PeerCredentials {
    /// Reads `SO_PEERCRED`. rustix's wrapper cannot represent the pid 0 of another namespace.
    pub(crate) fn read(stream: &UnixStream) -> io::Result<Self> {
        let mut credentials = libc::ucred {
            pid: 0,
            uid: 0,
            gid: 0,
        };
        let mut length = size_of::<libc::ucred>() as libc::socklen_t;
        // SAFETY: the descriptor is open, and `length` is the size of the buffer `credentials`.
        let status = unsafe {
            libc::getsockopt(
                stream.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_PEERCRED,
                (&raw mut credentials).cast(),
                &raw mut length,
            )
        };
        if status != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(PeerCredentials {
            uid: credentials.uid,
            pid: Pid::from_raw(credentials.pid),
        })
    }
}
