//! Durability, compaction and damage of the log file.

use weir_consensus::Role;
use weir_store::disk::DiskOperation;

use crate::cluster::Cluster;

#[test]
fn test_proposals_during_a_flush_share_the_next_one() {
    let mut cluster = Cluster::form_group("ab", 0);
    let committed_tip = cluster.get_tip('a');
    for name in ['a', 'b'] {
        cluster.get_hub(name).holds_flushes = true;
        cluster.get_hub(name).flush_count = 0;
    }
    let mut tips = Vec::new();
    for _ in 0..200 {
        tips.push(cluster.propose_tip('a'));
        cluster.deliver_within("ab");
    }
    for (name, expected_tip) in [('a', committed_tip), ('b', tips.pop())] {
        cluster.get_hub(name).holds_flushes = false;
        cluster.finish_flush(name);
        cluster.deliver_within("ab");
        assert_eq!(cluster.get_tip('a'), expected_tip);
        assert_eq!(cluster.get_hub(name).flush_count, 2);
    }
}

#[test]
fn test_file_stays_small_and_keeps_every_commit_through_a_power_loss() {
    let mut cluster = Cluster::form_group("ab", 0);
    for _ in 0..1000 {
        cluster.propose_tip('a');
        cluster.deliver_within("ab");
    }
    let tip = cluster.get_tip('a');
    assert!(cluster.get_hub('a').disk.get_used_bytes() < 4096);
    cluster.restart_hub('a');
    cluster.restart_hub('b');
    let leader = cluster.wait_for_leader("ab");
    assert_eq!(cluster.get_tip(leader), tip);
}

#[test]
fn test_entry_whose_fsync_failed_is_acknowledged_only_once_it_is_durable() {
    for seed in 0..20 {
        let mut cluster = Cluster::form_group("ab", seed);
        cluster.get_hub('b').disk.fail_next(DiskOperation::Sync);
        let tip = cluster.propose_tip('a');
        cluster.deliver_within("ab");
        assert_ne!(cluster.get_tip('a'), Some(tip));
        cluster.run_until("ab", |cluster| cluster.get_tip('a') == Some(tip));
        cluster.restart_hub('b');
        assert_eq!(
            cluster.get_status('b').last_index,
            cluster.get_status('a').last_index
        );
    }
}

#[test]
fn test_damage_to_any_byte_loses_no_entry_unnoticed() {
    let mut cluster = Cluster::form_group("abc", 0);
    cluster.run_ticks("abc", 40);
    let last_index = cluster.get_status('b').last_index;
    let image = cluster.copy_disk('b');
    let mut detected_count = 0;
    for offset in (0..cluster.get_hub('b').disk.get_used_bytes()).rev() {
        cluster.restore_hub('b', &image.flip_bit(offset));
        let status = cluster.get_status('b');
        if status.role == Role::Joining {
            detected_count += 1;
        } else {
            assert_eq!(status.last_index, last_index, "offset {offset}");
        }
    }
    assert!(detected_count > 100);
    cluster.network.clear();
    cluster.wait_for_voters("abc", "abc");
    cluster.assert_progress("abc");
}

#[test]
fn test_hub_with_an_unreadable_log_joins_under_a_new_id() {
    let mut cluster = Cluster::form_group("abc", 0);
    let disk = cluster.get_hub('b').disk.clone();
    disk.make_unreadable(weir_consensus::LOG_FILE_NAME, 0..512)
        .unwrap();
    cluster.restart_hub('b');
    assert_eq!(cluster.get_status('b').role, Role::Joining);
    cluster.wait_for_voters("abc", "abc");
    cluster.assert_progress("abc");
}

#[test]
fn test_copy_of_another_hubs_log_is_not_used() {
    let mut cluster = Cluster::form_group("abc", 0);
    let image = cluster.copy_disk('a');
    cluster.restore_hub('b', &image);
    assert_eq!(cluster.get_status('b').role, Role::Joining);
    cluster.assert_progress("abc");
}
