//! `commit`.

use std::time::Instant;

use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::Id;
use weir_format::path::is_within;
use weir_worktree::CommitRequest;

use super::intent::CommitIntent;
use super::new_directory::is_incomplete;
use super::outcome::CommitOutcome;
use super::retry::{Attempt, RetryRecord};
use super::revision::validate_new_branch;
use super::status::{build_change_records, format_changes};
use crate::arguments::CommitArguments;
use crate::context::Context;
use crate::leaf::Session;

/// Runs `commit`.
pub fn run_commit(
    arguments: &CommitArguments,
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let start_time = Instant::now();
    arguments
        .branch
        .as_deref()
        .map(validate_new_branch)
        .transpose()?;
    let paths = session.to_tree_paths(&arguments.paths, context)?;
    if arguments.dry_run {
        let changes = session.use_tree(context, "Reading files", |tree, tree_context| {
            tree.preview_commit(tree_context, &paths)
        })?;
        return context.print_result(
            &json!({ "changes": build_change_records(&changes) }),
            || format_changes(&changes),
        );
    }
    // With `--push`, a repeat always has work to do, so it needs no record to be told from a new command.
    let is_repeatable = arguments.push || record.read_attempt().is_some();
    if !is_repeatable {
        record.write_attempt(Attempt {
            start_id: None,
            target_id: None,
        })?;
    }
    let result = select_message(arguments, session, context).and_then(|message| {
        // The commit would be a new root with none of the repository's files, and the newest head of its branch.
        if session.get_current_id(context)?.is_none() && is_incomplete(session.tree_root) {
            return Err(ApiError::new(
                ErrorCode::InvalidState,
                "this working tree's first checkout has not finished",
            )
            .with_hint("run the `weir clone` or `weir worktree add` that was interrupted again"));
        }
        let intent = CommitIntent::record(&message, session, context)?;
        let request = CommitRequest {
            description: intent.description,
            branch: arguments.branch.as_deref(),
            paths: &paths,
        };
        session.use_tree(context, "Reading files", |tree, tree_context| {
            tree.commit(tree_context, request)
        })
    });
    let (id, changed_file_count) = match result {
        Ok(commit) => Ok((commit.id, commit.changes.len())),
        Err(error)
            if is_repeatable
                && matches!(
                    error.code,
                    ErrorCode::NothingToCommit | ErrorCode::NotFound | ErrorCode::Usage
                ) =>
        {
            find_repeated_commit(arguments, paths, session, context)?.ok_or(error)
        }
        Err(error) => Err(error),
    }
    .inspect_err(|error| record.remove_after(error))?;
    CommitOutcome {
        verb: "Committed",
        id,
        changed_file_count,
        start_time,
    }
    .finish(arguments.push, session, context)
}

fn select_message(
    arguments: &CommitArguments,
    session: &Session,
    context: &Context,
) -> ApiResult<String> {
    if let Some(message) = arguments.message.join_paragraphs()? {
        return Ok(message);
    }
    let merge = session.get_tree_state(context)?.merge;
    merge
        .map(|merge| format_resolution_message(&merge.parents))
        .ok_or_else(|| {
            ApiError::new(ErrorCode::Usage, "a commit needs a message")
                .with_hint("run `weir commit -m MESSAGE`")
        })
}

/// Returns the default message of the commit that concludes a merge or a revert.
fn format_resolution_message(parents: &[Id]) -> String {
    match parents {
        [first, second] => format!("Merge {first:.12} and {second:.12}"),
        [_, _, ..] => format!("Merge {} heads", parents.len()),
        _ => "Resolve conflicts".to_owned(),
    }
}

/// Returns the checked-out commit and its number of changed files, if this same command made it and nothing has
/// changed since. That makes `commit --push` safe to repeat after any failure, with no state of its own.
fn find_repeated_commit(
    arguments: &CommitArguments,
    mut paths: Vec<Vec<u8>>,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<(Id, usize)>> {
    let Some(id) = session.get_current_id(context)? else {
        return Ok(None);
    };
    let history = session.leaf.queries.history();
    let manifest = history.read_manifest(id)?;
    let header = manifest.header();
    let message = arguments
        .message
        .join_paragraphs()?
        .unwrap_or_else(|| format_resolution_message(&header.parents));
    if (&header.author, &header.message) != (&context.environment.author, &message)
        || arguments
            .branch
            .as_ref()
            .is_some_and(|branch| *branch != header.branch)
    {
        return Ok(None);
    }
    let changes = history.diff(header.parents.first().copied(), Some(id))?;
    let is_unchanged = session.use_tree(context, "Reading files", |tree, tree_context| {
        loop {
            match tree.preview_commit(tree_context, &paths) {
                Err(weir_worktree::Error::NothingToCommit) => return Ok(true),
                // The first run committed this path's deletion.
                Err(weir_worktree::Error::PathNotFound(path))
                    if changes.iter().any(|change| is_within(&change.path, &path)) =>
                {
                    paths.retain(|other| *other != path);
                    if paths.is_empty() {
                        return Ok(true);
                    }
                }
                _ => return Ok(false),
            }
        }
    })?;
    Ok(is_unchanged.then_some((id, changes.len())))
}
