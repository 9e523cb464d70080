//! Keeps a working tree and its `.git` in agreement around each command.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use weir_format::{Id, escape_path};
use weir_gitdir::settings::find_submodule_repository;
use weir_gitdir::{GitDirectory, GitState, IndexState, StateUse, TreeMove};
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, sync_directory};
use weir_worktree::mount::{is_git_directory_absent, is_mounted_tree, mount_git_directory};
use weir_worktree::{ChangeKind, WorkingTree, protect_metadata_directory};

use super::Session;
use super::git_update::{
    build_position, convert_git_error, read_mounted_stats, read_ref_version,
    require_submodule_aliases,
};
use crate::operations::DEFAULT_BRANCH;
use crate::operations::branch::check_branch_choice;
use crate::text::escape_text;
use crate::tree_state::saved::{Durability, SuspendedLand};
use crate::{ApiError, ApiResult, Context, ErrorCode, PathContext};

/// How long a command that changes the tree waits for a running git command.
const GIT_LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// What a command does to a working tree.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TreeAccess {
    /// It changes neither the files nor what is checked out.
    Read,
    /// As `Read`, but it makes the checks of `Write`.
    Preview,
    Write,
    /// As `Write`, and git's `HEAD` is on the tree's branch afterwards, even if the tree has not moved.
    Checkout,
    /// As `Write`, for an operation that does nothing, so that git may commit at any time.
    Invalidate,
    /// It discards all uncommitted work, and so whatever git has checked out.
    Overwrite,
}

impl TreeAccess {
    fn changes_tree(self) -> bool {
        matches!(self, Self::Write | Self::Overwrite)
    }
}

/// Gives the session's new tree a `.git`, unless it has one.
pub(crate) fn create_git_directory(session: &Session, context: &Context) -> ApiResult<()> {
    let root = session.tree_root;
    let path = root.join(".git");
    if is_git_directory_absent(root)? {
        if is_mounted_tree(root)? {
            mount_git_directory(root, || stage_git_directory(root, context).map(drop))?;
        } else {
            fs::rename(stage_git_directory(root, context)?, &path).with_path(&path)?;
            sync_directory(root).with_path(root)?;
        }
    }
    protect_metadata_directory(root)?;
    invalidate_git_directory(session, context)?;
    session.update_git_directory(context);
    Ok(())
}

/// Creates a new git directory in the `.weir` of the tree at `root`, and returns its path.
pub(crate) fn stage_git_directory(root: &Path, context: &Context) -> ApiResult<PathBuf> {
    let staged_path = root.join(LEAF_DIRECTORY).join("git");
    allow_absence(fs::remove_dir_all(&staged_path))
        .and_then(|_| {
            context
                .environment
                .tree_caller
                .create_directory(&staged_path)
        })
        .and_then(|()| GitDirectory::initialize(&staged_path))
        .with_path(&root.join(".git"))?;
    Ok(staged_path)
}

