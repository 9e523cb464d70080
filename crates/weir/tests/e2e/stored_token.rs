//! `.weir` under tools that skip only `.git`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::support::{Agent, Cluster, CommandExt, can_mount_trees, get_string};

/// Lists the files that contain the token of `cluster`, outside the directories that `grep_option` excludes.
fn list_token_files(cluster: &Cluster, agent: &Agent, grep_option: &str) -> String {
    let token = cluster.read_client_setting("token");
    Command::new("grep")
        .args(["-rlF", "--devices=skip", grep_option, &token, ".weir"])
        .current_dir(&agent.directory)
        .run()
        .get_text()
}

fn push_change(agent: &Agent, content: &str) {
    agent.write_file("file", content);
    agent.commit_and_push(content);
}

#[test]
fn token_is_only_below_a_git_directory_and_survives_a_move_and_a_copy() {
    let cluster = Cluster::start(2);
    for (name, options) in [
        ("plain", &[][..]),
        ("direct", &["--no-daemon"]),
        ("bare", &["--no-git"]),
    ] {
        let agent = cluster.clone_agent(name, options);
        // Some tools skip only the `.git` at the root.
        let grep_option = if name == "bare" {
            "--exclude-dir=.git"
        } else {
            "--text"
        };
        assert_eq!(
            list_token_files(&cluster, &agent, grep_option),
            "",
            "{name}"
        );
        push_change(&agent, name);
        agent.run_json(&["reclone"]);
        assert_eq!(
            list_token_files(&cluster, &agent, grep_option),
            "",
            "{name}"
        );
        agent.run_json(&["daemon", "stop"]);
        let copy = Agent::new(cluster.get_root().join(format!("{name}-copy")), name);
        Command::new("cp")
            .arg("-a")
            .args([&agent.directory, &copy.directory])
            .run()
            .expect_success();
        fs::remove_dir_all(&agent.directory).unwrap();
        push_change(&copy, "copied");
    }
}

#[test]
fn mounted_tree_keeps_its_token_across_an_unmount() {
    if !can_mount_trees() {
        return;
    }
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--mount"]);
    assert_eq!(list_token_files(&cluster, &agent, "--exclude-dir=.git"), "");
    agent.run_json(&["worktree", "unmount"]);
    agent.run_json(&["daemon", "stop"]);
    agent.run_json(&["worktree", "mount"]);
    push_change(&agent, "remounted");
}

#[test]
fn token_survives_a_deletion_of_git_or_the_error_says_how_to_supply_it() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let delete_git_directory = || fs::remove_dir_all(agent.directory.join(".git")).unwrap();
    delete_git_directory();
    agent.run_json(&["git", "init"]);
    agent.kill_daemon();
    push_change(&agent, "first");

    agent.run_json(&["daemon", "stop"]);
    delete_git_directory();
    let error = agent.try_json(&["push"]).expect_error(1, "unauthenticated");
    assert!(
        get_string(&error, "hint").contains("set WEIR_TOKEN"),
        "{error}"
    );
    // 0.5.0 wrote the same line.
    let line = format!("token = \"{}\"\n", cluster.read_client_setting("token"));
    agent.write_file(
        ".weir/config.toml",
        line + &agent.read_file(".weir/config.toml"),
    );
    agent.run_json(&["daemon", "stop"]);
    agent.run_json(&["git", "init"]);
    assert_eq!(list_token_files(&cluster, &agent, "--text"), "");
    push_change(&agent, "second");
}

#[test]
fn unreadable_token_file_blocks_neither_a_query_nor_the_token_of_the_environment() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    push_change(&agent, "first");
    let token_path = agent.directory.join(".git/weir/token");
    fs::set_permissions(token_path, fs::Permissions::from_mode(0o000)).unwrap();
    let build_command = |name: &str| {
        let mut command = Command::new("setpriv");
        if rustix::process::geteuid().is_root() {
            command.arg("--bounding-set=-dac_override,-dac_read_search");
        }
        command.args([env!("CARGO_BIN_EXE_weir"), "--json", name]);
        command.current_dir(&agent.directory);
        command
    };
    build_command("log").run().expect_json();
    let error = build_command("pull")
        .run()
        .expect_error(1, "unauthenticated");
    assert!(
        get_string(&error, "hint").contains("set WEIR_TOKEN"),
        "{error}"
    );
    build_command("pull")
        .env("WEIR_TOKEN", cluster.read_client_setting("token"))
        .run()
        .expect_json();
    // The file is intact for a process that may read it.
    fs::set_permissions(
        agent.directory.join(".git/weir/token"),
        fs::Permissions::from_mode(0o600),
    )
    .unwrap();
    push_change(&agent, "second");
}

