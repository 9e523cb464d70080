//! Mounted trees, with their server and their daemon as real processes.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use memmap2::MmapMut;
use rustix::fs::OFlags;

use crate::support::{
    Agent, Cluster, CommandExt, Signal, can_mount_trees, collect_field, is_process_running,
    send_signal, wait_until,
};

pub(super) fn kill_server(agent: &Agent) {
    let pid = agent
        .read_file(".weir/mount/server.pid")
        .trim()
        .parse()
        .unwrap();
    send_signal(pid, Signal::KILL);
    wait_until("the server has exited", || !is_process_running(pid));
}

pub(super) fn list_changed_paths(agent: &Agent) -> Vec<String> {
    collect_field(&agent.run_json(&["status"])["changes"], "path")
}

/// Returns the output of the shell command `script`, which must succeed.
pub(super) fn run_script(agent: &Agent, script: &str) -> String {
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(&agent.directory);
    command
        .env_remove("CARGO_TARGET_DIR")
        .run()
        .expect_success()
}

#[test]
fn a_mount_and_its_open_files_outlive_a_killed_a_stopped_and_an_upgraded_daemon() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let ids = ["0", "1"].map(|version| {
        for index in 0..500 {
            author.write_file(format!("files/{index}"), format!("{version} {index}"));
        }
        author.commit_and_push("Rewrite every file")
    });
    let executable = cluster.get_root().join("weir");
    let install_executable = || {
        let mut command = Command::new("cp");
        command
            .args(["--remove-destination", env!("CARGO_BIN_EXE_weir")])
            .arg(&executable)
            .run()
            .expect_success();
    };
    install_executable();
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    let mut command = Command::new(&executable);
    command
        .args(["clone", "--mount"])
        .args([&cluster.get_client_config(), &agent.directory])
        .run()
        .expect_success();

    let directory = File::open(agent.directory.join("files")).unwrap();
    let read_file = |index: u64| {
        let file = rustix::fs::openat(&directory, index.to_string(), OFlags::RDONLY, 0.into());
        std::io::read_to_string(File::from(file.unwrap())).unwrap()
    };
    let mut notes = File::create(agent.directory.join("notes")).unwrap();
    for round in 0..8 {
        let mut checkout = agent.build_command(&["checkout", &ids[round as usize % 2]]);
        let mut checkout = checkout
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        std::thread::sleep(std::time::Duration::from_millis(round * 4));
        agent.kill_daemon();
        checkout.wait().unwrap();
        write!(notes, "{round}").unwrap();
        let status = agent.run_json(&["status"]);
        let version = ids.iter().position(|id| status["id"] == *id).unwrap();
        assert_eq!(read_file(round), format!("{version} {round}"));
        assert_eq!(collect_field(&status["changes"], "path"), ["notes"]);
    }

    install_executable();
    agent.run_json(&["daemon", "stop"]);
    assert!(read_file(100).ends_with(" 100"));
    wait_until("the read has started a daemon", || {
        agent.get_daemon_pid().is_some()
    });
    let daemon_executable = fs::metadata(format!("/proc/{}/exe", agent.get_daemon_pid().unwrap()));
    assert_eq!(
        daemon_executable.unwrap().ino(),
        executable.metadata().unwrap().ino()
    );
    assert_eq!(agent.read_file("notes"), "01234567");
}

#[test]
fn a_read_in_a_linked_tree_starts_a_daemon_after_the_first_tree_was_mounted_again() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    author.write_file("file", "content");
    author.commit_and_push("Start");
    let leaf = cluster.clone_agent("leaf", &["--mount", "--no-git"]);
    leaf.run_json(&["worktree", "add", "--mount", "--no-git", "../linked"]);
    leaf.run_json(&["worktree", "unmount"]);
    leaf.run_json(&["worktree", "mount"]);
    leaf.run_json(&["daemon", "stop"]);
    let linked = Agent::new(cluster.get_root().join("linked"), "linked");
    assert_eq!(linked.read_file("file"), "content");
    wait_until("the read has started a daemon", || {
        leaf.get_daemon_pid().is_some()
    });
}

