//! The token that pushed or landed each commit.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};

use crate::http::{Api, build_manifest};
use crate::support::proxy::{BLOCKED, Network};
use crate::support::{Agent, Cluster, Signal, get_string, send_signal, wait_until};

fn wait_for_pusher(agent: &Agent, id: &str, options: &[&str]) -> Value {
    let mut record = Value::Null;
    wait_until("the commit is visible", || {
        let outcome = agent.try_json(&[&["log", id, "--limit", "1"], options].concat());
        record = outcome.parse_json()["manifests"][0].clone();
        record.is_object()
    });
    record["pushed_by"].take()
}

#[test]
fn every_replica_names_the_token_of_each_push_and_concurrent_landing() {
    let cluster = Cluster::start(3);
    let reader = cluster.clone_agent("reader", &[]);
    reader.write_file("file", "base");
    reader.commit_and_push("Start");
    let agents =
        ["first", "second", "third"].map(|name| (name, cluster.clone_with_token(name, &[])));
    let mut expected_pushers = Vec::new();
    for (name, agent) in &agents {
        agent.run_json(&["checkout", "--new-branch", name]);
        agent.write_file(name, "content");
        expected_pushers.push((agent.commit_and_push("Add"), *name));
    }
    // Each lands the commit of another.
    for (index, (_, agent)) in agents.iter().enumerate() {
        agent.run_json(&["checkout", &expected_pushers[(index + 1) % 3].0]);
    }
    std::thread::scope(|scope| {
        let landings = agents.each_ref().map(|(name, agent)| {
            scope.spawn(move || (get_string(&agent.run_json(&["land"]), "id"), *name))
        });
        expected_pushers.extend(landings.map(|landing| landing.join().unwrap()));
    });

    // The other hubs replay their logs, and this one receives batches that they read from disk.
    cluster.stop();
    fs::remove_dir_all(cluster.get_hub("hub-3").data_directory).unwrap();
    cluster.restart();
    for (id, token_name) in expected_pushers {
        assert_eq!(wait_for_pusher(&agents[0].1, &id, &[]), token_name);
        for hub in ["hub-1", "hub-2", "hub-3"] {
            assert_eq!(wait_for_pusher(&reader, &id, &["--hub", hub]), token_name);
        }
    }
}

