//! Bounded, interruptible waits for the leaf's node.

use std::time::{Duration, Instant};

use weir_format::{Id, Reference};
use weir_node::{Connectivity, LEAF_CONFIG_FILE, NodeError, PendingRequest};
use weir_protocol::{BranchRecord, BranchRequest, BranchResponse, LandingOutcome, LandingRequest};
use weir_sync::{NodeState, Request, Response, Scope};

use super::{Leaf, StoredToken, protect_unpushed_commits};
use crate::context::{Context, DEFAULT_TIMEOUT};
use crate::progress::{Progress, ProgressDeadline};
use crate::text::escape_text;
use crate::{ApiError, ApiResult, ErrorCode};

/// How often a wait checks for progress and for a caller that has gone. A result ends it at once.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than the interval at which a node retries a write to a full disk.
const DISK_SPACE_TIMEOUT: Duration = Duration::from_secs(1);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a landing may take before [`WithoutMajority::Fail`] checks for a majority. It outlasts an election.
const MAJORITY_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long a push waits before it links its commits against `git clean`. An ordinary one ends sooner, and pays nothing.
const STORE_LINK_DELAY: Duration = Duration::from_millis(500);

const REFUSED_TOKEN_HINT: &str =
    "the host gave this tree its token; its commits and edits stay on this machine";
const REFUSED_LEAF_TOKEN_HINT: &str = "the hubs refuse the leaf's token, which fetches for every tree; the host must replace it, and restart the daemon";

/// What a landing does while the hubs have no majority.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WithoutMajority {
    WaitForTimeout,
    Fail,
}

impl Leaf {
    /// Waits until every local write is acknowledged, and returns the hubs that hold the latest one.
    pub fn push(&self, context: &Context) -> ApiResult<Vec<String>> {
        self.wait_for_acknowledgement(Request::WaitUntilAcknowledged, context)
    }

    /// Waits until the manifest `id`, which this command has written, is visible on two hubs, and returns them.
    pub fn push_manifest(&self, id: Id, context: &Context) -> ApiResult<Vec<String>> {
        // Without a daemon, no process would be left to push the other writes. But one of them may be
        // damaged, and this manifest need not depend on it.
        if self.connectivity != Connectivity::Daemon
            && self.node.store().get_status().damaged_count == 0
        {
            match self.push(context) {
                Err(error) if error.code == ErrorCode::VerificationFailed => {}
                Err(error) if error.code == ErrorCode::HistoryMissing => {
                    context.report_notice(&error.message)
                }
                result => return result,
            }
        }
        self.wait_for_acknowledgement(Request::WaitUntilManifestAcknowledged { id }, context)
    }

