//! A restore loses no listed hub's data, and makes no revoked or lost token or hub valid again.

use std::fs;
use std::time::Duration;

use serde_json::json;
use weir_lib::{ErrorCode, HubClient};
use weir_node::{AdminConfig, ClientConfig, LeafHandle};
use weir_sync::{Membership, NodeState, Removal, list_tags};

use crate::backups::{
    accept_epoch, create_backup, remove_disks, restore_cluster, run_backup, run_while_stopped,
};
use crate::stalls::inject_fault;
use crate::support::{Agent, Cluster, TEST_TIMEOUT, collect_field, wait_until};

const SAVE_DISKS: &str = "mkdir snapshots && cp -a cluster/*.data snapshots";
const ROLL_BACK_DISKS: &str =
    "rm -r cluster/*.data cluster/*.position && cp -a snapshots/* cluster";

fn start_cluster(hub_count: usize) -> (Cluster, Agent) {
    let cluster = Cluster::start(hub_count);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("base", "base");
    agent.commit_and_push("Base");
    (cluster, agent)
}

fn create_token(cluster: &Cluster, name: &str) -> ClientConfig {
    let token = (cluster.run_admin_command(&["token", "create", name])).expect_json();
    ClientConfig {
        token: token["token"].as_str().unwrap().to_owned(),
        ..cluster.load_client_config()
    }
}

/// Returns the code with which the hub `name` refuses a request for its status with the token of `config`.
fn get_refusal(config: &ClientConfig, name: &str) -> Option<ErrorCode> {
    let result = HubClient::connect(config, name, TEST_TIMEOUT).and_then(|hub| hub.get_status());
    result.err().map(|error| error.code)
}

pub fn get_membership(cluster: &Cluster, name: &str) -> Membership {
    let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    let hub = HubClient::connect(&admin.client, name, TEST_TIMEOUT).unwrap();
    hub.get_membership().unwrap()
}

fn restore_hub(cluster: &Cluster, name: &str) {
    let config = format!("cluster/{name}.toml");
    run_backup(cluster, &["restore", "backup", "--config", &config]).expect_success();
}

/// Replaces the disk of `hub-3` with the backup, and checks that no hub then accepts `config`.
fn assert_refused_after_restore(cluster: &Cluster, config: &ClientConfig) {
    cluster.stop();
    fs::remove_dir_all(cluster.get_hub("hub-3").data_directory).unwrap();
    restore_hub(cluster, "hub-3");
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
    for name in cluster.list_hub_names() {
        assert_eq!(get_refusal(config, &name), Some(ErrorCode::Unauthenticated));
    }
}

#[test]
fn bootstrap_continues_from_a_backup_on_a_hub_that_the_other_configurations_lack() {
    let (cluster, agent) = start_cluster(2);
    agent.run_json(&["tag", "v1"]);
    let expected_branches = agent.run_json(&["branch", "list"])["branches"].take();
    create_backup(&cluster).expect_success();
    let first_configs = ["hub-1", "hub-2"].map(|name| {
        let path = cluster.get_hub_config(name);
        (fs::read(&path).unwrap(), path)
    });
    (cluster.run_cluster_command(&["add-hub", "hub-3"])).expect_success();
    remove_disks(&cluster, false);
    for (content, path) in first_configs {
        fs::write(path, content).unwrap();
    }
    restore_hub(&cluster, "hub-3");
    let _hubs = ["hub-1", "hub-2", "hub-3"].map(|name| cluster.spawn_hub(name));
    cluster.run_cluster_command(&["bootstrap"]).expect_success();

    let reader = cluster.clone_agent("reader", &["--no-daemon", "--hub", "hub-1"]);
    let tags = reader.run_json(&["tag", "--list"])["tags"].take();
    assert_eq!(collect_field(&tags, "name"), ["v1"]);
    let branches = reader.run_json(&["branch", "list"])["branches"].take();
    assert_eq!(branches[0]["tip"], expected_branches[0]["tip"]);
}

