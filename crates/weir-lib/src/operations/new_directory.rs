//! Claiming the directory of a new working tree, so that one of several concurrent commands creates it and
//! none leaves it half made.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, sync_directory, write_synced_file};
use weir_worktree::Caller;
use weir_worktree::mount::{create_mounted_tree, find_dead_mount, unmount_tree};

use crate::background::{restart_mount_server, start_mount_server};
use crate::error::PathContext;
use crate::secrets::exclude_from_commits;
use crate::{ApiError, ApiResult, ErrorCode};

/// Exists in the metadata directory while a command is creating the tree, and names its purpose. That
/// command locks the root, so a marker in a root that is not locked is that of a killed command.
const MARKER_FILE: &str = "incomplete";

/// Exclusive ownership of a directory that is becoming a working tree.
pub(crate) struct NewDirectory {
    /// The canonical path.
    pub root: PathBuf,
    origin: Origin,
    _locked_root: File,
}

#[derive(PartialEq)]
enum Origin {
    Created,
    Empty,
    Interrupted,
}

impl NewDirectory {
    /// Claims `directory`, which is absent, is empty, or was left by a killed command with the same `purpose`.
    pub(crate) fn claim(directory: &Path, purpose: &[u8]) -> ApiResult<Self> {
        // The server of a killed command may have ended too.
        if let Ok(root) = directory.canonicalize()
            && find_dead_mount(&root) == Some(&root)
        {
            restart_mount_server(&root)?;
        }
        Self::claim_for_caller(directory, purpose, &Caller::default())
    }

    /// Claims `directory` as [`NewDirectory::claim`] does, with the umask of `caller`.
    pub(crate) fn claim_for_caller(
        directory: &Path,
        purpose: &[u8],
        caller: &Caller,
    ) -> ApiResult<Self> {
        crate::refuse_url(directory, "name a new or empty local directory")?;
        let build_error = |state: &str| {
            let message = format!("{} {state}", directory.display());
            ApiError::new(ErrorCode::AlreadyExists, message)
                .with_hint("name a new or empty directory")
        };
        let metadata = allow_absence(fs::metadata(directory)).with_path(directory)?;
        if metadata.as_ref().is_some_and(|metadata| !metadata.is_dir()) {
            return Err(build_error("is a file"));
        }
        caller.create_directory(directory).with_path(directory)?;
        let root = directory.canonicalize().with_path(directory)?;
        let locked_root = File::open(&root).with_path(&root)?;
        let origin = match locked_root.try_lock() {
            Ok(()) => find_origin(&root, purpose).with_path(&root)?,
            Err(TryLockError::WouldBlock) => None,
            Err(TryLockError::Error(error)) => return Err(error).with_path(&root),
        };
        let origin = match origin {
            None => return Err(build_error("exists and is not empty")),
            Some(Origin::Empty) if metadata.is_none() => Origin::Created,
            Some(origin) => origin,
        };
        let claim = NewDirectory {
            root,
            origin,
            _locked_root: locked_root,
        };
        match claim.write_metadata(purpose) {
            Ok(()) => Ok(claim),
            Err(error) => {
                claim.discard();
                Err(error)
            }
        }
    }

    fn write_metadata(&self, purpose: &[u8]) -> ApiResult<()> {
        let directory = self.root.join(LEAF_DIRECTORY);
        if self.origin != Origin::Interrupted {
            // The directory holds the token, and the socket that runs commands as this user.
            DirBuilder::new()
                .mode(0o700)
                .create(&directory)
                .with_path(&directory)?;
            let marker_path = directory.join(MARKER_FILE);
            write_synced_file(&marker_path, purpose).with_path(&marker_path)?;
        }
        exclude_from_commits(&directory)
    }

    /// Makes the working tree, which has no files yet, a mounted one.
    pub(crate) fn mount_tree(&self) -> ApiResult<()> {
        create_mounted_tree(&self.root)?;
        start_mount_server(&self.root)
    }

    /// Declares the working tree complete.
    pub(crate) fn finish(self) -> ApiResult<()> {
        let directory = self.root.join(LEAF_DIRECTORY);
        let marker_path = directory.join(MARKER_FILE);
        fs::remove_file(&marker_path).with_path(&marker_path)?;
        // An error would fail a command whose tree is complete, and whose repeat is therefore refused.
        if let Err(error) = sync_directory(&directory) {
            tracing::warn!(%error, root = %self.root.display(), "cannot sync the removal of the marker");
        }
        Ok(())
    }

