//! Asks hubs for merge bases and nearest tags, without adding to an overload (journal/design/hub-admission.md).
//!
//! Equal requests share one query, of which one copy is outstanding. It is withdrawn when its last request ends, and is
//! repeated only after a backoff.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use lru::LruCache;
use rand::Rng;

use super::lookups::is_at_query_limit;
use crate::ancestry_query::AncestryQuery;
use crate::replica::{Replica, compute_backoff};
use crate::{
    Capabilities, ConnectionId, ErrorCode, Listing, Message, NodeState, Response, SyncError, Time,
};

/// The first and the longest delay before a hub is asked again about a manifest that it does not show yet.
const MISS_DELAYS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));
/// The misses before that delay grows. By then the leaf has begun to ask other hubs.
const FREQUENT_MISS_COUNT: u32 = 8;
/// The first and the longest time for which an optional query fails without being sent, after a hub has refused it.
const REFUSAL_DELAYS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(4));
/// An unanswered query follows the leaf's fetches to another hub once at any age, and then only after these times.
const RESEND_DELAYS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
const MAX_REFUSAL_COUNT: NonZeroUsize = NonZeroUsize::new(1024).expect("the count is not zero");

pub(in crate::leaf) struct MergeBaseLookups {
    lookups: BTreeMap<AncestryQuery, Lookup>,
    /// For each query that hubs have refused: how often, and until when it is not sent.
    refusals: LruCache<AncestryQuery, (u32, Time)>,
    /// The hub that is asked. Merge bases are the same on all that have both heads.
    source: Option<ConnectionId>,
    /// How often in a row it has lacked a head.
    miss_count: u32,
}

#[derive(Default)]
struct Lookup {
    /// The id of each request, and whether it is optional.
    requests: Vec<(u64, bool)>,
    query: Option<SentQuery>,
    /// When to send the query or, if it is outstanding, from when it may move to another hub.
    due_time: Time,
    miss_count: u32,
    resend_count: u32,
}

#[derive(Clone, Copy)]
struct SentQuery {
    connection: ConnectionId,
    id: u64,
}

impl SentQuery {
    /// Returns false if the hub cannot be told, and so will still answer.
    fn withdraw(self, replica: &mut Replica) -> bool {
        let Some(connection) = replica.connections.get_mut(&self.connection) else {
            return true;
        };
        if !connection.capabilities.contains(Capabilities::RELEASE_0_7) {
            return false;
        }
        connection.queries.remove(&Some(self.id));
        connection.optional_query_ids.remove(&self.id);
        let request_id = self.id;
        replica.send(self.connection, &Message::CancelQuery { request_id });
        true
    }
}

impl Default for MergeBaseLookups {
    fn default() -> Self {
        Self {
            lookups: BTreeMap::new(),
            refusals: LruCache::sparse(MAX_REFUSAL_COUNT),
            source: None,
            miss_count: 0,
        }
    }
}

fn add_jitter(replica: &mut Replica, delay: Duration) -> Duration {
    delay.mul_f64(replica.random.random_range(0.5..1.5))
}

fn make_refusal_error() -> SyncError {
    let message = "the hub is too busy to answer a query for .git";
    SyncError::new(ErrorCode::Overloaded, message)
}

impl MergeBaseLookups {
    /// A request that `is_optional` fails at once if the hub is overloaded. Any other waits for its turn.
    pub(in crate::leaf) fn begin_request(
        &mut self,
        replica: &mut Replica,
        request_id: u64,
        question: AncestryQuery,
        is_optional: bool,
    ) {
        let refusal = self.refusals.peek(&question);
        if is_optional && refusal.is_some_and(|&(_, end_time)| replica.now < end_time) {
            return replica.reply(request_id, Err(make_refusal_error()));
        }
        let lookup = self.lookups.entry(question).or_default();
        lookup.requests.push((request_id, is_optional));
    }

    pub(super) fn has_requests(&self) -> bool {
        (self.lookups.values()).any(|lookup| !lookup.requests.is_empty())
    }

    /// Returns how often the source has lacked a head, if a request is waiting.
    pub(super) fn get_miss_count(&self) -> Option<u32> {
        self.has_requests().then_some(self.miss_count)
    }

    pub(super) fn cancel_request(&mut self, request_id: u64) {
        for lookup in self.lookups.values_mut() {
            lookup.requests.retain(|&(id, _)| id != request_id);
        }
    }

    pub(super) fn fail_requests(&mut self, replica: &mut Replica, error: &SyncError) {
        for lookup in self.lookups.values_mut() {
            for (request_id, _) in lookup.requests.drain(..) {
                replica.reply(request_id, Err(error.clone()));
            }
        }
    }

    /// A query that a hub of the previous release is still answering stays, so that the next request joins it.
    pub(super) fn withdraw_abandoned_queries(&mut self, replica: &mut Replica) {
        self.lookups.retain(|_, lookup| {
            !lookup.requests.is_empty()
                || lookup.query.is_some_and(|query| !query.withdraw(replica))
        });
        if !self.has_requests() {
            self.miss_count = 0;
        }
    }

