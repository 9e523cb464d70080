//! A hub's part in the consensus group, for operators.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What a hub does in the consensus group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It has no log. It waits for a leader to add it, or for a group to form.
    #[default]
    Joining,
    /// It has restarted, and takes no part until it has a lower bound (I12).
    Waiting,
    /// It stores the log without voting.
    Learner,
    /// It is a voter, and not the leader.
    Follower,
    /// It orders the landings.
    Leader,
}

impl Role {
    /// Returns the name that JSON uses.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Joining => "joining",
            Self::Waiting => "waiting",
            Self::Learner => "learner",
            Self::Follower => "follower",
            Self::Leader => "leader",
        }
    }
}

/// The consensus group as one hub sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsensusStatus {
    /// The group's epoch, or 0 while the hub is joining.
    pub epoch: u64,
    /// The highest epoch of the hub's present or abandoned log, or of its stored tips. A rebuild must exceed it.
    pub known_epoch: u64,
    /// The Raft term.
    pub term: u64,
    /// This hub's role.
    pub role: Role,
    /// The leader, if this hub is in contact with one.
    pub leader: Option<String>,
    /// The voters of the applied configuration, sorted.
    pub voters: Vec<String>,
    /// The learners of the applied configuration, sorted.
    pub learners: Vec<String>,
    /// The hubs whose reports a restarted hub needs: the voters, and any that a recent change added or removed.
    pub required_reporters: Vec<String>,
    /// Whether a new configuration is unapplied, or the removal of a voter is unfinished.
    pub is_reconfiguring: bool,
    /// The hubs that this one waits for, to obtain its lower bound or to form a group.
    pub awaited_hubs: Vec<String>,
    /// The last entry that this hub knows to be committed.
    pub commit_index: u64,
    /// The last entry of this hub's log.
    pub last_index: u64,
    /// Whether the log has durably reached the lower bound of this start, so that another hub may be restarted (I12).
    pub has_reached_bound: bool,
    /// Whether too many voters have lost their logs or were revoked for a leader ever to be elected.
    pub needs_rebuild: bool,
    /// Whether no hub has a log, and no group forms until an operator starts one.
    #[serde(default)]
    pub needs_bootstrap: bool,
    /// The epoch and index of the newest branch record in the hub's store. It is a list in JSON, whose last item counts.
    #[serde(default, rename = "lineage")]
    pub newest_record: Vec<(u64, u64)>,
    /// The branches and ledgers whose newest stored record the hub does not show yet.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unshown_records: BTreeMap<String, RecordPositions>,
    /// The epoch below which the last `weir cluster bootstrap` or `rebuild` has given up every group, or 0.
    #[serde(default)]
    pub min_epoch: u64,
    /// Why the last flush of the log failed, until one succeeds.
    pub flush_error: Option<String>,
}

/// The epoch and index of a branch's newest record in each stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPositions {
    /// The record that the hub has stored.
    pub stored: (u64, u64),
    /// The record that it shows, or zeros.
    pub shown: (u64, u64),
}
