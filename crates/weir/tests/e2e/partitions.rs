//! Slow, cut and half-cut links, through loopback proxies.

use std::fs;
use std::time::Duration;

use weir_format::Id;
use weir_lib::{DeferredQuery, PageRequest, Queries};
use weir_sync::NodeState;

use crate::support::hubs::{
    BackgroundLoad, CheckIn, block_on, generate_bytes, is_retryable, push_records,
};
use crate::support::proxy::{BLOCKED, Network, Proxy, UNLIMITED};
use crate::support::{Cluster, collect_field, get_string, wait_until};

const HUBS: [&str; 3] = ["hub-1", "hub-2", "hub-3"];

#[test]
fn reads_in_a_minority_say_that_they_may_be_outdated() {
    let cluster = Cluster::start(5);
    let writer = cluster.clone_agent("writer", &["--hub", "hub-1"]);
    writer.write_file("file", "root");
    writer.commit_and_push("root");
    let arguments = ["--hub=hub-1", "--branch=main", "--depth=1", "--no-daemon"];
    let reader = cluster.clone_agent("reader", &arguments);
    writer.write_file("file", "task");
    let commit = writer.run_json(&["commit", "-m", "task", "--branch", "task", "--push"]);
    let outcome = reader.try_json(&["checkout", "task"]);
    assert_eq!(outcome.expect_json()["id"], commit["id"]);
    assert!(!outcome.stderr.contains("outdated"), "{}", outcome.stderr);

    for hub in ["hub-3", "hub-4", "hub-5"] {
        cluster.signal_hub(hub, rustix::process::Signal::STOP);
    }
    wait_until("the hub reports that it is in a minority", || {
        let outcome = reader.try_json(&["checkout", "task"]);
        assert_eq!(outcome.expect_json()["id"], commit["id"]);
        outcome.stderr.contains("task may be outdated on this leaf")
    });
    assert_eq!(reader.run_json(&["pull"])["tips_confirmed"], false);
    wait_until("a daemon says that its tags may be outdated", || {
        let stderr = writer.try_json(&["tag"]).stderr;
        stderr.contains("the list of tags may be outdated on this leaf")
    });
}

#[test]
fn checkouts_are_whole_while_a_large_file_crosses_a_slow_link() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    let writer = cluster.clone_pinned_agent("writer", "hub-1");
    writer.write_file("version", "old");
    let old_id = writer.commit_and_push("old");
    let reader = cluster.clone_pinned_agent("reader", "hub-3");
    reader.run_json(&["wait", &old_id]);

    network.set_rates(200_000, |_, receiver| receiver == "hub-3");
    let content = generate_bytes("large", 24 << 20);
    writer.write_file("version", "new");
    writer.write_file("large.bin", &content);
    let new_id = writer.commit_and_push("new");
    let check_out_newest = || {
        let id = get_string(&reader.run_json(&["checkout", "main"]), "id");
        let actual = (
            reader.read_file("version"),
            fs::read(reader.directory.join("large.bin")).ok(),
        );
        let expected = if id == old_id {
            ("old".into(), None)
        } else {
            ("new".into(), Some(content.clone()))
        };
        assert!(actual == expected, "the checkout of {id} is not whole");
        id
    };
    let hub = cluster.connect_http("hub-3").unwrap();
    for _ in 0..20 {
        assert_eq!(check_out_newest(), old_id);
        for deferred in hub
            .list_deferred(&DeferredQuery::default(), &PageRequest::default())
            .unwrap()
            .deferred
        {
            assert_eq!(deferred.id.to_string(), new_id);
            assert!(!deferred.missing.is_empty());
            assert!(
                deferred
                    .missing
                    .iter()
                    .all(|missing| missing.path.is_some()),
                "{deferred:?}"
            );
        }
    }
    network.heal();
    // If hub-3 leads, it lacked the commit, so the landing's outcome was unknown and only a push repeats it.
    writer.run_json(&["push"]);
    wait_until("the reader has checked out the new check-in", || {
        check_out_newest() == new_id
    });
}

#[test]
fn checkout_names_the_missing_blob_and_succeeds_once_the_hubs_are_back() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("kept", "unchanged");
    agent.commit_and_push("base");
    let check_in = CheckIn::generate("incomplete", 2);
    let (withheld_blob, rest) = check_in.records.split_at(1);
    cluster.push("hub-1", rest, false);
    agent.run_json(&["pull"]);
    cluster.push("hub-1", withheld_blob, false);
    cluster.stop();

    let id = check_in.id.to_string();
    let error = agent
        .try_json(&["checkout", &id, "--timeout", "0.5"])
        .expect_error(4, "not_visible");
    let message = get_string(&error, "message");
    assert!(
        message.contains(&check_in.files[0].0)
            && message.contains(&withheld_blob[0].id.to_string()),
        "{error}"
    );
    assert_eq!(agent.read_file("kept"), "unchanged");
    assert!(!agent.directory.join(&check_in.files[1].0).exists());

    cluster.restart();
    agent.run_json(&["checkout", &id]);
    for (path, expected) in &check_in.files {
        assert!(
            fs::read(agent.directory.join(path)).unwrap() == *expected,
            "{path}"
        );
    }
}

