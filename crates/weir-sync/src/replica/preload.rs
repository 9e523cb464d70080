//! Caches what a hub's state machine will look up for a message, before it gets that message (I13).

use weir_format::{Id, Reference};
use weir_protocol::{BranchMessage, BranchRequest, ListingQuery, OrderingMessage};
use weir_store::Store;

use crate::Message;

/// The page of the timeline that the state machine reads to decide whether a query can wait.
const INLINE_TIMELINE_PAGE_SIZE: usize = 64;

/// Records are not covered here: their verification preloads for them.
pub(crate) fn preload_message(store: &Store, message: &Message) {
    if !store.expects_cold_reads() {
        return;
    }
    match message {
        Message::Confirm(conditions) => {
            let conditions = || conditions.iter().map(|(_, condition)| condition);
            let references = conditions().flat_map(|condition| &condition.durable);
            store.preload(references, |&&reference| store.get_presence(reference));
            // The verification of a batch that has just arrived has cached its manifests' entries.
            let is_old = conditions()
                .find_map(|condition| condition.batch)
                .is_some_and(|batch| batch.sequence <= store.get_durable_sequence(batch.origin));
            let repeated = conditions().filter(|condition| is_old || !condition.durable.is_empty());
            preload_visibility(
                store,
                repeated.flat_map(|condition| condition.visible.iter().copied()),
            );
        }
        Message::VisibleList { ids, .. } => {
            store.preload(ids, |&&id| store.get_presence(Reference::manifest(id)));
        }
        Message::List {
            query:
                ListingQuery::Timeline {
                    cursor,
                    should_wait: true,
                    ..
                },
            ..
        } => {
            store.preload([*cursor], |&cursor| {
                store.list_timeline_after(cursor, INLINE_TIMELINE_PAGE_SIZE)
            });
        }
        Message::Branch(BranchMessage::Request { request, .. }) => preload_source(store, request),
        Message::Branch(BranchMessage::Records(records)) => {
            preload_visibility(store, records.iter().filter_map(|record| record.get_tip()));
        }
        Message::Ordering(body) => match OrderingMessage::decode(body) {
            Ok(OrderingMessage::Forward { request, .. }) => preload_source(store, &request),
            Ok(OrderingMessage::WatchVisible(ids)) => preload_visibility(store, ids),
            _ => {}
        },
        _ => {}
    }
}

fn preload_source(store: &Store, request: &BranchRequest) {
    if let Some(landing) = request.get_landing() {
        preload_visibility(store, [landing.source]);
    }
}

fn preload_visibility(store: &Store, ids: impl IntoIterator<Item = Id>) {
    store.preload(ids, |&id| store.is_visible(id));
}
