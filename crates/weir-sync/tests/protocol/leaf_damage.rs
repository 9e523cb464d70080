//! A leaf whose own log is damaged, or whose hubs have lost what they acknowledged.

use weir_format::{Id, Kind, Record};
use weir_store::Presence;
use weir_store::disk::{Disk, DiskOperation};
use weir_sync::{ErrorCode, Input, Message, NodeState, Request, Scope};

use crate::support::*;

const HUBS: [&str; 2] = ["hub-a", "hub-b"];

fn start_offline_leaf(cluster: &mut Cluster) {
    cluster.start_leaf_with("leaf", "hub-a", |options| options.hubs.clear());
}

/// Stops the leaf, and flips a bit of the first `pattern` in each of its files whose name has one of `suffixes`.
pub(crate) fn damage_leaf(cluster: &mut Cluster, suffixes: &[&str], pattern: &[u8]) {
    let disk = cluster.network.get_node("leaf").disk.clone();
    disk.write_back();
    cluster.network.kill("leaf");
    for name in disk.list().unwrap() {
        let content = disk.read_file(&name).unwrap();
        if suffixes.iter().any(|suffix| name.ends_with(suffix))
            && let Some(offset) = content
                .windows(pattern.len())
                .position(|window| window == pattern)
        {
            disk.flip_bit(&name, offset as u64, 0).unwrap();
        }
    }
}

#[test]
fn a_push_after_the_hubs_lost_their_disks_is_answered_once_they_hold_every_write_again() {
    for (restarts_leaf, commits_again) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut cluster = Cluster::start(2);
        // A scoped leaf compares no digests, so only its outbox can supply the hubs.
        let start_leaf = |cluster: &mut Cluster| {
            let scope = Scope {
                branches: vec!["main".to_owned()],
                ..Scope::default()
            };
            cluster.start_leaf_with("leaf", "hub-a", |options| options.scope = Some(scope));
        };
        start_leaf(&mut cluster);
        let mut ids: Vec<Id> = (0..40)
            .map(|index| cluster.commit("leaf", &format!("task-{index}"), &[]))
            .collect();
        cluster.push("leaf");
        cluster.run_for(seconds(1.0));
        for hub in HUBS {
            cluster.replace_machine(hub);
        }
        cluster.wait_for_state("leaf", NodeState::Isolated);
        cluster.run_for(seconds(10.0));
        if restarts_leaf {
            cluster.network.kill("leaf");
            start_leaf(&mut cluster);
        }
        if commits_again {
            ids.extend((0..20).map(|_| cluster.commit("leaf", "later", &[])));
        }
        for hub in HUBS {
            cluster.start_hub(hub);
        }
        cluster.bootstrap_group(10_000);
        cluster.push("leaf");
        for hub in HUBS {
            assert!(ids.iter().all(|&id| cluster.is_visible(hub, id)));
        }
    }
}

/// A scoped leaf compares no digests, so only its outbox can supply the hubs.
fn start_scoped_leaf(cluster: &mut Cluster, name: &str) {
    let scope = Scope {
        branches: vec!["main".to_owned()],
        ..Scope::default()
    };
    cluster.start_leaf_with(name, "hub-a", |options| options.scope = Some(scope));
}

fn push_blobs(cluster: &mut Cluster, leaf: &str, write_count: u64) {
    for seed in 0..write_count {
        cluster.write(leaf, &[make_blob(1000 + seed, 100)]);
    }
    cluster.push(leaf);
    cluster.run_for(seconds(1.0));
}

#[test]
fn a_lost_write_is_pushed_again_although_the_hubs_hold_every_later_one() {
    for later_write_count in [20, 100] {
        let mut cluster = Cluster::start(2);
        start_scoped_leaf(&mut cluster, "leaf");
        let id = cluster.commit("leaf", "task", &[]);
        push_blobs(&mut cluster, "leaf", later_write_count);
        cluster.network.kill("leaf");
        for hub in HUBS {
            cluster.replace_machine(hub);
        }
        for hub in HUBS {
            cluster.start_hub(hub);
        }
        cluster.bootstrap_group(10_000);
        start_scoped_leaf(&mut cluster, "other");
        push_blobs(&mut cluster, "other", later_write_count);
        start_scoped_leaf(&mut cluster, "leaf");
        cluster.push("leaf");
        assert!(HUBS.iter().all(|hub| cluster.is_visible(hub, id)));
    }
}

#[test]
fn a_lost_write_that_another_client_has_sent_to_only_one_hub_is_not_acknowledged() {
    let parent = make_manifest("task", &[], None, &[]);
    let child = make_manifest("task", &[parent.id], None, &[]);
    assert_lost_write_waits_for_second_hub(&[parent, child], 2);
}

