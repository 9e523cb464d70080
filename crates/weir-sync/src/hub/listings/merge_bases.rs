//! Schedules the queries for merge bases and nearest tags, whose cost is known only once they run (journal/design/hub-admission.md).
//!
//! Equal queries share one job, which ends when its last requester leaves. The first attempt has a budget. A query that
//! exceeds it starts again as a [`JobClass::LongQuery`], so a cheap one never waits behind a walk.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use lru::LruCache;
use weir_store::StoreError;
use weir_store::disk::{Cancellation, Interruption};

use super::Requester;
use super::queries::run_query;
use crate::ancestry_query::AncestryQuery;
use crate::hub::HubOutput;
use crate::replica::Replica;
use crate::{Action, ConnectionId, JobClass, Listing, Message};

/// How many long queries are remembered.
const MAX_LONG_QUERY_COUNT: NonZeroUsize = NonZeroUsize::new(4096).expect("the count is not zero");

pub(super) struct MergeBaseQueries {
    running: BTreeMap<AncestryQuery, RunningQuery>,
    /// The queries that have exceeded the budget, each with its answer once it has one.
    long_queries: LruCache<AncestryQuery, Option<Listing>>,
}

#[derive(Default)]
struct RunningQuery {
    /// Each with whether its query may be refused.
    requesters: Vec<(Requester, bool)>,
    /// That of the current job.
    cancellation: Cancellation,
    /// Whether that job was cancelled because no requester remained, as opposed to refused by the driver.
    was_abandoned: bool,
}

/// The output of a job.
#[derive(Debug)]
pub(crate) struct MergeBaseResult {
    question: AncestryQuery,
    result: Result<Result<Listing, StoreError>, Interruption>,
}

/// The requesters of a query, and what to tell them.
pub(super) type Answer = (Vec<Requester>, Result<Listing, StoreError>);

impl Default for MergeBaseQueries {
    fn default() -> Self {
        Self {
            running: BTreeMap::new(),
            long_queries: LruCache::sparse(MAX_LONG_QUERY_COUNT),
        }
    }
}

impl MergeBaseQueries {
    /// Returns the answer if it is cached, and otherwise starts or joins a job.
    pub(super) fn begin_query(
        &mut self,
        replica: &mut Replica,
        requester: Requester,
        question: AncestryQuery,
        is_optional: bool,
    ) -> Option<Answer> {
        if let Some(Some(listing)) = self.long_queries.get(&question) {
            return Some((vec![requester], Ok(listing.clone())));
        }
        let has_job = self.running.contains_key(&question);
        let query = self.running.entry(question).or_default();
        query.requesters.push((requester, is_optional));
        if !has_job {
            self.spawn_job(replica, question);
        }
        None
    }

    fn spawn_job(&mut self, replica: &mut Replica, question: AncestryQuery) {
        let query = self
            .running
            .get_mut(&question)
            .expect("the query is running");
        (query.cancellation, query.was_abandoned) = (Cancellation::default(), false);
        let is_optional = query.requesters.iter().all(|&(_, is_optional)| is_optional);
        let (class, max_lookup_count) = match self.long_queries.get(&question) {
            Some(_) => (JobClass::LongQuery, u64::MAX),
            None => (JobClass::Query, replica.tuning.max_short_query_lookup_count),
        };
        let cancellation = query.cancellation.clone();
        let mut job = replica.create_job(move |store| {
            let read = || run_query(store, question.into());
            HubOutput::MergeBasesFound(MergeBaseResult {
                question,
                result: cancellation.run_reads(max_lookup_count, read),
            })
            .into()
        });
        job.class = Some(class);
        job.refusal = is_optional.then(|| query.cancellation.clone());
        // An optional walk is refused instead of delayed. If it used up its client's share, that would delay fetches.
        if !is_optional || class == JobClass::Query {
            job.requester = Some(query.requesters[0].0.connection);
        }
        replica.push_action(Action::RunJob(job));
    }

    /// Forgets the requests on `connection` that match `predicate`, and returns how many there were.
    pub(super) fn remove_requesters(
        &mut self,
        connection: ConnectionId,
        predicate: impl Fn(u64) -> bool,
    ) -> usize {
        let mut removed_count = 0;
        for query in self.running.values_mut() {
            let is_removed = |(requester, _): &mut (Requester, bool)| {
                requester.connection == connection && predicate(requester.request_id)
            };
            removed_count += query.requesters.extract_if(.., is_removed).count();
            if query.requesters.is_empty() {
                query.cancellation.cancel();
                query.was_abandoned = true;
            }
        }
        removed_count
    }

    /// Returns the answer, if the job has found one. Otherwise it refuses the query or starts it again.
    pub(super) fn finish_job(
        &mut self,
        replica: &mut Replica,
        output: MergeBaseResult,
    ) -> Option<Answer> {
        let question = output.question;
        let mut query = self
            .running
            .remove(&question)
            .expect("the query is running");
        match output.result {
            Ok(result) => {
                if let (Ok(listing), Some(cached)) = (&result, self.long_queries.get_mut(&question))
                    && listing.last_id.is_none()
                {
                    *cached = Some(listing.clone());
                }
                let requesters = query.requesters.iter().map(|&(requester, _)| requester);
                return Some((requesters.collect(), result));
            }
            Err(Interruption::OverBudget) => drop(self.long_queries.put(question, None)),
            // Those who joined after the last requester had left need a new job.
            Err(Interruption::Cancelled) if query.was_abandoned => {}
            Err(Interruption::Cancelled) => {
                let refused = query
                    .requesters
                    .extract_if(.., |(_, is_optional)| *is_optional);
                for (requester, _) in refused {
                    let request_id = requester.request_id;
                    let message = Message::QueryRefused { request_id };
                    replica.finish_reply(requester.connection, &message);
                }
            }
        }
        if !query.requesters.is_empty() {
            self.running.insert(question, query);
            self.spawn_job(replica, question);
        }
        None
    }
}
