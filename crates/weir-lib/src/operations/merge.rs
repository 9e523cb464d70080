//! `merge`, and the steps that `land` and `revert` share with it.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_history::Conflict;
use weir_worktree::{MergeCommit, MergeOutcome};

use super::branch::check_heads_are_related;
use super::commit_and_land::Delivery;
use super::outcome::{CommitOutcome, CommitResult};
use super::status::{ConflictRecord, format_conflicts};
use super::{Access, Operation, build_usage_error, check_message};
use crate::context::Context;
use crate::history::fetch::merge_with_history;
use crate::history::head_selection::select_heads;
use crate::history::revision::wait_for_revision;
use crate::leaf::Session;
use crate::text::format_count;
use crate::tree_state::record::{Attempt, OperationRecord};
use crate::tree_state::repeat::{
    Repeat, ResolvedCommand, classify_repeat, is_repeat_of_landed_attempt, load_outcome,
};
use crate::{ApiError, ApiResult, ErrorCode};

/// The most conflicts in the error's message. Its `conflicts` field has all of them.
const LISTED_CONFLICT_COUNT: usize = 50;

/// Merges revisions into the working tree, and commits if there is no conflict.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MergeRequest {
    /// The revisions to merge. A full id is waited for.
    #[serde(default)]
    pub revisions: Vec<String>,
    /// Whether to merge the current branch's tip or, if it has none, its open heads.
    #[serde(default)]
    pub all_heads: bool,
    /// The commit message. It has a default.
    pub message: Option<String>,
    /// Whether to leave the result in the working tree, uncommitted.
    #[serde(default)]
    pub no_commit: bool,
    /// Whether to wait until two hubs have acknowledged the merge.
    #[serde(default)]
    pub push: bool,
    /// Whether to land the commit, as a [`super::land::LandRequest`] does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub land: bool,
    /// The target of `land`, or else that of the `land` whose conflicts the commit resolves, or else `main`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub into: Option<String>,
}

/// The result of a [`MergeRequest`] without conflicts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum MergeResult {
    /// The merge is a manifest.
    Committed {
        /// The merge.
        #[serde(flatten)]
        commit: CommitResult,
        /// Whether the checked-out manifest contained every revision already.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        already_merged: bool,
    },
    /// The merge is in the working tree only.
    Uncommitted(UncommittedResult),
}

/// A change of the working tree that made no manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UncommittedResult {
    /// The checked-out manifest after an abort, and `None` while a merge is in progress.
    pub id: Option<Id>,
    /// Always empty, since conflicts are an error.
    pub conflicts: Vec<ConflictRecord>,
    /// The files that were written or deleted.
    pub changed_file_count: usize,
}

impl Operation for MergeRequest {
    const NAME: &str = "merge";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = MergeResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn keeps_record(&self) -> bool {
        true
    }

