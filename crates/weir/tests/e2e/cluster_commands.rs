//! Only an operator's command starts a group, moves a backup to another epoch, or revokes a hub.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use weir_admin::find_free_addresses;
use weir_lib::{ErrorCode, HubClient};
use weir_node::{AdminConfig, ClientConfig, LeafHandle};
use weir_sync::{NodeState, Removal, list_branch_records};

use crate::backups::{accept_epoch, create_backup, remove_disks, restore_cluster, run_backup};
use crate::support::hubs::ChildProcess;
use crate::support::proxy::{BLOCKED, Network};
use crate::support::{
    Cluster, CommandExt, Signal, TEST_TIMEOUT, build_command, get_string, wait_until,
};

const HUBS: [&str; 2] = ["hub-1", "hub-2"];

fn get_group(cluster: &Cluster) -> Value {
    cluster.run_cluster_command(&["status"]).expect_json()["consensus"].take()
}

fn land_file(cluster: &Cluster, name: &str) -> String {
    let agent = cluster.clone_agent(name, &["--no-daemon"]);
    agent.write_file(name, name);
    agent.commit_and_push(name)
}

fn connect_as_admin(cluster: &Cluster, name: &str) -> HubClient {
    let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    HubClient::connect(&admin.client, name, TEST_TIMEOUT).unwrap()
}

fn get_removal(cluster: &Cluster, hub: &str, removed_name: &str) -> Option<Removal> {
    let membership = connect_as_admin(cluster, hub).get_membership().unwrap();
    membership.get_removal(removed_name)
}

/// Restores the backup on the first of two hubs on new machines, and returns once both wait for a command.
fn start_restored_hubs(cluster: &Cluster) -> [ChildProcess; 2] {
    remove_disks(cluster, false);
    run_backup(
        cluster,
        &["restore", "backup", "--config", "cluster/hub-1.toml"],
    )
    .expect_success();
    let hubs = HUBS.map(|name| cluster.spawn_hub(name));
    wait_until("the hubs wait for a command", || {
        get_group(cluster)["needs_bootstrap"] == true
    });
    hubs
}

#[test]
fn new_cluster_waits_for_a_bootstrap_that_reaches_every_hub() {
    let root = tempfile::tempdir().unwrap();
    let run = |arguments: &str| {
        let mut command = build_command(["--json", "cluster"]);
        command
            .args(arguments.split(' '))
            .args(["--directory", "cluster"]);
        command.current_dir(root.path()).run()
    };
    let addresses = find_free_addresses(2).unwrap();
    let (first, second) = (&addresses[0], &addresses[1]);
    run(&format!("init --hub a={first} b={second}")).expect_success();
    let spawn_hub = |name| {
        let config = root.path().join(format!("cluster/{name}.toml"));
        ChildProcess::spawn(build_command(["hub", "--config"]).arg(config))
    };
    let _first_hub = spawn_hub("a");
    let error = run("bootstrap --timeout 3").expect_error(4, "unavailable");
    assert!(error.to_string().contains("b does not answer"), "{error}");
    let _second_hub = spawn_hub("b");
    wait_until("the hubs wait for a command", || {
        run("status").expect_json()["consensus"]["needs_bootstrap"] == true
    });
    let error = run("wait --timeout 7").expect_error(4, "timeout");
    assert!(
        error.to_string().contains("weir cluster bootstrap"),
        "{error}"
    );

    let group = run("bootstrap").expect_json()["consensus"].take();
    assert_eq!(group["voters"], json!(["a", "b"]));
    assert_eq!(
        run("bootstrap").expect_json()["consensus"]["epoch"],
        group["epoch"]
    );
}

#[test]
fn bootstrap_replaces_no_group_that_has_lost_its_majority() {
    let cluster = Cluster::start(3);
    land_file(&cluster, "base");
    let epoch = get_group(&cluster)["epoch"].take();
    crate::backups::run_while_stopped(&cluster, "rm -r cluster/hub-[12].data");
    wait_until("the loss is confirmed", || {
        get_group(&cluster)["needs_rebuild"] == true
    });
    let error = cluster
        .run_cluster_command(&["bootstrap"])
        .expect_error(1, "invalid_state");
    assert!(
        error.to_string().contains("weir cluster rebuild"),
        "{error}"
    );
    assert_eq!(get_group(&cluster)["epoch"], epoch);
}

#[test]
fn up_does_not_replace_a_lost_repository_with_an_empty_one() {
    let cluster = Cluster::start(2);
    land_file(&cluster, "base");
    remove_disks(&cluster, true);
    cluster
        .run_cluster_command(&["up"])
        .expect_error(1, "invalid_state");
    assert_eq!(get_group(&cluster)["epoch"], 0);
    cluster.run_cluster_command(&["bootstrap"]).expect_success();
    land_file(&cluster, "new");
}

