//! Scoped leaves.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_format::{Id, Record};
use weir_store::HeadQuery;
use weir_store::disk::DiskOperation;
use weir_sync::{ErrorCode, Request, Response, Scope};

use crate::support::*;

fn make_scope(branches: &[&str], depth: Option<u32>, revisions: &[Id]) -> Scope {
    Scope {
        branches: branches.iter().map(|name| name.to_string()).collect(),
        depth,
        revisions: revisions.to_vec(),
    }
}

fn start_scoped_leaf(cluster: &mut Cluster, scope: &Scope) {
    cluster.start_leaf_with("scoped", "hub-b", |options| {
        options.scope = Some(scope.clone())
    });
}

fn pull(cluster: &mut Cluster) {
    assert_eq!(cluster.request("scoped", Request::Pull), Ok(Response::Done));
}

/// Pushes a line of `count` manifests, each with a blob of its own, and returns their ids.
fn push_line(
    cluster: &mut Cluster,
    branch: &str,
    parent: Option<Id>,
    baseline: Option<Id>,
    count: usize,
) -> Vec<Id> {
    let (mut ids, mut records) = (Vec::new(), Vec::new());
    for _ in 0..count {
        let blob = make_blob(cluster.network.allocate_number(), 50);
        let manifest = make_manifest(
            branch,
            ids.last().copied().or(parent).as_slice(),
            baseline,
            &[blob.reference()],
        );
        ids.push(manifest.id);
        records.extend([blob, manifest]);
    }
    cluster.push_to_hub("hub-b", &records).unwrap();
    ids
}

fn list_visible(cluster: &Cluster) -> BTreeSet<Id> {
    cluster
        .get_store("scoped")
        .list_timeline_after(0, usize::MAX)
        .unwrap()
        .iter()
        .map(|info| info.id)
        .collect()
}

fn list_heads(cluster: &Cluster, name: &str, branch: &str) -> Vec<Id> {
    let query = HeadQuery {
        branch: Some(branch),
        ..HeadQuery::default()
    };
    cluster
        .get_store(name)
        .list_heads(query, usize::MAX)
        .unwrap()
        .iter()
        .map(|head| head.id)
        .collect()
}

#[test]
fn depth_1_holds_the_head_and_its_baselines_and_follows_its_branch() {
    let mut cluster = Cluster::start(3);
    let old = push_line(&mut cluster, "main", None, None, 5);
    let new = push_line(&mut cluster, "main", Some(old[4]), Some(old[2]), 5);
    let other = push_line(&mut cluster, "other", Some(new[0]), None, 2);
    start_scoped_leaf(&mut cluster, &make_scope(&["ma?n"], Some(1), &[]));
    pull(&mut cluster);
    assert_eq!(list_visible(&cluster), BTreeSet::from([old[2], new[4]]));
    assert_eq!(list_heads(&cluster, "scoped", "main"), [new[4]]);
    assert_eq!(cluster.get_store("scoped").get_status().blob_count, 2);

    let next = push_line(&mut cluster, "main", Some(new[4]), None, 1)[0];
    assert!(cluster.wait_until_visible("scoped", next) < seconds(0.1));
    let own = cluster.commit("scoped", "main", &[next]);
    cluster.push("scoped");
    cluster
        .request("scoped", Request::WaitUntilVisible { id: other[1] })
        .unwrap();
    cluster
        .request("scoped", Request::WaitUntilVisible { id: old[0] })
        .unwrap();
    assert_eq!(list_heads(&cluster, "scoped", "main"), [own]);
    assert!(!cluster.is_visible("scoped", other[0]));
}

#[test]
fn a_leaf_that_was_offline_jumps_to_the_new_head_and_retires_the_old_one() {
    let mut cluster = Cluster::start(3);
    let scope = make_scope(&[], Some(1), &[]);
    let old = push_line(&mut cluster, "main", None, None, 5);
    start_scoped_leaf(&mut cluster, &scope);
    pull(&mut cluster);
    cluster.network.kill("scoped");
    let new = push_line(&mut cluster, "main", Some(old[4]), None, 700);
    start_scoped_leaf(&mut cluster, &scope);
    pull(&mut cluster);
    assert_eq!(list_heads(&cluster, "scoped", "main"), [new[699]]);
    assert_eq!(list_visible(&cluster), BTreeSet::from([old[4], new[699]]));
}

