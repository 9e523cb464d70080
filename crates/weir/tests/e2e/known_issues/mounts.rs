//! Mounted trees.

use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;
use std::time::{Duration, Instant};

use crate::identities::support::{Host, Sandbox};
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

/// Detaching the dead outer mount propagates the unmount of `.weir` and `.git` to the sandbox.
#[test]
#[should_panic(expected = "known issue: the sandbox has lost its .weir")]
fn running_sandbox_below_a_mounted_tree_keeps_its_metadata_when_the_outer_server_is_replaced() {
    let message = "known issue: the sandbox has lost its .weir";
    let host = Host::start_with(&["--mount"]).expect(message);
    let token_path = host.create_token("agent", &[]);
    (host.leaf).run_json(&[
        "worktree",
        "add",
        "nested",
        "--mount",
        "--token-file",
        &token_path,
    ]);
    let sandbox = Sandbox {
        directory: host.leaf.directory.join("nested"),
        uid: Some(0),
        mounts: Vec::new(),
    };
    let mut command =
        sandbox.build_command("echo; read line; test -e /workspace/.weir/daemon.sock");
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let pid = host.leaf.read_file(".weir/mount/server.pid");
    let pid = pid.trim().parse().unwrap();
    send_signal(pid, Signal::KILL);
    wait_until("the outer tree has a new server", || {
        !is_process_running(pid) && host.leaf.try_json(&["status"]).exit_status == Some(0)
    });
    std::thread::sleep(Duration::from_secs(3));
    child.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
    let has_metadata = child.wait().unwrap().success();
    host.remove_sandbox(&sandbox, &["--force"]);
    assert!(has_metadata, "{message}");
}

/// The second kill must come before the nested tree has its new server.
#[test]
#[should_panic(expected = "known issue: the nested tree is not mounted")]
fn nested_tree_stays_mounted_through_two_kills_of_the_outer_server() {
    let message = "known issue: the nested tree is not mounted";
    assert!(can_mount_trees(), "{message}");
    let cluster = Cluster::start(2);
    let leaf = cluster.clone_agent("leaf", &[]);
    leaf.write_file(".gitignore", "nested\n");
    leaf.commit_and_push("Start");
    leaf.run_json(&["worktree", "add", "../outer", "--mount"]);
    let outer = Agent::new(cluster.get_root().join("outer"), "outer");
    outer.run_json(&["worktree", "add", "nested", "--mount"]);
    let is_nested_tree_mounted = || {
        let deadline = Instant::now() + Duration::from_secs(10);
        let path = outer.directory.join("nested/.gitignore");
        while !path.exists() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(20));
        }
        path.exists()
    };
    let failed_index = (0..1500).find(|index| {
        for _ in 0..2 {
            let pid = outer.read_file(".weir/mount/server.pid");
            let pid = pid.trim().parse().unwrap();
            send_signal(pid, Signal::KILL);
            wait_until("the server has exited", || !is_process_running(pid));
            wait_until("the outer tree is mounted", || {
                leaf.try_json(&["-C", "../outer", "worktree", "mount"])
                    .exit_status
                    == Some(0)
            });
            std::thread::sleep(Duration::from_micros(index % 16 * 500));
        }
        !is_nested_tree_mounted()
    });
    for path in ["../outer/nested", "../outer"] {
        leaf.try_json(&["worktree", "remove", "--force", path]);
    }
    assert_eq!(failed_index, None, "{message}");
}
