//! `--land` on the commands that commit.

use serde_json::{Value, json};

use crate::git_directory::{land_task, start_project, start_task};
use crate::support::socket::SocketClient;
use crate::support::{Agent, Cluster, get_string};

/// Asserts that `result` has a landing, which `agent` has checked out.
#[track_caller]
fn assert_landed(agent: &Agent, result: &Value, branch: &str) {
    assert_eq!(result["landed"], true, "{result}");
    assert_eq!(result["landings"][0]["source"], result["id"]);
    let status = agent.run_json(&["status"]);
    assert_eq!(status["id"], result["landing_id"]);
    assert_eq!(status["branch"], branch);
    assert_eq!(status["unlanded"], json!([]));
}

fn read_tip(agent: &Agent) -> Value {
    agent.run_json(&["pull"]);
    agent.run_json(&["log", "main", "-n", "1"])["manifests"][0]["id"].take()
}

#[test]
fn each_committing_command_lands() {
    let (cluster, alice) = start_project();
    for (name, options) in [
        ("full", &[][..]),
        ("scoped", &["--branch", "main", "--no-daemon"]),
    ] {
        let agent = cluster.clone_agent(name, options);
        agent.write_file(name, "text");
        let arguments = ["commit", "-m", name, "--branch", name, "--land"];
        let commit = agent.run_json(&arguments);
        assert_landed(&agent, &commit, "main");
        assert_eq!(commit["branch"], name);
        assert_eq!(commit["already_landed"], false);
        let repeat = agent.run_json(&arguments);
        assert_landed(&agent, &repeat, "main");
        assert_eq!(repeat["id"], commit["id"]);
        assert_eq!(repeat["already_landed"], true);
        let outcome = agent.try_json(&["commit", "-m", "Another", "--land"]);
        outcome.expect_error(1, "nothing_to_commit");

        let landing_id = get_string(&commit, "landing_id");
        let revert = agent.run_json(&["revert", &landing_id, "--land"]);
        assert_landed(&agent, &revert, "main");
        assert!(!agent.directory.join(name).exists());

        start_task(&agent, &format!("{name}-again"));
        let pick = agent.run_json(&["cherry-pick", &get_string(&commit, "id"), "--land"]);
        assert_landed(&agent, &pick, "main");

        start_task(&alice, &format!("{name}-other"));
        alice.write_file("other", name);
        let other_id = alice.commit_and_push("Other");
        let merge = agent.run_json(&["merge", &other_id, "--land"]);
        assert_landed(&agent, &merge, "main");
        assert_eq!(read_tip(&alice), merge["landing_id"]);
        assert_eq!(agent.read_file(name), "text");
        assert_eq!(agent.read_file("other"), name);
    }
}

#[test]
fn conflict_with_the_tip_is_left_in_the_tree() {
    let (cluster, alice) = start_project();
    for branch in ["main", "task"] {
        let agent = cluster.clone_agent(branch, &[]);
        land_task(&alice, &format!("before-{branch}"), &["library.txt"]);
        agent.write_file("library.txt", "ours\n");
        let arguments = ["commit", "-m", "Edit", "--branch", branch, "--land"];
        let error = agent.try_json(&arguments).expect_error(3, "merge_conflict");
        assert!(get_string(&error, "hint").contains("`weir commit --land`"));
        assert_eq!(error["id"], agent.run_json(&["status"])["id"]);
        assert!(agent.read_file("library.txt").contains("<<<<<<<"));
        agent.try_json(&arguments).expect_error(3, "merge_conflict");
        agent.write_file("library.txt", format!("resolved on {branch}\n"));
        let result = agent.run_json(&["commit", "--land"]);
        assert_landed(&agent, &result, "main");
        assert_eq!(read_tip(&alice), result["landing_id"]);
    }
}

#[test]
fn resolution_lands_on_the_target_of_the_conflicted_command() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    let main_tip = read_tip(&alice);
    start_task(&alice, "release");
    alice.write_file("library.txt", "release\n");
    alice.commit_and_push("Release");
    start_task(&bob, "fix");
    bob.write_file("library.txt", "fix\n");
    let outcome = bob.try_json(&["commit", "-m", "Fix", "--land", "--into", "release"]);
    outcome.expect_error(3, "merge_conflict");
    let branches = bob.run_json(&["branch", "list"]);
    assert_eq!(branches["branches"].as_array().unwrap().len(), 1);
    bob.write_file("library.txt", "both\n");
    assert_landed(&bob, &bob.run_json(&["commit", "--land"]), "release");
    assert_eq!(read_tip(&alice), main_tip);
}

#[test]
fn repeat_after_a_timeout_lands_the_same_commit() {
    let (cluster, alice) = start_project();
    start_task(&alice, "task");
    cluster.stop();
    alice.write_file("task.txt", "text");
    let outcome = alice.try_json(&["--timeout", "1", "commit", "-m", "Task", "--land"]);
    let error = outcome.expect_error(4, "outcome_unknown");
    cluster.restart();
    let result = alice.run_json(&["commit", "-m", "Task", "--land"]);
    assert_landed(&alice, &result, "main");
    assert_eq!(result["id"], error["id"]);
}

