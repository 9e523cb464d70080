//! An agent renames unsynced files. They are synced before their transition ends, or else marked after a power loss.

use std::fs;

use super::ambiguous_edits::create_overwritten_tree;
use super::faults::FAULTS;
use super::fixture::{Fixture, make_files};
use crate::flush::{FlushJob, FlushPriority};
use crate::{Error, WarningKind};

fn rename_file(fixture: &Fixture, old_path: &str, new_path: &str) {
    fs::rename(fixture.get_path(old_path), fixture.get_path(new_path)).unwrap();
}

/// Returns how many files, and how many file systems, `function` syncs.
fn count_syncs(function: impl FnOnce()) -> (usize, usize) {
    FAULTS
        .with_borrow_mut(|faults| (faults.file_sync_count, faults.file_system_sync_count) = (0, 0));
    function();
    FAULTS.with_borrow(|faults| (faults.file_sync_count, faults.file_system_sync_count))
}

#[track_caller]
fn assert_commit_is_refused(fixture: &mut Fixture, expected_path: &str) {
    let result = fixture.commit(&[]);
    assert!(
        matches!(&result, Err(Error::PossiblyDamaged(paths)) if *paths == [expected_path.as_bytes()]),
        "{result:?}"
    );
}

#[test]
fn a_lost_write_of_a_renamed_file_is_committed_only_if_it_is_allowed() {
    // The new path is untracked, belongs to the transition, or is tracked and synced.
    for new_path in ["moved", "b", "c"] {
        for is_scanned in [false, true] {
            let mut fixture =
                Fixture::with_files(false, &[("a", "old a"), ("b", "old b"), ("c", "c")]);
            fixture.flush();
            let files = make_files(&[("a", "new a"), ("b", "new b"), ("c", "c")]);
            let id = fixture.store_files(None, &files);
            fixture.checkout(id).unwrap();
            rename_file(&fixture, "a", new_path);
            if is_scanned {
                fixture.get_status_lines();
            }
            fixture.write(new_path, "old a");
            fixture.reboot();
            assert_commit_is_refused(&mut fixture, new_path);
            fixture.flush();
            fixture.reopen();
            assert_commit_is_refused(&mut fixture, new_path);
            fixture.commit_allowing(&[new_path]).unwrap();
            assert!(fixture.tree.journal.ambiguous_files().is_empty());
        }
    }
}

#[test]
fn a_mark_follows_a_rename_after_the_recovery() {
    let mut fixture = create_overwritten_tree(false);
    rename_file(&fixture, "a", "moved");
    fixture.damage("moved", "old");
    fixture.reboot();
    fixture.get_state();
    rename_file(&fixture, "moved", "moved again");
    assert_commit_is_refused(&mut fixture, "moved again");
    fixture.commit_allowing(&["moved again"]).unwrap();
    assert!(fixture.tree.journal.ambiguous_files().is_empty());
}

#[test]
fn a_reboot_without_unsynced_transitions_and_a_restart_mark_nothing() {
    let events: [fn(&mut Fixture); 2] = [Fixture::reopen, |fixture| {
        fixture.flush();
        fixture.reboot();
    }];
    for run_event in events {
        let mut fixture = create_overwritten_tree(false);
        rename_file(&fixture, "a", "moved");
        run_event(&mut fixture);
        fixture.commit(&[]).unwrap();
    }
}

#[test]
fn a_marked_file_that_is_deleted_or_ignored_blocks_no_commit() {
    let mut fixture = create_overwritten_tree(false);
    fixture.write("deleted", "text");
    fixture.write("output", "text");
    fixture.reboot();
    fixture.get_status_lines();
    assert_eq!(
        fixture.list_warnings(WarningKind::PossiblyDamaged),
        ["deleted", "output"]
    );
    fixture.remove(b"deleted");
    fixture.write(".gitignore", "output\n");
    fixture.commit(&[]).unwrap();
    assert!(fixture.tree.journal.ambiguous_files().is_empty());
}

#[test]
fn the_flush_and_no_scan_syncs_a_renamed_file() {
    let events: [fn(&mut Fixture); 5] = [
        |_| {},
        |fixture| fixture.write("a", "replacement"),
        |fixture| {
            fixture.write("a", "new");
            fixture.reopen();
            fixture.get_state();
        },
        |fixture| {
            fixture.write("a", "replacement");
            fixture.commit(&[b"a".to_vec()]).unwrap();
        },
        |fixture| {
            fixture
                .run(|tree, context| {
                    crate::commands::restore(tree, context, &[b"a".to_vec()], None)
                })
                .unwrap();
        },
    ];
    for (index, run_event) in events.into_iter().enumerate() {
        let mut fixture = create_overwritten_tree(false);
        rename_file(&fixture, "a", "moved");
        run_event(&mut fixture);
        assert_eq!(count_syncs(|| drop(fixture.get_status_lines())), (0, 0));
        assert_eq!(count_syncs(|| fixture.flush()).1, 1, "event {index}");
        assert_eq!(fixture.tree.journal.transitions(), []);
    }
}

#[test]
fn a_committed_file_that_is_renamed_is_synced() {
    let mut fixture = Fixture::new(false);
    fixture.write("a", "text");
    fixture.commit(&[]).unwrap();
    rename_file(&fixture, "a", "moved");
    assert_eq!(count_syncs(|| fixture.flush()).1, 1);
}

#[test]
fn updates_commits_and_edits_in_place_cause_no_sync_of_the_file_system() {
    let mut fixture = create_overwritten_tree(false);
    fixture.write("a", "edited");
    fixture.write("c", "added");
    fixture.commit(&[]).unwrap();
    // An open file is replaced instead of overwritten.
    let _reader = fs::File::open(fixture.get_path("b")).unwrap();
    for files in [&[("b", "1"), ("d/e", "1")][..], &[("a", "2"), ("d", "2")]] {
        let id = fixture.store_files(None, &make_files(files));
        fixture.checkout(id).unwrap();
    }
    fixture.write("a", "edited again");
    assert_eq!(count_syncs(|| fixture.flush()).1, 0);
}

#[test]
fn a_stopping_daemon_keeps_the_transition_instead_of_syncing_much_other_data() {
    let mut fixture = create_overwritten_tree(false);
    rename_file(&fixture, "a", "moved");
    FAULTS.with_borrow_mut(|faults| faults.dirty_bytes = 1 << 30);
    let job = FlushJob::begin(&mut fixture.tree).unwrap();
    let run_job = || {
        assert!(matches!(
            job.run(|| FlushPriority::Stopping),
            Err(Error::Interrupted)
        ))
    };
    assert_eq!(count_syncs(run_job).1, 0);
    fixture.damage("moved", "old");
    fixture.reboot();
    assert_commit_is_refused(&mut fixture, "moved");
}
