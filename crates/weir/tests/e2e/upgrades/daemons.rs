//! Command lines, daemons, mount servers and git servers of two releases on one leaf.

use std::io::{BufRead, BufReader, Read};
use std::process::{Command, Stdio};

use serde_json::json;

use super::{CURRENT_VERSION, PREVIOUS_VERSION, PreviousRelease};
use crate::support::socket::SocketClient;
use crate::support::{
    Agent, Cluster, CommandExt, can_mount_trees, get_string, is_process_running, report_skip,
    run_git, wait_until, write_executable,
};

fn get_daemon_version(agent: &Agent) -> String {
    let reply = SocketClient::connect(agent).send_request(&json!({ "operation": "daemon_status" }));
    get_string(&reply["result"], "version")
}

#[test]
fn concurrent_commands_restart_an_older_daemon_with_its_token_and_all_succeed() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = Cluster::start(2);
    let token = cluster
        .run_admin_command(&["token", "create", "host"])
        .expect_json();
    let leaf = previous.clone_agent(&cluster, "leaf", &["--no-daemon"]);
    leaf.write_file("base", "base");
    previous.run_json(&leaf, &["commit", "-m", "Start", "--push"]);
    previous
        .convert_command(&leaf.build_command(&["daemon", "start"]))
        .env("WEIR_TOKEN", get_string(&token, "token"))
        .run()
        .expect_success();
    let names = Vec::from_iter((0..8).map(|index| format!("task-{index}")));
    let trees = Vec::from_iter(names.iter().map(|name| {
        previous.run_json(&leaf, &["worktree", "add", &format!("../{name}")]);
        let tree = Agent::new(cluster.get_root().join(name), name);
        tree.write_file(name, name);
        tree
    }));
    let previous_pid = leaf.get_daemon_pid().unwrap();

    let ids = std::thread::scope(|scope| {
        let threads = Vec::from_iter(trees.iter().zip(&names).map(|(tree, name)| {
            scope.spawn(|| tree.run_json(&["commit", "-m", "Task", "--branch", name, "--push"]))
        }));
        Vec::from_iter(
            threads
                .into_iter()
                .map(|thread| get_string(&thread.join().unwrap(), "id")),
        )
    });

    assert_eq!(get_daemon_version(&leaf), CURRENT_VERSION);
    wait_until("the older daemon has exited", || {
        !is_process_running(previous_pid)
    });
    let reader = cluster.clone_agent("reader", &[]);
    for (id, name) in ids.iter().zip(&names) {
        reader.run_json(&["checkout", id]);
        assert_eq!(reader.read_file(name), *name);
        let log = reader.run_json(&["log"]);
        assert_eq!(log["manifests"].as_array().unwrap().len(), 2);
        assert_eq!(log["manifests"][0]["pushed_by"], "host");
    }
}

#[test]
fn an_unpushed_commit_survives_the_restart_and_the_older_command_line_keeps_working() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = Cluster::start(2);
    let leaf = previous.clone_agent(&cluster, "leaf", &[]);
    leaf.write_file("base", "base");
    previous.run_json(&leaf, &["commit", "-m", "Start", "--push"]);
    cluster.stop();
    leaf.write_file("unpushed", "unpushed");
    let commit = previous.run_json(&leaf, &["commit", "-m", "Offline", "--branch", "task"]);

    assert_eq!(leaf.run_json(&["status"])["id"], commit["id"]);
    let pid = leaf.get_daemon_pid();
    cluster.restart();
    leaf.write_file("later", "later");
    previous.run_json(&leaf, &["commit", "-m", "Later", "--push"]);
    for arguments in [
        &["land"][..],
        &["pull"],
        &["status"],
        &["diff"],
        &["log"],
        &["heads"],
        &["branch", "list"],
        &["daemon", "start"],
    ] {
        previous.run_json(&leaf, arguments);
    }

    assert_eq!(leaf.get_daemon_pid(), pid);
    assert_eq!(get_daemon_version(&leaf), CURRENT_VERSION);
    let reader = cluster.clone_agent("reader", &[]);
    assert_eq!(
        [reader.read_file("unpushed"), reader.read_file("later")],
        ["unpushed", "later"]
    );
}

