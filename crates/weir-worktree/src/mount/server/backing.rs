//! The plain files that hold a mount's edits, named by number.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{AtFlags, Gid, OFlags, Stat, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT, Uid};
use weir_format::{FileState, Mode};
use weir_history::hash_file;
use weir_os::lease::has_writer;

use super::nodes::{Attributes, BackingId};
use crate::disk::FileStat;

pub(super) const BACKING_DIRECTORY: &str = "files";
/// The unit of `st_blocks`.
pub(super) const STAT_BLOCK_BYTES: u64 = 512;
pub(super) const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

pub(super) struct BackingFiles {
    directory: File,
    last_id: AtomicU64,
}

impl BackingFiles {
    /// Deletes the files that are not among `used_ids`, which a crash left.
    pub(super) fn open(directory: File, used_ids: &HashSet<BackingId>) -> io::Result<Self> {
        let files = Self {
            directory,
            last_id: AtomicU64::new(used_ids.iter().copied().max().unwrap_or(0)),
        };
        for entry in fs::read_dir(get_descriptor_path(&files.directory))? {
            if let Ok(id) = entry?.file_name().to_string_lossy().parse()
                && !used_ids.contains(&id)
            {
                files.last_id.fetch_max(id, Ordering::Relaxed);
                files.delete_file(id);
            }
        }
        Ok(files)
    }

    pub(super) fn directory(&self) -> BorrowedFd<'_> {
        self.directory.as_fd()
    }

    pub(super) fn get_path(&self, id: BackingId) -> PathBuf {
        get_descriptor_path(&self.directory).join(id.to_string())
    }

    /// Calls `create` with an unused id, and deletes what it has made if it fails.
    pub(super) fn create_file<T>(
        &self,
        create: impl FnOnce(BackingId) -> io::Result<T>,
    ) -> io::Result<T> {
        let id = self.last_id.fetch_add(1, Ordering::Relaxed) + 1;
        create(id).inspect_err(|_| self.delete_file(id))
    }

    pub(super) fn open_file(&self, id: BackingId, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.directory, id.to_string(), flags, 0o600.into())?.into())
    }

    pub(super) fn stat_file(&self, id: BackingId) -> io::Result<Stat> {
        Ok(rustix::fs::statat(
            &self.directory,
            id.to_string(),
            AtFlags::SYMLINK_NOFOLLOW,
        )?)
    }

    pub(super) fn has_holes(&self, id: BackingId) -> bool {
        self.stat_file(id)
            .is_ok_and(|stat| stat.st_blocks as u64 * STAT_BLOCK_BYTES < stat.st_size as u64)
    }

    /// Whether any process is known to have the file open or mapped for writing. The state must be locked, since
    /// [`Self::open_file`] fails for writing meanwhile.
    pub(super) fn has_writer(&self, id: BackingId) -> bool {
        let is_regular = |stat: Stat| stat.st_mode & libc::S_IFMT == libc::S_IFREG;
        self.stat_file(id).is_ok_and(is_regular)
            && self
                .open_file(id, OFlags::RDONLY)
                .is_ok_and(|file| has_writer(file.as_fd()).unwrap_or(false))
    }

    /// Sets the ctime to the present.
    pub(super) fn update_change_time(&self, id: BackingId) -> io::Result<()> {
        let [last_access, last_modification] =
            [UTIME_NOW, UTIME_OMIT].map(|tv_nsec| Timespec { tv_sec: 0, tv_nsec });
        self.set_times(
            id,
            &Timestamps {
                last_access,
                last_modification,
            },
        )
    }

    /// Returns the state that a commit would give the file, unless it is a special one.
    pub(super) fn hash_file(&self, id: BackingId) -> io::Result<Option<FileState>> {
        let Some(mode) = FileStat::from(self.stat_file(id)?).get_mode() else {
            return Ok(None);
        };
        let content = match mode {
            Mode::Symlink => hash_file(
                fs::read_link(self.get_path(id))?
                    .as_os_str()
                    .as_encoded_bytes(),
            ),
            Mode::File | Mode::Executable => hash_file(self.open_file(id, OFlags::RDONLY)?),
        };
        let content = content.map_err(io::Error::other)?;
        Ok(Some(FileState { mode, content }))
    }

    pub(super) fn set_owner(
        &self,
        id: BackingId,
        user_id: Option<u32>,
        group_id: Option<u32>,
    ) -> io::Result<()> {
        let (user, group) = (user_id.map(Uid::from_raw), group_id.map(Gid::from_raw));
        Ok(rustix::fs::chownat(
            &self.directory,
            id.to_string(),
            user,
            group,
            AtFlags::SYMLINK_NOFOLLOW,
        )?)
    }

    pub(super) fn set_permissions(&self, id: BackingId, permissions: u16) -> io::Result<()> {
        // `chmod` would follow a symlink, which has no permissions of its own.
        if self.stat_file(id)?.st_mode & libc::S_IFMT != libc::S_IFLNK {
            let mode = u32::from(permissions).into();
            rustix::fs::chmodat(&self.directory, id.to_string(), mode, AtFlags::empty())?;
        }
        Ok(())
    }

    pub(super) fn set_times(&self, id: BackingId, times: &Timestamps) -> io::Result<()> {
        Ok(rustix::fs::utimensat(
            &self.directory,
            id.to_string(),
            times,
            AtFlags::SYMLINK_NOFOLLOW,
        )?)
    }

    pub(super) fn set_attributes(&self, id: BackingId, attributes: Attributes) -> io::Result<()> {
        self.set_owner(id, Some(attributes.user_id), Some(attributes.group_id))?;
        self.set_permissions(id, attributes.permissions)?;
        let time = to_timespec(attributes.modified);
        self.set_times(
            id,
            &Timestamps {
                last_access: time,
                last_modification: time,
            },
        )
    }

    pub(super) fn sync_names(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    /// A file that stays is deleted by the next server.
    pub(super) fn delete_file(&self, id: BackingId) {
        let path = self.get_path(id);
        let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
    }
}

/// Returns a path of the open `file` that does not lead through the mount.
pub(in crate::mount) fn get_descriptor_path(file: &impl AsRawFd) -> PathBuf {
    format!("/proc/thread-self/fd/{}", file.as_raw_fd()).into()
}

pub(super) fn to_timespec(nanoseconds: i64) -> Timespec {
    Timespec {
        tv_sec: nanoseconds.div_euclid(NANOSECONDS_PER_SECOND),
        tv_nsec: nanoseconds.rem_euclid(NANOSECONDS_PER_SECOND),
    }
}

pub(super) fn to_nanoseconds(seconds: i64, nanoseconds: i64) -> i64 {
    seconds
        .saturating_mul(NANOSECONDS_PER_SECOND)
        .saturating_add(nanoseconds)
}

pub(super) fn to_attributes(stat: &Stat) -> Attributes {
    Attributes {
        permissions: stat.st_mode as u16 & 0o7777,
        user_id: stat.st_uid,
        group_id: stat.st_gid,
        modified: to_nanoseconds(stat.st_mtime, stat.st_mtime_nsec as i64),
        changed: to_nanoseconds(stat.st_ctime, stat.st_ctime_nsec as i64),
    }
}
