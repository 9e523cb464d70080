//! The kernel's two interfaces for watching inodes (journal/design/finding-changes.md).

mod fanotify;
mod inotify;

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use rustix::io::Result;

pub(crate) use self::fanotify::Fanotify;
pub(crate) use self::inotify::Inotify;
use super::watch_quota::WatchQuota;

/// Identifies a watched inode within one [`Notifier`].
pub(crate) type WatchId = u64;

/// What one [`Notifier`] watches.
#[derive(Clone, Copy)]
pub(crate) enum WatchTarget {
    Directories,
    Files,
}

/// What a [`Notifier`] reports.
pub(crate) enum Event<'a> {
    /// The file may have a new writer, a new name or new content.
    FileUsed(WatchId),
    /// `name` in `directory` has appeared, changed or disappeared. An empty name stands for the directory itself.
    EntryChanged {
        directory: WatchId,
        name: &'a [u8],
    },
    DirectoryDeleted(WatchId),
}

/// A queue of events. The kernel queues each before the system call that caused it returns.
pub(crate) trait Notifier: AsFd + Send + Sync {
    /// Returns the tree's share of the watches of files.
    fn open_quota(&self) -> io::Result<WatchQuota>;

    fn watch_directory(&self, directory: BorrowedFd<'_>) -> Result<WatchId>;

    /// Reports at least the next time that `file` is opened by another process, linked or changed, through any name.
    fn watch_file(&self, file: BorrowedFd<'_>) -> Result<WatchId>;

    /// Returns the watch of a file to the user's limit. Events for it may still follow.
    fn release_watch(&self, id: WatchId);

    fn has_events(&self) -> bool {
        rustix::io::ioctl_fionread(self.as_fd()) != Ok(0)
    }

    /// Passes the queued events to `handle_event`, and fails if one may have been lost. Events that arrive meanwhile
    /// may be left for the next call, so a busy writer cannot prolong this one.
    fn read_events(&self, handle_event: &mut dyn FnMut(Event<'_>)) -> Result<()>;
}
