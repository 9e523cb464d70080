//! Seeded schedules with every fault that P6 tolerates.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_consensus::{MAX_VOTER_COUNT, Role, get_message_kind};
use weir_store::disk::DiskOperation;

use crate::cluster::{Cluster, DiskImage, TICK};

const STEP_COUNT: usize = 6000;
/// The schedules from this seed on also have exits.
const FIRST_EXIT_SEED: u64 = 1_000_000;
/// The schedules from this seed on have at least four hubs, of which several restart while one is silent.
const FIRST_SILENCE_SEED: u64 = 2_000_000;

struct Schedule {
    cluster: Cluster,
    /// A bit for each hub, which says on which side of the partition it is.
    sides: u128,
    images: BTreeMap<char, Vec<DiskImage>>,
    /// The last hub that lost data. No other may until the group has recovered from that.
    damaged_hub: Option<char>,
    /// Whether the schedule also loses disks and changes members. Otherwise no rebuild is ever needed.
    changes_nodes: bool,
    unused_names: Vec<char>,
    /// Whether a hub that is cut off, and restarted, is reported to have exited.
    reports_exits: bool,
    restarts_beside_silent_hub: bool,
}

impl Schedule {
    fn new(seed: u64) -> Self {
        let restarts_beside_silent_hub = seed >= FIRST_SILENCE_SEED;
        let hub_count = if restarts_beside_silent_hub {
            4 + seed % 3
        } else {
            2 + seed % 5
        };
        let (names, unused_names) = "bcdefgahij".split_at(hub_count as usize);
        Self {
            cluster: Cluster::start_hubs(names, seed),
            sides: 0,
            images: BTreeMap::new(),
            damaged_hub: None,
            changes_nodes: seed % 2 == 1,
            unused_names: unused_names.chars().collect(),
            reports_exits: seed >= FIRST_EXIT_SEED && !restarts_beside_silent_hub,
            restarts_beside_silent_hub,
        }
    }

    fn run_step(&mut self) {
        let cluster = &mut self.cluster;
        let name = *cluster.hubs.keys().choose(&mut cluster.random).unwrap();
        let is_rare = cluster.random.random_ratio(1, 4);
        match cluster.random.random_range(0..2000) {
            0..4 => self.sides = cluster.random.random(),
            4..8 if self.reports_exits => {
                self.sides = 1 << name as u32;
                cluster.restart_hub(name);
                cluster.report_exit(name);
                let others: String = cluster
                    .hubs
                    .keys()
                    .filter(|&&other| other != name)
                    .collect();
                let tick_count = cluster.random.random_range(35..70);
                cluster.run_ticks(&others, tick_count);
            }
            4..8 if self.restarts_beside_silent_hub => self.restart_beside(name),
            4..8 => self.sides ^= 1 << name as u32,
            8..20 => self.sides = 0,
            20..30 if self.changes_nodes || !cluster.commits.is_empty() => self.copy_disk(name),
            30..32 => cluster.restart_hub(name),
            32..38 => self.lose_data(name, is_rare),
            38..40 if self.changes_nodes => self.change_members(name),
            40..50 => cluster.get_hub(name).consensus.set_serving(!is_rare),
            50..60 => cluster.get_hub(name).holds_flushes = !is_rare,
            60..62 => cluster.get_hub(name).disk.fail_next(DiskOperation::Sync),
            62..64 => cluster.get_hub(name).disk.fail_next(DiskOperation::Write),
            64..70 => {
                for _ in 0..12 {
                    cluster.advance_clock(name, TICK);
                }
            }
            70..72 => {
                let names: String = cluster.hubs.keys().collect();
                cluster.run_ticks(&names, 30);
            }
            72..140 => cluster.get_hub(name).store.missing_manifests.clear(),
            140..220 => self.propose_tip(name),
            220..250 => {
                cluster.start_read(name);
            }
            250..500 => cluster.advance_clock(name, TICK),
            500..700 => cluster.finish_flush(name),
            _ => self.deliver_packet(),
        }
    }

