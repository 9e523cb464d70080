//! What [`Consensus`](crate::Consensus) and its host exchange.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use weir_format::Id;
use weir_protocol::{BranchRecord, BranchState, Policy, TipPosition};
use weir_store::StoreError;

use crate::FlushJob;

/// Monotonic time since an arbitrary start, which the host chooses.
pub type Time = Duration;

/// The hub's store, as far as the tip log depends on it.
pub trait Host {
    /// Returns whether the tip or ledger page `id` is durable on this hub, with all that it references (I10).
    fn is_visible(&self, id: Id) -> Result<bool, StoreError>;

    /// Returns the committed records in the hub's store. They seed a rebuilt group.
    fn list_stored_records(&self) -> Vec<BranchRecord>;

    /// Returns the position of the newest stored record.
    fn get_stored_position(&self) -> TipPosition {
        let records = self.list_stored_records();
        records
            .iter()
            .map(|record| record.position)
            .max()
            .unwrap_or_default()
    }
}

/// The hubs of the cluster, from which the leader derives the voters and learners.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    /// The hubs that have not been removed.
    pub members: BTreeSet<String>,
    /// The removed hubs that may still connect. No group forms without their reports, since they may be voters.
    pub draining: BTreeSet<String>,
    /// The removed hubs that can never connect again. No hub waits for their reports.
    pub revoked: BTreeSet<String>,
    /// Hubs abandon a group with a lower epoch. An operator raises it to start a group; at 0 none forms.
    pub min_epoch: u64,
    /// Whether the cluster is finalized at 0.6.0 or later, so that every hub takes part in rounds (I18).
    pub is_finalized: bool,
    /// Whether [`crate::compute_voter_count`] applies. `cluster wait` of 0.6.0 expects five voters of five hubs, so
    /// this needs finalization at 0.7.0 (I18).
    pub limits_voters_by_site: bool,
}

impl Membership {
    /// Returns the hubs that may connect.
    pub(crate) fn list_peers(&self) -> impl Iterator<Item = &String> {
        self.members.union(&self.draining)
    }
}

/// A term in which this hub is the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leadership {
    /// The group's epoch.
    pub epoch: u64,
    /// The Raft term.
    pub term: u64,
}

/// A new state for one branch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchChange {
    /// A valid branch name.
    pub branch: String,
    /// The state once the change has committed.
    pub state: BranchState,
    /// The policy once the change has committed.
    pub policy: Policy,
    /// Removes the branch from [`Consensus::list_adopting_branches`](crate::Consensus::list_adopting_branches).
    pub ends_adoption: bool,
}

/// The error of a request that only the leader takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this hub is not the leader")]
pub struct NotLeader;

/// Something that the host must do or know.
#[derive(Debug)]
pub enum Output {
    /// Pass `payload` to [`Consensus::handle_message`](crate::Consensus::handle_message) on another hub. Messages
    /// may be lost, duplicated or reordered.
    Send {
        /// The receiver's name.
        to: String,
        /// The encoded message.
        payload: Bytes,
        /// The tips in the message's entries or snapshot. The receiver delays it until they are visible there.
        manifests: Vec<Id>,
    },
    /// Run the job on another thread, and pass its result to [`Consensus::finish_flush`](crate::Consensus::finish_flush).
    Flush(FlushJob),
    /// An entry with changes, a leader's first entry or a snapshot was applied. A restart repeats some of these.
    Committed {
        /// The term of the entry, or of the snapshot's last entry.
        term: u64,
        /// The records that the entry set, or all those of the snapshot.
        records: Vec<BranchRecord>,
    },
    /// The hub began or ceased to accept proposals. The outcome of its uncommitted proposals is unknown.
    LeadershipChanged(Option<Leadership>),
    /// The outcome of [`Consensus::start_read`](crate::Consensus::start_read).
    ReadFinished {
        /// The host's number for the read.
        read_id: u64,
        /// On success, the hub's records have every change that was committed before the read started.
        result: Result<(), NotLeader>,
    },
    /// An entry or snapshot stays delayed under I10. It is repeated until the manifests are visible.
    ManifestsMissing {
        /// A hub on which they are visible.
        from: String,
        /// The manifests.
        manifests: Vec<Id>,
    },
    /// An event for the operator's log.
    Log {
        /// Whether it describes a fault.
        is_warning: bool,
        /// The text.
        message: String,
    },
}

impl Output {
    pub(crate) fn make_info(message: String) -> Self {
        Self::Log {
            is_warning: false,
            message,
        }
    }

    pub(crate) fn make_warning(message: String) -> Self {
        Self::Log {
            is_warning: true,
            message,
        }
    }
}
