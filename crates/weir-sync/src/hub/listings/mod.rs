//! Telling scoped leaves which manifests are in their scope. They fetch the artifacts by id.

mod merge_bases;
mod queries;
mod waiting;

use std::collections::VecDeque;

use weir_format::{Id, VersionVector};
use weir_store::{Store, StoreError};

use self::merge_bases::MergeBaseQueries;
pub(crate) use self::merge_bases::MergeBaseResult;
use self::queries::run_query;
use self::waiting::{WaitingQueries, WaitingQuery};
use super::HubOutput;
use crate::ancestry_query::AncestryQuery;
use crate::replica::Replica;
use crate::{ConnectionId, JobClass, Listing, ListingQuery, Message};

#[derive(Default)]
pub(super) struct Listings {
    waiting: WaitingQueries,
    merge_bases: MergeBaseQueries,
    /// Replies that wait until the vector at which they were read is durable on two hubs, as the feed does. That
    /// vector only grows, so they become stable in this order.
    held: VecDeque<HeldReply>,
    /// The ordinal up to which the timeline is known to be durable on two hubs.
    stable_ordinal: u64,
}

/// The recipient of a reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Requester {
    pub connection: ConnectionId,
    pub request_id: u64,
}

struct HeldReply {
    /// The entries of the durable vector that no other hub had, and the end of the timeline, when it was read.
    unstable: VersionVector,
    last_ordinal: u64,
    connection: ConnectionId,
    message: Message,
}

fn spawn_query(replica: &mut Replica, query: ListingQuery, requesters: Vec<Requester>) {
    let connections = Vec::from_iter(requesters.iter().map(|requester| requester.connection));
    let work = move |store: &Store| {
        let result = run_query(store, query);
        HubOutput::Listed { requesters, result }.into()
    };
    match connections[..] {
        [connection] => replica.spawn_requested_job(JobClass::Fetch, connection, work),
        _ => replica.spawn_shared_job(JobClass::Fetch, None, work),
    }
}

impl Listings {
    pub(super) fn handle_query(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        request_id: u64,
        query: ListingQuery,
    ) {
        replica
            .connections
            .entry(id)
            .and_modify(|connection| connection.is_following = true);
        let requester = Requester {
            connection: id,
            request_id,
        };
        if let ListingQuery::MergeBases(heads) = query {
            return self.find_merge_bases(replica, requester, heads, false);
        }
        if let ListingQuery::NearestTag { id, tag_page } = query {
            let question = AncestryQuery::NearestTag { id, tag_page };
            return self.begin_ancestry_query(replica, requester, question, true);
        }
        if !replica.begin_reply(id) {
            return;
        }
        let has_replaced = match query {
            ListingQuery::Timeline {
                rules,
                cursor,
                should_wait: true,
                unchecked_heads,
            } if unchecked_heads.is_empty() => {
                let query = WaitingQuery {
                    request_id,
                    rules,
                    cursor,
                };
                self.waiting.insert(id, query)
            }
            query => {
                let is_timeline = matches!(query, ListingQuery::Timeline { .. });
                spawn_query(replica, query, vec![requester]);
                is_timeline && self.waiting.remove(id)
            }
        };
        if has_replaced {
            replica.cancel_reply(id);
        }
    }

    /// If the query `is_optional`, an overloaded hub refuses it.
    pub(super) fn find_merge_bases(
        &mut self,
        replica: &mut Replica,
        requester: Requester,
        heads: [Id; 2],
        is_optional: bool,
    ) {
        let question = AncestryQuery::compare_heads(heads);
        self.begin_ancestry_query(replica, requester, question, is_optional);
    }

    fn begin_ancestry_query(
        &mut self,
        replica: &mut Replica,
        requester: Requester,
        question: AncestryQuery,
        is_optional: bool,
    ) {
        if replica.begin_reply(requester.connection)
            && let Some((requesters, result)) =
                (self.merge_bases).begin_query(replica, requester, question, is_optional)
        {
            self.finish_listing(replica, &requesters, &result);
        }
    }

