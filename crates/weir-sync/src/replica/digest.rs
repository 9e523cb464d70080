//! Comparing visible sets, and reconciling them by id if the streams have left them different.
//!
//! That takes a fault that streams cannot repair, such as the loss of both disks that held a batch which a leaf
//! still has. Each side of a mismatch lists the other's visible manifests and fetches those that it lacks; healing
//! then fetches their references.

use weir_format::limits::MAX_FETCH_REFERENCE_COUNT;
use weir_format::{Id, Lane, Reference};

use super::{FetchPurpose, Replica, Role};
use crate::{Access, ConnectionId, Digest, Message, NodeState, Time};

#[derive(Default)]
pub(super) struct DigestChecker {
    /// Whether the visible set is expected to equal a hub's. It is not on a scoped leaf, or on one with
    /// unacknowledged writes.
    is_suspended: bool,
    next_send_time: Time,
    /// The connection whose visible set is being listed.
    reconciliation: Option<ConnectionId>,
    next_reconciliation_time: Time,
}

/// The latest mismatch on one connection, as the local and the remote digest, and how often it has repeated.
#[derive(Debug, Default)]
pub(super) struct DigestHistory {
    mismatch: Option<(Digest, Digest)>,
    repeat_count: u32,
}

impl DigestHistory {
    /// Unequal vectors usually mean that batches are in flight, so that mismatch must last longer.
    fn is_alarm(&self) -> bool {
        self.mismatch.is_some_and(|(local, remote)| {
            self.repeat_count
                >= if local.vector_hash == remote.vector_hash {
                    1
                } else {
                    3
                }
        })
    }
}

fn truncate_hash(hash: &[u8; 32]) -> u64 {
    Id(*hash).get_prefix()
}

impl Replica {
    pub fn suspend_digests(&mut self, is_suspended: bool) {
        self.digests.is_suspended = is_suspended;
    }

    pub(super) fn has_digest_alarm(&self) -> bool {
        self.connections
            .values()
            .any(|connection| connection.digest_history.is_alarm())
    }

    /// Returns the digest, unless the visible set is not expected to match another node's now.
    fn compute_digest(&self) -> Option<Digest> {
        if self.digests.is_suspended
            || self.state != NodeState::Serving
            || !self.storage.is_gate_idle()
        {
            return None;
        }
        let mut vector = Vec::new();
        self.storage.durable.write_to(&mut vector);
        Some(Digest {
            vector_hash: truncate_hash(blake3::hash(&vector).as_bytes()),
            visible_hash: truncate_hash(
                blake3::hash(&self.store.get_status().visible_digest).as_bytes(),
            ),
        })
    }

    /// Sends a hub's digest to its peers and clients.
    pub(super) fn tick_digests(&mut self) {
        if self.origins.is_none() || self.now < self.digests.next_send_time {
            return;
        }
        self.digests.next_send_time = self.now + self.tuning.digest_interval;
        let Some(digest) = self.compute_digest() else {
            return;
        };
        let frame = Message::Digest(digest).encode();
        for id in self.list_connections(Role::is_established) {
            if self.connections[&id].lane == Lane::Small {
                self.send_frames(id, frame.clone());
            }
        }
    }

    pub(super) fn compare_digest(&mut self, id: ConnectionId, remote: Digest) {
        let local = self.compute_digest();
        let is_receiving = self.has_recent_bulk_data(self.tuning.digest_interval);
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        if matches!(
            connection.role,
            Role::Client {
                access: Access::Read,
                ..
            }
        ) {
            return;
        }
        let history = &mut connection.digest_history;
        let mismatch = local
            .filter(|local| local.visible_hash != remote.visible_hash)
            .map(|local| (local, remote));
        let previous = std::mem::replace(&mut history.mismatch, mismatch);
        history.repeat_count = if previous == mismatch && !is_receiving {
            history.repeat_count + 1
        } else {
            0
        };
        let (is_alarm, name) = (history.is_alarm(), connection.name.clone());
        // A leaf replies only to a mismatch and to its end, so the usual comparison costs one message.
        if connection.role == Role::Upstream
            && let Some(local) = local.filter(|_| previous.is_some())
        {
            self.send(id, &Message::Digest(local));
        }
        let is_running = self
            .digests
            .reconciliation
            .is_some_and(|id| self.connections.contains_key(&id));
        if is_alarm && !is_running && self.now >= self.digests.next_reconciliation_time {
            self.log_warning(format!(
                "the visible set differs from that of {name:?}: reconciling by id"
            ));
            self.digests.reconciliation = Some(id);
            self.request_visible_list(id, 0);
        }
    }

    pub(super) fn request_visible_list(&mut self, id: ConnectionId, cursor: u64) {
        self.send(id, &Message::ListVisible { cursor });
    }

    pub(super) fn serve_visible_list(&mut self, id: ConnectionId, cursor: u64) {
        self.spawn_reply(id, move |store| {
            let page = store
                .list_timeline_after(cursor, MAX_FETCH_REFERENCE_COUNT)
                .unwrap_or_default();
            let next_cursor = page.last().map_or(cursor, |info| info.ordinal);
            Message::VisibleList {
                next_cursor,
                ids: page.iter().map(|info| info.id).collect(),
            }
        });
    }

    pub(super) fn reconcile(&mut self, id: ConnectionId, next_cursor: u64, ids: Vec<Id>) {
        if self.digests.reconciliation != Some(id) {
            return self.refuse_message(id);
        }
        let mut absent: Vec<_> = ids.iter().map(|&id| Reference::manifest(id)).collect();
        absent.retain(|&reference| self.needs_artifact(reference));
        if !ids.is_empty() && absent.is_empty() {
            self.request_visible_list(id, next_cursor);
        } else if ids.is_empty()
            || !self.fetch(id, absent, FetchPurpose::Reconciliation { next_cursor })
        {
            self.digests.reconciliation = None;
            self.digests.next_reconciliation_time = self.now + self.tuning.digest_interval / 2;
            self.restart_missing_fetches(id);
        }
    }
}
