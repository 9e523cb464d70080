//! Controls the cached pages of a file, and tells whether the cache has survived.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use memmap2::{Advice, MmapRaw};
use rustix::fs::{major, minor};
use xxhash_rust::xxh3::xxh3_64;

use super::{Disk, FileSystem};

/// `FS_IOC_FIEMAP` and `FIEMAP_FLAG_SYNC`, from `<linux/fs.h>` and `<linux/fiemap.h>`.
const FIEMAP_REQUEST: u32 = 0xc020_660b;
const FIEMAP_FLAG_SYNC: u32 = 1;

/// The same on all architectures. The `libc` crate lacks it.
const SYS_CACHESTAT: libc::c_long = 451;

/// The header of `struct fiemap`.
#[repr(C)]
#[derive(Default)]
struct ExtentRequest {
    start: u64,
    length: u64,
    flags: u32,
    mapped_extent_count: u32,
    extent_count: u32,
    reserved: u32,
}

/// Writes the dirty pages of `file` back, which makes the next store through any mapping change its timestamps.
/// Unlike `fdatasync` this flushes no device cache, and unlike `sync_file_range` it reaches an overlay's upper file.
pub(crate) fn write_back_pages(file: BorrowedFd<'_>) -> io::Result<()> {
    let mut request = ExtentRequest {
        length: 1,
        flags: FIEMAP_FLAG_SYNC,
        ..ExtentRequest::default()
    };
    // SAFETY: `file` is open. With an extent count of 0, the kernel reads and writes only the header.
    if unsafe { libc::ioctl(file.as_raw_fd(), FIEMAP_REQUEST as _, &raw mut request) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}

/// Returns whether the page of `file` at `offset` is known to be cached. Linux does not tell before 6.5.
pub(crate) fn is_page_cached(file: BorrowedFd<'_>, offset: u64) -> bool {
    let range = [offset, 1];
    let mut page_counts = [0_u64; 5];
    // SAFETY: `file` is open, and the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
    let status = unsafe {
        libc::syscall(
            SYS_CACHESTAT,
            file.as_raw_fd(),
            &raw const range,
            &raw mut page_counts,
            0,
        )
    };
    status == 0 && page_counts[0] > 0
}

/// Drops the clean pages of `file` that no process has mapped, so that the next read shows what the device holds.
pub(crate) fn evict_pages(file: BorrowedFd<'_>) -> rustix::io::Result<()> {
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)
}

/// Makes the next fsync write every page of `file`, which is open for reading and writing. No byte is stored, so
/// this cannot undo another process's write.
pub(crate) fn mark_pages_dirty(file: &File) -> io::Result<()> {
    if file.metadata()?.len() == 0 {
        return Ok(());
    }
    MmapRaw::map_raw(file)?.advise(Advice::PopulateWrite)
}

/// Identifies the page cache that holds a tree's unsynced writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CacheIdentity {
    /// A hash of the boot id, or 0 if that cannot be read.
    pub boot_hash: u64,
    /// See [`read_superblock_id`], or 0.
    pub superblock_id: u64,
}

/// What has become of the unsynced writes of an earlier process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CacheState {
    Intact,
    /// The kernel has kept running, and does not tell whether the file system has.
    Unknown,
    /// The machine was restarted, or the file system unmounted, perhaps without writing them.
    Lost,
}

impl CacheIdentity {
    pub(crate) fn read(disk: &Disk) -> Self {
        let superblock_id = match disk.file_system {
            // It loses everything or nothing.
            FileSystem::Memory => Some(1),
            _ => disk.system.read_superblock_id(disk.device),
        };
        Self {
            boot_hash: disk.system.read_boot_id().map_or(0, |id| xxh3_64(&id)),
            superblock_id: superblock_id.unwrap_or(0),
        }
    }

    pub(crate) fn compare_with(self, earlier: Self) -> CacheState {
        if self.boot_hash == 0 || self.boot_hash != earlier.boot_hash {
            CacheState::Lost
        } else if self.superblock_id == 0 || earlier.superblock_id == 0 {
            CacheState::Unknown
        } else if self.superblock_id == earlier.superblock_id {
            CacheState::Intact
        } else {
            CacheState::Lost
        }
    }
}

/// Returns a number that is the same for all mounts of `device`, and changes after the last of them has ended.
/// It is the inode number of the file system's directory in sysfs, which are not reused.
pub(crate) fn read_superblock_id(device: u64) -> Option<u64> {
    let device_path = fs::read_link(format!(
        "/sys/dev/block/{}:{}",
        major(device),
        minor(device)
    ))
    .ok()?;
    let device_name = device_path.file_name()?;
    ["/sys/fs/ext4", "/sys/fs/xfs", "/sys/fs/f2fs"]
        .iter()
        .find_map(|parent| fs::metadata(Path::new(parent).join(device_name)).ok())
        .map(|metadata| metadata.ino())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_is_intact_only_with_the_same_boot_and_superblock() {
        let identify = |(boot_hash, superblock_id)| CacheIdentity {
            boot_hash,
            superblock_id,
        };
        for (earlier, current, expected) in [
            ((1, 5), (1, 5), CacheState::Intact),
            ((1, 5), (1, 6), CacheState::Lost),
            ((1, 5), (2, 5), CacheState::Lost),
            ((0, 5), (0, 5), CacheState::Lost),
            ((1, 0), (1, 0), CacheState::Unknown),
            ((1, 5), (1, 0), CacheState::Unknown),
        ] {
            assert_eq!(identify(current).compare_with(identify(earlier)), expected);
        }
    }
}
