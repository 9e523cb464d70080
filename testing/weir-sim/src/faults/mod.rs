//! Injects faults, and ends them.

mod data_loss;

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use weir_store::disk::{Disk, MemoryDisk};
use weir_sync::{Input, NodeState};

use crate::node::{DurablePosition, Node, NodeIndex, OldDisk};
use crate::report::CheckResult;
use crate::scenario::choose;
use crate::scheduler::Event;
use crate::simulation::Simulation;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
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
    /// Destroys both copies of one frame of a hub's log, and sometimes its index.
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
    pub const ALL: [Self; 17] = [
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
pub enum FaultEvent {
    /// Tries again later, up to `attempt_count` times, while the fault is not allowed.
    Inject {
        kind: FaultKind,
        attempt_count: u32,
    },
    ChangeMembership,
    SaveOldDisk(NodeIndex),
    /// The second half of [`FaultKind::PairLoss`].
    LoseDiskOfPair([NodeIndex; 2]),
    Resume(NodeIndex),
    FreeSpace(NodeIndex),
    Retransmit,
}

impl Simulation<'_> {
    pub fn schedule_faults(&mut self) {
        let scenario = self.scenario;
        let mut events = Vec::new();
        for _ in 0..scenario.fault_count {
            let kind = scenario.fault_kinds.choose(&mut self.scheduler.random);
            events.extend(kind.map(|&kind| FaultEvent::Inject {
                kind,
                attempt_count: 8,
            }));
        }
        events.extend((0..scenario.membership_change_count).map(|_| FaultEvent::ChangeMembership));
        for event in events {
            // Most storms start early, so half of the faults do too.
            let duration = scenario.duration / choose(&mut self.scheduler.random, &[1, 3]);
            self.scheduler
                .schedule_within(duration, Event::Fault(event));
        }
        if scenario.fault_kinds.contains(&FaultKind::OldDisk) {
            for node_index in 0..self.nodes.len() {
                self.scheduler.schedule_within(
                    scenario.duration / 3,
                    Event::Fault(FaultEvent::SaveOldDisk(node_index)),
                );
            }
        }
        if let Some(point) = scenario.crash_point {
            let node = &mut self.nodes[point.node_index];
            node.disk.crash_after(point.mutation_count);
            node.disk_faults.is_crash_power_loss = point.is_power_loss;
        }
    }

    pub fn handle_fault_event(&mut self, event: FaultEvent) -> CheckResult {
        self.advance_membership_change()?;
        match event {
            FaultEvent::Resume(node_index) => self.resume_node(node_index),
            FaultEvent::FreeSpace(node_index) => self.free_space(node_index),
            FaultEvent::Retransmit => self.network.retry_stalled(&mut self.scheduler),
            _ if self.are_faults_ended => {}
            FaultEvent::ChangeMembership => self.begin_membership_change(),
            FaultEvent::LoseDiskOfPair([node_index, partner_index]) => {
                self.detect_repairs();
                let is_present = !self.nodes[node_index].is_retired;
                if is_present && self.replace_disk(FaultKind::EmptyDisk, node_index, Duration::ZERO)
                {
                    self.statistics
                        .count("faults: empty disks whose only other copy is isolated");
                    self.inject_fault(FaultKind::Isolation, partner_index, Duration::from_secs(4));
                }
                self.network.retry_stalled(&mut self.scheduler);
            }
            FaultEvent::SaveOldDisk(node_index) => {
                let node = &mut self.nodes[node_index];
                if node.get_store().is_some() && !node.is_degraded {
                    node.old_disk = Some(OldDisk {
                        position: DurablePosition::of_store(&node.recover_synced_store()?),
                        disk: node.disk.snapshot(self.scheduler.random.random()),
                        has_lost_frame: node.disk_faults.has_lost_frame,
                        frame_flips: node.disk_faults.frame_flips.clone(),
                        recorded_position: node.recorded_position.clone(),
                    });
                }
            }
            FaultEvent::Inject {
                kind,
                attempt_count,
            } => {
                self.detect_repairs();
                let candidates = self.select_nodes(|_| true);
                let node_index = choose(&mut self.scheduler.random, &candidates);
                let duration = self.scheduler.draw_delay(self.scenario.duration * 2);
                if self.inject_fault(kind, node_index, duration) {
                    self.trace(format_args!(
                        "fault {kind:?} on {} for {duration:?}",
                        self.nodes[node_index].name
                    ));
                    self.statistics.count(kind.get_name());
                } else if attempt_count > 1 {
                    let event = FaultEvent::Inject {
                        kind,
                        attempt_count: attempt_count - 1,
                    };
                    self.scheduler
                        .schedule_within(self.scenario.duration / 8, Event::Fault(event));
                }
            }
        }
        Ok(())
    }

    /// Returns whether the fault was possible and allowed.
    fn inject_fault(&mut self, kind: FaultKind, node_index: NodeIndex, duration: Duration) -> bool {
        let (end_time, node_count) = (self.scheduler.now + duration, self.nodes.len());
        let (node, random) = (&mut self.nodes[node_index], &mut self.scheduler.random);
        let mut end_event = None;
        match kind {
            FaultKind::Crash | FaultKind::PowerLoss => {
                self.stop_node(node_index, kind == FaultKind::PowerLoss, duration / 2);
            }
            FaultKind::CrashInOperation => {
                node.disk.crash_after(random.random_range(0..12));
                node.disk_faults.is_crash_power_loss = random.random();
            }
            FaultKind::ClusterPowerLoss => {
                for node_index in self.select_nodes(|_| true) {
                    let downtime = self.scheduler.draw_delay(duration);
                    self.stop_node(node_index, true, downtime);
                }
            }
            FaultKind::Pause => {
                let Some(process) = &mut node.process else {
                    return false;
                };
                process.paused_events.get_or_insert_default();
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
                        self.network.block_link(sender, receiver, end_time);
                        if is_isolation || !is_one_way {
                            self.network.block_link(receiver, sender, end_time);
                        }
                    }
                }
                end_event = Some(FaultEvent::Retransmit);
            }
            FaultKind::ConnectionReset => {
                let Some(&connection) = self.network.list_connections(node_index).choose(random)
                else {
                    return false;
                };
                let is_silent = random.random();
                self.network
                    .abort(&mut self.scheduler, node_index, connection, is_silent);
                self.queue_input(
                    node_index,
                    Input::Disconnected {
                        connection,
                        reason: "reset".to_owned(),
                    },
                );
            }
            FaultKind::SlowLink => {
                self.network.slow_down(
                    node_index,
                    Duration::from_millis(random.random_range(20..600)),
                    end_time,
                );
            }
            FaultKind::SlowDisk => node.disk_faults.slow_end_time = end_time,
            FaultKind::DiskErrors => {
                node.disk_faults.error_end_time = end_time;
                node.disk_faults.is_unreliable = true;
            }
            FaultKind::FullDisk => {
                let used_bytes = node.disk.get_used_bytes();
                node.disk
                    .set_capacity(Some(used_bytes + choose(random, &[0, 100, 3000])));
                node.disk_faults.is_full = true;
                end_event = Some(FaultEvent::FreeSpace(node_index));
            }
            FaultKind::BitFlip => return self.flip_bit(node_index, duration),
            FaultKind::LostFrame => return self.destroy_frame(node_index, duration / 4),
            FaultKind::OldDisk | FaultKind::OldMachine | FaultKind::EmptyDisk => {
                return self.replace_disk(kind, node_index, duration / 2);
            }
            FaultKind::PairLoss => {
                let mut hubs = self.select_nodes(Node::is_hub);
                let (pair, others) = hubs.partial_shuffle(&mut self.scheduler.random, 2);
                let &mut [first, second] = pair else {
                    return false;
                };
                for (inside, &outside) in others
                    .iter()
                    .flat_map(|other| [(first, other), (second, other)])
                {
                    self.network.block_link(inside, outside, end_time);
                    self.network.block_link(outside, inside, end_time);
                }
                end_event = Some(FaultEvent::LoseDiskOfPair([first, second]));
            }
            FaultKind::ClockJump => {
                node.clock_offset = Duration::from_secs(random.random_range(0..10_000_000))
            }
        }
        if let Some(event) = end_event {
            self.scheduler.schedule(duration, Event::Fault(event));
        }
        true
    }

    fn resume_node(&mut self, node_index: NodeIndex) {
        let events = self.nodes[node_index]
            .process
            .as_mut()
            .and_then(|process| process.paused_events.take());
        for event in events.into_iter().flatten() {
            self.schedule_process_event(node_index, Duration::ZERO, event);
        }
        self.network.retry_stalled(&mut self.scheduler);
    }

    fn free_space(&mut self, node_index: NodeIndex) {
        self.nodes[node_index].disk.set_capacity(None);
        self.nodes[node_index].disk_faults.is_full = false;
    }

    /// Ends every fault and starts every node, except a hub that the scenario leaves dead.
    pub fn end_faults(&mut self) -> CheckResult {
        self.trace(format_args!("the faults and the load end"));
        self.are_faults_ended = true;
        self.network.end_faults(&mut self.scheduler);
        self.detect_repairs();
        for node_index in self.select_nodes(|_| true) {
            let faults = &mut self.nodes[node_index].disk_faults;
            (faults.error_end_time, faults.slow_end_time) = Default::default();
            self.free_space(node_index);
            self.resume_node(node_index);
            self.scheduler
                .schedule_within(Duration::from_millis(100), Event::Start(node_index));
        }
        // A hub that has lost data, or has never synchronized, rightly waits for a dead one.
        let hubs = self.select_nodes(Node::is_hub);
        let is_sound = |&index: &NodeIndex| {
            let node = &self.nodes[index];
            let has_replaced_frames =
                node.get_state() == Some(NodeState::Serving) && !node.has_unreplaced_frame();
            node.has_ever_answered
                && !node.is_degraded
                && (!node.disk_faults.has_lost_frame || has_replaced_frames)
        };
        if self.scenario.has_dead_hub && hubs.iter().all(is_sound) {
            self.statistics.count("faults: hubs permanently dead");
            let node_index = choose(&mut self.scheduler.random, &hubs);
            self.retire_node(node_index);
        }
        Ok(())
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
