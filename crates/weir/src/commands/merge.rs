//! `merge` and `land`, and the steps that `revert` shares with them.

use std::time::Instant;

use serde_json::{Value, json};
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::{Id, escape_path};
use weir_history::{Conflict, HistoryError};
use weir_sync::Scope;
use weir_worktree::{MergeCommit, MergeOutcome, MergeRequest, WorkingTree};

use super::heads::{pull_branch, select_heads};
use super::intent::CommitIntent;
use super::outcome::CommitOutcome;
use super::retry::{Attempt, RetryRecord};
use super::revision::{require_current_id, validate_new_branch, wait_for_revision};
use super::status::require_clean_tree;
use crate::arguments::{LandArguments, MergeArguments};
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
        return finish_merge(
            outcome,
            "Merged as",
            Instant::now(),
            arguments.push,
            session,
            context,
        );
    }
    let resolve = |text: &String| Ok(wait_for_revision(text, session, context)?.id);
    let mut others = arguments
        .revisions
        .iter()
        .map(resolve)
        .collect::<ApiResult<Vec<Id>>>()?;
    if arguments.all_heads {
        others.extend(select_heads(
            &session.get_tree_state(context)?.branch,
            session,
            context,
        )?);
    }
    let start_time = Instant::now();
    let previous_id = session.get_current_id(context)?;
    let intent = record_intent(message.as_deref(), session, context)?;
    let commit = match arguments.no_commit {
        true => MergeCommit::Pending,
        false => select_merge_commit(intent.as_ref()),
    };
    let request = MergeRequest {
        others: &others,
        keep_all_parents: arguments.all_heads,
        branch: None,
        commit,
    };
    let outcome = apply_merge(request, record, session, context)?;
    let verb = if previous_id == Some(outcome.id) {
        "Already merged in"
    } else {
        "Merged as"
    };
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
    let request = MergeRequest {
        others: &heads,
        keep_all_parents: true,
        branch: Some(branch),
        commit,
    };
    let outcome = apply_merge(request, record, session, context)?;
    finish_merge(outcome, "Landed as", start_time, true, session, context)
}

fn apply_merge(
    request: MergeRequest<'_>,
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<MergeOutcome> {
    record.run_attempt(
        Attempt {
            start_id: session.get_current_id(context)?,
            target_id: None,
        },
        || {
            run_with_history(session, context, |tree, tree_context| {
                tree.merge(tree_context, request)
            })
        },
    )
}

/// Returns the outcome of an earlier attempt that left its result in the files, conflicted or uncommitted.
pub fn find_pending_outcome(
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<MergeOutcome>> {
    let Some(attempt) = record.read_attempt() else {
        return Ok(None);
    };
    let state = session.get_tree_state(context)?;
    Ok(state
        .id
        .zip(state.merge)
        .filter(|_| attempt.start_id == state.id)
        .map(|(id, merge)| MergeOutcome {
            id,
            is_pending: true,
            changed_file_count: merge.count_changed_files(),
            conflicts: merge.conflicts,
        }))
}

fn abort_merge(session: &Session, context: &Context) -> ApiResult<()> {
    let file_count = session.use_tree(context, "Writing files", |tree, tree_context| {
        tree.abort_merge(tree_context)
    })?;
    let document = json!({ "id": session.get_current_id(context)?, "conflicts": [], "changed_file_count": file_count });
    context.print_result(&document, || {
        format!(
            "Aborted the merge: {} restored.",
            format_count(file_count, "file")
        )
    })
}

/// A merge without a message is deterministic, and has no time of its own.
fn record_intent<'a>(
    message: Option<&'a str>,
    session: &Session,
    context: &'a Context,
) -> ApiResult<Option<CommitIntent<'a>>> {
    message
        .map(|message| CommitIntent::record(message, session, context))
        .transpose()
}

fn select_merge_commit<'a>(intent: Option<&CommitIntent<'a>>) -> MergeCommit<'a> {
    intent.map_or(MergeCommit::Deterministic, |intent| {
        MergeCommit::Described(intent.description)
    })
}

/// Runs `operation`, and on a scoped leaf fetches the older history that it turns out to need.
pub fn run_with_history(
    session: &Session,
    context: &Context,
    operation: impl Fn(&WorkingTree, weir_worktree::Context<'_>) -> weir_worktree::Result<MergeOutcome>,
) -> ApiResult<MergeOutcome> {
    let mut depth = INITIAL_FETCH_DEPTH;
    loop {
        let result =
            session.use_tree(
                context,
                "Writing files",
                |tree, tree_context| match operation(tree, tree_context) {
                    Err(weir_worktree::Error::History(HistoryError::HistoryMissing {
                        missing,
                    })) => Ok(Err(missing)),
                    result => result.map(Ok),
                },
            )?;
        let missing = match result {
            Ok(outcome) => return Ok(outcome),
            Err(missing) => missing,
        };
        let scope = Scope {
            branches: Vec::new(),
            depth: Some(depth),
            revisions: missing.clone(),
        };
        // An error keeps its code: a hub that lacks these manifests is behind the one that sent their descendants.
        session
            .leaf
            .widen_scope(scope, context)
            .and_then(|()| {
                missing
                    .iter()
                    .try_for_each(|&id| session.leaf.queries.require_visible(id))
            })
            .map_err(|error| error.with_context(HistoryError::HistoryMissing { missing }))?;
        depth = depth.saturating_mul(4);
    }
}

/// Prints `outcome` as a commit or a pending merge, or returns its conflicts as an error.
pub fn finish_merge(
    outcome: MergeOutcome,
    verb: &'static str,
    start_time: Instant,
    push: bool,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let MergeOutcome {
        id,
        is_pending,
        conflicts,
        changed_file_count,
    } = outcome;
    if !conflicts.is_empty() {
        let listed = format_conflicts(&conflicts[..conflicts.len().min(LISTED_CONFLICT_COUNT)]);
        let message = format!(
            "conflicts in {}\n{}",
            format_count(conflicts.len(), "file"),
            listed.trim_end()
        );
        let option = if push { " --push" } else { "" };
        return Err(ApiError::new(ErrorCode::MergeConflict, message)
            .with_hint(format!(
                "edit the files, then run `weir commit{option}`; or run `weir merge --abort`"
            ))
            .with_detail("conflicts", build_conflict_records(&conflicts)));
    }
    if is_pending {
        let document =
            json!({ "id": null, "conflicts": [], "changed_file_count": changed_file_count });
        return context.print_result(&document, || {
            format!(
                "Merged {}. Run `weir commit` to record the merge.",
                format_count(changed_file_count, "file")
            )
        });
    }
    CommitOutcome {
        verb,
        id,
        changed_file_count,
        start_time,
    }
    .finish(push, session, context)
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
        format!(
            "  {} ({})\n",
            escape_text(&escape_path(&conflict.path)),
            conflict.kind.as_str()
        )
    };
    conflicts.iter().map(format_line).collect()
}
