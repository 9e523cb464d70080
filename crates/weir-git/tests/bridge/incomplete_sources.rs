//! Imports of repositories that hide or lack part of their history.

use std::fs;

use weir_git::{GitError, ImportOptions, WarningKind};

use crate::support::{Git, Leaf, commit_file, format_commit, list_names};

fn create_repository(commit_count: usize) -> Git {
    Git::from_stream(String::from_iter(
        (1..=commit_count).map(|number| format_commit("main", number, "")),
    ))
}

fn clone_shallowly(git: &Git, depth: &str) -> Git {
    let clone = Git(tempfile::tempdir().unwrap());
    clone.run(
        &[
            "clone",
            "--quiet",
            "--bare",
            "--branch=main",
            "--depth",
            depth,
            &format!("file://{}", git.0.path().display()),
            ".",
        ],
        "",
    );
    clone
}

#[test]
fn an_import_that_would_extend_a_shallow_one_fails_and_a_shallow_one_continues_it() {
    let (leaf, git) = (Leaf::new(), create_repository(10));
    let report = leaf.import_repository(&clone_shallowly(&git, "2"));
    assert_eq!(
        (report.imported_count, report.warnings[0].kind),
        (2, WarningKind::Commit)
    );
    let result =
        leaf.get_bridge()
            .import_repository(git.0.path(), &ImportOptions::default(), &leaf.sink);
    assert!(
        matches!(result, Err(GitError::ShallowImport(_))),
        "{result:?}"
    );
    git.import_stream(format_commit("main", 11, "from refs/heads/main^0\n"));
    let report = leaf.import_repository(&clone_shallowly(&git, "3"));
    assert_eq!((report.imported_count, report.existing_count), (1, 1));
}

#[test]
fn a_shallow_clone_continues_history_that_was_imported_before() {
    let (leaf, git) = (Leaf::new(), create_repository(3));
    leaf.import_repository(&git);
    git.import_stream(format_commit(
        "main",
        4,
        "from refs/heads/main^0\nD file1\n",
    ));
    assert_eq!(
        leaf.import_repository(&clone_shallowly(&git, "1")).warnings,
        []
    );
    assert_eq!(
        leaf.export_repository().0.list_branches(),
        git.list_branches()
    );
}

#[test]
fn grafts_hide_no_history() {
    let (leaf, git) = (Leaf::new(), create_repository(5));
    fs::create_dir_all(git.0.path().join("info")).unwrap();
    fs::write(
        git.0.path().join("info/grafts"),
        git.run(&["rev-parse", "main^"], "") + "\n",
    )
    .unwrap();
    assert_eq!(git.run(&["rev-list", "--count", "main"], ""), "2");
    assert_eq!(leaf.import_repository(&git).imported_count, 5);
}

#[test]
fn a_branch_that_git_cannot_read_fails_the_import_by_name() {
    for ref_content in [String::new(), format!("{:040}\n", 1)] {
        let (leaf, git) = (Leaf::new(), create_repository(1));
        fs::write(git.0.path().join("refs/heads/damaged"), ref_content).unwrap();
        let error = leaf
            .get_bridge()
            .import_repository(git.0.path(), &ImportOptions::default(), &leaf.sink)
            .unwrap_err();
        assert!(error.to_string().contains("damaged"), "{error}");
    }
}

#[test]
fn a_commit_that_only_a_detached_head_reaches_is_reported() {
    let git = create_repository(2);
    git.run(&["update-ref", "--no-deref", "HEAD", "main"], "");
    git.run(&["update-ref", "refs/heads/main", "main^"], "");
    assert_eq!(
        list_names(&Leaf::new().import_repository(&git).warnings),
        [(WarningKind::Ref, "HEAD")]
    );
}

#[test]
fn a_branch_may_start_at_a_commit_that_came_from_a_stream() {
    let (leaf, git) = (Leaf::new(), create_repository(3));
    leaf.import_stream(git.run(&["fast-export", "--all"], "") + "\n\n")
        .unwrap();
    for (branch, number, parent) in [
        ("main", 4, "from refs/heads/main^0\n"),
        ("old", 5, "from refs/heads/main~2\n"),
    ] {
        git.import_stream(format_commit(branch, number, parent));
        assert_eq!(leaf.import_repository(&git).imported_count, 1);
    }
}

#[test]
fn a_shallow_commit_continues_another_branch_of_the_same_clone() {
    // git lists the two roots in one order or the other, by their times.
    for number in [1, 9] {
        let (leaf, git) = (Leaf::new(), Git::from_stream(format_commit("main", 5, "")));
        git.import_stream(format_commit("ahead", number, "from refs/heads/main^0\n"));
        let clone = clone_shallowly(&git, "1");
        clone.run(
            &["fetch", "--quiet", "--depth=1", "origin", "ahead:ahead"],
            "",
        );
        assert_eq!(leaf.import_repository(&clone).warnings, []);
        assert_eq!(
            leaf.export_repository().0.list_branches(),
            git.list_branches()
        );
    }
}

#[test]
fn a_shallow_commit_whose_parent_may_have_been_made_in_weir_is_refused() {
    let leaf = Leaf::new();
    commit_file(&leaf, "main", &[], "base");
    let (git, _) = leaf.export_repository();
    git.import_stream(format_commit("main", 1, "from refs/heads/main^0\n"));
    let clone = clone_shallowly(&git, "1");
    let result =
        leaf.get_bridge()
            .import_repository(clone.0.path(), &ImportOptions::default(), &leaf.sink);
    assert!(
        matches!(result, Err(GitError::ShallowBoundary(_))),
        "{result:?}"
    );
    clone.run(&["fetch", "--quiet", "--unshallow"], "");
    let report = leaf.import_repository(&clone);
    assert_eq!((report.imported_count, report.existing_count), (1, 1));
}