#[test]
fn a_lost_blob_that_another_client_has_sent_to_only_one_hub_is_not_acknowledged() {
    let blob = Record::from_content(Kind::Blob, "content").unwrap();
    assert_lost_write_waits_for_second_hub(&[blob], 1);
}

fn assert_lost_write_waits_for_second_hub(records: &[Record], expected_write_count: u64) {
    let last_reference = records.last().unwrap().reference();
    let has_write = |cluster: &Cluster, hub: &str| {
        cluster.get_store(hub).get_presence(last_reference) == Ok(Presence::Durable)
    };
    for is_scoped in [true, false] {
        let mut cluster = Cluster::start(2);
        let start_leaf = |cluster: &mut Cluster| match is_scoped {
            true => start_scoped_leaf(cluster, "leaf"),
            false => cluster.start_leaf("leaf", "hub-a"),
        };
        start_leaf(&mut cluster);
        cluster.write("leaf", records);
        cluster.push("leaf");
        cluster.run_for(seconds(3.0));
        cluster.network.kill("leaf");
        for hub in HUBS {
            cluster.replace_machine(hub);
        }
        for hub in HUBS {
            cluster.start_hub(hub);
            cluster
                .network
                .give_input(hub, Input::WallClock { unix_time: 100 });
        }
        cluster.bootstrap_group(10_000);
        cluster.run_for(seconds(10.0));
        cluster.network.get_node("hub-b").hung_job_kind = Some(weir_sync::JobKind::StoreFlush);
        cluster.connect_client("other", "hub-a", WRITE_TOKEN);
        let message = Message::Push {
            request_id: 1,
            require_visible: true,
            records: weir_format::encode_records(records),
        };
        cluster.send("other", &message);
        cluster.wait_until(|cluster| has_write(cluster, "hub-a"));
        start_leaf(&mut cluster);
        let request_id = cluster.begin_request("leaf", Request::WaitUntilAcknowledged);
        cluster.run_for(seconds(3.0));
        assert!(!cluster.has_reply("leaf", request_id), "{is_scoped}");

        cluster.network.kill("hub-b");
        cluster.network.get_node("hub-b").hung_job_kind = None;
        cluster.start_hub("hub-b");
        cluster.wait_for_reply("leaf", request_id).unwrap();
        assert!(has_write(&cluster, "hub-b"));
        if last_reference.kind == Kind::Manifest {
            assert!(cluster.is_visible("hub-b", last_reference.id));
        }

        // One confirmation suffices for an epoch.
        cluster.run_for(seconds(3.0));
        cluster.network.kill("leaf");
        start_leaf(&mut cluster);
        cluster.push("leaf");
        assert_eq!(
            cluster
                .get_store("leaf")
                .get_durable_sequence(weir_format::Origin::OUTBOX),
            expected_write_count
        );
    }
}

#[test]
fn the_traffic_of_a_reconnection_does_not_grow_with_the_outbox() {
    let mut cluster = Cluster::start(2);
    start_scoped_leaf(&mut cluster, "leaf");
    push_blobs(&mut cluster, "leaf", 1000);
    cluster.network.kill("leaf");
    start_scoped_leaf(&mut cluster, "leaf");
    cluster.run_for(seconds(1.0));
    let earlier_bytes = cluster.count_traffic("leaf", "hub");
    cluster.push("leaf");
    // The reference of each audited write takes 33 bytes.
    assert!(cluster.count_traffic("leaf", "hub") - earlier_bytes < 2000);
}

#[test]
fn a_reconnection_pushes_nothing_again_that_the_hub_holds() {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf("leaf", "hub-a");
    cluster.write("leaf", &[make_blob(1, 50_000)]);
    cluster.push("leaf");
    cluster.network.reset_connections("leaf");
    cluster.run_for(seconds(1.0));
    let earlier_bytes = cluster.count_traffic("leaf", "hub");
    assert_eq!(cluster.push("leaf").len(), 2);
    assert!(cluster.count_traffic("leaf", "hub") - earlier_bytes < 1000);
}

#[test]
fn a_damaged_write_fails_a_push_blocks_no_other_commit_and_is_repaired_by_its_content() {
    let mut cluster = Cluster::start(2);
    start_offline_leaf(&mut cluster);
    let blob = make_blob(1, 200);
    let manifest = make_manifest("damaged", &[], None, &[blob.reference()]);
    cluster.write("leaf", &[blob.clone(), manifest.clone()]);
    let child_id = cluster.commit("leaf", "damaged", &[manifest.id]);
    damage_leaf(&mut cluster, &[".log"], &blob.payload);
    cluster.start_leaf("leaf", "hub-a");

    let id = cluster.commit("leaf", "unrelated", &[]);
    cluster
        .request("leaf", Request::WaitUntilManifestAcknowledged { id })
        .unwrap();
    let error = cluster
        .request("leaf", Request::WaitUntilAcknowledged)
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::DamagedWrite);
    assert!(error.message.contains(&blob.id.to_string()), "{error}");

    cluster.write("leaf", &[blob]);
    cluster.push("leaf");
    assert!(cluster.is_visible("hub-b", child_id));
}

