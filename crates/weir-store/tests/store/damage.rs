//! Damage to synced data is never served, never hides a manifest, and is repaired by id.

use weir_format::{Origin, Record};
use weir_store::disk::{Disk, MemoryDisk};
use weir_store::{Presence, StoreError, StoreWriter, verify_log};

use crate::support::{
    ORIGIN, Workload, append, commit, create_finalized_disk, list_files, make_blob, make_header,
    make_manifest, open, remove_index, scrub_store, sync_all_files, try_open, zero_file,
};

pub fn create_synced_disk(workload: &Workload) -> MemoryDisk {
    fill_disk(workload, MemoryDisk::new(0))
}

/// Returns one store whose summaries have whole manifests, and one with outlines.
pub fn create_synced_disks(workload: &Workload) -> [MemoryDisk; 2] {
    [MemoryDisk::new(0), create_finalized_disk(0)].map(|disk| fill_disk(workload, disk))
}

fn fill_disk(workload: &Workload, disk: MemoryDisk) -> MemoryDisk {
    workload.deliver(&mut open(&disk));
    sync_all_files(&disk);
    disk
}

/// Supplies whole records, as a peer would.
pub fn repair_store(workload: &Workload, writer: &mut StoreWriter) {
    let damaged = writer.store().list_damaged(None, usize::MAX);
    let records: Vec<_> = damaged
        .iter()
        .map(|reference| Record::from_artifact(&workload.artifacts[reference]))
        .collect();
    append(writer, Origin::LOCAL, &records).unwrap();
    assert_eq!(writer.flush().unwrap().artifacts, damaged);
    assert_eq!(writer.store().get_status().damaged_count, 0);
}

/// Opens a damaged store, and checks that nothing is hidden or wrong before and after the repair.
fn check_damaged_store(workload: &Workload, disk: &MemoryDisk) {
    let (mut writer, report) = try_open(disk).unwrap();
    assert_eq!(report.lost_entry_count, 0);
    if let Err(error) = scrub_store(&mut writer) {
        assert!(matches!(error, StoreError::Failed { .. }), "{error}");
        let report;
        (writer, report) = try_open(disk).unwrap();
        assert!(report.is_index_rebuilt);
    }
    assert_eq!(
        writer.store().get_durable_sequence(ORIGIN),
        workload.batches.len() as u64
    );
    workload.check_visible_index(writer.store());
    let is_damaged = writer.store().get_status().damaged_count > 0;
    assert_eq!(!verify_log(disk).unwrap().violations.is_empty(), is_damaged);
    for (&reference, artifact) in &workload.artifacts {
        match writer.store().read_artifact(reference) {
            Ok(actual) => assert_eq!(actual.as_ref(), Some(artifact)),
            Err(error) => {
                assert!(is_damaged, "the scrub missed the damage");
                assert_eq!(error, StoreError::Damaged(reference));
                assert_eq!(
                    writer.store().get_presence(reference),
                    Ok(Presence::Damaged)
                );
            }
        }
    }
    repair_store(workload, &mut writer);
    workload.check_store(writer.store(), disk);
    remove_index(disk);
    workload.check_store(open(disk).store(), disk);
}

#[test]
fn a_flipped_bit_anywhere_is_repaired_with_or_without_the_index() {
    let workload = Workload::generate(5, 20);
    for disk in create_synced_disks(&workload) {
        check_flipped_bits(&workload, &disk);
    }
}

fn check_flipped_bits(workload: &Workload, original: &MemoryDisk) {
    for name in original.list().unwrap() {
        let step = if name.ends_with(".run") { 2003 } else { 41 };
        for offset in (0..original.read_file(&name).unwrap().len() as u64).step_by(step) {
            println!("{name} at {offset}");
            let disk = original.snapshot(offset);
            disk.flip_bit(&name, offset, offset as u32 % 8).unwrap();
            if offset % 2 == 1 && !name.ends_with(".run") {
                remove_index(&disk);
            }
            check_damaged_store(workload, &disk);
        }
    }
}

#[test]
fn a_zeroed_truncated_or_missing_file_is_repaired() {
    let workload = Workload::generate(6, 30);
    for disk in create_synced_disks(&workload) {
        check_damaged_files(&workload, &disk);
    }
}

