//! Leaves that lose their hub or their relay.

use weir_format::Record;
use weir_store::gate::Lookup;
use weir_sync::{JobKind, NodeState, Request};

use crate::support::*;

/// Breaks the hub of two leaves, and checks that a handoff between them still takes under a second.
fn check_failover(break_hub: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::start(4);
    cluster.start_leaf("writer", "hub-a");
    cluster.start_leaf("reader", "hub-a");
    cluster.run_for(seconds(1.0));
    break_hub(&mut cluster);
    let start_time = cluster.network.now;
    let id = cluster.commit("writer", "main", &[]);
    cluster.push("writer");
    cluster
        .request("reader", Request::WaitUntilVisible { id })
        .unwrap();
    let duration = cluster.network.now - start_time;
    println!("handoff in {duration:?}");
    assert!(duration < seconds(0.6));
    cluster
}

#[test]
fn leaves_leave_a_dead_hub_and_return_when_it_restarts() {
    let mut cluster = check_failover(|cluster| cluster.network.kill("hub-a"));
    cluster.start_hub("hub-a");
    cluster.wait_until(|cluster| cluster.get_status("hub-a").client_count == 2);
}

#[test]
fn leaves_leave_a_paused_hub() {
    check_failover(|cluster| cluster.network.get_node("hub-a").is_paused = true);
}

#[test]
fn leaves_leave_a_hub_that_lost_its_peers() {
    let cluster =
        check_failover(|cluster| cluster.partition("hub-a", &["hub-b", "hub-c", "hub-d"]));
    assert_eq!(cluster.get_status("hub-a").state, NodeState::Isolated);
}

#[test]
fn leaves_leave_a_hub_that_cannot_hear_them() {
    check_failover(|cluster| {
        cluster.network.blocked.extend([
            ("writer".into(), "hub-a".into()),
            ("hub-a".into(), "reader".into()),
        ]);
    });
}

#[test]
fn a_leaf_leaves_a_hub_that_falls_behind_its_peers() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("reader", "hub-c");
    for hub in ["hub-a", "hub-b"] {
        cluster
            .network
            .bandwidths
            .insert((hub.into(), "hub-c".into()), 50_000.0);
    }
    cluster
        .push_to_hub("hub-a", &[make_blob(1, 900_000)])
        .unwrap();
    cluster
        .push_to_hub("hub-b", &[make_blob(2, 900_000)])
        .unwrap();
    let manifest = make_manifest("main", &[], None, &[]);
    cluster
        .push_to_hub("hub-a", std::slice::from_ref(&manifest))
        .unwrap();
    assert!(cluster.wait_until_visible("reader", manifest.id) < seconds(2.0));
}

/// Returns five hubs, all of them voters, with `leaf_count` leaves on hub-a.
fn start_busy_hub(leaf_count: usize) -> Cluster {
    let mut cluster = Cluster::start(5);
    for index in 0..leaf_count {
        cluster.start_leaf(&format!("leaf-{index}"), "hub-a");
    }
    cluster.run_for(seconds(3.0));
    cluster
}

#[test]
fn the_leaves_of_a_minority_spread_over_the_majority_until_the_split_heals() {
    const MAJORITY: [&str; 3] = ["hub-c", "hub-d", "hub-e"];
    let mut cluster = start_busy_hub(30);
    cluster.partition("hub-a", &MAJORITY);
    cluster.partition("hub-b", &MAJORITY);
    for duration in [1.0, 20.0] {
        cluster.run_for(seconds(duration));
        let hubs = Vec::from_iter(
            (0..30).map(|index| cluster.get_status(&format!("leaf-{index}")).hub.unwrap()),
        );
        let counts = MAJORITY.map(|name| hubs.iter().filter(|&hub| hub == name).count());
        assert_eq!(counts.iter().sum::<usize>(), 30);
        assert!(counts.iter().all(|&count| count <= 18), "{counts:?}");
    }
    cluster.network.blocked.clear();
    cluster.wait_until(|cluster| cluster.get_status("hub-a").client_count == 30);
}

#[test]
fn without_any_majority_a_leaf_pushes_and_stops_searching() {
    let mut cluster = start_busy_hub(1);
    for hub in ["hub-c", "hub-d", "hub-e"] {
        cluster.network.kill(hub);
    }
    cluster.run_for(seconds(5.0));
    let traffic_count = cluster.count_traffic("leaf-0", "hub-b");
    cluster.commit("leaf-0", "task", &[]);
    cluster.push("leaf-0");
    cluster.run_for(seconds(8.0));
    assert_eq!(cluster.get_status("leaf-0").hub.unwrap(), "hub-a");
    assert_eq!(cluster.count_traffic("leaf-0", "hub-b"), traffic_count);
}

