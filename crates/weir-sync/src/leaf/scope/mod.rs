//! Scoped leaves, which hold some branches or some history and sync by manifest closure instead of by vector.
//!
//! A leaf shows its branches' tips and open heads. At each hub it lists the heads, and then follows
//! their changes in the hub's timeline. A [`Fetcher`] fetches what they reference, up to the horizon.

mod epoch;
mod heads;
mod lookups;
mod merge_bases;
mod pace;
mod rules;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_format::Id;
use weir_protocol::{BranchRecord, Companion, TipPosition, find_depth};
use weir_store::{Published, StoreError};

pub(super) use self::epoch::EPOCH_BRANCH;
pub(super) use self::epoch::EarlierParents;
pub use self::epoch::EpochBoundary;
use self::heads::HeadTracker;
use self::lookups::Lookups;
use self::merge_bases::MergeBaseLookups;
use self::pace::Pace;
use self::rules::Rules;
use super::branches::BranchClient;
use super::fetch::{Demand, Fetcher, Target};
use crate::replica::{FetchReply, Replica};
use crate::tips::TipTable;
use crate::{
    ConnectionId, ErrorCode, HubAddress, Listing, ListingQuery, Message, NodeState, Scope,
    SyncError, Time, list_branch_records,
};

/// How many of the leaf's own latest commits each pull checks for retirement. The timeline does not
/// report on those outside the scope, such as landed tasks. A change of hub checks all heads.
const RECENT_COMMIT_COUNT: usize = 64;
/// How long the hub may hold a query back. One that it must answer then shows whether it still can.
const MAX_QUERY_WAIT: Duration = Duration::from_secs(20);

pub(super) struct ScopedSync {
    rules: Rules,
    fetcher: Fetcher,
    heads: HeadTracker,
    lookups: Lookups,
    pub merge_bases: MergeBaseLookups,
    pace: Pace,
    stage: Stage,
    query: Option<PendingQuery>,
    /// The hub's ordinal up to which its manifests are accounted for.
    cursor: u64,
    recent_commits: VecDeque<Id>,
    /// The tips that are being fetched, each with the tip that the leaf showed for its branch.
    requested_tips: BTreeMap<Id, Option<Id>>,
    /// Whether a request is waiting for a tip.
    is_tip_awaited: bool,
    /// The position of the newest record of any followed branch.
    newest_tip_position: TipPosition,
    /// Pulls and widenings.
    barriers: BTreeMap<u64, Barrier>,
}

/// A request that has what it needs from the hub's heads, and may still wait for tips.
pub(super) enum ScopeOutput {
    Pulled { request_id: u64 },
    BranchFetched { request_id: u64, branch: String },
}

#[derive(Clone, Copy)]
enum Stage {
    /// The hub or the scope has changed.
    Restarting,
    /// Listing the hub's heads.
    Heads { after: Option<Id> },
    /// Following the hub's timeline.
    Timeline { has_reached_end: bool },
}

/// The query for which the stage is waiting.
#[derive(Clone, Copy)]
struct PendingQuery {
    id: u64,
    /// Whether no request was waiting for it.
    is_background: bool,
    /// Whether the hub may hold the answer back.
    may_wait: bool,
    send_time: Time,
}

/// How far a request has come that waits until the leaf holds all that its scope has on the hub.
#[derive(Clone, PartialEq, Eq)]
enum Barrier {
    Unsent,
    /// Waiting for the end of the hub's timeline.
    Sent,
    /// Waiting until every manifest of the scope is known.
    Listed,
    /// Waiting until these manifests are visible.
    Fetching(Vec<Id>),
}

impl ScopedSync {
    /// Returns `None` if the leaf is a full replica.
    pub(super) fn load(
        replica: &mut Replica,
        configured: Option<Scope>,
    ) -> Result<Option<Self>, StoreError> {
        let Some(rules) = Rules::load(replica, configured)? else {
            return Ok(None);
        };
        replica.role = crate::replica::NodeRole::ScopedLeaf;
        let mut fetcher = Fetcher::load(replica)?;
        fetcher.closure.epoch_boundary = EpochBoundary::load(&replica.store);
        Ok(Some(Self {
            rules,
            fetcher,
            heads: HeadTracker::default(),
            lookups: Lookups::default(),
            merge_bases: MergeBaseLookups::default(),
            pace: Pace::new(replica.now, replica.tuning.leaf_idle_timeout),
            stage: Stage::Restarting,
            query: None,
            cursor: 0,
            recent_commits: VecDeque::new(),
            requested_tips: BTreeMap::new(),
            is_tip_awaited: false,
            newest_tip_position: TipPosition::default(),
            barriers: BTreeMap::new(),
        }))
    }

