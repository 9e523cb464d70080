//! Mounted trees.

use std::os::unix::fs::MetadataExt;

use crate::support::{Cluster, can_mount_trees};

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
