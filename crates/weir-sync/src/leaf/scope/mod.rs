//! Scoped leaves, which hold some branches or some history and sync by manifest closure instead of by vector.
//!
//! At each hub the leaf lists the heads of its branches, connects its own older heads to them, and then follows the
//! hub's timeline. [`closure`] fetches what those manifests reference, up to the horizon.

mod closure;
mod rules;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use weir_format::Id;
use weir_protocol::find_depth;
use weir_store::{HeadQuery, Published, StoreError};

use self::closure::{Closure, Target};
use self::rules::Rules;
use crate::replica::{FetchReply, Replica};
use crate::{ConnectionId, ErrorCode, Listing, ListingQuery, Message, Scope, SyncError};

pub(super) struct ScopedSync {
    rules: Rules,
    closure: Closure,
    stage: Stage,
    /// The request id of the query that the stage is waiting for, and whether the hub may hold it back.
    query: Option<(u64, bool)>,
    /// The hub's ordinal up to which its manifests are accounted for.
    cursor: u64,
    /// Heads of this leaf that may have children on the hub.
    stale_heads: Vec<Id>,
    /// Manifests that were still incomplete when the heads were listed, and may turn out to be stale heads.
    late_ids: BTreeSet<Id>,
    /// This leaf's own commits that are not visible yet. One may reach the hub and get children there first.
    written_ids: BTreeSet<Id>,
    /// Pulls and widenings.
    barriers: BTreeMap<u64, Barrier>,
}

enum Stage {
    /// Listing the hub's heads. `seen` holds those of the earlier pages.
    Heads {
        after: Option<Id>,
        seen: HashSet<Id>,
    },
    /// Asking for the descendants of the stale heads.
    Descendants,
    Timeline,
}