#[test]
fn a_damaged_write_fails_no_push_before_the_hub_has_answered_that_it_lacks_the_artifact() {
    let mut cluster = Cluster::start(2);
    let blob = make_blob(1, 200);
    cluster.start_leaf("other", "hub-b");
    cluster.write("other", std::slice::from_ref(&blob));
    cluster.push("other");
    cluster.start_leaf_with("leaf", "hub-a", |options| {
        options.hubs.clear();
        options.scope = Some(Scope {
            branches: vec!["main".to_owned()],
            ..Scope::default()
        });
    });
    cluster.write("leaf", std::slice::from_ref(&blob));
    damage_leaf(&mut cluster, &[".log"], &blob.payload);
    // This hub answers no fetch, so the repair comes only after its restart.
    cluster.network.get_node("hub-a").hung_job_kind = Some(weir_sync::JobKind::Background);
    start_scoped_leaf(&mut cluster, "leaf");
    let request_id = cluster.begin_request("leaf", Request::WaitUntilAcknowledged);
    cluster.run_for(seconds(3.0));
    cluster.network.kill("hub-a");
    cluster.network.get_node("hub-a").hung_job_kind = None;
    cluster.start_hub("hub-a");
    cluster.wait_for_reply("leaf", request_id).unwrap();
}

#[test]
fn a_write_whose_frame_is_lost_fails_each_push_and_blocks_no_other_write() {
    let mut cluster = Cluster::start(2);
    start_offline_leaf(&mut cluster);
    let lost_id = cluster.commit("leaf", "lost", &[]);
    let id = cluster.commit("leaf", "unrelated", &[]);
    damage_leaf(&mut cluster, &[".log", ".summary"], &lost_id.0);
    cluster.start_leaf_with("leaf", "hub-a", |_| {});
    for _ in 0..2 {
        let error = cluster
            .request("leaf", Request::WaitUntilAcknowledged)
            .unwrap_err();
        assert_eq!(error.code, ErrorCode::DamagedWrite);
    }
    assert!(cluster.is_visible("hub-b", id));
}

#[test]
fn a_push_that_finds_a_lost_frame_before_the_checkpoint_makes_the_leaf_recovering() {
    let mut cluster = Cluster::start(2);
    cluster.store_options.checkpoint_entry_count = 64;
    start_offline_leaf(&mut cluster);
    let lost_id = cluster.commit("leaf", "lost", &[]);
    let blobs = Vec::from_iter((0..100).map(|seed| make_blob(seed, 100)));
    cluster.write("leaf", &blobs);
    cluster.run_for(seconds(1.0));
    damage_leaf(&mut cluster, &[".log", ".summary"], &lost_id.0);
    cluster.start_leaf_with("leaf", "hub-a", |_| {});
    let result = cluster.request("leaf", Request::WaitUntilAcknowledged);
    assert_eq!(result.unwrap_err().code, ErrorCode::DamagedWrite);
    assert_eq!(cluster.get_status("leaf").state, NodeState::Recovering);
}

#[test]
fn a_leaf_that_lost_a_frame_is_recovering_across_restarts_and_pulls() {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf("leaf", "hub-a");
    cluster.start_leaf("writer", "hub-b");
    let mut ids: Vec<Id> = Vec::new();
    for _ in 0..3 {
        ids.push(cluster.commit("writer", "main", ids.last().copied().as_slice()));
        cluster.push("writer");
        cluster.request("leaf", Request::Pull).unwrap();
    }
    damage_leaf(&mut cluster, &[".log", ".summary"], &ids[0].0);
    for _ in 0..2 {
        start_offline_leaf(&mut cluster);
        cluster.run_for(seconds(2.0));
        assert!(!cluster.is_visible("leaf", ids[2]));
        assert_eq!(cluster.get_status("leaf").state, NodeState::Recovering);
        cluster.network.kill("leaf");
    }
    cluster.start_leaf_with("leaf", "hub-a", |_| {});
    cluster.request("leaf", Request::Pull).unwrap();
    assert!(cluster.is_visible("leaf", ids[2]));

    cluster.run_for(seconds(1.0));
    assert_eq!(cluster.get_status("leaf").state, NodeState::Recovering);
    cluster.network.kill("leaf");
    start_offline_leaf(&mut cluster);
    assert_eq!(cluster.get_status("leaf").state, NodeState::Recovering);
}

