//! I3 and I5 under a fault at every write and fsync.

use weir_format::Origin;
use weir_store::disk::{Disk, DiskOperation, MemoryDisk};
use weir_store::{Presence, StoreError};

use crate::support::{
    ORIGIN, Workload, append, create_finalized_disk, list_files, open, remove_index, try_open,
    zero_file,
};

const COMMIT_COUNT: usize = 36;

/// Delivers `workload` until an error, and returns the last sequence number that was reported durable.
fn deliver_until_error(workload: &Workload, disk: &MemoryDisk) -> u64 {
    let Ok((mut writer, _)) = try_open(disk) else {
        return 0;
    };
    let _ = workload.try_deliver(&mut writer);
    writer.store().get_durable_sequence(ORIGIN)
}

/// Reopens the store, checks it, and checks that what it then shows survives a power loss.
fn check_recovery(workload: &Workload, disk: &MemoryDisk, durable_sequence: u64) {
    let has_checkpoint = disk.read_file("checkpoint").is_ok();
    let (writer, report) = try_open(disk).unwrap();
    assert!(
        !(has_checkpoint && report.is_index_rebuilt),
        "a crash must not cost a rebuild of the index"
    );
    let recovered_sequence = writer.store().get_durable_sequence(ORIGIN);
    assert!(recovered_sequence >= durable_sequence);
    assert_eq!(report.lost_entry_count, 0);
    workload.check_store(writer.store(), disk);
    let synced_disk = disk.snapshot(0);
    let (mut writer, report) = try_open(&synced_disk).unwrap();
    assert_eq!(
        report.torn_tail_bytes, 0,
        "the first recovery removed the torn tail"
    );
    assert_eq!(
        writer.store().get_durable_sequence(ORIGIN),
        recovered_sequence
    );
    workload.deliver(&mut writer);
    workload.check_store(writer.store(), &synced_disk);
}

#[test]
fn a_crash_at_every_write_loses_nothing_that_was_durable() {
    check_crash_at_every_write(MemoryDisk::new);
}

#[test]
fn a_crash_at_every_write_of_a_finalized_hub_loses_nothing_that_was_durable() {
    check_crash_at_every_write(create_finalized_disk);
}

fn check_crash_at_every_write(create_disk: fn(u64) -> MemoryDisk) {
    let workload = Workload::generate(1, COMMIT_COUNT);
    for mutation_count in 0.. {
        for is_power_lost in [false, true] {
            let disk = create_disk(mutation_count);
            disk.crash_after(mutation_count);
            let durable_sequence = deliver_until_error(&workload, &disk);
            if !disk.has_crashed() {
                assert!(
                    mutation_count > 200,
                    "the workload made only {mutation_count} writes"
                );
                return;
            }
            if is_power_lost {
                disk.lose_power()
            } else {
                disk.crash()
            }
            check_recovery(&workload, &disk, durable_sequence);
        }
    }
}

#[test]
fn a_crash_at_every_write_of_a_recovery_loses_nothing() {
    let workload = Workload::generate(2, COMMIT_COUNT);
    for first_count in (20..200).step_by(7) {
        for second_count in 0..12 {
            let disk = MemoryDisk::new(first_count * 100 + second_count);
            disk.crash_after(first_count);
            let first_sequence = deliver_until_error(&workload, &disk);
            if first_count % 2 == 0 {
                disk.lose_power()
            } else {
                disk.crash()
            }
            disk.crash_after(second_count);
            let second_sequence = deliver_until_error(&workload, &disk);
            disk.lose_power();
            check_recovery(&workload, &disk, first_sequence.max(second_sequence));
        }
    }
}

#[test]
fn a_failed_write_or_fsync_is_never_reported_durable() {
    let workload = Workload::generate(3, COMMIT_COUNT);
    for operation in [DiskOperation::Sync, DiskOperation::Write] {
        for failing_index in 0..workload.batches.len() {
            // The failure hits either the flush of this batch, or the checkpoint after it.
            for hits_checkpoint in [false, true] {
                let disk = MemoryDisk::new(failing_index as u64);
                let mut writer = open(&disk);
                for records in &workload.batches[..=failing_index] {
                    writer.flush().unwrap();
                    writer.run_jobs().unwrap();
                    append(&mut writer, ORIGIN, records).unwrap();
                }
                if hits_checkpoint {
                    writer.flush().unwrap();
                    disk.fail_next(operation);
                    writer.request_checkpoint();
                    assert!(matches!(writer.run_jobs(), Err(StoreError::Io { .. })));
                    workload.deliver(&mut writer);
                } else {
                    disk.fail_next(operation);
                    assert!(matches!(writer.flush(), Err(StoreError::Failed { .. })));
                    assert_eq!(
                        writer.store().get_durable_sequence(ORIGIN),
                        failing_index as u64
                    );
                    assert!(
                        writer.begin_flush().is_none(),
                        "a failed fsync is never retried"
                    );
                    assert!(matches!(
                        append(&mut writer, Origin::LOCAL, &[]),
                        Err(StoreError::Failed { .. })
                    ));
                    assert!(writer.store().get_status().failure.is_some());
                }
                disk.crash();
                check_recovery(
                    &workload,
                    &disk,
                    writer.store().get_durable_sequence(ORIGIN),
                );
            }
        }
    }
}