#[test]
fn push_whose_reply_is_lost_is_retried_at_another_hub_without_a_duplicate() {
    let cluster = Cluster::start(2);
    let mut config = cluster.load_client_config();
    let proxies = [0, 1].map(|index| Proxy::start(&config.hubs[index].address));
    config
        .hubs
        .iter_mut()
        .zip(&proxies)
        .for_each(|(hub, proxy)| hub.address.clone_from(&proxy.address));
    config.preferred_hub = Some("hub-1".into());
    proxies[1].set_rate(BLOCKED);
    let agent = cluster.clone_with_config("agent", &config);

    agent.write_file("file", generate_bytes("file", 20_000));
    proxies[0].block_replies_after(20_000);
    let commit = ["commit", "-m", "once", "--push"];
    let error = agent
        .try_json(&[&commit[..], &["--timeout", "2"]].concat())
        .expect_error(4, "outcome_unknown");
    cluster.wait_for_status("hub-1", "has stored the push", |status| {
        status.summary.visible_count == 1
    });
    agent.kill_daemon();

    proxies[1].set_rate(UNLIMITED);
    let result = agent.run_json(&commit);
    assert_eq!(result["id"], error["id"]);
    assert_eq!(result["acknowledged_by"].as_array().unwrap().len(), 2);
    let timeline = agent.run_json(&["log", "--all", "--hub", "hub-2"]);
    assert_eq!(
        collect_field(&timeline["manifests"], "id"),
        [get_string(&error, "id")]
    );
}

#[test]
fn every_hub_serves_an_acknowledged_check_in_whole_or_asks_for_a_retry() {
    let cluster = Cluster::start(12);
    let names = cluster.list_hub_names();
    let hubs: Vec<_> = names
        .iter()
        .map(|name| cluster.connect_http(name).unwrap())
        .collect();
    let load = BackgroundLoad::start(&cluster);
    for (round, name) in names.iter().cycle().take(120).enumerate() {
        let check_in = cluster.push_check_in(name, &format!("round-{round}"));
        for hub in &hubs {
            wait_until("the hub serves the check-in", || {
                check_in
                    .check_served_by(hub)
                    .inspect_err(|error| assert!(error.retryable, "{error}"))
                    .is_ok()
            });
        }
    }
    cluster.assert_converged(&names, &load.finish()[..10]);
}

#[test]
fn isolated_hub_says_so_and_acknowledges_nothing() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    let agent = cluster.clone_pinned_agent("agent", "hub-3");
    network.isolate_hub("hub-3");
    let check_ins = [
        cluster.push_check_in("hub-1", "first"),
        cluster.push_check_in("hub-2", "second"),
    ];
    cluster.wait_for_state("hub-3", NodeState::Isolated);

    let status = agent.run_json(&["status", "--hub", "hub-3"]);
    assert_eq!(
        (status["state"].as_str(), status["visible_count"].as_u64()),
        (Some("isolated"), Some(0))
    );
    for peer in status["peers"].as_array().unwrap() {
        assert!(
            peer["connected"] == false && peer["silence_seconds"].as_f64().unwrap() > 0.0,
            "{peer}"
        );
    }
    assert!(
        get_string(&status, "detail").contains("lost its peers"),
        "{status}"
    );
    assert_eq!(agent.run_json(&["pull"])["visible_count"], 0);
    let (config, records) = (
        cluster.load_client_config(),
        CheckIn::generate("alone", 1).records,
    );
    let push = push_records(&config, "hub-3", &records, true);
    if let Ok(result) = block_on(async { tokio::time::timeout(Duration::from_secs(2), push).await })
    {
        assert!(is_retryable(&result.unwrap_err()));
    }
    agent.write_file("file", "written during the partition");
    let error = agent
        .try_json(&["commit", "-m", "during", "--push", "--timeout", "1"])
        .expect_error(4, "outcome_unknown");

    network.heal();
    agent.run_json(&["push"]);
    cluster.assert_converged(&HUBS, &check_ins);
    let id: Id = get_string(&error, "id").parse().unwrap();
    cluster
        .connect_http("hub-1")
        .unwrap()
        .resolve_revision(&id.to_string())
        .unwrap();
    agent.run_json(&["pull"]);
    let digest = cluster
        .wait_for_state("hub-1", NodeState::Serving)
        .summary
        .visible_digest;
    assert_eq!(agent.run_json(&["status"])["visible_digest"], digest);
}

#[test]
fn partial_and_one_way_partitions_heal_through_the_third_hub() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    let mut check_ins = Vec::new();
    for (sender, receiver) in [("hub-1", "hub-3"), ("hub-3", "hub-1")] {
        network.set_rates(BLOCKED, |actual_sender, actual_receiver| {
            (actual_sender, actual_receiver) == (sender, receiver)
        });
        check_ins.extend(HUBS.map(|name| cluster.push_check_in(name, &format!("{sender} {name}"))));
        cluster.assert_converged(&HUBS, &check_ins);
    }
}

#[test]
fn transfer_finishes_after_both_of_its_hubs_were_killed() {
    const BLOB_COUNT: usize = 10_000;
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    network.set_rates(100_000, |_, receiver| receiver == "hub-3");
    let check_in = CheckIn::generate("transfer", BLOB_COUNT);
    check_in
        .records
        .chunks(100)
        .for_each(|records| drop(cluster.push("hub-1", records, false)));
    let status = cluster.wait_for_status("hub-3", "has received blobs", |status| {
        status.blob_count > 0
    });
    assert!(status.blob_count < BLOB_COUNT as u64);
    cluster.kill_hub("hub-1");
    cluster.kill_hub("hub-3");

    network.heal();
    cluster.restart();
    cluster.assert_converged(&HUBS, &[]);
    let status = cluster.wait_for_state("hub-3", NodeState::Serving);
    assert_eq!(
        (status.blob_count, status.summary.deferred_count),
        (BLOB_COUNT as u64, 0)
    );
    check_in
        .check_served_by(&cluster.connect_http("hub-3").unwrap())
        .unwrap();
}
