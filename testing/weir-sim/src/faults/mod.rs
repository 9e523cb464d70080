//! Injects faults, and ends them.

mod data_loss;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use weir_store::disk::{Disk, MemoryDisk};
use weir_sync::{Input, NodeState};

use self::data_loss::{OldDisk, destroy_frame, flip_bit, replace_disk};
pub(crate) use self::data_loss::{detect_repairs, reclone_damaged_leaves};
use crate::cluster::Cluster;
use crate::group::find_leader;
use crate::node::{DurablePosition, Node, NodeIndex};
use crate::operator::Operator;
use crate::report::CheckResult;
use crate::scenario::choose;
use crate::scheduler::Event;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FaultKind {
    Crash,
    PowerLoss,
    /// A crash or power loss in the middle of one of the next writes and fsyncs.
    CrashInOperation,
    ClusterPowerLoss,
    Pause,
    /// Cuts one node off from all others.
    Isolation,
    /// Cuts random links, some in one direction only.
    Partition,
    ConnectionReset,
    SlowLink,
    SlowDisk,
    DiskErrors,
    FullDisk,
    BitFlip,
    /// Destroys both copies of one frame of a node's log, and sometimes its index.
    LostFrame,
    OldDisk,
    /// An old disk together with the position file of its time. Only [`crate::ScenarioProfile::Rollback`] has it.
    OldMachine,
    EmptyDisk,
    /// Cuts two hubs off from the others. Then one loses its disk while the other is isolated. Only
    /// [`crate::ScenarioProfile::PairLoss`] has it.
    PairLoss,
    ClockJump,
}

impl FaultKind {
    pub(crate) const ALL: [Self; 17] = [
        Self::Crash,
        Self::PowerLoss,
        Self::CrashInOperation,
        Self::ClusterPowerLoss,
        Self::Pause,
        Self::Isolation,
        Self::Partition,
        Self::ConnectionReset,
        Self::SlowLink,
        Self::SlowDisk,
        Self::DiskErrors,
        Self::FullDisk,
        Self::BitFlip,
        Self::LostFrame,
        Self::OldDisk,
        Self::EmptyDisk,
        Self::ClockJump,
    ];

    /// Whether the fault destroys stored data.
    fn is_destructive(self) -> bool {
        matches!(
            self,
            Self::BitFlip | Self::LostFrame | Self::OldDisk | Self::OldMachine | Self::EmptyDisk
        )
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Crash => "faults: crashes",
            Self::PowerLoss => "faults: power losses",
            Self::CrashInOperation => "faults: scheduled crashes within a write or fsync",
            Self::ClusterPowerLoss => "faults: power losses of all nodes",
            Self::Pause => "faults: pauses",
            Self::Isolation => "faults: isolations",
            Self::Partition => "faults: partial and one-way partitions",
            Self::ConnectionReset => "faults: connection resets",
            Self::SlowLink => "faults: slow links",
            Self::SlowDisk => "faults: slow disks",
            Self::DiskErrors => "faults: periods of I/O errors",
            Self::FullDisk => "faults: full disks",
            Self::BitFlip => "faults: bit flips",
            Self::LostFrame => "faults: lost log frames",
            Self::OldDisk => "faults: old disks",
            Self::OldMachine => "faults: old disks with their position files",
            Self::EmptyDisk => "faults: empty disks",
            Self::PairLoss => "faults: pairs of hubs cut off from the others",
            Self::ClockJump => "faults: clock jumps",
        }
    }
}

#[derive(Debug)]
pub(crate) enum FaultEvent {
    /// Tries again later, up to `attempt_count` times, while the fault is not allowed.
    Inject {
        kind: FaultKind,
        attempt_count: u32,
    },
    SaveOldDisk(NodeIndex),
    /// The second half of [`FaultKind::PairLoss`].
    LoseDiskOfPair([NodeIndex; 2]),
    Resume(NodeIndex),
    FreeSpace(NodeIndex),
    Retransmit,
}

#[derive(Default)]
pub(crate) struct FaultInjector {
    /// For each node, the copy of its disk that a later fault may restore.
    old_disks: BTreeMap<NodeIndex, Option<OldDisk>>,
}

