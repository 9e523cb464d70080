//! The path of a mounted tree never leads to the directory that the mount covers, and has a `.git` like any other.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use super::mounts::{add_mounted_tree, kill_server, list_changed_paths, run_script};
use crate::git_directory::GitUser;
use crate::support::{
    Agent, Cluster, CommandExt, Signal, build_command, can_mount_trees, is_process_running,
    send_signal, wait_until,
};

/// How long a test holds back the next server.
const LOCK_DURATION: Duration = Duration::from_secs(3);

/// Sets its flag also after a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs `test` while another thread repeats `operation`.
fn run_beside(operation: impl Fn() + Sync, test: impl FnOnce()) {
    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_stopped.load(Ordering::Relaxed) {
                operation();
            }
        });
        let _guard = StopGuard(&is_stopped);
        test();
    });
}

#[test]
fn no_write_reaches_the_mount_point_while_a_killed_server_is_replaced() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, agent) = add_mounted_tree(&cluster);
    // Without a daemon, only the command below starts a server.
    leaf.run_json(&["daemon", "stop"]);
    let server_lock = File::open(agent.directory.join(".weir/mount")).unwrap();
    let pid = agent.read_file(".weir/mount/server.pid");
    send_signal(pid.trim().parse().unwrap(), Signal::KILL);
    server_lock.lock().unwrap();

    let root = agent.directory.to_str().unwrap();
    let has_written = std::thread::scope(|scope| {
        scope.spawn(|| leaf.run_json(&["-C", root, "worktree", "mount"]));
        let (path, deadline) = (agent.directory.join("new"), Instant::now() + LOCK_DURATION);
        while fs::write(&path, "").is_err() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        let has_written = fs::remove_file(&path).is_ok();
        drop(server_lock);
        has_written
    });
    assert!(!has_written, "a write has reached the mount point");
    assert_eq!(agent.read_file("file"), "old");
}

#[test]
fn reader_sees_the_files_or_an_error_through_repeated_kills_which_leave_one_mount() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--mount"]);
    agent.write_file("file", "content");
    agent.commit_and_push("Start");
    let device = cluster.get_root().metadata().unwrap().dev();
    let check_path = || {
        for path in ["file", ".git/HEAD", ".weir/mount"] {
            let result = agent.directory.join(path).metadata();
            let is_absent = result.is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound);
            assert!(!is_absent, "{path}");
        }
        assert!(!(agent.directory.metadata()).is_ok_and(|metadata| metadata.dev() == device));
        std::thread::sleep(Duration::from_micros(100));
    };
    run_beside(check_path, || {
        for _ in 0..5 {
            kill_server(&agent);
            wait_until("the tree is mounted", || {
                agent.run(&["status"]).exit_status == Some(0)
            });
        }
    });
    // The server must find its leaf to start a daemon.
    agent.run_json(&["daemon", "stop"]);
    assert_eq!(agent.read_file("file"), "content");
    agent.run_json(&["worktree", "unmount"]);
    assert_eq!(agent.directory.metadata().unwrap().dev(), device);
}

#[test]
fn tree_that_is_listed_while_it_is_added_has_its_files() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, _agent) = add_mounted_tree(&cluster);
    let list_trees = || drop(leaf.run(&["worktree", "list"]));
    run_beside(list_trees, || {
        for index in 0..20 {
            let name = format!("tree-{index}");
            let path = format!("../{name}");
            leaf.run_json(&["worktree", "add", "--mount", "--no-git", &path]);
            let agent = Agent::new(cluster.get_root().join(&name), &name);
            assert_eq!(agent.read_file("file"), "old");
            agent.write_file("file", "new");
            assert_eq!(list_changed_paths(&agent), ["file"]);
            leaf.run_json(&["worktree", "remove", "--force", &path]);
        }
    });
}

#[test]
fn server_outlives_the_reader_of_its_output() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, agent) = add_mounted_tree(&cluster);
    leaf.run_json(&["daemon", "stop"]);
    agent.run_json(&["worktree", "unmount"]);
    let mut command = build_command(["worktree", "mount", "--foreground", "-C"]);
    let closed_pipe = std::io::pipe().unwrap().1;
    command.arg(&agent.directory).stderr(Stdio::null());
    let mut server = command.stdout(closed_pipe).spawn().unwrap();
    wait_until("the server serves a file or has ended", || {
        fs::read(agent.directory.join("file")).is_ok() || server.try_wait().unwrap().is_some()
    });
    leaf.run_json(&["-C", "../agent", "worktree", "unmount"]);
    assert!(server.wait().unwrap().success());
}

