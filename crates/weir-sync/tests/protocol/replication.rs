//! Pushes, acknowledgements, the mesh and the feed.

use std::collections::BTreeMap;

use weir_format::{Artifact, ChunkList, Lane, Record};
use weir_store::Presence;
use weir_sync::{ErrorCode, Message, NodeState, Request, Response, Tuning};

use crate::support::*;

#[test]
fn a_commit_reaches_every_node_of_a_mesh_of_12_once() {
    let mut cluster = Cluster::start(12);
    cluster.start_leaf("writer", "hub-a");
    cluster.start_leaf("reader", "hub-l");
    let id = cluster.commit("writer", "main", &[]);
    let hubs = cluster.push("writer");
    assert!(hubs[0] != hubs[1] && hubs.iter().all(|hub| cluster.is_visible(hub, id)));
    assert!(cluster.wait_until_visible("reader", id) < seconds(0.01));
    cluster.run_for(seconds(2.0));
    for hub in &cluster.hubs {
        assert!(cluster.is_visible(&hub.name, id));
        assert_eq!(
            cluster.get_status(&hub.name).counters.duplicate_batch_count,
            0
        );
    }
}

#[test]
fn a_hub_without_peers_neither_acknowledges_nor_feeds() {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf("reader", "hub-a");
    cluster.partition("hub-b", &["hub-a", "reader"]);
    let manifest = make_manifest("main", &[], None, &[]);
    let error = cluster
        .push_to_hub("hub-a", std::slice::from_ref(&manifest))
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(error.message.contains("lost its peers"), "{error}");
    assert!(cluster.is_visible("hub-a", manifest.id) && !cluster.is_visible("reader", manifest.id));
    cluster.network.blocked.clear();
    cluster.wait_until_visible("reader", manifest.id);
}

#[test]
fn a_deduplicated_artifact_needs_a_second_copy() {
    let mut cluster = Cluster::start(2);
    let blob = make_blob(1, 100_000);
    cluster
        .network
        .bandwidths
        .insert(("hub-a".into(), "hub-b".into()), 100_000.0);
    cluster.begin_hub_push("hub-a", std::slice::from_ref(&blob));
    cluster.run_for(seconds(0.01));
    cluster
        .push_to_hub("hub-a", std::slice::from_ref(&blob))
        .unwrap();
    assert_eq!(
        cluster.get_store("hub-b").get_presence(blob.reference()),
        Ok(Presence::Durable)
    );
    assert!(cluster.count_traffic("hub-a", "hub-b") < 110_000);
}

#[test]
fn a_slow_peer_delays_no_acknowledgement() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("writer", "hub-a");
    cluster.network.get_node("hub-b").is_paused = true;
    let start_time = cluster.network.now;
    cluster.commit("writer", "main", &[]);
    assert_eq!(cluster.push("writer"), ["hub-a", "hub-c"]);
    assert!(cluster.network.now - start_time < seconds(0.01));
}

#[test]
fn partial_and_one_way_partitions_heal_through_other_hubs() {
    let mut cluster = Cluster::start(4);
    cluster.partition("hub-a", &["hub-c"]);
    cluster
        .network
        .blocked
        .insert(("hub-a".into(), "hub-d".into()));
    cluster.start_leaf("writer", "hub-a");
    let mut parents = Vec::new();
    for index in 0..20 {
        parents = vec![cluster.commit("writer", "main", &parents)];
        for hub in ["hub-c", "hub-d"] {
            // Only the first commit waits for the change of source.
            assert!(
                cluster.wait_until_visible(hub, parents[0])
                    < seconds(if index == 0 { 0.5 } else { 0.01 })
            );
        }
        cluster.run_for(seconds(0.5));
    }
}

#[test]
fn a_new_leaf_catches_up_through_a_small_window_with_deltas_across_origins() {
    let mut cluster = Cluster::start_with(
        3,
        Tuning {
            window_bytes: [8 << 10, 64 << 10],
            ..Tuning::default()
        },
    );
    let mut parents = Vec::new();
    for index in 0..60 {
        let base = make_blob(index, 2000);
        let delta = make_delta(&base, "edit");
        let manifest = make_manifest("main", &parents, None, &[delta.reference()]);
        cluster.push_to_hub("hub-a", &[base]).unwrap();
        cluster.run_for(seconds(0.005));
        parents = vec![manifest.id];
        cluster.push_to_hub("hub-b", &[delta, manifest]).unwrap();
    }
    cluster.start_leaf_with("reader", "hub-c", |_| {});
    assert_eq!(cluster.request("reader", Request::Pull), Ok(Response::Done));
    assert!(cluster.is_visible("reader", parents[0]));
    assert_eq!(
        cluster
            .get_status("reader")
            .counters
            .requested_reference_count,
        0
    );
}

