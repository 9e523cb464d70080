//! A command whose client is stalled makes one reclone fail at most.

use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

use super::SCOPE;
use crate::identities::support::Host;
use crate::support::hubs::generate_bytes;
use crate::support::{Agent, Cluster, wait_until};

/// Starts `command`, and returns once the daemon has read some of its input, which stays open.
fn start_with_stalled_input(mut command: Command) -> Child {
    let command = command.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.stderr(Stdio::null()).spawn().unwrap();
    let input = child.stdin.as_mut().unwrap();
    input.write_all(&vec![1; 2 << 20]).unwrap();
    child
}

/// Fails unless the second reclone succeeds, or the first.
fn run_reclone_twice(leaf: &Agent) {
    if leaf.try_json(&["reclone"]).exit_status != Some(0) {
        leaf.run_json(&["reclone"]);
    }
}

fn assert_retryable_failure(child: Child) {
    assert_eq!(child.wait_with_output().unwrap().status.code(), Some(4));
}

#[test]
fn stalled_input_of_a_sandbox_blocks_one_reclone_at_most() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let child = start_with_stalled_input(sandbox.build_command("weir blob put -"));
    run_reclone_twice(&host.leaf);
    assert_retryable_failure(child);
}

#[test]
fn stalled_input_of_a_removed_sandbox_blocks_no_reclone() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let child = start_with_stalled_input(sandbox.build_command("weir blob put -"));
    (host.remove_sandbox(&sandbox, &["--force"])).expect_success();
    wait_until("the daemon has ended the command", || {
        (host.leaf.read_file(".weir/daemon.log")).contains("client is stalled")
    });
    host.leaf.run_json(&["reclone"]);
    assert_retryable_failure(child);
}

#[test]
fn stalled_input_and_output_of_a_tree_without_a_token_block_one_reclone_at_most() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &SCOPE);
    agent.write_file("large", generate_bytes("large", 8 << 20));
    agent.commit_and_push("Large");
    let mut command = agent.build_command(&["cat", "HEAD", "large"]);
    let command = command.stdout(Stdio::piped()).stderr(Stdio::null());
    let mut reader = command.spawn().unwrap();
    let output = reader.stdout.as_mut().unwrap();
    output.read_exact(&mut [0]).unwrap();
    let writer = start_with_stalled_input(agent.build_command(&["blob", "put", "-"]));
    run_reclone_twice(&agent);
    assert_retryable_failure(reader);
    assert_retryable_failure(writer);
}
