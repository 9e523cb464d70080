//! A tree beside the processes that use it, and beside its copies.

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use memmap2::Mmap;
use weir_format::Mode;

use super::faults::FAULTS;
use super::fixture::{Fixture, make_files};
use crate::disk::{FileSystem, evict_pages};
use crate::open_tree::OpenTree;
use crate::state_directory::STATE_DIRECTORY;

#[test]
fn a_file_that_is_open_or_mapped_is_replaced_and_others_are_overwritten() {
    let paths = ["mapped", "open", "unused"];
    let mut fixture = Fixture::with_files(false, &paths.map(|path| (path, "old")));
    let open_file = File::open(fixture.get_path("open")).unwrap();
    // SAFETY: nothing truncates the file, since both versions have the same length.
    let mapping = unsafe { Mmap::map(&File::open(fixture.get_path("mapped")).unwrap()) }.unwrap();
    let inode = fixture.get_path("unused").metadata().unwrap().ino();
    let files = make_files(&paths.map(|path| (path, "new")));
    let id = fixture.store_files(None, &files);
    fixture.flush();
    assert_eq!(fixture.checkout(id).unwrap(), 3);
    assert_eq!(fixture.read_disk(), files);
    assert_eq!(std::io::read_to_string(open_file).unwrap(), "old");
    assert_eq!(&*mapping, b"old");
    assert_eq!(fixture.get_path("unused").metadata().unwrap().ino(), inode);

    // The journal must know of the replacement, or its loss would pass for a deletion.
    fixture.remove(b"open");
    fixture.hide_last_change(b"");
    fixture.reboot();
    fixture.get_state();
    assert_eq!(fixture.read_disk(), files);
}

#[test]
fn every_file_is_replaced_where_mappings_are_invisible() {
    let mut fixture = Fixture::with_files(false, &[("a", "old")]);
    FAULTS.with_borrow_mut(|faults| faults.file_system = Some(FileSystem::Overlay));
    fixture.reopen();
    // No lease sees this descriptor, as none sees a mapping on overlayfs.
    let old_file =
        rustix::fs::open(fixture.get_path("a"), rustix::fs::OFlags::PATH, 0.into()).unwrap();
    let id = fixture.store_files(None, &make_files(&[("a", "new")]));
    fixture.checkout(id).unwrap();
    assert_eq!(rustix::fs::fstat(old_file).unwrap().st_nlink, 0);
}

#[test]
pub(super) fn the_current_directory_of_the_caller_stays_when_it_becomes_empty() {
    let mut fixture = Fixture::with_files(false, &[("a/current/file", ""), ("a/other/file", "")]);
    let metadata = fixture.get_path("a/current").metadata().unwrap();
    fixture.caller.current_directory = Some((metadata.dev(), metadata.ino()));
    let id = fixture.store_files(None, &make_files(&[]));
    fixture.checkout(id).unwrap();
    assert_eq!(
        ["a/current", "a/other"].map(|path| fixture.get_path(path).exists()),
        [true, false]
    );
}

#[test]
pub(super) fn new_files_follow_the_umask_of_the_caller() {
    for umask in [0o077, 0o002, 0] {
        let mut fixture = Fixture::new(false);
        fixture.caller.umask = Some(umask);
        let mut files = make_files(&[("a/file", "")]);
        files.insert(b"script".to_vec(), (Mode::Executable, Vec::new()));
        let id = fixture.store_files(None, &files);
        fixture.checkout(id).unwrap();
        let modes = ["a", "a/file", "script"]
            .map(|path| fixture.get_path(path).metadata().unwrap().mode() & 0o777);
        assert_eq!(modes, [0o777, 0o666, 0o777].map(|mode| mode & !umask));
    }
}

#[test]
fn a_commit_does_not_change_a_copy_made_with_hard_links() {
    let mut fixture = Fixture::with_files(false, &[("a", "")]);
    fixture.flush();
    let state = fixture.get_state();
    let copy_root = fixture.directory.path().join("copy");
    fs::create_dir_all(copy_root.join(STATE_DIRECTORY)).unwrap();
    for name in ["../../a", "index", "journal-0", "journal-1"] {
        let path = format!("{STATE_DIRECTORY}/{name}");
        fs::hard_link(fixture.root.join(&path), copy_root.join(&path)).unwrap();
    }
    fixture.write("b", "");
    let id = fixture.commit(&[]).unwrap();
    fixture.flush();
    fixture.reopen();
    assert_eq!(fixture.get_state().id, Some(id));

    fixture.root = copy_root;
    fixture.reopen();
    assert_eq!(fixture.get_state(), state);
    assert_eq!(fixture.get_status_lines(), [""; 0]);
}

#[test]
fn files_whose_pages_are_not_cached_are_overwritten_at_any_length() {
    // The fixture's own directory is in memory, where no page can be evicted.
    let directory = tempfile::tempdir().unwrap();
    let mut fixture = Fixture::new(false);
    fixture.root = directory.path().to_owned();
    OpenTree::create(&fixture.root, "main").unwrap();
    fixture.reopen();
    for (byte, length) in ('a'..).zip([100, 200, 50, 4096, 5000, 4097, 9000, 8192, 0]) {
        let files = make_files(&[("a", &byte.to_string().repeat(length))]);
        let id = fixture.store_files(None, &files);
        fixture.checkout(id).unwrap();
        assert_eq!(fixture.read_disk(), files);
        fixture.flush();
        evict_pages(File::open(fixture.get_path("a")).unwrap().as_fd()).unwrap();
    }
}