#[test]
fn a_large_file_leaves_its_hub_once_and_delays_no_small_push() {
    const CHUNK_BYTES: usize = 1_100_000;
    let mut cluster = Cluster::start(5);
    cluster.start_leaf("writer", "hub-a");
    cluster.start_leaf("reader", "hub-e");
    cluster
        .network
        .bandwidths
        .insert(("writer".into(), "hub-a".into()), 2e6);
    let chunks: Vec<Record> = (0..8).map(|index| make_blob(index, CHUNK_BYTES)).collect();
    chunks
        .iter()
        .for_each(|chunk| cluster.write("writer", std::slice::from_ref(chunk)));
    let chunk_ids: Vec<_> = chunks.iter().map(|chunk| chunk.id).collect();
    let list = Record::from_artifact(&Artifact::ChunkList(ChunkList::build(&chunk_ids).unwrap()));
    let large = make_manifest("large", &[], None, &[list.reference()]);
    cluster.write("writer", &[list, large.clone()]);

    let small = cluster.commit("writer", "small", &[]);
    assert!(cluster.wait_until_visible("reader", small) < seconds(0.1));
    assert!(!cluster.is_visible("hub-a", large.id));
    cluster.push("writer");
    cluster.wait_until_visible("reader", large.id);
    for (sender, receiver) in [
        ("writer", "hub"),
        ("hub-a", "hub"),
        ("hub", "hub-c"),
        ("hub", "reader"),
    ] {
        assert!(
            cluster.count_traffic(sender, receiver) < 8 * CHUNK_BYTES + 200_000,
            "{sender} to {receiver}"
        );
    }
}

#[test]
fn the_outbox_survives_a_restart_and_remembers_its_acknowledgement() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf_with("writer", "hub-a", |options| options.hubs.clear());
    let id = cluster.commit("writer", "main", &[]);
    cluster.network.kill("writer");
    cluster.start_leaf_with("writer", "hub-a", |_| {});
    assert_eq!(cluster.get_status("writer").unacknowledged_count, 1);
    let hubs = cluster.push("writer");
    assert!(cluster.is_visible("hub-a", id));
    cluster.request("writer", Request::Flush).unwrap();
    cluster.network.kill("writer");
    cluster.start_leaf_with("writer", "hub-a", |_| {});
    assert_eq!(cluster.get_status("writer").unacknowledged_count, 0);
    assert_eq!(cluster.push("writer"), hubs);
    assert_eq!(
        cluster
            .get_status("writer")
            .counters
            .acknowledged_push_count,
        0
    );
}

#[test]
fn overload_is_refused_and_a_leaf_retries() {
    let mut cluster = Cluster::start_with(
        2,
        Tuning {
            max_pending_bytes: 1000,
            ..Tuning::default()
        },
    );
    cluster.start_leaf("writer", "hub-a");
    cluster
        .network
        .bandwidths
        .insert(("hub-a".into(), "hub-b".into()), 100_000.0);
    cluster.begin_hub_push("hub-a", &[make_blob(1, 10_000)]);
    assert_eq!(
        cluster
            .push_to_hub("hub-a", &[make_blob(2, 10)])
            .unwrap_err()
            .code,
        ErrorCode::Overloaded
    );
    cluster.commit("writer", "main", &[]);
    cluster.push("writer");
    assert!(cluster.get_status("writer").counters.rejected_push_count > 0);
}

#[test]
fn a_full_disk_refuses_writes_and_resumes() {
    let mut cluster = Cluster::start(3);
    cluster.network.get_node("hub-a").disk.set_capacity(Some(0));
    let blob = make_blob(1, 500_000);
    assert_eq!(
        cluster.push_to_hub("hub-a", &[blob]).unwrap_err().code,
        ErrorCode::StorageFailure
    );
    assert_eq!(cluster.get_status("hub-a").state, NodeState::DiskFull);
    cluster.start_leaf("writer", "hub-a");
    let id = cluster.commit("writer", "main", &[]);
    cluster.push("writer");
    cluster.network.get_node("hub-a").disk.set_capacity(None);
    cluster.wait_until_visible("hub-a", id);
    cluster.push_to_hub("hub-a", &[make_blob(2, 10)]).unwrap();
}

#[test]
fn a_small_commit_costs_few_bytes_beyond_its_records() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("writer", "hub-a");
    // The first push after an idle minute also changes the pace of the feed, in 6 bytes.
    for (seed, overhead_bytes) in [(1, 7 + 6), (2, 7)] {
        cluster.run_for(seconds(0.1));
        let blob = make_blob(seed, 500);
        let manifest = make_manifest("main", &[], None, &[blob.reference()]);
        let record_bytes = blob.get_encoded_length() + manifest.get_encoded_length();
        cluster.network.traffic.clear();
        cluster.write("writer", &[blob, manifest]);
        cluster.push("writer");
        assert_eq!(
            cluster.count_traffic("writer", "hub"),
            record_bytes + overhead_bytes
        );
    }
}

