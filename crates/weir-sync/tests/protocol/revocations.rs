//! Removed hubs and revoked tokens, on hubs that hear of them late.

use weir_sync::{AdminChange, NodeState, hash_token};

use crate::administration::{apply_change, make_drain};
use crate::support::*;

fn list_stored_removals(cluster: &Cluster, hub: &str) -> Vec<String> {
    cluster.get_status(hub).stored_removals.unwrap()
}

#[test]
fn a_push_to_a_draining_hub_and_a_member_that_missed_its_removal_survives_the_loss_of_either_disk()
{
    for lost_hub in ["hub-a", "hub-b"] {
        let mut cluster = Cluster::start(4);
        for hub in ["hub-a", "hub-b"] {
            cluster.partition(hub, &["hub-c", "hub-d"]);
        }
        apply_change(&mut cluster, "hub-c", &make_drain("hub-b"));
        cluster.run_for(seconds(10.0));
        let manifest = make_manifest("task", &[], None, &[]);
        cluster
            .push_to_hub("hub-a", std::slice::from_ref(&manifest))
            .unwrap();
        // So `remove-hub` does not revoke hub-b.
        assert!(list_stored_removals(&cluster, "hub-a").is_empty());
        cluster.restart_with_empty_disk(lost_hub);
        cluster.network.blocked.clear();
        for hub in ["hub-a", "hub-c", "hub-d"] {
            cluster.wait_until_visible(hub, manifest.id);
            cluster.wait_until(|cluster| list_stored_removals(cluster, hub) == ["hub-b"]);
        }
    }
}

#[test]
fn a_hub_reports_a_removal_as_stored_only_after_its_flush() {
    let mut cluster = Cluster::start(4);
    cluster.network.get_node("hub-a").hung_job_kind = Some(weir_sync::JobKind::StoreFlush);
    apply_change(&mut cluster, "hub-c", &make_drain("hub-b"));
    cluster.run_for(seconds(1.0));
    assert_eq!(list_stored_removals(&cluster, "hub-c"), ["hub-b"]);
    assert!(list_stored_removals(&cluster, "hub-a").is_empty());
}

/// docs/reference/limits.md has the argument.
#[test]
fn two_hubs_that_are_cut_off_accept_a_revoked_token_until_they_reach_another() {
    let mut cluster = Cluster::start(4);
    for hub in ["hub-a", "hub-b"] {
        cluster.partition(hub, &["hub-c", "hub-d"]);
    }
    let hash = hash_token(WRITE_TOKEN);
    apply_change(&mut cluster, "hub-c", &AdminChange::RevokeToken { hash });
    cluster.start_leaf("leaf", "hub-a");
    cluster.commit("leaf", "task", &[]);
    let mut hubs = cluster.push("leaf");
    hubs.sort();
    assert_eq!(hubs, ["hub-a", "hub-b"]);
    cluster.network.blocked.clear();
    cluster.wait_until(|cluster| cluster.get_status("hub-a").client_count == 0);
    cluster.run_for(seconds(10.0));
    assert_ne!(cluster.get_status("leaf").state, NodeState::Serving);
}
