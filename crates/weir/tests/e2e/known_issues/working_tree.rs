//! Working trees.

use std::fs;

use crate::git_directory::start_project;

#[test]
#[should_panic(expected = "known issue: a tree cannot leave a commit that its store has lost")]
fn forced_checkout_leaves_a_lost_commit() {
    let (cluster, _alice) = start_project();
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    let mut old_files = Vec::new();
    for entry in agent.directory.join(".weir/store").read_dir().unwrap() {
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
        "known issue: a tree cannot leave a commit that its store has lost"
    );
}
