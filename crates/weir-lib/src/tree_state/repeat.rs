//! Decides whether a command that finds its record is a retry.

use std::time::Instant;

use weir_format::Id;

use crate::history::revision::wait_for_revision;
use crate::operations::branch::is_ancestor;
use crate::operations::continuation::run_resumably;
use crate::operations::outcome::CommitOutcome;
use crate::tree_state::record::{Attempt, OperationRecord};
use crate::{ApiError, ApiResult, Context, ErrorCode, Session};

/// What a command does about its earlier attempt.
pub(crate) enum Repeat {
    /// It runs as a new command.
    New,
    /// It runs again, from the manifest and with the targets of this attempt.
    Resume(Attempt),
    /// It returns the commit that the attempt made.
    Finish(Attempt, Id),
}

/// A command whose revisions are resolved.
pub(crate) struct ResolvedCommand<'a> {
    /// What the revisions that it names mean now.
    pub named_ids: &'a [Id],
    pub is_merge: bool,
    pub push: bool,
    pub land: bool,
}

/// Fails, and deletes the record, if the command may equally be a retry or a new one, and the two would differ.
pub(crate) fn classify_repeat(
    record: &OperationRecord,
    command: ResolvedCommand<'_>,
    session: &Session,
    context: &Context,
) -> ApiResult<Repeat> {
    let Some(attempt) = record
        .read_attempt()?
        .filter(|attempt| !attempt.target_ids.is_empty())
    else {
        return Ok(Repeat::New);
    };
    let state = session.get_tree_state(context)?;
    let has_same_targets = attempt.target_ids.starts_with(command.named_ids);
    let Some(current_id) = state.id.filter(|&id| Some(id) != attempt.start_id) else {
        // The tree has left the attempt's commit for the one at which it started.
        if !has_same_targets && attempt.result_id.is_some_and(|id| Some(id) != state.id) {
            record.remove_attempt()?;
            return Err(build_ambiguity_error(&attempt, attempt.result_id));
        }
        return Ok(Repeat::Resume(attempt));
    };
    let history = session.leaf.queries.history();
    let current = history.read_manifest(current_id)?;
    let header = current.header();
    // A process may be killed between its commit and the record of that commit's id.
    let is_unrecorded_result = attempt.result_id.is_none()
        && (header.time_microseconds == attempt.time_microseconds
            || command.is_merge
                && is_merge_result(&attempt, current_id, &header.parents, session, context)?);
    let result_id = attempt
        .result_id
        .or(is_unrecorded_result.then_some(current_id));
    if let Some(id) = result_id {
        let has_committed_since = attempt.has_later_commit
            || header.parents.len() == 1
                && header.author == context.environment.author
                && header.time_microseconds > attempt.time_microseconds;
        // A refused landing and a push that timed out have told the caller of the commit, which may have gone on since.
        let may_have_moved_on = has_committed_since || command.land || attempt.awaits_push;
        // A revision may then be meant in its new sense, and a merge may be meant to take newer heads.
        let may_be_new = may_have_moved_on && !has_same_targets
            || command.is_merge && (has_committed_since || command.named_ids.is_empty());
        if id == current_id || !may_be_new && is_result_in_use(id, command.push, session, context)?
        {
            if !command.is_merge && is_changed_since(&attempt, id, current_id, session, context)? {
                record.remove_attempt()?;
                return Err(build_changed_result_error(id));
            }
            context.report_notice("an interrupted run of this command has made its commit already");
            return Ok(Repeat::Finish(attempt, id));
        }
    }
    if has_same_targets {
        return Ok(Repeat::New);
    }
    record.remove_attempt()?;
    Err(build_ambiguity_error(&attempt, result_id))
}

/// Returns whether `command` would repeat `attempt`, whose commit `id` has landed in `current_id`. Fails, and deletes
/// the record, if that may have undone a revert or cherry-pick.
pub(crate) fn is_repeat_of_landed_attempt(
    record: &OperationRecord,
    attempt: &Attempt,
    [id, current_id]: [Id; 2],
    command: ResolvedCommand<'_>,
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    if attempt.target_ids != command.named_ids {
        return Ok(false);
    }
    if !command.is_merge && is_changed_since(attempt, id, current_id, session, context)? {
        record.remove_attempt()?;
        return Err(build_changed_result_error(id));
    }
    Ok(true)
}