    pub(super) fn finish_merge_base_job(&mut self, replica: &mut Replica, output: MergeBaseResult) {
        let answer = (self.merge_bases).finish_job(replica, output);
        if let Some((requesters, result)) = answer {
            self.finish_listing(replica, &requesters, &result);
        }
    }

    /// Forgets the query for merge bases `cancelled_id` of the connection `id`, unless it has been answered.
    pub(super) fn cancel_query(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        cancelled_id: u64,
    ) {
        let held_count = self.held.len();
        self.held.retain(|reply| {
            reply.connection != id
                || !matches!(reply.message, Message::Listing { request_id, .. } if request_id == cancelled_id)
        });
        let running_count =
            (self.merge_bases).remove_requesters(id, |request_id| request_id == cancelled_id);
        for _ in 0..running_count + held_count - self.held.len() {
            replica.cancel_reply(id);
        }
    }

    /// Makes the next poll answer the timeline queries that newly visible manifests match.
    pub(super) fn wake_queries(&mut self) {
        self.waiting.request_check();
    }

    pub(super) fn poll(&mut self, replica: &mut Replica) {
        for (query, requesters) in self.waiting.take_due(replica) {
            spawn_query(replica, query, requesters);
        }
        self.send_stable_replies(replica);
    }

    pub(super) fn remove_connection(&mut self, id: ConnectionId) {
        self.waiting.remove(id);
        self.merge_bases.remove_requesters(id, |_| true);
        self.held.retain(|reply| reply.connection != id);
    }

    pub(super) fn finish_listing(
        &mut self,
        replica: &mut Replica,
        requesters: &[Requester],
        result: &Result<Listing, StoreError>,
    ) {
        for &Requester {
            connection,
            request_id,
        } in requesters
        {
            match result.clone() {
                Ok(listing) => {
                    let message = Message::Listing {
                        request_id,
                        listing,
                    };
                    self.hold_reply(replica, connection, message);
                }
                Err(error) => replica.refuse(connection, error.into()),
            }
        }
    }

    /// Answers a scoped leaf's fetch. A manifest that one hub holds could be lost there, and no reconciliation
    /// would bring it back from this leaf. One that has been listed never waits.
    pub(super) fn finish_scoped_fetch(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        message: Message,
        last_ordinal: u64,
    ) {
        if last_ordinal <= self.stable_ordinal {
            replica.finish_reply(id, &message);
        } else {
            self.hold_reply(replica, id, message);
        }
    }

    fn hold_reply(&mut self, replica: &mut Replica, connection: ConnectionId, message: Message) {
        let unstable = replica
            .storage
            .durable
            .get_changes_since(replica.feed.limit());
        let last_ordinal = replica.store.get_visible_count();
        self.held.push_back(HeldReply {
            unstable,
            last_ordinal,
            connection,
            message,
        });
    }

    fn send_stable_replies(&mut self, replica: &mut Replica) {
        while let Some(reply) =
            (self.held).pop_front_if(|reply| replica.feed.limit().includes(&reply.unstable))
        {
            self.stable_ordinal = self.stable_ordinal.max(reply.last_ordinal);
            replica.finish_reply(reply.connection, &reply.message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::Role;
    use crate::replica::fixture::{
        add_connection, append_blob, create_hub_replica, flush, take_messages,
    };

    #[test]
    fn a_listing_waits_until_what_it_was_read_from_is_on_two_hubs() {
        let (mut replica, mut listings) = (create_hub_replica(), Listings::default());
        let id = add_connection(
            &mut replica,
            "leaf",
            Role::Client {
                access: crate::Access::Read,
                token: None,
            },
        );
        let origin = append_blob(&mut replica, b"content").origin;
        flush(&mut replica);
        assert!(replica.begin_reply(id));
        let requester = Requester {
            connection: id,
            request_id: 1,
        };
        listings.finish_listing(&mut replica, &[requester], &Ok(Listing::default()));
        for (limit, expected_count) in [(0, 0), (1, 1)] {
            replica.feed.raise_limit(origin, limit);
            listings.send_stable_replies(&mut replica);
            assert_eq!(take_messages(&mut replica).len(), expected_count);
        }
    }
}
