//! The timeline queries that wait for a matching manifest. A client gets at most one answer for each of its slots.

use std::collections::BTreeMap;

use weir_protocol::find_depth;

use super::Requester;
use crate::hub::slots::{get_next_slot_time, get_slot_index};
use crate::replica::Replica;
use crate::{BranchRule, ConnectionId, ListingQuery, Time};

/// The timeline is read on the state machine's thread, so its pages are short.
const PAGE_SIZE: usize = 64;

#[derive(Default)]
pub(super) struct WaitingQueries {
    clients: BTreeMap<ConnectionId, Client>,
    /// When a query may next be due.
    check_time: Time,
}

#[derive(Default)]
struct Client {
    query: Option<WaitingQuery>,
    next_answer_time: Time,
}

pub(super) struct WaitingQuery {
    pub request_id: u64,
    pub rules: Vec<BranchRule>,
    pub cursor: u64,
}

impl WaitingQueries {
    /// Returns whether `query` replaces another.
    pub(super) fn insert(&mut self, id: ConnectionId, query: WaitingQuery) -> bool {
        let client = self.clients.entry(id).or_default();
        self.check_time = self.check_time.min(client.next_answer_time);
        client.query.replace(query).is_some()
    }

    /// Forgets a client, and returns whether it had a query.
    pub(super) fn remove(&mut self, id: ConnectionId) -> bool {
        (self.clients.remove(&id)).is_some_and(|client| client.query.is_some())
    }

    /// Notes that the timeline has grown.
    pub(super) fn request_check(&mut self) {
        self.check_time = Time::ZERO;
    }

    /// Removes the queries to answer now, and returns each distinct one with its requesters.
    pub(super) fn take_due(
        &mut self,
        replica: &mut Replica,
    ) -> Vec<(ListingQuery, Vec<Requester>)> {
        let mut due: Vec<(ListingQuery, Vec<Requester>)> = Vec::new();
        if replica.now < self.check_time {
            replica.wake_at(self.check_time);
            return due;
        }
        self.check_time = Time::MAX;
        let visible_count = replica.store.get_visible_count();
        let mut pages = BTreeMap::new();
        for (&connection, client) in &mut self.clients {
            if client.query.is_some() && client.next_answer_time > replica.now {
                self.check_time = self.check_time.min(client.next_answer_time);
                continue;
            }
            let is_due = |WaitingQuery { rules, cursor, .. }: &mut WaitingQuery| {
                if visible_count.saturating_sub(*cursor) >= PAGE_SIZE as u64 {
                    return true;
                }
                let read_page = || replica.store.list_timeline_after(*cursor, PAGE_SIZE);
                // The job reports an error.
                let Ok(page) = pages.entry(*cursor).or_insert_with(read_page) else {
                    return true;
                };
                if page
                    .iter()
                    .any(|info| find_depth(rules, &info.branch).is_some())
                {
                    return true;
                }
                *cursor = page.last().map_or(*cursor, |info| info.ordinal);
                false
            };
            let Some(WaitingQuery {
                request_id,
                rules,
                cursor,
            }) = client.query.take_if(is_due)
            else {
                continue;
            };
            client.next_answer_time = get_next_slot_time(get_slot_index(connection), replica);
            let requester = Requester {
                connection,
                request_id,
            };
            let query = ListingQuery::Timeline {
                rules,
                cursor,
                should_wait: true,
                unchecked_heads: Vec::new(),
            };
            match due.iter_mut().find(|(other, _)| *other == query) {
                Some((_, requesters)) => requesters.push(requester),
                None => due.push((query, vec![requester])),
            }
        }
        replica.wake_at(self.check_time);
        due
    }
}
