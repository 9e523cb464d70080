//! Git LFS, submodules and a tree's `.git`.

use crate::git_directory::{GitUser, start_project, start_scoped_leaf_with_landed_task};
use crate::support::{Cluster, run_git};

#[test]
#[should_panic(expected = "known issue: a commit with an LFS file has another id in a tree's .git")]
fn a_commit_with_an_lfs_file_has_its_export_id_in_the_git_directory_of_a_tree() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file(".gitattributes", "*.bin filter=lfs\n");
    agent.write_file("model.bin", "content");
    agent.commit_and_push("Add a model");
    agent.run_json(&["git", "export", "../exported"]);
    let read_id = |name: &str| run_git(&cluster.get_root().join(name), &["rev-parse", "main"], b"");
    assert_eq!(
        read_id("agent"),
        read_id("exported"),
        "known issue: a commit with an LFS file has another id in a tree's .git"
    );
}

#[test]
#[should_panic(expected = "known issue: tar cannot read a .git in which git has never run")]
fn tar_reads_a_new_tree() {
    use crate::support::CommandExt;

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
#[should_panic(
    expected = "known issue: git clean -ffdx in another repository deletes unpushed commits"
)]
fn unpushed_commit_survives_a_clean_in_a_repository_that_weir_did_not_make() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-git", "--no-daemon"]);
    bob.run_git("init");
    bob.write_file("library.txt", "unpushed\n");
    bob.run_json(&["commit", "-m", "Unpushed"]);
    bob.run_git("clean -ffdx");
    assert_eq!(
        bob.run(&["cat", "HEAD", "library.txt"]).exit_status,
        Some(0),
        "known issue: git clean -ffdx in another repository deletes unpushed commits"
    );
}

#[test]
#[should_panic(expected = "known issue: without a hub, git does not see that a task has landed")]
fn scoped_leaf_without_a_hub_gives_git_no_false_merge_base() {
    let (cluster, bob, id) = start_scoped_leaf_with_landed_task();
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", &id]);
    let outcome = bob.try_git("merge-base newest HEAD");
    assert!(
        outcome.exit_status != Some(0)
            || outcome.get_text().trim() == bob.run_git("rev-parse HEAD"),
        "known issue: without a hub, git does not see that a task has landed"
    );
}
