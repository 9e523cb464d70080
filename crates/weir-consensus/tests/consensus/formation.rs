//! The first group, and rebuilt ones.

use weir_consensus::{BranchChange, MessageKind, Role};
use weir_protocol::{BranchState, Policy};

use crate::cluster::{Cluster, FIRST_MIN_EPOCH, Packet, TICK};

/// Runs the coordinator `a` until it has formed a group, of which no other hub knows yet.
fn collect_consents(cluster: &mut Cluster) {
    for _ in 0..5 {
        cluster.advance_clock('a', TICK);
        cluster.deliver_matching(Packet::is_about_bounds);
    }
}

#[test]
fn test_founding_voter_that_restarts_before_it_has_the_log_still_votes() {
    let mut cluster = Cluster::start_hubs("abc", 0);
    collect_consents(&mut cluster);
    cluster.assert_progress("ab");
    cluster.network.clear();
    cluster.restart_hub('c');
    cluster.wipe_hub('a');
    cluster.assert_progress("abc");
}

#[test]
fn test_founding_voter_keeps_its_id_when_the_coordinator_is_rolled_back() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::start_hubs("abc", 0);
        let image = cluster.copy_disk('a');
        cluster.run_ticks("ab", 10);
        if is_restarted {
            cluster.restart_hub('b');
        }
        // `b` holds a report without a log from each peer, and is paused before the group forms.
        cluster.deliver_within("ab");
        cluster.deliver_within("bc");
        cluster.assert_progress("ac");
        let epoch = cluster.get_status('c').epoch;
        cluster.network.clear();
        cluster.restore_hub('a', &image);
        cluster.restart_hub('c');
        cluster.run_ticks("ab", 20);
        cluster.assert_progress("abc");
        assert_eq!(cluster.get_status('b').epoch, epoch);
    }
}

#[test]
fn test_restarted_hub_keeps_its_id_for_the_same_coordinator() {
    let mut cluster = Cluster::start_hubs("abc", 0);
    let image = cluster.copy_disk('a');
    cluster.run_ticks("ab", 10);
    cluster.restart_hub('b');
    // `b` answers further requests and gets every peer's report, but `a` receives only its first consent.
    for _ in 0..20 {
        cluster.advance_clock('a', TICK);
        cluster.advance_clock('b', TICK);
        cluster.deliver_matching(|packet| {
            packet.to == 'b' || (packet.from == 'b' && packet.kind == MessageKind::Probe)
        });
    }
    cluster.assert_progress("ac");
    let epoch = cluster.get_status('c').epoch;
    cluster.network.clear();
    cluster.restore_hub('a', &image);
    cluster.assert_progress("abc");
    assert_eq!(cluster.get_status('b').epoch, epoch);
}

#[test]
fn test_group_forms_whichever_hubs_restart_between_two_consents() {
    for restarted in ["a", "b", "ab", "bc", "abc"] {
        let mut cluster = Cluster::start_hubs("abcd", 0);
        cluster.run_ticks("abc", 10);
        for name in restarted.chars() {
            cluster.restart_hub(name);
        }
        cluster.assert_no_leader("abc");
        cluster.assert_progress("abcd");
    }
}

#[test]
fn test_first_group_forms_only_once_every_member_has_reported() {
    let mut cluster = Cluster::start_hubs("abcdefg", 0);
    cluster.assert_no_leader("abcdef");
    assert_eq!(cluster.get_status('c').awaited_hubs, ["g"]);
    cluster.wait_for_leader("abcdefg");
    let record = cluster.get_hub('g').store.record.clone().unwrap();
    assert_eq!(record.state, BranchState::AwaitingFirstTip);
    assert_eq!(cluster.get_status('g').voters.concat(), "abcde");
}

#[test]
fn test_group_forms_whichever_hubs_restart_before_its_first_commit() {
    for (names, restarted) in [
        ("ab", "a"),
        ("ab", "b"),
        ("abc", "a"),
        ("abc", "bc"),
        ("abc", "abc"),
    ] {
        for undelivered_kind in [MessageKind::Append, MessageKind::Snapshot] {
            let mut cluster = Cluster::start_hubs(names, 0);
            collect_consents(&mut cluster);
            cluster.deliver_matching(|packet| packet.kind != undelivered_kind);
            assert_eq!(cluster.get_status('a').role, Role::Leader);
            cluster.network.clear();
            for name in restarted.chars() {
                cluster.restart_hub(name);
            }
            cluster.assert_progress(names);
        }
    }
}

#[test]
fn test_hubs_with_empty_disks_form_no_second_group() {
    let mut cluster = Cluster::form_group("abcde", 0);
    let epoch = cluster.get_status('a').epoch;
    cluster.wipe_hub('a');
    cluster.wipe_hub('b');
    cluster.assert_no_leader("ab");
    cluster.assert_progress("abcde");
    assert_eq!(cluster.get_status('a').epoch, epoch);
}