#[test]
fn widening_fetches_long_history_in_few_round_trips_and_survives_a_restart() {
    let mut cluster = Cluster::start(3);
    let ids = push_line(&mut cluster, "main", None, None, 3000);
    let scope = make_scope(&[], Some(1), &ids[2990..=2990]);
    start_scoped_leaf(&mut cluster, &scope);
    pull(&mut cluster);
    assert_eq!(list_heads(&cluster, "scoped", "main"), [ids[2990]]);
    let start_time = cluster.network.now;
    cluster
        .request(
            "scoped",
            Request::WidenScope {
                scope: make_scope(&[], Some(2000), &ids[2989..=2989]),
            },
        )
        .unwrap();
    assert!(cluster.network.now - start_time < seconds(0.2));
    assert_eq!(
        list_visible(&cluster),
        ids[990..=2990].iter().copied().collect()
    );

    let absent = Request::WidenScope {
        scope: make_scope(&[], None, &[Id([9; 32])]),
    };
    assert_eq!(
        cluster.request("scoped", absent).unwrap_err().code,
        ErrorCode::NotFound
    );
    cluster
        .request(
            "scoped",
            Request::WidenScope {
                scope: make_scope(&["main"], None, &[]),
            },
        )
        .unwrap();
    cluster.network.kill("scoped");
    let last = push_line(&mut cluster, "main", Some(ids[2999]), None, 1);
    start_scoped_leaf(&mut cluster, &scope);
    pull(&mut cluster);
    assert_eq!(
        (
            list_visible(&cluster).len(),
            list_heads(&cluster, "scoped", "main")
        ),
        (3001, last)
    );
}

#[test]
fn many_heads_and_a_large_tree_arrive_once() {
    let mut cluster = Cluster::start(2);
    let mut records: Vec<Record> = (0..3000).map(|seed| make_blob(seed, 2000)).collect();
    let root = make_manifest(
        "main",
        &[],
        None,
        &records.iter().map(Record::reference).collect::<Vec<_>>(),
    );
    records.extend(
        (0..5000)
            .map(|index| make_manifest(&format!("agent/{index}"), &[root.id], Some(root.id), &[])),
    );
    records.push(root);
    cluster.push_to_hub("hub-b", &records).unwrap();
    start_scoped_leaf(&mut cluster, &make_scope(&["agent/*"], Some(1), &[]));
    pull(&mut cluster);
    let status = cluster.get_store("scoped").get_status();
    assert_eq!((status.head_count, status.visible_count), (5000, 5001));
    let record_bytes: usize = records.iter().map(Record::get_encoded_length).sum();
    assert!(cluster.count_traffic("hub", "scoped") < record_bytes + 300_000);
}

/// Random forks, merges and baselines on three branches, while the leaf and its hub crash at random times.
#[test]
fn heads_and_horizon_match_the_hub_after_random_histories_and_crashes() {
    for seed in 0..150 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::start(3);
        let depth = *[Some(1), Some(2), Some(5), None]
            .choose(&mut random)
            .unwrap();
        let scope = make_scope(&["a", "b"], depth, &[]);
        let (mut ids, mut parents_by_id, mut visible) =
            (Vec::<Id>::new(), BTreeMap::new(), BTreeSet::new());
        for step in 0..60 {
            let recent = &ids[ids.len().saturating_sub(random.random_range(1..12))..];
            let parents: Vec<Id> = recent
                .choose_multiple(&mut random, 1 + step % 3 / 2)
                .copied()
                .collect();
            let baseline = ids
                .choose(&mut random)
                .copied()
                .filter(|_| random.random_bool(0.3));
            let blob = make_blob(step as u64, 50);
            let manifest = make_manifest(
                ["a", "b", "c"].choose(&mut random).unwrap(),
                &parents,
                baseline,
                &[blob.reference()],
            );
            ids.push(manifest.id);
            parents_by_id.insert(manifest.id, parents);
            cluster.begin_hub_push("hub-a", &[blob, manifest]);
            cluster.run_for(seconds(random.random_range(0.0..0.012)));
            if step == 20 {
                start_scoped_leaf(&mut cluster, &scope);
            } else if step > 20 {
                match random.random_range(0..12) {
                    0 | 1 => {
                        visible = list_visible(&cluster);
                        cluster.network.kill("scoped");
                        start_scoped_leaf(&mut cluster, &scope);
                    }
                    2 => {
                        cluster.network.kill("hub-b");
                        cluster.start_hub("hub-b");
                    }
                    3 => drop(cluster.begin_request(
                        "scoped",
                        Request::WaitUntilVisible {
                            id: *ids.choose(&mut random).unwrap(),
                        },
                    )),
                    _ => {}
                }
            }
        }
        cluster.run_for(seconds(2.0));
        assert!(list_visible(&cluster).is_superset(&visible), "seed {seed}");
        assert_eq!(
            cluster.get_store("scoped").get_status().deferred_count,
            0,
            "seed {seed}"
        );
        for branch in ["a", "b"] {
            let mut generation = list_heads(&cluster, "hub-a", branch);
            assert_eq!(
                list_heads(&cluster, "scoped", branch),
                generation,
                "seed {seed}"
            );
            for _ in 0..depth.unwrap_or(60) {
                assert!(
                    generation
                        .iter()
                        .all(|&id| cluster.is_visible("scoped", id)),
                    "seed {seed}"
                );
                let parents: BTreeSet<Id> = generation
                    .iter()
                    .flat_map(|id| parents_by_id[id].clone())
                    .collect();
                generation = parents.into_iter().collect();
            }
        }
    }
}

