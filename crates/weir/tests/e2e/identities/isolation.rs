//! One tree's trouble stays with that tree, and a removal or a reclone destroys nothing that a tree uses.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use super::support::{Host, Sandbox};
use crate::support::hubs::ChildProcess;
use crate::support::{
    Agent, CommandExt, Signal, collect_field, get_string, is_process_running, send_signal,
    wait_until,
};

const SCOPE: [&str; 2] = ["--branch=main", "--depth=1"];

fn read_server_pid(root: &Path) -> u32 {
    let text = fs::read_to_string(root.join(".weir/mount/server.pid"));
    text.unwrap().trim().parse().unwrap()
}

/// Resumes the process when it is dropped, so that a failed test can clean up.
struct PausedProcess(u32);

impl PausedProcess {
    fn pause(pid: u32) -> Self {
        send_signal(pid, Signal::STOP);
        Self(pid)
    }
}

impl Drop for PausedProcess {
    fn drop(&mut self) {
        if is_process_running(self.0) {
            send_signal(self.0, Signal::CONT);
        }
    }
}

#[test]
fn a_paused_server_blocks_no_other_tree_and_a_forced_removal_kills_it() {
    let Some(host) = Host::start() else { return };
    let paused = host.add_sandbox("paused");
    let pid = read_server_pid(&host.list_private_roots()[0]);
    let healthy = host.add_sandbox("healthy");
    (host.leaf).run_json(&["worktree", "add", "--mount", "../own"]);
    let own_root = host.cluster.get_root().join("own");
    let own_pid = read_server_pid(&own_root);
    host.leaf.run_json(&["daemon", "stop"]);
    // The kernel must then ask the server for the root's attributes, on each lookup below it.
    for root in [&paused.directory, &own_root] {
        fs::write(root.join("new"), "").unwrap();
    }
    let processes = [pid, own_pid].map(PausedProcess::pause);

    let _starter = ChildProcess::spawn(&mut host.leaf.build_command(&["daemon", "start"]));
    healthy.commit_file("file", "1", "--branch task --push");
    (host.leaf).run_json(&["worktree", "remove", "--force", "../own"]);
    let list = host.leaf.run_json(&["worktree", "list"]);
    assert_eq!(
        collect_field(&list["worktrees"], "branch"),
        ["main", "task", "main"]
    );
    let error = host
        .leaf
        .try_json(&["reclone"])
        .expect_error(4, "unavailable");
    assert!(
        get_string(&error, "message").contains("paused does not respond"),
        "{error}"
    );
    host.remove_sandbox(&paused, &["--force"]).expect_success();
    assert!(!paused.directory.exists() && !own_root.exists());
    wait_until("the servers have ended", || {
        !processes
            .iter()
            .any(|process| is_process_running(process.0))
    });
    host.leaf.run_json(&["reclone"]);
}

#[test]
fn a_damaged_record_or_a_lost_token_costs_its_tree_only_the_token() {
    for is_token_lost in [false, true] {
        let Some(host) = Host::start_with(&SCOPE) else {
            return;
        };
        let damaged = host.add_sandbox_with("damaged", &[], Some(4321));
        let record_path = host.list_private_roots()[0]
            .parent()
            .unwrap()
            .with_extension("json");
        let intact = host.add_sandbox("intact");
        damaged.run_json("checkout main --new-branch task");
        host.cluster.stop();
        let id = damaged.commit_file("work", "1", "");
        damaged.run_script("echo 2 > edit");
        host.leaf.run_json(&["daemon", "stop"]);
        host.cluster.restart();
        if is_token_lost {
            fs::remove_file(host.leaf.directory.join(".weir/identities/.git/1")).unwrap();
        } else {
            fs::write(&record_path, &fs::read(&record_path).unwrap()[..10]).unwrap();
        }

        host.leaf.run_json(&["daemon", "start"]);
        intact.commit_file("other", "2", "--push");
        damaged
            .try_json("tag v1 main")
            .expect_error(1, "unauthenticated");
        let (directory, token_path) = (
            damaged.directory.to_str().unwrap(),
            host.create_token("new", &[]),
        );
        (host.leaf).run_json(&[
            "worktree",
            "set-token",
            directory,
            "--token-file",
            &token_path,
        ]);
        host.leaf.run_json(&["push"]);
        assert_eq!(
            host.find_pusher(&id),
            if is_token_lost { "new" } else { "damaged" }
        );
        host.leaf.run_json(&["reclone"]);
        let id = get_string(&damaged.run_json("commit -m Edit --push"), "id");
        assert_eq!(host.find_pusher(&id), "new");
        assert_eq!(
            host.remote.run(&["cat", &id, "edit"]).expect_success(),
            "2\n"
        );
    }
}

