//! Passes the messages about deferred landings between the peers and the driver, which stores those landings.

use weir_protocol::{DeferredLandingMessage, OrderingMessage};

use super::Branches;
use crate::replica::Replica;
use crate::{DeferredLandingEvent, Response};

/// The events that the driver has not received.
#[derive(Default)]
pub(super) struct EventQueue {
    events: Vec<(String, DeferredLandingEvent)>,
    /// The unanswered [`crate::Request::ReceiveDeferredLandings`].
    request_id: Option<u64>,
}

impl EventQueue {
    pub(super) fn add_event(
        &mut self,
        replica: &mut Replica,
        peer: &str,
        event: DeferredLandingEvent,
    ) {
        let event = (peer.to_owned(), event);
        // A driver that stores no landings never empties the queue.
        if event.1 != DeferredLandingEvent::Connected || !self.events.contains(&event) {
            self.events.push(event);
        }
        self.deliver_events(replica);
    }

    fn deliver_events(&mut self, replica: &mut Replica) {
        if let Some(request_id) = self.request_id.take_if(|_| !self.events.is_empty()) {
            let events = std::mem::take(&mut self.events);
            replica.reply(request_id, Ok(Response::DeferredLandings(events)));
        }
    }
}

impl Branches {
    pub(in crate::hub) fn receive_deferred_landings(
        &mut self,
        replica: &mut Replica,
        request_id: u64,
    ) {
        self.deferred_landings.request_id = Some(request_id);
        self.deferred_landings.deliver_events(replica);
    }

    pub(in crate::hub) fn send_deferred_landings(
        &mut self,
        replica: &mut Replica,
        request_id: u64,
        peer: Option<String>,
        message: DeferredLandingMessage,
    ) {
        let message = OrderingMessage::DeferredLandings(message);
        match peer {
            Some(peer) => self.mesh.send(replica, &peer, message),
            None => self.mesh.broadcast(replica, &message),
        }
        replica.reply(request_id, Ok(Response::Done));
    }
}
