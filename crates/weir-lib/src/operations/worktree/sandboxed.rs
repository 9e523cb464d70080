//! `worktree add` and `remove` for a tree with its own token.

use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::{lchown, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use weir_format::Id;
use weir_gitdir::settings::TreeReader;
use weir_node::{Connectivity, LEAF_DIRECTORY, NodeError, PendingRequest};
use weir_os::confinement::check_confinement_is_supported;
use weir_os::files::{allow_absence, create_directory, sync_directory};
use weir_os::threads::map_on_threads;
use weir_sync::Request;
use weir_worktree::mount::{PUBLIC_DIRECTORY, create_mounted_tree};
use weir_worktree::{GUARD_REPOSITORY, NestedContent, TreeRegistry, WorkingTree};

use super::{
    AddWorktreeRequest, AddWorktreeResult, RemoveWorktreeResult, check_nested_content,
    require_no_lost_work,
};
use crate::leaf::{SandboxedTree, create_git_directory, stage_git_directory};
use crate::location::{INODE_RESERVE_FILE, SANDBOX_MARKER_FILE};
use crate::operations::cancellation::SandboxCancellations;
use crate::operations::checkout::update_tree;
use crate::operations::{DEFAULT_BRANCH, build_usage_error};
use crate::secrets::exclude_from_commits;
use crate::text::format_count;
use crate::{ApiError, ApiResult, Context, ErrorCode, Leaf, PathContext, Session};

const MAX_TOKEN_FILE_BYTES: usize = 16 << 10;
/// How long a new tree waits for the hubs' verdict on its token. Without one it is created, since a leaf works offline.
const TOKEN_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a forced removal waits for the tree's outbox.
const FORCED_DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// Fails unless `request`, which has a token file, can be carried out on `leaf`. Returns the token.
pub(super) fn check_request(
    request: &AddWorktreeRequest,
    token_path: &Path,
    leaf: &Leaf,
    context: &Context,
) -> ApiResult<String> {
    if !request.mount {
        return Err(build_usage_error("`--token-file` needs `--mount`"));
    }
    if request.owner == Some(u32::MAX) {
        return Err(build_usage_error("the value of `--owner` is no user id"));
    }
    if leaf.connectivity != Connectivity::Daemon {
        let message = "a tree with its own token needs the leaf's daemon";
        return Err(ApiError::new(ErrorCode::InvalidState, message)
            .with_hint("run `weir daemon start` first"));
    }
    check_confinement_is_supported().map_err(|error| {
        let message = format!("a tree with its own token needs Landlock, of Linux 6.2: {error}");
        ApiError::new(ErrorCode::Forbidden, message)
            .with_hint("add `landlock` to the kernel's `lsm=` parameter")
    })?;
    read_token_file(token_path, context)
}

pub(crate) fn read_token_file(token_path: &Path, context: &Context) -> ApiResult<String> {
    let mut content = Vec::new();
    let input = context.open_input(token_path)?;
    (input.take(MAX_TOKEN_FILE_BYTES as u64 + 1))
        .read_to_end(&mut content)
        .with_path(token_path)?;
    parse_token(&content).map_err(|cause| {
        let message = format!("{} {cause}", token_path.display());
        ApiError::new(ErrorCode::InvalidInput, message)
            .with_hint("write only the token to it: `weir token create NAME --json | jq -r .token`")
    })
}

fn parse_token(content: &[u8]) -> Result<String, &'static str> {
    if content.len() > MAX_TOKEN_FILE_BYTES {
        return Err("is longer than any token");
    }
    let text = String::from_utf8_lossy(&weir_format::normalize_encoding(content)).into_owned();
    match text.trim() {
        "" => Err("is empty"),
        token if token.bytes().all(|byte| byte.is_ascii_graphic()) => Ok(token.to_owned()),
        _ => Err("holds more than a token"),
    }
}

/// Creates the tree of `request` at the absolute path `directory`, with the manifest `id` checked out.
pub(super) fn add_tree(
    (directory, id): (&Path, Option<Id>),
    (request, token): (&AddWorktreeRequest, &str),
    session: &Session,
    context: &Context,
) -> ApiResult<AddWorktreeResult> {
    let host = session.leaf;
    context.get_caller().check_new_directory(&host.directory)?;
    let directory = resolve_new_directory(directory, host)?;
    let reserve_path = host.directory.join(INODE_RESERVE_FILE);
    fs::write(&reserve_path, "").with_path(&reserve_path)?;
    let owner = (request.owner).filter(|&uid| uid != rustix::process::geteuid().as_raw());
    let file_count = host
        .sandboxes
        .create(host, (&directory, owner), token, |tree| {
            // The handshake overlaps the work below, and spares the first push its own.
            let token_check = tree.get_node().begin_request(Request::Connect);
            create_files(tree, request, host, context)?;
            host.trees.start_content_service()?;
            tree.mount_private_view()?;
            if !request.no_git {
                weir_gitdir::settings::inherit_from_tree(
                    session.tree_root,
                    &tree.root,
                    TreeReader::Sandbox,
                )?;
                change_owner(&tree.get_git_directory(), owner).with_path(&directory)?;
            }
            let context = &context.for_host_command(&tree.root);
            let file_count = tree.run_confined(|leaf| {
                let session = Session::new(leaf, &tree.root);
                // `id` may be in the outbox of the token that adds the tree.
                id.map_or(Ok(()), |id| session.leaf.wait_until_published(id, context))?;
                let file_count =
                    id.map_or(Ok(0), |id| update_tree(id, None, false, &session, context))?;
                if !request.no_git {
                    create_git_directory(&session, context)?;
                }
                Ok(file_count)
            })?;
            check_token_verdict(token_check).map(|()| file_count)
        })?;
    Ok(AddWorktreeResult {
        directory: directory.into(),
        id,
        changed_file_count: file_count,
    })
}