#[test]
fn the_removal_of_a_sandbox_refuses_to_delete_a_nested_tree() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let nested_root = sandbox.directory.join("review");
    let nested_path = nested_root.to_str().unwrap();
    host.leaf.run_json(&["worktree", "add", nested_path]);
    fs::write(nested_root.join("notes"), "edit").unwrap();
    for options in [&[][..], &["--force"]] {
        let error = host
            .remove_sandbox(&sandbox, options)
            .expect_error(1, "invalid_state");
        assert!(
            get_string(&error, "message").contains(nested_path),
            "{error}"
        );
    }
    (host.leaf).run_json(&["worktree", "remove", "--force", nested_path]);

    // A directory that the sandbox has linked to the leaf does not stop a forced removal.
    let link_target = host.leaf.directory.join(".weir");
    sandbox.run_script(&format!(
        "mkdir -p clone/.weir; ln -s {} clone/.weir/leaf",
        link_target.display()
    ));
    let error = host
        .remove_sandbox(&sandbox, &[])
        .expect_error(1, "invalid_state");
    assert!(
        get_string(&error, "message").contains("may have unpushed work"),
        "{error}"
    );
    host.remove_sandbox(&sandbox, &["--force"]).expect_success();
}

#[test]
fn a_reclone_keeps_an_open_file_and_one_that_was_moved_into_a_nested_repository() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let contents = ["open", "moved"].map(|name| name.repeat(100_000));
    host.remote.write_file("open", &contents[0]);
    host.remote.write_file("moved", &contents[1]);
    (host.remote).run_json(&["commit", "-m", "Data", "--branch", "task", "--push"]);
    let sandbox = host.add_sandbox("agent");
    sandbox.run_script("weir checkout task; mkdir -p nested/.git; mv moved nested/.git");
    let mut file = File::open(sandbox.directory.join("open")).unwrap();
    sandbox.run_json("checkout main --force");
    // The new daemon has no decoded copy, and the tree's journal no longer names the commit.
    for subcommand in ["stop", "start"] {
        host.leaf.run_json(&["daemon", subcommand]);
    }
    host.leaf.run_json(&["reclone"]);
    let mut content = String::new();
    file.read_to_string(&mut content).unwrap();
    assert!(content == contents[0]);
    assert!(sandbox.run_script("cat nested/.git/moved") == contents[1]);
}

#[test]
fn a_tree_recovers_without_a_hub_after_a_reclone_and_a_kill() {
    let Some(host) = Host::start() else { return };
    let agent = host.cluster.clone_agent("agent", &SCOPE);
    host.remote.write_file("task", "1");
    (host.remote).run_json(&["commit", "-m", "Task", "--branch", "task", "--push"]);
    for arguments in [
        &["checkout", "task"][..],
        &["checkout", "main"],
        &["reclone"],
    ] {
        agent.run_json(arguments);
    }
    agent.kill_daemon();
    host.cluster.stop();
    agent.write_file("README", "edit");
    agent.run_json(&["--timeout=5", "commit", "-m", "Offline"]);
}

