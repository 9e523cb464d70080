//! A deterministic in-memory [`Disk`] with fault injection.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

use super::memory_file::Content;
use super::{Disk, DiskFile};

/// A class of operations that [`MemoryDisk::fail_next`] can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskOperation {
    /// A read or a memory map.
    Read,
    /// A write, resize, creation, rename or removal.
    Write,
    /// A file or directory sync.
    Sync,
}

type SharedContent = Arc<Mutex<Content>>;
type Directory = BTreeMap<String, SharedContent>;

#[derive(Debug)]
struct State {
    random: ChaCha8Rng,
    directory: Directory,
    /// The last synced directory, then its state after each later change.
    directory_history: Vec<Directory>,
    /// Incremented by each restart, to invalidate the previous process's open files.
    process_number: u64,
    mutation_count: u64,
    crash_mutation_number: Option<u64>,
    has_crashed: bool,
    /// Each scheduled error, with the number of its operations that succeed first.
    pending_failures: Vec<(DiskOperation, u64)>,
    capacity_bytes: u64,
}

impl State {
    /// Counts one operation and applies the scheduled faults to it.
    fn begin_operation(&mut self, operation: DiskOperation) -> io::Result<()> {
        if !self.has_crashed && operation != DiskOperation::Read {
            self.has_crashed = self.crash_mutation_number == Some(self.mutation_count);
            self.mutation_count += 1;
        }
        if self.has_crashed {
            return Err(io::Error::other("injected crash"));
        }
        let Some(index) = self
            .pending_failures
            .iter()
            .position(|failure| failure.0 == operation)
        else {
            return Ok(());
        };
        if self.pending_failures[index].1 > 0 {
            self.pending_failures[index].1 -= 1;
            return Ok(());
        }
        self.pending_failures.swap_remove(index);
        // Callers distinguish a failure of the medium from a transient lack of resources.
        Err(if self.random.random() {
            Errno::IO
        } else {
            Errno::NOMEM
        }
        .into())
    }

    fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.get_used_bytes())
    }

    fn get_used_bytes(&self) -> u64 {
        self.directory
            .values()
            .map(|content| content.lock().get_allocated_bytes())
            .sum()
    }

    /// Fails unless `content` can grow to `size_bytes`.
    fn check_space(&self, content: &SharedContent, size_bytes: u64) -> io::Result<()> {
        let growth_bytes = size_bytes.saturating_sub(content.lock().get_allocated_bytes());
        if growth_bytes > self.get_available_bytes() {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }

    fn find_file(&self, name: &str) -> io::Result<SharedContent> {
        let content = self.directory.get(name).cloned();
        content
            .ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("{name}: no such file")))
    }

    fn record_directory_change(&mut self) {
        self.directory_history.push(self.directory.clone());
    }
}

/// An in-memory disk whose faults depend only on its seed. Clones share one disk.
#[derive(Clone, Debug)]
pub struct MemoryDisk {
    state: Arc<Mutex<State>>,
}

impl MemoryDisk {
    /// Creates an empty disk of unlimited capacity.
    pub fn new(seed: u64) -> Self {
        Self::with_directory(seed, Directory::new())
    }

    fn with_directory(seed: u64, directory: Directory) -> Self {
        let state = State {
            random: ChaCha8Rng::seed_from_u64(seed),
            directory_history: vec![directory.clone()],
            directory,
            process_number: 0,
            mutation_count: 0,
            crash_mutation_number: None,
            has_crashed: false,
            pending_failures: Vec::new(),
            capacity_bytes: u64::MAX,
        };
        Self {
            state: Arc::new(Mutex::new(state)),
        }
    }

    /// Models a process crash: open files become invalid, the page cache survives, scheduled
    /// crashes and errors are cancelled, and the disk is ready for the next process.
    pub fn crash(&self) {
        let mut state = self.state.lock();
        state.process_number += 1;
        state.crash_mutation_number = None;
        state.has_crashed = false;
        state.pending_failures.clear();
    }

    /// Models a power loss: a crash that keeps a random subset of the unsynced sectors and a
    /// random prefix of the unsynced directory changes.
    pub fn lose_power(&self) {
        self.crash();
        let state = &mut *self.state.lock();
        let index = state.random.random_range(0..state.directory_history.len());
        state.directory = state.directory_history.swap_remove(index);
        state.directory_history = vec![state.directory.clone()];
        for content in state.directory.values() {
            let content = &mut *content.lock();
            content.sync_partially(&mut state.random);
            content.cached.clone_from(&content.durable);
            content.reserved_bytes = content.durable_reserved_bytes;
        }
    }

