//! A `git commit` that ends while a weir command is on its way to moving the tree.

use std::fs;

use super::{GitUser, land_task, start_project, start_task};
use crate::support::{Agent, get_string, wait_until, write_executable};

pub(super) fn write_hook(agent: &Agent, name: &str, script: &str) {
    let path = agent.directory.join(".git/hooks").join(name);
    write_executable(&path, &format!("#!/bin/sh\n{script}\n"));
}

#[track_caller]
fn assert_private_commit_is_checked_out(agent: &Agent) {
    assert_eq!(agent.run_git("log -1 --format=%s task"), "private");
    assert_eq!(agent.run_git("status --short --branch"), "## task");
}

#[test]
fn merge_keeps_a_git_commit_that_ends_while_it_waits_for_its_revision() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    let carol = cluster.clone_agent("carol", &["--no-daemon"]);
    start_task(&carol, "other");
    carol.write_file("other.txt", "other\n");
    let id = get_string(&carol.run_json(&["commit", "-m", "Other"]), "id");
    bob.run_git("switch --create task");
    bob.write_file("library.txt", "private\n");
    std::thread::scope(|scope| {
        let merge = scope.spawn(|| bob.try_json(&["merge", &id]));
        // The merge checks for private commits right after this.
        wait_until("the merge has followed git", || {
            let record = fs::read_to_string(bob.directory.join(".git/weir/record.json"));
            record.unwrap().contains("\"task\"")
        });
        bob.run_git("commit --all --message private");
        carol.run_json(&["push"]);
        assert_ne!(merge.join().unwrap().exit_status, Some(0));
    });
    let outcome = bob.try_json(&["merge", &id]);
    outcome.expect_error(1, "uncommitted_changes");
    assert_private_commit_is_checked_out(&bob);
}

#[test]
fn merge_keeps_a_git_commit_that_holds_only_the_lock_of_head() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    land_task(&alice, "first", &["other.txt"]);
    bob.run_json(&["pull"]);
    bob.run_json(&["checkout", "--new-branch", "task"]);
    bob.write_file("library.txt", "private\n");
    bob.run_git("add library.txt");
    let script = "if [ $1 = prepared ] && [ -e .git/HEAD.lock ]; then sleep 2; fi";
    write_hook(&bob, "reference-transaction", script);
    std::thread::scope(|scope| {
        let git = scope.spawn(|| bob.try_git("commit --message private"));
        wait_until("git has the lock", || {
            bob.directory.join(".git/HEAD.lock").exists() || git.is_finished()
        });
        assert_ne!(bob.try_json(&["merge", "main"]).exit_status, Some(0));
    });
    assert_private_commit_is_checked_out(&bob);
}

#[test]
fn land_keeps_a_git_commit_that_ends_while_it_waits_for_the_hubs() {
    for other_path in ["other.txt", "source/main.txt"] {
        let (cluster, alice) = start_project();
        let bob = cluster.clone_agent("bob", &[]);
        start_task(&bob, "other");
        land_task(&alice, "first", &[other_path]);
        bob.write_file("source/main.txt", "task\n");
        bob.commit_and_push("Task");
        bob.run_git("switch --create task");
        cluster.stop();
        std::thread::scope(|scope| {
            let land = scope.spawn(|| bob.try_json(&["land", "--timeout", "120"]));
            wait_until("the command has followed git", || {
                let record = fs::read_to_string(bob.directory.join(".git/weir/record.json"));
                record.unwrap().contains("\"task\"")
            });
            // The command fails in the same way for an earlier commit, but without reaching the hubs.
            std::thread::sleep(std::time::Duration::from_millis(500));
            bob.write_file("library.txt", "private\n");
            bob.run_git("commit --all --message private");
            cluster.restart();
            land.join().unwrap().expect_error(1, "uncommitted_changes");
        });
        assert_private_commit_is_checked_out(&bob);
    }
}

/// Runs a `git commit` of an edit around `weir checkout main`. git reads the index before it locks it, and runs the
/// fsmonitor hook in between.
fn race_commit_with_checkout(bob: &Agent) {
    race_commit_with_checkouts(bob, "", &[]);
}

/// As [`race_commit_with_checkout`], with more `options` for git, and then a checkout of each of `new_branches`.
fn race_commit_with_checkouts(bob: &Agent, options: &str, new_branches: &[&str]) {
    bob.write_file("library.txt", "private\n");
    bob.run_git("add library.txt");
    // The hook blocks for at most 60 s. Its failure makes git examine every file.
    let script = "touch .git/paused
        for _ in $(seq 600); do [ -e .git/resumed ] && break; sleep 0.1; done
        exit 1";
    write_hook(bob, "pause", script);
    std::thread::scope(|scope| {
        let command_line =
            format!("-c core.fsmonitor=.git/hooks/pause commit --message private {options}");
        let git = scope.spawn(move || bob.try_git(command_line.trim_end()));
        wait_until("git has read the index", || {
            bob.directory.join(".git/paused").exists()
        });
        bob.run_json(&["checkout", "main"]);
        for branch in new_branches {
            bob.run_json(&["checkout", "--new-branch", branch]);
        }
        bob.write_file(".git/resumed", "");
        let stderr = git.join().unwrap().stderr;
        assert!(stderr.contains("cannot lock ref"), "{stderr}");
    });
}