#[test]
fn a_killed_server_is_replaced_by_the_daemon_or_the_next_command_and_loses_no_edit() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--mount"]);
    agent.write_file("sub/tracked", "tracked");
    agent.write_file(".gitignore", "/build\n");
    agent.commit_and_push("Start");
    agent.write_file("build/output", "output");
    agent.write_file("first", "first");
    kill_server(&agent);
    wait_until("the daemon has mounted the tree", || {
        fs::read(agent.directory.join("sub/tracked")).is_ok()
    });
    assert_eq!(list_changed_paths(&agent), ["first"]);

    agent.kill_daemon();
    agent.write_file("second", "second");
    kill_server(&agent);
    let mut command = agent.build_command(&["-C", "agent/sub", "status"]);
    command
        .current_dir(cluster.get_root())
        .run()
        .expect_success();
    assert_eq!(
        run_script(&agent, "cat first second build/output"),
        "firstsecondoutput"
    );

    agent.run_json(&["daemon", "start"]);
    assert_eq!(
        run_script(&agent, "git status --short"),
        "?? first\n?? second\n"
    );
    agent.run_json(&["checkout", "--new-branch", "task"]);
    agent.run_json(&["worktree", "unmount"]);
    agent.run_json(&["daemon", "stop"]);
    agent.write_file("hidden", "");
    let error = agent.try_json(&["status"]).expect_error(1, "invalid_state");
    assert!(
        error["message"].as_str().unwrap().ends_with("hidden"),
        "{error}"
    );
    fs::remove_file(agent.directory.join("hidden")).unwrap();
    assert!(agent.run(&["status"]).stderr.contains("cd \"$PWD\""));
    assert_eq!(list_changed_paths(&agent), ["first", "second"]);
}

#[test]
fn make_and_cargo_rebuild_exactly_what_a_checkout_changed() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--mount"]);
    agent.write_file(".gitignore", "/target\n/Cargo.lock\n*.o\n/program\n");
    agent.write_file(
        "Makefile",
        "program: main.o value.o\n\t@cc -o $@ $^\n%.o: %.c\n\t@cc -c $< && echo $@\n",
    );
    agent.write_file(
        "main.c",
        "int puts(const char *); extern char value[]; int main(void) { puts(value); }",
    );
    agent.write_file(
        "Cargo.toml",
        "[workspace]\nmembers = ['changed', 'unchanged']\n",
    );
    for name in ["changed", "unchanged"] {
        agent.write_file(
            format!("{name}/Cargo.toml"),
            format!("[package]\nname = '{name}'\nedition = '2018'\n"),
        );
        agent.write_file(format!("{name}/src/lib.rs"), "");
    }
    let ids = ["old", "new"].map(|version| {
        agent.write_file("value.c", format!("char value[] = \"{version}\";"));
        agent.write_file("changed/src/lib.rs", format!("pub fn {version}() {{}}"));
        agent.commit_and_push("Change the value")
    });
    let build = || {
        run_script(
            &agent,
            "make -s; ./program; cargo build --offline --color never 2>&1 | awk '/Compiling|error/ { print $2 }' | sort",
        )
    };
    assert_eq!(build(), "main.o\nvalue.o\nnew\nchanged\nunchanged\n");
    agent.run_json(&["checkout", &ids[0]]);
    assert_eq!(build(), "value.o\nold\nchanged\n");
    agent.run_json(&["worktree", "unmount"]);
    agent.run_json(&["worktree", "mount"]);
    assert_eq!(build(), "old\n");

    run_script(&agent, "cargo clean --offline; test ! -e target");
    assert_eq!(list_changed_paths(&agent), [""; 0]);
}

#[test]
fn an_added_mounted_tree_keeps_restored_files_through_a_reclone_and_is_removed() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let ids = ["old", "middle", "new"].map(|version| {
        author.write_file("file", version);
        author.write_file(".gitignore", "/build\n");
        author.commit_and_push("Rewrite the file")
    });
    let leaf = cluster.clone_agent("leaf", &["--branch", "main", "--depth", "1"]);
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    leaf.run_json(&["worktree", "add", "--mount", "../agent"]);
    agent.run_json(&["restore", "file", "--from", &ids[0]]);
    leaf.run_json(&["reclone"]);
    assert_eq!(agent.read_file("file"), "old");

    agent.write_file("build/output", "");
    let remove_tree = || leaf.try_json(&["worktree", "remove", "../agent"]);
    remove_tree().expect_error(1, "uncommitted_changes");
    agent.run_json(&["restore", "file"]);
    remove_tree().expect_success();
    assert!(!agent.directory.exists());
}

