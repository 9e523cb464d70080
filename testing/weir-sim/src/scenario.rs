//! The shape of a run: its nodes, load and kinds of faults, all drawn from a seed.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_store::StoreOptions;
use weir_sync::{Scope, Tuning};

use crate::faults::FaultKind;
use crate::run_scenario;
use crate::scripts::Script;

/// How a leaf takes its history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum LeafKind {
    Full,
    /// A full replica whose feed comes from the first leaf.
    Relayed,
    Scoped(Scope),
}

/// A crash of one node in the middle of one write or fsync.
#[derive(Clone, Copy, Debug)]
pub struct CrashPoint {
    /// The node that crashes.
    pub node_index: usize,
    /// The writes and fsyncs that succeed first.
    pub mutation_count: u64,
    /// Whether unsynced writes are lost too.
    pub is_power_loss: bool,
}

/// The part of the space of scenarios that a sweep draws from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum ScenarioProfile {
    #[default]
    /// Any scenario with random faults
    All,
    /// Several scoped leaves, and many faults
    Scoped,
    /// Few hubs, and many faults that destroy stored data
    DataLoss,
    /// Machines that are rolled back with their position files, among partitions and restarts
    Rollback,
    /// A hub loses its disk while the only other holder of recent pushes is unreachable
    PairLoss,
    /// Many pulls, waits and widenings on leaves with full and failing disks, beside hubs that are behind
    LeafDisks,
    /// Many tasks on up to seven hubs, and faults of which half hit the leader
    Landing,
    /// Six leaves of depth 1 that follow `main`, become idle and get patches, among the faults of another profile
    Following,
    /// Tags, check results and landings under a policy, among faults of the leader and of disks
    Ledgers,
    /// Leaves that write and land under three tokens, among the faults of another profile
    Identities,
    /// Scripted: a paused leader resumes beside a voter that was rolled back into its term
    DeposedLeader,
    /// Scripted: of five voters, one is rolled back after it has acknowledged an entry that commits later
    LostAcknowledgement,
    /// Scripted: a restarted voter's bound is an entry that a rollback then removes
    UnreachableBound,
    /// Scripted: a voter needs a snapshot of the tip log, and fails while it takes one
    Snapshot,
    /// Scripted: main has several heads before there is a consensus group
    Upgrade,
}

/// When the operator finalizes the cluster. Until then, landings have the results of the previous release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finalization {
    /// Before the first group starts, as in a new cluster.
    AtStart,
    /// At a random time during the load and the faults.
    UnderLoad,
    Never,
}

/// Everything that determines a run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The seed of the run's only random generator.
    pub seed: u64,
    /// A crash in addition to the random faults.
    pub crash_point: Option<CrashPoint>,
    pub(crate) hub_count: usize,
    pub(crate) leaves: Vec<LeafKind>,
    /// The identities over which each leaf spreads its requests, or 0 if it uses its own token.
    pub(crate) identity_count: u32,
    pub(crate) storm_count: usize,
    /// Single commits by agents, and as many pushes through the hubs' API.
    pub(crate) commit_count: usize,
    /// Pulls, waits and widenings.
    pub(crate) query_count: usize,
    /// Tasks that land on a protected branch.
    pub(crate) task_count: usize,
    /// Clients that create a tag, or that set checks on a commit and land it under a policy.
    pub(crate) ledger_client_count: usize,
    /// Replaces the random load and faults.
    pub(crate) script: Option<Script>,
    /// The fraction of the faults that are aimed at the leader.
    pub(crate) leader_fault_fraction: f64,
    /// How long the load and the faults last.
    pub(crate) duration: Duration,
    /// Each run enables a random subset, so that rare combinations are not drowned by the rest.
    pub(crate) fault_kinds: Vec<FaultKind>,
    pub(crate) fault_count: usize,
    pub(crate) membership_change_count: usize,
    pub(crate) finalization: Finalization,
    /// Whether a hub's disk may be replaced or removed.
    pub(crate) may_lose_data: bool,
    /// Whether one hub stays down after the faults end.
    pub(crate) has_dead_hub: bool,
    pub(crate) max_network_latency: Duration,
    pub(crate) max_disk_latency: Duration,
    pub(crate) store_options: StoreOptions,
    pub(crate) tuning: Tuning,
}

