//! What the users of one daemon must not impose on each other.

use crate::support::hubs::generate_bytes;
use crate::support::proxy::{Proxy, UNLIMITED};
use crate::support::{Agent, Cluster, CommandExt, get_string};

#[test]
fn push_of_a_commit_does_not_wait_for_the_large_commit_of_another_worktree() {
    let cluster = Cluster::start(2);
    let mut config = cluster.load_client_config();
    config.hubs.truncate(1);
    let proxy = Proxy::start(&config.hubs[0].address);
    config.hubs[0].address.clone_from(&proxy.address);
    let large = cluster.clone_with_config("large", &config);
    large.run_json(&["daemon", "start"]);
    large.write_file("file", "root");
    large.commit_and_push("Start");
    let small = Agent::new(cluster.get_root().join("small"), "small");
    large.run_json(&["worktree", "add", "../small"]);

    // At this rate the large commit takes 14 minutes.
    proxy.set_rate(20_000);
    large.write_file("large.bin", generate_bytes("large", 16 << 20));
    let large_id = get_string(
        &large.run_json(&["commit", "-m", "Large", "--branch", "large"]),
        "id",
    );
    small.write_file("file", "changed");
    let commit = small.run_json(&["commit", "-m", "Small", "--branch", "small", "--push"]);
    for document in [
        commit,
        small.run_json(&["land"]),
        small.run_json(&["merge", "small", "--push"]),
    ] {
        assert_eq!(document["acknowledged_by"].as_array().unwrap().len(), 2);
        let id = get_string(&document, "id");
        for hub_name in ["hub-1", "hub-2"] {
            let hub = cluster.connect_http(hub_name).unwrap();
            assert_eq!(
                weir_lib::Queries::resolve_revision(&hub, &id)
                    .unwrap()
                    .id
                    .to_string(),
                id
            );
        }
    }
    small
        .try_json(&["push", "--timeout", "0.2"])
        .expect_error(4, "outcome_unknown");
    small
        .try_json(&["merge", &large_id, "--push", "--timeout", "0.2"])
        .expect_error(4, "outcome_unknown");
    proxy.set_rate(UNLIMITED);
    small.run_json(&["merge", &large_id, "--push"]);
}

#[test]
fn command_with_another_token_than_the_daemon_is_refused_before_it_acts() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let daemon_token = cluster.read_client_setting("token");
    let run = |token: &str, arguments: &[&str]| {
        agent
            .build_command(&["--json"])
            .args(arguments)
            .env("WEIR_TOKEN", token)
            .run()
    };
    agent.write_file("file", "content");
    for arguments in [
        &["commit", "-m", "Add"][..],
        &["commit", "-m", "Add", "--push"],
        &["push"],
        &["pull"],
        &["daemon", "start"],
    ] {
        let error = run("weir_other", arguments).expect_error(1, "invalid_state");
        assert!(
            get_string(&error, "hint").contains("weir daemon stop"),
            "{error}"
        );
    }
    assert_eq!(
        run("weir_other", &["status"]).expect_json()["visible_count"],
        0
    );
    run(
        &format!("{daemon_token}\r\n"),
        &["commit", "-m", "Add", "--push"],
    )
    .expect_success();

    run("weir_other", &["daemon", "stop"]).expect_success();
    run("weir_other", &["daemon", "start"]).expect_success();
    run("weir_other", &["pull"]).expect_error(1, "unauthenticated");
    let error = agent.try_json(&["pull"]).expect_error(1, "unauthenticated");
    assert!(
        get_string(&error, "hint").contains("config.toml"),
        "{error}"
    );
}
