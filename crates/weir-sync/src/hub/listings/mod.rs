//! Telling scoped leaves which manifests are in their scope. They fetch the artifacts by id.

mod queries;

use std::collections::BTreeMap;

use weir_format::VersionVector;
use weir_protocol::find_depth;
use weir_store::{Store, StoreError};

use self::queries::run_query;
use super::Hub;
use crate::job::Output;
use crate::{BranchRule, ConnectionId, Listing, ListingQuery, Message};

#[derive(Default)]
pub(super) struct Listings {
    /// For each client, the timeline query that waits for a matching manifest.
    waiting: BTreeMap<ConnectionId, (u64, ListingQuery)>,
    /// Replies that wait until the vector at which they were read is durable on two hubs, as the feed does.
    held: Vec<HeldReply>,
    /// The ordinal up to which the timeline is known to be durable on two hubs.
    stable_ordinal: u64,
}

struct HeldReply {
    /// The entries of the durable vector that no other hub had, and the end of the timeline, when it was read.
    unstable: VersionVector,
    last_ordinal: u64,
    connection: ConnectionId,
    message: Message,
}

/// Returns the ordinal up to which the timeline after `cursor` has nothing that `rules` match, or `None`
/// if the query must be answered now.
fn skip_unmatched_timeline(
    store: &Store,
    rules: &[BranchRule],
    cursor: u64,
) -> Result<Option<u64>, StoreError> {
    // This runs on the state machine's thread, so its pages are short.
    const PAGE_SIZE: usize = 64;
    let page = store.list_timeline_after(cursor, PAGE_SIZE)?;
    if page.len() == PAGE_SIZE
        || page
            .iter()
            .any(|info| find_depth(rules, &info.branch).is_some())
    {
        return Ok(None);
    }
    Ok(Some(page.last().map_or(cursor, |info| info.ordinal)))
}

impl Hub {
    pub(super) fn handle_listing_query(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        query: ListingQuery,
    ) {
        self.replica
            .connections
            .entry(id)
            .and_modify(|connection| connection.is_following = true);
        if !self.replica.begin_reply(id) {
            return;
        }
        if matches!(query, ListingQuery::Timeline { .. })
            && self.listings.waiting.remove(&id).is_some()
        {
            self.replica.cancel_reply(id);
        }
        self.answer_query(id, request_id, query);
    }

    fn answer_query(&mut self, id: ConnectionId, request_id: u64, mut query: ListingQuery) {
        if let ListingQuery::Timeline {
            rules,
            cursor,
            should_wait: true,
            ..
        } = &mut query
        {
            match skip_unmatched_timeline(&self.replica.store, rules, *cursor) {
                Ok(Some(next_cursor)) => {
                    *cursor = next_cursor;
                    self.listings.waiting.insert(id, (request_id, query));
                    return;
                }
                Ok(None) => {}
                Err(error) => return self.replica.refuse(id, error.into()),
            }
        }
        self.replica.spawn_job(move |store| Output::Listed {
            connection: id,
            request_id,
            result: run_query(store, query),
        });
    }

    /// Answers the timeline queries that newly visible manifests match.
    pub(super) fn wake_listings(&mut self) {
        for (id, (request_id, query)) in std::mem::take(&mut self.listings.waiting) {
            self.answer_query(id, request_id, query);
        }
    }

    pub(super) fn remove_listings(&mut self, id: ConnectionId) {
        self.listings.waiting.remove(&id);
        self.listings.held.retain(|reply| reply.connection != id);
    }

    pub(super) fn finish_listing(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        result: Result<Listing, StoreError>,
    ) {
        match result {
            Ok(listing) => self.hold_reply(
                id,
                Message::Listing {
                    request_id,
                    listing,
                },
            ),
            Err(error) => self.replica.refuse(id, error.into()),
        }
    }

    /// Answers a scoped leaf's fetch. A manifest that one hub holds could be lost there, and no reconciliation
    /// would bring it back from this leaf. One that has been listed never waits.
    pub(super) fn finish_scoped_fetch(
        &mut self,
        id: ConnectionId,
        message: Message,
        last_ordinal: u64,
    ) {
        if last_ordinal <= self.listings.stable_ordinal {
            self.replica.finish_reply(id, &message);
        } else {
            self.hold_reply(id, message);
        }
    }

    fn hold_reply(&mut self, connection: ConnectionId, message: Message) {
        let unstable = self
            .replica
            .storage
            .durable
            .get_changes_since(self.replica.feed.limit());
        let last_ordinal = self.replica.store.get_visible_count();
        self.listings.held.push(HeldReply {
            unstable,
            last_ordinal,
            connection,
            message,
        });
    }

    pub(super) fn send_listings(&mut self) {
        let limit = self.replica.feed.limit();
        let stable: Vec<_> = self
            .listings
            .held
            .extract_if(.., |reply| limit.includes(&reply.unstable))
            .collect();
        for reply in stable {
            self.listings.stable_ordinal = self.listings.stable_ordinal.max(reply.last_ordinal);
            self.replica.finish_reply(reply.connection, &reply.message);
        }
    }
}
