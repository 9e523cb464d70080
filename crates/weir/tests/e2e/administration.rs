//! The `cluster`, `token` and `backup` commands, on running clusters.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde_json::Value;
use weir_node::{ClientConfig, HubConfig, NodeError};
use weir_sync::{ErrorCode, NodeState};

use crate::support::hubs::{BackgroundLoad, CheckIn, block_on, damage_stored_blob, push_records};
use crate::support::proxy::Network;
use crate::support::{
    Cluster, CommandExt, Outcome, Signal, build_command, collect_field, get_string, wait_until,
};

const HUBS: [&str; 3] = ["hub-1", "hub-2", "hub-3"];

fn run_in(directory: &Path, arguments: &[&str]) -> Outcome {
    build_command(["--json"])
        .args(arguments)
        .current_dir(directory)
        .run()
}

fn run_token_command(cluster: &Cluster, arguments: &[&str]) -> Outcome {
    run_in(
        cluster.get_root(),
        &[&["token"], arguments, &["--directory", "cluster"]].concat(),
    )
}

/// Pushes one check-in with `token` to each hub, and asserts that each ends with `expected_code`.
#[track_caller]
fn assert_push_results(cluster: &Cluster, token: &str, expected_code: Option<ErrorCode>) {
    let config = ClientConfig {
        token: token.to_owned(),
        ..cluster.load_client_config()
    };
    for name in cluster.list_hub_names() {
        wait_until("the hub gives a final answer", || {
            let code = match block_on(push_records(
                &config,
                &name,
                &CheckIn::generate(token, 1).records,
                true,
            )) {
                Ok(_) => None,
                Err(NodeError::Refused(error)) if !error.code.is_retryable() => Some(error.code),
                Err(_) => return false,
            };
            assert_eq!(code, expected_code, "at {name}");
            true
        });
    }
}

fn get_hub_states(status: &Value) -> Vec<String> {
    let names = collect_field(&status["hubs"], "name").into_iter();
    names
        .zip(collect_field(&status["hubs"], "state"))
        .map(|(name, state)| format!("{name} {state}"))
        .collect()
}

#[test]
fn cluster_up_restarts_only_stopped_hubs_and_down_keeps_the_data() {
    let cluster = Cluster::start(3);
    let check_in = cluster.push_check_in("hub-1", "kept");
    let pid = cluster.get_hub("hub-1").pid;
    cluster.kill_hub("hub-2");
    let status = cluster.run_cluster_command(&["status"]).expect_json();
    assert_eq!(
        (&status["hubs"][1]["state"], &status["hubs"][1]["pid"]),
        (&"stopped".into(), &Value::Null)
    );
    cluster.restart();
    assert_eq!(cluster.get_hub("hub-1").pid, pid);
    cluster
        .run_cluster_command(&["up", "--hubs", "4"])
        .expect_error(1, "invalid_state");
    cluster.signal_hub("hub-3", Signal::STOP);
    let status = cluster.run_cluster_command(&["down"]).expect_json();
    assert_eq!(collect_field(&status["hubs"], "state"), ["stopped"; 3]);
    cluster.restart();
    cluster.assert_converged(&HUBS, &[check_in]);
}

#[test]
fn cluster_up_reports_why_a_hub_cannot_start() {
    let cluster = Cluster::start(2);
    cluster.stop();
    let data_directory = cluster.get_hub("hub-2").data_directory;
    fs::remove_dir_all(&data_directory).unwrap();
    fs::write(&data_directory, "not a directory").unwrap();
    let error = cluster.run_cluster_command(&["up"]).expect_error(1, "io");
    assert!(
        get_string(&error, "message").contains("hub-2.data"),
        "{error}"
    );
}

