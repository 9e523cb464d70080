//! Pushes slow down for a hub that does not keep up with them, and for no other.
//!
//! Work takes no virtual time, so a slow hub runs once a second, and a small window limits what it handles then.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_format::Id;
use weir_sync::{AdminChange, ErrorCode, JobKind, NodeState, Tuning, hash_token};

use crate::administration::{apply_change, make_token};
use crate::support::*;

const SLOW_HUB: &str = "hub-c";
const PUSH_BYTES: usize = 250_000;
/// The pushes a second that each writer offers. It has one in flight.
const OFFERED_RATE: usize = 10;

struct Workload {
    cluster: Cluster,
    is_hub_slow: bool,
    /// The unanswered push on each hub.
    pending: BTreeMap<&'static str, (u64, Id)>,
    acknowledged_ids: Vec<Id>,
}

impl Workload {
    fn start(hub_count: u8, is_hub_slow: bool) -> Self {
        Self::start_with(hub_count, is_hub_slow, Tuning::default())
    }

    fn start_with(hub_count: u8, is_hub_slow: bool, tuning: Tuning) -> Self {
        let window_bytes = [256 << 10; 2];
        Self {
            cluster: Cluster::start_with(
                hub_count,
                Tuning {
                    window_bytes,
                    ..tuning
                },
            ),
            is_hub_slow,
            pending: BTreeMap::new(),
            acknowledged_ids: Vec::new(),
        }
    }

    fn begin_push(&mut self, hub: &str) -> (u64, Id) {
        let blob = make_blob(self.cluster.network.allocate_number(), PUSH_BYTES);
        let manifest = make_manifest("task", &[], None, &[blob.reference()]);
        let id = manifest.id;
        (self.cluster.begin_hub_push(hub, &[blob, manifest]), id)
    }

