//! Each wait of an update of `.git` is bounded.

use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::tags::{LONG_HISTORY, SCOPE, import_repository};
use super::{GitUser, start_project, start_task};
use crate::support::CommandExt;

#[test]
fn timeout_bounds_the_update_of_a_leaf_without_a_daemon() {
    let (cluster, alice) = import_repository(LONG_HISTORY, "v1.12");
    let bob = cluster.clone_agent("bob", &[&SCOPE[..], &["--no-daemon"]].concat());
    bob.run_json(&["worktree", "add", "../other", "--no-git"]);
    start_task(&alice, "task");
    alice.write_file("task.txt", "");
    alice.commit_and_push("Task");
    alice.run_json(&["tag", "v2"]);
    // The leaf gets the tag through another tree, so the update of this one still has to ask a hub.
    bob.run_json(&["-C", "../other", "pull"]);
    let signal_hubs = |signal| ["hub-1", "hub-2"].map(|name| cluster.signal_hub(name, signal));
    signal_hubs(Signal::STOP);
    let start_time = Instant::now();
    bob.try_json(&["pull", "--timeout", "0.2"]);
    let duration = start_time.elapsed();
    signal_hubs(Signal::CONT);
    assert!(duration < Duration::from_secs(5), "{duration:?}");
    assert_eq!(bob.run_git("status --short"), "");
}

#[test]
fn commit_ends_under_a_faked_later_clock() {
    let mut command = Command::new("faketime");
    let Ok(output) = command
        .args(["-f", "+0", "printenv", "LD_PRELOAD"])
        .output()
    else {
        return crate::support::report_skip("faketime is not installed");
    };
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    start_task(&bob, "task");
    bob.write_file("library.txt", "new\n");
    let library_path = String::from_utf8(output.stdout).unwrap();
    let mut command = bob.build_command(&["commit", "-m", "New"]);
    command.envs([
        ("LD_PRELOAD", library_path.trim()),
        ("FAKETIME", "+100"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ]);
    let start_time = Instant::now();
    command.run().expect_success();
    assert!(start_time.elapsed() < Duration::from_secs(90));
    assert_eq!(bob.run_git("log -1 --format=%s"), "New");
}
