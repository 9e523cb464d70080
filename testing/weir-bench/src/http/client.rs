//! A keep-alive HTTPS client of one hub.

use std::io::Read;

use anyhow::{Result, ensure};
use serde_json::Value;
use ureq::http::Request;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::{Agent, AsSendBody, BodyReader};
use weir_node::ClientConfig;

pub(super) struct Client {
    agent: Agent,
    url: String,
    authorization: String,
}

impl Client {
    pub(super) fn new(config: &ClientConfig, hub_index: usize) -> Result<Self> {
        let roots =
            RootCerts::new_with_certs(&[Certificate::from_pem(config.ca_certificate.as_bytes())?]);
        let tls_config = TlsConfig::builder().root_certs(roots).build();
        let agent = Agent::config_builder()
            .tls_config(tls_config)
            .proxy(None)
            .http_status_as_error(false);
        Ok(Self {
            agent: agent.build().into(),
            url: format!(
                "https://{}",
                config.hubs[hub_index % config.hubs.len()].address
            ),
            authorization: format!("Bearer {}", config.token),
        })
    }

    /// Returns the body of a successful response.
    pub(super) fn send(
        &self,
        method: &str,
        target: &str,
        body: impl AsSendBody,
    ) -> Result<BodyReader<'static>> {
        let request = Request::builder()
            .method(method)
            .uri(format!("{}{target}", self.url));
        let mut response = self.agent.run(
            request
                .header("authorization", &self.authorization)
                .body(body)?,
        )?;
        ensure!(
            response.status() == 200,
            "{method} {target}: {}",
            response.body_mut().read_to_string()?
        );
        Ok(response.into_body().into_reader())
    }

    pub(super) fn get_bytes(&self, target: &str) -> Result<Vec<u8>> {
        read_all(self.send("GET", target, ())?)
    }

    pub(super) fn get_json(&self, target: &str) -> Result<Value> {
        Ok(serde_json::from_slice(&self.get_bytes(target)?)?)
    }

    pub(super) fn post(&self, target: &str, body: &[u8]) -> Result<Value> {
        Ok(serde_json::from_slice(&read_all(
            self.send("POST", target, body)?,
        )?)?)
    }
}

fn read_all(mut reader: impl Read) -> Result<Vec<u8>> {
    let mut body = Vec::new();
    reader.read_to_end(&mut body)?;
    Ok(body)
}
