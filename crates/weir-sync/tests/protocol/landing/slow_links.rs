//! Landings while some hubs are behind links that are far slower than the pushes.

use weir_format::{Artifact, ChunkList, Id, Record};
use weir_protocol::{BranchRequest, BranchResponse, Tag, TagOutcome};
use weir_sync::{Request, Response, SyncError};

use crate::support::{Cluster, make_blob, make_manifest, seconds};

fn limit_links(cluster: &mut Cluster, senders: &[&str], receivers: &[&str], byte_rate: f64) {
    for sender in senders {
        for receiver in receivers {
            let direction = (sender.to_string(), receiver.to_string());
            cluster.network.bandwidths.insert(direction, byte_rate);
        }
    }
}

/// Restarts one healthy hub, `delay_seconds` after 50 s of pushes at 100 kB a second, and lands 5 s later.
fn check_restart(
    byte_rate: f64,
    delay_seconds: f64,
    restarted_hub: &str,
    down_seconds: f64,
) -> Cluster {
    let (mut cluster, root) = Cluster::start_with_root(3);
    cluster.run_for(seconds(2.0));
    limit_links(&mut cluster, &["hub-a", "hub-b"], &["hub-c"], byte_rate);
    for seed in 1_000_000..1_000_500 {
        cluster.begin_hub_push("hub-a", &[make_blob(seed, 10_000)]);
        cluster.run_for(seconds(0.1));
    }
    let source = cluster.push_task("hub-a", root);
    cluster.land("hub-a", source);
    cluster.run_for(seconds(delay_seconds));
    cluster.network.kill(restarted_hub);
    cluster.run_for(seconds(down_seconds));
    cluster.start_hub(restarted_hub);
    cluster.run_for(seconds(5.0));
    let result = cluster.confirm_tip("hub-a");
    assert!(
        result.is_ok(),
        "{byte_rate} B/s, {restarted_hub} down for {down_seconds} s after {delay_seconds} s: {result:?}"
    );
    let source = cluster.push_task("hub-a", root);
    cluster.land("hub-a", source);
    cluster
}

#[test]
fn a_leader_remains_after_a_restart_and_the_repair_of_slow_links() {
    let mut cluster = check_restart(1e4, 0.0, "hub-b", 3.0);
    cluster.network.bandwidths.clear();
    cluster.run_for(seconds(600.0));
    for hub in ["hub-a", "hub-b", "hub-c"] {
        cluster.confirm_tip(hub).unwrap();
    }
}

#[test]
fn a_restart_beside_a_voter_behind_slow_links_leaves_a_leader() {
    for (byte_rate, delay_seconds) in [(1e4, 0.0), (2.5e4, 0.0), (2.5e4, 40.0), (5e4, 0.0)] {
        for down_seconds in [0.1, 3.0, 20.0, 120.0] {
            for hub in ["hub-a", "hub-b"] {
                check_restart(byte_rate, delay_seconds, hub, down_seconds);
            }
        }
    }
}

const NEAR_HUBS: [&str; 3] = ["hub-a", "hub-b", "hub-c"];
const FAR_HUBS: [&str; 2] = ["hub-d", "hub-e"];

fn start_two_sites() -> (Cluster, Id) {
    let (mut cluster, root) = Cluster::start_with_root(5);
    cluster.run_for(seconds(2.0));
    limit_links(&mut cluster, &NEAR_HUBS, &FAR_HUBS, 1e5);
    limit_links(&mut cluster, &FAR_HUBS, &NEAR_HUBS, 1e5);
    (cluster, root)
}

#[test]
fn a_large_landing_blocks_no_small_push_or_heartbeat_to_another_site() {
    const FILE_BYTES: usize = 3_000_000;
    let (mut cluster, root) = start_two_sites();
    let task = cluster.make_task(root, FILE_BYTES);
    cluster.push_to_hub("hub-a", &task).unwrap();
    let (tip, _) = cluster.land("hub-a", task[1].id);
    for _ in 0..40 {
        let id = cluster.push_task("hub-a", root);
        for hub in FAR_HUBS {
            assert!(cluster.wait_until_visible(hub, id) < seconds(0.5));
            assert!(cluster.get_status(hub).consensus.unwrap().leader.is_some());
        }
        cluster.run_for(seconds(1.0));
    }
    assert!(FAR_HUBS.iter().all(|hub| cluster.is_visible(hub, tip)));
}

#[test]
fn a_large_upload_delays_no_landing_of_its_hub() {
    let (mut cluster, root) = start_two_sites();
    let [blob, manifest] = cluster.make_task(root, 3_000_000);
    for record in [blob, manifest] {
        cluster.push_to_hub("hub-e", &[record]).unwrap();
    }
    for _ in 0..40 {
        let start_time = cluster.network.now;
        let source = cluster.push_task("hub-e", root);
        cluster.land("hub-e", source);
        assert!(cluster.network.now - start_time < seconds(0.5));
        cluster.run_for(seconds(1.0));
    }
}

const CHUNK_BYTES: usize = 1_100_000;
const CHUNK_COUNT: usize = 100;

