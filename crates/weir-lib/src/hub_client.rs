//! A blocking client of one hub's queries.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::http::request::Builder;
use hyper::{Request, Response, header};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;
use weir_format::{Id, escape_path};
use weir_git::{ImportMatches, ImportQuery};
use weir_node::ClientConfig;
use weir_node::tls::{ClientTlsConfig, HTTP_PROTOCOL, build_client_config, connect_to_hub};
use weir_sync::{HubAddress, Membership};

use crate::{
    ApiError, ApiResult, BlameResult, BranchList, DeferredPage, DeferredQuery, ErrorCode,
    ErrorDocument, FilesPage, HeadsPage, HeadsQuery, HubStatus, LandingStatus, LogPage, LogQuery,
    PageRequest, Queries, Revision,
};

type Connection = SendRequest<Full<Bytes>>;

/// Answers [`Queries`] from one hub and no other. Its methods block, so they must not run on a tokio runtime.
pub struct HubClient {
    hub: HubAddress,
    authorization: header::HeaderValue,
    timeout: Duration,
    deadline: Option<Instant>,
    tls_config: ClientTlsConfig,
    connection: Mutex<Connection>,
    runtime: Runtime,
}

impl HubClient {
    /// Connects to the hub `hub_name` of `config`. `timeout` bounds the connection and each later silence.
    pub fn connect(config: &ClientConfig, hub_name: &str, timeout: Duration) -> ApiResult<Self> {
        Self::connect_to_address(config, config.find_hub(hub_name)?.clone(), timeout)
    }

    /// Like [`HubClient::connect`], for a hub that `config` need not list.
    pub fn connect_to_address(
        config: &ClientConfig,
        hub: HubAddress,
        timeout: Duration,
    ) -> ApiResult<Self> {
        Self::connect_until(config, hub, timeout, None)
    }

    /// Like [`HubClient::connect_to_address`], and no wait lasts past `deadline`.
    pub(crate) fn connect_until(
        config: &ClientConfig,
        hub: HubAddress,
        timeout: Duration,
        deadline: Option<Instant>,
    ) -> ApiResult<Self> {
        let tls_config = build_client_config(&config.ca_certificate, HTTP_PROTOCOL, None)?;
        let authorization = format!("Bearer {}", config.token).try_into().map_err(|_| {
            ApiError::new(
                ErrorCode::Unauthenticated,
                "the token contains a control character",
            )
        })?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let connection = run_with_timeout(
            &runtime,
            &hub,
            limit_timeout(timeout, deadline),
            open_connection(tls_config.clone(), &hub),
        )?;
        Ok(Self {
            hub,
            authorization,
            timeout,
            deadline,
            tls_config,
            connection: Mutex::new(connection),
            runtime,
        })
    }

    /// Returns the hub's status. A recovering hub answers this too.
    pub fn get_status(&self) -> ApiResult<HubStatus> {
        self.get_json("/v1/status")
    }

    /// Returns the hub's name.
    pub(crate) fn get_name(&self) -> &str {
        &self.hub.name
    }

    /// Fails unless the hub acknowledges pushes. Any other may lack the newest ones.
    pub fn check_health(&self) -> ApiResult<()> {
        self.copy_body(self.send_request("/healthz")?, &mut io::sink())
    }

    /// Returns the hubs and tokens that the hub knows. It needs a write token, and a recovering hub answers too.
    pub fn get_membership(&self) -> ApiResult<Membership> {
        self.get_json("/v1/membership")
    }

    /// Lists the protected branches that the hub shows.
    pub fn list_branches(&self) -> ApiResult<BranchList> {
        self.get_json("/v1/branches")
    }

    /// Returns whether `source` has landed on `branch` or has been closed.
    pub fn get_landing_status(&self, source: Id, branch: &str) -> ApiResult<LandingStatus> {
        let parameters = encode_parameters(&[("source", &*source.to_string()), ("branch", branch)]);
        self.get_json(&format!("/v1/landing-status?{parameters}"))
    }

