//! Which of a leaf's writes travel in the bulk lane, and which of those go first.
//!
//! The worktrees of a leaf share its outbox, so one commit must not wait for another's gigabyte. The writes of a
//! commit are known only by their references: they are those that its manifest's write depends on.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use weir_format::{Artifact, Id};
use weir_store::VerifiedRecords;

use crate::Time;

/// A commit whose unacknowledged writes total at most this many times the bulk threshold is expedited.
const MAX_EXPEDITED_THRESHOLD_MULTIPLE: usize = 64;

/// The unacknowledged writes of the bulk lane.
#[derive(Default)]
pub(super) struct BulkWrites {
    /// The size of each write, and the writes that hold its delta bases and references.
    writes: BTreeMap<u64, (usize, BTreeSet<u64>)>,
    /// The first write that holds each artifact. It is emptied when `writes` is.
    sequences: HashMap<Id, u64>,
    /// The writes from before this start. Their artifacts are unknown, so any later write may depend on them.
    recovered: BTreeSet<u64>,
    /// The writes of complete commits of moderate size. They alternate with the oldest writes.
    expedited: BTreeSet<u64>,
    is_oldest_next: bool,
    /// The bytes of recent writes, and when that was computed. They decay by the bulk threshold each second. Writes
    /// without and with a manifest count apart, so that a large file does not make other commits bulk.
    bursts: [(usize, Time); 2],
}

impl BulkWrites {
    pub(crate) fn add_recovered(&mut self, sequence: u64) {
        self.recovered.insert(sequence);
    }

    /// Takes the write `sequence` if it belongs in the bulk lane, and returns whether it does.
    ///
    /// A write that needs a bulk write does. Overtaking it would leave a manifest deferred on every node, and its
    /// push unanswered, for as long as the bulk transfer takes.
    pub(crate) fn admit_write(
        &mut self,
        now: Time,
        sequence: u64,
        records: &VerifiedRecords,
        has_manifest: bool,
        threshold_bytes: usize,
    ) -> bool {
        let byte_count = records.body().len();
        let is_large = record_burst(
            &mut self.bursts[usize::from(has_manifest)],
            now,
            byte_count,
            threshold_bytes,
        );
        let dependencies = self.find_dependencies(records);
        if !is_large && dependencies.is_empty() && self.recovered.is_empty() {
            return false;
        }
        self.writes.insert(sequence, (byte_count, dependencies));
        for record in records.records() {
            let holder = self.sequences.entry(record.id).or_insert(sequence);
            if !self.writes.contains_key(holder) {
                *holder = sequence;
            }
        }
        if has_manifest && self.recovered.is_empty() {
            self.expedite_commit(
                sequence,
                threshold_bytes.saturating_mul(MAX_EXPEDITED_THRESHOLD_MULTIPLE),
            );
        }
        true
    }

    fn find_dependencies(&self, records: &VerifiedRecords) -> BTreeSet<u64> {
        if self.writes.is_empty() {
            return BTreeSet::new();
        }
        let bases = records.records().iter().filter_map(|record| record.base());
        let references = records.artifacts().iter().flat_map(Artifact::references);
        let ids = bases.chain(references.map(|reference| reference.id));
        let sequences = ids.filter_map(|id| self.sequences.get(&id).copied());
        sequences
            .filter(|sequence| self.writes.contains_key(sequence))
            .collect()
    }

    /// Expedites the write `sequence` and all that it depends on, unless they exceed `max_bytes`.
    fn expedite_commit(&mut self, sequence: u64, max_bytes: usize) {
        let (mut unvisited, mut closure, mut total_bytes) = (vec![sequence], BTreeSet::new(), 0);
        while let Some(sequence) = unvisited.pop() {
            if let Some((byte_count, dependencies)) = self.writes.get(&sequence)
                && closure.insert(sequence)
            {
                total_bytes += byte_count;
                if total_bytes > max_bytes {
                    return;
                }
                unvisited.extend(dependencies);
            }
        }
        self.expedited.extend(closure);
    }

    /// Returns the write of `unsent` to send next. It follows all that it depends on.
    pub(crate) fn choose_write(&self, unsent: &BTreeSet<u64>) -> Option<u64> {
        if !self.is_oldest_next
            && let Some(&sequence) = self.expedited.intersection(unsent).next()
        {
            return Some(sequence);
        }
        unsent.first().copied()
    }

    /// Notes that the result of [`BulkWrites::choose_write`] was sent.
    pub(crate) fn record_send(&mut self) {
        self.is_oldest_next = !self.is_oldest_next;
    }

    pub(crate) fn remove_write(&mut self, sequence: u64) {
        self.recovered.remove(&sequence);
        self.expedited.remove(&sequence);
        if self.writes.remove(&sequence).is_some() && self.writes.is_empty() {
            self.sequences = HashMap::new();
        }
    }
}

/// Adds a write of `byte_count` to `burst`. Returns whether it is large, or is a sizable part of a large burst: a
/// commit of many files, or an import, comes as a long series of writes that are each below `threshold_bytes`.
fn record_burst(
    burst: &mut (usize, Time),
    now: Time,
    byte_count: usize,
    threshold_bytes: usize,
) -> bool {
    let (recent_bytes, time) = *burst;
    let decayed_bytes = (threshold_bytes as f64 * (now - time).as_secs_f64()) as usize;
    let total_bytes = recent_bytes.saturating_sub(decayed_bytes) + byte_count;
    *burst = (total_bytes.min(threshold_bytes), now);
    total_bytes > threshold_bytes && byte_count > threshold_bytes / 8
}
