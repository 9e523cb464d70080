//! Outbound connections.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite};
use weir_sync::{ConnectionId, Endpoint, Input};

use super::DriverHandle;
use super::connection::{Connection, ConnectionHandle};
use crate::tls::connect_to_hub;
use crate::unix_socket::connect_buffered;

/// What a node needs to reach an [`Endpoint`].
pub(crate) struct Dialer {
    /// It holds a hub's certificate, or none for a leaf.
    pub tls_config: Arc<rustls::ClientConfig>,
    pub relay_socket: Option<PathBuf>,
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
                    connect_and_run(connection, connect_to_hub(self.tls_config.clone(), &hub))
                        .await;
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
    let result = tokio::select! {
        result = connect => result,
        () = connection.wait_until_closed() => return,
    };
    match result {
        Ok(stream) => {
            connection.driver.send_input(Input::Connected {
                connection: connection.id,
            });
            connection.run(stream).await;
        }
        Err(error) => connection.report_disconnection(error),
    }
}
