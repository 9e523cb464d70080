//! Hubs that may have lost landings never continue in the epoch of those landings.

use std::fs;

use serde_json::Value;
use weir_format::Lane;
use weir_node::{AdminConfig, LeafHandle, WireClient};
use weir_sync::{AdminChange, AdminKey, NodeState, list_branch_records};

use crate::backups::{
    accept_epoch, create_backup, remove_disks, run_backup, run_while_stopped, write_slow_config,
};
use crate::support::hubs::{block_on, generate_bytes};
use crate::support::{Agent, Cluster, Signal, wait_until};

fn get_group(cluster: &Cluster) -> Value {
    cluster.run_cluster_command(&["status"]).expect_json()["consensus"].take()
}

fn land_file(agent: &Agent, name: &str) -> String {
    agent.write_file(name, name);
    agent.commit_and_push(name)
}

fn get_confirmed_tip(agent: &Agent) -> Value {
    assert_eq!(agent.run_json(&["pull"])["tips_confirmed"], true);
    agent.run_json(&["branch", "list"])["branches"][0]["tip"].take()
}

/// Removes hub-1 with `option`, after it has shared landings only with hub-2, which was then rolled back. Checks that
/// the leaf which made them follows the hubs' tip.
fn check_removal_beside_rolled_back_hub(option: &str, starts_before_removal: bool) {
    let cluster = Cluster::start(3);
    let writer = cluster.clone_agent("writer", &["--no-daemon"]);
    land_file(&writer, "base");
    let other_writer = cluster.clone_agent("other", &["--no-daemon"]);
    run_while_stopped(&cluster, "cp -a cluster/hub-2.data snapshot");
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster.kill_hub("hub-3");
    for index in 0..8 {
        land_file(&writer, &format!("lost-{index}"));
    }
    create_backup(&cluster).expect_success();
    cluster.signal_hub("hub-2", Signal::STOP);
    cluster.kill_hub("hub-1");
    cluster.kill_hub("hub-2");
    let data_directory = cluster.get_hub("hub-2").data_directory;
    fs::remove_dir_all(&data_directory).unwrap();
    fs::remove_file(data_directory.with_extension("position")).unwrap();
    fs::rename(cluster.get_root().join("snapshot"), data_directory).unwrap();

    let mut hubs = vec![cluster.spawn_hub("hub-3")];
    cluster.wait_for_state("hub-3", NodeState::Recovering);
    if starts_before_removal {
        hubs.push(cluster.spawn_hub("hub-2"));
        cluster.wait_for_status("hub-2", "waits only for hub-1", |status| {
            status.node.waiting_for == ["hub-1"]
        });
        cluster
            .run_cluster_command(&["remove-hub", "hub-1", option])
            .expect_success();
    } else {
        cluster
            .run_cluster_command(&["remove-hub", "hub-1", option, "--timeout", "12"])
            .expect_error(4, "outcome_unknown");
        hubs.push(cluster.spawn_hub("hub-2"));
    }
    cluster.run_cluster_command(&["wait"]).expect_success();
    let tip = land_file(&other_writer, "new");
    assert_eq!(get_confirmed_tip(&writer), tip);
    create_backup(&cluster).expect_error(1, "invalid_state");
    accept_epoch(&cluster, "backup").expect_success();
}

#[test]
fn leaf_follows_the_hubs_after_a_forced_removal_beside_a_rolled_back_voter() {
    check_removal_beside_rolled_back_hub("--force", true);
}

#[test]
fn leaf_follows_the_hubs_after_an_immediate_revocation_beside_a_rolled_back_voter() {
    check_removal_beside_rolled_back_hub("--revoke-now", true);
}

#[test]
fn leaf_follows_the_hubs_after_an_immediate_revocation_beside_a_stopped_and_rolled_back_voter() {
    check_removal_beside_rolled_back_hub("--revoke-now", false);
}

