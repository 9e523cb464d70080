//! The requests that wait for a manifest which is only in another identity's outbox (I16).
//!
//! Its acknowledgement may have been lost, and its token revoked since. So the leaf also asks its hub, even without a
//! request: a withheld close closes no head, and a full replica's digest leaves those manifests out.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_format::limits::MAX_FETCH_REFERENCE_COUNT;
use weir_format::{Id, Reference};

use crate::replica::Replica;
use crate::{ConnectionId, Identity, Message, Response, Time};

const QUERY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct WithheldManifests {
    waiters: BTreeMap<u64, (Identity, Id)>,
    /// The request id and the manifests of the last query.
    query: Option<(u64, Vec<Id>)>,
    next_query_time: Time,
    /// The connection of the last query about all withheld manifests.
    queried_connection: Option<ConnectionId>,
}

impl WithheldManifests {
    pub(super) fn add_waiter(&mut self, request_id: u64, identity: Identity, id: Id) {
        self.waiters.insert(request_id, (identity, id));
    }

    pub(super) fn cancel_request(&mut self, request_id: u64) {
        self.waiters.remove(&request_id);
    }

    /// Answers the requests that need not wait any longer, and asks the hub on `connection` about the others.
    pub(super) fn advance(&mut self, replica: &mut Replica, connection: Option<ConnectionId>) {
        self.waiters.retain(|&request_id, &mut (identity, id)| {
            let is_withheld = replica.shared.is_withheld(id, identity);
            if !is_withheld {
                replica.reply(request_id, Ok(Response::Done));
            }
            is_withheld
        });
        let Some(connection) = connection else { return };
        let mut ids = Vec::new();
        if !self.waiters.is_empty() && replica.now >= self.next_query_time {
            ids.extend(self.waiters.values().map(|&(_, id)| id));
        } else if self.queried_connection != Some(connection)
            || replica.now >= self.next_query_time + replica.tuning.digest_interval
        {
            (self.next_query_time, self.queried_connection) = (replica.now, Some(connection));
            ids = replica.shared.list_withheld_manifests(Identity::LEAF);
        }
        if !ids.is_empty() {
            self.next_query_time = replica.now + QUERY_INTERVAL;
            ids.truncate(MAX_FETCH_REFERENCE_COUNT);
            let request_id = replica.allocate_number();
            let message = Message::FindAbsent {
                request_id,
                references: ids.iter().copied().map(Reference::manifest).collect(),
            };
            replica.send(connection, &message);
            self.query = Some((request_id, ids));
        }
    }

    /// Returns whether `request_id` is that of the last query.
    pub(super) fn handle_absent(
        &mut self,
        replica: &Replica,
        request_id: u64,
        absent: &[Reference],
    ) -> bool {
        let Some((_, mut ids)) = self.query.take_if(|(id, _)| *id == request_id) else {
            return false;
        };
        ids.retain(|&id| !absent.contains(&Reference::manifest(id)));
        replica.shared.write_unpublished().remove(&ids);
        true
    }
}
