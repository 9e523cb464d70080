//! Applying admin records to a running hub, and draining a hub that has been removed.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use weir_format::{Id, Kind, Lane, Reference, VersionVector};
use weir_os::threads::{get_core_count, map_on_threads};

use super::peers::Peers;
use crate::replica::Replica;
use crate::{
    AdminChange, ConnectionId, ErrorCode, Membership, Message, NodeState, Removal, SyncError,
};

/// A thread is started for each such number of admin records. A hub's start verifies every token, at 65 µs each.
const RECORDS_PER_THREAD: usize = 256;

pub(super) struct Administration {
    public_key: [u8; 32],
    pub membership: Arc<Membership>,
    /// Damaged admin records. One may revoke a token, so the hub admits no client until they are repaired.
    unreadable_ids: Vec<Id>,
    configured_tokens: BTreeSet<Id>,
    /// The content of the signed records that change a hub's configuration: its hubs, its tokens or the least epoch.
    hub_records: BTreeSet<Bytes>,
    /// The same of those that revoke any other token.
    token_revocations: BTreeSet<Bytes>,
    /// The members of those two sets that the connected peers have not been sent.
    unsent_records: Vec<Bytes>,
    /// The members of `token_revocations` that the store lacks, as on a full disk.
    unstored_revocations: BTreeSet<Bytes>,
    /// For each revoked hub, the record that revokes it.
    hub_revocations: BTreeMap<String, Bytes>,
    /// The hubs whose removal is durable in the store.
    pub stored_removals: BTreeSet<String>,
    /// Whether changes are logged. Those that the hub reads at its start were logged before.
    pub is_audited: bool,
    drain: Drain,
}

/// How far this hub is in leaving the cluster.
enum Drain {
    NotRemoved,
    /// Two other hubs must hold this vector before the hub may be shut down.
    Running(VersionVector),
    Complete,
}

impl Administration {
    pub(crate) fn new(public_key: [u8; 32], configured: Membership) -> Self {
        Self {
            public_key,
            configured_tokens: configured
                .list_tokens()
                .map(|(token, _)| token.hash)
                .collect(),
            membership: Arc::new(configured),
            unreadable_ids: Vec::new(),
            hub_records: BTreeSet::new(),
            token_revocations: BTreeSet::new(),
            unsent_records: Vec::new(),
            unstored_revocations: BTreeSet::new(),
            hub_revocations: BTreeMap::new(),
            stored_removals: BTreeSet::new(),
            is_audited: false,
            drain: Drain::NotRemoved,
        }
    }

    pub(crate) fn verify_record(&self, content: &[u8]) -> Result<AdminChange, SyncError> {
        AdminChange::verify(content, &self.public_key)
            .map_err(|error| SyncError::new(ErrorCode::PermissionDenied, error))
    }

    pub(crate) fn get_unreadable_id(&self) -> Option<Id> {
        self.unreadable_ids.first().copied()
    }

    /// Returns the records that could not be read, to be applied again.
    pub(crate) fn take_unreadable_ids(&mut self) -> Vec<Id> {
        std::mem::take(&mut self.unreadable_ids)
    }

    pub(crate) fn apply_records(&mut self, replica: &mut Replica, ids: &[Id]) {
        let (store, public_key) = (&replica.store, &self.public_key);
        let read_record = |&id: &Id| {
            let kind = Kind::Admin;
            let artifact = store.read_artifact(Reference { id, kind }).ok()??;
            let change = AdminChange::verify(artifact.content(), public_key);
            Some((artifact, change))
        };
        let thread_count = (ids.len() / RECORDS_PER_THREAD).min(get_core_count());
        let Ok(records) =
            map_on_threads(ids, thread_count, |id| Ok::<_, Infallible>(read_record(id)));
        for (&id, record) in ids.iter().zip(records) {
            let Some((artifact, change)) = record else {
                self.unreadable_ids.push(id);
                continue;
            };
            match change {
                Ok(change) => {
                    if let AdminChange::RemoveHub { name, removal } = &change
                        && *removal >= Removal::Draining
                    {
                        self.stored_removals.insert(name.clone());
                    }
                    if !self.has_record(artifact.content()) {
                        self.apply_change(change, artifact.content());
                    }
                }
                Err(error) => {
                    replica.log_warning(format!("ignoring the admin record {id}: {error}"))
                }
            }
            self.unstored_revocations.remove(&artifact.content()[..]);
        }
    }

    /// Applies the signed record `content`, in memory.
    pub(crate) fn apply_record(&mut self, content: &[u8]) -> Result<(), SyncError> {
        if !self.has_record(content) {
            self.apply_change(self.verify_record(content)?, content);
        }
        Ok(())
    }

