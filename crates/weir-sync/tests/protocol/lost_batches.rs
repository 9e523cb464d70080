//! Hubs whose index lists a batch that their log has lost.

use std::sync::Arc;

use weir_format::{Id, Record};
use weir_store::disk::{Disk, MemoryDisk};
use weir_store::{Presence, StoreOptions, StoreWriter, verify_log};
use weir_sync::{NodeState, Tuning};

use crate::support::*;

/// Three pushes to one stream: a blob, a blob with its manifest, and another blob.
struct History {
    blobs: [Record; 3],
    manifest_id: Id,
}

fn push_history(cluster: &mut Cluster) -> History {
    let blobs = [1, 2, 3].map(|seed| make_blob(seed, 200));
    let manifest = make_manifest("main", &[], None, &[blobs[1].reference()]);
    for records in [
        &blobs[..1],
        &[blobs[1].clone(), manifest.clone()],
        &blobs[2..],
    ] {
        cluster.push_to_hub("hub-b", records).unwrap();
        cluster.run_for(seconds(0.2));
    }
    History {
        blobs,
        manifest_id: manifest.id,
    }
}

/// Stops `hub`, writes a checkpoint, and flips a bit of each of `patterns` in each file whose name has one of `suffixes`.
fn damage_hub(
    cluster: &mut Cluster,
    hub: &str,
    suffixes: &[&str],
    patterns: &[&[u8]],
) -> MemoryDisk {
    let disk = cluster.network.get_node(hub).disk.clone();
    cluster.network.kill(hub);
    let (mut writer, _) =
        StoreWriter::open(Arc::new(disk.clone()), StoreOptions::for_leaf()).unwrap();
    writer.request_checkpoint();
    writer.run_jobs().unwrap();
    flip_patterns(&disk, suffixes, patterns);
    disk
}

fn flip_patterns(disk: &MemoryDisk, suffixes: &[&str], patterns: &[&[u8]]) {
    disk.write_back();
    for name in disk
        .list()
        .unwrap()
        .iter()
        .filter(|name| suffixes.iter().any(|suffix| name.ends_with(suffix)))
    {
        let content = disk.read_file(name).unwrap();
        for pattern in patterns {
            if let Some(offset) = content
                .windows(pattern.len())
                .position(|window| window == *pattern)
            {
                disk.flip_bit(name, offset as u64, 0).unwrap();
            }
        }
    }
}

/// Destroys both copies of the frame that holds the second push.
fn lose_frame(cluster: &mut Cluster, hub: &str, history: &History) -> MemoryDisk {
    damage_hub(
        cluster,
        hub,
        &[".log", ".summary"],
        &[&history.blobs[1].id.0, &history.manifest_id.0],
    )
}

/// Moves the artifacts out of the lost frame, as repairs by id do.
fn repair_lost_artifacts(disk: MemoryDisk, history: &History) {
    let manifest = make_manifest("main", &[], None, &[history.blobs[1].reference()]);
    let (mut writer, _) = StoreWriter::open(Arc::new(disk), StoreOptions::for_leaf()).unwrap();
    let records = writer
        .store()
        .verify_records(&[history.blobs[1].clone(), manifest])
        .unwrap();
    writer
        .append(weir_format::Origin::LOCAL, 0, records, Default::default())
        .unwrap();
    writer.flush().unwrap();
}

#[track_caller]
fn check_history(cluster: &Cluster, hub: &str, history: &History) {
    assert!(cluster.is_visible(hub, history.manifest_id));
    for blob in &history.blobs {
        assert_eq!(
            cluster.get_store(hub).read_blob(blob.id),
            Ok(Some(blob.payload.clone()))
        );
    }
}

