//! Sandboxes that share a leaf.

use std::fs::File;
use std::io::read_to_string;

use crate::identities::support::Host;
use crate::support::{Signal, is_process_running, send_signal, wait_until};

#[test]
#[should_panic(expected = "known issue: the sandbox has lost its mount")]
fn a_sandbox_keeps_its_open_files_when_the_server_of_the_leafs_first_tree_is_killed() {
    let keeps_open_file = |host: Host| {
        let sandbox = host.add_sandbox("agent");
        let file = File::open(sandbox.directory.join("README")).unwrap();
        let pid = host.leaf.read_file(".weir/mount/server.pid");
        let pid = pid.trim().parse().unwrap();
        send_signal(pid, Signal::KILL);
        wait_until("the server has exited", || !is_process_running(pid));
        let root = host.leaf.directory.to_str().unwrap();
        // The daemon mounts each tree before it reports that it is running.
        for subcommand in ["start", "stop", "start"] {
            host.leaf.run_json(&["-C", root, "daemon", subcommand]);
        }
        wait_until("the sandbox works", || {
            sandbox.try_json("status").exit_status == Some(0)
        });
        read_to_string(file).is_ok()
    };
    assert!(
        Host::start_with(&["--mount"]).is_some_and(keeps_open_file),
        "known issue: the sandbox has lost its mount"
    );
}
