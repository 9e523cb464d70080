//! `worktree add`, `list` and `remove`.

mod sandboxed;
mod token_replacement;

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_gitdir::GitDirectory;
use weir_gitdir::settings::TreeReader;
use weir_os::files::allow_absence;
use weir_worktree::mount::{
    UncoveredDirectory, check_mounting_is_permitted, create_mounted_tree, find_dead_mount,
    is_git_directory_absent, is_server_paused, kill_server,
};
use weir_worktree::{NestedContent, TreeRegistry, WorkingTree, is_partly_removed};

pub(crate) use self::sandboxed::{check_token_verdict, read_token_file};
pub use self::token_replacement::{SetWorktreeTokenRequest, SetWorktreeTokenResult};
use super::branch::find_start_revision;
use super::checkout::update_tree;
use super::new_directory::NewDirectory;
use super::status::require_clean_tree;
use super::{Access, DEFAULT_BRANCH, Operation};
use crate::context::Context;
use crate::error::PathContext;
use crate::history::revision::{CURRENT_REVISION, split_ancestor_suffix, wait_for_revision};
use crate::leaf::{Leaf, Session, create_git_directory, require_no_private_commits};
use crate::text::format_count;
use crate::tree_state::unlanded::{list_imports, list_unlanded_commits};
use crate::{ApiError, ApiResult, ErrorCode, LocalPath};

/// Creates another working tree on this leaf's store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddWorktreeRequest {
    /// The directory to create. It must be empty if it exists.
    pub directory: LocalPath,
    /// The revision to check out, or else `main`.
    pub revision: Option<String>,
    /// Whether to leave the working tree without a `.git`.
    #[serde(default)]
    pub no_git: bool,
    /// Whether the tree is a mounted one.
    #[serde(default)]
    pub mount: bool,
    /// The caller's file that holds the tree's own token. The tree is then one for a sandbox.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_file: Option<LocalPath>,
    /// The user that owns the files of such a tree, or else the daemon's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<u32>,
}

/// The result of an [`AddWorktreeRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddWorktreeResult {
    /// The working tree's root.
    pub directory: LocalPath,
    /// The checked-out manifest.
    pub id: Option<Id>,
    /// The files that were written.
    pub changed_file_count: usize,
}

impl Operation for AddWorktreeRequest {
    const NAME: &str = "add_worktree";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = AddWorktreeResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn list_input_paths(&self) -> &[LocalPath] {
        self.token_file.as_slice()
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<AddWorktreeResult> {
        add_worktree(
            &context.resolve_path(&self.directory),
            self,
            session,
            context,
        )
    }
}

/// Gives the working tree a `.git`, as `clone` does. It fails if the tree has one that weir did not make.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InitializeGitRequest {}

/// The result of an [`InitializeGitRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InitializeGitResult {
    /// The path of `.git`.
    pub git_directory: LocalPath,
}

impl Operation for InitializeGitRequest {
    const NAME: &str = "initialize_git";
    type Output = InitializeGitResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<InitializeGitResult> {
        context.get_caller().check_tree_access(session.tree_root)?;
        let path = session.tree_root.join(".git");
        // A deleted `.git` had the only record of the files that its sparse checkout hid.
        if is_git_directory_absent(session.tree_root)?
            && let file_count @ 1.. = session.use_tree(
                context,
                "Reading files",
                WorkingTree::mark_deletions_ambiguous,
            )?
        {
            context.report_notice(&format!(
                "a commit that deletes {} needs `--allow PATH`; after a sparse checkout, run `weir restore PATH`",
                format_count(file_count, "absent file")
            ));
        }
        create_git_directory(session, context)?;
        if !GitDirectory::exists(&weir_worktree::find_git_directory(session.tree_root)?)
            .with_path(&path)?
        {
            let message = format!("{} exists, and weir did not make it", path.display());
            return Err(ApiError::new(ErrorCode::AlreadyExists, message)
                .with_hint("move or delete it first"));
        }
        Ok(InitializeGitResult {
            git_directory: path.into(),
        })
    }
}

