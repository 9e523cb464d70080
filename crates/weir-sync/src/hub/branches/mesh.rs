//! Sends ordering messages to hubs by name, this one included.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use weir_protocol::{Capabilities, EncodedMessage, OrderingMessage};

use crate::ConnectionId;
use crate::replica::Replica;

/// The way to a hub. What was sent on an earlier route may have been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    Own,
    Peer(ConnectionId),
}

#[derive(Default)]
pub(super) struct Mesh {
    /// The names of all hubs, connected or not.
    members: Vec<String>,
    /// The removed hubs that may still hold one of the two copies of a push.
    draining_hubs: Vec<String>,
    /// The small-lane connection of each peer.
    connections: BTreeMap<Arc<str>, ConnectionId>,
    /// The connections on which the peer has yet to send its records.
    unsynchronized_connections: BTreeSet<ConnectionId>,
    own_messages: VecDeque<OrderingMessage>,
}

impl Mesh {
    pub(super) fn set_members(&mut self, members: Vec<String>, draining_hubs: Vec<String>) {
        (self.members, self.draining_hubs) = (members, draining_hubs);
    }

    /// Returns the members and the draining hubs.
    pub(super) fn list_holders(&self) -> Vec<String> {
        [&self.members[..], &self.draining_hubs].concat()
    }

    pub(super) fn list_members(&self) -> &[String] {
        &self.members
    }

    pub(super) fn attach_connection(&mut self, peer: Arc<str>, id: ConnectionId) {
        self.connections.insert(peer, id);
        self.unsynchronized_connections.insert(id);
    }

    /// Forgets a closed connection. Returns the peer that has none now, if there is one.
    pub(super) fn detach_connection(&mut self, id: ConnectionId) -> Option<Arc<str>> {
        self.unsynchronized_connections.remove(&id);
        let (peer, _) = self
            .connections
            .extract_if(.., |_, other| *other == id)
            .next()?;
        Some(peer)
    }

    /// Notes that records have arrived on the connection `id`. Returns whether they are its first.
    pub(super) fn mark_synchronized(&mut self, id: ConnectionId) -> bool {
        self.unsynchronized_connections.remove(&id)
    }

    /// Returns the route to `hub`, if it has been heard within the failover timeout.
    pub(super) fn find_responsive_route(&self, replica: &Replica, hub: &str) -> Option<Route> {
        if *replica.name == *hub {
            return Some(Route::Own);
        }
        let &id = self.connections.get(hub)?;
        replica.is_responsive(id).then_some(Route::Peer(id))
    }

    /// Whether `hub` is connected, and has not announced `capabilities`.
    pub(super) fn lacks_capabilities(
        &self,
        replica: &Replica,
        hub: &str,
        capabilities: Capabilities,
    ) -> bool {
        let id = self.connections.get(hub);
        id.is_some_and(|&id| !replica.has_capabilities(id, capabilities))
    }

    /// Sends `message`, or drops it if `hub` is not connected.
    pub(super) fn send(&mut self, replica: &mut Replica, hub: &str, message: OrderingMessage) {
        if *replica.name == *hub {
            self.own_messages.push_back(message);
        } else if let Some(&id) = self.connections.get(hub) {
            replica.send_encoded(id, &EncodedMessage::from(&message));
        }
    }

    /// Sends `message` to every connected peer.
    pub(super) fn broadcast(&self, replica: &mut Replica, message: &OrderingMessage) {
        let frame = EncodedMessage::from(message);
        for &id in self.connections.values() {
            replica.send_encoded(id, &frame);
        }
    }

    pub(super) fn take_own_message(&mut self) -> Option<OrderingMessage> {
        self.own_messages.pop_front()
    }

    pub(super) fn has_own_messages(&self) -> bool {
        !self.own_messages.is_empty()
    }
}
