//! The manifests that a request on a full leaf waits for, and that its hub lacks, as across a split of the hubs.

use std::collections::VecDeque;
use std::time::Duration;

use weir_format::{Id, VersionVector};

use super::inventory::Inventory;
use super::{Demand, Fetcher};
use crate::replica::Replica;
use crate::{BranchRule, ConnectionId, HubAddress, Message, Time};

/// The request id of this component's [`Message::Pull`]. No local request has it.
pub(crate) const POSITION_REQUEST_ID: u64 = u64::MAX - 1;
/// The time that the feed gets. Replication between hubs usually takes less.
const FEED_TIMEOUT: Duration = Duration::from_millis(50);
/// The pause after which bulk data no longer counts as arriving.
const BULK_IDLE_TIMEOUT: Duration = Duration::from_millis(500);

/// Fetches a manifest only once the leaf has all that its hub had, so that it downloads little twice.
pub(crate) struct OverdueManifests {
    pub fetcher: Fetcher,
    /// The manifests that the feed may still bring, each with its deadline.
    waiting: VecDeque<(Time, Id)>,
    /// Those for which the hub has been asked for its position, and the answer.
    overdue: Vec<Id>,
    hub_position: Option<VersionVector>,
}

impl OverdueManifests {
    pub(crate) fn new(now: Time) -> Self {
        Self {
            fetcher: Fetcher::new(now),
            waiting: VecDeque::new(),
            overdue: Vec::new(),
            hub_position: None,
        }
    }

    pub(crate) fn add_awaited(&mut self, now: Time, id: Id) {
        self.waiting.push_back((now + FEED_TIMEOUT, id));
    }

    pub(crate) fn handle_position(&mut self, vector: VersionVector) {
        self.hub_position = Some(vector);
    }

    /// Starts again at a new hub.
    pub(crate) fn reset_hub(&mut self) {
        self.fetcher.closure.requeue_requests();
        self.hub_position = None;
        for id in self.overdue.drain(..) {
            self.waiting.push_front((Time::ZERO, id));
        }
    }

    pub(crate) fn advance(
        &mut self,
        replica: &mut Replica,
        connection: Option<ConnectionId>,
        other_hubs: impl Iterator<Item = HubAddress>,
    ) {
        self.waiting.retain(|&(_, id)| replica.is_awaited(id));
        let Some(connection) = connection else {
            return;
        };
        let is_reached = |vector: &mut VersionVector| {
            replica.storage.is_fully_promoted() && replica.storage.durable.includes(vector)
        };
        if self.hub_position.take_if(is_reached).is_some() {
            if self.fetcher.inventory.is_empty() {
                self.fetcher.inventory = Inventory::load(&replica.store).unwrap_or_default();
            }
            for id in self.overdue.drain(..).filter(|&id| replica.is_awaited(id)) {
                self.fetcher
                    .add_awaited(replica.now, id, BranchRule::UNLIMITED_DEPTH);
            }
        }
        if self.overdue.is_empty() {
            self.request_position(replica, connection);
        }
        // A large commit may be arriving through the feed.
        if !replica.has_recent_bulk_data(BULK_IDLE_TIMEOUT) {
            self.fetcher.advance(
                replica,
                [Some(connection); 2],
                other_hubs,
                &Demand::default(),
                |_| None,
            );
        }
    }

    fn request_position(&mut self, replica: &mut Replica, connection: ConnectionId) {
        while let Some((_, id)) = self.waiting.pop_front_if(|(time, _)| *time <= replica.now) {
            self.overdue.push(id);
        }
        if !self.overdue.is_empty() {
            let request_id = POSITION_REQUEST_ID;
            replica.send(connection, &Message::Pull { request_id });
        } else if let Some(&(deadline, _)) = self.waiting.front() {
            replica.wake_at(deadline);
        }
    }
}
