//! A leaf that reaches all five hubs, and prefers one of the two that are cut off from the others.

use weir_format::Id;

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