#[test]
fn a_slow_link_to_every_hub_still_completes_a_push() {
    let mut cluster = Cluster::start(3);
    for hub in ["hub-a", "hub-b", "hub-c"] {
        cluster
            .network
            .bandwidths
            .insert(("writer".into(), hub.into()), 100_000.0);
    }
    cluster.start_leaf("writer", "hub-a");
    cluster.write("writer", &[make_blob(1, 900_000)]);
    cluster.push("writer");
}

fn time_push(cluster: &mut Cluster) -> std::time::Duration {
    let start_time = cluster.network.now;
    cluster.commit("writer", "task", &[]);
    cluster.push("writer");
    cluster.network.now - start_time
}

#[test]
fn a_push_is_hedged_past_a_paused_hub() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("writer", "hub-a");
    cluster.run_for(seconds(1.0));
    time_push(&mut cluster);
    cluster.network.get_node("hub-a").is_paused = true;
    let duration = time_push(&mut cluster);
    println!("acknowledged in {duration:?}");
    assert!(duration < seconds(0.05));
}

#[test]
fn a_leaf_hedges_once_if_every_hub_is_slow() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("writer", "hub-a");
    cluster.run_for(seconds(1.0));
    for _ in 0..10 {
        for hung_job_kind in [Some(weir_sync::JobKind::StoreFlush), None] {
            for hub in ["hub-a", "hub-b", "hub-c"] {
                cluster.network.get_node(hub).hung_job_kind = hung_job_kind;
            }
            if hung_job_kind.is_some() {
                cluster.commit("writer", "task", &[]);
                cluster.begin_request("writer", Request::WaitUntilAcknowledged);
                cluster.run_for(seconds(0.1));
            }
        }
        cluster.push("writer");
    }
    assert_eq!(cluster.get_status("writer").counters.failover_count, 1);
}

/// Runs handoffs between pairs of scoped leaves for 30 s, while each hub runs for 10 ms in every 100, as under a CPU quota.
fn run_handoffs_on_throttled_hubs(pair_count: usize) -> (Cluster, usize) {
    let hubs = ["hub-a", "hub-b", "hub-c"];
    let mut cluster = Cluster::start(3);
    for index in 0..2 * pair_count {
        cluster.start_leaf_with(&format!("leaf-{index}"), hubs[index % 3], |options| {
            options.scope = Some(weir_sync::Scope {
                branches: vec!["main".to_owned()],
                ..Default::default()
            })
        });
    }
    cluster.run_for(seconds(1.0));
    let (mut requests, mut handoff_count) = (vec![None; pair_count], 0);
    for step in 0..3000 {
        for (index, hub) in hubs.into_iter().enumerate() {
            cluster.network.get_node(hub).is_paused = step % 10 != 3 * index;
        }
        for (index, request) in requests.iter_mut().enumerate() {
            let [writer, reader] = [0, 1].map(|offset| format!("leaf-{}", 2 * index + offset));
            handoff_count += request
                .take_if(|id| cluster.has_reply(&reader, *id))
                .iter()
                .count();
            if request.is_none() && (step + 7 * index) % 103 == 0 {
                let id = cluster.commit(&writer, "task", &[]);
                cluster.begin_request(&writer, Request::WaitUntilAcknowledged);
                *request = Some(cluster.begin_request(&reader, Request::WaitUntilVisible { id }));
            }
        }
        cluster.run_for(seconds(0.01));
    }
    for hub in hubs {
        cluster.network.get_node(hub).is_paused = false;
    }
    (cluster, handoff_count)
}

#[test]
fn leaves_make_few_connections_if_every_hub_is_short_of_cpu() {
    const PAIR_COUNT: usize = 6;
    let (cluster, handoff_count) = run_handoffs_on_throttled_hubs(PAIR_COUNT);
    assert!(handoff_count >= 28 * PAIR_COUNT, "{handoff_count} handoffs");
    let count_dials = |index| cluster.network.nodes[&format!("leaf-{index}")].dial_count;
    let dial_counts = Vec::from_iter((0..2 * PAIR_COUNT).map(count_dials));
    println!("{dial_counts:?}");
    // The first hub and each move take two connections.
    assert!(dial_counts.iter().all(|&count| count <= 12));
}

