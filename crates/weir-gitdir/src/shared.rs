//! The packs of file contents that the working trees of a leaf share, as hard links (journal/design/shared-git-packs.md).
//!
//! Unlike alternates, links leave each `.git` whole when it is copied, moved or mounted alone, and let the leaf delete
//! a pack without knowing what the trees use.

#[cfg(test)]
mod delta_tests;
mod follower;
mod linking;
#[cfg(test)]
mod tests;

use std::fs::{DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use gix_object::Kind;
use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};
use weir_format::{Id, Record, Reference};
use weir_history::History;
use weir_os::files::sync_directory;
use weir_os::threads::map_parallel;

pub use self::follower::PackFollower;
use self::linking::MountClone;
use crate::Result;
use crate::files::delete_file;
use crate::objects::{choose_thread_count, hash_object};
use crate::pack::{BasePacks, DeltaEntries, Pack, PackWriter, encode_blob, write_contents};

/// Fewer blobs than this cost too little to get a shared pack at once, unless it is the first.
pub(crate) const MIN_PACK_BLOB_COUNT: usize = 256;
/// A pack does not wait for one with over this many times its blobs, such as that of a checkout of an old commit.
const MAX_AWAITED_SIZE_FACTOR: usize = 8;
/// A waiting pack compares the sizes this often, since that of a fetch grows.
const SIZE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// The shared packs of one leaf. Only the process that has locked the leaf may use them.
pub struct SharedPacks {
    directory: PathBuf,
    state: RwLock<SharedState>,
    /// Held while a pack of new blobs is written, so that trees which need the same blobs compress them once.
    writer_lock: Mutex<()>,
    /// How many blobs the last holder of `writer_lock` is known to add.
    writer_blob_count: AtomicUsize,
    /// Takes the place of `writer_lock` for a much smaller pack than that lock's.
    small_writer_lock: Mutex<()>,
    mount_clone: Mutex<Option<MountClone>>,
    has_added_pack: AtomicBool,
    is_stopping: AtomicBool,
}

#[derive(Default)]
pub(crate) struct SharedState {
    is_loaded: bool,
    /// Largest first.
    pub packs: Vec<Arc<Pack>>,
    /// The deleted packs all of whose blobs are in `packs`.
    pub merged_names: HashSet<String>,
    /// The git id and the entry of each blob that waits for the next pack.
    pub pending_blobs: HashMap<Id, (ObjectId, Vec<u8>)>,
}

impl SharedState {
    /// Returns the git id of the content `id`, and the index of a pack that has it.
    pub(crate) fn find_blob(&self, id: Id) -> Option<(ObjectId, usize)> {
        let mut packs = self.packs.iter().enumerate();
        packs.find_map(|(index, pack)| Some((pack.blobs.find_git_id(id)?, index)))
    }

    fn count_packed_blobs(&self) -> usize {
        (self.packs.iter().map(|pack| pack.blobs.get_rows().len())).sum()
    }

    fn contains(&self, id: Id) -> bool {
        self.pending_blobs.contains_key(&id) || self.find_blob(id).is_some()
    }

    fn add_pack(&mut self, pack: Pack) {
        self.pending_blobs
            .retain(|&id, _| pack.blobs.find_git_id(id).is_none());
        self.pending_blobs.shrink_to_fit();
        self.packs.retain(|other| other.path != pack.path);
        let index = (self.packs).partition_point(|other| other.byte_count >= pack.byte_count);
        self.packs.insert(index, Arc::new(pack));
    }
}

