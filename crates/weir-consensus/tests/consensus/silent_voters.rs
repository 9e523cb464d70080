//! The two rounds of reports that let restarted hubs go on without one silent voter.

use weir_consensus::{MessageKind, Role};

use crate::cluster::{Cluster, Packet, TICK};
use crate::rollbacks::{collect_pre_votes, start_campaign};

fn restart_hubs(cluster: &mut Cluster, names: &str) {
    cluster.network.clear();
    for name in names.chars() {
        cluster.restart_hub(name);
    }
}

/// Runs the hubs `names` for three seconds, in which they exchange no Raft message.
fn exchange_reports(cluster: &mut Cluster, names: &str) {
    for _ in 0..120 {
        for name in names.chars() {
            cluster.advance_clock(name, TICK);
            cluster.deliver_matching(|packet| packet.is_within(names) && packet.is_about_bounds());
        }
    }
    cluster.network.retain(|packet| !packet.is_within(names));
}

#[test]
fn test_power_loss_after_which_one_voter_stays_dead_leaves_a_leader() {
    for (members, survivors) in [("abcd", "bcd"), ("abcde", "abce"), ("abcdefgh", "bcdefgh")] {
        let mut cluster = Cluster::form_group(members, 0);
        restart_hubs(&mut cluster, survivors);
        let duration = cluster.run_until(survivors, |cluster| {
            cluster.find_leader(survivors).is_some()
        });
        assert!(duration <= 120 * TICK, "{members} took {duration:?}");
        cluster.assert_progress(survivors);
        cluster.assert_progress(members);
    }
}

#[test]
fn test_no_round_starts_before_finalization() {
    let mut cluster = Cluster::form_group("abcde", 0);
    cluster.update_membership(|membership| membership.is_finalized = false);
    restart_hubs(&mut cluster, "bcde");
    cluster.assert_no_leader("bcde");
    assert!(!cluster.sent_kinds.contains(&MessageKind::RoundProbe));
    cluster.update_membership(|membership| membership.is_finalized = true);
    cluster.assert_progress("bcde");
}

#[test]
fn test_two_silent_voters_are_awaited() {
    let mut cluster = Cluster::form_group("abcde", 0);
    restart_hubs(&mut cluster, "cde");
    cluster.assert_no_leader("cde");
    assert_eq!(cluster.get_status('c').awaited_hubs, ["a", "b"]);
    cluster.assert_progress("bcde");
}

#[test]
fn test_voter_is_awaited_while_a_configuration_of_three_counts() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.add_hub('d');
    cluster.wait_for_voters("abcd", "abcd");
    restart_hubs(&mut cluster, "bcd");
    cluster.assert_no_leader("bcd");
    assert_eq!(cluster.get_status('b').awaited_hubs, ["a"]);
}

#[test]
fn test_silent_leader_cannot_commit_with_a_lost_acknowledgement_after_the_rounds() {
    let mut cluster = Cluster::form_group("abcde", 0);
    let image = cluster.copy_disk('b');
    let tip = cluster.propose_tip('a');
    cluster.deliver_within("ab");
    cluster.restore_hub('b', &image);
    exchange_reports(&mut cluster, "bcde");
    assert!(cluster.get_status('b').has_reached_bound);
    cluster.deliver_within("ac");
    assert_ne!(cluster.get_tip('a'), Some(tip));
    cluster.assert_progress("bde");
}

#[test]
fn test_commit_that_only_one_reporter_holds_survives_the_rounds() {
    let mut cluster = Cluster::form_group("abcde", 0);
    let image = cluster.copy_disk('b');
    let tip = cluster.propose_tip('a');
    cluster.deliver_within("abc");
    assert_eq!(cluster.get_tip('a'), Some(tip));
    cluster.network.clear();
    cluster.restore_hub('b', &image);
    exchange_reports(&mut cluster, "bcde");
    assert_eq!(cluster.get_status('b').role, Role::Follower);
    cluster.assert_no_leader("bde");
    assert_eq!(cluster.assert_progress("bcde"), 'c');
}

#[test]
fn test_second_round_waits_for_the_flush_of_each_term() {
    let mut cluster = Cluster::form_group("abcde", 0);
    restart_hubs(&mut cluster, "b");
    cluster.get_hub('c').holds_flushes = true;
    exchange_reports(&mut cluster, "bcde");
    assert_eq!(cluster.get_status('b').role, Role::Waiting);
    cluster.get_hub('c').holds_flushes = false;
    cluster.finish_flush('c');
    exchange_reports(&mut cluster, "bcde");
    assert!(cluster.get_status('b').has_reached_bound);
}

