//! Connections: their roles, heartbeats and timeouts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use weir_format::{Lane, VersionVector};
use weir_protocol::BranchMessage;
use weir_store::disk::Cancellation;

use super::{FetchRequest, TICK_INTERVAL};
use crate::{
    Access, Capabilities, Identity, ListingQuery, Message, NodeState, Release, Time, Token, Tuning,
};

/// The heartbeat interval of a hub or relay on a connection that carries no feed.
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The heartbeat interval of a leaf.
const LEAF_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// How long an identity waits for an answer before the interval between its pings starts to grow.
const PING_BACKOFF_DELAY: Duration = Duration::from_millis(200);
/// The consumed bytes at which credit is returned. It is below the smallest window that a sender uses.
pub(super) const MAX_UNREPORTED_BYTES: u64 = 128 << 10;
/// The smallest size to which a window is reduced. Its receiver still returns credit before it is empty.
pub(super) const MIN_WINDOW_BYTES: usize = 2 * MAX_UNREPORTED_BYTES as usize;

/// What the other side of a connection is, which decides the messages that it may send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// Waiting for the other side's hello.
    Accepted { certified_hub: Option<String> },
    /// Waiting for the other side's welcome.
    Dialing,
    /// A certified hub of which this hub has never heard, which may only send the records that admit it.
    UnknownHub,
    /// A hub, as seen by a hub.
    Peer,
    /// A leaf or another client. A relay's clients have no token.
    Client {
        access: Access,
        token: Option<Arc<Token>>,
    },
    /// A hub or a relay, as seen by a leaf.
    Upstream,
}

impl Role {
    pub(crate) fn is_established(&self) -> bool {
        !matches!(
            self,
            Self::Accepted { .. } | Self::Dialing | Self::UnknownHub
        )
    }
}

/// What the silence of the other side means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Liveness {
    /// All of it counts.
    Heartbeats,
    /// This is a scoped leaf or an identity that waits for nothing. Its hub sends a heartbeat only every
    /// [`IDLE_HEARTBEAT_INTERVAL`], or less often if the connection is quiet.
    IdleHeartbeats,
    /// This is a scoped leaf or an identity that has been waiting for its hub since `start_time`, and pings it meanwhile.
    Pings { start_time: Time },
}

#[derive(Debug)]
pub(crate) struct Connection {
    pub role: Role,
    /// The other side's name. A client's is `TOKEN/LABEL`.
    pub name: Arc<str>,
    pub lane: Lane,
    /// On a leaf, whose token the connection uses.
    pub identity: Identity,
    /// Whether the client follows the feed or the timeline.
    pub is_following: bool,
    /// Whether the other side is a scoped leaf.
    pub is_scoped: bool,
    pub capabilities: Capabilities,
    pub release: Release,
    pub last_receive_time: Time,
    liveness: Liveness,
    /// Until when the hub on the other side counts as busy.
    pub(super) busy_end_time: Time,
    pub(super) next_busy_report_time: Time,
    /// When records last arrived, or received batches were last consumed.
    pub last_data_time: Time,
    /// The durable vector that the peer has been told.
    pub announced: VersionVector,
    pub(super) last_send_time: Time,
    last_progress_time: Time,
    pub(super) last_ping_time: Time,
    /// The state and the lagging flag that the other side was last told.
    pub(super) reported_state: (NodeState, bool),
    /// The bytes of received batches that are durable or were discarded.
    consumed_bytes: u64,
    reported_consumed_bytes: u64,
    /// The bytes of batches that were sent, and how many of those the other side has consumed.
    pub(super) sent_bytes: u64,
    pub(super) returned_bytes: u64,
    /// The window that [`Self::scale_window`] has set instead of the lane's.
    window_bytes: Option<usize>,
    /// This node's unanswered fetches.
    pub fetches: BTreeMap<u64, FetchRequest>,
    /// When this node sent each unanswered query that a hub may not hold back: a listing by its request id, or tag pages.
    pub queries: BTreeMap<Option<u64>, Time>,
    /// The request ids of this node's unanswered queries that it can do without. They are not in `queries`.
    pub optional_query_ids: BTreeSet<u64>,
    /// The other side's requests that jobs are answering.
    pub(super) pending_reply_count: usize,
    /// Ends those jobs when the connection closes.
    pub(super) cancellation: Cancellation,
}

