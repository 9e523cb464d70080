//! Carries out a plan: deletes files, removes emptied directories, and writes files.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use rustix::fs::{AtFlags, OFlags, Timespec, Timestamps, UTIME_OMIT};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use weir_format::path::{iterate_ancestors, split_path, to_prefix};
use weir_format::{FileState, Kind, Mode};

use super::plan::{Action, PathState, Plan};
use crate::disk::{DirectoryCursor, Disk, FileStat, Fingerprint, list_subtree};
use crate::error::IoContext;
use crate::system::System;
use crate::{Context, Error, Result};

const FILES_PER_THREAD: usize = 8;
const MAX_PREFETCH_BYTES: usize = 32 << 20;

/// The blob that each action of a plan writes, if it was read ahead.
pub(crate) type Prefetched = Vec<Option<Bytes>>;

/// Reads the blobs of `plan` in bounded memory.
pub(crate) fn prefetch_content(
    context: Context<'_>,
    disk: &Disk,
    plan: &Plan<'_>,
) -> Result<Prefetched> {
    let byte_count = AtomicUsize::new(0);
    let read_action_blob = |_: &mut DirectoryCursor<'_>, action: &Action<'_>| {
        if byte_count.load(Ordering::Relaxed) > MAX_PREFETCH_BYTES {
            return Ok(None);
        }
        let file = action
            .new
            .filter(|file| file.content.kind == Kind::Blob && action.is_needed());
        let blob = file
            .map(|file| read_blob(context, &action.path, file))
            .transpose()?;
        byte_count.fetch_add(blob.as_ref().map_or(0, Bytes::len), Ordering::Relaxed);
        Ok(blob)
    };
    disk.map_with_cursors(&plan.actions, FILES_PER_THREAD, read_action_blob)
}

/// What an action left on disk.
#[derive(Default)]
pub(crate) struct Outcome {
    /// The file's fingerprint, if that proves its content.
    pub fingerprint: Option<Fingerprint>,
    /// Whether the file was written in place, so that its directory did not change.
    pub was_overwritten: bool,
}

impl Outcome {
    fn new(fingerprint: Option<Fingerprint>) -> Self {
        Self {
            fingerprint,
            was_overwritten: false,
        }
    }
}

