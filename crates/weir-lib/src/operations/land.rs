//! `land`.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_protocol::{
    BranchRecord, BranchRequest, LandingKind, LandingOutcome, LandingRequest, RefusalReason,
};
use weir_store::HeadQuery;
use weir_sync::{Request, is_abandoned};
use weir_worktree::{CheckoutRequest, MergeCommit, MergeRequest, TreeState};

use super::branch::{check_branch_name, is_ancestor, is_in_protected_branch};
use super::continuation::run_resumably;
use super::land_wait::{LandingWait, land_when_allowed};
use super::merge::build_conflict_error;
use super::outcome::CommitResult;
use super::status::require_clean_tree;
use super::{Access, DEFAULT_BRANCH, Operation, check_message};
use crate::history::fetch::{fetch_divergent_commits, merge_with_history};
use crate::history::revision::require_current_id;
use crate::leaf::{TreeAccess, WithoutMajority};
use crate::text::escape_text;
use crate::tree_state::own_landing::OwnLanding;
use crate::tree_state::record::OperationRecord;
use crate::tree_state::saved::{Durability, FirstLanding, LandingMessage};
use crate::{ApiError, ApiResult, Context, ErrorCode, Session};

/// Pushes the checked-out commit, and has the hubs merge it into the tip of a branch, which is
/// protected from then on. Repeating it is safe: a commit that is in the branch does not land again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LandRequest {
    /// The target branch, or else `main`. It must exist.
    pub into: Option<String>,
    /// The message of the landing. It has a default.
    pub message: Option<String>,
    /// Whether to leave the working tree as it is after a success, instead of checking out the landing.
    #[serde(default)]
    pub no_checkout: bool,
    /// Whether to wait, within the timeout, for the required checks and for the end of a pause.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wait: bool,
}

/// The result of a [`LandRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LandResult {
    /// The first tip that contained the commit.
    #[serde(flatten)]
    pub commit: CommitResult,
    /// Whether an earlier request made that tip.
    pub already_landed: bool,
}

/// An acknowledged landing.
pub(super) struct Landing {
    pub id: Id,
    /// The requested commit, or the tree's merge of it with a tip.
    source: Id,
    already_landed: bool,
    /// A committed tip that is `id` or descends from it.
    tip: Id,
    /// Hubs that show `id`.
    stored_by: Vec<String>,
}

impl Operation for LandRequest {
    const NAME: &str = "land";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = LandResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn keeps_record(&self) -> bool {
        true
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<LandResult> {
        let record = &OperationRecord::locate(self, session.tree_root, context);
        check_branch_name(self.get_target(), session)?;
        check_message(self.message.as_deref())?;
        let start_time = Instant::now();
        let state = self.check_tree(session, context)?;
        let current_id = require_current_id(session, context)?;
        let source = match record.read_attempt()?.and_then(|attempt| attempt.start_id) {
            // The tree has moved to a commit whose landing would be another agent's.
            Some(id) if id != current_id && self.is_in_target(current_id, session, context)? => {
                self.check_earlier_source(id, record, session, context)?;
                id
            }
            _ => record.run_attempt(&[], session, context, |_| Ok(current_id))?,
        };
        OperationRecord::record_later_commit(None, session.tree_root)?;
        let mut task = LandingTask::new(self.clone(), source, state, start_time);
        if self.wait {
            let record = OperationRecord::locate(self, session.tree_root, context);
            let wait = LandingWait::start(source, self.get_target(), record, session, context)?;
            task.wait = Some(wait);
        }
        run_resumably(session, context, move |session, context| {
            let result = task.land_source(session, context);
            // The hubs have refused the source, so no later `land` may take it for its own.
            if let Err(error) = &result
                && !error.details.contains_key("id")
                && matches!(
                    error.code,
                    ErrorCode::ChecksPending
                        | ErrorCode::BranchPaused
                        | ErrorCode::Forbidden
                        | ErrorCode::InvalidState
                        | ErrorCode::NotFound
                )
            {
                OperationRecord::locate(&task.options, session.tree_root, context)
                    .remove_attempt()?;
            }
            result
        })
    }
}

impl LandRequest {
    fn get_target(&self) -> &str {
        self.into.as_deref().unwrap_or(DEFAULT_BRANCH)
    }

