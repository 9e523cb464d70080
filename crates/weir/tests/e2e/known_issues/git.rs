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
#[should_panic(expected = "known issue: git clean -ffdx deletes commits that have no links")]
fn unpushed_commit_survives_a_clean_in_another_repository_without_a_directory_for_links() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-git", "--no-daemon"]);
    let run_weir = |arguments: &[&str]| {
        bob.build_command(arguments)
            .env("XDG_STATE_HOME", "/dev/null")
            .run()
    };
    bob.run_git("init");
    bob.write_file("library.txt", "first\n");
    run_weir(&["commit", "-m", "First"]).expect_success();
    // As if the repository were a mount point, nothing beside it can hold links.
    for entry in cluster.get_root().read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.to_string_lossy().contains(".weir-unpushed-") {
            std::fs::remove_dir_all(&path).unwrap();
            std::fs::write(path, "").unwrap();
        }
    }
    bob.write_file("library.txt", "unpushed\n");
    run_weir(&["commit", "-m", "Unpushed"]).expect_success();
    bob.run_git("clean -ffdx");
    assert_eq!(
        run_weir(&["cat", "HEAD", "library.txt"]).exit_status,
        Some(0),
        "known issue: git clean -ffdx deletes commits that have no links"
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