    /// Returns the directory to its state before the claim, as far as possible. One that an earlier command left
    /// is kept, since someone may have worked in it.
    pub(crate) fn discard(self) {
        if self.origin == Origin::Interrupted {
            return;
        }
        let unmounted = unmount_tree(&self.root).map_err(io::Error::other);
        if let Err(error) = unmounted.and_then(|()| clear_directory(&self.root)) {
            tracing::warn!(%error, root = %self.root.display(), "cannot delete an incomplete tree");
        } else if self.origin == Origin::Created {
            let _ = fs::remove_dir(&self.root);
        }
    }
}

/// Returns `None` if the locked directory `root` holds anything but a claim for `purpose`.
fn find_origin(root: &Path, purpose: &[u8]) -> io::Result<Option<Origin>> {
    let metadata_directory = root.join(LEAF_DIRECTORY);
    let marker_path = metadata_directory.join(MARKER_FILE);
    let marker = allow_absence(fs::read(&marker_path))?.unwrap_or_default();
    if marker == purpose {
        return Ok(Some(Origin::Interrupted));
    }
    let entries = list_entries(root)?;
    if entries.is_empty() {
        return Ok(Some(Origin::Empty));
    }
    // A command that ended before it had written its marker has left nothing else.
    let is_partial_claim = entries.iter().all(|path| *path == metadata_directory)
        && metadata_directory.symlink_metadata()?.is_dir()
        && list_entries(&metadata_directory)?
            .iter()
            .all(|path| *path == marker_path)
        && purpose.starts_with(&marker);
    if !is_partial_claim {
        return Ok(None);
    }
    fs::remove_dir_all(&metadata_directory)?;
    Ok(Some(Origin::Empty))
}

/// Empties `root`. The marker goes last, so that what a failure leaves can be claimed again.
fn clear_directory(root: &Path) -> io::Result<()> {
    let metadata_directory = root.join(LEAF_DIRECTORY);
    let marker_path = metadata_directory.join(MARKER_FILE);
    // The tree's state goes first, since it would describe files that are deleted.
    let mut paths = allow_absence(list_entries(&metadata_directory))?.unwrap_or_default();
    paths.extend(list_entries(root)?);
    paths.retain(|path| *path != metadata_directory && *path != marker_path);
    for path in paths {
        if path.symlink_metadata()?.is_dir() {
            fs::remove_dir_all(path)?;
        } else {
            fs::remove_file(path)?;
        }
    }
    allow_absence(fs::remove_dir_all(metadata_directory))?;
    Ok(())
}

fn list_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(directory)?
        .map(|entry| Ok(entry?.path()))
        .collect()
}

/// Returns whether the command that creates the working tree at `root` has not finished.
pub(crate) fn is_incomplete(root: &Path) -> ApiResult<bool> {
    let path = root.join(LEAF_DIRECTORY).join(MARKER_FILE);
    path.try_exists().with_path(&path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_that_ended_before_its_marker_was_whole_is_repeated() {
        for marker in [None, Some(""), Some("pur")] {
            let root = tempfile::tempdir().unwrap();
            fs::create_dir(root.path().join(LEAF_DIRECTORY)).unwrap();
            if let Some(marker) = marker {
                fs::write(root.path().join(LEAF_DIRECTORY).join(MARKER_FILE), marker).unwrap();
            }
            NewDirectory::claim(root.path(), b"purpose")
                .unwrap()
                .discard();
            assert!(list_entries(root.path()).unwrap().is_empty());
        }
    }

    #[test]
    fn only_an_abandoned_claim_with_the_same_purpose_is_resumed() {
        let parent = tempfile::tempdir().unwrap();
        let claim = |purpose: &[u8]| NewDirectory::claim(&parent.path().join("tree"), purpose);
        let first = claim(b"one").unwrap();
        assert!(claim(b"one").is_err());
        drop(first);
        assert!(claim(b"two").is_err());
        claim(b"one").unwrap().finish().unwrap();
        assert!(claim(b"one").is_err());
    }
}
