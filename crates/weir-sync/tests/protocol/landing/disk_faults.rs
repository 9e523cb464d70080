//! Landings and pushes while the disks of hubs are slow, hung, unreadable or full.

use weir_consensus::Role;
use weir_format::Id;
use weir_sync::{ErrorCode, JobKind, NodeState};

use crate::support::{Cluster, make_blob, seconds};

impl Cluster {
    fn get_term(&self, hub: &str) -> u64 {
        self.get_status(hub).consensus.unwrap().term
    }

    fn count_leaders(&self) -> usize {
        let statuses = self.hubs.iter().map(|hub| self.get_status(&hub.name));
        let groups = statuses.filter_map(|status| status.consensus);
        groups.filter(|group| group.role == Role::Leader).count()
    }

    fn set_hung_jobs(&mut self, hubs: &[String], kind: Option<JobKind>) {
        for hub in hubs {
            self.network.get_node(hub).hung_job_kind = kind;
        }
    }

    /// Repeats the landing of `source` until it succeeds, while `hub` takes a push every 0.2 s.
    #[track_caller]
    fn land_during_pushes(&mut self, hub: &str, source: Id, timeout_seconds: f64) {
        let is_landed = self.try_landing_during_pushes(hub, source, timeout_seconds);
        assert!(is_landed, "{source} has not landed");
    }

    /// Like [`Self::land_during_pushes`], but returns false after `timeout_seconds`.
    #[track_caller]
    fn try_landing_during_pushes(&mut self, hub: &str, source: Id, timeout_seconds: f64) -> bool {
        let deadline = self.network.now + seconds(timeout_seconds);
        let mut request_id = self.begin_landing(hub, source);
        loop {
            if self.network.now >= deadline {
                return false;
            }
            let blob = make_blob(self.network.allocate_number(), 100);
            self.begin_hub_push(hub, &[blob]);
            self.run_for(seconds(0.2));
            match self.network.nodes[hub].replies.get(&request_id) {
                Some(Ok(_)) => break,
                Some(Err(_)) => request_id = self.begin_landing(hub, source),
                None => {}
            }
        }
        self.finish_landing(hub, request_id);
        true
    }
}

#[test]
fn hubs_on_equally_slow_disks_keep_their_leader() {
    for flush_seconds in [0.7, 1.0, 2.0, 4.0] {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let sources = [(); 5].map(|()| cluster.push_task("hub-a", root));
        for node in cluster.network.nodes.values_mut() {
            node.flush_time = seconds(flush_seconds);
        }
        let term = cluster.get_term("hub-a");
        for source in sources {
            cluster.land_during_pushes("hub-b", source, 15.0 * flush_seconds);
        }
        assert_eq!(cluster.get_term("hub-a"), term, "{flush_seconds} s");
    }
}

#[test]
fn leader_hands_over_if_its_disk_alone_is_slow() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    cluster.network.get_node(&leader).flush_time = seconds(1.0);
    cluster.land_during_pushes(&followers[0], source, 1.5);
    assert_ne!(cluster.find_roles(&followers[0]).0, leader);
}

#[test]
fn leader_is_replaced_if_its_disk_hangs_while_all_are_slow() {
    for kind in [JobKind::StoreFlush, JobKind::TipLogFlush] {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let (leader, followers) = cluster.find_roles("hub-a");
        let sources = [(); 2].map(|()| cluster.push_task(&leader, root));
        for node in cluster.network.nodes.values_mut() {
            node.flush_time = seconds(2.0);
        }
        cluster.land_during_pushes(&followers[0], sources[0], 30.0);
        cluster.network.get_node(&leader).hung_job_kind = Some(kind);
        cluster.land_during_pushes(&followers[0], sources[1], 60.0);
        cluster.wait_until(|cluster| cluster.find_roles(&followers[0]).0 != leader);
    }
}

