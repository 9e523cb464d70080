//! Adding, removing and replacing voters.

use rand::Rng;
use weir_consensus::{MessageKind, Role};

use crate::cluster::{Cluster, DiskImage, TICK};

/// Runs the leader `a` until it has proposed a configuration, whose appends are still in flight.
fn propose_configuration(cluster: &mut Cluster) {
    let last_index = cluster.get_status('a').last_index;
    for _ in 0..100 {
        cluster.advance_clock('a', TICK);
        if cluster.get_status('a').last_index > last_index {
            return;
        }
        cluster.deliver_matching(|_| true);
    }
    panic!("the leader proposed no configuration");
}

#[test]
fn test_added_hubs_are_promoted_until_there_are_five_voters() {
    let mut cluster = Cluster::form_group("ab", 0);
    for name in "cdefg".chars() {
        cluster.add_hub(name);
    }
    cluster.wait_for_voters("abcdefg", "abcde");
    cluster.assert_progress("abcdefg");
    assert_eq!(cluster.get_status('a').learners, ["f", "g"]);
    assert_eq!(cluster.get_status('g').role, Role::Learner);
    assert_eq!(cluster.get_status('g').leader.as_deref(), Some("a"));
}

#[test]
fn test_learners_replace_voters_that_stay_unreachable() {
    let mut cluster = Cluster::form_group("abcdefg", 0);
    cluster.run_ticks("cdefg", 100);
    assert_eq!(cluster.get_status('c').voters.concat(), "abcde");
    cluster.wait_for_voters("cdefg", "cdefg");
    cluster.assert_progress("efg");
    cluster.assert_progress("abcdefg");
    assert_eq!(cluster.get_status('a').role, Role::Learner);
}

#[test]
fn test_unreachable_voter_stays_if_no_learner_can_replace_it() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.run_ticks("ab", 400);
    assert_eq!(cluster.get_status('a').voters.concat(), "abc");
}

#[test]
fn test_no_restart_waits_for_a_voter_that_has_exited() {
    for (names, running) in [
        ("abc", "ab"),
        ("abc", "bc"),
        ("abcd", "abc"),
        ("abcde", "cde"),
    ] {
        let mut cluster = Cluster::form_group(names, 0);
        let exited: Vec<char> = names
            .chars()
            .filter(|&name| !running.contains(name))
            .collect();
        exited.iter().for_each(|&name| cluster.report_exit(name));
        cluster.wait_for_voters(running, running);
        for name in running.chars() {
            cluster.restart_hub(name);
            cluster.assert_progress(running);
        }
        exited.iter().for_each(|&name| cluster.restart_hub(name));
        cluster.wait_for_voters(names, names);
        cluster.assert_progress(names);
    }
}

#[test]
fn test_one_lost_log_needs_no_rebuild_after_an_exit_has_left_two_voters() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.report_exit('c');
    cluster.wait_for_voters("ab", "ab");
    cluster.assert_progress("ab");
    cluster.wipe_hub('a');
    cluster.restart_hub('b');
    cluster.restart_hub('c');
    cluster.wait_for_voters("abc", "abc");
    cluster.assert_progress("abc");
}

#[test]
fn test_no_restart_waits_for_a_removed_voter() {
    for (removed, running, remaining) in [('a', "abc", "bc"), ('c', "abc", "ab"), ('c', "ab", "ab")]
    {
        let mut cluster = Cluster::form_group("abc", 0);
        cluster.remove_hub(removed);
        cluster.wait_for_voters(running, remaining);
        for name in remaining.chars() {
            cluster.restart_hub(name);
        }
        cluster.assert_progress(remaining);
    }
}

#[test]
fn test_removal_that_would_leave_no_reachable_majority_waits() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.remove_hub('b');
    cluster.assert_progress("ab");
    assert_eq!(cluster.get_status('a').voters.concat(), "abc");
    cluster.wait_for_voters("abc", "ac");
}

