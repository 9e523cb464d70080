//! The hashes of a hub's recent batches, with which it confirms them to their writers.

use std::collections::{BTreeMap, VecDeque};

use weir_format::Origin;

use crate::BatchHash;

/// A writer asks within a round trip of sending a batch. An older batch is read from the log.
const CAPACITY: usize = 1 << 13;

#[derive(Default)]
pub(crate) struct BatchHashes {
    hashes: BTreeMap<(Origin, u64), BatchHash>,
    /// The keys in order of insertion.
    keys: VecDeque<(Origin, u64)>,
}

impl BatchHashes {
    pub(crate) fn get(&self, origin: Origin, sequence: u64) -> Option<BatchHash> {
        self.hashes.get(&(origin, sequence)).copied()
    }

    pub(crate) fn insert(&mut self, origin: Origin, sequence: u64, hash: BatchHash) {
        if self.hashes.insert((origin, sequence), hash).is_none() {
            self.keys.push_back((origin, sequence));
        }
        if self.keys.len() > CAPACITY
            && let Some(oldest) = self.keys.pop_front()
        {
            self.hashes.remove(&oldest);
        }
    }
}
