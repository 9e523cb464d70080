//! Only a signed command starts a group.

use weir_sync::{AdminChange, NodeState};

use crate::administration::apply_change;
use crate::support::*;

#[test]
fn first_hubs_on_new_machines_wait_for_an_added_hub_that_is_down() {
    let mut cluster = Cluster::start(2);
    let addition = AdminChange::AddHub {
        hub: make_address("hub-c"),
        generation: 1,
    };
    cluster.network.add_node("hub-c");
    apply_change(&mut cluster, "hub-a", &addition);
    cluster.hubs.push(make_address("hub-c"));
    cluster.start_hub("hub-c");
    cluster.wait_for_state("hub-c", NodeState::Serving);
    cluster.hubs.pop();
    cluster.network.kill("hub-c");
    cluster.replace_machine("hub-b");
    cluster.restart_with_empty_disk("hub-a");
    cluster.start_hub("hub-b");
    cluster.run_for(seconds(20.0));
    assert!(
        cluster.get_status("hub-a").state == NodeState::Recovering,
        "the first hubs serve as a new cluster"
    );
}

#[test]
fn emptied_hubs_wait_although_their_position_files_have_the_command_that_started_them() {
    const HUBS: [&str; 2] = ["hub-a", "hub-b"];
    let mut cluster = Cluster::start(2);
    let get_group = |cluster: &Cluster| cluster.get_status("hub-a").consensus.unwrap();
    cluster.wait_until(|cluster| !get_group(cluster).newest_record.is_empty());
    // This is less than the interval between two writes of the position file.
    cluster.run_for(seconds(0.2));
    for hub in HUBS {
        cluster.network.kill(hub);
        cluster.network.get_node(hub).disk = weir_store::disk::MemoryDisk::new(1);
    }
    HUBS.iter().for_each(|hub| cluster.start_hub(hub));
    cluster.run_for(seconds(20.0));
    assert_eq!(cluster.get_status("hub-a").state, NodeState::Recovering);
    assert!(get_group(&cluster).needs_bootstrap);

    cluster.bootstrap_group(10_000);
    cluster.wait_until(|cluster| get_group(cluster).leader.is_some());
    assert!((10_000..11_000).contains(&get_group(&cluster).epoch));
}
