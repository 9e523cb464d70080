//! The behaviour that docs/reference/limits.md documents for the cluster.

use weir_sync::NodeState;

use crate::recovery::{resume_memory_snapshot, roll_back_isolated_machine};
use crate::support::*;

#[test]
fn a_rolled_back_machine_beside_a_stale_peer_lacks_a_manifest_unless_its_position_file_is_deleted()
{
    for deletes_position_file in [false, true] {
        let mut cluster = Cluster::start(3);
        let id = roll_back_isolated_machine(&mut cluster, false);
        if deletes_position_file {
            cluster.network.kill("hub-a");
            // This is what the driver passes for an absent file beside a store that is not new.
            let position = weir_sync::Hub::encode_position_header(u64::MAX);
            cluster.network.get_node("hub-a").recorded_position = Some(position.into());
            cluster.start_hub("hub-a");
        }
        cluster.heal_link(["hub-a", "hub-c"]);
        cluster.run_for(seconds(10.0));
        let status = cluster.get_status("hub-a");
        if deletes_position_file {
            assert_eq!(
                (status.state, status.waiting_for),
                (NodeState::Recovering, vec!["hub-b".to_owned()])
            );
        } else {
            assert_eq!(status.state, NodeState::Serving);
            assert!(!cluster.is_visible("hub-a", id));
        }
        cluster.network.blocked.clear();
        cluster.wait_until_visible("hub-a", id);
        cluster.wait_for_state("hub-a", NodeState::Serving);
    }
}

#[test]
fn an_isolated_hub_answers_from_its_memory_snapshot_until_it_reaches_a_peer() {
    let (mut cluster, id) = resume_memory_snapshot("hub-a");
    cluster.partition("hub-a", &["hub-b", "hub-c"]);
    cluster.run_for(seconds(10.0));
    assert_eq!(cluster.get_status("hub-a").state, NodeState::Isolated);
    assert!(!cluster.is_visible("hub-a", id));
    assert!(cluster.push_to_hub("hub-a", &[make_blob(1, 10)]).is_err());
    cluster.network.blocked.clear();
    cluster.wait_until(|cluster| {
        cluster.network.nodes["hub-a"].machine.is_none() || cluster.is_visible("hub-a", id)
    });
    if cluster.network.nodes["hub-a"].machine.is_none() {
        cluster.start_hub("hub-a");
    }
    cluster.wait_until_recovered("hub-a");
    assert!(cluster.is_visible("hub-a", id));
}
