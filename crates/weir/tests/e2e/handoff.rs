//! The main job, and the commands around it: clone, commit, push, pull, wait and checkout.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};

use crate::support::hubs::damage_stored_blob;
use crate::support::{
    Agent, Cluster, CommandExt, Signal, build_command, collect_field, get_string, wait_until,
};

#[test]
fn handoff_takes_one_command_on_each_side() {
    let cluster = Cluster::start(3);
    let alice = cluster.clone_agent("alice", &["--hub", "hub-1"]);
    let bob = cluster.clone_agent("bob", &["--hub", "hub-3"]);
    let large_content: Vec<u8> = (0..9_000_000u64)
        .map(|index| (index.pow(2) >> 7) as u8)
        .collect();
    let latin1_path = OsStr::from_bytes(b"caf\xe9");
    alice.write_file("src/main.rs", "fn main() {}\n");
    alice.write_file("empty", "");
    alice.write_file("large", &large_content);
    alice.write_file(latin1_path, "latin-1");
    alice.write_file("run.sh", "#!/bin/sh\n");
    fs::set_permissions(
        alice.directory.join("run.sh"),
        fs::Permissions::from_mode(0o755),
    )
    .unwrap();
    symlink("src/main.rs", alice.directory.join("link")).unwrap();

    let commit = alice.run_json(&["commit", "-m", "Start", "--push"]);
    assert_eq!(commit["acknowledged_by"].as_array().unwrap().len(), 2);
    assert!(
        ["scan", "durable", "acknowledged", "git"]
            .iter()
            .all(|stage| commit["timings"][stage].is_u64())
    );
    let id = get_string(&commit, "id");
    let checkout = bob.run_json(&["checkout", &id]);

    assert_eq!(
        (&checkout["id"], &checkout["changed_file_count"]),
        (&commit["id"], &6.into())
    );
    assert!(
        ["wait", "write", "git", "tree_masks"]
            .iter()
            .all(|stage| checkout["timings"][stage].is_u64())
    );
    assert_eq!(bob.read_file("link"), "fn main() {}\n");
    assert_eq!(bob.read_file("empty"), "");
    assert_eq!(bob.read_file(latin1_path), "latin-1");
    assert!(fs::read(bob.directory.join("large")).unwrap() == large_content);
    assert_ne!(
        fs::metadata(bob.directory.join("run.sh"))
            .unwrap()
            .permissions()
            .mode()
            & 0o100,
        0
    );
    assert_eq!(bob.run_json(&["status"])["changes"], serde_json::json!([]));
    assert!(bob.run(&["cat", &id, "large"]).stdout == large_content);
    let escaped_path = &collect_field(&bob.run_json(&["files", &id[..10]])["files"], "path")[0];
    assert_eq!(
        bob.run(&["cat", "main", escaped_path, "--hub", "hub-3"])
            .expect_success(),
        "latin-1"
    );
    bob.run_json(&["verify"]);
}

#[test]
fn acknowledged_commit_survives_its_origin_hub() {
    let cluster = Cluster::start(3);
    let alice = cluster.clone_agent("alice", &["--hub", "hub-1"]);
    alice.write_file("file", "content");
    alice.commit_and_push("Add a file");
    cluster.kill_hub("hub-1");
    alice.kill_daemon();
    let id = get_string(&alice.run_json(&["status"]), "id");
    let bob = cluster.clone_agent("bob", &["--hub", "hub-1"]);
    bob.run_json(&["checkout", &id]);
    assert_eq!(bob.read_file("file"), "content");
}

#[test]
fn every_step_works_without_a_daemon() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &["--no-daemon"]));
    alice.write_file("file", "one");
    let id = get_string(&alice.run_json(&["commit", "-m", "One"]), "id");
    assert_ne!(alice.run_json(&["status"])["unacknowledged_count"], 0);
    assert_eq!(
        alice.run_json(&["push"])["acknowledged_by"]
            .as_array()
            .unwrap()
            .len(),
        2
    );
    assert_eq!(alice.run_json(&["status"])["unacknowledged_count"], 0);
    bob.run_json(&["pull"]);
    assert!(
        !bob.directory.join("file").exists(),
        "pull leaves the working tree alone"
    );
    cluster.stop();
    assert_eq!(bob.run_json(&["checkout", "main"])["id"], id.as_str());
    assert_eq!(bob.read_file("file"), "one");
    assert_eq!((alice.get_daemon_pid(), bob.get_daemon_pid()), (None, None));
}

