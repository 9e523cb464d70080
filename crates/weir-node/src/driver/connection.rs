//! The life of one connection: how it starts and ends.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;
use weir_sync::{ConnectionId, Input};

use super::receive::receive_frames;
use super::send_queue::SendQueue;
use super::{DriverHandle, Event};
use crate::fairness::Client;
use crate::metrics::Stage;

/// How long a closed connection may take to deliver its last frames.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// A hub's client, once its hello has been authenticated.
pub(super) type ClientCell = Arc<OnceLock<Arc<Client>>>;

/// The driver's end of a connection. Dropping it closes the connection.
pub(super) struct ConnectionHandle {
    pub queue: SendQueue,
    pub client: ClientCell,
    _close_signal: oneshot::Sender<()>,
}

/// The task's end of a connection.
pub(super) struct Connection {
    pub driver: DriverHandle,
    pub id: ConnectionId,
    is_client: bool,
    client: ClientCell,
    queue: SendQueue,
    close_signal: oneshot::Receiver<()>,
}

impl Connection {
    /// `is_client` means that the other side connected to this node without a hub's certificate.
    pub(crate) fn new(
        driver: DriverHandle,
        id: ConnectionId,
        is_client: bool,
    ) -> (Self, ConnectionHandle) {
        let (close_sender, close_signal) = oneshot::channel();
        let queue = SendQueue::default();
        let handle = ConnectionHandle {
            queue: queue.clone(),
            client: ClientCell::default(),
            _close_signal: close_sender,
        };
        (
            Self {
                driver,
                id,
                is_client,
                client: handle.client.clone(),
                queue,
                close_signal,
            },
            handle,
        )
    }

    pub(crate) async fn wait_until_closed(&mut self) {
        let _ = (&mut self.close_signal).await;
    }

    pub(crate) fn report_disconnection(&self, reason: impl ToString) {
        self.driver.send_input(Input::Disconnected {
            connection: self.id,
            reason: reason.to_string(),
        });
    }

    /// Moves frames in both directions until either side closes the connection.
    pub(crate) async fn run(self, stream: impl AsyncRead + AsyncWrite + Send + 'static) {
        let Self {
            driver,
            id,
            is_client,
            client,
            queue,
            close_signal,
        } = self;
        let (mut read_half, write_half) = tokio::io::split(stream);
        let observer = driver.clone();
        let observe_write = move |start_time| observer.metrics().observe(Stage::Send, start_time);
        let mut send = pin!(queue.send_frames(write_half, observe_write));
        let (error, is_sent) = tokio::select! {
            biased;
            _ = close_signal => (None, false),
            result = &mut send => (result.err(), true),
            error = receive_frames(&driver, id, is_client.then_some(client), &mut read_half) => (Some(error), false),
        };
        if let Some(error) = error {
            return driver.send_input(Input::Disconnected {
                connection: id,
                reason: error.to_string(),
            });
        }
        queue.close();
        // Closing a socket that has unread input sends a reset, which can destroy the last frame (usually
        // the reason for a refusal) before the other side has read it.
        let mut sink = tokio::io::sink();
        let finish_sending = async { is_sent || send.await.is_ok() };
        let finish =
            async { tokio::join!(finish_sending, tokio::io::copy(&mut read_half, &mut sink)) };
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, finish).await;
    }
}

impl DriverHandle {
    /// Hands an accepted `stream` to the state machine, and returns when the connection has ended.
    pub(crate) async fn serve_connection(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        certified_hub: Option<String>,
    ) {
        let id = self.allocate_inbound_id();
        let driver = match certified_hub {
            Some(_) => self.clone(),
            None => self.create_client_handle(),
        };
        let (connection, handle) = Connection::new(driver, id, certified_hub.is_none());
        connection.driver.send_event(Event::Accepted {
            connection: id,
            certified_hub,
            handle,
        });
        connection.run(stream).await;
    }
}
