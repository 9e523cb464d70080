//! The tips that hubs show, confirm and announce (I11).

use weir_protocol::{BranchMessage, BranchRequest, BranchResponse, CheckResult, CheckState};
use weir_store::disk::Disk;
use weir_sync::{JobKind, Message, NodeState, Request, Response};

use crate::support::{Cluster, READ_TOKEN, make_blob, make_manifest, seconds};

#[test]
fn deposed_leader_confirms_no_old_tip() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    // The followers have answered this read when the leader pauses, and a later request must not join it.
    let early_request = cluster.begin_confirmation(&leader);
    cluster.run_for(seconds(0.0015));
    cluster.network.get_node(&leader).is_paused = true;
    let (landing, _) = cluster.land(&followers[0], source);

    let late_request = cluster.begin_confirmation(&leader);
    cluster.network.get_node(&leader).is_paused = false;
    assert_eq!(
        cluster.finish_confirmation(&leader, late_request),
        Ok(Some(landing))
    );
    cluster.finish_confirmation(&leader, early_request).unwrap();
}

#[test]
fn learner_confirms_a_tip_only_once_it_shows_it() {
    let (mut cluster, root) = Cluster::start_with_root(6);
    let (leader, others) = cluster.find_roles("hub-a");
    let learner = &others[4];
    let source = cluster.push_task(&leader, root);
    cluster.network.get_node(learner).hung_job_kind = Some(JobKind::StoreFlush);
    let (landing, _) = cluster.land(&leader, source);
    let request_id = cluster.begin_confirmation(learner);
    cluster.run_for(seconds(0.5));
    assert!(!cluster.has_reply(learner, request_id));
    assert_eq!(cluster.get_shown_tip(learner), Some(root));
    cluster.network.get_node(learner).hung_job_kind = None;
    assert_eq!(
        cluster.finish_confirmation(learner, request_id),
        Ok(Some(landing))
    );
    assert_eq!(cluster.get_shown_tip(learner), Some(landing));
}

#[test]
fn restarted_or_rolled_back_hub_answers_with_no_older_tip_even_without_a_majority() {
    for is_rolled_back in [false, true] {
        let (mut cluster, root) = Cluster::start_with_root(5);
        let node = cluster.network.get_node("hub-a");
        let (old_disk, old_position) = (node.disk.snapshot(1), node.recorded_position.clone());
        let source = cluster.push_task("hub-a", root);
        let (landing, _) = cluster.land("hub-a", source);
        if is_rolled_back {
            cluster.run_for(seconds(0.1));
        }
        for hub in ["hub-a", "hub-b", "hub-c", "hub-d", "hub-e"] {
            cluster.network.kill(hub);
        }
        if is_rolled_back {
            let node = cluster.network.get_node("hub-a");
            node.disk = old_disk;
            node.recorded_position = old_position;
        }
        cluster.start_hub("hub-a");
        cluster.start_hub("hub-b");
        cluster.wait_until_recovered("hub-a");
        assert_eq!(cluster.get_shown_tip("hub-a"), Some(landing));
        assert!(cluster.confirm_tip("hub-a").is_err());
    }
}

#[test]
fn hubs_without_a_leader_converge_on_every_tip_that_a_lost_leader_or_a_leaf_showed() {
    let mut outcomes = std::collections::BTreeSet::new();
    for crash_step in 0..60 {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let (leader, followers) = cluster.find_roles("hub-a");
        cluster.start_leaf("leaf", &leader);
        let source = cluster.push_task(&leader, root);
        cluster.run_for(seconds(0.5));
        let request_id = cluster.begin_landing("leaf", source);
        cluster.run_for(seconds(0.0005) * crash_step);
        outcomes.insert(cluster.has_reply("leaf", request_id));
        let leader_position = cluster.get_shown_record(&leader).unwrap().position;
        for hub in followers.iter().chain([&leader]) {
            cluster.network.kill(hub);
        }
        for hub in &followers {
            cluster.start_hub(hub);
        }
        cluster.run_for(seconds(5.0));

        let expected = cluster.get_shown_record("leaf").unwrap();
        assert!(expected.position >= leader_position, "step {crash_step}");
        for hub in &followers {
            assert_eq!(cluster.get_status(hub).consensus.unwrap().leader, None);
            assert_eq!(
                cluster.get_shown_record(hub).unwrap(),
                expected,
                "step {crash_step}"
            );
        }
        if cluster.has_reply("leaf", request_id) {
            let (landing, _) = cluster.finish_landing("leaf", request_id);
            assert_eq!(expected.get_tip(), Some(landing), "step {crash_step}");
        }
    }
    assert_eq!(outcomes.len(), 2, "the crashes must span the answer");
}

