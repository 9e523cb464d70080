//! Hubs on a network that the test controls. Every step checks safety.
//!
//! A hub's name is one letter, so a string is a set of hubs. Each hub has its own clock, which stands still while
//! the test leaves the hub out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_consensus::{
    BranchChange, Consensus, ConsensusStatus, FlushJob, Host, LOG_FILE_NAME, Membership,
    MessageKind, Options, Output, Role, Time, Tuning, get_message_kind,
};
use weir_format::Id;
use weir_protocol::{BranchRecord, BranchState, TipPosition};
use weir_store::StoreError;
use weir_store::disk::MemoryDisk;

/// The `min_epoch` of the command that starts each cluster.
pub const FIRST_MIN_EPOCH: u64 = 1_800_000_000_000;
pub const TICK: Duration = Duration::from_millis(25);
const BRANCH: &str = "main";

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: char,
    pub to: char,
    pub kind: MessageKind,
    pub payload: Bytes,
}

impl Packet {
    pub fn is_within(&self, names: &str) -> bool {
        names.contains(self.from) && names.contains(self.to)
    }

    pub fn is_about_bounds(&self) -> bool {
        matches!(
            self.kind,
            MessageKind::Probe
                | MessageKind::Report
                | MessageKind::Barrier
                | MessageKind::RoundProbe
                | MessageKind::RoundReport
        )
    }
}

/// A hub's store, in which every manifest is visible unless it is listed.
#[derive(Clone, Default)]
pub struct Store {
    pub missing_manifests: BTreeSet<Id>,
    pub record: Option<BranchRecord>,
}

impl Host for Store {
    fn is_visible(&self, manifest: Id) -> Result<bool, StoreError> {
        Ok(!self.missing_manifests.contains(&manifest))
    }

    fn list_stored_records(&self) -> Vec<BranchRecord> {
        self.record.iter().cloned().collect()
    }
}

pub struct DiskImage {
    disk: MemoryDisk,
    record: Option<BranchRecord>,
}

impl DiskImage {
    /// Returns a copy with one wrong bit at `offset` of the log file.
    pub fn flip_bit(&self, offset: u64) -> Self {
        let disk = self.disk.snapshot(offset);
        disk.flip_bit(LOG_FILE_NAME, offset, offset as u32 % 8)
            .unwrap();
        Self {
            disk,
            record: self.record.clone(),
        }
    }
}

pub struct Hub {
    pub consensus: Consensus,
    pub store: Store,
    pub disk: MemoryDisk,
    /// While this is set, a flush waits for [`Cluster::finish_flush`].
    pub holds_flushes: bool,
    pub flush_count: usize,
    pub requested_manifests: BTreeSet<Id>,
    flush: Option<FlushJob>,
    now: Time,
    start_seed: u64,
}

pub struct Cluster {
    pub network: Vec<Packet>,
    pub hubs: BTreeMap<char, Hub>,
    pub random: ChaCha8Rng,
    /// Every committed tip, from any hub.
    pub commits: BTreeMap<TipPosition, Id>,
    /// Whether each finished read succeeded.
    pub read_results: BTreeMap<u64, bool>,
    pub sent_kinds: Vec<MessageKind>,
    /// A hash of all messages so far.
    pub digest: crc32fast::Hasher,
    /// The setting of the hubs that start from now on.
    pub compaction_entry_count: usize,
    membership: Membership,
    /// The start that led each epoch and term.
    leaders: BTreeMap<(u64, u64), u64>,
    /// The tip on which each tip was proposed.
    parents: BTreeMap<Id, Option<Id>>,
    /// The newest proposal of each leader.
    proposed_tips: BTreeMap<char, Option<Id>>,
    /// The newest commit at the start of each read.
    read_bounds: Vec<TipPosition>,
}

impl Cluster {
    /// Starts the hubs `names` on empty disks.
    pub fn start_hubs(names: &str, seed: u64) -> Self {
        let mut cluster = Self {
            network: Vec::new(),
            hubs: BTreeMap::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            commits: BTreeMap::new(),
            read_results: BTreeMap::new(),
            sent_kinds: Vec::new(),
            digest: crc32fast::Hasher::new(),
            compaction_entry_count: 8,
            membership: Membership::default(),
            leaders: BTreeMap::new(),
            parents: BTreeMap::new(),
            proposed_tips: BTreeMap::new(),
            read_bounds: Vec::new(),
        };
        cluster.membership.members = names.chars().map(String::from).collect();
        cluster.membership.min_epoch = FIRST_MIN_EPOCH;
        cluster.membership.is_finalized = true;
        for name in names.chars() {
            cluster.wipe_hub(name);
        }
        cluster
    }

