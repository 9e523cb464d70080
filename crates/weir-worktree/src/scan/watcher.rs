//! Narrows a scan to the paths that inotify reported.
//!
//! The kernel queues an event before the system call that caused it returns, and each scan starts by draining the
//! queue, so the watcher cannot lag. An event only ever widens the next scan. An overflow widens it to the whole
//! tree, and a directory that cannot be watched turns the watcher off.

use std::collections::{BTreeSet, HashMap};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::OnceLock;

use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use super::ignore::affects_ignore_rules;
use super::{ScanResult, Scanner, Scope};
use crate::Result;
use crate::index::Directory;
use crate::path::{is_reserved, to_path};

/// The `statfs` types on which every change passes through this kernel: ext2 to ext4, XFS, Btrfs, tmpfs, overlayfs,
/// F2FS, ZFS and bcachefs. NFS, FUSE, 9p and virtiofs are changed from elsewhere without events.
const LOCAL_FILE_SYSTEM_TYPES: [u32; 8] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x0102_1994, 0x794c_7630, 0xf2f5_2010, 0x2fc1_2fc1, 0xca45_1a4e];

/// One step of the audit examines whole directories until it has this many files.
const AUDIT_FILE_COUNT: usize = 256;

/// The inotify instance and the directory of each of its watches.
pub struct WatchRegistry {
    inotify: OwnedFd,
    prefixes: Mutex<HashMap<i32, Vec<u8>>>,
    /// Why a directory could not be watched.
    failure: OnceLock<Errno>,
}

impl WatchRegistry {
    /// Watches `directory`. A renamed directory keeps its watch, which is mapped to the new `prefix`.
    pub fn add_watch(&self, directory: BorrowedFd<'_>, prefix: &[u8]) {
        if self.failure.get().is_none()
            && let Err(error) = self.try_add_watch(directory, prefix)
        {
            self.failure.get_or_init(|| error);
        }
    }

    fn try_add_watch(&self, directory: BorrowedFd<'_>, prefix: &[u8]) -> rustix::io::Result<()> {
        #[cfg(test)]
        crate::tests::faults::consume_watch()?;
        if !LOCAL_FILE_SYSTEM_TYPES.contains(&(rustix::fs::fstatfs(directory)?.f_type as u32)) {
            return Err(Errno::NOTSUP);
        }
        // CLOSE_WRITE reports writes through a memory mapping, which have no MODIFY event.
        let flags = WatchFlags::CREATE
            | WatchFlags::DELETE
            | WatchFlags::MOVE
            | WatchFlags::MODIFY
            | WatchFlags::ATTRIB
            | WatchFlags::CLOSE_WRITE
            | WatchFlags::ONLYDIR;
        let watch =
            inotify::add_watch(&self.inotify, format!("/proc/self/fd/{}", directory.as_raw_fd()), flags)?;
        self.prefixes.lock().insert(watch, prefix.to_vec());
        Ok(())
    }
}

/// Tracks the paths that may differ from the index. When it is off, every scan is a full scan.
pub struct Watcher {
    watches: Option<WatchRegistry>,
    /// Everything outside this scope matched the index when it was last examined, and has had no event since.
    dirty: Scope,
    hard_linked_paths: BTreeSet<Vec<u8>>,
    /// The directory at which the audit continues.
    audit_prefix: Vec<u8>,
}

