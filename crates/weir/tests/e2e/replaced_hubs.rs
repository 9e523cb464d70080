//! Backups, restores and tokens after hubs were lost or replaced, or their group was rebuilt.

use weir_lib::HubClient;
use weir_node::{AdminConfig, ClientConfig, HubConfig};
use weir_sync::Removal;

use crate::backups::{accept_epoch, create_backup, run_backup, run_while_stopped};
use crate::support::hubs::ChildProcess;
use crate::support::{Agent, Cluster, CommandExt, TEST_TIMEOUT, build_command, wait_until};

#[test]
fn backup_is_updated_after_a_rebuild_until_the_new_group_loses_a_landing() {
    let cluster = Cluster::start(3);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    let land_file = |name: &str| {
        agent.write_file(name, name);
        agent.commit_and_push(name);
    };
    land_file("base");
    cluster.assert_converged(&cluster.list_hub_names(), &[]);
    cluster.kill_hub("hub-3");
    land_file("lost");
    create_backup(&cluster).expect_success();
    run_while_stopped(&cluster, "rm -r cluster/hub-[12].data");
    cluster.run_cluster_command(&["rebuild"]).expect_success();
    accept_epoch(&cluster, "backup").expect_success();
    for name in ["first", "second"] {
        land_file(name);
        create_backup(&cluster).expect_success();
    }
    let epoch = create_backup(&cluster).expect_json()["epoch"].take();
    std::fs::write(
        cluster
            .get_root()
            .join(format!("backup/epoch-{epoch}.json")),
        [0; 20],
    )
    .unwrap();
    create_backup(&cluster).expect_error(1, "invalid_state");
    cluster
        .run_cluster_command(&["rebuild", "--force"])
        .expect_success();
    accept_epoch(&cluster, "backup").expect_success();
    create_backup(&cluster).expect_success();

    run_while_stopped(
        &cluster,
        "mkdir snapshot && cp -a cluster/*.data cluster/*.position snapshot",
    );
    land_file("third");
    create_backup(&cluster).expect_success();
    run_while_stopped(&cluster, "rm -r cluster/*.data && cp -a snapshot/* cluster");
    create_backup(&cluster).expect_error(1, "invalid_state");
}

fn land_file(agent: &Agent, name: &str) {
    agent.write_file(name, name);
    agent.commit_and_push(name);
}

/// Makes a backup, empties hub-2, removes hub-1 by force, and rebuilds the group. The backup has `lost_change`, and hub-3 lacks it.
fn remove_hub_beside_emptied_one(
    lost_change: Option<fn(&Cluster, &Agent)>,
) -> (Cluster, [ChildProcess; 2]) {
    let cluster = Cluster::start(3);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    land_file(&agent, "base");
    agent.run_json(&["tag", "base", "main"]);
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster.assert_converged(&cluster.list_hub_names(), &[]);
    if let Some(change) = lost_change {
        cluster.kill_hub("hub-3");
        change(&cluster, &agent);
    }
    create_backup(&cluster).expect_success();
    cluster.stop();
    std::fs::remove_dir_all(cluster.get_directory().join("hub-2.data")).unwrap();
    let hubs = ["hub-2", "hub-3"].map(|name| cluster.spawn_hub(name));
    cluster.wait_for_status("hub-2", "waits only for hub-1", |status| {
        status.node.waiting_for == ["hub-1"]
    });
    cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--force"])
        .expect_success();
    cluster.run_cluster_command(&["rebuild"]).expect_success();
    (cluster, hubs)
}

/// Restores the backup on hub-2 alone, after a forced removal has lost what `change` did.
fn restore_one_hub_after_losing(change: fn(&Cluster, &Agent)) -> Cluster {
    let (cluster, _hubs) = remove_hub_beside_emptied_one(Some(change));
    // Two voters need a rebuild after one has lost its log.
    cluster
        .run_cluster_command(&["add-hub", "hub-4"])
        .expect_success();
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster.stop();
    std::fs::remove_dir_all(cluster.get_directory().join("hub-2.data")).unwrap();
    run_backup(
        &cluster,
        &["restore", "backup", "--config", "cluster/hub-2.toml"],
    )
    .expect_success();
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster
}