#[test]
fn test_rebuild_after_a_lost_majority_keeps_the_newest_surviving_tip() {
    let mut cluster = Cluster::form_group("abc", 0);
    commit_change_on_leader(&mut cluster, "main", true);
    cluster.assert_progress("abc");
    let tip = cluster.get_tip('c').unwrap();
    let old_epoch = cluster.get_status('c').epoch;
    let image = cluster.copy_disk('b');
    cluster.wipe_hub('a');
    cluster.wipe_hub('b');
    cluster.assert_no_leader("abc");
    assert!(cluster.get_status('c').needs_rebuild);

    cluster.get_hub('a').store.missing_manifests.insert(tip);
    cluster.rebuild_group();
    cluster.assert_no_leader("abc");
    assert!(cluster.get_hub('a').requested_manifests.contains(&tip));
    cluster.get_hub('a').store.missing_manifests.clear();
    cluster.wait_for_leader("abc");
    let record = cluster.get_hub('b').store.record.clone().unwrap();
    assert_eq!(record.get_tip(), Some(tip));
    assert!(record.position.epoch > old_epoch);
    assert!(
        cluster
            .get_hub('a')
            .consensus
            .list_adopting_branches()
            .is_empty()
    );

    cluster.restore_hub('b', &image);
    cluster.assert_progress("abc");
    assert_eq!(cluster.get_status('b').epoch, record.position.epoch);
}

#[test]
fn test_stored_tips_without_any_log_need_a_command() {
    let backup = Cluster::form_group("ab", 0).get_hub('a').store.clone();
    let mut epochs = Vec::new();
    for seed in [1, 2] {
        let mut cluster = Cluster::start_hubs("ab", seed);
        cluster.get_hub('b').store = backup.clone();
        cluster.assert_no_leader("ab");
        assert!(cluster.get_status('a').needs_rebuild);
        let record = backup.record.as_ref().unwrap();
        assert!(cluster.get_status('a').needs_bootstrap);
        cluster.update_membership(|membership| membership.min_epoch = record.position.epoch + 1);
        cluster.wait_for_leader("ab");
        assert_eq!(cluster.get_tip('a'), record.get_tip());
        epochs.push(cluster.get_status('a').epoch);
    }
    assert_ne!(epochs[0], epochs[1]);
}

#[test]
fn test_branch_adopts_its_heads_once_for_each_protection() {
    let mut cluster = Cluster::form_group("ab", 0);
    let tip = BranchState::Tip(cluster.get_tip('a').unwrap());
    for (branch, state, ends_adoption, expected) in [
        ("release", tip, false, "main release"),
        ("main", tip, true, "release"),
        ("main", tip, false, "release"),
        ("release", BranchState::Unprotected, false, ""),
        ("release", BranchState::AwaitingFirstTip, false, "release"),
        ("stable", tip, true, "release"),
    ] {
        let leader = cluster.wait_for_leader("ab");
        let consensus = &mut cluster.get_hub(leader).consensus;
        let change = BranchChange {
            policy: Default::default(),
            branch: branch.to_owned(),
            state,
            ends_adoption,
        };
        consensus
            .propose(consensus.get_leadership().unwrap(), vec![change])
            .unwrap();
        cluster.run_ticks("ab", 1);
        cluster.wipe_hub('b');
        cluster.wait_for_voters("ab", "ab");
        assert_eq!(
            cluster
                .get_hub('b')
                .consensus
                .list_adopting_branches()
                .join(" "),
            expected
        );
    }
}

#[test]
fn test_rebuild_keeps_an_entry_whose_commit_the_survivor_never_learned() {
    let mut cluster = Cluster::form_group("ab", 0);
    let tip = cluster.propose_tip('a');
    cluster.deliver_matching(|packet| packet.to == 'b');
    cluster.deliver_matching(|packet| packet.to == 'a');
    assert_eq!(cluster.get_tip('a'), Some(tip));
    cluster.network.clear();
    cluster.wipe_hub('a');
    cluster.restart_hub('b');
    cluster.rebuild_group();
    cluster.wait_for_leader("ab");
    assert_eq!(cluster.get_tip('a'), Some(tip));
}

#[test]
fn test_rebuild_prefers_a_stored_commit_to_a_longer_log_that_lacks_it() {
    let mut cluster = Cluster::form_group("abc", 0);
    for _ in 0..5 {
        cluster.propose_tip('a');
    }
    cluster.network.clear();
    cluster.assert_progress("bc");
    cluster.network.clear();
    let store = cluster.get_hub('b').store.clone();
    cluster.wipe_hub('b');
    cluster.wipe_hub('c');
    cluster.get_hub('b').store = store.clone();
    cluster.rebuild_group();
    cluster.wait_for_leader("abc");
    assert_eq!(cluster.get_tip('a'), store.record.unwrap().get_tip());
}

