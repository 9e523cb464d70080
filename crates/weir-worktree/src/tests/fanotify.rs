//! A tree that is watched through fanotify gives the same answers as one that uses inotify.

use std::fs;

use super::faults::run_with_fanotify;
use super::fixture::{Fixture, make_files};
use super::silent_writes::{map_file, refresh_watcher, watch_files};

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
