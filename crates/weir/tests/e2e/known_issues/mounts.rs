//! Mounted trees.

use std::os::unix::fs::MetadataExt;

use crate::support::{
    Agent, Cluster, Signal, can_mount_trees, is_process_running, send_signal, wait_until,
};

/// libgit2 stops its search for a repository at the first path on another device.
#[test]
#[should_panic(expected = "known issue: .git is on another device")]
fn git_directory_of_a_mounted_tree_is_on_the_device_of_its_files() {
    let has_one_device = || {
        let cluster = Cluster::start(2);
        let agent = cluster.clone_agent("agent", &["--mount"]);
        let read_device = |path| agent.directory.join(path).metadata().unwrap().dev();
        read_device(".git") == read_device(".")
    };
    assert!(
        can_mount_trees() && has_one_device(),
        "known issue: .git is on another device"
    );
}

#[test]
#[should_panic(expected = "known issue: the nested tree has lost its mount")]
fn nested_tree_stays_mounted_when_the_server_of_the_outer_one_is_replaced() {
    let keeps_mount = || {
        let cluster = Cluster::start(2);
        let leaf = cluster.clone_agent("leaf", &[]);
        leaf.write_file(".gitignore", "nested\n");
        leaf.commit_and_push("Start");
        leaf.run_json(&["worktree", "add", "../outer", "--mount"]);
        let outer = Agent::new(cluster.get_root().join("outer"), "outer");
        outer.run_json(&["worktree", "add", "nested", "--mount"]);
        let pid = outer
            .read_file(".weir/mount/server.pid")
            .trim()
            .parse()
            .unwrap();
        send_signal(pid, Signal::KILL);
        wait_until("the server has exited", || !is_process_running(pid));
        wait_until("the outer tree is back", || {
            outer.directory.join(".gitignore").exists()
        });
        let is_mounted = outer.directory.join("nested/.gitignore").exists();
        for path in ["../outer/nested", "../outer"] {
            leaf.try_json(&["worktree", "remove", "--force", path]);
        }
        is_mounted
    };
    assert!(
        can_mount_trees() && keeps_mount(),
        "known issue: the nested tree has lost its mount"
    );
}
