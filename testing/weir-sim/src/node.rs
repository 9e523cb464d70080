//! One simulated machine: its disk, its process, and the faults that affect them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_format::{Reference, VersionVector};
use weir_store::disk::{Disk, MemoryDisk};
use weir_store::{LogPosition, Presence, RecoveryReport, Store, StoreOptions, StoreWriter};
use weir_sync::{HubAddress, Input, NodeState, StateMachine, Time};

use crate::report::CheckResult;
use crate::scenario::LeafKind;
use crate::scheduler::ProcessEvent;

use crate::{Check, Violation};

/// Hubs come first, then leaves, then hubs that were added later.
pub(crate) type NodeIndex = usize;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Hub,
    Leaf(LeafKind),
}

pub(crate) struct Process {
    pub machine: Box<dyn StateMachine>,
    pub start_time: Time,
    pub inbox: VecDeque<Input>,
    pub poll_time: Option<Time>,
    /// The events that came due while the process was paused, if it is.
    pub paused_events: Option<Vec<ProcessEvent>>,
    /// When the monotonic clock of a paused process stopped, if it did.
    pub freeze_time: Option<Time>,
    pub last_unix_time: u64,
}

/// For each file name and offset, the index of the frame there and the byte before its first flip.
pub(crate) type FrameFlips = BTreeMap<(String, usize), (usize, u8)>;

/// The disk faults that are active on a node, or whose effects may still be visible.
#[derive(Default)]
pub(crate) struct DiskFaults {
    /// The time until which operations fail at random.
    pub error_end_time: Time,
    pub slow_end_time: Time,
    /// Whether the page cache was emptied while the process ran, possibly between a preload and its use.
    pub has_evicted_cache: bool,
    pub is_full: bool,
    /// Whether the scheduled crash in the middle of an operation also loses power.
    pub is_crash_power_loss: bool,
    /// Whether an operation of the running process has returned an injected error.
    pub has_returned_error: bool,
    /// Whether a bit of this disk was ever flipped.
    pub has_flipped_bit: bool,
    /// Whether both copies of a log frame were destroyed, which `verify` reports permanently.
    pub has_lost_frame: bool,
    /// The extensions of the files in which a bit was flipped.
    pub flipped_extensions: BTreeSet<String>,
    /// Every flip in a frame, including those before this disk was saved and restored.
    pub frame_flips: FrameFlips,
}

impl DiskFaults {
    /// Whether a failed read has an injected cause.
    pub(crate) fn may_fail_reads(&self) -> bool {
        self.has_returned_error || self.has_flipped_bit
    }
}

/// How far the log of a store has come.
#[derive(Clone, Default)]
pub(crate) struct DurablePosition {
    vector: VersionVector,
    log_position: LogPosition,
}

impl DurablePosition {
    pub(crate) fn of_store(store: &Store) -> Self {
        Self {
            vector: store.get_vector(),
            log_position: store.get_status().durable_position,
        }
    }

    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        self.log_position < other.log_position || !self.vector.includes(&other.vector)
    }
}

pub(crate) struct Node {
    pub index: NodeIndex,
    pub name: String,
    pub role: Role,
    pub configured_hubs: Vec<HubAddress>,
    pub disk: MemoryDisk,
    pub disk_faults: DiskFaults,
    /// Whether any disk of this machine has had errors or flipped bits.
    pub has_had_disk_fault: bool,
    /// The file outside the data directory (I9), with the position at which it was written.
    pub recorded_position: Option<(Bytes, DurablePosition)>,
    pub process: Option<Process>,
    pub process_number: u64,
    pub has_power: bool,
    /// Whether the machine is permanently lost.
    pub is_retired: bool,
    pub clock_offset: Duration,
    /// Whether any process on this disk has left the recovering state.
    pub has_ever_answered: bool,
    /// Whether the node lost data to a fault and may not have fetched it again.
    pub is_degraded: bool,
    /// The last time at which it stopped being degraded.
    pub repair_time: Option<Time>,
}

impl Node {
    pub(crate) fn new(
        index: NodeIndex,
        name: String,
        role: Role,
        configured_hubs: Vec<HubAddress>,
        disk_seed: u64,
    ) -> Self {
        Self {
            index,
            name,
            role,
            configured_hubs,
            disk: MemoryDisk::new(disk_seed),
            disk_faults: DiskFaults::default(),
            has_had_disk_fault: false,
            recorded_position: None,
            process: None,
            process_number: 0,
            has_power: true,
            is_retired: false,
            clock_offset: Duration::ZERO,
            has_ever_answered: false,
            is_degraded: false,
            repair_time: None,
        }
    }

    pub(crate) fn is_hub(&self) -> bool {
        self.role == Role::Hub
    }

    pub(crate) fn is_scoped(&self) -> bool {
        matches!(self.role, Role::Leaf(LeafKind::Scoped(_)))
    }

    /// Whether the machine takes packets. One without a process does, and refuses them.
    pub(crate) fn is_responsive(&self) -> bool {
        self.has_power
            && self
                .process
                .as_ref()
                .is_none_or(|process| process.paused_events.is_none())
    }

    /// Returns the store of the running process.
    pub(crate) fn get_store(&self) -> Option<Store> {
        self.process
            .as_ref()
            .map(|process| process.machine.store().clone())
    }

    pub(crate) fn get_state(&self) -> Option<NodeState> {
        self.process
            .as_ref()
            .map(|process| process.machine.shared().get_state())
    }

    /// Returns the store, if the node would answer a query from it.
    pub(crate) fn get_answering_store(&self) -> Option<Store> {
        self.get_store()
            .filter(|_| self.get_state() != Some(NodeState::Recovering))
    }

    /// Whether a start without the index would report a lost frame, because the node has not replaced it yet.
    pub(crate) fn has_unreplaced_frame(&self) -> bool {
        self.disk_faults.has_lost_frame && {
            let disk = self.disk.snapshot(0);
            let _ = disk.remove("checkpoint");
            StoreWriter::open(Arc::new(disk), StoreOptions::for_simulation())
                .is_ok_and(|(_, report)| report.lost_entry_count > 0)
        }
    }

    /// Whether a start would report lost entries, or find the log behind the recorded position.
    pub(crate) fn is_loss_evident(&self) -> bool {
        self.recover_synced_state().is_ok_and(|(writer, report)| {
            let position = DurablePosition::of_store(writer.store());
            report.lost_entry_count > 0
                || self
                    .recorded_position
                    .as_ref()
                    .is_some_and(|recorded| position.is_behind(&recorded.1))
        })
    }

    /// Returns the store that the node would recover if it lost every unsynced write now.
    pub(crate) fn recover_synced_store(&self) -> CheckResult<Store> {
        Ok(self.recover_synced_state()?.0.store().clone())
    }

    /// Like [`Node::recover_synced_store`], with the writer and the report of that recovery.
    pub(crate) fn recover_synced_state(&self) -> CheckResult<(StoreWriter, RecoveryReport)> {
        match StoreWriter::open(
            Arc::new(self.disk.snapshot(0)),
            StoreOptions::for_simulation(),
        ) {
            Ok(result) => Ok(result),
            Err(error) => Err(Violation {
                check: Check::Fault,
                message: format!("the synced state of {} does not open: {error}", self.name),
            }),
        }
    }
}

/// Whether `store` holds a durable copy of `reference` that it does not know to be damaged.
pub(crate) fn has_durable_copy(store: &Store, reference: Reference) -> bool {
    store.get_presence(reference) == Ok(Presence::Durable)
}
