//! The `.git` of a mounted tree, which is a bind mount of `.weir/git`: shared packs need a real file system, and a
//! symlink would give relative links and git's own paths another meaning.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::mount::{UnmountFlags, unmount};
use weir_os::files::{allow_absence, sync_directory};

use super::export::{bind_directory, is_mounted_on};
use super::{is_mounted_tree, is_sandboxed_tree};
use crate::Result;
use crate::error::IoContext;

/// What is mounted on `.git`, relative to the root.
pub(super) const GIT_SOURCE: &str = ".weir/git";

/// Returns whether the tree at `root` has no `.git`. In a mounted tree, `rm -r` leaves an empty mount point.
pub fn is_git_directory_absent(root: &Path) -> Result<bool> {
    let path = root.join(".git");
    let Some(metadata) = allow_absence(path.symlink_metadata()).at_path("stat", &path)? else {
        return Ok(true);
    };
    Ok(metadata.is_dir()
        && is_mounted_tree(root)?
        && !is_sandboxed_tree(root)
        && (has_own_git_mount(root) || !is_mounted_on(&path).at_path("stat", &path)?)
        && (fs::read_dir(&path).at_path("list directory", &path)?.next()).is_none())
}

/// Returns whether `.git` in `root` is a mount of its `.weir/git`.
pub(crate) fn has_own_git_mount(root: &Path) -> bool {
    let read_identity = |name| {
        let metadata = root.join(name).symlink_metadata().ok()?;
        Some((metadata.dev(), metadata.ino()))
    };
    read_identity(GIT_SOURCE).is_some_and(|identity| read_identity(".git") == Some(identity))
}

/// Calls `create_source`, which creates `.weir/git`, and durably makes that the absent `.git` of the mounted tree at `root`.
pub fn mount_git_directory<E: From<crate::Error>>(
    root: &Path,
    create_source: impl FnOnce() -> Result<(), E>,
) -> Result<(), E> {
    let path = root.join(".git");
    if has_own_git_mount(root) {
        let result = unmount(&path, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
        result.at_path("unmount", &path)?;
    }
    create_source()?;
    let attach = || {
        sync_directory(&root.join(".weir"))?;
        fs::create_dir_all(&path)?;
        sync_directory(root)?;
        // A server that has started meanwhile has mounted it.
        if has_own_git_mount(root) {
            return Ok(());
        }
        bind_directory(&root.join(GIT_SOURCE), &path, 0)
    };
    Ok(attach().at_path("mount", &path)?)
}

/// Mounts the `.git` that the tree at `root` lacks if a server of 0.6.0 has succeeded one of this release.
pub fn restore_git_mount(root: &Path) -> Result<()> {
    let (source, path) = (root.join(GIT_SOURCE), root.join(".git"));
    if source.join("HEAD").exists()
        && !has_own_git_mount(root)
        && path.is_dir()
        && is_git_directory_absent(root)?
    {
        bind_directory(&source, &path, 0).at_path("mount", &path)?;
    }
    Ok(())
}

/// Adapts the `git_directory` that 0.6.0 reached through a symlink. Its `core.worktree` is `anchor/../..`.
pub(super) fn convert_linked_directory(git_directory: &Path) -> io::Result<()> {
    let anchor_path = git_directory.join("anchor");
    if anchor_path.is_symlink() {
        fs::remove_file(&anchor_path)?;
    }
    fs::create_dir_all(anchor_path)?;
    sync_directory(git_directory)
}
