//! Commands and daemons in the states that harnesses, pipelines and snapshots leave them in.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::symlink;
use std::process::{Command, Stdio};

use crate::support::{
    Agent, Cluster, CommandExt, build_command, is_process_running, report_skip, wait_until,
};

#[test]
fn daemon_works_and_stops_whatever_signals_its_starter_blocks_or_ignores() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    Command::new("env")
        .args(["--block-signal=TERM", "--ignore-signal=CHLD"])
        .args([env!("CARGO_BIN_EXE_weir"), "daemon", "start"])
        .env_remove("WEIR_TOKEN")
        .current_dir(&agent.directory)
        .run()
        .expect_success();
    let pid = agent.get_daemon_pid().unwrap();
    crate::support::send_signal(pid, crate::support::Signal::TERM);
    wait_until("the daemon has exited", || !is_process_running(pid));
}

#[test]
fn daemon_exits_when_a_copy_is_restored_over_its_leaf() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let copy_files = |source: &str, target: &str| {
        Command::new("cp")
            .args(["-af", source, target])
            .current_dir(cluster.get_root())
            .run()
    };
    agent.write_file("file", "old");
    let old_id = agent.commit_and_push("Old");
    // A copy fails if the daemon renames a temporary file meanwhile.
    wait_until("the leaf is copied", || {
        copy_files("agent/.", "snapshot").exit_status == Some(0)
    });
    agent.write_file("file", "new");
    let new_id = agent.commit_and_push("New");
    let pid = agent.get_daemon_pid().unwrap();
    copy_files("snapshot/.", "agent").expect_success();
    wait_until("the daemon has exited", || !is_process_running(pid));
    assert_eq!(agent.run_json(&["status"])["id"], old_id);
    agent.run_json(&["checkout", &new_id]);
    assert_eq!(agent.read_file("file"), "new");
}

#[test]
fn unread_output_does_not_hold_the_lock_and_arrives_whole() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("large", "line\n".repeat(100_000));
    for index in 0..3000 {
        agent.write_file(format!("module-{index}"), "content");
    }
    agent.commit_and_push("Start");
    for arguments in [&["files", "HEAD"][..], &["cat", "HEAD", "large"], &["show"]] {
        let mut child = agent
            .build_command(arguments)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut reader = BufReader::new(child.stdout.take().unwrap());
        let mut output = String::new();
        reader.read_line(&mut output).unwrap();
        let content = agent.run(&["cat", "HEAD", "module-0"]).expect_success();
        assert_eq!(content, "content");
        reader.read_to_string(&mut output).unwrap();
        assert!(child.wait().unwrap().success());
        assert!(
            output == agent.run(arguments).expect_success(),
            "{arguments:?}"
        );
    }
}

#[test]
fn patch_leaves_out_the_file_that_receives_it() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content\n");
    let expected_patch = agent.run(&["diff"]).expect_success();
    let output = File::create(agent.directory.join("saved.patch")).unwrap();
    agent
        .build_command(&["diff"])
        .stdout(output)
        .run()
        .expect_success();
    assert_eq!(agent.read_file("saved.patch"), expected_patch);
}

#[test]
fn metadata_directory_that_cannot_be_examined_does_not_select_the_enclosing_tree() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("inner/file", "content");
    symlink(".weir", agent.directory.join("inner/.weir")).unwrap();
    agent
        .try_json(&["-C", "inner", "status"])
        .expect_error(1, "io");
}

#[test]
fn clone_with_a_token_from_the_environment_stores_no_other_token() {
    let cluster = Cluster::start(2);
    let token = cluster.read_client_setting("token");
    let config = fs::read_to_string(cluster.get_client_config()).unwrap();
    let config_path = cluster.get_root().join("other.toml");
    fs::write(&config_path, config.replace(&token, "replaced-token")).unwrap();
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    build_command(["clone"])
        .args([&config_path, &agent.directory])
        .env("WEIR_TOKEN", &token)
        .run()
        .expect_success();
    let stored_config = agent.read_file(".weir/config.toml");
    assert!(!stored_config.contains("replaced-token") && !stored_config.contains(&token));
}

#[test]
fn leaf_of_another_user_gets_no_token_and_is_not_found_from_below() {
    const OTHER_UID: Option<u32> = Some(65534);
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    let change_owner = |path| std::os::unix::fs::chown(agent.directory.join(path), OTHER_UID, None);
    if let Err(error) = change_owner(".weir/config.toml") {
        return report_skip(&format!("this user cannot change an owner: {error}"));
    }
    let token = cluster.read_client_setting("token");
    agent
        .build_command(&["--json", "pull"])
        .env("WEIR_TOKEN", token)
        .run()
        .expect_error(1, "forbidden");
    change_owner(".weir").unwrap();
    agent.try_json(&["status"]).expect_error(1, "forbidden");
}