    /// Forms a group that the first hub leads, and commits one tip.
    pub fn form_group(names: &str, seed: u64) -> Self {
        let mut cluster = Self::start_hubs(names, seed);
        assert_eq!(names.chars().next(), Some(cluster.assert_progress(names)));
        cluster
    }

    pub fn get_hub(&mut self, name: char) -> &mut Hub {
        self.hubs.get_mut(&name).unwrap()
    }

    pub fn get_status(&self, name: char) -> ConsensusStatus {
        self.hubs[&name].consensus.get_status()
    }

    pub fn get_tip(&self, name: char) -> Option<Id> {
        self.hubs[&name].consensus.get_record(BRANCH)?.get_tip()
    }

    pub fn list_members(&self) -> String {
        self.membership.members.iter().cloned().collect()
    }

    /// Returns the hub among `names` that accepts proposals in the highest term.
    pub fn find_leader(&self, names: &str) -> Option<char> {
        let get_term = |name| {
            let leadership = self.hubs[&name].consensus.get_leadership()?;
            Some((leadership.epoch, leadership.term, name))
        };
        Some(names.chars().filter_map(get_term).max()?.2)
    }

    pub fn copy_disk(&mut self, name: char) -> DiskImage {
        let hub = &self.hubs[&name];
        DiskImage {
            disk: hub.disk.snapshot(self.random.random()),
            record: hub.store.record.clone(),
        }
    }

    pub fn restore_hub(&mut self, name: char, image: &DiskImage) {
        let disk = image.disk.snapshot(self.random.random());
        self.start_hub(name, disk, image.record.clone());
    }

    pub fn wipe_hub(&mut self, name: char) {
        let disk = MemoryDisk::new(self.random.random());
        self.start_hub(name, disk, None);
    }

    /// Restarts the hub after a power loss, which interrupts any flush at a random step.
    pub fn restart_hub(&mut self, name: char) {
        let hub = self.hubs.remove(&name).unwrap();
        if let Some(flush) = hub.flush {
            hub.disk.crash_after(self.random.random_range(0..8));
            flush.run();
        }
        hub.disk.lose_power();
        self.start_hub(name, hub.disk, hub.store.record);
    }

    fn start_hub(&mut self, name: char, disk: MemoryDisk, record: Option<BranchRecord>) {
        let start_seed = self.random.random();
        let options = Options {
            name: name.into(),
            seed: start_seed,
            tuning: Tuning {
                voter_timeout: Duration::from_secs(3),
                compaction_entry_count: self.compaction_entry_count,
                log_file_bytes: 2048,
                ..Tuning::default()
            },
        };
        let mut consensus = Consensus::open(Time::ZERO, options, Arc::new(disk.clone())).unwrap();
        consensus.set_membership(self.membership.clone());
        consensus.set_serving(true);
        consensus.set_recovered(true);
        let hub = Hub {
            consensus,
            store: Store {
                record,
                ..Store::default()
            },
            disk,
            holds_flushes: false,
            flush_count: 0,
            requested_manifests: BTreeSet::new(),
            flush: None,
            now: Time::ZERO,
            start_seed,
        };
        self.hubs.insert(name, hub);
        self.poll_hub(name);
    }

    pub fn update_membership(&mut self, update: impl FnOnce(&mut Membership)) {
        update(&mut self.membership);
        for hub in self.hubs.values_mut() {
            hub.consensus.set_membership(self.membership.clone());
        }
    }

    pub fn add_hub(&mut self, name: char) {
        self.update_membership(|membership| assert!(membership.members.insert(name.into())));
        self.wipe_hub(name);
    }

    pub fn remove_hub(&mut self, name: char) {
        self.update_membership(|membership| {
            membership.members.remove(&name.to_string());
            membership.draining.insert(name.into());
        });
    }

    pub fn revoke_hub(&mut self, name: char) {
        self.remove_hub(name);
        self.update_membership(|membership| {
            membership.draining.remove(&name.to_string());
            membership.revoked.insert(name.into());
        });
        self.hubs.remove(&name);
    }

    pub fn rebuild_group(&mut self) {
        let epoch = self.leaders.keys().next_back().unwrap().0;
        self.update_membership(|membership| membership.min_epoch = epoch + 1);
    }

