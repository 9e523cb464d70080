//! `commit` and `close`.

use std::time::Instant;

use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode, Revision};
use weir_format::{Id, ManifestHeader};
use weir_history::RecordSink;
use weir_store::HeadQuery;
use weir_worktree::CommitRequest;

use super::diff::is_within;
use super::intent::CommitIntent;
use super::new_directory::is_incomplete;
use super::outcome::CommitOutcome;
use super::retry::{Attempt, RetryRecord};
use super::revision::{validate_new_branch, wait_for_revision};
use super::status::{build_change_records, format_changes};
use crate::arguments::{CloseArguments, CommitArguments};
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
    arguments.branch.as_deref().map(validate_new_branch).transpose()?;
    let paths = session.to_tree_paths(&arguments.paths, context)?;
    if arguments.dry_run {
        let changes = session.use_tree(context, "Reading files", |tree, tree_context| {
            tree.preview_commit(tree_context, &paths)
        })?;
        return context.print_result(&json!({ "changes": build_change_records(&changes) }), || {
            format_changes(&changes)
        });
    }
    // With `--push`, a repeat always has work to do, so it needs no record to be told from a new command.
    let is_repeatable = arguments.push || record.read_attempt().is_some();
    if !is_repeatable {
        record.write_attempt(Attempt { start_id: None, target_id: None })?;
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
        session.use_tree(context, "Reading files", |tree, tree_context| tree.commit(tree_context, request))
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
    CommitOutcome { verb: "Committed", id, changed_file_count, start_time }.finish(
        arguments.push,
        session,
        context,
    )
}

fn select_message(arguments: &CommitArguments, session: &Session, context: &Context) -> ApiResult<String> {
    if let Some(message) = arguments.message.join_paragraphs()? {
        return Ok(message);
    }
    let merge = session.get_tree_state(context)?.merge;
    merge.map(|merge| format_resolution_message(&merge.parents)).ok_or_else(|| {
        ApiError::new(ErrorCode::Usage, "a commit needs a message").with_hint("run `weir commit -m MESSAGE`")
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
    let Some(id) = session.get_current_id(context)? else { return Ok(None) };
    let history = session.leaf.queries.history();
    let manifest = history.read_manifest(id)?;
    let header = manifest.header();
    let message =
        arguments.message.join_paragraphs()?.unwrap_or_else(|| format_resolution_message(&header.parents));
    if (&header.author, &header.message) != (&context.environment.author, &message)
        || arguments.branch.as_ref().is_some_and(|branch| *branch != header.branch)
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

/// Runs `close`. Closing a head again returns the manifest that closed it.
pub fn run_close(
    arguments: &CloseArguments,
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let start_id = session.get_current_id(context)?;
    // A retry must not close a head that the branch has gained since the first attempt.
    let revision = match record.read_attempt().filter(|attempt| attempt.start_id == start_id) {
        Some(Attempt { target_id: Some(id), .. }) => {
            context.print_notice(&format!(
                "notice: finishing an interrupted run of this command, which chose {id:.12}"
            ));
            Revision { id, head_count: None }
        }
        _ => wait_for_revision(&arguments.revision, session, context)?,
    };
    session.leaf.check_caller(context)?;
    let start_time = Instant::now();
    let attempt = Attempt { start_id, target_id: Some(revision.id) };
    let id = record.run_attempt(attempt, || close_head(revision, session, context))?;
    CommitOutcome { verb: "Closed with", id, changed_file_count: 0, start_time }.finish(
        arguments.push,
        session,
        context,
    )
}

/// Returns the manifest that closes `revision`, and writes it if there is none.
fn close_head(revision: Revision, session: &Session, context: &Context) -> ApiResult<Id> {
    let (store, history) = (session.leaf.node.store(), session.leaf.queries.history());
    let branch = history.read_manifest(revision.id)?.header().branch.clone();
    let hint = format!("run `weir leaves --open --branch {branch}`, and pass the id of a head");
    if let Some(head_count) = revision.head_count {
        let message = format!("{branch} has {head_count} open heads");
        return Err(ApiError::new(ErrorCode::AmbiguousRevision, message).with_hint(hint));
    }
    let heads = store.list_heads(HeadQuery { branch: Some(&branch), ..HeadQuery::default() }, usize::MAX)?;
    let mut closing_id = None;
    for head in heads.iter().filter(|head| head.closed) {
        if head.id == revision.id || history.read_manifest(head.id)?.header().parents == [revision.id] {
            closing_id = Some(head.id);
        }
    }
    match closing_id {
        Some(id) => Ok(id),
        None if heads.iter().any(|head| head.id == revision.id) => {
            write_closing_manifest(revision.id, branch, session, context)
        }
        None => {
            let message = format!("{:.12} is not a head: it has a child on {branch}", revision.id);
            Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(hint))
        }
    }
}

fn write_closing_manifest(
    head_id: Id,
    branch: String,
    session: &Session,
    context: &Context,
) -> ApiResult<Id> {
    let message = format!("Close {head_id:.12}");
    let intent = CommitIntent::record(&message, session, context)?;
    let header = ManifestHeader {
        parents: vec![head_id],
        closed: true,
        branch,
        author: context.environment.author.clone(),
        time_microseconds: intent.description.time_microseconds,
        message: message.clone(),
        ..ManifestHeader::default()
    };
    let manifest = session.leaf.queries.history().build_manifest(header, Some(head_id), [])?;
    session.sink.write_manifest(&manifest)?;
    session.sink.flush()?;
    Ok(manifest.id())
}