/// How far a request has come that waits until the leaf holds all that its scope has on the hub.
#[derive(PartialEq, Eq)]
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
    pub fn load(
        replica: &mut Replica,
        configured: Option<Scope>,
    ) -> Result<Option<Self>, StoreError> {
        let Some(rules) = Rules::load(replica, configured)? else {
            return Ok(None);
        };
        replica.is_scoped = true;
        let mut scope = Self {
            rules,
            closure: Closure::load(replica),
            stage: Stage::Timeline,
            query: None,
            cursor: 0,
            stale_heads: Vec::new(),
            late_ids: BTreeSet::new(),
            written_ids: BTreeSet::new(),
            barriers: BTreeMap::new(),
        };
        scope.restart();
        Ok(Some(scope))
    }

    pub fn summarize(&self) -> Scope {
        self.rules.summarize()
    }

    /// Whether the leaf follows `branch`.
    pub fn is_followed(&self, branch: &str) -> bool {
        find_depth(&self.rules.list_branch_rules(), branch).is_some()
    }

    /// Whether a request is waiting for the leaf's next flush.
    pub fn has_barriers(&self) -> bool {
        !self.barriers.is_empty()
    }

    pub fn is_fetching(&self) -> bool {
        self.closure.is_fetching()
    }

    /// Returns the number of artifacts that are known to be needed and have not arrived.
    pub fn count_backlog(&self) -> usize {
        self.closure.count_requested()
    }

    /// Starts again at a new hub.
    pub fn reset_hub(&mut self) {
        self.closure.requeue_requests();
        self.restart();
    }

    fn restart(&mut self) {
        (self.stage, self.query) = (
            Stage::Heads {
                after: None,
                seen: HashSet::new(),
            },
            None,
        );
        self.late_ids = self.closure.remove_queued_heads().collect();
        self.barriers
            .values_mut()
            .for_each(|barrier| *barrier = Barrier::Unsent);
        self.add_revisions();
    }

    fn add_revisions(&mut self) {
        for (id, depth, is_head) in self.rules.list_revisions() {
            self.closure.add_target(
                id,
                Target {
                    depth,
                    is_head,
                    is_required: true,
                },
            );
        }
    }

    pub fn begin_pull(&mut self, request_id: u64) {
        self.barriers.insert(request_id, Barrier::Unsent);
        self.add_revisions();
    }

    pub fn widen(&mut self, replica: &mut Replica, request_id: u64, scope: Scope) {
        let previous_rules = self.rules.list_branch_rules();
        match self.rules.add(replica, scope) {
            Ok(()) => self.begin_pull(request_id),
            Err(error) => replica.reply(request_id, Err(error)),
        }
        if self.rules.list_branch_rules() != previous_rules {
            self.restart();
        }
    }

    /// Fetches the manifest `id` whether or not it is in the scope, as soon as the hub has it.
    pub fn fetch_manifest(&mut self, id: Id) {
        self.closure.add_target(
            id,
            Target {
                depth: self.rules.get_first_depth(),
                is_head: false,
                is_required: false,
            },
        );
    }

    /// Notes the manifests that were just appended to the outbox.
    pub fn record_write(&mut self, replica: &Replica, manifest_ids: Vec<Id>) {
        self.written_ids.extend(
            manifest_ids
                .into_iter()
                .filter(|&id| replica.store.is_visible(id) != Ok(true)),
        );
    }

    pub fn cancel_request(&mut self, request_id: u64) {
        self.barriers.remove(&request_id);
    }

    pub fn fail_requests(&mut self, replica: &mut Replica, error: &SyncError) {
        std::mem::take(&mut self.barriers)
            .into_keys()
            .for_each(|request_id| replica.reply(request_id, Err(error.clone())));
    }

    pub fn handle_fetched(&mut self, replica: &mut Replica, reply: FetchReply) {
        for id in self.closure.handle_fetched(replica, reply) {
            if self.rules.remove_absent_revision(replica, id) {
                self.closure.abandon_target(id);
                let error =
                    SyncError::new(ErrorCode::NotFound, format!("the hub has no manifest {id}"));
                self.fail_requests(replica, &error);
            }
        }
    }

    pub fn handle_published(&mut self, replica: &Replica, published: &Published) {
        for &id in &published.visible {
            self.closure.handle_visible(id);
            self.written_ids.remove(&id);
            if self.late_ids.remove(&id) && closure::is_local_head(&replica.store, id) {
                self.stale_heads.push(id);
            }
        }
    }

    pub fn handle_listing(&mut self, replica: &mut Replica, request_id: u64, listing: Listing) {
        if self
            .query
            .take_if(|(pending_id, _)| *pending_id == request_id)
            .is_none()
        {
            return self.closure.handle_ancestors(replica, request_id, listing);
        }
        for &(id, depth) in &listing.entries {
            self.closure.add_target(
                id,
                Target {
                    depth,
                    is_head: true,
                    is_required: true,
                },
            );
        }
        match &mut self.stage {
            Stage::Heads { after, seen } => {
                if after.is_none() {
                    self.cursor = listing.cursor;
                }
                seen.extend(listing.entries.iter().map(|&(id, _)| id));
                *after = listing.last_id;
                if after.is_none() {
                    self.late_ids.extend(&self.written_ids);
                    let rules = self.rules.list_branch_rules();
                    let heads = replica
                        .store
                        .list_heads(HeadQuery::default(), usize::MAX)
                        .unwrap_or_default();
                    let stale = heads.iter().filter(|head| {
                        !seen.contains(&head.id) && find_depth(&rules, &head.branch).is_some()
                    });
                    (self.stale_heads, self.stage) =
                        (stale.map(|head| head.id).collect(), Stage::Descendants);
                }
            }
            // The newest manifests of a partial list may have descendants of their own.
            Stage::Descendants if listing.last_id.is_some() => self
                .late_ids
                .extend(listing.entries.iter().map(|&(id, _)| id)),
            Stage::Descendants => {}
            Stage::Timeline => {
                self.cursor = listing.cursor;
                if listing.last_id.is_none() {
                    self.advance_barriers(&Barrier::Sent, || Barrier::Listed);
                }
            }
        }
    }

    fn advance_barriers(&mut self, from: &Barrier, make_next: impl Fn() -> Barrier) {
        self.barriers
            .values_mut()
            .filter(|barrier| *barrier == from)
            .for_each(|barrier| *barrier = make_next());
    }

    /// Sends the requests that are due on `connections`, and answers the barriers that are complete.
    pub fn advance(&mut self, replica: &mut Replica, connections: [Option<ConnectionId>; 2]) {
        let Some(id) = connections[0] else { return };
        if self.query.is_none()
            && matches!(self.stage, Stage::Descendants)
            && self.stale_heads.is_empty()
        {
            self.stage = Stage::Timeline;
        }
        // Fetching waits for the listing, so that no parent is exempted which the listing is about to name.
        if matches!(self.stage, Stage::Timeline) {
            self.closure.advance(replica, connections);
            if !self.closure.is_planning() {
                if !self.stale_heads.is_empty() {
                    (self.stage, self.query) = (Stage::Descendants, None);
                    self.advance_barriers(&Barrier::Sent, || Barrier::Unsent);
                } else if self
                    .barriers
                    .values()
                    .any(|barrier| *barrier == Barrier::Listed)
                {
                    let required: Vec<Id> = self.closure.list_required().collect();
                    self.advance_barriers(&Barrier::Listed, || Barrier::Fetching(required.clone()));
                }
            }
        }
        self.send_query(replica, id);
        self.barriers.retain(|&request_id, barrier| {
            let Barrier::Fetching(ids) = barrier else {
                return true;
            };
            while ids.pop_if(|id| !self.closure.is_required(*id)).is_some() {}
            // The flush publishes the records that restore heads.
            ids.is_empty()
                .then(|| replica.request_flush(request_id))
                .is_none()
        });
    }

    fn send_query(&mut self, replica: &mut Replica, id: ConnectionId) {
        let has_barrier = |state: Barrier| self.barriers.values().any(|barrier| *barrier == state);
        let should_wait = !has_barrier(Barrier::Unsent) && !has_barrier(Barrier::Sent);
        if self
            .query
            .is_some_and(|(_, is_waiting)| !is_waiting || should_wait)
        {
            return;
        }
        let rules = self.rules.list_branch_rules();
        let query = match &self.stage {
            Stage::Heads { after, .. } => ListingQuery::Heads {
                rules,
                after: *after,
            },
            Stage::Descendants => match self.stale_heads.pop() {
                Some(id) => ListingQuery::Descendants { rules, id },
                None => return,
            },
            Stage::Timeline if self.closure.is_planning() => return,
            Stage::Timeline => {
                self.advance_barriers(&Barrier::Unsent, || Barrier::Sent);
                ListingQuery::Timeline {
                    rules,
                    cursor: self.cursor,
                    should_wait,
                }
            }
        };
        let request_id = replica.allocate_number();
        self.query = Some((
            request_id,
            should_wait && matches!(self.stage, Stage::Timeline),
        ));
        replica.send(id, &Message::List { request_id, query });
    }
}
