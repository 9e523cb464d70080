//! Hubs that restart with a whole, empty, old or damaged disk (I9).

use weir_format::{Id, Reference};
use weir_store::Presence;
use weir_store::disk::Disk;
use weir_sync::{ErrorCode, NodeState};

use crate::support::*;

const HUBS: [&str; 3] = ["hub-a", "hub-b", "hub-c"];

/// Returns a manifest that only hub-a and hub-b hold. All three hubs are then stopped.
fn push_without_hub_c(cluster: &mut Cluster) -> Id {
    cluster.run_for(seconds(0.1));
    cluster.network.kill("hub-c");
    let manifest = make_manifest("main", &[], None, &[]);
    cluster
        .push_to_hub("hub-a", std::slice::from_ref(&manifest))
        .unwrap();
    cluster.run_for(seconds(1.5));
    HUBS.iter().for_each(|hub| cluster.network.kill(hub));
    manifest.id
}

/// Checks that hub-a, whose disk has lost `id`, stays in recovery until hub-b returns.
fn check_waits_for_hub_b(cluster: &mut Cluster, id: Id) {
    cluster.start_hub("hub-c");
    for _ in 0..2 {
        cluster.network.kill("hub-a");
        cluster.start_hub("hub-a");
        cluster.run_for(seconds(10.0));
        let status = cluster.get_status("hub-a");
        assert_eq!(
            (status.state, status.waiting_for),
            (NodeState::Recovering, vec!["hub-b".to_owned()])
        );
    }
    assert_eq!(
        cluster
            .push_to_hub("hub-c", &[make_blob(1, 10)])
            .unwrap_err()
            .code,
        ErrorCode::Unavailable
    );
    cluster.start_hub("hub-b");
    cluster.wait_for_state("hub-a", NodeState::Serving);
    assert!(cluster.is_visible("hub-a", id));
}

#[test]
fn a_cluster_restarts_with_one_hub_dead_for_good() {
    let mut cluster = Cluster::start(3);
    let id = push_without_hub_c(&mut cluster);
    cluster.start_hub("hub-b");
    cluster.start_hub("hub-c");
    cluster.wait_for_state("hub-c", NodeState::Serving);
    assert!(cluster.is_visible("hub-c", id));
    cluster.push_to_hub("hub-c", &[make_blob(1, 10)]).unwrap();
}

#[test]
fn an_empty_disk_waits_for_every_peer() {
    let mut cluster = Cluster::start(3);
    let id = push_without_hub_c(&mut cluster);
    cluster.replace_machine("hub-a");
    check_waits_for_hub_b(&mut cluster, id);
}

#[test]
fn a_hub_that_loses_power_as_it_finishes_a_recovery_needs_no_dead_peer() {
    let mut cluster = Cluster::start(3);
    cluster.restart_with_empty_disk("hub-a");
    cluster.wait_until_recovered("hub-a");
    ["hub-a", "hub-c"]
        .iter()
        .for_each(|hub| cluster.network.kill(hub));
    cluster.start_hub("hub-a");
    cluster.wait_for_state("hub-a", NodeState::Serving);
}

#[test]
fn an_old_disk_is_detected_by_the_recorded_position() {
    let mut cluster = Cluster::start(3);
    cluster.run_for(seconds(0.1));
    let old_disk = cluster.network.get_node("hub-a").disk.snapshot(1);
    let id = push_without_hub_c(&mut cluster);
    cluster.network.get_node("hub-a").disk = old_disk;
    check_waits_for_hub_b(&mut cluster, id);
}

#[test]
fn an_old_machine_is_detected_by_a_peer() {
    let mut cluster = Cluster::start(3);
    cluster.run_for(seconds(0.1));
    let old_disk = cluster.network.get_node("hub-a").disk.snapshot(1);
    cluster.push_to_hub("hub-a", &[make_blob(1, 10)]).unwrap();
    cluster.run_for(seconds(0.5));
    cluster.network.kill("hub-b");
    cluster.replace_machine("hub-a");
    cluster.network.get_node("hub-a").disk = old_disk;
    cluster.start_hub("hub-a");
    cluster.run_for(seconds(10.0));
    assert_eq!(cluster.get_status("hub-a").waiting_for, ["hub-b"]);
}

