//! Converts results to FUSE's replies.

use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{Errno, FileAttr, Generation, INodeNo, ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry};
use rustix::fs::FileType;

use super::nodes::Attributes;
use super::volume::NodeStat;

pub(super) const TIME_TO_LIVE: Duration = Duration::from_secs(365 * 86_400);
const BLOCK_BYTES: u32 = 4096;

pub(super) fn to_errno(error: io::Error) -> Errno {
    if error.raw_os_error().is_none() {
        tracing::warn!(%error, "a request of the mount failed");
    }
    Errno::from_i32(error.raw_os_error().unwrap_or(libc::EIO))
}

pub(super) fn reply_with_status(reply: ReplyEmpty, result: io::Result<()>) {
    match result {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(to_errno(error)),
    }
}

pub(super) fn reply_with_entry(reply: ReplyEntry, result: io::Result<NodeStat>) {
    match result {
        Ok(stat) => reply.entry(&TIME_TO_LIVE, &to_file_attributes(stat), Generation(0)),
        Err(error) => reply.error(to_errno(error)),
    }
}

pub(super) fn reply_with_attributes(reply: ReplyAttr, result: io::Result<NodeStat>) {
    match result {
        Ok(stat) => reply.attr(&TIME_TO_LIVE, &to_file_attributes(stat)),
        Err(error) => reply.error(to_errno(error)),
    }
}

pub(super) fn reply_with_data(reply: ReplyData, result: io::Result<bytes::Bytes>) {
    match result {
        Ok(bytes) => reply.data(&bytes),
        Err(error) => reply.error(to_errno(error)),
    }
}

pub(super) fn to_file_attributes(stat: NodeStat) -> FileAttr {
    let Attributes {
        permissions,
        user_id,
        group_id,
        modified,
        changed,
    } = stat.attributes;
    FileAttr {
        ino: INodeNo(stat.id),
        // git compares the times of a directory in whole seconds, and its size. With the microseconds as the size, its
        // untracked cache misses no change even without the hook (journal/design/untracked-cache.md).
        size: match stat.file_type {
            FileType::Directory => 1 + changed.div_euclid(1000).rem_euclid(1_000_000) as u64,
            _ => stat.size,
        },
        blocks: stat.block_count,
        atime: to_system_time(modified),
        mtime: to_system_time(modified),
        ctime: to_system_time(changed),
        crtime: UNIX_EPOCH,
        kind: match stat.file_type {
            FileType::Directory => fuser::FileType::Directory,
            FileType::Symlink => fuser::FileType::Symlink,
            FileType::Fifo => fuser::FileType::NamedPipe,
            FileType::Socket => fuser::FileType::Socket,
            _ => fuser::FileType::RegularFile,
        },
        perm: permissions,
        nlink: stat.link_count,
        uid: user_id,
        gid: group_id,
        rdev: 0,
        blksize: BLOCK_BYTES,
        flags: 0,
    }
}

fn to_system_time(nanoseconds: i64) -> SystemTime {
    let distance = Duration::from_nanos(nanoseconds.unsigned_abs());
    if nanoseconds < 0 {
        UNIX_EPOCH - distance
    } else {
        UNIX_EPOCH + distance
    }
}

pub(super) fn to_nanoseconds(time: SystemTime) -> i64 {
    let saturate = |distance: Duration| i64::try_from(distance.as_nanos()).unwrap_or(i64::MAX);
    time.duration_since(UNIX_EPOCH)
        .map_or_else(|error| -saturate(error.duration()), saturate)
}
