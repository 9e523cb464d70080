//! `cluster finalize`, and the hubs that it excludes.

use std::fs;

use serde_json::{Value, json};
use weir_format::Lane;
use weir_node::{AdminConfig, NodeError, WireClient};
use weir_sync::{AdminChange, AdminKey, Release};

use super::{CURRENT_VERSION, PREVIOUS_VERSION, PreviousRelease};
use crate::backups::{accept_epoch, create_backup, remove_disks, run_backup};
use crate::support::hubs::{ChildProcess, block_on};
use crate::support::{
    Cluster, CommandExt, Signal, build_command, collect_field, get_string, is_process_running,
    wait_until,
};

pub(super) const HUB_NAMES: [&str; 3] = ["hub-1", "hub-2", "hub-3"];

impl PreviousRelease {
    /// Returns a cluster that this release has created.
    pub(super) fn start_cluster(&self) -> Cluster {
        let cluster = Cluster::start(HUB_NAMES.len());
        cluster.stop();
        fs::remove_dir_all(cluster.get_directory()).unwrap();
        self.convert_command(&build_command(["cluster", "up", "--directory"]))
            .arg(cluster.get_directory())
            .run()
            .expect_success();
        cluster.run_cluster_command(&["wait"]).expect_success();
        cluster
    }

    fn build_hub_command(&self, cluster: &Cluster, name: &str) -> std::process::Command {
        let mut command = self.convert_command(&build_command(["hub", "--config"]));
        command.arg(cluster.get_hub_config(name));
        command
    }
}

fn stop_hub(cluster: &Cluster, name: &str) {
    let pid = cluster.get_hub(name).pid.unwrap();
    cluster.signal_hub(name, Signal::TERM);
    wait_until("the hub has exited", || !is_process_running(pid));
}

pub(super) fn upgrade_hubs(cluster: &Cluster, names: &[&str]) {
    for name in names {
        stop_hub(cluster, name);
        cluster.restart();
        cluster.run_cluster_command(&["wait"]).expect_success();
    }
}

fn get_status(cluster: &Cluster) -> Value {
    cluster.run_cluster_command(&["status"]).expect_json()
}

/// Pushes the record to `hub-1` without the checks of the command, as if they had passed a moment ago.
fn push_finalization(cluster: &Cluster, release: Release) -> Result<[String; 2], NodeError> {
    let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    let key = AdminKey::from_seed(&admin.admin_private_key);
    let record = key.sign_change(&AdminChange::Finalize { release }).unwrap();
    block_on(async {
        let (mut client, _) =
            WireClient::connect(&admin.client, &admin.client.hubs[0], "test", Lane::Small).await?;
        client.push(&[record], false).await
    })
}

#[test]
fn limits_of_the_previous_release_work_before_finalization_and_bind_its_leaves() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = previous.start_cluster();
    let config_path = cluster.get_directory().join("confined.toml");
    let create_token = |option: &str| {
        let output = config_path.to_str().unwrap();
        cluster.run_admin_command(&["token", "create", "agent", option, "--output", output])
    };
    upgrade_hubs(&cluster, &HUB_NAMES[..2]);
    create_token("--branch=agent/*").expect_json();

    let old_leaf = crate::support::Agent::new(cluster.get_root().join("old"), "old");
    let mut command = previous.convert_command(&build_command(["clone"]));
    command
        .args([&config_path, &old_leaf.directory])
        .run()
        .expect_success();
    old_leaf.write_file("file", "own");
    previous.run_json(
        &old_leaf,
        &["commit", "-m", "Own", "--branch", "agent/task", "--push"],
    );
    old_leaf.write_file("file", "foreign");
    let command = old_leaf.build_command(&[
        "--json", "commit", "-m", "Foreign", "--branch", "other", "--push",
    ]);
    previous
        .convert_command(&command)
        .run()
        .expect_error(1, "forbidden");
}

