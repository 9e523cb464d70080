//! When a leaf reads from a hub that may be stale, because no other answers (journal/design/partitioned-site.md).

use std::time::Duration;

use rand::Rng;
use weir_protocol::{BranchMessage, BranchRequest};

use super::{HubLinks, Link, Search};
use crate::replica::Replica;
use crate::{ConnectionId, Message, NodeState, Time};

/// How long the leaf accepts lagging hubs after it has found no other, as when most voters are down.
const LAG_TOLERANCE_DURATION: Duration = Duration::from_secs(30);
/// How long before the end of that time the next search starts, so that no read waits for its silent hubs.
const LAG_SEARCH_DURATION: Duration = Duration::from_secs(10);
/// How long a read waits for the other hubs if its own reaches no majority of them either. It covers a handshake
/// with a round trip of 230 ms.
const MINORITY_READ_DELAY: Duration = Duration::from_millis(700);
/// It also waits for this many times the handshake with its own hub, since the leaf's link or machine may be slow.
const HANDSHAKE_FACTOR: u32 = 4;
/// The request id of the [`BranchRequest::ConfirmTips`] that asks a lagging hub whether it reaches a majority.
pub(in crate::leaf) const MAJORITY_CHECK_REQUEST_ID: u64 = u64::MAX - 3;

/// What a leaf knows about the majority of a hub, since that hub was last healthy.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum MajorityCheck {
    #[default]
    Unsent,
    /// It stays so if the hub reaches a majority.
    Sent,
    Failed,
    /// The leaf has dialed every other hub, and waits for them until `read_time`.
    Dialed {
        read_time: Time,
    },
}

impl Link {
    pub(super) fn may_be_stale(&self) -> bool {
        self.is_lagging || self.state != Some(NodeState::Serving)
    }
}

impl HubLinks {
    /// Returns the connection on which to ask what the hub has. A hub that lags or has lost its peers may be stale, so
    /// it is asked only after every other has been tried.
    pub(crate) fn get_readable_connection(&self, replica: &Replica) -> Option<ConnectionId> {
        let link = self.current.as_ref()?;
        let is_readable = self.is_acceptable_at(replica.now, link)
            || self.failure_count + 1 >= self.order.len()
            || matches!(link.majority_check, MajorityCheck::Dialed { read_time } if replica.now >= read_time);
        link.get_small_connection().filter(|_| is_readable)
    }

    /// Whether the current hub has reported that it lags or is not serving.
    pub(in crate::leaf) fn may_be_stale(&self) -> bool {
        self.current.as_ref().is_some_and(Link::may_be_stale)
    }

    /// Shortens the search for a waiting request if the current hub confirms that the silent hubs are unreachable.
    pub(in crate::leaf) fn check_majority(&mut self, replica: &mut Replica) {
        let needs_check = matches!(self.search, Search::Running)
            && self.get_readable_connection(replica).is_none();
        let Some(link) = self.current.as_mut().filter(|_| needs_check) else {
            return;
        };
        match (link.majority_check, link.get_small_connection()) {
            (MajorityCheck::Unsent, Some(id)) => {
                link.majority_check = MajorityCheck::Sent;
                let message = BranchMessage::Request {
                    request_id: MAJORITY_CHECK_REQUEST_ID,
                    request: BranchRequest::ConfirmTips,
                };
                replica.send(id, &Message::Branch(message));
            }
            (MajorityCheck::Failed, _) => {
                let delay = MINORITY_READ_DELAY.max(link.handshake_duration * HANDSHAKE_FACTOR);
                let read_time = replica.now + delay;
                link.majority_check = MajorityCheck::Dialed { read_time };
                replica.wake_at(read_time);
                while let Some(hub) = self.choose_hub(replica) {
                    self.dial_hub(replica, hub);
                }
            }
            _ => {}
        }
    }

    /// Takes the rejection of [`MAJORITY_CHECK_REQUEST_ID`] on the connection `id`.
    pub(in crate::leaf) fn record_minority(&mut self, id: ConnectionId) {
        if let Some(link) = &mut self.current
            && link.get_small_connection() == Some(id)
            && link.majority_check == MajorityCheck::Sent
        {
            link.majority_check = MajorityCheck::Failed;
        }
    }

    /// Starts to accept lagging hubs once a search has come to one for the second time.
    pub(super) fn update_lag_tolerance(&mut self, replica: &mut Replica) {
        for link in self.candidates.iter().filter(|link| link.is_lagging) {
            if !self.lagging_hubs.insert(link.hub.name.clone()) {
                let duration =
                    LAG_TOLERANCE_DURATION.mul_f64(replica.random.random_range(0.5..1.5));
                self.lag_tolerance_end_time = replica.now + duration;
            }
        }
    }

    pub(super) fn is_acceptable(&self, replica: &Replica, link: &Link) -> bool {
        self.is_acceptable_at(replica.now + LAG_SEARCH_DURATION, link)
    }

    fn is_acceptable_at(&self, time: Time, link: &Link) -> bool {
        link.state == Some(NodeState::Serving)
            && (!link.is_lagging
                || time < self.lag_tolerance_end_time
                || (self.accepts_lagging_preferred_hub
                    && self.preferred_hub.as_ref() == Some(&link.hub.name)))
    }
}
