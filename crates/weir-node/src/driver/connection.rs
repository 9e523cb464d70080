//! The life of one connection: its send queue, and how it ends.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use weir_format::limits::MAX_SEND_QUEUE_BYTES;
use weir_sync::{ConnectionId, Input};

use super::receive::receive_frames;
use super::{DriverHandle, Event};
use crate::frames::write_parts;
use crate::metrics::Stage;

/// How long a closed connection may take to deliver its last frames.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PARTS_PER_WRITE: usize = 256;

/// The driver's end of a connection. Dropping it closes the connection.
pub(super) struct ConnectionHandle {
    frames: mpsc::UnboundedSender<Bytes>,
    queued_bytes: Arc<AtomicUsize>,
    _close_signal: oneshot::Sender<()>,
}

impl ConnectionHandle {
    /// Queues `frames`, and returns whether the queue is within its limit.
    pub(crate) fn enqueue_frames(&self, frames: Bytes) -> bool {
        let queued_bytes = self.queued_bytes.fetch_add(frames.len(), Ordering::Relaxed);
        // If the task has ended, its `Input::Disconnected` is already queued.
        let _ = self.frames.send(frames);
        queued_bytes <= MAX_SEND_QUEUE_BYTES
    }
}

/// The task's end of a connection.
pub(super) struct Connection {
    pub driver: DriverHandle,
    pub id: ConnectionId,
    is_client: bool,
    frames: mpsc::UnboundedReceiver<Bytes>,
    queued_bytes: Arc<AtomicUsize>,
    close_signal: oneshot::Receiver<()>,
}

impl Connection {
    /// `is_client` means that the other side connected to this node without a hub's certificate.
    pub(crate) fn new(
        driver: DriverHandle,
        id: ConnectionId,
        is_client: bool,
    ) -> (Self, ConnectionHandle) {
        let (frame_sender, frames) = mpsc::unbounded_channel();
        let (close_sender, close_signal) = oneshot::channel();
        let queued_bytes = Arc::<AtomicUsize>::default();
        let handle = ConnectionHandle {
            frames: frame_sender,
            queued_bytes: queued_bytes.clone(),
            _close_signal: close_sender,
        };
        (
            Self {
                driver,
                id,
                is_client,
                frames,
                queued_bytes,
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
    pub(crate) async fn run(self, stream: impl AsyncRead + AsyncWrite) {
        let Self {
            driver,
            id,
            is_client,
            frames,
            queued_bytes,
            close_signal,
        } = self;
        let (mut read_half, write_half) = tokio::io::split(stream);
        let mut send = pin!(send_frames(&driver, write_half, frames, &queued_bytes));
        let (error, is_sent) = tokio::select! {
            biased;
            _ = close_signal => (None, false),
            result = &mut send => (result.err(), true),
            error = receive_frames(&driver, id, is_client, &mut read_half) => (Some(error), false),
        };
        if let Some(error) = error {
            return driver.send_input(Input::Disconnected {
                connection: id,
                reason: error.to_string(),
            });
        }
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
        stream: impl AsyncRead + AsyncWrite,
        certified_hub: Option<String>,
    ) {
        let id = self.allocate_inbound_id();
        let (connection, handle) = Connection::new(self.clone(), id, certified_hub.is_none());
        self.send_event(Event::Accepted {
            connection: id,
            certified_hub,
            handle,
        });
        connection.run(stream).await;
    }
}

/// Writes all that is queued in one call, so the number of writes falls as the load rises.
async fn send_frames(
    driver: &DriverHandle,
    mut stream: impl AsyncWrite + Unpin,
    mut frames: mpsc::UnboundedReceiver<Bytes>,
    queued_bytes: &AtomicUsize,
) -> io::Result<()> {
    let mut parts = Vec::new();
    while frames.recv_many(&mut parts, MAX_PARTS_PER_WRITE).await > 0 {
        let start_time = Instant::now();
        write_parts(&mut stream, &parts).await?;
        driver.metrics().observe(Stage::Send, start_time);
        queued_bytes.fetch_sub(
            parts.drain(..).map(|part| part.len()).sum(),
            Ordering::Relaxed,
        );
    }
    stream.shutdown().await
}