impl Watcher {
    /// Creates a watcher whose first scan is full and adds the watches.
    pub fn new(is_enabled: bool) -> Self {
        let inotify = is_enabled.then(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK));
        let watches = inotify.and_then(|inotify| inotify.inspect_err(|&error| log_fallback(error)).ok());
        Self {
            watches: watches.map(|inotify| WatchRegistry {
                inotify,
                prefixes: Mutex::default(),
                failure: OnceLock::new(),
            }),
            dirty: Scope::all(),
            hard_linked_paths: BTreeSet::new(),
            audit_prefix: Vec::new(),
        }
    }

    pub fn is_enabled(&self) -> bool {
        self.watches.is_some()
    }

    /// Makes the next scan examine everything at and below `path`.
    pub fn mark_dirty(&mut self, path: &[u8]) {
        self.dirty.insert(path);
    }

    /// Returns the candidates of the whole tree.
    pub fn scan(&mut self, scanner: Scanner<'_>) -> Result<ScanResult> {
        self.read_events();
        if !self.dirty.is_all() {
            let result = scanner.scan_and_watch(&self.dirty, self.watches.as_ref())?;
            // A new hard link may be another name of any tracked file.
            if result.hard_linked_paths.iter().all(|path| self.hard_linked_paths.contains(path)) {
                return Ok(self.finish_scan(result));
            }
        }
        let result = scanner.scan_and_watch(&Scope::all(), self.watches.as_ref())?;
        Ok(self.finish_scan(result))
    }

    /// Examines the next few tracked files whether or not they had an event, and returns whether they were the last.
    /// A write has no event if it goes through a mapping that stays open, or a new hard link in an unwatched directory.
    pub fn audit_next_files(&mut self, scanner: Scanner<'_>) -> Result<bool> {
        let mut prefixes = scanner.index.iterate_directories_from(&self.audit_prefix);
        let mut paths = Vec::new();
        while paths.len() < AUDIT_FILE_COUNT
            && let Some(prefix) = prefixes.next()
        {
            let names = scanner.index.get_directory(prefix).into_iter().flat_map(Directory::keys);
            paths.extend(names.map(|name| [prefix, name].concat()));
        }
        let next_prefix = prefixes.next().unwrap_or_default();
        let result = scanner.scan(&paths.into_iter().collect())?;
        let candidate_paths = result.candidates.iter().map(|candidate| &candidate.path);
        candidate_paths.chain(&result.hard_linked_paths).for_each(|path| self.dirty.insert(path));
        self.audit_prefix = next_prefix.to_vec();
        Ok(next_prefix.is_empty())
    }

    fn finish_scan(&mut self, result: ScanResult) -> ScanResult {
        if let Some(watches) = self.watches.take_if(|watches| watches.failure.get().is_some()) {
            watches.failure.into_inner().into_iter().for_each(log_fallback);
        }
        self.dirty = if self.is_enabled() {
            self.hard_linked_paths = result.hard_linked_paths.iter().cloned().collect();
            let candidate_paths = result.candidates.iter().map(|candidate| &candidate.path);
            candidate_paths.chain(&result.hard_linked_paths).cloned().collect()
        } else {
            Scope::all()
        };
        result
    }

    fn read_events(&mut self) {
        let Some(watches) = &mut self.watches else { return };
        let prefixes = watches.prefixes.get_mut();
        let mut buffer = [MaybeUninit::uninit(); 32 << 10];
        let mut events = inotify::Reader::new(&watches.inotify, &mut buffer);
        // Events that arrive during the loop belong to the next scan, so a busy writer cannot prolong it.
        let Ok(queued_byte_count) = rustix::io::ioctl_fionread(&watches.inotify) else {
            return self.dirty.insert(b"");
        };
        let mut remaining_event_count = queued_byte_count / 16;
        while remaining_event_count > 0 || !events.is_buffer_empty() {
            remaining_event_count = remaining_event_count.saturating_sub(1);
            let event = match events.next() {
                Ok(event) => event,
                Err(Errno::AGAIN) => return,
                Err(_) => return self.dirty.insert(b""),
            };
            if event.events().intersects(ReadFlags::QUEUE_OVERFLOW | ReadFlags::UNMOUNT) {
                self.dirty.insert(b"");
            } else if event.events().contains(ReadFlags::IGNORED) {
                prefixes.remove(&event.wd());
            } else if let (Some(prefix), Some(name)) = (prefixes.get(&event.wd()), event.file_name()) {
                let name = name.to_bytes();
                if affects_ignore_rules(name) {
                    self.dirty.insert(to_path(prefix));
                } else if !is_reserved(name) {
                    self.dirty.insert(&[prefix, name].concat());
                }
            }
        }
    }
}

fn log_fallback(error: Errno) {
    tracing::info!(%error, "cannot watch the working tree, so each command scans it");
}
