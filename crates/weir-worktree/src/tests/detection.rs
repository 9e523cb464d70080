//! No edit is missed, by the scan or by the watcher.

use std::fs::{self, File};

use super::faults::FAULTS;
use super::fixture::{Fixture, make_files};
use crate::scan::Backlog;
use crate::state_directory::STATE_DIRECTORY;

const NO_CHANGES: [&str; 0] = [];

#[test]
fn an_edit_within_one_timestamp_tick_is_found() {
    for tick_nanoseconds in [4_000_000, 1_000_000_000, 2_000_000_000] {
        let mut fixture = Fixture::new(false);
        FAULTS.with_borrow_mut(|faults| faults.tick_nanoseconds = Some(tick_nanoseconds));
        for round in 0..20 {
            let id = fixture.store_files(
                None,
                &make_files(&[("a", &format!("{round:02} checked out"))]),
            );
            fixture.checkout(id).unwrap();
            for text in ["first edit ", "second edit"] {
                fixture.write("a", &format!("{round:02} {text}"));
                assert_eq!(
                    fixture.get_status_lines(),
                    ["modified a"],
                    "tick {tick_nanoseconds}"
                );
                fixture.commit(&[]).unwrap();
                assert_eq!(fixture.get_status_lines(), NO_CHANGES);
            }
        }
    }
}

#[test]
pub(super) fn an_edit_that_keeps_size_and_mtime_is_found() {
    let mut fixture = Fixture::with_files(true, &[("a", "old")]);
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    let modified = fs::metadata(fixture.get_path("a"))
        .unwrap()
        .modified()
        .unwrap();
    std::thread::sleep(std::time::Duration::from_millis(20));
    fixture.write("a", "new");
    File::open(fixture.get_path("a"))
        .unwrap()
        .set_modified(modified)
        .unwrap();
    assert_eq!(fixture.get_status_lines(), ["modified a"]);
}

#[test]
fn an_overflow_of_the_event_queue_loses_no_change() {
    let mut fixture = Fixture::with_files(true, &[("a", ""), ("b", ""), ("directory/c", "old")]);
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    let queue_limit = fs::read_to_string("/proc/sys/fs/inotify/max_queued_events").unwrap();
    let files = ["a", "b"].map(|path| File::open(fixture.get_path(path)).unwrap());
    for index in 0..=queue_limit.trim().parse::<usize>().unwrap().min(1 << 20) {
        files[index % 2]
            .set_modified(std::time::SystemTime::now())
            .unwrap();
    }
    fixture.write("directory/c", "new");
    fixture.write("new/d", "");
    assert_eq!(
        fixture.get_status_lines(),
        ["modified directory/c", "added new/d"]
    );
    fixture.write("new/e", "");
    assert_eq!(
        fixture.get_status_lines(),
        ["modified directory/c", "added new/d", "added new/e"]
    );
}

#[test]
fn running_out_of_watches_loses_no_change() {
    let mut fixture = Fixture::with_files(true, &[("a/file", "old"), ("b/file", "old")]);
    FAULTS.with_borrow_mut(|faults| faults.remaining_watch_count = Some(1));
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    assert_eq!(fixture.tree.detector.get_backlog(), Backlog::Unsupported);
    fixture.write("a/file", "new");
    fixture.write("b/file", "new");
    assert_eq!(
        fixture.get_status_lines(),
        ["modified a/file", "modified b/file"]
    );
}

#[test]
pub(super) fn a_write_through_another_hard_link_is_found() {
    let mut fixture = Fixture::with_files(true, &[("a", "old"), ("b", "old")]);
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    fs::hard_link(fixture.get_path("a"), fixture.get_path("inside")).unwrap();
    fixture.write("inside", "new");
    assert_eq!(fixture.get_status_lines(), ["modified a", "added inside"]);
    fixture.commit(&[]).unwrap();

    let outside_path = fixture.directory.path().join("outside");
    fs::hard_link(fixture.get_path("b"), &outside_path).unwrap();
    fs::write(&outside_path, "new").unwrap();
    fixture.commit(&[]).unwrap();
    fs::write(&outside_path, "newer").unwrap();
    assert_eq!(fixture.get_status_lines(), ["modified b"]);
}

#[test]
pub(super) fn a_tracked_file_in_an_ignored_directory_is_watched() {
    let mut fixture = Fixture::with_files(true, &[(".gitignore", "build/\n")]);
    fixture.write("build/deep/output", "");
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    let id = fixture.store_files(
        None,
        &make_files(&[(".gitignore", "build/\n"), ("build/deep/kept", "old")]),
    );
    fixture.checkout(id).unwrap();
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    fs::rename(
        fixture.get_path("build/deep"),
        fixture.get_path("build/moved"),
    )
    .unwrap();
    assert_eq!(fixture.get_status_lines(), ["deleted build/deep/kept"]);
}

#[test]
pub(super) fn ignore_rules_follow_git_and_weirignore_takes_precedence() {
    let rules = "*.log\n!keep.log\n/top\ncache/\n{a,b}\ndocs/**/*.tmp\n";
    let tracked = [
        (".gitignore", rules),
        (".weirignore", "!forced.log\nsecret\n"),
        ("sub/.gitignore", "!*.log\n"),
    ];
    let mut fixture = Fixture::with_files(true, &tracked);
    let ignored = [
        "x.log",
        "top",
        "deep/cache/keep.log",
        "{a,b}",
        "docs/x/y/z.tmp",
        "sub/secret",
        "sub/.git/config",
    ];
    let nested_tree = ["nested/.weir/state", "nested/file"];
    let included = [
        "a",
        "cache",
        "forced.log",
        "keep.log",
        "sub/top",
        "sub/x.log",
    ];
    for path in ignored.iter().chain(&nested_tree).chain(&included) {
        fixture.write(path, "");
    }
    assert_eq!(
        fixture.get_status_lines(),
        included.map(|path| format!("added {path}"))
    );
}

#[test]
pub(super) fn a_special_file_is_never_opened_or_committed() {
    let mut fixture = Fixture::with_files(false, &[("a", "old")]);
    fixture.remove(b"a");
    for path in ["a", "b", ".gitignore"] {
        rustix::fs::mkfifoat(rustix::fs::CWD, fixture.get_path(path), 0o644.into()).unwrap();
    }
    assert_eq!(fixture.get_status_lines(), ["deleted a"]);
}

#[test]
pub(super) fn a_damaged_index_changes_no_answer() {
    let mut fixture = Fixture::with_files(false, &[("a", "old"), ("directory/b", "old")]);
    fixture.flush();
    fixture.write("a", "committed");
    fixture.commit(&[]).unwrap();
    fixture.flush();
    fixture.write("directory/b", "new");
    let index_path = fixture.root.join(STATE_DIRECTORY).join("index");
    let index = fs::read(&index_path).unwrap();
    for offset in 0..index.len() {
        let mut damaged = index.clone();
        damaged[offset] ^= 0x10;
        fs::write(&index_path, damaged).unwrap();
        fixture.reopen();
        assert_eq!(
            fixture.get_status_lines(),
            ["modified directory/b"],
            "offset {offset}"
        );
    }
}
