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
fn branch_that_a_checkout_has_left_is_deleted_after_an_interrupted_update() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    bob.run_json(&["checkout", "--new-branch", "task"]);
    commit_file(&bob, "task");
    let git_id = bob.run_git("rev-parse HEAD");
    bob.run_json(&["checkout", "main"]);
    // As if the update and then its repair had been killed after they saved their records.
    for _ in 0..2 {
        bob.write_file(".git/packed-refs", PACKED_REFS_PLACEHOLDER);
        bob.run_json(&["status"]);
        assert_eq!(bob.run_git("branch --list task"), "");
    }
    // git's own branch at that commit stays.
    bob.run_git(&format!("branch task {}", git_id.trim()));
    bob.run_json(&["checkout", "--new-branch", "other"]);
    assert_eq!(bob.run_git("rev-parse task"), git_id);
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

/// Makes `commit_count` commits on `main`, and records only the last one, as 0.4.0 did. Returns their ids.
fn commit_as_version_0_4_0(agent: &Agent, prefix: &str, commit_count: usize) -> Vec<String> {
    let ids = (0..commit_count).map(|index| commit_file(agent, &format!("{prefix}-{index}")));
    let ids = Vec::from_iter(ids);
    agent.run_git("status");
    fs::remove_dir_all(agent.directory.join(".weir/state")).unwrap();
    let directory = agent.directory.join(".weir/unlanded");
    fs::create_dir(&directory).unwrap();
    std::os::unix::fs::symlink("main", directory.join(ids.last().unwrap())).unwrap();
    ids
}

#[track_caller]
fn assert_push_names_commit(agent: &Agent, id: &str) {
    let error = agent.try_json(&["push"]).expect_error(1, "invalid_state");
    let hint = get_string(&error, "hint");
    assert!(hint.contains(&format!("weir checkout {id:.12}")), "{hint}");
}

#[test]
fn push_fails_after_a_reset_to_a_commit_that_version_0_4_0_did_not_record() {
    let (cluster, alice) = start_project();
    for (name, options) in [
        ("full", &[][..]),
        ("scoped", &["--branch", "main", "--no-daemon"]),
    ] {
        let agent = cluster.clone_agent(name, options);
        let ids = commit_as_version_0_4_0(&agent, name, 3);
        agent.run_git("reset --hard HEAD~1");
        assert_push_names_commit(&agent, &ids[1]);
        agent.run_json(&["checkout", "HEAD", "--force"]);
        agent.run_git("reset --hard HEAD~1");
        assert_push_names_commit(&agent, &ids[0]);
        agent.run_json(&["checkout", "main", "--new-branch", name]);
        assert_push_names_commit(&agent, &ids[0]);

        agent.run_json(&["checkout", &ids[0]]);
        agent.run_json(&["land", "--into", "main"]);
        assert!(agent.run_json(&["push"]).get("landed").is_none());
        let path = format!("{name}-0");
        assert_eq!(super::read_from_main(&alice, &path), path);
        let outcome = alice.try_json(&["cat", "main", &format!("{name}-1")]);
        outcome.expect_error(1, "not_found");
    }
}

#[test]
fn unrecorded_commit_survives_the_deletion_of_the_git_directory_until_git_drops_it() {
    let (_cluster, alice) = start_project();
    let ids = commit_as_version_0_4_0(&alice, "file", 2);
    alice.run_git("reset --hard HEAD~1");
    alice.run_json(&["status"]);
    fs::remove_dir_all(alice.directory.join(".git")).unwrap();
    assert_push_names_commit(&alice, &ids[0]);
    alice.run_json(&["git", "init"]);
    alice.run_json(&["checkout", &ids[0]]);
    alice.run_git("reset --keep origin/main");
    assert!(alice.run_json(&["push"]).get("landed").is_none());
    let outcome = alice.try_json(&["cat", "main", "file-0"]);
    outcome.expect_error(1, "not_found");
}
