//! Open faults of `reclone`.

use crate::support::{Agent, Cluster};

#[test]
#[should_panic(expected = "known issue: a tree that was moved before a reclone needs a connection")]
fn tree_that_was_moved_before_a_reclone_works_without_a_daemon() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--depth", "1", "--branch", "main"]);
    agent.write_file("file", "base");
    agent.commit_and_push("Start");
    agent.run_json(&["worktree", "add", "../linked"]);
    let [linked, moved] =
        ["linked", "moved"].map(|name| Agent::new(cluster.get_root().join(name), name));
    linked.run_json(&["checkout", "--new-branch", "task"]);
    linked.write_file("file", "committed");
    linked.commit_and_push("Edit");
    linked.write_file("file", "edited");
    agent.run_json(&["daemon", "stop"]);
    std::fs::rename(&linked.directory, &moved.directory).unwrap();
    agent.run_json(&["reclone"]);
    assert_eq!(
        moved.run(&["diff"]).exit_status,
        Some(0),
        "known issue: a tree that was moved before a reclone needs a connection"
    );
}
