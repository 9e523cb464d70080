//! A removal without `--force` leaves no push that depends on the removed hub.

use std::time::Duration;

use weir_format::Lane;
use weir_lib::HubClient;
use weir_node::{AdminConfig, WireClient};
use weir_protocol::{BranchRequest, LockAction, LockRequest};
use weir_sync::{AdminChange, AdminKey, Removal};

use crate::backups::create_backup;
use crate::support::hubs::{block_on, generate_bytes};
use crate::support::proxy::{BLOCKED, Network};
use crate::support::{Cluster, TEST_TIMEOUT, wait_until};

const HOLDERS: [&str; 2] = ["hub-1", "hub-2"];

/// Returns a cluster with an acknowledged push that only [`HOLDERS`] have for minutes.
fn push_behind_slow_link() -> (Cluster, Network) {
    let cluster = Cluster::start(5);
    let network = Network::interpose(&cluster);
    cluster.run_cluster_command(&["wait"]).expect_success();
    network.set_rates(20_000, |sender, receiver| {
        HOLDERS.contains(&sender) && !HOLDERS.contains(&receiver)
    });
    let agent = cluster.clone_pinned_agent("agent", "hub-1");
    agent.write_file("large", generate_bytes("large", 3 << 20));
    agent.run_json(&["commit", "-m", "Add a file", "--branch", "task", "--push"]);
    agent.run_json(&["daemon", "stop"]);
    (cluster, network)
}

#[test]
fn holders_of_a_push_that_die_in_turn_are_neither_removed_nor_omitted_from_a_backup() {
    let (cluster, network) = push_behind_slow_link();
    let remove_hub = |name| cluster.run_cluster_command(&["remove-hub", name, "--timeout", "6"]);
    cluster.kill_hub("hub-1");
    for _ in 0..2 {
        assert_eq!(remove_hub("hub-1").exit_status, Some(4));
    }
    cluster.kill_hub("hub-2");
    create_backup(&cluster).expect_error(4, "unavailable");
    for name in HOLDERS {
        remove_hub(name).expect_error(4, "unavailable");
    }

    network.heal();
    let _hub = cluster.spawn_hub("hub-2");
    cluster.wait_for_state("hub-2", weir_sync::NodeState::Serving);
    cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_success();
    cluster.kill_hub("hub-2");
    assert_eq!(create_backup(&cluster).expect_json()["visible_count"], 1);
}

#[test]
fn dead_hub_is_not_revoked_while_a_draining_one_has_the_last_copy() {
    let (cluster, _network) = push_behind_slow_link();
    let remove_hub = |name| cluster.run_cluster_command(&["remove-hub", name, "--timeout", "8"]);
    assert_eq!(remove_hub("hub-2").exit_status, Some(4));
    cluster.kill_hub("hub-1");
    assert_eq!(remove_hub("hub-1").exit_status, Some(4));
    cluster.kill_hub("hub-2");
    create_backup(&cluster).expect_error(4, "unavailable");
}

#[test]
fn replacement_of_a_live_hub_waits_for_the_lock_of_another_removal() {
    let cluster = Cluster::start(2);
    let config = AdminConfig::load(&cluster.get_directory().join("admin.toml"))
        .unwrap()
        .client;
    // This is the replacement's first step.
    cluster
        .run_cluster_command(&["add-hub", "hub-3"])
        .expect_success();
    cluster.run_cluster_command(&["wait"]).expect_success();
    let send_request = |action| {
        block_on(async {
            let (mut client, _) =
                WireClient::connect(&config, &config.hubs[1], "admin", Lane::Small)
                    .await
                    .unwrap();
            let branches = vec![("weir-hub-removal".to_owned(), None)];
            client
                .ask_leader(BranchRequest::Lock(LockRequest {
                    owner: 1,
                    action,
                    branches,
                }))
                .await
                .unwrap();
        })
    };
    send_request(LockAction::Acquire);
    let error = cluster
        .run_cluster_command(&["replace-hub", "hub-1", "hub-3", "--timeout", "3"])
        .expect_error(4, "timeout");
    assert!(error.to_string().contains("another removal"), "{error}");
    send_request(LockAction::Release);
    cluster
        .run_cluster_command(&["replace-hub", "hub-1", "hub-3"])
        .expect_success();
}

