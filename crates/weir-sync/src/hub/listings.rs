//! Telling scoped leaves which manifests are in their scope. They fetch the artifacts by id.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};

use weir_format::limits::MAX_MESSAGE_REFERENCE_COUNT;
use weir_format::{Id, VersionVector};
use weir_protocol::find_depth;
use weir_store::{HeadQuery, ManifestInfo, Store, StoreError};

use super::Hub;
use crate::job::Output;
use crate::{BranchRule, ConnectionId, Listing, ListingQuery, Message};

/// The most heads, ancestors or timeline entries that one reply covers.
const PAGE_SIZE: usize = 4096;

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

fn list_heads(
    store: &Store,
    rules: &[BranchRule],
    after: Option<Id>,
) -> Result<Listing, StoreError> {
    // Read first, so that the timeline after it has every manifest that the heads do not reflect.
    let cursor = store.get_visible_count();
    let mut heads = Vec::new();
    if rules.iter().any(|rule| rule.pattern.contains(['*', '?'])) {
        heads = store.list_heads(
            HeadQuery {
                after,
                ..HeadQuery::default()
            },
            PAGE_SIZE,
        )?;
    } else {
        let first_branch = after
            .map(|id| store.get_manifest_info(id))
            .transpose()?
            .flatten()
            .map(|info| info.branch);
        let branches: BTreeSet<&str> = rules.iter().map(|rule| rule.pattern.as_str()).collect();
        for &branch in branches.range(first_branch.as_deref().unwrap_or_default()..) {
            if heads.len() < PAGE_SIZE {
                let query = HeadQuery {
                    branch: Some(branch),
                    after,
                    open_only: false,
                };
                heads.extend(store.list_heads(query, PAGE_SIZE - heads.len())?);
            }
        }
    }
    let entries = heads
        .iter()
        .filter_map(|head| Some((head.id, find_depth(rules, &head.branch)?)))
        .collect();
    let last_id = heads
        .last()
        .map(|head| head.id)
        .filter(|_| heads.len() == PAGE_SIZE);
    Ok(Listing {
        entries,
        cursor,
        last_id,
    })
}

fn list_timeline(store: &Store, rules: &[BranchRule], cursor: u64) -> Result<Listing, StoreError> {
    // This runs on the state machine's thread, so its pages are short.
    const TIMELINE_PAGE_SIZE: usize = 512;
    let page = store.list_timeline_after(cursor, TIMELINE_PAGE_SIZE)?;
    Ok(Listing {
        entries: page
            .iter()
            .filter_map(|info| Some((info.id, find_depth(rules, &info.branch)?)))
            .collect(),
        cursor: page.last().map_or(cursor, |info| info.ordinal),
        last_id: page
            .last()
            .map(|info| info.id)
            .filter(|_| page.len() == TIMELINE_PAGE_SIZE),
    })
}

/// Lists, oldest first, the manifests that descend from `id` without leaving its branch.
fn list_descendants(store: &Store, rules: &[BranchRule], id: Id) -> Result<Listing, StoreError> {
    let Some(root) = store.get_manifest_info(id)? else {
        return Ok(Listing::default());
    };
    let Some(depth) = find_depth(rules, &root.branch) else {
        return Ok(Listing::default());
    };
    let heads = store.list_heads(
        HeadQuery {
            branch: Some(&root.branch),
            ..HeadQuery::default()
        },
        usize::MAX,
    )?;
    let mut stack: Vec<Id> = heads.iter().map(|head| head.id).collect();
    let mut visited: HashSet<Id> = stack.iter().copied().collect();
    let mut newer = BTreeMap::new();
    let is_newer = |info: &ManifestInfo| info.ordinal > root.ordinal && info.branch == root.branch;
    while let Some(id) = stack.pop() {
        if let Some(info) = store.get_manifest_info(id)?.filter(is_newer) {
            stack.extend(
                info.parents
                    .iter()
                    .filter(|&&parent| visited.insert(parent)),
            );
            newer.insert(info.ordinal, (info.id, info.parents));
        }
    }
    let mut descendants = HashSet::from([root.id]);
    let entries: Vec<(Id, u32)> = newer
        .into_values()
        .filter(|(id, parents)| {
            parents.iter().any(|parent| descendants.contains(parent)) && descendants.insert(*id)
        })
        .map(|(id, _)| (id, depth))
        .take(MAX_MESSAGE_REFERENCE_COUNT)
        .collect();
    let last_id = entries
        .last()
        .map(|&(id, _)| id)
        .filter(|_| entries.len() == MAX_MESSAGE_REFERENCE_COUNT);
    Ok(Listing {
        entries,
        cursor: 0,
        last_id,
    })
}

/// Lists the `limit` nearest ancestors of `roots`, each with the depth that remains at it.
fn list_ancestors(
    store: &Store,
    roots: Vec<(Id, u32)>,
    limit: usize,
) -> Result<Listing, StoreError> {
    let mut visited: HashSet<Id> = roots.iter().map(|&(id, _)| id).collect();
    let (mut queue, mut entries) = (VecDeque::from(roots), Vec::new());
    while entries.len() < limit
        && let Some((id, depth)) = queue.pop_front()
    {
        let Some(parent_depth) = BranchRule::get_parent_depth(depth) else {
            continue;
        };
        for parent in store
            .get_manifest_info(id)?
            .into_iter()
            .flat_map(|info| info.parents)
        {
            if visited.insert(parent) {
                queue.push_back((parent, parent_depth));
                entries.push((parent, parent_depth));
            }
        }
    }
    Ok(Listing {
        entries,
        ..Listing::default()
    })
}

fn run_query(store: &Store, query: ListingQuery) -> Result<Listing, StoreError> {
    match query {
        ListingQuery::Heads { rules, after } => list_heads(store, &rules, after),
        ListingQuery::Timeline { rules, cursor, .. } => list_timeline(store, &rules, cursor),
        ListingQuery::Descendants { rules, id } => list_descendants(store, &rules, id),
        ListingQuery::Ancestors { roots, limit } => {
            list_ancestors(store, roots, PAGE_SIZE.min(limit as usize))
        }
    }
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
        if matches!(query, ListingQuery::Timeline { .. }) {
            if self.listings.waiting.remove(&id).is_some() {
                self.replica.cancel_reply(id);
            }
            self.answer_timeline_query(id, request_id, query);
        } else {
            self.replica.spawn_job(move |store| Output::Listed {
                connection: id,
                request_id,
                result: run_query(store, query),
            });
        }
    }

    fn answer_timeline_query(
        &mut self,
        id: ConnectionId,
        request_id: u64,
        mut query: ListingQuery,
    ) {
        let ListingQuery::Timeline {
            rules,
            cursor,
            should_wait,
        } = &mut query
        else {
            return;
        };
        match list_timeline(&self.replica.store, rules, *cursor) {
            Ok(listing)
                if *should_wait && listing.entries.is_empty() && listing.last_id.is_none() =>
            {
                *cursor = listing.cursor;
                self.listings.waiting.insert(id, (request_id, query));
            }
            result => self.finish_listing(id, request_id, result),
        }
    }

    /// Answers the timeline queries that newly visible manifests match.
    pub(super) fn wake_listings(&mut self) {
        for (id, (request_id, query)) in std::mem::take(&mut self.listings.waiting) {
            self.answer_timeline_query(id, request_id, query);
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
