//! Comparing visible sets, and reconciling them by id if the streams have left them different.
//!
//! That takes a fault that streams cannot repair, such as the loss of both disks that held a batch which a leaf
//! still has. Each side of a mismatch lists the other's visible manifests and fetches those that it lacks; healing
//! then fetches their references.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_format::limits::MAX_FETCH_REFERENCE_COUNT;
use weir_format::{Id, Lane, Reference};
use weir_protocol::EncodedMessage;

use crate::job::Output;
use crate::replica::{FetchPurpose, Replica, Role};
use crate::{Access, ConnectionId, Digest, Identity, Message, NodeState, Time};

/// The pause after a reconciliation, in which digests that were computed before it may still arrive.
const RECONCILIATION_PAUSE: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(crate) struct DigestChecker {
    /// Whether the visible set is expected to equal a hub's. It is not on a scoped leaf, or on one with
    /// unacknowledged writes of its own token.
    pub is_suspended: bool,
    histories: BTreeMap<ConnectionId, DigestHistory>,
    next_send_time: Time,
    /// The connection whose visible set is being listed.
    reconciliation: Option<ConnectionId>,
    next_reconciliation_time: Time,
}

/// The latest mismatch on one connection, as the local and the remote digest, and how often it has repeated.
#[derive(Debug, Default)]
struct DigestHistory {
    mismatch: Option<(Digest, Digest)>,
    repeat_count: u32,
}

impl DigestHistory {
    fn record(&mut self, local: Option<Digest>, remote: Digest, is_receiving: bool) {
        let mismatch = local
            .filter(|local| local.visible_hash != remote.visible_hash)
            .map(|local| (local, remote));
        if self.mismatch == mismatch && !is_receiving {
            self.repeat_count += 1;
        } else {
            self.repeat_count = 0;
        }
        self.mismatch = mismatch;
    }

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

fn compute_short_hash(bytes: &[u8]) -> u64 {
    Id(blake3::hash(bytes).into()).get_prefix()
}

/// Answers a [`Message::ListVisible`].
pub(super) fn serve_visible_list(replica: &mut Replica, connection: ConnectionId, cursor: u64) {
    if !replica.begin_reply(connection) {
        return;
    }
    replica.spawn_requested_job(crate::JobClass::Transfer, connection, move |store| {
        let message = match store.list_timeline_after(cursor, MAX_FETCH_REFERENCE_COUNT) {
            Ok(page) => Message::VisibleList {
                next_cursor: page.last().map_or(cursor, |info| info.ordinal),
                ids: page.iter().map(|info| info.id).collect(),
            },
            Err(error) => Message::Refused(error.into()),
        };
        Output::ReplyRead {
            connection,
            message,
        }
    });
}

impl DigestChecker {
    pub(crate) fn has_alarm(&self, replica: &Replica) -> bool {
        self.histories
            .iter()
            .any(|(&id, history)| history.is_alarm() && replica.is_established(id))
    }

    /// Returns the digest, unless the visible set is not expected to match another node's now.
    fn compute_digest(&self, replica: &Replica) -> Option<Digest> {
        if self.is_suspended
            || replica.get_state() != NodeState::Serving
            || replica.is_flush_stalled()
            || !replica.storage.is_gate_idle()
        {
            return None;
        }
        let mut vector = Vec::new();
        replica.storage.durable.write_to(&mut vector);
        // The digest is the sum of the visible ids. No hub can have what is only in the outbox of a sandbox (I16).
        let mut sum = replica.store.get_status().visible_digest;
        for id in replica.shared.list_withheld_manifests(Identity::LEAF) {
            if replica.store.is_visible(id).ok()? {
                let mut borrow = false;
                for (byte, subtrahend) in sum.iter_mut().zip(id.0).rev() {
                    (*byte, borrow) = byte.borrowing_sub(subtrahend, borrow);
                }
            }
        }
        Some(Digest {
            vector_hash: compute_short_hash(&vector),
            visible_hash: compute_short_hash(&sum),
        })
    }

    /// Sends a hub's digest to its peers and clients.
    pub(crate) fn tick(&mut self, replica: &mut Replica) {
        if replica.now < self.next_send_time {
            return;
        }
        self.next_send_time = replica.now + replica.tuning.digest_interval;
        self.histories.retain(|&id, _| replica.is_established(id));
        if replica.is_hub()
            && let Some(digest) = self.compute_digest(replica)
        {
            let frame = EncodedMessage::from(&Message::Digest(digest));
            for id in replica.list_connections(Role::is_established) {
                let connection = &replica.connections[&id];
                if connection.lane == Lane::Small && !connection.is_quiet() {
                    replica.send_encoded(id, &frame);
                }
            }
        }
    }

    pub(crate) fn handle_digest(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        remote: Digest,
    ) {
        let connection = &replica.connections[&id];
        if matches!(
            connection.role,
            Role::Client {
                access: Access::Read,
                ..
            }
        ) {
            return;
        }
        let name = connection.name.clone();
        let local = self.compute_digest(replica);
        let history = self.histories.entry(id).or_default();
        let had_mismatch = history.mismatch.is_some();
        history.record(
            local,
            remote,
            replica.has_recent_bulk_data(replica.tuning.digest_interval),
        );
        // A leaf replies only to a mismatch and to its end, so the usual comparison costs one message.
        if connection.role == Role::Upstream
            && had_mismatch
            && let Some(local) = local
        {
            replica.send(id, &Message::Digest(local));
        }
        let is_running = self
            .reconciliation
            .is_some_and(|id| replica.is_established(id));
        if history.is_alarm() && !is_running && replica.now >= self.next_reconciliation_time {
            replica.log_warning(format!(
                "the visible set differs from that of {name:?}: reconciling by id"
            ));
            self.reconciliation = Some(id);
            replica.send(id, &Message::ListVisible { cursor: 0 });
        }
    }

    /// Fetches what this node lacks of one page, or asks for the next. Returns whether the list has ended.
    pub(crate) fn handle_visible_list(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        next_cursor: u64,
        ids: &[Id],
    ) -> bool {
        if self.reconciliation != Some(id) {
            replica.refuse_message(id);
            return false;
        }
        let mut absent: Vec<_> = ids.iter().map(|&id| Reference::manifest(id)).collect();
        absent.retain(|&reference| replica.needs_artifact(reference));
        if !ids.is_empty() && absent.is_empty() {
            replica.send(
                id,
                &Message::ListVisible {
                    cursor: next_cursor,
                },
            );
            return false;
        }
        if !ids.is_empty()
            && replica.fetch(id, absent, FetchPurpose::Reconciliation { next_cursor })
        {
            return false;
        }
        self.reconciliation = None;

        self.next_reconciliation_time = replica.now + RECONCILIATION_PAUSE;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of equal comparisons that raises the alarm.
    fn count_until_alarm(vector_hash: u64, visible_hash: u64, is_receiving: bool) -> Option<u32> {
        let mut history = DigestHistory::default();
        (1..10).find(|_| {
            history.record(
                Some(Digest {
                    vector_hash: 0,
                    visible_hash: 0,
                }),
                Digest {
                    vector_hash,
                    visible_hash,
                },
                is_receiving,
            );
            history.is_alarm()
        })
    }

    #[test]
    fn only_a_repeated_mismatch_without_bulk_traffic_raises_the_alarm() {
        assert_eq!(count_until_alarm(0, 1, false), Some(2));
        assert_eq!(count_until_alarm(1, 1, false), Some(4));
        assert_eq!(count_until_alarm(0, 1, true), None);
        assert_eq!(count_until_alarm(1, 0, false), None);
    }
}