    fn get_timings(output: &mut MergeResult) -> Option<&mut crate::Timings> {
        match output {
            MergeResult::Committed { commit, .. } => Some(&mut commit.timings),
            MergeResult::Uncommitted(_) => None,
        }
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<MergeResult> {
        let record = &OperationRecord::locate(self, session.tree_root, context);
        if self.revisions.is_empty() && !self.all_heads {
            return Err(build_usage_error("`revisions` or `all_heads` is required"));
        }
        if self.no_commit && (self.push || self.land || self.message.is_some()) {
            return Err(build_usage_error(
                "`no_commit` excludes `push`, `land` and `message`",
            ));
        }
        check_message(self.message.as_deref())?;
        session.require_shared_head(context)?;
        let delivery = self.get_delivery();
        let build_output = |commit| MergeResult::Committed {
            commit,
            already_merged: false,
        };
        let resolve_revisions = || -> ApiResult<Vec<Id>> {
            let resolve = |text: &String| Ok(wait_for_revision(text, session, context)?.id);
            self.revisions.iter().map(resolve).collect()
        };
        let is_repeat = |attempt: &Attempt, ids| {
            let command = ResolvedCommand {
                named_ids: &resolve_revisions()?,
                is_merge: true,
                push: self.push,
                land: self.land,
            };
            is_repeat_of_landed_attempt(record, attempt, ids, command, session, context)
        };
        if let Some(result) =
            delivery.resume_landing(record, is_repeat, build_output, session, context)?
        {
            return Ok(result);
        }
        delivery.check_target(None, session, context)?;
        if let Some(outcome) = find_pending_outcome(record, true, session, context)? {
            return self.build_result(outcome, None, &[], Instant::now(), session, context);
        }
        let mut others = resolve_revisions()?;
        let command = ResolvedCommand {
            named_ids: &others,
            is_merge: true,
            push: self.push,
            land: self.land,
        };
        let earlier_targets = match classify_repeat(record, command, session, context)? {
            Repeat::New => None,
            Repeat::Resume(attempt) => Some(attempt.target_ids),
            Repeat::Finish(attempt, id) => {
                record.record_result(id)?;
                let commit = load_outcome(&attempt, id, session)?;
                return delivery.finish(commit, build_output, session, context);
            }
        };
        let mut keep_all_parents = false;
        if self.all_heads {
            let branch = session.get_tree_state(context)?.branch;
            let heads = select_heads(&branch, session, context)?;
            // A head is retired only by a child, even if it is an ancestor already. A tip needs no child.
            keep_all_parents = session.leaf.queries.find_tip(&branch)?.is_none();
            if keep_all_parents
                && earlier_targets.is_none()
                && !session.leaf.is_protected(&branch, context)?
            {
                let unnamed_heads = heads.iter().copied().filter(|id| !others.contains(id));
                check_heads_are_related(&branch, unnamed_heads, session, context)?;
            }
            others.extend(heads);
        }
        let others = earlier_targets.unwrap_or(others);
        // The write would wait too, but its failure would report the merge as possibly published.
        for &id in &others {
            session.leaf.wait_until_published(id, context)?;
        }
        let start_time = Instant::now();
        let previous_id = session.get_current_id(context)?;
        let input_ids = [&others, previous_id.as_slice()].concat();
        let outcome = record.run_attempt(&others, session, context, |attempt| {
            let commit = match &self.message {
                Some(message) => MergeCommit::Described(attempt.describe_commit(message, context)),
                None if self.no_commit => MergeCommit::Pending,
                None => MergeCommit::Deterministic,
            };
            let request = weir_worktree::MergeRequest {
                others: &others,
                keep_all_parents,
                branch: None,
                landing_branch: None,
                commit,
            };
            merge_with_history(request, session, context)
        })?;
        if !outcome.is_pending {
            record.record_result(outcome.id)?;
        }
        self.build_result(
            outcome,
            previous_id,
            &input_ids,
            start_time,
            session,
            context,
        )
    }
}

impl MergeRequest {
    fn get_delivery(&self) -> Delivery<'_> {
        Delivery {
            push: self.push,
            land: self.land,
            into: self.into.as_deref(),
        }
    }

    fn build_result(
        &self,
        outcome: MergeOutcome,
        previous_id: Option<Id>,
        input_ids: &[Id],
        start_time: Instant,
        session: &Session,
        context: &Context,
    ) -> ApiResult<MergeResult> {
        if outcome.is_pending && outcome.conflicts.is_empty() {
            return Ok(MergeResult::Uncommitted(UncommittedResult {
                id: None,
                conflicts: Vec::new(),
                changed_file_count: outcome.changed_file_count,
            }));
        }
        let delivery = self.get_delivery();
        let already_merged = previous_id == Some(outcome.id);
        let commit = CommitOutcome {
            is_merge_input: input_ids.contains(&outcome.id),
            ..require_commit(outcome, start_time, delivery)?
        };
        let build_output = move |commit| MergeResult::Committed {
            commit,
            already_merged,
        };
        delivery.finish(commit, build_output, session, context)
    }
}

