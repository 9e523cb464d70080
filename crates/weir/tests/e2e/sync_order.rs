//! The syncs that the repeat of a command depends on after a power loss.

use std::process::Command;

use crate::support::{Agent, Cluster, CommandExt};

/// Runs weir with `arguments` as `agent`, and returns its calls that sync, link, delete or write at an offset.
fn trace_command(cluster: &Cluster, agent: &Agent, arguments: &[&str]) -> String {
    trace_with_options(cluster, agent, arguments, &[])
}

/// As [`trace_command`], with further `options` of strace.
fn trace_with_options(
    cluster: &Cluster,
    agent: &Agent,
    arguments: &[&str],
    options: &[&str],
) -> String {
    let command = agent.build_command(arguments);
    let trace_path = cluster.get_root().join("trace");
    let calls = "trace=fsync,fdatasync,pwrite64,?symlink,symlinkat,?unlink,unlinkat";
    Command::new("strace")
        .args(options)
        .args(["-f", "-y", "-e", calls, "-o"])
        .arg(&trace_path)
        .arg(command.get_program())
        .args(command.get_args())
        .envs(
            command
                .get_envs()
                .filter_map(|(name, value)| Some((name, value?))),
        )
        .current_dir(&agent.directory)
        .run()
        .expect_success();
    std::fs::read_to_string(trace_path).unwrap()
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_clone_syncs_its_marker_and_the_removal_of_that() {
    let cluster = Cluster::start(2);
    let agent = Agent::new(cluster.get_root().to_owned(), "agent");
    let config_path = cluster.get_client_config();
    let arguments = ["clone", config_path.to_str().unwrap(), "new", "--no-daemon"];
    let trace = trace_command(&cluster, &agent, &arguments);
    let (claim, _) = trace.split_once("/new/.weir/worktree").unwrap();
    let (_, completion) = trace.split_once("/new/.weir/incomplete\"").unwrap();
    let is_synced = [
        claim.contains("/new/.weir/incomplete>"),
        claim.contains("/new/.weir/.gitignore>"),
        completion.contains("/new/.weir>"),
    ];
    assert_eq!(is_synced, [true; 3], "{trace}");
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_commit_syncs_its_record_before_it_stores_its_manifest() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("file", "content");
    let trace = trace_command(&cluster, &agent, &["commit", "-m", "Add"]);
    let (_, later_calls) = trace.split_once("/.weir/operation-").unwrap();
    let (preparation, _) = later_calls.split_once(".log>").unwrap();
    assert!(preparation.contains("/agent/.weir>"), "{trace}");
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_manifest_waits_for_a_slow_sync_of_its_record() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon", "--no-git"]);
    agent.write_file("file", "content");
    let options = ["-e", "inject=fsync:delay_enter=1s:when=1"];
    let trace = trace_with_options(&cluster, &agent, &["commit", "-m", "Add"], &options);
    let (_, later_calls) = trace.split_once("/.weir/operation-").unwrap();
    let (preparation, _) = later_calls.split_once(".log>").unwrap();
    let is_record_sync = |line: &&str| line.contains("/agent/.weir>");
    let first_line = preparation.lines().find(is_record_sync).expect(&trace);
    let thread_id = first_line.split_whitespace().next();
    let has_returned = |line: &str| {
        line.split_whitespace().next() == thread_id
            && line.contains("fsync")
            && line.contains("= 0")
    };
    assert!(preparation.lines().any(has_returned), "{trace}");
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_commit_syncs_the_links_to_its_log() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("file", "content");
    let trace = trace_command(&cluster, &agent, &["commit", "-m", "Add"]);
    for directory in ["weir", "weir/leaf", "weir/leaf/store", "weir/leaf/state"] {
        let argument = format!("/agent/.git/{directory}>");
        let is_sync = |line: &str| line.contains("fsync(") && line.contains(&argument);
        assert!(trace.lines().any(is_sync), "{directory}: {trace}");
    }
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_new_branch_name_is_synced_before_its_first_commit() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("file", "content");
    let arguments = ["commit", "-m", "Add", "--branch", "task"];
    let trace = trace_command(&cluster, &agent, &arguments);
    let (preparation, _) = trace.split_once(".log>").unwrap();
    let is_state_sync = |line: &str| line.contains("fdatasync(") && line.contains("/.weir/state/");
    assert!(preparation.lines().any(is_state_sync), "{trace}");
}