    /// Cuts `silent_hub` off, restarts some others, rolls one back, and runs them until about the end of their rounds.
    fn restart_beside(&mut self, silent_hub: char) {
        self.sides = 1 << silent_hub as u32;
        let names = self.cluster.hubs.keys();
        let others: String = names.filter(|&&name| name != silent_hub).collect();
        if let Some(name) = others.chars().choose(&mut self.cluster.random) {
            self.lose_data(name, false);
        }
        let cluster = &mut self.cluster;
        for name in others.chars() {
            if cluster.random.random_ratio(2, 3) {
                cluster.restart_hub(name);
            }
        }
        let tick_count = cluster.random.random_range(45..80);
        cluster.run_ticks(&others, tick_count);
    }

    fn copy_disk(&mut self, name: char) {
        if self.changes_nodes || self.cluster.hubs[&name].store.record.is_some() {
            let image = self.cluster.copy_disk(name);
            self.images.entry(name).or_default().push(image);
        }
    }

    fn propose_tip(&mut self, name: char) {
        let cluster = &mut self.cluster;
        let Some(tip) = cluster.stage_tip(name) else {
            return;
        };
        for (&other, hub) in &mut cluster.hubs {
            if other != name && cluster.random.random_ratio(1, 8) {
                hub.store.missing_manifests.insert(tip);
            }
        }
        if cluster.random.random() {
            cluster.poll_hub(name);
        }
    }

    fn deliver_packet(&mut self) {
        let Cluster {
            network, random, ..
        } = &mut self.cluster;
        let is_deliverable = |&index: &usize| {
            let packet = &network[index];
            (self.sides >> packet.from as u32 ^ self.sides >> packet.to as u32) & 1 == 0
        };
        let first_index = if random.random() {
            0
        } else {
            random.random_range(0..=network.len())
        };
        let Some(index) = (first_index..network.len()).find(is_deliverable) else {
            return;
        };
        let packet = network.remove(index);
        match random.random_range(0..40) {
            0 => return,
            1 => network.push(packet.clone()),
            _ => {}
        }
        self.cluster.deliver_packet(&packet);
    }

    /// Whether every member follows one leader with its whole log, in a configuration that needs no change.
    fn is_stable(cluster: &Cluster) -> bool {
        let members = cluster.list_members();
        let Some(leader) = cluster.find_leader(&members) else {
            return false;
        };
        let expected = cluster.get_status(leader);
        let statuses: Vec<_> = members
            .chars()
            .map(|name| cluster.get_status(name))
            .collect();
        let voters = statuses
            .iter()
            .filter(|status| status.role != Role::Learner);
        voters.count() == members.len().min(MAX_VOTER_COUNT)
            && expected
                .required_reporters
                .iter()
                .all(|name| members.contains(name))
            && statuses.iter().all(|status| {
                status.has_reached_bound
                    && !status.is_reconfiguring
                    && (status.epoch, status.term) == (expected.epoch, expected.term)
                    && status.commit_index == expected.last_index
            })
    }

    fn lose_data(&mut self, name: char, is_wiped: bool) {
        let cluster = &mut self.cluster;
        let has_recovered = if self.changes_nodes {
            Self::is_stable(cluster)
        } else {
            self.damaged_hub
                .is_some_and(|hub| cluster.get_status(hub).has_reached_bound)
        };
        if self.damaged_hub.is_some_and(|hub| hub != name) && !has_recovered {
            return;
        }
        self.damaged_hub = Some(name);
        if is_wiped && self.changes_nodes {
            cluster.wipe_hub(name);
        } else if let Some(images) = self.images.get(&name) {
            let image = images.choose(&mut cluster.random).unwrap();
            cluster.restore_hub(name, image);
        }
    }

    fn change_members(&mut self, name: char) {
        let cluster = &mut self.cluster;
        let members = cluster.list_members();
        if !members.contains(name) {
            if Self::is_stable(cluster) {
                cluster.revoke_hub(name);
                self.damaged_hub = None;
            }
        } else if members.len() > 2 && cluster.random.random() {
            cluster.remove_hub(name);
        } else if let Some(name) = self.unused_names.pop() {
            cluster.add_hub(name);
        }
    }

