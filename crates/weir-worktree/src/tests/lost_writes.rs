//! Failed and short writes are repaired, and a restart without a power loss reverses no edit.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};

use weir_format::Mode;

use super::faults::{FAULTS, Fault};
use super::fixture::{Fixture, make_files};
use super::operation::Command;
use crate::flush::{FlushJob, FlushPriority};
use crate::{Error, WarningKind};

const NO_CHANGES: [&str; 0] = [];

fn generate_lines(word: &str, line_count: usize) -> String {
    (0..line_count)
        .map(|index| format!("{word} {index}\n"))
        .collect()
}

/// Returns a tree whose `a` a checkout has just overwritten with the returned text, and whose `b` it has created.
fn create_unsynced_tree() -> (Fixture, String) {
    let mut fixture = Fixture::new(false);
    FAULTS.with_borrow_mut(|faults| faults.superblock_id = Some(1));
    fixture.write("a", "old");
    fixture.commit(&[]).unwrap();
    fixture.flush();
    let text = generate_lines("new", 200);
    let id = fixture.store_files(
        None,
        &make_files(&[("a", &text), ("b", "new"), ("c", "new")]),
    );
    fixture.checkout(id).unwrap();
    (fixture, text)
}

fn fail_flush(fixture: &mut Fixture) {
    FAULTS.with_borrow_mut(|faults| faults.has_writeback_error = true);
    let job = FlushJob::begin(&mut fixture.tree).unwrap();
    let outcome = job.run(|| FlushPriority::Background).unwrap();
    assert!(matches!(
        job.finish(&mut fixture.tree, outcome),
        Err(Error::Io { .. })
    ));
}

#[test]
fn files_whose_writeback_failed_are_repaired_whether_or_not_the_kernel_reports_it() {
    for (is_reported, should_reopen) in [(true, false), (true, true), (false, false), (false, true)]
    {
        let (mut fixture, text) = create_unsynced_tree();
        let files = fixture.read_disk();
        fixture.damage("a", &"\0".repeat(text.len()));
        if is_reported {
            fail_flush(&mut fixture);
        } else {
            fixture.flush();
        }
        if should_reopen {
            fixture.reopen();
        }
        assert_eq!(fixture.get_status_lines(), NO_CHANGES);
        assert_eq!(fixture.read_disk(), files);
        assert_eq!(fixture.tree.journal.repaired_file_count(), 1);
        fixture.flush();
        assert_eq!(fixture.tree.journal.transitions(), []);
    }
}

#[test]
fn a_failed_sync_is_remembered_until_the_files_have_been_written_again() {
    let (mut fixture, _) = create_unsynced_tree();
    fail_flush(&mut fixture);
    assert!(FlushJob::begin(&mut fixture.tree).is_none());
    fixture.reopen();
    assert!(fixture.tree.journal.has_failed_sync());
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    assert!(!fixture.tree.journal.has_failed_sync());
    assert_eq!(fixture.tree.journal.transitions().len(), 1);
}

#[test]
fn an_edit_of_a_damaged_file_is_kept_and_not_committed() {
    let events: [fn(&mut Fixture); 4] = [|_| {}, fail_flush, Fixture::reopen, Fixture::reboot];
    for run_event in events {
        let (mut fixture, text) = create_unsynced_tree();
        fixture.write("a", &("\0".repeat(text.len()) + "appended\n"));
        let files = fixture.read_disk();
        run_event(&mut fixture);
        assert!(
            matches!(fixture.commit(&[]), Err(Error::PossiblyDamaged(paths)) if paths == [b"a"])
        );
        assert_eq!(fixture.read_disk(), files);
        fixture.write("a", &(text + "appended\n"));
        fixture.commit(&[]).unwrap();
    }
}

#[test]
fn edits_that_look_like_lost_writes_need_confirmation_only_if_the_cache_may_be_lost() {
    for (superblock_id, needs_confirmation) in [(Some(1), false), (None, true), (Some(2), true)] {
        let (mut fixture, _) = create_unsynced_tree();
        fixture.write("a", "old");
        fixture.write("b", "");
        fixture.remove(b"c");
        let files = fixture.read_disk();
        FAULTS.with_borrow_mut(|faults| faults.superblock_id = superblock_id);
        fixture.reopen();
        let mut result = fixture.commit(&[]);
        if needs_confirmation {
            assert!(
                matches!(result, Err(Error::PossiblyDamaged(paths)) if paths == [b"a", b"b", b"c"])
            );
            fixture.flush();
            fixture.reopen();
            fixture.get_status_lines();
            assert_eq!(
                fixture.list_warnings(WarningKind::PossiblyDamaged),
                ["a", "b", "c"]
            );
            result = fixture.commit_allowing(&["a", "b", "c"]);
        }
        assert_eq!(fixture.read_manifest_files(Some(result.unwrap())), files);
        assert_eq!(fixture.read_disk(), files);
        assert!(fixture.tree.journal.ambiguous_files().is_empty());
    }
}