fn check_damaged_files(workload: &Workload, original: &MemoryDisk) {
    for name in original
        .list()
        .unwrap()
        .iter()
        .filter(|name| !name.starts_with("weir-store-format"))
    {
        for (fault_index, keeps_index) in (0..3).flat_map(|index| [(index, false), (index, true)]) {
            println!("{name}, fault {fault_index}");
            let disk = original.snapshot(0);
            let file = disk.open(name).unwrap();
            let size = file.get_size().unwrap();
            match fault_index {
                0 => file
                    .write_all_at(&vec![0; size as usize / 2], size / 4)
                    .unwrap(),
                1 => file.set_size(size / 2).unwrap(),
                _ => disk.remove(name).unwrap(),
            }
            sync_all_files(&disk);
            if !keeps_index {
                remove_index(&disk);
            }
            check_damaged_store(workload, &disk);
        }
    }
}

#[test]
fn the_scrub_restores_lost_summaries() {
    let disk = create_synced_disk(&Workload::generate(7, 30));
    let mut writer = open(&disk);
    let name = &list_files(&disk, ".summary")[0];
    let expected = disk.read_file(name).unwrap();
    disk.open(name).unwrap().set_size(100).unwrap();
    scrub_store(&mut writer).unwrap();
    assert_eq!(disk.snapshot(0).read_file(name).unwrap(), expected);
}

#[test]
fn a_frame_that_both_files_lose_is_reported_and_received_again() {
    let workload = Workload::generate(8, 30);
    for disk in create_synced_disks(&workload) {
        check_lost_first_frame(&workload, &disk);
    }
}

fn check_lost_first_frame(workload: &Workload, disk: &MemoryDisk) {
    for suffix in [".log", ".summary"] {
        disk.open(&list_files(disk, suffix)[0])
            .unwrap()
            .write_all_at(&[0; 600], 0)
            .unwrap();
    }
    remove_index(disk);
    let (mut writer, report) = try_open(disk).unwrap();
    assert!(report.lost_entry_count > 0);
    writer.request_checkpoint();
    writer.run_jobs().unwrap();
    let (mut writer, next_report) = try_open(disk).unwrap();
    assert_eq!(
        next_report.lost_entry_count, report.lost_entry_count,
        "a checkpoint does not settle the loss"
    );
    assert_eq!(
        writer.store().get_durable_sequence(ORIGIN),
        0,
        "the vector ends at the gap"
    );
    assert!(!verify_log(disk).unwrap().violations.is_empty());
    workload.deliver(&mut writer);
    assert_eq!(
        verify_log(disk).unwrap().violations,
        ["log entries 1 to 2 are lost"]
    );
    writer.mark_loss_resolved().unwrap();
    writer.flush().unwrap();
    workload.check_store(writer.store(), disk);
    remove_index(disk);
    workload.check_store(open(disk).store(), disk);
}

#[test]
fn the_scrub_finds_the_artifacts_and_batches_of_frames_that_both_files_lose_before_a_checkpoint() {
    let workload = Workload::generate(10, 30);
    for disk in create_synced_disks(&workload) {
        check_lost_segments(&workload, &disk);
    }
}

