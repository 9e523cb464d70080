//! The heads that a scoped leaf lists after its tasks have landed, and its merges with the tip.

use crate::landing::{commit_task, land_task, start_repository};
use crate::support::{Agent, Cluster, collect_field, wait_until};

#[test]
fn scoped_leaf_omits_its_landed_tasks_and_says_that_the_list_is_partial() {
    let cluster = Cluster::start(2);
    let _founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &["--branch", "main", "--depth", "1"]);
    let list_branches = || collect_field(&agent.run_json(&["heads", "--open"])["leaves"], "branch");
    land_task(&agent, "first", "first", "text");
    wait_until("the landed task is omitted", || list_branches() == ["main"]);
    let outcome = agent.run(&["heads", "--open"]);
    assert!(outcome.stderr.contains("only the heads of its scope"));

    land_task(&agent, "second", "second", "text");
    cluster.stop();
    assert_eq!(list_branches(), ["main"]);
}

/// Returns a scoped leaf on the branch `idle`, whose virtual base with `main` equals the last edit of `main`.
fn clone_task_with_two_bases(cluster: &Cluster) -> Agent {
    let agent = start_repository(cluster);
    commit_task(&agent, "change", "config", "new\n");
    commit_task(&agent, "repeat", "config", "new\n");
    let commit_on_change = |branch: &str, path: &str| {
        agent.run_json(&["checkout", "change", "--new-branch", branch]);
        agent.write_file(path, "base\n");
        agent.commit_and_push(branch);
    };
    commit_on_change("revert", "config");
    // Each task merges the revert last, and so has no change. The merge of their bases has it.
    for branch in ["idle", "task"] {
        commit_on_change(branch, branch);
        agent.run_json(&["merge", "repeat"]);
        agent.run_json(&["merge", "revert"]);
        agent.run_json(&["push"]);
        assert_eq!(agent.read_file("config"), "base\n");
    }
    agent.run_json(&["land"]);
    land_task(&agent, "edit", "config", "new\n");

    let scope = ["--branch=main", "--branch=idle", "--depth=1"];
    let scoped = cluster.clone_agent("scoped", &scope);
    scoped.run_json(&["checkout", "idle"]);
    scoped
}

#[test]
fn scoped_leaf_keeps_the_conflict_that_the_leader_found_in_a_virtual_base() {
    let cluster = Cluster::start(2);
    let scoped = clone_task_with_two_bases(&cluster);
    scoped.try_json(&["land"]).expect_error(3, "merge_conflict");
    assert_eq!(scoped.run(&["cat", "main", "config"]).stdout, b"new\n");
}

#[test]
#[should_panic(expected = "known issue: a scoped leaf's merge drops an edit")]
fn merge_on_a_scoped_leaf_keeps_an_edit_that_equals_the_virtual_base() {
    let cluster = Cluster::start(2);
    let scoped = clone_task_with_two_bases(&cluster);
    scoped.try_json(&["merge", "main"]);
    assert!(
        scoped.read_file("config").contains("new"),
        "known issue: a scoped leaf's merge drops an edit"
    );
}