/// Lists this leaf's working trees.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListWorktreesRequest {}

/// The result of a [`ListWorktreesRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorktreeList {
    /// The tree that `clone` created, and then the others by path.
    pub worktrees: Vec<WorktreeRecord>,
}

/// One working tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorktreeRecord {
    /// The working tree's root.
    pub directory: LocalPath,
    /// The checked-out manifest.
    pub id: Option<Id>,
    /// The branch of the next commit.
    pub branch: String,
    /// The writes in the outbox of a tree with its own token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unacknowledged_count: Option<u64>,
}

impl Operation for ListWorktreesRequest {
    const NAME: &str = "list_worktrees";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = WorktreeList;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<WorktreeList> {
        list_worktrees(session.leaf, context)
    }
}

/// Deletes a working tree that an [`AddWorktreeRequest`] created.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoveWorktreeRequest {
    /// The working tree's root.
    pub directory: LocalPath,
    /// Whether to delete it even if it has uncommitted changes or contains another leaf.
    #[serde(default)]
    pub force: bool,
}

/// The result of a [`RemoveWorktreeRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveWorktreeResult {
    /// The working tree's root.
    pub directory: LocalPath,
    /// The commits that stay in the outbox of a tree with its own token.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unpushed: Vec<Id>,
}

impl Operation for RemoveWorktreeRequest {
    const NAME: &str = "remove_worktree";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = RemoveWorktreeResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<RemoveWorktreeResult> {
        remove_worktree(
            &context.resolve_path(&self.directory),
            self.force,
            session.leaf,
            context,
        )
    }
}

fn add_worktree(
    directory: &Path,
    request: &AddWorktreeRequest,
    session: &Session,
    context: &Context,
) -> ApiResult<AddWorktreeResult> {
    let leaf = session.leaf;
    if request.mount {
        check_mounting_is_permitted()?;
    }
    let token = match &request.token_file {
        Some(path) => Some(sandboxed::check_request(request, path, leaf, context)?),
        None if request.owner.is_some() => {
            return Err(super::build_usage_error("`--owner` needs `--token-file`"));
        }
        None => None,
    };
    let id = match &request.revision {
        Some(text) => {
            // The tree's branch may be `main`, from which other tasks start.
            if split_ancestor_suffix(text).0 == CURRENT_REVISION {
                session.require_no_private_changes(context)?;
            }
            Some(wait_for_revision(text, session, context)?.id)
        }
        None => find_start_revision(DEFAULT_BRANCH, session, context)?,
    };
    replace_dead_mount(directory, leaf)?;
    context.get_caller().check_new_directory(directory)?;
    if let Some(token) = &token {
        return sandboxed::add_tree((directory, id), (request, token), session, context);
    }
    let directory = NewDirectory::claim_for_caller(
        directory,
        leaf.directory.as_os_str().as_bytes(),
        &context.environment.tree_caller,
    )?;
    let root = directory.root.clone();
    let populated =
        populate_worktree(&directory, request, id, leaf, context).and_then(|file_count| {
            if !request.no_git {
                create_git_directory(&Session::new(leaf, &root), context)?;
                weir_gitdir::settings::inherit_from_tree(
                    session.tree_root,
                    &root,
                    TreeReader::Host,
                )?;
            }
            Ok(file_count)
        });
    let file_count = match populated {
        Ok(file_count) => directory.finish().map(|()| file_count)?,
        Err(error) => {
            directory.discard();
            return Err(error);
        }
    };
    Ok(AddWorktreeResult {
        directory: root.into(),
        id,
        changed_file_count: file_count,
    })
}

/// Mounts the tree of `leaf` at `directory` again if its server has ended. Until then, `stat` of `directory` fails.
fn replace_dead_mount(directory: &Path, leaf: &Leaf) -> ApiResult<()> {
    if let Ok(root) = directory.canonicalize()
        && find_dead_mount(&root) == Some(&root)
        && TreeRegistry::new(&leaf.directory).is_registered(&root)?
    {
        leaf.trees.open_tree(&root)?;
    }
    Ok(())
}

