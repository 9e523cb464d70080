//! Makes the files of finished transitions durable, off the path of any command, and then forgets the transitions.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use weir_format::FileState;
use weir_format::path::{is_within, iterate_ancestors, split_path};

use crate::disk::{DirectoryCursor, Disk, FileSystem, Timestamp, hash_path, open_for_reading};
use crate::error::IoContext;
use crate::index::IndexWrite;
use crate::journal::Readiness;
use crate::open_tree::OpenTree;
use crate::{Error, Result};

/// Up to this many paths are always synced one by one.
const MAX_SMALL_FLUSH_PATH_COUNT: usize = 64;
/// A background flush has this many files in the device's queue, where they delay the log's fsync.
const WRITEBACK_GROUP_SIZE: usize = 16;
/// A background flush syncs the whole file system only if that writes at most this much of other processes' data.
const MAX_OTHER_DIRTY_BYTES: u64 = 48 << 20;
/// How long it waits for that. Another tree's checkout is written back within this time, and a build's output is not.
const DIRTY_DATA_TIMEOUT: Duration = Duration::from_secs(3);
const DIRTY_DATA_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a flush waits for `syncfs` if it has another way. Other processes' writes can make that call take minutes,
/// and the leaf's lock is held meanwhile.
const FILE_SYSTEM_SYNC_TIMEOUT: Duration = Duration::from_secs(5);
/// An awaited flush accepts this much more of that data for each fsync that syncing the whole file system saves.
const DIRTY_BYTES_PER_FSYNC: u64 = 32 << 10;
/// Otherwise it has up to this many fsyncs in progress.
const CONCURRENT_FSYNC_COUNT: u64 = 64;
/// Each holds a descriptor, and all of them together get a sixteenth of the limit.
const DESCRIPTOR_LIMIT_PER_FSYNC: u64 = 16;
/// No file has this inode number, so it stands for one that an earlier process did not record.
pub(crate) const UNKNOWN_INODE: u64 = 0;

/// A path of a transition in the journal.
pub(crate) struct UnsyncedFile {
    pub path: Box<[u8]>,
    /// Whether the file was created, replaced or deleted.
    pub is_entry_changed: bool,
    /// What the path holds unless its ctime has reached the timestamp.
    pub expected: Option<(FileState, Timestamp)>,
    pub inodes: InodeChange,
}

/// The inode numbers of the regular files at a path before and after a transition.
#[derive(Clone, Copy, Default)]
pub(crate) struct InodeChange {
    /// The transition has itself overwritten or deleted this one, so that it needs no sync for an earlier transition.
    pub old: Option<u64>,
    /// It must be synced, wherever it has been renamed to.
    pub new: Option<u64>,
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