#[test]
fn commit_refuses_the_files_that_git_has_reverted_from_the_index_of_a_racing_commit() {
    for commands in [
        &["restore source", "clean --force"][..],
        &["commit --message retry", "reset --hard", "clean --force"],
        &["commit --message retry", "stash --include-untracked"],
    ] {
        let (cluster, alice) = start_project();
        let bob = cluster.clone_agent("bob", &[]);
        land_task(&alice, "first", &["other.txt", "source/main.txt"]);
        bob.run_json(&["pull"]);
        race_commit_with_checkout(&bob);
        for command in commands {
            bob.run_git(command);
        }
        for path in ["other.txt", "source/main.txt"] {
            let outcome = bob.try_json(&["commit", "-m", "Task"]);
            let error = outcome.expect_error(1, "invalid_state");
            assert!(get_string(&error, "message").contains(path), "{error}");
            bob.run_json(&["restore", "--from", "main", path]);
        }
        let result = bob.run_json(&["commit", "-m", "Task"]);
        assert_eq!(result["changed_file_count"], 1);
    }
}

#[test]
fn commit_takes_the_edit_of_a_racing_git_commit_and_a_later_deliberate_undo() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    land_task(&alice, "first", &["other.txt"]);
    bob.run_json(&["pull"]);
    race_commit_with_checkout(&bob);
    bob.run_git("commit --message retry");
    let result = bob.run_json(&["commit", "--push", "-m", "Task"]);
    assert_eq!(result["changed_file_count"], 1);

    alice.run_json(&["pull"]);
    land_task(&alice, "second", &["second.txt"]);
    bob.run_json(&["pull"]);
    bob.write_file("library.txt", "stashed\n");
    bob.run_git("stash");
    bob.run_json(&["checkout", "main"]);
    bob.run_git("rm second.txt");
    bob.run_git("commit --message undo");
    let result = bob.run_json(&["commit", "-m", "Undo"]);
    assert_eq!(result["changed_file_count"], 1);
}

/// Returns whether `weir commit` refuses a landed file that `git restore` has reverted after a race. `commands` follow that.
fn is_reverted_file_refused(options: &str, new_branches: &[&str], commands: &[&str]) -> bool {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    land_task(&alice, "first", &["source/main.txt"]);
    bob.run_json(&["pull"]);
    race_commit_with_checkouts(&bob, options, new_branches);
    for command in ["restore source"].iter().chain(commands) {
        bob.run_git(command);
    }
    let outcome = bob.try_json(&["commit", "-m", "Task"]);
    outcome.exit_status != Some(0)
        && get_string(&outcome.expect_error(1, "invalid_state"), "message")
            .contains("source/main.txt")
}

#[test]
fn racing_git_commit_is_recognized_after_a_reset_as_an_amendment_and_across_a_new_branch() {
    assert!(is_reverted_file_refused("", &[], &["reset"]));
    assert!(is_reverted_file_refused("--amend", &[], &[]));
    assert!(is_reverted_file_refused("", &["task"], &[]));
}

#[test]
#[should_panic(expected = "known issue: git gc hides a racing commit")]
fn racing_git_commit_is_recognized_after_git_gc() {
    assert!(
        is_reverted_file_refused("", &[], &["gc"]),
        "known issue: git gc hides a racing commit"
    );
}

#[test]
fn other_commit_on_the_previous_head_is_not_taken_for_a_racing_one() {
    const SIDE_COMMIT: &str = "-C ../side commit --all --message Work";
    const REMOVALS: [&str; 2] = ["worktree remove ../side", "branch -D side"];
    let failed_commit = "commit --message Work";
    for commands in [
        &[SIDE_COMMIT, "rm new.txt"][..],
        &[failed_commit, SIDE_COMMIT, "rm new.txt"],
        &[
            SIDE_COMMIT,
            "read-tree -u --reset side",
            "commit --message Work",
        ],
        &[
            SIDE_COMMIT,
            "cherry-pick side",
            REMOVALS[0],
            REMOVALS[1],
            "rm new.txt",
            "commit --message Work",
        ],
        &[
            failed_commit,
            "commit-tree -m Snapshot -p side HEAD^{tree}",
            "rm new.txt",
        ],
        &[
            "commit-tree -m Work -p side side^{tree}",
            "rm new.txt",
            "commit --message Work",
        ],
    ] {
        let (cluster, _alice) = start_project();
        let bob = cluster.clone_agent("bob", &[]);
        start_task(&bob, "task");
        bob.run_git("commit --allow-empty --message Earlier");
        bob.run_git("worktree add -b side ../side");
        bob.write_file("../side/library.txt", "side\n");
        bob.write_file("new.txt", "new\n");
        bob.run_json(&["commit", "-m", "Add"]);
        for (index, &command) in commands.iter().enumerate() {
            // The first command has nothing to commit.
            let expects_success = (index, command) != (0, failed_commit);
            let outcome = bob.try_git(command);
            assert_eq!(
                outcome.exit_status == Some(0),
                expects_success,
                "{outcome:?}"
            );
        }
        bob.run_json(&["commit", "-m", "Remove"]);
        assert_eq!(bob.run_git("ls-tree HEAD new.txt"), "", "{commands:?}");
    }
}

#[test]
#[should_panic(expected = "git status must show only the edit")]
fn git_status_is_correct_after_a_git_commit_that_races_a_checkout() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    land_task(&alice, "first", &["other.txt"]);
    bob.run_json(&["pull"]);
    race_commit_with_checkout(&bob);
    let status = bob.run_git("status --short");
    bob.run_git("reset");
    assert_eq!(bob.run_git("status --short"), "M library.txt");
    assert_eq!(
        status, "M library.txt",
        "git status must show only the edit"
    );
}
