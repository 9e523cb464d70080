//! `revert` and `cherry-pick`.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::{Id, Manifest};
use weir_worktree::Description;

use super::history::run_with_history;
use super::merge::{find_pending_outcome, require_commit};
use super::outcome::CommitResult;
use super::record::OperationRecord;
use super::repeat::{Repeat, ResolvedCommand, classify_repeat, load_outcome};
use super::revision::wait_for_revision;
use super::{Access, Operation, check_message};
use crate::context::Context;
use crate::leaf::Session;
use crate::{ApiError, ApiResult, ErrorCode};

/// Commits the inverse of a revision's changes.
pub type RevertRequest = PickRequest<true>;
/// Commits a revision's changes again, with its author.
pub type CherryPickRequest = PickRequest<false>;

/// A revert or a cherry-pick. A retry takes the revision that the first attempt did, or returns the
/// commit that it made.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PickRequest<const REVERTS: bool> {
    /// The revision whose changes to undo or to apply.
    pub revision: String,
    /// The commit message. It has a default.
    pub message: Option<String>,
    /// Whether to wait until two hubs have acknowledged the commit.
    #[serde(default)]
    pub push: bool,
}

impl<const REVERTS: bool> Operation for PickRequest<REVERTS> {
    const NAME: &'static str = if REVERTS { "revert" } else { "cherry_pick" };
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

        // This comes first, so that if `REV` already means an earlier attempt's commit, that attempt's record exists.
        let named_id = wait_for_revision(&self.revision, session, context)?.id;
        let start_time = Instant::now();
        if let Some(outcome) = find_pending_outcome(record, false, session, context)? {
            return require_commit(outcome, start_time, self.push)?
                .finish(self.push, session, context);
        }
        let command = ResolvedCommand {
            named_ids: &[named_id],
            is_merge: false,
            push: self.push,
        };
        let target_id = match classify_repeat(record, command, session, context)? {
            Repeat::New => named_id,
            Repeat::Resume(attempt) => attempt.target_ids[0],
            Repeat::Finish(attempt, id) => {
                record.record_result(id)?;
                return load_outcome(&attempt, id, session)?.finish(self.push, session, context);
            }
        };
        let message = self.format_message(target_id, session)?;
        let target = session.leaf.queries.history().read_manifest(target_id)?;
        if REVERTS {
            check_revert_target(&target, session, context)?;
        }
        let outcome = record.run_attempt(&[target_id], session, context, |attempt| {
            let description = attempt.describe_commit(&message, context);
            run_with_history(session, context, |tree, tree_context| {
                if REVERTS {
                    return tree.revert(tree_context, target_id, Some(description));
                }
                let author = &target.header().author;
                let description = Description {
                    author,
                    ..description
                };
                tree.cherry_pick(tree_context, target_id, Some(description))
            })
        });
        let outcome = outcome.map_err(|error| match error.code {
            ErrorCode::NothingToCommit if !REVERTS => ApiError::new(
                error.code,
                format!("the checked-out commit already has the changes of {target_id:.12}"),
            ),
            ErrorCode::NothingToCommit => ApiError::new(
                error.code,
                format!("the checked-out commit has none of the changes of {target_id:.12}"),
            )
            .with_hint("run `weir log` to see whether they are reverted already"),
            _ => error,
        })?;
        let commit = require_commit(outcome, start_time, self.push)?;
        record.record_result(commit.id)?;
        commit.finish(self.push, session, context)
    }
}

impl<const REVERTS: bool> PickRequest<REVERTS> {
    fn format_message(&self, target_id: Id, session: &Session) -> ApiResult<String> {
        let target = session.leaf.queries.history().read_manifest(target_id)?;
        let original = target.header().message.trim_end();
        let subject = original.lines().next().unwrap_or_default();
        Ok(match &self.message {
            Some(message) => message.to_owned(),
            None if !REVERTS => format!("{original}\n\nThis repeats {target_id}."),
            None => {
                format!("Revert \"{subject:.200}\"\n\nThis reverts {target_id}.")
            }
        })
    }
}

/// Fails if `target` merged a protected branch into a task branch, as the commit after a conflicted `land` does.
/// Its revert undoes other agents' landings, and landing that would remove them from the protected branch.
fn check_revert_target(target: &Manifest, session: &Session, context: &Context) -> ApiResult<()> {
    let queries = &session.leaf.queries;
    let header = target.header();
    if header.parents.len() < 2 || queries.is_protected(&header.branch)? {
        return Ok(());
    }
    for &parent_id in &header.parents {
        session.leaf.wait_until_visible(parent_id, context)?;
        let parent = queries.history().read_manifest(parent_id)?;
        let branch = &parent.header().branch;
        // Any other head is a fork.
        if let Some(tip) = queries.find_tip(branch)?
            && (tip == parent_id || !queries.store().is_head(parent_id)?)
        {
            let message = format!(
                "{:.12} merged {branch} into {}, so its revert would undo work that has landed on {branch}",
                target.id(),
                header.branch
            );
            return Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(format!(
                "to undo a landing, revert its id, which `weir log {branch} --first-parent` lists; \
                 to continue without the merge, check out {:.12}~1",
                target.id()
            )));
        }
    }
    Ok(())
}