impl SharedPacks {
    /// Reads nothing yet. The parent of `directory` must exist.
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            state: RwLock::default(),
            writer_lock: Mutex::default(),
            writer_blob_count: AtomicUsize::new(0),
            small_writer_lock: Mutex::default(),
            mount_clone: Mutex::default(),
            has_added_pack: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
        }
    }

    /// No pack is deleted while the result exists.
    pub(crate) fn read_state(&self) -> io::Result<RwLockReadGuard<'_, SharedState>> {
        let state = self.state.read();
        if state.is_loaded {
            return Ok(state);
        }
        drop(state);
        let mut state = self.state.write();
        if !state.is_loaded {
            for name in Pack::list_names(&self.directory)? {
                let path = self.directory.join(name);
                if !Pack::delete_if_damaged(&path)?
                    && let Some(pack) = Pack::open(path)?
                {
                    state.add_pack(pack);
                }
            }
            state.is_loaded = true;
        }
        Ok(RwLockWriteGuard::downgrade(state))
    }

    /// Makes the next use list the directory again, since someone else has deleted a pack.
    pub(crate) fn forget_state(&self) {
        *self.state.write() = SharedState::default();
    }

    /// Deletes the packs that were truncated through a tree's link.
    pub(crate) fn delete_truncated_packs(&self) -> io::Result<()> {
        let packs = self.read_state()?.packs.clone();
        if (packs.iter()).any(|pack| !matches!(Pack::is_truncated(&pack.path), Ok(false))) {
            self.forget_state();
        }
        self.read_state().map(drop)
    }

    /// Whether a tree has needed many blobs. The [`PackFollower`] packs new ones only then.
    pub fn is_in_use(&self) -> io::Result<bool> {
        Ok(self.read_state()?.count_packed_blobs() >= MIN_PACK_BLOB_COUNT)
    }

    /// Whether this process has added a pack.
    pub fn has_added_pack(&self) -> bool {
        self.has_added_pack.load(Ordering::Relaxed)
    }

    /// Makes the [`PackFollower`]'s current and later steps fail soon.
    pub fn stop_follower(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    fn check_is_running(&self) -> io::Result<()> {
        match self.is_stopping.load(Ordering::Relaxed) {
            true => Err(io::Error::other("the leaf is closing")),
            false => Ok(()),
        }
    }

    /// Starts a pack of any number of new blobs, after any other such pack that is being written.
    pub fn start_pack(&self) -> io::Result<NewSharedPack<'_>> {
        let lock = self.writer_lock.lock();
        self.writer_blob_count.store(0, Ordering::Relaxed);
        self.create_pack(lock, "new-pack")
    }

    /// As [`Self::start_pack`], for `blob_count` blobs. It does not wait for a much larger pack.
    fn start_sized_pack(&self, blob_count: usize) -> io::Result<NewSharedPack<'_>> {
        let mut timeout = Duration::ZERO;
        loop {
            if let Some(lock) = self.writer_lock.try_lock_for(timeout) {
                self.writer_blob_count.store(blob_count, Ordering::Relaxed);
                return self.create_pack(lock, "new-pack");
            }
            if self.writer_blob_count.load(Ordering::Relaxed) > blob_count * MAX_AWAITED_SIZE_FACTOR
            {
                return self.create_pack(self.small_writer_lock.lock(), "small-pack");
            }
            timeout = SIZE_CHECK_INTERVAL;
        }
    }

    /// `lock` guards `temporary_name`.
    fn create_pack<'a>(
        &'a self,
        lock: MutexGuard<'a, ()>,
        temporary_name: &str,
    ) -> io::Result<NewSharedPack<'a>> {
        let base_packs = BasePacks::new(&self.read_state()?.packs);
        let (writer, temporary_file) = self.create_writer(temporary_name)?;
        Ok(NewSharedPack {
            shared: self,
            base_packs,
            writer: Mutex::new(writer),
            _temporary_file: temporary_file,
            _lock: lock,
        })
    }

    /// Only one thread at a time may use `temporary_name`.
    fn create_writer(&self, temporary_name: &str) -> io::Result<(PackWriter, TemporaryFileGuard)> {
        self.create_directory()?;
        let path = self.directory.join(temporary_name);
        delete_file(&path)?;
        let guard = TemporaryFileGuard(path.clone());
        let file = File::create_new(&path)?;
        // A sandbox may have another user than the daemon.
        file.set_permissions(Permissions::from_mode(0o644))?;
        Ok((PackWriter::new((file, path))?, guard))
    }

    /// Creates the directory of the packs, unless it exists. Only its owner can use it, since any user can read a pack.
    pub fn create_directory(&self) -> io::Result<()> {
        match DirBuilder::new().mode(0o700).create(&self.directory) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            result => result,
        }
    }

    /// Writes a pack of the pending blobs, and of those `contents` that are in none.
    pub(crate) fn add_contents(
        &self,
        history: &History,
        mut contents: Vec<Reference>,
        check_progress: impl Fn() -> io::Result<()> + Sync,
    ) -> Result<()> {
        let mut pack = self.start_sized_pack(contents.len())?;
        let writer = pack.writer.get_mut();
        let state = self.read_state()?;
        contents.retain(|content| !state.contains(content.id));
        for (&id, (git_id, entry)) in &state.pending_blobs {
            writer.add_blob_entry(id, *git_id, entry)?;
        }
        drop(state);
        write_contents(history, &contents, &Mutex::new(writer), check_progress)?;
        Ok(pack.finish()?)
    }

    /// Makes the packs durable.
    fn sync_packs(&self) -> io::Result<()> {
        let packs = self.read_state()?.packs.clone();
        packs.iter().try_for_each(|pack| Pack::sync(&pack.path))?;
        sync_directory(&self.directory)
    }
}