#[test]
fn cluster_init_writes_private_files_and_never_overwrites_them() {
    let root = tempfile::tempdir().unwrap();
    let init = |hubs: &[&str]| {
        run_in(
            root.path(),
            &[&["cluster", "init", "--directory", "keys", "--hub"], hubs].concat(),
        )
    };
    init(&["a=127.0.0.1:7001"]).expect_error(1, "invalid_input");
    init(&["a=127.0.0.1:7001", "client=127.0.0.1:7002"]).expect_error(1, "invalid_input");
    init(&["a=127.0.0.1:7001", "b"]).expect_error(2, "usage");
    assert!(!root.path().join("keys").exists());
    let hubs = ["a=127.0.0.1:7001", "--hub", "b=localhost:7002"];
    assert_eq!(
        collect_field(&init(&hubs).expect_json()["hubs"], "name"),
        ["a", "b"]
    );
    let read_files = || {
        ["a", "b", "admin", "client"].map(|name| {
            let path = root.path().join(format!("keys/{name}.toml"));
            assert_eq!(
                fs::metadata(&path).unwrap().permissions().mode() & 0o777,
                0o600
            );
            fs::read_to_string(path).unwrap()
        })
    };
    let files = read_files();
    init(&hubs).expect_error(1, "already_exists");
    assert_eq!(read_files(), files);
    assert!(
        !files[0].contains("weir_") && !files[3].contains("PRIVATE KEY"),
        "a file has another's secret"
    );
}

#[test]
fn tokens_are_created_limited_and_revoked_on_every_hub_under_load() {
    let cluster = Cluster::start(3);
    let load = BackgroundLoad::start(&cluster);
    let create = |arguments: &[&str]| {
        get_string(
            &run_token_command(&cluster, &[&["create"], arguments].concat()).expect_json(),
            "token",
        )
    };
    let (writer, reader) = (create(&["writer"]), create(&["reader", "--read-only"]));
    let expiring = create(&["expiring", "--expires-in", "1s"]);
    run_token_command(&cluster, &["create", "writer"]).expect_error(1, "already_exists");
    assert_push_results(&cluster, &writer, None);
    assert_push_results(&cluster, &reader, Some(ErrorCode::PermissionDenied));
    let agent = cluster.clone_with_config(
        "reader",
        &ClientConfig {
            token: reader,
            ..cluster.load_client_config()
        },
    );
    agent.write_file("file", "refused");
    agent
        .try_json(&["commit", "-m", "refused", "--push"])
        .expect_error(1, "forbidden");

    cluster.kill_hub("hub-3");
    assert_eq!(
        run_token_command(&cluster, &["revoke", "writer"]).expect_json()["pending_hubs"][0],
        "hub-3"
    );
    run_token_command(&cluster, &["revoke", "reader"]).expect_success();
    run_token_command(&cluster, &["revoke", "admin"]).expect_error(1, "invalid_input");
    run_token_command(&cluster, &["revoke", "nobody"]).expect_error(1, "not_found");
    cluster.restart();
    assert_push_results(&cluster, &writer, Some(ErrorCode::Unauthenticated));
    agent.try_json(&["pull"]).expect_error(1, "unauthenticated");
    wait_until("the token has expired", || {
        let tokens = run_token_command(&cluster, &["list"]).expect_json()["tokens"].take();
        assert_eq!(
            collect_field(&tokens, "name"),
            ["admin", "default", "expiring", "reader", "writer"]
        );
        collect_field(&tokens, "state") == ["active", "active", "expired", "revoked", "revoked"]
    });
    assert_push_results(&cluster, &expiring, Some(ErrorCode::Unauthenticated));
    cluster.assert_converged(&HUBS, &load.finish());
}

