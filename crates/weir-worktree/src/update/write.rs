//! Carries out a plan: deletes files, removes emptied directories, and writes files.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use rustix::fs::{AtFlags, OFlags, Timespec, Timestamps, UTIME_OMIT};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use weir_format::path::{iterate_ancestors, split_path};
use weir_format::{FileState, Kind, Mode};
use weir_os::files::close_file;

use super::plan::{Action, PathState, Plan};
use super::write_log::WriteLog;
use crate::caller::Umask;
use crate::disk::{
    DirectoryCursor, Disk, FileStat, Fingerprint, is_page_cached, list_subtree,
    try_take_write_lease,
};
use crate::error::IoContext;
use crate::flush::InodeChange;
use crate::system::System;
use crate::{Error, Result, TreeContext};

const FILES_PER_THREAD: usize = 8;
/// A file causes up to five events, and the queue holds 16,384. While one thread drains it, each of 15 others can
/// write this many files.
const FILES_PER_EVENT_DRAIN: usize = 128;
const REPLACEMENT_PATH: &[u8] = b".weir/worktree/replacement";
const PAGE_BYTES: usize = 4096;
const MAX_PREFETCH_BYTES: usize = 32 << 20;

/// What is known of the file that an action left, if it left one.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct WrittenFile {
    /// One that proves the content.
    fingerprint: Option<Fingerprint>,
    /// That of a regular file.
    inode: Option<u64>,
}

/// What an action left on disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// The file was written in place, so its directory did not change.
    Overwritten(WrittenFile),
    /// The file was created, replaced or deleted, or already was as it must be.
    Done(WrittenFile),
    /// Nothing was done: the file was to be overwritten, and another process may have it open or mapped.
    InUse,
}

impl Outcome {
    fn get_file(self) -> WrittenFile {
        match self {
            Self::Overwritten(file) | Self::Done(file) => file,
            Self::InUse => WrittenFile::default(),
        }
    }

    pub(crate) fn get_fingerprint(self) -> Option<Fingerprint> {
        self.get_file().fingerprint
    }

    /// Returns the inodes that the path held when its action `found` it, and afterwards.
    pub(crate) fn get_inodes(self, found: PathState) -> InodeChange {
        let old = match found {
            PathState::File { stat, .. } => stat.get_regular_inode(),
            _ => None,
        };
        let new = self.get_file().inode;
        InodeChange { old, new }
    }
}

/// Changes the files below one root, as the caller of a command would.
pub(crate) struct Writer<'a> {
    context: TreeContext<'a>,
    disk: &'a Disk,
    system: &'a dyn System,
    umask: Umask,
    drain_events: &'a (dyn Fn() + Sync),
    log: Option<&'a WriteLog>,
}

impl<'a> Writer<'a> {
    pub(crate) fn new(context: TreeContext<'a>, disk: &'a Disk) -> Self {
        let umask = Umask::new(context.caller.and_then(|caller| caller.umask));
        Self {
            context,
            disk,
            system: disk.system,
            umask,
            drain_events: &|| {},
            log: None,
        }
    }

    /// Has `drain_events` called before the writer's own inotify events can fill a queue of the default size.
    pub(crate) fn with_event_drain(self, drain_events: &'a (dyn Fn() + Sync)) -> Self {
        Self {
            drain_events,
            ..self
        }
    }

    /// Has every change recorded in `log`.
    pub(crate) fn with_log(self, log: Option<&'a WriteLog>) -> Self {
        Self { log, ..self }
    }

    /// Runs `write`, which carries out `action`.
    fn run_logged(
        &self,
        action: &Action<'_>,
        write: impl FnOnce() -> Result<Outcome>,
    ) -> Result<Outcome> {
        let Some(log) = self.log.filter(|_| action.is_needed()) else {
            return write();
        };
        log.begin_write(&action.path)?;
        let outcome = write()?;
        let file = match outcome {
            Outcome::InUse => action.found.get_file(),
            _ => action.new,
        };
        log.end_write(&action.path, file).map(|()| outcome)
    }

    fn drain_events_if_due(&self, action_index: usize) {
        if (action_index + 1).is_multiple_of(FILES_PER_EVENT_DRAIN) {
            (self.drain_events)();
        }
    }

    /// Reads the blob that each action of `plan` writes, as far as bounded memory allows.
    pub(crate) fn prefetch_content(&self, plan: &Plan<'_>) -> Result<Vec<Option<Bytes>>> {
        let byte_count = AtomicUsize::new(0);
        self.disk
            .map_with_cursors(&plan.actions, FILES_PER_THREAD, |_, action| {
                if !action.is_needed() || byte_count.load(Ordering::Relaxed) > MAX_PREFETCH_BYTES {
                    return Ok(None);
                }
                let blob = self.read_blob(action)?;
                byte_count.fetch_add(blob.as_ref().map_or(0, Bytes::len), Ordering::Relaxed);
                Ok(blob)
            })
    }