    pub(super) fn summarize(&self) -> Scope {
        self.rules.summarize()
    }

    /// Whether `branch` is in the scope. A companion record is if its branch is.
    pub(super) fn is_followed(&self, branch: &str) -> bool {
        find_depth(
            &self.rules.list_branch_rules(),
            Companion::strip_suffix(branch),
        )
        .is_some()
    }

    /// Whether `branch` is in the scope and has a tip, so that its name needs no question to a hub.
    pub(super) fn follows_tip(&self, tips: &TipTable, branch: &str) -> bool {
        self.is_followed(branch)
            && tips
                .get_newest(branch)
                .and_then(BranchRecord::get_tip)
                .is_some()
    }

    /// Whether a request is waiting for the hub, or for the leaf's next flush.
    pub(super) fn has_requests(&self) -> bool {
        !self.barriers.is_empty() || !self.lookups.is_empty() || self.merge_bases.has_requests()
    }

    /// Whether more queries are about to follow.
    pub(super) fn is_busy(&self) -> bool {
        let has_reached_end = matches!(
            self.stage,
            Stage::Timeline {
                has_reached_end: true
            }
        );
        !has_reached_end || self.has_requests() || self.fetcher.closure.is_planning()
    }

    pub(super) fn is_fetching(&self) -> bool {
        self.fetcher.closure.is_fetching()
    }

    /// Returns the number of artifacts that are known to be needed and have not arrived.
    pub(super) fn count_backlog(&self) -> usize {
        self.fetcher.closure.count_requested()
    }

    /// Starts again at a new hub.
    pub(super) fn reset_hub(&mut self) {
        self.fetcher.closure.requeue_requests();
        self.restart();
    }

    /// Lists the heads again, and returns true, if `epoch` is new and the hubs may have lost what the leaf shows.
    pub(super) fn advance_epoch(&mut self, replica: &mut Replica, epoch: u64) -> bool {
        let boundary = &mut self.fetcher.closure.epoch_boundary;
        let needs_listing = boundary.advance_epoch(replica, epoch);
        if needs_listing {
            self.restart();
        }
        needs_listing
    }

    fn restart(&mut self) {
        self.stage = Stage::Restarting;
        self.query = None;
        self.fetcher.closure.remove_queued_heads();
        self.lookups.restart();
        for barrier in self.barriers.values_mut() {
            *barrier = Barrier::Unsent;
        }
    }

    fn begin_listing(&mut self, replica: &Replica) -> Result<(), StoreError> {
        let boundary = self.fetcher.closure.epoch_boundary;
        let mut earlier_heads = boundary.list_earlier_heads(&replica.store, None)?;
        earlier_heads.retain(|head| self.is_followed(&head.branch));
        let earlier_ids = earlier_heads.iter().map(|head| head.id).collect();
        self.heads.restart(&replica.store, earlier_ids)?;
        self.add_revisions(replica);
        // A widening may need more history behind a tip that is already shown.
        for record in list_branch_records(&replica.store)? {
            self.add_tip_target(&record);
        }
        self.stage = Stage::Heads { after: None };
        Ok(())
    }

    fn add_revisions(&mut self, replica: &Replica) {
        for (id, depth, mut is_head) in self.rules.list_revisions() {
            // Only a hub's listing may reopen a head.
            if let Ok(Some(info)) = replica.store.get_manifest_info(id) {
                is_head = is_head
                    && self
                        .fetcher
                        .closure
                        .was_known_earlier(&replica.store, &info)
                        == Ok(false);
            }
            self.fetcher.closure.add_target(
                id,
                Target {
                    depth,
                    is_head,
                    is_required: true,
                },
            );
        }
    }