#[test]
fn every_hub_is_replaced_under_load_and_a_leaf_follows() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let load = BackgroundLoad::start(&cluster);
    let change_hubs = |arguments: &[&str]| {
        let status = cluster.run_cluster_command(arguments).expect_json();
        load.wait_for_progress();
        agent.run_json(&["pull"]);
        collect_field(&status["hubs"], "name")
    };
    cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_error(1, "invalid_state");
    assert_eq!(
        change_hubs(&["add-hub", "hub-3"]),
        ["hub-1", "hub-2", "hub-3"]
    );
    assert_eq!(change_hubs(&["remove-hub", "hub-1"]), ["hub-2", "hub-3"]);
    assert_eq!(
        change_hubs(&["replace-hub", "hub-2", "hub-4"]),
        ["hub-3", "hub-4"]
    );
    cluster.kill_hub("hub-3");
    assert_eq!(
        change_hubs(&["replace-hub", "hub-3", "hub-5"]),
        ["hub-4", "hub-5"]
    );
    assert_eq!(
        change_hubs(&["replace-hub", "hub-3", "hub-5"]),
        ["hub-4", "hub-5"]
    );
    cluster
        .run_cluster_command(&["add-hub", "hub-1"])
        .expect_error(1, "invalid_input");
    cluster
        .run_cluster_command(&["remove-hub", "hub-9"])
        .expect_error(1, "not_found");

    let check_ins = load.finish();
    cluster.assert_converged(&["hub-4", "hub-5"], &check_ins);
    agent.kill_daemon();
    agent.write_file("file", "after every hub has changed");
    let mut hubs = agent.run_json(&["commit", "-m", "after", "--push"])["acknowledged_by"].take();
    hubs.as_array_mut().unwrap().sort_by_key(Value::to_string);
    assert_eq!(hubs, serde_json::json!(["hub-4", "hub-5"]));
}

#[test]
fn added_hub_does_not_overwrite_the_configuration_of_a_token() {
    let cluster = Cluster::start(2);
    cluster.clone_with_token("ci", &[]);
    let config_path = cluster.get_directory().join("ci.toml");
    let expected_content = fs::read(&config_path).unwrap();
    for arguments in [&["add-hub", "ci"][..], &["replace-hub", "hub-1", "ci"]] {
        let outcome = cluster.run_cluster_command(arguments);
        outcome.expect_error(1, "already_exists");
        assert_eq!(fs::read(&config_path).unwrap(), expected_content);
    }
    assert_eq!(cluster.list_hub_names(), ["hub-1", "hub-2"]);
}

/// The operator starts the processes, as on real machines. The new hub takes the dead one's address.
#[test]
fn dead_hub_is_replaced_at_its_address_and_a_lost_config_is_issued_again() {
    let cluster = Cluster::start(3);
    let check_in = cluster.push_check_in("hub-1", "before");
    let replacement = format!("hub-4={}", cluster.load_client_config().hubs[0].address);
    cluster
        .run_cluster_command(&["add-hub", &replacement])
        .expect_error(1, "invalid_input");
    cluster.kill_hub("hub-1");
    cluster
        .run_cluster_command(&["replace-hub", "hub-1", &replacement])
        .expect_success();
    fs::remove_file(cluster.get_hub_config("hub-4")).unwrap();
    cluster
        .run_cluster_command(&["add-hub", &replacement])
        .expect_success();
    let _hub = cluster.spawn_hub("hub-4");
    cluster.assert_converged(
        &["hub-2", "hub-3", "hub-4"],
        &[check_in, cluster.push_check_in("hub-4", "after")],
    );
}

#[test]
fn leaf_that_is_ahead_of_a_restored_cluster_keeps_working() {
    let cluster = Cluster::start(2);
    let root = cluster.get_root();
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("saved", "in the backup");
    agent.commit_and_push("saved");
    run_in(root, &["backup", "create", "cluster/client.toml", "backup"]).expect_success();
    agent.write_file("lost", "only on the leaf");
    agent.commit_and_push("lost");
    agent.run_json(&["pull"]);
    cluster.stop();
    for name in cluster.list_hub_names() {
        fs::remove_dir_all(cluster.get_hub(&name).data_directory).unwrap();
    }
    run_in(
        root,
        &[
            "backup",
            "restore",
            "backup",
            "--config",
            "cluster/hub-1.toml",
        ],
    )
    .expect_success();
    cluster.restart();

    agent.write_file("new", "after the restore");
    agent.commit_and_push("new");
    let other_agent = cluster.clone_agent("other", &[]);
    assert_eq!(other_agent.read_file("lost"), "only on the leaf");
    // The two commits that the restored tip lacks get a landing manifest.
    assert_eq!(other_agent.run_json(&["status"])["visible_count"], 4);
}

