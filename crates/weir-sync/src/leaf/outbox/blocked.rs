//! Finds the writes that no hub can acknowledge without a damaged artifact of this leaf.
//!
//! A hub rejects them only once it has received no bulk data for a while, which may be never.

use std::collections::{BTreeSet, HashMap};

use weir_format::{Kind, Origin, Reference};
use weir_store::Store;

use super::{Damage, Outbox};
use crate::job::Output;
use crate::replica::Replica;

/// The result of one search.
#[derive(Debug)]
pub(crate) struct BlockedWrites {
    /// The damaged artifacts that the hub lacked.
    references: BTreeSet<Reference>,
    /// The writes of which each manifest needs one of those.
    sequences: BTreeSet<u64>,
}

/// Whether `reference` needs an artifact that is true in `results`, which it extends. It follows `depth` levels of manifests.
fn needs_damaged_artifact(
    store: &Store,
    reference: Reference,
    depth: usize,
    results: &mut HashMap<Reference, bool>,
) -> bool {
    if let Some(&result) = results.get(&reference) {
        return result;
    }
    if reference.kind == Kind::Blob || (reference.kind == Kind::Manifest && depth == 0) {
        return false;
    }
    let result = store
        .read_artifact(reference)
        .ok()
        .flatten()
        .is_some_and(|artifact| {
            let mut references = artifact.references();
            references
                .any(|other| needs_damaged_artifact(store, other, depth.saturating_sub(1), results))
        });
    results.insert(reference, result);
    result
}

/// Examines `writes`, each with whether it has failed, up to the first that has not and that the hub may acknowledge.
fn find_blocked_writes(
    store: &Store,
    origin: Origin,
    references: BTreeSet<Reference>,
    writes: Vec<(u64, bool)>,
) -> BlockedWrites {
    // A manifest's parent may be in the damaged write, whose records cannot be listed.
    const DEPTH: usize = 2;
    let mut results = HashMap::from_iter(references.iter().map(|&reference| (reference, true)));
    let mut sequences = BTreeSet::new();
    for (sequence, has_failed) in writes {
        let batch = store.read_batch(origin, sequence).ok().flatten();
        let records = batch.and_then(|batch| batch.parse_records().ok());
        let manifests = records
            .iter()
            .flatten()
            .filter(|record| record.kind == Kind::Manifest);
        let manifest_results =
            Vec::from_iter(manifests.map(|record| {
                needs_damaged_artifact(store, record.reference(), DEPTH, &mut results)
            }));
        if !manifest_results.is_empty() && !manifest_results.contains(&false) {
            sequences.insert(sequence);
        } else if !has_failed {
            break;
        }
    }
    BlockedWrites {
        references,
        sequences,
    }
}

impl Outbox {
    /// Returns the damaged artifacts of the writes that the hub lacks.
    fn list_absent_damage(&self) -> BTreeSet<Reference> {
        let references = self
            .writes
            .values()
            .filter_map(|write| match write.damage? {
                Damage::Artifact(reference) => Some(reference),
                Damage::LostFrame => None,
            });
        references
            .filter(|&reference| self.damage_queries.is_absent(reference))
            .collect()
    }

    /// Starts a search if a request waits beside a damaged write.
    pub(super) fn begin_blocked_search(&mut self, replica: &mut Replica) {
        let references = self.list_absent_damage();
        if self.is_searching_blocked || self.waiters.is_empty() || references.is_empty() {
            return;
        }
        self.is_searching_blocked = true;
        let writes = Vec::from_iter(self.writes.iter().map(|(&sequence, write)| {
            (sequence, write.lacks_dependency || write.damage.is_some())
        }));
        let identity = self.identity;
        replica.spawn_job(move |store| {
            let blocked = find_blocked_writes(store, identity.get_origin(), references, writes);
            Output::BlockedWritesFound(identity, blocked)
        });
    }

    /// Fails the requests that wait only for `blocked` and for damaged writes, unless the damage has changed since the search.
    pub(super) fn finish_blocked_search(&mut self, replica: &mut Replica, blocked: BlockedWrites) {
        self.is_searching_blocked = false;
        if blocked.references.is_subset(&self.list_absent_damage()) {
            self.fail_blocked_waiters(replica, &blocked.sequences);
        }
    }
}
