//! One-shot watches on the inodes of tracked files.
//!
//! A directory's watch misses writes through a mapping, and through a hard link in another directory. But a new writer
//! must first open the file, and a watch on the inode reports that through any name. So a file that had no writer
//! once its watch existed is unchanged until the watch fires.
//!
//! They have a queue of their own, so that the overflow from a search loses no event of a directory.

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};

use rustix::io::Errno;
use weir_format::Reference;
use weir_format::path::split_path;
use weir_history::hash_file;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Scope;
use super::notifier::{Event, Notifier, WatchId};
use super::watch_quota::WatchQuota;
use crate::disk::{Fingerprint, has_writer, open_for_reading};
use crate::system::System;

/// The result of [`FileWatches::add`].
pub(crate) enum WatchOutcome {
    /// An inode has one watch, so another path of it may have lost that.
    Added { displaced_path: Option<Box<[u8]>> },
    /// The file has a writer or has changed, so another attempt may succeed.
    Busy,
    /// The kernel does not tell whether the file has a writer.
    Unsupported,
    /// The tree's quota is used up.
    QuotaReached,
    /// The user has no watches left.
    LimitReached,
}

pub(crate) struct FileWatches {
    system: &'static dyn System,
    /// The path and key of each watch.
    files: HashMap<WatchId, (Box<[u8]>, u64)>,
    /// The newest watch of each key, which is a hash of a path and an inode number.
    ids: HashMap<u64, WatchId>,
    /// Without them, no file is watched.
    notifier: Option<Box<dyn Notifier>>,
    quota: Option<WatchQuota>,
    /// How many watches have fired or were lost. The watcher resets it.
    pub fired_count: usize,
}

impl FileWatches {
    pub(crate) fn new(system: &'static dyn System, notifier: Option<Box<dyn Notifier>>) -> Self {
        Self {
            system,
            files: HashMap::new(),
            ids: HashMap::new(),
            quota: notifier
                .as_ref()
                .and_then(|notifier| notifier.open_quota().ok()),
            notifier,
            fired_count: 0,
        }
    }

    /// Whether the file with `inode` has been watched as `path`, and no event has been read since.
    pub(crate) fn contains(&self, path: &[u8], inode: u64) -> bool {
        self.ids.contains_key(&xxh3_64_with_seed(path, inode))
    }

    /// Watches `path`, which is in `directory`, if it has `fingerprint`, any `expected_content` and no writer.
    pub(crate) fn add(
        &mut self,
        directory: BorrowedFd<'_>,
        path: &[u8],
        fingerprint: Fingerprint,
        expected_content: Option<Reference>,
    ) -> WatchOutcome {
        let (Some(notifier), Some(quota)) = (&self.notifier, &mut self.quota) else {
            return WatchOutcome::QuotaReached;
        };
        if !quota.try_reserve(self.files.len() + 1) {
            return WatchOutcome::QuotaReached;
        }
        // The file is opened first, since that would fire the watch.
        let Ok(file) = open_for_reading(directory, split_path(path).1).map(File::from) else {
            return WatchOutcome::Busy;
        };
        let id = match notifier.watch_file(file.as_fd()) {
            Ok(id) => id,
            Err(Errno::NOSPC) => return WatchOutcome::LimitReached,
            Err(_) => return WatchOutcome::Unsupported,
        };
        // The metadata is read last: a writer may have come and gone before the watch existed.
        let outcome = match (has_writer(file.as_fd()), self.system.stat(file.as_fd())) {
            (Ok(false), Ok(stat))
                if stat.get_fingerprint() == fingerprint
                    && expected_content
                        .is_none_or(|content| hash_file(&file).ok() == Some(content)) =>
            {
                let key = xxh3_64_with_seed(path, stat.inode);
                let displaced_path = self.take_path(id);
                self.files.insert(id, (path.into(), key));
                self.ids.insert(key, id);
                return WatchOutcome::Added { displaced_path };
            }
            (Ok(_), _) => WatchOutcome::Busy,
            (Err(_), _) => WatchOutcome::Unsupported,
        };
        notifier.release_watch(id);
        outcome
    }

    pub(crate) fn has_events(&self) -> bool {
        self.notifier
            .as_ref()
            .is_some_and(|notifier| notifier.has_events())
    }

    /// Adds the paths of the watches that have fired to `dirty`.
    pub(crate) fn read_events(&mut self, dirty: &mut Scope) {
        let Some(notifier) = &self.notifier else {
            return;
        };
        let mut ids = Vec::new();
        let result = notifier.read_events(&mut |event| {
            if let Event::FileUsed(id) = event {
                ids.push(id);
            }
        });
        let watch_count = self.files.len();
        if result.is_err() {
            dirty.insert(b"");
            self.clear_tables();
        }
        for id in ids {
            if let Some(path) = self.take_path(id) {
                dirty.insert(&path);
            }
        }
        self.fired_count += watch_count - self.files.len();
    }

    /// Drops the record of the watch with `id`, which has fired, and returns its path.
    fn take_path(&mut self, id: WatchId) -> Option<Box<[u8]>> {
        let (path, key) = self.files.remove(&id)?;
        if self.ids.get(&key) == Some(&id) {
            self.ids.remove(&key);
        }
        Some(path)
    }

    /// Drops the record of every watch, since any may have fired.
    fn clear_tables(&mut self) {
        self.files.clear();
        self.ids.clear();
    }

    /// Removes every watch, and from now on uses half as many, so that other programs get some.
    pub(crate) fn halve_quota(&mut self) {
        if let (Some(notifier), Some(quota)) = (&self.notifier, &mut self.quota) {
            quota.restrict(self.files.len() / 2);
            for &id in self.files.keys() {
                notifier.release_watch(id);
            }
        }
        self.clear_tables();
    }
}
