//! The `flock` locks of files. The kernel's own belong to an inode, and a file can have two
//! ([`split_node`](super::handles)).

use std::collections::HashSet;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use fuser::{LockOwner, LockType, RequestId};
use parking_lot::{Condvar, Mutex};
use rustix::io::{Errno, Result};

use super::nodes::NodeId;

/// How long a request with `LOCK_NB` waits. The kernel sends the release of a lock after `close` has returned.
const MAX_RELEASE_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub(super) struct LockRequest {
    /// The first node of the file.
    pub file_id: NodeId,
    pub owner: LockOwner,
    pub lock_type: LockType,
}

#[derive(Default)]
pub(super) struct FileLocks {
    table: Mutex<LockTable>,
    changed: Condvar,
}

#[derive(Default)]
struct LockTable {
    holders: HashMap<NodeId, Vec<(LockOwner, LockType)>>,
    waiting_ids: HashSet<RequestId>,
}

impl FileLocks {
    /// Takes, converts or releases a lock. After a conflict it returns false, and the owner has no lock, as on Linux.
    pub(super) fn try_lock(&self, request: LockRequest) -> bool {
        self.apply_request(&mut self.table.lock(), request)
    }

    fn apply_request(&self, table: &mut LockTable, request: LockRequest) -> bool {
        let holders = table.holders.entry(request.file_id).or_default();
        if let Some(index) = holders
            .iter()
            .position(|&(owner, _)| owner == request.owner)
        {
            holders.swap_remove(index);
            self.changed.notify_all();
        }
        if request.lock_type == LockType::Unlock {
            if holders.is_empty() {
                table.holders.remove(&request.file_id);
            }
            return true;
        }
        let is_compatible = |&(_, held)| [held, request.lock_type] == [LockType::Read; 2];
        let is_granted = holders.iter().all(is_compatible);
        if is_granted {
            holders.push((request.owner, request.lock_type));
        }
        is_granted
    }

    /// Must precede [`Self::wait_for_lock`], and makes [`Self::end_wait`] interrupt that.
    pub(super) fn begin_wait(&self, id: RequestId) {
        self.table.lock().waiting_ids.insert(id);
    }

    pub(super) fn end_wait(&self, id: RequestId) {
        if self.table.lock().waiting_ids.remove(&id) {
            self.changed.notify_all();
        }
    }

    pub(super) fn wait_for_lock(
        &self,
        id: RequestId,
        request: LockRequest,
        is_blocking: bool,
    ) -> Result<()> {
        let deadline = Instant::now() + MAX_RELEASE_DELAY;
        let mut table = self.table.lock();
        let result = loop {
            if self.apply_request(&mut table, request) {
                break Ok(());
            } else if !table.waiting_ids.contains(&id) {
                break Err(if is_blocking {
                    Errno::INTR
                } else {
                    Errno::WOULDBLOCK
                });
            } else if is_blocking {
                self.changed.wait(&mut table);
            } else if self.changed.wait_until(&mut table, deadline).timed_out() {
                table.waiting_ids.remove(&id);
            }
        };
        table.waiting_ids.remove(&id);
        result
    }
}