#[test]
fn a_lost_batch_is_replaced_with_the_copy_of_a_peer() {
    let mut cluster = Cluster::start(2);
    let history = push_history(&mut cluster);
    let (origin, _) = cluster
        .get_store("hub-a")
        .get_vector()
        .iter()
        .find(|&(_, batch_count)| batch_count == 3)
        .expect("a stream has the three pushes");
    let batch = cluster.get_store("hub-a").read_batch(origin, 2);
    lose_frame(&mut cluster, "hub-a", &history);
    cluster.start_hub("hub-a");
    // Nothing but the scrub reads the batch.
    cluster.run_for(seconds(3.0));
    assert_eq!(cluster.get_store("hub-a").read_batch(origin, 2), batch);
    cluster.restart_with_empty_disk("hub-b");
    cluster.wait_for_state("hub-b", NodeState::Serving);
    check_history(&cluster, "hub-b", &history);
}

#[test]
fn a_replaced_frame_is_no_loss_when_the_index_is_rebuilt() {
    let mut cluster = Cluster::start(3);
    let history = push_history(&mut cluster);
    let disk = lose_frame(&mut cluster, "hub-a", &history);
    cluster.start_hub("hub-a");
    cluster.run_for(seconds(3.0));
    ["hub-a", "hub-b", "hub-c"]
        .iter()
        .for_each(|hub| cluster.network.kill(hub));
    assert_eq!(verify_log(&disk).unwrap().violations, [""; 0]);
    disk.remove("checkpoint").unwrap();
    // Its only peer is empty, and so can supply nothing. With a loss, it would wait for hub-c.
    cluster.restart_with_empty_disk("hub-b");
    cluster.start_hub("hub-a");
    cluster.wait_for_state("hub-a", NodeState::Isolated);
    check_history(&cluster, "hub-a", &history);
}

#[test]
fn a_batch_that_no_hub_has_is_recovered_from_its_repaired_artifacts() {
    let mut cluster = Cluster::start(2);
    let history = push_history(&mut cluster);
    let disk = lose_frame(&mut cluster, "hub-a", &history);
    repair_lost_artifacts(disk, &history);
    cluster.restart_with_empty_disk("hub-b");
    cluster.start_hub("hub-a");
    cluster.wait_for_state("hub-b", NodeState::Serving);
    check_history(&cluster, "hub-b", &history);
    assert_eq!(
        cluster.get_store("hub-a").get_vector(),
        cluster.get_store("hub-b").get_vector()
    );
}

#[test]
fn an_old_machine_waits_for_the_lost_batch_recovery_of_its_only_peer() {
    for is_index_lost in [false, true] {
        let mut cluster = Cluster::start(2);
        let old_disk = cluster.network.get_node("hub-b").disk.snapshot(1);
        let history = push_history(&mut cluster);
        let disk = lose_frame(&mut cluster, "hub-a", &history);
        repair_lost_artifacts(disk.clone(), &history);
        if is_index_lost {
            disk.remove("checkpoint").unwrap();
        }
        cluster.replace_machine("hub-b");
        cluster.network.get_node("hub-b").disk = old_disk;
        cluster.network.get_node("hub-a").recorded_position = None;
        ["hub-a", "hub-b"]
            .iter()
            .for_each(|hub| cluster.start_hub(hub));
        cluster.wait_until_recovered("hub-b");
        check_history(&cluster, "hub-b", &history);
    }
}

