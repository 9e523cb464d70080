//! The calls to the operating system whose failures, crashes and timing the working tree must withstand.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;

use rustix::fs::inotify::{self, WatchFlags};
use rustix::fs::{AtFlags, OFlags, RenameFlags, Timestamps};
use rustix::io::{Errno, Result};
use rustix::process::{Resource, getrlimit};
use weir_format::limits::MAX_WORKING_TREE_THREAD_COUNT;
use weir_os::files::allow_absence;
use weir_os::threads::get_core_count;

use crate::disk::{FileStat, FileSystem, read_superblock_id};
use crate::scan::notifier::{Fanotify, WatchTarget};

/// Even on fewer cores a long step has this many threads, since some wait for uncached inodes and blobs
/// (journal/design/checkout-writes.md).
const MIN_THREAD_LIMIT: usize = 6;

/// The operating system of a working tree. Tests simulate one that is killed, loses power or has a coarse clock.
pub(crate) trait System: Sync {
    fn stat(&self, file: BorrowedFd<'_>) -> Result<FileStat>;

    /// Returns the metadata of `name` in `directory` without following a symlink, or `None` if it does not exist.
    fn stat_at(&self, directory: BorrowedFd<'_>, name: &[u8]) -> Result<Option<FileStat>>;

    /// Creates the regular file `name`, which must not exist, and opens it for writing.
    fn create_file(&self, directory: BorrowedFd<'_>, name: &[u8], mode: u32) -> Result<File>;

    fn create_symlink(&self, directory: BorrowedFd<'_>, name: &[u8], target: &[u8]) -> Result<()>;

    fn write_content(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()>;

    fn set_length(&self, file: &File, length: u64) -> io::Result<()>;

    fn set_times(&self, file: &File, times: &Timestamps) -> Result<()>;

    fn unlink(&self, directory: BorrowedFd<'_>, name: &[u8], flags: AtFlags) -> Result<()>;

    /// Moves `name` from the directory `source` to `target`, where it must not exist.
    fn move_entry(&self, source: BorrowedFd<'_>, target: BorrowedFd<'_>, name: &[u8])
    -> Result<()>;

    /// Writes `bytes` at the start of a journal file.
    fn write_journal(&self, file: &File, bytes: &[u8]) -> io::Result<()>;

    fn sync_journal(&self, file: &File) -> io::Result<()>;

    fn sync_file(&self, file: BorrowedFd<'_>) -> Result<()>;

    /// Syncs each of `files`, in any order, and returns the results in their order.
    fn sync_files(&self, files: &[OwnedFd]) -> Vec<Result<()>>;

    /// Writes the dirty pages of `files` to the device, but no metadata, and does not flush the device's cache.
    /// Like an fsync, it reports a writeback error once.
    fn write_back_files(&self, files: &[OwnedFd]) -> io::Result<()>;

    /// Returns whether the call has ended within `get_timeout()`, which may change meanwhile.
    fn sync_file_system(
        &self,
        file: BorrowedFd<'_>,
        get_timeout: &dyn Fn() -> std::time::Duration,
    ) -> Result<bool>;

    /// Returns the size of the dirty pages of the whole machine.
    fn read_dirty_bytes(&self) -> Option<u64>;

    /// Returns bytes that differ after each boot.
    fn read_boot_id(&self) -> io::Result<Vec<u8>>;

    /// See [`read_superblock_id`].
    fn read_superblock_id(&self, device: u64) -> Option<u64>;

    fn read_file_system(&self, file: BorrowedFd<'_>) -> Result<FileSystem>;

    /// Watches the inode of the open file or directory `target`, and returns the watch descriptor.
    fn add_watch(
        &self,
        inotify: BorrowedFd<'_>,
        target: BorrowedFd<'_>,
        flags: WatchFlags,
    ) -> Result<i32>;

    /// Fails unless the process may have any number of fanotify marks.
    fn open_fanotify(&self, target: WatchTarget) -> Result<Fanotify>;

    /// Opens a file that `poll` reports once after any mount or unmount.
    fn open_mount_table(&self) -> io::Result<File>;

    /// Returns the user's limit of inotify watches.
    fn read_watch_limit(&self) -> io::Result<usize>;

    /// Opens files that processes in other containers of this kernel can open too, and so lock against each other.
    fn open_shared_files(&self) -> io::Result<Vec<File>>;

    /// Returns how many threads one command may use.
    fn get_max_thread_count(&self) -> usize;

    /// Returns how many descriptors the process may have open, unless that is unlimited.
    fn get_descriptor_limit(&self) -> Option<u64>;
}

/// The real [`System`].
pub(crate) struct Linux;

impl System for Linux {
    fn stat(&self, file: BorrowedFd<'_>) -> Result<FileStat> {
        rustix::fs::fstat(file).map(FileStat::from)
    }

    fn stat_at(&self, directory: BorrowedFd<'_>, name: &[u8]) -> Result<Option<FileStat>> {
        match rustix::fs::statat(directory, name, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(stat) => Ok(Some(stat.into())),
            Err(Errno::NOENT) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn create_file(&self, directory: BorrowedFd<'_>, name: &[u8], mode: u32) -> Result<File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        rustix::fs::openat(directory, name, flags, mode.into()).map(File::from)
    }

    fn create_symlink(&self, directory: BorrowedFd<'_>, name: &[u8], target: &[u8]) -> Result<()> {
        rustix::fs::symlinkat(target, directory, name)
    }

    fn write_content(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        file.write_all_at(bytes, offset)
    }

    fn set_length(&self, file: &File, length: u64) -> io::Result<()> {
        file.set_len(length)
    }

    fn set_times(&self, file: &File, times: &Timestamps) -> Result<()> {
        rustix::fs::futimens(file, times)
    }

    fn unlink(&self, directory: BorrowedFd<'_>, name: &[u8], flags: AtFlags) -> Result<()> {
        rustix::fs::unlinkat(directory, name, flags)
    }

    fn move_entry(
        &self,
        source: BorrowedFd<'_>,
        target: BorrowedFd<'_>,
        name: &[u8],
    ) -> Result<()> {
        rustix::fs::renameat_with(source, name, target, name, RenameFlags::NOREPLACE)
    }

    fn write_journal(&self, file: &File, bytes: &[u8]) -> io::Result<()> {
        file.write_all_at(bytes, 0)
    }

    fn sync_journal(&self, file: &File) -> io::Result<()> {
        file.sync_data()
    }

    fn sync_file(&self, file: BorrowedFd<'_>) -> Result<()> {
        rustix::fs::fsync(file)
    }

    /// Concurrent fsyncs share their journal commits and the flushes of the device's cache.
    fn sync_files(&self, files: &[OwnedFd]) -> Vec<Result<()>> {
        std::thread::scope(|scope| {
            let mut jobs = Vec::new();
            for (index, file) in files.iter().enumerate() {
                let sync_file = || self.sync_file(file.as_fd());
                let thread =
                    (index > 0).then(|| std::thread::Builder::new().spawn_scoped(scope, sync_file));
                jobs.push((thread, sync_file));
            }
            jobs.into_iter()
                .map(|(thread, sync_file)| match thread {
                    Some(Ok(thread)) => thread.join().expect("an fsync does not panic"),
                    _ => sync_file(),
                })
                .collect()
        })
    }

    fn write_back_files(&self, files: &[OwnedFd]) -> io::Result<()> {
        for flags in [
            libc::SYNC_FILE_RANGE_WRITE,
            libc::SYNC_FILE_RANGE_WAIT_BEFORE,
        ] {
            for file in files {
                // SAFETY: `file` is open, and the call takes no pointer.
                if unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } != 0 {
                    return Err(io::Error::last_os_error());
                }
            }
        }
        Ok(())
    }

    fn sync_file_system(
        &self,
        file: BorrowedFd<'_>,
        get_timeout: &dyn Fn() -> std::time::Duration,
    ) -> Result<bool> {
        match weir_os::file_system_sync::sync_file_system(file, get_timeout)
            .map_err(|error| Errno::from_io_error(&error))
        {
            Ok(()) => Ok(true),
            Err(Some(errno)) => Err(errno),
            // Only the timeout has no error number.
            Err(None) => Ok(false),
        }
    }

    fn read_dirty_bytes(&self) -> Option<u64> {
        let text = std::fs::read_to_string("/proc/meminfo").ok()?;
        let value = text.lines().find_map(|line| line.strip_prefix("Dirty:"))?;
        Some(value.strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10)
    }

    fn read_boot_id(&self) -> io::Result<Vec<u8>> {
        std::fs::read("/proc/sys/kernel/random/boot_id")
    }

    fn read_superblock_id(&self, device: u64) -> Option<u64> {
        read_superblock_id(device)
    }

    fn read_file_system(&self, file: BorrowedFd<'_>) -> Result<FileSystem> {
        FileSystem::read(file)
    }

    fn add_watch(
        &self,
        inotify: BorrowedFd<'_>,
        target: BorrowedFd<'_>,
        flags: WatchFlags,
    ) -> Result<i32> {
        let path = format!("/proc/self/fd/{}", target.as_raw_fd());
        inotify::add_watch(inotify, path, flags)
    }

    fn open_fanotify(&self, target: WatchTarget) -> Result<Fanotify> {
        Fanotify::open(&Self, target, 0, rustix::process::getpid().as_raw_pid())
    }

    fn open_mount_table(&self) -> io::Result<File> {
        File::open("/proc/self/mountinfo")
    }

    fn read_watch_limit(&self) -> io::Result<usize> {
        let text = std::fs::read_to_string("/proc/sys/fs/inotify/max_user_watches")?;
        text.trim().parse().map_err(io::Error::other)
    }

    /// Each mount of `/proc` has its own inodes, but a namespace has one. Containers nearly always share the user
    /// namespace, in which watches are counted, or the time namespace.
    fn open_shared_files(&self) -> io::Result<Vec<File>> {
        let mut files = Vec::new();
        for path in ["/proc/self/ns/user", "/proc/self/ns/time"] {
            files.extend(allow_absence(File::open(path))?);
        }
        Ok(files)
    }

    fn get_descriptor_limit(&self) -> Option<u64> {
        getrlimit(Resource::Nofile).current
    }

    fn get_max_thread_count(&self) -> usize {
        get_core_count().clamp(MIN_THREAD_LIMIT, MAX_WORKING_TREE_THREAD_COUNT)
    }
}
