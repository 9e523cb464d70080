//! The outlines in a finalized hub's summaries. The tests of crashes, damage and mutations cover them too.

use std::sync::Arc;

use weir_format::{Artifact, Entry, FileState, Manifest, Mode, Record};
use weir_store::disk::MemoryDisk;
use weir_store::{
    Arrival, StoreError, StoreOptions, StoreWriter, VerifiedRecords, count_blocking_reads,
};

use crate::fetched::{count_summary_bytes, damage_pattern, make_commit};
use crate::support::{
    ORIGIN, append, commit, create_finalized_disk, make_header, remove_index, sync_all_files,
};

/// The most summary bytes of a frame with one outline.
const MAX_OUTLINED_FRAME_BYTES: usize = 250;

fn open_hub(disk: &MemoryDisk) -> StoreWriter {
    StoreWriter::open(Arc::new(disk.clone()), StoreOptions::for_hub())
        .unwrap()
        .0
}

fn stage_records(writer: &mut StoreWriter, records: VerifiedRecords) {
    let sequence = writer.get_last_sequence(ORIGIN) + 1;
    writer
        .append(ORIGIN, sequence, records, Arrival::default())
        .unwrap();
}

/// Stores `manifest` in a frame of its own, and returns whether the summary has only its outline.
fn commit_manifest(disk: &MemoryDisk, writer: &mut StoreWriter, manifest: &Record) -> bool {
    assert!(manifest.payload.len() > MAX_OUTLINED_FRAME_BYTES);
    let summary_bytes = count_summary_bytes(disk);
    commit(writer, std::slice::from_ref(manifest));
    count_summary_bytes(disk) - summary_bytes <= MAX_OUTLINED_FRAME_BYTES
}

/// Returns a manifest without a baseline that lists `blobs`.
fn make_full_manifest(parents: &[&Record], blobs: &[Record]) -> Record {
    let paths = Vec::from_iter((0..blobs.len()).map(|index| index.to_string()));
    let entries = paths.iter().zip(blobs).map(|(path, blob)| Entry {
        path: path.as_bytes(),
        file: Some(FileState {
            mode: Mode::File,
            content: blob.reference(),
        }),
    });
    let parent_ids = Vec::from_iter(parents.iter().map(|parent| parent.id));
    let manifest = Manifest::build(&make_header("main", 0, &parent_ids), entries).unwrap();
    Record::from_artifact(&Artifact::Manifest(manifest))
}

#[test]
fn a_hub_stores_the_entries_of_a_manifest_once_only_after_finalization() {
    let disk = MemoryDisk::new(0);
    let mut writer = open_hub(&disk);
    let (blobs, _) = make_commit(1000);
    let manifests = [100, 101, 1000].map(|count| make_full_manifest(&[], &blobs[..count]));
    commit(&mut writer, &blobs);
    assert!(!commit_manifest(&disk, &mut writer, &manifests[0]));
    writer.store().mark_finalized().unwrap();
    assert!(commit_manifest(&disk, &mut writer, &manifests[1]));
    let mut writer = open_hub(&disk);
    assert!(commit_manifest(&disk, &mut writer, &manifests[2]));
    assert_eq!(writer.store().get_visible_count(), 3);
}

#[test]
fn only_inherited_entries_may_exceed_the_lookup_budget_of_an_outline() {
    let disk = create_finalized_disk(0);
    let mut writer = open_hub(&disk);
    let (blobs, root) = make_commit(2 * StoreOptions::for_hub().promotion_step_size);
    commit(&mut writer, &blobs);
    assert!(!commit_manifest(&disk, &mut writer, &root));
    assert!(commit_manifest(
        &disk,
        &mut writer,
        &make_full_manifest(&[&root], &blobs)
    ));
    assert_eq!(writer.store().get_visible_count(), 2);
}

#[test]
fn concatenated_pushes_get_outlines_only_if_every_file_is_stored_or_among_them() {
    for has_every_blob in [false, true] {
        let disk = create_finalized_disk(0);
        let mut writer = open_hub(&disk);
        let (blobs, manifest) = make_commit(100);
        let earlier_manifest = make_full_manifest(&[], &blobs[..50]);
        let pushes = [
            &[&blobs[1..50], &[earlier_manifest][..]].concat()[..],
            &blobs[50..99],
            std::slice::from_ref(&manifest),
        ]
        .map(|records| writer.store().verify_records(records).unwrap());
        // These are staged after the verification.
        let staged_blobs = [blobs[0].clone(), blobs[99].clone()];
        append(
            &mut writer,
            ORIGIN,
            &staged_blobs[..1 + usize::from(has_every_blob)],
        )
        .unwrap();
        stage_records(&mut writer, VerifiedRecords::concatenate(pushes.into()));
        assert_eq!(
            writer.flush().unwrap().visible.len(),
            1 + usize::from(has_every_blob)
        );

        sync_all_files(&disk);
        damage_pattern(&disk, ".log", &manifest.payload);
        let writer = open_hub(&disk);
        assert_eq!(writer.store().is_visible(manifest.id), Ok(has_every_blob));
        assert_eq!(
            writer.store().read_artifact(manifest.reference()).err(),
            has_every_blob.then_some(StoreError::Damaged(manifest.reference()))
        );
    }
}

#[test]
fn a_hub_that_has_skipped_a_lost_frame_trusts_no_outline_and_writes_none() {
    let disk = create_finalized_disk(0);
    let mut writer = open_hub(&disk);
    let (blobs, manifest) = make_commit(100);
    commit(&mut writer, &blobs);
    assert!(commit_manifest(&disk, &mut writer, &manifest));
    sync_all_files(&disk);
    for suffix in [".log", ".summary"] {
        damage_pattern(&disk, suffix, &blobs[0].id.0);
    }
    remove_index(&disk);
    let mut writer = open_hub(&disk);
    assert_eq!(writer.store().is_visible(manifest.id), Ok(false));
    assert_eq!(commit(&mut writer, &blobs).visible, [manifest.id]);
    assert!(!commit_manifest(
        &disk,
        &mut writer,
        &make_full_manifest(&[], &blobs[..50])
    ));
}

#[test]
fn the_writer_neither_waits_for_the_disk_nor_needs_a_job_to_promote_a_large_outlined_manifest() {
    for is_cache_evicted in [false, true] {
        let disk = create_finalized_disk(0);
        let mut writer = open_hub(&disk);
        let (blobs, _) = make_commit(3000);
        let parent = make_full_manifest(&[], &[]);
        let child = make_full_manifest(&[&parent], &blobs);
        commit(&mut writer, &blobs);
        assert!(commit_manifest(&disk, &mut writer, &child));
        // Enough later records that the parent's summary is on another page than the outline.
        commit(&mut writer, &blobs);
        sync_all_files(&disk);
        if is_cache_evicted {
            disk.evict_cache();
            // Only the log's copy is cached.
            let store = writer.store();
            store.preload([child.reference()], |&reference| {
                store.read_artifact(reference)
            });
        }
        append(&mut writer, ORIGIN, &[parent]).unwrap();
        let result = writer.begin_flush().unwrap().run();
        let mut visible_count = 0;
        let read_count = count_blocking_reads(|| {
            visible_count = writer.finish_flush(result).unwrap().visible.len()
        });
        assert_eq!(
            (read_count, visible_count),
            (0, if is_cache_evicted { 1 } else { 2 })
        );
        writer.flush().unwrap();
        assert_eq!(writer.store().get_visible_count(), 2);
    }
}