    /// Ends the query `query_id`, and returns its lookup.
    fn finish_query(&mut self, query_id: u64) -> Option<(AncestryQuery, &mut Lookup)> {
        self.lookups.iter_mut().find_map(|(&question, lookup)| {
            lookup.query.take_if(|query| query.id == query_id)?;
            Some((question, lookup))
        })
    }

    /// Returns whether `listing` answers one of these queries.
    pub(super) fn handle_listing(
        &mut self,
        replica: &mut Replica,
        query_id: u64,
        listing: &Listing,
    ) -> bool {
        let Some((question, lookup)) = self.finish_query(query_id) else {
            return false;
        };
        let result = match listing.last_id {
            // The head is on its way to a hub that is serving, or another hub has it.
            Some(_) if replica.get_state() == NodeState::Serving => {
                let delay = match lookup.miss_count.checked_sub(FREQUENT_MISS_COUNT) {
                    None => MISS_DELAYS.0,
                    Some(exponent) => add_jitter(
                        replica,
                        compute_backoff(MISS_DELAYS.0, exponent + 1, MISS_DELAYS.1),
                    ),
                };
                lookup.due_time = replica.now + delay;
                lookup.miss_count += 1;
                self.miss_count += 1;
                return true;
            }
            Some(id) => Err(SyncError::new(
                ErrorCode::NotFound,
                format!("the hub has no manifest {id}"),
            )),
            None => {
                let ids = listing.entries.iter().map(|&(id, _)| id).collect();
                Ok(match question {
                    AncestryQuery::MergeBases(_) => Response::MergeBases(ids),
                    AncestryQuery::NearestTag { .. } => Response::TaggedManifests(ids),
                })
            }
        };
        for (request_id, _) in lookup.requests.drain(..) {
            replica.reply(request_id, result.clone());
        }
        self.lookups.remove(&question);
        self.refusals.pop(&question);
        true
    }

    /// Fails the optional requests of the query `query_id`. Any others that have joined it send it again.
    pub(in crate::leaf) fn handle_refusal(&mut self, replica: &mut Replica, query_id: u64) {
        let Some((question, lookup)) = self.finish_query(query_id) else {
            return;
        };
        lookup.due_time = Time::ZERO;
        for (request_id, _) in lookup
            .requests
            .extract_if(.., |(_, is_optional)| *is_optional)
        {
            replica.reply(request_id, Err(make_refusal_error()));
        }
        let (count, end_time) = self.refusals.get_or_insert_mut(question, Default::default);
        let delay = compute_backoff(REFUSAL_DELAYS.0, *count, REFUSAL_DELAYS.1);
        *end_time = replica.now + add_jitter(replica, delay);
        *count += 1;
    }

    /// Sends the queries that are due to `source`, which gets the leaf's fetches.
    pub(super) fn send_queries(&mut self, replica: &mut Replica, source: ConnectionId) {
        let is_new_source = self.source.replace(source) != Some(source);
        if is_new_source {
            self.miss_count = 0;
        }
        for (&question, lookup) in &mut self.lookups {
            let is_closed = |query: &mut SentQuery| !replica.is_established(query.connection);
            if lookup.query.take_if(is_closed).is_some()
                || (is_new_source && lookup.query.is_none())
            {
                lookup.due_time = Time::ZERO;
            }
            if lookup.requests.is_empty()
                || lookup.query.is_some_and(|query| query.connection == source)
                || is_at_query_limit(replica, source)
            {
                continue;
            }
            if lookup.due_time > replica.now {
                replica.wake_at(lookup.due_time);
                continue;
            }
            let is_current = replica.has_capabilities(source, Capabilities::RELEASE_0_7);
            if !is_current && matches!(question, AncestryQuery::NearestTag { .. }) {
                let message = "a hub of 0.6.0 cannot find the nearest tag";
                let error = SyncError::new(ErrorCode::UnsupportedVersion, message);
                for (request_id, _) in lookup.requests.drain(..) {
                    replica.reply(request_id, Err(error.clone()));
                }
                continue;
            }
            if let Some(query) = lookup.query {
                query.withdraw(replica);
                let delay = compute_backoff(RESEND_DELAYS.0, lookup.resend_count, RESEND_DELAYS.1);
                lookup.due_time = replica.now + add_jitter(replica, delay);
                lookup.resend_count += 1;
            }
            let request_id = replica.allocate_number();
            let is_optional = lookup.requests.iter().all(|&(_, is_optional)| is_optional);
            if is_optional
                && is_current
                && let AncestryQuery::MergeBases(heads) = question
            {
                replica.send(
                    source,
                    &Message::FindOptionalMergeBases { request_id, heads },
                );
            } else {
                let query = question.into();
                replica.send(source, &Message::List { request_id, query });
            }
            // The leaf does not leave its hub because an optional query is slow.
            if is_optional && let Some(connection) = replica.connections.get_mut(&source) {
                connection.queries.remove(&Some(request_id));
                connection.optional_query_ids.insert(request_id);
            }
            lookup.query = Some(SentQuery {
                connection: source,
                id: request_id,
            });
        }
    }
}