impl Connection {
    pub(crate) fn new(now: Time, role: Role) -> Self {
        Self {
            role,
            name: Arc::default(),
            lane: Lane::Small,
            identity: Identity::LEAF,
            is_following: false,
            is_scoped: false,
            capabilities: Capabilities::NONE,
            release: Release::UNANNOUNCED,
            last_receive_time: now,
            liveness: Liveness::Heartbeats,
            busy_end_time: Time::ZERO,
            next_busy_report_time: Time::ZERO,
            last_data_time: now,
            announced: VersionVector::default(),
            last_send_time: now,
            last_progress_time: now,
            last_ping_time: Time::ZERO,
            reported_state: (NodeState::Serving, false),
            consumed_bytes: 0,
            reported_consumed_bytes: 0,
            sent_bytes: 0,
            returned_bytes: 0,
            window_bytes: None,
            fetches: BTreeMap::new(),
            queries: BTreeMap::new(),
            optional_query_ids: BTreeSet::new(),
            pending_reply_count: 0,
            cancellation: Cancellation::default(),
        }
    }

    /// Adds `message` to `queries`, if it is one.
    pub(super) fn record_query(&mut self, now: Time, message: &Message) {
        let request_id = match message {
            Message::List {
                query:
                    ListingQuery::Timeline {
                        should_wait: true, ..
                    },
                ..
            } => return,
            Message::List { request_id, .. } => Some(*request_id),
            Message::Branch(BranchMessage::FetchPages { .. }) => None,
            _ => return,
        };
        self.queries.insert(request_id, now);
    }

    /// Removes the query that `message` answers, if any.
    pub(crate) fn record_answer(&mut self, message: &Message) {
        match message {
            Message::Listing { request_id, .. } | Message::QueryRefused { request_id } => {
                self.optional_query_ids.remove(request_id);
                self.queries.remove(&Some(*request_id))
            }
            Message::Branch(BranchMessage::Pages(_)) => self.queries.remove(&None),
            _ => None,
        };
    }

    /// Returns the token of a hub's client.
    pub(crate) fn get_token(&self) -> Option<&Arc<Token>> {
        match &self.role {
            Role::Client { token, .. } => token.as_ref(),
            _ => None,
        }
    }

    /// Whether this is a client's first connection: each client has one in the small lane.
    pub(crate) fn is_small_client(&self) -> bool {
        self.lane == Lane::Small && matches!(self.role, Role::Client { .. })
    }

    /// Returns the most bytes of batches that may be sent and not yet consumed.
    pub(super) fn get_window_bytes(&self, tuning: &Tuning) -> usize {
        self.window_bytes.unwrap_or(tuning.window_bytes[self.lane])
    }

    /// Multiplies the window by `factor`, between [`MIN_WINDOW_BYTES`] and `max_bytes`.
    pub(crate) fn scale_window(&mut self, factor: f64, max_bytes: usize, tuning: &Tuning) {
        let scaled_bytes = (self.get_window_bytes(tuning) as f64 * factor) as usize;
        self.window_bytes = Some(scaled_bytes.max(MIN_WINDOW_BYTES).min(max_bytes));
    }

    /// Returns the most bytes of batches that a message can wait behind: the window, or those that a larger one left in
    /// flight. The smallest window counts as 0, since its queue cannot be shortened.
    pub(crate) fn get_queue_bound(&self, tuning: &Tuning) -> usize {
        if self.window_bytes == Some(MIN_WINDOW_BYTES) {
            return 0;
        }
        let in_flight_bytes = (self.sent_bytes - self.returned_bytes) as usize;
        self.get_window_bytes(tuning).max(in_flight_bytes)
    }

    /// Returns how many more bytes of batches a window of `window_bytes` allows.
    pub(super) fn get_credit(&self, window_bytes: usize) -> usize {
        window_bytes.saturating_sub((self.sent_bytes - self.returned_bytes) as usize)
    }

    /// Counts received batches as consumed, and returns whether their credit is worth a message.
    pub(super) fn consume_bytes(&mut self, now: Time, byte_count: usize, tuning: &Tuning) -> bool {
        self.consumed_bytes += byte_count as u64;
        self.last_data_time = now;
        let threshold_bytes = MAX_UNREPORTED_BYTES.min(tuning.window_bytes[self.lane] as u64 / 4);
        self.consumed_bytes - self.reported_consumed_bytes >= threshold_bytes
    }

    /// Records that a progress message is being sent, and returns its consumed bytes.
    pub(super) fn record_progress(&mut self, now: Time) -> u64 {
        self.reported_consumed_bytes = self.consumed_bytes;
        self.last_progress_time = now;
        self.consumed_bytes
    }

    /// Whether both sides follow [`Capabilities::QUIET`] (journal/design/idle-connections.md).
    pub(crate) fn is_quiet(&self) -> bool {
        match self.role {
            Role::Client { .. } => self.capabilities.contains(Capabilities::QUIET),
            Role::Upstream => {
                self.identity != Identity::LEAF
                    && self.capabilities.contains(Capabilities::RELEASE_0_6)
            }
            _ => false,
        }
    }

