//! Stores through the mappings of a mounted tree, on a full disk and beside a paused daemon.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::process::Command;

use memmap2::MmapMut;
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

use crate::support::{
    Agent, Cluster, CommandExt, Signal, can_mount_trees, collect_field, send_signal, wait_until,
};

const MEBIBYTE: u64 = 1 << 20;

/// A tmpfs of 64 MiB, at `disk` in the cluster's root.
struct SmallDisk(PathBuf);

impl SmallDisk {
    fn mount(cluster: &Cluster) -> Self {
        let path = cluster.get_root().join("disk");
        fs::create_dir(&path).unwrap();
        mount("tmpfs", &path, "tmpfs", MountFlags::empty(), c"size=64m").unwrap();
        Self(path)
    }

    fn fill(&self, free_bytes: u64) {
        let mut file = File::create(self.0.join("padding")).unwrap();
        while file.write_all(&[1; 1 << 16]).is_ok() {}
        let length = file.metadata().unwrap().len();
        file.set_len(length - free_bytes).unwrap();
    }

    fn free_space(&self) {
        // An unlink frees nothing while another test's child process holds a descriptor, between its fork and its exec.
        File::create(self.0.join("padding")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = unmount(&self.0, UnmountFlags::DETACH);
    }
}

fn map_file(agent: &Agent, path: &str) -> std::io::Result<MmapMut> {
    let path = agent.directory.join(path);
    let file = File::options().read(true).write(true).open(path)?;
    // SAFETY: nothing else changes the file.
    unsafe { MmapMut::map_mut(&file) }
}

fn generate_lines(line_count: usize) -> String {
    (0..line_count)
        .map(|index| format!("{index:07}\n"))
        .collect()
}

#[test]
fn store_into_an_unedited_file_needs_no_disk_space_after_its_open() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    author.write_file("mapped", generate_lines(500_000));
    author.commit_and_push("Add a file");
    let disk = SmallDisk::mount(&cluster);
    let agent = cluster.clone_agent("disk/agent", &["--mount"]);

    disk.fill(MEBIBYTE);
    let error = map_file(&agent, "mapped").unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    disk.free_space();

    let mut mapping = map_file(&agent, "mapped").unwrap();
    disk.fill(0);
    mapping[..3].copy_from_slice(b"new");
    drop(mapping);
    disk.free_space();
    agent.run_json(&["commit", "-m", "Store"]);
    let content = agent.run(&["cat", "HEAD", "mapped"]).expect_success();
    assert!(content.starts_with("new0000\n0000001\n"));
}

#[test]
fn failed_writeback_marks_its_file_and_drops_the_page() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let disk = SmallDisk::mount(&cluster);
    let agent = cluster.clone_agent("disk/agent", &["--mount"]);
    let path = agent.directory.join("sparse");
    for (kills_server, length) in [(false, MEBIBYTE), (true, 2 * MEBIBYTE)] {
        File::create(&path).unwrap().set_len(length).unwrap();
        let mut mapping = map_file(&agent, "sparse").unwrap();
        disk.fill(0);
        mapping.fill(1);
        drop(mapping);
        wait_until("the file shows what the disk has", || {
            fs::read(&path).unwrap().last() == Some(&0)
        });
        disk.free_space();
        if kills_server {
            super::mounts::kill_server(&agent);
        }

        let mut outcome = agent.run(&["commit", "-m", "Take the file"]);
        wait_until("the commit has a final result", || {
            let is_retryable = outcome.exit_status == Some(4);
            if is_retryable {
                outcome = agent.run(&["commit", "-m", "Take the file"]);
            }
            !is_retryable
        });
        let stderr = outcome.stderr;
        assert!(stderr.contains("may have damaged sparse"), "{stderr}");
        let warnings = &agent.run_json(&["status"])["warnings"];
        assert_eq!(collect_field(warnings, "path"), ["sparse"]);
        agent.run_json(&["commit", "-m", "Take the file", "--allow", "sparse"]);
    }
}

#[test]
fn unmapping_a_first_store_does_not_wait_for_a_paused_daemon() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    // The mapping reads only the first of its chunks.
    author.write_file("mapped", generate_lines(3_000_000));
    author.commit_and_push("Add a file");
    let agent = cluster.clone_agent("agent", &["--mount"]);
    let pid = agent.read_file(".weir/daemon.pid").trim().to_owned();
    let mut mapping = map_file(&agent, "mapped").unwrap();
    assert_eq!(&mapping[..3], b"000");

    send_signal(pid.parse().unwrap(), Signal::STOP);
    // A blocked `munmap` can stop every thread of this process.
    let mut watchdog = Command::new("bash");
    watchdog.args(["-c", "read -t 60; kill -CONT $0", &pid]);
    let mut watchdog = watchdog
        .stdin(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    mapping[..3].copy_from_slice(b"new");
    drop(mapping);
    let was_paused = watchdog.try_wait().unwrap().is_none()
        && fs::read_to_string(format!("/proc/{pid}/stat"))
            .unwrap()
            .contains(") T ");
    watchdog.stdin.take().unwrap().write_all(b"\n").ok();
    watchdog.wait().unwrap();
    assert!(was_paused, "munmap returned only after the daemon resumed");
    let mut head = Command::new("head");
    head.args(["-c", "8"]).arg(agent.directory.join("mapped"));
    assert_eq!(head.run().expect_success(), "new0000\n");
    let changes = &agent.run_json(&["status"])["changes"];
    assert_eq!(collect_field(changes, "path"), ["mapped"]);
}