#[test]
fn the_paths_of_a_sandbox_take_a_bounded_part_of_the_daemons_memory() {
    let Some(host) = Host::start() else { return };
    let [large, other] = ["large", "other"].map(|name| host.add_sandbox(name));
    let deep_directory = large.directory.join(vec!["d".repeat(250); 15].join("/"));
    fs::create_dir_all(&deep_directory).unwrap();
    large.run_json("status");
    // Relative to the directory, the kernel looks up one name for each file instead of sixteen.
    let mut command = Command::new("sh");
    command
        .args(["-c", "seq 75000 | xargs touch"])
        .current_dir(&deep_directory);
    command.run().expect_success();
    for _ in 0..2 {
        large.try_json("status").expect_error(1, "limit_exceeded");
    }
    let status = fs::read_to_string(format!(
        "/proc/{}/status",
        host.leaf.get_daemon_pid().unwrap()
    ))
    .unwrap();
    let peak = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))
        .unwrap();
    assert!(
        peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() < 768 << 10,
        "{peak}"
    );
    other.commit_file("file", "1", "--branch task --push");
    large.run_script("rm -r d*; weir status");
}

#[test]
fn a_sandbox_that_does_not_read_its_output_blocks_one_reclone_at_most() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    sandbox.run_script("seq 1000000 > large; weir commit -m Large --branch task --push");
    let mut command = sandbox.build_command("weir cat HEAD large");
    let mut child = command
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    wait_until("a reclone succeeds", || {
        host.leaf.try_json(&["reclone"]).exit_status == Some(0)
    });
    assert_eq!(child.wait_with_output().unwrap().status.code(), Some(4));
}

#[test]
fn a_sandbox_that_has_filled_the_disk_can_be_removed() {
    remove_sandbox_after("cat /dev/zero > tree/large || cat /dev/zero > disk/rest || true");
}

#[test]
fn a_sandbox_that_has_used_every_inode_can_be_removed() {
    remove_sandbox_after(
        "mkdir tree/large; seq -f tree/large/%g 2000 | xargs touch || seq -f disk/%g 2000 | xargs touch || true",
    );
}

/// Removes a sandbox by force after the shell command `fill_script` has filled the leaf's disk.
fn remove_sandbox_after(fill_script: &str) {
    let Some(host) = Host::start() else { return };
    let token_path = host.create_token("agent", &[]);
    let script = "mkdir disk; mount -t tmpfs -o size=200m,nr_inodes=1000 tmpfs disk
        trap '$0 -C disk/leaf daemon stop' EXIT
        $0 clone cluster/client.toml disk/leaf
        $0 -C disk/leaf worktree add --mount ../../tree --token-file $1
        sh -c \"$2\"
        $0 -C disk/leaf worktree remove --force ../../tree || { rm -r tree/large; $0 -C disk/leaf worktree remove --force ../../tree; exit 1; }";
    let mut command = Command::new("unshare");
    command.args([
        "--mount",
        "sh",
        "-ec",
        script,
        env!("CARGO_BIN_EXE_weir"),
        &token_path,
        fill_script,
    ]);
    command
        .current_dir(host.cluster.get_root())
        .run()
        .expect_success();
}

#[test]
fn a_read_only_directory_or_a_mask_of_an_untracked_path_refuses_only_a_write_there() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    sandbox.run_script("mkdir private; echo secret > private/key; echo edit > src/main.c");
    let source_path = sandbox
        .directory
        .join("src")
        .to_str()
        .unwrap()
        .to_owned()
        .leak();
    let confined = Sandbox {
        mounts: vec![
            "--ro-bind",
            source_path,
            "/workspace/src",
            "--tmpfs",
            "/workspace/private",
            "--ro-bind",
            "/dev/null",
            "/workspace/.bashrc",
        ],
        ..sandbox.clone()
    };
    let status = confined.run_json("status");
    assert_eq!(collect_field(&status["changes"], "path"), ["src/main.c"]);
    assert_eq!(
        collect_field(&status["warnings"], "path"),
        [".bashrc", "private"]
    );
    for arguments in [
        "restore src",
        "commit -m Key private/key",
        "commit -m Key --allow private/key",
    ] {
        confined.try_json(arguments).expect_error(1, "forbidden");
    }
    confined.commit_file("new", "1", "--branch task");
    let files = confined.run_json("files HEAD");
    assert_eq!(
        collect_field(&files["files"], "path"),
        ["README", "new", "src/main.c"]
    );
}