    pub fn poll_hub(&mut self, name: char) {
        let hub = self.get_hub(name);
        let mut outputs = Vec::new();
        hub.consensus
            .poll(hub.now, &hub.store, &mut outputs)
            .unwrap();
        let start_seed = hub.start_seed;
        if hub
            .consensus
            .get_leader()
            .is_some_and(|leader| leader.contains(name))
        {
            let status = self.get_status(name);
            assert_eq!(status.role, Role::Leader);
            // A hub that leads without an election sends nothing until its term is durable.
            let is_sending = |output: &Output| match output {
                Output::Send { payload, .. } => {
                    get_message_kind(payload) == Ok(MessageKind::Append)
                }
                _ => false,
            };
            if outputs.iter().any(is_sending) {
                let leader = self
                    .leaders
                    .entry((status.epoch, status.term))
                    .or_insert(start_seed);
                assert_eq!(*leader, start_seed, "two leaders in term {}", status.term);
            }
        }
        for output in outputs {
            self.handle_output(name, output);
        }
        if !self.hubs[&name].holds_flushes {
            self.finish_flush(name);
        }
    }

    fn handle_output(&mut self, name: char, output: Output) {
        match output {
            Output::Send { to, payload, .. } => {
                let kind = get_message_kind(&payload).unwrap();
                self.sent_kinds.push(kind);
                self.digest.update(&payload);
                let to = to.parse().unwrap();
                self.network.push(Packet {
                    from: name,
                    to,
                    kind,
                    payload,
                });
            }
            Output::Flush(job) => assert!(self.get_hub(name).flush.replace(job).is_none()),
            Output::Committed { records, .. } => {
                for record in records {
                    self.record_commit(name, record);
                }
            }
            Output::LeadershipChanged(_) => {
                self.proposed_tips.insert(name, self.get_tip(name));
            }
            Output::ReadFinished { read_id, result } => {
                assert!(self.read_results.insert(read_id, result.is_ok()).is_none());
                if result.is_ok() {
                    let position = self.hubs[&name]
                        .consensus
                        .get_record(BRANCH)
                        .unwrap()
                        .position;
                    assert!(
                        position >= self.read_bounds[read_id as usize],
                        "stale read on {name} at {position:?}, after {:?}",
                        self.read_bounds[read_id as usize]
                    );
                }
            }
            Output::ManifestsMissing { manifests, .. } => {
                self.get_hub(name).requested_manifests.extend(manifests);
            }
            Output::Log { .. } => {}
        }
    }

    /// Checks P6: within an epoch each position has one tip, which descends from the tip before it.
    fn record_commit(&mut self, name: char, record: BranchRecord) {
        if record.branch != BRANCH {
            return;
        }
        if let Some(tip) = record.get_tip() {
            let position = record.position;
            if let Some(previous) = self.commits.get(&position) {
                assert_eq!(*previous, tip, "two committed tips at {position:?}");
            } else if let Some((last_position, last_tip)) = self.commits.last_key_value()
                && last_position.epoch == position.epoch
            {
                let is_ordered = if *last_position < position {
                    self.is_ancestor(*last_tip, tip)
                } else {
                    self.is_ancestor(tip, *last_tip)
                };
                assert!(
                    is_ordered,
                    "the tips at {last_position:?} and {position:?} diverge"
                );
            }
            self.commits.insert(position, tip);
        }
        let stored = &mut self.get_hub(name).store.record;
        if stored
            .as_ref()
            .is_none_or(|stored| stored.position < record.position)
        {
            *stored = Some(record);
        }
    }

    pub fn is_ancestor(&self, ancestor: Id, tip: Id) -> bool {
        std::iter::successors(Some(tip), |id| self.parents[id]).any(|id| id == ancestor)
    }

    pub fn finish_flush(&mut self, name: char) {
        let hub = self.get_hub(name);
        if let Some(flush) = hub.flush.take() {
            hub.flush_count += 1;
            hub.consensus.finish_flush(hub.now, flush.run());
            self.poll_hub(name);
        }
    }

    /// Proposes a new tip without a poll, if the hub accepts proposals.
    pub fn stage_tip(&mut self, name: char) -> Option<Id> {
        let leadership = self.hubs[&name].consensus.get_leadership()?;
        let tip = Id(self.random.random());
        let change = BranchChange {
            branch: BRANCH.to_owned(),
            state: BranchState::Tip(tip),
            policy: Default::default(),
            ends_adoption: false,
        };
        self.get_hub(name)
            .consensus
            .propose(leadership, vec![change])
            .unwrap();
        let parent = self.proposed_tips.insert(name, Some(tip)).unwrap();
        self.parents.insert(tip, parent);
        Some(tip)
    }

