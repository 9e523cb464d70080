//! inotify, which any process may use, within its user's limit of watches.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::{Errno, Result};

use super::{Event, Notifier, WatchId};
use crate::scan::watch_quota::{WatchPool, WatchQuota};
use crate::system::System;

pub(crate) struct Inotify {
    system: &'static dyn System,
    instance: OwnedFd,
}

impl Inotify {
    pub(crate) fn open(system: &'static dyn System) -> Result<Self> {
        let instance = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        Ok(Self { system, instance })
    }

    fn add_watch(&self, target: BorrowedFd<'_>, flags: WatchFlags) -> Result<WatchId> {
        let descriptor = self.system.add_watch(self.as_fd(), target, flags)?;
        Ok(descriptor as WatchId)
    }
}

impl AsFd for Inotify {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.instance.as_fd()
    }
}

impl Notifier for Inotify {
    fn open_quota(&self) -> io::Result<WatchQuota> {
        WatchQuota::open(self.system, WatchPool::Inotify)
    }

    fn watch_directory(&self, directory: BorrowedFd<'_>) -> Result<WatchId> {
        let flags = WatchFlags::CREATE
            | WatchFlags::DELETE
            | WatchFlags::MOVE
            | WatchFlags::MODIFY
            | WatchFlags::ATTRIB
            | WatchFlags::ONLYDIR;
        self.add_watch(directory, flags)
    }

    /// A file that is opened often, such as a header in a build, queues one event instead of one each time.
    fn watch_file(&self, file: BorrowedFd<'_>) -> Result<WatchId> {
        let flags =
            WatchFlags::OPEN | WatchFlags::MODIFY | WatchFlags::ATTRIB | WatchFlags::ONESHOT;
        self.add_watch(file, flags)
    }

    fn release_watch(&self, id: WatchId) {
        // This fails only if the watch has fired, which also removes it.
        let _ = inotify::remove_watch(self, id as i32);
    }

    fn read_events(&self, handle_event: &mut dyn FnMut(Event<'_>)) -> Result<()> {
        let mut buffer = [MaybeUninit::uninit(); 32 << 10];
        let mut events = inotify::Reader::new(self, &mut buffer);
        let mut remaining_event_count = rustix::io::ioctl_fionread(self)? / 16;
        let mut result = Ok(());
        while remaining_event_count > 0 || !events.is_buffer_empty() {
            remaining_event_count = remaining_event_count.saturating_sub(1);
            let event = match events.next() {
                Err(Errno::AGAIN) => break,
                event => event?,
            };
            let (id, flags) = (event.wd() as WatchId, event.events());
            if flags.intersects(ReadFlags::QUEUE_OVERFLOW | ReadFlags::UNMOUNT) {
                result = Err(Errno::OVERFLOW);
            } else if let Some(name) = event.file_name() {
                handle_event(Event::EntryChanged {
                    directory: id,
                    name: name.to_bytes(),
                });
            } else {
                // The event does not tell which kind of watch it belongs to.
                handle_event(Event::FileUsed(id));
                if flags.contains(ReadFlags::IGNORED) {
                    handle_event(Event::DirectoryDeleted(id));
                }
            }
        }
        result
    }
}
