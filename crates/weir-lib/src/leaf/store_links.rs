//! Keeps the commits that no hub has acknowledged through `git clean -ffdx`, which deletes everything but `.git`.
//!
//! While a leaf has such commits, its [`LinkLocation`] has hard links to the store's log. A command that finds those and no
//! `.weir` makes a leaf of them.

use std::collections::BTreeSet;
use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, DirEntryExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use weir_gitdir::GitDirectory;
use weir_node::{ClientConfig, LEAF_CONFIG_FILE, LEAF_DIRECTORY, LEAF_STORE_DIRECTORY, LeafHandle};
use weir_os::files::{allow_absence, create_directory, sync_directory};
use weir_worktree::WorkingTree;
use weir_worktree::mount::is_mounted_tree;

use super::Leaf;
use super::git_update::convert_git_error;
use super::link_location::{LinkLocation, is_trusted_directory};
use crate::location::is_trusted_user;
use crate::operations::DEFAULT_BRANCH;
use crate::secrets::exclude_from_commits;
use crate::{ApiError, ApiResult, ErrorCode, PathContext};

/// The links, in a [`LinkLocation`]. A lock on the location guards this and the next directory.
pub(super) const LINK_DIRECTORY: &str = "leaf";
/// The root in which a `.weir` is built before it is moved into place.
const STAGING_DIRECTORY: &str = "new-root";
/// Has the working tree's journal. It is linked if git's `HEAD` does not show what is checked out.
const TREE_STATE_DIRECTORY: &str = "worktree";
/// The log, and the commits that a `push` lands. A tree of 0.5.0 or earlier has those in the last three.
const LINKED_DIRECTORIES: [&str; 5] = [
    LEAF_STORE_DIRECTORY,
    crate::tree_state::saved::STATE_DIRECTORY,
    "unlanded",
    "unlanded-imports",
    "offline-commits",
];

/// Makes the links current, or deletes them if the hubs have every commit. A failure is only logged.
pub(super) fn protect_unpushed_commits(leaf: &Leaf) {
    if leaf.write_access.is_ok()
        && !leaf.is_sandboxed()
        && let Err(error) = update_store_links(leaf)
    {
        tracing::warn!(%error, "`git clean -ffdx` may delete unpushed commits");
    }
}

fn update_store_links(leaf: &Leaf) -> ApiResult<()> {
    let Some(root) = leaf.directory.parent() else {
        return Ok(());
    };
    let locations = LinkLocation::list(root);
    let Some((location, old_locations)) = locations.split_first() else {
        return Ok(());
    };
    update_location(location, leaf)?;
    // A restoration must not find outdated links.
    for old in old_locations
        .iter()
        .filter(|old| is_trusted_directory(&old.path))
    {
        delete_links(old).with_path(&old.path)?;
    }
    Ok(())
}

/// Fails if the leaf is in another's git repository that cannot hold the links, so that only a push protects a commit.
pub(crate) fn require_store_links(leaf: &Leaf) -> ApiResult<()> {
    let root = leaf.directory.with_file_name("");
    let location = LinkLocation::list(&root).into_iter().next();
    let Some(LinkLocation {
        path,
        is_external: true,
    }) = location
    else {
        return Ok(());
    };
    if is_mounted_tree(&root)? {
        return Ok(());
    }
    let directory = path.with_file_name("");
    let probe_path = path.with_extension(format!("{:016x}", rand::random::<u64>()));
    let result = create_directory(&directory, 0o700)
        .and_then(|()| fs::hard_link(leaf.directory.join(LEAF_CONFIG_FILE), &probe_path))
        .and_then(|()| fs::remove_file(&probe_path));
    result.map_err(|error| {
        let message = format!(
            "`git clean -ffdx` would delete an unpushed commit, since {} cannot hold links to the store: {error}",
            directory.display()
        );
        ApiError::new(ErrorCode::InvalidState, message)
            .with_hint("commit with `--push`, or move the leaf out of that git repository")
    })
}

fn update_location(location: &LinkLocation, leaf: &Leaf) -> ApiResult<()> {
    let has_unpushed_writes = || ApiResult::Ok(leaf.node.get_status()?.unacknowledged_count > 0);
    if location.is_external && has_unpushed_writes()? {
        create_directory(&location.path, 0o700).with_path(&location.path)?;
    }
    let directory = location.path.join(LINK_DIRECTORY);
    let Some(_lock) = lock_directory(&location.path).with_path(&directory)? else {
        return Ok(());
    };
    if !has_unpushed_writes()? {
        return delete_links(location).with_path(&directory);
    }
    let tree_state_directory = location.is_external.then_some(TREE_STATE_DIRECTORY);
    for name in LINKED_DIRECTORIES.into_iter().chain(tree_state_directory) {
        link_files(&leaf.directory.join(name), &directory.join(name)).with_path(&directory)?;
    }
    // The configuration comes last, and so shows that the links are complete.
    if !directory
        .join(LEAF_CONFIG_FILE)
        .try_exists()
        .with_path(&directory)?
    {
        let mut config = ClientConfig::load(&leaf.directory.join(LEAF_CONFIG_FILE))?;
        config.token.clear();
        config.save(&directory.join(LEAF_CONFIG_FILE))?;
    }
    Ok(())
}

