//! The daemon's life cycle, and what its clients see when it fails.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, ExitStatus, Stdio};

use serde_json::json;

use crate::support::{
    Agent, Cluster, CommandExt, Signal, build_command, get_string, is_process_running, send_signal,
    wait_until,
};

const UNKNOWN_ID: &str = "1111111111111111111111111111111111111111111111111111111111111111";

#[test]
fn start_and_stop_are_idempotent_at_a_path_longer_than_a_socket_address() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent(&"long".repeat(50), &[]);
    let pid = agent.get_daemon_pid().expect("clone starts the daemon");
    assert_eq!(agent.run_json(&["daemon", "start"])["pid"], pid);
    agent
        .try_json(&["daemon", "run"])
        .expect_error(1, "already_exists");
    for _ in 0..2 {
        assert_eq!(agent.run_json(&["daemon", "stop"])["running"], false);
    }
    wait_until("the daemon has exited", || !is_process_running(pid));

    let pids: Vec<_> = std::thread::scope(|scope| {
        let starts: Vec<_> = (0..4)
            .map(|_| scope.spawn(|| agent.run_json(&["daemon", "start"])))
            .collect();
        starts
            .into_iter()
            .map(|start| start.join().unwrap()["pid"].as_u64())
            .collect()
    });
    assert_eq!(pids, [agent.get_daemon_pid().map(u64::from); 4]);
    agent.write_file("file", "content");
    agent.commit_and_push("Add a file");
}

#[test]
fn daemon_exits_when_its_leaf_is_deleted_or_moved_and_on_sigterm() {
    let cluster = Cluster::start(2);
    let agents = ["deleted", "moved", "terminated"].map(|name| cluster.clone_agent(name, &[]));
    let pids = agents
        .each_ref()
        .map(|agent| agent.get_daemon_pid().unwrap());
    wait_until("the leaf is deleted", || {
        fs::remove_dir_all(&agents[0].directory).is_ok()
    });
    let moved = Agent::new(cluster.get_root().join("destination"), "moved");
    fs::rename(&agents[1].directory, &moved.directory).unwrap();
    moved.write_file("file", "content");
    moved.commit_and_push("Commit after the move");
    send_signal(pids[2], Signal::TERM);
    wait_until("the daemons have exited", || {
        !pids.into_iter().any(is_process_running)
    });
}

#[test]
fn daemon_pushes_commits_by_itself_also_after_a_crash() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    cluster.stop();
    alice.write_file("file", "content");
    let id = get_string(&alice.run_json(&["commit", "-m", "Offline"]), "id");
    alice.kill_daemon();
    cluster.restart();
    alice.run_json(&["daemon", "start"]);
    assert_eq!(bob.run_json(&["wait", &id])["id"], id.as_str());
}

#[test]
fn paused_daemon_bounds_the_wait_and_runs_no_stale_command() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    let pid = agent.get_daemon_pid().unwrap();
    send_signal(pid, Signal::STOP);
    agent
        .try_json(&["commit", "-m", "Stale", "--timeout", "0.1"])
        .expect_error(4, "timeout");
    send_signal(pid, Signal::CONT);
    agent.run_json(&["daemon", "stop"]);
    assert_eq!(agent.run_json(&["status"])["visible_count"], 0);
}

#[test]
fn waiting_command_blocks_no_other_and_is_retryable_when_the_daemon_ends() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let mut command = agent.build_command(&["--json", "checkout", UNKNOWN_ID, "--timeout", "5"]);
    let waiting_checkout = command.stdout(Stdio::piped()).spawn().unwrap();
    agent.write_file("file", "content");
    agent.commit_and_push("Add a file");
    agent.run_json(&["daemon", "stop"]);
    assert_eq!(
        waiting_checkout.wait_with_output().unwrap().status.code(),
        Some(4)
    );
}

