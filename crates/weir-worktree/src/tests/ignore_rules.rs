//! No ignored file is committed, and no tracked one dropped, because rules or paths changed.

use std::fs;

use super::fixture::{Fixture, make_files};
use super::operation::Command;
use crate::{CheckoutRequest, Error, TreeContext, WarningKind, commands};

const NO_CHANGES: [&str; 0] = [];

#[test]
pub(super) fn the_excludes_of_git_apply_with_the_lowest_precedence_and_their_changes_are_seen() {
    let mut fixture = Fixture::with_files(true, &[(".gitignore", "!kept.env\n")]);
    for path in ["global.env", "kept.env", "local", "nested/own", "own"] {
        fixture.write(path, "");
    }
    assert_eq!(fixture.get_status_lines().len(), 5);
    fixture.caller.global_excludes = Some("*.env\n".into());
    assert_eq!(fixture.get_status_lines().len(), 4);
    fixture.write(".git/HEAD", "");
    assert_eq!(fixture.get_status_lines().len(), 4);
    fixture.write(".git/info/exclude", "local\n");
    assert_eq!(fixture.get_status_lines().len(), 3);
    fixture.write("nested/.git", "gitdir: ../.git/nested/worktrees/one\n");
    fixture.write(".git/nested/worktrees/one/commondir", "../..\n");
    fixture.write(".git/nested/info/exclude", "/own\n");
    assert_eq!(fixture.get_status_lines(), ["added kept.env", "added own"]);
}

#[test]
pub(super) fn files_stay_untracked_when_a_checkout_removes_their_rule() {
    for should_watch in [false, true] {
        let mut fixture = Fixture::with_files(
            should_watch,
            &[(".gitignore", "*.env\n"), ("web/.gitignore", "modules/\n")],
        );
        let ignoring_id = fixture.get_state().id.unwrap();
        fixture.write("old.env", "");
        for index in 0..300 {
            fixture.write(&format!("web/modules/{index}"), "");
        }
        let id = fixture.store_files(None, &make_files(&[(".gitignore", "*.o\n")]));
        fixture.checkout(id).unwrap();
        fixture.reopen();
        fixture.write("new.env", "");
        assert_eq!(fixture.get_status_lines(), ["added new.env"]);
        assert_eq!(
            fixture.list_warnings(WarningKind::PreviouslyIgnored),
            ["old.env", "web/modules"]
        );
        let id = fixture.commit_allowing(&["web/modules/7"]).unwrap();
        assert_eq!(fixture.read_manifest_files(Some(id)).len(), 3);
        assert_eq!(fixture.get_status_lines(), NO_CHANGES);

        // The user's own change of the rules is meant to take effect.
        fixture.checkout(ignoring_id).unwrap();
        assert_eq!(fixture.get_status_lines(), NO_CHANGES);
        fixture.write(".gitignore", "");
        assert_eq!(
            fixture.get_status_lines(),
            ["modified .gitignore", "added old.env"]
        );
    }
}

fn create_tree_with_tracked_logs() -> Fixture {
    let files = [
        (".gitignore", "*.log\nbuild/\n!/samples/negated.log\n"),
        ("samples/build/output", "built"),
        ("samples/negated.log", "negated"),
        ("samples/reference.log", "reference"),
    ];
    Fixture::with_files(true, &files)
}

#[test]
pub(super) fn tracked_files_that_a_rule_matches_follow_their_directory() {
    let mut fixture = create_tree_with_tracked_logs();
    fs::rename(fixture.get_path("samples"), fixture.get_path("moved")).unwrap();
    let files = fixture.read_disk();
    fixture.write("moved/untracked.log", "");
    fixture.write("moved/build/untracked", "");
    let id = fixture.commit(&[]).unwrap();
    assert_eq!(fixture.read_manifest_files(Some(id)), files);
}

#[test]
pub(super) fn a_file_that_was_moved_to_an_ignored_path_and_edited_needs_confirmation() {
    let mut fixture = create_tree_with_tracked_logs();
    fs::rename(fixture.get_path("samples"), fixture.get_path("moved")).unwrap();
    fixture.write("moved/reference.log", "edited");
    assert!(
        matches!(fixture.commit(&[]), Err(Error::IgnoredAfterMove(paths)) if paths == [b"moved/reference.log"])
    );
    let id = fixture.commit_allowing(&["moved"]).unwrap();
    assert_eq!(fixture.read_manifest_files(Some(id)), fixture.read_disk());
}

