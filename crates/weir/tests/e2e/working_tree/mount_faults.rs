//! Servers and daemons whose system calls are delayed or fail.

use std::fs;
use std::process::{Child, Command, Stdio};

use super::mounts::add_mounted_tree;
use crate::support::{
    Agent, Cluster, Signal, can_mount_trees, get_string, send_signal, wait_until,
};

const SERVER_PID_PATH: &str = ".weir/mount/server.pid";

/// strace, attached to a process until this is dropped.
struct FaultInjector(Child);

impl FaultInjector {
    /// Applies strace's `fault` to the comma-separated `system_calls` of the process that the file `pid_path` of the tree
    /// names, and logs those to `trace` beside the tree.
    fn attach(agent: &Agent, pid_path: &str, system_calls: &str, fault: &str) -> Self {
        let pid = agent.read_file(pid_path).trim().to_owned();
        let mut command = Command::new("strace");
        command.args(["-f", "-p", &pid, "-o"]);
        command.arg(agent.directory.with_file_name("trace"));
        command.arg(format!("--trace={system_calls}"));
        command.arg(format!("--inject={system_calls}:{fault}"));
        let injector = Self(command.stderr(Stdio::null()).spawn().unwrap());
        wait_until("strace has attached to every thread", || {
            let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
            threads.all(|thread| {
                let status = fs::read_to_string(thread.unwrap().path().join("status"));
                status.is_ok_and(|status| !status.contains("TracerPid:\t0\n"))
            })
        });
        injector
    }
}

impl Drop for FaultInjector {
    fn drop(&mut self) {
        send_signal(self.0.id(), Signal::KILL);
        let _ = self.0.wait();
    }
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_slow_rename_delays_no_other_file() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (_leaf, agent) = add_mounted_tree(&cluster);
    agent.write_file("output/program", "old");
    agent.write_file("output/program.new", "new");
    let injector = FaultInjector::attach(
        &agent,
        SERVER_PID_PATH,
        "sync_file_range,fadvise64",
        "delay_enter=30s",
    );
    let path = agent.directory.join("output/program");
    std::thread::scope(|scope| {
        let renamer = scope.spawn(|| fs::rename(path.with_extension("new"), &path).unwrap());
        // The server's main thread also starts writebacks.
        let main_id = agent.read_file(SERVER_PID_PATH).trim().to_owned();
        wait_until("the rename starts its writeback", || {
            let trace = fs::read_to_string(cluster.get_root().join("trace")).unwrap();
            (trace.lines())
                .any(|line| line.contains('(') && line.split(' ').next() != Some(&main_id))
        });
        let start_time = std::time::Instant::now();
        assert_eq!(agent.read_file("file"), "old");
        assert!(start_time.elapsed().as_secs() < 20 && !renamer.is_finished());
        drop(injector);
    });
    assert_eq!(agent.read_file("output/program"), "new");
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_checkout_succeeds_while_the_server_can_start_no_thread() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (_leaf, agent) = add_mounted_tree(&cluster);
    let ids = ["1", "2"].map(|text| {
        agent.write_file("directory/file", text);
        get_string(&agent.run_json(&["commit", "-m", text]), "id")
    });
    agent.run_json(&["checkout", &ids[0]]);
    // The directory of a thread's last lookup is settled on a thread of the server.
    let open_file = fs::File::open(agent.directory.join("directory/file")).unwrap();

    let injector = FaultInjector::attach(&agent, SERVER_PID_PATH, "clone,clone3", "error=EAGAIN");
    agent.run_json(&["checkout", &ids[1]]);
    drop(injector);
    assert_eq!(std::io::read_to_string(open_file).unwrap(), "1");
    assert_eq!(agent.read_file("directory/file"), "2");
}

/// No signal ends that call, so its thread's descriptors outlast a kill.
#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_thread_in_syncfs_holds_no_lock_or_connection() {
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let agent = cluster.clone_agent("agent", &[]);
    let _injector = FaultInjector::attach(&agent, ".weir/daemon.pid", "syncfs", "delay_enter=60s");
    author.write_file("file", "content");
    agent.run_json(&["checkout", &author.commit_and_push("Add a file")]);
    // Only `syncfs` reaches an unsynced file that has left its path.
    fs::rename(agent.directory.join("file"), agent.directory.join("moved")).unwrap();

    let read_thread_id = || {
        let trace = fs::read_to_string(cluster.get_root().join("trace")).unwrap();
        let line = trace.lines().find(|line| line.contains("syncfs("))?;
        Some(line.split(' ').next()?.to_owned())
    };
    wait_until("the daemon calls syncfs", || read_thread_id().is_some());
    let descriptors = fs::read_dir(format!("/proc/{}/fd", read_thread_id().unwrap()));
    assert_eq!(descriptors.unwrap().count(), 1);
}