#[test]
fn restore_of_one_hub_after_a_forced_removal_keeps_the_backup() {
    let cluster = restore_one_hub_after_losing(|_, agent| land_file(agent, "lost"));
    create_backup(&cluster).expect_error(1, "invalid_state");
    land_file(&cluster.clone_agent("other", &["--no-daemon"]), "diverged");
    create_backup(&cluster).expect_error(1, "invalid_state");
    cluster
        .run_cluster_command(&["rebuild", "--force"])
        .expect_success();
    accept_epoch(&cluster, "backup").expect_success();
}

#[test]
fn restore_of_one_hub_after_a_forced_removal_keeps_the_tags_of_the_backup() {
    let cluster = restore_one_hub_after_losing(|_, agent| {
        agent.run_json(&["tag", "lost", "main"]);
    });
    let agent = cluster.clone_agent("other", &["--no-daemon"]);
    for name in ["first", "second", "third"] {
        create_backup(&cluster).expect_error(1, "invalid_state");
        agent.run_json(&["tag", name, "main"]);
    }
}

#[test]
fn restore_of_one_hub_after_a_forced_removal_keeps_the_policy_of_the_backup() {
    let cluster = restore_one_hub_after_losing(|cluster, _| {
        cluster
            .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
            .expect_success();
    });
    let client = HubClient::connect(&cluster.load_client_config(), "hub-3", TEST_TIMEOUT).unwrap();
    let has_policy = client.list_branches().unwrap().branches[0].required_checks == ["unit"];
    assert!(
        has_policy || create_backup(&cluster).exit_status != Some(0),
        "the hubs replace the backup's policy"
    );
}

#[test]
fn backup_is_updated_from_a_later_group_whose_tips_and_tags_have_advanced() {
    let (cluster, _hubs) = remove_hub_beside_emptied_one(None);
    let agent = cluster.clone_agent("other", &["--no-daemon"]);
    land_file(&agent, "later");
    agent.run_json(&["tag", "later", "main"]);
    cluster
        .run_admin_command(&["branch", "unprotect", "main"])
        .expect_success();
    accept_epoch(&cluster, "backup").expect_success();
}

#[test]
fn forced_removal_that_loses_a_landing_does_not_let_the_hubs_replace_the_backup() {
    for has_lost_landing in [true, false] {
        let (cluster, _hubs) = remove_hub_beside_emptied_one(
            has_lost_landing.then_some(|_, agent| land_file(agent, "lost")),
        );
        create_backup(&cluster).expect_error(1, "invalid_state");
        accept_epoch(&cluster, "backup").expect_success();
        for name in ["first", "second"] {
            create_backup(&cluster).expect_success();
            cluster.push_check_in("hub-2", name);
        }
    }
}

#[test]
fn restored_cluster_removes_two_hubs_whose_addresses_were_used_again() {
    const NAMES: [&str; 2] = ["hub-4", "hub-5"];
    const MEMBER_NAMES: [&str; 3] = ["hub-1", "hub-2", "hub-3"];
    let cluster = Cluster::start(3);
    for name in NAMES {
        cluster
            .run_cluster_command(&["add-hub", name])
            .expect_success();
    }
    create_backup(&cluster).expect_success();
    for name in NAMES {
        let config = cluster.load_client_config();
        let replacement = format!("{name}0={}", config.find_hub(name).unwrap().address);
        cluster.kill_hub(name);
        cluster
            .run_cluster_command(&["replace-hub", name, &replacement])
            .expect_success();
        cluster.restart();
        cluster.run_cluster_command(&["wait"]).expect_success();
    }
    cluster.stop();
    for name in cluster.list_hub_names() {
        let path = cluster.get_hub_config(&name);
        std::fs::remove_dir_all(path.with_extension("data")).unwrap();
        std::fs::remove_file(path.with_extension("position")).unwrap();
    }
    run_backup(
        &cluster,
        &["restore", "backup", "--config", "cluster/hub-1.toml"],
    )
    .expect_success();
    // The restored hubs acknowledge nothing before their start, which waits for hub-4 and hub-5.
    cluster.run_cluster_command(&["up", "--timeout", "8"]);
    let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    let is_revoked = |name: &str, member: &str| {
        HubClient::connect(&admin.client, member, TEST_TIMEOUT)
            .and_then(|hub| hub.get_membership())
            .is_ok_and(|membership| membership.get_removal(name) == Some(Removal::Revoked))
    };
    // Each removal ends with exit status 4, on a busy machine also before it has reached the hubs.
    for name in NAMES {
        wait_until(&format!("{name} is revoked"), || {
            let outcome =
                cluster.run_cluster_command(&["remove-hub", name, "--force", "--timeout", "6"]);
            assert!(
                matches!(outcome.exit_status, Some(0 | 4)),
                "{}",
                outcome.parse_json()
            );
            MEMBER_NAMES.iter().all(|member| is_revoked(name, member))
        });
    }
    cluster.run_cluster_command(&["bootstrap"]).expect_success();
    for name in ["hub-5", "hub-4"] {
        cluster
            .run_cluster_command(&["remove-hub", name, "--force"])
            .expect_success();
    }
    cluster.run_cluster_command(&["wait"]).expect_success();
}

