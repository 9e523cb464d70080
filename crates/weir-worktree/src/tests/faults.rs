//! Fault injection. The state is per thread: a simulated tree is small enough to be processed on the test's thread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::UNIX_EPOCH;

use rustix::fs::inotify::WatchFlags;
use rustix::fs::{AtFlags, Timestamps};
use rustix::io::{Errno, Result};

use crate::disk::{FileStat, FileSystem, Timestamp};
use crate::scan::notifier::{Fanotify, WatchTarget};
use crate::system::{Linux, System};

pub(crate) const PAGE_BYTES: usize = 4096;

/// What happens at a fault point.
pub(crate) enum Fault {
    /// Unwinds with [`Killed`], so that no error handling runs.
    Kill,
    /// Fails as a full disk does.
    DiskFull,
    /// Runs the function, as another process would.
    Run(Box<dyn FnOnce()>),
}

/// The panic payload of [`Fault::Kill`].
pub(crate) struct Killed;

#[derive(Default)]
pub(crate) struct Faults {
    /// Whether syncs are recorded here instead of reaching the disk.
    pub is_simulating: bool,
    /// A fault, and how many fault points pass before it.
    pub scheduled: Option<(usize, Fault)>,
    pub boot_count: u64,
    /// What identifies the mounted file system, if anything does.
    pub superblock_id: Option<u64>,
    /// The kind of every file system, if it is not [`FileSystem::Local`].
    pub file_system: Option<FileSystem>,
    /// Whether the next sync of the tree's files fails.
    pub has_writeback_error: bool,
    /// The next write of a file's content fails after this many bytes.
    pub short_write_length: Option<usize>,
    /// The inode number and the ctime of each simulated change, with the mtime and ctime that it reads as.
    pub hidden_changes: BTreeMap<(u64, Timestamp), [Timestamp; 2]>,
    pub file_sync_count: usize,
    pub file_system_sync_count: usize,
    /// The size of other processes' dirty pages.
    pub dirty_bytes: u64,
    /// A sync of over half this many files at once panics.
    pub descriptor_limit: Option<u64>,
    /// How many more directories and files can be watched.
    pub remaining_watch_count: Option<usize>,
    /// The granularity of file timestamps.
    pub tick_nanoseconds: Option<Timestamp>,
    /// The content of each journal file at its last fsync, by inode number.
    pub synced_journals: BTreeMap<u64, Vec<u8>>,
}

thread_local! {
    pub static FAULTS: RefCell<Faults> = RefCell::default();
    /// Whether new watchers learn of no mount. Those of concurrent tests would make them repeat their scans.
    pub static HIDES_MOUNTS: Cell<bool> = const { Cell::new(false) };
    static MAY_USE_FANOTIFY: Cell<bool> = const { Cell::new(false) };
}

/// Runs `test` with trees that are watched through fanotify, and not inotify.
pub(crate) fn run_with_fanotify(test: impl FnOnce()) {
    match Linux.open_fanotify(WatchTarget::Directories) {
        Ok(_) => MAY_USE_FANOTIFY.set(true),
        Err(error) => return report_skip(&format!("this user cannot use fanotify: {error}")),
    }
    test();
    MAY_USE_FANOTIFY.set(false);
}

fn reach_fault_point() -> Result<()> {
    let fault = FAULTS.with_borrow_mut(|faults| match &mut faults.scheduled {
        Some((0, _)) => faults.scheduled.take(),
        Some((remaining_count, _)) => {
            *remaining_count -= 1;
            None
        }
        None => None,
    });
    match fault {
        None => Ok(()),
        Some((_, Fault::Kill)) => std::panic::resume_unwind(Box::new(Killed)),
        Some((_, Fault::DiskFull)) => Err(Errno::NOSPC),
        Some((_, Fault::Run(function))) => {
            function();
            Ok(())
        }
    }
}

/// Like the kernel, this reports an error once.
fn take_writeback_error() -> Result<()> {
    if FAULTS.with_borrow_mut(|faults| std::mem::take(&mut faults.has_writeback_error)) {
        return Err(Errno::IO);
    }
    Ok(())
}