fn populate_worktree(
    directory: &NewDirectory,
    request: &AddWorktreeRequest,
    id: Option<Id>,
    leaf: &Leaf,
    context: &Context,
) -> ApiResult<usize> {
    let root = &directory.root;
    // Other commands can open the tree once it is registered, so it must have its kind by then.
    if request.mount {
        create_mounted_tree(root)?;
    }
    TreeRegistry::new(&leaf.directory).link_tree(root)?;
    if !WorkingTree::exists(root)? {
        WorkingTree::create_state(root, DEFAULT_BRANCH)?;
    }
    if request.mount {
        directory.mount_tree()?;
    }
    match id {
        Some(id) => update_tree(id, None, false, &Session::new(leaf, root), context),
        None => Ok(0),
    }
}

fn list_worktrees(leaf: &Leaf, context: &Context) -> ApiResult<WorktreeList> {
    let clone_root = leaf.directory.parent().map(Path::to_owned);
    let mut worktrees = Vec::new();
    let registry = TreeRegistry::new(&leaf.directory);
    let paused_trees = registry.find_paused_trees()?;
    let mut roots = registry.list_roots_except(&paused_trees)?;
    roots.extend(paused_trees.keys().cloned());
    for root in clone_root.into_iter().chain(roots) {
        let result = match paused_trees.get(&root) {
            Some(state) => Ok(state.clone()),
            None => Session::new(leaf, &root).get_tree_state(context),
        };
        let state = match result {
            Err(_)
                if !leaf.directory.starts_with(&root) && registry.has_removal_begun(&root)? =>
            {
                continue;
            }
            // A tree that only a sandbox has mounted cannot be opened.
            Err(error) if error.code == ErrorCode::Forbidden => {
                WorkingTree::read_stored_state(&root)?
                    .ok_or_else(|| error.with_context(root.display().to_string()))?
            }
            result => result?,
        };
        worktrees.push(WorktreeRecord {
            directory: root.into(),
            id: state.id,
            branch: state.branch,
            unacknowledged_count: None,
        });
    }
    for tree in leaf.sandboxes.list() {
        // The journal is out of the sandbox's reach, so it cannot delay this.
        let root = tree.get_uncovered_root();
        let state = WorkingTree::read_stored_state(&root).ok().flatten();
        let status = tree.get_node().get_identity_status().unwrap_or_default();
        worktrees.push(WorktreeRecord {
            directory: tree.directory.clone().into(),
            id: state.as_ref().and_then(|state| state.id),
            branch: state.map(|state| state.branch).unwrap_or_default(),
            unacknowledged_count: Some(status.unacknowledged_count),
        });
    }
    worktrees[1..].sort_by(|left, right| left.directory.cmp(&right.directory));
    Ok(WorktreeList { worktrees })
}

fn remove_worktree(
    directory: &Path,
    force: bool,
    leaf: &Leaf,
    context: &Context,
) -> ApiResult<RemoveWorktreeResult> {
    if let Some(tree) = sandboxed::find_tree(directory, leaf) {
        return sandboxed::remove_tree(tree, force, leaf, context);
    }
    if force {
        kill_paused_server(directory, leaf, context)?;
    }
    replace_dead_mount(directory, leaf)?;
    let root = allow_absence(directory.canonicalize())
        .with_path(directory)?
        .unwrap_or_else(|| directory.to_owned());
    if leaf.directory.starts_with(&root) && WorkingTree::exists(&root)? {
        return Err(ApiError::new(
            ErrorCode::InvalidState,
            format!("{} holds the leaf's store", root.display()),
        )
        .with_hint("to delete the whole leaf, run `weir push` and then delete the directory"));
    }
    let registry = TreeRegistry::new(&leaf.directory);
    let is_linked = registry.is_linked(&root)?;
    let is_repeat = (is_linked || registry.is_registered(&root)?) && is_partly_removed(&root)?;
    if !is_linked && !is_repeat {
        let message = format!("{} is not a working tree of this leaf", root.display());
        return Err(
            ApiError::new(ErrorCode::NotFound, message).with_hint("run `weir worktree list`")
        );
    }
    let session = Session::new(leaf, &root);
    if is_linked {
        session.check_removal_access(context)?;
    } else {
        // Only empty directories remain.
        context.get_caller().check_new_directory(&root)?;
    }
    let may_discard = force || is_repeat;
    if !may_discard {
        // A tree that is not mounted shows no nested content.
        leaf.trees.open_tree(&root)?;
    }
    check_nested_content(
        &root,
        NestedContent::find(&root)?,
        |inner| Ok(registry.is_linked(inner)?),
        may_discard,
    )?;
    if !may_discard {
        require_no_lost_work(&session, context)?;
    }
    leaf.trees.delete_tree(&root)?;
    registry.unregister_tree(&root);
    Ok(RemoveWorktreeResult {
        directory: root.clone().into(),
        unpushed: Vec::new(),
    })
}

