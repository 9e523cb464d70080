//! Files whose content several paths and trees share behave as if each had its own.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use memmap2::{Mmap, MmapMut};

use super::{lock_record, run_mounted, truncate_path};
use crate::mount::MIN_SEARCH_OPEN_COUNT;
use crate::tests::fixture::Fixture;
use crate::tests::silent_writes::map_file;

/// `munmap` writes dirty pages back under this process's mmap lock, which the server's threads may need meanwhile.
fn unmap_file(mapping: MmapMut) {
    mapping.flush().unwrap();
}

fn is_first_page_cached(file: &File) -> bool {
    // SAFETY: nothing truncates the file.
    let mapping = unsafe { Mmap::map(file) }.unwrap();
    let mut residency = 0;
    // SAFETY: the range has one page, for which `residency` has room.
    let status = unsafe { libc::mincore(mapping.as_ptr() as _, 1, &mut residency) };
    assert_eq!(status, 0);
    residency & 1 == 1
}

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
        let mut mapping = map_file(&fixture, "mapped");
        mapping.copy_from_slice(b"new");
        unmap_file(mapping);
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
fn open_fills_the_page_cache_from_the_object_unless_the_file_is_in_use() {
    run_mounted(|| {
        let paths = ["first", "mapped", "second"];
        let fixture = Fixture::with_files(false, &paths.map(|path| (path, "old")));
        // This read creates the object.
        assert_eq!(fs::read(fixture.get_path("first")).unwrap(), b"old");
        let file = File::open(fixture.get_path("second")).unwrap();
        assert!(is_first_page_cached(&file));
        assert_eq!(std::io::read_to_string(file).unwrap(), "old");

        let mut mapping = map_file(&fixture, "mapped");
        mapping.copy_from_slice(b"new");
        assert_eq!(fs::read(fixture.get_path("mapped")).unwrap(), b"new");
        unmap_file(mapping);
    });
}

#[test]
fn search_of_evicted_files_needs_few_read_requests() {
    run_mounted(|| {
        let paths = Vec::from_iter((0..400).map(|index| format!("d/{index}")));
        let files = Vec::from_iter(paths.iter().map(|path| (&**path, &**path)));
        let fixture = Fixture::with_files(false, &files);
        // Returns how many files were not cached after their `open`.
        let search_and_evict = || {
            let is_missed = |path: &&String| {
                let file = File::open(fixture.get_path(path)).unwrap();
                let is_cached = is_first_page_cached(&file);
                assert_eq!(std::io::read_to_string(&file).unwrap(), **path);
                rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
                !is_cached
            };
            paths.iter().filter(is_missed).count()
        };
        search_and_evict();
        let miss_count = search_and_evict();
        assert!(miss_count < paths.len() / 4, "miss_count = {miss_count}");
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
        unmap_file(mapping);
        assert_eq!(fixture.get_status_lines(), ["modified file"]);
        fixture.commit(&[]).unwrap();
        assert_eq!(fs::read(fixture.get_path("file")).unwrap(), b"end");
    });
}

/// Returns a tree with `file`, and that as a search has opened it.
fn open_during_search() -> (Fixture, File) {
    let paths = Vec::from_iter((0..=MIN_SEARCH_OPEN_COUNT).map(|index| format!("d/{index}")));
    let mut files = Vec::from_iter(paths.iter().map(|path| (&**path, "old")));
    files.push(("file", "old"));
    let fixture = Fixture::with_files(false, &files);
    for path in &paths {
        assert_eq!(fs::read(fixture.get_path(path)).unwrap(), b"old");
    }
    let file = File::open(fixture.get_path("file")).unwrap();
    (fixture, file)
}

#[test]
fn edit_of_a_file_that_a_search_has_open_reaches_that_reader_and_no_object() {
    type Edit = fn(&Path);
    let edits: [(Edit, &str); 3] = [
        (|path| fs::write(path, "new").unwrap(), "new"),
        (|path| truncate_path(path, 1), "o"),
        (
            |path| {
                fs::hard_link(path, path.with_extension("link")).unwrap();
                fs::write(path.with_extension("link"), "linked").unwrap();
            },
            "linked",
        ),
    ];
    run_mounted(|| {
        for (edit, expected) in edits {
            let (mut fixture, reader) = open_during_search();
            let path = fixture.get_path("file");
            reader.lock().unwrap();
            edit(&path);
            assert_eq!(fs::read_to_string(&path).unwrap(), expected);
            assert_eq!(fixture.get_status_lines()[0], "modified file");
            assert_eq!(std::io::read_to_string(&reader).unwrap(), expected);

            let other = File::open(&path).unwrap();
            assert!(other.try_lock_shared().is_err());
            drop(reader);
            other.lock().unwrap();
            let unedited = File::open(fixture.get_path("d/0")).unwrap();
            rustix::fs::fadvise(&unedited, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            assert_eq!(std::io::read_to_string(unedited).unwrap(), "old");
        }
    });
}

#[test]
fn record_lock_and_mapping_of_a_search_belong_to_the_file_that_a_writer_opens() {
    run_mounted(|| {
        let (fixture, reader) = open_during_search();
        // SAFETY: nothing truncates the file.
        let mapping = unsafe { Mmap::map(&reader) }.unwrap();
        lock_record(&reader, libc::F_RDLCK).unwrap();
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&reader);
        let descriptor_path = format!("/proc/thread-self/fd/{descriptor}");
        for path in [&fixture.get_path("file"), Path::new(&descriptor_path)] {
            let writer = File::options().write(true).open(path).unwrap();
            assert!(lock_record(&writer, libc::F_WRLCK).is_err());
            writer.write_all_at(b"new", 0).unwrap();
            assert_eq!(&*mapping, b"new");
        }
    });
}

#[test]
fn locks_are_shared_converted_awaited_and_interrupted() {
    run_mounted(|| {
        let fixture = Fixture::with_files(false, &[("file", "")]);
        let path = fixture.get_path("file");
        let [first, second] = [(); 2].map(|()| File::open(&path).unwrap());
        first.try_lock_shared().unwrap();
        second.try_lock_shared().unwrap();
        assert!(first.try_lock().is_err());
        // The failed conversion has released the first lock.
        second.try_lock().unwrap();
        let mut command = std::process::Command::new("flock");
        let status = command
            .args(["--timeout", "0.1"])
            .arg(&path)
            .arg("true")
            .status();
        assert_eq!(status.unwrap().code(), Some(1));
        std::thread::scope(|scope| {
            let waiter = scope.spawn(|| first.lock().unwrap());
            std::thread::sleep(std::time::Duration::from_millis(200));
            assert!(!waiter.is_finished());
            second.unlock().unwrap();
        });
        assert!(second.try_lock_shared().is_err());
    });
}
