//! Makes the files of finished transitions durable, off the path of any command, and then forgets the transitions.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::fd::AsFd;
use std::sync::Arc;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::Result;
use crate::disk::DirectoryCursor;
use crate::error::IoContext;
use crate::index::IndexWrite;
use crate::journal::Journal;
use crate::open_tree::OpenTree;
use crate::path::{iterate_ancestors, split_path};

/// Up to this many files and directories are fsynced one by one, which leaves other processes' writes alone. For
/// more, one `syncfs` is cheaper.
const MAX_FSYNC_COUNT: usize = 64;

/// What must be synced before the journal's transitions can be dropped.
#[derive(Debug, Default)]
pub enum UnsyncedPaths {
    #[default]
    None,
    /// Files and all the directories above them.
    Few(BTreeSet<Vec<u8>>),
    Many,
    /// A sync failed. The kernel reports that once, so another sync would prove nothing.
    Failed,
}

impl UnsyncedPaths {
    pub fn new(journal: &Journal) -> Self {
        if journal.transitions.is_empty() { Self::None } else { Self::Many }
    }

    pub fn extend<'a>(&mut self, new_paths: impl IntoIterator<Item = &'a [u8]>) {
        if let Self::None = self {
            *self = Self::Few([Vec::new()].into());
        }
        for path in new_paths {
            let Self::Few(paths) = self else { return };
            paths.extend(iterate_ancestors(path).chain([path]).map(<[u8]>::to_vec));
            if paths.len() > MAX_FSYNC_COUNT {
                *self = Self::Many;
            }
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
    /// Returns `None` if recovery must come first.
    pub fn begin_flush(&mut self) -> Option<FlushJob> {
        if !self.is_recovered || self.is_stale {
            return None;
        }
        let (paths, transition_count) = match self.unsynced_paths {
            UnsyncedPaths::Failed => (UnsyncedPaths::None, 0),
            _ => (std::mem::take(&mut self.unsynced_paths), self.journal.transitions.len()),
        };
        let index_write = self.index_file.prepare_write(&mut self.index);
        Some(FlushJob { root: Arc::clone(&self.root), paths, transition_count, index_write })
    }

    /// Drops the transitions that `job` made durable. The write is fsynced: otherwise a torn write hours later
    /// could bring them back, and a recovery would undo the deletions that the agent made since.
    pub fn finish_flush(&mut self, job: FlushJob, result: Result<()>) -> Result<()> {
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

impl FlushJob {
    pub fn run(&self) -> Result<()> {
        self.index_write.iter().for_each(IndexWrite::run);
        #[cfg(test)]
        if crate::tests::faults::is_simulating() {
            return Ok(());
        }
        match &self.paths {
            UnsyncedPaths::None | UnsyncedPaths::Failed => Ok(()),
            UnsyncedPaths::Many => self.sync_file_system(),
            UnsyncedPaths::Few(paths) => {
                let mut cursor = DirectoryCursor::new(self.root.as_fd());
                paths.iter().try_for_each(|path| self.sync_path(&mut cursor, path))
            }
        }
    }

    fn sync_path(&self, cursor: &mut DirectoryCursor<'_>, path: &[u8]) -> Result<()> {
        let (prefix, name) = split_path(path);
        let Some(directory) = cursor.find(prefix)? else { return Ok(()) };
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let name = if name.is_empty() { b"." } else { name };
        match rustix::fs::openat(directory, name, flags, Mode::empty()).map(rustix::fs::fsync) {
            // A removal is synced with its directory, and a special file has nothing to sync.
            Err(Errno::NOENT) | Ok(Err(Errno::INVAL)) => Ok(()),
            // A symlink or an unreadable file cannot be opened for an fsync.
            Err(_) => self.sync_file_system(),
            Ok(result) => result.in_operation("fsync", path),
        }
    }

    fn sync_file_system(&self) -> Result<()> {
        rustix::fs::syncfs(&*self.root).in_operation("sync the file system of", b"")
    }
}
