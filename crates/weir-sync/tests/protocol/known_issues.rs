//! The README's known issues. Each test asserts the right behaviour, and is expected to fail at that assertion.

use weir_protocol::BranchRequest;
use weir_sync::Request;

use crate::support::*;

pub(crate) fn has_leader(cluster: &mut Cluster, hub: &str) -> bool {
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
