//! Hubs and cluster directories whose list of members is out of date.

use std::fs;

use serde_json::{Value, json};
use weir_lib::{ErrorCode, HubClient};
use weir_sync::NodeState;

use crate::backups::{create_backup, run_backup};
use crate::support::hubs::{CheckIn, block_on, generate_bytes, push_records};
use crate::support::proxy::{BLOCKED, Network};
use crate::support::{
    Cluster, CommandExt, Outcome, TEST_TIMEOUT, build_command, collect_field, get_string,
    wait_until,
};

const FIRST_HUBS: [&str; 2] = ["hub-1", "hub-2"];
const ADDED_HUBS: [&str; 2] = ["hub-3", "hub-4"];

/// Returns a cluster that has grown by [`ADDED_HUBS`], whose first hubs have their original configurations, and the
/// tip of its `main`.
fn start_grown_cluster() -> (Cluster, String) {
    let cluster = Cluster::start(FIRST_HUBS.len());
    let configs = FIRST_HUBS.map(|name| fs::read(cluster.get_hub_config(name)).unwrap());
    for name in ADDED_HUBS {
        cluster
            .run_cluster_command(&["add-hub", name])
            .expect_success();
    }
    for (name, config) in FIRST_HUBS.into_iter().zip(configs) {
        fs::write(cluster.get_hub_config(name), config).unwrap();
    }
    let tip = land_commit(&cluster, "original");
    cluster.run_cluster_command(&["wait"]).expect_success();
    for name in ADDED_HUBS {
        let reader = cluster.clone_agent(&format!("reader-{name}"), &["--hub", name]);
        assert_eq!(reader.run_json(&["pull"])["tips_confirmed"], true);
    }
    (cluster, tip)
}

fn land_commit(cluster: &Cluster, name: &str) -> String {
    let agent = cluster.clone_agent(name, &[]);
    agent.write_file(name, name);
    let id = agent.commit_and_push(name);
    agent.run_json(&["land"]);
    id
}

fn get_confirmed_tip(cluster: &Cluster) -> Value {
    let reader = cluster.clone_agent("last-reader", &[]);
    assert_eq!(reader.run_json(&["pull"])["tips_confirmed"], true);
    reader.run_json(&["branch", "list"])["branches"][0]["tip"].take()
}

fn remove_first_disks(cluster: &Cluster, keeps_position_files: bool) {
    for name in FIRST_HUBS {
        let hub = cluster.get_hub(name);
        if hub.pid.is_some() {
            cluster.kill_hub(name);
        }
        fs::remove_dir_all(hub.data_directory).unwrap();
        if !keeps_position_files {
            fs::remove_file(cluster.get_directory().join(format!("{name}.position"))).unwrap();
        }
    }
}

/// Returns once both first hubs are recovering, with a detail that contains `text`.
fn wait_for_first_hubs(cluster: &Cluster, text: &str) {
    wait_until(&format!("the first hubs report {text:?}"), || {
        let status = cluster.run_cluster_command(&["status"]).expect_json();
        let hubs = &status["hubs"].as_array().unwrap()[..FIRST_HUBS.len()];
        hubs.iter()
            .all(|hub| hub["state"] == "recovering" && hub["detail"].to_string().contains(text))
    });
}

#[test]
fn emptied_first_hubs_wait_for_the_added_hubs_in_their_position_files() {
    let (cluster, tip) = start_grown_cluster();
    cluster.stop();
    remove_first_disks(&cluster, true);
    let _hubs = FIRST_HUBS.map(|name| cluster.spawn_hub(name));
    wait_for_first_hubs(&cluster, "waiting for hub-3, hub-4");
    cluster.restart();
    cluster.run_cluster_command(&["rebuild"]).expect_success();
    assert_eq!(get_confirmed_tip(&cluster), tip);
}

#[test]
fn first_hubs_on_new_machines_learn_of_the_added_hubs_before_they_serve() {
    let (cluster, tip) = start_grown_cluster();
    remove_first_disks(&cluster, false);
    cluster.restart();
    cluster.run_cluster_command(&["rebuild"]).expect_success();
    assert_eq!(get_confirmed_tip(&cluster), tip);
}