#[test]
fn a_command_in_a_sandbox_leaves_an_older_daemon_running_and_names_the_remedy() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = Cluster::start(2);
    let leaf = previous.clone_agent(&cluster, "leaf", &[]);
    let run_sandboxed = |arguments: &[&str]| {
        let mut command = Command::new("unshare");
        command.args([
            "--map-current-user",
            "--net",
            env!("CARGO_BIN_EXE_weir"),
            "--json",
        ]);
        command.args(arguments).current_dir(&leaf.directory).run()
    };
    if run_sandboxed(&["--version"]).exit_status != Some(0) {
        return report_skip("this user cannot create namespaces");
    }

    let error = run_sandboxed(&["log"]).expect_error(1, "incompatible");
    assert!(get_string(&error, "hint").contains("weir daemon start"));
    assert_eq!(get_daemon_version(&leaf), PREVIOUS_VERSION);
    leaf.run_json(&["daemon", "start"]);
    run_sandboxed(&["heads"]).expect_success();
}

#[test]
fn a_daemon_refuses_the_command_lines_that_it_does_not_serve() {
    let cluster = Cluster::start(2);
    let leaf = cluster.clone_agent("leaf", &[]);
    let mut client = SocketClient::connect(&leaf);
    for (version, is_served) in [
        (PREVIOUS_VERSION, true),
        (CURRENT_VERSION, true),
        ("0.5.0", false),
        ("9.0.0", false),
        ("next", false),
    ] {
        let reply =
            client.send_request(&json!({ "operation": "daemon_status", "version": version }));
        let expected_code = (!is_served).then_some("incompatible");
        assert_eq!(
            reply["error"]["code"].as_str(),
            expected_code,
            "{version}: {reply}"
        );
    }
}

#[test]
fn an_older_mount_server_keeps_open_files_and_edits_and_the_next_mount_replaces_it() {
    let Some(previous) = PreviousRelease::find().filter(|_| can_mount_trees()) else {
        return;
    };
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    author.write_file("stored", "stored");
    author.commit_and_push("Start");
    let leaf = previous.clone_agent(&cluster, "leaf", &["--mount"]);
    leaf.write_file("edit", "edit");
    let mut open_file = std::fs::File::open(leaf.directory.join("stored")).unwrap();
    let read_server_binary = || {
        let pid = leaf.read_file(".weir/mount/server.pid");
        std::fs::read_link(format!("/proc/{}/exe", pid.trim())).unwrap()
    };
    let previous_binary = read_server_binary();

    author.run_json(&[
        "checkout",
        &get_string(
            &leaf.run_json(&["commit", "-m", "Edit", "--branch", "task", "--push"]),
            "id",
        ),
    ]);
    assert_eq!(get_daemon_version(&leaf), CURRENT_VERSION);
    assert_eq!(author.read_file("edit"), "edit");
    let mut content = String::new();
    open_file.read_to_string(&mut content).unwrap();
    assert_eq!(content, "stored");
    author.write_file("later", "later");
    leaf.run_json(&["checkout", &author.commit_and_push("Later")]);
    assert_eq!(leaf.read_file("later"), "later");

    drop(open_file);
    leaf.write_file("uncommitted", "uncommitted");
    leaf.run_json(&["worktree", "unmount"]);
    leaf.run_json(&["worktree", "mount"]);
    assert_ne!(read_server_binary(), previous_binary);
    assert_eq!(leaf.read_file("uncommitted"), "uncommitted");

    // The previous release has made `.git` a symlink.
    let path = leaf.directory.join("lint");
    std::fs::rename(leaf.directory.join("uncommitted"), &path).unwrap();
    write_executable(&path, "#!/bin/sh\nexit 1");
    leaf.run_json(&["status"]);
    crate::working_tree::mount_points::assert_git_directory_is_plain(&leaf);

    // The previous release's server does not mount `.git`.
    leaf.write_file(".git/info/exclude", "excluded\n");
    leaf.write_file("excluded", "secret");
    leaf.run_json(&["worktree", "unmount"]);
    let mut command = Command::new(&previous_binary);
    command
        .args(["worktree", "mount"])
        .current_dir(&leaf.directory);
    command.run().expect_success();
    assert_eq!(read_server_binary(), previous_binary);
    let status = leaf.run_json(&["status"]);
    assert!(
        !status["changes"].to_string().contains("excluded"),
        "{status}"
    );
    assert!(leaf.directory.join(".git/HEAD").exists());
}