    /// Ends all faults, and checks that the members commit again. Returns whether that took a rebuild.
    fn assert_recovery(&mut self) -> bool {
        let cluster = &mut self.cluster;
        for hub in cluster.hubs.values_mut() {
            hub.holds_flushes = false;
            hub.store.missing_manifests.clear();
            hub.disk.clear_failures();
            hub.consensus.set_serving(true);
            for name in 'a'..='j' {
                hub.consensus.handle_connect(&name.to_string());
            }
        }
        let names: String = cluster.hubs.keys().collect();
        cluster.run_ticks(&names, 80);
        let needs_rebuild = |cluster: &Cluster| {
            names
                .chars()
                .any(|name| cluster.get_status(name).needs_rebuild)
        };
        cluster.run_until(&names, |cluster| {
            Self::is_stable(cluster) || needs_rebuild(cluster)
        });
        let is_rebuilt = !Self::is_stable(cluster) && self.changes_nodes;
        if is_rebuilt {
            cluster.rebuild_group();
        }
        cluster.run_until(&names, Self::is_stable);
        cluster.assert_progress(&cluster.list_members());
        is_rebuilt
    }
}

fn run_schedule(seed: u64) -> (Cluster, bool) {
    let mut schedule = Schedule::new(seed);
    for _ in 0..STEP_COUNT {
        schedule.run_step();
    }
    let is_rebuilt = schedule.assert_recovery();
    (schedule.cluster, is_rebuilt)
}

fn check_seeds(seeds: Range<u64>) {
    let mut failed_seeds = Vec::new();
    let mut rebuild_count = 0;
    let mut commit_count = 0;
    for seed in seeds.clone() {
        match catch_unwind(|| run_schedule(seed)) {
            Ok((cluster, is_rebuilt)) => {
                commit_count += cluster.commits.len();
                rebuild_count += usize::from(is_rebuilt);
            }
            Err(_) => failed_seeds.push(seed),
        }
    }
    println!("seeds {seeds:?}: {commit_count} commits, {rebuild_count} rebuilds");
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
    let seed_count = seeds.count();
    assert!(commit_count > 10 * seed_count && rebuild_count < seed_count / 10);
}

#[test]
fn test_random_schedules_keep_every_commit_and_recover() {
    check_seeds(0..300);
}

#[test]
fn test_random_schedules_with_exits_keep_every_commit_and_recover() {
    check_seeds(FIRST_EXIT_SEED..FIRST_EXIT_SEED + 300);
}

#[test]
fn test_random_schedules_with_silent_voters_keep_every_commit_and_recover() {
    check_seeds(FIRST_SILENCE_SEED..FIRST_SILENCE_SEED + 150);
}

#[test]
#[ignore = "takes several minutes on six threads"]
fn test_many_random_schedules_keep_every_commit_and_recover() {
    const SEED_COUNT_PER_THREAD: u64 = 2_000;
    std::thread::scope(|scope| {
        for thread_index in 1..=6 {
            let first_seed = thread_index * SEED_COUNT_PER_THREAD;
            let first_seed = first_seed + thread_index % 2 * FIRST_SILENCE_SEED;
            scope.spawn(move || check_seeds(first_seed..first_seed + SEED_COUNT_PER_THREAD));
        }
    });
}

#[test]
fn test_seed_determines_every_message() {
    for seed in 0..10 {
        let [first, second] = [seed; 2].map(|seed| run_schedule(seed).0.digest.finalize());
        assert_eq!(first, second, "seed {seed}");
    }
}

#[test]
fn test_truncated_and_altered_messages_never_panic_the_decoder() {
    let mut schedule = Schedule::new(3);
    for _ in 0..STEP_COUNT {
        schedule.run_step();
        let Cluster {
            network, random, ..
        } = &mut schedule.cluster;
        if let Some(packet) = network.last() {
            let mut payload = packet.payload.to_vec();
            let index = random.random_range(0..payload.len());
            assert!(get_message_kind(&payload[..index]).is_err());
            payload[index] = random.random();
            if let Err(error) = get_message_kind(&payload) {
                assert!(!error.to_string().is_empty());
            }
        }
    }
}