#[test]
fn an_old_machine_is_detected_by_a_peer_that_has_restarted() {
    let mut cluster = Cluster::start(3);
    cluster.run_for(seconds(0.1));
    let node = cluster.network.get_node("hub-a");
    let old_machine = (node.disk.snapshot(1), node.recorded_position.clone());
    cluster.push_to_hub("hub-b", &[make_blob(2, 10)]).unwrap();
    cluster.run_for(seconds(1.5));
    let id = push_without_hub_c(&mut cluster);
    let node = cluster.network.get_node("hub-a");
    (node.disk, node.recorded_position) = old_machine;
    check_waits_for_hub_b(&mut cluster, id);
}

#[test]
fn a_peer_that_missed_the_end_of_a_recovery_reports_no_second_loss() {
    let mut cluster = Cluster::start(3);
    // Both peers hear that hub-a holds a batch, which neither receives.
    cluster
        .network
        .bandwidths
        .extend(["hub-b", "hub-c"].map(|peer| (("hub-a".into(), peer.into()), 1e5)));
    cluster.begin_hub_push("hub-a", &[make_blob(1, 3 << 20)]);
    cluster.run_for(seconds(2.0));
    cluster.network.bandwidths.clear();
    cluster.replace_machine("hub-a");
    cluster
        .network
        .blocked
        .insert(("hub-c".into(), "hub-a".into()));
    cluster.start_hub("hub-a");
    cluster.wait_until(|cluster| cluster.get_status("hub-a").waiting_for == ["hub-c"]);
    cluster.partition("hub-a", &["hub-b"]);
    cluster.heal_link(["hub-a", "hub-c"]);
    cluster.wait_for_state("hub-a", NodeState::Serving);
    cluster.network.kill("hub-c");
    cluster.run_for(seconds(10.0));
    cluster.network.blocked.clear();
    cluster.run_for(seconds(10.0));
    assert_eq!(cluster.get_status("hub-a").state, NodeState::Serving);
}

#[test]
fn a_lost_batch_that_a_peer_stores_after_the_recovery_is_no_second_loss() {
    let mut cluster = Cluster::start(3);
    // hub-b hears that hub-a holds a batch, and can only stage it.
    cluster.network.kill("hub-c");
    let disk = cluster.network.get_node("hub-b").disk.clone();
    disk.set_capacity(Some(disk.get_used_bytes()));
    cluster.begin_hub_push("hub-a", &[make_blob(1, 200_000)]);
    cluster.run_for(seconds(0.5));
    cluster.restart_with_empty_disk("hub-a");
    cluster.wait_until(|cluster| cluster.get_status("hub-a").waiting_for == ["hub-c"]);
    cluster.network.get_node("hub-b").is_paused = true;
    cluster.start_hub("hub-c");
    cluster.wait_for_state("hub-a", NodeState::Serving);
    cluster.network.kill("hub-c");
    cluster.partition("hub-a", &["hub-b"]);
    cluster.network.get_node("hub-b").is_paused = false;
    disk.set_capacity(None);
    cluster.run_for(seconds(12.0));
    cluster.network.blocked.clear();
    cluster.run_for(seconds(10.0));
    assert_eq!(cluster.get_status("hub-a").state, NodeState::Serving);
}

