//! An HTTPS client that knows only what `client.toml` says.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use serde_json::Value;
use ureq::http::{HeaderMap, Request, Response};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::{Agent, AsSendBody, Body};

use super::openapi::check_exchange;
use crate::support::{Cluster, TEST_TIMEOUT, get_string};

/// Sends requests to one hub.
#[derive(Clone)]
pub struct Api {
    agent: Agent,
    url: String,
    authorization: String,
}

/// A whole response.
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
}

impl Api {
    /// Uses the cluster's certificate authority and write token.
    pub fn connect(cluster: &Cluster, hub_name: &str) -> Self {
        let authority =
            Certificate::from_pem(cluster.read_client_setting("ca_certificate").as_bytes())
                .unwrap();
        let config = Agent::config_builder()
            .tls_config(
                TlsConfig::builder()
                    .root_certs(RootCerts::new_with_certs(&[authority]))
                    .build(),
            )
            .proxy(None)
            .http_status_as_error(false)
            .timeout_global(Some(TEST_TIMEOUT));
        let authorization = format!("Bearer {}", cluster.read_client_setting("token"));
        Self {
            agent: config.build().into(),
            url: cluster.get_hub(hub_name).api_url,
            authorization,
        }
    }

    /// Returns a client that sends this `Authorization` header, or none if it is empty.
    pub fn with_authorization(&self, authorization: &str) -> Self {
        Self {
            authorization: authorization.to_owned(),
            ..self.clone()
        }
    }

    /// Sends a request, and returns the response with its body unread.
    pub fn start_request(
        &self,
        method: &str,
        target: &str,
        headers: &[(&str, &str)],
        body: impl AsSendBody,
    ) -> Result<Response<Body>, ureq::Error> {
        let request = Request::builder()
            .method(method)
            .uri(format!("{}{target}", self.url));
        let authorization = [("authorization", self.authorization.as_str())];
        let headers = headers
            .iter()
            .chain(&authorization)
            .filter(|(_, value)| !value.is_empty());
        self.agent.run(
            headers
                .fold(request, |request, &(name, value)| {
                    request.header(name, value)
                })
                .body(body)?,
        )
    }

    /// Sends a request, and checks the exchange against the OpenAPI document.
    #[track_caller]
    pub fn send(&self, method: &str, target: &str, body: &[u8]) -> Reply {
        let response = match method {
            "POST" | "PUT" => self.start_request(method, target, &[], body),
            _ => self.start_request(method, target, &[], ()),
        };
        let reply = Reply::read_from(response.unwrap());
        check_exchange(method, target, body, &reply);
        reply
    }

    #[track_caller]
    pub fn get(&self, target: &str) -> Reply {
        self.send("GET", target, b"")
    }

    #[track_caller]
    pub fn post_json(&self, target: &str, document: &Value) -> Reply {
        self.send("POST", target, document.to_string().as_bytes())
    }

    /// Stores a manifest and returns its id.
    #[track_caller]
    pub fn push_manifest(&self, manifest: &Value) -> String {
        get_string(
            &self.post_json("/v1/manifests", manifest).expect_json(),
            "id",
        )
    }

    /// Returns the array `key` of every page of `target`, which has a query string.
    #[track_caller]
    pub fn list_records(&self, target: &str, key: &str) -> Value {
        let mut page = self.get(target).expect_json();
        let mut records = Vec::new();
        loop {
            records.extend_from_slice(page[key].as_array().unwrap());
            match page["next_cursor"].as_str() {
                Some(cursor) => page = self.get(&format!("{target}&cursor={cursor}")).expect_json(),
                None => return records.into(),
            }
        }
    }
}

impl Reply {
    /// Reads the body to its end.
    pub fn read_from(response: Response<Body>) -> Self {
        let (parts, mut reader) = response.into_parts();
        let mut body = Vec::new();
        reader.as_reader().read_to_end(&mut body).unwrap();
        Self {
            status: parts.status.as_u16(),
            headers: parts.headers,
            body,
        }
    }

    /// Returns a header, or the empty string.
    pub fn get_header(&self, name: &str) -> &str {
        self.headers
            .get(name)
            .map_or("", |value| value.to_str().unwrap())
    }

    pub fn parse_json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    /// Asserts status 200 and returns the body.
    #[track_caller]
    pub fn expect_bytes(self) -> Vec<u8> {
        assert_eq!(self.status, 200, "{}", String::from_utf8_lossy(&self.body));
        self.body
    }

    /// Asserts status 200 and returns the document.
    #[track_caller]
    pub fn expect_json(self) -> Value {
        serde_json::from_slice(&self.expect_bytes()).unwrap()
    }

    /// Asserts the status and the error's code, and returns the error object.
    #[track_caller]
    pub fn expect_error(&self, expected_status: u16, expected_code: &str) -> Value {
        let error = self.parse_json()["error"].take();
        assert_eq!(
            (self.status, error["code"].as_str()),
            (expected_status, Some(expected_code)),
            "{error}"
        );
        assert_eq!(error["retryable"], self.headers.contains_key("retry-after"));
        error
    }
}

/// Returns a TLS connection to `hub_name` whose handshake is complete, for bytes that a stock client does not send.
#[allow(deprecated, reason = "the hubs use the ring provider too")]
pub fn connect_tls(cluster: &Cluster, hub_name: &str) -> impl Read + Write + use<> {
    let authority =
        Certificate::from_pem(cluster.read_client_setting("ca_certificate").as_bytes()).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(authority.der().into()).unwrap();
    let config = rustls::ClientConfig::builder_with_provider(
        rustls::crypto::ring::default_provider().into(),
    )
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_root_certificates(roots)
    .with_no_client_auth();
    let server_name = "127.0.0.1".try_into().unwrap();
    let mut connection = rustls::ClientConnection::new(Arc::new(config), server_name).unwrap();
    let url = cluster.get_hub(hub_name).api_url;
    let mut socket = TcpStream::connect(url.trim_start_matches("https://")).unwrap();
    socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    connection.complete_io(&mut socket).unwrap();
    rustls::StreamOwned::new(connection, socket)
}