#[test]
fn a_leaf_that_lost_the_frame_of_a_manifest_that_its_checkpoint_defers_is_recovering() {
    let mut cluster = Cluster::start(2);
    cluster.store_options.checkpoint_entry_count = 64;
    cluster.start_leaf("leaf", "hub-a");
    let blob = make_blob(0, 100);
    let manifest = make_manifest("task", &[], None, &[blob.reference()]);
    cluster
        .push_to_hub("hub-a", std::slice::from_ref(&manifest))
        .unwrap();
    cluster.request("leaf", Request::Pull).unwrap();
    // These cause a checkpoint, so the next start does not replay the manifest's frame.
    let other_blobs = Vec::from_iter((1..=100).map(|seed| make_blob(seed, 100)));
    cluster.write("leaf", &other_blobs);
    cluster.run_for(seconds(1.0));
    cluster.write("leaf", &[blob]);
    assert!(cluster.is_visible("leaf", manifest.id));

    damage_leaf(&mut cluster, &[".log", ".summary"], &manifest.id.0);
    start_offline_leaf(&mut cluster);
    assert!(!cluster.get_store("leaf").has_lost_frames());
    assert!(!cluster.is_visible("leaf", manifest.id));
    assert_eq!(cluster.get_status("leaf").state, NodeState::Recovering);
}

#[test]
fn a_pull_does_not_succeed_on_a_store_that_failed_during_a_promotion() {
    let mut cluster = Cluster::start(2);
    cluster.store_options.promotion_step_size = 1;
    cluster.start_leaf("leaf", "hub-a");
    let blob = make_blob(1, 100);
    let manifests = Vec::from_iter(
        (0..2000)
            .map(|index| make_manifest(&format!("task-{index}"), &[], None, &[blob.reference()])),
    );
    cluster.push_to_hub("hub-a", &manifests).unwrap();
    cluster.request("leaf", Request::Pull).unwrap();
    cluster.push_to_hub("hub-a", &[blob]).unwrap();
    let pull_id = cluster.begin_request("leaf", Request::Pull);
    let store = cluster.get_store("leaf");
    let count_visible = || store.list_timeline_after(0, usize::MAX).unwrap().len();
    cluster.wait_until(|_| count_visible() > 1000);

    cluster
        .network
        .get_node("leaf")
        .disk
        .fail_next(DiskOperation::Sync);
    let records = store.verify_records(&[make_blob(2, 100)]).unwrap();
    cluster.begin_request("leaf", Request::Write { records });
    cluster.wait_until(|_| store.get_status().failure.is_some());
    cluster.run_for(seconds(1.0));
    assert!(count_visible() < manifests.len());
    let reply = cluster.network.nodes["leaf"].replies.get(&pull_id);
    assert!(!matches!(reply, Some(Ok(_))), "{reply:?}");
}

#[test]
fn a_damaged_write_fails_a_push_while_the_hub_receives_bulk_data() {
    for has_own_write in [true, false] {
        let mut cluster = Cluster::start(2);
        cluster.start_leaf("other", "hub-a");
        start_offline_leaf(&mut cluster);
        let blob = make_blob(0, 200);
        let manifest = make_manifest("damaged", &[], None, &[blob.reference()]);
        if has_own_write {
            cluster.write("leaf", std::slice::from_ref(&blob));
            cluster.write("leaf", std::slice::from_ref(&manifest));
        } else {
            cluster.write("leaf", &[blob.clone(), manifest.clone()]);
        }
        let child_id = cluster.commit("leaf", "damaged", &[manifest.id]);
        let unrelated_id = cluster.commit("leaf", "unrelated", &[]);
        let last_id = cluster.commit("leaf", "damaged", &[child_id]);
        damage_leaf(&mut cluster, &[".log"], &blob.payload);
        cluster.start_leaf("leaf", "hub-a");
        let request_id = cluster.begin_request("leaf", Request::WaitUntilAcknowledged);
        for seed in 1..=10 {
            cluster.write("other", &[make_blob(seed, 2 << 20)]);
            cluster.run_for(seconds(3.0));
        }
        assert!(
            cluster.has_reply("leaf", request_id),
            "the push reports the damage"
        );
        let error = cluster.wait_for_reply("leaf", request_id).unwrap_err();
        assert_eq!(error.code, ErrorCode::DamagedWrite);
        assert!(cluster.is_visible("hub-b", unrelated_id));

        cluster.write("leaf", &[blob]);
        cluster.push("leaf");
        assert!(cluster.is_visible("hub-b", last_id));
    }
}
