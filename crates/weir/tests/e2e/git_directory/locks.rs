//! git's lock files, beside the updates that replace `packed-refs`, `HEAD` and branches.

use std::fs;
use std::os::unix::fs::symlink;

use super::concurrent_commits::write_hook;
use super::{GitUser, start_project, start_task};
use crate::support::{Agent, wait_until};

/// Runs `command_line`, which holds `lock_name` for 2 s, and meanwhile the weir command `arguments`.
fn run_beside_git(agent: &Agent, command_line: &str, lock_name: &str, arguments: &[&str]) {
    let script = format!(
        "if [ $1 = prepared ] && [ -e .git/{lock_name} ] && mkdir .git/paused; then sleep 2; fi"
    );
    write_hook(agent, "reference-transaction", &script);
    std::thread::scope(|scope| {
        let git = scope.spawn(|| agent.try_git(command_line));
        wait_until("git has the lock", || {
            agent.directory.join(".git/paused").exists() || git.is_finished()
        });
        agent.run_json(arguments);
    });
    assert!(agent.directory.join(".git/paused").exists());
}

#[test]
fn pack_refs_beside_a_commit_keeps_the_commit_and_a_private_branch() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.run_git("branch private");
    alice.write_file("library.txt", "new\n");
    let arguments = ["commit", "-m", "New"];
    run_beside_git(&alice, "pack-refs --all", "packed-refs.new", &arguments);
    assert_eq!(alice.run_git("log -1 --format=%s"), "New");
    assert_eq!(alice.run_git("log -1 --format=%s private"), "Base");
}

#[test]
fn branch_that_git_moves_beside_a_checkout_does_not_replace_the_checked_out_commit() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.write_file("library.txt", "new\n");
    alice.run_json(&["commit", "-m", "New"]);
    alice.run_json(&["checkout", "main"]);
    let arguments = ["checkout", "task"];
    run_beside_git(&alice, "branch task", "refs/heads/task.lock", &arguments);
    assert_eq!(alice.run_git("log -1 --format=%s"), "New");
    assert_eq!(alice.run_git("status --short"), "");
}

#[test]
fn status_releases_the_locks_of_a_killed_command() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    let paths = ["HEAD.lock", "packed-refs.lock"].map(|name| bob.directory.join(".git").join(name));
    for path in &paths {
        symlink("locked by weir: run `weir status`", path).unwrap();
    }
    assert_ne!(bob.try_git("pack-refs --all").exit_status, Some(0));
    bob.run_json(&["status"]);
    assert!(paths.iter().all(|path| fs::read_link(path).is_err()));
    bob.run_git("pack-refs --all");
    bob.run_git("commit --allow-empty --message private");
}