#[test]
fn read_only_leaf_reclones_beside_a_mounted_tree_with_a_restored_file() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let ids = Vec::from_iter((0..100).map(|version| {
        author.write_file("file", version.to_string());
        author.commit_and_push("Rewrite the file")
    }));
    let token = cluster
        .run_admin_command(&["token", "create", "reader", "--read-only"])
        .expect_json();
    let config_path = cluster.get_client_config();
    let mut config: toml::Table = std::fs::read_to_string(&config_path)
        .unwrap()
        .parse()
        .unwrap();
    config["token"] = token["token"].as_str().unwrap().into();
    std::fs::write(&config_path, config.to_string()).unwrap();
    let leaf = cluster.clone_agent("leaf", &["--branch", "main", "--depth", "1"]);
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    leaf.run_json(&["worktree", "add", "--mount", "../agent"]);
    agent.run_json(&["restore", "file", "--from", &ids[1]]);
    leaf.run_json(&["reclone"]);
    assert_eq!(agent.read_file("file"), "1");
    leaf.run_json(&["reclone"]);
    agent.run_json(&["worktree", "unmount"]);
    agent.run_json(&["worktree", "mount"]);
    assert_eq!(agent.read_file("file"), "1");
}

#[test]
fn a_process_that_may_not_mount_is_told_so_and_leaves_nothing() {
    let cluster = Cluster::start(2);
    let mut command = Command::new("setpriv");
    if rustix::process::geteuid().is_root() {
        command.arg("--bounding-set=-sys_admin");
    }
    let directory = cluster.get_root().join("agent");
    command.args([env!("CARGO_BIN_EXE_weir"), "--json", "clone", "--mount"]);
    let error = command
        .args([&cluster.get_client_config(), &directory])
        .run()
        .expect_error(1, "forbidden");
    assert!(
        error["message"]
            .as_str()
            .unwrap()
            .starts_with("mounting is not permitted"),
        "{error}"
    );
    assert!(!directory.exists());
}

#[test]
fn writers_that_never_stop_storing_through_mappings_block_no_commit() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--mount"]);
    agent.write_file(".gitignore", "/large*\n");
    let map_file = |path: &str, length| {
        let file = File::create_new(agent.directory.join(path)).unwrap();
        file.set_len(length).unwrap();
        // SAFETY: nothing else changes the file.
        unsafe { MmapMut::map_mut(&file) }.unwrap()
    };
    let mut mapping = map_file("small", 3);
    let is_finished = &AtomicBool::new(false);
    let outcomes = std::thread::scope(|scope| {
        for index in 0..4 {
            let mut mapping = map_file(&format!("large-{index}"), 16 << 20);
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) {
                    for byte in mapping.iter_mut().step_by(8192) {
                        *byte = byte.wrapping_add(1);
                    }
                    mapping.flush().unwrap();
                }
            });
        }
        let outcomes = ["100", "101", "102"].map(|text| {
            mapping.copy_from_slice(text.as_bytes());
            if text == "102" {
                // The server then knows no path of the file.
                fs::hard_link(agent.directory.join("small"), agent.directory.join("link")).unwrap();
                fs::remove_file(agent.directory.join("link")).unwrap();
            }
            let commit = agent.run(&["commit", "-m", text]);
            (text, commit, agent.run(&["cat", "HEAD", "small"]))
        });
        is_finished.store(true, Ordering::Relaxed);
        outcomes
    });
    for (text, commit, content) in outcomes {
        commit.expect_success();
        assert_eq!(content.expect_success(), text);
    }
}

/// Returns a leaf, and its mounted tree, which has the committed `file`.
pub(super) fn add_mounted_tree(cluster: &Cluster) -> (Agent, Agent) {
    let leaf = cluster.clone_agent("leaf", &[]);
    leaf.write_file("file", "old");
    leaf.commit_and_push("Start");
    leaf.run_json(&["worktree", "add", "--mount", "../agent"]);
    (leaf, Agent::new(cluster.get_root().join("agent"), "agent"))
}

