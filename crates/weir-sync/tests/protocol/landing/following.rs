//! How scoped leaves follow a tip that keeps moving.

use weir_format::Record;
use weir_store::disk::Disk;
use weir_sync::{Request, Response, Scope};

use crate::support::{Cluster, make_blob, make_manifest, seconds};

fn start_follower(cluster: &mut Cluster, name: &str, hub: &str) {
    cluster.start_leaf_with(name, hub, |options| {
        options.scope = Some(Scope {
            branches: vec!["main".to_owned()],
            depth: Some(1),
            revisions: Vec::new(),
        });
    });
    assert_eq!(cluster.request(name, Request::Pull), Ok(Response::Done));
}

#[test]
fn followers_fetch_once_a_second_and_a_pull_brings_the_rest_at_once() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let followers = Vec::from_iter((0..10).map(|index| format!("leaf-{index}")));
    for name in &followers {
        start_follower(&mut cluster, name, "hub-c");
    }
    let count_requests =
        |cluster: &Cluster, name: &str| cluster.get_status(name).counters.requested_reference_count;
    let start_count = count_requests(&cluster, &followers[0]);
    let start_time = cluster.network.now;
    let mut tips = vec![root];
    for _ in 0..40 {
        let source = cluster.push_task("hub-a", root);
        tips.push(cluster.land("hub-a", source).0);
        cluster.run_for(seconds(0.1));
        let recent_tips = &tips[tips.len().saturating_sub(11)..];
        for name in &followers {
            assert!(recent_tips.contains(&cluster.get_shown_tip(name).unwrap()));
        }
    }
    let max_count = start_count + (cluster.network.now - start_time).as_secs() + 2;
    for name in &followers {
        assert!(count_requests(&cluster, name) <= max_count);
        let start_time = cluster.network.now;
        assert_eq!(cluster.request(name, Request::Pull), Ok(Response::Done));
        assert!(cluster.network.now - start_time < seconds(0.02));
        assert_eq!(cluster.get_shown_tip(name), tips.last().copied());
    }
}

#[test]
fn a_follower_leaves_a_paused_hub_quickly_if_it_waits_and_otherwise_within_two_seconds() {
    let (mut cluster, _) = Cluster::start_with_root(3);
    for name in ["waiting", "other"] {
        start_follower(&mut cluster, name, "hub-c");
    }
    cluster.run_for(seconds(1.1));
    cluster.network.get_node("hub-c").is_paused = true;
    let start_time = cluster.network.now;
    assert_eq!(
        cluster.request("waiting", Request::Pull),
        Ok(Response::Done)
    );
    assert!(cluster.network.now - start_time < seconds(0.3));
    cluster.run_for(seconds(1.7));
    assert_eq!(cluster.get_status("other").counters.failover_count, 1);
}

#[test]
fn a_long_wait_does_not_make_a_follower_leave_a_hub_that_has_nothing_to_send() {
    let (mut cluster, _) = Cluster::start_with_root(3);
    start_follower(&mut cluster, "leaf", "hub-c");
    cluster.run_for(seconds(5.9));
    let id = weir_format::Id([7; 32]);
    cluster.begin_request("leaf", Request::WaitUntilVisible { id });
    cluster.run_for(seconds(10.0));
    assert_eq!(cluster.get_status("leaf").counters.failover_count, 0);
}

#[test]
fn a_hub_that_has_served_a_clone_caches_later_landings_before_the_next_one() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let mut records = Vec::from_iter((1000..1200).map(|seed| make_blob(seed, 100)));
    let references = Vec::from_iter(records.iter().map(Record::reference));
    records.push(make_manifest("large", &[root], Some(root), &references));
    cluster.push_to_hub("hub-a", &records).unwrap();
    let tip = cluster.land("hub-a", records[200].id).0;
    start_follower(&mut cluster, "first", "hub-c");
    // Its fetch of the next tip would cache the blob too.
    cluster.network.get_node("first").is_paused = true;
    cluster.run_for(seconds(2.0));
    let records @ [blob, source] = &cluster.make_task(tip, 100);
    cluster.push_to_hub("hub-a", records).unwrap();
    cluster.land("hub-a", source.id);
    cluster.run_for(seconds(3.0));

    // A hub that reads the blob from its disk now has to repair it.
    let disk = cluster.network.get_node("hub-c").disk.clone();
    disk.write_back();
    let offsets = disk.list().unwrap().into_iter().filter_map(|name| {
        let content = disk.read_file(&name).unwrap();
        let offset = content
            .windows(100)
            .position(|bytes| blob.payload == bytes)?;
        disk.flip_bit(&name, offset as u64, 0).ok()
    });
    assert_eq!(offsets.count(), 1);
    start_follower(&mut cluster, "second", "hub-c");
    assert!(
        cluster
            .get_store("second")
            .read_blob(blob.id)
            .unwrap()
            .is_some()
    );
    assert_eq!(cluster.get_store("hub-c").list_damaged(None, 1), []);
    assert_eq!(
        cluster.get_status("hub-c").counters.repaired_artifact_count,
        0
    );
}
