//! Calls a hub's HTTP API.

use std::io::Read;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::Value;
use ureq::RequestBuilder;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::typestate::WithBody;

use super::{Failure, List, Node, Response};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Deserialize)]
struct ClientConfig {
    token: String,
    ca_certificate: String,
    hubs: Vec<HubAddress>,
}

#[derive(Deserialize)]
struct HubAddress {
    name: String,
    address: String,
}

/// A client of one hub.
#[derive(Clone)]
pub(crate) struct Hub {
    pub name: String,
    agent: ureq::Agent,
    url: String,
    authorization: String,
}

/// Creates a client for each hub in a `client.toml`.
pub(crate) fn load_hubs(path: &Path) -> Result<Vec<Hub>> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let config: ClientConfig = toml::from_str(&text)?;
    let roots =
        RootCerts::new_with_certs(&[Certificate::from_pem(config.ca_certificate.as_bytes())?]);
    let agent_config = ureq::Agent::config_builder()
        .tls_config(TlsConfig::builder().root_certs(roots).build())
        .proxy(None)
        .http_status_as_error(false)
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .timeout_recv_response(Some(RESPONSE_TIMEOUT))
        .timeout_global(Some(REQUEST_TIMEOUT))
        .build();
    let create_hub = |hub: HubAddress| Hub {
        name: hub.name,
        agent: agent_config.new_agent(),
        url: format!("https://{}", hub.address),
        authorization: format!("Bearer {}", config.token),
    };
    Ok(config.hubs.into_iter().map(create_hub).collect())
}

impl Hub {
    /// Returns a client of the same hub with the token `secret`.
    pub(crate) fn with_token(&self, secret: &str) -> Self {
        Self {
            authorization: format!("Bearer {secret}"),
            ..self.clone()
        }
    }
}

fn parse_json(body: &[u8]) -> Response {
    serde_json::from_slice(body).map_err(Failure::from_malformed)
}

fn read_body(response: Result<ureq::http::Response<ureq::Body>, ureq::Error>) -> Response<Vec<u8>> {
    let convert_error = |error| Failure::new("transport", error, true);
    let mut response = response.map_err(convert_error)?;
    let body = response
        .body_mut()
        .with_config()
        .limit(1 << 30)
        .read_to_vec()
        .map_err(convert_error)?;
    if response.status().is_success() {
        Ok(body)
    } else {
        Err(Failure::from_document(parse_json(&body)?))
    }
}

impl Hub {
    /// Sends a GET request and returns the body.
    pub(crate) fn get_bytes(&self, path: &str) -> Response<Vec<u8>> {
        let request = self.agent.get(format!("{}{path}", self.url));
        read_body(request.header("Authorization", &self.authorization).call())
    }

    /// Sends a GET request and returns a reader of the body, which fails after `timeout`.
    pub(crate) fn open_stream(&self, path: &str, timeout: Duration) -> Response<Box<dyn Read>> {
        let request = self
            .agent
            .get(format!("{}{path}", self.url))
            .header("Authorization", &self.authorization);
        match request
            .config()
            .timeout_recv_body(Some(timeout))
            .build()
            .call()
        {
            Ok(response) if response.status().is_success() => {
                Ok(Box::new(response.into_body().into_reader()))
            }
            response => read_body(response).map(|body| Box::new(std::io::Cursor::new(body)) as _),
        }
    }

    /// Sends a GET request and parses the body.
    pub(crate) fn get_json(&self, path: &str) -> Response {
        parse_json(&self.get_bytes(path)?)
    }

    /// Sends a POST request with a JSON body.
    pub(crate) fn post_json(&self, path: &str, body: &Value) -> Response {
        self.send_json(self.agent.post(format!("{}{path}", self.url)), body)
    }

    /// Sends a PUT request with a JSON body.
    pub(crate) fn put_json(&self, path: &str, body: &Value) -> Response {
        self.send_json(self.agent.put(format!("{}{path}", self.url)), body)
    }

    fn send_json(&self, request: RequestBuilder<WithBody>, body: &Value) -> Response {
        parse_json(&read_body(
            request
                .content_type("application/json")
                .header("Authorization", &self.authorization)
                .send(body.to_string()),
        )?)
    }
}

impl Node for Hub {
    fn get_name(&self) -> &str {
        &self.name
    }

    fn list_branches(&self) -> Response {
        self.get_json("/v1/branches")
    }

    fn get_page(&self, list: List, limit: usize, cursor: Option<&str>) -> Response {
        let route = match list {
            List::Timeline => "timeline",
            List::Heads => "leaves",
            List::Deferred => "deferred",
        };
        let escape = |cursor: &str| {
            cursor
                .bytes()
                .map(|byte| format!("%{byte:02x}"))
                .collect::<String>()
        };
        let cursor = cursor
            .map(|cursor| format!("&cursor={}", escape(cursor)))
            .unwrap_or_default();
        self.get_json(&format!("/v1/{route}?limit={limit}{cursor}"))
    }
}
