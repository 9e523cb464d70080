//! The commits of a git server in a working tree's `.git`.

use super::start_repository;
use crate::git_directory::{GitUser, land_task, start_task};
use crate::support::{Agent, Cluster};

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

/// Returns a scoped leaf at the commit of a refused push. It lacks the history of the tip.
fn check_out_refused_push_on_scoped_leaf(options: &[&str]) -> (Cluster, Agent) {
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
    let bob = cluster.clone_agent(
        "bob",
        &[&["--branch", "main", "--depth", "1"], options].concat(),
    );
    bob.run_json(&["checkout", "proposal"]);
    (cluster, bob)
}

#[test]
fn commit_of_a_refused_push_is_not_main_on_a_scoped_leaf() {
    let (_cluster, bob) = check_out_refused_push_on_scoped_leaf(&[]);
    for name in ["main", "origin/main"] {
        assert_eq!(
            bob.run_git(&format!("diff --name-only {name}...HEAD")),
            "file unreviewed"
        );
    }
    bob.run_git("fsck --strict");
}

#[test]
fn commit_of_a_refused_push_is_not_main_on_a_scoped_leaf_without_a_hub() {
    let (cluster, bob) = check_out_refused_push_on_scoped_leaf(&["--no-git"]);
    for name in ["hub-1", "hub-2"] {
        cluster.kill_hub(name);
    }
    bob.run_json(&["git", "init"]);
    assert_eq!(
        bob.run_git("branch --all --format=%(refname)"),
        "refs/heads/proposal"
    );
    cluster.restart();
    bob.run_json(&["pull"]);
    assert_eq!(
        bob.run_git("diff --name-only origin/main...HEAD"),
        "file unreviewed"
    );
}

/// Runs git's `commands` in a task that lacks a landing of `file`, which the branch `side` has. `URL` is the server's.
/// git must refuse a command after `!` as unrelated.
fn run_git_with_server(commands: &str) -> (Cluster, Agent) {
    let (cluster, alice, server, person) = start_repository(2);
    let bob = cluster.clone_agent("bob", &[]);
    start_task(&bob, "task");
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
        let command_line = format!("-C ../bob {}", command.trim_start_matches('!'));
        let outcome = person.try_git(&Vec::from_iter(command_line.split(' ')));
        if command.starts_with('!') {
            assert!(outcome.stderr.contains("unrelated"), "{outcome:?}");
        } else {
            outcome.expect_success();
        }
    }
    (cluster, bob)
}

#[test]
fn git_merges_no_landing_from_a_server() {
    let (_cluster, bob) = run_git_with_server(
        "!pull --no-rebase URL side; !pull --no-rebase --squash URL main; remote add server URL; \
         fetch --filter=tree:0 server side; !merge FETCH_HEAD",
    );
    assert_eq!(
        bob.run_json(&["commit", "-m", "Task"])["changed_file_count"],
        1
    );
}

#[test]
fn rebase_onto_the_landings_of_a_server_is_not_committed() {
    let (_cluster, bob) =
        run_git_with_server("add task.txt; commit -m Own; pull --rebase URL side");
    bob.try_json(&["commit", "-m", "Task", "--allow", "."])
        .expect_error(1, "invalid_state");
    bob.run_git("reset --hard ORIG_HEAD");
    assert_eq!(
        bob.run_json(&["commit", "-m", "Task"])["changed_file_count"],
        1
    );
}

#[test]
fn fetch_from_a_server_refuses_no_commit_or_merge() {
    let (_cluster, bob) = run_git_with_server("add task.txt; commit -m Own; fetch URL side main");
    bob.write_file("side.txt", "side");
    bob.run_json(&["commit", "-m", "Task"]);
    bob.run_json(&["pull"]);
    bob.run_json(&["merge", "main"]);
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
