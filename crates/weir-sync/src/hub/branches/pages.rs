//! Sends ledger pages to a scoped leaf, which has no feed.

use weir_format::{LedgerHead, Reference};
use weir_protocol::BranchMessage;
use weir_store::{Store, StoreError};

use crate::job::Output;
use crate::replica::Replica;
use crate::{ConnectionId, Message};

/// A reply ends at the page that takes its decoded size to this.
const MAX_REPLY_BYTES: usize = 256 << 10;

/// Answers a [`BranchMessage::FetchPages`].
pub(super) fn send_pages(
    replica: &mut Replica,
    connection: ConnectionId,
    head: LedgerHead,
    known: Option<LedgerHead>,
) {
    if !replica.begin_reply(connection) {
        return;
    }
    replica.spawn_requested_job(crate::JobClass::Fetch, connection, move |store| {
        // The store has recorded any damage for its repair, and the leaf asks again after an empty reply.
        let records = read_pages(store, head, known).unwrap_or_default();
        Output::ReplyRead {
            connection,
            message: Message::Branch(BranchMessage::Pages(records.into())),
        }
    });
}

/// Returns the records of the pages after `known`. After a rebuild that may be on another chain, and the result then
/// starts at the first page.
fn read_pages(
    store: &Store,
    head: LedgerHead,
    known: Option<LedgerHead>,
) -> Result<Vec<u8>, StoreError> {
    let mut page_number = match known {
        Some(known) if store.find_ledger_page_id(head, known.page_number)? == Some(known.id) => {
            known.page_number + 1
        }
        _ => 1,
    };
    let mut records = Vec::new();
    let mut content_bytes = 0;
    while content_bytes < MAX_REPLY_BYTES
        && let Some(id) = store.find_ledger_page_id(head, page_number)?
        && let Some(record) = store.read_whole_record(Reference::ledger_page(id))?
    {
        content_bytes += record.content_length as usize;
        record.write_to(&mut records);
        page_number += 1;
    }
    Ok(records)
}
