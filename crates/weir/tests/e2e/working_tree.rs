//! The working tree's guarantees with real processes. weir-worktree's own tests cover every crash point.

pub mod environments;
mod mount_faults;
pub mod mount_points;
mod mounted_searches;
mod mounted_writebacks;
mod mounts;
mod submounts;

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Stdio;
use std::time::Instant;

use serde_json::json;

use crate::support::{Agent, Cluster, TEST_TIMEOUT, collect_field, get_string};

const FILE_COUNT: usize = 600;

fn get_path(index: usize) -> String {
    format!("directory-{:02}/file-{index:03}", index / 20)
}

fn get_content(version: usize, index: usize) -> String {
    format!("version {version} of file {index}\n").repeat(300 + version * 150)
}

fn read_versions(agent: &Agent) -> Vec<Option<usize>> {
    let read_version = |index| {
        let content = agent.read_file(get_path(index));
        (0..2).find(|&version| content == get_content(version, index))
    };
    (0..FILE_COUNT).map(read_version).collect()
}

#[test]
fn checkout_whose_daemon_is_killed_is_finished_by_the_next_command() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let ids = [0, 1].map(|version| {
        (0..FILE_COUNT)
            .for_each(|index| agent.write_file(get_path(index), get_content(version, index)));
        agent.commit_and_push("Rewrite every file")
    });
    agent.write_file("untracked", "work");
    for version in [0, 1, 0, 1] {
        agent.run_json(&["daemon", "start"]);
        let mut checkout = agent.build_command(&["checkout", &ids[version]]);
        let mut checkout = checkout
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let start_time = Instant::now();
        while agent.read_file(get_path(0)) != get_content(version, 0) {
            assert!(
                start_time.elapsed() < TEST_TIMEOUT,
                "the checkout writes no file"
            );
            std::thread::yield_now();
        }
        agent.kill_daemon();
        checkout.wait().unwrap();

        let status = agent.run_json(&["status"]);
        assert_eq!(get_string(&status, "id"), ids[version]);
        assert_eq!(collect_field(&status["changes"], "path"), ["untracked"]);
        assert_eq!(read_versions(&agent), [Some(version); FILE_COUNT]);
    }
}

#[test]
fn checkout_replaces_a_symlink_and_leaves_its_target_alone() {
    let cluster = Cluster::start(2);
    let (alice, bob) = (
        cluster.clone_agent("alice", &[]),
        cluster.clone_agent("bob", &[]),
    );
    let sibling = cluster.get_root().join("sibling");
    fs::create_dir(&sibling).unwrap();
    symlink(&sibling, alice.directory.join("name")).unwrap();
    let link_id = alice.commit_and_push("Add a symlink");
    fs::remove_file(alice.directory.join("name")).unwrap();
    alice.write_file("name/file", "inside");
    let directory_id = alice.commit_and_push("Replace it with a directory");

    bob.run_json(&["checkout", &link_id]);
    assert_eq!(fs::read_link(bob.directory.join("name")).unwrap(), sibling);
    bob.run_json(&["checkout", &directory_id]);
    assert!(!bob.directory.join("name").is_symlink());
    assert_eq!(bob.read_file("name/file"), "inside");
    assert_eq!(bob.run_json(&["status"])["changes"], json!([]));
    assert_eq!(fs::read_dir(&sibling).unwrap().count(), 0);
}

#[test]
fn interrupted_clone_takes_no_commit_until_it_has_a_checkout() {
    let cluster = Cluster::start(2);
    let first = cluster.clone_agent("first", &[]);
    first.write_file("existing", "content");
    let root_id = first.commit_and_push("Start");
    let agent = cluster.clone_agent("agent", &["--no-checkout"]);
    agent.write_file(".weir/incomplete", "");
    agent.write_file("new", "content");
    agent
        .try_json(&["commit", "-m", "Add"])
        .expect_error(1, "invalid_state");
    agent.run_json(&["checkout", &root_id]);
    agent.commit_and_push("Add");
    assert_eq!(
        agent.run_json(&["leaves"])["leaves"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
}