    /// Makes every write durable, as the kernel's periodic writeback does.
    pub fn write_back(&self) {
        for content in self.state.lock().directory.values() {
            content.lock().sync();
        }
    }

    /// Makes the next read of each part of each file a miss of the page cache.
    pub fn evict_cache(&self) {
        for content in self.state.lock().directory.values() {
            content.lock().mark_cold();
        }
    }

    /// Returns an independent disk with exactly the synced state of this one: an old disk to
    /// restore later, or the worst outcome of a power loss.
    pub fn snapshot(&self, seed: u64) -> Self {
        let state = self.state.lock();
        let copy_file = |(name, content): (&String, &SharedContent)| {
            let mut copy = Content::default();
            copy.durable.clone_from(&content.lock().durable);
            copy.cached.clone_from(&copy.durable);
            copy.durable_reserved_bytes = content.lock().durable_reserved_bytes;
            copy.reserved_bytes = copy.durable_reserved_bytes;
            (name.clone(), Arc::new(Mutex::new(copy)))
        };
        Self::with_directory(
            seed,
            state.directory_history[0].iter().map(copy_file).collect(),
        )
    }

    /// Returns the number of `Write` and `Sync` operations so far.
    pub fn get_mutation_count(&self) -> u64 {
        self.state.lock().mutation_count
    }

    /// Lets `mutation_count` more `Write` and `Sync` operations succeed, then fails every
    /// operation until [`MemoryDisk::crash`] or [`MemoryDisk::lose_power`] is called.
    pub fn crash_after(&self, mutation_count: u64) {
        let mut state = self.state.lock();
        state.crash_mutation_number = Some(state.mutation_count + mutation_count);
    }

    /// Returns whether the crash scheduled by [`MemoryDisk::crash_after`] has happened.
    pub fn has_crashed(&self) -> bool {
        self.state.lock().has_crashed
    }

    /// Fails the next `operation` once, with `EIO` or `ENOMEM`. A failed write stores a prefix of its bytes. A failed
    /// sync behaves as on Linux: the lost sectors stay in the cache and are never written.
    pub fn fail_next(&self, operation: DiskOperation) {
        self.fail_after(operation, 0);
    }

    /// As [`MemoryDisk::fail_next`], after `success_count` such operations have succeeded.
    pub fn fail_after(&self, operation: DiskOperation, success_count: u64) {
        self.state
            .lock()
            .pending_failures
            .push((operation, success_count));
    }

    /// Returns whether a scheduled error has yet to happen.
    pub fn has_pending_failure(&self) -> bool {
        !self.state.lock().pending_failures.is_empty()
    }

    /// Cancels the errors scheduled by [`MemoryDisk::fail_next`].
    pub fn clear_failures(&self) {
        self.state.lock().pending_failures.clear();
    }

    /// Returns the space that all files take, reserved space included.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().get_used_bytes()
    }

    /// Limits the total size of all files. `Some(0)` stops all growth; `None` lifts the limit.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.state.lock().capacity_bytes = capacity_bytes.unwrap_or(u64::MAX);
    }

    /// Inverts bit `bit_index` (0 to 7) of the byte at `offset`, in the cache and on the device.
    pub fn flip_bit(&self, name: &str, offset: u64, bit_index: u32) -> io::Result<()> {
        let content = self.state.lock().find_file(name)?;
        let mut content = content.lock();
        *content
            .cached
            .get_mut(offset as usize)
            .ok_or(io::ErrorKind::UnexpectedEof)? ^= 1 << bit_index;
        if let Some(byte) = content.durable.get_mut(offset as usize) {
            *byte ^= 1 << bit_index;
        }
        Ok(())
    }

    /// Fails every read of `range` of a file with `EIO`, as bad sectors do.
    pub fn make_unreadable(&self, name: &str, range: std::ops::Range<usize>) -> io::Result<()> {
        self.state
            .lock()
            .find_file(name)?
            .lock()
            .bad_ranges
            .push(range);
        Ok(())
    }

    /// Undoes [`MemoryDisk::make_unreadable`] for every file.
    pub fn make_readable(&self) {
        for content in self.state.lock().directory.values() {
            content.lock().bad_ranges.clear();
        }
    }

    /// Returns the cached content of a file, bypassing injected faults.
    pub fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        Ok(self.state.lock().find_file(name)?.lock().cached.clone())
    }

    fn begin_operation(&self, operation: DiskOperation) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state.lock();
        state.begin_operation(operation)?;
        Ok(state)
    }
}

