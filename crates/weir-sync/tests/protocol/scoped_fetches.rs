//! What a scoped leaf's fetches cost, in bytes and round trips, and which hubs answer them.

use std::ops::Range;
use std::time::Duration;

use weir_format::{Artifact, Entry, FileState, Id, Kind, Manifest, ManifestHeader, Mode, Record};
use weir_store::disk::Disk;
use weir_sync::{Request, Response, Scope, Tuning};

use crate::support::*;

const FILE_BYTES: usize = 10_000;

/// Incompressible files, whose commits are each a delta on the one before.
struct Tree {
    contents: Vec<Vec<u8>>,
    head: Option<Id>,
}

impl Tree {
    /// Appends a line to the files `indexes`, and pushes them as deltas.
    fn push_edit(
        &mut self,
        cluster: &mut Cluster,
        hub: &str,
        branch: &str,
        indexes: Range<usize>,
    ) -> Id {
        let paths: Vec<_> = indexes
            .clone()
            .map(|index| format!("file-{index}"))
            .collect();
        let mut records = Vec::new();
        for content in &mut self.contents[indexes] {
            let base = content.clone();
            content.extend(b"line\n");
            let blob = Artifact::parse(Kind::Blob, content.clone().into()).unwrap();
            records.push(match self.head {
                Some(_) => {
                    Record::from_artifact_with_base(&blob, Id::compute(Kind::Blob, &base), &base)
                }
                None => Record::from_artifact(&blob),
            });
        }
        let entries = paths.iter().zip(&records).map(|(path, record)| Entry {
            path: path.as_bytes(),
            file: Some(FileState {
                mode: Mode::File,
                content: record.reference(),
            }),
        });
        let header = ManifestHeader {
            parents: Vec::from_iter(self.head),
            baseline: self.head,
            branch: branch.to_owned(),
            ..Default::default()
        };
        let manifest = Manifest::build(&header, entries).unwrap();
        let id = *self.head.insert(manifest.id());
        records.push(Record::from_artifact(&Artifact::Manifest(manifest)));
        cluster.push_to_hub(hub, &records).unwrap();
        cluster.run_for(seconds(0.2));
        id
    }
}

/// Starts the leaf `scoped` on `hub-a`, with a tree of `file_count` files.
fn start_with_tree(hub_count: u8, file_count: usize) -> (Cluster, Tree) {
    start_tuned_with_tree(hub_count, file_count, Tuning::default())
}

fn start_tuned_with_tree(hub_count: u8, file_count: usize, tuning: Tuning) -> (Cluster, Tree) {
    let mut cluster = Cluster::start_with(hub_count, tuning);
    let contents = (0..file_count as u64)
        .map(|seed| make_blob(seed, FILE_BYTES).payload.to_vec())
        .collect();
    let mut tree = Tree {
        contents,
        head: None,
    };
    for _ in 0..3 {
        tree.push_edit(&mut cluster, "hub-a", "trunk", 0..file_count);
    }
    cluster.start_leaf_with("scoped", "hub-a", |options| {
        options.scope = Some(Scope {
            branches: vec!["trunk".to_owned()],
            depth: Some(1),
            revisions: Vec::new(),
        });
    });
    assert_eq!(cluster.request("scoped", Request::Pull), Ok(Response::Done));
    cluster.run_for(seconds(0.5));
    cluster.network.traffic.clear();
    (cluster, tree)
}

fn wait_for_manifest(cluster: &mut Cluster, id: Id) -> Duration {
    let start_time = cluster.network.now;
    assert_eq!(
        cluster.request("scoped", Request::WaitUntilVisible { id }),
        Ok(Response::Done)
    );
    cluster.network.now - start_time
}

fn count_requested(cluster: &Cluster) -> u64 {
    cluster
        .get_status("scoped")
        .counters
        .requested_reference_count
}

#[test]
fn one_request_brings_a_commit_with_its_baselines_and_their_blobs_as_deltas() {
    // The longer chains pass the length at which a hub stores a blob again.
    for commit_count in [1, 2, 8] {
        let (mut cluster, mut tree) = start_with_tree(2, 10);
        for _ in 0..commit_count {
            tree.push_edit(&mut cluster, "hub-b", "task", 0..3);
        }
        let requested_count = count_requested(&cluster);
        wait_for_manifest(&mut cluster, tree.head.unwrap());
        assert_eq!(count_requested(&cluster), requested_count + 1);
        assert!(cluster.count_traffic("hub", "scoped") < FILE_BYTES);
        let content = &tree.contents[0];
        assert_eq!(
            cluster
                .get_store("scoped")
                .read_blob(Id::compute(Kind::Blob, content)),
            Ok(Some(content.clone().into()))
        );
    }
}

