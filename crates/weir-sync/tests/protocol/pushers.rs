//! A commit has its pusher even if a hub fetches it before its push arrives (I16).

use weir_format::{Id, Record, encode_records};
use weir_sync::{ErrorCode, Message, NodeState, Scope, SyncError, Tuning};

use crate::leaf_damage::damage_leaf;
use crate::support::*;

const HUBS: [&str; 2] = ["hub-a", "hub-b"];

fn start_cluster(tuning: Tuning) -> Cluster {
    let mut cluster = Cluster::start_with(2, tuning);
    cluster.start_leaf("leaf", "hub-a");
    cluster
}

/// Runs `write`, and discards what the leaf sends to its hub for one second. With `rejection`, the leaf gets that answer
/// to its first write every 10 ms, so that its backoff exceeds the delay of the hub's fetch.
fn drop_pushes<T>(
    cluster: &mut Cluster,
    rejection: Option<ErrorCode>,
    write: impl FnOnce(&mut Cluster) -> T,
) -> T {
    let direction = ("leaf".to_owned(), "hub-a".to_owned());
    cluster.network.blocked.insert(direction.clone());
    let result = write(cluster);
    for _ in 0..100 {
        cluster.network.drop_packets("leaf", "hub-a");
        if let Some(code) = rejection {
            let message = Message::Rejected {
                request_id: 1,
                error: SyncError::new(code, "the test rejects this push"),
            };
            (cluster.network).inject_frames("hub-a", "leaf", message.encode());
        }
        cluster.run_for(seconds(0.01));
    }
    cluster.network.drop_packets("leaf", "hub-a");
    cluster.network.blocked.remove(&direction);
    result
}

/// Asserts that hub-a has fetched something, and that both hubs name `expected_pusher` for each of `ids` when they show it.
#[track_caller]
fn assert_fetched_with_pusher(cluster: &mut Cluster, ids: &[Id], expected_pusher: Option<&str>) {
    for hub in HUBS {
        for &id in ids {
            cluster.wait_until_visible(hub, id);
            let pusher = cluster.get_store(hub).find_pusher(id).unwrap();
            assert_eq!(pusher.as_deref(), expected_pusher, "{id} on {hub}");
        }
    }
    assert!(cluster.get_status("hub-a").counters.fetched_artifact_count > 0);
}

fn check_overtaken_write(rejection: Option<ErrorCode>, tuning: Tuning, records: &[Record]) {
    let mut cluster = start_cluster(tuning);
    drop_pushes(&mut cluster, rejection, |cluster| {
        cluster.write("leaf", records)
    });
    let parent_id = records[0].id;
    let child_id = cluster.commit("leaf", "task", &[parent_id]);
    assert!(cluster.wait_until_visible("hub-b", child_id) < seconds(0.3));
    assert_fetched_with_pusher(&mut cluster, &[parent_id, child_id], Some("writer"));
}

fn make_root(branch: &str) -> Record {
    make_manifest(branch, &[], None, &[])
}

#[test]
fn a_rejected_parent_has_its_pusher() {
    let rejection = Some(ErrorCode::Overloaded);
    check_overtaken_write(rejection, Tuning::default(), &[make_root("task")]);
}

#[test]
fn a_refused_parent_has_its_pusher() {
    let rejection = Some(ErrorCode::PermissionDenied);
    check_overtaken_write(rejection, Tuning::default(), &[make_root("task")]);
}

#[test]
fn a_parent_on_the_bulk_lane_has_its_pusher() {
    let tuning = Tuning::default();
    let blob = make_blob(1, 2 * tuning.bulk_threshold_bytes);
    let mut cluster = start_cluster(tuning);
    let parent = make_root("task");
    // The first write opens the bulk lane's connection, which no later push then passes.
    cluster.write("leaf", &[make_blob(2, blob.payload.len())]);
    cluster.push("leaf");
    cluster.run_for(seconds(2.0));
    drop_pushes(&mut cluster, None, |cluster| {
        cluster.write("leaf", &[parent.clone(), blob])
    });
    cluster
        .push_to_hub("hub-a", &[make_manifest("task", &[parent.id], None, &[])])
        .unwrap();
    assert_fetched_with_pusher(&mut cluster, &[parent.id], Some("writer"));
}

#[test]
fn a_parent_behind_a_full_window_has_its_pusher() {
    let mut tuning = Tuning::default();
    let blob = make_blob(1, 8 << 10);
    tuning.window_bytes[0] = blob.payload.len();
    let mut cluster = start_cluster(tuning);
    let parent = make_root("task");
    drop_pushes(&mut cluster, Some(ErrorCode::Overloaded), |cluster| {
        cluster.write("leaf", std::slice::from_ref(&parent))
    });
    let child = make_manifest("task", &[parent.id], None, &[blob.reference()]);
    cluster.write("leaf", &[blob, child]);
    assert_fetched_with_pusher(&mut cluster, &[parent.id], Some("writer"));
}

#[test]
fn a_parent_that_is_not_the_last_manifest_of_its_write_has_its_pusher() {
    let records = ["task", "other"].map(make_root);
    check_overtaken_write(Some(ErrorCode::Overloaded), Tuning::default(), &records);
}

