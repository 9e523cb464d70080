//! `checkout` and `restore`.

use std::time::Instant;

use serde_json::json;
use weir_api::{ApiResult, Revision};
use weir_format::Id;
use weir_worktree::CheckoutRequest;

use super::retry::{Attempt, RetryRecord};
use super::revision::{
    CURRENT_REVISION, is_relative_to_current, validate_new_branch, wait_for_revision,
};
use crate::arguments::{CheckoutArguments, RestoreArguments};
use crate::context::Context;
use crate::leaf::Session;
use crate::output::{format_count, to_microseconds};
use crate::terminal::escape_text;

/// Runs `checkout`.
pub fn run_checkout(
    arguments: &CheckoutArguments,
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let new_branch = arguments.new_branch.as_deref();
    new_branch.map(validate_new_branch).transpose()?;
    let Some(revision_text) = &arguments.revision else {
        return set_branch(
            new_branch.expect("the parser requires REV or --new-branch"),
            session,
            context,
        );
    };
    let start_time = Instant::now();
    let revision = match is_relative_to_current(revision_text) {
        true => resolve_ancestor(revision_text, record, session, context)?,
        false => wait_for_revision(revision_text, session, context)?,
    };
    let wait_duration = start_time.elapsed();
    let branch = match new_branch {
        Some(branch) => branch.to_owned(),
        None if revision_text == CURRENT_REVISION => session.get_tree_state(context)?.branch,
        None => session
            .leaf
            .queries
            .history()
            .read_manifest(revision.id)?
            .header()
            .branch
            .clone(),
    };
    let file_count = update_tree(
        revision.id,
        Some(&branch),
        arguments.force,
        session,
        context,
    )
    .inspect_err(|error| record.remove_after(error))?;
    let mut document = json!(revision);
    document["branch"] = json!(branch);
    document["changed_file_count"] = json!(file_count);
    document["timings"] = json!({
            "wait": to_microseconds(wait_duration),
            "write": to_microseconds(start_time.elapsed() - wait_duration),
    });
    session.add_tree_timings(&mut document["timings"]);
    context.print_result(&document, || {
        let files = format_count(file_count, "file");
        format!(
            "Checked out {:.12} on {}: {files} updated.",
            revision.id,
            escape_text(&branch)
        )
    })
}

/// Resolves `text`, such as `HEAD~1`, as the first attempt did, so that a retry goes no further back.
fn resolve_ancestor(
    text: &str,
    record: &RetryRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<Revision> {
    let start_id = session.get_current_id(context)?;
    if let Some(id) = start_id.filter(|_| {
        record
            .read_attempt()
            .is_some_and(|attempt| attempt.target_id == start_id)
    }) {
        return Ok(Revision {
            id,
            head_count: None,
        });
    }
    let revision = wait_for_revision(text, session, context)?;
    session.leaf.check_caller(context)?;
    record.write_attempt(Attempt {
        start_id,
        target_id: Some(revision.id),
    })?;
    Ok(revision)
}

fn set_branch(branch: &str, session: &Session, context: &Context) -> ApiResult<()> {
    session.use_tree(context, "Writing files", |tree, tree_context| {
        tree.set_branch(tree_context, branch)
    })?;
    let document = json!({ "id": session.get_current_id(context)?, "branch": branch, "changed_file_count": 0 });
    context.print_result(&document, || {
        format!("The next commit goes to {}.", escape_text(branch))
    })
}

/// Checks out the visible manifest `id`, and returns how many files were written or deleted.
pub fn update_tree(
    id: Id,
    branch: Option<&str>,
    force: bool,
    session: &Session,
    context: &Context,
) -> ApiResult<usize> {
    let request = CheckoutRequest { id, branch, force };
    session.use_tree(context, "Writing files", |tree, tree_context| {
        tree.checkout(tree_context, request)
    })
}

/// Runs `restore`.
pub fn run_restore(
    arguments: &RestoreArguments,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let paths = session.to_tree_paths(&arguments.paths, context)?;
    let source_id = match &arguments.revision {
        Some(text) => Some(wait_for_revision(text, session, context)?.id),
        None => session.get_current_id(context)?,
    };
    let file_count = session.use_tree(context, "Writing files", |tree, tree_context| {
        tree.restore(tree_context, &paths, source_id)
    })?;
    let document = json!({ "id": source_id, "changed_file_count": file_count });
    context.print_result(&document, || {
        format!("Restored {}.", format_count(file_count, "file"))
    })
}
