//! Tells a tree whose `.git` has been deleted or masked from one that has none.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::CWD;
use weir_os::files::{allow_absence, sync_directory};

use crate::Result;
use crate::disk::is_mount_point;
use crate::error::IoContext;
use crate::git::{GUARD_REPOSITORY, find_git_directory};
use crate::mount::has_own_git_mount;

/// Exists while the tree has a `.git` that weir did not make. For its own, the target of `.weir/.git` shows that.
const FOREIGN_MARKER: &str = ".weir/foreign-git";
/// Exists from the deletion of a `.git` that weir made until the journal lists the files that it may have hidden.
const DELETION_MARKER: &str = ".weir/deleted-git";

/// Whether `path` resolves to a mount point.
pub(crate) fn has_mount_at(path: &Path) -> bool {
    path.canonicalize()
        .is_ok_and(|path| is_mount_point(CWD, path.as_os_str().as_bytes()) == Ok(true))
}

/// Whether a directory that is no repository is mounted at the `.git` in `directory`.
pub(crate) fn has_git_mask(directory: &Path) -> bool {
    let path = directory.join(".git");
    path.join("HEAD").symlink_metadata().is_err()
        && path.is_dir()
        && has_mount_at(&path)
        && !has_own_git_mount(directory)
}

/// Whether the tree had a `.git` before it was masked. Sandboxes also mask an absent one.
pub(crate) fn had_git_directory(tree_root: &Path) -> bool {
    had_own_git_directory(tree_root) || tree_root.join(FOREIGN_MARKER).exists()
}

/// Whether `.weir/.git` was last linked to a `.git` that weir made.
pub(crate) fn had_own_git_directory(tree_root: &Path) -> bool {
    let target = tree_root.join(".weir/.git").read_link();
    target.is_ok_and(|target| target.ends_with("info/..") || target.ends_with(GUARD_REPOSITORY))
}

fn has_own_git_directory(tree_root: &Path) -> Result<bool> {
    let path = find_git_directory(tree_root)?.join(GUARD_REPOSITORY);
    // A directory that this process may not search has not been deleted.
    Ok(allow_absence(path.metadata()).map_or_else(
        |_| had_own_git_directory(tree_root),
        |metadata| metadata.is_some(),
    ))
}

/// Whether a `.git` that weir made has been deleted since the last [`clear_git_deletion`].
pub(crate) fn has_git_deletion(tree_root: &Path) -> Result<bool> {
    Ok(
        (had_own_git_directory(tree_root) || tree_root.join(DELETION_MARKER).exists())
            && !has_own_git_directory(tree_root)?
            && !has_git_mask(tree_root),
    )
}

/// Durably records what the unmasked `.git` is. It must precede a change of `.weir/.git`.
pub(crate) fn record_git_presence(tree_root: &Path) -> Result<()> {
    set_marker(tree_root, DELETION_MARKER, has_git_deletion(tree_root)?)?;
    let is_foreign = tree_root.join(".git/HEAD").exists() && !has_own_git_directory(tree_root)?;
    set_marker(tree_root, FOREIGN_MARKER, is_foreign)
}

pub(crate) fn clear_git_deletion(tree_root: &Path) -> Result<()> {
    set_marker(tree_root, DELETION_MARKER, false)
}

fn set_marker(tree_root: &Path, name: &str, should_exist: bool) -> Result<()> {
    let path = tree_root.join(name);
    match (path.exists(), should_exist) {
        (false, true) => File::create(&path).map(drop),
        (true, false) => allow_absence(fs::remove_file(&path)).map(drop),
        _ => return Ok(()),
    }
    .and_then(|()| sync_directory(&tree_root.join(".weir")))
    .at_path("update", &path)
}
