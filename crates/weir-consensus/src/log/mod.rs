//! A hub's copy of the tip log: all of it in memory, and one file that makes it durable.

mod file;
mod writer;

use std::collections::VecDeque;

use raft::prelude::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

pub use self::file::LOG_FILE_NAME;
pub(crate) use self::file::{LoadedLog, load_log};
pub use self::writer::{FlushJob, FlushResult};
pub(crate) use self::writer::{LogChange, LogWriter};
use crate::message::make_snapshot;
use crate::state::{LogPosition, RaftId, ReplicatedState};

/// The log as the library reads it. It is ahead of the file by the flushes that have not finished.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Log {
    pub(crate) epoch: u64,
    pub(crate) raft_id: RaftId,
    pub(crate) hard_state: HardState,
    /// The result of the applied entries.
    pub(crate) state: ReplicatedState,
    /// The entry before `entries`.
    compacted_position: LogPosition,
    entries: VecDeque<Entry>,
}

impl Log {
    /// Creates a log that consists of the snapshot `state`.
    pub(crate) fn new(epoch: u64, raft_id: RaftId, state: ReplicatedState) -> Self {
        Self {
            epoch,
            raft_id,
            hard_state: HardState {
                term: state.position.term,
                commit: state.position.index,
                ..HardState::default()
            },
            compacted_position: state.position,
            state,
            entries: VecDeque::new(),
        }
    }

    pub(crate) fn get_last_index(&self) -> u64 {
        self.compacted_position.index + self.entries.len() as u64
    }

    /// Replaces everything after `previous_index` with `entries`.
    pub(crate) fn replace_entries(&mut self, previous_index: u64, entries: Vec<Entry>) {
        assert!((self.state.position.index..=self.get_last_index()).contains(&previous_index));
        self.entries.truncate(self.get_offset(previous_index + 1));
        self.entries.extend(entries);
    }

    /// Replaces all entries with the snapshot `state`.
    pub(crate) fn restore_snapshot(&mut self, state: ReplicatedState) {
        self.compacted_position = state.position;
        self.state = state;
        self.entries.clear();
    }

    /// Discards the applied entries but the last `retained_count`.
    pub(crate) fn compact_entries(&mut self, retained_count: usize) {
        let last_index = self
            .state
            .position
            .index
            .saturating_sub(retained_count as u64);
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= last_index) {
            self.compacted_position = LogPosition {
                term: entry.term,
                index: entry.index,
            };
        }
    }

    pub(crate) fn list_entries_after(&self, index: u64) -> impl ExactSizeIterator<Item = &Entry> {
        self.entries.range(self.get_offset(index + 1)..)
    }

    fn get_offset(&self, index: u64) -> usize {
        (index - self.compacted_position.index - 1) as usize
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let mut conf_state = self.state.configuration.to_conf_state();
        // As in `Node::activate_configuration`, the library tracks a removed node as a learner.
        if self.state.position.index > 0 && !self.state.configuration.contains(self.raft_id) {
            conf_state.learners.push(self.raft_id);
        }
        Ok(RaftState::new(self.hard_state.clone(), conf_state))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.compacted_position.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        let mut entries = Vec::new();
        let mut size_bytes = 0;
        for entry in self
            .entries
            .range(self.get_offset(low)..self.get_offset(high))
        {
            size_bytes += entry.data.len() as u64;
            if size_bytes > max_bytes && !entries.is_empty() {
                break;
            }
            entries.push(entry.clone());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.compacted_position.index {
            return Err(StorageError::Compacted.into());
        }
        if index == self.compacted_position.index {
            return Ok(self.compacted_position.term);
        }
        let entry = self.entries.get(self.get_offset(index));
        Ok(entry.ok_or(StorageError::Unavailable)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.compacted_position.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        Ok(make_snapshot(&self.state))
    }
}
