//! I1 and I2: verification of arriving records, and bounded delta chains.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::limits::MAX_DELTA_CHAIN_LENGTH;
use weir_format::{Artifact, FormatError, Origin, Record, encode_records};
use weir_store::disk::{Disk, DiskOperation, MemoryDisk};
use weir_store::{
    Arrival, Presence, Store, StoreError, StoreOptions, StoreWriter, UnverifiedRecords,
    VerifiedRecords, verify_log,
};

use crate::support::{ORIGIN, append, commit, make_blob, make_delta, open, remove_index};

fn make_versions(version_count: usize) -> Vec<Artifact> {
    let mut content = vec![0; 400];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    (0..version_count)
        .map(|version| make_blob([&content[..], &version.to_le_bytes()].concat()))
        .collect()
}

fn make_chain(versions: &[Artifact]) -> Vec<Record> {
    let deltas = versions
        .windows(2)
        .map(|pair| make_delta(&pair[1], &pair[0]));
    [Record::from_artifact(&versions[0])]
        .into_iter()
        .chain(deltas)
        .collect()
}

fn get_max_depth(store: &Store, versions: &[Artifact]) -> usize {
    let read_depth = |version: &Artifact| {
        let (content, depth) = store
            .read_blob_with_depth(version.reference().id)
            .unwrap()
            .unwrap();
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
        records
            .chunks(batch_size)
            .for_each(|batch| drop(commit(&mut writer, batch)));
        remove_index(&disk);
        for store in [writer.store(), open(&disk).store()] {
            assert_eq!(get_max_depth(store, &versions), MAX_DELTA_CHAIN_LENGTH);
            for (sequence, batch) in (1..).zip(records.chunks(batch_size)) {
                assert_eq!(
                    store
                        .read_batch(ORIGIN, sequence)
                        .unwrap()
                        .unwrap()
                        .parse_records()
                        .unwrap(),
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
        commit(
            &mut writer,
            &[
                make_delta(&pair[0], &versions[0]),
                make_delta(&pair[1], &pair[0]),
            ],
        );
    }
    assert_eq!(
        get_max_depth(writer.store(), &versions),
        MAX_DELTA_CHAIN_LENGTH
    );
}

#[test]
fn blobs_that_are_deltas_on_each_other_form_no_cycle() {
    let versions = make_versions(2);
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    commit(&mut writer, &make_chain(&versions));
    append(
        &mut writer,
        ORIGIN,
        &[make_delta(&versions[0], &versions[1])],
    )
    .unwrap();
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
    assert_eq!(
        store.verify_records(&records[2..]).unwrap_err(),
        StoreError::MissingBase(records[1].id)
    );
    verified.retain(|record| record.base().is_some());
    assert_eq!(
        writer.append(ORIGIN, 1, verified, Arrival::default()),
        Err(StoreError::MissingBase(records[0].id))
    );
    assert_eq!(
        (
            store.get_presence(records[1].reference()),
            writer.get_staged_bytes()
        ),
        (Ok(Presence::Absent), 0)
    );
    append(&mut writer, Origin::LOCAL, &records[..1]).unwrap();
    append(&mut writer, ORIGIN, &records[1..]).unwrap();
    assert_eq!(
        store.get_presence(records[2].reference()),
        Ok(Presence::Staged)
    );
}

#[test]
fn wrong_hashes_truncated_bodies_and_wrong_sequence_numbers_are_refused() {
    let mut records = make_chain(&make_versions(2));
    let mut writer = open(&MemoryDisk::new(0));
    let verified = writer.store().verify_records(&records).unwrap();
    let truncated = writer
        .store()
        .verify_body(verified.body().slice(..verified.body().len() - 1));
    assert!(matches!(
        truncated,
        Err(StoreError::Invalid(FormatError::Malformed { .. }))
    ));
    let expected = StoreError::OutOfOrder {
        origin: ORIGIN,
        sequence: 2,
        expected: 1,
    };
    assert_eq!(
        writer.append(ORIGIN, 2, verified, Arrival::default()),
        Err(expected)
    );
    records[1].id.0[0] ^= 1;
    assert!(matches!(
        writer.store().verify_records(&records),
        Err(StoreError::Invalid(FormatError::HashMismatch { .. }))
    ));
}

fn open_with_threads(disk: &MemoryDisk, verification_thread_count: usize) -> StoreWriter {
    let options = StoreOptions {
        verification_thread_count,
        verification_thread_bytes: 1,
        ..StoreOptions::for_simulation()
    };
    StoreWriter::open(Arc::new(disk.clone()), options)
        .unwrap()
        .0
}

fn verify_together(
    store: &Store,
    batches: &[Vec<Record>],
) -> Vec<Result<VerifiedRecords, StoreError>> {
    store.verify_bodies(
        batches
            .iter()
            .map(|records| UnverifiedRecords::parse(encode_records(records)))
            .collect(),
    )
}

/// Returns the versions of several files, and batches in which each is a delta on a random earlier version.
fn generate_edits(random: &mut ChaCha8Rng) -> (Vec<Artifact>, Vec<Vec<Record>>) {
    let mut files: Vec<Vec<Artifact>> = (0..5)
        .map(|_| {
            vec![make_blob(
                (0..2000).map(|_| random.random()).collect::<Vec<u8>>(),
            )]
        })
        .collect();
    let mut batches = vec![
        files
            .iter()
            .map(|versions| Record::from_artifact(&versions[0]))
            .collect::<Vec<_>>(),
    ];
    for _ in 0..40 {
        let mut records = Vec::new();
        for _ in 0..random.random_range(1..8) {
            let versions = &mut files[random.random_range(0..5)];
            let base = versions[versions.len().saturating_sub(3)..]
                .choose(random)
                .unwrap();
            let mut content = base.content().to_vec();
            let offset = random.random_range(0..content.len() - 8);
            content.splice(
                offset..offset + random.random_range(0..8),
                random.random::<[u8; 5]>(),
            );
            let version = make_blob(content);
            records.push(make_delta(&version, base));
            versions.push(version);
        }
        if random.random_bool(0.2) {
            records.extend(batches.choose(random).unwrap().choose(random).cloned());
        }
        batches.push(records);
    }
    (files.concat(), batches)
}

#[test]
fn any_grouping_of_batches_on_any_number_of_threads_stores_the_same_blobs() {
    for seed in 0..60 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (versions, batches) = generate_edits(random);
        let disk = MemoryDisk::new(seed);
        let mut writer = open_with_threads(&disk, random.random_range(1..5));
        for group in batches.chunks(random.random_range(1..20)) {
            for (result, expected) in verify_together(writer.store(), group)
                .into_iter()
                .zip(group)
            {
                let records = result.unwrap();
                assert_eq!(records.records(), expected);
                writer
                    .append(
                        ORIGIN,
                        writer.get_last_sequence(ORIGIN) + 1,
                        records,
                        Arrival::default(),
                    )
                    .unwrap();
            }
            if random.random() {
                writer.flush().unwrap();
            }
        }
        writer.flush().unwrap();
        remove_index(&disk);
        assert_eq!(
            get_max_depth(open(&disk).store(), &versions),
            MAX_DELTA_CHAIN_LENGTH,
            "seed {seed}"
        );
        assert_eq!(verify_log(&disk).unwrap().violations, [""; 0]);
    }
}

#[test]
fn an_invalid_record_fails_its_batch_on_any_thread_and_nothing_that_needs_that_batch_is_appended() {
    for seed in 0..200 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (_, mut batches) = generate_edits(random);
        let invalid_index = random.random_range(0..batches.len());
        let record_index = random.random_range(0..batches[invalid_index].len());
        batches[invalid_index][record_index].id.0[0] ^= 1;
        let disk = MemoryDisk::new(seed);
        let mut writer = open_with_threads(&disk, random.random_range(1..5));
        let store = writer.store().clone();
        for (index, result) in verify_together(&store, &batches).into_iter().enumerate() {
            match result {
                Err(StoreError::Invalid(FormatError::HashMismatch { .. })) => {
                    assert_eq!(index, invalid_index)
                }
                Err(error) => {
                    assert!(index > invalid_index && matches!(error, StoreError::MissingBase(_)))
                }
                Ok(records) => {
                    assert_ne!(index, invalid_index);
                    let has_bases = records
                        .cross_batch_bases()
                        .iter()
                        .all(|&id| store.read_blob(id).unwrap().is_some());
                    let result = writer.append(Origin::LOCAL, 0, records, Arrival::default());
                    assert!(result.is_ok() || !has_bases, "seed {seed}: {result:?}");
                }
            }
        }
        writer.flush().unwrap();
        assert_eq!(
            verify_log(&disk).unwrap().violations,
            [""; 0],
            "seed {seed}"
        );
    }
}

#[test]
fn a_long_chain_of_small_edits_is_shortened_without_whole_copies() {
    let mut content = vec![0; 20_000];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    let edit_content = |index: usize| {
        content[index * 300] ^= 1;
        make_blob(content.clone())
    };
    let versions: Vec<_> = (0..60).map(edit_content).collect();
    let mut writer = open(&MemoryDisk::new(0));
    make_chain(&versions)
        .chunks(1)
        .for_each(|batch| drop(commit(&mut writer, batch)));
    assert_eq!(
        get_max_depth(writer.store(), &versions),
        MAX_DELTA_CHAIN_LENGTH
    );
    let log_bytes = writer.store().get_status().log_bytes;
    assert!(log_bytes < 40_000, "the log has {log_bytes} bytes");
}

#[test]
fn the_local_copies_of_a_long_history_repeat_each_edit_a_few_times() {
    let mut content = vec![0; 64 << 10];
    let mut random = blake3::Hasher::new().finalize_xof();
    random.fill(&mut content);
    let edit_content = |index: usize| {
        random.fill(&mut content[index * 1000..][..100]);
        make_blob(content.clone())
    };
    let versions: Vec<_> = (0..60).map(edit_content).collect();
    let records = make_chain(&versions);
    let delta_bytes: usize = records[1..].iter().map(Record::get_encoded_length).sum();
    let mut writer = open(&MemoryDisk::new(0));
    commit(&mut writer, &records[..1]);
    let start_bytes = writer.store().get_status().log_bytes;
    for batch in records[1..].chunks(1) {
        commit(&mut writer, batch);
    }
    assert_eq!(
        get_max_depth(writer.store(), &versions),
        MAX_DELTA_CHAIN_LENGTH
    );
    let stored_bytes = (writer.store().get_status().log_bytes - start_bytes) as usize;
    assert!(
        stored_bytes < delta_bytes * 9 / 2,
        "{stored_bytes} bytes for {delta_bytes} of deltas"
    );
}

#[test]
fn only_an_identical_duplicate_is_taken_without_a_rebuild() {
    let mut records = make_chain(&make_versions(2));
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    commit(&mut writer, &records[..1]);
    append(&mut writer, ORIGIN, &records[1..]).unwrap();
    // A rebuild would read the base.
    disk.fail_next(DiskOperation::Read);
    writer.store().verify_records(&records[1..]).unwrap();
    assert!(
        disk.open("0000000001.log")
            .unwrap()
            .read_exact_at(&mut [0], 0)
            .is_err()
    );
    let mut payload = records[1].payload.to_vec();
    *payload.last_mut().unwrap() ^= 1;
    records[1].payload = payload.into();
    assert!(matches!(
        writer.store().verify_records(&records[1..]),
        Err(StoreError::Invalid(_))
    ));
}