#[test]
fn replacement_updates_the_configuration_of_a_token_in_the_directory() {
    let cluster = Cluster::start(2);
    let path = cluster.get_directory().join("ci.toml");
    cluster
        .run_admin_command(&["token", "create", "ci", "--output", path.to_str().unwrap()])
        .expect_success();
    let token = ClientConfig::load(&path).unwrap().token;
    cluster
        .run_cluster_command(&["replace-hub", "hub-1", "hub-3"])
        .expect_success();
    let config = ClientConfig::load(&path).unwrap();
    assert_eq!(
        (config.hubs, config.token),
        (cluster.load_client_config().hubs, token)
    );
}

#[test]
fn token_is_revoked_while_a_replacement_holds_the_lock_of_the_directory() {
    let cluster = Cluster::start(2);
    let _lock = weir_node::lock_directory(&cluster.get_directory(), TEST_TIMEOUT).unwrap();
    let outcome = cluster.run_admin_command(&["token", "revoke", "default"]);
    assert_eq!(outcome.expect_json()["state"], "revoked");
}

#[test]
fn repeated_token_create_replaces_only_the_token_of_a_failed_attempt() {
    let cluster = Cluster::start(2);
    cluster.kill_hub("hub-2");
    cluster
        .run_admin_command(&["token", "create", "agent", "--timeout", "3"])
        .expect_error(4, "outcome_unknown");
    cluster.restart();
    let create_token = || cluster.run_admin_command(&["token", "create", "agent"]);
    create_token().expect_success();
    create_token().expect_error(1, "already_exists");
    let result = cluster.run_admin_command(&["token", "list"]).expect_json();
    let tokens = result["tokens"].as_array().unwrap().iter();
    let active_tokens =
        tokens.filter(|token| token["name"] == "agent" && token["state"] == "active");
    assert_eq!(active_tokens.count(), 1);
}

#[test]
fn token_create_that_cannot_print_its_secret_can_be_repeated() {
    let cluster = Cluster::start(2);
    // It fails writes as a closed pipe does, also while another test's child process has inherited its peer.
    let (closed_socket, _peer) = std::os::unix::net::UnixStream::pair().unwrap();
    closed_socket.shutdown(std::net::Shutdown::Write).unwrap();
    let full_device = std::fs::File::create("/dev/full").unwrap();
    for stdout in [
        std::os::fd::OwnedFd::from(full_device),
        closed_socket.into(),
    ] {
        let output = build_command(["token", "create", "agent", "--directory", "cluster"])
            .current_dir(cluster.get_root())
            .stdout(stdout)
            .output();
        assert_eq!(output.as_ref().unwrap().status.code(), Some(1));
        assert!(!String::from_utf8_lossy(&output.unwrap().stderr).contains("already"));
    }
    cluster
        .run_admin_command(&["token", "create", "agent"])
        .expect_success();
}