/// Rolls hub-a back, with its position file, to before a manifest that hub-b and, with `reaches_hub_c`, hub-c hold.
/// Then restarts all hubs with hub-a cut off, and without the position files that would tell it of the loss. Returns the manifest.
pub(crate) fn roll_back_isolated_machine(cluster: &mut Cluster, reaches_hub_c: bool) -> Id {
    cluster.run_for(seconds(0.1));
    let node = cluster.network.get_node("hub-a");
    let (old_disk, old_position) = (node.disk.snapshot(1), node.recorded_position.clone());
    let id = push_without_hub_c(cluster);
    HUBS.iter()
        .for_each(|hub| cluster.network.get_node(hub).recorded_position = None);
    cluster.start_hub("hub-b");
    if !reaches_hub_c {
        cluster.partition("hub-c", &["hub-b"]);
    }
    cluster.start_hub("hub-c");
    let node = cluster.network.get_node("hub-a");
    (node.disk, node.recorded_position) = (old_disk, old_position);
    cluster.partition("hub-a", &["hub-b", "hub-c"]);
    cluster.start_hub("hub-a");
    cluster.run_for(seconds(30.0));
    let status = cluster.get_status("hub-a");
    assert_eq!(status.state, NodeState::Recovering);
    assert_eq!(status.waiting_for, ["hub-b", "hub-c"]);
    assert!(status.detail.unwrap().contains("rolled back"));
    id
}

/// Checks that `id` is visible on hub-a as soon as that answers queries.
fn check_first_answer(cluster: &mut Cluster, id: Id) {
    cluster.wait_until_recovered("hub-a");
    assert!(cluster.is_visible("hub-a", id));
}

#[test]
fn an_old_machine_that_starts_isolated_answers_only_after_a_peer() {
    let mut cluster = Cluster::start(3);
    let id = roll_back_isolated_machine(&mut cluster, true);
    cluster.heal_link(["hub-a", "hub-c"]);
    check_first_answer(&mut cluster, id);
}

#[test]
fn a_peer_that_is_lost_during_the_catch_up_does_not_end_the_recovery() {
    let mut cluster = Cluster::start(3);
    let id = roll_back_isolated_machine(&mut cluster, true);
    cluster.heal_link(["hub-a", "hub-c"]);
    cluster.wait_until(|cluster| cluster.get_status("hub-a").backlog_batch_count > 0);
    cluster.network.kill("hub-c");
    cluster.run_for(seconds(30.0));
    assert_eq!(cluster.get_status("hub-a").state, NodeState::Recovering);
    cluster.heal_link(["hub-a", "hub-b"]);
    check_first_answer(&mut cluster, id);
}

#[test]
fn a_stale_peer_that_connects_first_does_not_end_the_recovery_at_once() {
    let mut cluster = Cluster::start(3);
    let id = roll_back_isolated_machine(&mut cluster, false);
    cluster.heal_link(["hub-a", "hub-c"]);
    cluster.wait_until(|cluster| cluster.get_status("hub-a").waiting_for == ["hub-b"]);
    cluster.run_for(seconds(0.3));
    cluster.heal_link(["hub-a", "hub-b"]);
    check_first_answer(&mut cluster, id);
}

/// Returns a cluster in which hub-a resumed from a snapshot of its memory and disk, and a manifest that `writer` took
/// after the snapshot. The snapshot is the hub of a second cluster that ran identically.
pub(crate) fn resume_memory_snapshot(writer: &str) -> (Cluster, Id) {
    resume_hub_of(Cluster::start(3), writer)
}

fn resume_hub_of(mut snapshot: Cluster, writer: &str) -> (Cluster, Id) {
    let mut cluster = Cluster::start(3);
    let manifest = make_manifest("main", &[], None, &[]);
    cluster
        .push_to_hub(writer, std::slice::from_ref(&manifest))
        .unwrap();
    cluster.run_for(seconds(0.5));
    cluster.network.kill("hub-a");
    cluster.run_for(seconds(0.1));
    snapshot.network.reset_connections("hub-a");
    cluster
        .network
        .nodes
        .extend(snapshot.network.nodes.remove_entry("hub-a"));
    (cluster, manifest.id)
}

#[test]
fn a_hub_that_resumes_from_a_memory_snapshot_reuses_no_sequence_number() {
    let (mut cluster, _) = resume_memory_snapshot("hub-a");
    let request_id = cluster.begin_hub_push("hub-a", &[make_blob(1, 10)]);
    cluster.partition("hub-a", &["hub-b", "hub-c"]);
    cluster.run_for(seconds(0.1));
    cluster.network.blocked.clear();
    cluster.run_for(seconds(2.0));
    let reply = cluster.network.nodes["hub-a"].replies.get(&request_id);
    assert!(
        !matches!(reply, Some(Ok(_))),
        "a peer confirmed another batch with the same number: {reply:?}"
    );
}

