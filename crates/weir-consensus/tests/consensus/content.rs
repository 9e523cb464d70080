//! I10: no hub stores an entry or snapshot before its manifests are visible there.

use weir_consensus::MessageKind;

use crate::cluster::Cluster;

#[test]
fn test_entry_commits_only_once_its_manifest_is_visible_on_a_majority() {
    let mut cluster = Cluster::form_group("abc", 0);
    let before = cluster.get_status('b');
    let tip = cluster.propose_tip('a');
    let later_tip = cluster.propose_tip('a');
    for name in ['b', 'c'] {
        cluster.get_hub(name).store.missing_manifests.insert(tip);
    }
    let read_id = cluster.start_read('a').unwrap();
    cluster.run_ticks("abc", 100);
    assert_eq!(cluster.get_status('b'), before);
    assert_eq!(cluster.get_status('a').commit_index, before.commit_index);
    assert_eq!(cluster.read_results.get(&read_id), Some(&true));
    assert_eq!(cluster.get_hub('b').requested_manifests, [tip].into());

    cluster.get_hub('b').store.missing_manifests.clear();
    cluster.poll_hub('b');
    cluster.deliver_within("abc");
    assert_eq!(cluster.get_tip('a'), Some(later_tip));
    assert_eq!(cluster.get_status('c').last_index, before.last_index);
}

#[test]
fn test_delayed_entry_of_a_dead_leader_does_not_block_the_next_term() {
    let mut cluster = Cluster::form_group("abc", 0);
    let tip = cluster.propose_tip('a');
    for name in ['b', 'c'] {
        cluster.get_hub(name).store.missing_manifests.insert(tip);
    }
    cluster.deliver_within("abc");
    cluster.assert_progress("bc");
    assert!(!cluster.is_ancestor(tip, cluster.get_tip('b').unwrap()));
}

#[test]
fn test_snapshot_waits_for_its_tips_and_survives_a_restart() {
    let mut cluster = Cluster::form_group("abc", 0);
    let last_index = cluster.get_status('c').last_index;
    for _ in 0..50 {
        cluster.propose_tip('a');
        cluster.deliver_within("ab");
    }
    cluster.network.clear();
    cluster.sent_kinds.clear();
    let tip = cluster.get_tip('a').unwrap();
    cluster.get_hub('c').store.missing_manifests.insert(tip);
    cluster.run_ticks("abc", 40);
    assert!(cluster.sent_kinds.contains(&MessageKind::Snapshot));
    assert_eq!(cluster.get_status('c').last_index, last_index);

    cluster.get_hub('c').store.missing_manifests.clear();
    cluster.poll_hub('c');
    assert_eq!(
        cluster
            .get_hub('c')
            .store
            .record
            .as_ref()
            .unwrap()
            .get_tip(),
        Some(tip)
    );
    cluster.restart_hub('c');
    assert_eq!(cluster.get_tip('c'), Some(tip));
}

#[test]
fn test_lost_snapshot_is_sent_again() {
    let mut cluster = Cluster::form_group("abc", 0);
    for _ in 0..50 {
        cluster.propose_tip('a');
        cluster.deliver_within("ab");
    }
    cluster.network.clear();
    cluster.run_ticks("a", 3);
    cluster.deliver_matching(|packet| packet.kind != MessageKind::Snapshot);
    assert_eq!(std::mem::take(&mut cluster.network).len(), 1);
    assert_eq!(cluster.assert_progress("abc"), 'a');
}