#[test]
fn an_open_connection_respects_a_later_mask() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let script = r#"import json, socket, subprocess
connection = socket.socket(socket.AF_UNIX)
connection.connect(".weir/daemon.sock")
replies = map(json.loads, connection.makefile())
def print_status():
    connection.sendall(b'{"operation": "status"}\n')
    reply = next(reply for reply in replies if "result" in reply or "error" in reply)
    print(reply.get("error", {}).get("code"))
for command in ["true", "mount -t tmpfs tmpfs src", "umount src"]:
    subprocess.run(command, shell=True, check=True)
    print_status()"#;
    let mut command = Command::new("unshare");
    command.args(["--mount", "python3", "-c", script]);
    let output = command
        .current_dir(&sandbox.directory)
        .run()
        .expect_success();
    assert_eq!(output, "None\nforbidden\nNone\n");
}

#[test]
fn a_socket_commit_obeys_settings_with_the_sandboxs_absolute_paths() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let script = r#"import json, socket, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect(".weir/daemon.sock")
connection.sendall(b'{"operation": "commit", "parameters": {"message": "Socket", "branch": "task"}}\n')
reply = next(reply for reply in map(json.loads, connection.makefile()) if "result" in reply or "error" in reply)
print(reply.get("error", {}).get("code"))"#;
    fs::write(sandbox.directory.join(".git/commit.py"), script).unwrap();
    let output = sandbox.run_script(
        "mkdir tools; echo '*.env' > tools/excludes; echo exit 1 > tools/pre-commit; chmod +x tools/pre-commit
         git config core.excludesFile /workspace/tools/excludes; echo 1 > local.env
         python3 .git/commit.py; weir files HEAD | grep -c local.env || true
         git config core.hooksPath /workspace/tools; echo 2 > README; python3 .git/commit.py",
    );
    assert_eq!(output, "None\n0\nhook_failed\n");
}

#[test]
fn the_refusal_of_the_leafs_token_is_not_blamed_on_a_sandbox() {
    let Some(host) = Host::start() else { return };
    let agent: Agent = host.add_sandbox("agent").to_agent();
    host.revoke_token("leaf");
    wait_until("the hubs refuse the leaf's token", || {
        agent.try_json(&["pull"]).exit_status == Some(1)
    });
    let error = agent.try_json(&["pull"]).expect_error(1, "unauthenticated");
    assert!(
        get_string(&error, "hint").contains("the leaf's token"),
        "{error}"
    );
}

/// The daemon unmounts a tree that is served and not attached. At its limit of descriptors, that error came from a race.
#[test]
fn an_error_is_not_taken_for_an_absent_mount_or_server() {
    use weir_worktree::mount::{has_server, is_tree_attached, unmount_tree};
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("tree");
    assert!(!has_server(&root).unwrap() && !is_tree_attached(&root).unwrap());
    std::os::unix::fs::symlink(&root, &root).unwrap();
    assert!(has_server(&root).is_err() && is_tree_attached(&root).is_err());
    assert!(unmount_tree(&root).is_err());
}

#[test]
fn a_sandbox_never_sees_its_new_mount_without_the_metadata_directories() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let private_root = host.list_private_roots().remove(0);
    let read_device = || weir_worktree::mount::read_device(&sandbox.directory).unwrap();
    for _ in 0..10 {
        let old_device = read_device();
        let pid = read_server_pid(&private_root);
        send_signal(pid, Signal::KILL);
        let deadline = Instant::now() + Duration::from_secs(60);
        while read_device() == old_device {
            assert!(Instant::now() < deadline, "no new mount");
            std::thread::yield_now();
        }
        for path in [".weir/sandboxed", ".git/HEAD"] {
            assert!(sandbox.directory.join(path).exists(), "{path} is missing");
        }
        sandbox.run_json("status");
    }
}

fn kill_server(root: &Path) {
    let pid = read_server_pid(root);
    send_signal(pid, Signal::KILL);
    wait_until("the server has exited", || !is_process_running(pid));
}