#[test]
fn first_hubs_with_old_configurations_form_no_second_cluster() {
    // 0.5.0 wrote this key, and formed a cluster by itself for a day after it.
    for creation_time in [None, Some(weir_node::get_unix_time() as i64)] {
        let (cluster, tip) = start_grown_cluster();
        cluster.stop();
        remove_first_disks(&cluster, false);
        set_creation_time(&cluster, creation_time);
        let _hubs = FIRST_HUBS.map(|name| cluster.spawn_hub(name));
        wait_for_first_hubs(&cluster, "weir cluster bootstrap");
        for command in ["rebuild", "bootstrap"] {
            let error = cluster
                .run_cluster_command(&[command, "--timeout", "3"])
                .expect_error(4, "unavailable");
            assert!(
                error.to_string().contains("hub-3 does not answer"),
                "{error}"
            );
        }
        wait_until("hub-1 has been recovering for 7 s", || {
            let admin = weir_node::AdminConfig::load(&cluster.get_directory().join("admin.toml"));
            let hub = HubClient::connect(&admin.unwrap().client, "hub-1", TEST_TIMEOUT);
            let status = hub.unwrap().get_status().unwrap().node;
            assert_eq!(status.state, NodeState::Recovering);
            status.state_age_seconds > 7.0
        });
        cluster.restart();
        cluster.run_cluster_command(&["rebuild"]).expect_success();
        assert_eq!(get_confirmed_tip(&cluster), tip);
    }
}

#[test]
fn rebuild_starts_a_new_cluster_from_old_configurations() {
    let cluster = Cluster::start(FIRST_HUBS.len());
    remove_first_disks(&cluster, false);
    set_creation_time(&cluster, None);
    let _hubs = FIRST_HUBS.map(|name| cluster.spawn_hub(name));
    wait_for_first_hubs(&cluster, "weir cluster bootstrap");
    let error = cluster
        .run_cluster_command(&["wait", "--timeout", "3"])
        .expect_error(4, "timeout");
    assert!(
        error.to_string().contains("waiting may not suffice"),
        "{error}"
    );
    cluster.run_cluster_command(&["rebuild"]).expect_success();
    let tip = land_commit(&cluster, "first");
    assert_eq!(get_confirmed_tip(&cluster), tip);
}

fn set_creation_time(cluster: &Cluster, unix_time: Option<i64>) {
    for path in FIRST_HUBS.map(|name| cluster.get_hub_config(name)) {
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config.remove("creation_time");
        config.extend(unix_time.map(|time| ("creation_time".to_owned(), time.into())));
        fs::write(path, config.to_string()).unwrap();
    }
}

#[test]
fn hubs_that_were_removed_while_down_acknowledge_nothing_when_they_return() {
    // The hub with the lower name connects first, so each order takes another path.
    for removed_hubs in [FIRST_HUBS, ADDED_HUBS] {
        let cluster = Cluster::start(4);
        let config = cluster.load_client_config();
        removed_hubs.iter().for_each(|name| cluster.kill_hub(name));
        cluster
            .run_cluster_command(&["remove-hub", removed_hubs[0], "--force", "--timeout", "6"])
            .expect_error(4, "timeout");
        for name in removed_hubs.into_iter().rev() {
            cluster
                .run_cluster_command(&["remove-hub", name, "--force"])
                .expect_success();
        }
        let _hubs = removed_hubs.map(|name| cluster.spawn_hub(name));
        for name in removed_hubs {
            let records = CheckIn::generate(name, 1).records;
            wait_until("the removed hub says so", || {
                block_on(push_records(&config, name, &records, true))
                    .is_err_and(|error| error.to_string().contains("was removed"))
            });
        }
    }
}

#[test]
fn emptied_hub_gives_a_revoked_token_no_status() {
    for keeps_position_files in [false, true] {
        let cluster = Cluster::start(3);
        cluster
            .run_admin_command(&["token", "revoke", "default"])
            .expect_success();
        cluster.stop();
        remove_first_disks(&cluster, keeps_position_files);
        let _hubs = FIRST_HUBS.map(|name| cluster.spawn_hub(name));
        wait_for_first_hubs(&cluster, "waiting for hub-3 (");
        let result = cluster.connect_http("hub-1").unwrap().get_status();
        assert_eq!(result.unwrap_err().code, ErrorCode::Recovering);
    }
}

