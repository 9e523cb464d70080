//! The committed records of ledgers that a leaf's hub has named, and whose pages that hub could get from no peer.
//!
//! Each is in the store's metadata, so that it holds for an offline leaf too. It ends once the leaf shows a record that is
//! as new, or a later group has no such ledger.

use weir_format::Ledger;
use weir_protocol::BranchRecord;
use weir_store::{Store, StoreError};

use crate::replica::Replica;
use crate::tips::{decode_record, encode_record, read_branch_record};

fn make_key(name: &str) -> String {
    format!("missing-ledger/{name}")
}

fn read_missing_record(store: &Store, name: &str) -> Option<BranchRecord> {
    decode_record(&store.get_metadata(&make_key(name))?).ok()
}

fn write_value(replica: &mut Replica, name: &str, value: Vec<u8>) {
    // The disk is full, or the node is stopping. The next connection repeats the message.
    let _ = replica.write_entry(|writer| writer.set_metadata(&make_key(name), value.into()));
}

pub(crate) fn record_missing_ledger(replica: &mut Replica, record: &BranchRecord) {
    let earlier = read_missing_record(&replica.store, &record.branch);
    if record.get_ledger_head().is_some()
        && earlier.is_none_or(|earlier| earlier.position < record.position)
    {
        write_value(replica, &record.branch, encode_record(record));
    }
}

/// Ends the missing records of earlier groups than `epoch`, unless that has kept their ledgers among its `names`.
pub(crate) fn clear_dropped_ledgers(replica: &mut Replica, epoch: u64, names: &[String]) {
    for name in [Ledger::Tags, Ledger::Checks].map(BranchRecord::get_ledger_name) {
        let record = read_missing_record(&replica.store, name);
        if record.is_some_and(|record| record.position.epoch < epoch)
            && !names.iter().any(|other| other == name)
        {
            write_value(replica, name, Vec::new());
        }
    }
}

/// Fails if a hub has lost a page of `ledger` that the leaf of `store` lacks too. A list without it could be wrong.
pub fn require_complete_ledger(store: &Store, ledger: Ledger) -> Result<(), StoreError> {
    let name = BranchRecord::get_ledger_name(ledger);
    if let Some(missing) = read_missing_record(store, name)
        && let Some(head) = missing.get_ledger_head()
        && read_branch_record(store, name)?.is_none_or(|shown| shown.position < missing.position)
    {
        return Err(StoreError::Damaged(head.reference()));
    }
    Ok(())
}
