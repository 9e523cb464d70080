//! Accepting TLS connections, within limits, and routing each by its ALPN name.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use weir_format::limits::{MAX_HANDSHAKE_COUNT, MAX_HANDSHAKE_SECONDS};
use weir_sync::{ErrorCode, Message, SyncError};

use super::admin_connections::has_admin_token;
use super::handshake_pacer::HandshakePacer;
use super::{HttpHandler, HubHandle};
use crate::certificates::parse_hub_name;
use crate::descriptors::{ACCEPT_RETRY_DELAY, get_client_connection_limit, get_handshake_limit};
use crate::driver::peer_runtime::{get_peer_runtime, register_socket};
use crate::error::{IoContext, NodeError};
use crate::metrics::Stage;
use crate::storage::{RELEASE_POLL_INTERVAL, RELEASE_TIMEOUT};
use crate::tls::{ServerStream, WIRE_PROTOCOL, allow_long_pauses, prepare_socket};

/// How long a client that is over the limit gets to send its token, and then to read the refusal.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(500);
/// How many connections of the administrator a hub admits past its limit.
const RESERVED_CONNECTION_COUNT: usize = 8;
const OVERLOADED_MESSAGE: &str = "the hub is at its limit of client connections";

/// `[::]` means every interface: IPv4 and IPv6, or IPv4 alone on a kernel without IPv6.
fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        match TcpSocket::new_v6() {
            Ok(socket) => {
                rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
                socket
            }
            Err(error)
                if address.ip().is_unspecified()
                    && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) =>
            {
                return bind((Ipv4Addr::UNSPECIFIED, address.port()).into());
            }
            Err(error) => return Err(error),
        }
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_HANDSHAKE_COUNT as u32)
}

/// Listens on `address`, waiting briefly for a killed predecessor to release it.
pub(super) async fn bind_listener(address: SocketAddr) -> Result<TcpListener, NodeError> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    loop {
        match bind(address) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
            }
            result => return result.with_operation(|| format!("listen on {address}")),
        }
    }
}

