//! The forms in which a scoped leaf stores what it fetches.

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::limits::MAX_DELTA_CHAIN_LENGTH;
use weir_format::{Kind, ManifestHeader, Origin, Record, encode_records};
use weir_store::disk::MemoryDisk;
use weir_store::{
    Arrival, Store, StoreError, StoreOptions, StoreWriter, SubscriptionOptions, VerifiedRecords,
    verify_log,
};

use crate::damage::repair_store;
use crate::support::{
    Workload, commit, create_finalized_disk, list_files, make_blob, make_delta, make_header,
    make_manifest, open, remove_index, scrub_store, sync_all_files,
};

fn verify_fetched(store: &Store, records: &[Record]) -> VerifiedRecords {
    store
        .verify_fetched(encode_records(records), Vec::new())
        .unwrap()
}

fn store_records(writer: &mut StoreWriter, records: VerifiedRecords) {
    writer
        .append(Origin::LOCAL, 0, records, Arrival::default())
        .unwrap();
    writer.flush().unwrap();
    writer.run_jobs().unwrap();
}

fn fetch_records(writer: &mut StoreWriter, records: &[Record]) {
    store_records(writer, verify_fetched(writer.store(), records));
}

fn open_leaf(disk: &MemoryDisk) -> StoreWriter {
    StoreWriter::open(Arc::new(disk.clone()), StoreOptions::for_leaf())
        .unwrap()
        .0
}

/// Returns the records of `file_count` blobs, and that of their manifest.
pub fn make_commit(file_count: usize) -> (Vec<Record>, Record) {
    let blobs =
        (0..file_count).map(|index| Record::from_artifact(&make_blob(format!("blob {index}"))));
    let blobs = Vec::from_iter(blobs);
    let contents = Vec::from_iter(blobs.iter().map(Record::reference));
    let manifest = make_manifest(&make_header("main", 0, &[]), &contents);
    (blobs, Record::from_artifact(&manifest))
}

pub fn count_summary_bytes(disk: &MemoryDisk) -> usize {
    let names = list_files(disk, ".summary");
    names
        .iter()
        .map(|name| disk.read_file(name).unwrap().len())
        .sum()
}

/// Flips a bit in the first occurrence of `pattern` in the first file with `suffix`.
pub fn damage_pattern(disk: &MemoryDisk, suffix: &str, pattern: &[u8]) {
    let name = &list_files(disk, suffix)[0];
    let content = disk.read_file(name).unwrap();
    let offset = content
        .windows(pattern.len())
        .position(|window| window == pattern);
    disk.flip_bit(name, offset.unwrap() as u64, 0).unwrap();
}

#[test]
fn the_entries_of_a_manifest_that_follows_its_blobs_are_stored_once() {
    let disk = MemoryDisk::new(0);
    let mut writer = open_leaf(&disk);
    let (blobs, manifest) = make_commit(1000);
    fetch_records(&mut writer, &blobs);
    let summary_bytes = count_summary_bytes(&disk);
    fetch_records(&mut writer, std::slice::from_ref(&manifest));
    assert_eq!(writer.store().is_visible(manifest.id), Ok(true));
    assert!(count_summary_bytes(&disk) < summary_bytes + 200);
}

#[test]
fn an_imported_commit_is_found_by_its_git_id_after_a_replay() {
    let git_id = "ab".repeat(20);
    let mut header = make_header("main", 0, &[]);
    header.extensions.insert(
        ManifestHeader::GIT_ID_EXTENSION.into(),
        git_id.clone().into(),
    );
    let manifest = Record::from_artifact(&make_manifest(&header, &[]));
    let (leaf_disk, hub_disk) = (MemoryDisk::new(0), create_finalized_disk(0));
    fetch_records(&mut open(&leaf_disk), std::slice::from_ref(&manifest));
    commit(&mut open(&hub_disk), std::slice::from_ref(&manifest));
    for (role, disk) in [("leaf", leaf_disk), ("hub", hub_disk)] {
        assert_eq!(
            open(&disk).store().find_imported(&git_id),
            Ok(Some(manifest.id)),
            "{role}"
        );
    }
}

#[test]
fn a_manifest_stays_deferred_if_a_blob_of_its_fetch_is_not_stored() {
    let disk = MemoryDisk::new(0);
    let mut writer = open_leaf(&disk);
    let (blobs, manifest) = make_commit(2);
    let id = manifest.id;
    let mut records = verify_fetched(writer.store(), &[&blobs[..], &[manifest]].concat());
    records.retain(|record| record.id != blobs[1].id);
    store_records(&mut writer, records);
    assert_eq!(writer.store().is_visible(id), Ok(false));
    let mut writer = open_leaf(&disk);
    assert_eq!(writer.store().is_visible(id), Ok(false));
    fetch_records(&mut writer, &blobs[1..]);
    assert_eq!(writer.store().is_visible(id), Ok(true));
}

