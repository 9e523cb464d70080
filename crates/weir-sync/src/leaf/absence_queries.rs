//! Answers [`crate::Request::FindAbsentManifests`] over the leaf's own connection.
//!
//! So the commits of a removed tree or of a refused token can be checked, and a thousand idle identities need not connect.

use std::collections::{HashSet, VecDeque};

use weir_format::limits::MAX_FETCH_REFERENCE_COUNT;
use weir_format::{Id, Reference};

use crate::replica::Replica;
use crate::{ConnectionId, Message, Response, SyncError};

#[derive(Default)]
pub(super) struct AbsenceQueries {
    /// Only the first is in progress.
    queries: VecDeque<Query>,
    connection: Option<ConnectionId>,
    /// The manifests that the hub on `connection` has shown. A hub cannot lose one while it is connected.
    present_ids: HashSet<Id>,
    /// The id of the unanswered message, and the manifests that it names.
    page: Option<(u64, Vec<Id>)>,
}

struct Query {
    request_id: u64,
    remaining_ids: Vec<Id>,
    absent_ids: Vec<Id>,
}

impl AbsenceQueries {
    pub(super) fn add_request(&mut self, request_id: u64, ids: Vec<Id>) {
        self.queries.push_back(Query {
            request_id,
            remaining_ids: ids,
            absent_ids: Vec::new(),
        });
    }

    pub(super) fn has_requests(&self) -> bool {
        !self.queries.is_empty()
    }

    pub(super) fn cancel_request(&mut self, request_id: u64) {
        if (self.queries.front()).is_some_and(|query| query.request_id == request_id) {
            self.page = None;
        }
        self.queries.retain(|query| query.request_id != request_id);
    }

    pub(super) fn fail_requests(&mut self, replica: &mut Replica, error: &SyncError) {
        self.page = None;
        for query in self.queries.drain(..) {
            replica.reply(query.request_id, Err(error.clone()));
        }
    }

    /// Answers the finished requests, and asks the hub on `connection` about the next page.
    pub(super) fn advance(&mut self, replica: &mut Replica, connection: Option<ConnectionId>) {
        if std::mem::replace(&mut self.connection, connection) != connection {
            self.present_ids = HashSet::new();
            if let (Some((_, ids)), Some(query)) = (self.page.take(), self.queries.front_mut()) {
                query.remaining_ids.extend(ids);
            }
        }
        while let (Some(connection), None, Some(query)) =
            (connection, &self.page, self.queries.front_mut())
        {
            let remaining_ids = std::iter::from_fn(|| query.remaining_ids.pop());
            let unknown_ids = remaining_ids.filter(|id| !self.present_ids.contains(id));
            let ids = Vec::from_iter(unknown_ids.take(MAX_FETCH_REFERENCE_COUNT));
            if ids.is_empty() {
                let mut query = self.queries.pop_front().expect("it is the first");
                query.absent_ids.sort_unstable();
                query.absent_ids.dedup();
                replica.reply(query.request_id, Ok(Response::Commits(query.absent_ids)));
                continue;
            }
            let request_id = replica.allocate_number();
            let message = Message::FindAbsent {
                request_id,
                references: ids.iter().copied().map(Reference::manifest).collect(),
            };
            replica.send(connection, &message);
            self.page = Some((request_id, ids));
        }
    }

    /// Returns whether `request_id` is that of the unanswered message.
    pub(super) fn handle_absent(&mut self, request_id: u64, absent: &[Reference]) -> bool {
        let Some((_, ids)) = self.page.take_if(|(id, _)| *id == request_id) else {
            return false;
        };
        let absent_ids = HashSet::<Id>::from_iter(absent.iter().map(|reference| reference.id));
        let query = self.queries.front_mut().expect("a page has a query");
        for id in ids {
            if absent_ids.contains(&id) {
                query.absent_ids.push(id);
            } else {
                self.present_ids.insert(id);
            }
        }
        true
    }
}
