//! Lists the mount points below the root of a tree, from the mount table.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use weir_format::path::is_reserved;
use weir_os::mount_table::MountTable;

use super::{Disk, FileSystem};
use crate::Result;
use crate::error::IoContext;
use crate::scan::Scope;

const MOUNT_TABLE_PATH: &str = "/proc/thread-self/mountinfo";

/// Holds the open mount table for as long as it is known to have no mount point below the root.
///
/// Only a mounted tree uses it: renaming a directory moves the mount points below it without an event, and no
/// directory can be renamed into a mounted tree.
#[derive(Default)]
pub(super) struct MountPointCache(Mutex<Option<File>>);

impl Disk {
    /// Returns the mount points below the root, except those in `.weir` and `.git`. Another mount may hide one.
    pub(crate) fn list_mount_points(&self) -> Result<Scope> {
        let mut cached_table = self.mount_point_cache.0.lock();
        if cached_table
            .as_ref()
            .is_some_and(|file| !has_mount_table_changed(file))
        {
            return Ok(Scope::default());
        }
        // No process works in the daemon's view of a sandboxed tree. The mounts of its clients come with their requests.
        if weir_os::confinement::is_thread_confined() {
            return Ok(Scope::default());
        }
        *cached_table = None;
        let table_path = Path::new(MOUNT_TABLE_PATH);
        let file = File::open(table_path).at_path("open", table_path)?;
        let mount_points = self.read_mount_points().at_path("read", table_path)?;
        if mount_points.is_empty() && self.file_system == FileSystem::MountedTree {
            *cached_table = Some(file);
        }
        Ok(mount_points)
    }

    fn read_mount_points(&self) -> io::Result<Scope> {
        let link_path = format!("/proc/thread-self/fd/{}", self.root.as_raw_fd());
        let text = weir_fsmonitor::read_mounts(Path::new(&link_path))?;
        select_mount_points(&text, &fs::read_link(link_path)?)
    }
}

/// Returns the mount points of the table `text` below `root_path`, except those in `.weir` and `.git`.
pub(crate) fn select_mount_points(text: &[u8], root_path: &Path) -> io::Result<Scope> {
    let table = MountTable::parse(text).ok_or(io::ErrorKind::InvalidData)?;
    let paths = table
        .iterate_mount_points(root_path)
        .map(|path| path.as_os_str().as_encoded_bytes().to_vec());
    Ok(paths
        .filter(|path| !path.is_empty() && !path.split(|&byte| byte == b'/').any(is_reserved))
        .collect())
}

/// Whether anything was mounted or unmounted since `table_file` was opened, or since the last call.
pub(crate) fn has_mount_table_changed(table_file: &File) -> bool {
    let mut descriptors = [PollFd::new(table_file, PollFlags::PRI)];
    poll(&mut descriptors, Some(&Timespec::default())) != Ok(0)
}
