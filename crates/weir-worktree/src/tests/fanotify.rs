//! A tree that is watched through fanotify gives the same answers as one that uses inotify.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use super::faults::{HIDES_MOUNTS, run_with_fanotify};
use super::fixture::{Fixture, make_files};
use super::silent_writes::{map_file, refresh_watcher, watch_files};
use crate::scan::Backlog;

macro_rules! repeat_with_fanotify {
    ($($module:ident::$test:ident,)*) => {$(
        #[test]
        fn $test() {
            run_with_fanotify(super::$module::$test);
        }
    )*};
}

repeat_with_fanotify! {
    silent_writes::a_write_through_a_new_link_outside_the_tree_is_committed_with_other_edits,
    silent_writes::a_write_through_a_link_that_is_older_than_the_watcher_is_found,
    silent_writes::a_write_through_a_mapping_is_found_whether_it_was_made_before_or_after_the_watch,
    silent_writes::a_write_through_a_mapping_that_changes_no_timestamp_is_found,
    silent_writes::a_write_through_a_mapping_that_was_read_first_is_found_on_tmpfs,
    silent_writes::a_silent_write_to_an_ignore_file_changes_what_is_ignored,
    silent_writes::random_silent_writes_match_the_content_on_disk,
    detection::an_edit_that_keeps_size_and_mtime_is_found,
    detection::a_write_through_another_hard_link_is_found,
    detection::a_tracked_file_in_an_ignored_directory_is_watched,
    model::random_commands_match_the_model,
}

#[test]
fn a_file_keeps_its_watch_when_it_is_checked_out_and_synced() {
    run_with_fanotify(|| {
        let mut fixture = Fixture::with_files(true, &[("a", "old")]);
        watch_files(&mut fixture, 0);
        let id = fixture.store_files(None, &make_files(&[("a", "new")]));
        fixture.checkout(id).unwrap();
        fixture.flush();
        assert!(fixture.get_status_lines().is_empty());
        assert_eq!(fixture.count_unwatched_files(), 0);
        map_file(&fixture, "a")[0] = b'x';
        assert_eq!(fixture.get_status_lines(), ["modified a"]);
    });
}

#[test]
fn an_overflow_of_the_event_queue_loses_no_change_and_no_writer() {
    run_with_fanotify(|| {
        let mut fixture = Fixture::with_files(true, &[(".gitignore", "*.o"), ("a", "old")]);
        watch_files(&mut fixture, 0);
        let queue_limit = fs::read_to_string("/proc/sys/fs/fanotify/max_queued_events")
            .map_or(16_384, |text| text.trim().parse::<usize>().unwrap());
        // Events of one name would be merged.
        fixture.write("0.o", "");
        for index in 0..=queue_limit.min(1 << 17) {
            let [old, new] = [index, index + 1].map(|index| fixture.get_path(format!("{index}.o")));
            fs::rename(old, new).unwrap();
        }
        fixture.write("new/b", "");
        let mut mapping = map_file(&fixture, "a");
        refresh_watcher(&mut fixture);
        mapping[0] = b'x';
        assert_eq!(fixture.get_status_lines(), ["modified a", "added new/b"]);
    });
}

#[test]
fn files_are_watched_again_only_after_a_search_has_ended() {
    run_with_fanotify(|| {
        HIDES_MOUNTS.set(true);
        let names = Vec::from_iter((0..200).map(|index| index.to_string()));
        let files = Vec::from_iter(names.iter().map(|name| (name.as_str(), "old")));
        let mut fixture = Fixture::with_files(true, &files);
        let paths = Vec::from_iter(names.iter().map(|name| fixture.get_path(name)));
        let refresh = |fixture: &mut Fixture| {
            let (scanner, watcher) = fixture.tree.create_scanner();
            watcher.refresh(scanner, Duration::from_nanos(1)).unwrap();
            fixture.get_watcher().will_examine(b"0")
        };
        // On a loaded machine, a search can pause for long enough to look ended.
        let is_postponed = (0..100).any(|_| {
            watch_files(&mut fixture, 0);
            let (pass_count, is_done) = (AtomicUsize::new(0), AtomicBool::new(false));
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    while !is_done.load(Ordering::Relaxed) {
                        for path in &paths {
                            fs::read(path).unwrap();
                        }
                        pass_count.fetch_add(1, Ordering::Relaxed);
                    }
                });
                while pass_count.load(Ordering::Relaxed) == 0 {
                    std::thread::yield_now();
                }
                // A refresh that has given way has not even examined the files.
                let is_postponed = refresh(&mut fixture) && fixture.count_unwatched_files() == 0;
                is_done.store(true, Ordering::Relaxed);
                is_postponed && fixture.tree.detector.get_backlog() == Backlog::Pending
            })
        });
        assert!(is_postponed);
        assert!(!refresh(&mut fixture));
    });
}
