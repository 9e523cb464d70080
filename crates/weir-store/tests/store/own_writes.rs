//! A leaf stores its own write once, although it comes back in its feed.

use weir_format::{Origin, Record};
use weir_store::disk::{Disk, MemoryDisk};

use crate::support::{ORIGIN, Workload, append, list_files, open, remove_index};

/// Writes each batch to the outbox, and then receives it.
fn create_leaf_disk(workload: &Workload) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    let mut writer = open(&disk);
    for records in &workload.batches {
        for origin in [Origin::OUTBOX, ORIGIN] {
            append(&mut writer, origin, records).unwrap();
            writer.flush().unwrap();
        }
        writer.run_jobs().unwrap();
    }
    disk
}

fn count_copies(disk: &MemoryDisk, record: &Record) -> usize {
    let log: Vec<u8> = list_files(disk, ".log")
        .iter()
        .flat_map(|name| disk.read_file(name).unwrap())
        .collect();
    let encoded = weir_format::encode_records(std::slice::from_ref(record));
    log.windows(encoded.len())
        .filter(|&window| window == encoded)
        .count()
}

#[test]
fn its_blobs_are_in_the_log_once_and_every_batch_can_be_relayed_whole() {
    let workload = Workload::generate(15, 40);
    let disk = create_leaf_disk(&workload);
    for records in &workload.batches {
        let write_count = workload
            .batches
            .iter()
            .filter(|other| other[0] == records[0])
            .count();
        assert_eq!(count_copies(&disk, &records[0]), write_count);
    }
    workload.check_store(open(&disk).store(), &disk);
    remove_index(&disk);
    workload.check_store(open(&disk).store(), &disk);
}

#[test]
fn its_batch_is_received_again_if_the_only_copy_is_in_a_lost_frame() {
    let workload = Workload::generate(15, 1);
    let disk = create_leaf_disk(&workload);
    for suffix in [".log", ".summary"] {
        disk.open(&list_files(&disk, suffix)[0])
            .unwrap()
            .write_all_at(&[0; 100], 0)
            .unwrap();
    }
    let mut writer = open(&disk);
    assert_eq!(writer.get_last_sequence(ORIGIN), 0);
    workload.deliver(&mut writer);
    workload.check_visible_index(writer.store());
}