    /// Fails unless the checked-out commit is all that the working tree has. Returns the tree's state.
    pub(super) fn check_tree(&self, session: &Session, context: &Context) -> ApiResult<TreeState> {
        let branch = self.get_target();
        session.require_shared_head(context)?;
        require_current_id(session, context)?;
        let state = session.get_tree_state(context)?;
        if let Some(merge) = &state.merge
            && state.landing_branch.as_deref() == Some(branch)
        {
            if self.message.is_some() {
                save_landing_message(&merge.parents, branch, self.message.as_deref(), session)?;
            }
            return Err(build_conflict_error(&merge.conflicts, " --land"));
        }
        require_clean_tree(
            session,
            "run `weir commit -m MESSAGE` first, or discard them with `weir restore`",
            context,
        )?;
        Ok(state)
    }

    /// Returns whether `id` was made on the target branch, whose tip contains it.
    fn is_in_target(&self, id: Id, session: &Session, context: &Context) -> ApiResult<bool> {
        let manifest = session.leaf.queries.history().read_manifest(id)?;
        Ok(manifest.header().branch == self.get_target()
            && is_in_protected_branch(id, self.get_target(), session, context)?)
    }

    /// Fails, and deletes `record`, if the `source` of an interrupted run has been closed or continued instead of landing.
    pub(super) fn check_earlier_source(
        &self,
        source: Id,
        record: &OperationRecord,
        session: &Session,
        context: &Context,
    ) -> ApiResult<()> {
        let leaf = session.leaf;
        // Another agent may have landed or closed the source.
        leaf.pull(context, || Ok(()))?;
        leaf.run_request(Request::Branch(BranchRequest::ConfirmTips), context)?;
        leaf.wait_until_visible(source, context)?;
        if leaf.queries.store().is_head(source)?
            || is_in_protected_branch(source, self.get_target(), session, context)?
        {
            return Ok(());
        }
        record.remove_attempt()?;
        let message = format!(
            "an interrupted run of this command chose {source:.12}, which has not landed and has been closed or \
             continued since, so nothing was done"
        );
        Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(format!(
            "to land that commit, run `weir checkout {source:.12}` first; to land the current one, run the same command again"
        )))
    }
}

/// The landing of a chosen commit, with its progress.
pub(super) struct LandingTask {
    options: LandRequest,
    /// The working tree when the commit was chosen.
    state: TreeState,
    start_time: Instant,
    request: LandingRequest,
    wait: Option<LandingWait>,
}

impl LandingTask {
    pub(super) fn new(
        options: LandRequest,
        source: Id,
        state: TreeState,
        start_time: Instant,
    ) -> Self {
        let request = LandingRequest {
            source,
            branch: options.get_target().to_owned(),
            message: options.message.clone(),
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::Explicit,
        };
        Self {
            options,
            state,
            start_time,
            request,
            wait: None,
        }
    }

