//! What `land --wait` may do is decided when the command is given.

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, ChildStderr, Stdio};

use crate::landing::list_main_files;
use crate::passed_tips::{push_task, start_with_runner};
use crate::support::{Agent, wait_until};

struct WaitingLand {
    child: Child,
    stderr: BufReader<ChildStderr>,
}

impl WaitingLand {
    fn start(agent: &Agent, target: &str) -> Self {
        let arguments = ["land", "--wait", "--timeout", "120", "--into", target];
        let mut command = agent.build_command(&arguments);
        command.stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let stderr = BufReader::new(child.stderr.take().unwrap());
        Self { child, stderr }
    }

    fn wait_for_refusal(&mut self) {
        let mut lines = (&mut self.stderr).lines();
        assert!(lines.any(|line| line.unwrap().contains("waiting: ")));
    }

    /// Returns the exit status and the rest of stderr.
    fn finish(mut self) -> (Option<i32>, String) {
        let mut text = String::new();
        self.stderr.read_to_string(&mut text).unwrap();
        (self.child.wait().unwrap().code(), text)
    }
}

/// Returns whether a command in the tree of `agent` has saved an attempt.
fn has_operation_record(agent: &Agent) -> bool {
    let mut entries = std::fs::read_dir(agent.directory.join(".weir")).unwrap();
    entries.any(|entry| {
        entry
            .unwrap()
            .file_name()
            .to_string_lossy()
            .starts_with("operation-")
    })
}

#[test]
fn source_that_is_closed_before_the_first_answer_does_not_land() {
    let (cluster, agent, runner) = start_with_runner(5, &["--require-check", "unit"]);
    let source = push_task(&agent, "task", "task");
    runner.run_json(&["check", "set", &source, "unit", "passed"]);
    for hub in ["hub-3", "hub-4", "hub-5"] {
        cluster.kill_hub(hub);
    }
    let land = WaitingLand::start(&agent, "main");
    wait_until("the command has begun", || has_operation_record(&agent));
    runner.run_json(&["close", &source, "--push"]);
    cluster.restart();
    let (exit_status, text) = land.finish();
    assert_eq!(exit_status, Some(1), "{text}");
    assert!(text.contains("has been closed"), "{text}");
    assert_eq!(list_main_files(&agent), ["file"]);
}

#[test]
fn repeat_after_a_restart_does_not_land_a_source_that_was_closed_meanwhile() {
    let (_cluster, agent, runner) = start_with_runner(2, &["--require-check", "unit"]);
    let source = push_task(&agent, "task", "task");
    let mut land = WaitingLand::start(&agent, "main");
    land.wait_for_refusal();
    agent.kill_daemon();
    assert_eq!(land.finish().0, Some(4));
    runner.run_json(&["close", &source, "--push"]);
    runner.run_json(&["check", "set", &source, "unit", "passed"]);
    agent.run_json(&["pull"]);
    let (exit_status, text) = WaitingLand::start(&agent, "main").finish();
    assert_eq!(exit_status, Some(1), "{text}");
    assert_eq!(list_main_files(&agent), ["file"]);
}

#[test]
fn wait_protects_only_a_branch_that_was_unprotected_at_its_start() {
    let (cluster, agent, _runner) = start_with_runner(2, &[]);
    push_task(&agent, "release", "release");
    let policy = ["branch", "protect", "release", "--require-check", "unit"];
    cluster.run_admin_command(&policy).expect_json();
    let source = push_task(&agent, "task", "task");
    agent.run_json(&["close", &source, "--push"]);
    let mut land = WaitingLand::start(&agent, "release");
    land.wait_for_refusal();
    let outcome = cluster.run_admin_command(&["branch", "unprotect", "release"]);
    outcome.expect_json();
    let (exit_status, text) = land.finish();
    assert_eq!(exit_status, Some(1), "{text}");
    assert!(text.contains("no longer protected"), "{text}");

    agent.run_json(&["pull"]);
    let (exit_status, text) = WaitingLand::start(&agent, "release").finish();
    assert_eq!(exit_status, Some(0), "{text}");
    assert_eq!(
        agent.run_json(&["cat", "release", "task"])["content"],
        "task"
    );
}

#[test]
fn wait_names_a_commit_that_was_pushed_to_its_branch_meanwhile() {
    let (cluster, _agent, runner) = start_with_runner(2, &["--require-check", "unit"]);
    for (name, options) in [
        ("full", &[][..]),
        ("scoped", &["--branch", "main", "--depth", "1"]),
    ] {
        let agent = cluster.clone_agent(name, options);
        let source = push_task(&agent, name, name);
        let mut land = WaitingLand::start(&agent, "main");
        land.wait_for_refusal();
        runner.run_json(&["checkout", &source]);
        runner.write_file(name, "fixed");
        let fix = runner.commit_and_push("Fix");
        runner.run_json(&["check", "set", &source, "unit", "passed"]);
        let (exit_status, text) = land.finish();
        assert_eq!(exit_status, Some(0), "{text}");
        assert!(text.contains(&fix[..12]), "{text}");
    }
}