    pub(crate) fn count_files(&self) -> usize {
        self.batches.iter().map(|batch| batch.len()).sum()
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
    /// As `Awaited`, for a daemon that stops. Instead of a slow `syncfs` for displaced inodes, the flush fails with
    /// [`Error::Interrupted`], and the next process takes over the transitions.
    Stopping,
    /// As `Stopping`, for a command without a daemon, which first tries that `syncfs`.
    Exiting,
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

/// Makes `files` durable without filling the device's queue, unless the flush is awaited
/// (journal/design/working-tree-durability.md).
pub(crate) fn sync_files<'a>(
    disk: &Disk,
    files: impl Iterator<Item = &'a UnsyncedFile>,
    get_priority: impl Fn() -> FlushPriority,
) -> Result<SyncOutcome> {
    let mut paths = BTreeMap::new();
    let mut inodes = HashMap::new();
    let mut has_displaced_inode = false;
    for file in files {
        paths.insert(&*file.path, file.expected);
        let InodeChange { old, new } = file.inodes;
        let earlier = inodes.remove(&*file.path);
        has_displaced_inode |= earlier.is_some() && earlier != old && earlier != new;
        inodes.extend(new.map(|inode| (&*file.path, inode)));
        if file.is_entry_changed {
            for directory in iterate_ancestors(&file.path).chain([&b""[..]]) {
                paths.entry(directory).or_default();
            }
        }
    }
    let mut cursor = disk.create_cursor();
    let mut is_synced = false;
    if paths.len() > MAX_SMALL_FLUSH_PATH_COUNT && disk.file_system == FileSystem::Local {
        let paths = Vec::from_iter(paths.keys().copied());
        match sync_in_bulk(&mut cursor, &paths, &get_priority)? {
            Some(SyncOutcome::Durable) => is_synced = true,
            Some(outcome) => return Ok(outcome),
            None => {}
        }
    }
    let is_large = paths.len() > MAX_SMALL_FLUSH_PATH_COUNT;
    let descriptor_limit = disk.system.get_descriptor_limit().unwrap_or(u64::MAX);
    let max_fsync_count =
        (descriptor_limit / DESCRIPTOR_LIMIT_PER_FSYNC).clamp(1, CONCURRENT_FSYNC_COUNT);
    let mut remaining_paths = Vec::from_iter(paths);
    let mut has_timed_out = false;
    while !remaining_paths.is_empty() {
        let max_group_size = match get_priority() {
            FlushPriority::Canceled => return Err(Error::Interrupted),
            FlushPriority::Background => 1,
            _ if !has_timed_out && is_file_system_sync_faster(disk, remaining_paths.len()) => {
                if let Some(outcome) = sync_file_system(disk, || FILE_SYSTEM_SYNC_TIMEOUT) {
                    return Ok(outcome);
                }
                has_timed_out = true;
                continue;
            }
            _ if is_large => max_fsync_count as usize,
            _ => 1,
        };
        // A directory comes after its files: a later command may have replaced one of them before it was synced.
        let mut group: Vec<(&[u8], _)> = Vec::new();
        while group.len() < max_group_size
            && let Some(entry) = remaining_paths
                .pop_if(|(path, _)| !group.iter().any(|(other, _)| is_within(other, path)))
        {
            group.push(entry);
        }
        let group_paths = group.iter().map(|&(path, _)| path);
        if !is_synced && let Some(outcome) = sync_paths(&mut cursor, group_paths, &mut inodes)? {
            return Ok(outcome);
        }
        for (path, expected) in group {
            if let Some((file, end_time)) = expected
                && has_changed_silently(&mut cursor, path, file, end_time)?
            {
                return Ok(SyncOutcome::ContentDiffers);
            }
        }
    }
    if !is_synced && (has_displaced_inode || !inodes.is_empty()) {
        return sync_displaced_inodes(disk, get_priority);
    }
    Ok(SyncOutcome::Durable)
}

/// Fsyncs `paths` concurrently, and removes those from `unsynced_inodes` that still have their inode. Returns an
/// outcome if the flush ends with them.
fn sync_paths<'a>(
    cursor: &mut DirectoryCursor<'_>,
    paths: impl Iterator<Item = &'a [u8]>,
    unsynced_inodes: &mut HashMap<&[u8], u64>,
) -> Result<Option<SyncOutcome>> {
    let (mut opened_paths, mut files) = (Vec::new(), Vec::new());
    for path in paths {
        match open_path(cursor, path) {
            Ok(Some(file)) => {
                let stat = cursor.disk.system.stat(file.as_fd());
                if unsynced_inodes.get(path) == Some(&stat.in_operation("stat", path)?.inode) {
                    unsynced_inodes.remove(path);
                }
                opened_paths.push(path);
                files.push(file);
            }
            Ok(None) => {}
            Err(error) if error.is_permission_denied() => {
                return Ok(sync_file_system(cursor.disk, || Duration::MAX));
            }
            Err(error) => return Err(error),
        }
    }
    for (path, result) in opened_paths
        .into_iter()
        .zip(cursor.disk.system.sync_files(&files))
    {
        match result {
            // A special file has nothing to sync.
            Ok(()) | Err(Errno::INVAL) => {}
            Err(error) => {
                return Ok(Some(SyncOutcome::Failed(Error::from_io(
                    "fsync", path, error,
                ))));
            }
        }
    }
    Ok(None)
}

/// Whether a `syncfs`, which also writes every other process's data, is likely to end before `path_count` fsyncs.
fn is_file_system_sync_faster(disk: &Disk, path_count: usize) -> bool {
    let max_dirty_bytes = MAX_OTHER_DIRTY_BYTES + path_count as u64 * DIRTY_BYTES_PER_FSYNC;
    path_count > MAX_SMALL_FLUSH_PATH_COUNT
        && disk
            .system
            .read_dirty_bytes()
            .is_none_or(|dirty_bytes| dirty_bytes <= max_dirty_bytes)
}