#[test]
fn repeating_an_unacknowledged_commit_returns_the_same_id() {
    let cluster = Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    cluster.signal_hub("hub-2", Signal::STOP);
    alice.write_file("file", "content");
    let error = alice
        .try_json(&["commit", "-m", "Add", "--push", "--timeout", "0.5"])
        .expect_error(4, "outcome_unknown");
    cluster.signal_hub("hub-2", Signal::CONT);
    assert_eq!(alice.commit_and_push("Add"), get_string(&error, "id"));
    assert_eq!(
        alice.run_json(&["log", "--all"])["manifests"]
            .as_array()
            .unwrap()
            .len(),
        1
    );
    alice
        .try_json(&["commit", "-m", "Another", "--push"])
        .expect_error(1, "nothing_to_commit");
}

#[test]
fn paths_are_relative_to_the_current_directory() {
    let cluster = Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    for path in ["a/one", "a/b/two", "three"] {
        alice.write_file(path, path);
    }
    let preview = alice.run_json(&["-C", "a/b", "commit", "--dry-run", "."]);
    assert_eq!(collect_field(&preview["changes"], "path"), ["a/b/two"]);
    alice.run_json(&[
        "-C",
        "a/b",
        "commit",
        "-m",
        "Two of three",
        "two",
        "../../three",
    ]);
    assert_eq!(
        collect_field(&alice.run_json(&["status"])["changes"], "path"),
        ["a/one"]
    );
    alice
        .try_json(&["commit", "-m", "Outside", "../elsewhere"])
        .expect_error(1, "invalid_path");
}

#[test]
fn failed_clone_leaves_no_directory_and_touches_no_file() {
    let cluster = Cluster::start(2);
    let build_clone = |name: &str| {
        let mut command = build_command(["--json", "clone"]);
        command
            .arg(cluster.get_client_config())
            .arg(cluster.get_root().join(name));
        command
    };
    build_clone("refused")
        .env("WEIR_TOKEN", "wrong")
        .run()
        .expect_error(1, "unauthenticated");
    build_clone("refused")
        .args(["--hub", "hub-9"])
        .run()
        .expect_error(1, "not_found");
    build_clone("cluster")
        .run()
        .expect_error(1, "already_exists");
    cluster.stop();
    assert_eq!(
        build_clone("refused")
            .args(["--timeout", "0.3"])
            .run()
            .exit_status,
        Some(4)
    );
    assert!(!cluster.get_root().join("refused").exists());
    assert!(cluster.get_client_config().exists());
}

#[test]
fn leaf_without_checkout_never_commits_the_absent_files_as_deleted() {
    let cluster = Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    alice.write_file("file", "content");
    alice.commit_and_push("Add a file");
    let bob = cluster.clone_agent("bob", &["--no-checkout"]);
    assert!(!bob.directory.join("file").exists());
    bob.try_json(&["commit", "-m", "Nothing"])
        .expect_error(1, "nothing_to_commit");
    bob.run_json(&["checkout", "main"]);
    assert_eq!(bob.read_file("file"), "content");
}

#[test]
fn leaf_follows_a_relay_and_outlives_it() {
    let cluster = Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    let relay = cluster.clone_agent("relay", &["--no-checkout"]);
    let bob = cluster.clone_agent("bob", &["--relay", relay.directory.to_str().unwrap()]);
    wait_until("bob uses the relay", || {
        bob.run_json(&["status"])["connection"]["uses_relay"] == true
    });
    for content in ["through the relay", "from a hub"] {
        alice.write_file("file", content);
        bob.run_json(&["checkout", &alice.commit_and_push(content)]);
        assert_eq!(bob.read_file("file"), content);
        relay.kill_daemon();
    }
}

#[test]
fn pull_from_a_hub_without_peers_says_that_it_may_be_stale() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--hub", "hub-1"]);
    cluster.kill_hub("hub-2");
    wait_until("the pull reports the isolation", || {
        let outcome = agent.try_json(&["pull"]);
        outcome.expect_json()["state"] == "isolated"
            && outcome.stderr.contains("may lack recent commits")
    });
}