#[test]
fn token_that_the_hubs_have_lost_stays_invalid_when_a_backup_brings_it_back() {
    for command in [
        &["cluster", "rebuild", "--force"],
        &["token", "revoke", "lost"],
    ] {
        let (cluster, _) = start_cluster(3);
        run_while_stopped(&cluster, SAVE_DISKS);
        let lost_config = create_token(&cluster, "lost");
        create_backup(&cluster).expect_success();
        run_while_stopped(&cluster, ROLL_BACK_DISKS);
        cluster.run_cluster_command(&["wait"]).expect_success();
        cluster.run_admin_command(command).expect_success();
        let new_config = create_token(&cluster, "lost");
        assert_refused_after_restore(&cluster, &lost_config);
        assert_eq!(get_refusal(&new_config, "hub-3"), None);
    }
}

#[test]
fn finalize_records_the_tokens_that_the_directory_lacks() {
    let (cluster, _) = start_cluster(3);
    run_while_stopped(&cluster, SAVE_DISKS);
    let lost_config = create_token(&cluster, "lost");
    // Earlier releases kept no such record.
    let _ = fs::remove_dir_all(cluster.get_directory().join("created-tokens"));
    cluster.run_cluster_command(&["finalize"]).expect_success();
    create_backup(&cluster).expect_success();
    run_while_stopped(&cluster, ROLL_BACK_DISKS);
    (cluster.run_cluster_command(&["rebuild", "--force"])).expect_success();
    accept_epoch(&cluster, "backup").expect_success();
    assert_refused_after_restore(&cluster, &lost_config);
}

#[test]
fn commands_that_find_voters_still_repeat_the_revocations_that_the_hubs_have_lost() {
    let (cluster, _) = start_cluster(2);
    let config = create_token(&cluster, "leaked");
    run_while_stopped(&cluster, SAVE_DISKS);
    (cluster.run_admin_command(&["token", "revoke", "leaked"])).expect_success();
    for command in ["bootstrap", "rebuild", "finalize"] {
        run_while_stopped(&cluster, ROLL_BACK_DISKS);
        cluster.run_cluster_command(&["wait"]).expect_success();
        cluster.run_cluster_command(&[command]).expect_success();
        let refusal = get_refusal(&config, "hub-1");
        assert_eq!(refusal, Some(ErrorCode::Unauthenticated), "{command}");
    }
}

#[test]
fn restored_hubs_answer_no_revoked_token_before_bootstrap() {
    check_revoked_token_before_bootstrap(false);
}

#[test]
fn empty_hub_with_its_position_file_answers_no_revoked_token_before_bootstrap() {
    check_revoked_token_before_bootstrap(true);
}

fn check_revoked_token_before_bootstrap(keeps_position_files: bool) {
    let (cluster, _) = start_cluster(2);
    let config = create_token(&cluster, "leaked");
    create_backup(&cluster).expect_success();
    (cluster.run_admin_command(&["token", "revoke", "leaked"])).expect_success();
    remove_disks(&cluster, keeps_position_files);
    restore_hub(&cluster, "hub-1");
    let _hubs = ["hub-1", "hub-2"].map(|name| cluster.spawn_hub(name));
    wait_until("the hubs wait for the command", || {
        let status = cluster.run_cluster_command(&["status"]).expect_json();
        let mut hubs = status["hubs"].as_array().unwrap().iter();
        hubs.all(|hub| hub["detail"].to_string().contains("cluster bootstrap"))
    });
    for name in ["hub-1", "hub-2"] {
        assert_eq!(get_refusal(&config, name), Some(ErrorCode::Recovering));
    }
}

#[test]
fn bootstrap_revokes_a_hub_that_was_removed_after_the_backup() {
    let (cluster, _) = start_cluster(3);
    create_backup(&cluster).expect_success();
    (cluster.run_cluster_command(&["remove-hub", "hub-3"])).expect_success();
    restore_cluster(&cluster);
    let removal = get_membership(&cluster, "hub-1").get_removal("hub-3");
    assert_eq!(removal, Some(Removal::Revoked));
}