/// Writes `paths` back in groups, and then flushes the device once instead of once for each. Returns `None` if they
/// must be synced one by one after all, or the flush is no longer in the background.
fn sync_in_bulk(
    cursor: &mut DirectoryCursor<'_>,
    paths: &[&[u8]],
    get_priority: impl Fn() -> FlushPriority,
) -> Result<Option<SyncOutcome>> {
    let disk = cursor.disk;
    let root_stat = disk.system.stat(disk.root()).in_operation("stat", b"")?;
    for group in paths.chunks(WRITEBACK_GROUP_SIZE) {
        if get_priority() != FlushPriority::Background {
            return Ok(None);
        }
        let mut files = Vec::new();
        for path in group {
            let file = match open_path(cursor, path) {
                Err(error) if error.is_permission_denied() => None,
                result => result?,
            };
            let Some(file) = file else {
                continue;
            };
            let stat = disk.system.stat(file.as_fd()).in_operation("stat", path)?;
            if stat.device != root_stat.device {
                return Ok(None);
            }
            if stat.get_mode().is_some() {
                files.push(file);
            }
        }
        if let Err(error) = disk.system.write_back_files(&files) {
            let error = Error::from_io("write back the files from", group[0], error);
            return Ok(Some(SyncOutcome::Failed(error)));
        }
    }
    let get_timeout = || match get_priority() {
        FlushPriority::Background => Duration::MAX,
        FlushPriority::Canceled => Duration::ZERO,
        _ => FILE_SYSTEM_SYNC_TIMEOUT,
    };
    Ok(wait_for_low_dirty_data(disk, &get_priority)
        .then(|| sync_file_system(disk, get_timeout))
        .flatten())
}

/// Returns whether a `syncfs` would write at most [`MAX_OTHER_DIRTY_BYTES`]. Only a background flush waits for that.
fn wait_for_low_dirty_data(disk: &Disk, get_priority: impl Fn() -> FlushPriority) -> bool {
    let deadline = Instant::now() + DIRTY_DATA_TIMEOUT;
    while let Some(dirty_bytes) = disk.system.read_dirty_bytes() {
        if dirty_bytes <= MAX_OTHER_DIRTY_BYTES {
            return true;
        }
        if Instant::now() >= deadline || get_priority() != FlushPriority::Background {
            break;
        }
        std::thread::sleep(DIRTY_DATA_POLL_INTERVAL);
    }
    false
}

/// Syncs the inodes that have left their paths. They may have been renamed, and only `syncfs` needs no name.
fn sync_displaced_inodes(
    disk: &Disk,
    get_priority: impl Fn() -> FlushPriority,
) -> Result<SyncOutcome> {
    let is_cheap = wait_for_low_dirty_data(disk, &get_priority);
    // A background flush may still be in the call when its daemon stops, or its tree is removed.
    let get_timeout = || match get_priority() {
        FlushPriority::Canceled => Duration::ZERO,
        FlushPriority::Stopping if !is_cheap => Duration::ZERO,
        FlushPriority::Stopping | FlushPriority::Exiting => FILE_SYSTEM_SYNC_TIMEOUT,
        FlushPriority::Background | FlushPriority::Awaited => Duration::MAX,
    };
    if get_timeout().is_zero() {
        return Err(Error::Interrupted);
    }
    sync_file_system(disk, get_timeout).ok_or(Error::Interrupted)
}

/// Returns `None` for a removal or a symlink, which are synced with their directory.
fn open_path(cursor: &mut DirectoryCursor<'_>, path: &[u8]) -> Result<Option<OwnedFd>> {
    let (prefix, name) = split_path(path);
    let Some(directory) = cursor.find(prefix)? else {
        return Ok(None);
    };
    match open_for_reading(directory, if name.is_empty() { b"." } else { name }) {
        Err(Errno::NOENT | Errno::LOOP | Errno::NXIO) => Ok(None),
        result => result.map(Some).in_operation("open", path),
    }
}

/// The root was opened before this process wrote any file, so the call reports each writeback error of those.
/// Returns `None` if the call has not ended within `get_timeout()`.
fn sync_file_system(disk: &Disk, get_timeout: impl Fn() -> Duration) -> Option<SyncOutcome> {
    match disk.system.sync_file_system(disk.root(), &get_timeout) {
        Ok(has_ended) => has_ended.then_some(SyncOutcome::Durable),
        Err(error) => Some(SyncOutcome::Failed(Error::from_io(
            "sync the file system of",
            b"",
            error,
        ))),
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
