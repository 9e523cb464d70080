//! The `land` parameter of `commit`, `merge`, `revert` and `cherry-pick`.

use std::time::Instant;

use weir_format::Id;

use super::branch::{check_branch_name, is_in_protected_branch};
use super::continuation::run_resumably;
use super::land::{LandRequest, LandingTask};
use super::outcome::{CommitOutcome, CommitResult};
use super::push::{LandingRecord, LandingReport};
use super::{DEFAULT_BRANCH, build_usage_error};
use crate::tree_state::record::{Attempt, OperationRecord};
use crate::tree_state::repeat::load_outcome;
use crate::{ApiError, ApiResult, Context, Session};

/// What a command does with its commit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Delivery<'a> {
    pub push: bool,
    pub land: bool,
    /// The target of `land`.
    pub into: Option<&'a str>,
}

impl Delivery<'_> {
    /// Returns the options of the `weir commit` that does the same after conflicts.
    pub(super) fn format_options(self) -> String {
        match self.into {
            Some(branch) => format!(" --land --into {branch}"),
            _ if self.land => " --land".to_owned(),
            _ if self.push => " --push".to_owned(),
            _ => String::new(),
        }
    }

    /// Checks the parameters. Returns the result, if an earlier attempt has committed, and the tree has since moved to a
    /// commit in the target and has no changes. At that attempt's landing, the command's own revisions may mean other
    /// commits. Anywhere else `is_repeat` decides, which gets the attempt, its commit and the checked-out one.
    pub(super) fn resume_landing<T: 'static>(
        self,
        record: &OperationRecord,
        is_repeat: impl FnOnce(&Attempt, [Id; 2]) -> ApiResult<bool>,
        build_output: fn(CommitResult) -> T,
        session: &Session,
        context: &Context,
    ) -> ApiResult<Option<T>> {
        if let Some(branch) = self.into {
            if !self.land {
                return Err(build_usage_error("`into` requires `land`"));
            }
            check_branch_name(branch, session)?;
        }
        if !self.land {
            return Ok(None);
        }
        let Some(attempt) = record.read_attempt()? else {
            return Ok(None);
        };
        let Some(id) = attempt.result_id.filter(|_| !attempt.has_later_commit) else {
            return Ok(None);
        };
        let status =
            session.read_tree(context, |tree, tree_context| tree.get_status(tree_context))?;
        let branch = &status.state.branch;
        let (Some(current_id), None) = (status.state.id, &status.state.merge) else {
            return Ok(None);
        };
        // A `land` that had conflicts supplies the target only until the tree leaves its resolution.
        let is_target = match self.into {
            Some(target) => branch == target,
            None if branch == DEFAULT_BRANCH => true,
            None => is_in_protected_branch(id, branch, session, context)?,
        };
        if current_id == id
            || !status.changes.is_empty()
            || !is_target
            // If no landing has moved the tree, a command with revisions may be a new one.
            || !attempt.target_ids.is_empty() && !is_in_protected_branch(id, branch, session, context)?
            || !is_in_protected_branch(current_id, branch, session, context)?
        {
            return Ok(None);
        }
        let current = session.leaf.queries.history().read_manifest(current_id)?;
        let is_at_landing = attempt.checkout_id == Some(current_id)
            || current.header().get_landing_term().is_some()
                && current.header().parents.last() == Some(&id);
        if !is_at_landing && !is_repeat(&attempt, [id, current_id])? {
            return Ok(None);
        }
        context.report_notice("an interrupted run of this command has made its commit already");
        let request = LandRequest {
            into: Some(branch.clone()),
            ..LandRequest::default()
        };
        request.check_earlier_source(id, record, session, context)?;
        let commit = load_outcome(&attempt, id, session)?.describe(session)?;
        let mut task = prepare_landing(id, request, session, context)?;
        let output = run_resumably(session, context, move |session, context| {
            land_commit(commit.clone(), &mut task, session, context).map(build_output)
        });
        output.map(Some)
    }

    /// Fails if `land` has no target, and the commit is for a protected `branch` other than `main`. `push` would land it
    /// on `branch`, and a `land` command on `main`, together with all of `branch`.
    pub(super) fn check_target(
        self,
        branch: Option<&str>,
        session: &Session,
        context: &Context,
    ) -> ApiResult<()> {
        if !self.land || self.into.is_some() {
            return Ok(());
        }
        let state = session.get_tree_state(context)?;
        let branch = branch.unwrap_or(&state.branch);
        if branch == DEFAULT_BRANCH
            || state.landing_branch.is_some()
            || !session.leaf.is_protected(branch, context)?
        {
            return Ok(());
        }
        let message = format!("{branch:?} is a protected branch, so `land` requires `into`");
        Err(build_usage_error(&message).with_hint(format!(
            "pass `--into {branch}`, or `--into {DEFAULT_BRANCH}` to land all of {branch} there"
        )))
    }

    /// Returns the target for the commit `id`, or `None` for `main`.
    fn select_target(
        self,
        id: Id,
        session: &Session,
        context: &Context,
    ) -> ApiResult<Option<String>> {
        let state = session.get_tree_state(context)?;
        if let Some(branch) = self.into.map(str::to_owned).or(state.landing_branch) {
            return Ok(Some(branch));
        }
        let Err(error) = self.check_target(None, session, context) else {
            return Ok(None);
        };
        // The first run has landed this resolution of a conflicted `land`, and has checked out its target.
        let manifest = session.leaf.queries.history().read_manifest(id)?;
        if manifest.header().parents.len() > 1
            && is_in_protected_branch(id, &state.branch, session, context)?
        {
            return Ok(Some(state.branch));
        }
        let error = error.with_context(format!("{id:.12} is committed"));
        Err(error.with_detail("id", id))
    }

    /// Pushes or lands the commit of `outcome`. Returns the operation's output, which `build_output` makes of the result.
    pub(super) fn finish<T: 'static>(
        self,
        outcome: CommitOutcome,
        build_output: impl Fn(CommitResult) -> T + Send + 'static,
        session: &Session,
        context: &Context,
    ) -> ApiResult<T> {
        let (push, land, into) = (self.push, self.land, self.into.map(str::to_owned));
        let (mut recorded_commit, mut landing_task) = (None, None);
        run_resumably(session, context, move |session, context| {
            let recorded_commit = match &mut recorded_commit {
                Some(commit) => commit,
                slot => slot.insert(outcome.record_commit(push && !land, session, context)?),
            };
            let commit = recorded_commit.finish(session, context)?;
            if !land {
                return Ok(build_output(commit));
            }
            let delivery = Delivery {
                push,
                land,
                into: into.as_deref(),
            };
            let task = match &mut landing_task {
                Some(task) => task,
                slot => {
                    let into = delivery.select_target(commit.id, session, context)?;
                    let request = LandRequest {
                        into,
                        ..LandRequest::default()
                    };
                    slot.insert(prepare_landing(commit.id, request, session, context)?)
                }
            };
            land_commit(commit, task, session, context).map(&build_output)
        })
    }
}

