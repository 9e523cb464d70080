//! Asynchronous connections to Unix sockets at paths of any length.

use std::io;
use std::path::Path;

use tokio::io::BufReader;
use weir_os::unix_socket::shorten_path;

use crate::frames::READ_BUFFER_BYTES;

/// Connects to the socket at `path` without blocking, even if its server is paused.
pub(crate) async fn connect_buffered(path: &Path) -> io::Result<BufReader<tokio::net::UnixStream>> {
    let (short_path, _directory) = shorten_path(path)?;
    Ok(BufReader::with_capacity(
        READ_BUFFER_BYTES,
        tokio::net::UnixStream::connect(short_path).await?,
    ))
}
