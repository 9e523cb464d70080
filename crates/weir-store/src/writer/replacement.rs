//! Replaces lost batches, and notes which lost frames no longer matter.

use weir_format::Origin;

use super::StoreWriter;
use crate::store::{SETTLED_LOSS_METADATA_KEY, SKIPPED_ENTRIES_METADATA_KEY, encode_ranges};
use crate::{Arrival, LogPosition, StoreError, VerifiedRecords};

impl StoreWriter {
    /// Stages `records` as the new body of a durable batch. Readers get it once it is durable.
    pub fn replace_batch(
        &mut self,
        origin: Origin,
        sequence: u64,
        records: VerifiedRecords,
        arrival: Arrival,
    ) -> Result<LogPosition, StoreError> {
        let last_sequence = self.store.get_durable_sequence(origin);
        if !(1..=last_sequence).contains(&sequence) {
            return Err(StoreError::OutOfOrder {
                origin,
                sequence,
                expected: last_sequence + 1,
            });
        }
        let position = self.stage_records(origin, sequence, records, arrival)?;
        self.store
            .shared
            .loss
            .lock()
            .batches
            .insert((origin, sequence), true);
        Ok(position)
    }

    /// Whether frames have been lost since the last [`StoreWriter::mark_loss_resolved`], and all their batches are replaced.
    pub fn can_resolve_loss(&self) -> bool {
        let loss = self.store.shared.loss.lock();
        loss.has_unresolved_range && loss.batches.values().all(|&is_staged| is_staged)
    }

    /// Stages a note after which no start reports the frames that are known to be lost. A caller that must act on
    /// [`crate::RecoveryReport::lost_entry_count`] stages its own record of that first.
    pub fn mark_loss_resolved(&mut self) -> Result<LogPosition, StoreError> {
        if !self.can_resolve_loss() {
            return Ok(self.last_position);
        }
        // A lost frame may have held a note, which only the checkpoint has now.
        self.notes.remove(SKIPPED_ENTRIES_METADATA_KEY);
        for (key, value) in self.notes.clone() {
            self.set_metadata(&key, value)?;
        }
        let store = self.store.clone();
        let mut loss = store.shared.loss.lock();
        let position = self.set_metadata(SETTLED_LOSS_METADATA_KEY, encode_ranges(&loss.ranges))?;
        loss.has_unresolved_range = false;
        Ok(position)
    }
}
