//! An agent's loop: branch, merge, resolve, land, undo.

use std::process::Command;

use serde_json::json;

use crate::support::{Agent, Cluster, CommandExt, collect_field, get_string};

/// Returns two agents that have both checked out one commit of `branch` with the files `a` and `b`.
fn start_pair(cluster: &Cluster, branch: &str) -> [Agent; 2] {
    let agents = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    agents[0].run_json(&["checkout", "--new-branch", branch]);
    agents[0].write_file("a", "a\n");
    agents[0].write_file("b", "b\n");
    agents[1].run_json(&["checkout", &agents[0].commit_and_push("Start")]);
    agents
}

fn commit_file(agent: &Agent, path: &str, content: &str) -> String {
    agent.write_file(path, content);
    agent.commit_and_push(&format!("Write {content:?} to {path}"))
}

fn list_open_heads(agent: &Agent, branch: &str) -> Vec<String> {
    collect_field(
        &agent.run_json(&["leaves", "--open", "--branch", branch])["leaves"],
        "id",
    )
}

#[test]
fn agents_that_merge_the_same_heads_make_one_manifest() {
    let cluster = Cluster::start(2);
    let [alice, bob] = start_pair(&cluster, "shared");
    let (alice_id, bob_id) = (
        commit_file(&alice, "a", "alice\n"),
        commit_file(&bob, "b", "bob\n"),
    );
    let merge = alice.run_json(&["merge", &bob_id, "--push"]);
    assert_eq!(merge["conflicts"], json!([]));
    assert_eq!(bob.run_json(&["merge", &alice_id])["id"], merge["id"]);
    assert_eq!(
        bob.run_json(&["merge", "--all-heads"])["id"],
        merge["id"],
        "nothing is left to merge"
    );
    assert_eq!(
        [bob.read_file("a"), alice.read_file("b")],
        ["alice\n", "bob\n"]
    );
}

#[test]
fn conflict_is_aborted_then_resolved() {
    let cluster = Cluster::start(2);
    let [alice, bob] = start_pair(&cluster, "shared");
    let (alice_id, bob_id) = (
        commit_file(&alice, "a", "alice\n"),
        commit_file(&bob, "a", "bob\n"),
    );
    let outcome = alice.try_json(&["merge", &bob_id]);
    outcome.expect_error(3, "merge_conflict");
    assert_eq!(
        outcome.parse_json()["conflicts"],
        json!([{"path": "a", "kind": "content"}])
    );
    alice.run_json(&["merge", "--abort"]);
    assert_eq!(alice.read_file("a"), "alice\n");

    alice
        .try_json(&["merge", &bob_id])
        .expect_error(3, "merge_conflict");
    assert_eq!(
        collect_field(&alice.run_json(&["status"])["conflicts"], "path"),
        ["a"]
    );
    alice
        .try_json(&["commit", "-m", "Markers"])
        .expect_error(3, "merge_conflict");
    let merge_id = commit_file(&alice, "a", "both\n");
    let manifest = &alice.run_json(&["log", "--limit", "1"])["manifests"][0];
    let parents = manifest["parents"].as_array().unwrap();
    assert!(
        parents.len() == 2
            && parents.contains(&json!(alice_id))
            && parents.contains(&json!(bob_id))
    );
    assert_eq!(list_open_heads(&alice, "shared"), [merge_id]);
}

#[test]
fn land_merges_a_branch_into_main_also_after_a_conflict() {
    let cluster = Cluster::start(2);
    let [alice, bob] = start_pair(&cluster, "main");
    alice.run_json(&["checkout", "--new-branch", "alice"]);
    bob.run_json(&["checkout", "--new-branch", "bob"]);
    commit_file(&alice, "a", "alice\n");
    commit_file(&bob, "a", "bob\n");
    let landing = alice.run_json(&["land"]);
    assert_eq!(landing["acknowledged_by"].as_array().unwrap().len(), 2);
    assert_eq!(
        list_open_heads(&alice, "main"),
        [get_string(&landing, "id")]
    );
    assert_eq!(
        alice.run_json(&["land"])["id"],
        landing["id"],
        "a repeated land changes nothing"
    );

    bob.try_json(&["land"]).expect_error(3, "merge_conflict");
    bob.run_json(&["merge", "--abort"]);
    assert_eq!(bob.run_json(&["status"])["branch"], "bob");
    bob.try_json(&["land"]).expect_error(3, "merge_conflict");
    bob.write_file("a", "both\n");
    let landing_id = get_string(&bob.run_json(&["commit", "--push"]), "landing_id");
    assert_eq!(list_open_heads(&bob, "main"), [landing_id]);
}

