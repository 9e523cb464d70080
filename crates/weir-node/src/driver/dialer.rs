//! Outbound connections.

use std::io;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite};
use weir_sync::{ConnectionId, Endpoint, Input};

use super::DriverHandle;
use super::connection::{Connection, ConnectionHandle};
use crate::frame_progress::FrameProgress;
use crate::tls::{ClientStream, connect_to_hub};
use crate::unix_socket::connect_buffered;

/// What a node needs to reach an [`Endpoint`].
pub(crate) struct Dialer {
    /// It holds a hub's certificate, or none for a leaf.
    pub tls_config: Arc<rustls::ClientConfig>,
    pub relay_socket: Option<PathBuf>,
    /// Observes a leaf's connections to hubs.
    pub frame_progress: Option<Arc<FrameProgress>>,
}

impl Dialer {
    /// Connects in a new task. Dropping the result cancels the attempt or closes the connection.
    pub(super) fn start_connection(
        self: Arc<Self>,
        driver: &DriverHandle,
        id: ConnectionId,
        endpoint: Endpoint,
    ) -> ConnectionHandle {
        let (connection, handle) = Connection::new(driver.clone(), id, false);
        tokio::spawn(async move {
            match (endpoint, &self.relay_socket) {
                (Endpoint::Hub(hub), _) => {
                    let connect = connect_to_hub(self.tls_config.clone(), &hub);
                    let Some(progress) = &self.frame_progress else {
                        return connect_and_run(connection, connect).await;
                    };
                    connect_and_observe(connection, connect, progress).await;
                }
                (Endpoint::Relay, Some(path)) => {
                    connect_and_run(connection, connect_buffered(path)).await
                }
                (Endpoint::Relay, None) => {
                    connection.report_disconnection("no relay is configured")
                }
            }
        });
        handle
    }
}

async fn connect_and_run<S: AsyncRead + AsyncWrite + Send + 'static>(
    mut connection: Connection,
    connect: impl Future<Output = io::Result<S>>,
) {
    if let Some(stream) = wait_for_stream(&mut connection, connect).await {
        connection.run(stream).await;
    }
}

/// As [`connect_and_run`], and tells `progress` and the state machine when a slow frame advances.
async fn connect_and_observe(
    mut connection: Connection,
    connect: impl Future<Output = io::Result<ClientStream>>,
    progress: &FrameProgress,
) {
    let Some(stream) = wait_for_stream(&mut connection, connect).await else {
        return;
    };
    let socket = stream.get_ref().0.as_raw_fd();
    let stream = progress.observe_stream(stream, socket);
    let (driver, id) = (connection.driver.clone(), connection.id);
    let sample = stream.sample_frames(|| driver.send_input(Input::Delayed { connection: id }));
    tokio::select! {
        biased;
        () = connection.run(stream) => {}
        never = sample => match never {},
    }
}

/// Reports the result of `connect` to the state machine, unless that closes `connection` first.
async fn wait_for_stream<S>(
    connection: &mut Connection,
    connect: impl Future<Output = io::Result<S>>,
) -> Option<S> {
    let result = tokio::select! {
        result = connect => result,
        () = connection.wait_until_closed() => return None,
    };
    let stream = result
        .map_err(|error| connection.report_disconnection(error))
        .ok()?;
    connection.driver.send_input(Input::Connected {
        connection: connection.id,
    });
    Some(stream)
}