impl Scenario {
    /// Draws a scenario with random faults.
    pub fn from_seed(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(!seed);
        let is_large = random.random_ratio(1, 200);
        let hub_count = if is_large {
            12
        } else {
            choose(random, &[2, 3, 3, 3, 3, 4, 5])
        };
        let leaf_count = if is_large {
            16
        } else {
            random.random_range(1..=4)
        };
        let mut leaves = vec![LeafKind::Full];
        leaves.extend((1..leaf_count).map(|_| draw_leaf_kind(random)));
        let mut fault_kinds = FaultKind::ALL.to_vec();
        let enabled_fraction = choose(random, &[0.2, 0.5, 1.0]);
        fault_kinds.retain(|_| random.random_bool(enabled_fraction));
        let membership_change_count = choose(random, &[0, 0, 0, 0, 0, 1, 3]);
        // Reconciliation by id is needed only after a loss of data. Elsewhere it would hide faults of the streams.
        let may_lose_data = membership_change_count > 0
            || fault_kinds.iter().any(|kind| {
                matches!(
                    kind,
                    FaultKind::LostFrame | FaultKind::OldDisk | FaultKind::EmptyDisk
                )
            });
        let commit_count = random.random_range(2..16);
        let digest_seconds = if may_lose_data {
            5
        } else {
            choose(random, &[5, 3600, 3600])
        };
        Self {
            seed,
            crash_point: None,
            hub_count,
            leaves,
            identity_count: 0,
            storm_count: choose(random, &[1, 1, 2]),
            commit_count,
            query_count: 2 * commit_count,
            task_count: random.random_range(0..12),
            ledger_client_count: 0,
            script: None,
            leader_fault_fraction: 0.0,
            duration: Duration::from_millis(choose(random, &[300, 1500, 1500, 4000, 12_000])),
            fault_kinds,
            fault_count: choose(random, &[2, 5, 10, 20]),
            membership_change_count,
            finalization: match seed % 5 {
                0..=2 => Finalization::AtStart,
                3 => Finalization::UnderLoad,
                _ => Finalization::Never,
            },
            may_lose_data,
            has_dead_hub: hub_count > 2
                && membership_change_count == 0
                && random.random_ratio(1, 6),
            max_network_latency: Duration::from_millis(choose(random, &[1, 5, 40])),
            max_disk_latency: Duration::from_millis(choose(random, &[1, 10, 60])),
            store_options: StoreOptions {
                checkpoint_entry_count: choose(random, &[24, 48, 200, 10_000]),
                promotion_step_size: choose(random, &[2, 16, 4096]),
                frame_buffer_bytes: choose(random, &[0, 2 << 10, 1 << 20]),
                index_memory_bytes: [0, 192 << 10, 1 << 30][(seed % 3) as usize],
                ..StoreOptions::for_simulation()
            },
            tuning: Tuning {
                window_bytes: [choose(random, &[512, 4 << 10, 1 << 20]); 2],
                bulk_threshold_bytes: choose(random, &[400, 1200, 1 << 20]),
                batch_bytes: choose(random, &[256, 4 << 10, 256 << 10]),
                max_pending_bytes: choose(random, &[8 << 10, 1 << 20, 1 << 20]),
                // The low rate splits even these small frames into slices.
                min_bulk_rate: if seed.is_multiple_of(2) { 10e3 } else { 8e6 },
                scrub_interval: Duration::from_millis(choose(random, &[300, 2000])),
                digest_interval: Duration::from_secs(digest_seconds),
                consensus: weir_consensus::Tuning {
                    log_file_bytes: choose(random, &[512, 2 << 10]),
                    compaction_entry_count: choose(random, &[1, 4, 4096]),
                    ..weir_consensus::Tuning::default()
                },
                ..Tuning::default()
            },
        }
    }