#[test]
fn each_restore_has_a_higher_epoch_although_the_clock_is_behind_them_all() {
    const FUTURE_EPOCH: u64 = 1 << 50;
    let cluster = Cluster::start(2);
    land_file(&cluster, "base");
    create_backup(&cluster).expect_success();
    let reader = cluster.clone_agent("reader", &["--no-daemon"]);
    let counter_path = cluster.get_directory().join("epoch");
    fs::write(&counter_path, "damaged").unwrap();
    cluster
        .run_cluster_command(&["rebuild", "--force"])
        .expect_error(1, "invalid_config");
    // This is what a command with a clock far ahead leaves.
    fs::write(&counter_path, FUTURE_EPOCH.to_string()).unwrap();
    let mut last_epoch = FUTURE_EPOCH;
    for index in 0..3 {
        let _hubs = start_restored_hubs(&cluster);
        let status = cluster.run_cluster_command(&["bootstrap"]).expect_json();
        let epoch = status["consensus"]["epoch"].as_u64().unwrap();
        assert!(epoch > std::mem::replace(&mut last_epoch, epoch));
        let tip = land_file(&cluster, &format!("later-{index}"));
        assert_eq!(reader.run_json(&["pull"])["tips_confirmed"], true);
        assert_eq!(
            reader.run_json(&["branch", "list"])["branches"][0]["tip"],
            tip
        );
    }
}

#[test]
fn token_that_was_revoked_after_the_backup_is_refused_at_every_step_of_a_restore() {
    let cluster = Cluster::start(2);
    let token = cluster.run_admin_command(&["token", "create", "leaked"]);
    let config = ClientConfig {
        token: get_string(&token.expect_json(), "token"),
        ..cluster.load_client_config()
    };
    create_backup(&cluster).expect_success();
    cluster
        .run_admin_command(&["token", "revoke", "leaked"])
        .expect_success();
    let assert_refused = |expected_code| {
        for name in HUBS {
            let result =
                HubClient::connect(&config, name, TEST_TIMEOUT).and_then(|hub| hub.list_branches());
            assert_eq!(result.unwrap_err().code, expected_code);
        }
    };
    let _hubs = start_restored_hubs(&cluster);
    assert_refused(ErrorCode::Recovering);
    cluster.run_cluster_command(&["bootstrap"]).expect_success();
    assert_refused(ErrorCode::Unauthenticated);
}

#[test]
fn backup_keeps_its_records_until_the_new_epoch_is_accepted_and_saves_them_then() {
    let cluster = Cluster::start(2);
    let root = cluster.get_root();
    land_file(&cluster, "base");
    create_backup(&cluster).expect_success();
    let lost_tip = land_file(&cluster, "lost");
    cluster
        .clone_agent("tagger", &["--no-daemon"])
        .run_json(&["tag", "v1", "main"]);
    cluster
        .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
        .expect_success();
    let update = |options: &[&str]| {
        run_backup(
            &cluster,
            &[&["create", "cluster/client.toml", "newer"], options].concat(),
        )
    };
    let old_epoch = update(&[]).expect_json()["epoch"].to_string();
    let list_records = || {
        let leaf = LeafHandle::open_read_only(&root.join("newer"), None).unwrap();
        list_branch_records(leaf.store()).unwrap()
    };
    let old_records = list_records();
    // A backup of an earlier release has no such file.
    let saved_path = root.join(format!("newer/epoch-{old_epoch}.json"));
    fs::remove_file(&saved_path).unwrap();

    restore_cluster(&cluster);
    let new_epoch = get_group(&cluster)["epoch"].to_string();
    let error = update(&[]).expect_error(1, "invalid_state");
    assert!(
        error
            .to_string()
            .contains(&format!("--accept-epoch {new_epoch}")),
        "{error}"
    );
    for epoch in [&old_epoch, "1", &u64::MAX.to_string()] {
        update(&["--accept-epoch", epoch]).expect_error(1, "invalid_state");
    }
    assert_eq!(list_records(), old_records);

    let new_tip = land_file(&cluster, "new");
    for options in [
        &["--accept-epoch", &new_epoch][..],
        &["--accept-epoch", &new_epoch],
        &[],
    ] {
        assert_eq!(
            update(options).expect_json()["epoch"].to_string(),
            new_epoch
        );
    }
    assert_eq!(list_records()[0].get_tip().unwrap().to_string(), new_tip);
    let saved: Value = serde_json::from_slice(&fs::read(saved_path).unwrap()).unwrap();
    assert_eq!(
        [
            &saved["branches"][0]["tip"],
            &saved["branches"][0]["required_checks"],
            &saved["tags"]
        ],
        [
            &json!(lost_tip),
            &json!(["unit"]),
            &json!([{ "name": "v1", "target": lost_tip }])
        ]
    );

    cluster
        .run_cluster_command(&["rebuild", "--force"])
        .expect_success();
    update(&["--accept-epoch", &new_epoch]).expect_error(1, "invalid_state");
    accept_epoch(&cluster, "newer").expect_success();
}

