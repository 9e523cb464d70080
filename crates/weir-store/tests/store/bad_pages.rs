//! One unreadable page never keeps a store from opening, and a device that fails every read never truncates its log.

use std::sync::Arc;

use weir_format::{Origin, Record};
use weir_store::disk::{Disk, MemoryDisk};
use weir_store::{StoreOptions, StoreWriter};

use crate::support::{
    ORIGIN, Workload, append, list_files, make_blob, open, remove_index, scrub_store,
    sync_all_files, try_open,
};

const PAGE_BYTES: usize = 4096;

/// Returns a disk with a partly used segment, and a pre-written one after it.
fn create_prewritten_disk(workload: &Workload) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    let options = StoreOptions {
        max_prewritten_bytes: 2 << 20,
        ..StoreOptions::for_leaf()
    };
    workload.deliver(
        &mut StoreWriter::open(Arc::new(disk.clone()), options)
            .unwrap()
            .0,
    );
    sync_all_files(&disk);
    assert_eq!(list_files(&disk, ".log").len(), 3);
    disk
}

#[test]
fn a_store_with_any_one_bad_page_opens_and_takes_writes() {
    let workload = Workload::generate(14, 40);
    let original = create_prewritten_disk(&workload);
    let record = Record::from_artifact(&make_blob("a later write"));
    let mut possible_loss_count = 0;
    for name in list_files(&original, ".log") {
        for offset in (0..original.get_size(&name).unwrap() as usize).step_by(PAGE_BYTES) {
            println!("{name} at {offset}");
            let disk = original.snapshot(0);
            disk.make_unreadable(&name, offset..offset + PAGE_BYTES)
                .unwrap();
            let (mut writer, report) = try_open(&disk).unwrap();
            possible_loss_count += usize::from(report.lost_entry_count > 0);
            append(&mut writer, Origin::LOCAL, std::slice::from_ref(&record)).unwrap();
            writer.flush().unwrap();
            scrub_store(&mut writer).unwrap();
            for is_readable_again in [false, true] {
                if is_readable_again {
                    disk.make_readable();
                }
                remove_index(&disk);
                let writer = open(&disk);
                assert_eq!(
                    writer.get_last_sequence(ORIGIN),
                    workload.batches.len() as u64
                );
                workload.check_visible_index(writer.store());
                assert_eq!(
                    writer.store().read_blob(record.id).unwrap().unwrap(),
                    "a later write"
                );
            }
        }
    }
    assert_eq!(
        possible_loss_count, 2,
        "a frame can start after the last one, or in the next segment"
    );
}

#[test]
fn a_frame_without_a_summary_survives_a_start_that_can_read_none_of_its_file() {
    let workload = Workload::generate(14, 40);
    let disk = create_prewritten_disk(&workload);
    let name = &list_files(&disk, ".log")[1];
    disk.remove(&name.replace(".log", ".summary")).unwrap();
    disk.make_unreadable(name, 0..usize::MAX).unwrap();
    assert!(try_open(&disk).unwrap_err().to_string().contains(name));
    disk.make_readable();
    assert_eq!(
        open(&disk).get_last_sequence(ORIGIN),
        workload.batches.len() as u64
    );
}

#[test]
fn a_bad_page_in_a_frame_without_a_summary_is_reported_as_loss() {
    let workload = Workload::generate(14, 40);
    let disk = create_prewritten_disk(&workload);
    let name = &list_files(&disk, ".log")[1];
    disk.remove(&name.replace(".log", ".summary")).unwrap();
    let last_offset = disk
        .read_file(name)
        .unwrap()
        .iter()
        .rposition(|&byte| byte != 0)
        .unwrap();
    let page_offset = last_offset - last_offset % PAGE_BYTES;
    disk.make_unreadable(name, page_offset..page_offset + PAGE_BYTES)
        .unwrap();
    let mut writer = open(&disk);
    assert!(writer.has_lost_entries());
    assert!(writer.get_last_sequence(ORIGIN) < workload.batches.len() as u64);
    writer.set_metadata("key", "a later write".into()).unwrap();
    writer.flush().unwrap();

    disk.make_readable();
    let writer = open(&disk);
    assert!(writer.has_lost_entries());
    workload.check_visible_index(writer.store());
    assert_eq!(writer.store().get_metadata("key").unwrap(), "a later write");
}
