//! Landings while some hubs are behind links that are far slower than the pushes.

use crate::support::{Cluster, make_blob, seconds};

fn limit_links(cluster: &mut Cluster, senders: &[&str], receivers: &[&str], byte_rate: f64) {
    for sender in senders {
        for receiver in receivers {
            let direction = (sender.to_string(), receiver.to_string());
            cluster.network.bandwidths.insert(direction, byte_rate);
        }
    }
}

#[test]
fn a_restart_beside_a_voter_behind_slow_links_leaves_a_leader() {
    for (restarted_hub, down_seconds) in [
        ("hub-b", 0.1),
        ("hub-b", 3.0),
        ("hub-b", 20.0),
        ("hub-b", 120.0),
        ("hub-a", 0.1),
        ("hub-a", 3.0),
        ("hub-a", 20.0),
    ] {
        let (mut cluster, root) = Cluster::start_with_root(3);
        cluster.run_for(seconds(2.0));
        limit_links(&mut cluster, &["hub-a", "hub-b"], &["hub-c"], 1e4);
        for seed in 1_000_000..1_000_500 {
            cluster.begin_hub_push("hub-a", &[make_blob(seed, 10_000)]);
            cluster.run_for(seconds(0.1));
        }
        let source = cluster.push_task("hub-a", root);
        cluster.land("hub-a", source);
        cluster.network.kill(restarted_hub);
        cluster.run_for(seconds(down_seconds));
        cluster.start_hub(restarted_hub);
        cluster.run_for(seconds(5.0));
        let result = cluster.confirm_tip("hub-a");
        assert!(
            result.is_ok(),
            "{restarted_hub} was down for {down_seconds} s: {result:?}"
        );
        let source = cluster.push_task("hub-a", root);
        cluster.land("hub-a", source);
    }
}

const NEAR_HUBS: [&str; 3] = ["hub-a", "hub-b", "hub-c"];
const FAR_HUBS: [&str; 2] = ["hub-d", "hub-e"];

fn start_two_sites() -> (Cluster, weir_format::Id) {
    let (mut cluster, root) = Cluster::start_with_root(5);
    cluster.run_for(seconds(2.0));
    limit_links(&mut cluster, &NEAR_HUBS, &FAR_HUBS, 1e5);
    limit_links(&mut cluster, &FAR_HUBS, &NEAR_HUBS, 1e5);
    (cluster, root)
}

#[test]
fn a_large_landing_blocks_no_small_push_or_heartbeat_to_another_site() {
    const FILE_BYTES: usize = 3_000_000;
    let (mut cluster, root) = start_two_sites();
    let task = cluster.make_task(root, FILE_BYTES);
    cluster.push_to_hub("hub-a", &task).unwrap();
    let (tip, _) = cluster.land("hub-a", task[1].id);
    for _ in 0..40 {
        let id = cluster.push_task("hub-a", root);
        for hub in FAR_HUBS {
            assert!(cluster.wait_until_visible(hub, id) < seconds(0.5));
            assert!(cluster.get_status(hub).consensus.unwrap().leader.is_some());
        }
        cluster.run_for(seconds(1.0));
    }
    assert!(FAR_HUBS.iter().all(|hub| cluster.is_visible(hub, tip)));
}

#[test]
fn a_large_upload_delays_no_landing_of_its_hub() {
    let (mut cluster, root) = start_two_sites();
    let [blob, manifest] = cluster.make_task(root, 3_000_000);
    for record in [blob, manifest] {
        cluster.push_to_hub("hub-e", &[record]).unwrap();
    }
    for _ in 0..40 {
        let start_time = cluster.network.now;
        let source = cluster.push_task("hub-e", root);
        cluster.land("hub-e", source);
        assert!(cluster.network.now - start_time < seconds(0.5));
        cluster.run_for(seconds(1.0));
    }
}
