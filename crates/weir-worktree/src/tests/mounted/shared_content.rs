//! Files whose content several paths and trees share behave as if each had its own.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};

use memmap2::Mmap;

use super::run_mounted;
use crate::tests::fixture::Fixture;
use crate::tests::silent_writes::map_file;

#[test]
fn no_edit_changes_another_file_with_the_same_content() {
    run_mounted(|| {
        let paths = ["appended", "mapped", "reopened", "truncated", "unedited"];
        let fixture = Fixture::with_files(false, &paths.map(|path| (path, "old")));
        let readers = paths.map(|path| File::open(fixture.get_path(path)).unwrap());
        let file = File::options()
            .append(true)
            .open(fixture.get_path("appended"));
        file.unwrap().write_all(b" new").unwrap();
        map_file(&fixture, "mapped").copy_from_slice(b"new");
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&readers[2]);
        fs::write(format!("/proc/thread-self/fd/{descriptor}"), "other").unwrap();
        File::create(fixture.get_path("truncated")).unwrap();
        drop(readers);
        // This read then comes from the server.
        let unedited = File::open(fixture.get_path("unedited")).unwrap();
        rustix::fs::fadvise(unedited, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        assert_eq!(
            paths.map(|path| fs::read_to_string(fixture.get_path(path)).unwrap()),
            ["old new", "new", "other", "", "old"]
        );
    });
}

#[test]
fn an_earlier_reader_shares_the_content_inode_and_locks_of_a_later_writer() {
    run_mounted(|| {
        for is_committed in [false, true] {
            let mut fixture = Fixture::with_files(false, &[("file", "old")]);
            let path = fixture.get_path("file");
            if is_committed {
                fixture.write("file", "own");
            }
            let reader = File::open(&path).unwrap();
            if is_committed {
                fixture.commit(&[]).unwrap();
            }
            // SAFETY: nothing truncates the file.
            let mapping = unsafe { Mmap::map(&reader) }.unwrap();
            reader.lock().unwrap();

            let writer = File::options().write(true).open(&path).unwrap();
            assert!(matches!(
                writer.try_lock(),
                Err(fs::TryLockError::WouldBlock)
            ));
            writer.write_all_at(b"new", 0).unwrap();
            assert_eq!(std::io::read_to_string(&reader).unwrap(), "new");
            assert_eq!(&*mapping, b"new");
            assert_eq!(
                reader.metadata().unwrap().ino(),
                writer.metadata().unwrap().ino()
            );
            assert_eq!(fixture.get_status_lines(), ["modified file"]);
        }
    });
}

#[test]
fn each_store_through_a_mapping_of_a_new_file_is_found() {
    run_mounted(|| {
        let mut fixture = Fixture::new(false);
        fixture.write("file", "000");
        let mut mapping = map_file(&fixture, "file");
        for text in ["001", "002", "003"] {
            mapping.copy_from_slice(text.as_bytes());
            // Only a file that is older than this gets a fingerprint.
            std::thread::sleep(std::time::Duration::from_millis(50));
            assert_eq!(fixture.get_status_lines().len(), 1, "{text}");
            fixture.commit(&[]).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(50));
            assert_eq!(fixture.get_status_lines(), [""; 0]);
        }
        mapping.copy_from_slice(b"end");
        drop(mapping);
        assert_eq!(fixture.get_status_lines(), ["modified file"]);
        fixture.commit(&[]).unwrap();
        assert_eq!(fs::read(fixture.get_path("file")).unwrap(), b"end");
    });
}
