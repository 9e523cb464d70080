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
