//! Tells a leaf that no hub holds what its rejected pushes lack, as after a restore from a backup.
//!
//! Streams bring whatever any hub has. So what is absent once this hub holds all that every member had at the
//! rejection is on no hub. Only the leaf knows whether it can supply that itself.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::limits::MAX_FETCH_REFERENCE_COUNT;
use weir_format::{Id, Reference, VersionVector};
use weir_store::Store;
use weir_store::gate::MissingResolver;

use crate::hub::peers::Peers;
use crate::job::Output;
use crate::replica::Replica;
use crate::{ConnectionId, Message};

#[derive(Default)]
pub(super) struct UnresolvablePushes {
    /// For each connection, the deferred manifest of each rejected push, by request id.
    rejected: BTreeMap<ConnectionId, BTreeMap<u64, Id>>,
    /// What the members held after the last rejection.
    target: Option<VersionVector>,
}

/// Names no push if they lack too much for one message. The leaf may still be supplying that.
fn find_absent_references(store: &Store, pushes: BTreeMap<u64, Id>) -> Message {
    let mut resolver = MissingResolver::new(store, None, MAX_FETCH_REFERENCE_COUNT);
    let (mut request_ids, mut references) = (Vec::new(), BTreeSet::new());
    for (request_id, id) in pushes {
        let page = resolver.resolve(Reference::manifest(id));
        if page.has_more || references.len() > MAX_FETCH_REFERENCE_COUNT {
            request_ids.clear();
            break;
        }
        request_ids.extend((!page.missing.is_empty()).then_some(request_id));
        references.extend(page.missing.iter().map(|missing| missing.reference));
    }
    Message::Unresolvable {
        request_ids,
        references: references.into_iter().collect(),
    }
}

impl UnresolvablePushes {
    pub(super) fn add_rejection(&mut self, connection: ConnectionId, request_id: u64, id: Id) {
        self.rejected
            .entry(connection)
            .or_default()
            .insert(request_id, id);
        self.target = None;
    }

    pub(super) fn tick(&mut self, replica: &mut Replica, peers: &Peers) {
        if self.rejected.is_empty() {
            return;
        }
        // An absent member may hold the rest. The leaf repeats its pushes.
        if !peers
            .list_members()
            .all(|peer| peer.can_confirm() && peer.is_responsive(replica))
        {
            return self.rejected.clear();
        }
        let target = self.target.get_or_insert_with(|| {
            let members = peers.list_members();
            members.flat_map(|peer| peer.durable.iter()).collect()
        });
        if !replica.storage.durable.includes(target) || !replica.storage.is_gate_idle() {
            return self.rejected.retain(|&id, _| replica.is_established(id));
        }
        for (connection, pushes) in std::mem::take(&mut self.rejected) {
            if replica.begin_reply(connection) {
                replica.spawn_requested_job(crate::JobClass::Fetch, connection, move |store| {
                    Output::ReplyRead {
                        connection,
                        message: find_absent_references(store, pushes),
                    }
                });
            }
        }
    }
}
