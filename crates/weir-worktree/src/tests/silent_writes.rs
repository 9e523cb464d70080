//! Writes that cause no event in the file's directory are found by the next command.

use std::fs::{self, File};
use std::time::{Duration, Instant};

use memmap2::MmapMut;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::faults::{FAULTS, HIDES_MOUNTS};
use super::fixture::{Fixture, assert_same_files, list_different_paths, make_files};
use super::operation::get_seed_count;
use crate::Error;
use crate::disk::FileSystem;

const NO_CHANGES: [&str; 0] = [];

/// Returns a shared mapping of `path`, whose descriptor is closed.
pub(super) fn map_file(fixture: &Fixture, path: &str) -> MmapMut {
    let path = fixture.get_path(path);
    // To the simulated fanotify, another thread is another process.
    let opener = std::thread::spawn(|| File::options().read(true).write(true).open(path));
    let file = opener.join().unwrap().unwrap();
    // SAFETY: only the test's thread uses the file, and it never truncates a mapped one.
    unsafe { MmapMut::map_mut(&file) }.unwrap()
}

pub(super) fn refresh_watcher(fixture: &mut Fixture) {
    let (scanner, watcher) = fixture.tree.create_scanner();
    watcher.refresh(scanner, Duration::ZERO).unwrap();
}

/// Lets the timestamps of all files age until they would prove the content.
fn wait_for_timestamps_to_age() {
    std::thread::sleep(Duration::from_millis(40));
}

/// Hashes the clean tree's files and watches them, and checks how many are left without a watch.
#[track_caller]
pub(super) fn watch_files(fixture: &mut Fixture, expected_unwatched_count: usize) {
    wait_for_timestamps_to_age();
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    refresh_watcher(fixture);
    assert_eq!(fixture.count_unwatched_files(), expected_unwatched_count);
}

fn write_through_new_link(fixture: &Fixture, path: &str, text: &str) {
    let outside_path = fixture.directory.path().join("outside");
    fs::hard_link(fixture.get_path(path), &outside_path).unwrap();
    fs::write(&outside_path, text).unwrap();
    fs::remove_file(outside_path).unwrap();
}

#[test]
pub(super) fn a_write_through_a_new_link_outside_the_tree_is_committed_with_other_edits() {
    let mut fixture = Fixture::with_files(true, &[("a", "old"), ("directory/b", "old")]);
    for text in ["first", "second"] {
        watch_files(&mut fixture, 0);
        fixture.write("a", text);
        write_through_new_link(&fixture, "directory/b", text);
        assert_eq!(
            fixture.get_status_lines(),
            ["modified a", "modified directory/b"]
        );
        let id = fixture.commit(&[]).unwrap();
        assert_same_files(
            &fixture.read_manifest_files(Some(id)),
            &fixture.read_disk(),
            text,
        );
    }
}

#[test]
pub(super) fn a_write_through_a_link_that_is_older_than_the_watcher_is_found() {
    let mut fixture = Fixture::with_files(true, &[("a", "old"), ("b", "old")]);
    let outside_path = fixture.directory.path().join("outside");
    fs::hard_link(fixture.get_path("a"), &outside_path).unwrap();
    watch_files(&mut fixture, 1);
    fs::write(&outside_path, "new").unwrap();
    assert_eq!(fixture.get_status_lines(), ["modified a"]);
}

#[test]
pub(super) fn a_write_through_a_mapping_is_found_whether_it_was_made_before_or_after_the_watch() {
    let mut fixture = Fixture::with_files(true, &[("after", "old"), ("before", "old")]);
    let mut early_mapping = map_file(&fixture, "before");
    watch_files(&mut fixture, 1);
    let mut late_mapping = map_file(&fixture, "after");
    watch_files(&mut fixture, 2);
    early_mapping[0] = b'x';
    late_mapping[0] = b'x';
    assert_eq!(
        fixture.get_status_lines(),
        ["modified after", "modified before"]
    );
    drop((early_mapping, late_mapping));
    fixture.commit(&[]).unwrap();
    watch_files(&mut fixture, 0);
}

#[test]
pub(super) fn a_write_through_a_mapping_that_changes_no_timestamp_is_found() {
    for should_watch in [true, false] {
        let mut fixture = Fixture::with_files(should_watch, &[("a", "old")]);
        let first_id = fixture.get_state().id.unwrap();
        let mut mapping = map_file(&fixture, "a");
        for byte in *b"123" {
            mapping[0] = byte;
            wait_for_timestamps_to_age();
            assert_eq!(fixture.get_status_lines(), ["modified a"]);
            let id = fixture.commit(&[]).unwrap();
            assert_same_files(
                &fixture.read_manifest_files(Some(id)),
                &fixture.read_disk(),
                "commit",
            );
            watch_files(&mut fixture, 0);
        }
        // The checkout replaces the mapped file, so the mapping no longer reaches the tree.
        fixture.checkout(first_id).unwrap();
        mapping[0] = b'4';
        drop(mapping);
        assert_eq!(fixture.get_status_lines(), NO_CHANGES);
        assert_eq!(fixture.read_disk(), make_files(&[("a", "old")]));
    }
}

