//! A tree's watches: adds those of directories, and turns events into paths.

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::BorrowedFd;
use std::sync::OnceLock;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use weir_format::path::{is_reserved, to_path};

use super::Scope;
use super::file_watches::FileWatches;
use super::ignore::affects_ignore_rules;
use super::notifier::{Event, Notifier, WatchId};
use crate::system::System;

/// The event queue and what each of its watches stands for.
pub(crate) struct WatchRegistry {
    system: &'static dyn System,
    pub notifier: Box<dyn Notifier>,
    /// A mount inside the tree replaces files without an event. It only makes this file ready for one `poll`.
    mount_table: File,
    prefixes: Mutex<HashMap<WatchId, Vec<u8>>>,
    pub files: FileWatches,
    /// Why a directory could not be watched.
    pub failure: OnceLock<Errno>,
}

impl WatchRegistry {
    pub(crate) fn open(
        system: &'static dyn System,
        notifier: impl Notifier + 'static,
    ) -> std::io::Result<Self> {
        Ok(Self {
            system,
            mount_table: File::open("/proc/self/mountinfo")?,
            prefixes: Mutex::default(),
            files: FileWatches::new(system, notifier.open_quota().ok()),
            failure: OnceLock::new(),
            notifier: Box::new(notifier),
        })
    }

    /// Watches `directory`. A renamed directory keeps its watch, which is mapped to the new `prefix`.
    pub(crate) fn watch_directory(&self, directory: BorrowedFd<'_>, prefix: &[u8]) {
        if self.failure.get().is_some() {
            return;
        }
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
        rustix::io::ioctl_fionread(&self.notifier) != Ok(0)
    }

    /// Adds the paths of the queued events to `dirty`.
    pub(crate) fn read_events(&mut self, dirty: &mut Scope) {
        if poll(
            &mut [PollFd::new(&self.mount_table, PollFlags::PRI)],
            Some(&Timespec::default()),
        ) != Ok(0)
        {
            dirty.insert(b"");
        }
        let prefixes = self.prefixes.get_mut();
        let result = self.notifier.read_events(&mut |event| match event {
            Event::FileUsed(id) => {
                if let Some(path) = self.files.take_path(id) {
                    dirty.insert(&path);
                }
            }
            Event::DirectoryDeleted(id) => {
                prefixes.remove(&id);
            }
            Event::EntryChanged { directory, name } => {
                if let Some(prefix) = prefixes.get(&directory) {
                    mark_entry_dirty(dirty, prefix, name);
                }
            }
        });
        if result.is_err() {
            dirty.insert(b"");
            self.files.clear_tables();
        }
    }
}

fn mark_entry_dirty(dirty: &mut Scope, prefix: &[u8], name: &[u8]) {
    if name.is_empty() || affects_ignore_rules(name) {
        dirty.insert(to_path(prefix));
    } else if !is_reserved(name) {
        dirty.insert(&[prefix, name].concat());
    }
}