#[test]
fn a_full_disk_refuses_writes_serves_reads_and_resumes() {
    let workload = Workload::generate(4, COMMIT_COUNT);
    for capacity_bytes in (0..120_000).step_by(1499) {
        for restarts in [false, true] {
            let disk = MemoryDisk::new(capacity_bytes);
            let mut writer = open(&disk);
            disk.set_capacity(Some(capacity_bytes));
            // A background job that finds the disk full stops nothing; a flush does.
            while workload.try_deliver(&mut writer) == Err(StoreError::DiskFull)
                && !writer.store().get_status().is_disk_full
            {}
            workload.check_visible_index(writer.store());
            if writer.store().get_status().is_disk_full {
                let staged = &workload.batches[writer.get_last_sequence(ORIGIN) as usize - 1];
                assert_ne!(
                    writer.store().get_presence(staged[0].reference()),
                    Ok(Presence::Absent)
                );
                assert_eq!(
                    append(&mut writer, Origin::LOCAL, &[]),
                    Err(StoreError::DiskFull)
                );
                assert_eq!(writer.flush(), Err(StoreError::DiskFull));
            }
            if restarts {
                disk.lose_power();
                disk.set_capacity(Some(0));
                let durable_sequence = writer.store().get_durable_sequence(ORIGIN);
                writer = open(&disk);
                assert!(writer.store().get_durable_sequence(ORIGIN) >= durable_sequence);
                workload.check_store(writer.store(), &disk);
            }
            disk.set_capacity(None);
            writer.flush().unwrap();
            workload.deliver(&mut writer);
            disk.lose_power();
            check_recovery(&workload, &disk, workload.batches.len() as u64);
        }
    }
}

/// Restarts on a full disk, and checks that the summaries alone then hold every frame that the restart published.
fn check_redundancy_on_full_disk(workload: &Workload, disk: &MemoryDisk) {
    disk.set_capacity(Some(0));
    let expected_sequence = open(disk).store().get_durable_sequence(ORIGIN);
    disk.write_back();
    list_files(disk, ".log")
        .iter()
        .for_each(|name| zero_file(disk, name));
    remove_index(disk);
    let (writer, report) = try_open(disk).unwrap();
    assert_eq!(
        (
            writer.store().get_durable_sequence(ORIGIN),
            report.lost_entry_count
        ),
        (expected_sequence, 0)
    );
    workload.check_visible_index(writer.store());
}

#[test]
fn a_restart_on_a_full_disk_keeps_two_copies_of_every_published_frame() {
    let workload = Workload::generate(5, COMMIT_COUNT);
    for capacity_bytes in (0..120_000).step_by(499) {
        for is_power_lost in [false, true] {
            let disk = MemoryDisk::new(capacity_bytes);
            let mut writer = open(&disk);
            disk.set_capacity(Some(capacity_bytes));
            while workload.try_deliver(&mut writer) == Err(StoreError::DiskFull)
                && !writer.store().get_status().is_disk_full
            {}
            if is_power_lost {
                disk.lose_power()
            } else {
                disk.crash()
            }
            check_redundancy_on_full_disk(&workload, &disk);
        }
    }
}

#[test]
fn a_disk_that_fills_during_a_power_loss_has_space_for_the_lost_summaries() {
    let workload = Workload::generate(6, COMMIT_COUNT);
    for mutation_count in 10..300 {
        let disk = MemoryDisk::new(mutation_count);
        disk.crash_after(mutation_count);
        deliver_until_error(&workload, &disk);
        disk.lose_power();
        check_redundancy_on_full_disk(&workload, &disk);
    }
}

#[test]
fn a_finished_segment_keeps_no_unused_reservation() {
    let disk = MemoryDisk::new(0);
    Workload::generate(7, 4 * COMMIT_COUNT).deliver(&mut open(&disk));
    let sizes = disk
        .list()
        .unwrap()
        .into_iter()
        .map(|name| disk.read_file(&name).unwrap().len() as u64);
    let unused_bytes = disk.get_used_bytes() - sizes.sum::<u64>();
    let options = weir_store::StoreOptions::for_simulation();
    assert!(
        unused_bytes <= 2 * u64::from(options.max_prewritten_bytes),
        "{unused_bytes} bytes are unused"
    );
}