#[test]
fn finalize_needs_every_hub_on_this_release_and_older_leaves_keep_working() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = previous.start_cluster();
    let old_leaf = previous.clone_agent(&cluster, "old", &["--hub", "hub-1"]);
    old_leaf.write_file("before", "before");
    previous.run_json(&old_leaf, &["commit", "-m", "Before", "--push"]);
    upgrade_hubs(&cluster, &HUB_NAMES[..2]);
    let status = get_status(&cluster);
    assert_eq!(
        collect_field(&status["hubs"], "release"),
        [CURRENT_VERSION, CURRENT_VERSION, PREVIOUS_VERSION]
    );
    let text = build_command(["cluster", "status", "--directory"])
        .arg(cluster.get_directory())
        .run()
        .expect_success();
    assert_eq!(text.matches("weir 0.6.0").count(), 1, "{text}");
    let error = cluster
        .run_cluster_command(&["finalize"])
        .expect_error(1, "incompatible");
    assert!(get_string(&error, "message").contains("hub-3 runs 0.6.0"));
    let error = push_finalization(&cluster, Release::FORMAT).unwrap_err();
    assert!(error.to_string().contains("hub-3 runs 0.6.0"), "{error}");

    stop_hub(&cluster, "hub-3");
    let error = cluster
        .run_cluster_command(&["finalize"])
        .expect_error(4, "unavailable");
    assert!(get_string(&error, "message").contains("hub-3 is stopped"));
    cluster.restart();
    assert_eq!(get_status(&cluster)["finalized"], false);
    let agent = cluster.clone_agent("closer", &[]);
    agent.write_file("fork", "fork");
    let fork = get_string(&agent.run_json(&["commit", "-m", "Fork"]), "id");
    assert_eq!(
        agent.run_json(&["close", &fork, "--push"])["cancelled"],
        true
    );
    for _ in 0..2 {
        assert_eq!(
            cluster.run_cluster_command(&["finalize"]).expect_json()["finalized"],
            true
        );
    }

    agent.run_json(&["daemon", "stop"]);

    old_leaf.write_file("after", "after");
    previous.run_json(&old_leaf, &["commit", "-m", "After", "--push"]);
    let old_scoped = previous.clone_agent(
        &cluster,
        "old-scoped",
        &["--branch", "main", "--depth", "1"],
    );
    let old_full = previous.clone_agent(&cluster, "old-full", &[]);
    let new_leaf = cluster.clone_agent("new", &[]);
    for leaf in [&old_scoped, &old_full, &new_leaf] {
        assert_eq!(leaf.read_file("after"), "after");
    }
    previous.run_json(&old_full, &["verify"]);
    let expected = json!({ PREVIOUS_VERSION: 3, CURRENT_VERSION: 1 });
    wait_until("the hubs count each leaf once", || {
        get_status(&cluster)["leaves_by_release"] == expected
    });
}

#[test]
fn an_older_hub_that_returns_after_finalization_is_told_why_it_cannot_serve() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = previous.start_cluster();
    let agent = cluster.clone_agent("agent", &[]);
    upgrade_hubs(&cluster, &HUB_NAMES[..2]);
    // This hub is downgraded after the command has checked it.
    stop_hub(&cluster, "hub-3");
    push_finalization(&cluster, Release::FORMAT).unwrap();
    let log_path = cluster.get_root().join("returned.log");
    let hub = ChildProcess(
        previous
            .build_hub_command(&cluster, "hub-3")
            .stderr(fs::File::create(&log_path).unwrap())
            .spawn()
            .unwrap(),
    );
    let expected =
        "the cluster is finalized at weir 0.7.0, and hub-3 runs 0.6.0: install 0.7.0 or later";
    wait_until("the hub has logged the refusal", || {
        fs::read_to_string(&log_path).unwrap().contains(expected)
    });
    agent.write_file("file", "content");
    let mut hubs = agent.run_json(&["commit", "-m", "Add", "--push"])["acknowledged_by"].take();
    hubs.as_array_mut().unwrap().sort_by_key(Value::to_string);
    assert_eq!(hubs, json!(["hub-1", "hub-2"]));
    let status = get_status(&cluster);
    assert_eq!(status["hubs"][2]["state"], "recovering");
    assert!(
        get_string(&status["hubs"][2], "detail").contains("install 0.7.0"),
        "{status}"
    );

    drop(hub);
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
    stop_hub(&cluster, "hub-3");
    let outcome = previous
        .build_hub_command(&cluster, "hub-3")
        .arg("--json")
        .run();
    let error = outcome.expect_error(1, "incompatible");
    assert!(
        get_string(&error, "message").contains("requires-0.7.0"),
        "{error}"
    );
}

#[test]
fn a_new_cluster_is_finalized_also_after_a_rebuild_and_a_restore_and_refuses_a_later_release() {
    let cluster = Cluster::start(2);
    assert_eq!(get_status(&cluster)["finalized"], true);
    let error = push_finalization(&cluster, Release([9, 0, 0])).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("cannot finalize the cluster at weir 9.0.0"),
        "{error}"
    );
    assert_eq!(
        cluster
            .run_cluster_command(&["rebuild", "--force"])
            .expect_json()["finalized"],
        true
    );
    let backup_directory = cluster.get_root().join("backup");
    build_command(["backup", "create"])
        .args([&cluster.get_client_config(), &backup_directory])
        .run()
        .expect_success();

    cluster.stop();
    for name in &HUB_NAMES[..2] {
        fs::remove_dir_all(cluster.get_hub(name).data_directory).unwrap();
        fs::remove_file(cluster.get_directory().join(format!("{name}.position"))).unwrap();
    }
    build_command(["backup", "restore"])
        .arg(backup_directory)
        .arg("--config")
        .arg(cluster.get_hub_config("hub-1"))
        .run()
        .expect_success();
    cluster.restart();
    for name in &HUB_NAMES[..2] {
        cluster.wait_for_status(name, "is finalized", |status| {
            status.node.finalized == Some(true)
        });
    }
}