#[test]
fn a_sandbox_keeps_its_open_files_when_the_server_of_the_leafs_first_tree_is_killed() {
    let Some(host) = Host::start_with(&["--mount"]) else {
        return;
    };
    let sandbox = host.add_sandbox("agent");
    let private_root = host.list_private_roots().remove(0);
    let pid = read_server_pid(&private_root);
    let root = host.leaf.directory.to_str().unwrap();
    // The daemon mounts each tree before it reports that it is running.
    for subcommands in [&["start"][..], &["start", "stop", "start"]] {
        let name = format!("file{}", subcommands.len());
        let file = File::open(sandbox.directory.join("README")).unwrap();
        host.leaf.run_json(&["status"]);
        kill_server(&host.leaf.directory);
        for subcommand in subcommands {
            host.leaf.run_json(&["-C", root, "daemon", subcommand]);
        }
        wait_until("the sandbox works", || {
            sandbox.try_json("status").exit_status == Some(0)
        });
        assert_eq!(std::io::read_to_string(file).unwrap(), "one\n");
        assert_eq!(read_server_pid(&private_root), pid);
        sandbox.commit_file(&name, "new", &format!("--branch {name} --push"));
        let script = format!(
            "test $(git log -1 --format=%s) = {name}; weir checkout main >&2; test ! -e {name}; git status --porcelain"
        );
        let output = sandbox.run_script(&script);
        assert_eq!(output, "");
    }
    host.remove_sandbox(&sandbox, &[]).expect_success();
    let mounts = fs::read_to_string("/proc/self/mountinfo").unwrap();
    assert!(!mounts.contains(private_root.to_str().unwrap()), "{mounts}");
}

#[test]
fn killed_servers_leave_a_bounded_stack_of_mounts_and_each_sandbox_gets_the_new_one_with_its_masks()
{
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let private_root = host.list_private_roots().remove(0);
    let secret_path = sandbox.directory.join("secret");
    fs::write(&secret_path, "secret").unwrap();
    (Command::new("mount")
        .args(["--bind", "/dev/null"])
        .arg(&secret_path)
        .run())
    .expect_success();
    let replace_server = || {
        kill_server(&private_root);
        wait_until("the tree is mounted", || {
            rustix::fs::statfs(&sandbox.directory).is_ok()
        });
        assert!(!fs::read(&secret_path).is_ok_and(|content| !content.is_empty()));
    };
    let start_reader = || {
        let mut command = sandbox.build_command("echo started; read line; cat /workspace/README");
        let mut child = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
        (child.stdout.as_mut().unwrap().read_exact(&mut [0; 8])).unwrap();
        child
    };
    let first_reader = start_reader();
    (0..12).for_each(|_| replace_server());
    let mounts = fs::read_to_string("/proc/self/mountinfo").unwrap();
    let field = format!(" {} ", sandbox.directory.display());
    assert_eq!(mounts.matches(&field).count(), 8);
    let last_reader = start_reader();
    (0..2).for_each(|_| replace_server());
    for mut reader in [first_reader, last_reader] {
        std::io::Write::write_all(reader.stdin.as_mut().unwrap(), b"\n").unwrap();
        assert_eq!(reader.wait_with_output().unwrap().stdout, b"one\n");
    }
}

#[test]
fn a_paused_server_of_a_tree_without_a_token_fails_a_reclone_and_blocks_no_listing() {
    let Some(host) = Host::start() else { return };
    host.leaf
        .run_json(&["worktree", "add", "--mount", "../paused"]);
    // The next daemon has not opened the tree.
    for subcommand in ["stop", "start"] {
        host.leaf.run_json(&["daemon", subcommand]);
    }
    let root = host.cluster.get_root().join("paused");
    let pid = read_server_pid(&root);
    fs::write(root.join("new"), "").unwrap();
    let _paused = PausedProcess::pause(pid);
    let run_bounded = |arguments: &[&str]| {
        let mut command = host.leaf.build_command(arguments);
        let mut child = (command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn())
        .unwrap();
        wait_until("the command has ended", || {
            child.try_wait().unwrap().is_some()
        });
        child.wait_with_output().unwrap()
    };
    let output = run_bounded(&["worktree", "list"]);
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("/paused"),
        "{output:?}"
    );
    let output = run_bounded(&["reclone"]);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("/paused does not respond"), "{output:?}");
}
