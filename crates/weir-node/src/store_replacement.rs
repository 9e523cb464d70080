//! Replaces a leaf's store with another, so that a crash leaves one of the two, whole.
//!
//! overlayfs cannot rename a directory of a lower layer, but can delete it. There the new store is first renamed to
//! [`PENDING_STORE_DIRECTORY`], which from then on is the leaf's store.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use weir_os::files::{allow_absence, sync_directory};

use crate::leaf::LEAF_STORE_DIRECTORY;

/// The new store, while the old one is being deleted.
const PENDING_STORE_DIRECTORY: &str = "store-pending";

/// Makes the store of `source_directory` that of `leaf_directory`. Both leaves must be closed. The old store is then
/// in `source_directory`, or deleted.
pub fn replace_leaf_store(leaf_directory: &Path, source_directory: &Path) -> io::Result<()> {
    let [old_path, new_path] =
        [leaf_directory, source_directory].map(|parent| parent.join(LEAF_STORE_DIRECTORY));
    match renameat_with(CWD, &new_path, CWD, &old_path, RenameFlags::EXCHANGE) {
        Err(Errno::XDEV) => fs::rename(&new_path, leaf_directory.join(PENDING_STORE_DIRECTORY))?,
        result => result?,
    }
    sync_directory(leaf_directory)?;
    sync_directory(source_directory)?;
    finish_store_replacement(leaf_directory)
}

/// Returns the store of `leaf_directory`, also after an interrupted [`replace_leaf_store`].
pub fn locate_leaf_store(leaf_directory: &Path) -> PathBuf {
    Some(leaf_directory.join(PENDING_STORE_DIRECTORY))
        .filter(|path| path.is_dir())
        .unwrap_or_else(|| leaf_directory.join(LEAF_STORE_DIRECTORY))
}

/// Finishes an interrupted [`replace_leaf_store`], if there is one.
pub(crate) fn finish_store_replacement(leaf_directory: &Path) -> io::Result<()> {
    let pending_path = leaf_directory.join(PENDING_STORE_DIRECTORY);
    if !pending_path.try_exists()? {
        return Ok(());
    }
    // The process that renamed it may have been killed before its sync.
    sync_directory(leaf_directory)?;
    let store_path = leaf_directory.join(LEAF_STORE_DIRECTORY);
    allow_absence(fs::remove_dir_all(&store_path))?;
    fs::rename(pending_path, store_path)?;
    sync_directory(leaf_directory)
}