#[test]
fn restored_hub_gives_no_status_to_a_token_that_was_revoked_after_the_backup() {
    let cluster = Cluster::start(2);
    let mut config = cluster.load_client_config();
    let token = cluster.run_admin_command(&["token", "create", "leaked"]);
    config.token = get_string(&token.expect_json(), "token");
    create_backup(&cluster).expect_success();
    cluster
        .run_admin_command(&["token", "revoke", "leaked"])
        .expect_success();
    cluster.stop();
    fs::remove_dir_all(cluster.get_directory().join("hub-1.data")).unwrap();
    run_backup(
        &cluster,
        &["restore", "backup", "--config", "cluster/hub-1.toml"],
    )
    .expect_success();
    let _hub = cluster.spawn_hub("hub-1");
    wait_until("the hub refuses the token", || {
        let result =
            HubClient::connect(&config, "hub-1", TEST_TIMEOUT).and_then(|hub| hub.get_status());
        result.unwrap_err().code == ErrorCode::Recovering
    });
}

fn run_in_copy(cluster: &Cluster, arguments: &[&str]) -> Outcome {
    build_command(["--json", "cluster"])
        .args(arguments)
        .arg("--directory")
        .arg(cluster.get_root().join("copy"))
        .run()
}

#[test]
fn old_copy_of_the_directory_waits_for_added_hubs_and_not_for_removed_ones() {
    let cluster = Cluster::start(3);
    let copy = cluster.get_root().join("copy");
    fs::create_dir(&copy).unwrap();
    fs::copy(
        cluster.get_directory().join("admin.toml"),
        copy.join("admin.toml"),
    )
    .unwrap();
    cluster
        .run_cluster_command(&["replace-hub", "hub-1", "hub-4"])
        .expect_success();
    let status = run_in_copy(&cluster, &["wait"]).expect_json();
    assert_eq!(
        status["consensus"]["voters"],
        json!(["hub-2", "hub-3", "hub-4"])
    );

    cluster.kill_hub("hub-4");
    let error = run_in_copy(&cluster, &["wait", "--timeout", "0.2"]).expect_error(4, "timeout");
    assert!(
        error.to_string().contains("hub-4 is unreachable"),
        "{error}"
    );
    let status = run_in_copy(&cluster, &["status"]).expect_json();
    assert!(collect_field(&status["hubs"], "name").contains(&"hub-4".to_owned()));
}

#[test]
fn concurrent_removals_from_two_copies_of_the_directory_leave_two_hubs() {
    let cluster = Cluster::start(3);
    cluster.run_cluster_command(&["wait"]).expect_success();
    let copy = cluster.get_root().join("copy");
    fs::create_dir(&copy).unwrap();
    fs::copy(
        cluster.get_directory().join("admin.toml"),
        copy.join("admin.toml"),
    )
    .unwrap();
    // Both commands wait for these locks, and so start together.
    let locks = [cluster.get_directory(), copy]
        .map(|path| weir_node::lock_directory(&path, TEST_TIMEOUT).unwrap());
    let mut exit_statuses = std::thread::scope(|scope| {
        let removals = [
            scope.spawn(|| cluster.run_cluster_command(&["remove-hub", "hub-1"])),
            scope.spawn(|| run_in_copy(&cluster, &["remove-hub", "hub-2"])),
        ];
        std::thread::sleep(std::time::Duration::from_millis(500));
        drop(locks);
        removals.map(|removal| removal.join().unwrap().exit_status)
    });
    exit_statuses.sort();
    assert_eq!(exit_statuses, [Some(0), Some(1)]);
    cluster.push_check_in("hub-3", "after");
}

#[test]
fn old_copy_of_the_directory_protects_a_branch_through_an_added_leader() {
    let cluster = Cluster::start(3);
    let status = cluster.run_cluster_command(&["wait"]).expect_json();
    let leader = get_string(&status["consensus"], "leader");
    let mut admin =
        weir_node::AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    admin.client.hubs.retain(|hub| hub.name != leader);
    let copy = cluster.get_root().join("copy");
    fs::create_dir(&copy).unwrap();
    admin.save(&copy.join("admin.toml")).unwrap();
    build_command(["--json", "branch", "protect", "release", "--directory"])
        .arg(copy)
        .run()
        .expect_success();
}

