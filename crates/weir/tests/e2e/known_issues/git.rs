//! A tree's `.git`.

use crate::git_directory::{GitUser, start_project};

#[test]
#[should_panic(expected = "known issue: a negated rule in .gitignore shows .weir to git")]
fn git_adds_all_files_under_an_allowlist() {
    let (_cluster, alice) = start_project();
    alice.write_file(".gitignore", "*\n!*/\n!*.txt\n/.weir\n");
    alice.run_git("add --all");
    alice.write_file(".gitignore", "*\n!*/\n!*.txt\n");
    alice.commit_and_push("Use an allowlist");
    assert_eq!(
        alice.try_git("add --all").exit_status,
        Some(0),
        "known issue: a negated rule in .gitignore shows .weir to git"
    );
}

/// git 2.37 to 2.43 ignore `fetch.all`.
#[test]
#[should_panic(expected = "known issue: the first fetch of an old git does nothing")]
fn first_fetch_without_fetch_all_reaches_an_added_remote() {
    let (_cluster, alice) = start_project();
    alice.run_json(&["git", "export", "../export"]);
    alice.run_git("remote add upstream ../export");
    let outcome = alice.try_git("-c fetch.all=false fetch");
    assert!(
        outcome.exit_status != Some(0) || alice.run_git("branch --remotes").contains("upstream"),
        "known issue: the first fetch of an old git does nothing"
    );
}