#[test]
fn leader_hands_over_if_its_reads_hang_or_fail() {
    for is_hung in [true, false] {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let (leader, followers) = cluster.find_roles("hub-a");
        let source = cluster.push_task(&leader, root);
        let node = cluster.network.get_node(&leader);
        if is_hung {
            node.hung_job_kind = Some(JobKind::Background);
        } else {
            for name in weir_store::disk::Disk::list(&node.disk).unwrap() {
                node.disk.make_unreadable(&name, 0..usize::MAX).unwrap();
            }
            cluster.run_for(seconds(2.0));
        }
        cluster.land_during_pushes(&followers[0], source, 7.0);
        let (next_leader, _) = cluster.find_roles(&followers[0]);
        assert_ne!(next_leader, leader);

        // Once it can read again, it is the only hub that the next leader can hand over to.
        let node = cluster.network.get_node(&leader);
        node.hung_job_kind = None;
        node.disk.make_readable();
        cluster.set_hung_jobs(&followers, Some(JobKind::Background));
        cluster.wait_until(|cluster| cluster.find_roles(&leader).0 == leader);
    }
}

#[test]
fn leader_of_two_hubs_hands_over_if_its_reads_hang() {
    let (mut cluster, root) = Cluster::start_with_root(2);
    let (leader, _) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    cluster.network.get_node(&leader).hung_job_kind = Some(JobKind::Background);
    cluster.land_during_pushes(&leader, source, 7.0);
}

#[test]
fn leader_replaces_an_unreadable_checkpoint_and_keeps_leading() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let term = cluster.get_term(&leader);
    let disk = cluster.network.get_node(&leader).disk.clone();
    let read_checkpoint = || {
        let file = weir_store::disk::Disk::open(&disk, "checkpoint").unwrap();
        file.read_uncached_at(&mut [0], 0)
    };
    for _ in 0..2 {
        disk.make_unreadable("checkpoint", 0..512).unwrap();
        assert!(read_checkpoint().is_err());
        cluster.run_for(seconds(4.0));
        assert_eq!(cluster.get_term(&followers[0]), term);
        read_checkpoint().unwrap();
        let source = cluster.push_task(&leader, root);
        cluster.land(&leader, source);
    }
}

#[test]
fn landing_fails_and_no_hub_leads_while_a_majority_of_disks_hangs() {
    for kind in [JobKind::StoreFlush, JobKind::TipLogFlush] {
        let (mut cluster, root) = Cluster::start_with_root(5);
        let (leader, followers) = cluster.find_roles("hub-a");
        let source = cluster.push_task(&leader, root);
        cluster.set_hung_jobs(&followers[1..], Some(kind));
        let request_id = cluster.begin_landing(&followers[0], source);
        cluster.run_for(seconds(9.0));
        assert!(cluster.has_reply(&followers[0], request_id), "{kind:?}");
        let result = cluster.wait_for_reply(&followers[0], request_id);
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
        for _ in 0..100 {
            assert_eq!(cluster.count_leaders(), 0);
            cluster.run_for(seconds(0.1));
        }
        cluster.set_hung_jobs(&followers[1..], None);
        cluster.land_during_pushes(&followers[0], source, 3.0);
    }
}

#[test]
fn follower_whose_tip_log_hangs_says_so_and_forwards_landings() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let term = cluster.get_term(&leader);
    cluster.set_hung_jobs(&followers[..1], Some(JobKind::TipLogFlush));
    for _ in 0..3 {
        let source = cluster.push_task(&leader, root);
        cluster.land(&followers[0], source);
        cluster.run_for(seconds(4.0));
    }
    let group = cluster.get_status(&followers[0]).consensus.unwrap();
    assert!(group.flush_error.is_some());
    cluster.set_hung_jobs(&followers[..1], None);
    cluster.network.kill(&followers[1]);
    let source = cluster.push_task(&leader, root);
    cluster.land(&leader, source);
    assert_eq!(cluster.get_term(&leader), term);
}

