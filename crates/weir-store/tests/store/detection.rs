//! Damage is known without a read of the artifact, and without waiting for the scrub.

use weir_format::Record;
use weir_store::disk::{Disk, MemoryDisk};
use weir_store::{Presence, verify_log};

use crate::damage::{create_synced_disk, repair_store};
use crate::support::{Workload, commit, list_files, make_blob, open, try_open, zero_file};

fn create_checkpointed_disk(workload: &Workload) -> MemoryDisk {
    let disk = create_synced_disk(workload);
    let mut writer = open(&disk);
    writer.request_checkpoint();
    writer.run_jobs().unwrap();
    disk
}

#[test]
fn every_start_reports_an_absent_or_truncated_segment_until_its_repair() {
    let workload = Workload::generate(12, 40);
    let original = create_checkpointed_disk(&workload);
    for name in list_files(&original, ".log") {
        for is_removed in [false, true] {
            let disk = original.snapshot(0);
            if is_removed {
                disk.remove(&name).unwrap();
            } else {
                disk.open(&name).unwrap().set_size(100).unwrap();
            }
            let (mut writer, report) = try_open(&disk).unwrap();
            let missing_count = report.missing_artifact_count;
            assert!(
                missing_count > 0 && writer.store().has_missing_data(),
                "{name}"
            );
            assert_eq!(writer.store().get_status().damaged_count, missing_count);
            writer.set_metadata("key", "a later write".into()).unwrap();
            writer.flush().unwrap();

            let (mut writer, report) = try_open(&disk).unwrap();
            assert_eq!(report.missing_artifact_count, missing_count, "{name}");
            repair_store(&workload, &mut writer);
            assert!(!writer.store().has_missing_data());

            let (writer, report) = try_open(&disk).unwrap();
            assert_eq!(report.missing_artifact_count, 0);
            workload.check_store(writer.store(), &disk);
        }
    }
}

#[test]
fn a_start_lists_the_batches_of_a_segment_that_lost_both_files() {
    let disk = create_checkpointed_disk(&Workload::generate(12, 40));
    for suffix in [".log", ".summary"] {
        disk.remove(&list_files(&disk, suffix)[0]).unwrap();
    }
    assert!(!open(&disk).store().list_lost_batches(1).is_empty());
}

#[test]
fn damage_that_a_verification_reports_is_listed_at_the_next_scrub_step_or_start() {
    let workload = Workload::generate(13, 120);
    let original = create_checkpointed_disk(&workload);
    let name = list_files(&original, ".log")
        .into_iter()
        .nth_back(1)
        .unwrap();
    for restarts in [false, true] {
        let disk = original.snapshot(0);
        zero_file(&disk, &name);
        let mut writer = open(&disk);
        writer.request_scrub_step();
        writer.run_jobs().unwrap();
        assert_eq!(writer.store().get_status().damaged_count, 0);

        verify_log(&disk).unwrap().request_repair(&disk).unwrap();
        if restarts {
            writer = open(&disk);
        } else {
            writer.request_scrub_step();
        }
        writer.run_jobs().unwrap();
        // The report is consumed, so this start knows of the damage through a checkpoint.
        assert!(list_files(&disk, "damage-report").is_empty());
        let mut writer = open(&disk);
        repair_store(&workload, &mut writer);
        workload.check_store(writer.store(), &disk);
    }
}

#[test]
fn damage_that_a_read_finds_is_known_to_the_next_process() {
    let disk = MemoryDisk::new(0);
    let record = Record::from_artifact(&make_blob("content"));
    let mut writer = open(&disk);
    commit(&mut writer, std::slice::from_ref(&record));
    zero_file(&disk, &list_files(&disk, ".log")[0]);
    writer.store().read_blob(record.id).unwrap_err();
    writer.run_jobs().unwrap();
    assert_eq!(
        open(&disk).store().get_presence(record.reference()),
        Ok(Presence::Damaged)
    );
}