impl Disk for MemoryDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.begin_operation(DiskOperation::Write)?;
        if state.directory.remove(name).is_some() {
            state.record_directory_change();
        }
        state
            .directory
            .insert(name.to_owned(), SharedContent::default());
        state.record_directory_change();
        drop(state);
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let state = self.state.lock();
        let (content, process_number) = (state.find_file(name)?, state.process_number);
        Ok(Arc::new(MemoryFile {
            disk: self.clone(),
            content,
            process_number,
        }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state.lock().directory.keys().cloned().collect())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.begin_operation(DiskOperation::Write)?;
        state.find_file(name)?;
        state.directory.remove(name);
        state.record_directory_change();
        Ok(())
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.begin_operation(DiskOperation::Write)?;
        let content = state.find_file(old_name)?;
        state.directory.remove(old_name);
        state.directory.insert(new_name.to_owned(), content);
        state.record_directory_change();
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.begin_operation(DiskOperation::Sync)?;
        let synced_count = state.directory_history.len() - 1;
        state.directory_history.drain(..synced_count);
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(self.state.lock().get_available_bytes())
    }
}

#[derive(Debug)]
struct MemoryFile {
    disk: MemoryDisk,
    content: SharedContent,
    process_number: u64,
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.state.lock();
        if state.process_number != self.process_number {
            return Err(io::Error::other(
                "the file was opened by a process that has crashed",
            ));
        }
        Ok(state)
    }
}

impl DiskFile for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.lock_disk()?.begin_operation(DiskOperation::Read)?;
        self.content.lock().read(buffer, offset as usize)
    }

    fn read_uncached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.lock_disk()?.begin_operation(DiskOperation::Read)?;
        let mut content = self.content.lock();
        content.evict(offset as usize..offset as usize + buffer.len());
        content.read(buffer, offset as usize)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        let was_running = !state.has_crashed;
        let mut result = state.begin_operation(DiskOperation::Write);
        let mut written_count = match result {
            Ok(()) => bytes.len(),
            Err(_) if was_running => state.random.random_range(0..=bytes.len()),
            Err(error) => return Err(error),
        };
        let available_bytes = state.get_available_bytes();
        let mut content = self.content.lock();
        let size_limit = available_bytes.saturating_add(content.get_allocated_bytes());
        if offset + written_count as u64 > size_limit {
            written_count = size_limit.saturating_sub(offset) as usize;
            result = Err(io::ErrorKind::StorageFull.into());
        }
        content.write(&bytes[..written_count], offset as usize);
        result
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        let result = state.begin_operation(DiskOperation::Sync);
        if result.is_ok() {
            self.content.lock().sync();
        } else if !state.has_crashed {
            self.content.lock().sync_partially(&mut state.random);
        }
        result
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.content.lock().cached.len() as u64)
    }

    fn reserve(&self, size_bytes: u64) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.begin_operation(DiskOperation::Write)?;
        state.check_space(&self.content, size_bytes)?;
        let mut content = self.content.lock();
        content.reserved_bytes = content.reserved_bytes.max(size_bytes);
        Ok(())
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.begin_operation(DiskOperation::Write)?;
        state.check_space(&self.content, size_bytes)?;
        let mut content = self.content.lock();
        content.resize(size_bytes as usize);
        content.reserved_bytes = content.reserved_bytes.min(size_bytes);
        content.durable_reserved_bytes = content.durable_reserved_bytes.min(size_bytes);
        Ok(())
    }

    fn is_cached(&self, range: std::ops::Range<u64>) -> bool {
        self.content.lock().is_cached(range)
    }

    fn load(&self, range: std::ops::Range<u64>, _priority: super::Priority) {
        self.content.lock().mark_cached(range);
    }

    fn read_page(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.content.lock().read(buffer, offset as usize)
    }
}
