//! Searches of a mounted tree whose server has fewer cores than threads.

use std::fs;
use std::process::Command;

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use crate::support::{Agent, Cluster, CommandExt, can_mount_trees, wait_until};

/// More than a thread opens before its search is throttled.
const FILE_COUNT: usize = 3000;

#[test]
fn search_ends_beside_endless_commands_and_leaves_no_thread_in_batch_mode() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    for index in 0..FILE_COUNT {
        author.write_file(format!("files/{}/{index}", index / 50), "needle\n");
    }
    author.commit_and_push("Add files");
    let searcher = cluster.clone_agent("searcher", &["--mount"]);
    searcher.run_json(&["worktree", "add", "--mount", "../other"]);
    let other = Agent::new(cluster.get_root().join("other"), "other");
    assert_eq!(other.read_file("files/0/0"), "needle\n");

    let pid = searcher.read_file(".weir/mount/server.pid");
    let pid: i32 = pid.trim().parse().unwrap();
    let allowed_cores = sched_getaffinity(None).unwrap();
    let mut cores = CpuSet::new();
    let core_numbers = (0..CpuSet::MAX_CPU).filter(|&core| allowed_cores.is_set(core));
    core_numbers.take(2).for_each(|core| cores.set(core));
    sched_setaffinity(Pid::from_raw(pid), &cores).unwrap();

    let search = || {
        let mut command = Command::new("grep");
        command.args(["-r", "needle", "files"]);
        let output = command.current_dir(&searcher.directory).run();
        assert_eq!(output.expect_success().lines().count(), FILE_COUNT);
    };
    search();
    std::thread::scope(|scope| {
        let threads = [scope.spawn(search), scope.spawn(search)];
        while !threads.iter().all(|thread| thread.is_finished()) {
            other.run_json(&["status"]);
        }
    });
    wait_until("every thread has the default policy", || {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
        threads.all(|thread| {
            let id = thread.unwrap().file_name().to_string_lossy().parse();
            // SAFETY: the call takes only an integer.
            unsafe { libc::sched_getscheduler(id.unwrap()) != libc::SCHED_BATCH }
        })
    });
    searcher.run_json(&["worktree", "remove", "../other"]);
}