    /// Pushes and lands the source, and checks the landing out unless another command has moved the tree.
    pub(super) fn land_source(
        &mut self,
        session: &Session,
        context: &Context,
    ) -> ApiResult<LandResult> {
        let (source, start_time) = (self.request.source, self.start_time);
        let (branch, state) = (self.options.get_target(), &self.state);
        // The next store must have it, wherever the tree is by then.
        session.leaf.recent_manifests.record_use(source);
        let scan_time = Instant::now();
        session
            .push_manifest(source, context)
            .map_err(add_retry_hint)?;
        let push_time = Instant::now();
        let queries = &session.leaf.queries;
        let source_branch = queries
            .history()
            .read_manifest(source)?
            .header()
            .branch
            .clone();
        let was_abandoned = source_branch != branch && is_closed(source, session);
        let result = if let Some(wait) = &mut self.wait {
            land_when_allowed(&mut self.request, wait, &state.branch, session, context)?
        } else {
            land_or_merge(&mut self.request, &state.branch, session, context)?
        };
        let has_waited = self.wait.as_ref().is_some_and(LandingWait::has_waited);
        // Until the source's closing manifest arrives, the name of its branch means an abandoned commit. After a refusal,
        // the next command must know that the source is closed.
        if (was_abandoned || has_waited || result.is_err())
            && let Err(error) = fetch_source_branch(source, session, context)
        {
            tracing::debug!(%error, "the pull after a landing failed");
        }
        let landing = result.map_err(|outcome| match outcome {
            LandingOutcome::Refused { reason, message } => build_refusal_error(reason, message),
            outcome => unreachable!("only a refusal is unneeded, not {outcome:?}"),
        })?;
        // Until the tree leaves the source and its landing, a retry needs no record.
        if landing.already_landed {
            OperationRecord::locate(&self.options, session.tree_root, context).sync_directory()?;
        }
        if has_waited && let Err(error) = report_later_commits(source, branch, session, context) {
            tracing::debug!(%error, "cannot list the commits after a landed source");
        }
        let landing_time = Instant::now();
        let changed_file_count = self
            .check_out_landing(source, &landing, branch, state, session, context)
            .map_err(|error| {
                error
                    .with_context(format!(
                        "landed as {}, but cannot check that out",
                        landing.id
                    ))
                    .with_detail("id", landing.id)
            })?;
        let timings = session.build_timings(&[
            ("scan", scan_time - start_time),
            ("durable", session.sink.get_flush_duration()),
            ("acknowledged", push_time - scan_time),
            ("landed", landing_time - push_time),
            ("write", landing_time.elapsed()),
        ]);
        let commit = CommitResult {
            id: landing.id,
            branch: branch.to_owned(),
            changed_file_count,
            conflicts: Vec::new(),
            acknowledged_by: Some(landing.stored_by),
            landing: None,
            timings,
        };
        Ok(LandResult {
            commit,
            already_landed: landing.already_landed,
        })
    }

    /// Returns how many files were written or deleted. It leaves the tree alone if another command has moved it from `start`.
    fn check_out_landing(
        &self,
        first_source: Id,
        landing: &Landing,
        branch: &str,
        start: &TreeState,
        session: &Session,
        context: &Context,
    ) -> ApiResult<usize> {
        let leaf = session.leaf;
        leaf.show_landed_tip(branch, context);
        if self.options.no_checkout {
            return Ok(0);
        }
        let id = if landing.already_landed {
            landing.tip
        } else {
            landing.id
        };
        leaf.wait_until_visible(id, context)?;
        session.require_no_private_changes(context)?;
        if id != landing.id || first_source != landing.source {
            OperationRecord::record_checkout(first_source, id, session.tree_root)?;
        }
        OwnLanding(session).record_checkout(landing.source, id)?;
        let request = CheckoutRequest {
            id,
            branch: Some(branch),
            force: false,
        };
        let file_count = session.access_tree(
            context,
            "Writing files",
            TreeAccess::Write,
            |tree, tree_context| {
                let state = tree.get_state(tree_context)?;
                if state.branch != start.branch
                    || ![start.id, Some(landing.source)].contains(&state.id)
                {
                    return Ok(None);
                }
                tree.checkout(tree_context, request).map(Some)
            },
        )?;
        if file_count.is_none() {
            context.report_notice(
                "another command has moved the working tree, so the landing is not checked out",
            );
        }
        Ok(file_count.unwrap_or(0))
    }
}