#[test]
fn removed_hub_is_stopped_only_after_two_others_hold_its_data() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    network.isolate_hub("hub-3");
    let check_in = cluster.push_check_in("hub-1", "on hub-1 and hub-2");
    cluster.run_cluster_command(&["remove-hub", "hub-1", "--timeout", "2"]);
    let status = cluster.run_cluster_command(&["status"]).expect_json();
    assert_eq!(get_hub_states(&status)[0], "hub-1 draining");
    network.heal();
    cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_success();
    cluster.kill_hub("hub-2");
    check_in
        .check_served_by(&cluster.connect_http("hub-3").unwrap())
        .unwrap();
}

#[test]
fn removed_hub_that_restarts_hands_over_the_only_copy() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    network.isolate_hub("hub-2");
    let check_in = cluster.push_check_in("hub-3", "on hub-1 and hub-3");
    cluster.run_cluster_command(&["remove-hub", "hub-3", "--timeout", "2"]);
    let status = cluster.run_cluster_command(&["status"]).expect_json();
    assert!(get_hub_states(&status).contains(&"hub-3 draining".to_owned()));
    cluster.kill_hub("hub-3");
    cluster.kill_hub("hub-1");
    fs::remove_dir_all(cluster.get_hub("hub-1").data_directory).unwrap();
    network.heal();
    cluster.restart();
    cluster
        .run_cluster_command(&["remove-hub", "hub-3"])
        .expect_success();
    for name in ["hub-1", "hub-2"] {
        check_in
            .check_served_by(&cluster.connect_http(name).unwrap())
            .unwrap();
    }
}

#[test]
fn hub_that_is_cut_off_from_its_peers_is_removed() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    let check_in = cluster.push_check_in("hub-1", "before");
    network.isolate_hub("hub-1");
    cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_success();
    cluster.kill_hub("hub-2");
    check_in
        .check_served_by(&cluster.connect_http("hub-3").unwrap())
        .unwrap();
}

#[test]
fn result_of_a_removal_omits_the_hub_although_an_isolated_one_still_lists_it() {
    let cluster = Cluster::start(5);
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster.kill_hub("hub-1");
    // hub-1 dials its peers, so wrong addresses isolate it. With another key, it also ignores the command.
    let mut config = HubConfig::load(&cluster.get_hub_config("hub-1")).unwrap();
    let silent_listeners = [(); 4].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    for (peer, listener) in config.hubs[1..].iter_mut().zip(&silent_listeners) {
        peer.address = listener.local_addr().unwrap().to_string();
    }
    config.admin_public_key = weir_sync::AdminKey::from_seed(&[0; 32]).get_public_key();
    config.save(&cluster.get_hub_config("hub-1")).unwrap();
    let _hub = cluster.spawn_hub("hub-1");
    cluster.wait_for_state("hub-1", NodeState::Recovering);
    let hub = cluster.connect_http("hub-1").unwrap();

    let status = cluster
        .run_cluster_command(&["remove-hub", "hub-2", "--revoke-now"])
        .expect_json();
    let peers = hub.get_status().unwrap().node.peers;
    assert!(peers.iter().any(|peer| peer.name == "hub-2"));
    assert_eq!(
        collect_field(&status["hubs"], "name"),
        ["hub-1", "hub-3", "hub-4", "hub-5"]
    );
}