#[test]
fn start_command_in_a_backup_starts_no_group_after_a_restore() {
    const HUBS: [&str; 3] = ["hub-1", "hub-2", "hub-3"];
    let cluster = Cluster::start(3);
    land_file(&cluster.clone_agent("writer", &["--no-daemon"]), "base");
    cluster
        .run_admin_command(&["token", "create", "leaked"])
        .expect_success();
    // This is what `cluster rebuild` leaves if hub-3 stops just after it has answered.
    let min_epoch = get_group(&cluster)["epoch"].as_u64().unwrap() + 1;
    cluster.kill_hub("hub-3");
    let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    let record = AdminKey::from_seed(&admin.admin_private_key)
        .sign_change(&AdminChange::RebuildGroup { min_epoch })
        .unwrap();
    block_on(async {
        let hub = admin.client.find_hub("hub-1").unwrap();
        let (mut client, _) = WireClient::connect(&admin.client, hub, "admin", Lane::Small)
            .await
            .unwrap();
        client.push(&[record], false).await.unwrap();
    });
    create_backup(&cluster).expect_success();
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
    let lost_epoch = get_group(&cluster)["epoch"].as_u64();
    cluster
        .run_admin_command(&["token", "revoke", "leaked"])
        .expect_success();

    remove_disks(&cluster, false);
    run_backup(
        &cluster,
        &["restore", "backup", "--config", "cluster/hub-1.toml"],
    )
    .expect_success();
    let start_hubs = || {
        let hubs = HUBS.map(|name| cluster.spawn_hub(name));
        wait_until("the hubs wait for a command", || {
            let group = get_group(&cluster);
            assert_eq!(group["epoch"], 0, "the hubs have formed a group");
            group["needs_bootstrap"] == true
        });
        hubs
    };
    let first_hubs = start_hubs();
    cluster.stop();
    drop(first_hubs);
    let _hubs = start_hubs();
    cluster.run_cluster_command(&["bootstrap"]).expect_success();
    assert!(get_group(&cluster)["epoch"].as_u64() > lost_epoch);
    let list = cluster.run_admin_command(&["token", "list"]).expect_json();
    let mut tokens = list["tokens"].as_array().unwrap().iter();
    let token = tokens.find(|token| token["name"] == "leaked").unwrap();
    assert_eq!(token["state"], "revoked");
}

#[test]
fn backup_takes_no_remote_path_of_scp_for_a_local_directory() {
    let cluster = Cluster::start(2);
    let create = |path| run_backup(&cluster, &["create", "cluster/client.toml", path]);
    for path in ["nas:/backups", "weir@nas:backups", "s3:/bucket/weir"] {
        create(path).expect_error(1, "invalid_input");
        assert!(!cluster.get_root().join(path).exists());
    }
    for path in ["./nas:/backups", "backup-02:00"] {
        create(path).expect_success();
    }
}

#[test]
fn rebuild_during_an_update_replaces_no_record_of_the_backup() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("writer", &["--no-daemon"]);
    land_file(&agent, "base");
    let epoch = create_backup(&cluster).expect_json()["epoch"].as_u64();
    agent.write_file("large", generate_bytes("large", 16 << 20));
    agent.run_json(&["commit", "-m", "Large", "--branch", "large", "--push"]);
    let open_backup = || LeafHandle::open_read_only(&cluster.get_root().join("backup"), None);
    let old_bytes = open_backup().unwrap().store().get_status().log_bytes;
    let _proxy = write_slow_config(&cluster, 2 << 20);
    std::thread::scope(|scope| {
        let update = scope.spawn(|| run_backup(&cluster, &["create", "slow.toml", "backup"]));
        wait_until("the update has begun its pull", || {
            open_backup().is_ok_and(|leaf| leaf.store().get_status().log_bytes > old_bytes)
        });
        cluster
            .run_cluster_command(&["rebuild", "--force"])
            .expect_success();
        update.join().unwrap().expect_error(1, "invalid_state");
    });
    let records = list_branch_records(open_backup().unwrap().store()).unwrap();
    assert_eq!(Some(records[0].position.epoch), epoch);
    accept_epoch(&cluster, "backup").expect_success();
}
