//! Creates, removes and renames directory entries for the processes that use a mount.
//!
//! The kernel has checked permissions, and types against its caches. An update may have changed the entries since.

use std::io;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use rustix::fs::{FileType, OFlags, RenameFlags};
use rustix::io::Errno;
use weir_format::limits::MAX_PATH_COMPONENT_BYTES;
use weir_os::files::start_writeback;

use super::nodes::{Attributes, Content, METADATA_NODE, NodeId, NodeTable};
use super::requester::Requester;
use super::state::Transaction;
use super::volume::{NodeStat, Volume};

const SET_GROUP_ID: u16 = 0o2000;

pub(super) struct NewNode {
    pub kind: NewNodeKind,
    pub permissions: u16,
    pub user_id: u32,
    pub group_id: u32,
}

pub(super) enum NewNodeKind {
    Directory,
    Symlink(PathBuf),
    /// A regular file, a FIFO or a socket.
    File(FileType),
}

pub(super) fn check_name_length(name: &[u8]) -> io::Result<()> {
    if name.len() > MAX_PATH_COMPONENT_BYTES {
        return Err(Errno::NAMETOOLONG.into());
    }
    Ok(())
}

fn check_is_absent(table: &NodeTable, parent: NodeId, name: &[u8]) -> io::Result<()> {
    match table.find_child(parent, name) {
        Some(_) => Err(Errno::EXIST.into()),
        None => Ok(()),
    }
}

pub(super) fn create_node(
    volume: &Volume,
    parent: NodeId,
    name: &[u8],
    mut new: NewNode,
) -> io::Result<NodeStat> {
    let (files, mut state) = (&volume.files, volume.state.lock());
    check_is_absent(&state.table, parent, name)?;
    let inherited = volume.stat_node(&state.table, parent)?.attributes;
    if inherited.permissions & SET_GROUP_ID != 0 {
        new.group_id = inherited.group_id;
        if matches!(new.kind, NewNodeKind::Directory) {
            new.permissions |= SET_GROUP_ID;
        }
    }
    state.record_change(parent, Some(name));
    let id = files.create_file(|backing_id| {
        state.run_transaction(|transaction| {
            let content = match &new.kind {
                NewNodeKind::Directory => Content::Directory(Attributes {
                    permissions: new.permissions,
                    user_id: new.user_id,
                    group_id: new.group_id,
                    modified: transaction.time,
                    changed: transaction.time,
                }),
                NewNodeKind::Symlink(target) => {
                    symlink(target, files.get_path(backing_id))?;
                    Content::Edited(backing_id)
                }
                &NewNodeKind::File(file_type) => {
                    rustix::fs::mknodat(
                        files.directory(),
                        backing_id.to_string(),
                        file_type,
                        0.into(),
                        0,
                    )?;
                    Content::Edited(backing_id)
                }
            };
            if content.get_backing_id().is_some() {
                files.set_owner(backing_id, Some(new.user_id), Some(new.group_id))?;
                files.set_permissions(backing_id, new.permissions)?;
            }
            transaction.create_node(parent, name, content)
        })
    })?;
    volume.reference_node(&mut state.table, id)
}

/// Only an edited file has several names, so the change of a stored file is the change of one path.
pub(super) fn link_node(
    volume: &Volume,
    requester: Requester,
    id: NodeId,
    parent: NodeId,
    name: &[u8],
) -> io::Result<NodeStat> {
    let (mut state, _) = volume.lock_edited(requester, id, u64::MAX)?;
    check_is_absent(&state.table, parent, name)?;
    if state.table.get(id)?.link_count == 0 {
        return Err(Errno::NOENT.into());
    }
    state.record_change(parent, Some(name));
    state.run_transaction(|transaction| {
        transaction.set_entry(parent, name, Some(id))?;
        update_change_time(volume, transaction, id)
    })?;
    volume.reference_node(&mut state.table, id)
}

