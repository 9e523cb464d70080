//! Opens and releases files (journal/design/exact-mounted-files.md).
//!
//! The kernel serves every description from the one page cache of its inode, and keeps all locks itself. So no guess
//! about a process can change a result. The first write to a stored file makes it an edit.

use std::io;

use fuser::{INodeNo, OpenAccMode};
use parking_lot::MutexGuard;
use weir_format::Kind;

use super::Shared;
use super::access::{Access, begin_access, end_access};
use super::nodes::{Content, Node, NodeId};
use super::requester::Requester;
use super::searches::list_next_blobs;
use super::state::State;
use crate::mount::protocol::MAX_SMALL_BLOB_BYTES;

/// Opens the node `id`, and returns whether that is part of a [search](super::searches).
pub(super) fn open_node(
    shared: &Shared,
    requester: Requester,
    id: NodeId,
    mode: OpenAccMode,
) -> io::Result<bool> {
    let mut state = shared.volume.state.lock();
    if mode == OpenAccMode::O_RDONLY {
        begin_access(&mut state, requester, id, Access::Read)?;
        let is_search = matches!(state.table.get(id)?.content, Content::Stored(..))
            && state.searches.record_read(requester);
        if is_search {
            decode_objects(shared, &mut state, requester, id);
        }
        let node = state.table.get_mut(id)?;
        fill_page_cache(shared, id, node);
        node.is_cached = true;
        return Ok(is_search);
    }
    begin_access(&mut state, requester, id, Access::Write)?;
    state.table.get_mut(id)?.is_cached = true;
    if mode == OpenAccMode::O_RDWR {
        let prepare = || {
            shared.volume.prepare_copy(requester, id)?;
            shared.mappable_files.record_open(id)
        };
        if let Err(error) = MutexGuard::unlocked(&mut state, prepare) {
            end_access(&mut state, id, Access::Write);
            return Err(error);
        }
        change_mappable_count(shared, state, id, 1);
    }
    Ok(false)
}

/// Returns the length of the stored file `node`, if one notification can put it into the page cache.
fn find_uncached_length(node: &Node) -> Option<u64> {
    let is_blob =
        matches!(node.content, Content::Stored(file, _) if file.content.kind == Kind::Blob);
    (node.size)
        .filter(|size| is_blob && !node.is_cached && (1..=MAX_SMALL_BLOB_BYTES).contains(size))
}

/// Stores the object of the small, uncached file `node` in the kernel's page cache, which saves the `read` request.
///
/// The state must be locked. No process can then have a mapping or lock a page for a request, so the notification
/// overwrites no edit and waits for no request.
fn fill_page_cache(shared: &Shared, id: NodeId, node: &Node) {
    if node.users.count == 1
        && let (Content::Stored(file, _), Some(size)) = (node.content, find_uncached_length(node))
        && let Some(objects) = shared.volume.store.get_objects()
        && let Some(bytes) = objects.read_object(file.content.id, size, 0, usize::MAX)
    {
        // After a failure the kernel sends a `read`.
        let _ = shared.notifier.wait().store(INodeNo(id), 0, &bytes);
    }
}

/// If the object of the uncached file `id` is absent, has it decoded with those of the next files.
fn decode_objects(
    shared: &Shared,
    state: &mut MutexGuard<'_, State>,
    requester: Requester,
    id: NodeId,
) {
    let store = &shared.volume.store;
    let node = state.table.get(id).ok();
    let content = node.and_then(|node| find_uncached_length(&node).map(|_| node.content));
    let (Some(Content::Stored(file, _)), Some(objects)) = (content, store.get_objects()) else {
        return;
    };
    MutexGuard::unlocked(state, || {
        if objects.find_length(file.content.id).is_none() {
            let next_ids = list_next_blobs(&shared.volume.state.lock().table, id);
            let ids = [vec![file.content.id], next_ids.unwrap_or_default()].concat();
            // If this fails, the read reports its own error.
            let _ = store.decode_blobs(requester, &ids);
        }
    });
}

/// Adds `difference` to the node's count of descriptions that can be mapped. A file shows its holes only without any.
fn change_mappable_count(
    shared: &Shared,
    mut state: MutexGuard<'_, State>,
    id: NodeId,
    difference: i32,
) {
    let Ok(node) = state.table.get_mut(id) else {
        return;
    };
    node.users.mappable_count = node.users.mappable_count.strict_add_signed(difference);
    let backing_id = node.content.get_backing_id();
    drop(state);
    if backing_id.is_some_and(|id| shared.volume.files.has_holes(id))
        && let Err(error) = shared.notifier.wait().inval_inode(INodeNo(id), -1, 0)
    {
        tracing::warn!(%error, "cannot invalidate the block count of a sparse file");
    }
}

pub(super) fn release_node(shared: &Shared, id: NodeId, mode: OpenAccMode) {
    let state = &shared.volume.state;
    if mode == OpenAccMode::O_RDONLY {
        return end_access(&mut state.lock(), id, Access::Read);
    }
    if mode == OpenAccMode::O_RDWR {
        shared.mappable_files.record_release(id);
        change_mappable_count(shared, state.lock(), id, -1);
    }
    end_access(&mut state.lock(), id, Access::Write);
    shared.volume.writer_released.notify_all();
}
