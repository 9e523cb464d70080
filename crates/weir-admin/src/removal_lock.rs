//! The leader's lock that orders removals from different copies of the cluster's directory.

use std::time::{Duration, Instant};

use weir_console::context::CommandContext;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{ClientConfig, NodeError};
use weir_protocol::{BranchRequest, BranchResponse, LockAction, LockOutcome, LockRequest};
use weir_sync::HubAddress;

use super::membership::call_any_hub;
use super::status::PROBE_TIMEOUT;

/// The leader's locks have the names of branches.
const LOCK_NAME: &str = "weir-hub-removal";
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// It is released when dropped, or when its lease expires.
pub(super) struct RemovalLock {
    config: ClientConfig,
    hubs: Vec<HubAddress>,
    owner: u64,
}

impl RemovalLock {
    /// Waits for the lock, which needs a majority of the voters among `hubs`.
    pub(super) fn acquire(
        config: ClientConfig,
        hubs: Vec<HubAddress>,
        context: &CommandContext,
    ) -> ApiResult<Self> {
        let lock = Self {
            config,
            hubs,
            owner: rand::random_range(1..=u64::MAX),
        };
        let deadline = Instant::now() + context.get_timeout();
        loop {
            match lock.send_request(
                LockAction::Acquire,
                deadline.saturating_duration_since(Instant::now()),
            ) {
                Ok(BranchResponse::Lock(LockOutcome::Taken(_))) => std::thread::sleep(RETRY_DELAY),
                Ok(_) => return Ok(lock),
                Err(NodeError::Timeout { .. }) => {
                    let message = "timed out while the voters have no majority, or another removal is starting";
                    return Err(ApiError::new(ErrorCode::Timeout, message).with_hint(
                        "`weir cluster status` gives the cause; then run the same command again, or add `--force`",
                    ));
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn send_request(
        &self,
        action: LockAction,
        timeout: Duration,
    ) -> Result<BranchResponse, NodeError> {
        let request = BranchRequest::Lock(LockRequest {
            owner: self.owner,
            action,
            branches: vec![(LOCK_NAME.to_owned(), None)],
        });
        call_any_hub(&self.config, &self.hubs, timeout, async |client| {
            client.ask_leader(request.clone()).await
        })
    }
}

impl Drop for RemovalLock {
    fn drop(&mut self) {
        let _ = self.send_request(LockAction::Release, PROBE_TIMEOUT);
    }
}
