//! Claiming the directory of a new working tree, so that one of several concurrent commands creates it and
//! none leaves it half made.

use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use weir_node::LEAF_DIRECTORY;

use crate::error::PathContext;
use crate::secrets::exclude_from_commits;
use crate::{ApiError, ApiResult, ErrorCode};

/// Exists in the metadata directory, and is locked, while a command is creating the tree. If it exists and is
/// not locked, that command was killed.
const MARKER_FILE: &str = "incomplete";

/// Exclusive ownership of a directory that is becoming a working tree.
pub struct NewDirectory {
    /// The canonical path.
    pub root: PathBuf,
    origin: Origin,
    _marker: File,
}

#[derive(PartialEq)]
enum Origin {
    Created,
    Empty,
    Interrupted,
}

impl NewDirectory {
    /// Claims `directory`, which is absent, is empty, or was left by a killed command with the same `purpose`.
    pub fn claim(directory: &Path, purpose: &[u8]) -> ApiResult<Self> {
        let build_error = || {
            ApiError::new(
                ErrorCode::AlreadyExists,
                format!("{} exists and is not empty", directory.display()),
            )
            .with_hint("name a new or empty directory")
        };
        if directory.is_file() {
            let message = format!("{} is a file", directory.display());
            return Err(ApiError {
                message,
                ..build_error()
            });
        }
        let was_absent = !directory.exists();
        fs::create_dir_all(directory).with_path(directory)?;
        let root = directory.canonicalize().with_path(directory)?;
        let metadata_directory = root.join(LEAF_DIRECTORY);
        let marker_path = metadata_directory.join(MARKER_FILE);
        let origin = if fs::read(&marker_path).is_ok_and(|content| content == purpose) {
            Origin::Interrupted
        } else if fs::read_dir(&root).with_path(&root)?.next().is_some() {
            return Err(build_error());
        } else {
            // The directory holds the token, and the socket that runs commands as this user.
            match DirBuilder::new().mode(0o700).create(&metadata_directory) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => return Err(build_error()),
                result => result.with_path(&metadata_directory)?,
            }
            if was_absent {
                Origin::Created
            } else {
                Origin::Empty
            }
        };
        let marker = File::options()
            .append(true)
            .create(origin != Origin::Interrupted)
            .open(&marker_path);
        let marker = marker.map_err(|_| build_error())?;
        // The owner deletes the marker before it unlocks it, and writes the purpose only after it has locked it.
        if marker.try_lock().is_err() || !marker_path.exists() {
            return Err(build_error());
        }
        fs::write(&marker_path, purpose).with_path(&marker_path)?;
        exclude_from_commits(&metadata_directory)?;
        Ok(NewDirectory {
            root,
            origin,
            _marker: marker,
        })
    }

    /// Declares the working tree complete.
    pub fn finish(self) -> ApiResult<()> {
        let marker_path = self.root.join(LEAF_DIRECTORY).join(MARKER_FILE);
        fs::remove_file(&marker_path).with_path(&marker_path)
    }

    /// Returns the directory to its state before the claim, as far as possible. One that an earlier command left
    /// is kept, since someone may have worked in it.
    pub fn discard(self) {
        let Ok(entries) = fs::read_dir(&self.root) else {
            return;
        };
        if self.origin == Origin::Interrupted {
            return;
        }
        for path in entries.flatten().map(|entry| entry.path()) {
            let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
        }
        if self.origin == Origin::Created {
            let _ = fs::remove_dir(&self.root);
        }
    }
}

/// Returns whether the command that creates the working tree at `root` has not finished.
pub fn is_incomplete(root: &Path) -> bool {
    root.join(LEAF_DIRECTORY).join(MARKER_FILE).exists()
}

#[cfg(test)]
mod tests {
    use super::*;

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
