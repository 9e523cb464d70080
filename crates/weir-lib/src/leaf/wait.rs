//! Bounded, interruptible waits for the leaf's node.

use std::time::{Duration, Instant};

use weir_format::{Id, Reference};
use weir_node::{ClientConfig, Connectivity, LEAF_CONFIG_FILE, NodeError, PendingRequest};
use weir_sync::{NodeState, Request, Response, Scope};

use super::Leaf;
use crate::context::{Context, DEFAULT_TIMEOUT};
use crate::progress::Progress;
use crate::{ApiError, ApiResult, ErrorCode};

/// How often a wait checks for progress and for a caller that has gone. A result ends it at once.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The longest that progress can extend a wait that has no explicit `--timeout`.
const MAX_EXTENDED_WAIT: Duration = Duration::from_secs(24 * 3600);

impl Leaf {
    /// Waits until every local write is acknowledged, and returns the hubs that hold the latest one.
    pub fn push(&self, context: &Context) -> ApiResult<Vec<String>> {
        self.wait_for_acknowledgement(Request::WaitUntilAcknowledged, context)
    }

    /// Waits until the manifest `id`, which this command has written, is visible on two hubs, and returns them.
    pub fn push_manifest(&self, id: Id, context: &Context) -> ApiResult<Vec<String>> {
        match self.connectivity {
            Connectivity::Daemon => self
                .wait_for_acknowledgement(Request::WaitUntilManifestAcknowledged { id }, context),
            // No process would be left to push the other writes.
            _ => self.push(context),
        }
    }

    fn wait_for_acknowledgement(
        &self,
        request: Request,
        context: &Context,
    ) -> ApiResult<Vec<String>> {
        let progress = Progress::start(context, "Pushing batches");
        let mut backlog = Backlog::default();
        let request = self.node.begin_request(request);
        let result = self.wait_for_request(request, context.get_timeout(), context, || {
            Ok(backlog.update(self.node.get_status()?.unacknowledged_count, &progress))
        });
        result
            .map(Response::into_hubs)
            .map_err(|error| match error.retryable {
                true => ApiError::new(
                    ErrorCode::OutcomeUnknown,
                    format!("the push is not acknowledged yet: {error}"),
                )
                .with_hint("the commits are safe on this leaf; run `weir push` to keep waiting"),
                false => error,
            })
    }

    /// Waits until the leaf has all that its hub has now. `check` runs periodically and may end the wait.
    pub fn pull(&self, context: &Context, check: impl FnMut() -> ApiResult<()>) -> ApiResult<()> {
        self.wait_for_download(Request::Pull, context, check)
            .map_err(|error| error.with_context("cannot pull"))
    }

    /// Adds `scope` to a scoped leaf, and waits until it is fetched.
    pub fn widen_scope(&self, scope: Scope, context: &Context) -> ApiResult<()> {
        self.wait_for_download(Request::WidenScope { scope }, context, || Ok(()))
    }

    fn wait_for_download(
        &self,
        request: Request,
        context: &Context,
        mut check: impl FnMut() -> ApiResult<()>,
    ) -> ApiResult<()> {
        let progress = Progress::start(context, "Receiving");
        let mut backlog = Backlog::default();
        let mut fetched_count = 0;
        let request = self.node.begin_request(request);
        let result = self.wait_for_request(request, context.get_timeout(), context, || {
            check()?;
            let status = self.node.get_status()?;
            if status.scope.is_none() {
                return Ok(backlog.update(status.backlog_batch_count, &progress));
            }
            let previous_count =
                std::mem::replace(&mut fetched_count, status.counters.fetched_artifact_count);
            progress.update(fetched_count, 0);
            Ok(fetched_count > previous_count)
        });
        result.map(drop)
    }

    /// Waits until the manifest `id` is visible. If it is deferred when the wait ends, the error names what
    /// it is missing.
    pub fn wait_until_visible(&self, id: Id, context: &Context) -> ApiResult<()> {
        if self.node.store().is_visible(id)? {
            return Ok(());
        }
        let progress = Progress::start(context, "Waiting for the manifest, seconds");
        let start_time = Instant::now();
        let request = self.node.begin_request(Request::WaitUntilVisible { id });
        let result = self.wait_for_request(request, context.get_timeout(), context, || {
            progress.update(start_time.elapsed().as_secs(), 0);
            Ok(false)
        });
        match result {
            Err(error) if error.code != ErrorCode::Timeout => Err(error),
            Err(_)
                if self
                    .node
                    .store()
                    .get_deferred(Reference::manifest(id))
                    .is_some() =>
            {
                self.queries.require_visible(id)
            }
            Err(error) => Err(error
                .with_context(format!("manifest {id:.12} has not arrived"))
                .with_detail("id", id)),
            Ok(_) => Ok(()),
        }
    }

