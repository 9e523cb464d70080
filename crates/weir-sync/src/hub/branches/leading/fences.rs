//! Keeps a delayed request from replacing the value that a later one has set.
//!
//! A sender gets a fence only while it still waits for its request. So a request that was given up has a fence from
//! before the arrival of every request that began afterwards.

use std::collections::BTreeMap;

use weir_consensus::Leadership;
use weir_format::Id;
use weir_protocol::{BranchRequest, Companion, Fence};

use crate::Time;
use crate::replica::Replica;

/// Past this many values, all earlier fences become invalid, and their senders get new ones.
const MAX_KEY_COUNT: usize = 16_384;

/// A check's manifest and name, or the name of a record.
type ValueKey = (Option<Id>, String);

pub(super) struct Fences {
    /// Its number counts the accepted requests.
    current: Fence,
    /// The entry of each value that `last_changes` lacks.
    default_change: (u64, Time),
    /// For each value, the number after its last accepted request, and the time of that.
    last_changes: BTreeMap<ValueKey, (u64, Time)>,
}

impl Fences {
    pub(super) fn new(Leadership { epoch, term }: Leadership, now: Time) -> Self {
        Self {
            current: Fence {
                epoch,
                term,
                ..Fence::default()
            },
            default_change: (0, now),
            last_changes: BTreeMap::new(),
        }
    }

    /// Returns `request` without its fence if it may run, and otherwise the fence with which to send it again.
    /// A landing needs one only if it `restores_protection`.
    pub(super) fn admit_request(
        &mut self,
        replica: &Replica,
        request: BranchRequest,
        restores_protection: bool,
    ) -> Result<BranchRequest, Fence> {
        let (fence, request) = match request {
            BranchRequest::Fenced(fence, request) => (Some(fence), *request),
            request => (None, request),
        };
        let key = match &request {
            BranchRequest::SetProtection { branch, .. } => (None, branch.clone()),
            BranchRequest::SetPause(request) => {
                (None, Companion::Controls.get_record_name(&request.branch))
            }
            BranchRequest::SetCheck(id, result) => (Some(*id), result.name.clone()),
            BranchRequest::Land(request) if restores_protection => (None, request.branch.clone()),
            _ => return Ok(request),
        };
        let (min_number, change_time) =
            *self.last_changes.get(&key).unwrap_or(&self.default_change);
        if !fence.is_some_and(|fence| {
            (fence.epoch, fence.term) == (self.current.epoch, self.current.term)
                && fence.number >= min_number
        }) {
            return Err(Fence {
                value_age_milliseconds: replica.get_age(change_time).as_millis() as u64,
                ..self.current
            });
        }
        // Concurrent landings must not invalidate each other's fences.
        if restores_protection {
            return Ok(request);
        }
        self.current.number += 1;
        let change = (self.current.number, replica.now);
        self.last_changes.insert(key, change);
        if self.last_changes.len() > MAX_KEY_COUNT {
            self.last_changes.clear();
            self.default_change = change;
        }
        Ok(request)
    }
}