#[test]
fn status_and_metrics_name_the_busiest_tokens() {
    let cluster = Cluster::start(2);
    let name = r#"agent"\7"#;
    let agent = cluster.clone_with_token(name, &[]);
    for text in ["1", "2", "3"] {
        agent.write_file("file", text);
        agent.commit_and_push(text);
    }
    let status = cluster.run_cluster_command(&["status"]).expect_json();
    let busiest = &status["busiest_tokens"][0];
    assert_eq!(busiest["name"], name);
    assert!(busiest["landings_per_second"].as_f64() > Some(0.0));
    let metrics =
        ["hub-1", "hub-2"].map(|hub| Api::connect(&cluster, hub).get("/metrics").expect_bytes());
    let metrics = String::from_utf8(metrics.concat()).unwrap();
    assert!(
        metrics.contains(r#"weir_token_pushes_per_second{token="agent\"\\7"} "#),
        "{metrics}"
    );
}

#[test]
fn hubs_agree_on_the_first_pusher_of_a_commit_that_both_sides_of_a_partition_took() {
    let cluster = Cluster::start(4);
    let authorizations = ["alice", "bob"].map(|name| {
        let token = cluster.run_admin_command(&["token", "create", name]);
        format!("Bearer {}", get_string(&token.expect_json(), "token"))
    });
    let network = Network::interpose(&cluster);
    let apis = [
        Api::connect(&cluster, "hub-1").with_authorization(&authorizations[0]),
        Api::connect(&cluster, "hub-3").with_authorization(&authorizations[1]),
    ];
    let is_in_first_half = |hub: &str| ["hub-1", "hub-2"].contains(&hub);
    network.set_rates(BLOCKED, |sender, receiver| {
        is_in_first_half(sender) != is_in_first_half(receiver)
    });
    let push_commit = |index: usize, message: &str| {
        let mut manifest = build_manifest(&[], message, json!([]));
        manifest["branch"] = "task".into();
        apis[index].push_manifest(&manifest)
    };
    let concurrent_ids = [push_commit(0, "At once"), push_commit(1, "At once")];
    assert_eq!(concurrent_ids[0], concurrent_ids[1]);
    let ids = [push_commit(0, "Alice first"), push_commit(1, "Bob first")];
    // A hub reads its clock once a second.
    std::thread::sleep(Duration::from_secs(4));
    assert_eq!(
        [push_commit(1, "Alice first"), push_commit(0, "Bob first")],
        ids
    );
    network.heal();
    // Each hub has the other's batches once it shows a later write of that hub.
    for index in 0..2 {
        let target = format!("/v1/manifests/{}", push_commit(index, &index.to_string()));
        wait_until("the later write has arrived", || {
            apis[1 - index].get(&target).status == 200
        });
    }
    let list_pushers = |id: &str| {
        apis.each_ref().map(|api| {
            get_string(
                &api.get(&format!("/v1/manifests/{id}")).expect_json(),
                "pushed_by",
            )
        })
    };
    let [first, second] = list_pushers(&concurrent_ids[0]);
    assert_eq!(first, second);
    assert_eq!(list_pushers(&ids[0]), ["alice"; 2]);
    assert_eq!(list_pushers(&ids[1]), ["bob"; 2]);
}

#[test]
fn tag_through_a_lagging_hub_keeps_the_pusher() {
    let cluster = Cluster::start(3);
    // Within one second the least name counts, which is that of the tagging agent's token.
    let token = cluster.run_admin_command(&["token", "create", "writer"]);
    let authorization = format!("Bearer {}", get_string(&token.expect_json(), "token"));
    let network = Network::interpose(&cluster);
    let api = Api::connect(&cluster, "hub-1").with_authorization(&authorization);
    let agent = cluster.clone_agent("agent", &["--hub", "hub-3"]);
    for round in 0..6 {
        network.set_rates(BLOCKED, |sender, receiver| {
            sender.starts_with("hub-") && receiver == "hub-3"
        });
        let name = format!("v{round}");
        let mut manifest = build_manifest(&[], &name, json!([]));
        manifest["branch"] = "task".into();
        let id = std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(400));
                network.heal();
            });
            let id = api.push_manifest(&manifest);
            agent.run_json(&["tag", &name, &id]);
            id
        });
        assert_eq!(wait_for_pusher(&agent, &id, &["--hub", "hub-3"]), "writer");
    }
}

#[test]
fn leaf_names_its_own_token_as_soon_as_its_push_has_returned() {
    let cluster = Cluster::start(2);
    let relay = cluster.clone_agent("relay", &[]);
    let agent = cluster.clone_agent("agent", &["--relay", relay.directory.to_str().unwrap()]);
    let relay_pid = relay.get_daemon_pid().unwrap();
    agent.run_json(&["checkout", "--new-branch", "task"]);
    let queries = [
        (&["log"][..], "/manifests/0/pushed_by"),
        (&["show"], "/pushed_by"),
        (&["heads", "--long"], "/leaves/0/pushed_by"),
    ];
    for (arguments, pointer) in queries {
        wait_until("the leaf takes its feed from the relay", || {
            agent.run_json(&["status"])["connection"]["uses_relay"] == true
        });
        agent.write_file("file", pointer);
        // The hub acknowledges the push, and the batch with the name waits in the relay.
        send_signal(relay_pid, Signal::STOP);
        agent.commit_and_push("Change");
        let result = agent.run_json(arguments);
        send_signal(relay_pid, Signal::CONT);
        assert_eq!(result.pointer(pointer), Some(&json!("default")), "{result}");
    }
}