/// Calls `send_request` with the commit that `revision` meant in the first attempt of a command that commits nothing.
/// Fails, and deletes the record, if both that meaning and the checked-out commit have changed since.
pub(crate) fn run_with_first_target<T: 'static>(
    record: OperationRecord,
    revision: &str,
    session: &Session,
    context: &Context,
    send_request: impl Fn(Id, &Session, &Context) -> ApiResult<T> + Send + 'static,
) -> ApiResult<T> {
    session.check_named_revision(revision, context)?;
    let current_id = session.get_current_id(context)?;
    let attempt = record.read_attempt()?;
    let id = match attempt.filter(|attempt| !attempt.target_ids.is_empty()) {
        Some(attempt) if attempt.start_id == current_id => {
            let id = attempt.target_ids[0];
            context.report_notice(&format!(
                "an interrupted run of this command chose {id:.12}"
            ));
            id
        }
        attempt => {
            let id = wait_for_revision(revision, session, context)?.id;
            if let Some(attempt) = attempt.filter(|attempt| attempt.target_ids != [id]) {
                record.remove_attempt()?;
                return Err(build_ambiguity_error(&attempt, None));
            }
            id
        }
    };
    record.run_attempt(&[id], session, context, |_| Ok(()))?;
    run_resumably(session, context, move |session, context| {
        send_request(id, session, context).or_else(|error| record.end_attempt(error))
    })
}

/// Returns whether the merge `attempt` can have ended at `id`, which has `parent_ids`. An attempt that failed before it
/// merged also leaves a record, and a later `commit` or `checkout` is not its result.
fn is_merge_result(
    attempt: &Attempt,
    id: Id,
    parent_ids: &[Id],
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    let input_ids = [&attempt.target_ids, attempt.start_id.as_slice()].concat();
    let has_merged_parents = parent_ids.iter().all(|id| input_ids.contains(id))
        && parent_ids.iter().any(|&id| Some(id) != attempt.start_id);
    if !has_merged_parents && !input_ids.contains(&id) {
        return Ok(false);
    }
    for input_id in input_ids {
        let is_contained = input_id == id
            || parent_ids.contains(&input_id)
            || is_ancestor(input_id, id, session, context)?;
        if !is_contained {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns whether `current_id` descends from `id`, which `attempt` has committed, and differs from it in a file that
/// it changed. That may have undone the attempt.
fn is_changed_since(
    attempt: &Attempt,
    id: Id,
    current_id: Id,
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    let queries = &session.leaf.queries;
    let Some(start_id) = attempt.start_id.filter(|_| id != current_id) else {
        return Ok(false);
    };
    session.leaf.wait_until_visible(start_id, context)?;
    let tree = queries.load_tree(current_id)?;
    let changes = queries.history().diff(Some(start_id), Some(id))?;
    Ok(changes
        .iter()
        .any(|change| tree.find_file(&change.path) != change.new)
        && is_ancestor(id, current_id, session, context)?)
}

fn build_changed_result_error(id: Id) -> ApiError {
    let message = format!(
        "an interrupted run of this command committed {id:.12}, whose files have changed since, so nothing was done"
    );
    ApiError::new(ErrorCode::InvalidState, message)
        .with_hint("to make another commit, run the same command again")
        .with_detail("id", id)
}

/// Returns whether the tree is still on the branch of the commit `id`, and either contains it or is to land it.
pub(crate) fn is_result_in_use(
    id: Id,
    push: bool,
    session: &Session,
    context: &Context,
) -> ApiResult<bool> {
    let state = session.get_tree_state(context)?;
    let queries = &session.leaf.queries;
    // A reclone may have dropped the commit.
    let (Some(current_id), true) = (state.id, queries.store().is_visible(id)?) else {
        return Ok(false);
    };
    Ok(
        queries.history().read_manifest(id)?.header().branch == state.branch
            && (push && session.leaf.is_protected(&state.branch, context)?
                || is_ancestor(id, current_id, session, context)?),
    )
}

/// Describes `id`, which `attempt` has committed.
pub(crate) fn load_outcome(
    attempt: &Attempt,
    id: Id,
    session: &Session,
) -> ApiResult<CommitOutcome> {
    let history = session.leaf.queries.history();
    let start_id = match attempt.start_id {
        Some(start_id) if session.leaf.queries.store().is_visible(start_id)? => Some(start_id),
        Some(_) => Some(id),
        None => None,
    };
    Ok(CommitOutcome {
        id,
        changed_file_count: history.diff(start_id, Some(id))?.len(),
        is_merge_input: attempt.start_id == Some(id) || attempt.target_ids.contains(&id),
        start_time: Instant::now(),
    })
}

fn build_ambiguity_error(attempt: &Attempt, result_id: Option<Id>) -> ApiError {
    let target_id = attempt.target_ids[0];
    let effect = result_id.map_or(String::new(), |id| format!(" and committed {id:.12}"));
    let message = format!(
        "an interrupted run of this command chose {target_id:.12}{effect}; the working tree has moved \
         since, and the revision now means another commit, so nothing was done"
    );
    let error = ApiError::new(ErrorCode::InvalidState, message).with_hint(format!(
        "to use the earlier commit, name it as {target_id:.12}; to use the current one, run the same command again"
    ));
    match result_id {
        Some(id) => error.with_detail("id", id),
        None => error,
    }
}