    /// Whether a quiet client must be told `state` and its lagging flag: it may be waiting for this hub, or it was told
    /// of a fault and would leave at its next use.
    pub(super) fn is_state_report_due(&self, now: Time, state: (NodeState, bool)) -> bool {
        matches!(self.role, Role::Client { .. })
            && self.lane == Lane::Small
            && self.reported_state != state
            && (self.reported_state != (NodeState::Serving, false)
                || now < self.last_receive_time + 2 * IDLE_HEARTBEAT_INTERVAL)
    }

    /// Returns the timeout that the other side's silence has exceeded, if any.
    pub(super) fn find_expired_timeout(&self, now: Time, tuning: &Tuning) -> Option<Duration> {
        let age = now.saturating_sub(self.last_receive_time);
        let (silence, timeout) = match (&self.role, self.liveness) {
            (Role::Client { .. }, _) => (age, tuning.client_timeout),
            _ if !self.is_quiet() => (age, tuning.connection_timeout),
            (_, Liveness::Pings { .. }) => (self.get_silence(now), tuning.connection_timeout),
            _ => (age, tuning.client_timeout),
        };
        (silence >= timeout).then_some(timeout)
    }

    /// Records whether a scoped leaf or an identity is waiting for the hub on this connection.
    pub(crate) fn set_awaited(&mut self, now: Time, is_awaited: bool) {
        self.liveness = match self.liveness {
            _ if !is_awaited => Liveness::IdleHeartbeats,
            pings @ Liveness::Pings { .. } => pings,
            _ => Liveness::Pings { start_time: now },
        };
    }

    /// Returns how long the other side has been silent while a message was expected.
    pub(crate) fn get_silence(&self, now: Time) -> Duration {
        let heartbeat_time = if self.is_quiet() {
            now.max(self.last_receive_time)
        } else {
            self.last_receive_time + IDLE_HEARTBEAT_INTERVAL
        };
        now.saturating_sub(match self.liveness {
            Liveness::Heartbeats => self.last_receive_time,
            Liveness::IdleHeartbeats => heartbeat_time,
            Liveness::Pings { start_time } => {
                let ping_time = self.last_receive_time + self.get_ping_backoff(start_time);
                start_time.max(ping_time).min(heartbeat_time)
            }
        })
    }

    /// Returns the pause after a pong, for a wait since `start_time`. An identity's grows with the wait, because a hub that
    /// answers only pings is slow. The leaf's own connection watches the hub at the full rate.
    fn get_ping_backoff(&self, start_time: Time) -> Duration {
        if self.identity == Identity::LEAF {
            return Duration::ZERO;
        }
        (self.last_receive_time)
            .saturating_sub(start_time + PING_BACKOFF_DELAY)
            .min(IDLE_HEARTBEAT_INTERVAL)
    }

    /// An unanswered ping is repeated each time that the silence has tripled. Until the failover timeout, the leaf's own
    /// connection repeats it in every tick, so that a lost one is retransmitted early.
    pub(super) fn is_ping_due(&self, now: Time, tuning: &Tuning) -> bool {
        let silence = self.get_silence(now);
        let is_urgent = self.identity == Identity::LEAF && silence <= tuning.failover_timeout;
        matches!(self.liveness, Liveness::Pings { .. })
            && silence >= tuning.heartbeat_interval / 2
            && (is_urgent || now >= self.last_ping_time + silence * 2 / 3)
    }

    pub(super) fn is_heartbeat_due(&self, now: Time, tuning: &Tuning) -> bool {
        // This selects the tick that is nearest to the interval.
        let short_interval = tuning.heartbeat_interval.saturating_sub(TICK_INTERVAL / 2);
        let is_small = self.lane == Lane::Small;
        let due_time = match self.role {
            Role::Accepted { .. } | Role::Dialing | Role::UnknownHub => return false,
            _ if self.is_quiet() => self.last_send_time + tuning.client_timeout / 2,
            Role::Peer if is_small => self.last_progress_time + short_interval,
            Role::Client { .. } if is_small && self.is_following && !self.is_scoped => {
                self.last_send_time + short_interval
            }
            Role::Peer => self.last_progress_time + IDLE_HEARTBEAT_INTERVAL,
            Role::Client { .. } => self.last_send_time + IDLE_HEARTBEAT_INTERVAL,
            Role::Upstream => self.last_progress_time + LEAF_HEARTBEAT_INTERVAL,
        };
        now >= due_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credit_is_returned_at_a_quarter_of_the_window() {
        let tuning = Tuning {
            window_bytes: [400; 2],
            ..Tuning::default()
        };
        let mut connection = Connection::new(Time::ZERO, Role::Peer);
        assert_eq!(
            [99, 1].map(|byte_count| connection.consume_bytes(Time::ZERO, byte_count, &tuning)),
            [false, true]
        );
        assert_eq!(connection.record_progress(Time::ZERO), 100);
        assert!(!connection.consume_bytes(Time::ZERO, 99, &tuning));
    }
}
