//! Manifests that arrive before what they reference.

use serde_json::{Value, json};
use weir_format::{Artifact, Entry, FileState, Id, Kind, Manifest, ManifestHeader, Mode, Record};

use crate::support::{Agent, Cluster, collect_field, wait_until};

/// Sends each record as a push of its own, as a client that then disconnects.
fn push_records<'a>(
    cluster: &Cluster,
    hub_name: &str,
    records: impl IntoIterator<Item = &'a Record>,
) {
    records
        .into_iter()
        .for_each(|record| drop(cluster.push(hub_name, std::slice::from_ref(record), false)));
}

/// Builds a chain of delta manifests, oldest first. Manifest `index` adds `file-INDEX` with blob `index`.
pub fn build_chain(branch: &str, length: usize) -> (Vec<Record>, Vec<Record>) {
    let (mut manifests, mut blobs) = (Vec::<Record>::new(), Vec::new());
    for index in 0..length {
        let blob = Record::from_content(Kind::Blob, format!("content {index}")).unwrap();
        let baseline = manifests.last().map(|parent| parent.id);
        let header = ManifestHeader {
            parents: Vec::from_iter(baseline),
            baseline,
            branch: branch.to_owned(),
            ..ManifestHeader::default()
        };
        let file = Some(FileState {
            mode: Mode::File,
            content: blob.reference(),
        });
        let manifest = Manifest::build(
            &header,
            [Entry {
                path: format!("file-{index}").as_bytes(),
                file,
            }],
        );
        manifests.push(Record::from_artifact(&Artifact::Manifest(
            manifest.unwrap(),
        )));
        blobs.push(blob);
    }
    (manifests, blobs)
}

fn list(agent: &Agent, arguments: &[&str], hub_option: &[&str], field: &str) -> Vec<Value> {
    let outcome = agent.try_json(&[arguments, hub_option].concat());
    outcome.parse_json()[field]
        .as_array()
        .cloned()
        .unwrap_or_default()
}

fn describe_missing_blob(id: Id, path: &str) -> Value {
    json!([{ "id": id, "kind": "blob", "path": path }])
}

#[test]
fn chain_sent_newest_first_stays_listed_until_its_last_blob_arrives() {
    const HELD_INDEX: usize = 15;
    let cluster = Cluster::start(3);
    let agent = cluster.clone_agent("agent", &["--hub", "hub-2"]);
    let (manifests, mut blobs) = build_chain("main", 40);
    let held_blob = blobs.remove(HELD_INDEX);
    let tip_id = manifests[39].id.to_string();
    push_records(&cluster, "hub-1", manifests.iter().rev().chain(&blobs));
    cluster.kill_hub("hub-1");
    cluster.restart();

    let nodes: [&[&str]; 3] = [&["--hub", "hub-1"], &["--hub", "hub-3"], &[]];
    let expected_missing = describe_missing_blob(held_blob.id, "file-15");
    for node in nodes {
        wait_until("only the held blob is missing", || {
            let deferred = list(&agent, &["deferred"], node, "deferred");
            deferred.len() == 40 - HELD_INDEX
                && deferred
                    .iter()
                    .all(|entry| entry["missing"] == expected_missing)
        });
        assert_eq!(
            list(&agent, &["log", "--all"], node, "manifests").len(),
            HELD_INDEX
        );
        assert_eq!(
            list(&agent, &["leaves"], node, "leaves")[0]["id"],
            json!(manifests[HELD_INDEX - 1].id)
        );
        agent
            .try_json(&[&["files", &tip_id], node].concat())
            .expect_error(4, "not_visible");
    }

    push_records(&cluster, "hub-1", [&held_blob]);
    for node in nodes {
        wait_until("the chain is visible", || {
            list(&agent, &["log", "--all"], node, "manifests").len() == 40
        });
        assert_eq!(
            collect_field(&list(&agent, &["leaves"], node, "leaves").into(), "id"),
            [tip_id.as_str()]
        );
        assert_eq!(list(&agent, &["files", &tip_id], node, "files").len(), 40);
        assert_eq!(
            agent.run_json(&[&["deferred"], node].concat())["deferred"],
            json!([])
        );
    }
}

#[test]
fn checkout_of_a_deferred_manifest_names_the_blob_and_changes_nothing() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let (manifests, blobs) = build_chain("main", 2);
    let id = manifests[1].id.to_string();
    push_records(&cluster, "hub-1", manifests.iter().chain(&blobs[..1]));
    agent.run_json(&["pull"]);
    agent.run_json(&["wait", &manifests[0].id.to_string()]);
    agent.run_json(&["daemon", "stop"]);
    push_records(&cluster, "hub-1", &blobs[1..]);
    cluster.stop();

    let outcome = agent.run(&["checkout", &id, "--timeout", "0.2"]);
    assert_eq!(outcome.exit_status, Some(4), "{outcome:?}");
    assert!(
        outcome.stderr.contains("file-1") && outcome.stderr.contains(&blobs[1].id.to_string()),
        "{outcome:?}"
    );
    assert!(!agent.directory.join("file-0").exists());
    cluster.restart();
    agent.run_json(&["checkout", &id]);
    assert_eq!(
        [agent.read_file("file-0"), agent.read_file("file-1")],
        ["content 0", "content 1"]
    );
}

#[test]
fn manifest_of_a_dead_sender_is_reported_and_retried_until_its_blob_is_supplied() {
    let cluster = Cluster::start(3);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    let (manifests, blobs) = build_chain("stuck", 1);
    let id = manifests[0].id.to_string();
    push_records(&cluster, "hub-1", &manifests);

    let mut round = 0;
    let mut entry = Value::Null;
    wait_until(
        "the manifest has aged and its blob was requested again",
        || {
            round += 1;
            alice.write_file("unrelated", round.to_string());
            bob.run_json(&["checkout", &alice.commit_and_push("Unrelated work")]);
            entry = alice.run_json(&["deferred", &id, "--hub", "hub-1"])["deferred"][0].take();
            entry["age_seconds"].as_u64() >= Some(4) && entry["attempt_count"].as_u64() >= Some(2)
        },
    );
    assert_eq!(
        entry["missing"],
        describe_missing_blob(blobs[0].id, "file-0")
    );
    assert!(entry["pushed_by"].is_string(), "{entry}");
    // With a doubling interval, the attempts grow with the logarithm of the age.
    let age_milliseconds = (entry["age_seconds"].as_u64().unwrap() + 1) * 1000;
    assert!(
        entry["attempt_count"].as_u64().unwrap() <= age_milliseconds.ilog2().into(),
        "{entry}"
    );

    std::fs::write(cluster.get_root().join("supplied"), "content 0").unwrap();
    assert_eq!(
        alice.run_json(&["blob", "put", "../supplied"])["ids"],
        json!([blobs[0].id])
    );
    bob.run_json(&["checkout", &id]);
    assert_eq!(bob.read_file("file-0"), "content 0");
    assert_eq!(bob.run_json(&["status"])["deferred_count"], 0);
}
