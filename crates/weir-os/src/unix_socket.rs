//! Unix sockets at paths of any length.
//!
//! `sockaddr_un` holds 107 bytes. A longer path is reached through a descriptor of its directory.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

const MAX_SOCKET_PATH_BYTES: usize = 107;

/// Listens on `path` with mode 0600, replacing a stale socket file. The caller must hold the lock that
/// makes it the only server of `path`.
pub fn bind_unix_socket(path: &Path) -> io::Result<UnixListener> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    let (short_path, _directory) = shorten_path(path)?;
    let listener = UnixListener::bind(short_path)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o600))?;
    Ok(listener)
}

/// Connects to the socket at `path`.
pub fn connect_unix_socket(path: &Path) -> io::Result<UnixStream> {
    let (short_path, _directory) = shorten_path(path)?;
    UnixStream::connect(short_path)
}

/// Returns whether the peer of `stream` has yet to read some of what was written to it.
pub fn has_unread_data(stream: &UnixStream) -> io::Result<bool> {
    let mut queue_size: libc::c_int = 0;
    // SAFETY: `SIOCOUTQ`, which has the number of `TIOCOUTQ`, writes one `int`.
    if unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut queue_size) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // The kernel counts the memory of whole buffers, and keeps 1 while it releases the last of them.
    Ok(queue_size > 1)
}

/// Returns a path that fits a socket address, and the descriptor that must stay open while it is used.
pub fn shorten_path(path: &Path) -> io::Result<(PathBuf, Option<File>)> {
    match path.parent().zip(path.file_name()) {
        Some((parent, file_name)) if path.as_os_str().len() > MAX_SOCKET_PATH_BYTES => {
            let directory = File::open(parent.join("."))?;
            let short_path = Path::new("/proc/self/fd")
                .join(directory.as_raw_fd().to_string())
                .join(file_name);
            Ok((short_path, Some(directory)))
        }
        _ => Ok((path.to_owned(), None)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_path_is_bound_connected_and_bound_again() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("d".repeat(200));
        fs::create_dir(&directory).unwrap();
        let path = directory.join("feed.sock");
        drop(bind_unix_socket(&path).unwrap());
        let listener = bind_unix_socket(&path).unwrap();
        let _client = connect_unix_socket(&path).unwrap();
        listener.accept().unwrap();
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
}
