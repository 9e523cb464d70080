//! The token that pushed or landed each commit.

use std::fs;

use serde_json::Value;

use crate::http::Api;
use crate::support::{Agent, Cluster, get_string, wait_until};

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