#[test]
fn clone_resumes_in_a_dead_mount() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (_leaf, _agent) = add_mounted_tree(&cluster);
    let agent = cluster.clone_agent("clone", &["--mount"]);
    agent.run_json(&["daemon", "stop"]);
    // A killed clone leaves this marker.
    let config = fs::read_to_string(cluster.get_client_config()).unwrap();
    let repository = config.lines().find(|line| line.starts_with("repository"));
    let repository = repository.unwrap().split('"').nth(1).unwrap();
    agent.write_file(".weir/incomplete", format!("mounted {repository}"));
    kill_server(&agent);
    let resumed = cluster.clone_agent("clone", &["--mount"]);
    assert_eq!(resumed.read_file("file"), "old");
}

#[test]
fn git_finds_its_hooks_and_its_root_in_each_mount_and_after_a_new_git_directory() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, agent) = add_mounted_tree(&cluster);
    run_script(&agent, "printf '#!/bin/sh\\nexit 1' >lint; chmod +x lint");
    for script in ["", "weir worktree unmount", "rm -rf .git || weir git init"] {
        run_script(&agent, &script.replace("weir", env!("CARGO_BIN_EXE_weir")));
        leaf.run_json(&["-C", "../agent", "status"]);
        assert_git_directory_is_plain(&agent);
    }
    // A copy of each shared pack would have one link.
    let packs = fs::read_dir(agent.directory.join(".git/objects/pack")).unwrap();
    let mut link_counts = packs.map(|entry| entry.unwrap().metadata().unwrap().nlink());
    assert!(link_counts.any(|count| count > 1));
    fs::remove_file(agent.directory.join("lint")).unwrap();
    leaf.run_json(&["worktree", "remove", "../agent"]);
}

/// `agent` must have the failing hook `lint`.
pub fn assert_git_directory_is_plain(agent: &Agent) {
    let git_directory = agent.directory.join(".git");
    assert!(git_directory.symlink_metadata().unwrap().is_dir());
    let root = agent.directory.canonicalize().unwrap();
    let root = root.to_str().unwrap();
    assert_eq!(agent.run_git("rev-parse --show-toplevel"), root);
    let trees = agent.run_git("worktree list --porcelain");
    assert!(trees.starts_with(&format!("worktree {root} ")), "{trees}");
    let script = "mkdir -p .git/hooks; ln -sf ../../lint .git/hooks/pre-commit
        git -c user.name=A -c user.email=a@example.com commit --allow-empty -m Unchecked || echo refused";
    assert_eq!(run_script(agent, script), "refused\n");
    let mut command = std::process::Command::new("git");
    command.args(["status", "--short"]).current_dir(root);
    assert_eq!(command.run().expect_success(), "?? lint\n");
}

#[test]
fn nested_tree_stays_mounted_when_the_server_of_the_outer_one_is_replaced() {
    replace_server_above(&["nested"]);
}

#[test]
fn tree_in_a_nested_tree_stays_mounted_when_the_outermost_server_is_replaced() {
    replace_server_above(&["nested", "nested/nested"]);
}

/// Adds trees at `paths` in a mounted one, and checks the last of them through kills of that one's server.
fn replace_server_above(paths: &[&str]) {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let leaf = cluster.clone_agent("leaf", &[]);
    leaf.write_file(".gitignore", "nested\n");
    leaf.commit_and_push("Start");
    leaf.run_json(&["worktree", "add", "../outer", "--mount"]);
    let outer = Agent::new(cluster.get_root().join("outer"), "outer");
    for path in paths {
        outer.run_json(&["worktree", "add", path, "--mount"]);
    }
    let nested = Agent::new(outer.directory.join(paths.last().unwrap()), "nested");
    nested.write_file("edit", "kept");
    let path = nested.directory.join("edit");
    let is_absent = AtomicBool::new(false);
    let check_path = || {
        if (path.metadata()).is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound) {
            is_absent.store(true, Ordering::Relaxed);
        }
        std::thread::sleep(Duration::from_micros(100));
    };
    run_beside(check_path, || {
        for _ in 0..3 {
            let pid = nested.read_file(".weir/mount/server.pid");
            kill_server(&outer);
            wait_until("the nested tree has a new server", || {
                let new_pid = fs::read_to_string(nested.directory.join(".weir/mount/server.pid"));
                is_absent.load(Ordering::Relaxed) || new_pid.is_ok_and(|new_pid| new_pid != pid)
            });
            if is_absent.load(Ordering::Relaxed) {
                return;
            }
            wait_until("the old server has exited", || {
                !is_process_running(pid.trim().parse().unwrap())
            });
            assert_eq!(list_changed_paths(&nested), ["edit"]);
            outer.run_json(&["status"]);
        }
    });
    for path in paths.iter().rev().chain(&[""]) {
        leaf.try_json(&["worktree", "remove", "--force", &format!("../outer/{path}")]);
    }
    assert!(!is_absent.into_inner(), "the mount point was shown");
}

