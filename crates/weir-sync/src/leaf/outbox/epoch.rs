//! The epoch in which the leaf last audited its acknowledged writes.
//!
//! A later one may follow a restore, after which a hub can have such a write from another leaf, and be its only holder.

use weir_store::Store;

use crate::Identity;
use crate::replica::Replica;

const METADATA_KEY: &str = "outbox-epoch";

/// Each epoch is 0 while it is unknown.
#[derive(Default)]
pub(in crate::leaf) struct OutboxEpoch {
    metadata_key: String,
    audited: u64,
    current: u64,
}

impl OutboxEpoch {
    pub(super) fn load(store: &Store, identity: Identity) -> Self {
        let metadata_key = identity.get_metadata_key(METADATA_KEY);
        let value = store.get_metadata(&metadata_key).unwrap_or_default();
        let audited = value
            .first_chunk()
            .map_or(0, |&bytes| u64::from_le_bytes(bytes));
        Self {
            metadata_key,
            audited,
            current: audited,
        }
    }

    /// Takes the newest `epoch` that the leaf knows. The first one counts as audited.
    pub(in crate::leaf) fn set_current(&mut self, replica: &mut Replica, epoch: u64) {
        self.current = epoch;
        if self.audited == 0 {
            self.record_audit(replica);
        }
    }

    pub(super) fn has_changed(&self) -> bool {
        self.current != self.audited
    }

    pub(super) fn record_audit(&mut self, replica: &mut Replica) {
        if self.has_changed() {
            self.audited = self.current;
            replica.set_metadata(&self.metadata_key, self.audited.to_le_bytes().to_vec());
        }
    }
}
