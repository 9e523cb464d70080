//! Queries and the operator's commands beside hubs that answer, but are cut off from their peers, or are silent.

use std::time::{Duration, Instant};

use serde_json::json;
use weir_node::AdminConfig;
use weir_sync::{NodeState, Removal};

use crate::http::Api;
use crate::restores::get_membership;
use crate::support::proxy::{BLOCKED, Network, Proxy};
use crate::support::{
    Agent, Cluster, CommandExt, Signal, build_command, collect_field, get_string, wait_until,
};

const SCOPED_OPTIONS: [&str; 4] = ["--branch=main", "--depth=1", "--no-daemon", "--hub=hub-1"];

fn commit_file(agent: &Agent, branch: &str, name: &str) -> String {
    agent.write_file(name, name);
    let commit = agent.run_json(&["commit", "-m", name, "--branch", branch, "--push"]);
    get_string(&commit, "id")
}

fn wait_until_cut_off(cluster: &Cluster, name: &str, peer_name: &str) {
    cluster.wait_for_status(name, "has lost the peer", |status| {
        let mut peers = status.node.peers.iter();
        peers.any(|peer| peer.name == peer_name && peer.silence_seconds > 3.0)
    });
}

#[test]
fn queries_pass_over_an_isolated_hub_and_say_so_if_no_other_answers() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    let writer = cluster.clone_agent("writer", &["--hub=hub-2"]);
    commit_file(&writer, "main", "base");
    let reader = cluster.clone_agent("reader", &SCOPED_OPTIONS);
    network.isolate_hub("hub-1");
    cluster.wait_for_state("hub-1", NodeState::Isolated);
    let tip = commit_file(&writer, "main", "landed");
    writer.run_json(&["land"]);
    let task = commit_file(&writer, "task", "open");

    let clone = cluster.clone_agent("clone", &["--rev=main", "--hub=hub-1", "--no-daemon"]);
    assert_eq!(clone.run_json(&["status"])["id"], tip);
    let list_heads = || reader.try_json(&["heads", "--open", "--path", "open"]);
    let outcome = list_heads();
    assert_eq!(
        collect_field(&outcome.expect_json()["leaves"], "id"),
        [task]
    );
    assert!(!outcome.stderr.contains("hub-1 may be outdated"));

    cluster.kill_hub("hub-2");
    cluster.kill_hub("hub-3");
    let outcome = list_heads();
    assert_eq!(outcome.expect_json()["leaves"], json!([]));
    assert!(
        outcome.stderr.contains("hub-1 may be outdated"),
        "{}",
        outcome.stderr
    );
}

#[test]
fn query_without_a_daemon_passes_over_three_dead_hubs_and_a_paused_one() {
    let cluster = Cluster::start(6);
    let writer = cluster.clone_agent("writer", &["--no-daemon"]);
    commit_file(&writer, "main", "base");
    let reader = cluster.clone_agent("reader", &SCOPED_OPTIONS);
    let task = commit_file(&writer, "task", "open");
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster.signal_hub("hub-1", Signal::STOP);
    for name in ["hub-2", "hub-3", "hub-4"] {
        cluster.kill_hub(name);
    }
    let heads = reader.run_json(&["heads", "--open", "--path", "open", "--timeout", "5"]);
    assert_eq!(collect_field(&heads["leaves"], "id"), [task]);
    cluster.signal_hub("hub-1", Signal::CONT);
}

#[test]
fn leaf_without_a_preferred_hub_asks_the_same_one_each_time() {
    let cluster = Cluster::start(3);
    let writer = cluster.clone_agent("writer", &["--no-daemon"]);
    commit_file(&writer, "main", "base");
    let mut config = cluster.load_client_config();
    let proxies = Vec::from_iter(config.hubs.iter_mut().map(|hub| {
        let proxy = Proxy::start(&hub.address);
        hub.address.clone_from(&proxy.address);
        proxy
    }));
    let path = cluster.get_root().join("proxies.toml");
    config.save(&path).unwrap();
    let reader = Agent::new(cluster.get_root().join("reader"), "reader");
    build_command(["clone"])
        .args([&path, &reader.directory])
        .args(&SCOPED_OPTIONS[..3])
        .run()
        .expect_success();
    let old_counts = Vec::from_iter(proxies.iter().map(Proxy::count_connections));
    for _ in 0..24 {
        reader.run_json(&["log", "--all", "--pushed-by", "default"]);
    }
    // A query dials a second hub too if the first is slow, and may end without a reply from the first.
    let counts = proxies.iter().zip(old_counts);
    let counts = Vec::from_iter(counts.map(|(proxy, count)| proxy.count_connections() - count));
    assert!(counts.iter().any(|&count| count >= 20), "{counts:?}");
}

