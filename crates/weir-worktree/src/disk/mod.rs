//! File system access that never follows a symlink below the root.

mod cursor;
mod file_system;
mod mount_points;
mod page_cache;
mod read;
mod stat;
mod subtree;

use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};

use weir_os::threads::{ThreadCount, map_parallel};

pub(crate) use self::cursor::{DirectoryCursor, Lookup, list_directory, open_directory};
pub(crate) use self::file_system::{FileSystem, is_mount_point};
use self::mount_points::MountPointCache;
pub(crate) use self::mount_points::{has_mount_table_changed, select_mount_points};
pub(crate) use self::page_cache::{
    CacheIdentity, CacheState, evict_pages, is_page_cached, mark_pages_dirty, read_superblock_id,
    write_back_pages,
};
pub(crate) use self::read::{hash_path, open_file, open_for_reading, read_path};
pub(crate) use self::stat::{FileStat, Fingerprint, Timestamp};
pub(crate) use self::subtree::list_subtree;
use crate::Result;
use crate::error::IoContext;
use crate::system::System;
pub(crate) use weir_os::lease::{has_writer, try_take_write_lease};

/// The open root directory of some files.
pub(crate) struct Disk {
    pub(crate) root_path: PathBuf,
    root: File,
    pub(crate) system: &'static dyn System,
    pub(crate) device: u64,
    /// That of the root. Another may be mounted below it.
    pub file_system: FileSystem,
    mount_point_cache: MountPointCache,
}

impl Disk {
    pub(crate) fn open(root_path: &Path, system: &'static dyn System) -> Result<Self> {
        let root = File::open(root_path).at_path("open", root_path)?;
        let device = system.stat(root.as_fd()).at_path("stat", root_path)?.device;
        let file_system = system
            .read_file_system(root.as_fd())
            .at_path("stat the file system of", root_path)?;
        Ok(Self {
            root_path: root_path.to_owned(),
            root,
            system,
            device,
            file_system,
            mount_point_cache: MountPointCache::default(),
        })
    }

    /// Finds out whether the upper layer of an overlay writes pages back. `upper_file` is a regular file in it.
    pub(crate) fn examine_upper_layer(&mut self, upper_file: BorrowedFd<'_>) {
        if self.file_system == FileSystem::Overlay && write_back_pages(upper_file).is_err() {
            self.file_system = FileSystem::OverlayOnMemory;
        }
    }

    /// Whether every write is known to change the fingerprint of the file with `stat`, without a system call.
    pub(crate) fn has_reliable_timestamps(&self, stat: &FileStat) -> bool {
        stat.device == self.device && self.file_system.has_reliable_timestamps()
    }

    /// Returns the file system of `path`, which has `stat`. `descriptor` is that of the file or of its directory.
    pub(crate) fn get_file_system(
        &self,
        descriptor: BorrowedFd<'_>,
        path: &[u8],
        stat: &FileStat,
    ) -> Result<FileSystem> {
        if stat.device == self.device {
            return Ok(self.file_system);
        }
        match self
            .system
            .read_file_system(descriptor)
            .in_operation("stat the file system of", path)?
        {
            // A file of an overlay may have the device number of its layer.
            FileSystem::Overlay if self.file_system == FileSystem::OverlayOnMemory => {
                Ok(self.file_system)
            }
            file_system => Ok(file_system),
        }
    }

    pub(crate) fn root(&self) -> BorrowedFd<'_> {
        self.root.as_fd()
    }

    pub(crate) fn create_cursor(&self) -> DirectoryCursor<'_> {
        DirectoryCursor::new(self)
    }

    /// Allows one thread for every `items_per_thread` of `item_count` items.
    pub(crate) fn limit_threads(&self, item_count: usize, items_per_thread: usize) -> ThreadCount {
        let max_count = self.system.get_max_thread_count();
        ThreadCount::Measured {
            max_count: max_count.min(item_count / items_per_thread),
        }
    }

    /// Calls `process` on each item with its thread's cursor, and returns the results in the order of `items`.
    pub(crate) fn map_with_cursors<'a, Item: Sync, Output: Send>(
        &self,
        items: &'a [Item],
        items_per_thread: usize,
        process: impl Fn(&mut DirectoryCursor<'_>, &'a Item) -> Result<Output> + Sync,
    ) -> Result<Vec<Output>> {
        let thread_count = self.limit_threads(items.len(), items_per_thread);
        map_parallel(items, thread_count, || self.create_cursor(), process)
    }
}
