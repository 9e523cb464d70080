//! Rebuilding a hub from slices of its peers' logs.

use weir_format::Id;
use weir_sync::{NodeState, Tuning};

use crate::support::{Cluster, make_blob, make_manifest, seconds};

const COMMIT_COUNT: u64 = 600;

/// Returns a cluster whose `hub-c` has just started with an empty disk, and the last of a chain of commits. Every
/// fifth one needs a blob of the bulk lane.
fn begin_rebuild() -> (Cluster, Id) {
    let tuning = Tuning {
        window_bytes: [96 << 10; 2],
        bulk_threshold_bytes: 16 << 10,
        ..Tuning::default()
    };
    let mut cluster = Cluster::start_with(3, tuning);
    cluster.start_leaf("leaf", "hub-a");
    let mut parents = Vec::new();
    for index in 0..COMMIT_COUNT {
        let blob = make_blob(index, if index % 5 == 0 { 20 << 10 } else { 100 });
        let manifest = make_manifest("task", &parents, None, &[blob.reference()]);
        parents = vec![manifest.id];
        cluster.write("leaf", &[blob, manifest]);
        cluster.push("leaf");
    }
    cluster.run_for(seconds(1.0));
    cluster.network.traffic.clear();
    for source in ["hub-a", "hub-b"] {
        cluster
            .network
            .bandwidths
            .insert((source.to_owned(), "hub-c".to_owned()), 250e3);
    }
    cluster.restart_with_empty_disk("hub-c");
    (cluster, parents[0])
}

fn get_log_bytes(cluster: &Cluster, hub: &str) -> u64 {
    cluster.get_store(hub).get_status().log_bytes
}

fn wait_until_half_copied(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| {
        get_log_bytes(cluster, "hub-c") > get_log_bytes(cluster, "hub-a") / 2
    });
}

#[test]
fn a_rebuild_uses_every_peer_and_defers_few_manifests() {
    let (mut cluster, last_id) = begin_rebuild();
    let mut max_deferred_count = 0;
    cluster.wait_until(|cluster| {
        max_deferred_count =
            max_deferred_count.max(cluster.get_store("hub-c").get_status().deferred_count);
        cluster.get_status("hub-c").state != NodeState::Recovering
    });
    assert!(cluster.is_visible("hub-c", last_id));
    assert!(
        max_deferred_count < COMMIT_COUNT / 5,
        "{max_deferred_count}"
    );
    assert_eq!(
        cluster.get_status("hub-c").counters.fetched_artifact_count,
        0
    );
    for source in ["hub-a", "hub-b"] {
        let share =
            cluster.count_traffic(source, "hub-c") as f64 / get_log_bytes(&cluster, source) as f64;
        assert!(
            (0.4..0.65).contains(&share),
            "{source} sent {share} of its log"
        );
    }
}

#[test]
fn the_status_estimates_the_remaining_time_and_suggests_removing_only_an_unreachable_hub() {
    let (mut cluster, last_id) = begin_rebuild();
    wait_until_half_copied(&mut cluster);
    let status = cluster.get_status("hub-c");
    let (progress, detail) = (status.catch_up.unwrap(), status.detail.unwrap());
    let total_bytes = get_log_bytes(&cluster, "hub-a");
    assert!(
        (progress.done_bytes + progress.remaining_bytes).abs_diff(total_bytes) < total_bytes / 8,
        "{progress:?} {total_bytes}"
    );
    assert!(
        (400_000..550_000).contains(&progress.bytes_per_second),
        "{progress:?}"
    );
    assert!(
        detail.contains(" s left") && !detail.contains("-hub`"),
        "{detail}"
    );

    cluster.network.kill("hub-b");
    cluster.network.kill("hub-c");
    cluster.start_hub("hub-c");
    cluster.wait_until_visible("hub-c", last_id);
    cluster.run_for(seconds(6.0));
    let detail = cluster.get_status("hub-c").detail.unwrap();
    assert!(
        detail.contains("If hub-b is permanently lost") && detail.contains("remove-hub"),
        "{detail}"
    );
}

#[test]
fn a_rebuild_continues_after_a_power_loss() {
    let (mut cluster, last_id) = begin_rebuild();
    wait_until_half_copied(&mut cluster);
    cluster.network.kill("hub-c");
    cluster.network.traffic.clear();
    cluster.start_hub("hub-c");
    cluster.wait_until_recovered("hub-c");
    assert!(cluster.is_visible("hub-c", last_id));
    assert!(
        (cluster.count_traffic("hub", "hub-c") as u64) < get_log_bytes(&cluster, "hub-a") * 2 / 3
    );
}

#[test]
fn a_source_whose_reads_hang_only_delays_a_rebuild() {
    let (mut cluster, last_id) = begin_rebuild();
    wait_until_half_copied(&mut cluster);
    cluster.network.get_node("hub-b").hung_job_kind = Some(weir_sync::JobKind::Background);
    assert!(cluster.wait_until_visible("hub-c", last_id) < seconds(25.0));
}

#[test]
fn streams_finish_a_rebuild_whose_slices_were_abandoned_and_arrive_late() {
    let (mut cluster, last_id) = begin_rebuild();
    wait_until_half_copied(&mut cluster);
    for source in ["hub-b", "hub-a"] {
        cluster.network.get_node(source).hung_job_kind = Some(weir_sync::JobKind::Background);
        cluster.run_for(seconds(1.0));
    }
    cluster.run_for(seconds(10.0));
    cluster.network.get_node("hub-a").hung_job_kind = None;
    assert!(!cluster.is_visible("hub-c", last_id));
    assert!(cluster.wait_until_visible("hub-c", last_id) < seconds(25.0));
}