/// Abandons the merge in progress, and restores the files that it changed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AbortMergeRequest {}

impl Operation for AbortMergeRequest {
    const NAME: &str = "abort_merge";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = UncommittedResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn keeps_record(&self) -> bool {
        true
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<UncommittedResult> {
        let record = OperationRecord::locate(self, session.tree_root, context);
        let state = session.get_tree_state(context)?;
        if state
            .merge
            .as_ref()
            .is_some_and(|merge| !merge.is_made_by_git())
        {
            session.check_restored_paths(&[], context)?;
        }
        // An earlier attempt may have aborted the merge, or may still be running.
        let has_found_merge = state.merge.is_some()
            || record
                .read_attempt()?
                .is_some_and(|attempt| attempt.start_id == state.id);
        let changed_file_count = record.run_attempt(&[], session, context, |_| {
            session.use_tree(context, "Writing files", |tree, tree_context| {
                match tree.abort_merge(tree_context) {
                    Err(weir_worktree::Error::NoMergeInProgress) if has_found_merge => Ok(0),
                    result => result,
                }
            })
        })?;
        Ok(UncommittedResult {
            id: state.id,
            conflicts: Vec::new(),
            changed_file_count,
        })
    }
}

/// Returns the outcome of an earlier attempt that left its result in the files, conflicted or uncommitted.
pub(super) fn find_pending_outcome(
    record: &OperationRecord,
    is_merge: bool,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<MergeOutcome>> {
    let Some(attempt) = record.read_attempt()? else {
        return Ok(None);
    };
    let state = session.get_tree_state(context)?;
    if attempt.start_id != state.id || attempt.result_id.is_some() {
        return Ok(None);
    }
    // The attempt may have been aborted, and another command may have left this merge.
    let merge = state.merge.filter(|merge| {
        let mut others = merge.parents.iter().filter(|&&id| Some(id) != state.id);
        if is_merge {
            others.clone().count() > 0 && others.all(|id| attempt.target_ids.contains(id))
        } else {
            others.count() == 0
        }
    });
    Ok(state.id.zip(merge).map(|(id, merge)| MergeOutcome {
        id,
        is_pending: true,
        changed_file_count: merge.count_changed_files(),
        conflicts: merge.conflicts,
    }))
}

/// Returns `outcome` as a commit, or its conflicts as an error.
pub(super) fn require_commit(
    outcome: MergeOutcome,
    start_time: Instant,
    delivery: Delivery<'_>,
) -> ApiResult<CommitOutcome> {
    let MergeOutcome {
        id,
        is_pending,
        conflicts,
        changed_file_count,
    } = outcome;
    if !conflicts.is_empty() {
        return Err(build_conflict_error(&conflicts, &delivery.format_options()));
    }
    if is_pending {
        return Err(weir_worktree::Error::MergeInProgress("do this").into());
    }
    Ok(CommitOutcome {
        id,
        changed_file_count,
        is_merge_input: false,
        start_time,
    })
}

/// Returns the error for a merge that is in the working tree with `conflicts`. Its hint passes `options` to `commit`.
pub(super) fn build_conflict_error(conflicts: &[Conflict], options: &str) -> ApiError {
    let conflicts: Vec<_> = conflicts.iter().map(ConflictRecord::from).collect();
    let listed = format_conflicts(&conflicts[..conflicts.len().min(LISTED_CONFLICT_COUNT)]);
    let message = format!(
        "conflicts in {}\n{}",
        format_count(conflicts.len(), "file"),
        listed.trim_end()
    );
    let alternative = if conflicts.iter().all(|conflict| conflict.kind.has_markers()) {
        ""
    } else {
        ", or keep one without markers with `weir resolve PATH`"
    };
    ApiError::new(ErrorCode::MergeConflict, message)
        .with_hint(format!(
            "edit the files{alternative}, then run `weir commit{options}`; or run `weir merge --abort`"
        ))
        .with_detail("conflicts", conflicts)
}
