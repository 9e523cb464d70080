//! What each kind of file system reveals about the use of its files (journal/design/finding-changes.md).

use std::os::fd::BorrowedFd;

use rustix::fs::{AtFlags, StatxAttributes, StatxFlags};
use rustix::io::Errno;

/// The `statfs` types of ext2 to ext4, XFS, Btrfs, F2FS, ZFS and bcachefs.
const LOCAL_TYPES: [u32; 6] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0xf2f5_2010,
    0x2fc1_2fc1,
    0xca45_1a4e,
];
/// Those of tmpfs and ramfs.
const MEMORY_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];
const OVERLAY_TYPE: u32 = 0x794c_7630;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileSystem {
    /// On a block device of this kernel.
    Local,
    Memory,
    /// A mapping belongs to the file of a layer, so neither a lease nor inotify reveals it.
    Overlay,
    /// An overlay whose upper layer is not known to write pages back, so it may be in memory.
    OverlayOnMemory,
    /// The mount of a mounted tree, whose pages are written back before each scan.
    MountedTree,
    /// NFS, FUSE, 9p, virtiofs and others, which may be changed from elsewhere.
    Other,
}

impl FileSystem {
    /// Returns the kind that holds `file`. Every overlay is [`Self::Overlay`].
    pub(crate) fn read(file: BorrowedFd<'_>) -> rustix::io::Result<Self> {
        Ok(match rustix::fs::fstatfs(file)?.f_type as u32 {
            OVERLAY_TYPE => Self::Overlay,
            number if LOCAL_TYPES.contains(&number) => Self::Local,
            number if MEMORY_TYPES.contains(&number) => Self::Memory,
            _ => Self::Other,
        })
    }

    /// Whether leases and inotify reveal every descriptor and mapping of a file.
    pub(crate) fn reveals_open_files(self) -> bool {
        matches!(self, Self::Local | Self::Memory)
    }

    /// Whether the first store through a new mapping changes the file's timestamps. Where pages are never written
    /// back, reading one already maps it writable.
    pub(crate) fn has_reliable_timestamps(self) -> bool {
        !matches!(self, Self::Memory | Self::OverlayOnMemory)
    }
}

/// Returns whether something is mounted on `name` in `directory`. Linux does not tell before 5.8.
pub(crate) fn is_mount_point(directory: BorrowedFd<'_>, name: &[u8]) -> rustix::io::Result<bool> {
    match rustix::fs::statx(
        directory,
        name,
        AtFlags::SYMLINK_NOFOLLOW,
        StatxFlags::empty(),
    ) {
        Ok(stat) => Ok(stat.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)),
        Err(Errno::NOENT | Errno::NOSYS) => Ok(false),
        Err(error) => Err(error),
    }
}
