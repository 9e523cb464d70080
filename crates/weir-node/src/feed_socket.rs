//! The Unix socket on which a daemon serves its feed to the other leaves of its machine.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tokio::io::BufReader;
use tokio::net::UnixListener;
use tokio::sync::Semaphore;
use weir_os::unix_socket::bind_unix_socket;

use crate::descriptors::{ACCEPT_RETRY_DELAY, get_client_connection_limit};
use crate::driver::DriverHandle;
use crate::frames::READ_BUFFER_BYTES;

/// Listens on `path`, in the current tokio runtime.
pub(crate) fn bind_feed_socket(path: &Path) -> io::Result<UnixListener> {
    let listener = bind_unix_socket(path)?;
    listener.set_nonblocking(true)?;
    UnixListener::from_std(listener)
}

/// Hands each connection to `driver`, until the runtime ends.
pub(crate) async fn serve_feed(driver: DriverHandle, listener: UnixListener) {
    let connection_permits = Arc::new(Semaphore::new(get_client_connection_limit()));
    loop {
        match listener.accept().await {
            // A leaf that is refused here takes its feed from a hub.
            Ok((stream, _)) => {
                let Ok(permit) = connection_permits.clone().try_acquire_owned() else {
                    continue;
                };
                let driver = driver.clone();
                tokio::spawn(async move {
                    driver
                        .serve_connection(BufReader::with_capacity(READ_BUFFER_BYTES, stream), None)
                        .await;
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection to the feed socket");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