    /// Waits until the store has no damaged artifact, and returns whether that happened before `deadline`.
    pub fn wait_for_repairs(&self, deadline: Instant, context: &Context) -> bool {
        loop {
            std::thread::sleep(REPAIR_POLL_INTERVAL);
            if Instant::now() >= deadline
                || self.is_stopping()
                || self.check_caller(context).is_err()
            {
                return false;
            } else if self.node.store().get_status().damaged_count == 0 {
                return true;
            }
        }
    }

    /// Waits for a local fsync. A small `--timeout` does not cut it short, since the write would take effect
    /// without the command knowing.
    pub(super) fn wait_until_durable(&self, mut write: PendingRequest) -> ApiResult<()> {
        let deadline = Instant::now() + DEFAULT_TIMEOUT * 10;
        loop {
            match write.wait(POLL_INTERVAL) {
                Err(NodeError::Timeout { .. }) if Instant::now() < deadline => {
                    self.check_disk_space()?
                }
                result => return Ok(result.map(drop)?),
            }
        }
    }

    /// `poll_progress` returns whether the work has advanced, which restarts the default timeout.
    fn wait_for_request(
        &self,
        mut request: PendingRequest,
        timeout: Duration,
        context: &Context,
        mut poll_progress: impl FnMut() -> ApiResult<bool>,
    ) -> ApiResult<Response> {
        let start_time = Instant::now();
        let mut deadline = start_time + timeout;
        loop {
            let detail = match request
                .wait(POLL_INTERVAL.min(deadline.saturating_duration_since(Instant::now())))
            {
                Err(NodeError::Timeout { detail, .. }) => detail,
                // A caller that was killed during the wait must not have its working tree changed afterwards.
                result => {
                    self.check_caller(context)?;
                    return result.map_err(|error| self.describe_refusal(error.into(), context));
                }
            };
            self.check_caller(context)?;
            self.check_disk_space()?;
            if self.is_stopping() {
                return Err(
                    ApiError::new(ErrorCode::Unavailable, "the daemon is stopping")
                        .with_hint("run the command again"),
                );
            }
            if poll_progress()? && context.explicit_timeout.is_none() {
                deadline = (Instant::now() + timeout).min(start_time + MAX_EXTENDED_WAIT);
            }
            if Instant::now() >= deadline {
                let error = NodeError::Timeout {
                    timeout: start_time.elapsed(),
                    detail,
                };
                return Err(ApiError::new(ErrorCode::Timeout, error.to_string())
                    .with_hint("run the command again; `weir status` shows the connection"));
            }
        }
    }

    /// A daemon keeps the token that it started with, which the configuration may have replaced since.
    fn describe_refusal(&self, error: ApiError, context: &Context) -> ApiError {
        let config_path = self.directory.join(LEAF_CONFIG_FILE);
        let is_replaced = |config: ClientConfig| {
            !config.token.is_empty() && config.token != self.node.get_config().token
        };
        match matches!(error.code, ErrorCode::Unauthenticated | ErrorCode::Forbidden)
            && context.environment.token.is_none()
            && ClientConfig::load(&config_path).is_ok_and(is_replaced)
        {
            true => error.with_hint(format!(
                "the daemon started with another token than that of {}; run `weir daemon stop`, then `weir daemon start`",
                config_path.display()
            )),
            false => error,
        }
    }

    /// Fails if the caller has exited.
    pub fn check_caller(&self, context: &Context) -> ApiResult<()> {
        match context.get_caller().is_disconnected() {
            true => Err(ApiError::new(
                ErrorCode::Unavailable,
                "the caller has exited",
            )),
            false => Ok(()),
        }
    }

    fn check_disk_space(&self) -> ApiResult<()> {
        match self.node.shared().get_state() {
            NodeState::DiskFull => Err(weir_store::StoreError::DiskFull.into()),
            _ => Ok(()),
        }
    }
}

/// Tracks a count of outstanding batches.
#[derive(Default)]
struct Backlog {
    highest_count: u64,
    previous_count: u64,
}

impl Backlog {
    /// Draws the progress, and returns whether the count has fallen.
    fn update(&mut self, count: u64, progress: &Progress) -> bool {
        self.highest_count = self.highest_count.max(count);
        progress.update(self.highest_count - count, self.highest_count);
        count < std::mem::replace(&mut self.previous_count, count)
    }
}