#[test]
fn wait_lasts_until_the_pushes_of_a_removed_hub_have_a_second_copy() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    network.set_rates(20_000, |_, receiver| receiver == "hub-3");
    let agent = cluster.clone_pinned_agent("agent", "hub-1");
    agent.write_file("large", generate_bytes("large", 3 << 20));
    agent.run_json(&["commit", "-m", "Add a file", "--branch", "task", "--push"]);
    cluster.kill_hub("hub-1");
    cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--force"])
        .expect_success();
    wait_until("only the copy is awaited", || {
        let error = cluster
            .run_cluster_command(&["wait", "--timeout", "1"])
            .expect_error(4, "timeout");
        error.to_string().contains("hub-2 has the only copy")
    });
    network.heal();
    cluster.run_cluster_command(&["wait"]).expect_success();
}

/// Returns a cluster in which only the dead hub-1 and the isolated hub-2 hold the returned push.
fn isolate_last_holder() -> (Cluster, Network, CheckIn) {
    let cluster = Cluster::start(5);
    let network = Network::interpose(&cluster);
    cluster.run_cluster_command(&["wait"]).expect_success();
    network.set_rates(BLOCKED, |sender, receiver| {
        FIRST_HUBS.contains(&sender) != FIRST_HUBS.contains(&receiver)
    });
    let check_in = cluster.push_check_in("hub-2", "on hub-1 and hub-2");
    wait_until("hub-1 has reported the push", || {
        let status = cluster.connect_http("hub-2").unwrap().get_status().unwrap();
        status.node.sole_copy_batch_count == 0
    });
    cluster.kill_hub("hub-1");
    cluster.wait_for_state("hub-2", NodeState::Isolated);
    wait_until("the other hubs have a leader", || {
        let status = cluster.connect_http("hub-3").unwrap().get_status().unwrap();
        let leader = status.node.consensus.unwrap().leader;
        leader.is_some_and(|name| !FIRST_HUBS.contains(&name.as_str()))
    });
    (cluster, network, check_in)
}

#[test]
fn dead_hub_is_not_removed_while_another_is_cut_off() {
    let (cluster, _network, _) = isolate_last_holder();
    let error = cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_error(4, "unavailable");
    assert!(error.to_string().contains("hub-2 is isolated"), "{error}");
}

#[test]
fn isolated_hub_with_the_last_copy_of_a_push_is_not_removed() {
    let (cluster, network, check_in) = isolate_last_holder();
    cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--force"])
        .expect_success();
    for _ in 0..2 {
        let outcome = cluster.run_cluster_command(&["remove-hub", "hub-2", "--timeout", "5"]);
        assert_eq!(outcome.exit_status, Some(4));
    }
    network.heal();
    cluster
        .run_cluster_command(&["remove-hub", "hub-2"])
        .expect_success();
    check_in
        .check_served_by(&cluster.connect_http("hub-3").unwrap())
        .unwrap();
}

#[test]
fn hub_that_stops_while_it_drains_the_last_copy_of_a_push_is_not_removed() {
    let cluster = Cluster::start(5);
    let network = Network::interpose(&cluster);
    cluster.run_cluster_command(&["wait"]).expect_success();
    network.set_rates(20_000, |sender, receiver| {
        FIRST_HUBS.contains(&sender) && !FIRST_HUBS.contains(&receiver)
    });
    let agent = cluster.clone_pinned_agent("agent", "hub-1");
    agent.write_file("large", generate_bytes("large", 3 << 20));
    let commit = agent.run_json(&["commit", "-m", "Add a file", "--branch", "task", "--push"]);
    agent.run_json(&["daemon", "stop"]);
    cluster.kill_hub("hub-1");
    cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--force"])
        .expect_success();
    let remove_hub = || cluster.run_cluster_command(&["remove-hub", "hub-2", "--timeout", "8"]);
    std::thread::scope(|scope| {
        let removal = scope.spawn(remove_hub);
        cluster.wait_for_state("hub-2", NodeState::Draining);
        cluster.kill_hub("hub-2");
        assert_eq!(removal.join().unwrap().exit_status, Some(4));
    });
    remove_hub().expect_error(4, "unavailable");
    network.heal();
    cluster.restart();
    cluster
        .run_cluster_command(&["remove-hub", "hub-2"])
        .expect_success();
    cluster
        .clone_agent("reader", &[])
        .run_json(&["wait", &get_string(&commit, "id")]);
}