/// Runs `operation` on `tree`, after following git's changes to it. git cannot be read from before the first change
/// until its next update.
pub(super) fn run_synchronized<T>(
    session: &Session,
    context: &Context,
    access: TreeAccess,
    (tree, tree_context): (&WorkingTree, weir_worktree::TreeContext<'_>),
    operation: impl FnOnce(weir_worktree::TreeContext<'_>) -> ApiResult<T>,
) -> ApiResult<T> {
    let attaches_head = access == TreeAccess::Checkout;
    let needs_checked_head = matches!(access, TreeAccess::Write | TreeAccess::Checkout);
    let may_move = needs_checked_head || access == TreeAccess::Overwrite;
    let access = match access {
        TreeAccess::Checkout | TreeAccess::Invalidate => TreeAccess::Write,
        access => access,
    };
    let lock_timeout = GIT_LOCK_TIMEOUT.min(context.get_timeout());
    let entry = session.leaf.git_directories.get_entry(session.tree_root);
    let mut guard = tree_context.measure("lock", || entry.directory.lock());
    let convert_error = |error| convert_git_error(error, session.tree_root);
    let prepared = entry
        .refresh_handle(&mut guard, session.leaf)
        .and_then(|()| {
            let Some(directory) = &mut *guard else {
                return Ok(());
            };
            if access.changes_tree() {
                (directory.wait_for_git_locks(lock_timeout)).map_err(convert_error)?;
            }
            if access != TreeAccess::Overwrite {
                follow_git(directory, tree, tree_context, session, context)?;
                save_detachment(directory, session)?;
            }
            match directory.read_index(session.leaf.write_access.is_ok()) {
                // A forced checkout also replaces a damaged index.
                Err(error) if access == TreeAccess::Overwrite => {
                    session.report_git_error(&convert_error(error), context)
                }
                result => result.map_err(convert_error)?,
            }
            // The process that moved the tree may have been killed before it did this.
            if directory.is_pending()
                && session.leaf.write_access.is_ok()
                && *directory.get_index_state() != IndexState::default()
                && directory.get_position() != Some(&build_position(&tree.get_state(tree_context)?))
            {
                reset_index_state(directory, access, tree, tree_context, session)?;
            }
            // The positions differ if a release that knows no `.git` has changed the tree.
            if access.changes_tree()
                || !directory.is_pending()
                    && session.leaf.write_access.is_ok()
                    && (directory.needs_rebuild()
                        || directory.get_position()
                            != Some(&build_position(&tree.get_state(tree_context)?)))
            {
                let result = tree_context.measure("git", || directory.invalidate());
                result.map_err(convert_error)?;
            }
            if needs_checked_head {
                require_checked_head(directory, lock_timeout, session)?;
            }
            Ok(())
        });
    session.note_pending_update(guard.as_ref());
    match prepared {
        Err(error) if access == TreeAccess::Read => session.report_git_error(&error, context),
        result => result?,
    }
    let (mut git, mut had_merge) = (None, false);
    if let Some(directory) = &*guard {
        had_merge = access == TreeAccess::Write && tree.get_last_state().merge.is_some();
        git = Some(build_git_state(
            directory,
            access,
            (tree, tree_context),
            session,
        )?);
    }
    let written_files = parking_lot::Mutex::default();
    let run_operation = |announce_move: Option<&(dyn Fn(TreeMove) + Sync)>| {
        let result = operation(weir_worktree::TreeContext {
            git: git.as_ref(),
            written_files: Some(&written_files),
            announce_move,
            ..tree_context
        });
        if access.changes_tree() {
            *session.write_end_time.lock() = Some(std::time::SystemTime::now());
        }
        result
    };
    let (result, prepared) = match guard.as_ref().filter(|_| may_move) {
        Some(directory) => {
            let sources = (tree_context.history, &session.leaf.git_packs.shared);
            let read_stats = |paths: &[&[u8]]| read_mounted_stats(tree, paths, session.leaf);
            let ((result, end_time), prepared) =
                directory.prepare_update(sources, &read_stats, |announce_move| {
                    (run_operation(Some(announce_move)), Instant::now())
                });
            if let Some(timings) = tree_context.timings {
                timings.add_duration("git", end_time.elapsed());
            }
            (result, prepared)
        }
        None => (run_operation(None), Default::default()),
    };
    drop(git);
    if let Some(directory) = &mut *guard {
        directory.add_written_files(written_files.into_inner());
        directory.keep_prepared_update(prepared);
    }
    if access.changes_tree() && result.is_ok() {
        let position = build_position(&tree.get_last_state());
        let is_attached = attaches_head || access == TreeAccess::Overwrite;
        session.clear_detachment(Some(&position).filter(|_| !is_attached))?;
    }
    if let Some(directory) = &mut *guard
        && access.changes_tree()
        && result.is_ok()
        && let position = build_position(&tree.get_last_state())
        && (access == TreeAccess::Overwrite
            || directory.get_position() != Some(&position)
            // 0.4.0 recorded the same position with and without a pending revert or cherry-pick.
            || had_merge && position.parents.len() == 1
            || attaches_head && !matches!(directory.find_detachment(), Ok(None | Some(false)))
            || directory.has_moved())
        && let () = report_replaced_branches(directory, &position.branch, context)
        && let Err(error) = directory
            .mark_moved(&position)
            .map_err(convert_error)
            .and_then(|()| reset_index_state(directory, access, tree, tree_context, session))
    {
        session.report_git_error(&error, context);
    }
    result
}

/// Fails retryably if git's `HEAD` has another private commit than at the command's first check for those. The
/// placeholders of `directory` must be in place, since only they keep git from making one later.
fn require_checked_head(
    directory: &GitDirectory,
    lock_timeout: Duration,
    session: &Session,
) -> ApiResult<()> {
    let Some(checked_id) = session.checked_private_id.get() else {
        return Ok(());
    };
    let changes = (directory.wait_for_git_locks(lock_timeout))
        .and_then(|()| directory.find_private_head_changes())
        .map_err(|error| convert_git_error(error, session.tree_root))?;
    if changes.is_some_and(|changes| Some(changes.git_id) != *checked_id) {
        let message = "git made a commit while this command was running";
        return Err(
            ApiError::new(ErrorCode::Unavailable, message).with_hint("run the command again")
        );
    }
    Ok(())
}

/// Copies whether `HEAD` is detached from `directory`, if that knows it, to the tree's own state.
fn save_detachment(directory: &GitDirectory, session: &Session) -> ApiResult<()> {
    let is_detached = directory.find_detachment();
    let is_detached = is_detached.map_err(|error| convert_git_error(error, session.tree_root))?;
    match (is_detached, directory.get_position()) {
        _ if session.leaf.write_access.is_err() => Ok(()),
        (Some(true), Some(position)) => session.add_detachment(position, position),
        (Some(false), _) => session.clear_detachment(None),
        _ => Ok(()),
    }
}

/// Tells the user of the private commits on the branches that the update after a move to `branch` writes.
fn report_replaced_branches(directory: &GitDirectory, branch: &str, context: &Context) {
    for name in BTreeSet::from([DEFAULT_BRANCH, branch]) {
        if !directory.has_moved()
            && let Ok(Some(changes)) = directory.find_private_branch_changes(name)
        {
            context.report_notice(&escape_text(&format!(
                "git's private commits on {name} move to refs/weir/replaced/{}",
                changes.git_id
            )));
        }
    }
}

fn build_git_state<'a>(
    directory: &'a GitDirectory,
    access: TreeAccess,
    (tree, tree_context): (&WorkingTree, weir_worktree::TreeContext<'_>),
    session: &Session,
) -> ApiResult<GitState<'a>> {
    let state_use = match access {
        TreeAccess::Read => StateUse::Read,
        TreeAccess::Overwrite => StateUse::Discard,
        TreeAccess::Preview | TreeAccess::Write | TreeAccess::Checkout | TreeAccess::Invalidate => {
            require_submodule_aliases(directory, tree_context.history)?;
            StateUse::Check
        }
    };
    let mut hidden_files = directory.get_index_state().hidden_files.values();
    let is_merging =
        hidden_files.any(|file| file.is_suspended) && tree.get_state(tree_context)?.merge.is_some();
    let state = directory.build_state(session.tree_root, state_use, is_merging);
    state.map_err(|error| convert_git_error(error, session.tree_root))
}

/// Forgets what git's index said about the previous position. Its flags stay, and so do its uncommitted ignored files.
pub(super) fn reset_index_state(
    directory: &mut GitDirectory,
    access: TreeAccess,
    tree: &WorkingTree,
    tree_context: weir_worktree::TreeContext<'_>,
    session: &Session,
) -> ApiResult<()> {
    let mut forced_paths = Vec::new();
    if access != TreeAccess::Overwrite && !directory.get_index_state().added_files.is_empty() {
        forced_paths = tree.list_forced_paths(weir_worktree::TreeContext {
            git: Some(&build_git_state(
                directory,
                TreeAccess::Read,
                (tree, tree_context),
                session,
            )?),
            warnings: None,
            ..tree_context
        })?;
    }
    let hidden_files = directory.get_index_state().hidden_files.iter();
    let changed_files = hidden_files.filter(|(_, file)| file.is_changed());
    let mut uncommitted_paths = Vec::from_iter(changed_files.map(|(path, _)| path.0.clone()));
    if !uncommitted_paths.is_empty() {
        let changes = tree.list_changes(tree_context, &uncommitted_paths)?;
        uncommitted_paths = changes.into_iter().map(|change| change.path).collect();
    }
    let merge = tree.get_last_state().merge;
    let mut merged_paths = BTreeSet::new();
    if let Some(merge) = &merge {
        merged_paths.extend(merge.iterate_results().map(|(path, _)| path));
        merged_paths.extend(merge.conflicts.iter().map(|conflict| &*conflict.path));
    }
    directory
        .reset_index_state(&forced_paths, &uncommitted_paths, |path| {
            merged_paths.contains(path)
        })
        .map_err(|error| convert_git_error(error, session.tree_root))
}

/// Makes an update of the tree's `.git` pending.
pub(super) fn invalidate_git_directory(session: &Session, context: &Context) -> ApiResult<()> {
    session.run_on_tree(context, "Reading files", TreeAccess::Invalidate, |_, _| {
        Ok(())
    })
}

/// Makes the tree's next commit start from what git has checked out. git has already written the files.
fn follow_git(
    directory: &mut GitDirectory,
    tree: &WorkingTree,
    tree_context: weir_worktree::TreeContext<'_>,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let convert_error = |error| convert_git_error(error, session.tree_root);
    let Some(mut change) = directory.find_head_change().map_err(convert_error)? else {
        return Ok(());
    };
    let state = tree.get_state(tree_context)?;
    let (old, new) = (build_position(&state), &change.position);
    // A reclone may have dropped them.
    for &id in &new.parents {
        session.leaf.wait_until_visible(id, context)?;
    }
    let is_writable = session.leaf.write_access.is_ok();
    // git may return to a protected branch that weir wrote, and may have moved it.
    if new.branch != old.branch
        && is_writable
        && !(directory.has_written_branch(&new.branch)
            && session.leaf.is_protected(&new.branch, context)?)
    {
        check_branch_choice(&new.branch, new.parents.first().copied(), session, context).map_err(
            |error| {
                let error = error.with_context("cannot follow git to its branch");
                if error.retryable || error.code == ErrorCode::Io {
                    error
                } else {
                    error.with_hint("rename it with `git branch -m NAME`")
                }
            },
        )?;
    }
    // `.git` may be deleted as soon as the tree has moved.
    if is_writable && change.is_detached() {
        session.add_detachment(new, &old)?;
    }
    let find_private_merge = |position| {
        directory
            .find_private_merge(position)
            .map_err(convert_error)
    };
    if *new != old
        && is_writable
        && state.merge.is_some()
        && let Some(landing_branch) = state.landing_branch
        && let Some(git_ids) = find_private_merge(&old)?
    {
        let land = SuspendedLand {
            landing_branch,
            merge_parents: old.parents.iter().copied().collect(),
            git_ids,
        };
        session.update_saved_state(Durability::Synced, |saved| {
            Ok(saved.suspended_lands.insert(old.branch.clone(), land))
        })?;
    }
    if *new != old
        && let Some(land) = session
            .load_saved_state()?
            .suspended_lands
            .remove(&new.branch)
        && land.merge_parents == new.parents.iter().copied().collect()
        && find_private_merge(new)?.is_some_and(|git_ids| git_ids.is_superset(&land.git_ids))
    {
        let landing_branch = Some(&*land.landing_branch);
        tree.reset_state(tree_context, &new.parents, &new.branch, landing_branch)?;
        if is_writable {
            session.update_saved_state(Durability::Synced, |saved| {
                Ok(saved.suspended_lands.remove(&new.branch))
            })?;
        }
    } else if new.parents != old.parents {
        tree.reset_state(tree_context, &new.parents, &new.branch, None)?;
    } else if new.branch != old.branch {
        tree.set_branch(tree_context, &new.branch)?;
    }
    change.position = build_position(&tree.get_state(tree_context)?);
    // The new state of a read-only tree ends with this process, so the next command must follow git again.
    directory
        .confirm_head_change(change, is_writable)
        .map_err(convert_error)
}

/// Returns [`GitDirectory::list_fork_points`] of a tree that this command has used.
pub(crate) fn list_git_fork_points(session: &Session) -> Vec<(String, Id)> {
    let entry = session.leaf.git_directories.get_entry(session.tree_root);
    let directory = entry.directory.lock();
    directory
        .iter()
        .flat_map(GitDirectory::list_fork_points)
        .collect()
}

/// Fails if deleting the session's tree would lose a private commit, a submodule's work, or an edit that git hides.
pub(crate) fn require_no_private_commits(session: &Session, context: &Context) -> ApiResult<()> {
    if let Some(path) = find_submodule_repository(session.tree_root)? {
        let message = format!(
            "the submodule with {} may have unpushed work",
            path.display()
        );
        return Err(ApiError::new(ErrorCode::UncommittedChanges, message)
            .with_hint("commit and push that work with git, and pass `--force`"));
    }
    let mut hidden_changes = session.read_tree(context, |tree, tree_context| {
        let Some(git) = tree_context.git.filter(|git| !git.hidden_paths.is_empty()) else {
            return Ok(Vec::new());
        };
        let mut changes = tree
            .get_status(weir_worktree::TreeContext {
                git: None,
                ..tree_context
            })?
            .changes;
        changes.retain(|change| git.hidden_paths.contains_key(&*change.path));
        Ok(changes)
    })?;
    hidden_changes.retain(|change| change.kind != ChangeKind::Deleted);
    if let Some(change) = hidden_changes.first() {
        let message = format!("{} has an edit that git hides", escape_path(&change.path));
        return Err(ApiError::new(ErrorCode::UncommittedChanges, message)
            .with_hint("copy it out of the tree, and pass `--force`"));
    }
    let entry = session.leaf.git_directories.get_entry(session.tree_root);
    let mut guard = entry.directory.lock();
    entry.refresh_handle(&mut guard, session.leaf)?;
    match guard.as_ref().map(GitDirectory::find_private_ref) {
        None | Some(Ok(None)) => Ok(()),
        Some(Ok(Some(name))) => {
            let message = format!(
                "git has private commits on {name:?} in {}",
                session.tree_root.display()
            );
            Err(ApiError::new(ErrorCode::UncommittedChanges, message)
                .with_hint("commit their changes with weir, or pass `--force` to discard them"))
        }
        Some(Err(error)) => Err(convert_git_error(error, session.tree_root)),
    }
}

/// Ends a command: notes new tags and tips if it `may_write`, and runs the pending update.
pub(crate) fn finish_command(session: &Session, may_write: bool, context: &Context) {
    let leaf = session.leaf;
    if leaf.write_access.is_err() {
        return;
    }
    leaf.restore_token_file();
    let invalidate_refs = || -> ApiResult<()> {
        let entry = leaf.git_directories.get_entry(session.tree_root);
        // A command such as `pull` must not wait for one that is writing files.
        let Some(mut guard) = entry.lock_unless_used() else {
            return Ok(());
        };
        entry.refresh_handle(&mut guard, session.leaf)?;
        session.note_pending_update(guard.as_ref());
        if let Some(directory) = guard.as_mut().filter(|directory| !directory.is_pending())
            && let Some(position) = directory.get_position()
            && (directory.needs_rebuild()
                || directory.is_outdated(&read_ref_version(&position.branch, leaf)?))
            && directory.wait_for_git_locks(Duration::ZERO).is_ok()
        {
            drop(guard);
            invalidate_git_directory(session, context)?;
        }
        Ok(())
    };
    if may_write && let Err(error) = invalidate_refs() {
        session.report_git_error(&error, context);
    }
    session.update_git_directory(context);
}
