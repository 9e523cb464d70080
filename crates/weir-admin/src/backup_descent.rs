//! Whether the tips and ledgers of a later consensus group descend from those of a backup.
//!
//! A hub's lineage cannot show that: it has the indexes of the hub's peers too, also those that a forced removal has lost.

use weir_consensus::ConsensusStatus;
use weir_format::{Artifact, Id, LedgerHead, parse_records};
use weir_node::{NodeError, WireClient};
use weir_protocol::{BranchMessage, BranchRecord, BranchState};
use weir_sync::{ListingQuery, Message, SyncError};

/// Whether the hub of the new connection `client` has a descendant of each tip and ledger head of `records`, except those
/// that `weir cluster rebuild` has given up. It asks nothing unless `group` is later than all of `records`.
pub(super) async fn descends_from_records(
    client: &mut WireClient,
    group: &ConsensusStatus,
    records: &[BranchRecord],
) -> Result<bool, NodeError> {
    let epoch = group.lineage.last().map_or(0, |&(epoch, _)| epoch);
    let is_waived = |record: &BranchRecord| record.position.epoch < group.min_epoch;
    if records.iter().any(|record| record.position.epoch >= epoch) || records.iter().all(is_waived)
    {
        return Ok(true);
    }
    let hub_records = loop {
        if let Message::Branch(BranchMessage::Records(records)) = client.receiver.receive().await? {
            break records;
        }
    };
    for record in records.iter().filter(|record| !is_waived(record)) {
        let hub_record = hub_records.iter().find(|own| own.branch == record.branch);
        let is_descendant = match record.state {
            BranchState::Tip(ancestor) => match hub_record.and_then(get_last_tip) {
                Some(tip) => tip == ancestor || is_ancestor(client, ancestor, tip).await?,
                None => false,
            },
            BranchState::Ledger(known) => {
                match hub_record.and_then(BranchRecord::get_ledger_head) {
                    Some(head) => head == known || is_earlier_page(client, known, head).await?,
                    None => false,
                }
            }
            BranchState::Unprotected | BranchState::AwaitingFirstTip => true,
        };
        if !is_descendant {
            return Ok(false);
        }
    }
    Ok(true)
}

fn get_last_tip(record: &BranchRecord) -> Option<Id> {
    record.get_tip().or(record.former_tip.as_deref().copied())
}

async fn is_ancestor(client: &mut WireClient, ancestor: Id, tip: Id) -> Result<bool, NodeError> {
    let request = Message::List {
        request_id: 0,
        query: ListingQuery::MergeBases([ancestor, tip]),
    };
    client.sender.send(&request).await?;
    loop {
        if let Message::Listing { listing, .. } = client.receiver.receive().await? {
            return Ok(listing.entries.iter().any(|&(base, _)| base == ancestor));
        }
    }
}

/// The hub's reply starts after `known` if that is on the chain of `head`, and otherwise at the first page.
async fn is_earlier_page(
    client: &mut WireClient,
    known: LedgerHead,
    head: LedgerHead,
) -> Result<bool, NodeError> {
    let known = Some(known);
    let request = Message::Branch(BranchMessage::FetchPages { head, known });
    client.sender.send(&request).await?;
    loop {
        if let Message::Branch(BranchMessage::Pages(pages)) = client.receiver.receive().await? {
            let pages = parse_records(pages).map_err(SyncError::from)?;
            let first_page = pages.first().map(|page| page.decode(&[]));
            return Ok(matches!(
                first_page.transpose().map_err(SyncError::from)?,
                Some(Artifact::LedgerPage(page)) if page.get_previous() == known
            ));
        }
    }
}
