//! Keeps a delayed request from replacing the value that a later one has set.
//!
//! A sender gets a fence only while it still waits for its request. So a request that was given up has a fence from
//! before the arrival of every request that began afterwards.

use std::collections::BTreeMap;

use weir_consensus::Leadership;
use weir_format::Id;
use weir_protocol::{BranchRequest, Fence};

/// Past this many values, all earlier fences become invalid, and their senders get new ones.
const MAX_KEY_COUNT: usize = 16_384;

/// A check's manifest and name, or a branch.
type ValueKey = (Option<Id>, String);

pub(super) struct Fences {
    /// Its number counts the accepted requests.
    current: Fence,
    min_number: u64,
    /// For each value, the number after its last accepted request.
    last_numbers: BTreeMap<ValueKey, u64>,
}

impl Fences {
    pub(super) fn new(Leadership { epoch, term }: Leadership) -> Self {
        Self {
            current: Fence {
                epoch,
                term,
                number: 0,
            },
            min_number: 0,
            last_numbers: BTreeMap::new(),
        }
    }

    /// Returns `request` without its fence if it may run, and otherwise the fence with which to send it again.
    pub(super) fn admit_request(&mut self, request: BranchRequest) -> Result<BranchRequest, Fence> {
        let (fence, request) = match request {
            BranchRequest::Fenced(fence, request) => (Some(fence), *request),
            request => (None, request),
        };
        let key = match &request {
            BranchRequest::SetProtection { branch, .. } => (None, branch.clone()),
            BranchRequest::SetCheck(id, result) => (Some(*id), result.name.clone()),
            _ => return Ok(request),
        };
        let min_number = *self.last_numbers.get(&key).unwrap_or(&self.min_number);
        if !fence.is_some_and(|fence| {
            (fence.epoch, fence.term) == (self.current.epoch, self.current.term)
                && fence.number >= min_number
        }) {
            return Err(self.current);
        }
        self.current.number += 1;
        self.last_numbers.insert(key, self.current.number);
        if self.last_numbers.len() > MAX_KEY_COUNT {
            self.last_numbers.clear();
            self.min_number = self.current.number;
        }
        Ok(request)
    }
}