#[test]
fn land_refuses_to_leave_uncommitted_changes_behind() {
    let cluster = Cluster::start(2);
    let [alice, _bob] = start_pair(&cluster, "main");
    alice.run_json(&["checkout", "--new-branch", "feature"]);
    commit_file(&alice, "a", "committed\n");
    alice.write_file("b", "uncommitted\n");
    alice
        .try_json(&["land"])
        .expect_error(1, "uncommitted_changes");
}

#[test]
fn revert_restore_and_close_undo_work() {
    let cluster = Cluster::start(2);
    let [alice, _bob] = start_pair(&cluster, "shared");
    let mistake_id = commit_file(&alice, "a", "mistake\n");
    commit_file(&alice, "b", "kept\n");
    let revert_id = get_string(&alice.run_json(&["revert", &mistake_id]), "id");
    assert_eq!(
        [alice.read_file("a"), alice.read_file("b")],
        ["a\n", "kept\n"]
    );
    let path_log = collect_field(&alice.run_json(&["log", "--", "a"])["manifests"], "id");
    assert_eq!(
        (path_log.len(), &path_log[..2]),
        (3, &[revert_id.clone(), mistake_id.clone()][..])
    );

    alice.run_json(&["restore", "a", "--from", &mistake_id]);
    assert_eq!(alice.read_file("a"), "mistake\n");
    alice.run_json(&["restore", "."]);
    assert_eq!(alice.read_file("a"), "a\n");

    alice.run_json(&["checkout", &mistake_id]);
    let abandoned_id = commit_file(&alice, "c", "abandoned\n");
    alice
        .try_json(&["close", &mistake_id])
        .expect_error(1, "invalid_state");
    let closing = alice.run_json(&["close", &abandoned_id]);
    assert_eq!(
        alice.run_json(&["close", &abandoned_id])["id"],
        closing["id"],
        "closing is idempotent"
    );
    assert_eq!(list_open_heads(&alice, "shared"), [revert_id]);
}

#[test]
fn git_applies_the_diff_of_the_working_tree_and_of_two_revisions() {
    let cluster = Cluster::start(2);
    let [alice, bob] = start_pair(&cluster, "main");
    let start_id = get_string(&alice.run_json(&["status"]), "id");
    alice.write_file("a", "no newline");
    alice.write_file("new directory/binary", b"\0\xff\x01");
    std::fs::remove_file(alice.directory.join("b")).unwrap();
    assert_eq!(
        collect_field(&alice.run_json(&["diff", "--", "b"])["files"], "path"),
        ["b"]
    );
    let patch = alice.run(&["diff"]).expect_success();
    let id = alice.commit_and_push("Change everything");
    assert_eq!(alice.run(&["diff", &start_id, &id]).expect_success(), patch);
    assert_eq!(alice.run(&["diff", &start_id]).expect_success(), patch);

    let mut apply = Command::new("git");
    apply
        .arg("apply")
        .current_dir(&bob.directory)
        .env("GIT_CEILING_DIRECTORIES", cluster.get_root());
    apply.run_with_input(patch.as_bytes()).expect_success();
    bob.run_json(&["wait", &id]);
    assert_eq!(bob.run(&["diff", &id]).expect_success(), "");
}

#[test]
fn worktree_remove_keeps_uncommitted_work_and_the_leaf() {
    let cluster = Cluster::start(2);
    let [alice, _bob] = start_pair(&cluster, "main");
    alice.run_json(&["worktree", "add", "../second", "main"]);
    let second = Agent::new(cluster.get_root().join("second"), "second");
    second.write_file("draft", "uncommitted");
    alice
        .try_json(&["worktree", "remove", "../second"])
        .expect_error(1, "uncommitted_changes");
    second
        .try_json(&["worktree", "remove", "../alice", "--force"])
        .expect_error(1, "invalid_state");
    alice
        .try_json(&["worktree", "remove", "../bob", "--force"])
        .expect_error(1, "not_found");
    second.commit_and_push("Keep the draft");
    alice.run_json(&["worktree", "remove", "../second"]);
    assert!(!second.directory.exists());

    alice.run_json(&["worktree", "add", "../second"]);
    std::fs::remove_dir_all(&second.directory).unwrap();
    assert_eq!(
        alice.run_json(&["worktree", "list"])["worktrees"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
    alice.run_json(&["worktree", "add", "../second"]);
    assert_eq!(second.read_file("draft"), "uncommitted");
}