/// Deletes what an unfinished pack has written.
struct TemporaryFileGuard(PathBuf);

impl Drop for TemporaryFileGuard {
    fn drop(&mut self) {
        if let Err(error) = delete_file(&self.0) {
            tracing::warn!(%error, "cannot delete an unfinished git pack");
        }
    }
}

/// A shared pack that is being written.
pub struct NewSharedPack<'a> {
    shared: &'a SharedPacks,
    base_packs: BasePacks,
    writer: Mutex<PackWriter>,
    /// It is dropped before the lock, after which the next pack has the same path.
    _temporary_file: TemporaryFileGuard,
    _lock: MutexGuard<'a, ()>,
}

impl NewSharedPack<'_> {
    /// Adds those of `blobs` that no pack has, on all cores. Each is a verified record with its content. After an
    /// error, drop the pack.
    pub fn add_blobs<'a>(
        &self,
        blobs: impl Iterator<Item = (&'a Record, &'a [u8])>,
    ) -> io::Result<()> {
        let blobs = Vec::from_iter(blobs);
        (self.shared.writer_blob_count).fetch_add(blobs.len(), Ordering::Relaxed);
        let add_blob = |(): &mut (), &(record, content): &_| self.add_blob(record, content);
        map_parallel(&blobs, choose_thread_count(), || (), add_blob).map(drop)
    }

    fn add_blob(&self, record: &Record, content: &[u8]) -> io::Result<()> {
        let id = record.id;
        if self.writer.lock().find_git_id(id).is_some() || self.shared.read_state()?.contains(id) {
            return Ok(());
        }
        let Some(DeltaEntries { entry, bases }) = self.base_packs.encode_delta(record) else {
            let (git_id, entry) = encode_blob(content)?;
            return self.writer.lock().add_blob_entry(id, git_id, &entry);
        };
        let git_id = hash_object(Kind::Blob, content)?;
        let mut writer = self.writer.lock();
        // Each entry follows its base, and none replaces an earlier one, so there is no cycle.
        for (base_id, base_entry) in bases.iter().rev() {
            writer.add_entry(*base_id, base_entry)?;
        }
        writer.add_blob_entry(id, git_id, &entry)
    }

    /// Makes the pack available to the trees, without an fsync.
    pub fn finish(self) -> io::Result<()> {
        let writer = self.writer.into_inner();
        if !writer.is_empty() {
            let pack = writer.finish(&self.shared.directory)?;
            self.shared.state.write().add_pack(pack);
            self.shared.has_added_pack.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}
