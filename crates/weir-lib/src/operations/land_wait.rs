//! `land --wait`.

use std::time::{Duration, Instant};

use weir_protocol::{Companion, LandingKind, LandingOutcome, LandingRequest};

use super::land::{Landing, land_or_merge};
use crate::text::escape_text;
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
    has_tried_delayed_request: bool,
}

impl LandingWait {
    pub(super) fn start(context: &Context) -> Self {
        let start_time = Instant::now();
        let timeout = (context.get_timeout()).min(Duration::from_secs(u32::MAX.into()));
        Self {
            start_time,
            deadline: start_time + timeout,
            reported_code: None,
            has_tried_delayed_request: false,
        }
    }
}

/// As [`land_or_merge`], and repeats a request that a pending check or a pause has refused, until the timeout.
/// The leader refuses the repeats once the source is closed or the branch is unprotected, unless that preceded the wait.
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
        let error = match land_or_merge(request, tree_branch, session, context) {
            Err(error)
                if matches!(
                    error.code,
                    ErrorCode::ChecksPending | ErrorCode::BranchPaused
                ) =>
            {
                error
            }
            // The source was closed before the wait, and an explicit request lands it all the same.
            Ok(Err(_)) if request.kind == LandingKind::Delayed && wait.reported_code.is_none() => {
                request.kind = LandingKind::Explicit;
                continue;
            }
            result => return result,
        };
        let last_request_time = deadline.checked_sub(MIN_REQUEST_TIME).unwrap_or(start_time);
        if Instant::now() >= last_request_time {
            return Err(
                error.with_hint("run the same command again, perhaps with a longer `--timeout`")
            );
        }
        if !std::mem::replace(&mut wait.has_tried_delayed_request, true) {
            request.kind = LandingKind::Delayed;
            continue;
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
