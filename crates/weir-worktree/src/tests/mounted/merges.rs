//! A pending merge in a mount, whose unedited files no scan examines.

use std::fs;

use super::run_mounted;
use crate::commands::candidates::find_candidates_beside_merge;
use crate::scan::Scope;
use crate::tests::fixture::{Fixture, assert_same_files, list_different_paths, make_files};
use crate::tests::operation::Command;
use crate::{MergeCommit, MergeRequest, commands};

/// Returns a tree with a pending merge of five clean changes, whose one conflict is resolved.
fn create_merging_tree() -> Fixture {
    let paths = [
        "conflict",
        "old/deleted",
        "old/kept",
        "old/merged",
        "replaced",
    ];
    let mut fixture = Fixture::with_files(false, &paths.map(|path| (path, "base\n")));
    let their_files = [
        ("conflict", "theirs\n"),
        ("new/added", "added\n"),
        ("old/kept", "base\n"),
        ("old/merged", "theirs\n"),
        ("replaced/file", "below\n"),
    ];
    let other = fixture.store_files(fixture.tree.state().id, &make_files(&their_files));
    fixture.write("conflict", "ours\n");
    fixture.commit(&[]).unwrap();
    let request = MergeRequest {
        others: &[other],
        keep_all_parents: false,
        branch: None,
        landing_branch: None,
        commit: MergeCommit::Deterministic,
    };
    let outcome = fixture.run(|tree, context| commands::merge(tree, context, request));
    assert_eq!(outcome.unwrap().conflicts.len(), 1);
    fixture.write("conflict", "resolved\n");
    fixture
}

fn list_examined_paths(fixture: &mut Fixture) -> Vec<String> {
    let result = fixture.run(|tree, context| {
        find_candidates_beside_merge(tree, context, &Scope::all(), &Scope::default())
    });
    let candidates = result.unwrap().0.into_iter();
    Vec::from_iter(candidates.map(|file| file.path.escape_ascii().to_string()))
}

/// Checks that a status and the list of changes have exactly the paths at which the files differ from the manifest.
fn assert_status_matches_files(fixture: &mut Fixture) {
    let id = fixture.get_state().id;
    let expected_paths =
        list_different_paths(&fixture.read_manifest_files(id), &fixture.read_disk());
    let status = fixture.run(commands::get_status).unwrap();
    let paths = Vec::from_iter(status.changes.into_iter().map(|change| change.path));
    assert_eq!(paths, expected_paths);
    let changes = fixture.run(|tree, context| commands::list_changes(tree, context, &[]));
    let paths = Vec::from_iter(changes.unwrap().into_iter().map(|change| change.path));
    assert_eq!(paths, expected_paths);
}

#[test]
fn a_scan_examines_only_the_merged_files_that_were_edited() {
    run_mounted(|| {
        let mut fixture = create_merging_tree();
        let paths = list_examined_paths(&mut fixture);
        for path in ["new/added", "old/deleted", "old/merged"] {
            assert!(!paths.contains(&path.to_owned()), "{paths:?}");
        }
        fixture.write("old/merged", "edited\n");
        assert!(list_examined_paths(&mut fixture).contains(&"old/merged".to_owned()));
    });
}

#[test]
fn each_edit_of_a_merged_file_is_reported_and_committed() {
    let edits: [fn(&mut Fixture); 10] = [
        |_| {},
        |fixture| fixture.write("old/merged", "edited\n"),
        |fixture| fixture.write("old/merged", "base\n"),
        |fixture| fixture.write("old/deleted", "base\n"),
        |fixture| fixture.remove(b"new/added"),
        |fixture| fixture.write("new/beside", "own\n"),
        |fixture| fixture.write("replaced/file", "edited\n"),
        |fixture| fs::rename(fixture.get_path("old"), fixture.get_path("moved")).unwrap(),
        |fixture| fs::rename(fixture.get_path("old/kept"), fixture.get_path("old/merged")).unwrap(),
        |fixture| {
            fixture.write("old/merged", "edited\n");
            let (paths, source) = (vec![b"old/merged".to_vec()], None);
            Command::Restore { paths, source }.run(fixture).unwrap();
        },
    ];
    run_mounted(|| {
        for (edit, runs_status) in edits.iter().flat_map(|edit| [(edit, false), (edit, true)]) {
            let mut fixture = create_merging_tree();
            edit(&mut fixture);
            if runs_status {
                assert_status_matches_files(&mut fixture);
            }
            let id = fixture.commit(&[]).unwrap();
            let committed_files = fixture.read_manifest_files(Some(id));
            assert_same_files(&committed_files, &fixture.read_disk(), "the commit");
            assert_status_matches_files(&mut fixture);
            fixture.write("old/merged", "later\n");
            assert_status_matches_files(&mut fixture);
        }
    });
}

#[test]
fn an_abort_leaves_no_merged_file() {
    run_mounted(|| {
        let mut fixture = create_merging_tree();
        Command::AbortMerge.run(&mut fixture).unwrap();
        assert_status_matches_files(&mut fixture);
        assert_eq!(fixture.get_status_lines(), [""; 0]);
    });
}