    /// Draws the scenario of `seed`, and moves it into `profile`.
    pub fn from_profile_seed(seed: u64, profile: ScenarioProfile) -> Self {
        let mut scenario = Self::from_seed(seed);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        match profile {
            ScenarioProfile::All => return scenario,
            ScenarioProfile::DeposedLeader => return scenario.into_scripted(Script::DeposedLeader),
            ScenarioProfile::LostAcknowledgement => {
                return scenario.into_scripted(Script::LostAcknowledgement);
            }
            ScenarioProfile::UnreachableBound => {
                return scenario.into_scripted(Script::UnreachableBound);
            }
            ScenarioProfile::Snapshot => return scenario.into_scripted(Script::Snapshot),
            ScenarioProfile::Upgrade => return scenario.into_scripted(Script::Upgrade),
            ScenarioProfile::Following => {
                use ScenarioProfile::{Landing, LeafDisks, Scoped};
                let base_profile = choose(random, &[Landing, LeafDisks, Scoped]);
                let scenario = Self::from_profile_seed(random.random(), base_profile);
                let idle_milliseconds = choose(random, &[0, 500, 300_000, 300_000]);
                let is_jumping = seed.is_multiple_of(2);
                return Self {
                    seed,
                    leaves: [vec![LeafKind::Full], vec![make_main_leaf(); 6]].concat(),
                    task_count: 30,
                    query_count: 60,
                    tuning: Tuning {
                        leaf_idle_timeout: Duration::from_millis(idle_milliseconds),
                        min_patched_bytes: 0,
                        min_jump_file_count: if is_jumping { 0 } else { usize::from(u16::MAX) },
                        min_jump_manifest_count: 8,
                        max_skipped_baseline_entry_count: choose(random, &[2, 256]),
                        ..scenario.tuning
                    },
                    ..scenario
                };
            }
            ScenarioProfile::Identities => {
                use ScenarioProfile::{All, DataLoss, Landing, LeafDisks, Scoped};
                let base_profile = choose(random, &[All, DataLoss, Landing, LeafDisks, Scoped]);
                return Self {
                    seed,
                    identity_count: 3,
                    ..Self::from_profile_seed(random.random(), base_profile)
                };
            }
            ScenarioProfile::Ledgers => {
                use ScenarioProfile::{DataLoss, Landing, LeafDisks, Rollback};
                let base_profile =
                    choose(random, &[Landing, Landing, DataLoss, LeafDisks, Rollback]);
                // The base profile draws from the same generator, so it gets another seed.
                let mut scenario = Self::from_profile_seed(random.random(), base_profile);
                scenario.leaves.push(draw_scoped_leaf(random));
                return Self {
                    seed,
                    task_count: 10,
                    ledger_client_count: 24,
                    ..scenario
                };
            }
            ScenarioProfile::Landing => {
                use FaultKind::{Crash, Isolation, OldDisk, OldMachine, Partition, Pause};
                scenario.hub_count = choose(random, &[3, 3, 3, 4, 5, 5, 7]);
                scenario.leaves = vec![LeafKind::Full, make_main_leaf()];
                scenario.storm_count = choose(random, &[0, 0, 1]);
                scenario.commit_count /= 4;
                scenario.task_count = 30;
                scenario.leader_fault_fraction = 0.5;
                scenario.fault_kinds.retain(|_| random.random());
                scenario
                    .fault_kinds
                    .extend([Crash, Isolation, OldDisk, OldMachine, Partition, Pause]);
                scenario.duration = Duration::from_secs(choose(random, &[6, 12]));
            }
            ScenarioProfile::LeafDisks => {
                use FaultKind::{BitFlip, Crash, DiskErrors, FullDisk, Isolation, Partition};
                scenario.hub_count = 3;
                scenario.leaves = vec![LeafKind::Full, make_main_leaf(), draw_scoped_leaf(random)];
                scenario.storm_count = 0;
                scenario.task_count /= 3;
                scenario.commit_count = 20;
                scenario.query_count = 80;
                scenario.fault_kinds =
                    vec![BitFlip, Crash, DiskErrors, FullDisk, Isolation, Partition];
                scenario
                    .fault_kinds
                    .retain(|&kind| kind == Crash || random.random());
                scenario.duration = Duration::from_millis(choose(random, &[1500, 4000]));
            }
            ScenarioProfile::Scoped => {
                scenario.leaves.truncate(1);
                scenario
                    .leaves
                    .extend((0..3).map(|_| draw_scoped_leaf(random)));
                scenario.commit_count += 8;
                scenario.query_count += 16;
            }
            ScenarioProfile::DataLoss => {
                use FaultKind::{BitFlip, EmptyDisk, LostFrame, OldDisk};
                scenario.hub_count = choose(random, &[2, 2, 3]);
                scenario.leaves.truncate(2);
                scenario.has_dead_hub =
                    scenario.hub_count > 2 && scenario.membership_change_count == 0;
                scenario.fault_kinds.retain(|_| random.random());
                scenario
                    .fault_kinds
                    .extend([BitFlip, BitFlip, LostFrame, LostFrame, OldDisk, EmptyDisk]);
                scenario.duration = scenario.duration.max(Duration::from_millis(1500));
            }
            ScenarioProfile::PairLoss => {
                scenario.hub_count = scenario.hub_count.max(3);
                scenario.fault_kinds.retain(|_| random.random_ratio(1, 8));
                scenario.fault_kinds.extend([FaultKind::PairLoss; 2]);
                scenario.duration = Duration::from_secs(12);
            }
            ScenarioProfile::Rollback => {
                use FaultKind::{Crash, Isolation, OldDisk, OldMachine, Partition, Pause};
                scenario.leaves.truncate(1);
                scenario.fault_kinds.retain(|_| random.random_ratio(1, 4));
                scenario.fault_kinds.extend([
                    OldMachine, OldMachine, OldDisk, Isolation, Isolation, Partition, Crash, Pause,
                ]);
                scenario.duration = scenario.duration.max(Duration::from_secs(4));
            }
        }
        if !matches!(
            profile,
            ScenarioProfile::Scoped | ScenarioProfile::LeafDisks
        ) {
            scenario.may_lose_data = true;
            scenario.tuning.digest_interval = Tuning::default().digest_interval;
        }
        scenario.fault_count = choose(
            random,
            if matches!(
                profile,
                ScenarioProfile::PairLoss | ScenarioProfile::Landing
            ) {
                &[2, 4, 8]
            } else {
                &[10, 20, 40]
            },
        );
        scenario
    }

