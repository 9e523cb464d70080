//! What a hub tells others while it rebuilds its index, which takes minutes.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use weir_sync::{ErrorCode, SyncError, TransferMeter, TransferProgress};

use super::listener::{bind_listener, refuse_connection};
use crate::descriptors::{ACCEPT_RETRY_DELAY, get_handshake_limit};
use crate::error::NodeError;
use crate::tls::prepare_socket;

/// A rebuild that ends sooner is not reported.
const REPORT_DELAY: Duration = Duration::from_millis(500);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// For a handshake and its refusal.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a callback for the bytes that a rebuild of the index has read and has yet to read. It logs the progress, and
/// publishes it to `sender`.
pub(super) fn create_reporter(sender: watch::Sender<TransferProgress>) -> impl FnMut(u64, u64) {
    let start_time = Instant::now();
    let mut meter = TransferMeter::default();
    let mut next_log_time = REPORT_DELAY;
    move |done_bytes, remaining_bytes| {
        let now = start_time.elapsed();
        let progress = meter.record_progress(now, done_bytes, remaining_bytes);
        if now >= REPORT_DELAY {
            sender.send_replace(progress);
        }
        if now >= next_log_time {
            next_log_time = now + LOG_INTERVAL;
            tracing::info!("rebuilding the index: {progress}");
        }
    }
}

/// From the first report of `progress`, refuses every connection with it. So the hub is not taken for dead, and clients
/// still fail over at once.
pub(super) async fn report_index_rebuild(
    name: &str,
    address: SocketAddr,
    tls_config: Arc<rustls::ServerConfig>,
    mut progress: watch::Receiver<TransferProgress>,
) -> Result<Infallible, NodeError> {
    if progress.changed().await.is_err() {
        return std::future::pending().await;
    }
    let listener = bind_listener(address).await?;
    let acceptor = TlsAcceptor::from(tls_config);
    let mut connections = JoinSet::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        if connections.len() >= get_handshake_limit() {
            continue;
        }
        let message = format!(
            "{name} is recovering: it is rebuilding its index ({})",
            *progress.borrow()
        );
        let acceptor = acceptor.clone();
        connections.spawn(tokio::time::timeout(CONNECTION_TIMEOUT, async move {
            let stream = acceptor.accept(prepare_socket(socket)?).await?;
            refuse_connection(
                stream,
                SyncError::new(ErrorCode::Unavailable, message),
                "recovering",
            )
            .await
        }));
    }
}