#[test]
fn client_gets_all_records_after_the_welcome_and_then_few_messages_for_many_tips() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    cluster.connect_client("client", "hub-b", READ_TOKEN);
    let expected = BranchMessage::Records(vec![cluster.get_shown_record("hub-b").unwrap()]);
    assert_eq!(cluster.receive("client", Some), Message::Branch(expected));
    let expected = BranchMessage::Epoch {
        epoch: cluster.get_shown_record("hub-b").unwrap().position.epoch,
        names: vec!["main".to_owned()],
    };
    assert_eq!(cluster.receive("client", Some), Message::Branch(expected));
    let start_time = cluster.network.now;
    for _ in 0..50 {
        let source = cluster.push_task("hub-a", root);
        cluster.land("hub-a", source);
    }
    let duration = cluster.network.now - start_time;
    cluster.run_for(seconds(0.2));
    let mut messages = std::mem::take(&mut cluster.network.get_node("client").inbox);
    messages.retain(|message| matches!(message, Message::Branch(_)));
    assert!(messages.len() as u128 <= duration.as_millis() / 100 + 2 && messages.len() < 25);
    let expected = BranchMessage::Records(vec![cluster.get_shown_record("hub-a").unwrap()]);
    assert_eq!(messages.pop(), Some(Message::Branch(expected)));
}

#[test]
fn first_group_lands_the_heads_that_main_already_has() {
    // The group commits nothing while the heads are pushed.
    let mut cluster = Cluster::start(3);
    cluster.network.get_node("hub-a").hung_job_kind = Some(JobKind::TipLogFlush);
    cluster.network.get_node("hub-b").hung_job_kind = Some(JobKind::TipLogFlush);
    let root = make_manifest("main", &[], None, &[]);
    let blobs = [1, 2, 3].map(|seed| make_blob(seed, 100));
    let heads = blobs
        .each_ref()
        .map(|blob| make_manifest("main", &[root.id], Some(root.id), &[blob.reference()]));
    cluster
        .push_to_hub("hub-a", &[&[root][..], &blobs, &heads].concat())
        .unwrap();
    cluster.network.get_node("hub-a").hung_job_kind = None;
    cluster.network.get_node("hub-b").hung_job_kind = None;
    cluster.run_for(seconds(2.0));
    let tip = cluster.confirm_tip("hub-c").unwrap().unwrap();
    assert_eq!(cluster.list_open_heads("hub-c"), [tip]);
    let history = weir_history::History::new(std::sync::Arc::new(cluster.get_store("hub-c")));
    assert_eq!(history.load_tree(tip).unwrap().iterate_files().count(), 3);
}

#[test]
fn hub_that_lost_the_frame_that_showed_a_tip_answers_with_no_older_tip() {
    let (mut cluster, root) = Cluster::start_with_root(2);
    let source = cluster.push_task("hub-a", root);
    let (landing, _) = cluster.land("hub-a", source);
    cluster.run_for(seconds(0.5));
    // A later frame tells the loss from a torn write.
    cluster.push_to_hub("hub-a", &[make_blob(0, 100)]).unwrap();
    let disk = cluster.network.get_node("hub-a").disk.clone();
    disk.write_back();
    cluster.network.kill("hub-a");
    // The record is written twice, and the second entry shows it.
    let key = b"branch/main";
    for name in disk.list().unwrap() {
        let content = disk.read_file(&name).unwrap();
        if name == "checkpoint" {
            disk.remove(&name).unwrap();
        } else if let Some(offset) = content.windows(key.len()).rposition(|bytes| bytes == key) {
            disk.flip_bit(&name, offset as u64, 0).unwrap();
        }
    }
    cluster.restart_with_empty_disk("hub-b");
    cluster.network.get_node("hub-b").disk.set_capacity(Some(0));
    cluster.start_hub("hub-a");
    assert_eq!(cluster.get_shown_tip("hub-a"), Some(root));

    let repair_time = cluster.network.now + seconds(20.0);
    cluster.wait_until(|cluster| {
        if cluster.network.now > repair_time {
            cluster.network.get_node("hub-b").disk.set_capacity(None);
        }
        cluster.get_status("hub-a").state != NodeState::Recovering
    });
    assert_eq!(cluster.get_shown_tip("hub-a"), Some(landing));
}

