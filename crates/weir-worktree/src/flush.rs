//! Makes the files of finished transitions durable, off the path of any command, and then forgets the transitions.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::fd::AsFd;
use std::sync::Arc;

use rustix::io::Errno;

use crate::disk::{DirectoryCursor, open_for_reading};
use crate::error::IoContext;
use crate::index::IndexWrite;
use crate::{Error, Result};
use weir_format::path::{iterate_ancestors, split_path};

use crate::open_tree::OpenTree;

/// A job that is awaited syncs the whole file system instead of more than this many paths.
const MAX_AWAITED_FSYNC_COUNT: usize = 64;
/// Beyond this many unsynced paths, they are no longer listed.
const MAX_LISTED_PATH_COUNT: usize = 1 << 20;

/// What must be synced before the journal's transitions can be dropped.
#[derive(Debug)]
pub enum UnsyncedPaths {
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

impl UnsyncedPaths {
    /// Adds paths, each with whether it was created, replaced or deleted.
    pub fn extend<'a>(&mut self, new_paths: impl Iterator<Item = (&'a [u8], bool)>) {
        if let Self::Listed(paths) = self {
            paths.extend(new_paths.map(|(path, is_entry_changed)| (path.into(), is_entry_changed)));
            if paths.len() > MAX_LISTED_PATH_COUNT {
                *self = Self::Unknown;
            }
        }
    }

    /// Records that the transitions include paths that were not added.
    pub fn invalidate(&mut self) {
        if let Self::Listed(_) = self {
            *self = Self::Unknown;
        }
    }
}

/// The I/O of one flush, which runs without the tree's lock. One job exists at a time.
pub struct FlushJob {
    root: Arc<File>,
    paths: UnsyncedPaths,
    transition_count: usize,
    index_write: Option<IndexWrite>,
}

impl OpenTree {
    /// Returns those of `paths` that may belong to a transition in the journal.
    pub fn select_unsynced_paths<'a>(
        &self,
        paths: impl Iterator<Item = &'a [u8]>,
    ) -> BTreeSet<&'a [u8]> {
        if self.journal.transitions.is_empty() {
            return BTreeSet::new();
        }
        let paths: BTreeSet<&[u8]> = paths.collect();
        match &self.unsynced_paths {
            UnsyncedPaths::Listed(files) if !self.is_flushing && !paths.is_empty() => files
                .iter()
                .filter_map(|(path, _)| paths.get(&**path).copied())
                .collect(),
            _ => paths,
        }
    }

    /// Returns `None` if recovery must come first.
    pub fn begin_flush(&mut self) -> Option<FlushJob> {
        if !self.is_recovered || self.is_stale {
            return None;
        }
        let (paths, transition_count) = match self.unsynced_paths {
            UnsyncedPaths::Failed => (UnsyncedPaths::default(), 0),
            _ => (
                std::mem::take(&mut self.unsynced_paths),
                self.journal.transitions.len(),
            ),
        };
        self.is_flushing = true;
        let index_write = self.index_file.prepare_write(&mut self.index);
        Some(FlushJob {
            root: Arc::clone(&self.root),
            paths,
            transition_count,
            index_write,
        })
    }

    /// Drops the transitions that `job` made durable. The write is fsynced: otherwise a torn write hours later
    /// could bring them back, and a recovery would undo the deletions that the agent made since.
    pub fn finish_flush(&mut self, job: FlushJob, result: Result<()>) -> Result<()> {
        self.is_flushing = false;
        let was_reopened = !Arc::ptr_eq(&job.root, &self.root);
        if result.is_err() {
            self.unsynced_paths = UnsyncedPaths::Failed;
        } else if job.transition_count > 0 && !was_reopened && !self.is_stale {
            self.journal.transitions.drain(..job.transition_count);
            self.save_journal_durably()?;
        }
        result
    }
}

/// Who waits for a flush.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FlushPriority {
    Background,
    /// Speed matters more than other processes' I/O.
    Awaited,
    /// The flush fails with [`Error::Interrupted`].
    Canceled,
}

impl FlushJob {
    /// Syncs one path at a time, so that the log's fsync never queues behind more than one file, and other
    /// processes' unsynced data stays unsynced (journal/working-tree-durability.md).
    pub fn run(&self, get_flush_priority: impl Fn() -> FlushPriority) -> Result<()> {
        self.index_write.iter().for_each(IndexWrite::run);
        #[cfg(test)]
        if crate::tests::faults::is_simulating() {
            return Ok(());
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
        let mut cursor = DirectoryCursor::new(self.root.as_fd());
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
        rustix::fs::syncfs(&*self.root).in_operation("sync the file system of", b"")
    }
}

/// Returns false if `path` cannot be opened for an fsync.
fn sync_path(cursor: &mut DirectoryCursor<'_>, path: &[u8]) -> Result<bool> {
    let (prefix, name) = split_path(path);
    let Some(directory) = cursor.find(prefix)? else {
        return Ok(true);
    };
    let name = if name.is_empty() { b"." } else { name };
    match open_for_reading(directory, name).map(rustix::fs::fsync) {
        // A removal is synced with its directory, and a special file has nothing to sync.
        Err(Errno::NOENT) | Ok(Err(Errno::INVAL)) => Ok(true),
        // A symlink or an unreadable file.
        Err(_) => Ok(false),
        Ok(result) => result.map(|()| true).in_operation("fsync", path),
    }
}