#[test]
fn worktree_add_and_remove_replace_a_dead_mount_that_the_daemon_has_not_used() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, agent) = add_mounted_tree(&cluster);
    let kill_daemon_and_server = || {
        leaf.kill_daemon();
        kill_server(&agent);
        leaf.run_json(&["daemon", "start"]);
    };
    // A daemon that is killed during `worktree add` leaves this marker, and its new server may end too.
    let leaf_directory = leaf.directory.join(".weir").canonicalize().unwrap();
    agent.write_file(".weir/incomplete", leaf_directory.to_str().unwrap());
    kill_daemon_and_server();
    leaf.run_json(&["worktree", "add", "--mount", "../agent"]);

    agent.write_file("file", "edit");
    kill_daemon_and_server();
    let outcome = leaf.try_json(&["worktree", "remove", "../agent"]);
    outcome.expect_error(1, "uncommitted_changes");
    assert_eq!(agent.read_file("file"), "edit");

    kill_daemon_and_server();
    leaf.run_json(&["worktree", "remove", "--force", "../agent"]);
    assert!(!agent.directory.exists());
}

/// Runs `script` in a new mount namespace, in the cluster's root. Its `$0` is weir.
fn run_in_sandbox(cluster: &Cluster, script: &str) {
    let mut command = Command::new("unshare");
    command.args(["--mount", "--propagation", "slave", "sh", "-ec", script]);
    command
        .arg(env!("CARGO_BIN_EXE_weir"))
        .current_dir(cluster.get_root());
    command.run().expect_success();
}

#[test]
fn edit_in_a_tree_that_only_a_sandbox_has_mounted_is_no_deletion() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (_leaf, agent) = add_mounted_tree(&cluster);
    agent.run_json(&["worktree", "unmount"]);
    run_in_sandbox(
        &cluster,
        "\"$0\" -C agent worktree mount; printf new > agent/file",
    );
    let outcome = agent.try_json(&["commit", "-m", "Edit"]);
    agent.run_json(&["worktree", "unmount"]);
    outcome.expect_error(1, "forbidden");
    agent.run_json(&["commit", "-m", "Edit"]);
    assert_eq!(agent.run_json(&["cat", "HEAD", "file"])["content"], "new");
}

#[test]
fn sandbox_leaves_it_to_the_daemon_to_replace_a_killed_server() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (_leaf, agent) = add_mounted_tree(&cluster);
    agent.write_file("file", "new");
    run_in_sandbox(
        &cluster,
        "kill -KILL $(cat agent/.weir/mount/server.pid); sleep 0.05; \"$0\" -C agent status || true",
    );
    wait_until("the tree is mounted", || {
        agent.run(&["status"]).exit_status == Some(0)
    });
    assert_eq!(agent.read_file("file"), "new");
}