fn is_simulating() -> bool {
    FAULTS.with_borrow(|faults| faults.is_simulating)
}

fn adjust_timestamps(mut stat: FileStat) -> FileStat {
    let key = (stat.inode, stat.changed);
    if let Some([modified, changed]) =
        FAULTS.with_borrow(|faults| faults.hidden_changes.get(&key).copied())
    {
        stat.modified = modified;
        stat.changed = changed;
    }
    if let Some(tick) = FAULTS.with_borrow(|faults| faults.tick_nanoseconds) {
        stat.modified -= stat.modified % tick;
        stat.changed -= stat.changed % tick;
    }
    stat
}

/// [`Linux`], with a fault point before each change and the other effects of [`FAULTS`].
pub(crate) struct SimulatedSystem;

impl System for SimulatedSystem {
    fn stat(&self, file: BorrowedFd<'_>) -> Result<FileStat> {
        Linux.stat(file).map(adjust_timestamps)
    }

    fn stat_at(&self, directory: BorrowedFd<'_>, name: &[u8]) -> Result<Option<FileStat>> {
        Ok(Linux.stat_at(directory, name)?.map(adjust_timestamps))
    }

    fn create_file(&self, directory: BorrowedFd<'_>, name: &[u8], mode: u32) -> Result<File> {
        reach_fault_point()?;
        Linux.create_file(directory, name, mode)
    }

    fn create_symlink(&self, directory: BorrowedFd<'_>, name: &[u8], target: &[u8]) -> Result<()> {
        reach_fault_point()?;
        Linux.create_symlink(directory, name, target)
    }

    /// Splits the write at its first page, with a fault point before each part.
    fn write_content(&self, file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        if let Some(length) = FAULTS.with_borrow_mut(|faults| faults.short_write_length.take()) {
            Linux.write_content(file, &bytes[..length], offset)?;
            reach_fault_point()?;
            return Err(Errno::FBIG.into());
        }
        let length = bytes.len().min(PAGE_BYTES - offset as usize % PAGE_BYTES);
        reach_fault_point()?;
        Linux.write_content(file, &bytes[..length], offset)?;
        reach_fault_point()?;
        Linux.write_content(file, &bytes[length..], offset + length as u64)
    }

    fn set_length(&self, file: &File, length: u64) -> io::Result<()> {
        reach_fault_point()?;
        Linux.set_length(file, length)
    }

    fn set_times(&self, file: &File, times: &Timestamps) -> Result<()> {
        reach_fault_point()?;
        Linux.set_times(file, times)
    }

    fn unlink(&self, directory: BorrowedFd<'_>, name: &[u8], flags: AtFlags) -> Result<()> {
        reach_fault_point()?;
        Linux.unlink(directory, name, flags)
    }

    fn move_entry(
        &self,
        source: BorrowedFd<'_>,
        target: BorrowedFd<'_>,
        name: &[u8],
    ) -> Result<()> {
        reach_fault_point()?;
        Linux.move_entry(source, target, name)
    }

    fn write_journal(&self, file: &File, bytes: &[u8]) -> io::Result<()> {
        reach_fault_point()?;
        Linux.write_journal(file, bytes)
    }

    fn sync_journal(&self, file: &File) -> io::Result<()> {
        if !is_simulating() {
            return Linux.sync_journal(file);
        }
        // A failed fsync leaves the pages clean, so no later one writes them until the file is written again. The
        // modification time marks that state.
        reach_fault_point().inspect_err(|_| file.set_modified(UNIX_EPOCH).unwrap())?;
        let metadata = file.metadata()?;
        if metadata.modified()? == UNIX_EPOCH {
            return Ok(());
        }
        let mut content = vec![0; metadata.len() as usize];
        file.read_exact_at(&mut content, 0)?;
        FAULTS.with_borrow_mut(|faults| faults.synced_journals.insert(metadata.ino(), content));
        Ok(reach_fault_point()?)
    }

    fn write_back_files(&self, files: &[OwnedFd]) -> io::Result<()> {
        take_writeback_error()?;
        Linux.write_back_files(files)
    }

