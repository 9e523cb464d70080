//! What a pending merge keeps, and when it may be committed.

use weir_format::Id;

use super::fixture::{Fixture, make_files};
use super::operation::Command;
use crate::{Error, MergeCommit, MergeRequest, Result, commands};

/// Returns a tree with a pending merge that is to be landed into `release`, and the other head.
fn create_conflicted_tree() -> (Fixture, Id) {
    let base_files = [
        ("binary", "\0base"),
        ("clean", "base\n"),
        ("deleted", "base\n"),
        ("text", "base\n"),
    ];
    let mut fixture = Fixture::with_files(false, &base_files);
    let their_files = [
        ("binary", "\0theirs"),
        ("clean", "theirs\n"),
        ("path/file", "below\n"),
        ("text", "theirs\n"),
    ];
    let other = fixture.store_files(fixture.tree.state().id, &make_files(&their_files));
    for (path, text) in [
        ("binary", "\0ours"),
        ("deleted", "ours\n"),
        ("path", "file\n"),
        ("text", "ours\n"),
    ] {
        fixture.write(path, text);
    }
    fixture.commit(&[]).unwrap();
    let request = MergeRequest {
        others: &[other],
        keep_all_parents: false,
        branch: None,
        landing_branch: Some("release"),
        commit: MergeCommit::Deterministic,
    };
    fixture
        .run(|tree, context| commands::merge(tree, context, request))
        .unwrap();
    (fixture, other)
}

/// Returns the paths that a commit in a new process is refused for.
fn list_refused_paths(fixture: &mut Fixture) -> Vec<String> {
    fixture.reopen();
    let Err(Error::UnresolvedConflicts(conflicts)) = fixture.commit(&[]) else {
        panic!("the commit must be refused");
    };
    conflicts
        .iter()
        .map(|conflict| conflict.path.escape_ascii().to_string())
        .collect()
}

fn resolve_path(fixture: &mut Fixture, path: &str) -> Result<Vec<Vec<u8>>> {
    fixture.run(|tree, _| commands::resolve_conflicts(tree, &[path.into()]))
}

fn restore_path(fixture: &mut Fixture, path: &str, source: Option<Id>) {
    let paths = vec![path.into()];
    Command::Restore { paths, source }.run(fixture).unwrap();
}

#[test]
pub(super) fn each_conflict_needs_an_edit_a_chosen_version_or_a_resolve() {
    let (mut fixture, _) = create_conflicted_tree();
    assert_eq!(
        list_refused_paths(&mut fixture),
        ["binary", "deleted", "path", "text"]
    );
    fixture.remove(b"path~conflict");
    assert_eq!(resolve_path(&mut fixture, "deleted").unwrap(), [b"deleted"]);
    let ours = fixture.get_state().id;
    restore_path(&mut fixture, "binary", ours);
    assert_eq!(list_refused_paths(&mut fixture), ["text"]);
    restore_path(&mut fixture, "binary", None);
    assert_eq!(list_refused_paths(&mut fixture), ["binary", "text"]);
    assert!(matches!(
        resolve_path(&mut fixture, "clean"),
        Err(Error::NoConflict(_))
    ));

    resolve_path(&mut fixture, "").unwrap();
    assert_eq!(list_refused_paths(&mut fixture), ["text"]);
    resolve_path(&mut fixture, "text").unwrap();
    fixture.commit(&[]).unwrap();
    assert!(matches!(
        resolve_path(&mut fixture, "text"),
        Err(Error::NoMergeInProgress)
    ));
}

#[test]
pub(super) fn a_restore_returns_to_the_result_of_the_merge() {
    let (mut fixture, _) = create_conflicted_tree();
    let merged_files = fixture.read_disk();
    fixture.flush();
    fixture.reopen();
    fixture.write("clean", "base\n");
    fixture.write("text", "an attempt\n");
    fixture.write("binary", "an attempt\n");
    fixture.remove(b"path");
    restore_path(&mut fixture, "", None);
    assert_eq!(fixture.read_disk(), merged_files);
}

#[test]
pub(super) fn markers_that_each_side_documents_need_no_resolve() {
    let format_example = |label: &str| format!("<<<<<<< {label}\n=======\n>>>>>>> {label}\n");
    let mut fixture = Fixture::with_files(false, &[("a", "base\n")]);
    let other = fixture.store_files(
        fixture.tree.state().id,
        &make_files(&[("a", &format_example("first"))]),
    );
    fixture.write("a", &format_example("second"));
    fixture.commit(&[]).unwrap();
    Command::Merge {
        other,
        should_commit: true,
    }
    .run(&mut fixture)
    .unwrap();
    assert_eq!(list_refused_paths(&mut fixture), ["a"]);
    fixture.write("a", &(format_example("first") + &format_example("second")));
    fixture.commit(&[]).unwrap();
}

#[test]
pub(super) fn the_landing_branch_lasts_until_the_tree_leaves_the_merge_commit() {
    let commands: [fn(&mut Fixture, Id); 3] = [
        |fixture, other| assert!(fixture.checkout(other).is_ok()),
        |fixture, _| fixture.set_branch("next").unwrap(),
        |fixture, _| {
            fixture.write("new", "");
            fixture.commit(&[]).unwrap();
        },
    ];
    for run_command in commands {
        let (mut fixture, other) = create_conflicted_tree();
        fixture.reopen();
        resolve_path(&mut fixture, "").unwrap();
        fixture.write("text", "both\n");
        fixture.commit(&[]).unwrap();
        assert!(matches!(fixture.commit(&[]), Err(Error::NothingToCommit)));
        fixture.reopen();
        assert_eq!(
            fixture.get_state().landing_branch.as_deref(),
            Some("release")
        );
        run_command(&mut fixture, other);
        assert_eq!(fixture.get_state().landing_branch, None);
    }
    let (mut fixture, _) = create_conflicted_tree();
    Command::AbortMerge.run(&mut fixture).unwrap();
    assert_eq!(fixture.get_state().landing_branch, None);
}

#[test]
pub(super) fn a_restore_that_deleted_a_file_of_the_merge_can_be_repeated() {
    let mut fixture = Fixture::with_files(false, &[("text", "base\n")]);
    let their_files = make_files(&[("new/file", "added\n"), ("text", "theirs\n")]);
    let other = fixture.store_files(fixture.tree.state().id, &their_files);
    fixture.write("text", "ours\n");
    fixture.commit(&[]).unwrap();
    let ours = fixture.get_state().id;
    Command::Merge {
        other,
        should_commit: true,
    }
    .run(&mut fixture)
    .unwrap();
    restore_path(&mut fixture, "new/file", ours);
    let expected_files = fixture.read_disk();
    let mut restore = |path: &str| {
        fixture.run(|tree, context| commands::restore(tree, context, &[path.into()], ours))
    };
    assert_eq!(restore("new/file").unwrap(), 0);
    assert_eq!(restore("new").unwrap(), 0);
    assert!(matches!(restore("new/other"), Err(Error::PathNotFound(_))));
    assert_eq!(fixture.read_disk(), expected_files);
}
