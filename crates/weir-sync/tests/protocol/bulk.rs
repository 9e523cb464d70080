//! Large pushes beside small ones, on nodes whose connections share one link.

use std::time::Duration;

use weir_format::{Id, Record};
use weir_sync::Request;

use crate::support::*;

const LINK_RATE: f64 = 20e6;
const CHUNK_BYTES: usize = 1 << 20;

/// Starts four hubs with `leaf_count` leaves each, and an uploader on the first. Returns the leaves' names too.
fn start_cluster(leaf_count: usize) -> (Cluster, Vec<String>) {
    let mut cluster = Cluster::start(4);
    cluster.start_leaf("uploader", "hub-a");
    let leaves: Vec<String> = (0..4 * leaf_count)
        .map(|index| format!("leaf-{index}"))
        .collect();
    for (index, leaf) in leaves.iter().enumerate() {
        cluster.start_leaf(leaf, &cluster.hubs[index % 4].name.clone());
    }
    cluster
        .network
        .nodes
        .values_mut()
        .for_each(|node| node.link_rate = Some(LINK_RATE));
    (cluster, leaves)
}

/// Writes `chunk_count` chunks on the uploader, a write each, and returns the manifest that references them.
fn write_chunks(cluster: &mut Cluster, chunk_count: usize) -> Record {
    let write_chunk = |_| {
        let chunk = make_blob(cluster.network.allocate_number(), CHUNK_BYTES);
        cluster.write("uploader", std::slice::from_ref(&chunk));
        chunk.reference()
    };
    make_manifest(
        "large",
        &[],
        None,
        &(0..chunk_count).map(write_chunk).collect::<Vec<_>>(),
    )
}

fn commit_chunks(cluster: &mut Cluster, chunk_count: usize) -> Id {
    let manifest = write_chunks(cluster, chunk_count);
    cluster.write("uploader", std::slice::from_ref(&manifest));
    manifest.id
}

fn get_transfer_time(chunk_count: usize) -> Duration {
    seconds((chunk_count * CHUNK_BYTES) as f64 / LINK_RATE)
}

#[test]
fn hubs_get_a_large_push_first_and_every_leaf_gets_an_equal_share() {
    const CHUNK_COUNT: usize = 40;
    let (mut cluster, leaves) = start_cluster(3);
    let start_time = cluster.network.now;
    let id = commit_chunks(&mut cluster, CHUNK_COUNT);
    cluster.wait_until_visible("hub-d", id);
    assert!(cluster.network.now - start_time < get_transfer_time(CHUNK_COUNT) * 7 / 4);
    for leaf in &leaves {
        assert!(
            cluster.get_status(leaf).counters.received_bytes >= CHUNK_BYTES as u64,
            "{leaf} was starved"
        );
    }
    // The first hub sends five copies: to the ring, three leaves and the uploader.
    cluster.wait_until_visible("leaf-0", id);
    assert!(cluster.wait_until_visible("leaf-8", id) < get_transfer_time(5));
    for leaf in &leaves {
        cluster.wait_until_visible(leaf, id);
    }
    assert!(cluster.network.now - start_time < get_transfer_time(CHUNK_COUNT) * 6);
    assert!(cluster.count_traffic("hub-a", "hub") < CHUNK_COUNT * CHUNK_BYTES * 11 / 10);
}

#[test]
fn small_pushes_do_not_queue_behind_a_large_one() {
    let (mut cluster, _) = start_cluster(2);
    let id = commit_chunks(&mut cluster, 30);
    // The initial rate exceeds that of these links.
    cluster.run_for(seconds(0.5));
    let mut latencies = Vec::new();
    while !cluster.is_visible("leaf-0", id) {
        for leaf in ["leaf-0", "uploader"] {
            let start_time = cluster.network.now;
            let id = cluster.commit(leaf, "small", &[]);
            cluster
                .request(leaf, Request::WaitUntilManifestAcknowledged { id })
                .unwrap();
            latencies.push(cluster.network.now - start_time);
        }
    }
    latencies.sort_unstable();
    let p99 = latencies[latencies.len() * 99 / 100];
    assert!(
        latencies.len() > 200 && p99 < seconds(0.02),
        "{} pushes, p99 {p99:?}",
        latencies.len()
    );
}

#[test]
fn commits_of_other_worktrees_overtake_a_large_push_of_the_same_leaf() {
    let (mut cluster, _) = start_cluster(0);
    let large_manifest = write_chunks(&mut cluster, 80);
    let large_id = large_manifest.id;
    let wait_for_acknowledgement = |cluster: &mut Cluster, id| {
        let start_time = cluster.network.now;
        cluster
            .request("uploader", Request::WaitUntilManifestAcknowledged { id })
            .unwrap();
        cluster.network.now - start_time
    };

    // Below the bulk threshold: it takes the small lane, and so reaches every hub at once.
    let blob = make_blob(1 << 40, 300_000);
    let manifest = make_manifest("other", &[], None, &[blob.reference()]);
    cluster.write("uploader", &[blob, manifest.clone()]);
    assert!(cluster.wait_until_visible("hub-d", manifest.id) < seconds(0.2));

    cluster.write("uploader", &[large_manifest]);
    let id = commit_chunks(&mut cluster, 3);
    assert!(wait_for_acknowledgement(&mut cluster, id) < get_transfer_time(20));
    assert!(cluster.is_visible("hub-b", id) && !cluster.is_visible("hub-b", large_id));

    // A child of the large commit cannot overtake it, and leaves nothing deferred.
    let child_id = cluster.commit("uploader", "large", &[large_id]);
    cluster.wait_until(|cluster| {
        assert!(
            cluster
                .get_store("hub-a")
                .get_deferred(weir_format::Reference::manifest(child_id))
                .is_none()
        );
        cluster.is_visible("hub-a", child_id)
    });
    wait_for_acknowledgement(&mut cluster, large_id);
    assert_eq!(cluster.get_status("uploader").counters.failover_count, 0);
}

#[test]
fn a_leaf_that_stops_reading_costs_one_window_and_delays_no_other() {
    const CHUNK_COUNT: usize = 48;
    let (mut cluster, _) = start_cluster(2);
    cluster.run_for(seconds(0.1));
    cluster.network.get_node("leaf-1").is_paused = true;
    let start_time = cluster.network.now;
    let id = commit_chunks(&mut cluster, CHUNK_COUNT);
    cluster.wait_until_visible("leaf-5", id);
    // Their hub sends a copy to the ring, one to `leaf-5`, and half of one to `leaf-1`.
    assert!(cluster.network.now - start_time < get_transfer_time(CHUNK_COUNT) * 3);
    let paused_bytes = cluster.network.traffic[&("hub-b".to_owned(), "leaf-1".to_owned())];
    assert!(
        paused_bytes < cluster.tuning.window_bytes[1] + 4 * CHUNK_BYTES,
        "{paused_bytes}"
    );
    cluster.network.get_node("leaf-1").is_paused = false;
    cluster.wait_until_visible("leaf-1", id);
}
