//! Answers lookups and listings, and notes what the kernel may cache of them.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;

use fuser::{Generation, INodeNo, ReplyDirectoryPlus};
use rustix::fs::FileType;

use super::Shared;
use super::entries::check_name_length;
use super::git_settings::find_served_node;
use super::mounting::is_isolated_thread;
use super::nodes::{Attributes, Content, METADATA_NODE, NodeId, NodeTable};
use super::replies::{TIME_TO_LIVE, to_file_attributes};
use super::requester::Requester;
use super::volume::NodeStat;

/// The size of `struct fuse_direntplus` with a short name.
const MIN_LISTED_ENTRY_BYTES: usize = 160;
/// The answer to a lookup that lets the kernel cache the name's absence.
const ABSENT_NODE: NodeStat = NodeStat {
    id: 0,
    file_type: FileType::RegularFile,
    size: 0,
    block_count: 0,
    link_count: 0,
    attributes: Attributes {
        permissions: 0,
        user_id: 0,
        group_id: 0,
        modified: 0,
        changed: 0,
    },
};

pub(super) fn look_up_entry(
    shared: &Shared,
    requester: Requester,
    parent: NodeId,
    name: &[u8],
) -> io::Result<NodeStat> {
    let volume = &shared.volume;
    check_name_length(name)?;
    let mut state = volume.lock_with_sizes(requester, |table| table.find_child(parent, name))?;
    // The server's own threads have finished with each answer before an update goes on.
    if !is_isolated_thread(requester) {
        state.unsettled_directories.record_answer(requester, parent);
    }
    let Some(id) = state.table.find_child(parent, name) else {
        if let Some(stat) = find_served_node(parent, name) {
            return Ok(stat);
        }
        state.table.get_mut(parent)?.has_cached_absence = true;
        return Ok(ABSENT_NODE);
    };
    let stat = volume.reference_node(&mut state.table, id)?;
    let node = state.table.get_mut(id)?;
    node.was_revalidated |= node.lookup_count > 1;
    Ok(stat)
}

pub(super) fn list_directory(
    shared: &Shared,
    requester: Requester,
    id: NodeId,
    offset: u64,
    reply: &mut ReplyDirectoryPlus,
) -> io::Result<()> {
    let volume = &shared.volume;
    let max_count = reply.remaining_capacity() / MIN_LISTED_ENTRY_BYTES;
    let list_entries = |table: &NodeTable| {
        let entries = table.iterate_entries(id, offset);
        // `git clean -ffdx` would empty `.weir`, which here also holds `.git` and all edits.
        Vec::from_iter(
            entries
                .filter(|entry| entry.node != METADATA_NODE)
                .take(max_count)
                .map(|entry| (entry.offset, entry.name.to_vec(), entry.node)),
        )
    };
    // One damaged file must not hide the others, so an entry may lack its attributes.
    let mut state = volume
        .lock_with_sizes(requester, |table| {
            list_entries(table).into_iter().map(|(_, _, id)| id)
        })
        .unwrap_or_else(|_| volume.state.lock());
    state.unsettled_directories.record_answer(requester, id);
    state.table.get_mut(id)?.was_listed = true;
    for (entry_offset, name, id) in [(1, ".", id), (2, "..", state.table.get(id)?.parent)] {
        if entry_offset > offset
            && reply.add_without_attr(INodeNo(id), entry_offset, fuser::FileType::Directory, name)
        {
            return Ok(());
        }
    }
    for (offset, name, id) in list_entries(&state.table) {
        let name = OsStr::from_bytes(&name);
        let Ok(stat) = volume.stat_node(&state.table, id) else {
            let is_symlink = matches!(state.table.get(id)?.content, Content::Stored(file, _) if file.mode == weir_format::Mode::Symlink);
            let kind = if is_symlink {
                fuser::FileType::Symlink
            } else {
                fuser::FileType::RegularFile
            };
            if reply.add_without_attr(INodeNo(id), offset, kind, name) {
                break;
            }
            continue;
        };
        if reply.add(
            offset,
            name,
            &TIME_TO_LIVE,
            &to_file_attributes(stat),
            Generation(0),
        ) {
            break;
        }
        state.table.get_mut(id)?.lookup_count += 1;
    }
    Ok(())
}
