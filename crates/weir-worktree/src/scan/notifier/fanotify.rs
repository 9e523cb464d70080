//! fanotify with unlimited marks, which needs `CAP_SYS_ADMIN` and Linux 5.9.
//!
//! An event names its process, so a file keeps its watch when this process overwrites or syncs it. The `nix` crate does
//! not decode the file handles by which events name inodes.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use bytes::Buf;
use rustix::io::{Errno, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Event, Notifier, WatchId, WatchTarget};
use crate::scan::watch_quota::{WatchPool, WatchQuota};
use crate::system::System;

const FILE_EVENTS: u64 = libc::FAN_OPEN | libc::FAN_MODIFY | libc::FAN_ATTRIB;
const ENTRY_EVENTS: u64 =
    libc::FAN_CREATE | libc::FAN_DELETE | libc::FAN_MOVE | libc::FAN_MODIFY | libc::FAN_ATTRIB;
const DIRECTORY_EVENTS: u64 =
    ENTRY_EVENTS | libc::FAN_DELETE_SELF | libc::FAN_ONDIR | libc::FAN_EVENT_ON_CHILD;
/// The length and the type that begin a `struct file_handle`.
const HANDLE_HEADER_BYTES: usize = 8;

pub(crate) struct Fanotify {
    system: &'static dyn System,
    group: OwnedFd,
    /// The `pid` field of the events that the working tree causes itself.
    own_id: i32,
}

impl Fanotify {
    /// Creates a group, with `extra_flags` for `fanotify_init`.
    pub(crate) fn open(
        system: &'static dyn System,
        target: WatchTarget,
        extra_flags: libc::c_uint,
        own_id: i32,
    ) -> Result<Self> {
        let flags = libc::FAN_CLASS_NOTIF
            | libc::FAN_CLOEXEC
            | libc::FAN_NONBLOCK
            | libc::FAN_UNLIMITED_MARKS
            | match target {
                WatchTarget::Directories => libc::FAN_REPORT_DFID_NAME,
                WatchTarget::Files => libc::FAN_REPORT_FID,
            };
        // SAFETY: the call takes no pointer.
        let descriptor = check_status(unsafe { libc::fanotify_init(flags | extra_flags, 0) })?;
        Ok(Self {
            system,
            // SAFETY: the descriptor is new, and nothing else owns it.
            group: unsafe { OwnedFd::from_raw_fd(descriptor) },
            own_id,
        })
    }

    fn add_mark(&self, target: BorrowedFd<'_>, mask: u64) -> Result<WatchId> {
        let id = identify_inode(target)?;
        // SAFETY: both descriptors are open, and a null path selects `target` itself.
        check_status(unsafe {
            libc::fanotify_mark(
                self.group.as_raw_fd(),
                libc::FAN_MARK_ADD,
                mask,
                target.as_raw_fd(),
                std::ptr::null(),
            )
        })?;
        Ok(id)
    }

    fn report_event(&self, event: &RawEvent<'_>, handle_event: &mut dyn FnMut(Event<'_>)) {
        // The working tree never stores through a mapping, and its writes are reported by name to the directory's group.
        let is_own_use = event.process_id == self.own_id && event.mask & libc::FAN_ATTRIB == 0;
        if let Some(file) = event.file
            && !is_own_use
        {
            handle_event(Event::FileUsed(file));
        }
        let Some((directory, name)) = event.entry else {
            return;
        };
        if event.mask & ENTRY_EVENTS != 0 {
            let name = if name == b"." { b"" } else { name };
            handle_event(Event::EntryChanged { directory, name });
        }
        if event.mask & libc::FAN_DELETE_SELF != 0 {
            handle_event(Event::DirectoryDeleted(directory));
        }
    }
}

impl AsFd for Fanotify {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.group.as_fd()
    }
}

impl Notifier for Fanotify {
    fn open_quota(&self) -> io::Result<WatchQuota> {
        WatchQuota::open(self.system, WatchPool::Fanotify)
    }

    fn watch_directory(&self, directory: BorrowedFd<'_>) -> Result<WatchId> {
        self.add_mark(directory, DIRECTORY_EVENTS)
    }

    fn watch_file(&self, file: BorrowedFd<'_>) -> Result<WatchId> {
        self.add_mark(file, FILE_EVENTS)
    }

    /// A mark counts against no limit, and ends with its inode or the group.
    fn release_watch(&self, _id: WatchId) {}

