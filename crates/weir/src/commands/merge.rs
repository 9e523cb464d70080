//! `merge`, `land` and `revert`.

use std::time::Instant;

use serde_json::{Value, json};
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::limits::MAX_PARENT_COUNT;
use weir_format::{Id, escape_path};
use weir_history::{Conflict, HistoryError};
use weir_store::HeadQuery;
use weir_sync::Scope;
use weir_worktree::{MergeCommit, MergeOutcome, MergeRequest, WorkingTree};

use super::intent::CommitIntent;
use super::outcome::CommitOutcome;
use super::retry::{Attempt, RetryRecord};
use super::revision::{require_current_id, validate_new_branch, wait_for_revision};
use super::status::require_clean_tree;
use crate::arguments::{LandArguments, MergeArguments, RevertArguments};
use crate::context::Context;
use crate::leaf::Session;
use crate::output::format_count;
use crate::terminal::escape_text;

/// How many generations a scoped leaf first fetches for a merge. Each further attempt fetches four times as many.
const INITIAL_FETCH_DEPTH: u32 = 16;
/// The most conflicts in the error's message. Its `conflicts` field has all of them.
const LISTED_CONFLICT_COUNT: usize = 50;

/// Runs `merge`.
pub fn run_merge(
    arguments: &MergeArguments,
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    if arguments.abort {
        return abort_merge(session, context);
    }
    let message = arguments.message.join_paragraphs()?;
    if let Some(outcome) = find_pending_outcome(record, session, context)? {
        return finish_merge(outcome, "Merged as", Instant::now(), arguments.push, session, context);
    }
    let resolve = |text: &String| Ok(wait_for_revision(text, session, context)?.id);
    let mut others = arguments.revisions.iter().map(resolve).collect::<ApiResult<Vec<Id>>>()?;
    if arguments.all_heads {
        others.extend(select_heads(&session.get_tree_state(context)?.branch, session, context)?);
    }
    let start_time = Instant::now();
    let previous_id = session.get_current_id(context)?;
    let intent = record_intent(message.as_deref(), session, context)?;
    let commit = match arguments.no_commit {
        true => MergeCommit::Pending,
        false => select_merge_commit(intent.as_ref()),
    };
    let request =
        MergeRequest { others: &others, keep_all_parents: arguments.all_heads, branch: None, commit };
    let outcome = apply_merge(request, record, session, context)?;
    let verb = if previous_id == Some(outcome.id) { "Already merged in" } else { "Merged as" };
    finish_merge(outcome, verb, start_time, arguments.push, session, context)
}

/// Runs `land`. The working tree is on the target branch afterwards.
pub fn run_land(
    arguments: &LandArguments,
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let branch = &arguments.target_branch;
    validate_new_branch(branch)?;
    let message = arguments.message.join_paragraphs()?;
    require_current_id(session, context)?;
    if let Some(outcome) = find_pending_outcome(record, session, context)? {
        return finish_merge(outcome, "Landed as", Instant::now(), true, session, context);
    }
    require_clean_tree(
        session,
        "run `weir commit -m MESSAGE` first, or discard them with `weir restore`",
        context,
    )?;
    pull_branch(branch, session, context)?;
    let heads = select_heads(branch, session, context)?;
    let start_time = Instant::now();
    let intent = record_intent(message.as_deref(), session, context)?;
    let commit = select_merge_commit(intent.as_ref());
    let request = MergeRequest { others: &heads, keep_all_parents: true, branch: Some(branch), commit };
    let outcome = apply_merge(request, record, session, context)?;
    finish_merge(outcome, "Landed as", start_time, true, session, context)
}

/// Pulls, and adds `branch` to a scope that does not name it. The heads that such a leaf shows, of `--rev` or of its own
/// commits, may be outdated, and landing on them would fork the branch.
fn pull_branch(branch: &str, session: &Session, context: &Context) -> ApiResult<()> {
    session.leaf.pull(context, || Ok(()))?;
    match session.leaf.node.get_status()?.scope {
        Some(scope) if !scope.branches.iter().any(|pattern| pattern == "*" || pattern == branch) => {
            let addition =
                Scope { branches: vec![branch.to_owned()], depth: scope.depth, revisions: Vec::new() };
            session.leaf.widen_scope(addition, context)
        }
        _ => Ok(()),
    }
}