#[test]
fn read_only_binds_of_a_tree_s_own_files_are_kept_when_its_server_is_replaced() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, agent) = add_mounted_tree(&cluster);
    leaf.run_json(&["daemon", "stop"]);
    run_script(
        &agent,
        "mkdir -p manual/cache; echo text > manual/page; echo text > settings
        mount --bind -o ro manual manual; mount --bind -o ro settings settings
        mount -t tmpfs none manual/cache; echo kept > manual/cache/object",
    );
    for _ in 0..2 {
        kill_server(&agent);
        leaf.run_json(&["-C", agent.directory.to_str().unwrap(), "worktree", "mount"]);
        for path in ["manual/page", "settings"] {
            assert_eq!(agent.read_file(path), "text\n");
            let error = fs::write(agent.directory.join(path), "").unwrap_err();
            assert_eq!(error.kind(), std::io::ErrorKind::ReadOnlyFilesystem);
        }
        assert_eq!(agent.read_file("manual/cache/object"), "kept\n");
    }
    run_script(&agent, "umount manual/cache manual settings");
}

#[test]
fn paused_server_does_not_block_the_listing_of_a_tree_in_its_mount() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, agent) = add_mounted_tree(&cluster);
    agent.run_json(&["worktree", "add", "nested"]);
    leaf.run_json(&["daemon", "stop"]);
    let pid = agent.read_file(".weir/mount/server.pid");
    let pid = pid.trim().parse().unwrap();
    send_signal(pid, Signal::STOP);
    let (listing, has_answered) = std::thread::scope(|scope| {
        let listing = scope.spawn(|| leaf.run_json(&["worktree", "list"]));
        let deadline = Instant::now() + Duration::from_secs(40);
        while !listing.is_finished() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(50));
        }
        let has_answered = listing.is_finished();
        send_signal(pid, Signal::CONT);
        (listing.join().unwrap(), has_answered)
    });
    assert!(has_answered, "the listing waited for the server");
    assert_eq!(listing["worktrees"].as_array().unwrap().len(), 3);
}

#[test]
fn server_without_a_free_descriptor_stops() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, agent) = add_mounted_tree(&cluster);
    leaf.run_json(&["daemon", "stop"]);
    let pid = agent.read_file(".weir/mount/server.pid");
    let pid: u32 = pid.trim().parse().unwrap();
    let limit = Rlimit {
        current: Some(3),
        maximum: Some(3),
    };
    prlimit(Pid::from_raw(pid as i32), Resource::Nofile, limit).unwrap();
    wait_until("the server cannot accept", || {
        // The running accept(2) has reserved a descriptor. A pause restarts that call.
        for signal in [Signal::STOP, Signal::CONT] {
            send_signal(pid, signal);
            std::thread::sleep(Duration::from_millis(100));
        }
        (agent.read_file(".weir/mount.log")).contains("cannot accept")
    });
    send_signal(pid, Signal::TERM);
    wait_until("the server has exited", || !is_process_running(pid));
    leaf.run_json(&["-C", agent.directory.to_str().unwrap(), "worktree", "mount"]);
}

#[test]
fn other_mounts_below_a_tree_are_kept_or_disconnected_when_its_server_is_replaced() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, agent) = add_mounted_tree(&cluster);
    // Without a daemon, nothing looks up a path before the next server does.
    leaf.run_json(&["daemon", "stop"]);
    let replace_server = || {
        kill_server(&agent);
        leaf.run_json(&["-C", agent.directory.to_str().unwrap(), "worktree", "mount"]);
    };
    run_script(
        &agent,
        "mkdir -p build/cache; mount -t tmpfs none build/cache; echo kept > build/cache/object",
    );
    replace_server();
    assert_eq!(agent.read_file("build/cache/object"), "kept\n");

    // The kernel looks a directory up again after a change of its mode.
    run_script(&agent, "chmod 700 build");
    replace_server();
    let error = fs::write(agent.directory.join("build/cache/object"), "").unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::NotConnected);
    run_script(&agent, "umount build/cache; rmdir build/cache");
}