#[test]
fn an_artifact_that_no_hub_can_read_blocks_nothing_else_and_is_replicated_after_its_repair() {
    let mut cluster = Cluster::start(2);
    let history = push_history(&mut cluster);
    let [first, second, third] = &history.blobs;
    let mut patterns = [first, second].map(|blob| blob.payload[..32].to_vec());
    let disk = damage_hub(
        &mut cluster,
        "hub-a",
        &[".log"],
        &[&patterns[0], &patterns[1]],
    );
    cluster.restart_with_empty_disk("hub-b");
    cluster.start_hub("hub-a");
    cluster.wait_for_state("hub-b", NodeState::Serving);
    let store = cluster.get_store("hub-b");
    assert_eq!(store.read_blob(third.id), Ok(Some(third.payload.clone())));
    assert_eq!(store.get_presence(first.reference()), Ok(Presence::Absent));
    assert_eq!(store.get_status().deferred_count, 1);
    cluster.network.kill("hub-a");
    // No manifest refers to the first blob, so only the note of hub-a can bring it to hub-b.
    patterns.iter_mut().for_each(|pattern| pattern[0] ^= 1);
    flip_patterns(&disk, &[".log"], &[&patterns[0], &patterns[1]]);
    cluster.start_hub("hub-a");
    cluster.wait_until(|_| store.get_presence(first.reference()) == Ok(Presence::Durable));
    cluster.wait_until_visible("hub-b", history.manifest_id);
    check_history(&cluster, "hub-b", &history);
}

#[test]
fn an_artifact_is_not_given_up_while_a_member_is_absent() {
    let mut cluster = Cluster::start(3);
    let history = push_history(&mut cluster);
    lose_frame(&mut cluster, "hub-a", &history);
    cluster.network.kill("hub-c");
    cluster.restart_with_empty_disk("hub-b");
    cluster.start_hub("hub-a");
    cluster.run_for(seconds(90.0));
    assert_eq!(cluster.get_store("hub-a").list_lost_batches(9).len(), 1);
    cluster.start_hub("hub-c");
    cluster.wait_for_state("hub-b", NodeState::Serving);
    check_history(&cluster, "hub-b", &history);
}

#[test]
fn the_batches_past_a_gap_that_no_hub_can_fill_reach_a_recovering_peer() {
    let mut cluster = Cluster::start(2);
    let history = push_history(&mut cluster);
    let disk = damage_hub(
        &mut cluster,
        "hub-a",
        &[".log", ".summary"],
        &[&history.blobs[0].id.0],
    );
    disk.remove("checkpoint").unwrap();
    cluster.restart_with_empty_disk("hub-b");
    cluster.start_hub("hub-a");
    cluster.wait_for_state("hub-b", NodeState::Serving);
    assert!(cluster.is_visible("hub-b", history.manifest_id));
    assert_eq!(
        cluster
            .get_store("hub-b")
            .get_presence(history.blobs[2].reference()),
        Ok(Presence::Durable)
    );
}

#[test]
fn a_hub_does_not_answer_without_a_manifest_that_it_lost_after_promoting_it() {
    let mut cluster = Cluster::start(2);
    let blob = make_blob(1, 200);
    let manifest = make_manifest("main", &[], None, &[blob.reference()]);
    cluster
        .push_to_hub("hub-b", std::slice::from_ref(&manifest))
        .unwrap();
    // The checkpoint lists the manifest as deferred.
    let disk = damage_hub(&mut cluster, "hub-a", &[], &[]);
    cluster.start_hub("hub-a");
    cluster.wait_for_state("hub-a", NodeState::Serving);
    cluster.push_to_hub("hub-a", &[blob]).unwrap();
    cluster.wait_until_visible("hub-a", manifest.id);
    ["hub-a", "hub-b"]
        .iter()
        .for_each(|hub| cluster.network.kill(hub));
    flip_patterns(&disk, &[".log", ".summary"], &[&manifest.id.0]);
    cluster.start_hub("hub-a");
    cluster.run_for(seconds(30.0));
    assert_eq!(cluster.get_status("hub-a").state, NodeState::Recovering);
    cluster.start_hub("hub-b");
    cluster.wait_for_state("hub-a", NodeState::Serving);
    assert!(cluster.is_visible("hub-a", manifest.id));
}