#[test]
fn backup_fails_while_an_isolated_hub_has_the_last_copy_of_a_push() {
    let (cluster, network, _) = isolate_last_holder();
    cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--force"])
        .expect_success();
    create_backup(&cluster).expect_error(4, "unavailable");
    cluster.kill_hub("hub-2");
    let _hub = cluster.spawn_hub("hub-2");
    cluster.wait_for_state("hub-2", NodeState::Recovering);
    create_backup(&cluster).expect_error(4, "unavailable");
    network.heal();
    cluster.run_cluster_command(&["wait"]).expect_success();
    network.isolate_hub("hub-2");
    cluster.wait_for_state("hub-2", NodeState::Isolated);
    assert_eq!(create_backup(&cluster).expect_json()["visible_count"], 1);
}

#[test]
fn backup_succeeds_beside_a_recovering_hub_after_a_clean_removal() {
    // A round misses the fault if hub-3 writes its position file between the push and the kill.
    for _ in 0..10 {
        let cluster = Cluster::start(4);
        let network = Network::interpose(&cluster);
        // `remove-hub` rewrites this file, which has the addresses of the proxies.
        let config_path = cluster.get_hub_config("hub-3");
        let config = std::fs::read(&config_path).unwrap();
        for arguments in [&["wait"][..], &["remove-hub", "hub-4"], &["wait"]] {
            cluster.run_cluster_command(arguments).expect_success();
        }
        std::fs::write(config_path, config).unwrap();
        let [writer, reader] = ["hub-2", "hub-3"].map(|hub| {
            cluster.clone_agent(&format!("agent-{hub}"), &["--no-daemon", "--hub", hub])
        });
        writer.write_file("file", "content");
        writer.commit_and_push("Start");
        reader.run_json(&["pull"]);
        cluster.kill_hub("hub-3");
        network.isolate_hub("hub-3");
        let _hub = cluster.spawn_hub("hub-3");
        cluster.wait_for_state("hub-3", NodeState::Recovering);
        let outcome = create_backup(&cluster);
        assert!(
            !String::from_utf8_lossy(&outcome.stdout)
                .contains("hub-3 does not serve, and may hold the only copy"),
            "a recovering hub without unique data stops backups"
        );
        assert_eq!(outcome.expect_json()["visible_count"], 1);
    }
}

#[test]
fn live_hub_is_removed_beside_an_isolated_voter() {
    let cluster = Cluster::start(5);
    let network = Network::interpose(&cluster);
    cluster.run_cluster_command(&["wait"]).expect_success();
    network.isolate_hub("hub-5");
    cluster.wait_for_state("hub-5", NodeState::Isolated);
    cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_success();
}

#[test]
fn isolated_hub_is_pending_after_a_change_of_policy() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    let status = cluster.run_cluster_command(&["wait"]).expect_json();
    let name = if status["consensus"]["leader"] == "hub-3" {
        "hub-2"
    } else {
        "hub-3"
    };
    wait_until("the hub shows that main is protected", || {
        let list = cluster.connect_http(name).unwrap().list_branches().unwrap();
        !list.branches.is_empty()
    });
    network.isolate_hub(name);
    let result = cluster
        .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
        .expect_json();
    assert!(
        result["pending_hubs"]
            .as_array()
            .unwrap()
            .contains(&json!(name)),
        "{result}"
    );
}

#[test]
fn new_cluster_ignores_the_position_files_of_another() {
    let [old_cluster, cluster] = [(); 2].map(|()| Cluster::start(FIRST_HUBS.len()));
    land_commit(&old_cluster, "old");
    old_cluster.stop();
    cluster.stop();
    remove_first_disks(&cluster, true);
    for name in FIRST_HUBS.map(|name| format!("{name}.position")) {
        fs::copy(
            old_cluster.get_directory().join(&name),
            cluster.get_directory().join(&name),
        )
        .unwrap();
    }
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
}
