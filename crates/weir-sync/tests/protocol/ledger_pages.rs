//! Ledger queries on a hub that also stores the uncommitted pages of a deposed leader.

use std::sync::Arc;

use weir_format::{Artifact, Ledger, LedgerPage, Origin, Record};
use weir_store::disk::MemoryDisk;
use weir_store::{Arrival, StoreOptions, StoreWriter};

#[test]
fn ledger_query_reads_only_the_chain_of_its_head() {
    let disk = Arc::new(MemoryDisk::new(0));
    let (mut writer, _) = StoreWriter::open(disk, StoreOptions::for_leaf()).unwrap();
    // Either chain may be the committed one, so the result must not depend on the order of page ids.
    let chains = [["a1", "a2", "a3"], ["b1", "b2", "b3"]].map(|values| {
        let mut head = None;
        for value in values {
            let entries = [(b"key".to_vec(), value.into())];
            let page = LedgerPage::build(Ledger::Checks, head, &entries).unwrap();
            head = Some(page.to_head());
            let record = Record::from_artifact(&Artifact::LedgerPage(page));
            let records = writer.store().verify_records(&[record]).unwrap();
            writer
                .append(Origin::LOCAL, 0, records, Arrival::default())
                .unwrap();
        }
        (head.unwrap(), values)
    });
    writer.flush().unwrap();
    for (head, expected_values) in chains {
        let values = writer.store().find_ledger_values(head, b"key").unwrap();
        assert_eq!(values, expected_values);
    }
}
