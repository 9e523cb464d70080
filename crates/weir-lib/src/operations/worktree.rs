//! `worktree add`, `list` and `remove`.
//!
//! A linked tree and its leaf point to each other with symlinks: `TREE/.weir/leaf`, and an entry in
//! `LEAF/worktrees`. Only the listing needs the second one.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use weir_format::{Id, Kind};
use weir_node::LEAF_DIRECTORY;
use weir_worktree::WorkingTree;

use super::checkout::update_tree;
use super::new_directory::NewDirectory;
use super::revision::wait_for_revision;
use super::status::require_clean_tree;
use super::{Access, DEFAULT_BRANCH, Operation};
use crate::context::Context;
use crate::error::PathContext;
use crate::leaf::{Leaf, Session};
use crate::location::LEAF_LINK;
use crate::{ApiError, ApiResult, ErrorCode, LocalPath};

const REGISTRY_DIRECTORY: &str = "worktrees";

/// Creates another working tree on this leaf's store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddWorktreeRequest {
    /// The directory to create. It must be empty if it exists.
    pub directory: LocalPath,
    /// The revision to check out, or else `main`.
    pub revision: Option<String>,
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

    fn run(&self, session: &Session, context: &Context) -> ApiResult<AddWorktreeResult> {
        add_worktree(
            &context.resolve_path(&self.directory),
            self.revision.as_deref(),
            session,
            context,
        )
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
    revision: Option<&str>,
    session: &Session,
    context: &Context,
) -> ApiResult<AddWorktreeResult> {
    let leaf = session.leaf;
    let id = match revision {
        Some(text) => Some(wait_for_revision(text, session, context)?.id),
        None => leaf
            .queries
            .find_branch_head(DEFAULT_BRANCH)?
            .map(|head| head.id),
    };
    context.get_caller().check_new_directory(directory)?;
    let directory = NewDirectory::claim_for_caller(
        directory,
        leaf.directory.as_os_str().as_bytes(),
        &context.environment.tree_caller,
    )?;
    let root = directory.root.clone();
    let file_count = match populate_worktree(&root, id, leaf, context) {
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

fn populate_worktree(
    root: &Path,
    id: Option<Id>,
    leaf: &Leaf,
    context: &Context,
) -> ApiResult<usize> {
    create_link(&leaf.directory, &root.join(LEAF_DIRECTORY).join(LEAF_LINK))?;
    if !WorkingTree::exists(root) {
        WorkingTree::create(root, DEFAULT_BRANCH, Default::default())?;
    }
    let file_count = id
        .map(|id| update_tree(id, None, false, &Session::new(leaf, root), context))
        .transpose()?;
    let registry = leaf.directory.join(REGISTRY_DIRECTORY);
    fs::create_dir_all(&registry).with_path(&registry)?;
    create_link(root, &get_registry_entry(leaf, root))?;
    Ok(file_count.unwrap_or(0))
}

/// An existing link was made by an earlier tree at the same path, and has the same target.
fn create_link(target: &Path, link: &Path) -> ApiResult<()> {
    match symlink(target, link) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        result => result.with_path(link),
    }
}

fn get_registry_entry(leaf: &Leaf, root: &Path) -> PathBuf {
    let name = format!(
        "{:.32}",
        Id::compute(Kind::Blob, root.as_os_str().as_bytes())
    );
    leaf.directory.join(REGISTRY_DIRECTORY).join(name)
}

fn is_linked_tree(leaf: &Leaf, root: &Path) -> bool {
    fs::read_link(root.join(LEAF_DIRECTORY).join(LEAF_LINK))
        .is_ok_and(|target| target == leaf.directory)
}

/// Returns the tree that `clone` created, and then the linked trees that still exist, sorted.
fn find_roots(leaf: &Leaf) -> Vec<PathBuf> {
    let entries = fs::read_dir(leaf.directory.join(REGISTRY_DIRECTORY))
        .into_iter()
        .flatten()
        .flatten();
    let mut roots: Vec<PathBuf> = entries
        .filter_map(|entry| fs::read_link(entry.path()).ok())
        .collect();
    roots.retain(|root| is_linked_tree(leaf, root) && WorkingTree::exists(root));
    roots.sort();
    roots.splice(0..0, leaf.directory.parent().map(Path::to_owned));
    roots
}

fn list_worktrees(leaf: &Leaf, context: &Context) -> ApiResult<WorktreeList> {
    let mut worktrees = Vec::new();
    for root in find_roots(leaf) {
        let state = Session::new(leaf, &root).get_tree_state(context)?;
        worktrees.push(WorktreeRecord {
            directory: root.into(),
            id: state.id,
            branch: state.branch,
        });
    }
    Ok(WorktreeList { worktrees })
}

/// Returns a working tree, of any leaf, below `root`. No symlink is followed.
fn find_nested_tree(root: &Path) -> Option<PathBuf> {
    let mut directories = vec![root.to_owned()];
    while let Some(directory) = directories.pop() {
        if directory != root && WorkingTree::exists(&directory) {
            return Some(directory);
        }
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        directories.extend(
            entries
                .filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()))
                .map(|entry| entry.path()),
        );
    }
    None
}

fn remove_worktree(
    directory: &Path,
    force: bool,
    leaf: &Leaf,
    context: &Context,
) -> ApiResult<RemoveWorktreeResult> {
    let root = directory
        .canonicalize()
        .unwrap_or_else(|_| directory.to_owned());
    if leaf.directory.starts_with(&root) && WorkingTree::exists(&root) {
        return Err(ApiError::new(
            ErrorCode::InvalidState,
            format!("{} holds the leaf's store", root.display()),
        )
        .with_hint("to delete the whole leaf, run `weir push` and then delete the directory"));
    }
    if !is_linked_tree(leaf, &root) {
        let message = format!("{} is not a working tree of this leaf", root.display());
        return Err(
            ApiError::new(ErrorCode::NotFound, message).with_hint("run `weir worktree list`")
        );
    }
    Session::new(leaf, &root).check_removal_access(context)?;
    if let Some(inner) = find_roots(leaf)
        .iter()
        .find(|other| **other != root && other.starts_with(&root))
    {
        let message = format!(
            "{} contains the working tree {}",
            root.display(),
            inner.display()
        );
        return Err(
            ApiError::new(ErrorCode::InvalidState, message).with_hint("remove that one first")
        );
    }
    if !force {
        let hint = "commit them, or pass `--force` to discard them";
        require_clean_tree(&Session::new(leaf, &root), hint, context)?;
        if let Some(inner) = find_nested_tree(&root) {
            let message = format!(
                "{} contains {}, which may have unpushed work",
                root.display(),
                inner.display()
            );
            return Err(ApiError::new(ErrorCode::InvalidState, message)
                .with_hint("move or delete that working tree first, or pass `--force`"));
        }
    }
    // The metadata goes first. If the deletion were interrupted, the files already deleted would otherwise
    // look like changes to commit.
    let removed_metadata = root.join(".weir-removed");
    fs::rename(root.join(LEAF_DIRECTORY), removed_metadata).with_path(&root)?;
    leaf.trees.release_deleted();
    fs::remove_dir_all(&root).with_path(&root)?;
    let _ = fs::remove_file(get_registry_entry(leaf, &root));
    Ok(RemoveWorktreeResult {
        directory: root.into(),
    })
}