#[test]
fn the_older_release_does_not_open_an_upgraded_leaf_itself() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = Cluster::start(2);
    let leaf = previous.clone_agent(&cluster, "leaf", &[]);
    leaf.write_file("base", "base");
    leaf.commit_and_push("Start");
    for replaces_store in [false, true] {
        if replaces_store {
            leaf.run_json(&["reclone"]);
        }
        leaf.run_json(&["daemon", "stop"]);
        leaf.write_file("edit", "edit");
        let run = |arguments: &[&str]| {
            previous
                .convert_command(&leaf.build_command(arguments))
                .arg("--json")
                .run()
        };
        let error = run(&["commit", "-m", "Edit"]).expect_error(1, "incompatible");
        assert!(get_string(&error, "message").contains("requires-0.7.0"));
        assert_ne!(run(&["daemon", "start"]).exit_status, Some(0));
    }
}

/// A running `weir git serve`, with its URL and certificate.
struct GitServer(std::process::Child, serde_json::Value);

impl GitServer {
    fn start(mut command: Command) -> Self {
        command.args(["--json", "git", "serve", "--listen", "127.0.0.1:0"]);
        let mut process = command
            .env("WEIR_LOG_LEVEL", "error")
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.take().unwrap())
            .read_line(&mut line)
            .unwrap();
        Self(process, serde_json::from_str(&line).unwrap())
    }
}

impl Drop for GitServer {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn an_older_git_server_works_with_the_new_daemon_and_its_successor_continues_its_history() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = Cluster::start(2);
    let leaf = previous.clone_agent(&cluster, "leaf", &[]);
    leaf.write_file("base", "base");
    previous.run_json(&leaf, &["commit", "-m", "Start", "--push"]);
    let directory = cluster.get_root().join("git-clone");
    run_git(&directory, &["init", "-b", "main"], b"");
    let credentials = format!("://user:{}@", cluster.read_client_setting("token"));
    let push_file = |server: &GitServer, name: &str| {
        let url = get_string(&server.1, "url").replace("://", &credentials);
        let run = |arguments: &[&str]| {
            Command::new("git")
                .args([
                    "-c",
                    "user.name=tester",
                    "-c",
                    "user.email=tester@example.com",
                ])
                .args(arguments)
                .current_dir(&directory)
                .env("GIT_CONFIG_GLOBAL", "/dev/null")
                .env("GIT_SSL_CAINFO", get_string(&server.1, "certificate"))
                .run()
                .expect_success()
        };
        run(&["pull", "--ff-only", &url, "main"]);
        std::fs::write(directory.join(name), name).unwrap();
        run(&["add", name]);
        run(&["commit", "-m", name]);
        run(&["push", &url, "main"]);
    };

    let server = GitServer::start(previous.convert_command(&leaf.build_command(&[])));
    push_file(&server, "before");
    leaf.run_json(&["status"]);
    assert_eq!(get_daemon_version(&leaf), CURRENT_VERSION);
    push_file(&server, "during");
    drop(server);
    push_file(&GitServer::start(leaf.build_command(&[])), "after");

    let reader = cluster.clone_agent("reader", &[]);
    for name in ["base", "before", "during", "after"] {
        assert_eq!(reader.read_file(name), name);
    }
}

#[test]
fn previous_command_line_runs_its_hook_and_commits_through_the_current_daemon() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("alice", &[]);
    let hook_path = agent.directory.join(".git/hooks/pre-commit");
    write_executable(&hook_path, "#!/bin/sh\n! grep -q PASSWORD settings.txt\n");
    agent.write_file("settings.txt", "PASSWORD=sample");
    let command = agent.build_command(&["--json", "commit", "-m", "Edit"]);
    let outcome = previous.convert_command(&command).run();
    outcome.expect_error(1, "hook_failed");
    agent.write_file("settings.txt", "");
    previous.run_json(&agent, &["commit", "-m", "Edit"]);
    assert_eq!(get_daemon_version(&agent), CURRENT_VERSION);
}