/// Pushes a large file in the near site. Returns the root and the file's commit.
fn start_large_transfer() -> (Cluster, Id, Id) {
    let (mut cluster, root) = start_two_sites();
    limit_links(&mut cluster, &NEAR_HUBS, &FAR_HUBS, 1.5e6);
    let mut chunk_ids = Vec::new();
    for index in 0..CHUNK_COUNT {
        let chunk = make_blob(1_000_000 + index as u64, CHUNK_BYTES);
        chunk_ids.push(chunk.id);
        cluster.push_to_hub("hub-a", &[chunk]).unwrap();
    }
    let list = Record::from_artifact(&Artifact::ChunkList(ChunkList::build(&chunk_ids).unwrap()));
    let large = make_manifest("large", &[], None, &[list.reference()]);
    cluster
        .push_to_hub("hub-a", &[list, large.clone()])
        .unwrap();
    (cluster, root, large.id)
}

#[test]
#[should_panic(expected = "known issue: a large file crosses to another site over twice")]
fn a_large_file_crosses_to_another_site_less_than_twice() {
    let (mut cluster, _, large_id) = start_large_transfer();
    cluster.run_for(seconds(150.0));
    assert!(FAR_HUBS.iter().all(|hub| cluster.is_visible(hub, large_id)));
    let links = NEAR_HUBS
        .iter()
        .flat_map(|near| FAR_HUBS.map(|far| (near, far)));
    let total_bytes: usize = links
        .map(|(near, far)| cluster.count_traffic(near, far))
        .sum();
    assert!(
        total_bytes < 2 * CHUNK_COUNT * CHUNK_BYTES,
        "known issue: a large file crosses to another site over twice: {total_bytes} bytes"
    );
}

#[test]
fn a_landing_overtakes_a_large_file_on_its_way_to_another_site() {
    let (mut cluster, root, large_id) = start_large_transfer();
    cluster.run_for(seconds(12.0));
    let [blob, manifest] = cluster.make_task(root, 2_000_000);
    let source = manifest.id;
    for record in [blob, manifest] {
        cluster.push_to_hub("hub-a", &[record]).unwrap();
    }
    let (tip, _) = cluster.land("hub-a", source);
    cluster.run_for(seconds(35.0));
    for hub in FAR_HUBS {
        assert!(cluster.is_visible(hub, tip), "{hub} lacks the tip");
        assert!(!cluster.is_visible(hub, large_id), "the transfer has ended");
    }
}

fn create_tag(cluster: &mut Cluster, name: &str, target: Id) -> Result<TagOutcome, SyncError> {
    let tag = Tag {
        name: name.to_owned(),
        target,
        annotation: Vec::new(),
        created_by: "writer".to_owned(),
        time: 0,
    };
    match cluster.request("hub-a", Request::Branch(BranchRequest::CreateTag(tag)))? {
        Response::Branch(BranchResponse::Tags { outcomes, .. }) => Ok(outcomes[0]),
        response => panic!("the request ended with {response:?}"),
    }
}

#[test]
fn a_large_push_in_transit_delays_only_a_tag_with_the_name_of_its_branch() {
    let (mut cluster, root) = start_two_sites();
    let blob = make_blob(1_000_000, 3_000_000);
    let manifest = make_manifest("large", &[root], Some(root), &[blob.reference()]);
    let id = manifest.id;
    cluster.push_to_hub("hub-e", &[blob, manifest]).unwrap();
    let start_time = cluster.network.now;
    assert_eq!(
        create_tag(&mut cluster, "v1", root),
        Ok(TagOutcome::Created)
    );
    assert!(cluster.network.now - start_time < seconds(0.5));
    let error = create_tag(&mut cluster, "large", root).unwrap_err();
    assert!(error.code.is_retryable(), "{error}");
    cluster.wait_until_visible("hub-a", id);
    assert_eq!(
        create_tag(&mut cluster, "large", root),
        Ok(TagOutcome::OpenBranch)
    );
}

#[test]
fn only_the_first_tag_waits_for_two_hubs_that_are_down() {
    let (mut cluster, root) = Cluster::start_with_root(7);
    cluster.network.kill("hub-f");
    cluster.network.get_node("hub-g").is_paused = true;
    assert_eq!(
        create_tag(&mut cluster, "v1", root),
        Ok(TagOutcome::Created)
    );
    let start_time = cluster.network.now;
    assert_eq!(
        create_tag(&mut cluster, "v2", root),
        Ok(TagOutcome::Created)
    );
    assert!(cluster.network.now - start_time < seconds(0.1));
}

#[test]
#[should_panic(expected = "known issue: a first landing waits for unrelated bulk data")]
fn a_large_upload_in_transit_does_not_fail_the_first_landing_on_a_branch() {
    let (mut cluster, root) = start_two_sites();
    let blob = make_blob(1_000_000, 3_000_000);
    cluster.push_to_hub("hub-e", &[blob]).unwrap();
    let head = make_manifest("release", &[root], Some(root), &[]);
    let head_id = head.id;
    let make_request = || {
        let BranchRequest::Land(mut landing) = super::make_landing_request(head_id) else {
            unreachable!("it is a landing");
        };
        landing.branch = "release".to_owned();
        Request::Branch(BranchRequest::Land(landing))
    };
    cluster.push_to_hub("hub-a", &[head]).unwrap();
    let result = cluster.request("hub-a", make_request());
    cluster.run_for(seconds(40.0));
    let request_id = cluster.begin_request("hub-a", make_request());
    cluster.finish_landing("hub-a", request_id);
    assert!(
        result.is_ok(),
        "known issue: a first landing waits for unrelated bulk data"
    );
}