#[test]
fn an_own_commit_that_becomes_visible_after_the_listing_does_not_stay_a_head() {
    let mut cluster = Cluster::start(3);
    start_scoped_leaf(&mut cluster, &make_scope(&["main"], Some(1), &[]));
    pull(&mut cluster);
    cluster
        .network
        .get_node("scoped")
        .disk
        .set_capacity(Some(0));
    let blob = make_blob(0, 20_000);
    let manifest = make_manifest("main", &[], None, &[blob.reference()]);
    let records = cluster
        .get_store("scoped")
        .verify_records(&[blob, manifest.clone()])
        .unwrap();
    cluster.begin_request("scoped", Request::Write { records });
    cluster.wait_until_visible("hub-a", manifest.id);
    assert!(!cluster.is_visible("scoped", manifest.id));
    cluster.partition("scoped", &["hub-a", "hub-b", "hub-c"]);
    let line = push_line(&mut cluster, "main", Some(manifest.id), None, 3);
    cluster.network.kill("hub-b");
    cluster.network.blocked.clear();
    cluster.run_for(seconds(10.0));
    cluster.network.get_node("scoped").disk.set_capacity(None);
    cluster.run_for(seconds(2.0));
    assert_eq!(list_heads(&cluster, "scoped", "main"), [line[2]]);
}

#[test]
fn a_widening_that_is_retried_after_a_full_disk_survives_a_restart() {
    let mut cluster = Cluster::start(2);
    let scope = make_scope(&["main"], None, &[]);
    start_scoped_leaf(&mut cluster, &scope);
    pull(&mut cluster);
    cluster
        .network
        .get_node("scoped")
        .disk
        .set_capacity(Some(0));
    push_line(&mut cluster, "main", None, None, 1);
    cluster.run_for(seconds(0.5));
    let widen = |cluster: &mut Cluster| {
        cluster.request(
            "scoped",
            Request::WidenScope {
                scope: make_scope(&["other"], None, &[]),
            },
        )
    };
    assert_eq!(widen(&mut cluster).unwrap_err().code, ErrorCode::DiskFull);
    cluster.network.get_node("scoped").disk.set_capacity(None);
    cluster.run_for(seconds(1.0));
    assert_eq!(widen(&mut cluster), Ok(Response::Done));

    cluster.network.kill("scoped");
    let ids = push_line(&mut cluster, "other", None, None, 1);
    start_scoped_leaf(&mut cluster, &scope);
    pull(&mut cluster);
    assert!(cluster.is_visible("scoped", ids[0]));
}

#[test]
fn a_manifest_that_is_deferred_on_the_hub_is_not_shown_by_a_scoped_leaf() {
    let mut cluster = Cluster::start(2);
    start_scoped_leaf(&mut cluster, &make_scope(&["main"], Some(1), &[]));
    pull(&mut cluster);
    let parent = make_manifest("main", &[], None, &[]);
    let child = make_manifest("main", &[parent.id], None, &[]);
    cluster.begin_hub_push("hub-b", std::slice::from_ref(&child));
    cluster.begin_request("scoped", Request::WaitUntilVisible { id: child.id });
    cluster.run_for(seconds(2.0));
    assert!(!cluster.is_visible("scoped", child.id));

    cluster.push_to_hub("hub-b", &[parent]).unwrap();
    cluster.wait_until_visible("scoped", child.id);
}