    /// A script's steps must fit between elections, so its latencies are low.
    fn into_scripted(mut self, script: Script) -> Self {
        if script == Script::Snapshot {
            self.tuning.consensus.compaction_entry_count =
                self.tuning.consensus.compaction_entry_count.min(4);
        }
        Self {
            script: Some(script),
            hub_count: script.get_hub_count(),
            leaves: vec![LeafKind::Full, make_main_leaf()],
            may_lose_data: true,
            has_dead_hub: false,
            max_network_latency: self.max_network_latency.min(Duration::from_millis(5)),
            max_disk_latency: self.max_disk_latency.min(Duration::from_millis(10)),
            tuning: Tuning {
                digest_interval: Tuning::default().digest_interval,
                ..self.tuning
            },
            ..self
        }
    }

    /// Returns one storm on three hubs and two leaves, with no random faults.
    pub fn make_short_storm(seed: u64) -> Self {
        Self {
            hub_count: 3,
            leaves: vec![LeafKind::Full; 2],
            storm_count: 1,
            commit_count: 3,
            query_count: 6,
            task_count: 4,
            duration: Duration::from_millis(300),
            fault_count: 0,
            membership_change_count: 0,
            has_dead_hub: false,
            store_options: StoreOptions::for_simulation(),
            ..Self::from_seed(seed)
        }
    }
}

/// Returns the short storm of `seed` twice for each write and fsync of each node in it: once with a
/// process crash at that operation, and once with a power loss.
pub fn list_crash_scenarios(seed: u64) -> Vec<Scenario> {
    let storm = Scenario::make_short_storm(seed);
    let mut scenarios = vec![storm.clone()];
    for (node_index, total_count) in run_scenario(&storm, false)
        .mutation_counts
        .into_iter()
        .enumerate()
    {
        for mutation_count in 0..total_count {
            scenarios.extend([false, true].map(|is_power_loss| Scenario {
                crash_point: Some(CrashPoint {
                    node_index,
                    mutation_count,
                    is_power_loss,
                }),
                ..storm.clone()
            }));
        }
    }
    scenarios
}

fn draw_leaf_kind(random: &mut ChaCha8Rng) -> LeafKind {
    match random.random_range(0..4) {
        0 => LeafKind::Relayed,
        1 => draw_scoped_leaf(random),
        _ => LeafKind::Full,
    }
}

fn make_main_leaf() -> LeafKind {
    LeafKind::Scoped(Scope {
        branches: vec!["main".to_owned()],
        depth: Some(1),
        revisions: Vec::new(),
    })
}

fn draw_scoped_leaf(random: &mut ChaCha8Rng) -> LeafKind {
    let (branches, depth) = choose(
        random,
        &[
            (&[][..], Some(1)),
            (&[], Some(3)),
            (&["main"], None),
            (&["main"], Some(1)),
            (&["main"], Some(1)),
            (&["topic-*"], Some(2)),
        ],
    );
    let branches = branches
        .iter()
        .map(|&branch: &&str| branch.to_owned())
        .collect();
    LeafKind::Scoped(Scope {
        branches,
        depth,
        revisions: Vec::new(),
    })
}

/// Returns a random item of `items`, which must not be empty.
pub(crate) fn choose<T: Copy>(random: &mut ChaCha8Rng, items: &[T]) -> T {
    *items.choose(random).expect("items is not empty")
}
