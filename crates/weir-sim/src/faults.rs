//! Injects faults, within the bounds that the promises assume, and ends them.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_format::Reference;
use weir_store::Presence;
use weir_store::disk::{Disk, MemoryDisk};
use weir_sync::{Input, NodeState};

use crate::node::{DiskFaults, Node, NodeIndex, has_durable_copy};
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
    EmptyDisk,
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
            Self::EmptyDisk => "faults: empty disks",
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
            events.extend(kind.map(|&kind| FaultEvent::Inject { kind, attempt_count: 8 }));
        }
        events.extend((0..scenario.membership_change_count).map(|_| FaultEvent::ChangeMembership));
        for event in events {
            // Most storms start early, so half of the faults do too.
            let duration = scenario.duration / choose(&mut self.scheduler.random, &[1, 3]);
            self.scheduler.schedule_within(duration, Event::Fault(event));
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
            _ if self.is_healed => {}
            FaultEvent::ChangeMembership => self.begin_membership_change(),
            FaultEvent::SaveOldDisk(node_index) => {
                let node = &mut self.nodes[node_index];
                if node.get_store().is_some() && !node.is_degraded {
                    let position = node.recover_synced_store()?.get_status().durable_position;
                    node.old_disk = Some((node.disk.snapshot(self.scheduler.random.random()), position));
                }
            }
            FaultEvent::Inject { kind, attempt_count } => {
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
                    let event = FaultEvent::Inject { kind, attempt_count: attempt_count - 1 };
                    self.scheduler.schedule_within(self.scenario.duration / 8, Event::Fault(event));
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
                let Some(process) = &mut node.process else { return false };
                process.paused_events.get_or_insert_default();
                end_event = Some(FaultEvent::Resume(node_index));
            }
            FaultKind::Isolation | FaultKind::Partition => {
                let (cut_fraction, is_one_way) = (choose(random, &[0.15, 0.4]), random.random_bool(0.5));
                for (sender, receiver) in
                    (0..node_count * node_count).map(|n| (n / node_count, n % node_count))
                {
                    let is_isolation = kind == FaultKind::Isolation;
                    let is_cut =
                        if is_isolation { sender == node_index } else { random.random_bool(cut_fraction) };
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
                let Some(&connection) = self.network.list_connections(node_index).choose(random) else {
                    return false;
                };
                let is_silent = random.random();
                self.network.abort(&mut self.scheduler, node_index, connection, is_silent);
                self.queue_input(node_index, Input::Disconnected { connection, reason: "reset".to_owned() });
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
                let used_bytes = list_file_sizes(&node.disk).iter().map(|file| file.1).sum::<u64>();
                node.disk.set_capacity(Some(used_bytes + choose(random, &[0, 100, 3000])));
                node.disk_faults.is_full = true;
                end_event = Some(FaultEvent::FreeSpace(node_index));
            }
            FaultKind::BitFlip => return self.flip_bit(node_index, duration),
            FaultKind::LostFrame => return self.destroy_frame(node_index, duration / 4),
            FaultKind::OldDisk | FaultKind::EmptyDisk => {
                return self.replace_disk(kind, node_index, duration / 2);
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
        let events = self.nodes[node_index].process.as_mut().and_then(|process| process.paused_events.take());
        for event in events.into_iter().flatten() {
            self.schedule_process_event(node_index, Duration::ZERO, event);
        }
        self.network.retry_stalled(&mut self.scheduler);
    }

    fn free_space(&mut self, node_index: NodeIndex) {
        self.nodes[node_index].disk.set_capacity(None);
        self.nodes[node_index].disk_faults.is_full = false;
    }

    /// Whether the cluster can take a loss of data on `node_index`. P1 keeps two copies, so only
    /// one hub may lack data at a time, and a removal must not be counting on it.
    fn can_lose_data(&self, node_index: NodeIndex) -> bool {
        let others = self.select_nodes(Node::is_hub).into_iter().filter(|&index| index != node_index);
        self.membership_change.is_none() && others.into_iter().all(|index| !self.nodes[index].is_degraded)
    }

    /// Clears `is_degraded` on each serving hub that holds a sound copy of all that any hub has.
    pub fn detect_repairs(&mut self) {
        let hubs = self.select_nodes(Node::is_hub);
        let stores: Option<Vec<_>> = hubs.iter().map(|&index| self.nodes[index].get_store()).collect();
        let Some(stores) = stores else { return };
        for (&index, store) in hubs.iter().zip(&stores) {
            let is_repaired = |&reference: &Reference| {
                stores.iter().all(|other| other.get_presence(reference) == Ok(Presence::Absent))
                    || has_durable_copy(store, reference) && store.read_artifact(reference).is_ok()
            };
            let node = &mut self.nodes[index];
            if node.is_degraded
                && node.get_state() == Some(NodeState::Serving)
                && self.model.list_artifacts().iter().all(is_repaired)
            {
                (node.is_degraded, node.repair_time) = (false, Some(self.scheduler.now));
            }
        }
    }

    /// Whether two other hubs, or all of them, hold everything that a running node has.
    fn can_repair(&self, node_index: NodeIndex) -> bool {
        let Some(store) = self.nodes[node_index].get_store() else { return false };
        let others = self.select_nodes(Node::is_hub).into_iter().filter(|&index| index != node_index);
        let others: Vec<_> = others.map(|index| self.nodes[index].get_store()).collect();
        let has_other_copies = |&reference: &Reference| {
            let holders = others.iter().flatten().filter(|other| has_durable_copy(other, reference));
            store.get_presence(reference) == Ok(Presence::Absent) || holders.count() >= others.len().min(2)
        };
        self.can_lose_data(node_index) && self.model.list_artifacts().iter().all(has_other_copies)
    }

    fn destroy_frame(&mut self, node_index: NodeIndex, downtime: Duration) -> bool {
        const FRAME_MAGIC: &[u8] = b"\xf5WF1";
        if !self.nodes[node_index].is_hub() || !self.can_repair(node_index) {
            return false;
        }
        let (node, random) = (&mut self.nodes[node_index], &mut self.scheduler.random);
        let list_frames = |name: &str| {
            let content = node.disk.read_file(name).unwrap_or_default();
            let starts = (0..content.len()).filter(|&offset| content[offset..].starts_with(FRAME_MAGIC));
            let end = content.iter().rposition(|&byte| byte != 0).map_or(0, |offset| offset + 1);
            let bounds: Vec<_> = starts.chain([end]).collect();
            bounds.windows(2).map(|pair| (name.to_owned(), pair[0]..pair[1])).collect::<Vec<_>>()
        };
        let names = node.disk.list().expect("listing never fails");
        let frames = names.iter().filter_map(|name| name.strip_suffix(".log")).flat_map(|segment| {
            list_frames(&format!("{segment}.log")).into_iter().zip(list_frames(&format!("{segment}.summary")))
        });
        let Some(copies) = frames.choose(random) else { return false };
        node.disk.write_back();
        for (name, range) in <[_; 2]>::from(copies) {
            range.for_each(|offset| {
                node.disk.flip_bit(&name, offset as u64, 0).expect("the frame is in the file")
            });
        }
        // Without its index, the store finds the gap at once instead of at a read.
        let is_index_lost = random.random_bool(0.5);
        (node.disk_faults.is_unreliable, node.disk_faults.has_lost_frame, node.is_degraded) =
            (true, true, true);
        node.shown.clear();
        self.stop_node(node_index, false, downtime);
        if is_index_lost {
            names
                .iter()
                .filter(|name| name.ends_with(".run"))
                .for_each(|name| drop(self.nodes[node_index].disk.remove(name)));
        }
        true
    }

    /// Flips one bit of any file.
    fn flip_bit(&mut self, node_index: NodeIndex, downtime: Duration) -> bool {
        if !self.can_repair(node_index) {
            return false;
        }
        let (node, random) = (&mut self.nodes[node_index], &mut self.scheduler.random);
        // Bits decay on the device, so the cache has been written back by then.
        node.disk.write_back();
        // Most of a pre-written segment is zeros, where a flip has no effect.
        let mut used_sizes = list_file_sizes(&node.disk);
        for (name, size) in &mut used_sizes {
            let content = node.disk.read_file(name).expect("the file was listed");
            *size = content.iter().rposition(|&byte| byte != 0).map_or(0, |offset| offset as u64 + 1);
        }
        let Ok((name, size)) = used_sizes.choose_weighted(random, |file| file.1) else { return false };
        // The store survives damage to the log or to its summary, not to both copies of a frame.
        let (extension, flipped) =
            (name.rsplit('.').next().unwrap_or_default(), &mut node.disk_faults.flipped_extensions);
        if extension == "log" && flipped.contains("summary")
            || extension == "summary" && flipped.contains("log")
        {
            return false;
        }
        flipped.insert(extension.to_owned());
        let offset = random.random_range(0..*size);
        node.disk.flip_bit(name, offset, random.random_range(0..8)).expect("the offset is within the file");
        (node.disk_faults.is_unreliable, node.is_degraded) = (true, true);
        self.trace(format_args!("flipped a bit of {name} at offset {offset} of {size}"));
        if self.scheduler.random.random() {
            self.stop_node(node_index, false, downtime / 4);
        }
        true
    }

    /// Gives a node an old or empty disk.
    fn replace_disk(&mut self, kind: FaultKind, node_index: NodeIndex, downtime: Duration) -> bool {
        let node = &self.nodes[node_index];
        let (disk, is_evident) = match (kind, &node.old_disk) {
            _ if node.is_hub() && !self.can_lose_data(node_index) => return false,
            (FaultKind::EmptyDisk, _) => (MemoryDisk::new(self.scheduler.random.random()), true),
            (_, Some((disk, position))) => {
                let recorded_position = node.recorded_position.as_ref().map_or(0, |recorded| recorded.1);
                (disk.snapshot(self.scheduler.random.random()), *position < recorded_position)
            }
            _ => return false,
        };
        self.stop_node(node_index, true, downtime);
        let node = &mut self.nodes[node_index];
        if kind == FaultKind::EmptyDisk && self.scheduler.random.random() {
            node.recorded_position = None;
        }
        // I9: a hub whose loss is evident catches up before it answers, so it shows again whatever
        // was acknowledged. The rest may have had no other copy.
        let must_catch_up = node.is_hub() && is_evident;
        node.shown.retain(|id| must_catch_up && self.acknowledged.visible.contains(id));
        node.unacknowledged.clear();
        node.widenings.clear();
        node.disk_faults =
            DiskFaults { is_unreliable: node.disk_faults.is_unreliable, ..DiskFaults::default() };
        (node.disk, node.old_disk, node.is_degraded) = (disk, None, true);
        true
    }

    /// Ends every fault and starts every node, except a hub that the scenario leaves dead.
    pub fn heal(&mut self) -> CheckResult {
        self.trace(format_args!("the faults and the load end"));
        self.is_healed = true;
        self.network.heal(&mut self.scheduler);
        self.detect_repairs();
        for node_index in self.select_nodes(|_| true) {
            let faults = &mut self.nodes[node_index].disk_faults;
            (faults.error_end_time, faults.slow_end_time) = Default::default();
            self.free_space(node_index);
            self.resume_node(node_index);
            self.scheduler.schedule_within(Duration::from_millis(100), Event::Start(node_index));
        }
        // A hub that has lost data, or has never synchronized, rightly waits for a dead one.
        let hubs = self.select_nodes(Node::is_hub);
        let is_sound =
            |&index: &NodeIndex| !self.nodes[index].is_degraded && self.nodes[index].has_ever_answered;
        if self.scenario.has_dead_hub && hubs.iter().all(is_sound) {
            self.statistics.count("faults: hubs dead for good");
            let node_index = choose(&mut self.scheduler.random, &hubs);
            self.retire_node(node_index);
        }
        Ok(())
    }
}

fn list_file_sizes(disk: &MemoryDisk) -> Vec<(String, u64)> {
    let get_size =
        |name: &str| disk.open(name).and_then(|file| file.get_size()).expect("the file was listed");
    disk.list()
        .expect("listing never fails")
        .into_iter()
        .map(|name| (name.clone(), get_size(&name)))
        .collect()
}