/// Sends hub-1 the first record of the removal of the hub `name`.
fn start_drain(cluster: &Cluster, name: &str) {
    let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    let removal = AdminChange::RemoveHub {
        name: name.to_owned(),
        removal: Removal::Draining,
    };
    let record = AdminKey::from_seed(&admin.admin_private_key).sign_change(&removal);
    cluster.push("hub-1", &[record.unwrap()], false);
}

#[test]
fn revocation_lists_a_draining_hub_that_has_missed_it() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    cluster.run_cluster_command(&["wait"]).expect_success();
    let revoke_token = |name| {
        let outcome = cluster.run_admin_command(&["token", "revoke", name]);
        outcome.expect_json()["pending_hubs"].clone()
    };
    cluster
        .run_admin_command(&["token", "create", "other"])
        .expect_success();
    network.isolate_hub("hub-3");
    start_drain(&cluster, "hub-3");
    let is_pending = |name| {
        revoke_token(name)
            .as_array()
            .unwrap()
            .contains(&"hub-3".into())
    };
    assert!(is_pending("other"));

    network.heal();
    cluster.wait_for_state("hub-3", weir_sync::NodeState::Removed);
    wait_until("hub-3 has the revocation", || !is_pending("other"));
}

#[test]
fn revocation_lists_a_removed_hub_only_while_it_runs() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    cluster.run_cluster_command(&["wait"]).expect_success();
    let old_config = cluster.load_client_config();
    let list_pending_hubs = || {
        let outcome = cluster.run_admin_command(&["token", "revoke", "default"]);
        let names = outcome.expect_json()["pending_hubs"].clone();
        serde_json::from_value::<Vec<String>>(names).unwrap()
    };
    let is_pending = || list_pending_hubs().contains(&"hub-3".into());
    network.isolate_hub("hub-3");
    cluster.kill_hub("hub-3");
    wait_until("the stopped hub is removed", || {
        let outcome = cluster.run_cluster_command(&["remove-hub", "hub-3", "--force"]);
        assert!(matches!(outcome.exit_status, Some(0 | 4)));
        outcome.exit_status == Some(0)
    });
    assert!(!is_pending());

    let hub = cluster.spawn_hub("hub-3");
    wait_until("hub-3 accepts the revoked token", || {
        HubClient::connect(&old_config, "hub-3", Duration::from_secs(10))
            .is_ok_and(|client| client.get_status().is_ok())
    });
    wait_until("hub-3 is pending", is_pending);
    drop(hub);
    assert!(!is_pending());
}

#[test]
fn draining_hub_answers_no_read() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    let check_in = cluster.push_check_in("hub-1", "secret");
    cluster.assert_converged(&cluster.list_hub_names(), std::slice::from_ref(&check_in));
    // With one peer, hub-3 cannot finish its drain.
    network.set_rates(BLOCKED, |sender, receiver| {
        sender != "hub-1" && receiver != "hub-1"
    });
    cluster.push_check_in("hub-3", "later");
    start_drain(&cluster, "hub-3");
    cluster.wait_for_state("hub-3", weir_sync::NodeState::Draining);
    let result = check_in.check_served_by(&cluster.connect_http("hub-3").unwrap());
    assert!(result.is_err_and(|error| error.retryable));
}

#[test]
fn only_peer_of_a_member_is_not_removed() {
    let cluster = Cluster::start(4);
    let network = Network::interpose(&cluster);
    cluster.run_cluster_command(&["wait"]).expect_success();
    network.set_rates(BLOCKED, |sender, receiver| {
        [sender, receiver].contains(&"hub-4") && ![sender, receiver].contains(&"hub-1")
    });
    let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    let hub = HubClient::connect(&admin.client, "hub-4", TEST_TIMEOUT).unwrap();
    wait_until("hub-4 has one connected peer", || {
        let peers = hub.get_status().unwrap().node.peers;
        peers.iter().filter(|peer| peer.release.is_some()).count() == 1
    });
    let remove_hub = || cluster.run_cluster_command(&["remove-hub", "hub-1"]);
    remove_hub().expect_error(4, "unavailable");
    network.heal();
    cluster.run_cluster_command(&["wait"]).expect_success();
    wait_until("hub-4 has reconnected", || {
        let peers = hub.get_status().unwrap().node.peers;
        peers.iter().all(|peer| peer.connected)
    });
    remove_hub().expect_success();
}