    pub fn propose_tip(&mut self, name: char) -> Id {
        let tip = self.stage_tip(name).expect("the hub accepts proposals");
        self.poll_hub(name);
        tip
    }

    /// Starts a read if the hub accepts one, and returns its id.
    pub fn start_read(&mut self, name: char) -> Option<u64> {
        let read_id = self.read_bounds.len() as u64;
        self.get_hub(name).consensus.start_read(read_id).ok()?;
        let newest_commit = self.commits.keys().next_back();
        self.read_bounds
            .push(newest_commit.copied().unwrap_or_default());
        self.poll_hub(name);
        Some(read_id)
    }

    pub fn report_disconnect(&mut self, name: char, peer: char) {
        let hub = self.get_hub(name);
        hub.consensus.handle_disconnect(hub.now, &peer.to_string());
    }

    /// Tells every other hub that the process of `name` has exited.
    pub fn report_exit(&mut self, name: char) {
        for (_, hub) in self.hubs.iter_mut().filter(|(other, _)| **other != name) {
            hub.consensus.handle_exit(hub.now, &name.to_string());
        }
    }

    pub fn deliver_packet(&mut self, packet: &Packet) {
        if self.hubs.contains_key(&packet.from)
            && let Some(hub) = self.hubs.get_mut(&packet.to)
        {
            let from = packet.from.to_string();
            hub.consensus
                .handle_message(hub.now, &from, &packet.payload)
                .unwrap();
            self.poll_hub(packet.to);
        }
    }

    /// Delivers matching packets in order until none remains. The others stay in flight.
    pub fn deliver_matching(&mut self, predicate: impl Fn(&Packet) -> bool) {
        for _ in 0..1000 {
            let packets: Vec<_> = self
                .network
                .extract_if(.., |packet| predicate(packet))
                .collect();
            if packets.is_empty() {
                return;
            }
            for packet in &packets {
                self.deliver_packet(packet);
            }
        }
        panic!("the hubs still exchange messages after 1,000 rounds without a tick");
    }

    pub fn deliver_within(&mut self, names: &str) {
        self.deliver_matching(|packet| packet.is_within(names));
    }

    pub fn advance_clock(&mut self, name: char, duration: Duration) {
        self.get_hub(name).now += duration;
        self.poll_hub(name);
    }

    /// Runs the hubs `names` for `tick_count` ticks. The other hubs are paused.
    pub fn run_ticks(&mut self, names: &str, tick_count: usize) {
        for _ in 0..tick_count {
            for name in names.chars() {
                self.advance_clock(name, TICK);
                self.deliver_within(names);
            }
        }
    }

    /// Runs the hubs `names` until `condition` holds, and returns how long that took.
    #[track_caller]
    pub fn run_until(&mut self, names: &str, condition: impl Fn(&Self) -> bool) -> Duration {
        for tick_count in 0..1200 {
            if condition(self) {
                return TICK * tick_count;
            }
            self.run_ticks(names, 1);
        }
        let statuses: Vec<_> = names
            .chars()
            .map(|name| format!("{name}: {:?}", self.get_status(name)))
            .collect();
        panic!("timed out:\n{}", statuses.join("\n"));
    }

    #[track_caller]
    pub fn wait_for_leader(&mut self, names: &str) -> char {
        self.run_until(names, |cluster| cluster.find_leader(names).is_some());
        self.find_leader(names).unwrap()
    }

    /// Runs the hubs `names` until they all have the voters `expected`, and a restart would wait for no other hub.
    #[track_caller]
    pub fn wait_for_voters(&mut self, names: &str, expected: &str) {
        self.run_until(names, |cluster| {
            names
                .chars()
                .filter(|&name| expected.contains(name))
                .all(|name| {
                    let status = cluster.get_status(name);
                    matches!(status.role, Role::Leader | Role::Follower)
                        && status.voters.concat() == expected
                        && status.required_reporters == status.voters
                })
        });
    }

    /// Checks that the hubs `names` commit a new tip, and returns their leader.
    #[track_caller]
    pub fn assert_progress(&mut self, names: &str) -> char {
        self.run_ticks(names, 20);
        let leader = self.wait_for_leader(names);
        let tip = self.propose_tip(leader);
        self.run_until(names, |cluster| {
            names.chars().all(|name| cluster.get_tip(name) == Some(tip))
        });
        leader
    }

    /// Checks that the hubs `names` have no leader after ten seconds.
    #[track_caller]
    pub fn assert_no_leader(&mut self, names: &str) {
        self.run_ticks(names, 400);
        assert_eq!(self.find_leader(names), None);
    }
}
