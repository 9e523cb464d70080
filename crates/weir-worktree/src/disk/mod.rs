//! File system access that never follows a symlink below the root.

mod cursor;
mod read;
mod stat;
mod subtree;
mod writers;

use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};

use weir_os::threads::{ThreadCount, map_parallel};

pub(crate) use self::cursor::{DirectoryCursor, Lookup, list_directory, open_directory};
pub(crate) use self::read::{hash_path, open_file, open_for_reading, read_path};
pub(crate) use self::stat::{FileStat, Fingerprint, Timestamp};
pub(crate) use self::subtree::list_subtree;
pub(crate) use self::writers::{check_file_system_is_local, has_writer};
use crate::Result;
use crate::error::IoContext;
use crate::system::System;

/// The open root directory of some files.
pub(crate) struct Disk {
    pub(crate) root_path: PathBuf,
    root: File,
    pub(crate) system: &'static dyn System,
}

impl Disk {
    pub(crate) fn open(root_path: &Path, system: &'static dyn System) -> Result<Self> {
        Ok(Self {
            root_path: root_path.to_owned(),
            root: File::open(root_path).at_path("open", root_path)?,
            system,
        })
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
