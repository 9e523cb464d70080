//! A tree's inotify instance: adds the watches of directories, and turns events into paths.

use std::collections::HashMap;
use std::fs::File;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::OnceLock;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use weir_format::path::{is_reserved, to_path};

use super::Scope;
use super::file_watches::FileWatches;
use super::ignore::affects_ignore_rules;
use crate::system::System;

/// The inotify instance and what each of its watches stands for.
pub(crate) struct WatchRegistry {
    system: &'static dyn System,
    pub inotify: OwnedFd,
    /// A mount inside the tree replaces files without an event. It only makes this file ready for one `poll`.
    mount_table: File,
    prefixes: Mutex<HashMap<i32, Vec<u8>>>,
    pub files: FileWatches,
    /// Why a directory could not be watched.
    pub failure: OnceLock<Errno>,
}

impl WatchRegistry {
    pub(crate) fn open(system: &'static dyn System) -> std::io::Result<Self> {
        Ok(Self {
            system,
            inotify: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?,
            mount_table: File::open("/proc/self/mountinfo")?,
            prefixes: Mutex::default(),
            files: FileWatches::new(system),
            failure: OnceLock::new(),
        })
    }

    /// Watches `directory`. A renamed directory keeps its watch, which is mapped to the new `prefix`.
    pub(crate) fn watch_directory(&self, directory: BorrowedFd<'_>, prefix: &[u8]) {
        if self.failure.get().is_some() {
            return;
        }
        let flags = WatchFlags::CREATE
            | WatchFlags::DELETE
            | WatchFlags::MOVE
            | WatchFlags::MODIFY
            | WatchFlags::ATTRIB
            | WatchFlags::ONLYDIR;
        let result = match self.system.read_file_system(directory) {
            Ok(file_system) if file_system.reveals_open_files() => {
                self.system
                    .add_watch(self.inotify.as_fd(), directory, flags)
            }
            Ok(_) => Err(Errno::NOTSUP),
            Err(error) => Err(error),
        };
        match result {
            Ok(descriptor) => {
                self.prefixes.lock().insert(descriptor, prefix.to_vec());
            }
            Err(error) => {
                self.failure.get_or_init(|| error);
            }
        }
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
        if self.try_read_events(dirty).is_err() {
            dirty.insert(b"");
            self.files.clear_tables();
        }
    }

    /// Fails if an event may have been lost.
    fn try_read_events(&mut self, dirty: &mut Scope) -> rustix::io::Result<()> {
        let prefixes = self.prefixes.get_mut();
        let mut buffer = [MaybeUninit::uninit(); 32 << 10];
        let mut events = inotify::Reader::new(&self.inotify, &mut buffer);
        // Events that arrive during the loop belong to the next scan, so a busy writer cannot prolong it.
        let mut remaining_event_count = rustix::io::ioctl_fionread(&self.inotify)? / 16;
        let mut result = Ok(());
        while remaining_event_count > 0 || !events.is_buffer_empty() {
            remaining_event_count = remaining_event_count.saturating_sub(1);
            let event = match events.next() {
                Err(Errno::AGAIN) => break,
                event => event?,
            };
            if event
                .events()
                .intersects(ReadFlags::QUEUE_OVERFLOW | ReadFlags::UNMOUNT)
            {
                result = Err(Errno::OVERFLOW);
            } else if let Some(path) = self.files.take_path(event.wd()) {
                dirty.insert(&path);
            } else if event.events().contains(ReadFlags::IGNORED) {
                prefixes.remove(&event.wd());
            } else if let (Some(prefix), Some(name)) =
                (prefixes.get(&event.wd()), event.file_name())
            {
                let name = name.to_bytes();
                if affects_ignore_rules(name) {
                    dirty.insert(to_path(prefix));
                } else if !is_reserved(name) {
                    dirty.insert(&[prefix, name].concat());
                }
            }
        }
        result
    }
}