#[test]
fn test_hub_with_an_empty_disk_votes_again_under_a_new_id() {
    for (wiped, survivors) in [('a', "ab"), ('c', "bc")] {
        let mut cluster = Cluster::form_group("abc", 0);
        cluster.wipe_hub(wiped);
        cluster.wait_for_voters("abc", "abc");
        cluster.run_ticks("abc", 10);
        cluster.assert_progress(survivors);
    }
}

#[test]
fn test_hub_with_an_empty_disk_elects_no_voter_that_lacks_a_commit() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.assert_progress("ac");
    cluster.network.clear();
    cluster.wipe_hub('c');
    cluster.assert_no_leader("bc");
    assert!(!cluster.get_status('b').needs_rebuild);
    cluster.assert_progress("abc");
}

#[test]
fn test_three_voters_restart_although_one_has_lost_its_disk() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.restart_hub('a');
    cluster.wipe_hub('b');
    cluster.restart_hub('c');
    cluster.get_hub('c').consensus.set_serving(false);
    cluster.assert_progress("abc");
}

#[test]
fn test_intact_one_of_two_voters_replaces_the_lost_id_of_the_other() {
    let mut cluster = Cluster::form_group("ab", 0);
    let epoch = cluster.get_status('a').epoch;
    for wiped in "baab".chars() {
        cluster.wipe_hub(wiped);
        cluster.assert_progress("ab");
        assert_eq!(cluster.get_status(wiped).role, Role::Follower);
        assert_eq!(cluster.get_status(wiped).epoch, epoch);
    }
}

#[test]
fn test_new_hub_replaces_a_revoked_one_of_two_voters() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::form_group("ab", 0);
        if is_restarted {
            cluster.restart_hub('a');
        }
        cluster.add_hub('c');
        cluster.assert_no_leader("ac");
        cluster.revoke_hub('b');
        cluster.assert_progress("ac");
        cluster.wait_for_voters("ac", "ac");
    }
}

#[test]
fn test_one_of_two_voters_that_has_no_bound_does_not_continue_alone() {
    let mut cluster = Cluster::form_group("ab", 0);
    let image = cluster.copy_disk('a');
    cluster.assert_progress("ab");
    cluster.restore_hub('a', &image);
    cluster.wipe_hub('b');
    cluster.assert_no_leader("ab");
    assert!(cluster.get_status('a').needs_rebuild);
}

#[test]
fn test_one_of_two_voters_with_an_unapplied_promotion_does_not_continue_alone() {
    let mut cluster = Cluster::form_group("ab", 0);
    cluster.add_hub('c');
    cluster.run_until("abc", |cluster| cluster.get_status('c').learners == ["c"]);
    propose_configuration(&mut cluster);
    cluster.deliver_matching(|packet| packet.kind == MessageKind::Append);
    cluster.deliver_matching(|packet| packet.to != 'b');
    let status = cluster.get_status('b');
    assert_eq!(
        (status.voters.concat(), status.required_reporters.concat()),
        ("ab".into(), "abc".into())
    );
    cluster.assert_progress("ac");
    cluster.network.clear();
    cluster.wipe_hub('a');
    cluster.assert_no_leader("ab");
    cluster.assert_progress("abc");
}

/// Leaves the entry that promotes `d` on `d` alone, by a rollback of the leader.
fn lose_promotion_on_all_voters() -> Cluster {
    let (mut cluster, image) = send_promotion_to_learner();
    cluster.restore_hub('a', &image);
    cluster
}

/// Leaves the entry that promotes `d` on `d` and on the leader, and returns the leader's disk without it.
fn send_promotion_to_learner() -> (Cluster, DiskImage) {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.add_hub('d');
    cluster.get_hub('d').consensus.set_serving(false);
    cluster.assert_progress("abcd");
    cluster.get_hub('d').consensus.set_serving(true);
    let image = cluster.copy_disk('a');
    propose_configuration(&mut cluster);
    cluster.deliver_within("ad");
    cluster.network.clear();
    (cluster, image)
}

