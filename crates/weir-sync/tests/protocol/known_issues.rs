//! The README's known issues. Each test asserts the right behaviour, and is expected to fail at that assertion.
//! In most, the hubs cannot tell the run from one in which they must act as they do.

use weir_protocol::BranchRequest;
use weir_sync::{NodeState, Request};

use crate::administration::{apply_change, make_removal};
use crate::recovery::{resume_memory_snapshot, roll_back_isolated_machine};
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
    assert!(
        has_leader(&mut cluster, "hub-b"),
        "known issue: the demoted hub and the survivor have no leader"
    );
}

#[test]
#[should_panic(expected = "known issue: the rolled-back hub answers without its manifest")]
fn a_rolled_back_machine_that_reaches_only_a_stale_peer_shows_what_it_showed() {
    let mut cluster = Cluster::start(3);
    let id = roll_back_isolated_machine(&mut cluster, false);
    cluster.heal_link(["hub-a", "hub-c"]);
    cluster.run_for(seconds(10.0));
    assert!(
        cluster.get_status("hub-a").state == NodeState::Recovering
            || cluster.is_visible("hub-a", id),
        "known issue: the rolled-back hub answers without its manifest"
    );
}

#[test]
#[should_panic(expected = "known issue: the resumed hub answers without its manifest")]
fn an_isolated_hub_that_resumes_from_a_memory_snapshot_shows_what_it_showed() {
    let (mut cluster, id) = resume_memory_snapshot("hub-a");
    cluster.partition("hub-a", &["hub-b", "hub-c"]);
    cluster.run_for(seconds(10.0));
    assert!(
        cluster.get_status("hub-a").state == NodeState::Recovering
            || cluster.is_visible("hub-a", id),
        "known issue: the resumed hub answers without its manifest"
    );
}

#[test]
#[should_panic(expected = "known issue: a revoked hub is the second copy of a push")]
fn a_hub_that_missed_a_revocation_acknowledges_nothing_with_the_revoked_hub() {
    let mut cluster = Cluster::start(4);
    for hub in ["hub-a", "hub-b"] {
        cluster.partition(hub, &["hub-c", "hub-d"]);
    }
    apply_change(&mut cluster, "hub-c", &make_removal("hub-b"));
    cluster.run_for(seconds(10.0));
    assert!(
        cluster.push_to_hub("hub-a", &[make_blob(1, 10)]).is_err(),
        "known issue: a revoked hub is the second copy of a push"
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
    let state = cluster.get_status("hub-a").state;
    disk.set_capacity(None);
    cluster.wait_for_state("hub-a", NodeState::Serving);
    assert!(
        state != NodeState::Recovering,
        "known issue: the hub on the full disk answers no query"
    );
}