    fn read_events(&self, handle_event: &mut dyn FnMut(Event<'_>)) -> Result<()> {
        let mut buffer = [0; 32 << 10];
        // The kernel counts only the fixed part of each event.
        let mut remaining_event_count =
            rustix::io::ioctl_fionread(self)? as usize / size_of::<libc::fanotify_event_metadata>();
        let mut result = Ok(());
        while remaining_event_count > 0 {
            let length = match rustix::io::read(self, &mut buffer) {
                Err(Errno::AGAIN) => break,
                length => length?,
            };
            let mut input = &buffer[..length];
            while !input.is_empty() {
                remaining_event_count = remaining_event_count.saturating_sub(1);
                let event = RawEvent::read_from(&mut input).ok_or(Errno::BADMSG)?;
                if event.mask & libc::FAN_Q_OVERFLOW != 0 {
                    result = Err(Errno::OVERFLOW);
                }
                self.report_event(&event, handle_event);
            }
        }
        result
    }
}

/// A `struct fanotify_event_metadata` with its records. The kernel merges the masks of otherwise equal events.
struct RawEvent<'a> {
    mask: u64,
    process_id: i32,
    file: Option<WatchId>,
    /// A directory, and a name in it.
    entry: Option<(WatchId, &'a [u8])>,
}

impl<'a> RawEvent<'a> {
    /// Removes one event from the front of `input`.
    fn read_from(input: &mut &'a [u8]) -> Option<Self> {
        let mut header = *input;
        let bytes = input.split_off(..header.try_get_u32_ne().ok()? as usize)?;
        let [version, _] = header.try_get_u16_ne().ok()?.to_ne_bytes();
        if version != libc::FANOTIFY_METADATA_VERSION {
            return None;
        }
        let mut records = bytes.get(header.try_get_u16_ne().ok()?.into()..)?;
        let mask = header.try_get_u64_ne().ok()?;
        let _descriptor = header.try_get_i32_ne().ok()?;
        let mut event = Self {
            mask,
            process_id: header.try_get_i32_ne().ok()?,
            file: None,
            entry: None,
        };
        while let [record_type, _, low_byte, high_byte, ..] = *records {
            let length = u16::from_ne_bytes([low_byte, high_byte]);
            let mut body = records.split_off(..usize::from(length))?.get(4..)?;
            match record_type {
                libc::FAN_EVENT_INFO_TYPE_FID => event.file = Some(read_watch_id(&mut body)?),
                libc::FAN_EVENT_INFO_TYPE_DFID_NAME => {
                    let directory = read_watch_id(&mut body)?;
                    event.entry = Some((directory, &body[..memchr::memchr(0, body)?]));
                }
                _ => {}
            }
        }
        Some(event)
    }
}

/// Removes a file system's id and a `struct file_handle` from the front of `input`.
fn read_watch_id(input: &mut &[u8]) -> Option<WatchId> {
    let low_word = input.try_get_u32_ne().ok()?;
    let high_word = input.try_get_u32_ne().ok()?;
    hash_handle(u64::from(high_word) << 32 | u64::from(low_word), input)
}

/// Removes a `struct file_handle` from the front of `input`. `file_system_id` is as `statvfs` gives it.
fn hash_handle(file_system_id: u64, input: &mut &[u8]) -> Option<WatchId> {
    let length = u32::from_ne_bytes(*input.first_chunk()?) as usize;
    let handle = input.split_off(..HANDLE_HEADER_BYTES + length)?;
    Some(xxh3_64_with_seed(handle, file_system_id))
}

/// Returns the id that events give the inode of `target`.
fn identify_inode(target: BorrowedFd<'_>) -> Result<WatchId> {
    #[repr(align(4))]
    struct HandleBuffer([u8; HANDLE_HEADER_BYTES + libc::MAX_HANDLE_SZ as usize]);

    let mut handle = HandleBuffer([0; _]);
    handle.0[..4].copy_from_slice(&libc::MAX_HANDLE_SZ.to_ne_bytes());
    let mut mount_id = 0;
    // SAFETY: `target` is open, and `handle` is a `struct file_handle` with as much space as its first field says.
    check_status(unsafe {
        libc::name_to_handle_at(
            target.as_raw_fd(),
            c"".as_ptr(),
            (&raw mut handle).cast(),
            &raw mut mount_id,
            libc::AT_EMPTY_PATH,
        )
    })?;
    hash_handle(rustix::fs::fstatvfs(target)?.f_fsid, &mut &handle.0[..]).ok_or(Errno::BADMSG)
}

fn check_status(status: libc::c_int) -> Result<libc::c_int> {
    if status < 0 {
        return Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO));
    }
    Ok(status)
}
