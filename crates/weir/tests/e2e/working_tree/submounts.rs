//! The mounts below a tree outlast its server.

use std::fs;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use super::mounts::{add_mounted_tree, kill_server, run_script};
use crate::identities::support::{Host, Sandbox};
use crate::support::{
    Agent, Cluster, CommandExt, Signal, build_command, can_mount_trees, is_process_running,
    send_signal, wait_until,
};

/// Runs each line of its input, and prints the exit status.
const SHELL_SCRIPT: &str = r#"while read -r line; do sh -c "$line" >&2 && echo 0 || echo 1; done"#;

/// A process that runs [`SHELL_SCRIPT`] in a mount namespace of its own.
struct RunningShell(Child, BufReader<ChildStdout>);

impl RunningShell {
    fn start(command: &mut Command) -> Self {
        let command = command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        let mut shell = Self(child, output);
        assert!(shell.run_line("true"));
        shell
    }

    /// Returns whether `line` has succeeded.
    fn run_line(&mut self, line: &str) -> bool {
        writeln!(self.0.stdin.as_mut().unwrap(), "{line}").unwrap();
        let mut status = String::new();
        self.1.read_line(&mut status).unwrap();
        status == "0\n"
    }
}

impl Drop for RunningShell {
    fn drop(&mut self) {
        // This closes the input first.
        let _ = self.0.wait();
    }
}

/// Kills the server of the only sandbox of `host`.
fn kill_sandbox_server(host: &Host) {
    let path = host.list_private_roots()[0].join(".weir/mount/server.pid");
    let pid = fs::read_to_string(path).unwrap().trim().parse().unwrap();
    send_signal(pid, Signal::KILL);
    wait_until("the server has exited", || !is_process_running(pid));
}

#[test]
fn running_sandbox_below_a_mounted_tree_keeps_its_metadata_when_the_outer_server_is_replaced() {
    let Some(host) = Host::start_with(&["--mount"]) else {
        return;
    };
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
    let agent = sandbox.to_agent();
    run_script(
        &agent,
        "mkdir secrets; mount -t tmpfs none secrets; touch secrets/mask",
    );
    let mut shell = RunningShell::start(&mut sandbox.build_command(SHELL_SCRIPT));
    // After the second kill, the daemon tries to mount the sandbox's tree in the dead mount.
    for delay in [0, 3].map(Duration::from_secs) {
        kill_server(&host.leaf);
        std::thread::sleep(delay);
        wait_until("the outer tree has a new server", || {
            host.leaf.try_json(&["status"]).exit_status == Some(0)
        });
        assert!(
            shell
                .run_line("test -e .weir/daemon.sock && test -e .git/HEAD && test -e secrets/mask"),
            "the sandbox has lost a mount"
        );
        assert!(sandbox.directory.join("secrets/mask").exists());
    }
    wait_until("the sandbox reaches the daemon", || {
        shell.run_line("weir log")
    });
    // The sandbox still receives the next mount of its own tree.
    kill_sandbox_server(&host);
    wait_until("the sandbox has a new mount", || {
        shell.run_line("cd /workspace && cat README && weir status")
    });
    drop(shell);
    host.remove_sandbox(&sandbox, &["--force"]).expect_success();
}

/// Returns a leaf, its mounted tree `outer`, and the mounted tree `outer/nested`.
fn add_nested_tree(cluster: &Cluster) -> [Agent; 3] {
    let leaf = cluster.clone_agent("leaf", &[]);
    leaf.write_file(".gitignore", "nested\n");
    leaf.commit_and_push("Start");
    leaf.run_json(&["worktree", "add", "../outer", "--mount"]);
    let outer = Agent::new(cluster.get_root().join("outer"), "outer");
    outer.run_json(&["worktree", "add", "nested", "--mount"]);
    let nested = Agent::new(outer.directory.join("nested"), "nested");
    [leaf, outer, nested]
}

fn remove_nested_tree(leaf: &Agent) {
    for path in ["../outer/nested", "../outer"] {
        leaf.try_json(&["worktree", "remove", "--force", path]);
    }
}

fn mount_outer_tree(leaf: &Agent) {
    wait_until("the outer tree is mounted", || {
        (leaf.try_json(&["-C", "../outer", "worktree", "mount"])).exit_status == Some(0)
    });
}

#[test]
fn server_that_starts_in_a_dead_outer_mount_leaves_the_mount_of_its_tree() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let [leaf, outer, nested] = add_nested_tree(&cluster);
    leaf.run_json(&["daemon", "stop"]);
    kill_server(&nested);
    kill_server(&outer);
    let mut command = build_command(["worktree", "mount", "--foreground", "--dead-mount"]);
    assert_ne!(command.arg(&nested.directory).run().exit_status, Some(0));
    mount_outer_tree(&leaf);
    wait_until("the nested tree is mounted", || {
        nested.directory.join(".gitignore").exists()
    });
    remove_nested_tree(&leaf);
}

/// The second kill must come before the nested tree has its new server.
#[test]
fn nested_tree_stays_mounted_through_two_kills_of_the_outer_server() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let [leaf, outer, nested] = add_nested_tree(&cluster);
    for index in 0..32 {
        for _ in 0..2 {
            kill_server(&outer);
            mount_outer_tree(&leaf);
            std::thread::sleep(Duration::from_micros(index % 16 * 500));
        }
        wait_until("the nested tree is mounted", || {
            nested.directory.join(".gitignore").exists()
        });
    }
    remove_nested_tree(&leaf);
}

/// Makes `.git/hooks` read-only, hides `.git/info`, and forbids the execution of files in `src`.
const RESTRICTION_SCRIPT: &str = "mkdir -p .git/hooks .git/info src; echo text > .git/hooks/sample
    printf '#!/bin/sh\\n' > src/program; chmod +x src/program
    mount --bind -o ro .git/hooks .git/hooks; mount --bind -o noexec src src
    mount -t tmpfs none .git/info; echo kept > .git/info/marker";

fn assert_is_restricted(agent: &Agent) {
    assert_eq!(agent.read_file(".git/hooks/sample"), "text\n");
    let result = fs::write(agent.directory.join(".git/hooks/sample"), "");
    assert_eq!(
        result.map_err(|error| error.kind()),
        Err(ErrorKind::ReadOnlyFilesystem)
    );
    assert_eq!(agent.read_file(".git/info/marker"), "kept\n");
    assert_eq!(run_script(agent, "src/program || echo $?"), "126\n");
}

#[test]
fn mounts_in_git_and_the_flags_of_a_bind_are_kept_when_the_server_is_replaced() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, agent) = add_mounted_tree(&cluster);
    leaf.run_json(&["daemon", "stop"]);
    run_script(&agent, RESTRICTION_SCRIPT);
    for _ in 0..2 {
        kill_server(&agent);
        leaf.run_json(&["-C", "../agent", "worktree", "mount"]);
        assert_is_restricted(&agent);
    }
    run_script(&agent, "umount .git/hooks .git/info src");
}

#[test]
fn mounts_in_the_git_directory_of_a_sandbox_are_kept_when_its_server_is_replaced() {
    let Some(host) = Host::start() else {
        return;
    };
    let sandbox = host.add_sandbox("agent");
    let agent = sandbox.to_agent();
    run_script(&agent, RESTRICTION_SCRIPT);
    for _ in 0..2 {
        kill_sandbox_server(&host);
        wait_until("the sandbox has a new mount", || {
            fs::read(agent.directory.join("README")).is_ok()
        });
        assert_is_restricted(&agent);
    }
}