#[test]
fn bootstrap_takes_the_backup_from_a_removed_hub_and_then_removes_it_again() {
    let (cluster, _) = start_cluster(3);
    create_backup(&cluster).expect_success();
    let names = ["hub-1", "hub-2", "hub-3"];
    let first_configs = names.map(|name| {
        let path = cluster.get_hub_config(name);
        (fs::read(&path).unwrap(), path)
    });
    let removed_directory = cluster.get_hub("hub-3").data_directory;
    (cluster.run_cluster_command(&["remove-hub", "hub-3"])).expect_success();
    remove_disks(&cluster, false);
    fs::remove_dir_all(&removed_directory).unwrap();
    fs::remove_file(removed_directory.with_extension("position")).unwrap();
    for (content, path) in first_configs {
        fs::write(path, content).unwrap();
    }
    restore_hub(&cluster, "hub-3");
    let _hubs = names.map(|name| cluster.spawn_hub(name));
    cluster.run_cluster_command(&["bootstrap"]).expect_success();

    cluster.wait_for_state("hub-1", NodeState::Serving);
    let removal = get_membership(&cluster, "hub-1").get_removal("hub-3");
    assert_eq!(removal, Some(Removal::Revoked));
    let reader = cluster.clone_agent("reader", &["--no-daemon"]);
    assert_eq!(reader.read_file("base"), "base");
}

fn list_backup_tags(cluster: &Cluster) -> Vec<String> {
    let backup = LeafHandle::open_read_only(&cluster.get_root().join("backup"), None).unwrap();
    let tags = list_tags(backup.store()).unwrap();
    tags.into_iter().map(|tag| tag.name).collect()
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_backup_of_slow_hubs_has_each_acknowledged_tag() {
    let (cluster, agent) = start_cluster(3);
    create_backup(&cluster).expect_success();
    let names = cluster.list_hub_names();
    let delay_flushes = |name| inject_fault(&cluster, name, "fdatasync", "delay_enter=500ms");
    let _tracers = Vec::from_iter(names.iter().map(|name| delay_flushes(name)));
    for tag in ["v1", "v2", "v3"] {
        agent.run_json(&["tag", tag]);
        create_backup(&cluster).expect_success();
        assert_eq!(list_backup_tags(&cluster).last().unwrap(), tag);
    }
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_backup_omits_a_hub_that_hangs_before_it_shows_a_record() {
    let (cluster, agent) = start_cluster(3);
    let status = cluster.run_cluster_command(&["wait"]).expect_json();
    let name = if status["consensus"]["leader"] == "hub-3" {
        "hub-2"
    } else {
        "hub-3"
    };
    let has_unshown_record = || {
        let status = cluster.connect_http(name).unwrap().get_status().unwrap();
        !status.node.consensus.unwrap().unshown_records.is_empty()
    };
    // Only some of the hub's flushes are between storing a record and showing it.
    for attempt in 0..64 {
        let fault = format!("delay_enter=120s:when={}+", 2 + attempt % 8);
        let _tracer = inject_fault(&cluster, name, "fdatasync", &fault);
        std::thread::sleep(Duration::from_millis(300));
        let tag = format!("v{attempt:02}");
        agent.run_json(&["tag", &tag]);
        std::thread::sleep(Duration::from_millis(300));
        if has_unshown_record() {
            create_backup(&cluster).expect_success();
            return assert_eq!(list_backup_tags(&cluster).last(), Some(&tag));
        }
    }
    panic!("no flush hung between the two stages");
}

#[test]
fn update_repairs_a_backup_whose_page_of_tags_is_damaged_in_both_files() {
    let (cluster, agent) = start_cluster(2);
    agent.run_json(&["tag", "MARKER-v1"]);
    for index in 0..3 {
        agent.write_file("file", index.to_string());
        agent.commit_and_push("Edit");
        create_backup(&cluster).expect_success();
    }
    let mut damaged_count = 0;
    for entry in fs::read_dir(cluster.get_root().join("backup/store")).unwrap() {
        let path = entry.unwrap().path();
        let mut content = fs::read(&path).unwrap();
        if let Some(index) = content.windows(6).rposition(|bytes| bytes == b"MARKER") {
            content[index] ^= 0xFF;
            fs::write(path, content).unwrap();
            damaged_count += 1;
        }
    }
    assert!(damaged_count >= 2);
    agent.run_json(&["tag", "v2"]);
    assert_eq!(
        create_backup(&cluster).expect_json()["hubs"],
        json!(["hub-1", "hub-2"])
    );
    assert_eq!(list_backup_tags(&cluster), ["MARKER-v1", "v2"]);
}