    /// Runs a writer on each of `hubs`, and returns the number of acknowledgements. No push may fail.
    fn run_writers(&mut self, hubs: &[&'static str], second_count: usize) -> usize {
        let initial_count = self.acknowledged_ids.len();
        for step in 0..second_count * OFFERED_RATE {
            if self.is_hub_slow && step % OFFERED_RATE == 0 {
                self.cluster.network.get_node(SLOW_HUB).is_paused = false;
                self.cluster.run_for(seconds(0.001));
                self.cluster.network.get_node(SLOW_HUB).is_paused = true;
            }
            for hub in hubs {
                if !self.pending.contains_key(hub) {
                    let push = self.begin_push(hub);
                    self.pending.insert(hub, push);
                }
            }
            self.cluster
                .run_for(Duration::from_secs(1) / OFFERED_RATE as u32);
            self.pending.retain(|&hub, (request_id, id)| {
                let reply = self.cluster.network.nodes[hub].replies.get(request_id);
                if let Some(result) = reply {
                    result.as_ref().unwrap();
                    self.acknowledged_ids.push(*id);
                }
                reply.is_none()
            });
        }
        self.acknowledged_ids.len() - initial_count
    }

    fn count_missing(&self) -> usize {
        let ids = self.acknowledged_ids.iter();
        ids.filter(|&&id| !self.cluster.is_visible(SLOW_HUB, id))
            .count()
    }

    /// Makes `push_count` pushes, and checks that the slow hub shows them all 60 s later.
    #[track_caller]
    fn assert_convergence(&mut self, hubs: &[&'static str], push_count: usize) {
        while self.acknowledged_ids.len() < push_count {
            assert!(self.run_writers(hubs, 3) > 0, "the pushes have stopped");
        }
        assert!(self.count_missing() > 0);
        self.run_writers(&[], 60);
        assert_eq!(self.count_missing(), 0);
    }
}

#[test]
fn a_hub_that_is_short_of_cpu_converges_within_a_minute() {
    Workload::start(3, true).assert_convergence(&["hub-a"], 250);
}

#[test]
fn a_slow_hub_converges_after_pushes_to_several_hubs() {
    Workload::start(4, true).assert_convergence(&["hub-a", "hub-b", "hub-d"], 750);
}

#[test]
fn a_slow_hub_converges_after_bulk_pushes() {
    let tuning = Tuning {
        bulk_threshold_bytes: PUSH_BYTES / 2,
        min_bulk_rate: PUSH_BYTES as f64,
        ..Tuning::default()
    };
    Workload::start_with(3, true, tuning).assert_convergence(&["hub-a"], 250);
}

#[test]
#[should_panic(expected = "known issue: a hub below the minimum rate falls behind")]
fn a_hub_that_is_slower_than_the_minimum_rate_converges() {
    let tuning = Tuning {
        bulk_threshold_bytes: PUSH_BYTES / 2,
        ..Tuning::default()
    };
    let mut workload = Workload::start_with(3, true, tuning);
    workload.run_writers(&["hub-a"], 25);
    workload.run_writers(&[], 60);
    assert!(
        workload.count_missing() == 0,
        "known issue: a hub below the minimum rate falls behind"
    );
}

/// The faults after which a hub stores nothing.
const FAULTS: [fn(&mut Cluster); 5] = [
    |cluster| cluster.network.kill(SLOW_HUB),
    |cluster| cluster.network.get_node(SLOW_HUB).is_paused = true,
    |cluster| cluster.partition(SLOW_HUB, &["hub-a", "hub-b"]),
    |cluster| cluster.network.get_node(SLOW_HUB).hung_job_kind = Some(JobKind::StoreFlush),
    |cluster| {
        cluster
            .network
            .get_node(SLOW_HUB)
            .disk
            .set_capacity(Some(0))
    },
];

#[test]
fn a_hub_that_stores_nothing_delays_no_push() {
    for (index, begin_fault) in FAULTS.into_iter().enumerate() {
        let mut workload = Workload::start(3, false);
        workload.run_writers(&["hub-a"], 3);
        begin_fault(&mut workload.cluster);
        assert_eq!(
            workload.run_writers(&["hub-a"], 12),
            12 * OFFERED_RATE,
            "fault {index}"
        );
    }
}

#[test]
fn the_limit_ends_when_the_slow_hub_stores_nothing() {
    for (index, begin_fault) in FAULTS.into_iter().enumerate() {
        let mut workload = Workload::start(3, true);
        assert!(workload.run_writers(&["hub-a"], 15) < 10 * OFFERED_RATE);
        workload.is_hub_slow = false;
        workload.cluster.network.get_node(SLOW_HUB).is_paused = false;
        begin_fault(&mut workload.cluster);
        workload.run_writers(&["hub-a"], 6);
        assert_eq!(
            workload.run_writers(&["hub-a"], 3),
            3 * OFFERED_RATE,
            "fault {index}"
        );
    }
}

#[test]
fn a_hub_that_catches_up_after_a_pause_delays_no_push() {
    let mut workload = Workload::start(3, false);
    workload.cluster.network.get_node(SLOW_HUB).flush_time = seconds(0.04);
    for (is_paused, second_count) in [(false, 2), (true, 4), (false, 4), (true, 20), (false, 15)] {
        workload.cluster.network.get_node(SLOW_HUB).is_paused = is_paused;
        assert_eq!(
            workload.run_writers(&["hub-a"], second_count),
            second_count * OFFERED_RATE
        );
    }
    assert_eq!(workload.count_missing(), 0);
}

#[test]
fn a_slow_hub_that_starts_empty_delays_no_push() {
    let mut workload = Workload::start(3, false);
    workload.run_writers(&["hub-a"], 15);
    workload.cluster.restart_with_empty_disk(SLOW_HUB);
    workload.cluster.network.get_node(SLOW_HUB).flush_time = seconds(0.5);
    assert_eq!(workload.run_writers(&["hub-a"], 15), 15 * OFFERED_RATE);
    assert!(workload.count_missing() < workload.acknowledged_ids.len());
    assert_eq!(
        workload.cluster.get_status(SLOW_HUB).state,
        NodeState::Recovering
    );
}

#[test]
fn a_flood_gets_retryable_errors_and_does_not_hold_up_a_leaf() {
    let mut workload = Workload::start(3, true);
    workload.cluster.start_leaf("leaf", "hub-a");
    workload.cluster.partition("leaf", &["hub-b", SLOW_HUB]);
    workload.run_writers(&["hub-a"], 10);
    let flood = [(); 30].map(|()| workload.begin_push("hub-a").0);
    let id = workload.cluster.commit("leaf", "other", &[]);
    let request_id = workload
        .cluster
        .begin_request("leaf", weir_sync::Request::WaitUntilAcknowledged);
    workload.run_writers(&[], 3);
    assert!(workload.cluster.network.nodes["leaf"].replies[&request_id].is_ok());
    assert!(workload.cluster.is_visible("hub-b", id));
    workload.run_writers(&[], 3);
    let error = workload.cluster.network.nodes["hub-a"].replies[&flood[29]]
        .clone()
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::Overloaded);
    assert!(error.message.contains(SLOW_HUB), "{error}");
}

#[test]
fn a_hub_that_is_far_behind_limits_its_own_pushes() {
    let mut workload = Workload::start(3, true);
    workload.run_writers(&["hub-a", "hub-b"], 20);
    let ids = [(); 10].map(|()| workload.begin_push(SLOW_HUB).1);
    workload.run_writers(&[], 4);
    let visible_ids = ids
        .iter()
        .filter(|&&id| workload.cluster.is_visible(SLOW_HUB, id));
    assert!((1..=6).contains(&visible_ids.count()));
}

#[test]
fn a_push_of_many_records_does_not_hold_up_other_senders() {
    let mut workload = Workload::start(3, true);
    workload.run_writers(&["hub-a"], 10);
    let blobs = Vec::from_iter((1_000_000..1_008_000).map(|seed| make_blob(seed, 16)));
    let request_id = workload.cluster.begin_hub_push("hub-a", &blobs);
    workload.run_writers(&[], 3);
    assert!(workload.cluster.network.nodes["hub-a"].replies[&request_id].is_ok());
    assert!((3..40).contains(&workload.run_writers(&["hub-a"], 8)));
}

#[test]
fn a_revocation_rejects_the_delayed_pushes_of_its_token() {
    let mut workload = Workload::start(3, true);
    apply_change(&mut workload.cluster, "hub-a", &make_token("agent", None));
    workload.run_writers(&["hub-a"], 10);
    let request_ids = [1_000_001, 1_000_002, 1_000_003].map(|seed| {
        let store = workload.cluster.get_store("hub-a");
        let request = weir_sync::Request::Push {
            records: store
                .verify_records(&[make_blob(seed, PUSH_BYTES)])
                .unwrap(),
            require_visible: false,
            sender: "agent".to_owned(),
        };
        workload.cluster.begin_request("hub-a", request)
    });
    let hash = hash_token("agent");
    apply_change(
        &mut workload.cluster,
        "hub-a",
        &AdminChange::RevokeToken { hash },
    );
    workload.run_writers(&[], 6);
    let reply = workload.cluster.wait_for_reply("hub-a", request_ids[2]);
    assert!(reply.unwrap_err().message.contains("revoked"));
}

#[test]
fn a_hub_whose_flushes_exceed_the_stall_timeout_converges() {
    let mut workload = Workload::start(3, false);
    workload.cluster = Cluster::start(3);
    workload.cluster.network.get_node(SLOW_HUB).flush_time = seconds(6.0);
    workload.run_writers(&["hub-a"], 30);
    workload.run_writers(&[], 60);
    assert_eq!(workload.count_missing(), 0);
}

#[test]
fn the_limit_ends_when_a_hub_with_slow_flushes_hangs() {
    let mut workload = Workload::start(3, false);
    workload.cluster.network.get_node(SLOW_HUB).flush_time = seconds(6.0);
    assert!(workload.run_writers(&["hub-a"], 20) < 15 * OFFERED_RATE);
    workload.cluster.network.get_node(SLOW_HUB).hung_job_kind = Some(JobKind::StoreFlush);
    workload.run_writers(&["hub-a"], 13);
    assert_eq!(workload.run_writers(&["hub-a"], 3), 3 * OFFERED_RATE);
}

#[test]
fn a_single_slow_flush_delays_no_push() {
    let mut workload = Workload::start(3, false);
    workload.cluster.network.get_node(SLOW_HUB).flush_time = seconds(0.04);
    for hung_job_kind in [Some(JobKind::StoreFlush), None] {
        workload.cluster.network.get_node(SLOW_HUB).hung_job_kind = hung_job_kind;
        assert_eq!(workload.run_writers(&["hub-a"], 10), 10 * OFFERED_RATE);
    }
}

#[test]
fn a_slow_hub_acknowledges_pushes_without_reading_a_full_window_first() {
    let mut workload = Workload::start(3, false);
    workload.cluster = Cluster::start(3);
    for hub in ["hub-a", "hub-b"] {
        let direction = (hub.to_owned(), SLOW_HUB.to_owned());
        workload.cluster.network.bandwidths.insert(direction, 3e5);
    }
    workload.run_writers(&["hub-a", "hub-b"], 40);
    for seed in 1_000_000..1_000_010 {
        let blob = make_blob(seed, 16);
        let request_id = workload.cluster.begin_hub_push(SLOW_HUB, &[blob]);
        workload.run_writers(&["hub-a", "hub-b"], 3);
        let reply = workload.cluster.network.nodes[SLOW_HUB]
            .replies
            .get(&request_id);
        assert!(matches!(reply, Some(Ok(_))), "push {seed} got {reply:?}");
    }
    assert!(workload.count_missing() > 0);
}

#[test]
fn a_hub_stores_the_backlog_of_one_slow_flush_in_few_flushes() {
    let mut workload = Workload::start(3, false);
    workload.cluster = Cluster::start(3);
    workload.cluster.network.get_node(SLOW_HUB).flush_time = seconds(18.0);
    workload.run_writers(&["hub-a"], 50);
    workload.run_writers(&[], 60);
    assert_eq!(workload.count_missing(), 0);
}

#[test]
#[should_panic(expected = "known issue: a hub whose flushes take over 30 s falls behind")]
fn a_hub_whose_flushes_exceed_half_a_minute_converges() {
    let mut workload = Workload::start(3, false);
    workload.cluster = Cluster::start(3);
    workload.cluster.network.get_node(SLOW_HUB).flush_time = seconds(35.0);
    workload.run_writers(&["hub-a"], 1);
    workload.run_writers(&[], 60);
    let missing_count = workload.count_missing();
    workload.run_writers(&[], 300);
    assert_eq!(workload.count_missing(), 0);
    assert!(
        missing_count == 0,
        "known issue: a hub whose flushes take over 30 s falls behind"
    );
}

fn load_hub_during_its_first_slow_flush(second_count: usize) -> Workload {
    let mut workload = Workload::start(3, false);
    workload.cluster = Cluster::start(3);
    workload.cluster.network.get_node(SLOW_HUB).flush_time = seconds(25.0);
    workload.run_writers(&["hub-a", "hub-b"], second_count);
    workload
}

#[test]
fn a_hub_converges_after_brief_load_during_its_first_slow_flush() {
    let mut workload = load_hub_during_its_first_slow_flush(3);
    workload.run_writers(&[], 60);
    assert_eq!(workload.count_missing(), 0);
}

#[test]
fn a_hub_converges_after_heavy_load_during_its_first_slow_flush() {
    let mut workload = load_hub_during_its_first_slow_flush(24);
    workload.run_writers(&[], 60);
    assert_eq!(workload.count_missing(), 0);
}

#[test]
#[should_panic(expected = "known issue: a hub falls behind during its first slow flush")]
fn a_hub_converges_after_load_that_exceeds_two_slow_flushes() {
    let mut workload = Workload::start(3, false);
    workload.cluster = Cluster::start(4);
    workload.cluster.network.get_node(SLOW_HUB).flush_time = seconds(25.0);
    workload.run_writers(&["hub-a", "hub-b", "hub-d"], 24);
    workload.run_writers(&[], 60);
    let missing_count = workload.count_missing();
    workload.run_writers(&[], 300);
    assert_eq!(workload.count_missing(), 0);
    assert!(
        missing_count == 0,
        "known issue: a hub falls behind during its first slow flush"
    );
}

#[test]
fn a_delayed_large_push_does_not_block_small_http_pushes_of_its_token() {
    let mut workload = Workload::start(3, true);
    workload.run_writers(&["hub-a"], 10);
    let request_ids = [1_000_000, 2_000_000].map(|first_seed| {
        let blobs = Vec::from_iter((first_seed..first_seed + 8000).map(|seed| make_blob(seed, 16)));
        workload.cluster.begin_hub_push("hub-a", &blobs)
    });
    let blob = make_blob(3_000_000, 16);
    let small_request_id = workload.cluster.begin_hub_push("hub-a", &[blob]);
    workload.run_writers(&[], 4);
    let replies = &workload.cluster.network.nodes["hub-a"].replies;
    assert!(replies[&request_ids[0]].is_ok());
    assert!(!replies.contains_key(&request_ids[1]));
    let reply = replies.get(&small_request_id);
    assert!(matches!(reply, Some(Ok(_))), "the small push got {reply:?}");
}

#[test]
#[should_panic(expected = "known issue: a slow hub falls behind while it recovers")]
fn a_slow_hub_converges_after_load_during_its_recovery() {
    let mut workload = Workload::start(3, false);
    workload.run_writers(&["hub-a"], 2);
    workload.cluster.restart_with_empty_disk(SLOW_HUB);
    workload.is_hub_slow = true;
    workload.run_writers(&["hub-a"], 25);
    assert_eq!(
        workload.cluster.get_status(SLOW_HUB).state,
        NodeState::Recovering
    );
    workload.run_writers(&[], 60);
    assert!(
        workload.count_missing() == 0,
        "known issue: a slow hub falls behind while it recovers"
    );
}

#[test]
fn hubs_with_a_long_round_trip_keep_their_credit_window() {
    let mut workload = Workload::start(3, false);
    workload.cluster = Cluster::start(3);
    workload.cluster.network.added_latency = seconds(0.8);
    for _ in 0..200 {
        let (_, id) = workload.begin_push("hub-a");
        workload.acknowledged_ids.push(id);
        workload.cluster.run_for(seconds(0.2));
    }
    workload.run_writers(&[], 5);
    assert_eq!(workload.count_missing(), 0);
}

/// Offers five pushes a second to hub-a for `second_count` seconds, without waiting for their answers.
fn offer_pushes(workload: &mut Workload, second_count: usize) {
    for _ in 0..5 * second_count {
        let (_, id) = workload.begin_push("hub-a");
        workload.acknowledged_ids.push(id);
        workload.cluster.run_for(seconds(0.2));
    }
}

#[test]
fn hubs_keep_their_credit_window_if_the_round_trip_rises_under_load() {
    for latencies in [[0.38; 5], [0.8; 5], [0.4, 0.55, 0.7, 0.6, 0.45]] {
        let mut workload = Workload::start(3, false);
        workload.cluster = Cluster::start(3);
        offer_pushes(&mut workload, 3);
        for latency_seconds in latencies.repeat(8) {
            workload.cluster.network.added_latency = seconds(latency_seconds);
            offer_pushes(&mut workload, 1);
        }
        workload.run_writers(&[], 2);
        assert_eq!(workload.count_missing(), 0, "{latencies:?}");
    }
}

#[test]
fn the_credit_window_of_a_distant_hub_grows_again_after_congestion() {
    let mut workload = Workload::start(3, false);
    workload.cluster = Cluster::start(3);
    workload.cluster.network.added_latency = seconds(0.4);
    for hub in ["hub-a", "hub-b"] {
        let direction = (hub.to_owned(), SLOW_HUB.to_owned());
        workload.cluster.network.bandwidths.insert(direction, 3e5);
    }
    offer_pushes(&mut workload, 20);
    workload.cluster.network.bandwidths.clear();
    offer_pushes(&mut workload, 30);
    workload.acknowledged_ids.clear();
    offer_pushes(&mut workload, 5);
    workload.run_writers(&[], 2);
    assert_eq!(workload.count_missing(), 0);
}

#[test]
fn a_hung_hub_delays_no_push_under_heavy_load() {
    let mut workload = Workload::start(3, false);
    workload.cluster.network.get_node(SLOW_HUB).hung_job_kind = Some(JobKind::StoreFlush);
    let push_count = workload.run_writers(&["hub-a", "hub-b"], 33);
    assert_eq!(push_count, 66 * OFFERED_RATE);
}

#[test]
fn a_slow_link_leaves_the_minimum_rate_to_the_other_hubs() {
    let mut workload = Workload::start(3, false);
    for hub in ["hub-a", "hub-b"] {
        let direction = (hub.to_owned(), SLOW_HUB.to_owned());
        workload.cluster.network.bandwidths.insert(direction, 1e5);
    }
    offer_pushes(&mut workload, 20);
    workload.run_writers(&[], 6);
    let request_ids = Vec::from_iter((1_000_000..1_000_100).map(|seed| {
        let request_id = (workload.cluster).begin_hub_push("hub-a", &[make_blob(seed, 4000)]);
        workload.cluster.run_for(seconds(0.04));
        request_id
    }));
    workload.run_writers(&[], 1);
    let replies = &workload.cluster.network.nodes["hub-a"].replies;
    assert!(
        (request_ids.iter()).all(|id| matches!(replies.get(id), Some(Ok(_)))),
        "a slow link limits pushes below the minimum rate"
    );
    let cluster = &workload.cluster;
    (workload.acknowledged_ids).retain(|&id| cluster.is_visible("hub-a", id));
    // The link is slower than the minimum rate, so its backlog takes over 60 s.
    workload.run_writers(&[], 300);
    assert_eq!(workload.count_missing(), 0);
}

#[test]
fn a_hub_converges_after_one_peer_is_loaded_during_its_first_slow_flush() {
    let mut workload = Workload::start(3, false);
    workload.cluster = Cluster::start(3);
    workload.cluster.network.get_node(SLOW_HUB).flush_time = seconds(25.0);
    workload.run_writers(&["hub-a"], 24);
    workload.run_writers(&[], 60);
    assert_eq!(workload.count_missing(), 0);
}
