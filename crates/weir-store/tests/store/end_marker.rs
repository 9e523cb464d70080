//! `log-end` distinguishes the loss of the last frame from a torn write.

use weir_format::Record;
use weir_store::END_MARKER_NAME;
use weir_store::disk::{Disk, DiskOperation, MemoryDisk};

use crate::support::{commit, list_files, make_blob, open, try_open};

fn commit_blob(disk: &MemoryDisk, content: &str) {
    commit(
        &mut open(disk),
        &[Record::from_artifact(&make_blob(content))],
    );
    disk.write_back();
}

/// Overwrites the header of the last frame in both of its files.
fn destroy_last_frame(disk: &MemoryDisk) {
    for suffix in [".log", ".summary"] {
        let name = list_files(disk, suffix).pop().unwrap();
        let offset = memchr::memmem::rfind(&disk.read_file(&name).unwrap(), b"\xf5WF1").unwrap();
        let file = disk.open(&name).unwrap();
        file.write_all_at(&[0xff; 48], offset as u64).unwrap();
    }
    disk.write_back();
}

#[test]
fn a_failed_read_during_a_start_never_hides_the_loss_of_the_last_frame() {
    let original = MemoryDisk::new(0);
    commit_blob(&original, "content");
    destroy_last_frame(&original);
    for success_count in 0.. {
        // The seed chooses the error number.
        for seed in 0..8 {
            let disk = original.snapshot(seed);
            disk.fail_after(DiskOperation::Read, success_count);
            let result = try_open(&disk);
            let has_failed = !disk.has_pending_failure();
            disk.clear_failures();
            let (_, report) = result.or_else(|_| try_open(&disk)).unwrap();
            assert_eq!(
                report.lost_entry_count, 1,
                "seed {seed}, read {success_count}"
            );
            if !has_failed {
                return;
            }
        }
    }
}

#[test]
fn an_unreadable_marker_is_a_loss_only_if_the_last_frame_is_incomplete() {
    for is_destroyed in [false, true] {
        let disk = MemoryDisk::new(0);
        commit_blob(&disk, "content");
        if is_destroyed {
            destroy_last_frame(&disk);
        }
        disk.make_unreadable(END_MARKER_NAME, 0..usize::MAX)
            .unwrap();
        assert_eq!(open(&disk).has_lost_entries(), is_destroyed);
        disk.lose_power();
        assert_eq!(open(&disk).has_lost_entries(), is_destroyed);
    }
}

#[test]
fn the_loss_of_a_frame_that_only_a_start_has_published_is_reported() {
    let disk = MemoryDisk::new(0);
    commit_blob(&disk, "first");
    let old_marker = disk.read_file(END_MARKER_NAME).unwrap();
    commit_blob(&disk, "second");
    // The state after a crash between the fsync of the frame and the write of the marker.
    let file = disk.open(END_MARKER_NAME).unwrap();
    file.write_all_at(&old_marker, 0).unwrap();
    assert_eq!(try_open(&disk).unwrap().1.replayed_entry_count, 2);
    destroy_last_frame(&disk);
    assert_eq!(try_open(&disk).unwrap().1.lost_entry_count, 1);
}

fn destroy_marker(disk: &MemoryDisk) {
    let file = disk.open(END_MARKER_NAME).unwrap();
    file.write_all_at(&[0x5a; 12], 0).unwrap();
    disk.write_back();
}

/// The writer stages nothing between the starts, like a leaf whose full disk refuses its record of the loss.
#[test]
fn the_loss_of_the_last_frame_is_reported_after_damage_to_the_marker() {
    for starts_before_damage in [true, false] {
        // `None` destroys every byte.
        for bit_index in (0..96).map(Some).chain([None]) {
            let disk = MemoryDisk::new(0);
            commit_blob(&disk, "content");
            destroy_last_frame(&disk);
            if starts_before_damage {
                assert!(open(&disk).has_lost_entries());
                disk.write_back();
            }
            match bit_index {
                Some(index) => disk
                    .flip_bit(END_MARKER_NAME, index / 8, (index % 8) as u32)
                    .unwrap(),
                None => destroy_marker(&disk),
            }
            for _ in 0..2 {
                disk.lose_power();
                assert!(
                    open(&disk).has_lost_entries(),
                    "{starts_before_damage} {bit_index:?}"
                );
            }
        }
    }
}

#[test]
fn damage_to_the_marker_alone_is_no_loss() {
    let disk = MemoryDisk::new(0);
    commit_blob(&disk, "content");
    destroy_marker(&disk);
    assert!(!open(&disk).has_lost_entries());
}

#[test]
fn a_flipped_bit_of_the_marker_does_not_make_a_torn_write_a_loss() {
    let disk = MemoryDisk::new(0);
    commit_blob(&disk, "first");
    let old_marker = disk.read_file(END_MARKER_NAME).unwrap();
    commit_blob(&disk, "second");
    let file = disk.open(END_MARKER_NAME).unwrap();
    file.write_all_at(&old_marker, 0).unwrap();
    destroy_last_frame(&disk);
    disk.flip_bit(END_MARKER_NAME, 1, 0).unwrap();
    assert!(!open(&disk).has_lost_entries());
}
