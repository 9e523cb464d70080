//! One I/O error, at every operation in turn. A failed fsync leaves pages in the cache that count as clean and never
//! reach the device, so the next process must not take them for durable.

use weir_format::Record;
use weir_store::StoreError;
use weir_store::disk::{Disk, DiskOperation, MemoryDisk};

use crate::support::{
    ORIGIN, Workload, append, commit, list_files, make_blob, make_header, make_manifest, open,
    remove_index, scrub_store, try_open, zero_file,
};

/// The seed decides which sectors a failed fsync writes.
const SEED_COUNT: u64 = 8;

/// Restarts without a power loss. Then the files with `kept_suffix`, as the device holds them after the kernel's
/// writeback, must alone hold every batch that the restart shows.
fn check_device_copy(disk: &MemoryDisk, kept_suffix: &str, description: &str) {
    disk.crash();
    let expected_sequence = open(disk).store().get_durable_sequence(ORIGIN);
    disk.write_back();
    let device = disk.snapshot(0);
    remove_index(&device);
    for name in [".log", ".summary"]
        .iter()
        .flat_map(|suffix| list_files(&device, suffix))
    {
        if !name.ends_with(kept_suffix) {
            zero_file(&device, &name);
        }
    }
    let (writer, report) = try_open(&device).unwrap();
    let actual = (
        writer.store().get_durable_sequence(ORIGIN),
        report.lost_entry_count,
    );
    assert_eq!(actual, (expected_sequence, 0), "{description}");
}

/// Runs `run` on the disk from `prepare` with each of its fsyncs failing in turn.
fn check_every_fsync(
    kept_suffix: &str,
    prepare: impl Fn(&MemoryDisk),
    run: impl Fn(&MemoryDisk) -> Result<(), StoreError>,
) {
    for success_count in 0.. {
        for seed in 0..SEED_COUNT {
            let disk = MemoryDisk::new(seed);
            prepare(&disk);
            disk.fail_after(DiskOperation::Sync, success_count);
            let result = run(&disk);
            if disk.has_pending_failure() {
                assert!(success_count > 1, "only {success_count} fsyncs ran");
                return result.unwrap();
            }
            check_device_copy(
                &disk,
                kept_suffix,
                &format!("seed {seed}, fsync {success_count}"),
            );
        }
    }
}

/// Reaches the fsyncs of flushes, reservations, pre-writes, checkpoints, merges and the scrub.
fn deliver_and_scrub(workload: &Workload, disk: &MemoryDisk) -> Result<(), StoreError> {
    let (mut writer, _) = try_open(disk)?;
    workload.try_deliver(&mut writer)?;
    scrub_store(&mut writer)
}

#[test]
fn a_restart_after_a_failed_fsync_shows_only_frames_that_reach_the_log_on_the_device() {
    let workload = Workload::generate(11, 36);
    check_every_fsync(".log", |_| {}, |disk| deliver_and_scrub(&workload, disk));
}

#[test]
fn a_restart_after_a_failed_fsync_writes_again_the_summaries_that_the_device_lacks() {
    let workload = Workload::generate(11, 36);
    check_every_fsync(
        ".summary",
        |_| {},
        |disk| deliver_and_scrub(&workload, disk),
    );
}

#[test]
fn a_failed_fsync_of_a_summary_that_recovery_truncates_loses_no_summary() {
    let append_garbage_to_summary = |disk: &MemoryDisk| {
        commit(
            &mut open(disk),
            &[Record::from_artifact(&make_blob("content"))],
        );
        let file = disk.open(&list_files(disk, ".summary")[0]).unwrap();
        file.write_all_at(&[0xff; 100], file.get_size().unwrap())
            .unwrap();
        disk.crash();
    };
    check_every_fsync(".summary", append_garbage_to_summary, |disk| {
        try_open(disk).map(drop)
    });
}

#[test]
fn a_failed_read_during_a_replay_never_hides_a_visible_manifest() {
    let original = MemoryDisk::new(0);
    let mut writer = open(&original);
    // More references than one watch window holds, so that the gate must read the manifest again.
    let blobs: Vec<_> = (0..100)
        .map(|index| make_blob(format!("content {index}")))
        .collect();
    let references: Vec<_> = blobs.iter().map(|blob| blob.reference()).collect();
    let manifest = Record::from_artifact(&make_manifest(&make_header("main", 0, &[]), &references));
    commit(&mut writer, std::slice::from_ref(&manifest));
    append(
        &mut writer,
        ORIGIN,
        &blobs.iter().map(Record::from_artifact).collect::<Vec<_>>(),
    )
    .unwrap();
    assert_eq!(writer.flush().unwrap().visible, [manifest.id]);
    original.write_back();
    for success_count in 0.. {
        for seed in 0..SEED_COUNT {
            let disk = original.snapshot(seed);
            disk.fail_after(DiskOperation::Read, success_count);
            let result = try_open(&disk);
            let has_failed = !disk.has_pending_failure();
            disk.clear_failures();
            let (writer, _) = result.or_else(|_| try_open(&disk)).unwrap();
            assert_eq!(
                writer.store().is_visible(manifest.id),
                Ok(true),
                "seed {seed}, read {success_count}"
            );
            if !has_failed {
                return;
            }
        }
    }
}
