//! Restores an outbox from the log and its notes, or starts one for a new token.

use std::collections::BTreeSet;

use weir_format::Lane;
use weir_store::Store;

use super::coverage::OutboxCoverage;
use super::epoch::OutboxEpoch;
use super::unresolvable::UnresolvableWrites;
use super::{METADATA_KEY, Outbox};
use crate::Identity;
use crate::leaf::metadata::AcknowledgedWrites;
use crate::leaf::own_commits::{load_unresolvable_commits, save_unresolvable_commits};
use crate::replica::Replica;

/// The note that holds the last write of the tokens that had the identity's number before.
const START_METADATA_KEY: &str = "outbox-start";

impl Outbox {
    pub(in crate::leaf) fn load(replica: &mut Replica, identity: Identity) -> Self {
        let last_sequence = replica.storage.get_last_sequence(identity.get_origin());
        let start_sequence = load_start_sequence(replica, identity, last_sequence);
        Self::load_from(replica, identity, start_sequence)
    }

    /// Returns the outbox of a new token, which never sends the writes that `identity` has so far. Returns `None` if
    /// the store cannot be written.
    pub(in crate::leaf) fn create(replica: &mut Replica, identity: Identity) -> Option<Self> {
        let last_sequence = replica.storage.get_last_sequence(identity.get_origin());
        if !load_unresolvable_commits(&replica.store, identity).is_empty() {
            save_unresolvable_commits(replica, identity, &BTreeSet::new());
        }
        save_start_sequence(replica, identity, last_sequence).then(|| Self {
            unresolvable: UnresolvableWrites::new(identity),
            ..Self::load_from(replica, identity, last_sequence)
        })
    }

    fn load_from(replica: &mut Replica, identity: Identity, start_sequence: u64) -> Self {
        let mut outbox = Self {
            identity,
            start_sequence,
            unresolvable: UnresolvableWrites::load(&replica.store, identity),
            epoch: OutboxEpoch::load(&replica.store, identity),
            ..Self::default()
        };
        let last_sequence = replica.storage.get_last_sequence(identity.get_origin());
        let metadata_key = identity.get_metadata_key(METADATA_KEY);
        if let Some(Ok(AcknowledgedWrites { sequence, hubs })) = replica
            .store
            .get_metadata(&metadata_key)
            .map(|value| AcknowledgedWrites::decode(&value))
        {
            outbox.recorded_sequence = sequence.min(last_sequence);
            outbox.last_hubs = hubs
                .iter()
                .filter(|name| !name.is_empty())
                .cloned()
                .collect();
            // If the log lost writes, their sequence numbers are used again and must not count as acknowledged.
            if sequence > last_sequence {
                replica.set_metadata(
                    &metadata_key,
                    AcknowledgedWrites {
                        sequence: last_sequence,
                        hubs,
                    }
                    .encode(),
                );
            }
        }
        outbox.recorded_sequence = outbox.recorded_sequence.max(start_sequence);
        outbox.insert_stored_writes(
            replica,
            Vec::from_iter(outbox.recorded_sequence + 1..=last_sequence),
        );
        outbox.coverage = OutboxCoverage::load(replica, identity, outbox.recorded_sequence);
        outbox.restart_audit(replica);
        outbox
    }

    /// Makes writes that are only in the log due to be sent.
    pub(super) fn insert_stored_writes(&mut self, replica: &Replica, sequences: Vec<u64>) {
        let mut total_bytes = 0;
        let is_bulk = sequences.iter().any(|&sequence| {
            let batch = replica
                .store
                .read_batch(self.identity.get_origin(), sequence)
                .ok()
                .flatten();
            total_bytes += batch.map_or(0, |batch| batch.body.len());
            total_bytes > replica.tuning.bulk_threshold_bytes
        });
        let lane = if is_bulk { Lane::Bulk } else { Lane::Small };
        for sequence in sequences {
            if is_bulk {
                self.bulk_writes.add_recovered(sequence);
            }
            self.insert(sequence, lane, None, None);
            if self.is_tracking {
                self.untracked_sequences.insert(sequence);
            }
        }
        self.track_stored_writes(replica);
    }
}

/// Returns the last write of the earlier tokens of `identity`, or `None` if it has had the same tree since `store` was created.
pub(in crate::leaf) fn read_start_sequence(store: &Store, identity: Identity) -> Option<u64> {
    let value = store.get_metadata(&identity.get_metadata_key(START_METADATA_KEY))?;
    Some(u64::from_le_bytes(*value.first_chunk()?))
}

fn load_start_sequence(replica: &mut Replica, identity: Identity, last_sequence: u64) -> u64 {
    let sequence = read_start_sequence(&replica.store, identity).unwrap_or(0);
    // If the log lost writes, their sequence numbers are used again.
    if sequence > last_sequence {
        save_start_sequence(replica, identity, last_sequence);
    }
    sequence.min(last_sequence)
}

fn save_start_sequence(replica: &mut Replica, identity: Identity, sequence: u64) -> bool {
    let key = identity.get_metadata_key(START_METADATA_KEY);
    replica.set_metadata(&key, sequence.to_le_bytes().to_vec())
}
