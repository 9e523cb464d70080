//! A command without a daemon frees its leaf while `syncfs` waits for other processes' writes.

use std::fs;
use std::process::Command;

use crate::support::hubs::ChildProcess;
use crate::support::{Agent, Cluster, wait_until};

/// Starts a command whose `syncfs` lasts for ten minutes, and checks that another gets the leaf after that call began.
fn check_leaf_is_freed(cluster: &Cluster, agent: &Agent, arguments: &[&str]) {
    let trace_path = cluster.get_root().join("trace");
    let command = agent.build_command(arguments);
    // A flush avoids `syncfs` while `/proc/meminfo` shows much dirty data.
    let script = r#"mount --bind /dev/null /proc/meminfo && exec strace "$@""#;
    let _process = ChildProcess::spawn(
        Command::new("unshare")
            .args(["--mount", "sh", "-c", script, "sh", "-f", "-o"])
            .arg(&trace_path)
            .args(["-e", "trace=syncfs", "-e", "inject=syncfs:delay_enter=600s"])
            .arg(command.get_program())
            .args(command.get_args())
            .current_dir(&agent.directory),
    );
    wait_until("the command calls syncfs", || {
        fs::read_to_string(&trace_path).is_ok_and(|trace| trace.contains("syncfs("))
    });
    agent.run_json(&["daemon", "start", "--timeout", "120"]);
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
    check_leaf_is_freed(&cluster, &agent, &["checkout", &id]);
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
    check_leaf_is_freed(&cluster, &agent, &["status"]);
    agent.run_json(&["commit", "-m", "Rename", "--branch", "task"]);
    assert_eq!(agent.read_file("moved"), "content");
}
