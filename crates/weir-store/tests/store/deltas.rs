//! I1 and I2: verification of arriving records, and bounded delta chains.

use weir_format::limits::MAX_DELTA_CHAIN_LENGTH;
use weir_format::{Artifact, FormatError, Origin, Record};
use weir_store::disk::MemoryDisk;
use weir_store::{Arrival, Presence, Store, StoreError};

use crate::support::{ORIGIN, append, commit, make_blob, make_delta, open, remove_index};

fn make_versions(version_count: usize) -> Vec<Artifact> {
    let mut content = vec![0; 400];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    (0..version_count).map(|version| make_blob([&content[..], &version.to_le_bytes()].concat())).collect()
}

fn make_chain(versions: &[Artifact]) -> Vec<Record> {
    let deltas = versions.windows(2).map(|pair| make_delta(&pair[1], &pair[0]));
    [Record::from_artifact(&versions[0])].into_iter().chain(deltas).collect()
}

fn get_max_depth(store: &Store, versions: &[Artifact]) -> usize {
    let read_depth = |version: &Artifact| {
        let (content, depth) = store.read_blob_with_depth(version.reference().id).unwrap().unwrap();
        assert_eq!(&content, version.content());
        depth
    };
    versions.iter().map(read_depth).max().unwrap()
}

#[test]
fn each_receiver_bounds_its_chains_and_forwards_the_original_batches() {
    let versions = make_versions(200);
    let records = make_chain(&versions);
    for batch_size in [1, 7, 200] {
        let disk = MemoryDisk::new(0);
        let mut writer = open(&disk);
        records.chunks(batch_size).for_each(|batch| drop(commit(&mut writer, batch)));
        remove_index(&disk);
        for store in [writer.store(), open(&disk).store()] {
            assert_eq!(get_max_depth(store, &versions), MAX_DELTA_CHAIN_LENGTH);
            for (sequence, batch) in (1..).zip(records.chunks(batch_size)) {
                assert_eq!(
                    store.read_batch(ORIGIN, sequence).unwrap().unwrap().parse_records().unwrap(),
                    batch
                );
            }
            assert_eq!(
                store.read_whole_record(records[5].reference()),
                Ok(Some(Record::from_artifact(&versions[5])))
            );
        }
    }
}

#[test]
fn a_shallow_duplicate_of_a_base_does_not_hide_its_stored_depth() {
    let versions = make_versions(100);
    let mut writer = open(&MemoryDisk::new(0));
    commit(&mut writer, &make_chain(&versions[..2]));
    for pair in versions[1..].windows(2) {
        commit(&mut writer, &[make_delta(&pair[0], &versions[0]), make_delta(&pair[1], &pair[0])]);
    }
    assert_eq!(get_max_depth(writer.store(), &versions), MAX_DELTA_CHAIN_LENGTH);
}

#[test]
fn blobs_that_are_deltas_on_each_other_form_no_cycle() {
    let versions = make_versions(2);
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    commit(&mut writer, &make_chain(&versions));
    append(&mut writer, ORIGIN, &[make_delta(&versions[0], &versions[1])]).unwrap();
    assert_eq!(get_max_depth(writer.store(), &versions), 1);
    writer.flush().unwrap();
    assert_eq!(get_max_depth(open(&disk).store(), &versions), 1);
}

#[test]
fn a_delta_without_its_base_is_not_present() {
    let records = make_chain(&make_versions(3));
    let mut writer = open(&MemoryDisk::new(0));
    let store = writer.store().clone();
    let mut verified = store.verify_records(&records).unwrap();
    assert_eq!(store.verify_records(&records[2..]).unwrap_err(), StoreError::MissingBase(records[1].id));
    verified.retain(|record| record.base().is_some());
    assert_eq!(
        writer.append(ORIGIN, 1, verified, Arrival::default()),
        Err(StoreError::MissingBase(records[0].id))
    );
    assert_eq!(
        (store.get_presence(records[1].reference()), writer.get_staged_bytes()),
        (Ok(Presence::Absent), 0)
    );
    append(&mut writer, Origin::LOCAL, &records[..1]).unwrap();
    append(&mut writer, ORIGIN, &records[1..]).unwrap();
    assert_eq!(store.get_presence(records[2].reference()), Ok(Presence::Staged));
}

#[test]
fn wrong_hashes_truncated_bodies_and_wrong_sequence_numbers_are_refused() {
    let mut records = make_chain(&make_versions(2));
    let mut writer = open(&MemoryDisk::new(0));
    let verified = writer.store().verify_records(&records).unwrap();
    let truncated = writer.store().verify_body(verified.body().slice(..verified.body().len() - 1));
    assert!(matches!(truncated, Err(StoreError::Invalid(FormatError::Malformed { .. }))));
    let expected = StoreError::OutOfOrder { origin: ORIGIN, sequence: 2, expected: 1 };
    assert_eq!(writer.append(ORIGIN, 2, verified, Arrival::default()), Err(expected));
    records[1].id.0[0] ^= 1;
    assert!(matches!(
        writer.store().verify_records(&records),
        Err(StoreError::Invalid(FormatError::HashMismatch { .. }))
    ));
}