    fn wait_for_acknowledgement(
        &self,
        request: Request,
        context: &Context,
    ) -> ApiResult<Vec<String>> {
        let progress = Progress::start(context, "Pushing batches");
        let mut backlog = Backlog::default();
        let request = self.node.begin_request(request);
        let mut link_time = Some(Instant::now() + STORE_LINK_DELAY);
        let result = self.wait_for_request(request, context.get_timeout(), context, || {
            // The process may be killed during the wait. The command's end reports an error.
            if link_time.take_if(|time| Instant::now() >= *time).is_some() {
                let _ = protect_unpushed_commits(self);
            }
            Ok(backlog.update(self.node.get_status()?.unacknowledged_count, &progress))
        });
        result.map(Response::into_hubs).map_err(|error| {
            if error.retryable {
                ApiError::new(
                    ErrorCode::OutcomeUnknown,
                    format!("the push is not acknowledged yet: {error}"),
                )
                .with_hint("the commits are safe on this leaf; run `weir push` to keep waiting")
            } else {
                error
            }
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

    /// Waits until the leaf shows the newest tip of `branch` that it knows of or, if it is scoped and
    /// follows no such tip, its hub's heads.
    pub(crate) fn fetch_branch(&self, branch: &str, context: &Context) -> ApiResult<()> {
        self.wait_for_download(
            Request::FetchBranch {
                branch: branch.to_owned(),
            },
            context,
            || Ok(()),
        )
    }

    /// Says that `subject`, such as a branch, may be outdated if the leaf has found no better hub than one that lags or
    /// is cut off.
    pub(crate) fn report_stale_hub(&self, subject: &str, context: &Context) {
        if self.node.shared().is_hub_stale() {
            context.report_notice(&escape_text(&format!(
                "{subject} may be outdated on this leaf: its hub lags or is cut off, and no other hub has answered"
            )));
        }
    }

    /// Stores the tip that a landing has made, for the next command. The landing stands if that fails.
    pub(crate) fn show_landed_tip(&self, branch: &str, context: &Context) {
        if let Err(error) = self.fetch_branch(branch, context) {
            context.report_notice(&escape_text(&format!(
                "this leaf does not have the new tip of {branch} yet: {error}"
            )));
        }
    }

    /// Returns the outcome of a landing. A retryable error leaves it unknown.
    pub(crate) fn land(
        &self,
        request: LandingRequest,
        without_majority: WithoutMajority,
        context: &Context,
    ) -> ApiResult<LandingOutcome> {
        let request = self
            .node
            .begin_request(Request::Branch(BranchRequest::Land(request)));
        let mut next_check_time = Instant::now() + MAJORITY_CHECK_INTERVAL;
        let response = self.wait_for_request(request, context.get_timeout(), context, || {
            if without_majority == WithoutMajority::Fail && Instant::now() >= next_check_time {
                self.run_request(Request::Branch(BranchRequest::ConfirmTips), context)?;
                next_check_time = Instant::now() + MAJORITY_CHECK_INTERVAL;
            }
            Ok(false)
        })?;
        match response {
            Response::Branch(BranchResponse::Landing(outcome)) => Ok(outcome),
            response => unreachable!("a landing was answered with {response:?}"),
        }
    }

    /// Returns the leader's response to a request about tags or checks.
    pub(crate) fn ask_leader(
        &self,
        request: BranchRequest,
        context: &Context,
    ) -> ApiResult<BranchResponse> {
        match self.run_request(Request::Branch(request), context) {
            Ok(Response::Branch(response)) => Ok(response),
            Ok(response) => unreachable!("a branch request was answered with {response:?}"),
            Err(error) if error.code == ErrorCode::Timeout => {
                let message = format!("a majority of the hubs has not answered yet: {error}");
                Err(ApiError::new(ErrorCode::OutcomeUnknown, message)
                    .with_hint("run the same command again"))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the newest known record of `branch`, or else of every branch.
    pub(crate) fn list_known_records(
        &self,
        branch: Option<&str>,
        context: &Context,
    ) -> ApiResult<Vec<BranchRecord>> {
        let request = self.node.begin_request(Request::ListBranchRecords {
            branch: branch.map(str::to_owned),
        });
        match self.wait_for_request(request, DEFAULT_TIMEOUT, context, || Ok(false))? {
            Response::BranchRecords(records) => Ok(records),
            response => unreachable!("a request for records was answered with {response:?}"),
        }
    }

    /// Returns the commits that the outbox has dropped, because no node has their history.
    pub(crate) fn list_unresolvable_commits(&self) -> ApiResult<Vec<Id>> {
        let mut request = self.node.begin_request(Request::ListUnresolvableCommits);
        match request.wait(DEFAULT_TIMEOUT)? {
            Response::Commits(ids) => Ok(ids),
            response => unreachable!("a request for commits was answered with {response:?}"),
        }
    }

    /// Waits for the response to `request`, within the timeout.
    pub(crate) fn run_request(&self, request: Request, context: &Context) -> ApiResult<Response> {
        self.finish_request(self.node.begin_request(request), context)
    }

    /// Waits for the response to a request that has begun, within the timeout.
    pub(crate) fn finish_request(
        &self,
        request: PendingRequest,
        context: &Context,
    ) -> ApiResult<Response> {
        self.wait_for_request(request, context.get_timeout(), context, || Ok(false))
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
        self.poll_until_visible(id, context, || Ok(()))
    }

    /// As [`Self::wait_until_visible`], and calls `handle_absence` at intervals while the leaf has nothing of `id`. Its
    /// error ends the wait.
    pub(crate) fn poll_until_visible(
        &self,
        id: Id,
        context: &Context,
        mut handle_absence: impl FnMut() -> ApiResult<()>,
    ) -> ApiResult<()> {
        self.recent_manifests.record_use(id);
        if self.node.store().is_visible(id)? {
            return Ok(());
        }
        let progress = Progress::start(context, "Waiting for the manifest, seconds");
        let start_time = Instant::now();
        let request = self.node.begin_request(Request::WaitUntilVisible { id });
        let (mut highest_count, mut lowest_count) = (0, 0);
        let result = self.wait_for_request(request, context.get_timeout(), context, || {
            progress.update(start_time.elapsed().as_secs(), 0);
            if self
                .node
                .store()
                .get_deferred(Reference::manifest(id))
                .is_none()
            {
                return handle_absence().map(|()| false);
            }
            // Following other branches moves the backlog too, so only a new extreme counts as progress.
            let count = self.node.get_status()?.backlog_batch_count;
            if (lowest_count..=highest_count).contains(&count) {
                return Ok(false);
            }
            (highest_count, lowest_count) = (highest_count.max(count), count);
            Ok(true)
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

    /// Waits until the visible manifest `id` is not only in the outboxes of the leaf's other tokens (I16).
    pub(crate) fn wait_until_published(&self, id: Id, context: &Context) -> ApiResult<()> {
        if !self.is_withheld(id) {
            return Ok(());
        }
        let result = self.run_request(Request::WaitUntilPublished { id }, context);
        result.map(drop).map_err(|error| {
            let message = format!("another tree of this leaf has not pushed {id:.12} yet");
            // A caller would take an `id` in the error for its own commit.
            error.with_context(message)
        })
    }

    /// Waits for at most `timeout` until none of `ids` is withheld, and returns one that still is.
    pub(crate) fn find_withheld_after(
        &self,
        ids: &[Id],
        timeout: Duration,
        context: &Context,
    ) -> ApiResult<Option<Id>> {
        let deadline = Instant::now() + timeout;
        for &id in ids.iter().filter(|&&id| self.is_withheld(id)) {
            let request = self.node.begin_request(Request::WaitUntilPublished { id });
            let timeout = deadline.saturating_duration_since(Instant::now());
            let context = context.restart(Some(timeout));
            match self.wait_for_request(request, timeout, &context, || Ok(false)) {
                Err(error) if error.code == ErrorCode::Timeout => return Ok(Some(id)),
                result => drop(result?),
            }
        }
        Ok(None)
    }

    /// Fails if the hubs refuse the token of this sandboxed tree. Otherwise keeps its connection open, so that it learns
    /// of a revocation, and its next push needs no handshake.
    pub fn check_own_token(&self) -> ApiResult<()> {
        drop(self.node.begin_request(Request::Connect));
        match self
            .node
            .get_identity_status()
            .and_then(|status| status.refusal)
        {
            Some(error) => Err(ApiError::from(error)
                .with_context("the hubs refuse this tree's token")
                .with_hint(REFUSED_TOKEN_HINT)),
            None => Ok(()),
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
    pub(crate) fn wait_until_durable(&self, mut write: PendingRequest) -> ApiResult<()> {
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

    /// `poll_progress` returns whether the work has advanced, which restarts the default timeout, as do the bytes of
    /// a slow frame: any request may wait behind one.
    fn wait_for_request(
        &self,
        mut request: PendingRequest,
        timeout: Duration,
        context: &Context,
        mut poll_progress: impl FnMut() -> ApiResult<bool>,
    ) -> ApiResult<Response> {
        let start_time = Instant::now();
        let mut deadline = ProgressDeadline::start(timeout, context);
        loop {
            let detail = match request.wait(
                self.limit_poll_interval(POLL_INTERVAL)
                    .min(deadline.get_remaining_time()),
            ) {
                Err(NodeError::Timeout { detail, .. }) => detail,
                // A caller that was killed during the wait must not have its working tree changed afterwards.
                result => {
                    self.check_caller(context)?;
                    return result.map_err(|error| self.describe_refusal(error.into(), context));
                }
            };
            self.check_disk_space()?;
            self.check_interruption(context)?;
            self.yield_to_exchange(start_time, context)?;
            if poll_progress()? {
                deadline.record_progress();
            }
            deadline.record_frame_progress(&self.node);
            if deadline.get_remaining_time().is_zero() {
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
        if self.is_sandboxed() && error.code == ErrorCode::Unauthenticated {
            let status = self.node.get_identity_status();
            return error.with_hint(match status.and_then(|status| status.refusal) {
                Some(_) => REFUSED_TOKEN_HINT,
                None => REFUSED_LEAF_TOKEN_HINT,
            });
        }
        let config_path = self.directory.join(LEAF_CONFIG_FILE);
        let token = self.node.get_config().token;
        let is_replaced = |stored: StoredToken| stored.secret.is_some_and(|secret| secret != token);
        if token.is_empty() && error.code == ErrorCode::Unauthenticated {
            return error.with_hint(format!(
                "this leaf has no token, {}; set WEIR_TOKEN, or add the line `token = \"…\"` \
                 of client.toml at the top of {}; then run `weir daemon stop`",
                StoredToken::describe_absence(&self.directory),
                config_path.display()
            ));
        }
        if matches!(
            error.code,
            ErrorCode::Unauthenticated | ErrorCode::Forbidden
        ) && context.environment.token.is_none()
            && StoredToken::read(&self.directory).is_ok_and(is_replaced)
        {
            error.with_hint(format!(
                "the daemon started with another token than the stored one, or that of {}; \
                 run `weir daemon stop`, then `weir daemon start`",
                config_path.display()
            ))
        } else {
            error
        }
    }

    /// Fails if the caller has exited, or the daemon is stopping.
    pub(crate) fn check_interruption(&self, context: &Context) -> ApiResult<()> {
        self.check_caller(context)?;
        if self.is_stopping() {
            let error = ApiError::new(ErrorCode::Unavailable, "the daemon is stopping");
            return Err(error.with_hint("run the command again"));
        }
        Ok(())
    }

    /// Fails if the caller has exited.
    pub fn check_caller(&self, context: &Context) -> ApiResult<()> {
        if context.get_caller().is_disconnected() {
            Err(ApiError::new(
                ErrorCode::Unavailable,
                "the caller has exited",
            ))
        } else {
            Ok(())
        }
    }

    /// A node learns that space was freed only when it next tries to write. This waits for that attempt, so that a
    /// command is not refused for a disk that is no longer full.
    pub(crate) fn wait_for_disk_space(&self, context: &Context) {
        let deadline = Instant::now() + DISK_SPACE_TIMEOUT.min(context.get_timeout());
        while self.check_disk_space().is_err() && Instant::now() < deadline {
            std::thread::sleep(REPAIR_POLL_INTERVAL);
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
