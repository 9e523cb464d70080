//! Working trees.

use std::fs;

use crate::git_directory::start_project;
use crate::support::{Agent, can_mount_trees};

#[test]
#[should_panic(
    expected = "known issue: a mounted tree cannot leave a commit that its store has lost"
)]
fn forced_checkout_of_a_mounted_tree_leaves_a_lost_commit() {
    const MESSAGE: &str =
        "known issue: a mounted tree cannot leave a commit that its store has lost";
    assert!(can_mount_trees(), "{MESSAGE}, which needs a mount to show");
    let (cluster, _alice) = start_project();
    let leaf = cluster.clone_agent("leaf", &[]);
    leaf.run_json(&["worktree", "add", "--mount", "../agent"]);
    leaf.run_json(&["daemon", "stop"]);
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    let mut old_files = Vec::new();
    for entry in leaf.directory.join(".weir/store").read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path
            .extension()
            .is_some_and(|name| name == "log" || name == "summary")
        {
            old_files.push((fs::read(&path).unwrap(), path));
        }
    }
    agent.write_file("work", "content");
    agent.run_json(&["commit", "-m", "Work"]);
    for (content, path) in old_files {
        fs::write(path, content).unwrap();
    }
    agent.run(&["pull", "--timeout", "4"]);
    assert_eq!(
        agent
            .run(&["checkout", "main", "--force", "--timeout", "4"])
            .exit_status,
        Some(0),
        "{MESSAGE}"
    );
}
