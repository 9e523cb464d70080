//! A working tree that is at an unpushed commit that the leaf's disk has lost.

use weir_format::{Id, escape_path};
use weir_node::LEAF_DIRECTORY;
use weir_worktree::{TreeState, WorkingTree};

use crate::leaf::TreeAccess;
use crate::tree_state::unlanded::{CommitStatus, forget_commit};
use crate::{ApiError, ApiResult, Context, ErrorCode, Session};

/// Fails if neither the leaf nor its hub has the tree's commit.
pub(crate) fn check_commit_is_stored(session: &Session, context: &Context) -> ApiResult<()> {
    match find_lost_commit(session, context)? {
        Some(id) => Err(build_lost_commit_error(id)),
        None => Ok(()),
    }
}

/// Prepares a forced checkout of `target_id`, if the tree's commit is lost.
pub(crate) fn leave_lost_commit(
    target_id: Id,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let Some(id) = find_lost_commit(session, context)? else {
        return Ok(());
    };
    let backup_directory = session
        .tree_root
        .join(format!("{LEAF_DIRECTORY}/lost-{id:.12}"));
    for status in [CommitStatus::Imported, CommitStatus::Pending] {
        forget_commit(id, status, session)?;
    }
    context.report_notice(&format!(
        "commit {id:.12} is lost, so the files that differ from {target_id:.12} go to {}",
        backup_directory.display()
    ));
    let unreadable_paths = session.access_tree(
        context,
        "Reading files",
        TreeAccess::Overwrite,
        |tree, tree_context| tree.leave_lost_commit(tree_context, id, target_id, &backup_directory),
    )?;
    for path in unreadable_paths {
        context.report_notice(&format!(
            "cannot save {}: its content was lost with the commit",
            escape_path(&path)
        ));
    }
    Ok(())
}

/// Returns the tree's commit, if the leaf lacks it, and its hub answers and has not sent it within half the timeout.
fn find_lost_commit(session: &Session, context: &Context) -> ApiResult<Option<Id>> {
    // `push` also works without a tree, and with a damaged one.
    let Ok(Some(TreeState { id: Some(id), .. })) =
        WorkingTree::read_stored_state(session.tree_root)
    else {
        return Ok(None);
    };
    let fetch_context = Context::new(
        context.environment.clone(),
        Some(context.get_timeout() / 2),
        context.get_caller().clone(),
    );
    match session.leaf.wait_until_visible(id, &fetch_context) {
        // A commit whose parent is lost stays deferred.
        Err(error) if matches!(error.code, ErrorCode::Timeout | ErrorCode::NotVisible) => {}
        result => return result.map(|()| None),
    }
    session.leaf.pull(context, || Ok(()))?;
    Ok((!session.leaf.node.store().is_visible(id)?).then_some(id))
}

fn build_lost_commit_error(id: Id) -> ApiError {
    let message = format!("neither this leaf nor its hub has the checked-out commit {id:.12}");
    ApiError::new(ErrorCode::InvalidState, message)
        .with_hint("run `weir checkout main --force`, which saves the files that differ, and commit those again")
        .with_detail("id", id)
}
