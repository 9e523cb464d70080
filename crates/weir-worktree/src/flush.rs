//! Makes the files of finished transitions durable, off the path of any command, and then forgets the transitions.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;
use std::sync::Arc;

use rustix::io::Errno;
use weir_format::FileState;
use weir_format::path::{iterate_ancestors, split_path};

use crate::disk::{DirectoryCursor, Disk, Timestamp, hash_path, open_for_reading};
use crate::error::IoContext;
use crate::index::IndexWrite;
use crate::journal::Readiness;
use crate::open_tree::OpenTree;
use crate::{Error, Result};

/// A job that is awaited syncs the whole file system instead of more than this many paths.
const MAX_AWAITED_FSYNC_COUNT: usize = 64;

/// A path of a transition in the journal.
pub(crate) struct UnsyncedFile {
    pub path: Box<[u8]>,
    /// Whether the file was created, replaced or deleted.
    pub is_entry_changed: bool,
    /// What the path holds unless its ctime has reached the timestamp.
    pub expected: Option<(FileState, Timestamp)>,
}

/// The files of the journal's transitions.
#[derive(Default)]
pub(crate) struct UnsyncedFiles {
    /// Oldest first. A flush shares them.
    batches: Vec<Arc<[UnsyncedFile]>>,
    /// When the agent last had no uncommitted change to a tracked file, as far as is known.
    pub clean_time: Option<Timestamp>,
}

impl UnsyncedFiles {
    pub(crate) fn extend(&mut self, files: impl Iterator<Item = UnsyncedFile>) {
        self.batches.push(files.collect());
    }

    /// Returns those of `paths` that belong to a transition in the journal.
    pub(crate) fn select_paths<'a>(
        &self,
        paths: impl Iterator<Item = &'a [u8]>,
    ) -> BTreeSet<&'a [u8]> {
        if self.batches.is_empty() {
            return BTreeSet::new();
        }
        let paths: BTreeSet<&[u8]> = paths.collect();
        if paths.is_empty() {
            return paths;
        }
        let files = self.batches.iter().flat_map(|batch| batch.iter());
        files
            .filter_map(|file| paths.get(&*file.path).copied())
            .collect()
    }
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

/// What a sync of files has shown. After an error of any other call, it can simply be repeated.
pub(crate) enum SyncOutcome {
    Durable,
    /// Writeback failed. The kernel reports that once and marks the pages clean, so a repeat would prove nothing.
    Failed(Error),
    /// A file has changed although its ctime has not. The kernel forgets a writeback error when it evicts the inode.
    ContentDiffers,
}

/// The I/O of one flush, which runs without the tree's lock. One job exists at a time.
pub(crate) struct FlushJob {
    disk: Arc<Disk>,
    batches: Vec<Arc<[UnsyncedFile]>>,
    transition_count: usize,
    index_write: Option<IndexWrite>,
}

impl FlushJob {
    /// Returns `None` if recovery must come first.
    pub(crate) fn begin(tree: &mut OpenTree) -> Option<Self> {
        if tree.journal.readiness() != Readiness::Ready {
            return None;
        }
        Some(Self {
            disk: Arc::clone(&tree.disk),
            batches: tree.unsynced_files.batches.clone(),
            transition_count: tree.journal.transitions().len(),
            index_write: tree.cache.prepare_write(),
        })
    }

    pub(crate) fn run(&self, get_priority: impl Fn() -> FlushPriority) -> Result<SyncOutcome> {
        if let Some(index_write) = &self.index_write {
            index_write.run();
        }
        let files = self.batches.iter().flat_map(|batch| batch.iter());
        sync_files(&self.disk, files, get_priority)
    }

    /// Drops the transitions that the job made durable, or has the next command repair their files.
    pub(crate) fn finish(self, tree: &mut OpenTree, outcome: SyncOutcome) -> Result<()> {
        match outcome {
            SyncOutcome::Failed(error) => {
                tree.journal.record_failed_sync()?;
                return Err(error);
            }
            SyncOutcome::ContentDiffers => tree.journal.request_verification(),
            SyncOutcome::Durable => {
                let is_same_journal = Arc::ptr_eq(&self.disk, &tree.disk)
                    && tree.journal.readiness() != Readiness::Stale;
                if is_same_journal && self.transition_count > 0 {
                    tree.unsynced_files.batches.drain(..self.batches.len());
                    tree.journal
                        .drop_synced_transitions(self.transition_count)?;
                }
            }
        }
        Ok(())
    }
}

/// Syncs one path at a time, so that the log's fsync never queues behind more than one file, and other
/// processes' unsynced data stays unsynced (journal/working-tree-durability.md).
pub(crate) fn sync_files<'a>(
    disk: &Disk,
    files: impl Iterator<Item = &'a UnsyncedFile>,
    get_priority: impl Fn() -> FlushPriority,
) -> Result<SyncOutcome> {
    let mut paths = BTreeMap::new();
    for file in files {
        paths.insert(&*file.path, file.expected);
        if file.is_entry_changed {
            for directory in iterate_ancestors(&file.path).chain([&b""[..]]) {
                paths.entry(directory).or_default();
            }
        }
    }
    let mut cursor = disk.create_cursor();
    // A directory comes after its files: a later command may have replaced one of them before it was synced.
    for (remaining_count, (path, expected)) in paths.into_iter().enumerate().rev() {
        match get_priority() {
            FlushPriority::Canceled => return Err(Error::Interrupted),
            FlushPriority::Awaited if remaining_count > MAX_AWAITED_FSYNC_COUNT => {
                return Ok(sync_file_system(disk));
            }
            FlushPriority::Awaited | FlushPriority::Background => {}
        }
        let (prefix, name) = split_path(path);
        let Some(directory) = cursor.find(prefix)? else {
            continue;
        };
        let file = match open_for_reading(directory, if name.is_empty() { b"." } else { name }) {
            // A removal or a symlink is synced with its directory.
            Err(Errno::NOENT | Errno::LOOP | Errno::NXIO) => continue,
            Err(Errno::ACCESS) => return Ok(sync_file_system(disk)),
            result => result.in_operation("open", path)?,
        };
        match disk.system.sync_file(file.as_fd()) {
            // A special file has nothing to sync.
            Ok(()) | Err(Errno::INVAL) => {}
            Err(error) => return Ok(SyncOutcome::Failed(Error::from_io("fsync", path, error))),
        }
        if let Some((file, end_time)) = expected
            && has_changed_silently(&mut cursor, path, file, end_time)?
        {
            return Ok(SyncOutcome::ContentDiffers);
        }
    }
    Ok(SyncOutcome::Durable)
}

/// The root was opened before this process wrote any file, so the call reports each writeback error of those.
fn sync_file_system(disk: &Disk) -> SyncOutcome {
    match disk.system.sync_file_system(disk.root()) {
        Ok(()) => SyncOutcome::Durable,
        Err(error) => SyncOutcome::Failed(Error::from_io("sync the file system of", b"", error)),
    }
}

fn has_changed_silently(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    expected: FileState,
    end_time: Timestamp,
) -> Result<bool> {
    if hash_path(cursor, path, Timestamp::MIN)?.is_none_or(|(file, _)| file == expected) {
        return Ok(false);
    }
    // The metadata is read last, since a `write` sets the timestamps first.
    Ok(cursor
        .stat(path)?
        .is_some_and(|stat| !stat.is_changed_since(end_time)))
}
