//! A store whose index has version 1 opens without a rebuild.
//!
//! Release 0.3.0 wrote `fixtures/index-1`. It has one manifest for each time from 0 to 6, and a checkpoint after
//! the fifth. Those of times 5 and 6 are children of those of times 3, which is closed, and 4.

use weir_store::disk::{Disk, MemoryDisk};
use weir_store::{HeadQuery, Store};

use crate::support::{sync_all_files, try_open};

fn load_fixture() -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    for entry in std::fs::read_dir(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/index-1"
    ))
    .unwrap()
    {
        let entry = entry.unwrap();
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_all_at(&std::fs::read(entry.path()).unwrap(), 0)
            .unwrap();
    }
    sync_all_files(&disk);
    disk
}

fn check_heads(store: &Store) {
    let list_times = |open_only| {
        let heads = store
            .list_heads(
                HeadQuery {
                    open_only,
                    ..HeadQuery::default()
                },
                100,
            )
            .unwrap();
        assert!(heads.iter().all(|head| store.is_head(head.id).unwrap()));
        heads
            .iter()
            .map(|head| head.time_microseconds)
            .collect::<Vec<_>>()
    };
    assert_eq!(list_times(true), [0, 5]);
    assert_eq!(list_times(false), [2, 1, 0, 5, 6]);
    assert_eq!(store.get_status().head_count, 5);
}

#[test]
fn heads_are_unchanged_by_an_upgrade_that_loses_power_at_any_write() {
    for mutation_count in 0.. {
        let disk = load_fixture();
        let (mut writer, report) = try_open(&disk).unwrap();
        assert_eq!(
            (report.is_index_rebuilt, report.replayed_entry_count),
            (false, 2)
        );
        check_heads(writer.store());
        disk.crash_after(mutation_count);
        let result = writer.run_jobs();
        disk.lose_power();
        let (writer, report) = try_open(&disk).unwrap();
        check_heads(writer.store());
        if result.is_ok() {
            assert_eq!(
                (report.is_index_rebuilt, report.replayed_entry_count),
                (false, 0)
            );
            return;
        }
    }
}

#[test]
fn the_upgrade_notices_a_missing_segment() {
    let disk = load_fixture();
    disk.remove("0000000001.log").unwrap();
    let (writer, report) = try_open(&disk).unwrap();
    assert!(report.missing_artifact_count > 0 && writer.store().has_missing_data());
}

#[test]
fn an_upgraded_index_has_the_timeline_hash_of_a_rebuilt_one() {
    let [upgraded, rebuilt] = [false, true].map(|is_rebuilt| {
        let disk = load_fixture();
        if is_rebuilt {
            disk.remove("checkpoint").unwrap();
        }
        let (writer, _) = try_open(&disk).unwrap();
        writer.store().list_timeline_before(u64::MAX, 1).unwrap()[0]
            .timeline_hash
            .unwrap()
    });
    assert_eq!(upgraded, rebuilt);
}
