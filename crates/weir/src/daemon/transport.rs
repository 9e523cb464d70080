//! The byte stream from a client to the daemon.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use weir_lib::location::Location;
use weir_os::unix_socket::connect_unix_socket;

use super::peer::PeerCredentials;
use super::pipes::PipeStream;

pub(super) trait Transport: Read + Write + Send {
    /// Bounds each read and write, which then fails with `WouldBlock`.
    fn set_timeout(&mut self, timeout: Duration) -> io::Result<()>;
}

impl Transport for UnixStream {
    fn set_timeout(&mut self, timeout: Duration) -> io::Result<()> {
        self.set_write_timeout(Some(timeout))?;
        self.set_read_timeout(Some(timeout))
    }
}

impl Transport for PipeStream {
    fn set_timeout(&mut self, timeout: Duration) -> io::Result<()> {
        self.timeout = timeout;
        Ok(())
    }
}

/// Connects to the daemon's socket or, if this process may not, to its FIFOs within `timeout`.
pub(super) fn connect_to_daemon(
    location: &Location,
    timeout: Duration,
) -> io::Result<(Box<dyn Transport>, PeerCredentials)> {
    match connect_unix_socket(&location.get_socket_path()) {
        Ok(stream) => {
            let daemon = PeerCredentials::read(&stream)?;
            Ok((Box::new(stream), daemon))
        }
        Err(error) if is_denied(&error) && !location.is_sandboxed => {
            let stream = PipeStream::connect(&location.leaf_directory, timeout)?;
            let daemon = PeerCredentials {
                pid: None,
                uid: stream.read_owner()?,
            };
            Ok((Box::new(stream), daemon))
        }
        Err(error) => Err(error),
    }
}

/// Returns whether `error` is how a sandbox refuses `socket`, `connect` or `open`.
pub(super) fn is_denied(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::EPERM | libc::EACCES | libc::ENOSYS | libc::EAFNOSUPPORT)
    )
}
