//! Leads from a dead mount to the one that has replaced it. A current directory in the former has no path.
//!
//! The source of a mount, in the mount table, is `weir` and then the ids of the last mounts that it succeeds, each after
//! a colon. The kernel never reuses those ids.

use std::fs;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use weir_os::mount_table::MountTable;

use super::mounting::{FILE_SYSTEM_TYPE, MOUNT_TABLE_PATH, read_mount_id};

const SOURCE_NAME: &str = "weir";
const MAX_PREDECESSOR_COUNT: usize = 8;
/// `STATX_MNT_ID_UNIQUE`, of Linux 6.8.
const UNIQUE_MOUNT_ID: u32 = 0x4000;

/// Returns the source of a mount that replaces `dead_mount`, if there is one.
pub(super) fn format_source(dead_mount: Option<&impl AsFd>) -> String {
    let mut fields = vec![SOURCE_NAME.to_owned()];
    if let Some(dead_mount) = dead_mount {
        fields.extend(read_unique_id(dead_mount));
        let (text, dead_id) = (read_table(), read_mount_id(dead_mount).ok());
        let mut mounts = iterate_tree_mounts(&text);
        if let Some((_, ids)) = mounts.find(|&(id, _)| Some(id) == dead_id) {
            fields.extend(ids.into_iter().map(str::to_owned));
        }
    }
    fields.truncate(1 + MAX_PREDECESSOR_COUNT);
    fields.join(":")
}

/// Returns the path that the current directory had, if that is in a tree's mount which another has replaced.
pub fn find_replaced_directory() -> Option<PathBuf> {
    let (own_id, text) = (read_unique_id(&CWD)?, read_table());
    // In a detached mount, this path starts at the mount's root.
    let inner_path = fs::read_link("/proc/thread-self/cwd").ok()?;
    let mounts = iterate_tree_mounts(&text).filter(|(_, ids)| ids.contains(&&*own_id));
    let table = MountTable::parse(text.as_bytes())?;
    // Later mounts with that source are bind mounts of the first.
    let mut roots = mounts.filter_map(|(id, _)| table.find_mount_point(id));
    let root =
        roots.find(|root| table.find_source_path(root).as_deref() == Some(Path::new("/")))?;
    Some(root.join(inner_path.strip_prefix("/").ok()?))
}

fn read_unique_id(directory: &impl AsFd) -> Option<String> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let mask = StatxFlags::from_bits_retain(UNIQUE_MOUNT_ID);
    let status = statx(directory, "", flags, mask).ok()?;
    (status.stx_mask & UNIQUE_MOUNT_ID != 0).then(|| status.stx_mnt_id.to_string())
}

fn read_table() -> String {
    String::from_utf8_lossy(&fs::read(MOUNT_TABLE_PATH).unwrap_or_default()).into_owned()
}

/// Iterates over the trees' mounts in the table `text`, each with its id there and the unique ids of its predecessors.
fn iterate_tree_mounts(text: &str) -> impl Iterator<Item = (u64, Vec<&str>)> {
    text.lines().filter_map(|line| {
        let (start, end) = line.split_once(" - ")?;
        let mut fields = end.split(' ');
        let source = (fields.next()? == FILE_SYSTEM_TYPE).then(|| fields.next())??;
        let id = start.split(' ').next()?.parse().ok()?;
        Some((id, source.split(':').skip(1).collect()))
    })
}