impl FaultInjector {
    pub(crate) fn schedule_faults(&mut self, cluster: &mut Cluster) {
        let scenario = &cluster.scenario;
        let mut events = Vec::new();
        for _ in 0..scenario.fault_count {
            let kind = scenario.fault_kinds.choose(&mut cluster.scheduler.random);
            events.extend(kind.map(|&kind| {
                Event::Fault(FaultEvent::Inject {
                    kind,
                    attempt_count: 8,
                })
            }));
        }
        events.extend((0..scenario.membership_change_count).map(|_| Event::ChangeMembership));
        for event in events {
            // Most storms start early, so half of the faults do too.
            let duration = scenario.duration / choose(&mut cluster.scheduler.random, &[1, 3]);
            cluster.scheduler.schedule_within(duration, event);
        }
        if scenario.fault_kinds.contains(&FaultKind::OldDisk) {
            for node_index in 0..cluster.nodes.len() {
                cluster.scheduler.schedule_within(
                    scenario.duration / 3,
                    Event::Fault(FaultEvent::SaveOldDisk(node_index)),
                );
                if scenario.leader_fault_fraction > 0.0 {
                    let event = Event::Fault(FaultEvent::SaveOldDisk(node_index));
                    cluster.scheduler.schedule_within(scenario.duration, event);
                }
            }
        }
        if let Some(point) = scenario.crash_point {
            let node = &mut cluster.nodes[point.node_index];
            node.disk.crash_after(point.mutation_count);
            node.disk_faults.is_crash_power_loss = point.is_power_loss;
        }
    }

    pub(crate) fn handle_fault_event(
        &mut self,
        cluster: &mut Cluster,
        operator: &Operator,
        event: FaultEvent,
    ) -> CheckResult {
        match event {
            FaultEvent::Resume(node_index) => resume_node(cluster, node_index),
            FaultEvent::FreeSpace(node_index) => free_space(cluster, node_index),
            FaultEvent::Retransmit => cluster.network.retry_stalled(&mut cluster.scheduler),
            _ if cluster.are_faults_ended => {}

            FaultEvent::LoseDiskOfPair([node_index, partner_index]) => {
                detect_repairs(cluster);
                let is_present = !cluster.nodes[node_index].is_retired;
                if is_present
                    && operator.is_idle()
                    && self.inject_fault(cluster, FaultKind::EmptyDisk, node_index, Duration::ZERO)
                {
                    cluster
                        .statistics
                        .count("faults: empty disks whose only other copy is isolated");
                    self.inject_fault(
                        cluster,
                        FaultKind::Isolation,
                        partner_index,
                        Duration::from_secs(4),
                    );
                }
                cluster.network.retry_stalled(&mut cluster.scheduler);
            }
            FaultEvent::SaveOldDisk(node_index) => self.save_disk(cluster, node_index)?,
            FaultEvent::Inject {
                kind,
                attempt_count,
            } => {
                detect_repairs(cluster);
                let candidates = cluster.select_nodes(|_| true);
                let mut node_index = choose(&mut cluster.scheduler.random, &candidates);
                if cluster
                    .scheduler
                    .random
                    .random_bool(cluster.scenario.leader_fault_fraction)
                {
                    node_index = find_leader(cluster).unwrap_or(node_index);
                }
                let duration = cluster.scheduler.draw_delay(cluster.scenario.duration * 2);
                // A membership change counts on every hub's copy.
                let is_allowed = operator.is_idle()
                    || !kind.is_destructive()
                    || !cluster.nodes[node_index].is_hub() && kind != FaultKind::BitFlip;
                if is_allowed && self.inject_fault(cluster, kind, node_index, duration) {
                    cluster.trace(format_args!(
                        "fault {kind:?} on {} for {duration:?}",
                        cluster.nodes[node_index].name
                    ));
                    cluster.statistics.count(kind.get_name());
                } else if attempt_count > 1 {
                    let event = FaultEvent::Inject {
                        kind,
                        attempt_count: attempt_count - 1,
                    };
                    cluster
                        .scheduler
                        .schedule_within(cluster.scenario.duration / 8, Event::Fault(event));
                }
            }
        }
        Ok(())
    }

