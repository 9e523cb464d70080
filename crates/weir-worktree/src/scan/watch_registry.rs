//! A tree's watches: adds those of directories, and turns events into paths.

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::BorrowedFd;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustix::io::Errno;
use weir_format::path::{is_reserved, to_path};

use super::file_watches::FileWatches;
use super::ignore::affects_ignore_rules;
use super::notifier::{Event, Notifier, WatchId, WatchTarget};
use super::{ChangeLog, Scope};
use crate::disk::{Disk, has_mount_table_changed};
use crate::system::System;

/// The event queues and what each of their watches stands for.
pub(crate) struct WatchRegistry {
    system: &'static dyn System,
    /// That of the directories.
    notifier: Box<dyn Notifier>,
    /// A mount inside the tree replaces files without an event. It only makes this file ready for one `poll`.
    mount_table: File,
    /// Those below the root, or the root if they are unknown.
    pub mount_points: Scope,
    /// Whether a directory has been listed since `mount_points` was. It may have been moved here, with mounts below it.
    has_new_directories: AtomicBool,
    pub change_log: Mutex<ChangeLog>,
    prefixes: Mutex<HashMap<WatchId, Vec<u8>>>,
    pub files: FileWatches,
    /// Why a directory could not be watched.
    pub failure: OnceLock<Errno>,
}

impl WatchRegistry {
    pub(crate) fn open<T: Notifier + 'static>(
        system: &'static dyn System,
        open_notifier: impl Fn(WatchTarget) -> rustix::io::Result<T>,
    ) -> std::io::Result<Self> {
        let notifier = open_notifier(WatchTarget::Directories)?;
        let file_notifier = open_notifier(WatchTarget::Files).ok();
        Ok(Self {
            system,
            mount_table: system.open_mount_table()?,
            mount_points: Scope::default(),
            has_new_directories: AtomicBool::new(false),
            change_log: Mutex::default(),
            prefixes: Mutex::default(),
            files: FileWatches::new(
                system,
                file_notifier.map(|notifier| Box::new(notifier) as _),
            ),
            failure: OnceLock::new(),
            notifier: Box::new(notifier),
        })
    }

    /// Watches `directory`. A renamed directory keeps its watch, which is mapped to the new `prefix`.
    pub(crate) fn watch_directory(&self, directory: BorrowedFd<'_>, prefix: &[u8]) {
        if self.failure.get().is_some() {
            return;
        }
        self.has_new_directories.store(true, Ordering::Relaxed);
        let result = match self.system.read_file_system(directory) {
            Ok(file_system) if file_system.reveals_open_files() => {
                self.notifier.watch_directory(directory)
            }
            Ok(_) => Err(Errno::NOTSUP),
            Err(error) => Err(error),
        };
        match result {
            Ok(id) => {
                self.prefixes.lock().insert(id, prefix.to_vec());
            }
            Err(error) => {
                self.failure.get_or_init(|| error);
            }
        }
    }

    pub(crate) fn has_events(&self) -> bool {
        self.notifier.has_events() || self.files.has_events()
    }

    /// Makes the whole tree `dirty` if a mount below the root may have come or gone. Returns whether any mount has.
    pub(crate) fn check_mounts(&mut self, disk: &Disk, dirty: &mut Scope) -> bool {
        let has_changed = has_mount_table_changed(&self.mount_table);
        if std::mem::take(self.has_new_directories.get_mut()) || has_changed {
            let had_mounts = !self.mount_points.is_empty();
            self.mount_points = disk.list_mount_points().unwrap_or(Scope::all());
            if has_changed && (had_mounts || !self.mount_points.is_empty()) {
                dirty.insert(b"");
                self.change_log.get_mut().forget_positions();
            }
        }
        has_changed
    }

    /// Adds the paths of the queued events to `dirty`.
    pub(crate) fn read_events(&mut self, dirty: &mut Scope) {
        let (prefixes, change_log) = (self.prefixes.get_mut(), self.change_log.get_mut());
        let result = self.notifier.read_events(&mut |event| match event {
            Event::FileUsed(_) => {}
            Event::DirectoryDeleted(id) => {
                prefixes.remove(&id);
            }
            Event::EntryChanged { directory, name } => {
                if let Some(prefix) = prefixes.get(&directory) {
                    mark_entry_dirty(dirty, change_log, prefix, name);
                }
            }
        });
        if result.is_err() {
            dirty.insert(b"");
            change_log.forget_positions();
        }
        self.files.read_events(dirty);
    }
}

fn mark_entry_dirty(dirty: &mut Scope, change_log: &mut ChangeLog, prefix: &[u8], name: &[u8]) {
    let path = match name {
        b"" => to_path(prefix),
        _ => &[prefix, name].concat(),
    };
    change_log.record_change(path);
    if affects_ignore_rules(name) {
        dirty.insert(to_path(prefix));
    } else if !is_reserved(name) {
        dirty.insert(path);
    }
}
