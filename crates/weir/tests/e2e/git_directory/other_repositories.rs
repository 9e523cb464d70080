//! Linked trees and submodules that git makes for a tree.

use super::{GitUser, land_task, list_changed_paths, start_project, start_task};
use crate::submodules::{format_submodule, read_submodule, start_repository};

#[test]
fn linked_git_trees_stay_at_their_commits() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    start_task(&bob, "task");
    bob.write_file("task.txt", "task");
    bob.commit_and_push("Task");
    bob.run_git("switch -c sequel");
    bob.run_git("worktree add ../linked-main main");
    bob.run_git("worktree add ../linked-task task");
    land_task(&alice, "other", &["other.txt"]);
    bob.run_json(&["pull"]);
    bob.run_json(&["merge", "main"]);
    assert_eq!(bob.run_git("diff --name-only main"), "task.txt");
    assert_eq!(bob.run_git("-C ../linked-main status --short"), "");
    assert_eq!(
        bob.run_git("-C ../linked-task status --short --branch"),
        "## task"
    );
}

#[test]
fn files_of_a_checked_out_submodule_do_not_replace_it() {
    let text = "[submodule \"lib\"]\npath = lib\n";
    let (_cluster, agent) = start_repository(&format!(
        "M 644 inline .gitmodules\ndata {}\n{text}{}",
        text.len(),
        format_submodule(1)
    ));
    agent.run_json(&["checkout", "main"]);
    agent.run_git("init lib");
    for path in ["lib/file", "new"] {
        agent.write_file(path, "text");
    }
    assert_eq!(list_changed_paths(&agent), ["new"]);
    agent.commit_and_push("Add");
    assert_eq!(read_submodule(&agent, "main"), Some(1));
    agent.run_json(&["commit", "-m", "Vendor", "--allow", "lib", "--push"]);
    assert_eq!(
        agent.run(&["cat", "main", "lib/file"]).expect_success(),
        "text"
    );
}

#[test]
fn git_reads_a_branch_whose_commit_a_scoped_leaf_lacks() {
    let cluster = crate::support::Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    let mut stream = String::new();
    for index in 0..300 {
        stream += &format!(
            "commit refs/heads/main\nmark :{}\ncommitter A <a@example.com> 1700000000 +0000\ndata 0\n",
            index + 1
        );
        for file_index in 0..if index == 0 { 200 } else { 1 } {
            stream += &format!("M 644 inline {index}-{file_index}\ndata 0\n");
        }
        stream += &format!(
            "\nreset refs/heads/release-{index}\nfrom :{}\n\n",
            index + 1
        );
    }
    alice.write_file("../stream", stream + "done\n");
    alice.run_json(&["git", "import", "../stream", "--push", "--timeout", "120"]);
    let log = alice.run_json(&["log", "--all"]);
    // A scoped leaf fetches a manifest's baselines, but not its parent.
    let pointer = log["manifests"]
        .as_array()
        .unwrap()
        .iter()
        .rfind(|manifest| {
            manifest["author"] == "weir" && manifest["baseline"] != manifest["parents"][0]
        });
    let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1"]);
    bob.run_json(&["checkout", pointer.unwrap()["branch"].as_str().unwrap()]);
    assert_eq!(bob.run_git("status --short"), "");
    bob.write_file("new", "text");
    bob.run_json(&["commit", "-m", "Add"]);
    assert_eq!(bob.run_git("status --short"), "");
}

#[test]
fn files_of_a_submodule_that_is_no_longer_declared_are_not_committed() {
    let (_cluster, agent) = start_project();
    std::fs::create_dir(agent.directory.join(".git/modules")).unwrap();
    agent.run_git("init --separate-git-dir .git/modules/lib lib");
    for path in ["lib/file", "new"] {
        agent.write_file(path, "text");
    }
    assert_eq!(list_changed_paths(&agent), ["new"]);
}

#[test]
fn removing_a_tree_with_the_repository_of_a_submodule_needs_force() {
    let (cluster, alice) = start_project();
    alice.write_file(".gitmodules", "[submodule \"lib\"]\npath = lib\n");
    alice.commit_and_push("Declare");
    alice.run_json(&["worktree", "add", "../bob"]);
    let root = cluster.get_root().join("bob");
    let expect_refusal = || {
        alice
            .try_json(&["worktree", "remove", "../bob"])
            .expect_error(1, "uncommitted_changes")
    };
    alice.run_git("init ../bob/lib");
    alice.write_file("../bob/lib/file", "text");
    expect_refusal();
    std::fs::remove_dir_all(root.join("lib")).unwrap();
    alice.run_git("init --bare ../bob/.git/modules/lib");
    expect_refusal();
    std::fs::remove_dir_all(root.join(".git/modules/lib")).unwrap();
    alice.run_json(&["worktree", "remove", "../bob"]);
}
