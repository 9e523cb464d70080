//! The `land` parameter of `commit`, `merge`, `revert` and `cherry-pick`.

use std::time::Instant;

use super::branch::{check_branch_name, is_in_protected_branch};
use super::land::LandRequest;
use super::outcome::{CommitOutcome, CommitResult};
use super::push::{LandingRecord, LandingReport};
use super::{DEFAULT_BRANCH, build_usage_error};
use crate::tree_state::record::OperationRecord;
use crate::tree_state::repeat::load_outcome;
use crate::{ApiResult, Context, Session};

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
            Some(branch) if branch != DEFAULT_BRANCH => format!(" --land --into {branch}"),
            _ if self.land => " --land".to_owned(),
            _ if self.push => " --push".to_owned(),
            _ => String::new(),
        }
    }

    /// Checks the parameters. Returns the result, if an earlier attempt has committed, and the tree has since moved to a
    /// commit in the target and has no changes. The command's own revisions may mean other commits by then.
    pub(super) fn resume_landing(
        self,
        record: &OperationRecord,
        session: &Session,
        context: &Context,
    ) -> ApiResult<Option<CommitResult>> {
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
            || !is_in_protected_branch(current_id, branch, session, context)?
        {
            return Ok(None);
        }
        context.report_notice("an interrupted run of this command has made its commit already");
        let request = LandRequest {
            into: Some(branch.clone()),
            ..LandRequest::default()
        };
        request.check_earlier_source(id, record, session, context)?;
        let outcome = load_outcome(&attempt, id, session)?;
        land_commit(outcome.describe(session)?, &request, session, context).map(Some)
    }

    /// Pushes or lands the commit of `outcome`, and returns the command's result.
    pub(super) fn finish(
        self,
        outcome: CommitOutcome,
        session: &Session,
        context: &Context,
    ) -> ApiResult<CommitResult> {
        if !self.land {
            return outcome.finish(self.push, session, context);
        }
        let commit = outcome.finish(false, session, context)?;
        let into = self.into.map(str::to_owned);
        let request = LandRequest {
            into: into.or(session.get_tree_state(context)?.landing_branch),
            ..LandRequest::default()
        };
        land_commit(commit, &request, session, context)
    }
}

/// Lands `commit` as `request` would, and adds the landing to it.
fn land_commit(
    mut commit: CommitResult,
    request: &LandRequest,
    session: &Session,
    context: &Context,
) -> ApiResult<CommitResult> {
    let (id, start_time) = (commit.id, Instant::now());
    let landing = request
        .check_tree(session, context)
        .and_then(|state| request.land_source(id, &state, start_time, session, context))
        .map_err(|error| {
            // The error has the landing's id, if only its checkout has failed.
            let landing_id = error.details.get("id").cloned();
            let error = error.with_context(format!("{id:.12} is committed"));
            let error = error.with_detail("id", id);
            match landing_id {
                Some(landing_id) => error.with_detail("landing_id", landing_id),
                None => error,
            }
        })?;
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
