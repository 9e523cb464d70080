//! What handlers share: the hub, the queries, and the limits on threads and memory.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::sync::oneshot;
use tokio::task::JoinError;
use weir_format::limits::{MAX_BUFFERED_BODY_BYTES, MAX_WAIT_SECONDS};
use weir_format::{Id, Pusher, Record};
use weir_history::History;
use weir_lib::{ApiError, ApiResult, ErrorCode, HubStatus, LocalQueries};
use weir_node::frame_memory::FrameMemory;
use weir_node::{HubHandle, NodeError};
use weir_store::disk::Cancellation;
use weir_sync::{JobClass, NodeState, Token};

use super::access::Caller;
use super::content::LayoutCache;
use super::fairness::ResponseMemory;
use super::request::create_input_error;
use super::response::{HttpResult, create_json_response};

/// How long a group of records may wait for its acknowledgement.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);

/// The state of every request. Cloning is cheap.
#[derive(Clone)]
pub(super) struct ServerContext(Arc<ServerState>);

struct ServerState {
    hub: HubHandle,
    queries: LocalQueries,
    body_memory: FrameMemory,
    response_memory: ResponseMemory,
    chunk_layouts: LayoutCache,
}

impl ServerContext {
    pub(super) fn new(hub: HubHandle) -> Self {
        let history = History::new(Arc::new(hub.store().clone()));
        Self(Arc::new(ServerState {
            queries: LocalQueries::new(hub.store().clone(), history, hub.shared().clone()),
            hub,
            body_memory: FrameMemory::new(MAX_BUFFERED_BODY_BYTES),
            response_memory: ResponseMemory::default(),
            chunk_layouts: LayoutCache::default(),
        }))
    }

    pub(super) fn hub(&self) -> &HubHandle {
        &self.0.hub
    }

