//! Leaders that a majority hears, and whose links are broken, lossy or long.

use std::time::Duration;

use weir_format::Id;
use weir_sync::JobKind;

use crate::support::{Cluster, seconds};

/// Hubs whose leader has led for a while.
struct Fixture {
    cluster: Cluster,
    root: Id,
    leader: String,
    /// The voters first.
    others: Vec<String>,
}

impl Fixture {
    fn start(hub_count: u8) -> Self {
        let (mut cluster, root) = Cluster::start_with_root(hub_count);
        cluster.run_for(seconds(3.0));
        let (leader, others) = cluster.find_roles("hub-a");
        Self {
            cluster,
            root,
            leader,
            others,
        }
    }

    fn get_term(&self, hub: &str) -> u64 {
        self.cluster.get_status(hub).consensus.unwrap().term
    }

    /// Lands tasks through `hub`, one after another, for `duration`. Returns the latency of each.
    fn time_landings(&mut self, hub: &str, duration: f64) -> Vec<Duration> {
        let cluster = &mut self.cluster;
        let end_time = cluster.network.now + seconds(duration);
        let mut latencies = Vec::new();
        while cluster.network.now < end_time {
            let source = cluster.push_task(hub, self.root);
            let start_time = cluster.network.now;
            cluster.land(hub, source);
            latencies.push(cluster.network.now - start_time);
            cluster.run_for(seconds(0.2));
        }
        latencies
    }

    /// Checks the landings through the last hub in the 10 s after a fault, which one transfer must end.
    fn check_transfer(&mut self, max_latency: f64) {
        let hub = self.others.last().unwrap().clone();
        let term = self.get_term(&hub);
        let latencies = self.time_landings(&hub, 10.0);
        println!("{latencies:?}");
        assert!(
            latencies
                .iter()
                .all(|&latency| latency < seconds(max_latency))
        );
        assert!(
            latencies[10..]
                .iter()
                .all(|&latency| latency < seconds(0.05))
        );
        assert_ne!(self.cluster.find_roles(&hub).0, self.leader);
        assert_eq!(self.get_term(&hub), term + 1);
    }
}

#[test]
fn a_hub_that_is_cut_off_only_from_the_leader_lands() {
    for hub_count in [3, 5, 12] {
        let mut fixture = Fixture::start(hub_count);
        let hub = fixture.others.last().unwrap();
        fixture.cluster.partition(hub, &[&fixture.leader]);
        fixture.check_transfer(1.0);
    }
}

#[test]
fn a_leader_whose_link_fails_in_one_direction_transfers() {
    for is_outbound in [false, true] {
        let mut fixture = Fixture::start(7);
        let mut direction = [
            fixture.others.last().unwrap().clone(),
            fixture.leader.clone(),
        ];
        if is_outbound {
            direction.reverse();
        }
        fixture.cluster.network.blocked.insert(direction.into());
        fixture.check_transfer(1.0);
    }
}

#[test]
fn a_leader_that_is_cut_off_from_all_learners_or_two_voters_transfers() {
    for cut_indexes in [4..11, 0..2] {
        let mut fixture = Fixture::start(12);
        let hubs = &fixture.others[cut_indexes];
        fixture.cluster.isolate(&fixture.leader, hubs);
        fixture.check_transfer(1.0);
    }
}

#[test]
fn a_distant_leader_transfers() {
    let mut fixture = Fixture::start(7);
    fixture
        .cluster
        .network
        .get_node(&fixture.leader)
        .added_latency = seconds(0.125);
    fixture.check_transfer(1.0);
}

#[test]
fn a_lossy_leader_transfers() {
    let mut fixture = Fixture::start(7);
    fixture
        .cluster
        .network
        .get_node(&fixture.leader)
        .loss_probability = 0.05;
    fixture.check_transfer(1.0);
}