/// Serves connections forever. Dropping the future ends them all.
///
/// At the handshake limit the oldest handshake is aborted, so that silent connections cannot keep peers out.
pub(super) async fn accept_connections(
    hub: &HubHandle,
    listener: TcpListener,
    tls_config: Arc<rustls::ServerConfig>,
    http_handler: HttpHandler,
) {
    let handshake_limit = get_handshake_limit();
    let admission = Admission {
        hub: hub.clone(),
        acceptor: TlsAcceptor::from(tls_config),
        pacer: Arc::new(HandshakePacer::new()),
        client_permits: Arc::new(Semaphore::new(get_client_connection_limit())),
        reserved_permits: Arc::new(Semaphore::new(RESERVED_CONNECTION_COUNT)),
    };
    let (mut handshakes, mut connections) = (JoinSet::new(), JoinSet::new());
    let mut handshakes_by_age = BTreeMap::new();
    let mut accepted_count = 0u64;
    loop {
        tokio::select! {
            biased;
            Some(_) = connections.join_next() => {}
            Some(result) = handshakes.join_next() => {
                let Ok((number, admitted)) = result else { continue };
                handshakes_by_age.remove(&number);
                if let Some(admitted) = admitted {
                    let is_peer = AdmittedConnection::is_peer(&admitted);
                    let task = serve_connection(hub.clone(), admitted, http_handler.clone());
                    let task = count_blocking_reads(hub.clone(), task);
                    match get_peer_runtime() {
                        Ok(runtime) if is_peer => connections.spawn_on(task, runtime),
                        _ => connections.spawn(task),
                    };
                }
            }
            result = listener.accept() => match result {
                Ok((socket, _)) => {
                    accepted_count += 1;
                    let handshake = admission.clone().admit_connection(socket);
                    let task = handshakes.spawn(async move { (accepted_count, handshake.await) });
                    handshakes_by_age.insert(accepted_count, task);
                    if handshakes_by_age.len() > handshake_limit {
                        handshakes_by_age.pop_first().inspect(|(_, oldest)| oldest.abort());
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
}

#[derive(Clone)]
struct Admission {
    hub: HubHandle,
    acceptor: TlsAcceptor,
    pacer: Arc<HandshakePacer>,
    client_permits: Arc<Semaphore>,
    reserved_permits: Arc<Semaphore>,
}

struct AdmittedConnection {
    stream: ServerStream,
    start_time: Instant,
    certified_hub: Option<String>,
    _client_permit: Option<OwnedSemaphorePermit>,
}

impl AdmittedConnection {
    fn is_peer(&self) -> bool {
        self.certified_hub.is_some() && is_wire_protocol(&self.stream)
    }
}

impl Admission {
    async fn admit_connection(self, socket: TcpStream) -> Option<AdmittedConnection> {
        let start_time = Instant::now();
        let handshake = run_handshake(&self.acceptor, &self.pacer, prepare_socket(socket).ok()?);
        let result =
            tokio::time::timeout(Duration::from_secs(MAX_HANDSHAKE_SECONDS), handshake).await;
        let metrics = self.hub.driver.metrics();
        let Ok(Ok(mut stream)) = result else {
            metrics.failed_handshakes.inc();
            return None;
        };
        metrics.observe(Stage::Handshake, start_time);
        let certified_hub = stream
            .get_ref()
            .1
            .peer_certificates()
            .and_then(<[_]>::first)
            .and_then(parse_hub_name);
        let mut client_permit = None;
        if certified_hub.is_none() {
            client_permit = self.client_permits.try_acquire_owned().ok();
            if client_permit.is_none()
                && tokio::time::timeout(REFUSAL_TIMEOUT, has_admin_token(&self.hub, &mut stream))
                    .await
                    == Ok(true)
            {
                client_permit = self.reserved_permits.try_acquire_owned().ok();
            }
            if client_permit.is_none() {
                metrics.connections_over_limit.inc();
                let error = SyncError::new(ErrorCode::Overloaded, OVERLOADED_MESSAGE);
                let refusal = refuse_connection(stream, error, "unavailable");
                let _ = tokio::time::timeout(REFUSAL_TIMEOUT, refusal).await;
                return None;
            }
        }
        Some(AdmittedConnection {
            stream,
            start_time,
            certified_hub,
            _client_permit: client_permit,
        })
    }
}

/// Does no work for a client that has left, as a leaf does when its own hub answers first. The busier this hub is, the
/// longer a connection waits for its turn, and the more of them that skips.
async fn run_handshake(
    acceptor: &TlsAcceptor,
    pacer: &HandshakePacer,
    socket: TcpStream,
) -> io::Result<ServerStream> {
    socket.readable().await?;
    pacer.wait_for_turn().await;
    if socket.ready(Interest::READABLE).await?.is_read_closed() {
        return Err(io::ErrorKind::ConnectionAborted.into());
    }
    pacer.measure_handshake(acceptor.accept(socket)).await
}

async fn count_blocking_reads(hub: HubHandle, task: impl Future<Output = ()>) {
    let mut task = std::pin::pin!(task);
    std::future::poll_fn(|context| {
        let mut poll = std::task::Poll::Pending;
        let read_count = weir_store::count_blocking_reads(|| poll = task.as_mut().poll(context));
        hub.driver.metrics().count_blocking_reads(read_count);
        poll
    })
    .await;
}

async fn serve_connection(hub: HubHandle, admitted: AdmittedConnection, http_handler: HttpHandler) {
    let AdmittedConnection {
        mut stream,
        start_time,
        certified_hub,
        _client_permit,
    } = admitted;
    if is_wire_protocol(&stream) {
        if certified_hub.is_some() {
            // Without a free descriptor, the clients' threads poll the socket.
            let _ = register_socket(stream.get_mut().0);
        }
        hub.driver.serve_connection(stream, certified_hub).await;
    } else if allow_long_pauses(&stream).is_ok() {
        http_handler(hub, stream, start_time).await;
    }
}

/// Tells the other side `error`, which has `http_code` in the HTTP API.
pub(super) async fn refuse_connection(
    mut stream: ServerStream,
    error: SyncError,
    http_code: &str,
) -> io::Result<u64> {
    let refusal = if is_wire_protocol(&stream) {
        Message::Refused(error).encode()
    } else {
        // The message is ASCII, which Rust and JSON quote alike.
        let error = format!(
            r#"{{"code":"{http_code}","message":{:?},"hint":null,"retryable":true}}"#,
            error.message
        );
        let head = "HTTP/1.1 503 Service Unavailable\r\ncontent-type: application/json\r\nconnection: close";
        format!("{head}\r\n\r\n{{\"error\":{error}}}").into()
    };
    stream.write_all(&refusal).await?;
    stream.shutdown().await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
}

pub(super) fn is_wire_protocol(stream: &ServerStream) -> bool {
    stream.get_ref().1.alpn_protocol() == Some(WIRE_PROTOCOL)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use weir_sync::HubAddress;

    use super::*;
    use crate::provision::{generate_cluster, generate_hub_config};
    use crate::tls::{build_client_config, build_server_config};

    /// Sends a ClientHello to a hub's handshake, and returns the key exchange group that the hub has chosen, if it
    /// answers.
    async fn send_client_hello(has_left: bool) -> Option<rustls::NamedGroup> {
        let hubs = ["a", "b"].map(|name| HubAddress {
            name: name.to_owned(),
            address: format!("{name}.test:1"),
        });
        let (admin, _) = generate_cluster(hubs.to_vec()).unwrap();
        let config = generate_hub_config(&admin, "a").unwrap();
        let server_config =
            build_server_config(&config.ca_certificate, &config.get_certified_key());
        let acceptor = TlsAcceptor::from(server_config.unwrap());
        let client_config = build_client_config(&config.ca_certificate, WIRE_PROTOCOL, None);
        let name = crate::certificates::format_hub_identity("a")
            .try_into()
            .unwrap();
        let mut client = rustls::ClientConnection::new(client_config.unwrap(), name).unwrap();
        let mut hello = Vec::new();
        client.write_tls(&mut hello).unwrap();

        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).await.unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        socket.write_all(&hello).await.unwrap();
        let (accepted, _) = listener.accept().await.unwrap();
        if has_left {
            socket.shutdown().await.unwrap();
            while !accepted
                .ready(Interest::READABLE)
                .await
                .unwrap()
                .is_read_closed()
            {
                tokio::task::yield_now().await;
            }
        }
        tokio::spawn(
            async move { run_handshake(&acceptor, &HandshakePacer::new(), accepted).await },
        );
        let mut answer = Vec::with_capacity(16 << 10);
        while socket
            .read_buf(&mut answer)
            .await
            .is_ok_and(|count| count > 0)
        {
            client
                .read_tls(&mut &std::mem::take(&mut answer)[..])
                .unwrap();
            client.process_new_packets().unwrap();
            if let Some(group) = client.negotiated_key_exchange_group() {
                return Some(group.name());
            }
        }
        None
    }

    #[tokio::test]
    async fn a_handshake_uses_x25519_and_is_skipped_if_the_client_has_left() {
        assert_eq!(
            send_client_hello(false).await,
            Some(rustls::NamedGroup::X25519)
        );
        assert_eq!(send_client_hello(true).await, None);
    }

    #[tokio::test]
    async fn the_unspecified_ipv6_address_accepts_ipv4() {
        let listener = bind_listener("[::]:0".parse().unwrap()).await.unwrap();
        let port = listener.local_addr().unwrap().port();
        TcpStream::connect((Ipv4Addr::LOCALHOST, port))
            .await
            .expect("the listener is dual-stack");
    }
}
