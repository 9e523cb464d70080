//! Answers a hub's fetch of manifests that this outbox is about to push.
//!
//! A write can overtake a rejected one, and the hub then fetches the missing parent. It records no pusher for a fetched
//! manifest, and the later push adds nothing. So such a parent counts as not found, and is pushed again at once.

use std::collections::BTreeSet;

use weir_format::{Id, Kind, Lane, Reference};

use super::Outbox;
use super::unresolvable::list_manifests;
use crate::replica::Replica;
use crate::replication::serve_fetch;
use crate::{ConnectionId, Time};

impl Outbox {
    pub(super) fn handle_fetch(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        request_id: u64,
        references: Vec<Reference>,
    ) {
        let pending_ids = self.select_pending_manifests(replica, &references);
        if !pending_ids.is_empty() {
            self.requeue_retries(Time::MAX);
        }
        serve_fetch(replica, connection, request_id, references, pending_ids);
    }

    /// Returns the manifests among `references` whose push needs to wait for no other write, and may succeed.
    fn select_pending_manifests(&self, replica: &Replica, references: &[Reference]) -> Vec<Id> {
        let manifests = references
            .iter()
            .filter(|reference| reference.kind == Kind::Manifest);
        let requested_ids = BTreeSet::from_iter(manifests.map(|reference| reference.id));
        let lane_index = Lane::Small as usize;
        let window_bytes = replica.tuning.window_bytes[lane_index];
        if requested_ids.is_empty() || !self.lanes[lane_index].in_flight.has_capacity(window_bytes)
        {
            return Vec::new();
        }
        self.writes
            .iter()
            .filter(|(_, write)| {
                write.lane == Lane::Small && !write.is_refused && write.damage.is_none()
            })
            .flat_map(|(&sequence, write)| match write.manifest_id {
                Some(id) => vec![id],
                // The manifest of an unreadable write can only be fetched.
                None => list_manifests(&replica.store, self.identity, sequence).unwrap_or_default(),
            })
            .filter(|id| requested_ids.contains(id))
            .collect()
    }
}
