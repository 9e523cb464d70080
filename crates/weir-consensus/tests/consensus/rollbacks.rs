//! The model's counterexamples to weaker forms of I12, and the library's faults with rolled-back followers.

use weir_consensus::{MessageKind, Role};

use crate::cluster::{Cluster, Packet, TICK};

/// Lets every hub's lease expire, then makes `name` a candidate whose vote requests are still in flight.
pub fn start_campaign(cluster: &mut Cluster, name: char) {
    for member in cluster.list_members().chars() {
        cluster.run_ticks(&member.to_string(), 80);
    }
    cluster.network.clear();
    collect_pre_votes(cluster, name, &cluster.list_members());
}

/// Makes `name` a candidate with the pre-votes of `voters`.
pub fn collect_pre_votes(cluster: &mut Cluster, name: char, voters: &str) {
    let has_requests = |cluster: &Cluster| {
        cluster
            .network
            .iter()
            .any(|packet| packet.kind == MessageKind::VoteRequest)
    };
    for _ in 0..100 {
        cluster.advance_clock(name, TICK);
        cluster.deliver_matching(|packet| {
            packet.is_within(voters) && packet.kind != MessageKind::VoteRequest
        });
        if has_requests(cluster) {
            return;
        }
    }
    panic!("{name} did not become a candidate");
}

#[test]
fn test_rolled_back_voter_does_not_follow_a_deposed_leader() {
    let mut cluster = Cluster::form_group("abc", 0);
    let image = cluster.copy_disk('c');
    cluster.assert_progress("bc");
    cluster.network.clear();
    cluster.restore_hub('c', &image);
    let read_id = cluster.start_read('a').unwrap();
    let tip = cluster.propose_tip('a');
    cluster.assert_no_leader("ac");
    assert_eq!(cluster.read_results.get(&read_id), Some(&false));
    assert_eq!(cluster.get_status('c').awaited_hubs, ["b"]);
    cluster.assert_progress("abc");
    assert!(!cluster.commits.values().any(|&id| id == tip));
}

#[test]
fn test_rolled_back_voter_with_a_bound_rejects_a_deposed_leader() {
    let mut cluster = Cluster::form_group("abc", 0);
    let image = cluster.copy_disk('c');
    cluster.assert_progress("bc");
    cluster.network.clear();
    cluster.restore_hub('c', &image);
    cluster.deliver_matching(Packet::is_about_bounds);
    let tip = cluster.propose_tip('a');
    cluster.run_ticks("ac", 5);
    assert_ne!(cluster.get_tip('a'), Some(tip));
    assert_eq!(cluster.get_status('a').role, Role::Follower);
}

#[test]
fn test_acknowledgement_that_is_counted_after_a_rollback_loses_no_commit() {
    let mut cluster = Cluster::form_group("abcde", 0);
    let image = cluster.copy_disk('b');
    let tip = cluster.propose_tip('a');
    cluster.deliver_within("ab");
    cluster.restore_hub('b', &image);
    cluster.deliver_within("bcde");
    cluster.deliver_within("ac");
    assert_eq!(cluster.get_tip('a'), Some(tip));
    cluster.assert_no_leader("bde");
    cluster.assert_progress("abcde");
}

#[test]
fn test_vote_that_is_counted_after_a_rollback_elects_no_second_leader() {
    let mut cluster = Cluster::form_group("abcde", 0);
    let image = cluster.copy_disk('c');
    start_campaign(&mut cluster, 'b');
    cluster.deliver_within("bc");
    cluster.restore_hub('c', &image);
    cluster.deliver_within("acde");
    cluster.deliver_within("ab");
    assert_eq!(cluster.get_status('b').role, Role::Leader);
    cluster.assert_no_leader("cde");
    cluster.assert_progress("abcde");
}

#[test]
fn test_rolled_back_voter_does_not_vote_again_in_the_term_of_its_bound() {
    let mut cluster = Cluster::form_group("abc", 0);
    let image = cluster.copy_disk('c');
    start_campaign(&mut cluster, 'a');
    let rival_requests = std::mem::take(&mut cluster.network);
    collect_pre_votes(&mut cluster, 'b', "bc");
    cluster.deliver_matching(|packet| packet.to == 'c');
    cluster.restore_hub('c', &image);
    cluster.deliver_matching(Packet::is_about_bounds);
    assert!(cluster.get_status('c').has_reached_bound);
    cluster.network.extend(rival_requests);
    cluster.deliver_within("ac");
    assert_ne!(cluster.get_status('a').role, Role::Leader);
    cluster.assert_progress("abc");
}