#[test]
fn a_leaf_whose_agent_was_active_in_the_last_minute_shows_pushes_sooner_without_waiting() {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf("writer", "hub-a");
    cluster.start_leaf("reader", "hub-b");
    cluster.run_for(seconds(0.5));
    let measure_max_delay = |cluster: &mut Cluster| {
        let measure_delay = |_| {
            let id = cluster.commit("writer", "main", &[]);
            cluster.wait_until(|cluster| cluster.is_visible("reader", id))
        };
        (0..20).map(measure_delay).max().unwrap()
    };
    let idle_range = seconds(0.06)..seconds(0.105);
    let idle_delay = measure_max_delay(&mut cluster);
    assert!(idle_range.contains(&idle_delay), "{idle_delay:?}");
    cluster.commit("reader", "topic", &[]);
    cluster.push("reader");
    let active_delay = measure_max_delay(&mut cluster);
    assert!(active_delay < seconds(0.045), "{active_delay:?}");
    cluster.run_for(seconds(60.0));
    let idle_delay = measure_max_delay(&mut cluster);
    assert!(idle_range.contains(&idle_delay), "{idle_delay:?}");
}

#[test]
fn an_idle_leaf_takes_many_batches_at_once_and_a_waiting_one_is_not_delayed() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("reader", "hub-c");
    cluster.run_for(seconds(0.1));
    let manifests: Vec<Record> = (0..110)
        .map(|index| make_manifest(&format!("b{index}"), &[], None, &[]))
        .collect();
    for manifest in manifests[..100].chunks(1) {
        cluster.begin_hub_push("hub-a", manifest);
        cluster.run_for(seconds(0.01));
    }
    assert!(cluster.wait_until_visible("reader", manifests[99].id) < seconds(0.06));
    assert!(cluster.get_status("reader").counters.flush_count <= 30);
    for manifest in manifests[100..].chunks(1) {
        cluster.push_to_hub("hub-a", manifest).unwrap();
        let start_time = cluster.network.now;
        cluster
            .request("reader", Request::WaitUntilVisible { id: manifest[0].id })
            .unwrap();
        assert!(cluster.network.now - start_time < seconds(0.005));
    }
}

#[test]
fn a_commit_of_many_medium_writes_moves_to_the_bulk_lane() {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf("writer", "hub-a");
    for seed in 0..10 {
        cluster.write("writer", &[make_blob(seed, 400_000)]);
        cluster.push("writer");
    }
    let vector = cluster.get_store("hub-a").get_vector();
    let counts: BTreeMap<Lane, u64> = vector
        .iter()
        .map(|(origin, count)| (origin.lane(), count))
        .collect();
    assert_eq!(counts, BTreeMap::from([(Lane::Small, 2), (Lane::Bulk, 8)]));
}

#[test]
fn a_small_batch_does_not_wait_for_a_delta_base_behind_bulk_data() {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf("reader", "hub-a");
    cluster
        .network
        .bandwidths
        .insert(("hub-a".into(), "reader".into()), 200_000.0);
    let base = make_blob(1, 1000);
    let delta = make_delta(&base, "edit");
    let manifest = make_manifest("main", &[], None, &[delta.reference()]);
    cluster
        .push_to_hub("hub-a", &[make_blob(2, 2_000_000), base])
        .unwrap();
    cluster
        .push_to_hub("hub-a", &[delta, manifest.clone()])
        .unwrap();
    assert!(cluster.wait_until_visible("reader", manifest.id) < seconds(0.3));
}

#[test]
fn subscribers_that_do_not_read_cost_bounded_memory() {
    const CLIENT_COUNT: usize = 30;
    let mut cluster = Cluster::start_with(
        2,
        Tuning {
            max_pending_bytes: 4 << 20,
            ..Tuning::default()
        },
    );
    (0..100).for_each(|seed| {
        drop(
            cluster
                .push_to_hub("hub-a", &[make_blob(seed, 50_000)])
                .unwrap(),
        )
    });
    cluster.network.kill("hub-a");
    cluster.start_hub("hub-a");
    cluster.wait_for_state("hub-a", NodeState::Serving);
    let names: Vec<String> = (0..CLIENT_COUNT)
        .map(|index| format!("client-{index}"))
        .collect();
    names
        .iter()
        .for_each(|name| drop(cluster.connect_client(name, "hub-a", READ_TOKEN)));
    names.iter().for_each(|name| {
        cluster.send(
            name,
            &Message::Subscribe {
                vector: Default::default(),
            },
        )
    });
    cluster.run_for(seconds(2.0));
    // Full windows would be 120 MiB.
    assert!((4 << 20..16 << 20).contains(&cluster.count_traffic("hub-a", "client")));
    cluster.start_leaf("reader", "hub-a");
    let start_time = cluster.network.now;
    cluster.request("reader", Request::Pull).unwrap();
    assert!(cluster.network.now - start_time < seconds(0.5));
}
