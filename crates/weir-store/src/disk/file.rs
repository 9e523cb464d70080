//! [`Disk`] on the operating system's file system.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::FallocateFlags;
use rustix::io::Errno;
use weir_os::files::{allow_absence, create_directory, sync_directory};

use super::pacer::Pacer;
use super::read_policy::prepare_read;
use super::residency::Residency;
use super::{Access, Disk, DiskFile, Priority};

/// The size of a paced read: a push queues behind it for 2 ms at 125 MB/s.
const PACED_READ_BYTES: u64 = 256 << 10;
/// The same while nothing is being pushed.
const IDLE_READ_BYTES: u64 = 4 << 20;
/// A miss that follows this many cached bytes counts as sequential.
const SEQUENTIAL_BYTES: u64 = 32 << 10;

/// Alignment of cache evictions. The kernel evicts only whole folios, which are at most this big.
const EVICTION_ALIGNMENT_BYTES: u64 = 2 << 20;

/// The kernel truncates one prefetch to the device's readahead, whose default is this.
const PREFETCH_STEP_BYTES: u64 = 128 << 10;

/// The permission bits of the group and of other users.
const SHARED_MODE_BITS: u32 = 0o077;

/// A directory of the operating system, whose files only their owner can read.
#[derive(Debug)]
pub struct FileDisk {
    directory: PathBuf,
    is_writable: bool,
    /// The user and group of the directory, if this process is root's and the directory is not.
    foreign_owner: Option<(u32, u32)>,
    pacer: Arc<Pacer>,
}

impl FileDisk {
    /// Opens `directory`, durably creating it and its ancestors if they do not exist, and closes it to other users.
    pub fn open(directory: impl AsRef<Path>) -> io::Result<Self> {
        let mut disk = Self::open_read_only(directory)?;
        let metadata = create_directory(&disk.directory, 0o700)
            .and_then(|()| fs::metadata(&disk.directory))
            .map_err(|error| add_path(error, &disk.directory))?;
        disk.is_writable = true;
        if rustix::process::geteuid().is_root() && metadata.uid() != 0 {
            disk.foreign_owner = Some((metadata.uid(), metadata.gid()));
        }
        if metadata.mode() & SHARED_MODE_BITS != 0 {
            disk.restrict_access(metadata.mode())?;
        }
        Ok(disk)
    }

    /// Opens `directory` for a caller that only reads, so it may be on a read-only file system.
    pub fn open_read_only(directory: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self {
            directory: std::path::absolute(directory)?,
            is_writable: false,
            foreign_owner: None,
            pacer: Arc::new(Pacer::new()),
        })
    }

    /// Creates an empty file, replacing any file called `name`. Root gives it to the owner of the directory, whose
    /// node could not open it otherwise.
    pub fn create_file(&self, name: &str) -> io::Result<File> {
        // Truncating in place would invalidate the memory maps of the replaced file.
        match self.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let path = self.directory.join(name);
        let file = self
            .get_open_options()
            .create_new(true)
            .mode(0o600)
            .open(&path)
            .map_err(|error| add_path(error, &path))?;
        if let Some((user, group)) = self.foreign_owner {
            is_permitted(fchown(&file, Some(user), Some(group)))
                .map_err(|error| add_path(error, &path))?;
        }
        Ok(file)
    }

    fn wrap_file(&self, name: &str, file: File) -> Arc<dyn DiskFile> {
        Arc::new(OpenFile {
            file,
            path: self.directory.join(name),
            pacer: self.pacer.clone(),
            residency: Residency::default(),
            is_read_randomly: AtomicBool::new(false),
        })
    }

    fn get_open_options(&self) -> OpenOptions {
        let mut options = OpenOptions::new();
        options.read(true).write(self.is_writable);
        options
    }

    /// Closes the directory, whose mode is `mode`, to other users. If it is not this user's, as on some container
    /// volumes, closes each file instead: releases up to 0.3.0 created them readable.
    fn restrict_access(&self, mode: u32) -> io::Result<()> {
        let set_mode = |path: &Path, mode| {
            is_permitted(fs::set_permissions(path, Permissions::from_mode(mode)))
                .map_err(|error| add_path(error, path))
        };
        if !set_mode(&self.directory, mode & !SHARED_MODE_BITS)? {
            for name in self.list()? {
                set_mode(&self.directory.join(name), 0o600)?;
            }
        }
        Ok(())
    }
}

/// Returns false if a change of mode or owner was refused: for another user's file, or a user that is not mapped in
/// this user namespace.
fn is_permitted(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(error)
            if matches!(
                Errno::from_io_error(&error),
                Some(Errno::PERM | Errno::INVAL)
            ) =>
        {
            Ok(false)
        }
        Err(error) => Err(error),
    }
}

fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