#[test]
fn commit_that_loses_its_daemon_reports_its_id() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    cluster.stop();
    agent.write_file("file", "content");
    let error = std::thread::scope(|scope| {
        let commit = scope.spawn(|| agent.try_json(&["commit", "-m", "Add", "--push"]));
        wait_until("the commit is durable", || {
            agent.run_json(&["status"])["id"].is_string()
        });
        agent.run_json(&["daemon", "stop"]);
        commit.join().unwrap().expect_error(4, "outcome_unknown")
    });
    cluster.restart();
    assert_eq!(agent.commit_and_push("Add"), get_string(&error, "id"));
}

#[test]
fn debug_log_level_records_visible_manifests_and_an_unknown_level_is_refused() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("alice", &["--no-daemon"]);
    let start_daemon = |level| {
        agent
            .build_command(&["--json", "daemon", "start"])
            .env("WEIR_LOG_LEVEL", level)
            .run()
    };
    let error = start_daemon("loud").expect_error(2, "usage");
    assert!(
        get_string(&error, "message").contains(r#"WEIR_LOG_LEVEL is "loud""#),
        "{error}"
    );
    start_daemon("debug").expect_success();
    agent.write_file("file", "content");
    let id = agent.commit_and_push("Add a file");
    assert!(
        agent
            .read_file(".weir/daemon.log")
            .contains(&format!(" DEBUG manifest {id} is visible\n"))
    );
}

#[test]
fn daemon_that_is_killed_while_it_starts_is_retryable() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    // Opening a FIFO that has no reader blocks the daemon before it reports that it is running.
    let pid_path = agent.directory.join(".weir/daemon.pid");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pid_path, rustix::fs::Mode::RWXU).unwrap();
    let start = agent
        .build_command(&["daemon", "start"])
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let exit_status = kill_first_child(start);
    fs::remove_file(pid_path).unwrap();
    assert_eq!(exit_status.code(), Some(4));
    agent.run_json(&["daemon", "start"]);
}

#[test]
fn hub_that_is_killed_while_it_starts_is_retryable() {
    let cluster = Cluster::start(2);
    // A hub with an empty disk does not serve while its only peer is paused, so `cluster up` keeps waiting.
    cluster.kill_hub("hub-1");
    fs::remove_dir_all(cluster.get_hub("hub-1").data_directory).unwrap();
    cluster.signal_hub("hub-2", Signal::STOP);
    let mut command = build_command(["cluster", "up", "--timeout", "600", "--directory"]);
    let start = command
        .arg(cluster.get_directory())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    assert_eq!(kill_first_child(start).code(), Some(4));
    cluster.signal_hub("hub-2", Signal::CONT);
    cluster.restart();
}

/// Kills the first process that `parent` starts, and returns the exit status of `parent`.
fn kill_first_child(mut parent: Child) -> ExitStatus {
    let parent_field = format!("PPid:\t{}\n", parent.id());
    let is_child = |pid: &u32| {
        fs::read_to_string(format!("/proc/{pid}/status"))
            .is_ok_and(|status| status.contains(&parent_field))
    };
    wait_until("the command has started a process", || {
        let entries = fs::read_dir("/proc").unwrap().flatten();
        let child_pid = entries
            .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
            .find(is_child);
        child_pid
            .map(|pid| send_signal(pid, Signal::KILL))
            .is_some()
    });
    parent.wait().unwrap()
}

#[test]
fn request_that_a_stopping_daemon_reads_does_not_end_the_running_ones() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let pid = agent.get_daemon_pid().unwrap();
    let mut stream = UnixStream::connect(agent.directory.join(".weir/daemon.sock")).unwrap();
    let parameters = json!({ "id": UNKNOWN_ID });
    let wait = json!({ "operation": "wait", "tree": agent.directory, "parameters": parameters });
    // The daemon reads the second request once the stop has interrupted the first.
    let requests = format!("{wait}\n{}\n", json!({ "operation": "daemon_status" }));
    stream.write_all(requests.as_bytes()).unwrap();
    let first_reply = BufReader::new(&stream).lines().next().unwrap().unwrap();
    assert!(first_reply.contains("heartbeat"), "{first_reply}");
    agent.run_json(&["daemon", "stop"]);
    wait_until("the daemon has exited", || !is_process_running(pid));
    let log = agent.read_file(".weir/daemon.log");
    assert!(!log.contains("deleted, moved or replaced"), "{log}");
}
