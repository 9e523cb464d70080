//! Opens and releases files (journal/design/exact-mounted-files.md).
//!
//! The kernel serves every description from the one page cache of its inode, and keeps all locks itself. So no guess
//! about a process can change a result. The first write to a stored file makes it an edit.

use std::io;

use fuser::{INodeNo, OpenAccMode};
use parking_lot::MutexGuard;
use weir_format::{Id, Kind};

use super::Shared;
use super::access::{Access, begin_access, end_access, run_as_only_user};
use super::nodes::{Content, NodeId};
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
        let is_stored = matches!(state.table.get(id)?.content, Content::Stored(..));
        let is_search = is_stored && state.searches.record_read(requester);
        let is_evicted = is_search && state.searches.take_refill(requester);
        let was_cached = std::mem::replace(&mut state.table.get_mut(id)?.is_cached, true);
        if (is_evicted || !was_cached)
            && let Err(AbsentObject(blob_id)) = fill_page_cache(shared, &mut state, requester, id)
            && is_search
        {
            let next_ids = list_next_blobs(&state.table, id).unwrap_or_default();
            let ids = [vec![blob_id], next_ids].concat();
            // If this fails, the read reports its own error.
            let decode = || shared.volume.store.decode_blobs(requester, &ids);
            let _ = MutexGuard::unlocked(&mut state, decode);
            let _ = fill_page_cache(shared, &mut state, requester, id);
        }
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

/// A blob that the leaf has not decoded.
struct AbsentObject(Id);

/// Stores the object of the file `id` in the kernel's page cache, which saves the `read` request. It does nothing
/// unless the file is small and unedited, and the caller is its only user.
///
/// No process can then have a mapping or lock a page for a request, so the notification overwrites no edit and waits
/// for no request.
fn fill_page_cache(
    shared: &Shared,
    state: &mut MutexGuard<'_, State>,
    _requester: Requester,
    id: NodeId,
) -> Result<(), AbsentObject> {
    let node = state.table.get(id).ok();
    let Some((Content::Stored(file, _), Some(size @ 1..=MAX_SMALL_BLOB_BYTES))) =
        node.map(|node| (node.content, node.size))
    else {
        return Ok(());
    };
    let objects = shared.volume.store.get_objects();
    let Some(objects) = objects.filter(|_| file.content.kind == Kind::Blob) else {
        return Ok(());
    };
    let fill = || {
        let bytes = objects.read_object(file.content.id, size, 0, usize::MAX);
        let bytes = bytes.ok_or(AbsentObject(file.content.id))?;
        #[cfg(test)]
        crate::tests::mounted::delayed_replies::delay_fill(_requester.0);
        // After a failure the kernel sends a `read`.
        let _ = shared.notifier.wait().store(INodeNo(id), 0, &bytes);
        Ok(())
    };
    run_as_only_user(state, id, fill).unwrap_or(Ok(()))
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
