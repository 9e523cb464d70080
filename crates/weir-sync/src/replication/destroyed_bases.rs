//! Copies of batches for a receiver that cannot get their delta bases.
//!
//! An intact batch whose delta base is destroyed would block its stream permanently. So the copy has a whole record in
//! place of such a delta or, once the hub has given the base up, nothing.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use weir_format::{Batch, Id, Reference, encode_records};
use weir_store::{Store, StoreError};

use super::has_base;
use crate::Time;

/// What a sender knows about unreadable delta bases. Only a hub gives any up.
#[derive(Default)]
pub(crate) struct DestroyedBases {
    /// The artifacts that the hub replicates without.
    pub given_up: Arc<BTreeSet<Reference>>,
    /// The deltas that copies have left out, until they are in `given_up`.
    pub omitted: BTreeSet<Reference>,
    /// The unreadable bases that receivers wait for, each with the time since when.
    pub awaited: BTreeMap<Id, Time>,
}

/// Rewrites the batches of one reply, in a job.
#[derive(Debug)]
pub(crate) struct DeltaFilter {
    given_up: Arc<BTreeSet<Reference>>,
    omitted: BTreeSet<Reference>,
    awaited: Vec<Id>,
}

impl DestroyedBases {
    pub(super) fn create_filter(&self) -> DeltaFilter {
        DeltaFilter {
            given_up: self.given_up.clone(),
            omitted: self.omitted.clone(),
            awaited: Vec::new(),
        }
    }

    pub(super) fn finish_filter(&mut self, now: Time, filter: DeltaFilter) {
        self.omitted.extend(filter.omitted);
        for base in filter.awaited {
            self.awaited.entry(base).or_insert(now);
        }
    }
}

impl DeltaFilter {
    pub(super) fn rewrite_batches(&mut self, store: &Store, batches: &mut [Batch]) {
        // A receiver fetches an absent base by id first, which makes the store list it if it is damaged.
        if !store.list_damaged(None, 1).is_empty() || store.has_lost_frames() {
            for batch in batches {
                self.rewrite_batch(store, batch);
            }
        }
    }

    fn rewrite_batch(&mut self, store: &Store, batch: &mut Batch) {
        let Ok(records) = batch.parse_records() else {
            return;
        };
        let (mut kept, mut kept_ids) = (Vec::new(), HashSet::new());
        for mut record in records {
            if let Some(base) = record.base()
                && !kept_ids.contains(&base)
                && !has_base(store, base)
            {
                let is_given_up = self.given_up.contains(&Reference::blob(base))
                    || self.omitted.contains(&Reference::blob(base));
                match store.read_whole_record(record.reference()) {
                    Ok(Some(whole)) => record = whole,
                    Ok(None) | Err(StoreError::Damaged(_)) if is_given_up => {
                        self.omitted.insert(record.reference());
                        continue;
                    }
                    _ => self.awaited.push(base),
                }
            }
            kept_ids.insert(record.id);
            kept.push(record);
        }
        batch.body = encode_records(&kept);
    }
}
