//! The events that wait for the state machine. Those of clients have a queue of their own, so that no number of clients
//! delays a peer's message or a flush by more than one step. So have the peers' heartbeats and votes, which no backlog of
//! batches delays either.

use std::collections::VecDeque;

use tokio::sync::mpsc;

use super::Event;

/// Bounds the delay that a backlog of events adds to the first one's actions.
const MAX_EVENTS_PER_STEP: usize = 512;
/// The clients get this many events of a step, however many others wait.
const RESERVED_CLIENT_EVENT_COUNT: usize = 16;
/// The most events of clients in a step. An event of a peer may arrive just after they were taken.
const MAX_CLIENT_EVENTS_PER_STEP: usize = 256;

pub(super) struct EventSenders {
    pub liveness: mpsc::UnboundedSender<Event>,
    pub internal: mpsc::UnboundedSender<Event>,
    pub client: mpsc::UnboundedSender<Event>,
}

pub(super) struct EventQueue {
    liveness: mpsc::UnboundedReceiver<Event>,
    internal: mpsc::UnboundedReceiver<Event>,
    client: mpsc::UnboundedReceiver<Event>,
}

impl EventQueue {
    pub(super) fn new() -> (EventSenders, Self) {
        let (liveness_sender, liveness) = mpsc::unbounded_channel();
        let (internal_sender, internal) = mpsc::unbounded_channel();
        let (client_sender, client) = mpsc::unbounded_channel();
        let senders = EventSenders {
            liveness: liveness_sender,
            internal: internal_sender,
            client: client_sender,
        };
        (
            senders,
            Self {
                liveness,
                internal,
                client,
            },
        )
    }

    pub(super) fn is_empty(&self) -> bool {
        self.liveness.is_empty() && self.internal.is_empty() && self.client.is_empty()
    }

    /// Inserts the queued [`Event::LivenessFrame`]s before all other `events`.
    pub(super) fn take_liveness_events(&mut self, events: &mut VecDeque<Event>) {
        while let Ok(event) = self.liveness.try_recv() {
            insert_liveness_event(events, event);
        }
    }

    /// Adds queued events to `events`, until those make one step.
    pub(super) fn take_events(&mut self, events: &mut VecDeque<Event>) {
        self.take_liveness_events(events);
        let count = MAX_EVENTS_PER_STEP.saturating_sub(events.len());
        events.extend(std::iter::from_fn(|| self.internal.try_recv().ok()).take(count));
        let count = (MAX_EVENTS_PER_STEP.saturating_sub(events.len()))
            .clamp(RESERVED_CLIENT_EVENT_COUNT, MAX_CLIENT_EVENTS_PER_STEP);
        events.extend(std::iter::from_fn(|| self.client.try_recv().ok()).take(count));
    }

    /// As [`Self::take_events`], once there is an event or every sender is gone. It is safe to cancel.
    pub(super) async fn receive_events(&mut self, events: &mut VecDeque<Event>) {
        tokio::select! {
            biased;
            Some(event) = self.liveness.recv() => insert_liveness_event(events, event),
            Some(event) = self.internal.recv() => events.push_back(event),
            Some(event) = self.client.recv() => events.push_back(event),
            else => {}
        }
        self.take_events(events);
    }
}

fn insert_liveness_event(events: &mut VecDeque<Event>, event: Event) {
    let index = events.partition_point(|event| matches!(event, Event::LivenessFrame { .. }));
    events.insert(index, event);
}

#[cfg(test)]
mod tests {
    use weir_sync::{ConnectionId, Input};

    use super::*;

    #[test]
    fn peers_overtake_any_backlog_of_clients_and_never_starve_them() {
        let (senders, mut queue) = EventQueue::new();
        let send_events = |sender: &mpsc::UnboundedSender<Event>, connection, count| {
            for _ in 0..count {
                let _ = sender.send(Event::Input(Input::Receiving { connection }));
            }
        };
        let (peer, client) = (ConnectionId::Outbound(0), ConnectionId::Inbound(0));
        let mut count_step_events = || {
            let mut events = VecDeque::new();
            queue.take_events(&mut events);
            let peer_count = events.partition_point(|event| {
                matches!(event, Event::Input(Input::Receiving { connection }) if *connection == peer)
            });
            (peer_count, events.len() - peer_count)
        };
        send_events(&senders.client, client, 10_000);
        send_events(&senders.internal, peer, 1);
        assert_eq!(count_step_events(), (1, MAX_CLIENT_EVENTS_PER_STEP));
        send_events(&senders.internal, peer, 10_000);
        assert_eq!(
            count_step_events(),
            (MAX_EVENTS_PER_STEP, RESERVED_CLIENT_EVENT_COUNT)
        );
    }
}