fn check_lost_segments(workload: &Workload, original: &MemoryDisk) {
    let mut writer = open(original);
    writer.request_checkpoint();
    writer.run_jobs().unwrap();
    for name in list_files(original, ".log") {
        let disk = original.snapshot(0);
        for name in [name.replace(".log", ".summary"), name] {
            zero_file(&disk, &name);
        }
        let mut writer = open(&disk);
        scrub_store(&mut writer).unwrap();
        assert!(writer.store().get_status().damaged_count > 0);
        workload.check_visible_index(writer.store());
        // A delta on a lost base is readable again once the base is repaired.
        repair_store(workload, &mut writer);
        for (&reference, artifact) in &workload.artifacts {
            assert_eq!(
                writer.store().read_artifact(reference).unwrap().as_ref(),
                Some(artifact)
            );
        }
        let lost_batches = writer.store().list_lost_batches(usize::MAX);
        assert!(!lost_batches.is_empty() && !writer.can_resolve_loss());
        let unreplicated = writer
            .store()
            .list_unreplicated_artifacts(&lost_batches.iter().copied().collect())
            .unwrap();
        let peer = open(&original.snapshot(0));
        let (lost, kept): (Vec<_>, Vec<_>) = (1..=peer.get_last_sequence(ORIGIN))
            .map(|sequence| peer.store().read_batch(ORIGIN, sequence).unwrap().unwrap())
            .partition(|batch| lost_batches.contains(&(ORIGIN, batch.sequence)));
        let kept_records: Vec<_> = kept
            .iter()
            .flat_map(|batch| batch.parse_records().unwrap())
            .collect();
        for batch in lost {
            for reference in batch.parse_records().unwrap().iter().map(Record::reference) {
                let is_carried = kept_records
                    .iter()
                    .any(|record| record.reference() == reference);
                assert!(
                    is_carried || unreplicated.contains(&reference),
                    "{reference} is in no batch"
                );
            }
            let records = writer.store().verify_body(batch.body.clone()).unwrap();
            writer
                .replace_batch(ORIGIN, batch.sequence, records, Default::default())
                .unwrap();
            writer.flush().unwrap();
            assert_eq!(
                writer.store().read_batch(ORIGIN, batch.sequence),
                Ok(Some(batch))
            );
        }
        assert_eq!(writer.store().list_lost_batches(1), []);
        writer.mark_loss_resolved().unwrap();
        writer.flush().unwrap();
        remove_index(&disk);
        let (writer, report) = try_open(&disk).unwrap();
        assert_eq!(
            (report.lost_entry_count, writer.store().get_vector()),
            (0, peer.store().get_vector())
        );
        workload.check_visible_index(writer.store());
    }
}

#[test]
fn resolving_a_loss_writes_again_the_metadata_that_only_the_checkpoint_holds() {
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    writer.set_metadata("key", "value".into()).unwrap();
    writer.flush().unwrap();
    let first_frames = [".log", ".summary"].map(|suffix| {
        let name = list_files(&disk, suffix).remove(0);
        (disk.read_file(&name).unwrap().len(), name)
    });
    writer.request_checkpoint();
    commit(&mut writer, &[Record::from_artifact(&make_blob("content"))]);
    for (length, name) in first_frames {
        disk.open(&name)
            .unwrap()
            .write_all_at(&vec![0; length], 0)
            .unwrap();
    }
    scrub_store(&mut writer).unwrap();
    assert!(writer.can_resolve_loss());
    writer.mark_loss_resolved().unwrap();
    writer.flush().unwrap();
    remove_index(&disk);
    let (writer, report) = try_open(&disk).unwrap();
    assert_eq!(
        (report.lost_entry_count, writer.store().get_metadata("key")),
        (0, Some("value".into()))
    );
}

#[test]
fn a_log_that_ends_before_its_checkpoint_is_reported_as_loss() {
    let workload = Workload::generate(9, 30);
    let disk = create_synced_disk(&workload);
    [".log", ".summary"]
        .iter()
        .flat_map(|suffix| list_files(&disk, suffix))
        .for_each(|name| disk.remove(&name).unwrap());
    let (writer, report) = try_open(&disk).unwrap();
    assert!(report.lost_entry_count > 0 && report.is_index_rebuilt);
    assert!(writer.store().get_vector().is_empty());
}

#[test]
fn recorded_damage_survives_a_restart_and_blocks_its_batch_until_the_repair() {
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    let records = [
        Record::from_artifact(&make_blob("first blob")),
        Record::from_artifact(&make_blob("second blob")),
    ];
    commit(&mut writer, &records);
    let name = &list_files(&disk, ".log")[0];
    disk.flip_bit(name, disk.read_file(name).unwrap().len() as u64 - 1, 0)
        .unwrap();
    let mut writer = open(&disk);
    assert_eq!(
        writer.store().read_batch(ORIGIN, 1),
        Err(StoreError::Damaged(records[1].reference()))
    );
    writer.request_checkpoint();
    writer.run_jobs().unwrap();
    let mut writer = open(&disk);
    assert_eq!(
        writer.store().list_damaged(None, 10),
        [records[1].reference()]
    );
    commit(&mut writer, &records[1..]);
    assert_eq!(
        writer
            .store()
            .read_batch(ORIGIN, 1)
            .unwrap()
            .unwrap()
            .parse_records()
            .unwrap(),
        records
    );
}

