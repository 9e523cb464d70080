//! TLS 1.3 configurations. One port serves the wire protocol and HTTPS; ALPN selects between them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use weir_sync::HubAddress;

use crate::certificates::{CertifiedKey, format_hub_identity};
use crate::error::NodeError;

/// The ALPN name of the wire protocol. It has no version: the first message carries one, so that a
/// mismatch is refused with a readable error.
pub const WIRE_PROTOCOL: &[u8] = b"weir";
/// The ALPN name of the HTTP API, which also serves clients that offer no ALPN name.
pub const HTTP_PROTOCOL: &[u8] = b"http/1.1";

/// The kernel ends a connection whose other side has vanished or stopped reading for this long.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(60);

/// The same for an HTTP client that has stopped reading, such as a download into a pager.
const PAUSED_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(900);

/// The server's end of a TLS connection.
pub type ServerStream = tokio_rustls::server::TlsStream<TcpStream>;
/// The result of [`build_client_config`].
pub type ClientTlsConfig = Arc<ClientConfig>;
/// The client's end of a TLS connection.
pub type ClientStream = tokio_rustls::client::TlsStream<TcpStream>;

/// Builds a client configuration that trusts only `ca_certificate` and offers `protocol`. With a
/// `hub_key`, the client proves that it is a hub.
pub fn build_client_config(
    ca_certificate: &str,
    protocol: &[u8],
    hub_key: Option<&CertifiedKey>,
) -> Result<ClientTlsConfig, NodeError> {
    let builder = ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(describe_tls_error)?
        .with_root_certificates(build_root_store(ca_certificate)?);
    let mut config = match hub_key {
        Some(hub_key) => {
            let (chain, private_key) = parse_certified_key(hub_key)?;
            builder
                .with_client_auth_cert(chain, private_key)
                .map_err(describe_tls_error)?
        }
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![protocol.to_vec()];
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config))
}

/// Builds a hub's server configuration. A client certificate is optional, and verified if present.
pub(crate) fn build_server_config(
    ca_certificate: &str,
    hub_key: &CertifiedKey,
) -> Result<Arc<ServerConfig>, NodeError> {
    let provider = build_provider();
    let roots = Arc::new(build_root_store(ca_certificate)?);
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
        .allow_unauthenticated()
        .build()
        .map_err(describe_tls_error)?;
    let (chain, private_key) = parse_certified_key(hub_key)?;
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(describe_tls_error)?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, private_key)
        .map_err(describe_tls_error)?;
    config.alpn_protocols = vec![
        WIRE_PROTOCOL.to_vec(),
        HTTP_PROTOCOL.to_vec(),
        b"http/1.0".to_vec(),
    ];
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

/// Returns the name that the certificate of the hub `hub_name` must contain.
fn build_server_name(hub_name: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(format_hub_identity(hub_name)).map_err(|_| {
        io::Error::new(
            io::ErrorKind::InvalidInput,
            format!("invalid hub name {hub_name:?}"),
        )
    })
}

/// Connects to `hub` and verifies that the server is that hub. The caller bounds the time.
///
/// A certificate of another cluster or another hub fails with [`io::ErrorKind::PermissionDenied`].
pub async fn connect_to_hub(config: ClientTlsConfig, hub: &HubAddress) -> io::Result<ClientStream> {
    let server_name = build_server_name(&hub.name)?;
    // Only a hub has a client certificate, and it reaches its peers directly.
    let allows_proxy = !config.client_auth_cert_resolver.has_certs();
    let socket = prepare_socket(crate::tcp::connect_tcp(&hub.address, allows_proxy).await?)?;
    TlsConnector::from(config).connect(server_name, socket).await.map_err(|error| {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(cause)) => io::Error::new(
                io::ErrorKind::PermissionDenied,
                format!(
                    "the server at {} is not hub {} of this cluster: its certificate is invalid ({cause})",
                    hub.address, hub.name
                ),
            ),
            _ => error,
        }
    })
}

/// Disables Nagle's algorithm, and bounds the life of a dead connection.
pub(crate) fn prepare_socket(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, DEAD_PEER_TIMEOUT / 2)?;
    sockopt::set_tcp_keepintvl(&socket, DEAD_PEER_TIMEOUT / 6)?;
    sockopt::set_tcp_user_timeout(&socket, DEAD_PEER_TIMEOUT.as_millis() as u32)?;
    Ok(socket)
}

/// Lets an HTTP client pause for longer than a node, which has heartbeats, may.
pub(crate) fn allow_long_pauses(stream: &ServerStream) -> io::Result<()> {
    Ok(sockopt::set_tcp_user_timeout(
        stream.get_ref().0,
        PAUSED_DOWNLOAD_TIMEOUT.as_millis() as u32,
    )?)
}

pub(crate) fn build_root_store(ca_certificate: &str) -> Result<RootCertStore, NodeError> {
    let mut roots = RootCertStore::empty();
    roots
        .add(parse_pem("ca_certificate", ca_certificate)?)
        .map_err(|error| {
            NodeError::InvalidArgument(format!(
                "`ca_certificate` is not a valid certificate: {error}"
            ))
        })?;
    Ok(roots)
}

pub(crate) fn parse_certified_key(
    key: &CertifiedKey,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), NodeError> {
    let mut chain = vec![parse_pem("certificate", &key.certificate)?];
    chain.extend(
        CertificateDer::pem_slice_iter(key.certificate.as_bytes())
            .skip(1)
            .map_while(Result::ok),
    );
    Ok((chain, parse_pem("private_key", &key.private_key)?))
}

pub(crate) fn parse_pem<T: PemObject>(key_name: &str, text: &str) -> Result<T, NodeError> {
    T::from_pem_slice(text.as_bytes()).map_err(|error| {
        NodeError::InvalidArgument(format!("`{key_name}` is not valid PEM text: {error}"))
    })
}

#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, which docs/reference/deployment.md states"
)]
pub(crate) fn build_provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // A server prefers P-384 whenever both sides list it, and ring has no assembly for that curve.
    Arc::new(CryptoProvider {
        kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
        ..default_provider()
    })
}

pub(crate) fn describe_tls_error(error: impl std::fmt::Display) -> NodeError {
    NodeError::InvalidArgument(format!(
        "`certificate` and `private_key` are not usable for TLS: {error}"
    ))
}
