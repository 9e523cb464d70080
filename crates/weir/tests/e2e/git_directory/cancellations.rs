//! What git's moves of a branch leave behind, after a failed update or the deletion of `.git`.

use std::fs;

use super::{GitUser, start_project};
use crate::support::{Agent, collect_field, get_string};

const PACKED_REFS_PLACEHOLDER: &str = "# weir has not updated this .git yet: run `weir status`\n";

/// Commits a file called `name`, and returns the commit's id.
fn commit_file(agent: &Agent, name: &str) -> String {
    agent.write_file(name, name);
    get_string(&agent.run_json(&["commit", "-m", name]), "id")
}

fn list_unlanded_ids(agent: &Agent) -> Vec<String> {
    collect_field(&agent.run_json(&["status"])["unlanded"], "id")
}

/// Runs a command whose update of `.git` fails after it has deleted the loose refs, as a kill does.
fn interrupt_update(agent: &Agent, arguments: &[&str]) {
    let path = agent.directory.join(".git/refs/remotes/origin/HEAD");
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    agent.run_json(arguments);
    assert!(agent.directory.join(".git/weir/pending").exists());
    fs::remove_dir(&path).unwrap();
}

#[test]
fn dropped_commit_stays_cancelled_after_an_interrupted_update() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    let kept_id = commit_file(&bob, "kept");
    commit_file(&bob, "dropped");
    bob.run_git("reset --hard HEAD~1");
    bob.run_json(&["checkout", "--new-branch", "task"]);
    // As if the update had been killed after it saved its record, and before it replaced this placeholder.
    bob.write_file(".git/packed-refs", PACKED_REFS_PLACEHOLDER);
    assert_eq!(list_unlanded_ids(&bob), [&*kept_id]);
    let result = bob.run_json(&["push"]);
    assert_eq!(collect_field(&result["landings"], "source"), [kept_id]);
}

#[test]
fn replaced_private_branch_keeps_a_ref_after_an_interrupted_update() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    bob.write_file("library.txt", "private\n");
    bob.run_git("commit --all --message Private");
    let private_id = bob.run_git("rev-parse HEAD");
    bob.run_git("switch --create task HEAD~1");
    bob.write_file("task.txt", "text");
    interrupt_update(&bob, &["commit", "-m", "Task"]);
    bob.run_json(&["status"]);
    let command = format!("rev-parse refs/weir/replaced/{}", private_id.trim());
    assert_eq!(bob.run_git(&command), private_id);
}

#[test]
fn reported_cancellation_survives_the_deletion_of_the_git_directory() {
    for has_new_directory in [false, true] {
        let (_cluster, alice) = start_project();
        let kept_id = commit_file(&alice, "kept");
        commit_file(&alice, "dropped");
        alice.run_git("reset --hard HEAD~1");
        assert_eq!(list_unlanded_ids(&alice), [&*kept_id]);
        fs::remove_dir_all(alice.directory.join(".git")).unwrap();
        if has_new_directory {
            alice.run_json(&["git", "init"]);
            alice.run_git("status");
        }
        let result = alice.run_json(&["push"]);
        assert_eq!(collect_field(&result["landings"], "source"), [kept_id]);
    }
}