/// Kills the server of the leaf's mounted tree at `directory` if it does not answer, since each use of the tree would wait.
fn kill_paused_server(directory: &Path, leaf: &Leaf, context: &Context) -> ApiResult<()> {
    if let Some(root) = sandboxed::resolve_mount_point(directory)
        && leaf.directory.parent() != Some(&root)
        && let (Some(parent), Some(name)) = (root.parent(), root.file_name())
        && TreeRegistry::new(&leaf.directory).has_entry(&root)
    {
        let view = UncoveredDirectory::open(parent).with_path(parent)?;
        let uncovered_root = view.get_path().join(name);
        if is_server_paused(&uncovered_root)? {
            sandboxed::check_leaf_access(leaf, context)?;
            kill_server(&uncovered_root)?;
        }
    }
    Ok(())
}

/// Fails if deleting the session's tree would lose an edit or a commit.
fn require_no_lost_work(session: &Session, context: &Context) -> ApiResult<()> {
    require_no_private_commits(session, context)?;
    session.require_no_private_changes(context)?;
    require_clean_tree(
        session,
        "commit them, or pass `--force` to discard them",
        context,
    )?;
    require_no_unlanded_commits(session, context)
}

/// Fails if the session's tree has a commit that no other tree lists or lands.
fn require_no_unlanded_commits(session: &Session, context: &Context) -> ApiResult<()> {
    let imports = list_imports(session)?;
    let commits = list_unlanded_commits(None, session, context)?;
    let Some(commit) = commits.iter().find(|commit| !imports.contains(commit)) else {
        return Ok(());
    };
    let (id, root) = (commit.id, session.tree_root.display());
    let message = format!("{id:.12} of {root} has not landed on {}", commit.branch);
    Err(ApiError::new(ErrorCode::InvalidState, message)
        .with_hint("run `weir push` in that tree, or pass `--force` to leave the commit a fork")
        .with_detail("id", id))
}

/// Fails if deleting `root`, which has `content`, would or might delete what does not belong to that tree.
fn check_nested_content(
    root: &Path,
    content: NestedContent,
    is_tree_of_leaf: impl Fn(&Path) -> ApiResult<bool>,
    may_discard: bool,
) -> ApiResult<()> {
    let refuse = |description: String, hint: &str| {
        let message = format!("{} contains {description}", root.display());
        Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(hint))
    };
    if let Some(path) = content.mount_points.first() {
        return refuse(
            format!("the mount point {}", path.display()),
            "unmount it first",
        );
    }
    for inner in &content.tree_roots {
        if is_tree_of_leaf(inner)? {
            return refuse(
                format!("the working tree {}", inner.display()),
                "remove that one first",
            );
        }
        if !may_discard {
            return refuse(
                format!("{}, which may have unpushed work", inner.display()),
                "move or delete that working tree first, or pass `--force`",
            );
        }
    }
    match content.permission_error {
        Some(error) if !may_discard => Err(ApiError::from(error)
            .with_hint("it may hold another working tree: make it readable, or pass `--force`")),
        _ => Ok(()),
    }
}
