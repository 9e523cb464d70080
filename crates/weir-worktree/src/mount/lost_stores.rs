//! Reports of the files whose stores through a mapping may have been lost with a server. The next server writes one,
//! and the next command marks its files (journal/design/lost-pages.md).
//!
//! A report is a file and not a message, so a server and a daemon of different releases need not agree on it.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use weir_os::files::{allow_absence, replace_file, sync_directory};

use super::MOUNT_DIRECTORY;
use crate::commands::{list_changed_files, read_marks};
use crate::disk::Timestamp;
use crate::error::IoContext;
use crate::open_tree::OpenTree;
use crate::state_directory::UpdateTag;
use crate::{Result, TreeContext};

/// Each report has a name of its own, so that a command deletes only what it has read.
const REPORT_PREFIX: &str = "lost-stores-";
/// Lists the reported files that no commit would take, each with its ctime then.
const IGNORED_FILES_NAME: &str = "damaged-ignored-files";
const TEMPORARY_NAME: &str = "lost-stores.new";

#[derive(Serialize, Deserialize)]
pub(super) struct MappedFile {
    /// Its inode number in the mount.
    pub inode: u64,
    /// One of its paths when the server ended.
    pub path: Option<Vec<u8>>,
}

/// Durably writes a report of `files` to the mount's `directory`.
pub(super) fn write_report(directory: &Path, files: &[MappedFile]) -> io::Result<()> {
    let bytes = postcard::to_vec(files).map_err(io::Error::other)?;
    let path = directory.join(format!("{REPORT_PREFIX}{}", UpdateTag::generate().0));
    replace_file(&path, &directory.join(TEMPORARY_NAME), 0o600, |file| {
        file.write_all(&bytes)
    })?;
    sync_directory(directory)
}

/// Returns the paths of the reports in `directory`, and the files that they list.
fn read_reports(directory: &Path) -> io::Result<(Vec<PathBuf>, Vec<MappedFile>)> {
    let (mut report_paths, mut files) = (Vec::new(), Vec::new());
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with(REPORT_PREFIX)
        {
            let bytes = fs::read(entry.path())?;
            let report: Vec<MappedFile> = postcard::from_bytes(&bytes).map_err(|error| {
                io::Error::other(format!(
                    "{} is damaged ({error}); delete it",
                    entry.path().display()
                ))
            })?;
            files.extend(report);
            report_paths.push(entry.path());
        }
    }
    Ok((report_paths, files))
}

/// Marks the reported files as possibly damaged, also those that look unchanged, and deletes the reports.
pub(super) fn mark_reported_files(tree: &mut OpenTree, context: TreeContext<'_>) -> Result<()> {
    let directory = tree.disk.root_path.join(MOUNT_DIRECTORY);
    let (report_paths, files) =
        read_reports(&directory).at_path("read the reports in", &directory)?;
    if report_paths.is_empty() {
        return Ok(());
    }
    // A file that was renamed or linked is a change, which has the same inode.
    let inodes: HashSet<u64> = files.iter().map(|file| file.inode).collect();
    let mut candidates = list_changed_files(tree, context)?;
    candidates.retain(|file| file.stat.is_some_and(|stat| inodes.contains(&stat.inode)));
    let paths = files.into_iter().filter_map(|file| file.path);
    let (mut paths, mut ignored_paths): (Vec<_>, Vec<_>) =
        paths.partition(|path| tree.cache.index().get(path).is_some());
    ignored_paths.retain(|path| candidates.iter().all(|file| file.path != *path));
    record_ignored_files(tree, ignored_paths)?;
    paths.extend(candidates.into_iter().map(|file| file.path));
    let marks = read_marks(tree, paths)?;
    tree.journal.record_ambiguous_files(marks)?;
    for path in report_paths {
        allow_absence(fs::remove_file(&path)).at_path("delete", &path)?;
    }
    Ok(())
}

/// Durably adds `paths` to [`list_damaged_ignored_files`]. An empty file has no page to lose.
fn record_ignored_files(tree: &OpenTree, paths: Vec<Vec<u8>>) -> Result<()> {
    let mut files = list_damaged_ignored_files(tree)?;
    let mut cursor = tree.disk.create_cursor();
    for path in paths {
        if let Some(stat) = cursor.stat(&path)?.filter(|stat| stat.size > 0) {
            files.insert(path, stat.changed);
        }
    }
    if files.is_empty() {
        return Ok(());
    }
    let bytes = postcard::to_vec(&files).expect("paths and times serialize");
    let path = (tree.disk.root_path.join(MOUNT_DIRECTORY)).join(IGNORED_FILES_NAME);
    replace_file(&path, &path.with_extension("new"), 0o600, |file| {
        file.write_all(&bytes)
    })
    .and_then(|()| sync_directory(&path.with_file_name("")))
    .at_path("write", &path)
}

/// Returns the ignored files that may have lost a store and have not changed since, with their ctimes.
pub(super) fn list_damaged_ignored_files(tree: &OpenTree) -> Result<BTreeMap<Vec<u8>, Timestamp>> {
    let path = (tree.disk.root_path.join(MOUNT_DIRECTORY)).join(IGNORED_FILES_NAME);
    let Some(bytes) = allow_absence(fs::read(&path)).at_path("read", &path)? else {
        return Ok(BTreeMap::new());
    };
    let result = postcard::from_bytes(&bytes).map_err(io::Error::other);
    let mut files: BTreeMap<Vec<u8>, Timestamp> = result.at_path("parse", &path)?;
    let mut cursor = tree.disk.create_cursor();
    // A file that cannot be examined stays listed.
    files.retain(|path, time| {
        (cursor.stat(path)).map_or(true, |stat| stat.is_some_and(|stat| stat.changed == *time))
    });
    if files.is_empty() {
        // A tree on a read-only disk keeps the file.
        let _ = fs::remove_file(path);
    }
    Ok(files)
}
