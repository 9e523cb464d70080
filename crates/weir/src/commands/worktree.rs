//! `worktree add`, `list` and `remove`.
//!
//! A linked tree and its leaf point to each other with symlinks: `TREE/.weir/leaf`, and an entry in
//! `LEAF/worktrees`. Only the listing needs the second one.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::{Id, Kind};
use weir_node::LEAF_DIRECTORY;
use weir_worktree::WorkingTree;

use super::DEFAULT_BRANCH;
use super::checkout::update_tree;
use super::new_directory::NewDirectory;
use super::revision::wait_for_revision;
use super::status::require_clean_tree;
use crate::arguments::WorktreeCommand;
use crate::context::Context;
use crate::leaf::{Leaf, Session};
use crate::location::LEAF_LINK;
use crate::output::{PathContext, escape_local_path, format_count};
use crate::terminal::escape_text;

const REGISTRY_DIRECTORY: &str = "worktrees";

/// Runs a `worktree` subcommand.
pub fn run_worktree(
    command: &WorktreeCommand,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    match command {
        WorktreeCommand::Add {
            directory,
            revision,
        } => add_worktree(
            &context.resolve_path(directory),
            revision.as_deref(),
            session,
            context,
        ),
        WorktreeCommand::List => list_worktrees(session.leaf, context),
        WorktreeCommand::Remove { directory, force } => remove_worktree(
            &context.resolve_path(directory),
            *force,
            session.leaf,
            context,
        ),
    }
}

fn add_worktree(
    directory: &Path,
    revision: Option<&str>,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let leaf = session.leaf;
    let id = match revision {
        Some(text) => Some(wait_for_revision(text, session, context)?.id),
        None => leaf
            .queries
            .find_branch_head(DEFAULT_BRANCH)?
            .map(|head| head.id),
    };
    let directory = NewDirectory::claim(directory, leaf.directory.as_os_str().as_bytes())?;
    let root = directory.root.clone();
    let file_count = match populate_worktree(&root, id, leaf, context) {
        Ok(file_count) => directory.finish().map(|()| file_count)?,
        Err(error) => {
            directory.discard();
            return Err(error);
        }
    };
    let document = json!({ "directory": escape_local_path(&root), "id": id, "changed_file_count": file_count });
    context.print_result(&document, || {
        format!(
            "Created {} with {}.",
            root.display(),
            format_count(file_count, "file")
        )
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

fn list_worktrees(leaf: &Leaf, context: &Context) -> ApiResult<()> {
    let (mut records, mut text) = (Vec::new(), String::new());
    for root in find_roots(leaf) {
        let state = Session::new(leaf, &root).get_tree_state(context)?;
        let id_text = state
            .id
            .map_or_else(|| "(no commit) ".to_owned(), |id| format!("{id:.12}"));
        text += &escape_text(&format!("{id_text}  {}  {}", state.branch, root.display()));
        text.push('\n');
        records
            .push(json!({ "directory": escape_local_path(&root), "id": state.id, "branch": state.branch }));
    }
    context.print_result(&json!({ "worktrees": records }), || text)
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

fn remove_worktree(directory: &Path, force: bool, leaf: &Leaf, context: &Context) -> ApiResult<()> {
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
    context.print_result(&json!({ "directory": escape_local_path(&root) }), || {
        format!("Removed {}.", root.display())
    })
}