    fn read_dirty_bytes(&self) -> Option<u64> {
        Some(FAULTS.with_borrow(|faults| faults.dirty_bytes))
    }

    fn sync_file(&self, file: BorrowedFd<'_>) -> Result<()> {
        FAULTS.with_borrow_mut(|faults| faults.file_sync_count += 1);
        take_writeback_error()?;
        if is_simulating() {
            return Ok(());
        }
        Linux.sync_file(file)
    }

    fn sync_file_system(
        &self,
        file: BorrowedFd<'_>,
        _: &dyn Fn() -> std::time::Duration,
    ) -> Result<bool> {
        FAULTS.with_borrow_mut(|faults| faults.file_system_sync_count += 1);
        take_writeback_error()?;
        if is_simulating() {
            return Ok(true);
        }
        // `Linux` copies the descriptor table, and the kernel then refuses the leases of concurrent tests.
        rustix::fs::syncfs(file).map(|()| true)
    }

    fn read_boot_id(&self) -> io::Result<Vec<u8>> {
        Ok(FAULTS.with_borrow(|faults| faults.boot_count.to_le_bytes().to_vec()))
    }

    fn read_superblock_id(&self, _device: u64) -> Option<u64> {
        FAULTS.with_borrow(|faults| faults.superblock_id)
    }

    fn read_file_system(&self, _file: BorrowedFd<'_>) -> Result<FileSystem> {
        Ok(FAULTS
            .with_borrow(|faults| faults.file_system)
            .unwrap_or(FileSystem::Local))
    }

    fn add_watch(
        &self,
        inotify: BorrowedFd<'_>,
        target: BorrowedFd<'_>,
        flags: WatchFlags,
    ) -> Result<i32> {
        FAULTS.with_borrow_mut(|faults| {
            // As in the kernel, adding a watch that exists does not count towards the limit.
            if let Some(count) = &mut faults.remaining_watch_count
                && let Ok(id) = Linux.add_watch(inotify, target, flags | WatchFlags::MASK_CREATE)
            {
                if *count == 0 {
                    rustix::fs::inotify::remove_watch(inotify, id)?;
                    return Err(Errno::NOSPC);
                }
                *count -= 1;
                return Ok(id);
            }
            Linux.add_watch(inotify, target, flags)
        })
    }

    /// Every thread but the test's counts as another process.
    fn open_fanotify(&self, target: WatchTarget) -> Result<Fanotify> {
        if !MAY_USE_FANOTIFY.get() {
            return Err(Errno::PERM);
        }
        // SAFETY: `gettid` has no preconditions.
        Fanotify::open(&Self, target, libc::FAN_REPORT_TID, unsafe {
            libc::gettid()
        })
    }

    fn open_mount_table(&self) -> io::Result<File> {
        match HIDES_MOUNTS.get() {
            true => File::open("/dev/null"),
            false => Linux.open_mount_table(),
        }
    }

    fn read_watch_limit(&self) -> io::Result<usize> {
        Linux.read_watch_limit()
    }

    /// Returns none, so that the machine's other working trees take nothing from a test's quota.
    fn open_shared_files(&self) -> io::Result<Vec<File>> {
        Ok(Vec::new())
    }

    fn sync_files(&self, files: &[OwnedFd]) -> Vec<Result<()>> {
        let limit = self.get_descriptor_limit().unwrap_or(u64::MAX);
        assert!(
            files.len() as u64 <= limit / 2,
            "{} files are open",
            files.len()
        );
        files
            .iter()
            .map(|file| self.sync_file(file.as_fd()))
            .collect()
    }

    fn get_descriptor_limit(&self) -> Option<u64> {
        FAULTS.with_borrow(|faults| faults.descriptor_limit)
    }

    fn get_max_thread_count(&self) -> usize {
        if is_simulating() {
            return 1;
        }
        Linux.get_max_thread_count()
    }
}

/// Says that the test is skipped for `reason`. In CI it fails instead.
#[track_caller]
pub(crate) fn report_skip(reason: &str) {
    assert!(
        std::env::var_os("CI").is_none(),
        "CI must run this test: {reason}"
    );
    eprintln!("skipped: {reason}");
}