    fn has_record(&self, content: &[u8]) -> bool {
        self.hub_records.contains(content) || self.token_revocations.contains(content)
    }

    /// Applies `change`, which is that of the verified record `content`.
    fn apply_change(&mut self, change: AdminChange, content: &[u8]) {
        if self.is_audited {
            super::audit::log_admin_change(&change, &self.membership);
        }
        let content = Bytes::copy_from_slice(content);
        if let AdminChange::RemoveHub {
            name,
            removal: Removal::Revoked,
        } = &change
        {
            self.hub_revocations.insert(name.clone(), content.clone());
        }
        let records = match change {
            AdminChange::AddToken(_) => None,
            AdminChange::RevokeToken { hash } if self.configured_tokens.contains(&hash) => {
                Some(&mut self.hub_records)
            }
            AdminChange::RevokeToken { .. } | AdminChange::RevokeIssuedName { .. } => {
                self.unstored_revocations.insert(content.clone());
                Some(&mut self.token_revocations)
            }
            _ => Some(&mut self.hub_records),
        };
        if let Some(records) = records {
            records.insert(content.clone());
            self.unsent_records.push(content);
        }
        Arc::make_mut(&mut self.membership).apply_change(change);
    }

    /// Returns the records that a start cannot take from the configuration, and may not find in the store.
    pub(crate) fn list_hub_records(&self) -> Vec<Bytes> {
        let records = self.hub_records.iter().chain(&self.unstored_revocations);
        records.cloned().collect()
    }

    /// Tells the revoked hub `name` of its revocation, which it may have missed.
    pub(crate) fn send_hub_revocation(&self, replica: &mut Replica, id: ConnectionId, name: &str) {
        if let Some(record) = self.hub_revocations.get(name) {
            replica.send(id, &Message::AdminRecords(vec![record.clone()]));
        }
    }

    /// Sends a new peer the records that it must apply before it catches up, which can take hours.
    pub(crate) fn send_all_records(&self, replica: &mut Replica, id: ConnectionId) {
        let records = self.hub_records.iter().chain(&self.token_revocations);
        replica.send(id, &Message::AdminRecords(records.cloned().collect()));
    }

    /// Sends the connected peers such records as were applied since the last call.
    pub(crate) fn send_new_records(&mut self, replica: &mut Replica, peers: &Peers) {
        if self.unsent_records.is_empty() {
            return;
        }
        let message = Message::AdminRecords(std::mem::take(&mut self.unsent_records));
        for peer in peers.values() {
            if let Some(id) = peer.get_connection(replica, Lane::Small) {
                replica.send(id, &message);
            }
        }
    }

    pub(crate) fn send_hub_changes(&self, replica: &mut Replica, id: ConnectionId) {
        let changes = self.membership.list_hub_changes();
        if !changes.is_empty() {
            replica.send(id, &Message::HubChanges(changes));
        }
    }

    /// Returns the state of this hub if it has been removed.
    pub(crate) fn update_removal_state(
        &mut self,
        replica: &Replica,
        peers: &Peers,
    ) -> Option<NodeState> {
        if self.membership.is_member(&replica.name) {
            self.drain = Drain::NotRemoved;
            return None;
        }
        if matches!(self.drain, Drain::NotRemoved) {
            self.drain = Drain::Running(replica.storage.staged.clone());
        }
        if let Drain::Running(vector) = &self.drain {
            let holder_count = peers
                .list_members()
                .filter(|peer| peer.durable.includes(vector))
                .count();
            if holder_count < peers.list_members().count().clamp(1, 2) {
                return Some(NodeState::Draining);
            }
            self.drain = Drain::Complete;
        }
        Some(NodeState::Removed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hub::fixture::{Fixture, create_membership};
    use crate::replica::fixture::append_blob;

    #[test]
    fn a_removed_hub_drains_until_two_members_hold_its_batches() {
        let mut hub = Fixture::new();
        let origin = append_blob(&mut hub.replica, b"content").origin;
        let mut membership = create_membership();
        membership.apply_change(AdminChange::RemoveHub {
            name: "hub-a".into(),
            removal: Removal::Draining,
        });
        let mut administration = Administration::new([0; 32], membership);
        for (peer, expected) in [
            ("hub-b", NodeState::Draining),
            ("hub-c", NodeState::Removed),
        ] {
            hub.connect_peer(peer, &[(origin, 1)]);
            assert_eq!(
                administration.update_removal_state(&hub.replica, &hub.peers),
                Some(expected)
            );
        }
    }
}
