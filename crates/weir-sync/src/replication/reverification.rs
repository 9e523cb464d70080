//! Verifies queued batches again, many in one job.
//!
//! While a stream's queue is not empty, the batches that arrive lack the delta bases that are in it. With a job for
//! each, a busy node empties the queue more slowly than it fills, and never catches up (journal/design/soak.md).

use std::collections::{HashSet, VecDeque};

use bytes::Bytes;
use weir_format::{Id, Kind, Origin};
use weir_store::{Store, StoreError, UnverifiedRecords, VerifiedRecords};

use super::has_base;

/// No batch joins a job whose records decode to this much, which bounds how long the first waits for the others.
const MAX_DECODED_BYTES: usize = 16 << 20;

/// A copy of a batch that is in a receiver's queue.
#[derive(Debug)]
pub(crate) struct Candidate {
    pub(super) origin: Origin,
    pub(super) sequence: u64,
    pub(super) body: Bytes,
}

/// The output of [`verify_candidates`].
#[derive(Debug)]
pub(crate) struct Reverification {
    /// In an order in which the batches can be appended.
    pub(super) results: Vec<(Candidate, Result<VerifiedRecords, StoreError>)>,
    pub(super) skipped: Vec<Candidate>,
}

/// Verifies the first batch of the first of `streams`, and then each stream for as long as the delta bases of its next
/// batch are in `store` or in a batch that precedes it in the job.
pub(super) fn verify_candidates(
    store: &Store,
    mut streams: Vec<VecDeque<Candidate>>,
) -> Reverification {
    let (mut selected, mut bodies) = (Vec::new(), Vec::new());
    let mut blob_ids = HashSet::new();
    let mut decoded_bytes = 0;
    let mut has_progress = true;
    while std::mem::take(&mut has_progress) {
        for stream in &mut streams {
            while decoded_bytes < MAX_DECODED_BYTES
                && let Some(candidate) = stream.front()
            {
                let body = UnverifiedRecords::parse(candidate.body.clone());
                if !selected.is_empty() && !has_bases(store, &mut blob_ids, &body) {
                    break;
                }
                for record in body.records() {
                    decoded_bytes += record.content_length as usize;
                }
                // The first batch is verified even if it lacks a base, but then provides none.
                if !selected.is_empty() || has_bases(store, &mut blob_ids, &body) {
                    let blobs = body.records().iter();
                    let blobs = blobs.filter(|record| record.kind == Kind::Blob);
                    blob_ids.extend(blobs.map(|record| record.id));
                }
                selected.extend(stream.pop_front());
                bodies.push(body);
                has_progress = true;
            }
        }
    }
    Reverification {
        results: selected
            .into_iter()
            .zip(store.verify_bodies(bodies))
            .collect(),
        skipped: streams.into_iter().flatten().collect(),
    }
}

/// Whether each delta base of `body` is in `body`, `blob_ids` or `store`. Adds those in `store` to `blob_ids`.
fn has_bases(store: &Store, blob_ids: &mut HashSet<Id>, body: &UnverifiedRecords) -> bool {
    let mut earlier_ids = HashSet::new();
    body.records().iter().all(|record| {
        let is_available = record.base().is_none_or(|base| {
            earlier_ids.contains(&base)
                || blob_ids.contains(&base)
                || (has_base(store, base) && blob_ids.insert(base))
        });
        earlier_ids.insert(record.id);
        is_available
    })
}
