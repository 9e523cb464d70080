//! Both disks against one contract, and the faults of the in-memory disk.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use super::*;

fn check_contract(disk: &dyn Disk) {
    let file = disk.create("b").unwrap();
    file.write_all_at(b"abc", 2).unwrap();
    file.reserve(8192).unwrap();
    file.sync_data().unwrap();
    let mut buffer = [1; 5];
    file.read_uncached_at(&mut buffer, 0).unwrap();
    assert_eq!(&buffer, b"\0\0abc");
    assert_eq!(
        file.read_exact_at(&mut buffer, 1).unwrap_err().kind(),
        ErrorKind::UnexpectedEof
    );
    file.set_size(4).unwrap();

    disk.rename("b", "a").unwrap();
    assert_eq!(disk.open("b").unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(disk.open("a").unwrap().get_size().unwrap(), 4);
    assert_eq!(disk.create("a").unwrap().get_size().unwrap(), 0);
    let mut content = [1; 4];
    file.read_page(&mut content, 0).unwrap();
    assert_eq!(&content, b"\0\0ab");
    disk.create("c").unwrap();
    assert_eq!(disk.list().unwrap(), ["a", "c"]);
    disk.remove("a").unwrap();
    disk.sync_directory().unwrap();
    assert_eq!(disk.list().unwrap(), ["c"]);
}

fn create_synced_file(disk: &MemoryDisk) -> Arc<dyn DiskFile> {
    let file = disk.create("log").unwrap();
    file.write_all_at(&[1; 1536], 0).unwrap();
    file.sync_data().unwrap();
    disk.sync_directory().unwrap();
    file
}

#[test]
fn both_disks_keep_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    check_contract(&FileDisk::open(directory.path().join("new/store")).unwrap());
    check_contract(&MemoryDisk::new(0));
}

#[test]
fn power_loss_keeps_any_subset_of_unsynced_sectors() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let disk = MemoryDisk::new(seed);
        let file = create_synced_file(&disk);
        file.write_all_at(&[2; 1024], 512).unwrap();
        disk.create("unsynced").unwrap();
        disk.lose_power();
        assert!(file.sync_data().is_err());
        let content = disk.read_file("log").unwrap();
        assert_eq!(content[..512], [1; 512]);
        outcomes.insert((content[512], content[1024], disk.open("unsynced").is_ok()));
    }
    assert_eq!(outcomes.len(), 8);
}

#[test]
fn failed_sync_leaves_lost_writes_in_the_cache() {
    let mut loss_count = 0;
    for seed in 0..20 {
        let disk = MemoryDisk::new(seed);
        let file = create_synced_file(&disk);
        file.write_all_at(&[2], 0).unwrap();
        disk.fail_next(DiskOperation::Sync);
        file.sync_data().unwrap_err();
        file.sync_data().unwrap();
        let mut buffer = [0];
        file.read_exact_at(&mut buffer, 0).unwrap();
        assert_eq!(buffer, [2]);
        file.read_uncached_at(&mut buffer, 0).unwrap();
        assert_eq!(buffer[0], disk.snapshot(0).read_file("log").unwrap()[0]);
        loss_count += usize::from(buffer == [1]);
    }
    assert!(loss_count > 0);
}

#[test]
fn full_disk_refuses_growth_and_scheduled_crash_stops_everything() {
    let disk = MemoryDisk::new(0);
    let file = create_synced_file(&disk);
    disk.set_capacity(Some(0));
    assert_eq!(
        file.write_all_at(&[2; 8], 1532).unwrap_err().kind(),
        ErrorKind::StorageFull
    );
    disk.crash_after(1);
    file.write_all_at(&[3], 0).unwrap();
    assert!(file.sync_data().is_err() && disk.has_crashed() && disk.create("other").is_err());
    disk.crash();
    assert_eq!(disk.read_file("log").unwrap()[0], 3);
    assert_eq!(disk.snapshot(0).read_file("log").unwrap()[0], 1);
}

#[test]
fn only_a_synced_reservation_survives_a_power_loss() {
    let disk = MemoryDisk::new(0);
    let file = create_synced_file(&disk);
    file.reserve(2000).unwrap();
    file.sync_data().unwrap();
    file.reserve(3000).unwrap();
    disk.lose_power();
    disk.set_capacity(Some(0));
    let file = disk.open("log").unwrap();
    file.write_all_at(&[2; 10], 1990).unwrap();
    assert_eq!(
        file.write_all_at(&[2], 2000).unwrap_err().kind(),
        ErrorKind::StorageFull
    );
}

#[test]
fn an_existing_directory_and_new_files_are_closed_to_other_users() {
    use std::os::unix::fs::PermissionsExt;
    let directory = tempfile::tempdir().unwrap();
    let read_mode = |name| {
        directory
            .path()
            .join(name)
            .metadata()
            .unwrap()
            .permissions()
            .mode()
            & 0o777
    };
    std::fs::set_permissions(&directory, std::fs::Permissions::from_mode(0o755)).unwrap();
    FileDisk::open(&directory).unwrap().create("file").unwrap();
    assert_eq!([".", "file"].map(read_mode), [0o700, 0o600]);

    let file = FileDisk::open_read_only(&directory)
        .unwrap()
        .open("file")
        .unwrap();
    file.write_all_at(b"content", 0).unwrap_err();
}
