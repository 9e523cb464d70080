//! A command without a daemon, or a daemon that stops, frees its leaf while `syncfs` waits for other processes' writes.

use std::fs;
use std::process::Command;

use crate::support::hubs::ChildProcess;
use crate::support::{Agent, Cluster, wait_until};

/// Starts a command whose `syncfs` lasts for ten minutes, and which logs that call to `trace` beside the tree.
fn spawn_slow_command(agent: &Agent, arguments: &[&str]) -> ChildProcess {
    let command = agent.build_command(arguments);
    // A flush avoids `syncfs` while `/proc/meminfo` shows much dirty data.
    let script = r#"sed -E 's/^(Dirty|Writeback):.*/\1: 0 kB/' /proc/meminfo > ../meminfo &&
        mount --bind ../meminfo /proc/meminfo && exec strace "$@""#;
    ChildProcess::spawn(
        Command::new("unshare")
            .args(["--mount", "sh", "-c", script, "sh", "-f", "-o"])
            .arg(agent.directory.with_file_name("trace"))
            .args(["-e", "trace=syncfs", "-e", "inject=syncfs:delay_enter=600s"])
            .arg(command.get_program())
            .args(command.get_args())
            .current_dir(&agent.directory),
    )
}

fn count_syncfs_calls(agent: &Agent) -> usize {
    let trace = fs::read_to_string(agent.directory.with_file_name("trace"));
    trace.unwrap_or_default().matches("syncfs(").count()
}

/// Starts a command whose `syncfs` is slow, and checks that another gets the leaf after one such call.
fn check_leaf_is_freed(agent: &Agent, arguments: &[&str]) {
    let _process = spawn_slow_command(agent, arguments);
    wait_until("the command calls syncfs", || count_syncfs_calls(agent) > 0);
    agent.run_json(&["daemon", "start", "--timeout", "120"]);
    assert_eq!(count_syncfs_calls(agent), 1);
}

/// Pushes a commit of `file_count` files, and returns its id once `agent` has it.
fn push_files(cluster: &Cluster, agent: &Agent, file_count: usize) -> String {
    let author = cluster.clone_agent("author", &[]);
    for index in 0..file_count {
        author.write_file(format!("file-{index}"), "content");
    }
    let id = author.commit_and_push("Add files");
    agent.run_json(&["wait", &id]);
    id
}

fn rename_first_file(agent: &Agent) {
    let [source, target] = ["file-0", "moved"].map(|name| agent.directory.join(name));
    fs::rename(source, target).unwrap();
}

/// Returns a leaf and its slowed daemon, whose background flush of a checkout of `file_count` files is in `syncfs`.
fn start_slow_flush(cluster: &Cluster, file_count: usize) -> (Agent, ChildProcess) {
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    let id = push_files(cluster, &agent, file_count);
    let daemon = spawn_slow_command(&agent, &["daemon", "run"]);
    wait_until("the daemon listens", || {
        agent.directory.join(".weir/daemon.sock").exists()
    });
    agent.run_json(&["checkout", &id]);
    rename_first_file(&agent);
    wait_until("the daemon calls syncfs", || count_syncfs_calls(&agent) > 0);
    (agent, daemon)
}

#[test]
#[ignore = "needs strace and root"]
fn external_tools_show_that_a_large_checkout_frees_the_leaf_beside_a_slow_syncfs() {
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    for index in 0..200 {
        author.write_file(format!("file-{index}"), "content");
    }
    let id = author.commit_and_push("Add files");
    check_leaf_is_freed(&agent, &["checkout", &id]);
    assert_eq!(agent.run_json(&["status"])["id"], id);
}

#[test]
#[ignore = "needs strace and root"]
fn external_tools_show_that_a_command_leaves_a_renamed_file_to_the_next_process_beside_a_slow_syncfs()
 {
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let agent = cluster.clone_agent("agent", &[]);
    author.write_file("file", "content");
    let id = author.commit_and_push("Add a file");
    agent.run_json(&["wait", &id]);
    // The daemon dies before it has synced the file, which then leaves its path.
    agent.run_json(&["checkout", &id]);
    agent.kill_daemon();
    fs::rename(agent.directory.join("file"), agent.directory.join("moved")).unwrap();
    check_leaf_is_freed(&agent, &["status"]);
    agent.run_json(&["commit", "-m", "Rename", "--branch", "task"]);
    assert_eq!(agent.read_file("moved"), "content");
}

#[test]
#[ignore = "needs strace and root"]
fn external_tools_show_that_a_recovery_and_its_flush_wait_for_one_slow_syncfs() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["checkout", &push_files(&cluster, &agent, 200)]);
    agent.kill_daemon();
    rename_first_file(&agent);
    check_leaf_is_freed(&agent, &["status"]);
    agent.run_json(&["commit", "-m", "Rename", "--branch", "task"]);
    assert_eq!(agent.read_file("moved"), "content");
}

#[test]
#[ignore = "needs strace and root"]
fn external_tools_show_that_a_daemon_stops_beside_the_slow_syncfs_of_a_background_flush() {
    // Only the larger flush is in bulk.
    for file_count in [1, 300] {
        let cluster = Cluster::start(2);
        let (agent, _daemon) = start_slow_flush(&cluster, file_count);
        agent.run_json(&["daemon", "stop", "--timeout", "120"]);
        assert_eq!(count_syncfs_calls(&agent), 1);
        assert_eq!(agent.read_file("moved"), "content");
    }
}
