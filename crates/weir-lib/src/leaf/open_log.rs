//! Tells the store that a process has opened from what `git clean` leaves of it, and from a store that has replaced it.
//!
//! An empty outbox shows that the hubs hold the linked commits only if the open store has the whole linked log, or is a
//! copy or a reclone of it.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use weir_node::{LEAF_CONFIG_FILE, LEAF_STORE_DIRECTORY, locate_leaf_store};
use weir_os::files::allow_absence;

use super::link_location::LinkLocation;
use super::store_links::LINK_DIRECTORY;
use crate::location::FileIdentity;
use crate::{ApiError, ApiResult, ErrorCode, PathContext};

/// A store never deletes this segment.
const FIRST_SEGMENT: u32 = 1;
/// A log file that starts with this many zeros is a spare segment, which the store may delete.
const SPARE_PREFIX_BYTES: u64 = 4096;

/// The first log file of a leaf's store, as this process has opened it.
pub(super) struct OpenLog {
    directory: File,
    file: Mutex<File>,
}

impl OpenLog {
    /// Returns `None` if the leaf in `leaf_directory` has no log.
    pub(super) fn open(leaf_directory: &Path) -> ApiResult<Option<Self>> {
        let store_directory = locate_leaf_store(leaf_directory);
        let path = get_log_path(&store_directory, FIRST_SEGMENT);
        let directory = allow_absence(File::open(&store_directory)).with_path(&store_directory)?;
        let file = allow_absence(File::open(&path)).with_path(&path)?;
        Ok(directory.zip(file).map(|(directory, file)| Self {
            directory,
            file: Mutex::new(file),
        }))
    }

    /// Whether `store_directory` has this file.
    pub(super) fn is_in(&self, store_directory: &Path) -> io::Result<bool> {
        let mut file = self.file.lock();
        let path = get_log_path(store_directory, FIRST_SEGMENT);
        let Some(identity) = read_identity(&path)? else {
            return Ok(false);
        };
        // The store continues in a copy that another program has renamed over the file. A restored leaf has another directory.
        if identity != FileIdentity::from(file.metadata()?)
            && let Some(copy) = allow_absence(File::open(&path))?
            && read_identity(store_directory)? == Some(self.directory.metadata()?.into())
        {
            *file = copy;
        }
        Ok(identity == FileIdentity::from(file.metadata()?))
    }
}

/// Fails if the store in `leaf_directory` lacks a part of the linked log. Opened, it would show no unacknowledged commit.
pub(super) fn require_linked_log(leaf_directory: &Path) -> ApiResult<()> {
    let Some(location) = LinkLocation::list_for_leaf(leaf_directory)
        .into_iter()
        .next()
    else {
        return Ok(());
    };
    let directory = location.path.join(LINK_DIRECTORY);
    if !directory.join(LEAF_CONFIG_FILE).exists() {
        return Ok(());
    }
    let store_directory = locate_leaf_store(leaf_directory);
    if !has_deleted_log(&store_directory, &directory.join(LEAF_STORE_DIRECTORY))
        .with_path(&directory)?
    {
        return Ok(());
    }
    let message = format!(
        "{} has log files that were deleted from {}, and may hold commits that no hub has",
        directory.display(),
        store_directory.display()
    );
    let hint = format!(
        "to restore that leaf, make {} a directory without `.weir`, and run `weir push` there; to discard those commits, delete {}",
        leaf_directory.parent().unwrap_or(leaf_directory).display(),
        directory.display()
    );
    Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(hint))
}

fn has_deleted_log(store_directory: &Path, link_directory: &Path) -> io::Result<bool> {
    let Some(linked_identity) = read_identity(&get_log_path(link_directory, FIRST_SEGMENT))? else {
        return Ok(false);
    };
    match read_identity(&get_log_path(store_directory, FIRST_SEGMENT))? {
        None => return Ok(true),
        // The store is a copy, a restoration or a reclone.
        Some(identity) if identity != linked_identity => return Ok(false),
        Some(_) => {}
    }
    for link in fs::read_dir(link_directory)? {
        let link = link?;
        if link.path().extension() == Some("log".as_ref())
            && !store_directory.join(link.file_name()).try_exists()?
        {
            let mut prefix = Vec::new();
            (File::open(link.path())?.take(SPARE_PREFIX_BYTES)).read_to_end(&mut prefix)?;
            if prefix.iter().any(|&byte| byte != 0) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

pub(super) fn get_log_path(store_directory: &Path, segment: u32) -> PathBuf {
    store_directory.join(format!("{segment:010}.log"))
}

/// Returns the segment whose log or summary is the file `name`.
pub(super) fn parse_segment(name: &OsStr) -> Option<u32> {
    name.to_str()?.split_once('.')?.0.parse().ok()
}

fn read_identity(path: &Path) -> io::Result<Option<FileIdentity>> {
    Ok(allow_absence(path.metadata())?.map(FileIdentity::from))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_in_the_open_directory_is_the_same_log() {
        let leaf = tempfile::tempdir().unwrap();
        let (store, copy) = (locate_leaf_store(leaf.path()), leaf.path().join("copy"));
        let create_log = |directory: &Path| {
            fs::create_dir_all(directory).unwrap();
            fs::write(&copy, "log").unwrap();
            fs::rename(&copy, get_log_path(directory, FIRST_SEGMENT)).unwrap();
        };
        create_log(&store);
        let log = OpenLog::open(leaf.path()).unwrap().unwrap();
        create_log(&store);
        assert!(log.is_in(&store).unwrap());

        fs::remove_dir_all(&store).unwrap();
        assert!(!log.is_in(&store).unwrap());
        create_log(&store);
        assert!(!log.is_in(&store).unwrap());
    }
}