#[test]
fn repeat_after_a_lost_result_does_not_revert_the_revert() {
    for branch in ["main", "undo"] {
        let (_cluster, alice) = start_project();
        land_task(&alice, &format!("before-{branch}"), &["task.txt"]);
        if branch != "main" {
            start_task(&alice, branch);
        }
        let request = json!({
            "operation": "revert",
            "tree": alice.directory,
            "parameters": { "revision": "HEAD", "land": true },
            "keep_record": true,
        });
        let mut client = SocketClient::connect(&alice);
        let [first, second] = [(); 2].map(|()| client.send_request(&request)["result"].take());
        assert_landed(&alice, &second, "main");
        assert_eq!(second["id"], first["id"]);
        assert_eq!(second["landing_id"], first["landing_id"]);
        assert_eq!(second["already_landed"], true);
        assert!(!alice.directory.join("task.txt").exists());
    }
}

#[test]
fn refused_landing_is_an_error_that_names_the_commit() {
    let (cluster, alice) = start_project();
    let policy = ["branch", "protect", "main", "--require-check", "test"];
    cluster.run_admin_command(&policy).expect_success();
    alice.write_file("task.txt", "text");
    let arguments = ["commit", "-m", "Task", "--land"];
    let error = alice.try_json(&arguments).expect_error(4, "checks_pending");
    let id = get_string(&error, "id");
    let runner = cluster.clone_with_token("runner", &["--check", "test"]);
    runner.run_json(&["check", "set", &id, "test", "passed"]);
    assert_landed(&alice, &alice.run_json(&arguments), "main");
}

/// Makes `release` a protected branch on which `library.txt` differs from `main`, and checks it out.
fn start_release(cluster: &Cluster, agent: &Agent) {
    start_task(agent, "release");
    agent.write_file("library.txt", "release\n");
    agent.commit_and_push("Release");
    let arguments = ["branch", "protect", "release"];
    cluster.run_admin_command(&arguments).expect_success();
    agent.run_json(&["pull"]);
}

#[test]
fn command_on_another_protected_branch_must_name_its_target() {
    let (cluster, alice) = start_project();
    let main_tip = read_tip(&alice);
    start_task(&alice, "task");
    alice.write_file("task.txt", "text");
    alice.commit_and_push("Task");
    start_release(&cluster, &alice);
    let release_tip = alice.run_json(&["status"])["id"].take();
    for arguments in [
        &["revert", "HEAD", "--land"][..],
        &["merge", "task", "--land"],
        &["cherry-pick", "task", "--land"],
        &["commit", "-m", "Fix", "--land"],
    ] {
        if arguments[0] == "commit" {
            alice.write_file("fix.txt", "text");
        }
        let error = alice.try_json(arguments).expect_error(2, "usage");
        assert!(get_string(&error, "hint").contains("`--into release`"));
        assert_eq!(alice.run_json(&["status"])["id"], release_tip);
    }
    let result = alice.run_json(&["commit", "-m", "Fix", "--land", "--into", "release"]);
    assert_landed(&alice, &result, "release");
    assert_eq!(read_tip(&alice), main_tip);

    land_task(&alice, "other", &["library.txt"]);
    alice.run_json(&["checkout", "release"]);
    let outcome = alice.try_json(&["merge", "main", "--land", "--into", "main"]);
    let error = outcome.expect_error(3, "merge_conflict");
    assert!(get_string(&error, "hint").contains("`weir commit --land --into main`"));
}

#[test]
fn repeat_of_a_landed_resolution_keeps_its_target() {
    for branch in ["fix", "release"] {
        let (cluster, alice) = start_project();
        let main_tip = read_tip(&alice);
        start_release(&cluster, &alice);
        let bob = cluster.clone_agent("bob", &[]);
        bob.run_json(&["checkout", "release"]);
        alice.write_file("library.txt", "other\n");
        alice.commit_and_push("Other");
        bob.write_file("library.txt", "fix\n");
        bob.run_json(&["commit", "-m", "Fix", "--branch", branch]);
        let outcome = bob.try_json(&["land", "--into", "release"]);
        outcome.expect_error(3, "merge_conflict");
        bob.write_file("library.txt", "both\n");
        let [first, second] = [(); 2].map(|()| bob.run_json(&["commit", "--land"]));
        assert_eq!(read_tip(&alice), main_tip);
        assert_landed(&bob, &second, "release");
        assert_eq!(second["landing_id"], first["landing_id"]);
    }
}

#[test]
fn command_after_a_refused_landing_takes_the_new_head_of_its_revision() {
    let (cluster, alice) = start_project();
    let policy = ["branch", "protect", "main", "--require-check", "test"];
    cluster.run_admin_command(&policy).expect_success();
    let runner = cluster.clone_with_token("runner", &["--check", "test"]);
    for command in ["merge", "cherry-pick"] {
        let bob = cluster.clone_agent(command, &[]);
        start_task(&alice, command);
        alice.write_file("first", command);
        alice.commit_and_push("First");
        start_task(&bob, &format!("{command}-target"));
        let arguments = [command, command, "--land"];
        let error = bob.try_json(&arguments).expect_error(4, "checks_pending");
        runner.run_json(&["check", "set", &get_string(&error, "id"), "test", "failed"]);
        alice.write_file("second", command);
        alice.commit_and_push("Second");
        bob.run_json(&["pull"]);
        bob.run_json(&["checkout", "main"]);
        // A retry and a new command leave the same state.
        bob.try_json(&arguments).expect_error(1, "invalid_state");
        bob.try_json(&arguments).expect_error(4, "checks_pending");
        assert_eq!(bob.read_file("second"), command);
    }
}