#[test]
fn the_files_that_exceed_one_reply_also_arrive_as_deltas() {
    let file_count = 2000;
    let (mut cluster, mut tree) = start_with_tree(2, file_count);
    let id = tree.push_edit(&mut cluster, "hub-a", "task", 0..file_count);
    let requested_count = count_requested(&cluster);
    wait_for_manifest(&mut cluster, id);
    assert!(count_requested(&cluster) > requested_count + 256);
    assert!(cluster.count_traffic("hub", "scoped") < 200 * file_count);
}

#[test]
fn a_jump_gets_small_deltas_on_versions_that_the_chains_of_its_hub_have_skipped() {
    let file_count = 600;
    let tuning = Tuning {
        min_jump_manifest_count: 4,
        ..Tuning::default()
    };
    let (mut cluster, mut tree) = start_tuned_with_tree(2, file_count, tuning);
    for _ in 0..8 {
        tree.push_edit(&mut cluster, "hub-b", "task", 0..file_count);
    }
    let requested_count = count_requested(&cluster);
    wait_for_manifest(&mut cluster, tree.head.unwrap());

    let blob_count = 8 * file_count;
    assert!(count_requested(&cluster) >= requested_count + blob_count as u64);
    assert!(cluster.count_traffic("hub", "scoped") < 250 * blob_count);
    let store = cluster.get_store("scoped");
    for content in &tree.contents {
        let actual = store.read_blob(Id::compute(Kind::Blob, content));
        assert_eq!(actual, Ok(Some(content.clone().into())));
    }
}

#[test]
fn a_leaf_requests_the_files_of_a_much_older_commit_itself_unless_they_are_few() {
    for (file_count, expected_count) in [(3, 1), (200, 201)] {
        let tuning = Tuning {
            min_jump_manifest_count: 4,
            ..Tuning::default()
        };
        let (mut cluster, mut tree) = start_tuned_with_tree(2, 201, tuning);
        let fork_point = tree.head;
        let old_id = tree.push_edit(&mut cluster, "hub-b", "task", 0..file_count);
        tree.head = fork_point;
        for _ in 0..5 {
            tree.push_edit(&mut cluster, "hub-b", "trunk", 200..201);
        }
        assert_eq!(cluster.request("scoped", Request::Pull), Ok(Response::Done));
        let requested_count = count_requested(&cluster);
        wait_for_manifest(&mut cluster, old_id);
        assert_eq!(count_requested(&cluster), requested_count + expected_count);
    }
}

#[test]
fn damage_to_a_base_on_the_leaf_or_to_a_delta_on_the_hub_only_delays_a_commit() {
    for node in ["scoped", "hub-a"] {
        let (mut cluster, mut tree) = start_with_tree(3, 1);
        let id = tree.push_edit(&mut cluster, "hub-b", "task", 0..1);
        let content = &tree.contents[0];
        let pattern = if node == "scoped" {
            &content[..32]
        } else {
            b"line\n"
        };
        let disk = cluster.network.get_node(node).disk.clone();
        disk.write_back();
        let mut damaged_count = 0;
        // Earlier deltas have the same text, so only the last occurrence in the whole log is damaged.
        let mut names = disk.list().unwrap();
        names.sort();
        for name in names.into_iter().rev() {
            if let Some(offset) = disk
                .read_file(&name)
                .unwrap()
                .windows(pattern.len())
                .rposition(|window| window == pattern)
            {
                disk.flip_bit(&name, offset as u64, 0).unwrap();
                damaged_count += 1;
                break;
            }
        }
        assert_eq!(damaged_count, 1);
        assert!(wait_for_manifest(&mut cluster, id) < seconds(0.5));
        assert_eq!(
            cluster
                .get_store("scoped")
                .read_blob(Id::compute(Kind::Blob, content)),
            Ok(Some(content.clone().into()))
        );
    }
}

#[test]
fn a_commit_on_the_other_side_of_a_split_arrives_within_100_ms_and_the_leaf_keeps_its_hub() {
    let (mut cluster, mut tree) = start_with_tree(6, 10);
    for hub in ["hub-a", "hub-b", "hub-c", "hub-d"] {
        cluster.partition(hub, &["hub-e", "hub-f"]);
    }
    for max_seconds in [0.1, 0.02] {
        let id = tree.push_edit(&mut cluster, "hub-e", "task", 0..3);
        assert!(wait_for_manifest(&mut cluster, id) < seconds(max_seconds));
    }
    cluster.run_for(seconds(11.0));
    assert_eq!(cluster.get_status("scoped").counters.failover_count, 0);
    let client_counts = cluster
        .hubs
        .iter()
        .map(|hub| cluster.get_status(&hub.name).client_count);
    assert_eq!(client_counts.sum::<u64>(), 1);
}