#[test]
fn a_hub_restarts_before_it_recovers_a_batch_of_its_current_stream() {
    let mut cluster = Cluster::start_with(
        2,
        Tuning {
            window_bytes: [4 << 10; 2],
            ..Tuning::default()
        },
    );
    // The later blobs evict the first from the caches.
    let blobs = [1, 2, 3].map(|seed| make_blob(seed, 300 << 10));
    for blob in &blobs {
        cluster
            .push_to_hub("hub-a", std::slice::from_ref(blob))
            .unwrap();
    }
    flip_patterns(
        &cluster.network.get_node("hub-a").disk,
        &[".log"],
        &[&blobs[0].payload[..32]],
    );
    cluster.restart_with_empty_disk("hub-b");
    cluster.wait_until(|cluster| cluster.network.get_node("hub-a").machine.is_none());
    cluster.start_hub("hub-a");
    cluster.wait_for_state("hub-b", NodeState::Serving);
    assert_eq!(
        cluster
            .get_store("hub-b")
            .get_presence(blobs[2].reference()),
        Ok(Presence::Durable)
    );
}

#[test]
fn a_hub_without_its_log_files_recovers_until_it_holds_their_artifacts_again() {
    let mut cluster = Cluster::start(2);
    let blobs: Vec<_> = (0..10_000).map(|seed| make_blob(seed, 50)).collect();
    cluster.push_to_hub("hub-a", &blobs).unwrap();
    let disk = damage_hub(&mut cluster, "hub-a", &[], &[]);
    for name in disk
        .list()
        .unwrap()
        .iter()
        .filter(|name| name.starts_with('0') && name.ends_with(".log"))
    {
        disk.remove(name).unwrap();
    }
    cluster.start_hub("hub-a");
    let start_time = cluster.network.now;
    cluster.wait_until_recovered("hub-a");
    assert_eq!(verify_log(&disk).unwrap().violations, [""; 0]);
    assert!(cluster.network.now - start_time < seconds(5.0));
}

#[test]
fn deltas_on_a_destroyed_blob_block_no_stream() {
    for hub_count in [2, 3] {
        let mut cluster = Cluster::start(hub_count);
        let names: Vec<String> = cluster.hubs.iter().map(|hub| hub.name.clone()).collect();
        let base = make_blob(1, 50_000);
        cluster
            .push_to_hub("hub-a", std::slice::from_ref(&base))
            .unwrap();
        // Each version is a delta on the one before, and they alternate between two streams.
        let mut previous = base.clone();
        let mut intact_ids = Vec::new();
        for index in 0..40 {
            let delta = make_delta(&previous, "edit");
            let content = [&previous.payload, &b"edit"[..]].concat();
            previous = Record::from_content(weir_format::Kind::Blob, content).unwrap();
            let blob = make_blob(100 + index, 200);
            let intact = make_manifest("intact", &[], None, &[blob.reference()]);
            intact_ids.push(intact.id);
            let edited = make_manifest("edited", &[], None, &[delta.reference()]);
            cluster
                .push_to_hub(&names[index as usize % 2], &[delta, edited, blob, intact])
                .unwrap();
            cluster.run_for(seconds(0.2));
        }
        let (empty_hub, damaged_hubs) = names.split_last().unwrap();
        cluster.replace_machine(empty_hub);
        let mut pattern = base.payload[..32].to_vec();
        let disks = Vec::from_iter(
            damaged_hubs
                .iter()
                .map(|hub| damage_hub(&mut cluster, hub, &[".log"], &[&pattern])),
        );
        names.iter().for_each(|hub| cluster.start_hub(hub));
        cluster.wait_for_state(empty_hub, NodeState::Serving);
        cluster.start_leaf("leaf", "hub-a");
        cluster.request("leaf", weir_sync::Request::Pull).unwrap();
        for name in [empty_hub, "leaf"] {
            assert!(intact_ids.iter().all(|&id| cluster.is_visible(name, id)));
            assert_eq!(cluster.get_store(name).get_status().deferred_count, 40);
        }

        cluster.network.kill("hub-a");
        pattern[0] ^= 1;
        flip_patterns(&disks[0], &[".log"], &[&pattern]);
        cluster.start_hub("hub-a");
        for name in [empty_hub, "leaf"] {
            cluster.wait_until(|cluster| cluster.get_store(name).get_status().deferred_count == 0);
        }
    }
}

