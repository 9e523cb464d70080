//! A tree's `.git`.

use crate::git_directory::{GitUser, start_project};
use crate::support::{Cluster, CommandExt};

#[test]
#[should_panic(expected = "known issue: tar cannot read a .git in which git has never run")]
fn tar_reads_a_new_tree() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    agent.commit_and_push("Start");
    let outcome = std::process::Command::new("tar")
        .args(["-cf", "../tree.tar", "--exclude=.weir", "."])
        .current_dir(&agent.directory)
        .run();
    assert_eq!(
        outcome.exit_status,
        Some(0),
        "known issue: tar cannot read a .git in which git has never run"
    );
}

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