    /// Keeps a copy of a running node's disk, unless the node lacks data.
    pub(crate) fn save_disk(
        &mut self,
        cluster: &mut Cluster,
        node_index: NodeIndex,
    ) -> CheckResult {
        let node = &mut cluster.nodes[node_index];
        if node.get_store().is_some() && !node.is_degraded {
            *self.old_disks.entry(node_index).or_default() = Some(OldDisk {
                position: DurablePosition::of_store(&node.recover_synced_store()?),
                disk: node.disk.snapshot(cluster.scheduler.random.random()),
                has_flipped_bit: node.disk_faults.has_flipped_bit,
                has_lost_frame: node.disk_faults.has_lost_frame,
                frame_flips: node.disk_faults.frame_flips.clone(),
                recorded_position: node.recorded_position.clone(),
            });
        }
        Ok(())
    }

    /// Returns whether the fault was possible and allowed.
    pub(crate) fn inject_fault(
        &mut self,
        cluster: &mut Cluster,
        kind: FaultKind,
        node_index: NodeIndex,
        duration: Duration,
    ) -> bool {
        let (end_time, node_count) = (cluster.scheduler.now + duration, cluster.nodes.len());
        let (node, random) = (
            &mut cluster.nodes[node_index],
            &mut cluster.scheduler.random,
        );
        let mut end_event = None;
        match kind {
            FaultKind::Crash | FaultKind::PowerLoss => {
                cluster.stop_node(node_index, kind == FaultKind::PowerLoss, duration / 2);
            }
            FaultKind::CrashInOperation => {
                node.disk.crash_after(random.random_range(0..12));
                node.disk_faults.is_crash_power_loss = random.random();
            }
            FaultKind::ClusterPowerLoss => {
                for node_index in cluster.select_nodes(|_| true) {
                    let downtime = cluster.scheduler.draw_delay(duration);
                    cluster.stop_node(node_index, true, downtime);
                }
            }
            FaultKind::Pause => {
                let is_frozen = random.random();
                if !pause_node(cluster, node_index, is_frozen) {
                    return false;
                }
                end_event = Some(FaultEvent::Resume(node_index));
            }
            FaultKind::Isolation | FaultKind::Partition => {
                let (cut_fraction, is_one_way) =
                    (choose(random, &[0.15, 0.4]), random.random_bool(0.5));
                for (sender, receiver) in
                    (0..node_count * node_count).map(|n| (n / node_count, n % node_count))
                {
                    let is_isolation = kind == FaultKind::Isolation;
                    let is_cut = if is_isolation {
                        sender == node_index
                    } else {
                        random.random_bool(cut_fraction)
                    };
                    if is_cut {
                        cluster.network.block_link(sender, receiver, end_time);
                        if is_isolation || !is_one_way {
                            cluster.network.block_link(receiver, sender, end_time);
                        }
                    }
                }
                end_event = Some(FaultEvent::Retransmit);
            }
            FaultKind::ConnectionReset => {
                let Some(&connection) = cluster.network.list_connections(node_index).choose(random)
                else {
                    return false;
                };
                let is_silent = random.random();
                cluster
                    .network
                    .abort(&mut cluster.scheduler, node_index, connection, is_silent);
                cluster.queue_input(
                    node_index,
                    Input::Disconnected {
                        connection,
                        reason: "reset".to_owned(),
                    },
                );
            }
            FaultKind::SlowLink => {
                cluster.network.slow_down(
                    node_index,
                    Duration::from_millis(random.random_range(20..600)),
                    end_time,
                );
            }
            FaultKind::SlowDisk => {
                node.disk_faults.slow_end_time = end_time;
                node.disk_faults.has_evicted_cache = true;
                node.disk.evict_cache();
            }
            FaultKind::DiskErrors => {
                node.disk_faults.error_end_time = end_time;
                node.has_had_disk_fault = true;
            }
            FaultKind::FullDisk => {
                let used_bytes = node.disk.get_used_bytes();
                node.disk
                    .set_capacity(Some(used_bytes + choose(random, &[0, 100, 3000])));
                node.disk_faults.is_full = true;
                end_event = Some(FaultEvent::FreeSpace(node_index));
            }
            FaultKind::BitFlip => return flip_bit(cluster, node_index, duration),
            FaultKind::LostFrame => return destroy_frame(cluster, node_index, duration / 4),
            FaultKind::OldDisk | FaultKind::OldMachine | FaultKind::EmptyDisk => {
                let old_disk = self.old_disks.entry(node_index).or_default();
                return replace_disk(cluster, kind, node_index, old_disk, duration / 2);
            }
            FaultKind::PairLoss => {
                let mut hubs = cluster.select_nodes(Node::is_hub);
                let (pair, others) = hubs.partial_shuffle(&mut cluster.scheduler.random, 2);
                let &mut [first, second] = pair else {
                    return false;
                };
                for (inside, &outside) in others
                    .iter()
                    .flat_map(|other| [(first, other), (second, other)])
                {
                    cluster.network.block_link(inside, outside, end_time);
                    cluster.network.block_link(outside, inside, end_time);
                }
                end_event = Some(FaultEvent::LoseDiskOfPair([first, second]));
            }
            FaultKind::ClockJump => {
                node.clock_offset = Duration::from_secs(random.random_range(0..10_000_000))
            }
        }
        if let Some(event) = end_event {
            cluster.scheduler.schedule(duration, Event::Fault(event));
        }
        true
    }
}