/// Returns the task that lands the commit `id` as `request` would.
fn prepare_landing(
    id: Id,
    request: LandRequest,
    session: &Session,
    context: &Context,
) -> ApiResult<LandingTask> {
    let start_time = Instant::now();
    let state = (request.check_tree(session, context))
        .map_err(|error| describe_landing_error(error, id))?;
    Ok(LandingTask::new(request, id, state, start_time))
}

fn describe_landing_error(error: ApiError, id: Id) -> ApiError {
    // The error has the landing's id, if only its checkout has failed.
    let landing_id = error.details.get("id").cloned();
    let error = error.with_context(format!("{id:.12} is committed"));
    let error = error.with_detail("id", id);
    match landing_id {
        Some(landing_id) => error.with_detail("landing_id", landing_id),
        None => error,
    }
}

/// Runs the `task` of `commit`, and adds the landing to it.
fn land_commit(
    mut commit: CommitResult,
    task: &mut LandingTask,
    session: &Session,
    context: &Context,
) -> ApiResult<CommitResult> {
    let id = commit.id;
    let landing =
        (task.land_source(session, context)).map_err(|error| describe_landing_error(error, id))?;
    let record = LandingRecord::from_landing(id, landing.commit.branch, landing.commit.id);
    commit.landing = LandingReport::from_records(vec![record]).map(|report| LandingReport {
        already_landed: Some(landing.already_landed),
        ..report
    });
    commit.acknowledged_by = landing.commit.acknowledged_by;
    for (stage, duration) in landing.commit.timings {
        commit.timings.entry(stage).or_insert(duration);
    }
    Ok(commit)
}
