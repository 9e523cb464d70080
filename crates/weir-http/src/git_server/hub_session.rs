//! The connections to hubs of one git client. They use that client's token, so the hubs apply its access and the
//! branches' policies, and record it as the pusher.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::timeout;
use weir_format::{Id, Lane, Record};
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{ClientConfig, NodeError, WireClient};
use weir_protocol::{BranchRequest, BranchResponse, NodeState, Token};

const CLIENT_NAME: &str = "git-serve";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A request fails once every hub has been tried, and this much time has passed.
const RETRY_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Its methods block, so they must not run on the runtime's own threads.
pub(super) struct HubSession<'a> {
    config: ClientConfig,
    runtime: Handle,
    /// The hub that all sessions try first.
    hub_index: &'a AtomicUsize,
    clients_by_lane: Mutex<[Option<WireClient>; 2]>,
}

impl<'a> HubSession<'a> {
    /// Succeeds once a hub has accepted the token of `config`.
    pub(super) fn open(config: ClientConfig, hub_index: &'a AtomicUsize) -> ApiResult<Self> {
        let session = Self {
            config,
            runtime: Handle::current(),
            hub_index,
            clients_by_lane: Mutex::default(),
        };
        session.send_request(Lane::Small, || Ok(()), async |_| Ok(()))?;
        Ok(session)
    }

    /// Returns the token as its secret describes it, if it has limits. The hubs apply the same.
    pub(super) fn find_confined_token(&self) -> Option<Token> {
        Token::read_claims(&self.config.token).filter(|token| !token.limits.is_empty())
    }

    /// Fails if the token is read-only.
    pub(super) fn check_write_access(&self) -> ApiResult<()> {
        self.push_records(&[], Lane::Small, || Ok(()))
    }

    /// Returns once two hubs hold `records` and show their manifests (P1). `prepare_attempt` precedes each attempt.
    pub(super) fn push_records(
        &self,
        records: &[Record],
        lane: Lane,
        prepare_attempt: impl Fn() -> ApiResult<()>,
    ) -> ApiResult<()> {
        self.send_request(lane, prepare_attempt, async |client| {
            client.push(records, true).await.map(drop)
        })
    }

    pub(super) fn ask_leader(&self, request: &BranchRequest) -> ApiResult<BranchResponse> {
        self.send_request(
            Lane::Small,
            || Ok(()),
            async |client| client.ask_leader(request.clone()).await,
        )
    }

    /// Returns those of the manifests `ids` that no hub which answers shows.
    pub(super) fn find_lost_manifests(&self, ids: &[Id]) -> ApiResult<Vec<Id>> {
        let mut lost_ids = self.send_request(
            Lane::Small,
            || Ok(()),
            async |client| client.find_absent_manifests(ids).await,
        )?;
        if lost_ids.is_empty() {
            return Ok(lost_ids);
        }
        // The first hub may merely be behind.
        let absent_ids = &lost_ids.clone();
        let mut replies = FuturesUnordered::from_iter(self.config.hubs.iter().map(|hub| {
            run_attempt(CONNECT_TIMEOUT, async move {
                let (mut client, _) =
                    WireClient::connect(&self.config, hub, CLIENT_NAME, Lane::Small).await?;
                client.find_absent_manifests(absent_ids).await
            })
        }));
        while !lost_ids.is_empty()
            && let Some(reply) = self.runtime.block_on(replies.next())
        {
            if let Ok(absent_ids) = reply {
                lost_ids.retain(|id| absent_ids.contains(id));
            }
        }
        Ok(lost_ids)
    }

    /// Repeats the idempotent `request` at one hub after another, until one gives a final answer.
    fn send_request<T>(
        &self,
        lane: Lane,
        prepare_attempt: impl Fn() -> ApiResult<()>,
        request: impl AsyncFn(&mut WireClient) -> Result<T, NodeError>,
    ) -> ApiResult<T> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        let mut reasons = BTreeMap::new();
        let mut hub_index = self.hub_index.load(Ordering::Relaxed);
        loop {
            prepare_attempt()?;
            let connection = &mut self.clients_by_lane.lock()[lane as usize];
            let hub = &self.config.hubs[hub_index % self.config.hubs.len()];
            let result = self.runtime.block_on(async {
                let mut client = match connection.take() {
                    Some(client) => client,
                    None => {
                        let attempt = WireClient::connect(&self.config, hub, CLIENT_NAME, lane);
                        let (client, state) = run_attempt(CONNECT_TIMEOUT, attempt).await?;
                        // Such a hub welcomes clients for their admin records, and may not know which tokens are revoked.
                        if state == NodeState::Recovering {
                            return Err(ApiError::new(ErrorCode::Unavailable, "it is recovering"));
                        }
                        client
                    }
                };
                let answer = run_attempt(REQUEST_TIMEOUT, request(&mut client)).await?;
                *connection = Some(client);
                ApiResult::Ok(answer)
            });
            match result {
                Err(error) if error.retryable => {
                    reasons.insert(&hub.name, format!("{}: {error}", hub.name))
                }
                result => return result,
            };
            if reasons.len() == self.config.hubs.len() && Instant::now() >= deadline {
                let message = Vec::from_iter(reasons.into_values()).join("\n");
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            }
            hub_index += 1;
            self.hub_index.store(hub_index, Ordering::Relaxed);
            std::thread::sleep(RETRY_DELAY);
        }
    }
}

/// Makes a timeout or a lost connection a retryable error.
async fn run_attempt<T>(
    duration: Duration,
    attempt: impl Future<Output = Result<T, NodeError>>,
) -> ApiResult<T> {
    let message = match timeout(duration, attempt).await {
        Ok(Err(error @ NodeError::Io { .. })) => error.to_string(),
        Ok(result) => return Ok(result?),
        Err(_) => format!("no answer within {duration:?}"),
    };
    Err(ApiError::new(ErrorCode::Unavailable, message))
}
