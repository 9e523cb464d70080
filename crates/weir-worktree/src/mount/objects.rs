//! The decoded blobs that a leaf's mounted trees share, as files on a tmpfs that has no mount point.
//!
//! Only the process that owns the leaf writes them, from verified content. Servers get a descriptor of the directory,
//! and the kernel frees it with the last one. So it needs no fsync, recovery or cleanup.

use std::collections::hash_map::Entry;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use foldhash::HashMap;
use memmap2::MmapRaw;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, CWD, FallocateFlags, Mode, OFlags};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount,
    fsopen,
};
use weir_format::Id;

use super::server::get_descriptor_path;

/// An estimate of the kernel's inode and directory entry for one object.
const OBJECT_OVERHEAD_BYTES: u64 = 1024;
const PAGE_BYTES: u64 = 4096;
/// The one file that is no object. Only servers use it.
const TIMES_NAME: &str = "times";

pub(super) struct ObjectDirectory {
    directory: OwnedFd,
    /// Its reader reports a hangup once this process has ended.
    pipe: (io::PipeReader, io::PipeWriter),
    capacity_bytes: u64,
    contents: Mutex<Contents>,
    /// Is held during an eviction, which examines every object. Reads need only `contents`.
    eviction_lock: Mutex<()>,
}

#[derive(Default)]
struct Contents {
    /// The memory that each object takes.
    charges: HashMap<Id, u64>,
    total_bytes: u64,
}

impl ObjectDirectory {
    pub(super) fn create(capacity_bytes: u64) -> io::Result<Self> {
        let context = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_set_string(&context, "mode", "700")?;
        fsconfig_create(&context)?;
        // The access times tell which objects the servers read.
        let attributes = MountAttrFlags::MOUNT_ATTR_STRICTATIME;
        Ok(Self {
            directory: fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?,
            pipe: io::pipe()?,
            capacity_bytes,
            contents: Mutex::default(),
            eviction_lock: Mutex::default(),
        })
    }

    /// Returns what [`SharedObjects::new`] needs.
    pub(super) fn get_descriptors(&self) -> [BorrowedFd<'_>; 2] {
        [self.directory.as_fd(), self.pipe.0.as_fd()]
    }

    pub(super) fn contains(&self, id: Id) -> bool {
        self.contents.lock().charges.contains_key(&id)
    }

    /// Adds the blob `id`, whose verified bytes are `content`. If that exceeds the capacity, the objects that were read
    /// least recently are deleted.
    pub(super) fn insert(&self, id: Id, content: &[u8]) -> io::Result<()> {
        let charge = (content.len() as u64).next_multiple_of(PAGE_BYTES) + OBJECT_OVERHEAD_BYTES;
        self.evict_above(self.capacity_bytes.saturating_sub(charge));
        let flags = OFlags::WRONLY | OFlags::TMPFILE | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::openat(&self.directory, ".", flags, Mode::RUSR)?);
        file.write_all(content)?;
        let mut contents = self.contents.lock();
        if let Entry::Vacant(entry) = contents.charges.entry(id) {
            let (path, name) = (get_descriptor_path(&file), id.to_string());
            rustix::fs::linkat(CWD, path, &self.directory, name, AtFlags::SYMLINK_FOLLOW)?;
            entry.insert(charge);
            contents.total_bytes += charge;
        }
        Ok(())
    }

    /// Evicts before the capacity is reached, so that no read waits for that.
    pub(super) fn evict_ahead(&self) {
        self.evict_above(self.capacity_bytes / 8 * 7);
    }

    /// Each eviction examines every object, so it frees up to a quarter of the capacity.
    fn evict_above(&self, max_bytes: u64) {
        let is_exceeded = || self.contents.lock().total_bytes > max_bytes;
        if is_exceeded() {
            let _guard = self.eviction_lock.lock();
            if is_exceeded() {
                self.evict(max_bytes.min(self.capacity_bytes / 4 * 3), 0);
            }
        }
    }

    /// Deletes the objects that were neither read nor added within `max_age`.
    pub(super) fn evict_unread(&self, max_age: Duration) {
        let now = SystemTime::now().duration_since(UNIX_EPOCH);
        let min_time = now.unwrap_or_default().saturating_sub(max_age).as_nanos();
        let _guard = self.eviction_lock.lock();
        self.evict(u64::MAX, min_time);
    }

    /// Keeps at most `kept_bytes` of the objects that were read at `min_time`, in nanoseconds, or later.
    fn evict(&self, kept_bytes: u64, min_time: u128) {
        let read_time = |id: &Id| {
            let stat = rustix::fs::statat(&self.directory, id.to_string(), AtFlags::empty());
            stat.map_or(0, |stat| {
                stat.st_atime as u128 * 1_000_000_000 + stat.st_atime_nsec as u128
            })
        };
        let ids = Vec::from_iter(self.contents.lock().charges.keys().copied());
        let mut objects = Vec::from_iter(ids.iter().map(|id| (read_time(id), *id)));
        objects.sort_unstable();
        for (time, id) in objects {
            let mut contents = self.contents.lock();
            if contents.total_bytes <= kept_bytes && time >= min_time {
                break;
            }
            // A server that has it open reads it to the end.
            let _ = rustix::fs::unlinkat(&self.directory, id.to_string(), AtFlags::empty());
            contents.total_bytes -= contents.charges.remove(&id).unwrap_or(0);
        }
    }
}