    /// Attributes each line of the file `path` in the manifest `id`, whose push may still be on its way.
    pub fn blame_file(&self, id: Id, path: &[u8]) -> ApiResult<BlameResult> {
        let parameters = encode_parameters(&[
            ("revision", &*id.to_string()),
            ("path", &escape_path(path)),
            ("wait_seconds", "0.5"),
        ]);
        self.get_json(&format!("/v1/blame?{parameters}"))
    }

    /// Returns what the hub has of an import's source.
    pub fn match_import(&self, query: &ImportQuery) -> ApiResult<ImportMatches> {
        let body = serde_json::to_vec(query).expect("a query serializes to JSON");
        self.read_json(self.send_with_body(Request::post("/v1/import-matches"), body.into())?)
    }

    fn get_page<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl Serialize,
        page: &PageRequest,
    ) -> ApiResult<T> {
        self.get_json(&format!(
            "{path}?{}&{}",
            encode_parameters(query),
            encode_parameters(&PageRequest {
                limit: page
                    .limit
                    .map(|limit| limit.min(weir_format::limits::MAX_PAGE_SIZE)),
                cursor: page.cursor.clone()
            })
        ))
    }

    fn get_json<T: DeserializeOwned>(&self, target: &str) -> ApiResult<T> {
        self.read_json(self.send_request(target)?)
    }

    fn read_json<T: DeserializeOwned>(&self, response: Response<Incoming>) -> ApiResult<T> {
        let mut body = Vec::new();
        self.copy_body(response, &mut body)?;
        serde_json::from_slice(&body).map_err(|error| {
            ApiError::new(
                ErrorCode::Incompatible,
                format!("cannot parse the reply of {}: {error}", self.hub.name),
            )
        })
    }

    fn send_request(&self, target: &str) -> ApiResult<Response<Incoming>> {
        self.send_with_body(Request::get(target), Bytes::new())
    }

    /// Returns a successful response, or the error that the hub sent.
    fn send_with_body(&self, builder: Builder, body: Bytes) -> ApiResult<Response<Incoming>> {
        let request = builder
            .header(header::HOST, &self.hub.address)
            .header(header::AUTHORIZATION, &self.authorization)
            .body(Full::new(body))
            .map_err(|error| {
                ApiError::new(ErrorCode::InvalidInput, format!("invalid request: {error}"))
            })?;
        let connection = &mut *self.connection.lock();
        let response = run_with_timeout(
            &self.runtime,
            &self.hub,
            limit_timeout(self.timeout, self.deadline),
            async {
                if let Ok(response) = exchange_messages(connection, request.clone()).await {
                    return Ok(response);
                }
                // The hub closes an idle connection, as while a pager shows the previous page.
                *connection = open_connection(self.tls_config.clone(), &self.hub).await?;
                exchange_messages(connection, request)
                    .await
                    .map_err(io::Error::other)
            },
        )?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let mut body = Vec::new();
        self.copy_body(response, &mut body)?;
        let Ok(ErrorDocument { mut error }) = serde_json::from_slice(&body) else {
            return Err(create_unavailable_error(
                &self.hub,
                format!("it replied {status}"),
            ));
        };
        // The `missing` of a deferred manifest is beside the error over HTTP, and within it elsewhere.
        let document: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        if let Some(missing) = document.get("missing") {
            error = error.with_detail("missing", missing);
        }
        Err(error)
    }

    fn copy_body(&self, mut response: Response<Incoming>, output: &mut dyn Write) -> ApiResult<()> {
        let mut read_frame = || {
            let read = async { response.frame().await.transpose().map_err(io::Error::other) };
            run_with_timeout(
                &self.runtime,
                &self.hub,
                limit_timeout(self.timeout, self.deadline),
                read,
            )
        };
        while let Some(frame) = read_frame()? {
            output.write_all(&frame.into_data().unwrap_or_default())?;
        }
        Ok(())
    }
}

impl Queries for HubClient {
    fn resolve_revision(&self, revision: &str) -> ApiResult<Revision> {
        self.get_json(&format!(
            "/v1/revision?{}",
            encode_parameters(&[("name", revision)])
        ))
    }