    fn add_tip_target(&mut self, record: &BranchRecord) {
        if let Some(id) = record.get_tip() {
            let branch = Companion::strip_suffix(&record.branch);
            let depth = find_depth(&self.rules.list_branch_rules(), branch)
                .unwrap_or_else(|| self.rules.get_first_depth());
            self.fetcher.closure.add_target(
                id,
                Target {
                    depth,
                    is_head: false,
                    is_required: true,
                },
            );
        }
    }

    /// Records that the leaf is in use.
    pub(super) fn record_request(&mut self, now: Time) {
        self.pace.record_request(now);
    }

    pub(super) fn begin_pull(&mut self, replica: &mut Replica, request_id: u64) {
        self.barriers.insert(request_id, Barrier::Unsent);
        self.add_revisions(replica);
        for &id in &self.recent_commits {
            self.heads.handle_visible(replica, id);
        }
    }

    pub(super) fn begin_lookup(&mut self, request_id: u64, branch: String) {
        self.lookups.begin(request_id, branch);
    }

    pub(super) fn widen(&mut self, replica: &mut Replica, request_id: u64, scope: Scope) {
        let previous_rules = self.rules.list_branch_rules();
        match self.rules.add(replica, scope) {
            Ok(()) => self.begin_pull(replica, request_id),
            Err(error) => replica.reply(request_id, Err(error)),
        }
        if self.rules.list_branch_rules() != previous_rules {
            self.restart();
        }
    }

    /// Fetches the manifest `id` whether or not it is in the scope, as soon as the hub has it.
    pub(super) fn fetch_manifest(&mut self, now: Time, id: Id) {
        self.fetcher
            .add_awaited(now, id, self.rules.get_first_depth());
    }

    /// Records the manifests that were just appended to the outbox.
    pub(super) fn record_write(&mut self, manifest_ids: Vec<Id>) {
        for id in manifest_ids {
            self.recent_commits.push_front(id);
            self.recent_commits.truncate(RECENT_COMMIT_COUNT);
        }
    }

    pub(super) fn cancel_request(&mut self, request_id: u64) {
        self.barriers.remove(&request_id);
        self.lookups.cancel(request_id);
        self.merge_bases.cancel_request(request_id);
    }

    pub(super) fn fail_barriers(&mut self, replica: &mut Replica, error: &SyncError) {
        for request_id in std::mem::take(&mut self.barriers).into_keys() {
            replica.reply(request_id, Err(error.clone()));
        }
    }

    pub(super) fn fail_lookups(&mut self, replica: &mut Replica, error: &SyncError) {
        self.lookups.fail_all(replica, error);
        self.merge_bases.fail_requests(replica, error);
    }

    pub(super) fn handle_fetched(&mut self, replica: &mut Replica, reply: FetchReply) {
        for id in self.fetcher.handle_fetched(replica, reply) {
            if self.rules.remove_absent_revision(replica, id) {
                self.fetcher.closure.abandon_target(id);
                let error =
                    SyncError::new(ErrorCode::NotFound, format!("the hub has no manifest {id}"));
                self.fail_barriers(replica, &error);
            }
            // A tip that this hub lacks must not block pulls. It is requested again while it is the newest.
            if self.requested_tips.remove(&id).is_some() {
                self.fetcher.closure.abandon_target(id);
                self.pace.record_tip_fetch(replica.now, &mut replica.random);
            }
        }
    }

    pub(super) fn handle_published(&mut self, replica: &mut Replica, published: &Published) {
        for &id in &published.visible {
            self.fetcher.handle_visible(id);
            if self.requested_tips.remove(&id).is_some() {
                self.fetcher.set_last_tip(id);
            }
            self.heads.handle_visible(replica, id);
        }
    }