#[test]
fn a_hub_that_resumes_from_a_memory_snapshot_restarts_and_waits_for_every_peer() {
    for writer in ["hub-a", "hub-b"] {
        let (mut cluster, id) = resume_memory_snapshot(writer);
        cluster.network.kill("hub-b");
        cluster.wait_until(|cluster| cluster.network.nodes["hub-a"].machine.is_none());
        cluster.start_hub("hub-a");
        cluster.run_for(seconds(10.0));
        assert_eq!(cluster.get_status("hub-a").waiting_for, ["hub-b"]);
        cluster.start_hub("hub-b");
        check_first_answer(&mut cluster, id);
    }
}

#[test]
fn a_lost_frame_that_was_made_up_for_is_no_loss_at_the_next_start() {
    let mut cluster = Cluster::start(3);
    let blobs = [make_blob(1, 100), make_blob(2, 100)];
    for blob in &blobs {
        cluster
            .push_to_hub("hub-b", std::slice::from_ref(blob))
            .unwrap();
        cluster.run_for(seconds(0.1));
    }
    let disk = cluster.network.get_node("hub-a").disk.clone();
    disk.write_back();
    cluster.network.kill("hub-a");
    // The id is in the frame's copies in both the log and the summary.
    for name in disk.list().unwrap() {
        let content = disk.read_file(&name).unwrap();
        if let Some(offset) = content
            .windows(32)
            .position(|window| window == blobs[0].id.0)
        {
            disk.flip_bit(&name, offset as u64, 0).unwrap();
        }
    }
    cluster.start_hub("hub-a");
    assert!(
        cluster
            .get_status("hub-a")
            .detail
            .unwrap()
            .contains("unreadable")
    );
    cluster.wait_for_state("hub-a", NodeState::Serving);
    cluster.run_for(seconds(0.5));
    cluster.network.kill("hub-c");
    cluster.network.kill("hub-a");
    cluster.start_hub("hub-a");
    cluster.wait_for_state("hub-a", NodeState::Serving);
    assert_eq!(
        cluster.get_store("hub-a").read_blob(blobs[0].id),
        Ok(Some(blobs[0].payload.clone()))
    );
}

#[test]
fn damage_is_repaired_from_a_peer() {
    let mut cluster = Cluster::start(3);
    let blob = make_blob(1, 1000);
    cluster
        .push_to_hub("hub-a", std::slice::from_ref(&blob))
        .unwrap();
    cluster.run_for(seconds(0.5));
    let disk = cluster.network.get_node("hub-b").disk.clone();
    disk.write_back();
    cluster.network.kill("hub-b");
    let offsets = disk.list().unwrap().into_iter().filter_map(|name| {
        let content = disk.read_file(&name).unwrap();
        content
            .windows(32)
            .position(|window| window == &blob.payload[..32])
            .map(|offset| (name, offset))
    });
    let (name, offset) = offsets.last().unwrap();
    disk.flip_bit(&name, offset as u64, 0).unwrap();
    cluster.start_hub("hub-b");
    let store = cluster.get_store("hub-b");
    assert!(store.read_blob(blob.id).is_err());
    cluster.wait_until(|_| store.get_presence(Reference::blob(blob.id)) == Ok(Presence::Durable));
    assert_eq!(store.read_blob(blob.id), Ok(Some(blob.payload)));
}

#[test]
fn reconciliation_restores_from_a_leaf_what_every_hub_lost() {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf("writer", "hub-a");
    let first = cluster.commit("writer", "main", &[]);
    let second = cluster.commit("writer", "main", &[first]);
    cluster.push("writer");
    cluster.run_for(seconds(0.5));
    for hub in ["hub-a", "hub-b"] {
        cluster.restart_with_empty_disk(hub);
    }
    cluster.bootstrap_group(10_000);
    cluster.wait_until(|cluster| cluster.get_status("writer").digest_alarm);
    cluster.wait_until_visible("hub-b", second);
    cluster.wait_until(|cluster| {
        ["writer", "hub-a", "hub-b"]
            .iter()
            .all(|name| !cluster.get_status(name).digest_alarm)
    });
}