    fn list_manifests(&self, query: &LogQuery, page: &PageRequest) -> ApiResult<LogPage> {
        self.get_page("/v1/timeline", query, page)
    }

    fn list_heads(&self, query: &HeadsQuery, page: &PageRequest) -> ApiResult<HeadsPage> {
        self.get_page("/v1/leaves", query, page)
    }

    fn list_files(&self, manifest_id: Id, page: &PageRequest) -> ApiResult<FilesPage> {
        self.get_page(&format!("/v1/manifests/{manifest_id}/files"), &(), page)
    }

    fn list_deferred(&self, query: &DeferredQuery, page: &PageRequest) -> ApiResult<DeferredPage> {
        self.get_page("/v1/deferred", query, page)
    }

    fn write_file(&self, manifest_id: Id, path: &[u8], output: &mut dyn Write) -> ApiResult<()> {
        let path = utf8_percent_encode(&escape_path(path), NON_ALPHANUMERIC).to_string();
        self.copy_body(
            self.send_request(&format!("/v1/manifests/{manifest_id}/files/{path}"))?,
            output,
        )
    }
}

async fn open_connection(tls_config: ClientTlsConfig, hub: &HubAddress) -> io::Result<Connection> {
    let stream = connect_to_hub(tls_config, hub).await?;
    let (sender, connection) = handshake(TokioIo::new(stream))
        .await
        .map_err(io::Error::other)?;
    tokio::spawn(connection);
    Ok(sender)
}

async fn exchange_messages(
    connection: &mut Connection,
    request: Request<Full<Bytes>>,
) -> hyper::Result<Response<Incoming>> {
    connection.ready().await?;
    connection.send_request(request).await
}

fn encode_parameters(parameters: &impl Serialize) -> String {
    serde_urlencoded::to_string(parameters).expect("the parameters are flat")
}

fn limit_timeout(timeout: Duration, deadline: Option<Instant>) -> Duration {
    deadline.map_or(timeout, |deadline| {
        timeout.min(deadline.saturating_duration_since(Instant::now()))
    })
}

fn run_with_timeout<T>(
    runtime: &Runtime,
    hub: &HubAddress,
    timeout: Duration,
    operation: impl Future<Output = io::Result<T>>,
) -> ApiResult<T> {
    match runtime.block_on(async { tokio::time::timeout(timeout, operation).await }) {
        Ok(Ok(value)) => Ok(value),
        // The certificate is not that hub's. A firewall causes the same kind, but as an error of the system.
        Ok(Err(error))
            if error.kind() == io::ErrorKind::PermissionDenied
                && error.raw_os_error().is_none() =>
        {
            Err(ApiError::new(ErrorCode::Incompatible, error.to_string()))
        }
        Ok(Err(error)) => Err(create_unavailable_error(hub, error)),
        Err(_) => {
            let reason = format!("it was silent for {timeout:.1?}");
            Err(ApiError {
                code: ErrorCode::Timeout,
                ..create_unavailable_error(hub, reason)
            })
        }
    }
}

fn create_unavailable_error(hub: &HubAddress, reason: impl Display) -> ApiError {
    ApiError::new(
        ErrorCode::Unavailable,
        format!("cannot query hub {} at {}: {reason}", hub.name, hub.address),
    )
    .with_hint("retry, or ask another hub")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prohibited_route_is_retryable_and_a_wrong_certificate_is_not() {
        const EACCES: i32 = 13;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build()
            .unwrap();
        let hub = HubAddress {
            name: "hub-1".to_owned(),
            address: "127.0.0.1:1".to_owned(),
        };
        let get_code = |error| {
            run_with_timeout::<()>(&runtime, &hub, Duration::MAX, async { Err(error) })
                .unwrap_err()
                .code
        };
        assert_eq!(
            get_code(io::Error::from_raw_os_error(EACCES)),
            ErrorCode::Unavailable
        );
        let certificate_error = io::Error::new(
            io::ErrorKind::PermissionDenied,
            "the certificate is invalid",
        );
        assert_eq!(get_code(certificate_error), ErrorCode::Incompatible);
    }
}