#[test]
fn a_pull_that_waits_for_a_tip_with_a_destroyed_blob_names_that_blob() {
    let mut cluster = Cluster::start(2);
    let history = push_history(&mut cluster);
    let landing = weir_protocol::BranchRequest::Land(weir_protocol::LandingRequest {
        kind: weir_protocol::LandingKind::Explicit,
        source: history.manifest_id,
        branch: "main".to_owned(),
        message: None,
        limits: Default::default(),
        requested_by: None,
    });
    cluster
        .request("hub-a", weir_sync::Request::Branch(landing))
        .unwrap();
    cluster.run_for(seconds(1.0));
    for hub in ["hub-a", "hub-b"] {
        damage_hub(
            &mut cluster,
            hub,
            &[".log"],
            &[&history.blobs[1].payload[..32]],
        );
    }
    ["hub-a", "hub-b"]
        .iter()
        .for_each(|hub| cluster.start_hub(hub));
    cluster.start_leaf("leaf", "hub-a");
    let request_id = cluster.begin_request("leaf", weir_sync::Request::Pull);
    cluster.wait_until(|cluster| {
        let detail = cluster.get_status("leaf").detail.unwrap_or_default();
        detail.contains(&history.blobs[1].id.to_string())
    });
    assert!(!cluster.has_reply("leaf", request_id));
}

#[test]
fn a_dropped_commit_is_listed_before_its_note_is_durable() {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf("leaf", "hub-a");
    let id = cluster.commit("leaf", "task", &[Id([9; 32])]);
    cluster.network.get_node("leaf").hung_job_kind = Some(weir_sync::JobKind::StoreFlush);
    let error = cluster
        .request("leaf", weir_sync::Request::WaitUntilAcknowledged)
        .unwrap_err();
    assert_eq!(error.code, weir_sync::ErrorCode::UnresolvableWrite);
    assert!(weir_sync::list_unresolvable_commits(&cluster.get_store("leaf")).is_empty());
    assert_eq!(
        cluster.request("leaf", weir_sync::Request::ListUnresolvableCommits),
        Ok(weir_sync::Response::Commits(vec![id]))
    );
}

#[test]
fn a_query_of_a_ledger_whose_page_no_hub_can_read_fails_on_both_hubs() {
    let (mut cluster, root) = Cluster::start_with_root(2);
    let tag = weir_protocol::Tag {
        name: "tag-in-the-destroyed-page".to_owned(),
        target: root,
        annotation: Vec::new(),
        created_by: "writer".to_owned(),
        time: 0,
    };
    let request = weir_protocol::BranchRequest::CreateTag(tag.clone());
    cluster
        .request("hub-a", weir_sync::Request::Branch(request))
        .unwrap();
    cluster.run_for(seconds(2.0));
    assert_eq!(
        weir_sync::list_tags(&cluster.get_store("hub-b"))
            .unwrap()
            .len(),
        1
    );
    damage_hub(
        &mut cluster,
        "hub-a",
        &[".log", ".summary"],
        &[tag.name.as_bytes()],
    );
    cluster.restart_with_empty_disk("hub-b");
    cluster.start_hub("hub-a");
    for _ in 0..60 {
        cluster.run_for(seconds(1.0));
        for hub in ["hub-a", "hub-b"] {
            let result = weir_sync::list_tags(&cluster.get_store(hub));
            let is_recovering = cluster.get_status(hub).state == NodeState::Recovering;
            assert!(is_recovering || result.is_err(), "{hub} lists {result:?}");
        }
    }
    assert_ne!(cluster.get_status("hub-b").state, NodeState::Recovering);
}