/// Fails if the hubs soon answer `request`, a [`Request::Connect`], by refusing the token.
pub(crate) fn check_token_verdict(mut request: PendingRequest) -> ApiResult<()> {
    match request.wait(TOKEN_CHECK_TIMEOUT) {
        Err(NodeError::Refused(error)) if !error.code.is_retryable() => Err(ApiError::from(error)
            .with_context("the hubs refuse the token of `--token-file`")
            .with_hint("`weir token list` shows the tokens that are valid")),
        _ => Ok(()),
    }
}

/// Returns the tree with its own token whose root is `directory`.
pub(super) fn find_tree(directory: &Path, host: &Leaf) -> Option<Arc<SandboxedTree>> {
    (resolve_mount_point(directory).and_then(|path| host.sandboxes.find(&path)))
        .or_else(|| host.sandboxes.find(&directory.canonicalize().ok()?))
}

/// Returns `directory` with a canonical parent. The mount of a killed or paused server cannot be resolved.
pub(super) fn resolve_mount_point(directory: &Path) -> Option<PathBuf> {
    Some(
        directory
            .parent()?
            .canonicalize()
            .ok()?
            .join(directory.file_name()?),
    )
}

/// Fails unless the caller may write the leaf. Its proof is an empty file, which a full disk still takes.
pub(super) fn check_leaf_access(host: &Leaf, context: &Context) -> ApiResult<()> {
    let clone_root = host.directory.parent().unwrap_or(&host.directory);
    context.get_caller().check_tree_access(clone_root).map(drop)
}

/// Returns the canonical form of `directory`, which must be absent or empty.
fn resolve_new_directory(directory: &Path, host: &Leaf) -> ApiResult<PathBuf> {
    crate::refuse_url(directory, "name a new or empty local directory")?;
    let build_error = |state: &str| {
        let message = format!("{} {state}", directory.display());
        ApiError::new(ErrorCode::AlreadyExists, message).with_hint("name a new or empty directory")
    };
    let mut ancestors = directory.ancestors();
    let (existing, canonical) = ancestors
        .find_map(|path| Some((path, allow_absence(path.canonicalize()).transpose()?)))
        .expect("the root directory exists");
    let canonical = canonical.with_path(directory)?;
    if !canonical.is_dir() {
        return Err(build_error("is a file, or below one"));
    }
    if canonical.starts_with(&host.directory) {
        return Err(build_error("is inside the leaf's .weir"));
    }
    if existing == directory {
        return match fs::read_dir(&canonical).with_path(directory)?.next() {
            None => Ok(canonical),
            Some(_) => Err(build_error("exists and is not empty")),
        };
    }
    let remainder = directory.strip_prefix(existing).expect("it is an ancestor");
    Ok(canonical.join(remainder).components().collect())
}

/// Creates all of `tree` that needs no mount.
fn create_files(
    tree: &SandboxedTree,
    request: &AddWorktreeRequest,
    host: &Leaf,
    context: &Context,
) -> ApiResult<()> {
    let (root, caller) = (&tree.root, &context.environment.tree_caller);
    let public_directory = root.join(PUBLIC_DIRECTORY);
    (caller.create_directory(root))
        .and_then(|()| create_directory(&root.join(LEAF_DIRECTORY), 0o700))
        .and_then(|()| caller.create_directory(&public_directory))
        .and_then(|()| fs::write(public_directory.join(SANDBOX_MARKER_FILE), ""))
        // `git clean` skips a directory that has a repository of its own.
        .and_then(|()| {
            symlink(
                Path::new("../.git").join(GUARD_REPOSITORY),
                public_directory.join(".git"),
            )
        })
        .with_path(root)?;
    let describe_owner_error = |error| {
        let uid = tree.owner.unwrap_or_default();
        let message = format!("the daemon cannot give files to the user {uid}: {error}");
        ApiError::new(ErrorCode::Forbidden, message)
            .with_hint("`--owner` needs a daemon that runs as root")
    };
    if tree.owner.is_some() {
        lchown(root, tree.owner, tree.owner).map_err(describe_owner_error)?;
    }
    TreeRegistry::new(&host.directory).link_unlisted_tree(root)?;
    let finish_public_directory = || {
        exclude_from_commits(&public_directory)?;
        change_owner(&public_directory, tree.owner).map_err(describe_owner_error)?;
        let mut directories = (root.ancestors().skip(1).take(2)).chain([&*public_directory]);
        directories.try_for_each(sync_directory).with_path(root)
    };
    let create_git_files = || {
        if request.no_git {
            return Ok(());
        }
        let path = tree.get_git_directory();
        fs::rename(stage_git_directory(root, context)?, &path)
            .and_then(|()| sync_directory(root.parent().expect("the root is in the leaf")))
            .with_path(&path)
    };
    // Each step mostly waits for its fsyncs. Their order does not matter: a crash leaves an incomplete tree, which is deleted.
    let steps: [&(dyn Fn() -> ApiResult<()> + Sync); 4] = [
        &create_git_files,
        &finish_public_directory,
        &|| Ok(WorkingTree::create_state(root, DEFAULT_BRANCH)?),
        &|| Ok(create_mounted_tree(root)?),
    ];
    map_on_threads(&steps, steps.len(), |step| step()).map(drop)
}