    pub(super) fn handle_listing(
        &mut self,
        replica: &mut Replica,
        query_id: u64,
        listing: Listing,
    ) {
        if self.merge_bases.handle_listing(replica, query_id, &listing) {
            return;
        }
        if let Some(request_id) = self.lookups.find_request_id(query_id) {
            let depth = self.rules.get_first_depth();
            return self.lookups.handle_listing(
                replica,
                &mut self.fetcher.closure,
                request_id,
                listing,
                depth,
            );
        }
        let Some(query) = self.query.take_if(|query| query.id == query_id) else {
            return self
                .fetcher
                .closure
                .handle_ancestors(replica, query_id, listing);
        };
        for &(id, depth) in &listing.entries {
            self.fetcher.closure.add_target(
                id,
                Target {
                    depth,
                    is_head: true,
                    is_required: true,
                },
            );
        }
        self.heads.add_listing(&listing);
        let is_last_page = listing.last_id.is_none();
        if let Stage::Heads { after } = self.stage {
            if after.is_none() {
                self.cursor = listing.cursor;
            }
            self.stage = if is_last_page {
                Stage::Timeline {
                    has_reached_end: false,
                }
            } else {
                Stage::Heads {
                    after: listing.last_id,
                }
            };
            return;
        }
        self.cursor = listing.cursor;
        self.stage = Stage::Timeline {
            has_reached_end: is_last_page,
        };
        if is_last_page {
            self.heads.finish_listing();
            if query.is_background {
                self.pace.record_listing(replica.now, &mut replica.random);
            }
            self.advance_barriers(&Barrier::Sent, &Barrier::Listed);
        }
    }

    fn has_barrier(&self, state: &Barrier) -> bool {
        self.barriers.values().any(|barrier| barrier == state)
    }

    fn advance_barriers(&mut self, from: &Barrier, to: &Barrier) {
        for barrier in self.barriers.values_mut() {
            if barrier == from {
                *barrier = to.clone();
            }
        }
    }

    /// Fetches the tips that requests wait for and, when the pace allows, the newest ones of the scope.
    /// The tips between those and the ones that the leaf shows are skipped.
    pub(super) fn follow_tips(
        &mut self,
        replica: &mut Replica,
        branches: &BranchClient,
        newly_shown: &[BranchRecord],
    ) {
        // The last landing manifest of an unprotected branch is an ordinary head.
        if newly_shown.iter().any(|record| {
            !record.is_protected() && !record.is_companion() && self.is_followed(&record.branch)
        }) {
            self.restart();
        }
        // A tip may have become visible for another reason, with less history than its rule needs.
        for record in newly_shown {
            if self.is_followed(&record.branch)
                && let Some(id) = record.get_tip()
            {
                if !record.is_companion() {
                    self.fetcher.set_last_tip(id);
                }
                self.add_tip_target(record);
            }
        }
        let mut due: Vec<&BranchRecord> = branches.list_awaited().collect();
        self.is_tip_awaited = !due.is_empty();
        let unshown: Vec<&BranchRecord> = branches
            .tips()
            .list_unshown()
            .filter(|record| self.is_followed(&record.branch))
            .collect();
        let count_skipped_tips = |record: &&BranchRecord| {
            let shown = branches.tips().get_durable(&record.branch)?;
            record.position.index.checked_sub(shown.position.index)
        };
        let skipped_tip_counts = unshown.iter().filter_map(count_skipped_tips);
        self.fetcher.skipped_tip_count = skipped_tip_counts.max().unwrap_or(0);
        if let Some(position) = unshown.iter().map(|record| record.position).max() {
            if position > self.newest_tip_position {
                self.newest_tip_position = position;
                self.pace.record_new_tip(replica.now, &mut replica.random);
            }
            let fetch_time = self.pace.get_tip_fetch_time(replica.now);
            if fetch_time > replica.now {
                replica.wake_at(fetch_time);
            } else if self.requested_tips.is_empty() {
                self.pace.record_tip_fetch(replica.now, &mut replica.random);
                due.extend(unshown);
            }
        }
        for record in due {
            if let Some(id) = record.get_tip()
                && !self.requested_tips.contains_key(&id)
                && replica.store.is_visible(id) == Ok(false)
            {
                let shown = branches.tips().get_durable(&record.branch);
                let previous_tip = shown
                    .and_then(BranchRecord::get_tip)
                    .filter(|&tip| replica.store.is_visible(tip) == Ok(true));
                self.requested_tips.insert(id, previous_tip);
                self.add_tip_target(record);
            }
        }
    }

