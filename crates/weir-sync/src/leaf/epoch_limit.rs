//! Keeps the branch records of a later epoch out of a backup, whose hubs may be rebuilt during a pull.

use weir_protocol::{BranchMessage, BranchRecord};

use crate::{ErrorCode, SyncError};

#[derive(Default)]
pub(super) struct EpochLimit {
    /// `None` admits every epoch.
    pub max_epoch: Option<u64>,
    /// An epoch above `max_epoch` that a hub has sent.
    refused_epoch: Option<u64>,
}

impl EpochLimit {
    /// Returns whether the leaf may apply `message`.
    pub(super) fn admit_message(&mut self, message: &BranchMessage) -> bool {
        let Some(max_epoch) = self.max_epoch else {
            return true;
        };
        let find_epoch =
            |records: &[BranchRecord]| records.iter().map(|record| record.position.epoch).max();
        let epoch = match message {
            BranchMessage::Records(records) => find_epoch(records),
            BranchMessage::Response { response, .. } => find_epoch(response.list_records()),
            BranchMessage::Epoch { epoch, .. } => Some(*epoch),
            _ => None,
        };
        let refused_epoch = epoch.filter(|&epoch| epoch > max_epoch);
        self.refused_epoch = self.refused_epoch.or(refused_epoch);
        refused_epoch.is_none()
    }

    /// Returns the error for every pull after a refused message, since the leaf's tips may then be stale.
    pub(super) fn get_error(&self) -> Option<SyncError> {
        let message = format!("the hubs have started epoch {}", self.refused_epoch?);
        Some(SyncError::new(ErrorCode::Unavailable, message))
    }
}