#[test]
fn an_edited_file_whose_ignored_directory_moved_into_a_tracked_one_needs_confirmation() {
    let mut fixture = create_tree_with_tracked_logs();
    fs::rename(fixture.get_path("samples/build"), fixture.get_path("build")).unwrap();
    fixture.write("build/output", "edited");
    assert!(
        matches!(fixture.commit(&[]), Err(Error::IgnoredAfterMove(paths)) if paths == [b"build/output"])
    );
}

#[test]
pub(super) fn restored_files_are_committed_even_if_a_rule_matches_them() {
    let mut fixture = create_tree_with_tracked_logs();
    let source = fixture.get_state().id;
    fixture.remove(b"samples");
    fixture.commit(&[]).unwrap();
    let paths = vec![b"samples".to_vec()];
    Command::Restore { paths, source }
        .run(&mut fixture)
        .unwrap();
    assert_eq!(fixture.get_status_lines().len(), 3);
    fixture.reopen();
    let id = fixture.commit(&[]).unwrap();
    assert_eq!(
        fixture.read_manifest_files(Some(id)),
        fixture.read_manifest_files(source)
    );
}

#[test]
pub(super) fn an_ignored_file_is_allowed_by_its_path_or_its_ignored_directory() {
    let mut fixture = Fixture::with_files(false, &[(".gitignore", "*.log\nbuild/\n")]);
    for path in [
        "a.log",
        "b.log",
        "build/deep/output",
        "build/.git/config",
        "src/c.log",
        "src/code",
    ] {
        fixture.write(path, "");
    }
    assert!(matches!(
        fixture.commit_allowing(&["absent"]),
        Err(Error::PathNotFound(_))
    ));
    let id = fixture.commit_allowing(&["a.log", "build", "src"]).unwrap();
    let paths = Vec::from_iter(fixture.read_manifest_files(Some(id)).into_keys());
    assert_eq!(
        paths,
        [".gitignore", "a.log", "build/deep/output", "src/code"].map(str::as_bytes)
    );

    fixture.write("nested/.weir/config.toml", "");
    for (path, expected) in [
        ("b.log", true),
        ("nested", true),
        (".git/hooks", true),
        ("a.log", false),
        ("build", false),
        ("new", false),
    ] {
        let actual = fixture
            .run(|tree, context| commands::candidates::is_excluded(tree, context, path.as_bytes()));
        assert_eq!(actual.unwrap(), expected, "{path}");
    }
}

#[test]
pub(super) fn a_path_that_differs_for_the_caller_is_neither_read_nor_written() {
    let mut fixture = Fixture::with_files(false, &[(".gitignore", "build/\n"), ("src/code", "")]);
    fixture.write("build/output", "");
    let id = fixture.store_files(None, &make_files(&[("build/tracked", "")]));
    let [build, source] = ["build", "src"].map(|path| vec![Vec::from(path)]);
    fixture
        .run(|tree, context| {
            let ignored = TreeContext {
                foreign_paths: &build,
                ..context
            };
            let tracked = TreeContext {
                foreign_paths: &source,
                ..context
            };
            let request = CheckoutRequest {
                id,
                branch: None,
                force: false,
            };
            for error in [
                commands::get_status(tree, tracked).err(),
                commands::preview_commit(tree, ignored, &[], &build).err(),
                commands::checkout(tree, ignored, request).err(),
            ] {
                assert!(matches!(error, Some(Error::ForeignPath(_))));
            }
            commands::get_status(tree, ignored)
        })
        .unwrap();
}

#[test]
pub(super) fn a_new_credential_is_refused_before_any_blob_is_stored() {
    let format_token = |digits: &str| format!("token = \"weir_{}\"\n", digits.repeat(16));
    let mut fixture = Fixture::with_files(false, &[("code", "old")]);
    fixture.write("code", "new");
    fixture.write("client.toml", &format_token("1a2b"));
    let error = fixture.commit(&[]).unwrap_err();
    assert_eq!(
        error.to_string(),
        "the commit would publish credentials: client.toml has a weir token"
    );
    for (_, content) in fixture.read_disk().into_values() {
        let reference = weir_history::hash_file(&*content).unwrap();
        assert!(
            !fixture
                .history
                .repository()
                .contains_artifact(reference)
                .unwrap()
        );
    }
    fixture.commit_allowing(&["client.toml"]).unwrap();

    // What the repository already has may be edited around and moved.
    fixture.write("client.toml", &(format_token("1a2b") + "# edited\n"));
    fixture.commit(&[]).unwrap();
    fs::rename(
        fixture.get_path("client.toml"),
        fixture.get_path("moved.toml"),
    )
    .unwrap();
    fixture.commit(&[]).unwrap();
    fixture.write(
        "moved.toml",
        &(format_token("1a2b") + &format_token("3c4d")),
    );
    assert!(matches!(fixture.commit(&[]), Err(Error::Credentials(_))));
}