#[test]
fn a_leaf_that_has_used_its_dials_still_leaves_a_dead_paused_or_hung_hub() {
    type InjectFault = fn(&mut Cluster, &str);
    let faults: [(InjectFault, f64); 3] = [
        (|cluster, hub| cluster.network.kill(hub), 0.05),
        (
            |cluster, hub| cluster.network.get_node(hub).is_paused = true,
            0.4,
        ),
        (
            |cluster, hub| cluster.network.get_node(hub).hung_job_kind = Some(JobKind::StoreFlush),
            1.0,
        ),
    ];
    for (inject_fault, max_seconds) in faults {
        let (mut cluster, _) = run_handoffs_on_throttled_hubs(1);
        cluster.run_for(seconds(1.0));
        let hub = cluster.get_status("leaf-0").hub.unwrap();
        inject_fault(&mut cluster, &hub);
        let start_time = cluster.network.now;
        cluster.commit("leaf-0", "task", &[]);
        cluster.push("leaf-0");
        let duration = cluster.network.now - start_time;
        assert!(duration < seconds(max_seconds), "{duration:?}");
    }
}

#[test]
fn a_paused_leaf_keeps_its_hub() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("reader", "hub-a");
    cluster.run_for(seconds(0.1));
    cluster.network.get_node("reader").is_paused = true;
    cluster.run_for(seconds(8.0));
    cluster.network.get_node("reader").is_paused = false;
    cluster.run_for(seconds(2.0));
    assert_eq!(cluster.get_status("reader").counters.failover_count, 0);
}

#[test]
fn a_relay_carries_the_feed_and_its_loss_costs_one_failover() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("relay", "hub-b");
    cluster.start_leaf("writer", "hub-a");
    cluster.network.add_node("reader").relay = Some("relay".to_owned());
    cluster.start_leaf_with("reader", "hub-c", |options| options.use_relay = true);
    let blob = make_blob(1, 100_000);
    let manifest = make_manifest("main", &[], None, &[blob.reference()]);
    cluster.write("writer", &[blob, manifest.clone()]);
    cluster.wait_until_visible("reader", manifest.id);
    assert!(
        cluster.get_status("reader").uses_relay && cluster.count_traffic("hub", "reader") < 1000
    );

    cluster.network.get_node("relay").is_paused = true;
    let id = cluster.commit("writer", "main", &[manifest.id]);
    assert!(cluster.wait_until_visible("reader", id) < seconds(0.6));
    cluster.run_for(seconds(10.0));
    assert_eq!(cluster.get_status("reader").counters.failover_count, 1);
    cluster.network.get_node("relay").is_paused = false;
    cluster.wait_until(|cluster| cluster.get_status("reader").uses_relay);
}

#[test]
fn a_leaf_with_a_relay_leaves_a_paused_hub() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("relay", "hub-b");
    cluster.network.add_node("reader").relay = Some("relay".to_owned());
    cluster.start_leaf_with("reader", "hub-c", |options| options.use_relay = true);
    cluster.run_for(seconds(10.0));
    let status = cluster.get_status("reader");
    assert!(status.uses_relay && status.counters.failover_count == 0);
    cluster.network.get_node("hub-c").is_paused = true;
    cluster.run_for(seconds(1.5));
    let hub = cluster.get_status("reader").hub;
    assert!(hub.is_some_and(|name| name != "hub-c"));
}

#[test]
fn leaves_spread_evenly_and_a_reconnect_storm_takes_one_handshake() {
    const LEAF_COUNT: u64 = 200;
    let mut cluster = Cluster::start(5);
    (0..LEAF_COUNT)
        .for_each(|index| cluster.start_leaf_with(&format!("leaf-{index}"), "hub-a", |_| {}));
    cluster.run_for(seconds(0.1));
    assert_eq!(cluster.get_status("hub-a").subscriber_count, LEAF_COUNT);
    cluster.network.kill("hub-a");
    cluster.run_for(seconds(0.02));
    let counts: Vec<u64> = cluster.hubs[1..]
        .iter()
        .map(|hub| cluster.get_status(&hub.name).subscriber_count)
        .collect();
    assert!(
        counts.iter().sum::<u64>() == LEAF_COUNT
            && counts.iter().all(|count| (30..=70).contains(count)),
        "{counts:?}"
    );
}