    /// Sends the requests that are due on `connections`, and returns the local requests that are complete. Unless the
    /// hub `is_readable`, its heads may be stale, so only the requests by id advance.
    pub(super) fn advance(
        &mut self,
        replica: &mut Replica,
        connections: [Option<ConnectionId>; 2],
        is_readable: bool,
        other_hubs: impl Iterator<Item = HubAddress>,
    ) -> Vec<ScopeOutput> {
        let mut outputs = Vec::new();
        self.merge_bases.withdraw_abandoned_queries(replica);
        let has_request_by_id =
            replica.list_awaited_manifests().len() > 0 || self.merge_bases.has_requests();
        let Some(connection) = connections[0].filter(|_| is_readable || has_request_by_id) else {
            return outputs;
        };
        if matches!(self.stage, Stage::Restarting)
            && let Err(error) = self.begin_listing(replica)
        {
            replica.stop_if_failed(&error);
            self.fail_barriers(replica, &error.into());
            return outputs;
        }
        // Fetching waits for the listing, so that no parent is exempted which the listing is about to name.
        if matches!(self.stage, Stage::Timeline { .. }) {
            let demand = Demand {
                is_awaited: self.is_tip_awaited || self.has_requests(),
                query_miss_count: self.merge_bases.get_miss_count(),
            };
            let get_previous_tip = |id| *self.requested_tips.get(&id)?;
            self.fetcher
                .advance(replica, connections, other_hubs, &demand, get_previous_tip);
            if !self.fetcher.closure.is_planning() && self.has_barrier(&Barrier::Listed) {
                let required = self.fetcher.closure.list_required().collect();
                self.advance_barriers(&Barrier::Listed, &Barrier::Fetching(required));
            }
        }
        if !self.fetcher.closure.has_unexamined_targets() {
            if let Err(error) = self.heads.reopen_heads(replica, &mut self.fetcher.closure) {
                replica.stop_if_failed(&error);
            }
            self.heads.retire_heads(replica);
        }
        if is_readable || !matches!(self.stage, Stage::Timeline { .. }) {
            self.send_query(replica, connection);
        }
        if is_readable {
            (self.lookups).advance(replica, connection, &self.fetcher.closure, &mut outputs);
        }
        // Merge bases cannot be stale, but a hub's lack of a head is final on a leaf that is not serving.
        if is_readable || replica.get_state() == NodeState::Serving {
            let source = self.fetcher.get_source(connection);
            self.merge_bases.send_queries(replica, source);
        }
        self.barriers.retain(|&request_id, barrier| {
            let Barrier::Fetching(ids) = barrier else {
                return true;
            };
            while ids
                .pop_if(|id| !self.fetcher.closure.is_required(*id))
                .is_some()
            {}
            if ids.is_empty() {
                outputs.push(ScopeOutput::Pulled { request_id });
            }
            !ids.is_empty()
        });
        outputs
    }

    fn send_query(&mut self, replica: &mut Replica, connection: ConnectionId) {
        let is_awaited = self.has_barrier(&Barrier::Unsent) || self.has_barrier(&Barrier::Sent);
        let is_background = !is_awaited
            && matches!(
                self.stage,
                Stage::Timeline {
                    has_reached_end: true
                }
            );
        let has_waited = |query: PendingQuery| replica.get_age(query.send_time) >= MAX_QUERY_WAIT;
        let may_wait =
            is_background && !self.heads.has_unchecked() && !self.query.is_some_and(has_waited);
        // Only a query that the hub may hold back is replaced, and only by one that it may not.
        if self.query.is_some_and(|query| !query.may_wait || may_wait) {
            return;
        }
        let listing_time = self.pace.get_listing_time(replica.now, may_wait);
        if is_background && replica.now < listing_time {
            return replica.wake_at(listing_time);
        }
        let rules = self.rules.list_branch_rules();
        let query = match self.stage {
            Stage::Heads { after } => ListingQuery::Heads { rules, after },
            Stage::Timeline { .. } if !self.fetcher.closure.is_planning() => {
                let unchecked_heads = self.heads.take_unchecked();
                if !self.heads.has_unchecked() {
                    self.advance_barriers(&Barrier::Unsent, &Barrier::Sent);
                }
                ListingQuery::Timeline {
                    rules,
                    cursor: self.cursor,
                    should_wait: may_wait,
                    unchecked_heads,
                }
            }
            Stage::Restarting | Stage::Timeline { .. } => return,
        };
        let id = replica.allocate_number();
        self.query = Some(PendingQuery {
            id,
            is_background,
            may_wait,
            send_time: replica.now,
        });
        replica.send(
            connection,
            &Message::List {
                request_id: id,
                query,
            },
        );
    }
}
