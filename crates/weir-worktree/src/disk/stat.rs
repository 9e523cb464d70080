//! File metadata, and the rules for when unchanged metadata proves unchanged content.

use std::num::NonZeroU64;
use std::sync::LazyLock;

use rustix::fs::{FileType, Stat};
use weir_format::Mode;

use crate::mount::MountedStat;

/// Nanoseconds since the Unix epoch, by the file system's clock.
pub(crate) type Timestamp = i128;

const NANOSECONDS_PER_SECOND: Timestamp = 1_000_000_000;
/// A `write` sets the timestamps before it copies its data. Where a reader cannot wait for it, it gets this long.
const WRITE_MARGIN_NANOSECONDS: Timestamp = 20_000_000;
/// The coarsest timestamp granularity of a Linux file system (FAT).
const COARSEST_TICK_NANOSECONDS: Timestamp = 2 * NANOSECONDS_PER_SECOND;

/// A hash of a file's inode number, size, permissions, mtime and ctime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fingerprint(pub NonZeroU64);

/// The fields of `stat` that the working tree uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FileStat {
    pub size: u64,
    pub device: u64,
    pub inode: u64,
    raw_mode: u32,
    is_hard_linked: bool,
    owner_id: u32,
    pub modified: Timestamp,
    pub changed: Timestamp,
}

impl From<Stat> for FileStat {
    fn from(stat: Stat) -> Self {
        Self {
            size: stat.st_size as u64,
            device: stat.st_dev,
            inode: stat.st_ino,
            raw_mode: stat.st_mode,
            is_hard_linked: stat.st_nlink > 1,
            owner_id: stat.st_uid,
            modified: stat.st_mtime as Timestamp * NANOSECONDS_PER_SECOND
                + stat.st_mtime_nsec as Timestamp,
            changed: stat.st_ctime as Timestamp * NANOSECONDS_PER_SECOND
                + stat.st_ctime_nsec as Timestamp,
        }
    }
}

impl From<MountedStat> for FileStat {
    fn from(stat: MountedStat) -> Self {
        let file_type = match stat.file.mode {
            Mode::Symlink => FileType::Symlink,
            Mode::File | Mode::Executable => FileType::RegularFile,
        };
        Self {
            size: stat.size,
            device: stat.device,
            inode: stat.inode,
            raw_mode: file_type.as_raw_mode() | u32::from(stat.permissions),
            is_hard_linked: false,
            owner_id: stat.user_id,
            modified: stat.modified.into(),
            changed: stat.changed.into(),
        }
    }
}

impl FileStat {
    /// Returns the manifest mode, or `None` for a directory or a special file.
    pub(crate) fn get_mode(&self) -> Option<Mode> {
        match FileType::from_raw_mode(self.raw_mode) {
            FileType::RegularFile if self.raw_mode & 0o100 != 0 => Some(Mode::Executable),
            FileType::RegularFile => Some(Mode::File),
            FileType::Symlink => Some(Mode::Symlink),
            _ => None,
        }
    }

    /// Returns the inode number of a regular file. Only such a file has pages to lose.
    pub(crate) fn get_regular_inode(&self) -> Option<u64> {
        (FileType::from_raw_mode(self.raw_mode) == FileType::RegularFile).then_some(self.inode)
    }

    pub(crate) fn is_directory(&self) -> bool {
        FileType::from_raw_mode(self.raw_mode) == FileType::Directory
    }

    pub(crate) fn is_device(&self) -> bool {
        matches!(
            FileType::from_raw_mode(self.raw_mode),
            FileType::CharacterDevice | FileType::BlockDevice
        )
    }

    /// Whether this is a file with more than one name.
    pub(crate) fn is_hard_linked(&self) -> bool {
        self.is_hard_linked && !self.is_directory()
    }

    /// Whether this process owns the file and the owner may write it.
    pub(crate) fn is_writable_as_owner(&self) -> bool {
        static USER_ID: LazyLock<u32> = LazyLock::new(|| rustix::process::geteuid().as_raw());
        self.raw_mode & 0o200 != 0 && self.owner_id == *USER_ID
    }

    pub(crate) fn get_fingerprint(&self) -> Fingerprint {
        let fields = [
            self.inode,
            self.size,
            self.raw_mode.into(),
            self.modified as u64,
            self.changed as u64,
        ];
        let hash = xxhash_rust::xxh3::xxh3_64(fields.map(u64::to_le_bytes).as_flattened());
        Fingerprint(NonZeroU64::new(hash).unwrap_or(NonZeroU64::MIN))
    }

    /// Returns the fingerprint of a file whose content was read after the file system's clock showed `read_time`,
    /// unless a later edit could fall in the tick of the last one and leave the fingerprint as it is.
    pub(crate) fn get_fingerprint_after_read(&self, read_time: Timestamp) -> Option<Fingerprint> {
        let tick = if self.changed % NANOSECONDS_PER_SECOND == 0 {
            COARSEST_TICK_NANOSECONDS
        } else {
            0
        };
        (self.changed + tick + WRITE_MARGIN_NANOSECONDS < read_time).then(|| self.get_fingerprint())
    }

    /// Returns the fingerprint of a file that was just written and then given an explicit mtime. Any later write
    /// makes mtime and ctime equal, so if they differ now, even a write in this tick changes the fingerprint.
    pub(crate) fn get_fingerprint_after_write(&self) -> Option<Fingerprint> {
        (self.modified != self.changed).then(|| self.get_fingerprint())
    }

    /// Whether the inode may have changed after the file system's clock showed `time`. Within that tick, a write
    /// makes mtime and ctime equal, and an update leaves them different.
    pub(crate) fn is_changed_since(&self, time: Timestamp) -> bool {
        self.changed > time || self.changed == time && self.modified == time
    }

    /// Whether `later` shows the same, unmodified file. Unlinking another name of a file changes only its ctime.
    pub(crate) fn is_unmodified(&self, later: &Self) -> bool {
        *self
            == if self.is_hard_linked {
                Self {
                    changed: self.changed,
                    is_hard_linked: true,
                    ..*later
                }
            } else {
                *later
            }
    }
}