/// Has `a` commit the tip of `main` for `branch`. `b` stores the entry, and does not learn of its commit.
fn commit_change_on_leader(cluster: &mut Cluster, branch: &str, ends_adoption: bool) {
    let change = BranchChange {
        policy: Default::default(),
        branch: branch.to_owned(),
        state: BranchState::Tip(cluster.get_tip('a').unwrap()),
        ends_adoption,
    };
    let consensus = &mut cluster.get_hub('a').consensus;
    consensus
        .propose(consensus.get_leadership().unwrap(), vec![change])
        .unwrap();
    cluster.poll_hub('a');
    cluster.deliver_matching(|packet| packet.to == 'b');
    cluster.deliver_matching(|packet| packet.to == 'a');
    cluster.network.clear();
}

#[test]
fn test_rebuild_does_not_adopt_the_forks_of_a_branch_with_a_policy_and_no_tip() {
    let mut cluster = Cluster::form_group("ab", 0);
    let change = BranchChange {
        policy: Policy::new(vec!["release".to_owned()], Vec::new()).unwrap(),
        branch: "release".to_owned(),
        state: BranchState::AwaitingFirstTip,
        ends_adoption: true,
    };
    let consensus = &mut cluster.get_hub('a').consensus;
    consensus
        .propose(consensus.get_leadership().unwrap(), vec![change])
        .unwrap();
    cluster.run_ticks("ab", 10);
    cluster.wipe_hub('a');
    cluster.rebuild_group();
    let leader = cluster.wait_for_leader("ab");
    assert_eq!(
        cluster.get_hub(leader).consensus.list_adopting_branches(),
        ["main"]
    );
}

#[test]
fn test_rebuild_keeps_only_the_unfinished_adoptions() {
    for (branch, ends_adoption, expected) in [
        ("stable", false, "release stable"),
        ("release", false, "release"),
        ("release", true, ""),
    ] {
        for is_applied in [false, true] {
            let mut cluster = Cluster::form_group("ab", 0);
            for (branch, ends_adoption) in [("main", true), ("release", false)] {
                commit_change_on_leader(&mut cluster, branch, ends_adoption);
                cluster.run_ticks("ab", 10);
            }
            commit_change_on_leader(&mut cluster, branch, ends_adoption);
            if is_applied {
                cluster.run_ticks("ab", 10);
            }
            for _ in 0..2 {
                cluster.wipe_hub('a');
                cluster.rebuild_group();
                let leader = cluster.wait_for_leader("ab");
                let branches = cluster.get_hub(leader).consensus.list_adopting_branches();
                assert_eq!(branches.join(" "), expected, "{branch}, {is_applied}");
            }
        }
    }
}

#[test]
fn test_later_restore_of_one_backup_has_a_higher_epoch_although_the_clock_stands_still() {
    let backup = Cluster::form_group("ab", 0).get_hub('a').store.clone();
    let epochs = Vec::from_iter((1..=8).map(|seed| {
        let mut cluster = Cluster::start_hubs("ab", seed);
        cluster.get_hub('b').store = backup.clone();
        cluster
            .update_membership(|membership| membership.min_epoch = FIRST_MIN_EPOCH + seed * 10_000);
        cluster.wait_for_leader("ab");
        cluster.get_status('a').epoch
    }));
    assert!(
        epochs.is_sorted(),
        "a later restore has a lower epoch: {epochs:?}"
    );
}

#[test]
fn test_restore_keeps_an_unfinished_adoption() {
    let mut original = Cluster::form_group("ab", 0);
    assert_eq!(
        original.get_hub('b').consensus.list_adopting_branches(),
        ["main"]
    );
    let mut cluster = Cluster::start_hubs("ab", 1);
    cluster.get_hub('b').store = original.get_hub('b').store.clone();
    cluster.update_membership(|membership| membership.min_epoch += 10_000);
    let leader = cluster.wait_for_leader("ab");
    assert_eq!(
        cluster.get_hub(leader).consensus.list_adopting_branches(),
        ["main"],
        "a restore drops an unfinished adoption"
    );
}

#[test]
fn test_new_hubs_form_no_group_without_a_command() {
    let mut cluster = Cluster::start_hubs("abc", 0);
    cluster.update_membership(|membership| membership.min_epoch = 0);
    cluster.assert_no_leader("abc");
    let status = cluster.get_status('b');
    assert!(status.needs_bootstrap && !status.needs_rebuild);
    cluster.update_membership(|membership| membership.min_epoch = 5000);
    cluster.assert_progress("abc");
    let status = cluster.get_status('b');
    assert!((5000..6000).contains(&status.epoch) && !status.needs_bootstrap);
}

#[test]
fn test_one_command_starts_no_second_group_although_nothing_has_landed() {
    let mut cluster = Cluster::start_hubs("ab", 0);
    cluster.wait_for_leader("ab");
    let store = cluster.get_hub('b').store.clone();
    assert_eq!(
        store.record.as_ref().unwrap().state,
        BranchState::AwaitingFirstTip
    );
    cluster.network.clear();
    cluster.wipe_hub('a');
    cluster.wipe_hub('b');
    cluster.get_hub('b').store = store;
    cluster.assert_no_leader("ab");
}