#[test]
fn test_votes_for_an_earlier_start_elect_no_rolled_back_candidate() {
    let mut cluster = Cluster::form_group("abcd", 0);
    let image = cluster.copy_disk('b');
    start_campaign(&mut cluster, 'b');
    let term = cluster.get_status('b').term;
    let earlier_requests = std::mem::take(&mut cluster.network);
    cluster.restore_hub('b', &image);
    cluster.deliver_matching(Packet::is_about_bounds);
    start_campaign(&mut cluster, 'b');
    assert_eq!(cluster.get_status('b').term, term);
    cluster.network = earlier_requests;
    cluster.deliver_within("abcd");
    assert_eq!(cluster.get_status('b').role, Role::Follower);
    cluster.assert_progress("abcd");
}

#[test]
fn test_rolled_back_configuration_does_not_decide_who_reports() {
    let mut cluster = Cluster::form_group("ab", 0);
    let image = cluster.copy_disk('a');
    cluster.add_hub('c');
    cluster.wait_for_voters("abc", "abc");
    cluster.assert_progress("ac");
    cluster.network.clear();
    cluster.restore_hub('a', &image);
    cluster.assert_no_leader("ab");
    assert_eq!(cluster.get_status('a').awaited_hubs, ["c"]);
    cluster.assert_progress("abc");
}

#[test]
fn test_reports_and_barriers_for_an_earlier_start_give_no_bound() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.restart_hub('c');
    cluster.deliver_matching(|packet| packet.to != 'c');
    let answers = std::mem::take(&mut cluster.network);
    assert!(
        answers
            .iter()
            .any(|packet| packet.kind == MessageKind::Barrier)
    );
    cluster.restart_hub('c');
    cluster.network = answers;
    cluster.deliver_within("abc");
    assert_eq!(cluster.get_status('c').role, Role::Waiting);
}

#[test]
fn test_bound_is_lowered_when_its_only_holder_is_rolled_back() {
    let mut cluster = Cluster::form_group("abc", 0);
    let image = cluster.copy_disk('a');
    cluster.propose_tip('a');
    cluster.deliver_within("ab");
    cluster.propose_tip('a');
    cluster.restart_hub('b');
    cluster.deliver_matching(Packet::is_about_bounds);
    let status = cluster.get_status('b');
    assert_eq!(
        (status.role, status.has_reached_bound),
        (Role::Follower, false)
    );
    cluster.network.clear();
    cluster.restore_hub('a', &image);
    cluster.assert_progress("abc");
}

#[test]
fn test_bound_whose_only_holder_died_blocks_elections_until_it_is_revoked() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.propose_tip('a');
    cluster.restart_hub('b');
    cluster.deliver_matching(Packet::is_about_bounds);
    cluster.assert_no_leader("bc");
    assert_eq!(cluster.get_status('b').awaited_hubs, ["a"]);
    cluster.revoke_hub('a');
    cluster.assert_progress("bc");
}

#[test]
fn test_restart_beside_a_dead_voter_waits_until_it_is_revoked() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.restart_hub('b');
    cluster.remove_hub('c');
    cluster.assert_no_leader("ab");
    assert_eq!(cluster.get_status('b').awaited_hubs, ["c"]);
    cluster.revoke_hub('c');
    cluster.assert_progress("ab");
    cluster.wait_for_voters("ab", "ab");
}

#[test]
fn test_waiver_of_a_revoked_voter_needs_reports_from_all_members() {
    let mut cluster = Cluster::form_group("ab", 0);
    let image = cluster.copy_disk('a');
    cluster.add_hub('c');
    cluster.add_hub('d');
    cluster.remove_hub('b');
    cluster.wait_for_voters("abcd", "acd");
    cluster.revoke_hub('b');
    cluster.assert_progress("ad");
    cluster.network.clear();
    cluster.restore_hub('a', &image);
    cluster.assert_no_leader("a");
    assert_eq!(cluster.get_status('a').awaited_hubs, ["c", "d"]);
    cluster.get_hub('a').consensus.set_recovered(false);
    cluster.run_ticks("a", 1);
    assert_eq!(cluster.get_status('a').awaited_hubs, ["a", "c", "d"]);
    cluster.assert_progress("acd");
}

#[test]
fn test_rolling_restart_succeeds_with_one_of_five_voters_dead() {
    let mut cluster = Cluster::form_group("abcde", 0);
    for name in "abcd".chars() {
        cluster.restart_hub(name);
        cluster.assert_progress("abcd");
        assert!(cluster.get_status(name).has_reached_bound);
    }
}

