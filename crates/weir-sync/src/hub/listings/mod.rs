//! Telling scoped leaves which manifests are in their scope. They fetch the artifacts by id.

mod queries;

use std::collections::BTreeMap;

use weir_format::VersionVector;
use weir_protocol::find_depth;
use weir_store::{Store, StoreError};

use self::queries::run_query;
use super::HubOutput;
use crate::replica::Replica;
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
        if !replica.begin_reply(id) {
            return;
        }
        if matches!(query, ListingQuery::Timeline { .. }) && self.waiting.remove(&id).is_some() {
            replica.cancel_reply(id);
        }
        self.answer_query(replica, id, request_id, query);
    }

    fn answer_query(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        request_id: u64,
        mut query: ListingQuery,
    ) {
        if let ListingQuery::Timeline {
            rules,
            cursor,
            should_wait: true,
            ..
        } = &mut query
        {
            match skip_unmatched_timeline(&replica.store, rules, *cursor) {
                Ok(Some(next_cursor)) => {
                    *cursor = next_cursor;
                    self.waiting.insert(id, (request_id, query));
                    return;
                }
                Ok(None) => {}
                Err(error) => return replica.refuse(id, error.into()),
            }
        }
        replica.spawn_job(move |store| {
            HubOutput::Listed {
                connection: id,
                request_id,
                result: run_query(store, query),
            }
            .into()
        });
    }

    /// Answers the timeline queries that newly visible manifests match.
    pub(super) fn wake_queries(&mut self, replica: &mut Replica) {
        for (id, (request_id, query)) in std::mem::take(&mut self.waiting) {
            self.answer_query(replica, id, request_id, query);
        }
    }

    pub(super) fn remove_connection(&mut self, id: ConnectionId) {
        self.waiting.remove(&id);
        self.held.retain(|reply| reply.connection != id);
    }

    pub(super) fn finish_listing(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        request_id: u64,
        result: Result<Listing, StoreError>,
    ) {
        match result {
            Ok(listing) => self.hold_reply(
                replica,
                id,
                Message::Listing {
                    request_id,
                    listing,
                },
            ),
            Err(error) => replica.refuse(id, error.into()),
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
        self.held.push(HeldReply {
            unstable,
            last_ordinal,
            connection,
            message,
        });
    }

    pub(super) fn send_stable_replies(&mut self, replica: &mut Replica) {
        let limit = replica.feed.limit();
        let stable: Vec<_> = self
            .held
            .extract_if(.., |reply| limit.includes(&reply.unstable))
            .collect();
        for reply in stable {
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
                token_hash: None,
            },
        );
        let origin = append_blob(&mut replica, b"content").origin;
        flush(&mut replica);
        assert!(replica.begin_reply(id));
        listings.finish_listing(&mut replica, id, 1, Ok(Listing::default()));
        for (limit, expected_count) in [(0, 0), (1, 1)] {
            replica.feed.raise_limit(origin, limit);
            listings.send_stable_replies(&mut replica);
            assert_eq!(take_messages(&mut replica).len(), expected_count);
        }
    }
}