#[test]
pub(super) fn a_write_through_a_mapping_that_was_read_first_is_found_on_tmpfs() {
    for should_watch in [true, false] {
        let mut fixture = Fixture::with_files(should_watch, &[("a", "old"), ("b", "old")]);
        FAULTS.with_borrow_mut(|faults| faults.file_system = Some(FileSystem::Memory));
        fixture.reopen();
        let other_id = fixture.store_files(None, &make_files(&[("a", "new")]));
        for _ in 0..2 {
            watch_files(&mut fixture, 0);
            let mut mapping = map_file(&fixture, "a");
            mapping[0] = std::hint::black_box(mapping[0]) + 1;
            drop(mapping);
            refresh_watcher(&mut fixture);
            assert!(matches!(
                fixture.checkout(other_id),
                Err(Error::UncommittedChanges(_))
            ));
            assert_eq!(fixture.get_status_lines(), ["modified a"]);
            fixture.commit(&[]).unwrap();
        }
        // A watched file is not read again.
        watch_files(&mut fixture, 0);
        let (scanner, detector) = fixture.tree.create_scanner();
        assert_eq!(
            detector.scan(scanner).unwrap().candidates.is_empty(),
            should_watch
        );
    }
}

#[test]
pub(super) fn a_silent_write_to_an_ignore_file_changes_what_is_ignored() {
    let mut fixture = Fixture::with_files(true, &[(".gitignore", "*.a\n")]);
    fixture.write("cache/.gitignore", "*\n");
    for path in ["deep/file.a", "cache/file"] {
        fixture.write(path, "");
    }
    watch_files(&mut fixture, 0);
    write_through_new_link(&fixture, "cache/.gitignore", ".*\n");
    assert_eq!(fixture.get_status_lines(), ["added cache/file"]);
    let mut mapping = map_file(&fixture, ".gitignore");
    mapping[2] = b'b';
    assert_eq!(
        fixture.get_status_lines(),
        [
            "modified .gitignore",
            "added cache/file",
            "added deep/file.a"
        ]
    );
}

#[test]
fn recently_changed_files_are_left_unwatched_unless_they_are_many() {
    for (file_count, expected_unwatched_count) in [(10, 10), (5000, 0)] {
        let paths: Vec<String> = (0..file_count).map(|index| index.to_string()).collect();
        let mut fixture = Fixture::with_files(
            true,
            &paths
                .iter()
                .map(|path| (path.as_str(), "old"))
                .collect::<Vec<_>>(),
        );
        wait_for_timestamps_to_age();
        assert_eq!(fixture.get_status_lines(), NO_CHANGES);
        let (scanner, watcher) = fixture.tree.create_scanner();
        watcher.refresh(scanner, Duration::from_secs(3600)).unwrap();
        assert_eq!(fixture.count_unwatched_files(), expected_unwatched_count);
        write_through_new_link(&fixture, "7", "new");
        assert_eq!(fixture.get_status_lines(), ["modified 7"]);
    }
}

#[test]
fn files_that_get_no_watch_are_examined_by_every_command() {
    check_files_without_watches(false);
}

/// A change of the global excludes causes such a scan.
#[test]
fn files_that_get_no_watch_after_a_full_scan_are_examined_by_every_command() {
    check_files_without_watches(true);
}

fn check_files_without_watches(should_scan_all: bool) {
    let paths = ["a", "b", "c", "d", "e", "f"];
    let mut fixture = Fixture::with_files(true, &paths.map(|path| (path, "old")));
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    if should_scan_all {
        fixture.tree.detector.mark_dirty(b"");
    }
    FAULTS.with_borrow_mut(|faults| faults.remaining_watch_count = Some(4));
    refresh_watcher(&mut fixture);
    FAULTS.with_borrow_mut(|faults| faults.remaining_watch_count = None);
    // The tree has returned half of the four watches that it got.
    watch_files(&mut fixture, 4);
    for path in &paths {
        write_through_new_link(&fixture, path, "new");
    }
    assert_eq!(
        fixture.get_status_lines(),
        paths.map(|path| format!("modified {path}"))
    );
}