/// Pauses a process, with `is_frozen` together with its monotonic clock. Returns whether the node has one.
pub(crate) fn pause_node(cluster: &mut Cluster, node_index: NodeIndex, is_frozen: bool) -> bool {
    let Some(process) = &mut cluster.nodes[node_index].process else {
        return false;
    };
    process.paused_events.get_or_insert_default();
    if is_frozen {
        process.freeze_time.get_or_insert(cluster.scheduler.now);
    }
    true
}

pub(crate) fn resume_node(cluster: &mut Cluster, node_index: NodeIndex) {
    let mut events = None;
    if let Some(process) = &mut cluster.nodes[node_index].process {
        events = process.paused_events.take();
        if let Some(freeze_time) = process.freeze_time.take() {
            process.start_time += cluster.scheduler.now - freeze_time;
        }
    }
    for event in events.into_iter().flatten() {
        cluster.schedule_process_event(node_index, Duration::ZERO, event);
    }
    cluster.network.retry_stalled(&mut cluster.scheduler);
}

fn free_space(cluster: &mut Cluster, node_index: NodeIndex) {
    cluster.nodes[node_index].disk.set_capacity(None);
    cluster.nodes[node_index].disk_faults.is_full = false;
}

/// Ends every fault and starts every node, except a hub that the scenario leaves dead.
pub(crate) fn end_faults(cluster: &mut Cluster) {
    cluster.trace(format_args!("the faults and the load end"));
    cluster.are_faults_ended = true;
    cluster.consensus_filter = None;
    cluster.network.end_faults(&mut cluster.scheduler);
    detect_repairs(cluster);
    for node_index in cluster.select_nodes(|_| true) {
        let faults = &mut cluster.nodes[node_index].disk_faults;
        faults.error_end_time = Duration::ZERO;
        faults.slow_end_time = Duration::ZERO;
        free_space(cluster, node_index);
        resume_node(cluster, node_index);
        cluster
            .scheduler
            .schedule_within(Duration::from_millis(100), Event::Start(node_index));
    }
    // A hub that has lost data, or has never synchronized, rightly waits for a dead one.
    let hubs = cluster.select_nodes(Node::is_hub);
    let is_sound = |&index: &NodeIndex| {
        let node = &cluster.nodes[index];
        let has_replaced_frames =
            node.get_state() == Some(NodeState::Serving) && !node.has_unreplaced_frame();
        node.has_ever_answered
            && !node.is_degraded
            && (!node.disk_faults.has_lost_frame || has_replaced_frames)
    };
    if cluster.scenario.has_dead_hub && hubs.iter().all(is_sound) {
        cluster.statistics.count("faults: hubs permanently dead");
        let node_index = choose(&mut cluster.scheduler.random, &hubs);
        cluster.retire_node(node_index);
    }
}

fn list_file_sizes(disk: &MemoryDisk) -> Vec<(String, u64)> {
    let get_size = |name: &str| {
        disk.open(name)
            .and_then(|file| file.get_size())
            .expect("the file was listed")
    };
    disk.list()
        .expect("listing never fails")
        .into_iter()
        .map(|name| (name.clone(), get_size(&name)))
        .collect()
}