#[test]
fn damage_is_repaired_after_a_remount_that_nothing_identifies() {
    let (mut fixture, _) = create_unsynced_tree();
    let files = fixture.read_disk();
    fixture.damage("a", "old");
    fixture.damage("b", "");
    fixture.remove(b"c");
    fixture.hide_last_change(b"");
    FAULTS.with_borrow_mut(|faults| faults.superblock_id = None);
    fixture.reopen();
    assert_eq!(fixture.get_status_lines(), NO_CHANGES);
    assert_eq!(fixture.read_disk(), files);
}

#[test]
fn a_write_that_stops_at_any_byte_is_finished_or_undone() {
    let new_text = generate_lines("new", 80);
    for old_text in [
        None,
        Some("short".to_owned()),
        Some(generate_lines("older", 200)),
    ] {
        let mut old_files = make_files(&[("other", "")]);
        old_files.extend(old_text.map(|text| (b"a".to_vec(), (Mode::File, text.into()))));
        let new_files = make_files(&[("a", &new_text), ("other", "")]);
        let mut fixture = Fixture::new(false);
        let [old_id, new_id] =
            [&old_files, &new_files].map(|files| fixture.store_files(None, files));
        for length in 0..new_text.len() {
            fixture.checkout(old_id).unwrap();
            fixture.flush();
            FAULTS.with_borrow_mut(|faults| faults.short_write_length = Some(length));
            assert!(matches!(fixture.checkout(new_id), Err(Error::Io { .. })));
            assert_eq!(fixture.read_disk(), old_files, "length {length}");

            // The fault points before the write are the journal's, and the creation of a new file.
            let kill_index = 3 - old_files.len();
            FAULTS.with_borrow_mut(|faults| {
                faults.short_write_length = Some(length);
                faults.scheduled = Some((kill_index, Fault::Kill));
            });
            assert!(catch_unwind(AssertUnwindSafe(|| fixture.checkout(new_id))).is_err());
            assert!(
                fs::read_to_string(fixture.get_path("a"))
                    .unwrap()
                    .starts_with(&new_text[..length])
            );
            fixture.reopen();
            assert_eq!(fixture.get_state().id, Some(new_id), "length {length}");
            assert_eq!(fixture.read_disk(), new_files, "length {length}");
        }
    }
}

#[test]
fn a_revert_that_fails_has_stored_no_manifest() {
    let mut failure_count = 0;
    for step in 0.. {
        let mut fixture = Fixture::with_files(false, &[("a", "old")]);
        fixture.write("a", "new");
        let target = fixture.commit(&[]).unwrap();
        FAULTS.with_borrow_mut(|faults| {
            faults.is_simulating = true;
            faults.scheduled = Some((step, Fault::DiskFull));
        });
        let has_failed = Command::Revert { target }.run(&mut fixture).is_err();
        failure_count += usize::from(has_failed);
        assert_eq!(
            fixture.repository.list_manifests().len(),
            3 - usize::from(has_failed),
            "step {step}"
        );
        if FAULTS.with_borrow(|faults| faults.scheduled.is_some()) {
            break;
        }
    }
    assert!(failure_count >= 4);
}

#[test]
fn a_symlink_is_synced_without_the_whole_file_system() {
    let mut fixture = Fixture::new(false);
    fixture.put(b"link", &(Mode::Symlink, b"target".to_vec()));
    fixture.commit(&[]).unwrap();
    fixture.flush();
    assert_eq!(fixture.tree.journal.transitions(), []);
    assert_eq!(
        FAULTS.with_borrow(|faults| faults.file_system_sync_count),
        0
    );
}

/// Returns a tree in which a checkout has just created 100 files, each of which holds `new`.
fn create_large_unsynced_tree() -> Fixture {
    let mut fixture = Fixture::new(false);
    // Simulated timestamps exist only on this thread.
    FAULTS.with_borrow_mut(|faults| faults.is_simulating = true);
    let paths = Vec::from_iter((0..100).map(|index| index.to_string()));
    let files = Vec::from_iter(paths.iter().map(|path| (path.as_str(), "new")));
    let id = fixture.store_files(None, &make_files(&files));
    fixture.checkout(id).unwrap();
    fixture
}

fn flush_in_background(fixture: &mut Fixture) {
    let job = FlushJob::begin(&mut fixture.tree).unwrap();
    let outcome = job.run(|| FlushPriority::Background).unwrap();
    job.finish(&mut fixture.tree, outcome).unwrap();
}

#[test]
fn awaited_flush_stays_within_a_low_descriptor_limit() {
    let mut fixture = create_large_unsynced_tree();
    FAULTS.with_borrow_mut(|faults| {
        faults.dirty_bytes = 1 << 30;
        faults.descriptor_limit = Some(72);
    });
    fixture.flush();
    assert_eq!(fixture.tree.journal.transitions(), []);
}