#[test]
fn an_outline_does_not_show_a_manifest_whose_blob_was_in_a_lost_frame() {
    for is_manifest_damaged in [false, true] {
        let disk = MemoryDisk::new(0);
        let mut writer = open_leaf(&disk);
        let (blobs, manifest) = make_commit(1);
        fetch_records(&mut writer, &blobs);
        fetch_records(&mut writer, std::slice::from_ref(&manifest));
        sync_all_files(&disk);
        damage_pattern(&disk, ".log", &blobs[0].id.0);
        damage_pattern(&disk, ".summary", &blobs[0].id.0);
        if is_manifest_damaged {
            damage_pattern(&disk, ".log", &manifest.payload);
        }
        remove_index(&disk);
        let mut writer = open_leaf(&disk);
        let id = manifest.id;
        assert_eq!(writer.store().is_visible(id), Ok(false));
        fetch_records(&mut writer, &[blobs[0].clone(), manifest]);
        assert_eq!(writer.store().is_visible(id), Ok(true));
    }
}

#[test]
fn a_flipped_bit_in_either_file_hides_no_manifest_from_a_rebuilt_index() {
    let workload = Workload::generate(5, 20);
    let original = MemoryDisk::new(0);
    let mut writer = open(&original);
    for batch in &workload.batches {
        fetch_records(&mut writer, batch);
    }
    sync_all_files(&original);
    let expected_ids = Vec::from_iter(workload.compute_visible(workload.batches.len()).into_keys());
    let mut unreadable_manifest_count = 0;
    for name in [".log", ".summary"]
        .map(|suffix| list_files(&original, suffix))
        .concat()
    {
        for offset in (0..original.read_file(&name).unwrap().len() as u64).step_by(97) {
            let disk = original.snapshot(offset);
            disk.flip_bit(&name, offset, offset as u32 % 8).unwrap();
            remove_index(&disk);
            let mut writer = open(&disk);
            let timeline = writer.store().list_timeline_after(0, usize::MAX).unwrap();
            let mut visible_ids = Vec::from_iter(timeline.iter().map(|info| info.id));
            visible_ids.sort();
            assert_eq!(visible_ids, expected_ids, "{name} at {offset}");
            let visible_count = writer.store().get_visible_count();
            assert_eq!(verify_log(&disk).unwrap().visible_count, visible_count);
            scrub_store(&mut writer).unwrap();
            for (&reference, artifact) in &workload.artifacts {
                match writer.store().read_artifact(reference) {
                    Ok(actual) => assert_eq!(actual.as_ref(), Some(artifact)),
                    Err(error) => {
                        assert_eq!(error, StoreError::Damaged(reference));
                        unreadable_manifest_count += usize::from(reference.kind == Kind::Manifest);
                    }
                }
            }
            repair_store(&workload, &mut writer);
            assert_eq!(verify_log(&disk).unwrap().violations, [""; 0]);
        }
    }
    assert!(unreadable_manifest_count > 0, "no manifest had an outline");
}

#[test]
fn each_edit_of_a_file_is_stored_a_few_times_in_chains_of_bounded_length() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut content: Vec<u8> = (0..64 << 10).map(|_| random.random()).collect();
    let mut versions = vec![make_blob(content.clone())];
    let mut deltas = Vec::new();
    for index in 0..60 {
        random.fill(&mut content[index * 1000..][..100]);
        versions.push(make_blob(content.clone()));
        deltas.push(make_delta(&versions[index + 1], &versions[index]));
    }
    for batch_size in [1, 60] {
        let mut writer = open_leaf(&MemoryDisk::new(0));
        fetch_records(&mut writer, &[Record::from_artifact(&versions[0])]);
        let start_bytes = writer.store().get_status().log_bytes;
        for batch in deltas.chunks(batch_size) {
            fetch_records(&mut writer, batch);
        }
        let stored_bytes = (writer.store().get_status().log_bytes - start_bytes) as usize;
        assert!(
            stored_bytes < 3 * encode_records(&deltas).len(),
            "{stored_bytes}"
        );
        for version in &versions {
            let result = writer.store().read_blob_with_depth(version.reference().id);
            let (content, depth) = result.unwrap().unwrap();
            assert!(content == version.content() && depth <= MAX_DELTA_CHAIN_LENGTH);
        }
    }
}