#[test]
fn hub_is_isolated_while_the_disk_of_every_peer_hangs() {
    let (mut cluster, _) = Cluster::start_with_root(3);
    let peers = ["hub-b".to_owned(), "hub-c".to_owned()];
    for (index, expected) in [NodeState::Serving, NodeState::Isolated]
        .into_iter()
        .enumerate()
    {
        cluster.set_hung_jobs(&peers[..=index], Some(JobKind::StoreFlush));
        cluster.begin_hub_push("hub-a", &[make_blob(index as u64, 100)]);
        cluster.run_for(seconds(5.5));
        assert_eq!(cluster.get_status("hub-a").state, expected);
    }
    cluster.set_hung_jobs(&peers[..1], None);
    cluster.run_for(seconds(0.5));
    cluster.push_to_hub("hub-a", &[make_blob(2, 100)]).unwrap();
}

#[test]
fn landing_fails_and_tips_are_confirmed_while_a_majority_of_disks_is_full() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    for hub in &followers {
        cluster.network.get_node(hub).disk.set_capacity(Some(0));
    }
    cluster.begin_hub_push(&leader, &[make_blob(0, 60_000), make_blob(1, 60_000)]);
    for hub in &followers {
        cluster.wait_for_state(hub, NodeState::DiskFull);
    }
    for timeout_seconds in [7.5, 2.5] {
        let request_id = cluster.begin_landing(&leader, source);
        cluster.run_for(seconds(timeout_seconds));
        assert!(cluster.has_reply(&leader, request_id));
        let result = cluster.wait_for_reply(&leader, request_id);
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
    }
    assert_eq!(cluster.confirm_tip(&leader), Ok(Some(root)));
    cluster
        .network
        .get_node(&followers[0])
        .disk
        .set_capacity(None);
    cluster.land_during_pushes(&leader, source, 3.0);
}

#[test]
fn landing_succeeds_while_flushes_exceed_the_stall_timeout() {
    for (hub_count, flush_seconds) in [(3, 5.0), (3, 6.0), (5, 6.0), (3, 15.0)] {
        let (mut cluster, root) = Cluster::start_with_root(hub_count);
        let sources = [(); 3].map(|()| cluster.push_task("hub-a", root));
        for node in cluster.network.nodes.values_mut() {
            node.flush_time = seconds(flush_seconds);
        }
        cluster.land_during_pushes("hub-b", sources[0], 30.0 * flush_seconds);
        let term = cluster.get_term("hub-b");
        cluster.run_for(seconds(10.0 * flush_seconds));
        cluster.land_during_pushes("hub-b", sources[1], 15.0 * flush_seconds);
        assert_eq!(cluster.get_term("hub-b"), term, "{flush_seconds} s");
        let (leader, followers) = cluster.find_roles("hub-b");
        cluster.network.kill(&leader);
        cluster.land_during_pushes(&followers[0], sources[2], 30.0 * flush_seconds);
    }
}

#[test]
fn landing_succeeds_although_one_of_its_reads_never_returns() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    cluster.network.get_node(&leader).hung_job_kind = Some(JobKind::Background);
    cluster.begin_landing(&leader, source);
    cluster.run_for(seconds(0.005));
    let node = cluster.network.get_node(&leader);
    assert_eq!(node.drop_jobs(JobKind::Background), 1);
    node.hung_job_kind = None;
    cluster.land_during_pushes(&followers[0], source, 120.0);
}

#[test]
fn landing_through_a_hub_that_cannot_store_the_tip_fails_retryably() {
    for is_full in [true, false] {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let (leader, followers) = cluster.find_roles("hub-a");
        let source = cluster.push_task(&leader, root);
        let node = cluster.network.get_node(&followers[0]);
        if is_full {
            node.disk.set_capacity(Some(0));
            cluster.begin_hub_push(&leader, &[make_blob(0, 60_000), make_blob(1, 60_000)]);
            cluster.wait_for_state(&followers[0], NodeState::DiskFull);
        } else {
            node.hung_job_kind = Some(JobKind::StoreFlush);
        }
        let request_id = cluster.begin_landing(&followers[0], source);
        cluster.run_for(seconds(if is_full { 2.0 } else { 5.5 }));
        assert!(cluster.has_reply(&followers[0], request_id), "{is_full}");
        let result = cluster.wait_for_reply(&followers[0], request_id);
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
        cluster.land_during_pushes(&followers[1], source, 1.0);
    }
}