/// Gives `root` a `.weir` again, if it has none and the links exist.
pub(crate) fn restore_deleted_leaf(root: &Path) -> ApiResult<()> {
    let leaf_directory = root.join(LEAF_DIRECTORY);
    let is_deleted =
        || Ok::<_, io::Error>(allow_absence(leaf_directory.symlink_metadata())?.is_none());
    if !is_deleted().with_path(&leaf_directory)? {
        return Ok(());
    }
    // Another user's configuration could send the commits anywhere.
    let has_trusted_links = |location: &LinkLocation| {
        let path = location.path.join(LINK_DIRECTORY).join(LEAF_CONFIG_FILE);
        path.metadata()
            .is_ok_and(|metadata| is_trusted_user(metadata.uid()))
            && (!location.is_external || is_trusted_directory(&location.path))
    };
    let Some(location) = LinkLocation::list(root).into_iter().find(has_trusted_links) else {
        return Ok(());
    };
    let directory = location.path.join(LINK_DIRECTORY);
    let config_path = directory.join(LEAF_CONFIG_FILE);
    let lock = lock_directory(&location.path).with_path(&directory)?;
    if lock.is_none() || !is_deleted().with_path(&leaf_directory)? {
        return Ok(());
    }
    let staging_root = location.path.join(STAGING_DIRECTORY);
    let staged_directory = staging_root.join(LEAF_DIRECTORY);
    allow_absence(fs::remove_dir_all(&staging_root)).with_path(&staging_root)?;
    create_directory(&staged_directory, 0o700).with_path(&staged_directory)?;
    LeafHandle::create(&staged_directory, &ClientConfig::load(&config_path)?)?;
    exclude_from_commits(&staged_directory)?;
    for name in LINKED_DIRECTORIES {
        copy_files(&directory.join(name), &staged_directory.join(name)).with_path(&directory)?;
    }
    if location.is_external {
        WorkingTree::recreate(&staging_root, &directory.join(TREE_STATE_DIRECTORY))?;
    } else {
        // The new tree has nothing checked out, until its first command follows git.
        let branch = GitDirectory::forget_head(&root.join(".git"))
            .map_err(|error| convert_git_error(error, root))?;
        WorkingTree::create(
            &staging_root,
            branch.as_deref().unwrap_or(DEFAULT_BRANCH),
            Default::default(),
        )?;
    }
    fs::rename(&staged_directory, &leaf_directory)
        .and_then(|()| sync_directory(root))
        .and_then(|()| fs::remove_dir(&staging_root))
        .with_path(&leaf_directory)
}

/// Returns `None` if `path` does not exist.
fn lock_directory(path: &Path) -> io::Result<Option<File>> {
    let file = allow_absence(File::open(path))?;
    file.as_ref().map(File::lock).transpose()?;
    Ok(file)
}

fn delete_links(location: &LinkLocation) -> io::Result<()> {
    let directory = location.path.join(LINK_DIRECTORY);
    allow_absence(fs::remove_file(directory.join(LEAF_CONFIG_FILE)))?;
    let path = if location.is_external {
        &location.path
    } else {
        &directory
    };
    allow_absence(fs::remove_dir_all(path)).map(drop)
}

/// Lists the entries of `directory`, apart from the store's index. A leaf rebuilds that from the log.
fn list_entries(directory: &Path) -> io::Result<Vec<DirEntry>> {
    let entries = allow_absence(fs::read_dir(directory))?
        .into_iter()
        .flatten();
    let mut entries = entries.collect::<io::Result<Vec<_>>>()?;
    if directory.ends_with(LEAF_STORE_DIRECTORY) {
        entries.retain(|entry| {
            let name = entry.file_name().to_string_lossy().into_owned();
            name.ends_with(".log")
                || name.ends_with(".summary")
                || name.starts_with("weir-store-format")
        });
    } else if directory.ends_with(TREE_STATE_DIRECTORY) {
        entries.retain(|entry| entry.file_name().to_string_lossy().starts_with("journal-"));
    }
    Ok(entries)
}

/// Makes `destination` hold a hard link to each entry of `source`, and nothing else.
fn link_files(source: &Path, destination: &Path) -> io::Result<()> {
    let identify = |entry: &DirEntry| (entry.file_name(), entry.ino());
    let mut missing = BTreeSet::from_iter(list_entries(source)?.iter().map(identify));
    for link in list_entries(destination)? {
        if !missing.remove(&identify(&link)) {
            fs::remove_file(link.path())?;
        }
    }
    if !missing.is_empty() {
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(destination)?;
    }
    for (name, _) in missing {
        allow_absence(fs::hard_link(source.join(&name), destination.join(&name)))?;
    }
    Ok(())
}

/// Copies and does not move, since the deleted leaf's daemon may still append to the log.
fn copy_files(source: &Path, destination: &Path) -> io::Result<()> {
    let mut paths: Vec<PathBuf> = list_entries(source)?.iter().map(DirEntry::path).collect();
    // A summary must not have a frame that the copy of its log lacks.
    paths.sort_by(|left, right| right.cmp(left));
    create_directory(destination, 0o700)?;
    for path in paths {
        let new_path = destination.join(path.file_name().expect("an entry has a name"));
        if path.is_symlink() {
            symlink(path.read_link()?, new_path)?;
        } else {
            fs::copy(&path, &new_path)?;
            File::open(new_path)?.sync_all()?;
        }
    }
    sync_directory(destination)
}
