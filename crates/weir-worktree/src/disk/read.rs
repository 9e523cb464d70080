//! Reads regular files and symlinks alike.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::fs::{OFlags, SeekFrom};
use rustix::io::Errno;
use weir_format::path::split_path;
use weir_format::{FileState, Mode, Reference};
use weir_history::{HistoryError, hash_file};

use super::{
    DirectoryCursor, Disk, FileStat, FileSystem, Fingerprint, Timestamp, has_writer,
    write_back_pages,
};
use crate::error::IoContext;
use crate::{Error, Result};

const MAX_LEASE_WAIT_MILLISECONDS: usize = 2000;

/// The content of a regular file or the target of a symlink, with metadata from before it is read.
pub(crate) struct OpenFile {
    pub stat: FileStat,
    pub mode: Mode,
    source: Source,
}

enum Source {
    File(File),
    Symlink(Cursor<Vec<u8>>),
}

impl OpenFile {
    /// A `write` that began before [`Self::stat`] was taken changes the content without changing the timestamps
    /// again. It holds the inode's lock, which `SEEK_DATA` takes on local file systems and `read` on ext4 does not.
    fn wait_for_running_write(&self) {
        if let Source::File(file) = &self.source {
            // No data lies at this offset, so the call fails and the position stays.
            let _ = rustix::fs::seek(file, SeekFrom::Data(i64::MAX as u64));
        }
    }

    /// Returns whether every later store through a mapping that exists now will change the timestamps. One into a
    /// page that is already dirty does not, so the file must have no writer, or its pages must be written back.
    fn expose_mapped_writes(&self, disk: &Disk, path: &[u8]) -> Result<bool> {
        let Source::File(file) = &self.source else {
            return Ok(true);
        };
        let file_system = disk.get_file_system(file.as_fd(), path, &self.stat)?;
        if file_system.reveals_open_files()
            && let Ok(has_writer) = has_writer(file.as_fd())
        {
            return Ok(!has_writer);
        }
        Ok(match file_system {
            FileSystem::Local | FileSystem::Overlay => write_back_pages(file.as_fd()).is_ok(),
            FileSystem::Memory | FileSystem::OverlayOnMemory => false,
            FileSystem::MountedTree => true,
            FileSystem::Other => file.sync_data().is_ok(),
        })
    }
}

impl Read for OpenFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.source {
            Source::File(file) => file.read(buffer),
            Source::Symlink(target) => target.read(buffer),
        }
    }
}

/// Opens `name` in `directory`. A symlink fails with `ELOOP`.
pub(crate) fn open_for_reading(
    directory: BorrowedFd<'_>,
    name: &[u8],
) -> rustix::io::Result<OwnedFd> {
    // Without O_NONBLOCK, a FIFO that took the file's place would block the command.
    let flags =
        OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let open = || rustix::fs::openat(directory, name, flags, rustix::fs::Mode::empty());
    // An update holds a lease while it overwrites a file.
    for _ in 0..MAX_LEASE_WAIT_MILLISECONDS {
        match open() {
            Err(Errno::AGAIN) => std::thread::sleep(Duration::from_millis(1)),
            result => return result,
        }
    }
    open()
}

/// Opens `path`. Returns `None` if it is absent, a directory or a special file.
pub(crate) fn open_file(cursor: &mut DirectoryCursor<'_>, path: &[u8]) -> Result<Option<OpenFile>> {
    let system = cursor.disk.system;
    let (prefix, name) = split_path(path);
    let Some(directory) = cursor.find(prefix)? else {
        return Ok(None);
    };
    let (stat, source) = match open_for_reading(directory, name) {
        Ok(file) => (
            system.stat(file.as_fd()).in_operation("stat", path)?,
            Source::File(file.into()),
        ),
        Err(Errno::NOENT | Errno::NXIO) => return Ok(None),
        Err(Errno::LOOP) => {
            let Some(stat) = system.stat_at(directory, name).in_operation("stat", path)? else {
                return Ok(None);
            };
            let target = rustix::fs::readlinkat(directory, name, Vec::new())
                .in_operation("read symlink", path)?;
            (stat, Source::Symlink(Cursor::new(target.into_bytes())))
        }
        Err(error) => return Err(error).in_operation("open", path),
    };
    Ok(FileStat::get_mode(&stat).map(|mode| OpenFile { stat, mode, source }))
}

/// Returns the state that a commit would give `path`, and its fingerprint if that proves the content.
/// `read_time` is a reading of the file system's clock from before this call.
pub(crate) fn hash_path(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    read_time: Timestamp,
) -> Result<Option<(FileState, Option<Fingerprint>)>> {
    read_path(cursor, path, read_time, |file| hash_file(file))
}

/// As [`hash_path`], with `compute_content` reading the file.
pub(crate) fn read_path(
    cursor: &mut DirectoryCursor<'_>,
    path: &[u8],
    read_time: Timestamp,
    compute_content: impl FnOnce(&mut OpenFile) -> Result<Reference, HistoryError>,
) -> Result<Option<(FileState, Option<Fingerprint>)>> {
    let Some(mut file) = open_file(cursor, path)? else {
        return Ok(None);
    };
    file.wait_for_running_write();
    let mut fingerprint = file.stat.get_fingerprint_after_read(read_time);
    if fingerprint.is_some() && !file.expose_mapped_writes(cursor.disk, path)? {
        fingerprint = None;
    }
    let content = compute_content(&mut file).map_err(|error| Error::from_file_read(path, error))?;
    Ok(Some((
        FileState {
            mode: file.mode,
            content,
        },
        fingerprint,
    )))
}