#[test]
fn a_damaged_manifest_stays_deferred_until_its_repair_is_durable() {
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    let blob = make_blob("content");
    let manifest = Record::from_artifact(&make_manifest(
        &make_header("main", 0, &[]),
        &[blob.reference()],
    ));
    commit(&mut writer, std::slice::from_ref(&manifest));
    disk.write_back();
    for name in [".log", ".summary"].map(|suffix| list_files(&disk, suffix).remove(0)) {
        let content = disk.read_file(&name).unwrap();
        let offset = content
            .windows(32)
            .position(|window| window == manifest.id.0)
            .unwrap();
        disk.flip_bit(&name, offset as u64, 0).unwrap();
    }
    append(&mut writer, Origin::LOCAL, &[Record::from_artifact(&blob)]).unwrap();
    let job = writer.begin_flush().unwrap();
    append(&mut writer, Origin::LOCAL, std::slice::from_ref(&manifest)).unwrap();
    assert_eq!(writer.finish_flush(job.run()).unwrap().visible, []);
    assert_eq!(writer.flush().unwrap().visible, [manifest.id]);
}

#[test]
fn another_format_version_is_refused() {
    let disk = create_synced_disk(&Workload::generate(0, 1));
    disk.rename("weir-store-format-1", "weir-store-format-2")
        .unwrap();
    let expected = "unsupported store format: the store has version 2, and this release of weir reads version 1";
    assert_eq!(try_open(&disk).unwrap_err().to_string(), expected);
    assert_eq!(verify_log(&disk).unwrap_err().to_string(), expected);
}

#[test]
fn verification_reports_a_log_that_ends_before_its_checkpoint() {
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    let record = Record::from_content(weir_format::Kind::Blob, "content").unwrap();
    append(&mut writer, Origin::LOCAL, &[record]).unwrap();
    writer.flush().unwrap();
    writer.request_checkpoint();
    writer.run_jobs().unwrap();
    drop(writer);
    assert_eq!(verify_log(&disk).unwrap().violations, [""; 0]);
    remove_segments(&disk);
    let report = verify_log(&disk).unwrap();
    assert_eq!(report.violations, ["log entries 1 to 1 are lost"]);
    report.request_repair(&disk).unwrap();
    // The evidence lasts until a node has recorded the loss.
    assert_eq!(try_open(&disk).unwrap().1.lost_entry_count, 1);
    let (mut writer, report) = try_open(&disk).unwrap();
    assert_eq!(report.lost_entry_count, 1);
    writer
        .set_metadata("recovery", "incomplete".into())
        .unwrap();
    writer.flush().unwrap();
    assert_eq!(verify_log(&disk).unwrap().violations, [""; 0]);
}

#[test]
fn verification_reports_an_absent_segment_that_is_newer_than_the_checkpoint() {
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    let record = Record::from_content(weir_format::Kind::Blob, "content").unwrap();
    append(&mut writer, Origin::LOCAL, &[record]).unwrap();
    writer.flush().unwrap();
    drop(writer);
    remove_segments(&disk);
    assert!(
        !verify_log(&disk).unwrap().violations.is_empty(),
        "nothing in a store records a segment after its checkpoint"
    );
}

fn remove_segments(disk: &MemoryDisk) {
    for name in disk.list().unwrap() {
        if name.ends_with(".log") || name.ends_with(".summary") {
            disk.remove(&name).unwrap();
        }
    }
}

#[test]
fn verification_passes_once_the_loss_of_an_outbox_frame_is_resolved() {
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    for content in ["first", "second"] {
        let record = Record::from_content(weir_format::Kind::Blob, content).unwrap();
        append(&mut writer, Origin::OUTBOX, &[record]).unwrap();
        writer.flush().unwrap();
    }
    drop(writer);
    sync_all_files(&disk);
    for name in disk.list().unwrap() {
        if name.ends_with(".log") || name.ends_with(".summary") {
            disk.flip_bit(&name, 0, 0).unwrap();
        }
    }
    assert!(!verify_log(&disk).unwrap().violations.is_empty());
    let (mut writer, _) = try_open(&disk).unwrap();
    writer.mark_loss_resolved().unwrap();
    writer.flush().unwrap();
    assert_eq!(verify_log(&disk).unwrap().violations, [""; 0]);
}