    /// Runs `work`, which may read the disk or hash much data, off the runtime's threads.
    pub(super) async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&LocalQueries) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.run_job(JobClass::HttpRequest, work).await
    }

    /// As [`ServerContext::run_blocking`], for a diff or a search of the history, which can take seconds and 200 MB.
    pub(super) async fn run_long_query<T: Send + 'static>(
        &self,
        query: impl FnOnce(&LocalQueries) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.hub().admit_query(JobClass::HttpQuery)?;
        self.run_job(JobClass::HttpQuery, query).await
    }

    /// Dropping the future ends `work` at its next read of the store.
    async fn run_job<T: Send + 'static>(
        &self,
        class: JobClass,
        work: impl FnOnce(&LocalQueries) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let job_permit = super::fairness::admit_job().await;
        let guard = CancellationGuard::default();
        let (context, cancellation) = (self.clone(), guard.0.clone());
        let (sender, receiver) = oneshot::channel();
        self.hub().spawn_job(class, move || {
            let queries = &context.0.queries;
            let read = || {
                queries
                    .store()
                    .with_priority(weir_store::Priority::Interactive, || work(queries))
            };
            let job = || cancellation.run_reads(u64::MAX, read);
            let result = catch_unwind(AssertUnwindSafe(|| match job_permit {
                Some(job_permit) => job_permit.run_job(job),
                None => job(),
            }));
            drop(sender.send(result));
        });
        match receiver.await {
            Ok(Ok(Ok(result))) => result,
            Ok(Err(_)) => Err(ApiError::new(
                ErrorCode::Internal,
                "the request's job panicked; the hub's log has the cause",
            )),
            Ok(Ok(Err(_))) | Err(_) => Err(NodeError::Stopped.into()),
        }
    }

    /// Runs `query` and serializes its result, both off the runtime's threads.
    pub(super) async fn answer_query<T: Serialize>(
        &self,
        query: impl FnOnce(&LocalQueries) -> ApiResult<T> + Send + 'static,
    ) -> HttpResult {
        (self.hub().admit_query(JobClass::HttpRequest)).map_err(ApiError::from)?;
        Ok(self
            .run_blocking(|queries| Ok(create_json_response(&query(queries)?)))
            .await?)
    }

    /// Whatever reads the disk belongs in [`ServerContext::run_blocking`].
    pub(super) fn queries(&self) -> &LocalQueries {
        &self.0.queries
    }

    pub(super) fn body_memory(&self) -> &FrameMemory {
        &self.0.body_memory
    }

    pub(super) fn response_memory(&self) -> &ResponseMemory {
        &self.0.response_memory
    }

    pub(super) fn chunk_layouts(&self) -> &LayoutCache {
        &self.0.chunk_layouts
    }

    /// Returns the valid token `secret`.
    pub(super) fn authenticate_token(&self, secret: &str) -> ApiResult<Token> {
        // A hub that is catching up may not have the token's record yet, so its refusal must be retryable.
        self.hub()
            .authenticate_token(secret)
            .or_else(|error| self.check_caught_up().and(Err(error.into())))
            .inspect_err(|error: &ApiError| {
                if error.code == ErrorCode::Unauthenticated {
                    let name = self.hub().shared().get_membership().find_token_name(secret);
                    weir_sync::log_refusal(
                        name.as_deref(),
                        format_args!("an HTTP request: {error}"),
                    );
                }
            })
    }

    /// Fails while the hub may lack something that it showed or confirmed before (I9), or follows no peers.
    pub(super) fn check_caught_up(&self) -> ApiResult<()> {
        let (code, reason) = match self.hub().shared().get_state() {
            NodeState::Serving | NodeState::Isolated | NodeState::DiskFull => {
                return Ok(());
            }
            NodeState::Recovering => (ErrorCode::Recovering, "is catching up with its peers"),
            NodeState::Failed => (
                ErrorCode::Unavailable,
                "is reopening its store after a failed write",
            ),
            NodeState::Draining | NodeState::Removed => {
                (ErrorCode::Unavailable, "has been removed from the cluster")
            }
        };
        let name = self.hub().name();
        Err(
            ApiError::new(code, format!("hub {name} {reason}")).with_hint(format!(
                "retry, here or at another hub; `weir status --hub {name}` has details"
            )),
        )
    }

    pub(super) async fn get_status(&self) -> ApiResult<HubStatus> {
        let node = self.hub().get_status().await?;
        let recent_landings = self.hub().get_recent_landings(&node);
        Ok(HubStatus::new(
            node,
            &self.hub().store().get_status(),
            recent_landings,
        ))
    }

    /// Returns when the manifest is visible or `wait_seconds` have passed. The caller's query reports which.
    pub(super) async fn wait_until_visible(
        &self,
        id: Id,
        wait_seconds: Option<f64>,
    ) -> ApiResult<()> {
        let Some(wait_seconds) = wait_seconds else {
            return Ok(());
        };
        if !(0.0..=MAX_WAIT_SECONDS as f64).contains(&wait_seconds) {
            let message =
                format!("wait_seconds is {wait_seconds}, and must be from 0 to {MAX_WAIT_SECONDS}");
            return Err(create_input_error(message));
        }
        match self
            .hub()
            .wait_until_visible(id, Duration::from_secs_f64(wait_seconds))
            .await
        {
            Ok(()) | Err(NodeError::Timeout { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the names of two hubs once each holds `records` durably.
    pub(super) async fn push_records(
        &self,
        records: Vec<Record>,
        require_visible: bool,
        caller: &Caller,
    ) -> ApiResult<Vec<String>> {
        let (sender, caller) = (&Pusher::escape_name(&caller.token.name), caller.clone());
        let verify = move |queries: &LocalQueries| {
            let records = queries.store().verify_records(&records)?;
            let refusal =
                weir_sync::find_refused_manifest(&caller.token, queries.store(), &records);
            caller.check_permission(refusal.map_or(Ok(()), |(_, error)| Err(error)))?;
            Ok(records)
        };
        let records = self.run_blocking(verify).await?;
        self.hub()
            .push(records, require_visible, sender, WRITE_TIMEOUT)
            .await
            .map_err(|error| match error {
                NodeError::Timeout { .. } | NodeError::Stopped => ApiError::new(
                    ErrorCode::OutcomeUnknown,
                    format!("the push was not acknowledged: {error}"),
                )
                .with_hint(
                    "send the same request again, here or at another hub: pushes are idempotent",
                ),
                // Another hub may have space.
                NodeError::Refused(error) if error.code == weir_sync::ErrorCode::DiskFull => {
                    ApiError::new(ErrorCode::Unavailable, error.message)
                        .with_hint("retry at another hub")
                }
                error => error.into(),
            })
    }
}

/// Cancels a job when its request is dropped, as it is when the client closes the connection.
#[derive(Default)]
struct CancellationGuard(Cancellation);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

/// A task is cancelled when the hub stops, which is retryable. A panic is a bug.
pub(crate) fn convert_join_error(error: JoinError) -> ApiError {
    let code = if error.is_cancelled() {
        ErrorCode::Unavailable
    } else {
        ErrorCode::Internal
    };
    ApiError::new(code, error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_a_stopping_runtime_cancels_is_retryable() {
        let build_runtime = || {
            tokio::runtime::Builder::new_current_thread()
                .build()
                .unwrap()
        };
        let stopped_runtime = build_runtime().handle().clone();
        let error = build_runtime()
            .block_on(stopped_runtime.spawn_blocking(|| ()))
            .unwrap_err();
        assert!(convert_join_error(error).retryable);
    }
}