#[test]
fn test_voters_give_up_entries_that_only_a_learner_and_a_lost_voter_had() {
    let (mut cluster, _) = send_promotion_to_learner();
    cluster.wipe_hub('a');
    cluster.restart_hub('b');
    cluster.restart_hub('c');
    cluster.assert_progress("abcd");
    cluster.wait_for_voters("abcd", "abcd");
}

#[test]
fn test_one_of_two_voters_does_not_continue_alone_while_a_removed_voter_may_have_committed() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.remove_hub('c');
    propose_configuration(&mut cluster);
    cluster.deliver_within("ab");
    assert_eq!(cluster.get_status('b').voters.concat(), "ab");
    cluster.network.clear();
    cluster.wipe_hub('a');
    cluster.assert_no_leader("abc");
    assert!(cluster.get_status('b').needs_rebuild);
}

#[test]
fn test_learner_that_alone_holds_its_promotion_is_elected() {
    let mut cluster = lose_promotion_on_all_voters();
    let last_index = cluster.get_status('d').last_index;
    cluster.restart_hub('b');
    cluster.restart_hub('c');
    cluster.deliver_matching(|packet| packet.from == 'd' || packet.to == 'd');
    assert_eq!(cluster.assert_progress("abcd"), 'd');
    assert!(cluster.get_status('a').commit_index > last_index);
}

#[test]
fn test_learner_is_not_elected_by_a_mere_majority() {
    let mut cluster = lose_promotion_on_all_voters();
    for name in ["b", "c"] {
        cluster.run_ticks(name, 80);
    }
    cluster.network.clear();
    for _ in 0..200 {
        cluster.advance_clock('d', TICK);
        cluster.deliver_within("bcd");
    }
    assert_eq!(cluster.get_status('d').role, Role::Learner);
}

#[test]
fn test_restart_waits_for_a_removed_voter_until_another_configuration_commits() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.remove_hub('c');
    propose_configuration(&mut cluster);
    cluster.deliver_within("ab");
    assert_eq!(cluster.get_status('b').voters.concat(), "ab");
    cluster.restart_hub('b');
    cluster.deliver_within("ab");
    assert_eq!(cluster.get_status('b').awaited_hubs, ["c"]);
}

#[test]
fn test_joining_hub_reports_its_bound_only_once_its_snapshot_is_durable() {
    for seed in 0..300 {
        let mut cluster = Cluster::form_group("ab", seed);
        for _ in 0..30 {
            cluster.propose_tip('a');
            cluster.deliver_within("ab");
        }
        let tip = cluster.get_tip('a');
        let snapshot_index = cluster.get_status('a').commit_index;
        cluster.add_hub('c');
        cluster.get_hub('c').holds_flushes = true;
        let is_reported = |cluster: &Cluster| {
            cluster.get_tip('c') == tip && cluster.get_status('c').has_reached_bound
        };
        for step in 0.. {
            assert!(step < 100_000, "seed {seed}: c reports no bound");
            match cluster.random.random_range(0..20) {
                _ if is_reported(&cluster) => break,
                0 => cluster.finish_flush('c'),
                choice @ 1..4 => cluster.advance_clock(['a', 'b', 'c'][choice - 1], TICK),
                _ if cluster.network.is_empty() => {}
                _ => {
                    let index = cluster.random.random_range(0..cluster.network.len());
                    let packet = cluster.network.remove(index);
                    cluster.deliver_packet(&packet);
                }
            }
        }
        let synced_image = cluster.copy_disk('c');
        cluster.restore_hub('c', &synced_image);
        let last_index = cluster.get_status('c').last_index;
        assert!(last_index >= snapshot_index, "seed {seed}: {last_index}");
    }
}