#[test]
fn reading_more_files_than_the_queue_holds_loses_no_watch_and_no_write() {
    let queue_limit = fs::read_to_string("/proc/sys/fs/inotify/max_queued_events").unwrap();
    let file_count = queue_limit.trim().parse::<usize>().unwrap().min(1 << 15) / 2 + 100;
    let paths: Vec<String> = (0..file_count)
        .map(|index| format!("{}/{index}", index / 500))
        .collect();
    let mut fixture = Fixture::with_files(
        true,
        &paths
            .iter()
            .map(|path| (path.as_str(), "old"))
            .collect::<Vec<_>>(),
    );
    refresh_watcher(&mut fixture);
    let last_path = paths.last().unwrap();
    for path in &paths {
        fs::read(fixture.get_path(path)).unwrap();
    }
    let mut mapping = map_file(&fixture, last_path);
    refresh_watcher(&mut fixture);
    wait_for_timestamps_to_age();
    mapping[0] = b'x';
    write_through_new_link(&fixture, "0/0", "new");
    assert_eq!(
        fixture.get_status_lines(),
        ["modified 0/0".to_owned(), format!("modified {last_path}")]
    );
}

#[test]
fn a_checkout_with_more_events_than_the_queue_holds_loses_no_watch() {
    HIDES_MOUNTS.set(true);
    let paths: Vec<String> = (0..8000)
        .map(|index| format!("{}/{index}", index / 500))
        .collect();
    let mut fixture = Fixture::new(true);
    let [old_id, new_id] = ["old", "new"].map(|text| {
        let files = paths.iter().map(|path| (path.as_str(), text));
        fixture.store_files(
            None,
            &make_files(&Vec::from_iter(files.chain([("unchanged", "")]))),
        )
    });
    fixture.checkout(old_id).unwrap();
    watch_files(&mut fixture, 0);
    fixture.checkout(new_id).unwrap();
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    // A file without a matching index fingerprint is dirty instead of unwatched. Checkout leaves few such files.
    assert!(fixture.count_unwatched_files() >= paths.len() * 99 / 100);
    let watcher = fixture.get_watcher();
    for path in &paths {
        assert!(watcher.will_examine(path.as_bytes()), "{path}");
    }
    assert!(!watcher.will_examine(b"unchanged"));
}

#[test]
fn a_writer_that_opens_a_file_during_a_probe_succeeds_and_the_process_survives() {
    let fixture = Fixture::with_files(false, &[("a", "old")]);
    let (path, deadline) = (
        fixture.get_path("a"),
        Instant::now() + Duration::from_millis(300),
    );
    let file = File::open(&path).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while Instant::now() < deadline {
                File::options().write(true).open(&path).unwrap();
            }
        });
        while Instant::now() < deadline {
            crate::disk::has_writer(std::os::fd::AsFd::as_fd(&file)).unwrap();
        }
    });
}

#[test]
pub(super) fn random_silent_writes_match_the_content_on_disk() {
    const PATHS: [&str; 4] = ["left/a", "left/b", "right/a", "right/b"];
    for seed in 0..get_seed_count(20) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = Fixture::new(true);
        let mut id = fixture.store_files(None, &make_files(&PATHS.map(|path| (path, "00000000"))));
        fixture.checkout(id).unwrap();
        wait_for_timestamps_to_age();
        let mut mappings: Vec<MmapMut> = Vec::new();
        let swap_paths = |fixture: &Fixture, first: &str, second: &str| {
            let (cwd, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
            rustix::fs::renameat_with(
                cwd,
                fixture.get_path(first),
                cwd,
                fixture.get_path(second),
                flags,
            )
            .unwrap();
        };
        for step in 1..60 {
            let (path, text) = (*PATHS.choose(&mut random).unwrap(), format!("{step:08}"));
            match random.random_range(0..13) {
                0 => mappings.push(map_file(&fixture, path)),
                1 | 2 => {
                    if let Some(mapping) = mappings.last_mut() {
                        mapping[7] = b'A' + step;
                    }
                }
                3 => mappings.clear(),
                4 => write_through_new_link(&fixture, path, &text),
                5 => drop(fs::read(fixture.get_path(path)).unwrap()),
                6 if step % 2 == 0 => swap_paths(&fixture, "left", "right"),
                6 => swap_paths(&fixture, path, PATHS.choose(&mut random).unwrap()),
                7 | 8 => refresh_watcher(&mut fixture),
                9 | 10 => {
                    wait_for_timestamps_to_age();
                    match fixture.commit(&[]) {
                        Err(Error::NothingToCommit) => {}
                        result => id = result.unwrap(),
                    }
                }
                _ => {
                    let actual = fixture.get_status_lines();
                    let paths = list_different_paths(
                        &fixture.read_manifest_files(Some(id)),
                        &fixture.read_disk(),
                    );
                    let expected: Vec<_> = paths
                        .iter()
                        .map(|path| format!("modified {}", path.escape_ascii()))
                        .collect();
                    assert_eq!(actual, expected, "seed {seed}, step {step}");
                }
            }
        }
    }
}
