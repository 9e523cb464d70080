//! Records which artifacts are only in this outbox, so that the leaf's other identities do not depend on them (I16).

use weir_format::{Kind, Record, Reference};

use super::Outbox;
use crate::replica::Replica;

impl Outbox {
    /// Records the artifacts of every unacknowledged write, from now on.
    pub(in crate::leaf) fn begin_tracking(&mut self, replica: &Replica) {
        if !std::mem::replace(&mut self.is_tracking, true) {
            self.untracked_sequences = self.writes.keys().copied().collect();
            self.track_stored_writes(replica);
        }
    }

    /// Reads the writes whose artifacts are not recorded yet. One that is not durable stays for the next call.
    pub(in crate::leaf) fn track_stored_writes(&mut self, replica: &Replica) {
        let origin = self.identity.get_origin();
        let durable_sequence = replica.store.get_durable_sequence(origin);
        let sequences = &mut self.untracked_sequences;
        for sequence in sequences.extract_if(.., |sequence| *sequence <= durable_sequence) {
            // Nothing can be built on a write that cannot be read.
            if let Some(write) = self.writes.get_mut(&sequence)
                && let Ok(Some(batch)) = replica.store.read_batch(origin, sequence)
                && let Ok(records) = batch.parse_records()
            {
                write.artifact_ids = records.iter().map(|record| record.id).collect();
                let mut unpublished = replica.shared.write_unpublished();
                for record in &records {
                    unpublished.insert(record.reference(), self.identity);
                }
            }
        }
    }

    /// Returns the artifacts to record for a new write of `records`. A manifest is also written to learn which hubs hold it,
    /// and must not be withheld from others for that.
    pub(super) fn select_tracked_artifacts(
        &self,
        replica: &Replica,
        records: &[Record],
    ) -> Vec<Reference> {
        if !self.is_tracking {
            return Vec::new();
        }
        let is_published = |record: &Record| {
            record.kind == Kind::Manifest
                && !replica.shared.read_unpublished().contains(record.id)
                && replica.store.is_visible(record.id) == Ok(true)
        };
        let unpublished = records.iter().filter(|record| !is_published(record));
        unpublished.map(Record::reference).collect()
    }

    pub(super) fn track_write(
        &mut self,
        replica: &Replica,
        sequence: u64,
        references: Vec<Reference>,
    ) {
        if let Some(write) = self
            .writes
            .get_mut(&sequence)
            .filter(|_| !references.is_empty())
        {
            let mut unpublished = replica.shared.write_unpublished();
            for &reference in &references {
                unpublished.insert(reference, self.identity);
            }
            write.artifact_ids = references.iter().map(|reference| reference.id).collect();
        }
    }
}