#[test]
fn many_files_are_synced_with_one_call_unless_other_processes_have_much_dirty_data() {
    for (run_flush, dirty_bytes, expected_counts) in [
        (flush_in_background as fn(&mut Fixture), 1 << 20, (0, 1)),
        (flush_in_background, 1 << 30, (101, 0)),
        (Fixture::flush, 50 << 20, (0, 1)),
        (Fixture::flush, 1 << 30, (101, 0)),
    ] {
        let mut fixture = create_large_unsynced_tree();
        FAULTS.with_borrow_mut(|faults| {
            faults.dirty_bytes = dirty_bytes;
            faults.file_sync_count = 0;
        });
        run_flush(&mut fixture);
        assert_eq!(fixture.tree.journal.transitions(), []);
        let counts =
            FAULTS.with_borrow(|faults| (faults.file_sync_count, faults.file_system_sync_count));
        assert_eq!(counts, expected_counts);
    }
}

#[test]
fn a_failed_writeback_of_one_of_many_files_is_repaired() {
    for run_flush in [fail_flush, flush_in_background] {
        let mut fixture = create_large_unsynced_tree();
        let files = fixture.read_disk();
        fixture.damage("50", "\0\0\0");
        run_flush(&mut fixture);
        assert_eq!(fixture.get_status_lines(), NO_CHANGES);
        assert_eq!(fixture.read_disk(), files);
    }
}

/// Returns a tree in which a checkout was killed after it had written `a` to `c`, and before `e` and `f`.
fn create_partly_updated_tree() -> Fixture {
    for step in 0.. {
        let mut fixture = Fixture::new(false);
        FAULTS.with_borrow_mut(|faults| faults.superblock_id = Some(1));
        let old_files = make_files(&[
            ("a", "old"),
            ("b", "old"),
            ("d", "old"),
            ("e", "old"),
            ("f", "old"),
        ]);
        let mut new_files = make_files(&["a", "b", "c", "d", "e", "f"].map(|path| (path, "new")));
        // A new mode makes the update replace the file.
        new_files.insert(b"f".to_vec(), (Mode::Executable, b"new".to_vec()));
        let [old_id, new_id] =
            [&old_files, &new_files].map(|files| fixture.store_files(None, files));
        fixture.checkout(old_id).unwrap();
        fixture.flush();
        FAULTS.with_borrow_mut(|faults| faults.scheduled = Some((step, Fault::Kill)));
        assert!(catch_unwind(AssertUnwindSafe(|| fixture.checkout(new_id))).is_err());
        if fs::read(fixture.get_path("d")).unwrap() == b"new" {
            return fixture;
        }
    }
    unreachable!()
}

#[test]
fn a_deletion_truncation_or_move_after_a_killed_update_is_kept() {
    type Edit = fn(&mut Fixture);
    let cases: [(Edit, &[&str]); 5] = [
        (|fixture| fixture.write("a", ""), &["modified a"]),
        (|fixture| fixture.write("b", "old"), &[]),
        (|fixture| fixture.write("e", ""), &["modified e"]),
        (|fixture| fixture.remove(b"c"), &[]),
        (
            |fixture| fs::rename(fixture.get_path("f"), fixture.get_path("g")).unwrap(),
            &["deleted f", "added g"],
        ),
    ];
    for (edit, expected) in cases {
        let mut fixture = create_partly_updated_tree();
        edit(&mut fixture);
        fixture.reopen();
        assert_eq!(fixture.get_status_lines(), expected);
        assert_eq!(
            fs::read(fixture.get_path("d")).unwrap(),
            b"old",
            "the update is undone"
        );
        assert!(!fixture.get_path("c").exists());
    }
}

#[test]
fn a_directory_that_was_moved_back_after_a_commit_is_not_repaired() {
    let mut fixture = Fixture::with_files(false, &[("source/a", "old")]);
    FAULTS.with_borrow_mut(|faults| faults.superblock_id = Some(1));
    fixture.flush();
    fixture.reopen();
    let backup = tempfile::tempdir_in(fixture.root.parent().unwrap()).unwrap();
    fs::write(backup.path().join("a"), "old").unwrap();
    let wait_for_tick = |fixture: &Fixture| {
        let read_clock = || fixture.tree.state_directory.read_clock().unwrap();
        let start_time = read_clock();
        while read_clock() <= start_time {}
    };
    wait_for_tick(&fixture);
    fixture.write("source/a", "new");
    fixture.commit(&[]).unwrap();
    wait_for_tick(&fixture);
    fs::remove_dir_all(fixture.get_path("source")).unwrap();
    fs::rename(backup.path(), fixture.get_path("source")).unwrap();
    fs::create_dir(fixture.get_path("source/cache")).unwrap();
    fixture.reopen();
    assert_eq!(fixture.get_status_lines(), ["modified source/a"]);
}