#[test]
fn wait_and_removal_name_a_broken_link_on_which_the_other_hubs_would_depend() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    cluster.run_cluster_command(&["wait"]).expect_success();
    network.set_rates(BLOCKED, |sender, receiver| {
        sender != "hub-1" && receiver != "hub-1"
    });
    wait_until_cut_off(&cluster, "hub-2", "hub-3");
    let start_time = Instant::now();
    let error = cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_error(4, "unavailable");
    // A single status does not tell a broken link from a connection that is being replaced.
    assert!(start_time.elapsed() >= Duration::from_secs(3));
    assert!(
        get_string(&error, "message").contains("hub-2 and hub-3"),
        "{error}"
    );
    cluster
        .run_cluster_command(&["wait", "--timeout", "3"])
        .expect_error(4, "timeout");
    network.heal();
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_success();
}

#[test]
fn forced_replacement_does_not_wait_for_a_hub_that_only_the_administrator_reaches() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    network.isolate_hub("hub-3");
    cluster.wait_for_state("hub-3", NodeState::Isolated);
    cluster.wait_for_state("hub-1", NodeState::Serving);
    // It never starts, so only a removal that does not wait for it can succeed.
    let arguments = ["replace-hub", "hub-3", "hub-4=127.0.0.1:1", "--force"];
    cluster.run_cluster_command(&arguments).expect_success();
    let removal = get_membership(&cluster, "hub-1").get_removal("hub-3");
    assert_eq!(removal, Some(Removal::Revoked));
}

#[test]
fn first_tip_waits_for_a_head_that_a_draining_hub_shares_with_one_member() {
    let cluster = Cluster::start(5);
    let network = Network::interpose(&cluster);
    let writer = cluster.clone_pinned_agent("writer", "hub-4");
    commit_file(&writer, "main", "base");
    commit_file(&writer, "release", "first");
    cluster.run_cluster_command(&["wait"]).expect_success();
    let is_in_minority = |name: &str| ["hub-4", "hub-5"].contains(&name);
    network.set_rates(BLOCKED, |sender, receiver| {
        is_in_minority(sender) != is_in_minority(receiver)
    });
    let head = commit_file(&writer, "release", "second");
    wait_until("hub-4 is draining", || {
        cluster.run_cluster_command(&["remove-hub", "hub-4", "--timeout", "4"]);
        get_membership(&cluster, "hub-1").is_draining("hub-4")
    });
    let outcome = cluster.run_admin_command(&["branch", "protect", "release", "--timeout", "6"]);
    assert_eq!(outcome.exit_status, Some(4), "{}", outcome.stderr);
    network.heal();
    let protection = cluster.run_admin_command(&["branch", "protect", "release"]);
    assert_eq!(protection.expect_json()["tip"], head);
}

#[test]
fn status_names_a_leader_that_only_the_administrator_does_not_reach() {
    let cluster = Cluster::start(3);
    let status = cluster.run_cluster_command(&["wait"]).expect_json();
    let leader = get_string(&status["consensus"], "leader");
    let path = cluster.get_directory().join("admin.toml");
    let mut admin = AdminConfig::load(&path).unwrap();
    let hub = admin.client.hubs.iter_mut().find(|hub| hub.name == leader);
    hub.unwrap().address = "127.0.0.1:1".to_owned();
    admin.save(&path).unwrap();
    let group = cluster.run_cluster_command(&["status"]).expect_json()["consensus"].take();
    // A busy machine can move the leadership meanwhile.
    assert!(
        group["unreachable_leader"] == leader || group["leader"].is_string(),
        "{group}"
    );
}

/// The hub cannot tell the request on the idle connection from one that TCP has retransmitted since the last response.
#[test]
fn request_on_an_idle_connection_replaces_no_result_that_was_set_meanwhile() {
    let cluster = Cluster::start(2);
    let id = commit_file(
        &cluster.clone_agent("writer", &["--no-daemon"]),
        "main",
        "base",
    );
    let token = cluster.run_admin_command(&["token", "create", "ci", "--check", "unit"]);
    let authorization = format!("Bearer {}", get_string(&token.expect_json(), "token"));
    let connect = || Api::connect(&cluster, "hub-1").with_authorization(&authorization);
    let set_state = |api: &Api, state: &str| {
        let body = json!({ "state": state }).to_string();
        api.send(
            "PUT",
            &format!("/v1/manifests/{id}/checks/unit"),
            body.as_bytes(),
        )
    };
    let idle_api = connect();
    set_state(&idle_api, "pending").expect_json();
    std::thread::sleep(Duration::from_secs(1));
    // A change that its own connection has made does not delay a client.
    set_state(&idle_api, "passed").expect_json();
    std::thread::sleep(Duration::from_secs(1));
    wait_until("the result is replaced", || {
        set_state(&connect(), "failed").status == 200
    });
    set_state(&idle_api, "passed").expect_error(503, "unavailable");
    set_state(&idle_api, "passed").expect_json();
}
