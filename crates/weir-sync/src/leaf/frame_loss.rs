//! A leaf that has lost a frame of its log may show less than it did (P3), and cannot tell what is missing. It is
//! [`crate::NodeState::Recovering`] until its store is replaced.

use crate::replica::Replica;

/// The note that records the loss. The store forgets one at the end of its log with its next write.
const METADATA_KEY: &str = "leaf recovery";
const INCOMPLETE: &[u8] = b"incomplete";

pub(super) struct FrameLoss {
    is_recorded: bool,
    /// Whether the owner of the store verifies and repairs it, so that a loss does not change the leaf's state.
    pub is_ignored: bool,
}

impl FrameLoss {
    pub(super) fn load(replica: &mut Replica, has_lost_entries: bool) -> Self {
        let mut loss = Self {
            is_recorded: replica.store.get_metadata(METADATA_KEY).as_deref() == Some(INCOMPLETE),
            is_ignored: false,
        };
        // A start replays no frame before its checkpoint, and so does not find its loss. If the checkpoint defers one of
        // that frame's artifacts, which the previous process may have promoted since, the gate can read neither copy.
        if has_lost_entries || replica.storage.has_unreadable_deferral() {
            loss.record_loss(replica);
        }
        loss.detect_loss(replica);
        loss
    }

    /// Records a loss that the store has found, as its scrub can at any time.
    pub(super) fn detect_loss(&mut self, replica: &mut Replica) {
        if !self.is_recorded && replica.store.has_lost_frames() {
            self.record_loss(replica);
        }
    }

    pub(super) fn is_leaf_damaged(&self) -> bool {
        self.is_recorded && !self.is_ignored
    }

    fn record_loss(&mut self, replica: &mut Replica) {
        replica.set_metadata(METADATA_KEY, INCOMPLETE);
        self.is_recorded = true;
    }
}