/// Verifies a chain of manifests, newest first, each with one of `blobs` at the same path.
fn verify_chain(store: &Store, blobs: &[&Record]) {
    let header = make_header("main", 0, &[]);
    let manifests = (blobs.iter()).map(|blob| make_manifest(&header, &[blob.reference()]));
    verify_fetched(
        store,
        &Vec::from_iter(manifests.map(|manifest| Record::from_artifact(&manifest))),
    );
}

#[test]
fn the_last_subscriber_gets_only_the_newest_verified_blob_at_each_path() {
    let writer = open_leaf(&MemoryDisk::new(0));
    let store = writer.store();
    let content = Vec::from_iter((0..200).flat_map(|line| format!("line {line}\n").into_bytes()));
    let [root, superseded, latest] =
        ["", "a", "b"].map(|suffix| make_blob([&content, suffix.as_bytes()].concat()));
    let records = [
        Record::from_artifact(&root),
        make_delta(&superseded, &root),
        make_delta(&latest, &root),
    ];
    let options = SubscriptionOptions {
        min_entry_count: 3,
        send_timeout: Duration::MAX,
    };
    let [earlier, later] = [(); 2].map(|()| store.subscribe_to_blobs(options));
    for subscription in [later, earlier] {
        verify_chain(store, &[&records[1], &records[0]]);
        verify_chain(store, &[&records[2], &records[1], &records[0]]);
        // In the second case the selected blob is valid, and its reply is not.
        for (index, source_index) in [(2, 1), (1, 2)] {
            let mut wrong_records = records.clone();
            wrong_records[index].payload = records[source_index].payload.clone();
            let result = store.verify_fetched(encode_records(&wrong_records), Vec::new());
            assert!(result.is_err());
            assert_eq!(subscription.receive_blobs(Duration::ZERO), None);
        }
        assert_eq!(verify_fetched(store, &records).artifacts(), []);
        let blobs = subscription.receive_blobs(Duration::ZERO).unwrap();
        let blobs = Vec::from_iter(blobs.iter().map(|blob| (&blob.record, &blob.content)));
        assert_eq!(blobs, [(&records[2], latest.content())]);
    }
}

#[test]
fn fetches_continue_after_the_subscribers_end_or_its_send_timeout() {
    let writer = open_leaf(&MemoryDisk::new(0));
    let (store, (blobs, manifest)) = (writer.store(), make_commit(100));
    let fetch_blobs = || {
        verify_fetched(store, std::slice::from_ref(&manifest));
        (blobs.chunks(1)).for_each(|blob| drop(verify_fetched(store, blob)));
    };
    let subscribe = |send_timeout| {
        store.subscribe_to_blobs(SubscriptionOptions {
            min_entry_count: 0,
            send_timeout,
        })
    };
    std::thread::scope(|scope| {
        let subscription = subscribe(Duration::MAX);
        scope.spawn(fetch_blobs);
        subscription.receive_blobs(Duration::MAX).unwrap();
    });
    let subscription = subscribe(Duration::from_millis(1));
    fetch_blobs();
    let queued_blobs = subscription.receive_blobs(Duration::ZERO).unwrap();
    assert_eq!(
        Vec::from_iter(queued_blobs.iter().map(|blob| blob.content.to_vec())),
        Vec::from_iter((0..8).map(|index| format!("blob {index}").into_bytes()))
    );
}

#[test]
fn a_start_after_a_clone_does_not_repeat_its_promotion() {
    let disk = MemoryDisk::new(0);
    let options = StoreOptions {
        checkpoint_entry_count: 256,
        promotion_step_size: 16,
        ..StoreOptions::for_leaf()
    };
    let (mut writer, _) = StoreWriter::open(Arc::new(disk.clone()), options).unwrap();
    let (blobs, manifest) = make_commit(2000);
    // The checkpoint has the sum of the visible ids, which would otherwise be the id of `manifest`.
    let (_, empty_manifest) = make_commit(0);
    fetch_records(&mut writer, &[empty_manifest, manifest.clone()]);
    // A checkpoint begins as soon as these are published, before most of them are scanned.
    let records = verify_fetched(writer.store(), &blobs);
    writer
        .append(Origin::LOCAL, 0, records, Arrival::default())
        .unwrap();
    let job = writer.begin_flush().unwrap();
    writer.finish_flush(job.run()).unwrap();
    loop {
        while let Some(job) = writer.poll_job() {
            writer.finish_job(job.run()).unwrap();
        }
        if !writer.has_promotion_work() {
            break;
        }
        writer.promote().unwrap();
    }
    assert_eq!(writer.store().is_visible(manifest.id), Ok(true));
    let checkpoint = disk.read_file("checkpoint").unwrap();
    let is_deferred = checkpoint.windows(32).any(|window| window == manifest.id.0);
    assert!(!is_deferred);
}