/// Lands the checked-out, pushed commit. If it conflicts, the tip is merged into the working tree, and the
/// error lists the conflicts. `commit --land` or `--push` then lands the commit that finishes the merge.
/// A conflict is only an error if the tree has left the commit or `tree_branch`.
/// Returns the leader's refusal if the request is not an explicit one, and needs no landing. If the merge is clean, `request` has it as
/// its source afterwards.
pub(super) fn land_or_merge(
    request: &mut LandingRequest,
    tree_branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<Result<Landing, LandingOutcome>> {
    if request.message.is_none() {
        request.message = LandingMessage::find(request.source, &request.branch, session)?;
    }
    loop {
        let outcome = session
            .leaf
            .land(request.clone(), WithoutMajority::WaitForTimeout, context)
            .map_err(describe_unknown_outcome)?;
        if outcome.is_unneeded() {
            return Ok(Err(outcome));
        }
        let conflicting_id = outcome.find_conflicts().map(|(id, _)| id);
        let is_unprotected = matches!(outcome, LandingOutcome::Refused { .. });
        let tip = match outcome {
            LandingOutcome::Landed {
                id,
                already_landed,
                record,
                stored_by,
            } => {
                context.get_caller().announce_commit(id);
                record_landing(request, id, already_landed, session).map_err(|error| {
                    error
                        .with_context(format!("landed as {id}"))
                        .with_detail("id", id)
                })?;
                return Ok(Ok(Landing {
                    id,
                    source: request.source,
                    already_landed,
                    tip: require_tip(&record)?,
                    stored_by,
                }));
            }
            LandingOutcome::Refused { reason, message } => {
                conflicting_id.ok_or_else(|| build_refusal_error(reason, message))?
            }
            LandingOutcome::Conflicted { record, .. } => require_tip(&record)?,
        };
        session.leaf.wait_until_visible(tip, context)?;
        let state = session.get_tree_state(context)?;
        if state.id != Some(request.source) || state.branch != tree_branch {
            let source = request.source;
            let message =
                format!("{source:.12}, which the working tree has left, conflicts with the tip");
            return Err(
                ApiError::new(ErrorCode::InvalidState, message).with_hint(format!(
                    "run `weir checkout {source:.12}`, then `weir land --into {}`",
                    request.branch
                )),
            );
        }
        session.require_no_private_changes(context)?;
        // With less history than the leader, this merge could be clean and drop the edit that conflicts.
        fetch_divergent_commits([request.source, tip], session, context)?;
        if is_unprotected {
            session.update_saved_state(Durability::Synced, |state| {
                state.first_landing = Some(FirstLanding {
                    merge_parents: vec![request.source, tip],
                    branch: request.branch.clone(),
                });
                Ok(())
            })?;
        }
        let merge = MergeRequest {
            others: &[tip],
            keep_all_parents: false,
            branch: None,
            landing_branch: Some(&request.branch),
            commit: MergeCommit::Deterministic,
        };
        let outcome = merge_with_history(merge, session, context)?;
        if !outcome.conflicts.is_empty() {
            let message = request.message.as_deref();
            save_landing_message(&[request.source, tip], &request.branch, message, session)?;
            return Err(build_conflict_error(&outcome.conflicts, " --land"));
        }
        if outcome.id == request.source {
            let message = format!(
                "the leader reports that {:.12} conflicts with its own ancestor {tip:.12}",
                request.source
            );
            return Err(ApiError::new(ErrorCode::Internal, message));
        }
        // A leaf of a later version may merge what the leader cannot.
        request.source = outcome.id;
        session
            .push_manifest(outcome.id, context)
            .map_err(add_retry_hint)?;
    }
}

/// Returns whether the leaf knows that `source` has been closed without landing.
pub(super) fn is_closed(source: Id, session: &Session) -> bool {
    is_abandoned(session.leaf.queries.store(), source, None).unwrap_or(false)
}

/// Fetches the heads of the branch of `source`, open and closed.
pub(super) fn fetch_source_branch(
    source: Id,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let leaf = session.leaf;
    // A scoped leaf's pull brings no closed head.
    if leaf.queries.store().is_scoped() {
        let manifest = leaf.queries.history().read_manifest(source)?;
        leaf.fetch_branch(&manifest.header().branch, context)
    } else {
        leaf.pull(context, || Ok(()))
    }
}

/// Names each open head that continues `source` on its branch, and that has not landed on `target` with it.
fn report_later_commits(
    source: Id,
    target: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let queries = &session.leaf.queries;
    let manifest = queries.history().read_manifest(source)?;
    let branch = &manifest.header().branch;
    let query = HeadQuery {
        branch: Some(branch),
        open_only: true,
        after: None,
    };
    for head in queries.store().list_heads(query, usize::MAX)? {
        if head.id != source
            && is_ancestor(source, head.id, session, context)?
            // On the target itself, every later tip and most forks descend from the source.
            && (branch != target || queries.history().read_manifest(head.id)?.header().parents == [source])
            && !is_in_protected_branch(head.id, target, session, context)?
        {
            context.report_notice(&escape_text(&format!(
                "{branch} has the later commit {0:.12}, which has not landed; to land it, run `weir checkout {0:.12}` and `weir land --into {target}`",
                head.id
            )));
        }
    }
    Ok(())
}

/// Updates what the working tree remembers about the source of `request`, which has landed as `landing_id`.
fn record_landing(
    request: &LandingRequest,
    landing_id: Id,
    already_landed: bool,
    session: &Session,
) -> ApiResult<()> {
    let (source, branch) = (request.source, &request.branch);
    OwnLanding(session).record_landing(source, branch, landing_id, already_landed)?;
    session.update_saved_state(Durability::Unsynced, |state| {
        state.remove_landed_commits(source, branch, session)?;
        state.release_branch_name(source, session)
    })
}

/// Keeps `message` for landing the merge of `merge_parents` on `branch`. `None` removes an earlier message.
fn save_landing_message(
    merge_parents: &[Id],
    branch: &str,
    message: Option<&str>,
    session: &Session,
) -> ApiResult<()> {
    let durability = message.map_or(Durability::Unsynced, |_| Durability::Synced);
    session.update_saved_state(durability, |state| {
        state.landing_message = message.map(|message| LandingMessage {
            merge_parents: merge_parents.to_vec(),
            branch: branch.to_owned(),
            message: message.to_owned(),
        });
        Ok(())
    })
}

fn require_tip(record: &BranchRecord) -> ApiResult<Id> {
    record.get_tip().ok_or_else(|| {
        ApiError::new(
            ErrorCode::Internal,
            format!("the hub's answer has no tip of {}", record.branch),
        )
    })
}

fn describe_unknown_outcome(error: ApiError) -> ApiError {
    if matches!(
        error.code,
        ErrorCode::Forbidden | ErrorCode::Unauthenticated | ErrorCode::InvalidInput
    ) {
        return error;
    }
    let message = format!("the landing is not confirmed by a majority of the hubs yet: {error}");
    add_retry_hint(ApiError::new(ErrorCode::OutcomeUnknown, message))
}

fn add_retry_hint(error: ApiError) -> ApiError {
    if error.retryable {
        error.with_hint("run the same command again")
    } else {
        error
    }
}

/// Returns the error for a landing that the leader refused.
pub fn build_refusal_error(reason: RefusalReason, message: String) -> ApiError {
    match reason {
        RefusalReason::Forbidden => ApiError::new(ErrorCode::Forbidden, message).with_hint("unless the token's own limits are the cause, `weir branch list` shows the policy, and `weir check list` the results"),
        RefusalReason::ChecksPending => ApiError::new(ErrorCode::ChecksPending, message).with_hint("the commit is pushed; request its landing again once the checks have run, as `weir land --wait` does"),
        RefusalReason::BranchPaused => ApiError::new(ErrorCode::BranchPaused, message).with_hint("the commit is pushed; request its landing again after the pause, as `weir land --wait` does"),
        RefusalReason::UnknownBranch => ApiError::new(ErrorCode::NotFound, message).with_hint("`weir branch list` and `weir heads --open` list the branches; a branch starts with `weir commit --branch NAME --push`"),
        RefusalReason::UnrelatedHistories => ApiError::new(ErrorCode::InvalidState, message).with_hint("if joining them is intended, run `weir merge BRANCH` first"),
        RefusalReason::ClosingManifest => ApiError::new(ErrorCode::InvalidState, message).with_hint("to land the closed work, run `weir checkout HEAD~1` first"),
        RefusalReason::RevertedWork => ApiError::new(ErrorCode::InvalidState, message).with_hint("to land without the reverted work instead, run `weir merge BRANCH` first"),
        RefusalReason::NotProtected | RefusalReason::Abandoned => ApiError::new(ErrorCode::InvalidState, message).with_hint("`weir land --into BRANCH` lands the commit all the same"),
        RefusalReason::InvalidResult => ApiError::new(ErrorCode::InvalidState, message).with_hint("run `weir merge BRANCH`, check the result, and land that"),
    }
}