#[test]
fn hubs_go_back_after_finalization_without_a_revoked_token_or_a_finalized_backup() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = previous.start_cluster();
    let agent = previous.clone_agent(&cluster, "agent", &["--no-daemon"]);
    agent.write_file("base", "base");
    previous.run_json(&agent, &["commit", "-m", "Base", "--push"]);
    (cluster.run_admin_command(&["token", "create", "leaked"])).expect_success();
    create_backup(&cluster).expect_success();
    upgrade_hubs(&cluster, &HUB_NAMES);
    cluster.run_cluster_command(&["finalize"]).expect_success();
    (cluster.run_admin_command(&["token", "revoke", "leaked"])).expect_success();
    run_backup(&cluster, &["create", "cluster/client.toml", "finalized"]).expect_success();

    remove_disks(&cluster, false);
    run_backup(
        &cluster,
        &["restore", "backup", "--config", "cluster/hub-1.toml"],
    )
    .expect_success();
    let _hubs =
        HUB_NAMES.map(|name| ChildProcess::spawn(&mut previous.build_hub_command(&cluster, name)));
    cluster.run_cluster_command(&["bootstrap"]).expect_success();
    let tokens = cluster.run_admin_command(&["token", "list"]).expect_json()["tokens"].take();
    let leaked = tokens
        .as_array()
        .unwrap()
        .iter()
        .find(|token| token["name"] == "leaked");
    assert_eq!(leaked.unwrap()["state"], "revoked");
    accept_epoch(&cluster, "finalized").expect_error(1, "invalid_state");
    accept_epoch(&cluster, "backup").expect_success();
}

#[test]
fn a_rebuild_or_an_added_hub_does_not_finalize_a_cluster() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = previous.start_cluster();
    upgrade_hubs(&cluster, &HUB_NAMES);
    for arguments in [
        &["rebuild", "--force"][..],
        &["add-hub", "hub-4"],
        &["bootstrap"],
    ] {
        cluster.run_cluster_command(arguments).expect_success();
        assert_eq!(get_status(&cluster)["finalized"], false, "{arguments:?}");
    }

    cluster.stop();
    previous
        .convert_command(&build_command(["cluster", "up", "--directory"]))
        .arg(cluster.get_directory())
        .run()
        .expect_success();
    let status = cluster.run_cluster_command(&["wait"]).expect_json();
    assert_eq!(
        collect_field(&status["hubs"], "release"),
        [PREVIOUS_VERSION; 4]
    );
}

#[test]
fn controls_of_the_previous_release_work_before_finalization_and_bind_its_leaves() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = previous.start_cluster();
    let old_full = previous.clone_agent(&cluster, "old-full", &[]);
    old_full.write_file("file", "root");
    let root = get_string(
        &previous.run_json(&old_full, &["commit", "-m", "Start", "--push"]),
        "id",
    );
    let old_scoped =
        previous.clone_agent(&cluster, "old-scoped", &["--branch", "*", "--depth", "1"]);
    upgrade_hubs(&cluster, &HUB_NAMES);
    let runner = cluster.clone_with_token("runner", &["--check", "unit"]);
    (cluster.run_admin_command(&["branch", "protect", "main", "--tip-check", "unit"]))
        .expect_json();
    runner.run_json(&["check", "set", &root, "unit", "passed", "--message", "Fine"]);
    for (leaf, name) in [(&old_full, "full"), (&old_scoped, "scoped")] {
        runner.run_json(&["branch", "pause", "main"]);
        leaf.write_file(name, name);
        previous.run_json(leaf, &["commit", "-m", name, "--branch", name]);
        let mut land = previous.convert_command(&leaf.build_command(&["land", "--json"]));
        let error = land.run().expect_error(4, "branch_paused");
        assert!(get_string(&error, "message").contains("paused"));
        runner.run_json(&["branch", "resume", "main"]);
        previous.run_json(leaf, &["land"]);
        assert_eq!(previous.run_json(leaf, &["pull"])["tips_confirmed"], true);
        assert_eq!(
            previous.run_json(leaf, &["check", "list", &root])["checks"][0]["state"],
            "passed"
        );
        assert_eq!(
            collect_field(
                &previous.run_json(leaf, &["branch", "list"])["branches"],
                "name"
            ),
            ["main"]
        );
    }
    old_scoped.run_json(&["pull"]);
    assert_eq!(old_scoped.run_json(&["show", "main@passed"])["id"], root);
}

#[test]
fn older_leaf_lands_on_a_branch_that_a_finalized_cluster_has_unprotected() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = Cluster::start(2);
    let agent = crate::landing::start_repository(&cluster);
    let leaf = previous.clone_agent(&cluster, "leaf", &["--no-daemon"]);
    (cluster.run_admin_command(&["branch", "unprotect", "main"])).expect_success();
    leaf.write_file("task", "text");
    previous.run_json(
        &leaf,
        &["commit", "-m", "Task", "--branch", "task", "--land"],
    );
    agent.run_json(&["pull"]);
    let branches = agent.run_json(&["branch", "list"]);
    assert_eq!(collect_field(&branches["branches"], "name"), ["main"]);
}
