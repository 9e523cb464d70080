//! Landings across changes of leader.

use std::time::Duration;

use weir_sync::{ErrorCode, JobKind, NodeState};

use crate::support::{Cluster, seconds};

/// The leader fails at each instant of a landing: before the merge, with an unflushed manifest, with an uncommitted
/// entry, before the answer, and before it closes the source.
#[test]
fn landing_happens_once_and_its_source_is_closed_whenever_the_leader_fails() {
    let mut repeated_count = 0;
    for (step_count, is_killed) in (0..36).flat_map(|count| [(count, false), (count, true)]) {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let (leader, followers) = cluster.find_roles("hub-a");
        let source = cluster.push_task(&leader, root);
        let request_id = cluster.begin_landing(&followers[0], source);
        cluster.run_for(Duration::from_micros(250) * step_count);
        if is_killed {
            cluster.network.kill(&leader);
        } else {
            cluster.isolate(&leader, &followers);
        }
        let start_time = cluster.network.now;
        let (landing, already_landed) = cluster.finish_landing(&followers[0], request_id);
        assert!(cluster.network.now - start_time < seconds(1.0));
        repeated_count += u32::from(already_landed);
        assert_eq!(cluster.list_parents(&followers[0], landing), [root, source]);
        let closing_time =
            cluster.wait_until(|cluster| cluster.list_open_heads(&followers[1]) == [landing]);
        assert!(closing_time < seconds(2.0));

        if is_killed {
            cluster.start_hub(&leader);
        }
        cluster.network.blocked.clear();
        cluster.run_for(seconds(2.0));
        assert_eq!(cluster.confirm_tip(&leader), Ok(Some(landing)));
        assert_eq!(cluster.list_open_heads(&leader), [landing]);
    }
    assert!(
        repeated_count > 0,
        "no failure fell between a commit and its answer"
    );
}

#[test]
fn deposed_leader_acknowledges_nothing_although_another_entry_commits_at_its_index() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let sources = [(); 4].map(|()| cluster.push_task(&leader, root));
    let last_index = cluster.get_status(&leader).consensus.unwrap().last_index;
    let first_request = cluster.begin_landing(&leader, sources[0]);
    cluster.wait_until(|cluster| {
        cluster.get_status(&leader).consensus.unwrap().last_index > last_index
    });
    cluster.isolate(&leader, &followers);
    let proposal = cluster.list_open_heads(&leader)[0];
    assert_eq!(cluster.list_parents(&leader, proposal), [root, sources[0]]);
    // This source is an ancestor of the proposal only.
    let repeated_request = cluster.begin_landing(&leader, sources[0]);
    cluster.run_for(seconds(0.05));
    cluster.network.get_node(&leader).is_paused = true;

    for source in &sources[1..] {
        cluster.land(&followers[0], *source);
    }
    let tip = cluster.get_shown_tip(&followers[0]).unwrap();
    assert!(
        !cluster.has_reply(&leader, first_request) && !cluster.has_reply(&leader, repeated_request)
    );
    cluster.network.get_node(&leader).is_paused = false;
    cluster.network.blocked.clear();
    let (landing, _) = cluster.finish_landing(&leader, first_request);
    assert_eq!(cluster.list_parents(&leader, landing), [tip, sources[0]]);
    assert_eq!(
        cluster.finish_landing(&leader, repeated_request),
        (landing, true)
    );
    cluster.run_for(seconds(1.0));
    assert_eq!(cluster.list_open_heads(&followers[0]), [landing]);
}

#[test]
fn tip_whose_only_child_was_closed_is_no_head_and_still_takes_landings() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    let request_id = cluster.begin_landing(&leader, source);
    cluster.wait_until(|cluster| !cluster.list_open_heads(&leader).contains(&root));
    cluster.isolate(&leader, &followers);
    assert_eq!(
        cluster
            .wait_for_reply(&leader, request_id)
            .unwrap_err()
            .code,
        ErrorCode::Unavailable
    );
    // Nobody who has seen no later term commit may close the proposal.
    assert_eq!(cluster.list_open_heads(&leader).len(), 2);
    assert_eq!(cluster.confirm_tip(&followers[0]), Ok(Some(root)));

    cluster.network.blocked.clear();
    cluster.run_for(seconds(1.0));
    assert_eq!(cluster.list_open_heads(&leader), [source]);
    assert_eq!(cluster.confirm_tip(&leader), Ok(Some(root)));
    let (landing, already_landed) = cluster.land(&leader, source);
    assert_eq!(
        (cluster.list_parents(&leader, landing), already_landed),
        (vec![root, source], false)
    );
}

