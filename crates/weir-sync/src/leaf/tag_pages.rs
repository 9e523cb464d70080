//! Brings the whole ledger of tags to a scoped leaf, so that it resolves and lists tags without a hub.

use std::time::Duration;

use bytes::Bytes;
use weir_format::{Artifact, Ledger, LedgerHead, parse_records};
use weir_protocol::{BranchMessage, BranchRecord};
use weir_store::StoreError;

use crate::replica::{Replica, compute_backoff};
use crate::replication::store_fetched;
use crate::tips::TipTable;
use crate::{ConnectionId, Message, Time};

/// The delay after a reply that brought nothing.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The first and the greatest time for which a hub may send only empty replies. Each move for it doubles that.
const EMPTY_REPLY_TIMEOUTS: (Duration, Duration) =
    (Duration::from_secs(2), Duration::from_secs(120));

#[derive(Default)]
pub(super) struct TagPageFetcher {
    /// The last page that this process has received. Its chain is staged or durable.
    received_head: Option<LedgerHead>,
    /// The connection with the unanswered request.
    pending_connection: Option<ConnectionId>,
    next_request_time: Time,
    /// The consecutive empty replies of the current hub, and how many hubs the leaf has left for those.
    empty_reply_count: u32,
    move_count: u32,
}

impl TagPageFetcher {
    pub(super) fn reset_hub(&mut self) {
        self.pending_connection = None;
        self.move_count += u32::from(self.is_overdue());
        self.empty_reply_count = 0;
    }

    /// Whether the hub has answered without a page for too long, as one that cannot read its disk does.
    pub(super) fn is_overdue(&self) -> bool {
        let (min_timeout, max_timeout) = EMPTY_REPLY_TIMEOUTS;
        RETRY_DELAY * self.empty_reply_count
            > compute_backoff(min_timeout, self.move_count, max_timeout)
    }

    fn reset_failures(&mut self) {
        (self.empty_reply_count, self.move_count) = (0, 0);
    }

    /// Requests the next pages of the newest known record, unless the leaf has them all.
    pub(super) fn send_request(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        tips: &TipTable,
    ) {
        let name = BranchRecord::get_ledger_name(Ledger::Tags);
        let Some(head) = tips
            .get_newest(name)
            .and_then(BranchRecord::get_ledger_head)
        else {
            return self.reset_failures();
        };
        if self.received_head == Some(head) {
            return self.reset_failures();
        }
        if self.pending_connection.is_some() {
            return;
        }
        let is_complete =
            |head: &LedgerHead| replica.store.has_closure(head.reference()) == Ok(true);
        if is_complete(&head) {
            self.received_head = Some(head);
            self.reset_failures();
        } else if replica.now < self.next_request_time {
            replica.wake_at(self.next_request_time);
        } else {
            let shown_head = tips
                .get_durable(name)
                .and_then(BranchRecord::get_ledger_head);
            let known = self.received_head.or(shown_head.filter(is_complete));
            replica.send(
                connection,
                &Message::Branch(BranchMessage::FetchPages { head, known }),
            );
            self.pending_connection = Some(connection);
        }
    }

    /// Stores a reply. It has about 256 KiB and no deltas, so verifying it takes under a millisecond.
    pub(super) fn handle_pages(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        body: Bytes,
    ) {
        if self
            .pending_connection
            .take_if(|pending| *pending == connection)
            .is_none()
        {
            return;
        }
        let records = parse_records(body).map_err(StoreError::from);
        let records = match records.and_then(|records| replica.store.verify_records(&records)) {
            Ok(records) => records,
            Err(error) => return replica.refuse(connection, error.into()),
        };
        let last_head = match records.artifacts().last() {
            Some(Artifact::LedgerPage(page)) => Some(page.to_head()),
            _ => None,
        };
        match last_head {
            Some(_) => self.reset_failures(),
            None => self.empty_reply_count += 1,
        }
        store_fetched(replica, connection, records);
        match last_head {
            Some(head) if !replica.needs_artifact(head.reference()) => {
                self.received_head = last_head
            }
            _ => self.next_request_time = replica.now + RETRY_DELAY,
        }
    }
}