#[test]
fn a_fetch_that_its_hub_leaves_unanswered_goes_to_another_before_any_failover() {
    let (mut cluster, mut tree) = start_with_tree(3, 10);
    let id = tree.push_edit(&mut cluster, "hub-b", "task", 0..3);
    cluster.network.get_node("hub-a").is_paused = true;
    assert!(wait_for_manifest(&mut cluster, id) < seconds(0.08));
    assert_eq!(cluster.get_status("scoped").counters.failover_count, 0);
}

#[test]
fn a_manifest_that_no_hub_has_costs_the_other_hubs_a_few_requests_a_minute() {
    let (mut cluster, _) = start_with_tree(3, 10);
    cluster.begin_request("scoped", Request::WaitUntilVisible { id: Id([7; 32]) });
    cluster.run_for(seconds(60.0));
    let sent_bytes = cluster.count_traffic("scoped", "hub-b");
    assert!((1..2000).contains(&sent_bytes), "{sent_bytes}");
}

#[test]
fn a_full_manifest_arrives_as_a_patch_on_the_chain_that_it_replaces() {
    let file_count = 1000;
    let (mut cluster, tree) = start_with_tree(2, file_count);
    let paths: Vec<_> = (0..file_count)
        .map(|index| format!("file-{index}"))
        .collect();
    let entries = paths
        .iter()
        .zip(&tree.contents)
        .skip(1)
        .map(|(path, content)| Entry {
            path: path.as_bytes(),
            file: Some(FileState {
                mode: Mode::File,
                content: weir_format::Reference::blob(Id::compute(Kind::Blob, content)),
            }),
        });
    let header = ManifestHeader {
        parents: Vec::from_iter(tree.head),
        branch: "task".to_owned(),
        ..Default::default()
    };
    let record = Record::from_artifact(&Artifact::Manifest(
        Manifest::build(&header, entries).unwrap(),
    ));
    cluster
        .push_to_hub("hub-a", std::slice::from_ref(&record))
        .unwrap();
    wait_for_manifest(&mut cluster, record.id);
    assert!(cluster.count_traffic("hub", "scoped") < record.payload.len() / 30);
}

#[test]
fn a_full_leaf_fetches_a_commit_and_its_history_from_the_other_side_of_a_split() {
    let (mut cluster, mut tree) = start_with_tree(4, 10);
    cluster.start_leaf_with("full", "hub-a", |_| {});
    assert_eq!(cluster.request("full", Request::Pull), Ok(Response::Done));
    let wait = |cluster: &mut Cluster, id| {
        let start_time = cluster.network.now;
        assert_eq!(
            cluster.request("full", Request::WaitUntilVisible { id }),
            Ok(Response::Done)
        );
        assert!(cluster.network.now - start_time < seconds(0.2));
        cluster.get_status("full").counters
    };
    let id = tree.push_edit(&mut cluster, "hub-d", "task", 0..3);
    assert_eq!(wait(&mut cluster, id).requested_reference_count, 0);

    for hub in ["hub-a", "hub-b"] {
        cluster.partition(hub, &["hub-c", "hub-d"]);
    }
    let [_, _, id] = [(); 3].map(|()| tree.push_edit(&mut cluster, "hub-d", "task", 0..3));
    assert_eq!(wait(&mut cluster, id).failover_count, 0);
    let info = cluster.get_store("full").get_manifest_info(id);
    assert!(info.unwrap().unwrap().has_complete_history);

    cluster.network.blocked.clear();
    cluster.run_for(seconds(10.0));
    let [actual, expected] = ["full", "hub-a"].map(|node| {
        let status = cluster.get_store(node).get_status();
        (status.visible_digest, status.head_count)
    });
    assert_eq!(actual, expected);
}

#[test]
fn the_baselines_that_a_leaf_got_earlier_are_not_sent_again() {
    let (mut cluster, mut tree) = start_with_tree(2, 40);
    let mut other_tree = Tree {
        contents: tree.contents.clone(),
        head: tree.head,
    };
    for _ in 0..10 {
        tree.push_edit(&mut cluster, "hub-b", "task", 0..40);
    }
    wait_for_manifest(&mut cluster, tree.head.unwrap());
    let id = other_tree.push_edit(&mut cluster, "hub-b", "other", 0..1);
    wait_for_manifest(&mut cluster, id);

    let id = tree.push_edit(&mut cluster, "hub-b", "task", 0..1);
    cluster.network.traffic.clear();
    wait_for_manifest(&mut cluster, id);
    let received_bytes = cluster.count_traffic("hub", "scoped");
    assert!(received_bytes < 400, "{received_bytes}");
}