    /// Returns the outcome of each action. `prefetched` is empty or a result of [`Self::prefetch_content`].
    pub(crate) fn execute_plan(
        &self,
        plan: &Plan<'_>,
        prefetched: &[Option<Bytes>],
    ) -> Result<Vec<Outcome>> {
        let deletions: Vec<(usize, &Action<'_>)> = plan
            .actions
            .iter()
            .filter(|action| action.new.is_none())
            .enumerate()
            .collect();
        self.disk
            .map_with_cursors(&deletions, FILES_PER_THREAD, |cursor, &(index, action)| {
                self.drain_events_if_due(index);
                self.run_logged(action, || {
                    if let Some(directory) = cursor.find(split_path(&action.path).0)? {
                        self.unlink_found_file(directory, action)?;
                    }
                    Ok(Outcome::Done(WrittenFile::default()))
                })
            })?;
        self.remove_directories(plan)?;

        let report_progress = self.context.start_progress(plan.actions.len());
        let indexed_actions: Vec<(usize, &Action<'_>)> = plan.actions.iter().enumerate().collect();
        self.disk.map_with_cursors(
            &indexed_actions,
            FILES_PER_THREAD,
            |cursor, &(index, action)| {
                report_progress();
                self.drain_events_if_due(index);
                if action.new.is_none() {
                    return Ok(Outcome::Done(WrittenFile::default()));
                }
                let blob = prefetched.get(index).cloned().flatten();
                self.run_logged(action, || self.write_file(cursor, action, blob))
            },
        )
    }

    /// Carries out the `actions` whose outcome was [`Outcome::InUse`]. Their processes keep the old content.
    pub(crate) fn replace_files(&self, actions: &[&Action<'_>]) -> Result<Vec<Outcome>> {
        actions
            .iter()
            .map(|action| self.run_logged(action, || self.replace_file_atomically(action)))
            .collect()
    }

    /// A process that uses the file is likely to open it again, and must not find it absent or empty.
    fn replace_file_atomically(&self, action: &Action<'_>) -> Result<Outcome> {
        let path: &[u8] = &action.path;
        let root = self.disk.root();
        let mut cursor = self.disk.create_cursor();
        let blob = self.read_blob(action)?;
        // If a killed update left the file and this fails, creating it reports that.
        let _ = self.system.unlink(root, REPLACEMENT_PATH, AtFlags::empty());
        let temporary = Action {
            path: REPLACEMENT_PATH.into(),
            found: PathState::Absent,
            old: None,
            new: action.new,
        };
        let outcome = self.replace_file(&mut cursor, &temporary, blob.clone())?;
        // The rename changes the ctime.
        let file = WrittenFile {
            fingerprint: None,
            ..outcome.get_file()
        };
        let (prefix, name) = split_path(path);
        if let PathState::File { stat: planned, .. } = action.found
            && let Some(current) = cursor.stat(path)?
        {
            check_unmodified(path, &planned, &current)?;
        }
        match rustix::fs::renameat(
            root,
            REPLACEMENT_PATH,
            cursor.create(prefix, self.umask)?,
            name,
        ) {
            // The file is on another mount than the root.
            Err(Errno::XDEV) => self.replace_file(&mut cursor, action, blob),
            result => result
                .map(|()| Outcome::Done(file))
                .in_operation("replace", path),
        }
    }

    /// Removes the directories that deletions left empty, and those that files replace.
    fn remove_directories(&self, plan: &Plan<'_>) -> Result<()> {
        let mut cursor = self.disk.create_cursor();
        let mut replaced_paths = BTreeSet::new();
        let mut paths = BTreeSet::new();
        for action in &plan.actions {
            match (action.new, action.found) {
                (None, _) => paths.extend(iterate_ancestors(&action.path)),
                (Some(_), PathState::Directory) => {
                    replaced_paths.extend(
                        list_subtree(&mut cursor, &action.path, usize::MAX)?.directory_paths,
                    );
                }
                _ => {}
            }
        }
        paths.retain(|path| !plan.writes_below(path));
        paths.extend(replaced_paths.iter().map(Vec::as_slice));
        for path in paths.into_iter().rev() {
            if !replaced_paths.contains(path) && self.is_current_directory(&mut cursor, path)? {
                continue;
            }
            let (prefix, name) = split_path(path);
            if let Some(parent) = cursor.find(prefix)? {
                // A directory that is not empty stays. If a file must replace it, creating the file reports that.
                let _ = self.system.unlink(parent, name, AtFlags::REMOVEDIR);
            }
        }
        Ok(())
    }

    fn is_current_directory(&self, cursor: &mut DirectoryCursor<'_>, path: &[u8]) -> Result<bool> {
        let Some(identity) = self
            .context
            .caller
            .and_then(|caller| caller.current_directory)
        else {
            return Ok(false);
        };
        Ok(cursor
            .stat(path)?
            .is_some_and(|stat| (stat.device, stat.inode) == identity))
    }

    /// Returns the content that `action` writes, if it is one blob.
    fn read_blob(&self, action: &Action<'_>) -> Result<Option<Bytes>> {
        let file = action.new.filter(|file| file.content.kind == Kind::Blob);
        file.map(|file| self.context.history.read_blob(file.content.id))
            .transpose()
            .map_err(|error| Error::from_content(&action.path, error))
    }

    fn write_file(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        action: &Action<'_>,
        mut blob: Option<Bytes>,
    ) -> Result<Outcome> {
        if let PathState::File {
            fingerprint, stat, ..
        } = action.found
            && !action.is_needed()
        {
            let inode = stat.get_regular_inode();
            return Ok(Outcome::Done(WrittenFile { fingerprint, inode }));
        }
        if let PathState::File { stat, .. } = action.found
            && action.is_in_place()
        {
            return self.overwrite_file(cursor, action, &stat, blob);
        }
        if blob.is_none() {
            blob = self.read_blob(action)?;
        }
        self.replace_file(cursor, action, blob)
    }

    /// Returns the content that `action` writes over `file`. Reading the old version from the page cache is cheaper
    /// than decompressing the start of its delta chain.
    fn read_blob_over(&self, action: &Action<'_>, file: &File, size: u64) -> Result<Bytes> {
        let [old, new] =
            [action.old, action.new].map(|file| file.expect("the action modifies a file").content);
        let read_base = || {
            if !is_page_cached(file.as_fd(), 0) {
                return None;
            }
            let mut content = vec![0; size as usize];
            file.read_exact_at(&mut content, 0).ok()?;
            Some(content.into())
        };
        self.context
            .history
            .read_blob_with_base(new.id, old.id, read_base)
            .map_err(|error| Error::from_content(&action.path, error))
    }

    /// `O_TRUNC` is not used: on ext4 it frees the blocks and makes `close` start a writeback.
    fn overwrite_file(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        action: &Action<'_>,
        planned: &FileStat,
        blob: Option<Bytes>,
    ) -> Result<Outcome> {
        let path: &[u8] = &action.path;
        let (prefix, name) = split_path(path);
        let directory = cursor.create(prefix, self.umask)?;
        let flags = OFlags::RDWR
            | OFlags::NOATIME
            | OFlags::NONBLOCK
            | OFlags::NOFOLLOW
            | OFlags::NOCTTY
            | OFlags::CLOEXEC;
        let output = match rustix::fs::openat(directory, name, flags, 0.into()) {
            Err(Errno::NOENT | Errno::LOOP | Errno::ISDIR | Errno::NXIO) => {
                return Err(Error::ConcurrentModification(path.to_vec()));
            }
            Err(Errno::AGAIN | Errno::TXTBSY | Errno::ACCESS) => return Ok(Outcome::InUse),
            result => File::from(result.in_operation("open", path)?),
        };
        // A kernel that grants no lease does not tell who else has the file open.
        if !try_take_write_lease(output.as_fd()).unwrap_or(false) {
            return Ok(Outcome::InUse);
        }
        let current = self
            .system
            .stat(output.as_fd())
            .in_operation("stat", path)?;
        check_unmodified(path, planned, &current)?;
        let content = &*match blob {
            Some(blob) => blob,
            None => self.read_blob_over(action, &output, planned.size)?,
        };
        // The kernel reads a page from the device before it overwrites a part of it, so such a page is written whole.
        let last_page_offset = (content.len() / PAGE_BYTES * PAGE_BYTES) as u64;
        let mut bytes = Cow::Borrowed(content);
        if last_page_offset < planned.size && !is_page_cached(output.as_fd(), last_page_offset) {
            bytes
                .to_mut()
                .resize(content.len().next_multiple_of(PAGE_BYTES), 0);
        }
        self.system
            .write_content(&output, &bytes, 0)
            .in_operation("write", path)?;
        if planned.size.max(bytes.len() as u64) > content.len() as u64 {
            self.system
                .set_length(&output, content.len() as u64)
                .in_operation("truncate", path)?;
        }
        self.finish_file(output, path).map(Outcome::Overwritten)
    }

    fn replace_file(
        &self,
        cursor: &mut DirectoryCursor<'_>,
        action: &Action<'_>,
        blob: Option<Bytes>,
    ) -> Result<Outcome> {
        let path: &[u8] = &action.path;
        let file = action.new.expect("the action writes a file");
        let (prefix, name) = split_path(path);
        let directory = cursor.create(prefix, self.umask)?;
        self.unlink_found_file(directory, action)?;
        if let (Mode::Symlink, Some(target)) = (file.mode, &blob) {
            return self
                .create_symlink(directory, path, target)
                .map(|fingerprint| {
                    Outcome::Done(WrittenFile {
                        fingerprint,
                        inode: None,
                    })
                });
        }
        let mode = self.umask.apply(if file.mode == Mode::Executable {
            0o777
        } else {
            0o666
        });
        let output = match self.system.create_file(directory, name, mode) {
            Err(Errno::EXIST) => return Err(Error::ConcurrentModification(path.to_vec())),
            result => result.in_operation("create", path)?,
        };
        if self.umask.needs_chmod() {
            rustix::fs::fchmod(&output, mode.into()).in_operation("set the mode of", path)?;
        }
        match blob {
            Some(blob) => self
                .system
                .write_content(&output, &blob, 0)
                .in_operation("write", path)?,
            None => self.write_chunks(&output, path, file)?,
        }
        self.finish_file(output, path).map(Outcome::Done)
    }

    fn write_chunks(&self, output: &File, path: &[u8], file: FileState) -> Result<()> {
        let to_error = |error| Error::from_content(path, error);
        let mut offset = 0;
        for chunk in self
            .context
            .history
            .read_chunks(file.content)
            .map_err(to_error)?
        {
            let chunk = chunk.map_err(to_error)?;
            self.system
                .write_content(output, &chunk, offset)
                .in_operation("write", path)?;
            offset += chunk.len() as u64;
        }
        Ok(())
    }

    /// Sets an explicit mtime, so that [`FileStat::get_fingerprint_after_write`] can trust the fingerprint at once.
    fn finish_file(&self, output: File, path: &[u8]) -> Result<WrittenFile> {
        // Without the time, the next status hashes the file.
        let has_set_time = self
            .system
            .set_times(&output, &get_precise_timestamps())
            .is_ok();
        let stat = self
            .system
            .stat(output.as_fd())
            .in_operation("stat", path)?;
        close_file(output).in_operation("write", path)?;
        Ok(WrittenFile {
            fingerprint: stat.get_fingerprint_after_write().filter(|_| has_set_time),
            inode: Some(stat.inode),
        })
    }

    fn create_symlink(
        &self,
        directory: BorrowedFd<'_>,
        path: &[u8],
        target: &[u8],
    ) -> Result<Option<Fingerprint>> {
        let name = split_path(path).1;
        weir_format::validate_symlink_target(path, target)?;
        self.system
            .create_symlink(directory, name, target)
            .in_operation("create symlink", path)?;
        let times = get_precise_timestamps();
        if rustix::fs::utimensat(directory, name, &times, AtFlags::SYMLINK_NOFOLLOW).is_err() {
            return Ok(None);
        }
        let stat = self
            .system
            .stat_at(directory, name)
            .in_operation("stat", path)?;
        Ok(stat.and_then(|stat| stat.get_fingerprint_after_write()))
    }

    fn unlink_found_file(&self, directory: BorrowedFd<'_>, action: &Action<'_>) -> Result<()> {
        let path: &[u8] = &action.path;
        let name = split_path(path).1;
        if let PathState::File { stat: planned, .. } = action.found
            && let Some(current) = self
                .system
                .stat_at(directory, name)
                .in_operation("stat", path)?
        {
            check_unmodified(path, &planned, &current)?;
            self.system
                .unlink(directory, name, AtFlags::empty())
                .in_operation("delete", path)?;
        }
        Ok(())
    }
}

fn get_precise_timestamps() -> Timestamps {
    Timestamps {
        last_access: Timespec {
            tv_sec: 0,
            tv_nsec: UTIME_OMIT,
        },
        last_modification: clock_gettime(ClockId::Realtime),
    }
}

fn check_unmodified(path: &[u8], planned: &FileStat, current: &FileStat) -> Result<()> {
    if planned.is_unmodified(current) {
        Ok(())
    } else {
        Err(Error::ConcurrentModification(path.to_vec()))
    }
}