#[test]
fn repeated_check_request_does_not_replace_a_later_result() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (passed, failed) = ((CheckState::Passed, 1), (CheckState::Failed, 2));
    let states = [passed, failed, passed].map(|(state, nonce)| {
        let result = CheckResult::new("unit".to_owned(), state, nonce).unwrap();
        let request = Request::Branch(BranchRequest::SetCheck(root, result));
        match cluster.request("hub-b", request) {
            Ok(Response::Branch(BranchResponse::Checks { results, .. })) => results[0].state,
            reply => panic!("the request ended with {reply:?}"),
        }
    });
    assert_eq!(states, [passed.0, failed.0, failed.0]);
}

#[test]
fn later_restore_of_one_backup_has_a_higher_epoch_although_the_clock_stands_still() {
    for restored_hubs in [&["hub-a", "hub-b"][..], &["hub-a"], &["hub-b"]] {
        assert_restores_raise_epoch(restored_hubs);
    }
}

/// Each hub that is not among `restored_hubs` starts with an empty disk.
fn assert_restores_raise_epoch(restored_hubs: &[&str]) {
    const HUBS: [&str; 2] = ["hub-a", "hub-b"];
    let (mut cluster, _) = Cluster::start_with_root(2);
    let backup = cluster.network.get_node("hub-a").disk.snapshot(1);
    let epochs = Vec::from_iter((1..=8).map(|seed| {
        for hub in HUBS {
            cluster.network.kill(hub);
            let mut disk = weir_store::disk::MemoryDisk::new(seed);
            if restored_hubs.contains(&hub) {
                disk = backup.snapshot(seed);
                weir_store::disk::Disk::remove(&disk, weir_consensus::LOG_FILE_NAME).unwrap();
            }
            cluster.network.get_node(hub).disk = disk;
        }
        for hub in HUBS {
            cluster.start_hub(hub);
        }
        cluster.run_for(seconds(10.0));
        let group = cluster.get_status("hub-a").consensus.unwrap();
        assert_eq!((group.epoch, group.needs_bootstrap), (0, true));
        cluster.bootstrap_group(seed * 10_000);
        cluster.run_for(seconds(10.0));
        cluster.confirm_tip("hub-a").unwrap();
        cluster.get_status("hub-a").consensus.unwrap().epoch
    }));
    assert!(epochs.is_sorted_by(|a, b| a < b), "{epochs:?}");
}

#[test]
fn hubs_and_full_leaves_index_each_tip_also_after_a_restart() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    cluster.start_leaf("leaf", "hub-b");
    let source = cluster.push_task("hub-a", root);
    let (landing, _) = cluster.land("hub-a", source);
    let is_indexed = |cluster: &Cluster, node| {
        let mainline = cluster.get_store(node).find_mainline(landing);
        mainline.unwrap().is_some()
    };
    let nodes = ["hub-a", "hub-b", "hub-c", "leaf"];
    cluster.wait_until(|cluster| nodes.iter().all(|node| is_indexed(cluster, node)));
    for node in nodes {
        cluster.network.kill(node);
    }
    cluster.start_hub("hub-c");
    cluster.wait_until(|cluster| is_indexed(cluster, "hub-c"));
}

#[test]
fn hub_indexes_a_tip_that_it_had_stored_and_not_shown_before_a_restart() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, _) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    let read_stored_record = |cluster: &Cluster| {
        cluster
            .get_store(&leader)
            .get_metadata("stored-branch/main")
    };
    let root_record = read_stored_record(&cluster);
    cluster.begin_landing(&leader, source);
    cluster.wait_until(|cluster| read_stored_record(cluster) != root_record);
    cluster.network.kill(&leader);
    cluster.start_hub(&leader);
    assert_ne!(read_stored_record(&cluster), root_record);
    assert_eq!(cluster.get_shown_tip(&leader), Some(root));

    cluster.wait_until(|cluster| cluster.get_shown_tip(&leader) != Some(root));
    cluster.run_for(seconds(5.0));
    let tip = cluster.get_shown_tip(&leader).unwrap();
    let mainline = cluster.get_store(&leader).find_mainline(tip).unwrap();
    assert!(mainline.is_some());
}
