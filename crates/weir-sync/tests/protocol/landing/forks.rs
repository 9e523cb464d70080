//! Which heads of a protected branch stay forks.

use std::collections::BTreeSet;

use crate::support::{Cluster, make_blob, make_manifest, seconds};

#[test]
fn fork_that_lands_as_an_ancestor_of_a_task_is_closed_and_another_stays_open() {
    for is_leader_killed in [false, true] {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let (leader, followers) = cluster.find_roles("hub-a");
        let [landed_fork, other_fork] = [(); 2].map(|()| {
            let blob = make_blob(cluster.network.allocate_number(), 100);
            let manifest = make_manifest("main", &[root], Some(root), &[blob.reference()]);
            let id = manifest.id;
            cluster.push_to_hub(&leader, &[blob, manifest]).unwrap();
            id
        });
        let inner = cluster.push_task(&leader, landed_fork);
        let source = cluster.push_task(&leader, inner);
        let (tip, _) = cluster.land(&leader, source);
        if is_leader_killed {
            assert!(cluster.list_open_heads(&leader).contains(&landed_fork));
            cluster.network.kill(&leader);
        }
        cluster.run_for(seconds(2.0));
        assert_eq!(
            BTreeSet::from_iter(cluster.list_open_heads(&followers[0])),
            BTreeSet::from([tip, other_fork, inner])
        );
    }
}