/// Returns the outcome of each action.
pub(crate) fn execute_plan(
    context: Context<'_>,
    disk: &Disk,
    plan: &Plan<'_>,
    prefetched: &[Option<Bytes>],
) -> Result<Vec<Outcome>> {
    let deletions: Vec<&Action<'_>> = plan
        .actions
        .iter()
        .filter(|action| action.new.is_none())
        .collect();
    disk.map_with_cursors(&deletions, FILES_PER_THREAD, |cursor, action| {
        match (action.found, cursor.find(split_path(&action.path).0)?) {
            (PathState::File { stat, .. }, Some(directory)) => {
                unlink_file(disk.system, directory, &action.path, &stat)
            }
            _ => Ok(()),
        }
    })?;
    remove_directories(&mut disk.create_cursor(), plan)?;

    let report_progress = context.start_progress(plan.actions.len());
    let indexed_actions: Vec<(usize, &Action<'_>)> = plan.actions.iter().enumerate().collect();
    disk.map_with_cursors(
        &indexed_actions,
        FILES_PER_THREAD,
        |cursor, &(index, action)| {
            report_progress();
            match (action.new, action.found) {
                (None, _) => Ok(Outcome::default()),
                (Some(_), PathState::File { fingerprint, .. }) if !action.is_needed() => {
                    Ok(Outcome::new(fingerprint))
                }
                (Some(file), _) => write_file(
                    context,
                    cursor,
                    action,
                    file,
                    prefetched.get(index).cloned().flatten(),
                ),
            }
        },
    )
}

/// Removes the directories that deletions left empty, and those that files replace.
fn remove_directories(cursor: &mut DirectoryCursor<'_>, plan: &Plan<'_>) -> Result<()> {
    let system = cursor.disk.system;
    let is_refilled = |path: &[u8]| {
        let prefix = to_prefix(path);
        let start = plan
            .actions
            .partition_point(|action| *action.path < *prefix);
        let mut below = plan.actions[start..]
            .iter()
            .take_while(|action| action.path.starts_with(&prefix));
        below.any(|action| action.new.is_some())
    };
    let mut replaced_paths = Vec::new();
    let mut paths = BTreeSet::new();
    for action in &plan.actions {
        match (action.new, action.found) {
            (None, _) => paths.extend(iterate_ancestors(&action.path)),
            (Some(_), PathState::Directory) => {
                replaced_paths.extend(list_subtree(cursor, &action.path)?.directory_paths)
            }
            _ => {}
        }
    }
    paths.retain(|path| !is_refilled(path));
    paths.extend(replaced_paths.iter().map(Vec::as_slice));
    for path in paths.into_iter().rev() {
        let (prefix, name) = split_path(path);
        if let Some(parent) = cursor.find(prefix)? {
            // A directory that is not empty stays. If it is in the way, creating the file reports that.
            let _ = system.unlink(parent, name, AtFlags::REMOVEDIR);
        }
    }
    Ok(())
}

fn write_file(
    context: Context<'_>,
    cursor: &mut DirectoryCursor<'_>,
    action: &Action<'_>,
    file: FileState,
    prefetched_blob: Option<Bytes>,
) -> Result<Outcome> {
    let system = cursor.disk.system;
    let path: &[u8] = &action.path;
    let blob = match prefetched_blob {
        None if file.content.kind == Kind::Blob => Some(read_blob(context, path, file)?),
        blob => blob,
    };
    let directory = cursor.create(split_path(path).0)?;
    if let PathState::File {
        stat, fingerprint, ..
    } = action.found
    {
        if let Some(blob) = blob.as_ref().filter(|_| action.may_overwrite()) {
            match open_for_writing(directory, path) {
                Ok(output) => {
                    // A file without a fingerprint may have a writer, whose mapping stays valid.
                    let fingerprint =
                        fingerprint.and(overwrite_file(system, output, path, &stat, blob)?);
                    return Ok(Outcome {
                        fingerprint,
                        was_overwritten: true,
                    });
                }
                Err(Errno::NOENT | Errno::LOOP | Errno::ISDIR | Errno::NXIO) => {
                    return Err(Error::ConcurrentModification(path.to_vec()));
                }
                Err(error) if action.must_overwrite() => {
                    return Err(error).in_operation("open", path);
                }
                Err(_) => {}
            }
        }
        unlink_file(system, directory, path, &stat)?;
    }
    if let (Mode::Symlink, Some(target)) = (file.mode, &blob) {
        return create_symlink(system, directory, path, target).map(Outcome::new);
    }
    let permissions = if file.mode == Mode::Executable {
        0o777
    } else {
        0o666
    };
    let output = match system.create_file(directory, split_path(path).1, permissions) {
        Err(Errno::EXIST) => return Err(Error::ConcurrentModification(path.to_vec())),
        result => result.in_operation("create", path)?,
    };
    match blob {
        Some(blob) => system
            .write_content(&output, &blob, 0)
            .in_operation("write", path)?,
        None => {
            let to_error = |error| Error::from_content(path, error);
            let mut offset = 0;
            for chunk in context
                .history
                .read_chunks(file.content)
                .map_err(to_error)?
            {
                let chunk = chunk.map_err(to_error)?;
                system
                    .write_content(&output, &chunk, offset)
                    .in_operation("write", path)?;
                offset += chunk.len() as u64;
            }
        }
    }
    finish_file(system, &output, path).map(Outcome::new)
}

fn read_blob(context: Context<'_>, path: &[u8], file: FileState) -> Result<Bytes> {
    context
        .history
        .read_blob(file.content.id)
        .map_err(|error| Error::from_content(path, error))
}

fn open_for_writing(directory: BorrowedFd<'_>, path: &[u8]) -> rustix::io::Result<File> {
    let flags =
        OFlags::WRONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW | OFlags::NOCTTY | OFlags::CLOEXEC;
    rustix::fs::openat(directory, split_path(path).1, flags, 0.into()).map(File::from)
}

/// `O_TRUNC` is not used: on ext4 it frees the blocks and makes `close` start a writeback.
fn overwrite_file(
    system: &dyn System,
    output: File,
    path: &[u8],
    planned: &FileStat,
    content: &[u8],
) -> Result<Option<Fingerprint>> {
    let current = system.stat(output.as_fd()).in_operation("stat", path)?;
    check_unmodified(path, planned, &current)?;
    system
        .write_content(&output, content, 0)
        .in_operation("write", path)?;
    if planned.size > content.len() as u64 {
        system
            .set_length(&output, content.len() as u64)
            .in_operation("truncate", path)?;
    }
    finish_file(system, &output, path)
}

/// Sets an explicit mtime, so that [`FileStat::get_fingerprint_after_write`] can trust the fingerprint at once.
fn finish_file(system: &dyn System, output: &File, path: &[u8]) -> Result<Option<Fingerprint>> {
    // Only the owner may set the time. Without it, the next status hashes the file.
    if system.set_times(output, &get_precise_timestamps()).is_err() {
        return Ok(None);
    }
    Ok(system
        .stat(output.as_fd())
        .in_operation("stat", path)?
        .get_fingerprint_after_write())
}

fn create_symlink(
    system: &dyn System,
    directory: BorrowedFd<'_>,
    path: &[u8],
    target: &[u8],
) -> Result<Option<Fingerprint>> {
    let name = split_path(path).1;
    weir_format::validate_symlink_target(path, target)?;
    system
        .create_symlink(directory, name, target)
        .in_operation("create symlink", path)?;
    if rustix::fs::utimensat(
        directory,
        name,
        &get_precise_timestamps(),
        AtFlags::SYMLINK_NOFOLLOW,
    )
    .is_err()
    {
        return Ok(None);
    }
    Ok(system
        .stat_at(directory, name)
        .in_operation("stat", path)?
        .and_then(|stat| stat.get_fingerprint_after_write()))
}

fn get_precise_timestamps() -> Timestamps {
    let last_access = Timespec {
        tv_sec: 0,
        tv_nsec: UTIME_OMIT,
    };
    Timestamps {
        last_access,
        last_modification: clock_gettime(ClockId::Realtime),
    }
}

fn unlink_file(
    system: &dyn System,
    directory: BorrowedFd<'_>,
    path: &[u8],
    planned: &FileStat,
) -> Result<()> {
    let name = split_path(path).1;
    let Some(current) = system.stat_at(directory, name).in_operation("stat", path)? else {
        return Ok(());
    };
    check_unmodified(path, planned, &current)?;
    system
        .unlink(directory, name, AtFlags::empty())
        .in_operation("delete", path)
}

fn check_unmodified(path: &[u8], planned: &FileStat, current: &FileStat) -> Result<()> {
    if planned.is_unmodified(current) {
        Ok(())
    } else {
        Err(Error::ConcurrentModification(path.to_vec()))
    }
}