#[test]
fn command_that_times_out_behind_another_is_retryable() {
    let cluster = Cluster::start(2);
    fs::create_dir(cluster.get_root().join("backup")).unwrap();
    for (directory, arguments) in [
        (
            "cluster",
            &["token", "create", "new", "--directory", "cluster"][..],
        ),
        (
            "backup",
            &["backup", "create", "cluster/client.toml", "backup"],
        ),
    ] {
        let lock = fs::File::open(cluster.get_root().join(directory)).unwrap();
        lock.lock().unwrap();
        run_in(
            cluster.get_root(),
            &[arguments, &["--timeout", "1"]].concat(),
        )
        .expect_error(4, "timeout");
        lock.unlock().unwrap();
        run_in(cluster.get_root(), arguments).expect_success();
    }
}

#[test]
fn dead_hub_is_not_removed_while_another_is_down() {
    let cluster = Cluster::start(4);
    cluster.kill_hub("hub-1");
    cluster.kill_hub("hub-2");
    cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_error(4, "unavailable");
    let error = cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--force", "--timeout", "8"])
        .expect_error(4, "timeout");
    assert!(
        error.to_string().contains("hub-2 has not stored"),
        "{error}"
    );
    let _hub = cluster.spawn_hub("hub-2");
    let status = cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--force"])
        .expect_json();
    assert_eq!(
        collect_field(&status["hubs"], "name"),
        ["hub-2", "hub-3", "hub-4"]
    );
}

#[test]
fn one_of_two_running_hubs_is_not_removed_without_force() {
    let cluster = Cluster::start(3);
    cluster.kill_hub("hub-3");
    cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--timeout", "5"])
        .expect_error(4, "unavailable");
    cluster.push_check_in("hub-1", "after the refusal");
}

#[test]
fn dead_hub_is_replaced_beside_a_draining_one() {
    let cluster = Cluster::start(3);
    let check_in = cluster.push_check_in("hub-1", "before");
    cluster.kill_hub("hub-3");
    cluster.run_cluster_command(&["remove-hub", "hub-1", "--force", "--timeout", "2"]);
    // If hub-1 has acknowledged its own removal, only `admin.toml` still lists it.
    wait_until("hub-1 is draining", || {
        let status = cluster.run_cluster_command(&["status"]).expect_json();
        get_hub_states(&status).contains(&"hub-1 draining".to_owned())
    });
    // No second member can acknowledge the first step of this removal.
    cluster.run_cluster_command(&["replace-hub", "hub-3", "hub-4", "--timeout", "6"]);
    cluster
        .run_cluster_command(&["replace-hub", "hub-3", "hub-4"])
        .expect_success();
    let admin = weir_node::AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    admin.client.find_hub("hub-1").unwrap();
    let status = cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_json();
    assert_eq!(get_hub_states(&status), ["hub-2 serving", "hub-4 serving"]);
    check_in
        .check_served_by(&cluster.connect_http("hub-4").unwrap())
        .unwrap();
    cluster.push_check_in("hub-4", "after");
}

#[test]
fn online_backup_restores_a_cluster_that_lost_every_disk() {
    let cluster = Cluster::start(3);
    let root = cluster.get_root();
    run_token_command(
        &cluster,
        &["create", "backup", "--read-only", "--output", "backup.toml"],
    )
    .expect_success();
    let revoked = get_string(
        &run_token_command(&cluster, &["create", "revoked"]).expect_json(),
        "token",
    );
    run_token_command(&cluster, &["revoke", "revoked"]).expect_success();
    let load = BackgroundLoad::start(&cluster);
    let create_backup =
        || run_in(root, &["backup", "create", "backup.toml", "backup"]).expect_json();
    let first_count = create_backup()["visible_count"].as_u64().unwrap();
    load.wait_for_progress();
    let check_ins = load.finish();
    assert!(create_backup()["visible_count"].as_u64().unwrap() > first_count);
    assert!(
        !fs::read_to_string(root.join("backup/config.toml"))
            .unwrap()
            .contains("weir_")
    );

    let restore = || {
        run_in(
            root,
            &[
                "backup",
                "restore",
                "backup",
                "--config",
                "cluster/hub-2.toml",
            ],
        )
    };
    restore().expect_error(1, "io");
    cluster.stop();
    restore().expect_error(1, "already_exists");
    HUBS.iter()
        .for_each(|name| fs::remove_dir_all(cluster.get_hub(name).data_directory).unwrap());
    restore().expect_success();
    cluster.restart();
    cluster.assert_converged(&HUBS, &check_ins);
    assert_push_results(&cluster, &revoked, Some(ErrorCode::Unauthenticated));
    cluster.wait_for_state("hub-1", NodeState::Serving);
    cluster.push_check_in("hub-1", "afterwards");
}

