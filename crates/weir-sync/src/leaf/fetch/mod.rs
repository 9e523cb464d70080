//! Fetching manifests with all that they reference, from the leaf's hub or from others.
//!
//! A scoped leaf gets everything in this way, and a full leaf what its feed does not bring.

mod admission;
mod closure;
mod hedging;
mod inventory;
mod overdue;
mod requests;

use weir_format::{Id, PerLane};
use weir_protocol::DeltaTarget;
use weir_store::StoreError;

pub(super) use self::admission::{is_local_head, write_record};
pub(super) use self::closure::{Closure, Target};
use self::hedging::{FetchProgress, Hedging};
use self::inventory::Inventory;
pub(super) use self::overdue::{OverdueManifests, POSITION_REQUEST_ID};
use crate::replica::{FetchReply, Replica};
use crate::{ConnectionId, HubAddress, Time};

/// What the owner of a [`Fetcher`] is waiting for.
#[derive(Default)]
pub(super) struct Demand {
    /// Whether a request waits for more than a manifest by its id.
    pub is_awaited: bool,
    /// How often the source has lacked the answer to a query, if one is outstanding that any hub may answer.
    pub query_miss_count: Option<u32>,
}

/// A leaf that is this many changes of tips behind expects a large fetch: two minutes of a busy branch.
const MIN_JUMP_TIP_COUNT: u64 = 1000;

pub(super) struct Fetcher {
    pub closure: Closure,
    /// The most changes of tips between the one that the leaf shows of a branch and its newest.
    pub skipped_tip_count: u64,
    hedging: Hedging,
    inventory: Inventory,
}

impl Fetcher {
    /// Starts with nothing to fetch.
    pub(super) fn new(now: Time) -> Self {
        Self {
            closure: Closure::new(),
            skipped_tip_count: 0,
            hedging: Hedging::new(now),
            inventory: Inventory::default(),
        }
    }

    /// Resumes the fetches of a scoped leaf's previous process.
    pub(super) fn load(replica: &Replica) -> Result<Self, StoreError> {
        Ok(Self {
            closure: Closure::load(replica),
            skipped_tip_count: 0,
            hedging: Hedging::new(replica.now),
            inventory: Inventory::load(&replica.store)?,
        })
    }

    /// Fetches the manifest `id` to `depth`, for as long as a request waits for it.
    pub(super) fn add_awaited(&mut self, now: Time, id: Id, depth: u32) {
        self.hedging.allow_round(now);
        let target = Target {
            depth,
            is_head: false,
            is_required: false,
        };
        self.closure.add_target(id, target);
    }

    /// Stores a reply, and returns the manifests that many requests have not found.
    pub(super) fn handle_fetched(&mut self, replica: &mut Replica, reply: FetchReply) -> Vec<Id> {
        self.hedging.record_reply(replica.now);
        self.closure.handle_fetched(replica, reply)
    }

    pub(super) fn handle_visible(&mut self, id: Id) {
        self.closure.handle_visible(id);
        self.inventory.add_visible(id);
    }

    /// Makes later fetches name the visible tip `id`.
    pub(super) fn set_last_tip(&mut self, id: Id) {
        self.inventory.set_last_tip(id);
    }

    /// Returns the connection that gets small fetches now, given the one to the leaf's hub.
    pub(super) fn get_source(&self, own: ConnectionId) -> ConnectionId {
        self.hedging.get_connections([None; 2])[0].unwrap_or(own)
    }

    /// Sends the requests that are due, on `connections` to the leaf's hub or to `other_hubs`.
    pub(super) fn advance(
        &mut self,
        replica: &mut Replica,
        connections: PerLane<Option<ConnectionId>>,
        other_hubs: impl Iterator<Item = HubAddress>,
        demand: &Demand,
        get_previous_tip: impl Fn(Id) -> Option<Id>,
    ) {
        let [Some(connection), _] = connections else {
            return;
        };
        let progress = FetchProgress {
            is_outstanding: self.closure.count_requested() > 0 || demand.query_miss_count.is_some(),
            is_awaited: demand.is_awaited || replica.list_awaited_manifests().len() > 0,
            is_in_flight: self.closure.has_fetch_in_flight(),
            is_large: self.inventory.is_empty()
                || self.skipped_tip_count >= MIN_JUMP_TIP_COUNT
                || self.closure.count_requested() > requests::FETCH_SIZE,
            miss_count: self
                .closure
                .get_max_miss_count()
                .max(demand.query_miss_count.unwrap_or(0)),
        };
        if self
            .hedging
            .update(replica, connections, other_hubs, &progress)
        {
            self.closure.requeue_fetches();
        }
        let sources = self.hedging.get_connections(connections);
        self.closure
            .advance(replica, connection, sources, |target| {
                let previous_tip = match target {
                    DeltaTarget::Manifest(id) => get_previous_tip(id),
                    DeltaTarget::Files(_) => None,
                };
                self.inventory.build_fetch(target, previous_tip)
            });
    }
}