#[test]
fn test_follower_that_lost_acknowledged_entries_catches_up_with_the_same_leader() {
    for (entry_count, compaction_entry_count) in [(3, 8), (500, 8), (1000, 4096)] {
        let mut cluster = Cluster::start_hubs("abc", 0);
        cluster.compaction_entry_count = compaction_entry_count;
        cluster.wipe_hub('a');
        cluster.assert_progress("abc");
        let image = cluster.copy_disk('c');
        for _ in 0..entry_count {
            cluster.propose_tip('a');
            cluster.deliver_within("abc");
        }
        cluster.restore_hub('c', &image);
        cluster.deliver_matching(Packet::is_about_bounds);
        cluster.network.clear();
        let tip = cluster.get_tip('a');
        let duration = cluster.run_until("abc", |cluster| cluster.get_tip('c') == tip);
        assert!(
            duration <= 3 * TICK,
            "it took {duration:?}, more than one heartbeat"
        );
        assert_eq!(cluster.assert_progress("abc"), 'a');
    }
}

#[test]
fn test_heartbeat_does_not_commit_an_overwritten_entry_that_a_rollback_restored() {
    let mut cluster = Cluster::form_group("abc", 0);
    let overwritten_tip = cluster.propose_tip('a');
    cluster.network.clear();
    let image = cluster.copy_disk('a');
    let leader = cluster.wait_for_leader("bc");
    cluster.run_ticks("abc", 10);
    cluster.restore_hub('a', &image);
    cluster.deliver_matching(Packet::is_about_bounds);
    cluster.network.clear();
    cluster.run_ticks(&leader.to_string(), 3);
    cluster.deliver_matching(|packet| packet.kind == MessageKind::Heartbeat);
    assert_eq!(cluster.get_status('a').leader, Some(leader.to_string()));
    assert_ne!(cluster.get_tip('a'), Some(overwritten_tip));
}

#[test]
fn test_voter_below_its_bound_votes_only_for_a_log_that_reaches_it() {
    let mut cluster = Cluster::form_group("abc", 0);
    let image = cluster.copy_disk('c');
    cluster.assert_progress("ac");
    cluster.restore_hub('c', &image);
    cluster.deliver_matching(Packet::is_about_bounds);
    cluster.run_ticks("a", 3);
    cluster.deliver_matching(|packet| packet.kind == MessageKind::Heartbeat);
    cluster.network.clear();
    cluster.assert_no_leader("bc");
    cluster.run_ticks("a", 80);
    cluster.network.clear();
    assert_eq!(cluster.assert_progress("ac"), 'a');
}

#[test]
fn test_only_eligible_candidate_learns_the_term_of_the_others() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.propose_tip('a');
    start_campaign(&mut cluster, 'b');
    cluster.network.clear();
    for name in ['c', 'b'] {
        cluster.restart_hub(name);
        cluster.deliver_matching(Packet::is_about_bounds);
    }
    assert_eq!(cluster.assert_progress("abc"), 'a');
}

#[test]
fn test_rollback_of_all_voters_is_detected_from_a_stored_tip() {
    let mut cluster = Cluster::form_group("ab", 0);
    let images = [cluster.copy_disk('a'), cluster.copy_disk('b')];
    cluster.assert_progress("ab");
    let record = cluster.get_hub('b').store.record.clone();
    cluster.restore_hub('a', &images[0]);
    cluster.restore_hub('b', &images[1]);
    cluster.get_hub('b').store.record = record.clone();
    cluster.assert_no_leader("ab");
    assert!(cluster.get_status('a').needs_rebuild);
    cluster.rebuild_group();
    cluster.wait_for_leader("ab");
    assert_eq!(cluster.get_tip('a'), record.unwrap().get_tip());
}

#[test]
fn test_bound_counts_as_reached_only_once_it_is_durable() {
    let mut cluster = Cluster::form_group("abc", 0);
    let image = cluster.copy_disk('c');
    cluster.assert_progress("abc");
    cluster.restore_hub('c', &image);
    cluster.deliver_matching(Packet::is_about_bounds);
    cluster.get_hub('c').holds_flushes = true;
    cluster.run_ticks("abc", 10);
    assert_eq!(
        cluster.get_status('c').last_index,
        cluster.get_status('a').last_index
    );
    assert!(!cluster.get_status('c').has_reached_bound);
    cluster.get_hub('c').holds_flushes = false;
    cluster.finish_flush('c');
    assert!(cluster.get_status('c').has_reached_bound);
}

#[test]
fn test_tip_that_is_stored_after_the_reports_needs_no_rebuild() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.restart_hub('c');
    cluster.deliver_matching(|packet| packet.kind == MessageKind::Probe);
    cluster.assert_progress("ab");
    cluster.get_hub('c').store = cluster.get_hub('a').store.clone();
    cluster.deliver_matching(|packet| packet.kind == MessageKind::Report);
    let status = cluster.get_status('c');
    assert_eq!((status.role, status.needs_rebuild), (Role::Waiting, false));
    cluster.assert_progress("abc");
}
