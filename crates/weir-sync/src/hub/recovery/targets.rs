//! What a recovering hub must hold to have caught up with each peer.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_format::{Lane, VersionVector};

use crate::hub::peers::Peer;
use crate::replica::Replica;
use crate::{Message, NodeState, PeerState};

#[derive(Default)]
pub(super) struct Targets {
    /// What each peer held when it connected to this process, or when it renewed its target.
    vectors: BTreeMap<Arc<str>, VersionVector>,
    /// The peers that may add recovered artifacts to their streams, each with the id of the request
    /// for its new target.
    renewals: BTreeMap<Arc<str>, u64>,
}

impl Targets {
    /// Takes the vector of a peer that has connected, unless an earlier one has been reached.
    pub(crate) fn handle_synchronize(
        &mut self,
        replica: &mut Replica,
        name: &Arc<str>,
        peer: &Peer,
        state: &PeerState,
    ) {
        if !self.is_reached(replica, name) {
            self.vectors.insert(name.clone(), state.durable.clone());
        }
        if state.state == NodeState::Recovering || self.is_renewing(name) {
            self.request_renewal(replica, name, peer);
        }
    }

    pub(crate) fn request_renewal(&mut self, replica: &mut Replica, name: &Arc<str>, peer: &Peer) {
        let request_id = replica.allocate_number();
        if let Some(id) = peer.get_connection(replica, Lane::Small) {
            replica.send(id, &Message::RequestRecoveryTarget { request_id });
        }
        self.renewals.insert(name.clone(), request_id);
    }

    /// Ends the renewal `request_id`, if it is the latest. Without a `vector`, the old target stays.
    pub(crate) fn finish_renewal(
        &mut self,
        name: Arc<str>,
        request_id: u64,
        vector: Option<VersionVector>,
    ) {
        if self.renewals.get(&name) == Some(&request_id) {
            self.renewals.remove(&name);
            if let Some(vector) = vector {
                self.vectors.insert(name, vector);
            }
        }
    }

    pub(crate) fn list_names(&self) -> impl Iterator<Item = &Arc<str>> {
        self.vectors.keys()
    }

    pub(crate) fn is_renewing(&self, name: &str) -> bool {
        self.renewals.contains_key(name)
    }

    pub(crate) fn is_reached(&self, replica: &Replica, name: &str) -> bool {
        self.vectors
            .get(name)
            .is_some_and(|target| replica.storage.durable.includes(target))
    }
}