#[test]
fn killed_token_create_is_replaced_only_by_its_repeat() {
    let cluster = Cluster::start(2);
    let build_creation = |name: &str| {
        let mut command = build_command(["--json", "token", "create", name]);
        command
            .args(["--directory", "cluster", "--output", "agent.toml"])
            .args(["--timeout", "600"])
            .current_dir(cluster.get_root());
        command
    };
    // Without a second hub the command waits, after it has written its output.
    cluster.kill_hub("hub-2");
    let output_path = cluster.get_root().join("agent.toml");
    let first_attempt = ChildProcess::spawn(&mut build_creation("agent"));
    wait_until("the output exists", || output_path.exists());
    drop(first_attempt);
    cluster.restart();

    let create_token = |name| build_creation(name).run();
    create_token("other").expect_error(1, "already_exists");
    create_token("agent").expect_success();
    create_token("agent").expect_error(1, "already_exists");
    cluster.clone_with_config("clone", &ClientConfig::load(&output_path).unwrap());
}

#[test]
fn backup_is_updated_after_both_holders_of_a_push_have_lost_it() {
    let cluster = Cluster::start(5);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("base", "base");
    agent.commit_and_push("Base");
    create_backup(&cluster).expect_success();
    cluster.stop();
    let hubs = ["hub-1", "hub-2"].map(|name| cluster.spawn_hub(name));
    for name in ["hub-1", "hub-2"] {
        cluster.wait_for_state(name, weir_sync::NodeState::Serving);
    }
    cluster.push_check_in("hub-1", "lost");
    create_backup(&cluster).expect_error(4, "unavailable");
    drop(hubs);
    run_while_stopped(&cluster, "rm -r cluster/hub-[12].data");
    assert_eq!(
        create_backup(&cluster).exit_status,
        Some(0),
        "a backup is refused although no landing was lost"
    );
}

#[test]
fn backup_refuses_hubs_that_have_lost_a_revocation() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("base", "base");
    agent.commit_and_push("Base");
    cluster
        .run_admin_command(&["token", "create", "leaked"])
        .expect_success();
    run_while_stopped(
        &cluster,
        "mkdir snapshot && cp -a cluster/*.data cluster/*.position snapshot",
    );
    cluster
        .run_admin_command(&["token", "revoke", "leaked"])
        .expect_success();
    create_backup(&cluster).expect_success();
    run_while_stopped(&cluster, "rm -r cluster/*.data && cp -a snapshot/* cluster");
    create_backup(&cluster).expect_error(1, "invalid_state");
}

#[test]
fn addition_keeps_the_listed_hubs_that_an_emptied_hub_does_not_know() {
    let cluster = Cluster::start(3);
    let config_path = cluster.get_hub_config("hub-3");
    let first_config = std::fs::read(&config_path).unwrap();
    for names in [["hub-1", "hub-4"], ["hub-2", "hub-5"]] {
        cluster
            .run_cluster_command(&["replace-hub", names[0], names[1]])
            .expect_success();
    }
    cluster.stop();
    std::fs::write(&config_path, first_config).unwrap();
    std::fs::remove_dir_all(config_path.with_extension("data")).unwrap();
    std::fs::remove_file(config_path.with_extension("position")).unwrap();
    std::fs::remove_file(cluster.get_hub_config("hub-4")).unwrap();
    let load_admin = || AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    let config = load_admin().client;
    let _hub = cluster.spawn_hub("hub-3");
    wait_until("hub-3 answers", || {
        HubClient::connect(&config, "hub-3", TEST_TIMEOUT).is_ok_and(|hub| hub.get_status().is_ok())
    });
    let hub = format!("hub-4={}", config.find_hub("hub-4").unwrap().address);
    let outcome = cluster.run_admin_command(&["cluster", "add-hub", &hub, "--timeout", "5"]);
    assert_eq!(outcome.exit_status, Some(4));
    assert_eq!(load_admin().client.hubs, config.hubs);
    let reissued_config = HubConfig::load(&cluster.get_hub_config("hub-4")).unwrap();
    assert_eq!(reissued_config.hubs, config.hubs);
}