#[test]
fn a_command_in_a_replaced_mount_runs_in_the_new_one_and_says_how_to_enter_it() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (_leaf, agent) = add_mounted_tree(&cluster);
    let weir = env!("CARGO_BIN_EXE_weir");
    let output = run_script(
        &agent,
        &format!(
            r#"root=$PWD; mkdir sub; cd sub; echo new >edit
            for _ in 1 2; do
                pid=$(cat "$root/.weir/mount/server.pid")
                kill -KILL $pid
                while grep -qsv ') Z ' /proc/$pid/task/*/stat; do sleep 0.02; done
                "{weir}" -C "$root" status >/dev/null
            done
            PWD=/ "{weir}" commit -m Edit edit 2>&1"#
        ),
    );
    assert!(output.contains(r#"run `cd "$PWD"`"#), "{output}");
    let file = agent.run_json(&["cat", "HEAD", "sub/edit"]);
    assert_eq!(file["content"], "new\n");
}

/// Stores `text`, which has the file's length, through a mapping that is not synced.
fn store_through_mapping(agent: &Agent, path: &str, text: &str) -> MmapMut {
    let file = File::options()
        .read(true)
        .write(true)
        .open(agent.directory.join(path))
        .unwrap();
    // SAFETY: nothing else changes the file.
    let mut mapping = unsafe { MmapMut::map_mut(&file) }.unwrap();
    mapping.copy_from_slice(text.as_bytes());
    mapping
}

/// Waits until the tree is mounted, and returns the paths of its warnings.
fn list_damaged_paths(agent: &Agent) -> Vec<String> {
    wait_until("the tree is mounted", || {
        agent.run(&["status"]).exit_status == Some(0)
    });
    let warnings = &agent.run_json(&["status"])["warnings"];
    assert!(
        collect_field(warnings, "kind")
            .iter()
            .all(|kind| kind == "possibly_damaged")
    );
    collect_field(warnings, "path")
}

#[test]
fn store_through_a_mapping_is_not_lost_silently_with_a_killed_server() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (_leaf, agent) = add_mounted_tree(&cluster);
    let confirmations: [&[&str]; 4] = [
        &["restore", "file"],
        &["checkout", "--force", "HEAD"],
        &["commit", "-m", "Keep the file", "--allow", "file"],
        &["commit", "-m", "Keep the file", "--allow", "."],
    ];
    // Whether a store is lost depends on the time of the last writeback, and the mark must not.
    for (index, arguments) in confirmations.into_iter().cycle().take(8).enumerate() {
        let text = format!("{index:03}");
        agent.write_file("other", &text);
        let _mapping = store_through_mapping(&agent, "file", &text);
        kill_server(&agent);
        assert_eq!(list_damaged_paths(&agent), ["file"]);
        agent.run_json(&["daemon", "stop"]);
        let outcome = agent.run(&["commit", "-m", "Take every change"]);
        assert_ne!(outcome.exit_status, Some(0));
        assert!(
            outcome.stderr.contains("may have damaged file"),
            "{}",
            outcome.stderr
        );
        agent.run_json(arguments);
        assert_eq!(list_damaged_paths(&agent), [""; 0]);
    }
}

#[test]
fn mark_of_a_mapped_file_follows_a_rename_spares_closed_files_and_only_warns_of_ignored_ones() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (_leaf, agent) = add_mounted_tree(&cluster);
    agent.write_file(".gitignore", "ignored\n");
    for name in ["closed", "ignored", "new"] {
        run_script(&agent, &format!("mv file {name}"));
        agent.run_json(&["restore", "file"]);
    }
    // A mark also covers equal content, so this differs from the others.
    drop(store_through_mapping(&agent, "closed", "own"));
    let _mappings = ["ignored", "new"].map(|path| store_through_mapping(&agent, path, "new"));
    // The kernel releases a file after its `close` has returned.
    wait_until("the server logs two files", || {
        let log = fs::read(agent.directory.join(".weir/mount/mappable")).unwrap();
        log.chunks(8).filter(|id| *id != [0; 8]).count() == 2
    });
    agent.run_json(&["daemon", "stop"]);
    for _ in 0..2 {
        kill_server(&agent);
        agent.run_json(&["worktree", "mount"]);
    }
    run_script(&agent, "mv new moved");
    assert_eq!(list_damaged_paths(&agent), ["ignored", "moved"]);
    assert_eq!(agent.read_file("closed"), "own");

    agent.run_json(&["commit", "-m", "Keep the file", "--allow", "moved"]);
    assert_eq!(list_damaged_paths(&agent), ["ignored"]);
    run_script(&agent, "touch ignored");
    let _mapping = store_through_mapping(&agent, "moved", "end");
    agent.run_json(&["worktree", "unmount"]);
    assert_eq!(list_damaged_paths(&agent), [""; 0]);
    assert_eq!(agent.read_file("moved"), "end");
}

#[test]
fn killed_server_keeps_a_synced_store_into_an_edit_and_marks_the_file() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (_leaf, agent) = add_mounted_tree(&cluster);
    agent.write_file("edit", "000");
    let mapping = store_through_mapping(&agent, "edit", "001");
    mapping.flush().unwrap();
    kill_server(&agent);
    assert_eq!(list_damaged_paths(&agent), ["edit"]);
    assert_eq!(agent.read_file("edit"), "001");
}

#[test]
fn trees_share_a_base_and_removal_spares_a_nested_tree_and_empties_the_leaf() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let leaf = cluster.clone_agent("leaf", &["--mount"]);
    let agents = ["first", "second"].map(|name| {
        leaf.write_file("d/file", name);
        leaf.commit_and_push("Rewrite the file");
        leaf.run_json(&["worktree", "add", "--mount", &format!("../{name}")]);
        Agent::new(cluster.get_root().join(name), name)
    });
    let read_inode = |agent: &Agent| {
        agent
            .directory
            .join(".weir/mount/base")
            .metadata()
            .unwrap()
            .ino()
    };
    assert_eq!(read_inode(&agents[0]), read_inode(&agents[1]));
    assert_eq!(
        agents.each_ref().map(|agent| agent.read_file("d/file")),
        ["first", "second"]
    );

    agents[0].write_file("d/nested/.weir/file", "");
    let error = leaf
        .try_json(&["worktree", "remove", "../first"])
        .expect_error(1, "invalid_state");
    assert!(
        error["message"]
            .as_str()
            .unwrap()
            .contains("first/d/nested"),
        "{error}"
    );
    leaf.run_json(&["worktree", "remove", "../first", "--force"]);
    leaf.run_json(&["worktree", "remove", "../second"]);
    assert!(agents.iter().all(|agent| !agent.directory.exists()));
    wait_until("the removed trees are deleted", || {
        let entries = fs::read_dir(leaf.directory.join(".weir/removed-trees"));
        entries.unwrap().next().is_none()
    });
}

#[test]
fn tree_that_only_a_sandbox_has_mounted_is_listed() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, agent) = add_mounted_tree(&cluster);
    let expected = leaf.run_json(&["worktree", "list"]);
    agent.run_json(&["worktree", "unmount"]);
    run_in_sandbox(&cluster, "\"$0\" -C agent worktree mount");
    let outcome = leaf.try_json(&["worktree", "list"]);
    agent.run_json(&["worktree", "unmount"]);
    assert_eq!(outcome.expect_json(), expected);
}

#[test]
fn forced_checkout_of_a_mounted_tree_leaves_a_lost_commit() {
    if !can_mount_trees() {
        return;
    }
    let (cluster, leaf) = crate::git_directory::start_project();
    leaf.run_json(&["daemon", "stop"]);
    run_script(
        &leaf,
        "mkdir ../snapshot; cp .weir/store/*.log .weir/store/*.summary ../snapshot",
    );
    leaf.run_json(&["worktree", "add", "--mount", "../agent"]);
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    run_script(&agent, "echo lost >source/main.txt; mv library.txt moved");
    // The daemon would push the commit.
    cluster.stop();
    let commit = agent.run_json(&["commit", "-m", "Lost"]);
    run_script(&agent, "echo kept >source/uncommitted; ln -s moved link");
    // A new server has no cached copy of the lost content.
    agent.run_json(&["worktree", "unmount"]);
    leaf.run_json(&["daemon", "stop"]);
    run_script(&leaf, "cp ../snapshot/* .weir/store");
    cluster.restart();
    let lost_commits = &leaf.run_json(&["reclone"])["lost_commits"];
    assert_eq!(lost_commits[0]["id"], commit["id"]);

    let outcome = agent.run(&["checkout", "main", "--force", "--timeout", "30"]);
    assert!(
        outcome.stderr.contains("cannot save source/main.txt"),
        "{}",
        outcome.stderr
    );
    outcome.expect_success();
    assert_eq!(list_changed_paths(&agent), [""; 0]);
    assert_eq!(run_script(&agent, "git status --short"), "");
    assert_eq!(
        agent.read_file("source/main.txt"),
        leaf.read_file("source/main.txt")
    );
    let script = format!(
        "cd .weir/lost-{:.12}; cat source/uncommitted link",
        commit["id"].as_str().unwrap()
    );
    assert_eq!(run_script(&agent, &script), "kept\nold\n");
}

#[test]
fn hook_that_links_to_a_file_of_a_mounted_tree_runs() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--mount"]);
    let script =
        "printf '#!/bin/sh\\nexit 1' >lint; chmod +x lint; ln -s ../../lint .git/hooks/pre-commit";
    let directory_script =
        "mkdir hooks; mv lint hooks/pre-commit; rm -r .git/hooks; ln -s ../hooks .git/hooks";
    for script in [script, directory_script] {
        run_script(&agent, script);
        agent
            .try_json(&["commit", "-m", "Add"])
            .expect_error(1, "hook_failed");
    }
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_new_git_config_and_a_pushed_commits_entry_are_synced() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let (leaf, _agent) = add_mounted_tree(&cluster);
    let trace_path = cluster.get_root().join("trace");
    let pid = leaf.get_daemon_pid().unwrap().to_string();
    let _tracer = crate::support::hubs::ChildProcess::spawn(
        Command::new("strace")
            .args([
                "-f",
                "-y",
                "-e",
                "trace=fsync,fdatasync,/^rename",
                "-p",
                &pid,
                "-o",
            ])
            .arg(&trace_path),
    );
    wait_until("strace has attached to every thread", || {
        fs::read_dir(format!("/proc/{pid}/task"))
            .unwrap()
            .all(|entry| {
                fs::read_to_string(entry.unwrap().path().join("status"))
                    .is_ok_and(|status| !status.contains("TracerPid:\t0\n"))
            })
    });
    leaf.run_json(&["worktree", "add", "../new", "--mount"]);
    leaf.write_file("pushed", "text");
    let old_length = fs::read_to_string(&trace_path).unwrap().len();
    leaf.commit_and_push("Push");
    let trace = fs::read_to_string(&trace_path).unwrap();
    // A rename names its paths and directories too, and syncs nothing.
    let select_syncs = |text: &str| {
        String::from_iter((text.split_inclusive('\n')).filter(|line| line.contains("sync(")))
    };
    let is_config_synced = trace
        .split_once("/git/config\"")
        .is_some_and(|(before, after)| {
            let mut calls = before
                .lines()
                .rev()
                .skip(1)
                .filter(|line| line.contains("/git/weir/new-file"));
            calls.next().is_some_and(|line| line.contains("fdatasync("))
                && select_syncs(after).contains("/.weir/git>")
        });
    let is_synced = [
        is_config_synced,
        select_syncs(&trace).contains("/.weir/state/"),
    ];
    leaf.run_json(&["worktree", "remove", "../new"]);
    assert_eq!(is_synced, [true, true], "{trace}");
    let marker_directory = format!("<{}/.weir>", leaf.directory.display());
    let new_syncs = select_syncs(&trace[old_length..]);
    let (commit_trace, _) = new_syncs.split_once("/.weir/state/").unwrap();
    assert!(
        commit_trace
            .split_once(&marker_directory)
            .is_some_and(|(_, suffix)| suffix.contains("/.weir/worktree/journal-")),
        "the commit's marker must be synced before the tree's journal: {trace}"
    );
}

#[test]
fn a_store_through_a_mapping_survives_a_daemon_that_is_paused_beyond_the_read_timeout() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    author.write_file("mapped", "old");
    author.commit_and_push("Add a file");
    let agent = cluster.clone_agent("agent", &["--mount"]);
    // The kernel keeps the page, while the next daemon has no object of it.
    assert_eq!(agent.read_file("mapped"), "old");
    agent.run_json(&["daemon", "stop"]);
    agent.run_json(&["daemon", "start"]);
    let pid = agent.read_file(".weir/daemon.pid").trim().parse().unwrap();
    // The server drops the former daemon's objects at its next request for content.
    author.write_file("other", "other");
    agent.run_json(&["checkout", &author.commit_and_push("Add another file")]);
    assert_eq!(agent.read_file("other"), "other");

    let path = agent.directory.join("mapped");
    let file = File::options().read(true).write(true).open(path).unwrap();
    // SAFETY: nothing else changes the file.
    let mut mapping = unsafe { MmapMut::map_mut(&file) }.unwrap();
    assert_eq!(&*mapping, b"old");
    send_signal(pid, Signal::STOP);
    mapping.copy_from_slice(b"new");
    std::thread::sleep(std::time::Duration::from_secs(34));
    send_signal(pid, Signal::CONT);
    drop((mapping, file));

    assert_eq!(list_changed_paths(&agent), ["mapped"]);
    assert_eq!(agent.read_file("mapped"), "new");
}