impl Disk for FileDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.create_file(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.directory.join(name);
        let options = self.get_open_options();
        // A sandboxed tree's commands read the store, but no path may lead them to it.
        let file = weir_os::confinement::run_unconfined(move || {
            options.open(&path).map_err(|error| add_path(error, &path))
        })?;
        Ok(self.wrap_file(name, file))
    }

    fn get_size(&self, name: &str) -> io::Result<u64> {
        let path = self.directory.join(name);
        Ok(fs::metadata(&path)
            .map_err(|error| add_path(error, &path))?
            .len())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in
            fs::read_dir(&self.directory).map_err(|error| add_path(error, &self.directory))?
        {
            let entry = entry?;
            if let (false, Ok(name)) =
                (entry.file_type()?.is_dir(), entry.file_name().into_string())
            {
                names.push(name);
            }
        }
        names.sort();
        Ok(names)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.directory.join(name);
        fs::remove_file(&path).map_err(|error| add_path(error, &path))
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let path = self.directory.join(old_name);
        fs::rename(&path, self.directory.join(new_name)).map_err(|error| add_path(error, &path))
    }

    fn record_foreground_activity(&self) {
        self.pacer.record_flush();
    }

    fn sync_directory(&self) -> io::Result<()> {
        sync_directory(&self.directory)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

#[derive(Debug)]
struct OpenFile {
    file: File,
    path: PathBuf,
    pacer: Arc<Pacer>,
    residency: Residency,
    is_read_randomly: AtomicBool,
}

impl OpenFile {
    /// Returns how much to read at a miss at `offset`. The kernel's own readahead, of up to megabytes, cannot be paced.
    fn choose_readahead_bytes(&self, offset: u64, max_bytes: u64) -> u64 {
        let follows_cached = |length| offset >= length && self.is_cached(offset - length..offset);
        if self.is_read_randomly.load(Ordering::Relaxed) || !follows_cached(SEQUENTIAL_BYTES) {
            0
        } else if follows_cached(max_bytes / 4) {
            max_bytes
        } else {
            PACED_READ_BYTES / 4
        }
    }
}

impl DiskFile for OpenFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn read_uncached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        // Eviction is used instead of O_DIRECT, which would leave the stale pages in the cache
        // and which some file systems refuse.
        let start = offset - offset % EVICTION_ALIGNMENT_BYTES;
        let end = (offset + buffer.len() as u64).next_multiple_of(EVICTION_ALIGNMENT_BYTES);
        if let Some(length) = NonZeroU64::new(end - start) {
            rustix::fs::fadvise(
                &self.file,
                start,
                Some(length),
                rustix::fs::Advice::DontNeed,
            )?;
        }
        prepare_read(self, offset..offset + buffer.len() as u64)?;
        self.file.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn is_replaced(&self) -> io::Result<bool> {
        let metadata = self.file.metadata()?;
        // Without a file at the path, it may have moved with its directory.
        Ok(match allow_absence(fs::metadata(&self.path))? {
            Some(named) => (named.dev(), named.ino()) != (metadata.dev(), metadata.ino()),
            None => metadata.nlink() == 0,
        })
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn reserve(&self, size_bytes: u64) -> io::Result<()> {
        let allocate =
            || rustix::fs::fallocate(&self.file, FallocateFlags::KEEP_SIZE, 0, size_bytes);
        match rustix::io::retry_on_intr(allocate) {
            Err(Errno::OPNOTSUPP | Errno::NOSYS) => Ok(()),
            result => Ok(result?),
        }
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.file.set_len(size_bytes)
    }

    fn set_access(&self, access: Access) -> io::Result<()> {
        let advice = match access {
            Access::Random => rustix::fs::Advice::Random,
            Access::Sequential => rustix::fs::Advice::Sequential,
        };
        rustix::fs::fadvise(&self.file, 0, None, advice)?;
        self.is_read_randomly
            .store(access == Access::Random, Ordering::Relaxed);
        Ok(())
    }

    fn is_cached(&self, range: Range<u64>) -> bool {
        self.residency.is_cached(&self.file, range)
    }

    fn load(&self, range: Range<u64>, priority: Priority) {
        let step_bytes = if self.pacer.is_idle() {
            IDLE_READ_BYTES
        } else {
            PACED_READ_BYTES
        };
        let readahead_end = range.start + self.choose_readahead_bytes(range.start, step_bytes);
        let end = range
            .end
            .max(readahead_end)
            .min(self.get_size().unwrap_or(0));
        for start in (range.start..end).step_by(step_bytes as usize) {
            let step = start..end.min(start + step_bytes);
            if self.is_cached(step.clone()) {
                continue;
            }
            let result = self
                .pacer
                .run_operation(priority, step.end - step.start, || {
                    self.prefetch(step.clone());
                    self.file.read_exact_at(&mut [0], step.end - 1)
                });
            if result.is_err() {
                return;
            }
        }
    }

    fn write_in_background(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)?;
        self.pacer
            .run_operation(Priority::Background, bytes.len() as u64, || {
                self.file.sync_data()
            })
    }

    fn prefetch(&self, range: Range<u64>) {
        for start in range.clone().step_by(PREFETCH_STEP_BYTES as usize) {
            let length = NonZeroU64::new((range.end - start).min(PREFETCH_STEP_BYTES));
            // A failed hint changes no result.
            let _ = rustix::fs::fadvise(&self.file, start, length, rustix::fs::Advice::WillNeed);
        }
    }
}
