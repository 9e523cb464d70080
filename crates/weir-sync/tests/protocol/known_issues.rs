//! The README's known issues. Each test asserts the right behaviour, and is expected to fail at that assertion.

use weir_protocol::BranchRequest;
use weir_sync::{NodeState, Request};

use crate::support::*;

fn has_leader(cluster: &mut Cluster, hub: &str) -> bool {
    let request = Request::Branch(BranchRequest::ConfirmTips);
    cluster.request(hub, request).is_ok()
}

#[test]
#[should_panic(expected = "known issue: two of three hubs have no leader")]
fn a_restart_beside_a_silent_voter_leaves_a_leader() {
    let mut cluster = Cluster::start(3);
    cluster.run_for(seconds(2.0));
    assert!(has_leader(&mut cluster, "hub-a"));
    cluster.network.get_node("hub-c").is_paused = true;
    cluster.run_for(seconds(20.0));
    cluster.network.kill("hub-b");
    cluster.start_hub("hub-b");
    cluster.run_for(seconds(60.0));
    assert!(
        has_leader(&mut cluster, "hub-a"),
        "known issue: two of three hubs have no leader"
    );
}

#[test]
#[should_panic(expected = "known issue: the commit has lost its pusher")]
fn a_commit_that_only_another_leaf_supplies_keeps_its_pusher() {
    assert!(
        crate::pushers::find_pusher_of_foreign_commit().is_some(),
        "known issue: the commit has lost its pusher"
    );
}

#[test]
#[should_panic(expected = "known issue: the demoted hub and the survivor have no leader")]
fn a_voter_whose_connections_were_reset_votes_when_another_dies() {
    let mut cluster = Cluster::start(3);
    cluster.run_for(seconds(2.0));
    assert!(has_leader(&mut cluster, "hub-a"));
    cluster.network.reset_connections("hub-c");
    cluster.run_for(seconds(0.01));
    cluster.partition("hub-c", &["hub-a", "hub-b"]);
    cluster.run_for(seconds(3.0));
    cluster.network.kill("hub-a");
    cluster.network.blocked.clear();
    cluster.run_for(seconds(60.0));
    let has_majority_leader = has_leader(&mut cluster, "hub-b");
    cluster.push_to_hub("hub-b", &[make_blob(1, 10)]).unwrap();
    cluster.start_hub("hub-a");
    cluster.run_for(seconds(5.0));
    assert!(has_leader(&mut cluster, "hub-b"));
    assert!(
        has_majority_leader,
        "known issue: the demoted hub and the survivor have no leader"
    );
}

#[test]
#[should_panic(expected = "known issue: the hub on the full disk answers no query")]
fn a_hub_that_restarts_on_a_full_disk_answers_as_it_did_before() {
    let mut cluster = Cluster::start(3);
    let disk = cluster.network.get_node("hub-a").disk.clone();
    disk.set_capacity(Some(disk.get_used_bytes()));
    let blob = make_blob(1, 500_000);
    cluster.push_to_hub("hub-b", &[blob]).unwrap();
    cluster.wait_for_state("hub-a", NodeState::DiskFull);
    cluster.network.kill("hub-a");
    cluster.start_hub("hub-a");
    cluster.run_for(seconds(60.0));
    let status = cluster.get_status("hub-a");
    assert!(status.detail.unwrap().contains("disk is full"));
    disk.set_capacity(None);
    cluster.wait_for_state("hub-a", NodeState::Serving);
    assert!(
        status.state != NodeState::Recovering,
        "known issue: the hub on the full disk answers no query"
    );
}