#[test]
fn killed_clone_is_resumed_by_the_same_command() {
    let cluster = Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    alice.write_file("file", "content");
    alice.commit_and_push("Add a file");
    ["hub-1", "hub-2"]
        .iter()
        .for_each(|name| cluster.signal_hub(name, Signal::STOP));
    let interrupted = Agent::new(cluster.get_root().join("bob"), "bob");
    let mut clone = build_command(["clone"])
        .arg(cluster.get_client_config())
        .arg(&interrupted.directory)
        .spawn()
        .unwrap();
    wait_until("the clone has started its daemon", || {
        interrupted.get_daemon_pid().is_some()
    });
    clone.kill().and_then(|()| clone.wait()).unwrap();
    ["hub-1", "hub-2"]
        .iter()
        .for_each(|name| cluster.signal_hub(name, Signal::CONT));
    assert_eq!(cluster.clone_agent("bob", &[]).read_file("file"), "content");
}

#[test]
fn token_comes_from_the_environment_and_is_not_stored() {
    let cluster = Cluster::start(2);
    let token = cluster.read_client_setting("token");
    let config = fs::read_to_string(cluster.get_client_config()).unwrap();
    let lines: Vec<&str> = config
        .lines()
        .filter(|line| !line.contains(&token))
        .collect();
    fs::write(cluster.get_root().join("public.toml"), lines.join("\n")).unwrap();
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    let mut clone = build_command(["--json", "clone", "public.toml", "agent"]);
    clone
        .current_dir(cluster.get_root())
        .run()
        .expect_error(1, "invalid_config");
    clone.env("WEIR_TOKEN", &token).run().expect_success();
    agent.write_file("file", "content");
    agent.commit_and_push("Add a file");
    assert!(!agent.read_file(".weir/config.toml").contains(&token));
    let mut query = agent.build_command(&["--json", "status", "--hub", "hub-1"]);
    query
        .env("WEIR_TOKEN", "wrong")
        .run()
        .expect_error(1, "unauthenticated");
}

#[test]
fn checkout_fetches_a_damaged_blob_again_with_or_without_a_daemon() {
    // Too short to be compressed, so the log holds it verbatim.
    const CONTENT: &str = "0123-marker-4567";
    let cluster = Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    alice.write_file("file", CONTENT);
    let id = alice.commit_and_push("Add a file");
    for (name, starts_daemon) in [("bob", true), ("carol", false)] {
        let agent = cluster.clone_agent(name, &["--no-checkout", "--no-daemon"]);
        // A later write, so that the damaged one cannot be a torn tail.
        alice.write_file("other", name);
        agent.run_json(&["wait", &alice.commit_and_push("Later")]);
        damage_stored_blob(
            &agent.directory.join(".weir/store"),
            CONTENT.as_bytes(),
            |bytes| bytes[0] ^= 1,
        );
        agent
            .try_json(&["verify"])
            .expect_error(1, "verification_failed");
        if starts_daemon {
            agent.run_json(&["daemon", "start"]);
        }
        agent.run_json(&["checkout", &id]);
        assert_eq!(agent.read_file("file"), CONTENT);
        agent.run_json(&["verify"]);
    }
}

#[test]
fn a_merge_that_starts_a_branch_has_the_checked_out_commit_as_its_mainline() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("root", "root");
    let root_id = agent.commit_and_push("Root");
    let ids = ["left", "right"].map(|name| {
        agent.run_json(&["checkout", &root_id, "--new-branch", name]);
        agent.write_file(name, name);
        agent.commit_and_push(name)
    });
    for (index, options) in [&[][..], &["-m", "Merge"], &["--no-commit"]]
        .iter()
        .enumerate()
    {
        for (side, merged_path) in ["right", "left"].iter().enumerate() {
            let branch = format!("task-{index}-{side}");
            agent.run_json(&["checkout", &ids[side], "--new-branch", &branch]);
            agent.run_json(&[&["merge", &ids[1 - side]], *options].concat());
            if options.contains(&"--no-commit") {
                agent.run_json(&["commit"]);
            }
            agent.run_json(&["revert", "HEAD"]);
            assert!(!agent.directory.join(merged_path).exists());
            assert_eq!(agent.run_json(&["checkout", "HEAD~2"])["id"], ids[side]);
        }
    }
}
