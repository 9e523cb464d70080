//! The surroundings of a hub's component in a unit test: `hub-a`, with the peers `hub-b` and `hub-c`.

use weir_format::{Lane, Origin, VersionVector};

use super::peers::Peers;
use crate::replica::fixture::{add_connection, create_hub_replica};
use crate::replica::{Replica, Role};
use crate::{ConnectionId, HubAddress, Membership, NodeState, PeerState};

pub(super) struct Fixture {
    pub replica: Replica,
    pub peers: Peers,
}

pub(super) fn create_membership() -> Membership {
    let hubs = ["hub-a", "hub-b", "hub-c"].map(|name| HubAddress {
        name: name.to_owned(),
        address: format!("{name}:1"),
    });
    Membership::new(&hubs, &[])
}

/// Returns the stream that the peer `name` writes in `lane`.
pub(super) fn get_peer_origin(name: &str, lane: Lane) -> Origin {
    Origin::from_random(name.bytes().map(u64::from).sum::<u64>() << 8, lane)
}

impl Fixture {
    pub(crate) fn new() -> Self {
        let replica = create_hub_replica();
        let mut peers = Peers::new(replica.now);
        peers.apply_membership(&replica, &create_membership());
        Self { replica, peers }
    }

    /// Connects the small lane of a serving peer that holds `durable`.
    pub(crate) fn connect_peer(
        &mut self,
        name: &str,
        durable: &[(Origin, u64)],
    ) -> (ConnectionId, PeerState) {
        let id = add_connection(&mut self.replica, name, Role::Peer);
        self.peers.attach_connection(&mut self.replica, id);
        let state = PeerState {
            state: NodeState::Serving,
            origins: Lane::ALL.map(|lane| get_peer_origin(name, lane)),
            durable: durable.iter().copied().collect(),
            remembered: VersionVector::default(),
        };
        self.peers
            .handle_synchronize(&mut self.replica, name, &state);
        (id, state)
    }
}