#[test]
fn forced_removal_revokes_no_hub_that_still_acknowledges_pushes_with_an_unreachable_member() {
    let cluster = Cluster::start(5);
    let network = Network::interpose(&cluster);
    cluster.run_cluster_command(&["wait"]).expect_success();
    network.set_rates(BLOCKED, |sender, receiver| {
        HUBS.contains(&sender) != HUBS.contains(&receiver)
    });
    // The operator is on the side of the other three.
    let operator_directory = cluster.get_root().join("operator");
    fs::create_dir(&operator_directory).unwrap();
    let mut admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    for (hub, port) in admin.client.hubs[..2].iter_mut().zip(1..) {
        hub.address = format!("127.0.0.1:{port}");
    }
    admin.save(&operator_directory.join("admin.toml")).unwrap();
    let remove_hub = |options: &[&str]| {
        let mut command = build_command(["--json", "cluster", "remove-hub", "hub-1", "--force"]);
        command
            .args(options)
            .arg("--directory")
            .arg(&operator_directory)
            .run()
    };
    let error = remove_hub(&["--timeout", "10"]).expect_error(4, "timeout");
    assert!(
        error.to_string().contains("hub-2 has not stored"),
        "{error}"
    );
    assert_eq!(
        get_removal(&cluster, "hub-3", "hub-1"),
        Some(Removal::Draining)
    );

    // The push survives the loss of the member's disk, since the draining hub still hands it over.
    let check_in = cluster.push_check_in("hub-2", "on hub-1 and hub-2");
    cluster.kill_hub("hub-2");
    fs::remove_dir_all(cluster.get_hub("hub-2").data_directory).unwrap();
    network.heal();
    let _hub = cluster.spawn_hub("hub-2");
    cluster.wait_for_state("hub-1", NodeState::Removed);
    cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_success();
    cluster.assert_converged(&["hub-2", "hub-3"], &[check_in]);
    assert_eq!(
        get_removal(&cluster, "hub-3", "hub-1"),
        Some(Removal::Revoked)
    );
}

#[test]
fn forced_removal_of_the_silent_member_revokes_both_hubs() {
    let cluster = Cluster::start(5);
    cluster.run_cluster_command(&["wait"]).expect_success();
    HUBS.iter().for_each(|name| cluster.kill_hub(name));
    cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--force", "--timeout", "6"])
        .expect_error(4, "timeout");
    cluster
        .run_cluster_command(&["remove-hub", "hub-2", "--force"])
        .expect_success();
    for name in HUBS {
        assert_eq!(get_removal(&cluster, "hub-3", name), Some(Removal::Revoked));
    }
}

#[test]
fn hub_with_a_leaked_key_is_revoked_beside_a_silent_member() {
    let cluster = Cluster::start(5);
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster.kill_hub("hub-2");
    cluster
        .run_cluster_command(&["remove-hub", "../hub-1", "--force"])
        .expect_error(2, "usage");
    cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--revoke-now"])
        .expect_success();
    assert_eq!(
        get_removal(&cluster, "hub-3", "hub-1"),
        Some(Removal::Revoked)
    );
    land_file(&cluster, "afterwards");
}

#[test]
fn no_command_takes_a_url_for_a_local_path() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    agent.commit_and_push("Start");
    for url in ["s3://bucket/weir", "git@example.com:weir"] {
        for command_line in [
            "backup create ../cluster/client.toml URL",
            "backup restore URL --config ../cluster/hub-1.toml",
            "cluster init --hub a=127.0.0.1:1 b=127.0.0.1:2 --directory URL",
            "token create other --directory ../cluster --output URL",
            "hub --config ../cluster/hub-1.toml --data-directory URL",
            "clone ../cluster/client.toml URL",
            "clone URL other",
            "worktree add URL",
            "verify --data-directory URL",
            "git export URL",
            "-C URL status",
        ] {
            let mut command = build_command(["--json"]);
            command.args(command_line.replace("URL", url).split(' '));
            let error = command
                .current_dir(&agent.directory)
                .run()
                .expect_error(1, "invalid_input");
            assert!(
                error.to_string().contains("is a URL"),
                "{command_line}: {error}"
            );
        }
    }
    assert!(!agent.directory.join("s3:").exists());
}

#[test]
fn administrator_s_command_keeps_its_timeout_beside_paused_hubs() {
    let cluster = Cluster::start(2);
    let signal_hubs = |signal| {
        for name in HUBS {
            cluster.signal_hub(name, signal);
        }
    };
    signal_hubs(Signal::STOP);
    let start_time = Instant::now();
    let outcome = cluster.run_admin_command(&["cluster", "bootstrap", "--timeout", "0.5"]);
    let duration = start_time.elapsed();
    signal_hubs(Signal::CONT);
    assert_eq!(outcome.exit_status, Some(4));
    assert!(duration < Duration::from_secs(3), "it took {duration:?}");
}

#[test]
fn removal_does_not_take_a_hub_for_dead_because_its_timeout_has_passed() {
    let cluster = Cluster::start(3);
    cluster.signal_hub("hub-3", Signal::STOP);
    let outcome =
        cluster.run_cluster_command(&["remove-hub", "hub-3", "--force", "--timeout", "0.5"]);
    cluster.signal_hub("hub-3", Signal::CONT);
    assert_eq!(outcome.exit_status, Some(4));
    cluster.run_cluster_command(&["wait"]).expect_success();
    assert_eq!(cluster.list_hub_names().len(), 3);
}