#[test]
fn a_scoped_leaf_is_not_served_a_manifest_that_one_hub_holds() {
    let mut cluster = Cluster::start(2);
    let scope = Scope {
        depth: Some(1),
        ..Scope::default()
    };
    cluster.start_leaf_with("reader", "hub-a", |options| options.scope = Some(scope));
    cluster.wait_for_state("reader", weir_sync::NodeState::Serving);
    cluster.run_for(seconds(0.5));
    cluster.partition("hub-a", &["hub-b"]);
    let manifest = make_manifest("main", &[], None, &[]);
    cluster.begin_hub_push("hub-a", std::slice::from_ref(&manifest));
    cluster.wait_until_visible("hub-a", manifest.id);
    cluster.begin_request("reader", Request::WaitUntilVisible { id: manifest.id });
    cluster.run_for(seconds(1.0));
    assert!(!cluster.is_visible("reader", manifest.id));
    cluster.network.blocked.clear();
    cluster.wait_until_visible("reader", manifest.id);
}

#[test]
fn a_read_error_on_a_deferred_head_does_not_cut_its_history_short() {
    // The seed chooses the error number. The store itself retries only after `EIO`.
    for disk_seed in 0..8 {
        let mut cluster = Cluster::start(2);
        let line = push_line(&mut cluster, "main", None, None, 4);
        let scope = make_scope(&["main"], Some(1), &[]);
        start_scoped_leaf(&mut cluster, &scope);
        // The pull makes the leaf flush the head before its blob arrives.
        cluster.begin_request("scoped", Request::Pull);
        cluster.wait_until(|cluster| !cluster.get_store("scoped").list_deferred(0, 1).is_empty());
        cluster.network.kill("scoped");
        let node = cluster.network.get_node("scoped");
        node.disk = node.disk.snapshot(disk_seed);
        start_scoped_leaf(&mut cluster, &scope);
        cluster
            .network
            .get_node("scoped")
            .disk
            .fail_next(DiskOperation::Read);
        let widening = Request::WidenScope {
            scope: make_scope(&["main"], Some(4), &[]),
        };
        assert_eq!(cluster.request("scoped", widening), Ok(Response::Done));
        assert_eq!(list_visible(&cluster), line.into_iter().collect());
    }
}

#[test]
fn an_ancestor_that_a_hub_lacked_is_requested_again_by_a_widening() {
    let mut cluster = Cluster::start(3);
    start_scoped_leaf(&mut cluster, &make_scope(&["main"], Some(3), &[]));
    pull(&mut cluster);
    cluster.partition("hub-c", &["hub-a", "hub-b"]);
    let line = push_line(&mut cluster, "topic", None, None, 3);
    // The leaf gets the head, and then reaches only a hub that lacks the head's parent.
    let request_id = cluster.begin_request("scoped", Request::WaitUntilVisible { id: line[2] });
    let head = weir_format::Reference::manifest(line[2]);
    cluster.wait_until(|cluster| {
        cluster.get_store("scoped").get_presence(head) != Ok(weir_store::Presence::Absent)
    });
    cluster.partition("scoped", &["hub-a", "hub-b"]);
    cluster
        .network
        .give_input("scoped", weir_sync::Input::CancelRequest { request_id });
    cluster.run_for(seconds(10.0));
    assert_eq!(list_visible(&cluster), BTreeSet::new());

    cluster.network.blocked.clear();
    cluster.wait_until_visible("scoped", line[2]);
    let scope = make_scope(&["topic"], Some(3), &[]);
    assert_eq!(
        cluster.request("scoped", Request::WidenScope { scope }),
        Ok(Response::Done)
    );
    assert_eq!(list_visible(&cluster), line.into_iter().collect());
}

#[test]
fn a_widening_fetches_the_history_of_a_head_that_the_leaf_writes_meanwhile() {
    // The delays cover the listing of the head and its fetch.
    for delay_step in 0..16 {
        let mut cluster = Cluster::start(2);
        let mut ids = push_line(&mut cluster, "base", None, None, 3);
        let head = [make_manifest("topic", &ids[2..], None, &[])];
        cluster.push_to_hub("hub-b", &head).unwrap();
        start_scoped_leaf(&mut cluster, &make_scope(&["base"], Some(1), &[]));
        pull(&mut cluster);
        assert_eq!(list_visible(&cluster), BTreeSet::from([ids[2]]));

        let scope = make_scope(&["topic"], None, &[]);
        let request_id = cluster.begin_request("scoped", Request::WidenScope { scope });
        let delay = seconds(0.0005) * delay_step;
        cluster.run_for(delay);
        cluster.write("scoped", &head);
        assert_eq!(
            cluster.wait_for_reply("scoped", request_id),
            Ok(Response::Done)
        );
        ids.push(head[0].id);
        assert_eq!(
            list_visible(&cluster),
            ids.into_iter().collect(),
            "the head was written after {delay:?}"
        );
    }
}