#[test]
fn a_parent_whose_write_is_damaged_has_its_pusher() {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf_with("leaf", "hub-a", |options| options.hubs.clear());
    let (parent, blob) = (make_root("task"), make_blob(1, 200));
    cluster.write("leaf", &[blob.clone(), parent.clone()]);
    cluster.commit("leaf", "task", &[parent.id]);
    damage_leaf(&mut cluster, &[".log"], &blob.payload);
    cluster.start_leaf("leaf", "hub-a");
    assert_fetched_with_pusher(&mut cluster, &[parent.id], Some("writer"));
}

/// Replaces the disks of both hubs.
fn lose_hubs(cluster: &mut Cluster) {
    for hub in HUBS {
        cluster.replace_machine(hub);
    }
    cluster.run_for(seconds(10.0));
    for hub in HUBS {
        cluster.start_hub(hub);
    }
    cluster.bootstrap_group(10_000);
    cluster.wait_for_state("hub-a", NodeState::Serving);
}

#[test]
fn an_acknowledged_parent_that_the_hubs_have_lost_has_its_pusher() {
    let main_scope = Scope {
        branches: vec!["main".to_owned()],
        ..Scope::default()
    };
    for scope in [None, Some(main_scope)] {
        let mut cluster = Cluster::start(2);
        let start_leaf = |cluster: &mut Cluster| {
            cluster.start_leaf_with("leaf", "hub-a", |options| options.scope = scope.clone())
        };
        start_leaf(&mut cluster);
        let parent_id = cluster.commit("leaf", "task", &[]);
        cluster.push("leaf");
        cluster.run_for(seconds(1.0));
        cluster.network.kill("leaf");
        lose_hubs(&mut cluster);
        let child = make_manifest("task", &[parent_id], None, &[]);
        cluster.push_to_hub("hub-a", &[child]).unwrap();
        start_leaf(&mut cluster);
        assert_fetched_with_pusher(&mut cluster, &[parent_id], Some("writer"));
    }
}

#[test]
fn a_hub_that_fetches_a_commit_from_a_peer_gets_its_pusher_too() {
    let mut cluster = Cluster::start(2);
    let parent = make_root("task");
    // hub-a receives nothing of the stream that holds the parent.
    let direction = ("hub-b".to_owned(), "hub-a".to_owned());
    cluster.network.blocked.insert(direction.clone());
    cluster.begin_hub_push("hub-b", std::slice::from_ref(&parent));
    cluster.run_for(seconds(0.1));
    cluster.network.drop_packets("hub-b", "hub-a");
    cluster.network.blocked.remove(&direction);
    cluster.begin_hub_push("hub-a", &[make_manifest("task", &[parent.id], None, &[])]);
    assert_fetched_with_pusher(&mut cluster, &[parent.id], Some("writer"));
}

#[test]
fn a_token_that_cannot_write_is_no_pusher() {
    let mut cluster = Cluster::start(2);
    cluster.start_leaf_with("leaf", "hub-a", |options| {
        options.token = READ_TOKEN.to_owned()
    });
    let parent_id = cluster.commit("leaf", "task", &[]);
    let child = make_manifest("task", &[parent_id], None, &[]);
    cluster.push_to_hub("hub-a", &[child]).unwrap();
    assert_fetched_with_pusher(&mut cluster, &[parent_id], None);
}

#[test]
fn a_client_names_only_its_own_token_even_after_another_has_supplied_the_commit() {
    let mut cluster = Cluster::start(2);
    let parent = make_root("task");
    let child = make_manifest("task", &[parent.id], None, &[]);
    cluster.push_to_hub("hub-a", &[child]).unwrap();
    let requests = [("other", READ_TOKEN), ("owner", WRITE_TOKEN)].map(|(client, token)| {
        cluster.connect_client(client, "hub-a", token);
        let request_id = cluster.receive(client, |message| match message {
            Message::Fetch { request_id, .. } => Some(request_id),
            _ => None,
        });
        (client, request_id)
    });
    for ((client, request_id), expected_pusher) in requests.into_iter().zip([None, Some("writer")])
    {
        let reply = Message::AttributedArtifacts {
            request_id,
            searched_count: 1,
            pushers: vec![(parent.id, "forged/1".into())],
            records: encode_records([&parent]),
        };
        cluster.send(client, &reply);
        cluster.run_for(seconds(0.1));
        assert_fetched_with_pusher(&mut cluster, &[parent.id], expected_pusher);
    }
}

/// Returns the pusher of a commit that every hub has lost, and that a leaf which did not write it has supplied.
pub(crate) fn find_pusher_of_foreign_commit() -> Option<String> {
    let mut cluster = start_cluster(Tuning::default());
    let commit = make_root("task");
    cluster
        .push_to_hub("hub-a", std::slice::from_ref(&commit))
        .unwrap();
    cluster.wait_until_visible("leaf", commit.id);
    lose_hubs(&mut cluster);
    let child = make_manifest("task", &[commit.id], None, &[]);
    cluster.push_to_hub("hub-a", &[child]).unwrap();
    cluster.wait_until_visible("hub-a", commit.id);
    cluster.get_store("hub-a").find_pusher(commit.id).unwrap()
}

#[test]
fn a_leaf_is_not_the_pusher_of_a_commit_that_it_only_supplies() {
    assert_eq!(find_pusher_of_foreign_commit(), None);
}
