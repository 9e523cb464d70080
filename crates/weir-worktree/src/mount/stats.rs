//! The attributes of a mounted tree's unedited files, without a request through the mount.

use bytes::Bytes;
use weir_format::FileState;

use super::connection::ServerConnection;
use super::protocol::{ControlRequest, StoredStat};
use crate::Result;
use crate::disk::Disk;

/// The buffers of a larger request would not fit the processor's cache, and each of their pages would fault.
const PATHS_PER_REQUEST: usize = if cfg!(test) { 2 } else { 2048 };

/// What `lstat` shows of an unedited file of a mounted tree, and its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MountedStat {
    /// Its mode and content.
    pub file: FileState,
    /// `st_dev`.
    pub device: u64,
    /// `st_ino`.
    pub inode: u64,
    /// `st_size`.
    pub size: u64,
    /// The low 12 bits of `st_mode`.
    pub permissions: u16,
    /// `st_uid`.
    pub user_id: u32,
    /// `st_gid`.
    pub group_id: u32,
    /// The mtime, in nanoseconds since the Unix epoch.
    pub modified: i64,
    /// The ctime. That of a file which an update wrote is one second before its mtime, so every edit changes its second.
    pub changed: i64,
}

pub(super) fn read_stats(
    connection: &ServerConnection,
    disk: &Disk,
    paths: &[&[u8]],
) -> Result<Option<Vec<Option<MountedStat>>>> {
    if connection.version == 0 {
        return Ok(None);
    }
    let mut stats = Vec::with_capacity(paths.len());
    for paths in paths.chunks(PATHS_PER_REQUEST) {
        let request = paths.iter().map(|path| Bytes::copy_from_slice(path));
        let reply: Vec<Option<StoredStat>> =
            connection.send_request(&ControlRequest::ReadStats(request.collect()))?;
        let mount_points = disk.list_mount_points()?;
        stats.extend(paths.iter().zip(reply).map(|(path, stat)| {
            let (file, inode, size, attributes) = stat.filter(|_| !mount_points.contains(path))?;
            Some(MountedStat {
                file,
                device: disk.device,
                inode,
                size,
                permissions: attributes.permissions,
                user_id: attributes.user_id,
                group_id: attributes.group_id,
                modified: attributes.modified,
                changed: attributes.changed,
            })
        }));
    }
    Ok(Some(stats))
}
