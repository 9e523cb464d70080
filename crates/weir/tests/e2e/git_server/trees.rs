//! The commits of a git server in a working tree's `.git`.

use super::{read_file, start_repository};
use crate::git_directory::{GitUser, land_task, start_task};
use crate::support::{Agent, Cluster};

#[test]
fn landings_that_git_has_pulled_are_not_committed_as_the_tasks_changes() {
    let (cluster, alice, server, person) = start_repository(2);
    let bob = cluster.clone_agent("bob", &[]);
    start_task(&bob, "task");
    land_task(&alice, "other", &["file"]);
    bob.run_git(&format!(
        "config http.sslCAInfo {}",
        server.certificate_path
    ));
    let url = server.format_url(&person.token);
    person.run_git(&["-C", "../bob", "pull", &url, "main"]);
    bob.write_file("task.txt", "task");
    let error = bob
        .try_json(&["commit", "-m", "Task"])
        .expect_error(1, "invalid_state");
    assert_eq!(error["paths"], serde_json::json!(["file"]));
    bob.run_git("reset --keep ORIG_HEAD");
    assert_eq!(
        bob.run_json(&["commit", "-m", "Task"])["changed_file_count"],
        1
    );
    bob.run_json(&["land"]);
    assert_eq!(read_file(&alice, "main", "file"), "other\n");
}

#[test]
fn commit_of_a_refused_push_is_not_main_in_a_tree() {
    let (cluster, _alice, _server, person) = start_repository(2);
    cluster
        .run_admin_command(&["branch", "protect", "main", "--allow-token", "default"])
        .expect_json();
    person.commit_file("unreviewed", "text");
    assert_ne!(
        person.try_git(&["push", "origin", "main"]).exit_status,
        Some(0)
    );
    person.run_git(&["push", "origin", "HEAD:refs/heads/proposal"]);
    let bob = cluster.clone_agent("bob", &[]);
    bob.run_json(&["checkout", "proposal"]);
    for name in ["main", "origin/main"] {
        assert_eq!(
            bob.run_git(&format!("diff --name-only {name}")),
            "unreviewed"
        );
    }
    bob.run_git("fsck --strict");
}

/// Returns a scoped leaf at the commit of a refused push. It lacks the history of the tip, and git has not run in it.
fn check_out_refused_push_on_scoped_leaf() -> (Cluster, Agent) {
    let (cluster, alice, _server, person) = start_repository(2);
    for name in ["one", "two", "three"] {
        land_task(&alice, name, &["file"]);
    }
    person.commit_file("file", "conflict");
    person.commit_file("unreviewed", "text");
    assert_ne!(
        person.try_git(&["push", "origin", "main"]).exit_status,
        Some(0)
    );
    person.run_git(&["push", "origin", "HEAD:refs/heads/proposal"]);
    let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1"]);
    bob.run_json(&["checkout", "proposal"]);
    (cluster, bob)
}

#[test]
fn commit_of_a_refused_push_is_not_main_on_a_scoped_leaf() {
    let (_cluster, bob) = check_out_refused_push_on_scoped_leaf();
    for name in ["main", "origin/main"] {
        assert_eq!(
            bob.run_git(&format!("diff --name-only {name}...HEAD")),
            "file unreviewed"
        );
    }
    bob.run_git("fsck --strict");
}

#[test]
#[should_panic(expected = "known issue: a refused push is main on an offline scoped leaf")]
fn commit_of_a_refused_push_is_not_main_on_a_scoped_leaf_without_a_hub() {
    let (cluster, bob) = check_out_refused_push_on_scoped_leaf();
    for name in ["hub-1", "hub-2"] {
        cluster.kill_hub(name);
    }
    assert_ne!(
        bob.try_git("diff --quiet main --").exit_status,
        Some(0),
        "known issue: a refused push is main on an offline scoped leaf"
    );
}

/// Runs git's `commands` in a task that lacks a landing of `file`, which the branch `side` has. `URL` is the server's.
fn run_git_with_server(commands: &str) -> (Cluster, Agent) {
    let (cluster, alice, server, person) = start_repository(2);
    let bob = cluster.clone_agent("bob", &[]);
    start_task(&bob, "task");
    person.run_git(&["push", "origin", "HEAD:refs/heads/old"]);
    land_task(&alice, "other", &["file"]);
    start_task(&alice, "side");
    alice.write_file("side.txt", "side");
    alice.commit_and_push("Side");
    bob.run_git(&format!(
        "config http.sslCAInfo {}",
        server.certificate_path
    ));
    bob.write_file("task.txt", "task");
    let commands = commands.replace("URL", &server.format_url(&person.token));
    for command in commands.split("; ") {
        person.run_git(&Vec::from_iter(format!("-C ../bob {command}").split(' ')));
    }
    (cluster, bob)
}

#[test]
fn landings_in_a_task_that_git_has_pulled_are_not_committed() {
    for commands in [
        "pull URL side",
        "pull --squash URL side",
        "add task.txt; commit -m Own; pull --rebase URL side; fetch URL old",
        "add task.txt; commit -m Own; pull --no-rebase --no-edit URL side; fetch URL old",
    ] {
        let (_cluster, bob) = run_git_with_server(commands);
        let error = bob
            .try_json(&["commit", "-m", "Task"])
            .expect_error(1, "invalid_state");
        let expected = serde_json::json!(["file", "side.txt"]);
        assert_eq!(error["paths"], expected, "{commands}");
        bob.run_json(&["commit", "-m", "Task", "--allow", "."]);
        bob.write_file("file", "edited");
        bob.run_json(&["commit", "-m", "Edit"]);
    }
}

