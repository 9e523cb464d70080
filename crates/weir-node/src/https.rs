//! An HTTPS listener for a server that is not a hub, and so has no certificate of the cluster.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;
use weir_format::limits::MAX_HANDSHAKE_SECONDS;

use crate::descriptors::{ACCEPT_RETRY_DELAY, get_client_connection_limit};
use crate::tls::{
    HTTP_PROTOCOL, ServerStream, build_provider, describe_tls_error, parse_certified_key,
    prepare_socket,
};
use crate::{CertifiedKey, IoContext, NodeError};

/// Generates a key, and a self-signed certificate for the DNS names or IP addresses `names`.
pub fn generate_certificate(names: Vec<String>) -> Result<CertifiedKey, NodeError> {
    let generated = rcgen::generate_simple_self_signed(names).map_err(|error| {
        NodeError::InvalidArgument(format!("cannot generate a certificate: {error}"))
    })?;
    Ok(CertifiedKey {
        certificate: generated.cert.pem(),
        private_key: generated.signing_key.serialize_pem(),
    })
}

/// A socket that accepts TLS 1.3 connections for HTTP/1.1.
pub struct HttpsListener {
    listener: TcpListener,
    acceptor: TlsAcceptor,
}

impl HttpsListener {
    /// Listens on `address`. The certificate of `key` may be followed by its intermediates.
    pub async fn bind(address: &str, key: &CertifiedKey) -> Result<Self, NodeError> {
        let (chain, private_key) = parse_certified_key(key)?;
        let mut config = rustls::ServerConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| {
                builder
                    .with_no_client_auth()
                    .with_single_cert(chain, private_key)
            })
            .map_err(describe_tls_error)?;
        config.alpn_protocols = vec![HTTP_PROTOCOL.to_vec()];
        let listener = TcpListener::bind(address)
            .await
            .with_operation(|| format!("listen on {address}"))?;
        Ok(Self {
            listener,
            acceptor: Arc::new(config).into(),
        })
    }

    /// Returns the address, with the port that the system chose.
    pub fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Runs `serve` for each connection, forever.
    pub async fn accept_connections<F>(
        self,
        serve: impl FnOnce(ServerStream) -> F + Clone + Send + 'static,
    ) where
        F: Future<Output = ()> + Send,
    {
        let permits = Arc::new(Semaphore::new(get_client_connection_limit()));
        loop {
            let permit = permits.clone().acquire_owned().await;
            let socket = match self
                .listener
                .accept()
                .await
                .and_then(|(socket, _)| prepare_socket(socket))
            {
                Ok(socket) => socket,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let handshake = tokio::time::timeout(
                Duration::from_secs(MAX_HANDSHAKE_SECONDS),
                self.acceptor.accept(socket),
            );
            let serve = serve.clone();
            tokio::spawn(async move {
                if let Ok(Ok(stream)) = handshake.await {
                    serve(stream).await;
                }
                drop(permit);
            });
        }
    }
}
