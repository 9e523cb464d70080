//! Orders each edit before or after an update that replaces its file.
//!
//! An edit begins with a writable `open`, a `truncate` or a `chmod`. One that begins before the update's transaction
//! and during its command cancels the update. One that begins later goes to the new file. Neither rule looks at a write.

use std::collections::HashSet;
use std::io;
use std::sync::{Arc, OnceLock};

use parking_lot::MutexGuard;
use rustix::io::Errno;

use super::nodes::NodeId;
use super::requester::Requester;
use super::state::State;
use crate::mount::protocol::read_monotonic_time;

/// Who uses a node.
#[derive(Default)]
pub(super) struct Users {
    /// The open file descriptions and running edits. `O_PATH` descriptors and those of directories are not counted.
    pub count: u32,
    /// Those of them that may edit it.
    pub writer_count: u32,
    /// The descriptions that are open for reading and writing, which a writable mapping needs.
    pub mappable_count: u32,
    /// When the last edit began, by [`read_monotonic_time`].
    last_write_start_time: u64,
    /// Exists during [`run_as_only_user`], which sets it at its end.
    exclusive_use: Option<Arc<OnceLock<()>>>,
}

impl Users {
    pub(super) fn has_begun_edit_since(&self, time: u64) -> bool {
        self.last_write_start_time >= time
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Access {
    Read,
    Write,
    ChangeMode,
}

/// The replaced nodes, each with a thread that has resolved its path again after `ESTALE`.
#[derive(Default)]
pub(super) struct RejectedRequests(HashSet<(NodeId, u32)>);

impl RejectedRequests {
    pub(super) fn remove_node(&mut self, id: NodeId) {
        self.0.retain(|&(other_id, _)| other_id != id);
    }
}

/// Counts a user of the node `id`, until [`end_access`].
///
/// Fails with `ESTALE` if an update has replaced the node and the request may have come by its former path. The kernel
/// then resolves the path again, so that thread's later requests have come through a descriptor.
pub(super) fn begin_access(
    state: &mut MutexGuard<'_, State>,
    requester: Requester,
    id: NodeId,
    access: Access,
) -> io::Result<()> {
    wait_for_exclusive_use(state, id)?;
    let node = state.table.get(id)?;
    // An unedited file was at the path when the reader resolved it.
    let is_edited = node.content.get_backing_id().is_some();
    if node.was_replaced && (access != Access::Read || is_edited) {
        check_is_by_descriptor(state, requester, id, access)?;
    }
    let users = &mut state.table.get_mut(id)?.users;
    users.count += 1;
    if access != Access::Read {
        users.writer_count += 1;
        users.last_write_start_time = read_monotonic_time();
    }
    if access == Access::Write {
        state.searches.record_edit(requester);
    }
    Ok(())
}

/// Runs `job` with `state` unlocked, if the caller is the only user of the node `id`. [`begin_access`] waits meanwhile.
pub(super) fn run_as_only_user<T>(
    state: &mut MutexGuard<'_, State>,
    id: NodeId,
    job: impl FnOnce() -> T,
) -> Option<T> {
    let users = &mut state.table.get_mut(id).ok()?.users;
    if users.count != 1 {
        return None;
    }
    let end = Arc::clone(users.exclusive_use.insert(Arc::default()));
    let result = MutexGuard::unlocked(state, job);
    if let Ok(node) = state.table.get_mut(id) {
        node.users.exclusive_use = None;
    }
    end.get_or_init(|| ());
    Some(result)
}

fn wait_for_exclusive_use(state: &mut MutexGuard<'_, State>, id: NodeId) -> io::Result<()> {
    loop {
        let Some(end) = state.table.get(id)?.users.exclusive_use.clone() else {
            return Ok(());
        };
        MutexGuard::unlocked(state, || end.wait());
    }
}

fn check_is_by_descriptor(
    state: &mut MutexGuard<'_, State>,
    requester: Requester,
    id: NodeId,
    access: Access,
) -> rustix::io::Result<()> {
    if state.table.get(id)?.users.count == 0 || !requester.is_known() {
        return Err(Errno::STALE);
    }
    if access == Access::ChangeMode {
        // The kernel does not repeat an `fchmod`, whose request equals that of `chmod`.
        let system_call = MutexGuard::unlocked(state, || requester.read_system_call());
        if system_call.ok_or(Errno::STALE)? == libc::SYS_fchmod {
            return Ok(());
        }
    }
    if state.rejected_requests.0.insert((id, requester.0)) {
        return Err(Errno::STALE);
    }
    Ok(())
}

pub(super) fn end_access(state: &mut State, id: NodeId, access: Access) {
    if let Ok(node) = state.table.get_mut(id) {
        node.users.count -= 1;
        node.users.writer_count -= u32::from(access != Access::Read);
    }
    // The kernel may have forgotten the node already.
    state.release_node(id);
}
