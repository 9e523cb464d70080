//! Reads regular files and symlinks alike.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::{OFlags, SeekFrom};
use rustix::io::Errno;
use weir_format::path::split_path;
use weir_format::{FileState, Mode, Reference};
use weir_history::{HistoryError, hash_file};

use super::{DirectoryCursor, FileStat, Fingerprint, Timestamp, has_writer};
use crate::error::IoContext;
use crate::{Error, Result};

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

    /// A store into a mapped page that is already dirty changes no timestamp, so while a file has a writer, its
    /// metadata proves nothing. A new mapping's first store does change them.
    fn is_known_to_have_writer(&self) -> bool {
        matches!(&self.source, Source::File(file) if has_writer(file.as_fd()).unwrap_or(false))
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
    rustix::fs::openat(directory, name, flags, rustix::fs::Mode::empty())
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
    let fingerprint = file
        .stat
        .get_fingerprint_after_read(read_time)
        .filter(|_| !file.is_known_to_have_writer());
    let content = compute_content(&mut file).map_err(|error| Error::from_file_read(path, error))?;
    Ok(Some((
        FileState {
            mode: file.mode,
            content,
        },
        fingerprint,
    )))
}
