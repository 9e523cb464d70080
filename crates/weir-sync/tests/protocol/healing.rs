//! Requests for missing artifacts (I8).

use weir_format::{Id, Record, Reference, encode_records};
use weir_sync::{ErrorCode, Message, Progress, Tuning};

use crate::support::*;

/// Waits until a raw client is asked for `record`, and supplies it.
fn supply(cluster: &mut Cluster, client: &str, record: &Record) {
    let (request_id, searched_count) = cluster.receive(client, |message| match message {
        Message::Fetch {
            request_id,
            references,
        } if references.contains(&record.reference()) => {
            Some((request_id, references.len() as u64))
        }
        _ => None,
    });
    cluster.send(
        client,
        &Message::Artifacts {
            request_id,
            searched_count,
            records: encode_records([record]),
        },
    );
}

fn make_unresolvable_manifests(count: u64) -> Vec<Record> {
    let absent = |index: u64| Reference::blob(Id(*blake3::hash(&index.to_le_bytes()).as_bytes()));
    (0..count)
        .map(|index| make_manifest("main", &[], None, &[absent(index)]))
        .collect()
}

#[test]
fn a_sender_that_returns_is_asked_at_once_and_the_result_reaches_everyone() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("reader", "hub-c");
    let blob = make_blob(1, 100);
    let manifest = make_manifest("main", &[], None, &[blob.reference()]);
    cluster.connect_client("sender", "hub-a", WRITE_TOKEN);
    cluster
        .push_from_client("sender", std::slice::from_ref(&manifest), false)
        .unwrap();
    cluster.network.kill("sender");
    let deferred = cluster
        .get_store("hub-a")
        .get_deferred(manifest.reference())
        .unwrap();
    assert_eq!(&*deferred.arrival.sender, "writer/sender");

    cluster.run_for(seconds(30.0));
    let early_count = cluster.get_attempt_count("hub-a", manifest.id);
    cluster.run_for(seconds(120.0));
    let late_count = cluster.get_attempt_count("hub-a", manifest.id) - early_count;
    assert!(
        early_count >= 7 && (5..=7).contains(&late_count),
        "{early_count} then {late_count} attempts"
    );

    let start_time = cluster.network.now;
    cluster.connect_client("sender", "hub-a", WRITE_TOKEN);
    supply(&mut cluster, "sender", &blob);
    cluster.wait_until_visible("reader", manifest.id);
    assert!(cluster.network.now - start_time < seconds(0.1));
}

#[test]
fn a_push_that_must_become_visible_is_completed_from_its_sender_or_rejected() {
    let mut cluster = Cluster::start(3);
    cluster.connect_client("sender", "hub-a", WRITE_TOKEN);
    let base = make_blob(1, 1000);
    let (delta, other) = (make_delta(&base, "edit"), make_blob(2, 100));
    let manifest = make_manifest("main", &[], None, &[delta.reference(), other.reference()]);
    let records = encode_records([&delta, &manifest]);
    cluster.send(
        "sender",
        &Message::Push {
            request_id: 1,
            require_visible: true,
            records,
        },
    );
    supply(&mut cluster, "sender", &base);
    supply(&mut cluster, "sender", &other);
    let hubs = cluster.receive("sender", |message| match message {
        Message::Acknowledged { hubs, .. } => Some(hubs),
        _ => None,
    });
    assert!(hubs.iter().all(|hub| cluster.is_visible(hub, manifest.id)));

    let error = cluster
        .push_from_client("sender", &make_unresolvable_manifests(1), true)
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::Incomplete);
    let orphan = make_delta(&make_blob(3, 1000), "edit");
    assert_eq!(
        cluster
            .push_from_client("sender", &[orphan], false)
            .unwrap_err()
            .code,
        ErrorCode::MissingBase
    );
}

#[test]
fn a_long_list_of_missing_blobs_is_fetched_without_backoff() {
    let mut cluster = Cluster::start(2);
    let blobs: Vec<Record> = (0..5000).map(|index| make_blob(index, 20)).collect();
    let manifest = make_manifest(
        "main",
        &[],
        None,
        &blobs.iter().map(Record::reference).collect::<Vec<_>>(),
    );
    cluster.start_leaf("holder", "hub-a");
    cluster.write("holder", &blobs);
    cluster.push("holder");
    cluster.run_for(seconds(0.5));
    for hub in ["hub-a", "hub-b"] {
        cluster.restart_with_empty_disk(hub);
    }
    cluster.bootstrap_group(10_000);
    cluster.wait_until_recovered("hub-a");
    cluster.run_for(seconds(2.0));
    cluster
        .push_to_hub("hub-a", std::slice::from_ref(&manifest))
        .unwrap();
    assert!(cluster.wait_until_visible("hub-b", manifest.id) < seconds(2.0));
}

