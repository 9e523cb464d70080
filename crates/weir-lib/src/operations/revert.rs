//! `revert`.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::history::run_with_history;
use super::intent::{CommitIntent, check_message};
use super::merge::{find_pending_outcome, finish_merge};
use super::outcome::{CommitOutcome, CommitResult};
use super::retry::{Attempt, RetryRecord};
use super::revision::wait_for_revision;
use super::{Access, Operation};
use crate::context::Context;
use crate::leaf::Session;
use crate::{ApiError, ApiResult, ErrorCode};

/// Commits the inverse of a revision's changes. A retry reverts what the first attempt did, or
/// returns the commit that it made.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevertRequest {
    /// The revision whose changes to undo.
    pub revision: String,
    /// The commit message. It has a default.
    pub message: Option<String>,
}

impl Operation for RevertRequest {
    const NAME: &str = "revert";
    type Output = CommitResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn keeps_retry_record(&self) -> bool {
        true
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CommitResult> {
        check_message(self.message.as_deref())?;
        let record = &RetryRecord::locate(self, session.tree_root, context);

        // This comes first, so that if `REV` already means an earlier attempt's revert, that attempt's record exists.
        let mut target_id = wait_for_revision(&self.revision, session, context)?.id;
        let start_time = Instant::now();
        let start_id = session.get_current_id(context)?;
        // A daemon that was paused must not go on beside, or after, the retry of a caller that has timed out.
        session.leaf.check_caller(context)?;
        if let Some(outcome) = find_pending_outcome(record, session, context)? {
            return finish_merge(outcome, start_time, false, session, context);
        }
        if let Some(Attempt {
            start_id: earlier_start_id,
            target_id: Some(earlier_target_id),
        }) = record.read_attempt()
        {
            let history = session.leaf.queries.history();
            if earlier_start_id == start_id {
                target_id = earlier_target_id;
            } else if let Some(id) = start_id {
                let manifest = history.read_manifest(id)?;
                let header = manifest.header();
                if header.parents == earlier_start_id.as_slice()
                    && header.message == format_revert_message(self, earlier_target_id, session)?
                {
                    context.report_notice(
                        "an interrupted run of this command has made the revert already",
                    );
                    let changed_file_count = history.diff(earlier_start_id, start_id)?.len();
                    return CommitOutcome {
                        id,
                        changed_file_count,
                        start_time,
                    }
                    .finish(false, session, context);
                }
            }
        }
        let message = format_revert_message(self, target_id, session)?;
        let intent = CommitIntent::record(&message, session, context)?;
        let outcome = record.run_attempt(
            Attempt {
                start_id,
                target_id: Some(target_id),
            },
            || {
                run_with_history(session, context, |tree, tree_context| {
                    tree.revert(tree_context, target_id, Some(intent.description))
                })
            },
        );
        let outcome = outcome.map_err(|error| match error.code {
            ErrorCode::NothingToCommit => ApiError::new(
                error.code,
                format!("the checked-out commit has none of the changes of {target_id:.12}"),
            )
            .with_hint("run `weir log` to see whether they are reverted already"),
            _ => error,
        })?;
        finish_merge(outcome, start_time, false, session, context)
    }
}

fn format_revert_message(
    request: &RevertRequest,
    target_id: Id,
    session: &Session,
) -> ApiResult<String> {
    let target = session.leaf.queries.history().read_manifest(target_id)?;
    let subject = target.header().message.lines().next().unwrap_or_default();
    let default_message = format!("Revert \"{subject:.200}\"\n\nThis reverts {target_id}.");
    Ok(request.message.clone().unwrap_or(default_message))
}