#[test]
fn a_short_stall_of_a_hub_moves_only_the_leaves_that_wait_for_it() {
    let mut cluster = Cluster::start(3);
    ["writer", "reader", "idle"]
        .into_iter()
        .for_each(|leaf| cluster.start_leaf(leaf, "hub-a"));
    cluster.run_for(seconds(1.0));
    let id = cluster.commit("writer", "main", &[]);
    cluster.wait_until_visible("idle", id);
    cluster.network.get_node("hub-a").is_paused = true;
    let start_time = cluster.network.now;
    let id = cluster.commit("writer", "main", &[id]);
    cluster
        .request("reader", Request::WaitUntilVisible { id })
        .unwrap();
    assert!(cluster.network.now - start_time < seconds(0.3));
    cluster.network.get_node("hub-a").is_paused = false;
    cluster.wait_until_visible("idle", id);
    assert_eq!(cluster.get_status("idle").counters.failover_count, 0);
}

#[test]
fn a_fault_of_a_relay_costs_each_of_its_leaves_one_failover_and_one_of_its_hub_none() {
    type InjectFault = fn(&mut Cluster);
    let faults: [(InjectFault, u64); 4] = [
        (|cluster| cluster.network.kill("relay"), 1),
        (
            |cluster| cluster.network.get_node("relay").is_paused = true,
            1,
        ),
        (|cluster| cluster.network.kill("hub-b"), 0),
        (
            |cluster| cluster.network.get_node("hub-b").is_paused = true,
            0,
        ),
    ];
    for (index, (inject_fault, expected_count)) in faults.into_iter().enumerate() {
        let mut cluster = Cluster::start(3);
        cluster.start_leaf("relay", "hub-b");
        cluster.start_leaf("writer", "hub-a");
        let readers: Vec<String> = (0..8).map(|index| format!("reader-{index}")).collect();
        for reader in &readers {
            cluster.network.add_node(reader).relay = Some("relay".to_owned());
            cluster.start_leaf_with(reader, "hub-c", |options| options.use_relay = true);
        }
        // The relay dies while its leaves lack part of a bulk push.
        let blobs: Vec<_> = (0..4)
            .map(|seed| make_blob(seed + (1 << 32), 1_500_000))
            .collect();
        blobs
            .chunks(1)
            .for_each(|blob| cluster.write("writer", blob));
        let large = make_manifest(
            "large",
            &[],
            None,
            &blobs.iter().map(Record::reference).collect::<Vec<_>>(),
        );
        cluster.write("writer", std::slice::from_ref(&large));
        cluster.wait_until(|cluster| {
            cluster
                .get_store("reader-0")
                .is_durable(blobs[0].reference())
        });
        assert!(!cluster.is_visible("reader-0", large.id));
        inject_fault(&mut cluster);
        let id = cluster.commit("writer", "main", &[]);
        let duration = cluster
            .wait_until(|cluster| readers.iter().all(|reader| cluster.is_visible(reader, id)));
        assert!(duration < seconds(0.6), "fault {index}: {duration:?}");
        cluster.run_for(seconds(12.0));
        for reader in &readers {
            assert!(cluster.is_visible(reader, large.id));
            assert_eq!(
                cluster.get_status(reader).counters.failover_count,
                expected_count,
                "fault {index}"
            );
        }
    }
}

#[test]
fn three_thousand_leaves_reconnect_at_once_with_a_backlog_in_both_directions() {
    const LEAF_COUNT: usize = 3000;
    let mut cluster = Cluster::start(12);
    let leaves: Vec<String> = (0..LEAF_COUNT)
        .map(|index| format!("leaf-{index}"))
        .collect();
    leaves
        .iter()
        .for_each(|leaf| cluster.start_leaf_with(leaf, "", |options| options.preferred_hub = None));
    let hubs: Vec<String> = cluster.hubs.iter().map(|hub| hub.name.clone()).collect();
    let count_subscribers = |cluster: &Cluster| {
        hubs.iter()
            .map(|hub| cluster.get_status(hub).subscriber_count)
            .collect::<Vec<_>>()
    };
    cluster.run_for(seconds(0.02));
    assert_eq!(
        count_subscribers(&cluster).iter().sum::<u64>(),
        LEAF_COUNT as u64
    );

    let mut ids = Vec::new();
    for index in 0..10 {
        let manifest = make_manifest(&format!("hub-{index}"), &[], None, &[]);
        ids.push(manifest.id);
        cluster.begin_hub_push(&hubs[index], &[manifest]);
        let manifest = make_manifest(&leaves[index], &[], None, &[]);
        ids.push(manifest.id);
        let records = cluster
            .get_store(&leaves[index])
            .verify_records(&[manifest])
            .unwrap();
        cluster.begin_request(&leaves[index], Request::Write { records });
    }
    cluster.network.reset_connections("leaf");
    cluster.run_for(seconds(0.15));
    for leaf in &leaves {
        assert!(
            ids.iter().all(|&id| cluster.is_visible(leaf, id)),
            "{leaf} lacks a manifest"
        );
        assert_eq!(cluster.get_status(leaf).counters.failover_count, 1);
    }
    let counts = count_subscribers(&cluster);
    assert!(
        counts.iter().all(|count| (190..=310).contains(count)),
        "{counts:?}"
    );
}