#[test]
fn damaged_or_foreign_backup_is_not_restored() {
    let cluster = Cluster::start(2);
    let root = cluster.get_root();
    let check_in = cluster.push_check_in("hub-1", "saved");
    run_in(root, &["backup", "create", "cluster/client.toml", "backup"]).expect_success();
    run_in(
        root,
        &["backup", "create", "cluster/client.toml", "cluster"],
    )
    .expect_error(1, "already_exists");
    run_in(
        root,
        &[
            "cluster",
            "init",
            "--directory",
            "other",
            "--hub",
            "a=127.0.0.1:1",
            "b=127.0.0.1:2",
        ],
    )
    .expect_success();
    run_in(
        root,
        &["backup", "restore", "backup", "--config", "other/a.toml"],
    )
    .expect_error(1, "incompatible");

    damage_stored_blob(&root.join("backup/store"), &check_in.files[0].1, |bytes| {
        bytes[0] ^= 1
    });
    let arguments = [
        "backup",
        "restore",
        "backup",
        "--config",
        "cluster/hub-1.toml",
        "--data-directory",
        "restored",
    ];
    run_in(root, &arguments).expect_error(1, "verification_failed");
    assert_eq!(fs::read_dir(root.join("restored")).unwrap().count(), 0);
}

#[test]
fn backup_pulls_from_hubs_that_its_configuration_does_not_list() {
    let cluster = Cluster::start(2);
    let root = cluster.get_root();
    fs::copy(cluster.get_client_config(), root.join("old.toml")).unwrap();
    cluster
        .run_cluster_command(&["add-hub", "hub-3"])
        .expect_success();
    for _ in 0..2 {
        let result = run_in(root, &["backup", "create", "old.toml", "backup"]).expect_json();
        assert_eq!(result["hubs"], serde_json::json!(HUBS));
    }
}

#[test]
fn reopened_leaf_can_query_a_hub_that_joined_after_its_clone() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    cluster
        .run_cluster_command(&["add-hub", "hub-3"])
        .expect_success();
    let query_new_hub = || agent.try_json(&["status", "--hub", "hub-3"]);
    wait_until("the leaf knows the new hub", || {
        query_new_hub().exit_status == Some(0)
    });
    agent.run_json(&["daemon", "stop"]);
    query_new_hub().expect_success();
}

#[test]
fn administration_commands_report_paths_that_are_not_utf8() {
    use std::os::unix::ffi::OsStrExt;
    let cluster = Cluster::start(2);
    let directory = cluster
        .get_root()
        .join(std::ffi::OsStr::from_bytes(b"caf\xe9"));
    fs::create_dir(&directory).unwrap();
    run_in(
        &directory,
        &["backup", "create", "../cluster/client.toml", "backup"],
    )
    .expect_success();
    for command_line in [
        "cluster init --directory new --hub a=127.0.0.1:1 b=127.0.0.1:2",
        "cluster status --directory new",
        "token create ci --directory ../cluster --output ci.toml",
        "backup restore backup --config ../cluster/hub-1.toml --data-directory restored",
    ] {
        let document =
            run_in(&directory, &command_line.split(' ').collect::<Vec<_>>()).expect_json();
        assert!(document.to_string().contains(r"caf\\xE9"), "{document}");
    }
    run_in(
        &directory,
        &[
            "cluster",
            "init",
            "--directory",
            "other",
            "--hub",
            "a=0.0.0.0:1",
            "b=127.0.0.1:2",
        ],
    )
    .expect_error(2, "usage");
}
