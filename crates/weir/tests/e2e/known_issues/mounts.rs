//! Mounted trees.

use std::fs::{self, File};
use std::time::{Duration, Instant};

use crate::support::{Agent, Cluster, Signal, can_mount_trees, send_signal};

/// How long the test holds back the next server, unless a write succeeds earlier.
const LOCK_DURATION: Duration = Duration::from_secs(20);

#[test]
#[should_panic(expected = "known issue: a write reaches the mount point")]
fn no_write_reaches_the_mount_point_while_a_killed_server_is_replaced() {
    assert!(
        can_mount_trees() && !writes_to_mount_point(),
        "known issue: a write reaches the mount point"
    );
}

fn writes_to_mount_point() -> bool {
    let cluster = Cluster::start(2);
    let leaf = cluster.clone_agent("leaf", &[]);
    leaf.write_file("file", "content");
    leaf.commit_and_push("Start");
    leaf.run_json(&["worktree", "add", "--mount", "../agent"]);
    // Without a daemon, only the command below starts a server.
    leaf.run_json(&["daemon", "stop"]);
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    let server_lock = File::open(agent.directory.join(".weir/mount")).unwrap();
    let pid = agent.read_file(".weir/mount/server.pid");
    send_signal(pid.trim().parse().unwrap(), Signal::KILL);
    server_lock.lock().unwrap();

    let root = agent.directory.to_str().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| leaf.run_json(&["-C", root, "worktree", "mount"]));
        let (path, deadline) = (agent.directory.join("new"), Instant::now() + LOCK_DURATION);
        while fs::write(&path, "").is_err() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        let has_written = fs::remove_file(&path).is_ok();
        drop(server_lock);
        has_written
    })
}