#[test]
fn another_hub_is_asked_for_the_merge_base_of_a_head_that_the_leafs_own_lacks() {
    let (mut cluster, mut tree) = start_with_tree(6, 10);
    let mut other_tree = Tree {
        contents: tree.contents.clone(),
        head: tree.head,
    };
    let expected = Response::MergeBases(Vec::from_iter(tree.head));
    let other_head = other_tree.push_edit(&mut cluster, "hub-a", "trunk", 0..1);
    for hub in ["hub-a", "hub-b", "hub-c", "hub-d"] {
        cluster.partition(hub, &["hub-e", "hub-f"]);
    }
    let heads = [
        tree.push_edit(&mut cluster, "hub-e", "task", 1..2),
        other_head,
    ];
    let start_time = cluster.network.now;
    assert_eq!(
        cluster.request("scoped", Request::FindMergeBases { heads }),
        Ok(expected)
    );
    assert!(cluster.network.now - start_time < seconds(0.15));
}

#[test]
fn a_hundred_concurrent_lookups_stay_within_the_hubs_limit_of_unanswered_requests() {
    let (mut cluster, tree) = start_with_tree(3, 10);
    let head = tree.head.unwrap();
    let dial_count = cluster.network.get_node("scoped").dial_count;
    let request_ids =
        Vec::from_iter((0..100).map(|_| {
            cluster.begin_request("scoped", Request::FindMergeBases { heads: [head; 2] })
        }));
    for request_id in request_ids {
        let result = cluster.wait_for_reply("scoped", request_id);
        assert_eq!(result, Ok(Response::MergeBases(vec![head])));
    }
    assert_eq!(cluster.network.get_node("scoped").dial_count, dial_count);
}

#[test]
fn a_fetch_that_overtakes_its_hubs_fsync_is_answered_after_it_or_by_another_hub() {
    for flush_seconds in [0.015, 0.1] {
        let (mut cluster, mut tree) = start_with_tree(3, 10);
        cluster.network.get_node("hub-a").hung_job_kind = Some(weir_sync::JobKind::StoreFlush);
        let id = tree.push_edit(&mut cluster, "hub-b", "task", 0..3);
        let requested_count = count_requested(&cluster);
        let request_id = cluster.begin_request("scoped", Request::WaitUntilVisible { id });
        cluster.run_for(seconds(flush_seconds));
        if flush_seconds < 0.02 {
            cluster.network.get_node("hub-a").hung_job_kind = None;
            cluster.wait_until(|cluster| cluster.has_reply("scoped", request_id));
            assert_eq!(count_requested(&cluster), requested_count + 1);
        }
        assert!(cluster.has_reply("scoped", request_id));
    }
}

/// Pushes `count` tasks on the tip, each of `commit_count` commits in a file of its own, and returns their heads.
fn push_tasks(
    cluster: &mut Cluster,
    tree: &mut Tree,
    count: usize,
    commit_count: usize,
) -> Vec<Id> {
    let tip = tree.head;
    Vec::from_iter((0..count).map(|index| {
        tree.head = tip;
        for _ in 0..commit_count {
            tree.push_edit(cluster, "hub-a", &format!("task-{index}"), index..index + 1);
        }
        tree.head.unwrap()
    }))
}

#[test]
fn a_pull_does_not_wait_for_the_handoffs_of_other_trees() {
    const TASK_COUNT: usize = 60;
    let (mut cluster, mut tree) = start_with_tree(2, TASK_COUNT);
    let ids = push_tasks(&mut cluster, &mut tree, TASK_COUNT, 1);
    let mut pull_id = None;
    // The fetches overlap, so that one is always outstanding.
    for id in ids {
        cluster.begin_request("scoped", Request::WaitUntilVisible { id });
        cluster.run_for(seconds(0.001));
        pull_id.get_or_insert_with(|| cluster.begin_request("scoped", Request::Pull));
    }
    assert!(cluster.has_reply("scoped", pull_id.unwrap()));
}

#[test]
fn concurrent_handoffs_take_one_request_each() {
    const TASK_COUNT: usize = 10;
    let (mut cluster, mut tree) = start_with_tree(2, TASK_COUNT);
    let ids = push_tasks(&mut cluster, &mut tree, TASK_COUNT, 4);
    let requested_count = count_requested(&cluster);
    for &id in &ids {
        cluster.begin_request("scoped", Request::WaitUntilVisible { id });
    }
    for id in ids {
        cluster.wait_until_visible("scoped", id);
    }
    assert_eq!(
        count_requested(&cluster) - requested_count,
        TASK_COUNT as u64
    );
}