#[test]
fn a_leaf_leaves_a_relay_whose_disk_hangs_and_returns_afterwards() {
    let tuning = weir_sync::Tuning {
        window_bytes: [16 << 10; 2],
        ..Default::default()
    };
    let mut cluster = Cluster::start_with(2, tuning);
    cluster.start_leaf("relay", "hub-b");
    cluster.network.add_node("reader").relay = Some("relay".to_owned());
    cluster.start_leaf_with("reader", "hub-b", |options| options.use_relay = true);
    cluster.wait_until(|cluster| cluster.get_status("reader").uses_relay);
    cluster.network.get_node("relay").hung_job_kind = Some(weir_sync::JobKind::StoreFlush);
    let blobs: Vec<_> = (0..8).map(|seed| make_blob(seed, 10_000)).collect();
    let manifest = make_manifest("task", &[], None, &[blobs[7].reference()]);
    for record in blobs.iter().chain([&manifest]) {
        cluster
            .push_to_hub("hub-a", std::slice::from_ref(record))
            .unwrap();
    }
    assert!(cluster.wait_until_visible("reader", manifest.id) < seconds(15.0));
    cluster.request("reader", weir_sync::Request::Pull).unwrap();
    cluster.network.get_node("relay").hung_job_kind = None;
    cluster.wait_until(|cluster| cluster.get_status("reader").uses_relay);
    cluster.run_for(seconds(30.0));
    assert_eq!(cluster.get_status("reader").counters.failover_count, 1);
}

#[test]
fn leaves_move_away_from_a_hub_whose_reads_hang() {
    let tuning = weir_sync::Tuning {
        window_bytes: [4 << 10; 2],
        ..Default::default()
    };
    let mut cluster = Cluster::start_with(3, tuning);
    for name in ["pulling", "idle"] {
        cluster.start_leaf_with(name, "hub-c", |options| {
            options.scope = Some(weir_sync::Scope::default())
        });
        cluster.request(name, weir_sync::Request::Pull).unwrap();
    }
    cluster.run_for(seconds(2.0));
    cluster.network.get_node("hub-c").hung_job_kind = Some(weir_sync::JobKind::Background);
    let blobs = [1, 2, 3, 4].map(|seed| make_blob(seed, 300 << 10));
    let manifest = make_manifest("task", &[], None, &[blobs[0].reference()]);
    for record in [&manifest].into_iter().chain(&blobs) {
        cluster
            .push_to_hub("hub-a", std::slice::from_ref(record))
            .unwrap();
    }
    cluster.run_for(seconds(1.0));
    // The first batches have left the hub's cache, so the feed of a new leaf needs its log.
    cluster.start_leaf("full", "hub-c");
    for name in ["pulling", "full"] {
        cluster.request(name, weir_sync::Request::Pull).unwrap();
        assert!(cluster.is_visible(name, manifest.id), "{name}");
    }
    cluster.wait_until_visible("idle", manifest.id);
}

#[test]
fn a_leaf_that_starts_at_a_lagging_hub_reads_from_another_if_it_can() {
    for can_reach_others in [true, false] {
        let mut cluster = Cluster::start(3);
        cluster.network.get_node("hub-a").hung_job_kind = Some(JobKind::StoreFlush);
        let manifests = [make_manifest("task", &[], None, &[])];
        cluster.push_to_hub("hub-b", &manifests).unwrap();
        cluster.run_for(seconds(10.0));
        if !can_reach_others {
            cluster.partition("leaf", &["hub-b", "hub-c"]);
        }
        cluster.start_leaf_with("leaf", "hub-a", |options| {
            options.scope = Some(weir_sync::Scope {
                branches: vec!["main".to_owned()],
                ..Default::default()
            })
        });
        let branch = "task".to_owned();
        cluster
            .request("leaf", Request::FetchBranch { branch })
            .unwrap();
        assert_eq!(
            cluster.is_visible("leaf", manifests[0].id),
            can_reach_others
        );
    }
}
