//! `land`.

use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::head_selection::{pull_branch, select_heads};
use super::intent::check_message;
use super::merge::{
    apply_merge, find_pending_outcome, finish_merge, record_intent, select_merge_commit,
};
use super::outcome::CommitResult;
use super::retry::RetryRecord;
use super::revision::{require_current_id, validate_new_branch};
use super::status::require_clean_tree;
use super::{Access, DEFAULT_BRANCH, Operation};
use crate::{ApiResult, Context, Session};

/// Merges this branch with the open heads of another, commits there, and pushes. The working tree
/// is on the target branch afterwards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LandRequest {
    /// The target branch, or else `main`.
    pub into: Option<String>,
    /// The commit message. It has a default.
    pub message: Option<String>,
}

impl Operation for LandRequest {
    const NAME: &str = "land";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = CommitResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn keeps_retry_record(&self) -> bool {
        true
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CommitResult> {
        let record = &RetryRecord::locate(self, session.tree_root, context);
        let branch = self.into.as_deref().unwrap_or(DEFAULT_BRANCH);
        validate_new_branch(branch)?;
        check_message(self.message.as_deref())?;
        require_current_id(session, context)?;
        if let Some(outcome) = find_pending_outcome(record, session, context)? {
            return finish_merge(outcome, Instant::now(), true, session, context);
        }
        require_clean_tree(
            session,
            "run `weir commit -m MESSAGE` first, or discard them with `weir restore`",
            context,
        )?;
        pull_branch(branch, session, context)?;
        let heads = select_heads(branch, session, context)?;
        let start_time = Instant::now();
        let intent = record_intent(self.message.as_deref(), session, context)?;
        let commit = select_merge_commit(intent.as_ref());
        let request = weir_worktree::MergeRequest {
            others: &heads,
            keep_all_parents: true,
            branch: Some(branch),
            commit,
        };
        let outcome = apply_merge(request, record, session, context)?;
        finish_merge(outcome, start_time, true, session, context)
    }
}