/// Gives `directory` and all in it to the user and the group `owner`. No sandbox may have had access to it.
fn change_owner(directory: &Path, owner: Option<u32>) -> io::Result<()> {
    if owner.is_none() {
        return Ok(());
    }
    for entry in walkdir::WalkDir::new(directory) {
        lchown(entry?.path(), owner, owner)?;
    }
    Ok(())
}

/// Removes `tree` once its outbox is empty. With `force`, it reports the commits that remain there instead.
pub(super) fn remove_tree(
    tree: Arc<SandboxedTree>,
    force: bool,
    host: &Leaf,
    context: &Context,
) -> ApiResult<RemoveWorktreeResult> {
    // The tree's own access check would be a sandbox's, so the caller shows that it may write the leaf.
    check_leaf_access(host, context)?;
    let registry = TreeRegistry::new(&host.directory);
    // A sandbox can link a directory to the leaf, but cannot register it.
    let check_nested_trees = |content| {
        check_nested_content(
            &tree.directory,
            content,
            |inner| Ok(registry.has_entry(inner)),
            force,
        )
    };
    if force {
        // A tree below a mount that does not answer could not be removed first.
        if tree.mount_private_view().is_ok()
            && let Ok(content) = NestedContent::find_in_sandbox(&tree.root, &tree.directory)
        {
            // Whatever is mounted there is only detached.
            let mount_points = Vec::new();
            check_nested_trees(NestedContent {
                mount_points,
                ..content
            })?;
        }
        if tree.get_node().get_status()?.unacknowledged_count > 0 {
            // What remains is reported below.
            let _ = (tree.get_node()).push(FORCED_DRAIN_TIMEOUT.min(context.get_timeout()));
        }
    } else {
        tree.mount_private_view()?;
        check_nested_trees(NestedContent::find_in_sandbox(&tree.root, &tree.directory)?)?;
        let cancellations = SandboxCancellations::load(vec![tree.clone()]);
        let context = &context.for_host_command(&tree.root);
        tree.run_confined(|leaf| {
            drain_outbox(&tree, leaf, context)?;
            require_no_lost_work(&Session::new(leaf, &tree.root), context)
        })
        .map_err(|error| error.replace_path(&tree.root, &tree.directory))?;
        cancellations.complete(context)?;
    }
    let unpushed = tree.list_unpushed_commits()?;
    let directory = tree.directory.clone().into();
    host.sandboxes.remove(tree)?;
    Ok(RemoveWorktreeResult {
        directory,
        unpushed,
    })
}

fn drain_outbox(tree: &SandboxedTree, leaf: &Leaf, context: &Context) -> ApiResult<()> {
    if leaf.node.get_status()?.unacknowledged_count == 0 {
        return Ok(());
    }
    let Err(error) = leaf.push(context) else {
        return Ok(());
    };
    let ids = tree.list_unpushed_commits()?;
    let count = format_count(ids.len(), "unpushed commit");
    Err(error
        .with_context(format!("{} has {count}", tree.directory.display()))
        .with_hint("`weir worktree set-token` replaces a refused token; with `--force`, the commits stay on this leaf, which goes on trying to push them")
        .with_detail("unpushed", ids))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_file_may_have_a_byte_order_mark_and_a_line_ending_and_nothing_else() {
        for content in [
            &b"abc"[..],
            b"abc\n",
            b"\xef\xbb\xbfabc\r\n",
            b"\xff\xfea\0b\0c\0",
        ] {
            assert_eq!(parse_token(content).as_deref(), Ok("abc"));
        }
        for content in [&b" \n"[..], b"token = \"abc\"\n", b"a\nb", &[b'a'; 20_000]] {
            assert!(parse_token(content).is_err());
        }
    }
}