/// Returns the references a second that one hub and one leaf request, and the bytes a second that a hub receives
/// from its leaves.
pub(crate) fn measure_request_traffic(
    manifest_count: u64,
    leaf_count: usize,
    tuning: Tuning,
) -> [f64; 3] {
    const DURATION_SECONDS: f64 = 40.0;
    let mut cluster = Cluster::start_with(3, tuning);
    for part in make_unresolvable_manifests(manifest_count).chunks(1000) {
        cluster.push_to_hub("hub-a", part).unwrap();
    }
    for index in 0..leaf_count {
        cluster.start_leaf(
            &format!("leaf-{index}"),
            &cluster.hubs[index % 3].name.clone(),
        );
    }
    cluster.run_for(seconds(10.0));
    let count_requests = |cluster: &Cluster| {
        ["hub-a", "leaf-0"]
            .map(|name| cluster.get_status(name).counters.requested_reference_count as f64)
    };
    let before = count_requests(&cluster);
    cluster.network.traffic.clear();
    cluster.run_for(seconds(DURATION_SECONDS));
    let after = count_requests(&cluster);
    [
        after[0] - before[0],
        after[1] - before[1],
        cluster.count_traffic("leaf", "hub-a") as f64,
    ]
    .map(|total| total / DURATION_SECONDS)
}

#[test]
fn unresolvable_manifests_cause_bounded_traffic() {
    let [hub_rate, leaf_rate, _] = measure_request_traffic(30_000, 3, Tuning::default());
    assert!(
        (500.0..=2100.0).contains(&hub_rate) && (1.0..=11.0).contains(&leaf_rate),
        "{hub_rate}, {leaf_rate}"
    );
}

#[test]
fn a_token_past_its_quota_can_push_only_blobs() {
    let mut cluster = Cluster::start_with(
        2,
        Tuning {
            max_deferred_count_per_token: 10,
            ..Tuning::default()
        },
    );
    cluster.connect_client("sender", "hub-a", WRITE_TOKEN);
    let blob = make_blob(1, 100);
    let manifests: Vec<Record> = (0..11)
        .map(|index| make_manifest(&format!("b{index}"), &[], None, &[blob.reference()]))
        .collect();
    cluster
        .push_from_client("sender", &manifests, false)
        .unwrap();
    cluster.run_for(seconds(2.0));
    let next = [make_manifest("main", &[], None, &[])];
    assert_eq!(
        cluster
            .push_from_client("sender", &next, false)
            .unwrap_err()
            .code,
        ErrorCode::QuotaExceeded
    );
    cluster.push_from_client("sender", &[blob], false).unwrap();
    cluster.send("sender", &Message::Progress(Progress::default()));
    cluster.run_for(seconds(2.0));
    cluster.push_from_client("sender", &next, false).unwrap();
}

#[test]
fn a_token_over_its_quota_supplies_the_parent_that_its_manifests_lack() {
    let tuning = Tuning {
        max_deferred_count_per_token: 10,
        ..Tuning::default()
    };
    let mut cluster = Cluster::start_with(2, tuning);
    cluster.connect_client("sender", "hub-a", WRITE_TOKEN);
    let root = make_manifest("task", &[], None, &[]);
    let parent = make_manifest("task", &[root.id], None, &[]);
    let children = Vec::from_iter(
        (0..11).map(|index| make_manifest(&format!("b{index}"), &[parent.id], None, &[])),
    );
    cluster
        .push_from_client("sender", &children, false)
        .unwrap();
    cluster.run_for(seconds(2.0));
    let result = cluster.push_from_client("sender", std::slice::from_ref(&root), false);
    assert_eq!(result.unwrap_err().code, ErrorCode::QuotaExceeded);
    cluster
        .push_from_client("sender", &[root, parent], true)
        .unwrap();
    cluster.wait_until(|cluster| cluster.is_visible("hub-b", children[0].id));
}