#[test]
fn a_leader_stays_if_no_voter_has_better_links() {
    type InjectFault = fn(&mut Cluster, &str);
    let faults: [InjectFault; 5] = [
        |cluster, hub| cluster.network.kill(hub),
        |cluster, hub| cluster.network.get_node(hub).is_paused = true,
        |cluster, hub| cluster.network.get_node(hub).added_latency = seconds(0.125),
        |cluster, hub| cluster.network.get_node(hub).loss_probability = 0.05,
        |cluster, _| cluster.network.added_latency = seconds(0.05),
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let mut fixture = Fixture::start(5);
        let term = fixture.get_term(&fixture.leader);
        inject_fault(&mut fixture.cluster, &fixture.others[0]);
        fixture.time_landings(&fixture.leader.clone(), 20.0);
        assert_eq!(fixture.get_term(&fixture.leader), term, "fault {index}");
    }
}

#[test]
fn a_slow_leader_with_a_long_queue_stays() {
    let Fixture {
        mut cluster,
        root,
        leader,
        ..
    } = Fixture::start(3);
    let sources = [(); 128].map(|()| cluster.push_task(&leader, root));
    cluster.network.get_node(&leader).hung_job_kind = Some(JobKind::Background);
    for source in sources {
        cluster.begin_landing(&leader, source);
    }
    cluster.network.get_node(&leader).added_latency = seconds(0.05);
    cluster.run_for(seconds(5.0));
    assert_eq!(cluster.find_roles(&leader).0, leader);
}

#[test]
fn slowness_that_follows_the_leadership_causes_few_transfers() {
    let mut fixture = Fixture::start(5);
    let hubs = [&fixture.others[..], &[fixture.leader.clone()]].concat();
    let term = fixture.get_term(&fixture.leader);
    for _ in 0..600 {
        let (leader, _) = fixture.cluster.find_roles("hub-a");
        for hub in &hubs {
            let latency = seconds(if *hub == leader { 0.05 } else { 0.0 });
            fixture.cluster.network.get_node(hub).added_latency = latency;
        }
        fixture.cluster.run_for(seconds(0.1));
    }
    let transfer_count = fixture.get_term("hub-a") - term;
    assert!(
        (1..=6).contains(&transfer_count),
        "{transfer_count} transfers"
    );
}

#[test]
fn a_leader_stays_when_a_voter_and_a_learner_stall_together() {
    for offset_index in 0..8 {
        let mut fixture = Fixture::start(7);
        let term = fixture.get_term(&fixture.leader);
        let cluster = &mut fixture.cluster;
        let mut run_with_paused_hubs = |indexes: &[usize], duration| {
            for (index, hub) in fixture.others.iter().enumerate() {
                cluster.network.get_node(hub).is_paused = indexes.contains(&index);
            }
            cluster.run_for(seconds(duration));
        };
        // The first stall makes the voters report.
        run_with_paused_hubs(&[4], 0.3);
        run_with_paused_hubs(&[], 0.5 + 0.05 * offset_index as f64);
        run_with_paused_hubs(&[0, 5], 0.8);
        run_with_paused_hubs(&[], 2.0);
        assert_eq!(fixture.get_term(&fixture.leader), term, "{offset_index}");
    }
}

#[test]
fn a_leader_stays_when_a_voter_resumes_before_a_hub_that_stalled_with_it() {
    for offset_index in 0..8 {
        let mut fixture = Fixture::start(7);
        let term = fixture.get_term(&fixture.leader);
        let cluster = &mut fixture.cluster;
        let mut run_with_paused_hubs = |indexes: &[usize], duration| {
            for (index, hub) in fixture.others.iter().enumerate() {
                cluster.network.get_node(hub).is_paused = indexes.contains(&index);
            }
            cluster.run_for(seconds(duration));
        };
        // The first stall makes the voters report.
        run_with_paused_hubs(&[4], 0.3);
        run_with_paused_hubs(&[], 0.5);
        run_with_paused_hubs(&[0, 5], 0.4 + 0.03 * offset_index as f64);
        run_with_paused_hubs(&[5], 0.4);
        run_with_paused_hubs(&[], 2.0);
        assert_eq!(fixture.get_term(&fixture.leader), term, "{offset_index}");
    }
}