#[test]
fn test_bound_is_lowered_when_its_only_holder_dies() {
    let mut cluster = Cluster::form_group("abcde", 0);
    cluster.propose_tip('a');
    for name in "bcde".chars() {
        cluster.restart_hub(name);
        cluster.deliver_matching(Packet::is_about_bounds);
    }
    assert!(!cluster.get_status('b').has_reached_bound);
    cluster.assert_progress("bcde");
}

#[test]
fn test_rounds_do_not_depose_a_leader() {
    let mut cluster = Cluster::form_group("abcde", 0);
    let term = cluster.get_status('a').term;
    restart_hubs(&mut cluster, "b");
    for _ in 0..120 {
        cluster.run_ticks("acde", 1);
        cluster.advance_clock('b', TICK);
        cluster.deliver_within("bcde");
    }
    assert!(cluster.sent_kinds.contains(&MessageKind::RoundProbe));
    assert_eq!(cluster.get_status('c').term, term);
}

#[test]
fn test_candidate_is_at_most_one_term_ahead_of_a_majority() {
    let mut cluster = Cluster::form_group("abcde", 0);
    start_campaign(&mut cluster, 'b');
    let first_term = cluster.get_status('b').term;
    cluster.network.clear();
    collect_pre_votes(&mut cluster, 'b', "bcd");
    assert_eq!(cluster.get_status('b').term, first_term + 1);
    for name in ['c', 'd'] {
        cluster.restart_hub(name);
        assert_eq!(cluster.get_status(name).term, first_term);
    }
}

#[test]
fn test_pre_votes_for_one_term_do_not_count_for_the_next() {
    let mut cluster = Cluster::form_group("abcde", 0);
    for name in "abcde".chars() {
        cluster.run_ticks(&name.to_string(), 80);
    }
    cluster.network.clear();
    let is_pre_vote = |packet: &Packet| packet.kind == MessageKind::PreVoteResponse;
    while !cluster.network.iter().any(is_pre_vote) {
        cluster.advance_clock('b', TICK);
        cluster.deliver_matching(|packet| packet.kind == MessageKind::PreVoteRequest);
    }
    let pre_votes = cluster.network.clone();
    let term = cluster.get_status('b').term + 1;
    for _ in 0..400 {
        cluster.network.clone_from(&pre_votes);
        cluster.deliver_matching(is_pre_vote);
        cluster.advance_clock('b', TICK);
    }
    assert_eq!(cluster.get_status('b').term, term);
}

#[test]
fn test_removed_hub_that_was_rolled_back_does_not_report_in_rounds() {
    let mut cluster = Cluster::form_group("abcd", 0);
    let images = [cluster.copy_disk('a'), cluster.copy_disk('c')];
    cluster.remove_hub('c');
    cluster.remove_hub('d');
    cluster.wait_for_voters("abc", "ab");
    cluster.network.clear();
    cluster.restore_hub('c', &images[1]);
    cluster.assert_progress("ab");
    cluster.network.clear();
    cluster.restore_hub('a', &images[0]);
    cluster.assert_no_leader("acd");
    cluster.assert_progress("ab");
}

/// With their old members, a, c and d are in the state of a power loss after which b does not start.
#[test]
#[should_panic(expected = "known issue: a rolled-back hub and two removed ones elect a leader")]
fn test_hubs_that_are_rolled_back_with_their_members_elect_no_leader() {
    let mut cluster = Cluster::form_group("abcd", 0);
    let images = [cluster.copy_disk('a'), cluster.copy_disk('c')];
    let mut old_membership = None;
    cluster.update_membership(|membership| old_membership = Some(membership.clone()));
    cluster.remove_hub('c');
    cluster.remove_hub('d');
    cluster.wait_for_voters("abc", "ab");
    cluster.assert_progress("ab");
    cluster.network.clear();
    cluster.update_membership(|membership| *membership = old_membership.unwrap());
    cluster.restore_hub('c', &images[1]);
    cluster.restore_hub('a', &images[0]);
    // The harness would fail at the new leader's first commit, so no append is delivered.
    for _ in 0..400 {
        for name in "acd".chars() {
            cluster.advance_clock(name, TICK);
            cluster.deliver_matching(|packet| {
                packet.is_within("acd") && packet.kind != MessageKind::Append
            });
        }
        assert!(
            "acd"
                .chars()
                .all(|name| cluster.get_status(name).role != Role::Leader),
            "known issue: a rolled-back hub and two removed ones elect a leader"
        );
    }
}
