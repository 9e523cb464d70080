//! The hooks of `git commit`. They run in the caller's process, with its sandbox and its environment.

mod merge_commit;
mod message;
mod runner;
mod staging;

use std::path::Path;

use weir_format::unescape_path;
use weir_gitdir::GitDirectory;
use weir_gitdir::settings::{COMMIT_HOOK_NAMES, GitConfig, Hook};
use weir_lib::operations::commit::{CommitPreview, CommitRequest, PreviewCommitRequest};
use weir_lib::operations::merged_files::MergedFilesRequest;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_worktree::mount::is_outside_sandbox;
use weir_worktree::{ChangeKind, find_git_directory};

use self::merge_commit::{TemporaryMergeCommit, is_merge_pending};
use self::message::{restore_edited_message, run_message_hooks};
use self::runner::{HookRunner, SKIP_HINT};
use self::staging::{PathSet, apply_index_changes};
use crate::client::LeafClient;

/// What runs for each of [`COMMIT_HOOK_NAMES`].
type CommitHooks = [Vec<Hook>; 3];

/// Runs the hooks of the tree's `.git`. They may change the message and the paths of `request`.
pub(super) fn run_commit_hooks(request: &mut CommitRequest, client: &LeafClient) -> ApiResult<()> {
    let tree_root = client.get_tree_root();
    let hooks = list_commit_hooks(tree_root)?;
    if hooks.iter().all(Vec::is_empty) {
        return Ok(());
    }
    if is_outside_sandbox(tree_root)? {
        let message =
            "a sandbox can write this tree's git hooks, and this command runs outside that sandbox";
        return Err(ApiError::new(ErrorCode::HookFailed, message)
            .with_hint("commit in the sandbox, or skip the hooks with `--no-verify`"));
    }
    let preview = match client.run(&PreviewCommitRequest(request.clone())) {
        // The command may repeat one whose commit exists.
        Err(error) if matches!(error.code, ErrorCode::NothingToCommit | ErrorCode::NotFound) => {
            return restore_edited_message(request, tree_root);
        }
        result => result?,
    };
    let git_directory = find_git_directory(tree_root)?;
    let scratch_directory = tempfile::tempdir()?;
    let is_foreign = !GitDirectory::exists(&git_directory)?;
    let runner = HookRunner::new(
        tree_root,
        &git_directory,
        scratch_directory.path(),
        is_foreign,
    )?;
    // A hook may run weir itself, and git may wait for the daemon.
    client.release_leaf();
    runner.copy_index()?;

    let mut paths = PathSet::from_iter(preview.changes.iter().map(|change| {
        let is_present = change.kind != ChangeKind::Deleted.as_str();
        (unescape_path(&change.path).into_owned(), is_present)
    }));
    let mut merge_commit = None;
    if preview.merge_message.is_some() && runner.may_write && is_merge_pending(&runner)? {
        let merged_files = client.run(&MergedFilesRequest {})?.files;
        client.release_leaf();
        merge_commit = Some(TemporaryMergeCommit::check_out(
            &runner,
            merged_files,
            &mut paths,
        )?);
    }
    let result = runner
        .stage_paths(&paths)
        .and_then(|()| run_hooks(&hooks, &runner, preview, request, client));
    merge_commit.map_or(Ok(()), TemporaryMergeCommit::restore_merge)?;
    result
}

fn list_commit_hooks(tree_root: &Path) -> ApiResult<CommitHooks> {
    let config = GitConfig::resolve(tree_root)?;
    let mut hooks = CommitHooks::default();
    for (hooks, name) in hooks.iter_mut().zip(COMMIT_HOOK_NAMES) {
        *hooks = config.list_hooks(name).map_err(|error| {
            let message = format!("cannot find git's {name} hook: {error}");
            ApiError::new(ErrorCode::HookFailed, message).with_hint(SKIP_HINT)
        })?;
    }
    Ok(hooks)
}

fn run_hooks(
    [pre_commit, prepare_message, check_message]: &CommitHooks,
    runner: &HookRunner<'_>,
    preview: CommitPreview,
    request: &mut CommitRequest,
    client: &LeafClient,
) -> ApiResult<()> {
    if !pre_commit.is_empty() {
        let original = runner.snapshot_index()?;
        runner.run_hooks(pre_commit, "pre-commit", &[])?;
        let is_merging = preview.merge_message.is_some();
        apply_index_changes([&original, runner], is_merging, request, client)?;
    }
    if !prepare_message.is_empty() || !check_message.is_empty() {
        let hooks = [&prepare_message[..], check_message];
        run_message_hooks(hooks, runner, preview.merge_message, request)?;
    }
    runner.require_no_conflicts()
}