/// Runs `revert`. A retry reverts what the first attempt did, or returns the commit that it made.
pub fn run_revert(
    arguments: &RevertArguments,
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    const VERB: &str = "Reverted with";
    // This comes first, so that if `REV` already means an earlier attempt's revert, that attempt's record exists.
    let mut target_id = wait_for_revision(&arguments.revision, session, context)?.id;
    let start_time = Instant::now();
    let start_id = session.get_current_id(context)?;
    // A daemon that was paused must not go on beside, or after, the retry of a caller that has timed out.
    session.leaf.check_caller(context)?;
    if let Some(outcome) = find_pending_outcome(record, session, context)? {
        return finish_merge(outcome, VERB, start_time, false, session, context);
    }
    if let Some(Attempt { start_id: earlier_start_id, target_id: Some(earlier_target_id) }) =
        record.read_attempt()
    {
        let history = session.leaf.queries.history();
        if earlier_start_id == start_id {
            target_id = earlier_target_id;
        } else if let Some(id) = start_id {
            let manifest = history.read_manifest(id)?;
            let header = manifest.header();
            if header.parents == earlier_start_id.as_slice()
                && header.message == format_revert_message(arguments, earlier_target_id, session)?
            {
                context
                    .print_notice("notice: an interrupted run of this command has made the revert already");
                let changed_file_count = history.diff(earlier_start_id, start_id)?.len();
                return CommitOutcome { verb: VERB, id, changed_file_count, start_time }
                    .finish(false, session, context);
            }
        }
    }
    let message = format_revert_message(arguments, target_id, session)?;
    let intent = CommitIntent::record(&message, session, context)?;
    let outcome = record.run_attempt(Attempt { start_id, target_id: Some(target_id) }, || {
        run_with_history(session, context, |tree, tree_context| {
            tree.revert(tree_context, target_id, Some(intent.description))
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
    finish_merge(outcome, VERB, start_time, false, session, context)
}

fn format_revert_message(arguments: &RevertArguments, target_id: Id, session: &Session) -> ApiResult<String> {
    let target = session.leaf.queries.history().read_manifest(target_id)?;
    let subject = target.header().message.lines().next().unwrap_or_default();
    let default_message = format!("Revert \"{subject:.200}\"\n\nThis reverts {target_id}.");
    Ok(arguments.message.join_paragraphs()?.unwrap_or(default_message))
}

fn apply_merge(
    request: MergeRequest<'_>,
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<MergeOutcome> {
    record.run_attempt(Attempt { start_id: session.get_current_id(context)?, target_id: None }, || {
        run_with_history(session, context, |tree, tree_context| tree.merge(tree_context, request))
    })
}

/// Returns the outcome of an earlier attempt that left its result in the files, conflicted or uncommitted.
fn find_pending_outcome(
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<MergeOutcome>> {
    let Some(attempt) = record.read_attempt() else { return Ok(None) };
    let state = session.get_tree_state(context)?;
    Ok(state.id.zip(state.merge).filter(|_| attempt.start_id == state.id).map(|(id, merge)| MergeOutcome {
        id,
        is_pending: true,
        changed_file_count: merge.count_changed_files(),
        conflicts: merge.conflicts,
    }))
}

fn abort_merge(session: &Session, context: &Context) -> ApiResult<()> {
    let file_count =
        session.use_tree(context, "Writing files", |tree, tree_context| tree.abort_merge(tree_context))?;
    let document =
        json!({ "id": session.get_current_id(context)?, "conflicts": [], "changed_file_count": file_count });
    context.print_result(&document, || {
        format!("Aborted the merge: {} restored.", format_count(file_count, "file"))
    })
}

/// A merge without a message is deterministic, and has no time of its own.
fn record_intent<'a>(
    message: Option<&'a str>,
    session: &Session,
    context: &'a Context,
) -> ApiResult<Option<CommitIntent<'a>>> {
    message.map(|message| CommitIntent::record(message, session, context)).transpose()
}

fn select_merge_commit<'a>(intent: Option<&CommitIntent<'a>>) -> MergeCommit<'a> {
    intent.map_or(MergeCommit::Deterministic, |intent| MergeCommit::Described(intent.description))
}

fn list_open_heads(branch: &str, session: &Session) -> ApiResult<Vec<Id>> {
    let query = HeadQuery { branch: Some(branch), open_only: true, after: None };
    Ok(session.leaf.node.store().list_heads(query, usize::MAX)?.into_iter().map(|head| head.id).collect())
}

/// Returns the open heads of `branch`, or the newest ones if one merge cannot have them all as parents.
fn select_heads(branch: &str, session: &Session, context: &Context) -> ApiResult<Vec<Id>> {
    // The checked-out manifest is a parent too.
    const MAX_HEAD_COUNT: usize = MAX_PARENT_COUNT - 1;
    let mut heads = wait_for_stable_heads(branch, session, context)?;
    if heads.len() > MAX_HEAD_COUNT {
        context.print_notice(&format!(
            "notice: merging the newest {MAX_HEAD_COUNT} of {} heads; `weir merge --all-heads` merges the rest",
            heads.len()
        ));
        heads.truncate(MAX_HEAD_COUNT);
    }
    Ok(heads)
}

/// Returns the open heads of `branch`. In a storm of merges of merges it first lets them settle, for at most half
/// the timeout, so that all agents merge the same heads.
fn wait_for_stable_heads(branch: &str, session: &Session, context: &Context) -> ApiResult<Vec<Id>> {
    let deadline = Instant::now() + context.get_timeout() / 2;
    let mut heads = list_open_heads(branch, session)?;
    loop {
        let delay = session.leaf.queries.history().compute_merge_delay(&heads)?;
        if delay.is_zero() || Instant::now() + delay > deadline {
            return Ok(heads);
        }
        std::thread::sleep(delay);
        session.leaf.check_caller(context)?;
        if std::mem::replace(&mut heads, list_open_heads(branch, session)?) == heads {
            return Ok(heads);
        }
    }
}

/// Runs `operation`, and on a scoped leaf fetches the older history that it turns out to need.
fn run_with_history(
    session: &Session,
    context: &Context,
    operation: impl Fn(&WorkingTree, weir_worktree::Context<'_>) -> weir_worktree::Result<MergeOutcome>,
) -> ApiResult<MergeOutcome> {
    let mut depth = INITIAL_FETCH_DEPTH;
    loop {
        let result = session.use_tree(context, "Writing files", |tree, tree_context| {
            match operation(tree, tree_context) {
                Err(weir_worktree::Error::History(HistoryError::HistoryMissing { missing })) => {
                    Ok(Err(missing))
                }
                result => result.map(Ok),
            }
        })?;
        let missing = match result {
            Ok(outcome) => return Ok(outcome),
            Err(missing) => missing,
        };
        let scope = Scope { branches: Vec::new(), depth: Some(depth), revisions: missing.clone() };
        // An error keeps its code: a hub that lacks these manifests is behind the one that sent their descendants.
        session
            .leaf
            .widen_scope(scope, context)
            .and_then(|()| missing.iter().try_for_each(|&id| session.leaf.queries.require_visible(id)))
            .map_err(|error| error.with_context(HistoryError::HistoryMissing { missing }))?;
        depth = depth.saturating_mul(4);
    }
}

fn finish_merge(
    outcome: MergeOutcome,
    verb: &'static str,
    start_time: Instant,
    push: bool,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let MergeOutcome { id, is_pending, conflicts, changed_file_count } = outcome;
    if !conflicts.is_empty() {
        let listed = format_conflicts(&conflicts[..conflicts.len().min(LISTED_CONFLICT_COUNT)]);
        let message =
            format!("conflicts in {}\n{}", format_count(conflicts.len(), "file"), listed.trim_end());
        let option = if push { " --push" } else { "" };
        return Err(ApiError::new(ErrorCode::MergeConflict, message)
            .with_hint(format!("edit the files, then run `weir commit{option}`; or run `weir merge --abort`"))
            .with_detail("conflicts", build_conflict_records(&conflicts)));
    }
    if is_pending {
        let document = json!({ "id": null, "conflicts": [], "changed_file_count": changed_file_count });
        return context.print_result(&document, || {
            format!(
                "Merged {}. Run `weir commit` to record the merge.",
                format_count(changed_file_count, "file")
            )
        });
    }
    CommitOutcome { verb, id, changed_file_count, start_time }.finish(push, session, context)
}

/// Returns the JSON form of `conflicts`.
pub fn build_conflict_records(conflicts: &[Conflict]) -> Value {
    conflicts
        .iter()
        .map(|conflict| json!({ "path": escape_path(&conflict.path), "kind": conflict.kind }))
        .collect()
}

/// Returns an indented line for each conflict.
pub fn format_conflicts(conflicts: &[Conflict]) -> String {
    let format_line = |conflict: &Conflict| {
        format!("  {} ({})\n", escape_text(&escape_path(&conflict.path)), conflict.kind.as_str())
    };
    conflicts.iter().map(format_line).collect()
}
