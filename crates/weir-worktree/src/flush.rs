//! Makes the files of finished transitions durable, off the path of any command, and then forgets the transitions.

use std::collections::BTreeSet;
use std::os::fd::AsFd;
use std::sync::Arc;

use rustix::io::Errno;
use weir_format::path::{iterate_ancestors, split_path};

use crate::disk::{DirectoryCursor, Disk, Timestamp, open_for_reading};
use crate::error::IoContext;
use crate::index::IndexWrite;
use crate::journal::Readiness;
use crate::open_tree::OpenTree;
use crate::{Error, Result};

/// A job that is awaited syncs the whole file system instead of more than this many paths.
const MAX_AWAITED_FSYNC_COUNT: usize = 64;
/// Beyond this many unsynced paths, they are no longer listed.
const MAX_LISTED_PATH_COUNT: usize = 1 << 20;

/// What must be synced before the journal's transitions can be dropped.
#[derive(Debug)]
enum UnsyncedPaths {
    /// Each path, and whether its directory entry changed.
    Listed(Vec<(Box<[u8]>, bool)>),
    /// Any path may be unsynced.
    Unknown,
    /// A sync failed. The kernel reports that once, so another sync would prove nothing.
    Failed,
}

impl Default for UnsyncedPaths {
    fn default() -> Self {
        Self::Listed(Vec::new())
    }
}

/// The files of the journal's transitions.
#[derive(Default)]
pub(crate) struct UnsyncedFiles {
    paths: UnsyncedPaths,
    /// Whether a flush has taken some of `paths` and has not finished.
    is_flushing: bool,
    /// When the agent last had no uncommitted change to a tracked file, as far as is known.
    pub clean_time: Option<Timestamp>,
}

impl UnsyncedFiles {
    /// Adds paths, each with whether it was created, replaced or deleted.
    pub(crate) fn extend<'a>(&mut self, new_paths: impl Iterator<Item = (&'a [u8], bool)>) {
        if let UnsyncedPaths::Listed(paths) = &mut self.paths {
            paths.extend(new_paths.map(|(path, is_entry_changed)| (path.into(), is_entry_changed)));
            if paths.len() > MAX_LISTED_PATH_COUNT {
                self.paths = UnsyncedPaths::Unknown;
            }
        }
    }

    /// Records that the transitions include paths that were not added.
    pub(crate) fn invalidate(&mut self) {
        if let UnsyncedPaths::Listed(_) = self.paths {
            self.paths = UnsyncedPaths::Unknown;
        }
    }

    /// Returns those of `paths` that may belong to a transition in the journal.
    pub(crate) fn select_paths<'a>(
        &self,
        paths: impl Iterator<Item = &'a [u8]>,
    ) -> BTreeSet<&'a [u8]> {
        let paths: BTreeSet<&[u8]> = paths.collect();
        match &self.paths {
            UnsyncedPaths::Listed(files) if !self.is_flushing && !paths.is_empty() => files
                .iter()
                .filter_map(|(path, _)| paths.get(&**path).copied())
                .collect(),
            _ => paths,
        }
    }
}

/// The I/O of one flush, which runs without the tree's lock. One job exists at a time.
pub(crate) struct FlushJob {
    disk: Arc<Disk>,
    paths: UnsyncedPaths,
    transition_count: usize,
    index_write: Option<IndexWrite>,
}

/// Who waits for a flush.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FlushPriority {
    Background,
    /// Speed matters more than other processes' I/O.
    Awaited,
    /// The flush fails with [`Error::Interrupted`].
    Canceled,
}

impl FlushJob {
    /// Returns `None` if recovery must come first.
    pub(crate) fn begin(tree: &mut OpenTree) -> Option<Self> {
        if tree.journal.readiness() != Readiness::Ready {
            return None;
        }
        let (paths, transition_count) = match &mut tree.unsynced_files.paths {
            UnsyncedPaths::Failed => (UnsyncedPaths::default(), 0),
            paths => (std::mem::take(paths), tree.journal.transitions().len()),
        };
        tree.unsynced_files.is_flushing = transition_count > 0;
        Some(Self {
            disk: Arc::clone(&tree.disk),
            paths,
            transition_count,
            index_write: tree.cache.prepare_write(),
        })
    }

    /// Drops the transitions that the job made durable, given the `result` of [`Self::run`].
    pub(crate) fn finish(self, tree: &mut OpenTree, result: Result<()>) -> Result<()> {
        tree.unsynced_files.is_flushing = false;
        let is_same_journal =
            Arc::ptr_eq(&self.disk, &tree.disk) && tree.journal.readiness() != Readiness::Stale;
        if result.is_err() {
            tree.unsynced_files.paths = UnsyncedPaths::Failed;
        } else if self.transition_count > 0 && is_same_journal {
            tree.journal
                .drop_synced_transitions(self.transition_count)?;
        }
        result
    }

    /// Syncs one path at a time, so that the log's fsync never queues behind more than one file, and other
    /// processes' unsynced data stays unsynced (journal/working-tree-durability.md).
    pub(crate) fn run(&self, get_flush_priority: impl Fn() -> FlushPriority) -> Result<()> {
        if let Some(index_write) = &self.index_write {
            index_write.run();
        }
        let UnsyncedPaths::Listed(files) = &self.paths else {
            return self.sync_file_system();
        };
        let mut paths = BTreeSet::new();
        for (path, is_entry_changed) in files {
            paths.insert(&**path);
            if *is_entry_changed {
                paths.extend(iterate_ancestors(path).chain([&b""[..]]));
            }
        }
        let mut cursor = self.disk.create_cursor();
        // A directory comes after its files: a later command may have replaced one of them before it was synced.
        for (remaining_count, path) in paths.into_iter().enumerate().rev() {
            let priority = get_flush_priority();
            if priority == FlushPriority::Canceled {
                return Err(Error::Interrupted);
            }
            let is_slow =
                remaining_count > MAX_AWAITED_FSYNC_COUNT && priority == FlushPriority::Awaited;
            if is_slow || !sync_path(&mut cursor, path)? {
                return self.sync_file_system();
            }
        }
        Ok(())
    }

    fn sync_file_system(&self) -> Result<()> {
        self.disk
            .system
            .sync_file_system(self.disk.root())
            .in_operation("sync the file system of", b"")
    }
}

/// Returns false if `path` cannot be opened for an fsync.
fn sync_path(cursor: &mut DirectoryCursor<'_>, path: &[u8]) -> Result<bool> {
    let system = cursor.disk.system;
    let (prefix, name) = split_path(path);
    let Some(directory) = cursor.find(prefix)? else {
        return Ok(true);
    };
    let name = if name.is_empty() { b"." } else { name };
    match open_for_reading(directory, name).map(|file| system.sync_file(file.as_fd())) {
        // A removal is synced with its directory, and a special file has nothing to sync.
        Err(Errno::NOENT) | Ok(Err(Errno::INVAL)) => Ok(true),
        // A symlink or an unreadable file.
        Err(_) => Ok(false),
        Ok(result) => result.map(|()| true).in_operation("fsync", path),
    }
}
