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

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use weir_format::Lane;
    use weir_sync::HubAddress;

    use super::*;
    use crate::WireClient;
    use crate::provision::{generate_cluster, generate_hub_config};
    use crate::tls::{build_client_config, build_server_config, connect_to_hub};

    #[tokio::test]
    async fn wire_and_http_clients_are_refused_with_the_progress() {
        let address = std::net::TcpListener::bind("127.0.0.1:0")
            .unwrap()
            .local_addr()
            .unwrap();
        let hubs =
            [("a", address.to_string()), ("b", "127.0.0.1:1".to_owned())].map(|(name, address)| {
                HubAddress {
                    name: name.to_owned(),
                    address,
                }
            });
        let (admin, client) = generate_cluster(hubs.to_vec()).unwrap();
        let config = generate_hub_config(&admin, "a").unwrap();
        let tls_config =
            build_server_config(&config.ca_certificate, &config.get_certified_key()).unwrap();
        let (sender, progress) = watch::channel(TransferProgress::default());
        sender.send_replace(TransferProgress {
            done_bytes: 100_000_000,
            remaining_bytes: 300_000_000,
            bytes_per_second: 5_000_000,
            remaining_seconds: Some(60),
        });
        let expected =
            "a is recovering: it is rebuilding its index (100 of 400 MB at 5 MB/s, 60 s left)";
        let check_refusals = async {
            let result = WireClient::connect(&client, &hubs[0], "agent", Lane::Small).await;
            assert!(
                matches!(result, Err(NodeError::Refused(error)) if error.message == expected && error.code.is_retryable())
            );
            let http_config =
                build_client_config(&client.ca_certificate, b"http/1.1", None).unwrap();
            let mut response = String::new();
            connect_to_hub(http_config, &hubs[0])
                .await
                .unwrap()
                .read_to_string(&mut response)
                .await
                .unwrap();
            assert!(response.starts_with("HTTP/1.1 503"), "{response}");
            assert!(
                response.contains(&format!(r#""code":"recovering","message":"{expected}""#)),
                "{response}"
            );
        };
        tokio::select! {
            biased;
            Err(error) = report_index_rebuild("a", address, tls_config, progress) => panic!("{error}"),
            () = check_refusals => {}
        }
    }
}
