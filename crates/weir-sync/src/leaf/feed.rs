//! A leaf's subscription to the feed of its hub or relay.

use std::time::Duration;

use crate::replica::Replica;
use crate::{ConnectionId, Message, Time};

/// How long after a push or a wait the leaf's agent is expected to read it again.
const ACTIVE_DURATION: Duration = Duration::from_secs(60);

/// Where the feed comes from, and how long it may hold batches.
#[derive(Default)]
pub(super) struct FeedSubscription {
    /// The connection of each lane. A scoped leaf gets only heartbeats on them.
    connections: [Option<ConnectionId>; 2],
    /// The connection on which the leaf lets the feed hold batches, and for how many milliseconds.
    pace: Option<(ConnectionId, u8)>,
    /// When the leaf last had a push in flight, or something that waited for the feed.
    last_active_time: Option<Time>,
}

impl FeedSubscription {
    pub(super) fn get_connections(&self) -> [Option<ConnectionId>; 2] {
        self.connections
    }

    pub(super) fn get_small_connection(&self) -> Option<ConnectionId> {
        let [small, _] = self.connections;
        small
    }

    /// Moves the subscription of each lane to `connections`, once they are established.
    pub(super) fn set_connections(
        &mut self,
        replica: &mut Replica,
        connections: [Option<ConnectionId>; 2],
    ) {
        for (current, next) in self.connections.iter_mut().zip(connections) {
            let next = next.filter(|&id| replica.is_established(id));
            if *current == next {
                continue;
            }
            if let Some(id) = std::mem::replace(current, next) {
                replica.send(id, &Message::Unsubscribe);
            }
            if let Some(id) = next {
                if !replica.is_scoped() {
                    let vector = replica.storage.staged.clone();
                    replica.send(id, &Message::Subscribe { vector });
                }
                // The heartbeats that show a live feed start only now.
                replica.record_activity(id);
            }
        }
    }

    /// Records whether a push is in flight, or something waits for the feed.
    pub(super) fn set_active(&mut self, replica: &mut Replica, is_active: bool) {
        if is_active {
            self.last_active_time = Some(replica.now);
        }
        if replica.is_scoped()
            && let Some(id) = self.get_small_connection()
            && let Some(connection) = replica.connections.get_mut(&id)
        {
            connection.set_awaited(replica.now, is_active);
        }
    }

    /// Lets the feed hold batches while nothing waits for them. Most leaves are idle most of the time, and their
    /// wake-ups and fsyncs would otherwise take the processor and the disk from those that are not.
    pub(super) fn update_pace(&mut self, replica: &mut Replica, is_awaited: bool) {
        let interval = match self.last_active_time {
            Some(time) if replica.get_age(time) < ACTIVE_DURATION => {
                replica.tuning.active_feed_interval
            }
            _ => replica.tuning.idle_feed_interval,
        };
        let connection = if is_awaited || replica.is_scoped() {
            None
        } else {
            self.get_small_connection()
        };
        let pace = connection.map(|id| (id, interval.as_millis().try_into().unwrap_or(u8::MAX)));
        let previous_pace = std::mem::replace(&mut self.pace, pace);
        if previous_pace == pace {
            return;
        }
        if let Some((id, _)) = previous_pace
            && Some(id) != connection
        {
            replica.send(
                id,
                &Message::Pace {
                    interval_milliseconds: 0,
                },
            );
        }
        if let Some((id, interval_milliseconds)) = pace {
            replica.send(
                id,
                &Message::Pace {
                    interval_milliseconds,
                },
            );
        }
    }
}