pub(super) fn remove_entry(
    volume: &Volume,
    parent: NodeId,
    name: &[u8],
    is_directory: bool,
) -> io::Result<()> {
    let mut state = volume.state.lock();
    let id = state.table.find_child(parent, name).ok_or(Errno::NOENT)?;
    check_is_movable(id)?;
    check_is_removable(&state.table, id, is_directory)?;
    state.record_change(parent, Some(name));
    state.run_transaction(|transaction| {
        transaction.set_entry(parent, name, None)?;
        update_change_time(volume, transaction, id)
    })
}

/// Gives the node `id`, whose entries have changed, a new ctime, unless no process can see that.
fn update_change_time(
    volume: &Volume,
    transaction: &mut Transaction<'_>,
    id: NodeId,
) -> io::Result<()> {
    let node = transaction.table.get(id)?;
    if node.link_count == 0 && node.users.count == 0 {
        return Ok(());
    }
    let mut content = node.content;
    match &mut content {
        Content::Directory(attributes) | Content::Stored(_, attributes) => {
            attributes.changed = transaction.time;
            transaction.set_content(id, content)
        }
        &mut (Content::Edited(backing_id) | Content::Native(backing_id)) => {
            volume.files.update_change_time(backing_id)
        }
    }
}

/// The kernel protects `.weir` only in the namespaces where it is a mount point, and would detach the others' mounts.
fn check_is_movable(id: NodeId) -> io::Result<()> {
    match id {
        METADATA_NODE => Err(Errno::BUSY.into()),
        _ => Ok(()),
    }
}

fn check_is_removable(table: &NodeTable, id: NodeId, expects_directory: bool) -> io::Result<()> {
    let node = table.get(id)?;
    match (node.content.is_directory(), expects_directory) {
        (true, false) => Err(Errno::ISDIR.into()),
        (false, true) => Err(Errno::NOTDIR.into()),
        _ if node.entry_count == 0 => Ok(()),
        _ => Err(Errno::NOTEMPTY.into()),
    }
}

pub(super) fn rename_entry(
    volume: &Volume,
    (old_parent, old_name): (NodeId, &[u8]),
    (new_parent, new_name): (NodeId, &[u8]),
    flags: RenameFlags,
) -> io::Result<()> {
    let mut state = volume.state.lock();
    let id = state
        .table
        .find_child(old_parent, old_name)
        .ok_or(Errno::NOENT)?;
    let content = state.table.get(id)?.content;
    let replaced_id = state.table.find_child(new_parent, new_name);
    ([id].into_iter().chain(replaced_id)).try_for_each(check_is_movable)?;
    let (mut exchanged_id, mut replacing_file) = (None, None);
    if flags == RenameFlags::EXCHANGE {
        exchanged_id = Some(replaced_id.ok_or(Errno::NOENT)?);
    } else if flags == RenameFlags::NOREPLACE {
        check_is_absent(&state.table, new_parent, new_name)?;
    } else if !flags.is_empty() {
        return Err(Errno::INVAL.into());
    } else if let Some(replaced_id) = replaced_id {
        check_is_removable(&state.table, replaced_id, content.is_directory())?;
        if let Content::Edited(backing_id) = content
            && volume.stat_node(&state.table, id)?.file_type == FileType::RegularFile
        {
            replacing_file = volume.files.open_file(backing_id, OFlags::RDONLY).ok();
        }
    }
    state.record_change(old_parent, Some(old_name));
    state.record_change(new_parent, Some(new_name));
    state.run_transaction(|transaction| {
        transaction.set_entry(new_parent, new_name, Some(id))?;
        transaction.set_entry(old_parent, old_name, exchanged_id)?;
        let mut ids = [id].into_iter().chain(replaced_id);
        ids.try_for_each(|id| update_change_time(volume, transaction, id))
    })?;
    drop(state);
    // As on ext4, a file that replaces another starts its writeback, so that a power loss rarely leaves it empty.
    replacing_file.inspect(start_writeback);
    Ok(())
}