#[test]
fn leader_whose_disk_hangs_hands_over() {
    for kind in [JobKind::StoreFlush, JobKind::TipLogFlush] {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let (leader, followers) = cluster.find_roles("hub-a");
        let source = cluster.push_task(&leader, root);
        cluster.network.get_node(&leader).hung_job_kind = Some(kind);
        let start_time = cluster.network.now;
        cluster.land(&followers[0], source);
        assert!(
            cluster.network.now - start_time < seconds(1.0),
            "{:?}",
            cluster.network.now - start_time
        );
        cluster.run_for(seconds(2.0));
        assert_ne!(cluster.find_roles(&followers[0]).0, leader);
    }
}

#[test]
fn voter_stores_no_entry_whose_manifest_is_not_visible_there() {
    let (mut cluster, root) = Cluster::start_with_root(2);
    let (leader, followers) = cluster.find_roles("hub-a");
    for hub in [&leader, &followers[0]] {
        let source = cluster.push_task(&leader, root);
        cluster.run_for(seconds(0.5));
        let last_index = cluster.get_status(hub).consensus.unwrap().last_index;
        cluster.network.get_node(hub).hung_job_kind = Some(JobKind::StoreFlush);
        let request_id = cluster.begin_landing(&leader, source);
        cluster.run_for(seconds(0.3));
        assert_eq!(
            cluster.get_status(hub).consensus.unwrap().last_index,
            last_index
        );
        assert!(!cluster.has_reply(&leader, request_id));
        cluster.network.get_node(hub).hung_job_kind = None;
        cluster.finish_landing(&leader, request_id);
    }
}

#[test]
fn hub_that_waits_for_every_peer_neither_leads_nor_stops_landings() {
    let (mut cluster, root) = Cluster::start_with_root(6);
    let (leader, others) = cluster.find_roles("hub-a");
    cluster.network.kill(&others[4]);
    cluster.restart_with_empty_disk(&leader);
    for _ in 0..4 {
        cluster.run_for(seconds(3.0));
        let (next_leader, mut followers) = cluster.find_roles(&others[0]);
        assert_ne!(next_leader, leader);
        cluster.isolate(&next_leader, &followers);
        followers.retain(|hub| *hub != leader && *hub != others[4]);
        let source = cluster.push_task(&followers[0], root);
        cluster.land(&followers[0], source);
        cluster.network.blocked.clear();
    }
    assert_eq!(cluster.get_status(&leader).state, NodeState::Recovering);
}

#[test]
fn source_that_landed_inside_another_is_closed_although_the_leader_dies_with_its_answer() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let inner = cluster.push_task(&leader, root);
    let outer = cluster.push_task(&leader, inner);
    let (landing, _) = cluster.land(&leader, outer);
    assert_eq!(cluster.land(&leader, inner), (landing, true));
    cluster.network.kill(&leader);
    cluster.run_for(seconds(2.0));
    assert_eq!(cluster.list_open_heads(&followers[0]), [landing]);
}

#[test]
fn leader_that_found_no_successor_finishes_the_landing_that_it_had_written() {
    let (mut cluster, root) = Cluster::start_with_root(2);
    let (leader, followers) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    let term = cluster.get_status(&leader).consensus.unwrap().term;
    // The follower cannot lead either, once one of its flushes is overdue.
    cluster.network.get_node(&followers[0]).hung_job_kind = Some(JobKind::StoreFlush);
    let [blob, _] = cluster.make_task(root, 100);
    cluster.begin_hub_push(&leader, &[blob]);
    cluster.run_for(seconds(1.0));
    let request_id = cluster.begin_landing(&leader, source);
    for kind in [Some(JobKind::StoreFlush), None] {
        for hub in [&followers[0], &leader] {
            cluster.network.get_node(hub).hung_job_kind = kind;
        }
        cluster.run_for(seconds(4.0));
        assert!(cluster.wait_for_reply(&leader, request_id).is_err());
    }
    assert_eq!(cluster.get_status(&leader).consensus.unwrap().term, term);
    let tip = cluster.confirm_tip(&leader).unwrap().unwrap();
    assert_eq!(cluster.list_open_heads(&leader), [tip]);
}

#[test]
fn voter_whose_connections_to_the_leader_were_reset_votes_when_the_leader_dies() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    cluster
        .network
        .reset_connections_between(&followers[0], &leader);
    cluster.run_for(seconds(0.01));
    cluster.partition(&followers[0], &[&leader]);
    cluster.run_for(seconds(15.0));
    cluster.network.kill(&leader);
    let request_id = cluster.begin_landing(&followers[0], source);
    let (landing, _) = cluster.finish_landing(&followers[0], request_id);
    assert_eq!(cluster.list_parents(&followers[0], landing), [root, source]);
}