#[test]
fn a_hung_disk_raises_no_digest_alarm() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("writer", "hub-a");
    cluster.network.get_node("hub-c").hung_job_kind = Some(weir_sync::JobKind::StoreFlush);
    cluster.commit("writer", "task", &[]);
    cluster.push("writer");
    cluster.run_for(seconds(40.0));
    for hub in HUBS {
        assert!(!cluster.get_status(hub).digest_alarm, "{hub}");
    }
}

#[test]
fn a_peer_does_not_confirm_a_reused_sequence_number_that_was_sent_into_a_dead_connection() {
    let mut snapshot = Cluster::start(3);
    snapshot.run_for(seconds(0.1));
    snapshot.partition("hub-a", &["hub-b", "hub-c"]);
    let request_id = snapshot.network.allocate_number() + 1000;
    let records = snapshot
        .get_store("hub-a")
        .verify_records(&[make_blob(1, 10)])
        .unwrap();
    let request = weir_sync::Request::Push {
        records,
        require_visible: false,
        sender: "writer".to_owned(),
    };
    snapshot.network.give_input(
        "hub-a",
        weir_sync::Input::Request {
            request_id,
            request,
        },
    );
    snapshot.run_for(seconds(0.02));
    assert_eq!(snapshot.get_status("hub-a").counters.sent_batch_count, 2);
    let (mut cluster, id) = resume_hub_of(snapshot, "hub-a");
    cluster.run_for(seconds(2.0));
    let hub = &cluster.network.nodes["hub-a"];
    assert!(!matches!(hub.replies.get(&request_id), Some(Ok(_))));
    assert!(hub.machine.is_none(), "the hub must restart");
    cluster.start_hub("hub-a");
    cluster.wait_until_visible("hub-a", id);
}

#[test]
fn a_push_repeats_a_write_of_which_the_hubs_have_only_the_last_artifact() {
    let blobs = [1, 2].map(|seed| make_blob(seed, 100));
    let manifests = ["first", "second"].map(|branch| make_manifest(branch, &[], None, &[]));
    let unrelated_records = [blobs[0].clone(), manifests[0].clone()];
    for records in [blobs, manifests, unrelated_records] {
        let mut cluster = Cluster::start(2);
        cluster.start_leaf("writer", "hub-a");
        cluster.write("writer", &records);
        cluster.push("writer");
        cluster
            .request("writer", weir_sync::Request::Flush)
            .unwrap();
        cluster.network.kill("writer");
        for hub in ["hub-a", "hub-b"] {
            cluster.restart_with_empty_disk(hub);
        }
        cluster.bootstrap_group(10_000);
        for hub in ["hub-a", "hub-b"] {
            cluster.wait_for_state(hub, NodeState::Serving);
        }
        cluster.push_to_hub("hub-a", &records[1..]).unwrap();
        cluster.start_leaf("writer", "hub-a");
        cluster.push("writer");
        let presence = cluster
            .get_store("hub-a")
            .get_presence(records[0].reference());
        assert_eq!(presence, Ok(weir_store::Presence::Durable));
    }
}

#[test]
fn a_flipped_bit_in_a_position_file_stops_no_hub() {
    let mut cluster = Cluster::start(3);
    cluster.push_to_hub("hub-b", &[make_blob(1, 10)]).unwrap();
    cluster.run_for(seconds(3.0));
    cluster.network.kill("hub-a");
    cluster.network.kill("hub-c");
    let position = &mut cluster.network.get_node("hub-c").recorded_position;
    let mut content = position.take().unwrap().to_vec();
    let offset = content.windows(5).position(|name| name == b"hub-b");
    // The name is followed by the count of origins, an origin of 8 bytes, and its sequence number.
    content[offset.unwrap() + 5 + 1 + 8] ^= 0x40;
    *position = Some(content.into());
    cluster.start_hub("hub-c");
    cluster.run_for(seconds(5.0));
    cluster.push_to_hub("hub-b", &[make_blob(2, 10)]).unwrap();
}
