//! The time to a new leader, transfers of leadership, and reads.

use std::time::Duration;

use weir_consensus::MessageKind;

use crate::cluster::{Cluster, TICK};

/// Returns the longest time without a leader in 100 seeds.
fn measure_failover(names: &str, is_disconnected: bool) -> Duration {
    let survivors = &names[1..];
    let measure_seed = |seed| {
        let mut cluster = Cluster::form_group(names, seed);
        if is_disconnected {
            for name in survivors.chars() {
                cluster.report_disconnect(name, 'a');
            }
        }
        cluster.run_until(survivors, |cluster| {
            cluster.find_leader(survivors).is_some()
        })
    };
    (0..100).map(measure_seed).max().unwrap()
}

#[test]
fn test_silent_leader_is_replaced_within_half_a_second() {
    for names in ["abc", "abcde"] {
        let duration = measure_failover(names, false);
        assert!(duration <= Duration::from_millis(450), "{duration:?}");
    }
}

#[test]
fn test_disconnected_leader_is_replaced_sooner() {
    for names in ["abc", "abcde"] {
        let duration = measure_failover(names, true);
        assert!(duration <= Duration::from_millis(175), "{duration:?}");
    }
}

#[test]
fn test_leader_survives_a_disconnected_follower_and_stalls_of_all_followers() {
    let mut cluster = Cluster::form_group("abc", 0);
    let term = cluster.get_status('a').term;
    cluster.report_disconnect('c', 'a');
    for _ in 0..100 {
        for name in "abc".chars() {
            cluster.advance_clock(name, TICK);
        }
        cluster.deliver_matching(|packet| !packet.is_within("ac"));
        cluster.network.clear();
    }
    cluster.run_ticks("abc", 10);
    cluster.run_ticks("a", 36);
    cluster.advance_clock('b', TICK * 36);
    cluster.advance_clock('c', TICK * 36);
    cluster.deliver_within("bc");
    assert_eq!(cluster.assert_progress("abc"), 'a');
    assert_eq!(cluster.get_status('a').term, term);
}

#[test]
fn test_leader_is_elected_although_each_flush_outlasts_the_election_timeout() {
    for seed in 0..20 {
        let mut cluster = Cluster::form_group("abcde", seed);
        let mut flush_count = 0;
        while cluster.find_leader("bcde").is_none() {
            flush_count += 1;
            assert!(flush_count < 40, "no leader with seed {seed}");
            for name in "bcde".chars() {
                cluster.get_hub(name).holds_flushes = true;
                cluster.finish_flush(name);
            }
            cluster.run_ticks("bcde", 30);
        }
    }
}

#[test]
fn test_leader_that_stops_serving_transfers_its_leadership_at_once() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.get_hub('b').consensus.set_serving(false);
    cluster.run_ticks("abc", 3);
    cluster.get_hub('a').consensus.set_serving(false);
    cluster.run_ticks("abc", 1);
    assert_eq!(cluster.find_leader("abc"), Some('c'));
}

#[test]
fn test_leader_whose_flush_hangs_transfers_its_leadership() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.get_hub('a').holds_flushes = true;
    let tip = cluster.propose_tip('a');
    let duration = cluster.run_until("abc", |cluster| cluster.find_leader("bc").is_some());
    assert!(duration <= Duration::from_millis(700), "{duration:?}");
    assert_eq!(cluster.get_tip('b'), Some(tip));
}

#[test]
fn test_leader_on_a_full_disk_transfers_its_leadership_and_later_recovers() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.get_hub('a').disk.set_capacity(Some(0));
    while cluster.get_status('a').flush_error.is_none() {
        cluster.propose_tip('a');
        cluster.deliver_within("abc");
    }
    cluster.run_ticks("abc", 1);
    assert!(cluster.find_leader("bc").is_some());
    cluster.get_hub('a').disk.set_capacity(None);
    cluster.assert_progress("abc");
    assert_eq!(cluster.get_status('a').flush_error, None);
}

#[test]
fn test_read_is_not_confirmed_by_responses_to_an_earlier_read() {
    let mut cluster = Cluster::form_group("abc", 0);
    let first_id = cluster.start_read('a').unwrap();
    cluster.deliver_matching(|packet| packet.kind == MessageKind::Heartbeat);
    let responses = std::mem::take(&mut cluster.network);
    cluster.assert_progress("bc");
    let second_id = cluster.start_read('a').unwrap();
    cluster.network = responses;
    cluster.deliver_matching(|packet| packet.kind == MessageKind::HeartbeatResponse);
    assert_eq!(cluster.read_results, [(first_id, true)].into());
    cluster.run_ticks("abc", 3);
    assert_eq!(cluster.read_results.get(&second_id), Some(&false));
}

#[test]
fn test_leader_that_only_sends_is_replaced_within_900_milliseconds() {
    for (names, seed) in ["abc", "abcde"]
        .into_iter()
        .flat_map(|names| (0..20).map(move |seed| (names, seed)))
    {
        let mut cluster = Cluster::form_group(names, seed);
        let mut duration = Duration::ZERO;
        while cluster.find_leader(&names[1..]).is_none() {
            duration += TICK;
            assert!(
                duration <= Duration::from_millis(900),
                "{names}, seed {seed}"
            );
            // Appends restart the followers' election timeouts too.
            cluster.stage_tip('a');
            for name in names.chars() {
                cluster.advance_clock(name, TICK);
                cluster.deliver_matching(|packet| packet.to != 'a');
            }
        }
    }
}

#[test]
fn test_leader_keeps_its_term_if_all_responses_are_half_a_second_late() {
    let mut cluster = Cluster::form_group("abc", 0);
    let term = cluster.get_status('a').term;
    let mut responses = std::collections::VecDeque::new();
    for tick_index in 0..200 {
        for name in "abc".chars() {
            cluster.advance_clock(name, TICK);
            cluster.deliver_matching(|packet| packet.to != 'a');
        }
        responses.push_back(std::mem::take(&mut cluster.network));
        if tick_index >= 20 {
            for packet in responses.pop_front().unwrap() {
                cluster.deliver_packet(&packet);
            }
        }
    }
    assert_eq!(cluster.assert_progress("abc"), 'a');
    assert_eq!(cluster.get_status('a').term, term);
}
