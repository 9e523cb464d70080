//! `revert`.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::history::run_with_history;
use super::merge::{find_pending_outcome, finish_merge};
use super::outcome::{CommitOutcome, CommitResult};
use super::record::{Attempt, OperationRecord};
use super::revision::wait_for_revision;
use super::{Access, Operation, check_message};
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
    /// Whether to wait until two hubs have acknowledged the revert.
    #[serde(default)]
    pub push: bool,
}

impl Operation for RevertRequest {
    const NAME: &str = "revert";
    type Output = CommitResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn keeps_record(&self) -> bool {
        true
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CommitResult> {
        check_message(self.message.as_deref())?;
        let record = &OperationRecord::locate(self, session.tree_root, context);

        // This comes first, so that if `REV` already means an earlier attempt's revert, that attempt's record exists.
        let mut target_id = wait_for_revision(&self.revision, session, context)?.id;
        let start_time = Instant::now();
        let start_id = session.get_current_id(context)?;
        if let Some(outcome) = find_pending_outcome(record, session, context)? {
            return finish_merge(outcome, start_time, self.push, session, context);
        }
        if let Some(Attempt {
            start_id: earlier_start_id,
            target_id: Some(earlier_target_id),
            ..
        }) = record.read_attempt()?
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
                    .finish(self.push, session, context);
                }
            }
        }
        let message = format_revert_message(self, target_id, session)?;
        let outcome = record.run_attempt(Some(target_id), session, context, |attempt| {
            let description = attempt.describe_commit(&message, context);
            run_with_history(session, context, |tree, tree_context| {
                tree.revert(tree_context, target_id, Some(description))
            })
        });
        let outcome = outcome.map_err(|error| match error.code {
            ErrorCode::NothingToCommit => ApiError::new(
                error.code,
                format!("the checked-out commit has none of the changes of {target_id:.12}"),
            )
            .with_hint("run `weir log` to see whether they are reverted already"),
            _ => error,
        })?;
        finish_merge(outcome, start_time, self.push, session, context)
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
