//! The file operations of a store, behind traits, so that tests can inject disk faults.
//!
//! [`FileDisk`] is a directory of the operating system. [`MemoryDisk`] models one, with the
//! weakest behavior that these traits allow.

pub(crate) mod cancellation;
mod file;
mod memory;
mod memory_file;
mod overlay;
mod pacer;
pub(crate) mod read_policy;
mod residency;
#[cfg(test)]
mod tests;

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::Arc;

pub use cancellation::{Cancellation, Interruption};
pub use file::FileDisk;
pub use memory::{DiskOperation, MemoryDisk};
pub use overlay::OverlayDisk;

/// One directory of files, without subdirectories.
///
/// A creation, rename or removal is durable only after [`Disk::sync_directory`] returns.
pub trait Disk: Debug + Send + Sync {
    /// Creates an empty file, replacing any file called `name`.
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Opens an existing file for reading and writing, or fails with `NotFound`.
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Returns the size of an existing file in bytes, or fails with `NotFound`.
    fn get_size(&self, name: &str) -> io::Result<u64> {
        self.open(name)?.get_size()
    }

    /// Returns the names of all files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Removes a file. Its open handles and memory maps stay readable.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Atomically renames a file, replacing any file called `new_name`.
    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    /// Makes all earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;

    /// Returns the free space of the file system.
    fn get_available_bytes(&self) -> io::Result<u64>;

    /// Notes that pushes are using the device, so that reads with a [`Priority`] are paced for the next seconds.
    fn record_foreground_activity(&self) {}
}

/// How a file will be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// A cache miss reads that page alone.
    Random,
    /// A cache miss reads ahead.
    Sequential,
}

/// The order in which work gets the device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Other pushes wait for it, so it is never delayed.
    Urgent,
    /// A handoff may be waiting for it: a fetch, or the scan of a large manifest.
    Interactive,
    /// A clone, a catch-up, a backup, a merge or the scrub.
    Background,
}

/// An open file of a [`Disk`].
pub trait DiskFile: Debug + Send + Sync {
    /// Fills `buffer` from `offset`, or fails with `UnexpectedEof`.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Like [`DiskFile::read_exact_at`], but reads the device instead of the page cache.
    ///
    /// After a failed sync, the cache can hold bytes that no later sync writes. Call
    /// [`DiskFile::sync_data`] first; what this method then returns is durable. It also evicts
    /// the range from the cache, so that later reads agree with it.
    fn read_uncached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Writes `bytes` at `offset`. On an error, such as `StorageFull`, any prefix may be written.
    ///
    /// Until a sync returns, a power loss keeps any subset of the written 512-byte sectors.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Makes the content and size durable (`fdatasync`).
    ///
    /// After an error, the unsynced writes may be lost even if a later call succeeds.
    fn sync_data(&self) -> io::Result<()>;

    /// Returns whether another program has replaced the file under the name by which it was opened, as `sed -i` does.
    fn is_replaced(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// Returns the size in bytes.
    fn get_size(&self) -> io::Result<u64>;

    /// Allocates space for the first `size_bytes` without changing the size, so that no write within them fails with
    /// `StorageFull`. It is durable after a sync. A file system that cannot do this reserves nothing.
    fn reserve(&self, size_bytes: u64) -> io::Result<()>;

    /// Truncates the file, or extends it with zeros. Space that was reserved past `size_bytes` is released.
    fn set_size(&self, size_bytes: u64) -> io::Result<()>;

    /// Declares how the file will be read.
    fn set_access(&self, _access: Access) -> io::Result<()> {
        Ok(())
    }

    /// Like [`DiskFile::read_exact_at`], for a page of the index. Most of those are cached, so a simulated disk
    /// fails them only for damage.
    fn read_page(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    /// Starts to read `range` into the page cache, and returns at once. It is only a hint.
    fn prefetch(&self, _range: Range<u64>) {}

    /// Returns whether a read of `range` would not wait for the device. It starts no read.
    fn is_cached(&self, range: Range<u64>) -> bool;

    /// Reads `range` into the page cache in the turn of `priority`. The next read meets any error.
    fn load(&self, range: Range<u64>, priority: Priority);

    /// Writes and syncs `bytes` in the turn of [`Priority::Background`].
    fn write_in_background(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)?;
        self.sync_data()
    }
}
