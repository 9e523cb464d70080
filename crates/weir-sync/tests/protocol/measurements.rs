//! The measurements in docs/performance/replication.md. They run in virtual time, with 2 ms round trips and 0.5 ms
//! fsyncs, so every figure but the processor time is exactly repeatable.

use std::time::Duration;

use weir_format::{Id, Record, encode_records};
use weir_sync::{Message, Request, Tuning};

use crate::healing::measure_request_traffic;
use crate::support::*;

fn describe_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let get_milliseconds =
        |percentile: usize| latencies[(latencies.len() - 1) * percentile / 100].as_secs_f64() * 1e3;
    format!(
        "p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms",
        get_milliseconds(50),
        get_milliseconds(99),
        get_milliseconds(100)
    )
}

/// Commits on `writer`, and returns the time until that is acknowledged and a request on `reader` sees it.
fn measure_handoff(cluster: &mut Cluster) -> Duration {
    let start_time = cluster.network.now;
    let id = cluster.commit("writer", "main", &[]);
    cluster.push("writer");
    cluster
        .request("reader", Request::WaitUntilVisible { id })
        .unwrap();
    cluster.network.now - start_time
}

#[test]
#[ignore = "a measurement that takes 6 minutes and 30 GB of memory"]
fn measure_requests_for_unresolvable_manifests() {
    let unlimited = Tuning {
        fetch_rate: usize::MAX,
        ..Tuning::default()
    };
    for (label, leaf_count, tuning) in [
        ("backoff only", 3, unlimited),
        ("default", 100, Tuning::default()),
    ] {
        let [hub_rate, leaf_rate, hub_bytes] = measure_request_traffic(200_000, leaf_count, tuning);
        println!(
            "{label}: references a second: hub {hub_rate:.0}, leaf {leaf_rate:.1}; {hub_bytes:.0} B/s from leaves to a hub"
        );
        assert!(hub_rate > 0.0 && leaf_rate > 0.0);
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_failover() {
    type BreakHub = fn(&mut Cluster);
    let faults: [(&str, BreakHub); 4] = [
        ("none", |_| {}),
        ("killed", |cluster| cluster.network.kill("hub-a")),
        ("paused", |cluster| {
            cluster.network.get_node("hub-a").is_paused = true
        }),
        ("cut off from its peers", |cluster| {
            let peers: Vec<String> = cluster.hubs[1..]
                .iter()
                .map(|hub| hub.name.clone())
                .collect();
            cluster.partition(
                "hub-a",
                &peers.iter().map(String::as_str).collect::<Vec<_>>(),
            );
        }),
    ];
    for (label, break_hub) in faults {
        let measure_trial = |trial: u32| {
            let mut cluster = Cluster::start(12);
            cluster.start_leaf("writer", "hub-a");
            cluster.start_leaf("reader", "hub-a");
            cluster.run_for(seconds(0.5) + seconds(0.002) * trial);
            break_hub(&mut cluster);
            measure_handoff(&mut cluster)
        };
        println!(
            "hub {label}: {}",
            describe_latencies((0..100).map(measure_trial).collect())
        );
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_bulk_lane() {
    const CHUNK_COUNT: u64 = 50;
    let one_lane = Tuning {
        bulk_threshold_bytes: usize::MAX / 2,
        ..Tuning::default()
    };
    for (label, tuning) in [("two lanes", Tuning::default()), ("one lane", one_lane)] {
        let mut cluster = Cluster::start_with(6, tuning);
        for (leaf, hub) in [
            ("uploader", "hub-a"),
            ("writer", "hub-a"),
            ("reader", "hub-f"),
        ] {
            cluster.start_leaf(leaf, hub);
        }
        let names: Vec<String> = cluster.network.nodes.keys().cloned().collect();
        let directions = names.iter().flat_map(|from| {
            names
                .iter()
                .map(move |to| ((from.clone(), to.clone()), 100e6))
        });
        cluster.network.bandwidths.extend(directions);
        (0..CHUNK_COUNT)
            .for_each(|seed| cluster.write("uploader", &[make_blob(seed + (1 << 32), 2 << 20)]));
        let mut latencies = Vec::new();
        while cluster.get_status("uploader").unacknowledged_count > 0 {
            latencies.push(measure_handoff(&mut cluster));
        }
        cluster.run_for(seconds(2.0));
        let copy_count = cluster.count_traffic("hub-a", "hub") as f64 / (CHUNK_COUNT << 21) as f64;
        println!(
            "{label}: small handoffs {}; the first hub sent {copy_count:.2} copies to peers",
            describe_latencies(latencies)
        );
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_feed_pacing() {
    const LEAF_COUNT: usize = 250;
    const PUSH_COUNT: usize = 830;
    let with = |interval, delay| Tuning {
        idle_feed_interval: seconds(interval),
        active_feed_interval: seconds(interval),
        feed_flush_delay: seconds(delay),
        ..Tuning::default()
    };
    let variants = [
        ("neither", with(0.0, 0.0)),
        ("flush delay", with(0.0, 0.02)),
        ("paced feed", with(0.1, 0.0)),
        ("both", Tuning::default()),
    ];
    for (label, tuning) in variants {
        let mut cluster = Cluster::start_with(3, tuning);
        cluster.start_leaf("writer", "hub-a");
        cluster.start_leaf("reader", "hub-b");
        (1..LEAF_COUNT)
            .for_each(|index| cluster.start_leaf_with(&format!("leaf-{index}"), "hub-b", |_| {}));
        cluster.run_for(seconds(0.5));
        cluster.network.get_node("hub-b").send_count = 0;
        let start_time = cluster.network.now;
        let mut latencies = Vec::new();
        for index in 1..=PUSH_COUNT {
            match index % 20 {
                0 => latencies.push(measure_handoff(&mut cluster)),
                _ => drop(cluster.commit("writer", "main", &[])),
            }
            cluster.run_for(
                (start_time + seconds(index as f64 / 83.0)).saturating_sub(cluster.network.now),
            );
        }
        let flush_rate = cluster.get_status("leaf-1").counters.flush_count as f64 / 10.0;
        let send_rate = cluster.network.get_node("hub-b").send_count / 10;
        println!(
            "{label}: {flush_rate} fsyncs a second on a leaf, {send_rate} sends a second on the hub; handoff {}",
            describe_latencies(latencies)
        );
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_state_machine_time() {
    const ROUND_COUNT: usize = 100;
    const AGENT_COUNT: usize = 96;
    for (label, tuning) in [
        ("coalesced", Tuning::default()),
        (
            "a batch for each push",
            Tuning {
                batch_bytes: 0,
                ..Tuning::default()
            },
        ),
    ] {
        let mut cluster = Cluster::start_with(3, tuning);
        let names: Vec<String> = (0..AGENT_COUNT)
            .map(|index| format!("agent-{index}"))
            .collect();
        for (index, name) in names.iter().enumerate() {
            cluster.connect_client(name, &cluster.hubs[index % 3].name.clone(), WRITE_TOKEN);
        }
        let mut heads: Vec<Option<Id>> = vec![None; AGENT_COUNT];
        cluster.network.get_node("hub-a").busy_time = Duration::ZERO;
        for round in 0..ROUND_COUNT {
            for (index, (name, head)) in names.iter().zip(&mut heads).enumerate() {
                let mut records: Vec<Record> = (0..=(round + index) % 10)
                    .map(|_| make_blob(cluster.network.allocate_number(), 2048))
                    .collect();
                let files: Vec<_> = records.iter().map(Record::reference).collect();
                records.push(make_manifest(name, head.as_slice(), *head, &files));
                *head = records.last().map(|manifest| manifest.id);
                cluster.send(
                    name,
                    &Message::Push {
                        request_id: 1,
                        require_visible: true,
                        records: encode_records(&records),
                    },
                );
                // 12 pushes every 0.75 ms are 16,000 a second.
                if index % 12 == 11 {
                    cluster.run_for(seconds(0.00075));
                }
            }
        }
        let push_count = ROUND_COUNT * AGENT_COUNT;
        cluster.wait_until(|cluster| {
            cluster.get_store("hub-a").get_visible_count() == push_count as u64
        });
        let microseconds =
            cluster.network.get_node("hub-a").busy_time.as_secs_f64() * 1e6 / push_count as f64;
        println!(
            "{label}: {microseconds:.1} microseconds of one hub's state machine for each push to the cluster"
        );
    }
}
