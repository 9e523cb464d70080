//! Notices a hub or relay that sends heartbeats but withholds data, as one with a hung disk does.

use std::time::Duration;

use weir_format::{Lane, PerLane, VersionVector};

use crate::replica::{Replica, compute_backoff};
use crate::{ConnectionId, Message, Time};

/// How long the feed may deliver nothing of what the leaf's hub has.
const FEED_TIMEOUT: Duration = Duration::from_secs(5);
/// The first and the greatest time that a query may take. Each move for it doubles that, since every hub may be slow.
const QUERY_TIMEOUTS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(120));
/// The request id of the [`Message::Pull`] that checks the feed. No request of the leaf's owner reaches it.
pub(super) const FEED_CHECK_REQUEST_ID: u64 = u64::MAX - 2;

/// Compares the progress of a full leaf's feed with its hub's vector.
#[derive(Default)]
pub(super) struct FeedMonitor {
    connections: PerLane<Option<ConnectionId>>,
    next_check_time: Time,
    /// The vectors of the hub and of the leaf, at the last answer to a check.
    checked_vectors: Option<[VersionVector; 2]>,
    is_stalled: bool,
}

impl FeedMonitor {
    /// Returns whether the feed on `connections` has stalled.
    pub(super) fn update(
        &mut self,
        replica: &mut Replica,
        connections: PerLane<Option<ConnectionId>>,
        hub_connection: Option<ConnectionId>,
    ) -> bool {
        if connections != self.connections || replica.storage.get_fault().is_some() {
            *self = Self {
                connections,
                next_check_time: replica.now + FEED_TIMEOUT,
                ..Self::default()
            };
        }
        if replica.now >= self.next_check_time {
            self.next_check_time = replica.now + FEED_TIMEOUT;
            self.is_stalled = Lane::ALL
                .into_iter()
                .any(|lane| self.has_stalled(replica, lane));
            self.checked_vectors = None;
            if let Some(id) = hub_connection {
                let request_id = FEED_CHECK_REQUEST_ID;
                replica.send(id, &Message::Pull { request_id });
            }
        }
        self.is_stalled
    }

    pub(super) fn handle_position(&mut self, replica: &Replica, vector: VersionVector) {
        self.checked_vectors = Some([vector, replica.storage.staged.clone()]);
        self.next_check_time = replica.now + FEED_TIMEOUT;
    }

    /// Whether `lane` lacks batches that the hub had at the last check, and none of their origins has advanced since.
    fn has_stalled(&self, replica: &Replica, lane: Lane) -> bool {
        let Some([target, previous]) = &self.checked_vectors else {
            return false;
        };
        // One batch can take longer than the timeout on a slow link, and the leaf's own disk withholds credit.
        let connection = self.connections[lane].and_then(|id| replica.connections.get(&id));
        let is_receiving = connection
            .is_some_and(|connection| replica.get_age(connection.last_data_time) < FEED_TIMEOUT);
        if is_receiving || !replica.storage.durable.includes(previous) {
            return false;
        }
        let current = &replica.storage.staged;
        let lacking = target.get_changes_since(current);
        let origins = lacking.iter().map(|(origin, _)| origin);
        let mut origins = origins.filter(|origin| origin.lane() == lane).peekable();
        origins.peek().is_some()
            && origins.all(|origin| current.get(origin) == previous.get(origin))
    }
}

/// Times the listings and tag pages that a scoped leaf requests from its hub.
#[derive(Default)]
pub(super) struct QueryMonitor {
    /// The hub connection on which a query was last overdue, and on how many that happened since the leaf was idle.
    overdue_connection: Option<ConnectionId>,
    overdue_count: u32,
}

impl QueryMonitor {
    /// Returns whether a query on `connection` is overdue. The backoff lasts while the leaf `is_busy`, since after a
    /// move it repeats quick queries before the slow one.
    pub(super) fn update(
        &mut self,
        replica: &Replica,
        connection: Option<ConnectionId>,
        is_busy: bool,
    ) -> bool {
        let queries = connection.and_then(|id| replica.connections.get(&id));
        let Some(&send_time) = queries.and_then(|connection| connection.queries.values().min())
        else {
            if !is_busy {
                *self = Self::default();
            }
            return false;
        };
        let was_overdue = self.overdue_connection == connection;
        let exponent = self.overdue_count.saturating_sub(u32::from(was_overdue));
        let timeout = compute_backoff(QUERY_TIMEOUTS.0, exponent, QUERY_TIMEOUTS.1);
        let is_overdue = replica.get_age(send_time) >= timeout;
        if is_overdue && !was_overdue {
            self.overdue_connection = connection;
            self.overdue_count += 1;
        }
        is_overdue
    }
}