#[test]
fn fetch_from_a_server_refuses_no_commit_or_merge() {
    let (_cluster, bob) = run_git_with_server(
        "add task.txt; commit -m Own; push URL HEAD:refs/heads/own; fetch URL own side main",
    );
    bob.write_file("side.txt", "side");
    bob.run_json(&["commit", "-m", "Task"]);
    bob.run_json(&["pull"]);
    bob.run_json(&["merge", "main"]);
}

#[test]
#[should_panic(expected = "known issue: landings in a squashed pull are committed")]
fn landings_in_a_squashed_pull_are_not_committed_after_a_git_commit() {
    let (_cluster, bob) = run_git_with_server("pull --squash URL main; commit -m Squashed");
    assert_ne!(
        bob.run(&["commit", "-m", "Task"]).exit_status,
        Some(0),
        "known issue: landings in a squashed pull are committed"
    );
}

#[test]
fn main_is_the_fork_point_after_a_handoff_to_a_leaf_with_an_outdated_tip() {
    let (cluster, alice, _server, person) = start_repository(2);
    let bob = cluster.clone_agent("bob", &["--no-daemon", "--branch", "task*"]);
    bob.run_json(&["checkout", "main"]);
    person.commit_file("landed", "text");
    person.run_git(&["push", "origin", "main"]);
    cluster
        .run_admin_command(&["cluster", "wait"])
        .expect_json();
    start_task(&alice, "task");
    alice.write_file("task.txt", "task");
    bob.run_json(&["checkout", &alice.commit_and_push("Task")]);
    assert_eq!(bob.run_git("diff --name-only main"), "task.txt");
}

#[test]
fn fetch_without_trees_refuses_no_commit() {
    let (_cluster, bob) =
        run_git_with_server("remote add server URL; fetch --filter=tree:0 server side");
    bob.run_json(&["commit", "-m", "Task"]);
}

#[test]
#[should_panic(expected = "known issue: a merge of commits without trees cannot be committed")]
fn merge_of_commits_without_trees_can_be_committed() {
    let (_cluster, bob) = run_git_with_server(
        "remote add server URL; fetch --filter=tree:0 server side; merge FETCH_HEAD",
    );
    assert_eq!(
        bob.run(&["commit", "-m", "Task", "--allow", "."])
            .exit_status,
        Some(0),
        "known issue: a merge of commits without trees cannot be committed"
    );
}

const DISCARDED_SQUASH: &str = "pull --squash URL side; restore --staged --worktree .";

#[test]
fn edit_after_a_discarded_squash_is_committed() {
    let (_cluster, bob) = run_git_with_server(DISCARDED_SQUASH);
    for path in ["file", "side.txt"] {
        let text = std::fs::read_to_string(bob.directory.join(path)).unwrap_or_default();
        bob.write_file(path, format!("{text}\nown\n"));
    }
    bob.run_json(&["commit", "-m", "Task"]);
}

#[test]
fn squash_whose_lines_are_all_edited_is_not_committed() {
    let (_cluster, bob) = run_git_with_server("pull --squash URL side");
    bob.write_file("side.txt", "  side");
    let error = bob
        .try_json(&["commit", "-m", "Task"])
        .expect_error(1, "invalid_state");
    assert_eq!(error["paths"], serde_json::json!(["file", "side.txt"]));
}

#[test]
fn squash_that_is_unstaged_and_edited_is_not_committed() {
    let (_cluster, bob) = run_git_with_server("pull --squash URL side; restore --staged .");
    for path in ["file", "side.txt"] {
        bob.write_file(path, format!("{}\nown\n", bob.read_file(path)));
    }
    let error = bob
        .try_json(&["commit", "-m", "Task"])
        .expect_error(1, "invalid_state");
    assert_eq!(error["paths"], serde_json::json!(["file", "side.txt"]));
}

#[test]
#[should_panic(expected = "known issue: an edit after a discarded squash counts as pulled")]
fn edit_of_the_same_line_after_a_discarded_squash_is_committed() {
    let (_cluster, bob) = run_git_with_server(DISCARDED_SQUASH);
    bob.write_file("file", "own");
    let exit_status = bob.run(&["commit", "-m", "Task"]).exit_status;
    bob.run_json(&["commit", "-m", "Task", "--allow", "file"]);
    assert_eq!(
        exit_status,
        Some(0),
        "known issue: an edit after a discarded squash counts as pulled"
    );
}

#[test]
fn pushed_commit_of_a_linked_tree_is_committed() {
    for (option, last_command) in [
        ("-b own", "worktree remove ../linked"),
        ("--detach", "status"),
    ] {
        let (_cluster, bob) = run_git_with_server(&format!(
            "add task.txt; stash; worktree add ../linked {option}; -C ../linked stash pop; -C ../linked commit -am Own; \
             -C ../linked push URL HEAD:refs/heads/own; pull URL own; {last_command}"
        ));
        bob.run_json(&["commit", "-m", "Task"]);
    }
}
