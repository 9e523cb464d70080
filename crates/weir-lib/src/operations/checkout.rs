//! `checkout`.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::branch::check_new_branch;
use super::frame_loss::is_full_id;
use super::{Access, Operation, build_usage_error};
use crate::context::Context;
use crate::history::revision::{CURRENT_REVISION, is_relative_to_current, wait_for_revision};
use crate::leaf::{Session, TreeAccess};
use crate::text::escape_text;
use crate::tree_state::lost_commit::leave_lost_commit;
use crate::tree_state::record::OperationRecord;
use crate::tree_state::unlanded::list_unlanded_commits;
use crate::{ApiResult, Revision, Timings};

/// Updates the working tree to a revision, or names the branch of the next commits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CheckoutRequest {
    /// The revision to check out. A full id is waited for.
    pub revision: Option<String>,
    /// The branch of the next commits.
    pub new_branch: Option<String>,
    /// Whether to discard uncommitted changes.
    #[serde(default)]
    pub force: bool,
}

/// The working tree after a [`CheckoutRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckoutResult {
    /// The checked-out manifest.
    pub id: Option<Id>,
    /// The number of open heads, if `revision` is a branch that has several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub head_count: Option<usize>,
    /// The branch of the next commits.
    pub branch: String,
    /// If the tree's token may not commit on `branch`, the globs of the branches that it may continue on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allowed_branches: Vec<String>,
    /// The files that were written or deleted.
    pub changed_file_count: usize,
    /// The duration of each stage, if a revision was checked out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timings: Option<Timings>,
}

impl Operation for CheckoutRequest {
    const NAME: &str = "checkout";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = CheckoutResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn keeps_record(&self) -> bool {
        self.revision.as_deref().is_some_and(is_relative_to_current)
    }

    fn get_timings(output: &mut CheckoutResult) -> Option<&mut Timings> {
        output.timings.as_mut()
    }

    fn tolerates_lost_frame(&self) -> bool {
        self.new_branch.is_none() && self.revision.as_deref().is_some_and(is_full_id)
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CheckoutResult> {
        let record = &OperationRecord::locate(self, session.tree_root, context);
        let new_branch = self.new_branch.as_deref();

        let Some(revision_text) = &self.revision else {
            if self.force {
                return Err(build_usage_error("`force` requires `revision`"));
            }
            let branch = new_branch
                .ok_or_else(|| build_usage_error("`revision` or `new_branch` is required"))?;
            let state = session.get_tree_state(context)?;
            if branch != state.branch || session.is_detached()? {
                session.require_no_private_changes(context)?;
                session.check_replaced_branch(branch)?;
            }
            check_new_branch(branch, state.id, session, context)?;
            return set_branch(branch, session, context);
        };
        let start_time = Instant::now();
        let revision = if self.keeps_record() {
            resolve_ancestor(revision_text, record, session, context)?
        } else {
            wait_for_revision(revision_text, session, context)?
        };
        session.prefetch_git_history(revision.id);
        if let Some(branch) = new_branch {
            check_new_branch(branch, Some(revision.id), session, context)?;
        }
        if self.force {
            leave_lost_commit(revision.id, session, context)?;
        }
        let state = session.get_tree_state(context)?;
        let (previous_id, is_detached) = (state.id, session.is_detached()?);
        let wait_duration = start_time.elapsed();
        let branch = match new_branch {
            Some(branch) => branch.to_owned(),
            None if revision_text == CURRENT_REVISION && !is_detached => state.branch.clone(),
            None => session
                .leaf
                .queries
                .history()
                .read_manifest(revision.id)?
                .header()
                .branch
                .clone(),
        };
        let stays = previous_id == Some(revision.id) && branch == state.branch && !is_detached;
        if !self.force && !stays {
            session.require_no_private_changes(context)?;
            session.check_replaced_branch(&branch)?;
        }
        let update = || update_tree(revision.id, Some(&branch), self.force, session, context);
        let file_count = if self.keeps_record() {
            record.run_attempt(&[revision.id], session, context, |_| update())?
        } else {
            update()?
        };
        if let Some(id) = previous_id
            && id != revision.id
            && let Some(commit) = list_unlanded_commits(Some(id), session, context)?.first()
        {
            context.report_notice(&format!(
                "{id:.12} has not landed, so it is not in {}; `weir push` lands it",
                escape_text(&commit.branch)
            ));
        }
        let stages = [
            ("wait", wait_duration),
            ("write", start_time.elapsed() - wait_duration),
        ];
        Ok(CheckoutResult {
            id: Some(revision.id),
            head_count: revision.head_count,
            allowed_branches: session.report_foreign_branch(&branch, context),
            branch,
            changed_file_count: file_count,
            timings: Some(session.build_timings(&stages)),
        })
    }
}

/// Resolves `text`, such as `HEAD~1`, as the first attempt did, so that a retry goes no further back.
fn resolve_ancestor(
    text: &str,
    record: &OperationRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<Revision> {
    if let Some(id) = record
        .read_attempt()?
        .and_then(|mut attempt| attempt.target_ids.pop())
        && session.get_current_id(context)? == Some(id)
    {
        return Ok(Revision {
            id,
            head_count: None,
        });
    }
    wait_for_revision(text, session, context)
}

fn set_branch(branch: &str, session: &Session, context: &Context) -> ApiResult<CheckoutResult> {
    let access = TreeAccess::Checkout;
    session.access_tree(context, "Writing files", access, |tree, tree_context| {
        tree.set_branch(tree_context, branch)
    })?;
    Ok(CheckoutResult {
        id: session.get_current_id(context)?,
        head_count: None,
        branch: branch.to_owned(),
        allowed_branches: Vec::new(),
        changed_file_count: 0,
        timings: None,
    })
}

/// Checks out the visible manifest `id`, and returns how many files were written or deleted.
pub(super) fn update_tree(
    id: Id,
    branch: Option<&str>,
    force: bool,
    session: &Session,
    context: &Context,
) -> ApiResult<usize> {
    let request = weir_worktree::CheckoutRequest { id, branch, force };
    let access = if force {
        TreeAccess::Overwrite
    } else {
        TreeAccess::Checkout
    };
    session.access_tree(context, "Writing files", access, |tree, tree_context| {
        tree.checkout(tree_context, request)
    })
}
