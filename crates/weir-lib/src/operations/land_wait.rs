//! `land --wait`.

use std::time::{Duration, Instant};

use weir_format::Id;
use weir_protocol::{Companion, LandingKind, LandingOutcome, LandingRequest, RefusalReason};

use super::land::{Landing, fetch_source_branch, is_closed, land_or_merge};
use crate::text::escape_text;
use crate::tree_state::record::{LandingPermissions, OperationRecord};
use crate::{ApiResult, Context, ErrorCode, Session};

/// The interval at which a wait checks its caller and the leaf's records. It is also the least delay.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The longest time between two requests while a check is pending. 3,000 waiting agents then send 1,500 a second.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The same during a pause, whose end the leaf learns of without a request.
const MAX_PAUSE_INTERVAL: Duration = Duration::from_secs(10);
/// A request with less time left would report an unknown outcome instead of what it waits for.
const MIN_REQUEST_TIME: Duration = Duration::from_millis(250);

/// The progress of [`land_when_allowed`], which outlasts an exchange of the store.
pub(super) struct LandingWait {
    start_time: Instant,
    deadline: Instant,
    reported_code: Option<ErrorCode>,
    permissions: LandingPermissions,
    /// The record of the command.
    record: OperationRecord,
}

impl LandingWait {
    /// Takes the permissions of the attempt in `record`, or else decides them by what the leaf knows now. It asks no hub,
    /// since a later answer could include a change that was made during the wait.
    pub(super) fn start(
        source: Id,
        branch: &str,
        record: OperationRecord,
        session: &Session,
        context: &Context,
    ) -> ApiResult<Self> {
        let start_time = Instant::now();
        let timeout = (context.get_timeout()).min(Duration::from_secs(u32::MAX.into()));
        let permissions = match record
            .read_attempt()?
            .and_then(|attempt| attempt.permissions)
        {
            Some(permissions) => permissions,
            None => LandingPermissions {
                may_land_closed_source: is_closed(source, session),
                may_protect_branch: !session.leaf.is_protected(branch, context)?,
            },
        };
        record.record_permissions(permissions)?;
        Ok(Self {
            start_time,
            deadline: start_time + timeout,
            reported_code: None,
            permissions,
            record,
        })
    }

    /// Returns whether a check or a pause has delayed the landing.
    pub(super) fn has_waited(&self) -> bool {
        self.reported_code.is_some()
    }

    /// As [`land_or_merge`], with the weakest kind of request that has the command's permissions.
    fn send_request(
        &self,
        request: &mut LandingRequest,
        tree_branch: &str,
        session: &Session,
        context: &Context,
    ) -> ApiResult<Result<Landing, LandingOutcome>> {
        let permissions = self.permissions;
        request.kind = match permissions.may_land_closed_source {
            true => LandingKind::Implied,
            false => LandingKind::Delayed,
        };
        let result = land_or_merge(request, tree_branch, session, context)?;
        let Err(LandingOutcome::Refused { reason, .. }) = &result else {
            return Ok(result);
        };
        if *reason != RefusalReason::NotProtected || !permissions.may_protect_branch {
            return Ok(result);
        }
        // Only an explicit request protects a branch, and it would also land a source that has been closed meanwhile.
        if !permissions.may_land_closed_source {
            fetch_source_branch(request.source, session, context)?;
            if is_closed(request.source, session) {
                return Ok(Err(LandingOutcome::Refused {
                    reason: RefusalReason::Abandoned,
                    message: format!("{:.12} has been closed", request.source),
                }));
            }
        }
        request.kind = LandingKind::Explicit;
        land_or_merge(request, tree_branch, session, context)
    }
}

/// As [`land_or_merge`], and repeats a request that a pending check or a pause has refused, until the timeout.
/// The leader refuses it once the source is closed or the branch is unprotected, unless that preceded the command.
pub(super) fn land_when_allowed(
    request: &mut LandingRequest,
    wait: &mut LandingWait,
    tree_branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<Result<Landing, LandingOutcome>> {
    let (start_time, deadline) = (wait.start_time, wait.deadline);
    let record_name = Companion::Controls.get_record_name(&request.branch);
    let read_controls = || session.leaf.list_known_records(Some(&record_name), context);
    loop {
        let controls = read_controls()?;
        let error = match wait.send_request(request, tree_branch, session, context) {
            Err(error)
                if matches!(
                    error.code,
                    ErrorCode::ChecksPending | ErrorCode::BranchPaused
                ) =>
            {
                error
            }
            result => return result,
        };
        // Only a protected branch has checks or a pause.
        if std::mem::take(&mut wait.permissions.may_protect_branch) {
            wait.record.record_permissions(wait.permissions)?;
        }
        let last_request_time = deadline.checked_sub(MIN_REQUEST_TIME).unwrap_or(start_time);
        if Instant::now() >= last_request_time {
            return Err(
                error.with_hint("run the same command again, perhaps with a longer `--timeout`")
            );
        }
        if wait.reported_code.replace(error.code) != Some(error.code) {
            context.report_notice(&escape_text(&format!("waiting: {error}")));
        }
        // The delay adds at most an eighth to the time that a check takes.
        let delay = match error.code {
            ErrorCode::BranchPaused => MAX_PAUSE_INTERVAL,
            _ => (start_time.elapsed() / 8).min(MAX_CHECK_INTERVAL),
        };
        let request_time = (Instant::now() + delay).min(last_request_time);
        loop {
            std::thread::sleep(session.leaf.limit_poll_interval(POLL_INTERVAL));
            session.leaf.check_interruption(context)?;
            session.leaf.yield_to_exchange(start_time, context)?;
            if Instant::now() >= request_time || read_controls()? != controls {
                break;
            }
        }
    }
}