/// What a leaf's servers tell each other, as monotonic times.
#[derive(Default)]
#[repr(C)]
pub(super) struct SharedTimes {
    /// Until then a command in some tree is taken to run.
    pub command_end_time: AtomicU64,
    /// That of the search for which later ones wait, until `search_lease_end_time`.
    pub search_start_time: AtomicU64,
    pub search_lease_end_time: AtomicU64,
}

/// A server's view of an [`ObjectDirectory`].
pub(super) struct SharedObjects {
    directory: OwnedFd,
    pipe: OwnedFd,
    times: Option<MmapRaw>,
}

impl SharedObjects {
    pub(super) fn new([directory, pipe]: [OwnedFd; 2]) -> Self {
        Self {
            times: map_times(&directory).ok(),
            directory,
            pipe,
        }
    }

    pub(super) fn get_times(&self) -> Option<&SharedTimes> {
        let pointer = self.times.as_ref()?.as_mut_ptr();
        // SAFETY: the mapping is aligned and lives as long as `self`. Every process accesses it atomically.
        Some(unsafe { &*pointer.cast() })
    }

    /// Whether the directory's owner has ended. Its objects stay valid, and nothing adds or evicts any.
    pub(super) fn is_abandoned(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.pipe, PollFlags::IN)];
        poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
    }

    pub(super) fn find_length(&self, id: Id) -> Option<u64> {
        let stat = rustix::fs::statat(&self.directory, id.to_string(), AtFlags::empty());
        Some(stat.ok()?.st_size as u64)
    }

    /// Returns up to `max_length` bytes from `offset` of the blob `id`, if it is here and has `length` bytes.
    pub(super) fn read_object(
        &self,
        id: Id,
        length: u64,
        offset: u64,
        max_length: usize,
    ) -> Option<Bytes> {
        let expected_length = length.checked_sub(offset)?.min(max_length as u64) as usize;
        let is_last = offset + expected_length as u64 == length;
        // The extra byte finds an object that is longer.
        let mut bytes = vec![0; expected_length + usize::from(is_last)];
        let actual_length = open_object(&self.directory, id)?
            .read_at(&mut bytes, offset)
            .ok()?;
        bytes.truncate(actual_length);
        (actual_length == expected_length).then(|| bytes.into())
    }
}

fn map_times(directory: &OwnedFd) -> io::Result<MmapRaw> {
    let (flags, mode) = (
        OFlags::RDWR | OFlags::CREATE | OFlags::CLOEXEC,
        Mode::RUSR | Mode::WUSR,
    );
    let file = rustix::fs::openat(directory, TIMES_NAME, flags, mode)?;
    rustix::fs::fallocate(
        &file,
        FallocateFlags::empty(),
        0,
        size_of::<SharedTimes>() as u64,
    )?;
    MmapRaw::map_raw(&file)
}

fn open_object(directory: &OwnedFd, id: Id) -> Option<File> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC;
    let file = rustix::fs::openat(directory, id.to_string(), flags, Mode::empty());
    Some(file.ok()?.into())
}

#[cfg(test)]
mod tests {
    use weir_format::Kind;

    use super::*;
    use crate::tests::faults::report_skip;

    #[test]
    fn least_recently_read_objects_are_evicted_at_the_capacity_and_unread_ones_with_age() {
        let charge = PAGE_BYTES + OBJECT_OVERHEAD_BYTES;
        let directory = match ObjectDirectory::create(8 * charge) {
            Ok(directory) => directory,
            Err(error) => return report_skip(&error.to_string()),
        };
        let descriptors = directory.get_descriptors();
        let objects = SharedObjects::new(descriptors.map(|fd| fd.try_clone_to_owned().unwrap()));
        let ids = Vec::from_iter((0..40).map(|byte| Id::compute(Kind::Blob, &[byte])));
        let list_present = || Vec::from_iter(ids.iter().filter_map(|&id| objects.find_length(id)));
        for (byte, &id) in ids.iter().enumerate() {
            directory.insert(id, &[byte as u8]).unwrap();
            // Access times have the granularity of the kernel's tick.
            std::thread::sleep(Duration::from_millis(11));
            assert_eq!(objects.read_object(ids[0], 1, 0, 9).unwrap(), [0][..]);
            assert!(list_present().len() <= 8 && directory.contains(id));
        }
        for wrong_length in [0, 2] {
            assert_eq!(objects.read_object(ids[0], wrong_length, 0, 9), None);
        }
        directory.evict_unread(Duration::from_secs(3600));
        assert!(list_present().len() >= 6);
        directory.evict_unread(Duration::ZERO);
        assert!(list_present().is_empty());
    }
}
