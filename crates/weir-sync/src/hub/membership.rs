//! Applying admin records to a running hub, and draining a hub that has been removed.

use std::sync::Arc;

use weir_format::{Id, Kind, Reference, VersionVector};
use weir_store::Published;

use super::Hub;
use super::peers::Peer;
use crate::{
    AdminChange, ConnectionId, ErrorCode, HubOptions, Membership, Message, NodeState, SyncError,
};

pub(super) struct Administration {
    public_key: [u8; 32],
    pub membership: Arc<Membership>,
    /// Damaged admin records. One may revoke a token, so the hub admits no client until they are repaired.
    pub unreadable_ids: Vec<Id>,
    /// What two other hubs must hold before this hub, once removed, may be shut down.
    drain_vector: Option<VersionVector>,
    is_drained: bool,
}

impl Administration {
    pub fn new(options: &HubOptions) -> Self {
        Self {
            public_key: options.admin_public_key,
            membership: Arc::new(Membership::new(&options.hubs, &options.tokens)),
            unreadable_ids: Vec::new(),
            drain_vector: None,
            is_drained: false,
        }
    }

    pub fn verify_record(&self, content: &[u8]) -> Result<AdminChange, SyncError> {
        AdminChange::verify(content, &self.public_key)
            .map_err(|error| SyncError::new(ErrorCode::PermissionDenied, error))
    }
}

impl Hub {
    pub(super) fn apply_published_admin_records(&mut self, published: &Published) {
        let records = published
            .artifacts
            .iter()
            .filter(|reference| reference.kind == Kind::Admin);
        let ids: Vec<Id> = records.map(|reference| reference.id).collect();
        if !ids.is_empty() {
            self.apply_admin_records(&ids);
        }
    }

    pub(super) fn apply_admin_records(&mut self, ids: &[Id]) {
        let previous_changes = self.administration.membership.list_hub_changes();
        for &id in ids {
            let Ok(Some(artifact)) = self.replica.store.read_artifact(Reference {
                id,
                kind: Kind::Admin,
            }) else {
                self.administration.unreadable_ids.push(id);
                continue;
            };
            match self.administration.verify_record(artifact.content()) {
                Ok(change) => {
                    Arc::make_mut(&mut self.administration.membership).apply_change(change)
                }
                Err(error) => self
                    .replica
                    .log_warning(format!("ignoring the admin record {id}: {error}")),
            }
        }
        self.replica
            .shared
            .set_membership(self.administration.membership.clone());
        self.branches
            .set_membership(&self.administration.membership);
        self.update_peers();
        self.disconnect_invalid_clients();
        if self.administration.membership.list_hub_changes() != previous_changes {
            let clients = self
                .replica
                .connections
                .iter()
                .filter(|(_, connection)| connection.is_small_client());
            clients
                .map(|(&id, _)| id)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|id| self.send_hub_changes(id));
        }
    }

    fn update_peers(&mut self) {
        let membership = self.administration.membership.clone();
        for hub in membership
            .list_peers()
            .filter(|hub| *hub.name != *self.replica.name)
        {
            let now = self.replica.now;
            let peer = self
                .peers
                .entry(hub.name.as_str().into())
                .or_insert_with(|| Peer::new(hub.clone(), now));
            peer.address = hub;
        }
        for (name, peer) in &mut self.peers {
            (peer.is_member, peer.is_draining) =
                (membership.is_member(name), membership.is_draining(name));
        }
    }

    pub(super) fn send_hub_changes(&mut self, id: ConnectionId) {
        let changes = self.administration.membership.list_hub_changes();
        if !changes.is_empty() {
            self.replica.send(id, &Message::HubChanges(changes));
        }
    }

    pub(super) fn tick_administration(&mut self) {
        let unreadable_ids = std::mem::take(&mut self.administration.unreadable_ids);
        if !unreadable_ids.is_empty() {
            self.apply_admin_records(&unreadable_ids);
        }
        // A hub that may not connect again keeps the connections that it has, until it has drained.
        let is_removed = |peer: &mut Peer| {
            !peer.may_connect() && matches!(peer.state, None | Some(NodeState::Removed))
        };
        for (_, peer) in self.peers.extract_if(.., |_, peer| is_removed(peer)) {
            for id in peer.list_connections() {
                self.replica.close(
                    id,
                    SyncError::new(ErrorCode::Unauthenticated, "the hub was removed"),
                );
            }
        }
    }

    /// Returns the state of this hub if it has been removed.
    pub(super) fn update_removal_state(&mut self) -> Option<NodeState> {
        let administration = &mut self.administration;
        if administration.membership.is_member(&self.replica.name) {
            (administration.drain_vector, administration.is_drained) = (None, false);
            return None;
        }
        let vector = administration
            .drain_vector
            .get_or_insert_with(|| self.replica.storage.staged.clone());
        let members = self.peers.values().filter(|peer| peer.is_member);
        let holder_count = members
            .clone()
            .filter(|peer| peer.durable.includes(vector))
            .count();
        administration.is_drained |= holder_count >= members.count().clamp(1, 2);
        Some(if administration.is_drained {
            NodeState::Removed
        } else {
            NodeState::Draining
        })
    }
}