#[test]
fn commit_is_not_reported_durable_in_a_log_file_that_was_replaced() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    push_change(&agent, "first");
    cluster.stop();
    agent.write_file("file", "second");
    agent.run_json(&["commit", "-m", "Second"]);
    for entry in agent.directory.join(".weir/store").read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "log") {
            let copy_path = cluster.get_root().join("copy");
            fs::copy(&path, &copy_path).unwrap();
            fs::rename(copy_path, path).unwrap();
        }
    }
    agent.write_file("file", "third");
    let outcome = agent.run(&["commit", "-m", "Third"]);
    agent.run_json(&["daemon", "stop"]);
    // A background flush may have noticed it first. The commit then goes to the new file.
    if outcome.exit_status == Some(0) {
        assert_eq!(
            agent.run(&["cat", "HEAD", "file"]).expect_success(),
            "third"
        );
    } else {
        assert!(
            outcome.stderr.contains("has replaced its file"),
            "{}",
            outcome.stderr
        );
    }
    cluster.restart();
    agent.commit_and_push("Third");
    let reader = cluster.clone_agent("reader", &[]);
    assert_eq!(reader.read_file("file"), "third");
}

#[test]
fn copy_without_attributes_has_the_token_only_for_the_user_with_the_key() {
    let cluster = Cluster::start(2);
    let run_as = |user: &str, agent: &Agent, name: &str| {
        (agent.build_command(&["--json", name]))
            .env("XDG_STATE_HOME", cluster.get_root().join(user))
            .run()
    };
    let copy_tree = |source: &Agent, name: &str| {
        let copy = Agent::new(cluster.get_root().join(name), name);
        let mut command = Command::new("cp");
        command.arg("-r").args([&source.directory, &copy.directory]);
        command.run().expect_success();
        copy
    };
    let original = cluster.clone_agent("original", &["--no-git", "--no-daemon"]);
    run_as("owner", &original, "pull").expect_json();
    let copy = copy_tree(&original, "copy");
    assert_eq!(list_token_files(&cluster, &copy, "--text"), "");

    let error = run_as("other", &copy, "pull").expect_error(1, "unauthenticated");
    let hint = get_string(&error, "hint");
    assert!(hint.contains("without its extended attribute"), "{hint}");
    run_as("owner", &copy, "pull").expect_json();
    // That command has restored the attribute.
    run_as("other", &copy, "pull").expect_json();
    run_as("owner", &copy_tree(&copy, "owner-copy"), "pull").expect_json();
    // The commands of temporary containers, each with a new key, keep the ciphertext of the key of the clone.
    for index in 0..5 {
        run_as(&format!("container-{index}"), &copy, "pull").expect_json();
    }
    copy_tree(&copy, "first-key-copy").run_json(&["pull"]);
    run_as("container-4", &copy_tree(&copy, "last-key-copy"), "pull").expect_json();

    let copy = copy_tree(&original, "second-copy");
    let line = format!("token = \"{}\"\n", cluster.read_client_setting("token"));
    let config = line + &copy.read_file(".weir/config.toml");
    copy.write_file(".weir/config.toml", config);
    for _ in 0..2 {
        run_as("other", &copy, "pull").expect_json();
    }
    assert_eq!(list_token_files(&cluster, &copy, "--text"), "");
}

#[test]
fn truncated_key_file_is_replaced() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-git", "--no-daemon"]);
    for length in [0, 31] {
        let state_directory = cluster.get_root().join(format!("state-{length}"));
        let run_pull = |agent: &Agent| {
            let mut command = agent.build_command(&["--json", "pull"]);
            command.env("XDG_STATE_HOME", &state_directory).run()
        };
        fs::create_dir_all(state_directory.join("weir")).unwrap();
        fs::write(state_directory.join("weir/token-key"), vec![1; length]).unwrap();
        run_pull(&agent).expect_json();
        let copy = Agent::new(cluster.get_root().join(format!("copy-{length}")), "copy");
        let mut command = Command::new("cp");
        command.arg("-r").args([&agent.directory, &copy.directory]);
        command.run().expect_success();
        run_pull(&copy).expect_json();
    }
}

#[test]
fn command_of_root_keeps_the_encrypted_token_of_the_owner() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-git", "--no-daemon"]);
    let pull_as = |user: &str| {
        (agent.build_command(&["--json", "pull"]))
            .env("XDG_STATE_HOME", cluster.get_root().join(user))
            .run()
            .expect_json()
    };
    pull_as("owner");
    let path = Command::new("grep")
        .args(["-rlF", "--devices=skip", "weir-encrypted:", ".weir"])
        .current_dir(&agent.directory)
        .run()
        .get_text();
    let path = path.trim();
    let expected = agent.read_file(path);
    std::os::unix::fs::chown(agent.directory.join(path), Some(4000), None).unwrap();
    pull_as("root");
    assert_eq!(agent.read_file(path), expected);
}
