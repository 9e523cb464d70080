//! A leaf that prefers a hub of a minority that is cut off from the other hubs.

use weir_format::Id;
use weir_sync::Request;

use crate::support::{Cluster, seconds};

/// Returns the root commit and the two hubs to cut off. The leaf prefers the first.
fn start_cluster() -> (Cluster, Id, Vec<String>) {
    let (mut cluster, root) = Cluster::start_with_root(5);
    let (_, mut minority) = cluster.find_roles("hub-a");
    minority.truncate(2);
    cluster.start_leaf("leaf", &minority[0]);
    cluster.run_for(seconds(0.5));
    (cluster, root, minority)
}

fn split_hubs(cluster: &mut Cluster, minority: &[String]) {
    let mut majority = vec!["hub-a", "hub-b", "hub-c", "hub-d", "hub-e"];
    majority.retain(|hub| minority.iter().all(|name| name != hub));
    for hub in minority {
        cluster.partition(hub, &majority);
    }
}

#[test]
fn commit_that_only_a_minority_has_acknowledged_lands() {
    let (mut cluster, root, minority) = start_cluster();
    split_hubs(&mut cluster, &minority);
    let source = cluster.commit("leaf", "task", &[root]);
    cluster.push("leaf");
    assert_eq!(cluster.get_status("leaf").hub.unwrap(), minority[0]);
    let request_id = cluster.begin_landing("leaf", source);
    cluster.run_for(seconds(2.0));
    assert!(cluster.has_reply("leaf", request_id));
    cluster.finish_landing("leaf", request_id);
}

#[test]
fn leaf_that_starts_at_a_minority_confirms_tips() {
    let (mut cluster, root, minority) = start_cluster();
    split_hubs(&mut cluster, &minority);
    cluster.network.kill("leaf");
    cluster.run_for(seconds(7.0));
    cluster.start_leaf("leaf", &minority[0]);
    assert_eq!(cluster.confirm_tip("leaf"), Ok(Some(root)));
}

/// Starts a leaf in a site with 4 of 12 hubs, which reaches none of the others.
fn start_leaf_in_partitioned_site() -> Cluster {
    let (mut cluster, _) = Cluster::start_with_root(12);
    let hubs = Vec::from_iter(('a'..='l').map(|letter| format!("hub-{letter}")));
    let remote_hubs = Vec::from_iter(hubs[..8].iter().map(String::as_str));
    for name in hubs[8..].iter().map(String::as_str).chain(["leaf"]) {
        cluster.partition(name, &remote_hubs);
    }
    cluster.run_for(seconds(10.0));
    cluster.start_leaf("leaf", "hub-i");
    cluster
}

#[test]
fn only_the_first_read_of_a_leaf_in_a_partitioned_site_waits() {
    let mut cluster = start_leaf_in_partitioned_site();
    cluster.request("leaf", Request::Pull).unwrap();
    for _ in 0..150 {
        cluster.run_for(seconds(1.0));
        let start_time = cluster.network.now;
        cluster.request("leaf", Request::Pull).unwrap();
        assert!(cluster.network.now < start_time + seconds(0.5));
    }
}

#[test]
#[should_panic(expected = "known issue: a read in a partitioned site waits for the silent hubs")]
fn a_read_in_a_partitioned_site_does_not_wait_for_the_silent_hubs() {
    let mut cluster = start_leaf_in_partitioned_site();
    let start_time = cluster.network.now;
    cluster.request("leaf", Request::Pull).unwrap();
    assert!(
        cluster.network.now < start_time + seconds(2.0),
        "known issue: a read in a partitioned site waits for the silent hubs"
    );
}

#[test]
#[should_panic(expected = "known issue: the hub lands nothing while it cannot reach the leader")]
fn a_hub_that_is_cut_off_only_from_the_leader_lands() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, others) = cluster.find_roles("hub-a");
    cluster.partition(&others[0], &[&leader]);
    cluster.run_for(seconds(30.0));
    let source = cluster.push_task(&others[0], root);
    let request_id = cluster.begin_landing(&others[0], source);
    let result = cluster.wait_for_reply(&others[0], request_id);
    cluster.land(&others[1], source);
    assert!(
        result.is_ok(),
        "known issue: the hub lands nothing while it cannot reach the leader"
    );
}
