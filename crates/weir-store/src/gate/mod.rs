//! The closure gate: decides when a durable manifest or chunk list is closed (I3, I4).
//!
//! An artifact is closed when it is durable and all its references are closed. Until then it is
//! deferred, and watches a window of at most [`WATCH_WINDOW_SIZE`] references that are not closed.
//! An arrival touches only its watchers. When a window empties, the artifact is loaded again and
//! the scan of its references continues. journal/design/deferred-set.md compares the alternatives.

mod deferred;
mod references;
mod report;
mod resolution;
mod scan_jobs;
mod snapshot;
#[cfg(test)]
mod tests;
mod watchers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use foldhash::HashSet;
use weir_format::{Id, Kind, Manifest, Reference};

pub use self::deferred::{Arrival, Deferred};
pub use self::references::References;
pub use self::report::{Missing, MissingPage, MissingResolver};
pub(crate) use self::resolution::{find_open, remove_collapsed};
use self::scan_jobs::ScanQueue;
pub(crate) use self::scan_jobs::{ScanJob, ScanResult};
pub use self::snapshot::GateSnapshot;
use self::watchers::Watchers;

/// The most references that one deferred artifact watches at a time.
pub const WATCH_WINDOW_SIZE: usize = 64;
/// The share of a work budget that one closed artifact takes, because the caller then reads and indexes it.
pub const CLOSURE_WORK: usize = 48;
/// The most references (33 bytes each) that queued scans keep in memory. Other scans load theirs again.
const MAX_RETAINED_REFERENCE_COUNT: usize = 1 << 19;
/// The most blobs whose arrival the gate remembers, at 32 bytes each.
const MAX_ARRIVED_BLOB_COUNT: usize = 1 << 18;

/// What the gate reads from the store.
pub trait Lookup {
    /// Whether an artifact of this kind and id is durable. A damaged artifact counts.
    fn is_durable(&self, reference: Reference) -> bool;

    /// Whether a manifest or chunk list has been published as closed. Only reports call this.
    fn is_complete(&self, reference: Reference) -> bool;

    /// Loads the references of a durable manifest or chunk list, in the same order on every call.
    /// Returns `None` if they cannot be read.
    fn load_references(&self, reference: Reference) -> Option<References>;

    /// Loads a durable manifest, for the paths in a report. Returns `None` if it cannot be read.
    fn load_manifest(&self, id: Id) -> Option<Manifest>;

    /// Whether `manifest` may close without `parent`, which is beyond a scoped leaf's horizon.
    /// An exemption must be durable, and is never withdrawn.
    fn is_parent_exempt(&self, manifest: Id, parent: Id) -> bool;

    /// Whether the artifact can be loaded, scanned and published without waiting for the disk.
    fn is_cached(&self, _reference: Reference, _is_scan_complete: bool) -> bool {
        true
    }

    /// Whether the artifact is so large that a job must load it, and scan what remains of its references.
    fn needs_scan_job(&self, _reference: Reference, _is_scan_complete: bool) -> bool {
        false
    }
}

#[derive(Debug)]
enum Task {
    /// Continues the scan of the deferred artifact `sequence`.
    Scan {
        sequence: u64,
        references: Option<References>,
    },
    /// Applies the result of a job.
    FinishScan(Box<ScanResult>),
    /// Tells the remaining watchers that `reference` is closed.
    Notify {
        reference: Reference,
        sequences: std::vec::IntoIter<u64>,
    },
}

/// The deferred set, and the queued work that promotes its members.
///
/// Every artifact for which [`Lookup::is_durable`] has become true must be passed to [`Gate::add`]
/// or [`Gate::add_blob`] before the next call of [`Gate::promote`].
#[derive(Debug, Default)]
pub struct Gate {
    deferred: BTreeMap<u64, Arc<Deferred>>,
    sequences: BTreeMap<Reference, u64>,
    last_sequence: u64,
    watchers: Watchers,
    /// First scans, oldest first, so that a parent is scanned before its child.
    arrivals: VecDeque<Task>,
    /// All other work. It is a stack, so that a new push overtakes a large promotion.
    tasks: Vec<Task>,
    retained_reference_count: usize,
    unreadable_sequences: BTreeSet<u64>,
    /// Its members watch nothing, so a restored snapshot scans them again.
    scan_queue: ScanQueue,
    /// The blobs that have become durable since a scan filled its window, until nothing is deferred. The scans that end a
    /// download then read no index page.
    arrived_blob_ids: Option<HashSet<Id>>,
}

/// The state of one call of [`Gate::promote`].
struct Step {
    work_budget: usize,
    closed: Vec<Reference>,
}

impl Gate {
    /// Creates an empty gate.
    pub fn new() -> Self {
        Self::default()
    }

    /// Records that the blob `id` has become durable. Takes constant time.
    pub fn add_blob(&mut self, id: Id) {
        if let Some(ids) = &mut self.arrived_blob_ids
            && ids.len() < MAX_ARRIVED_BLOB_COUNT
        {
            ids.insert(id);
        }
        self.queue_notification(Reference::blob(id));
    }

    /// Records that a manifest or chunk list has become durable, and defers it until
    /// [`Gate::promote`] returns it. Passing `references` saves loading them.
    pub fn add(&mut self, reference: Reference, arrival: Arrival, references: Option<References>) {
        assert!(
            matches!(
                reference.kind,
                Kind::Manifest | Kind::ChunkList | Kind::LedgerPage
            ),
            "{reference} has no references"
        );
        if self.is_deferred(reference) {
            return;
        }
        self.last_sequence += 1;
        let sequence = self.last_sequence;
        self.sequences.insert(reference, sequence);
        self.deferred.insert(
            sequence,
            Arc::new(Deferred::new(sequence, reference, arrival)),
        );
        let task = self.make_scan(sequence, references);
        self.arrivals.push_back(task);
    }

    /// Scans a deferred artifact from the start, after it was repaired or got a parent exemption.
    pub fn rescan(&mut self, reference: Reference) {
        let Some(&sequence) = self.sequences.get(&reference) else {
            return;
        };
        let deferred = Arc::make_mut(self.deferred.get_mut(&sequence).expect("the maps agree"));
        self.scan_queue.remove(sequence);
        for watched in deferred.reset_scan() {
            self.watchers.remove(watched, sequence);
        }
        self.arrivals.push_back(Task::Scan {
            sequence,
            references: None,
        });
    }

    /// Queues the scans that failed because [`Lookup::load_references`] returned `None`.
    pub fn retry_unreadable(&mut self) {
        let sequences = std::mem::take(&mut self.unreadable_sequences);
        self.tasks
            .extend(sequences.into_iter().map(|sequence| Task::Scan {
                sequence,
                references: None,
            }));
    }

    /// Returns the artifacts that [`Gate::retry_unreadable`] would scan.
    pub fn list_unreadable(&self) -> impl Iterator<Item = Reference> {
        self.unreadable_sequences
            .iter()
            .map(|sequence| self.deferred[sequence].reference)
    }

    /// Whether [`Gate::promote`] has queued work.
    pub fn has_work(&self) -> bool {
        !self.arrivals.is_empty() || !self.tasks.is_empty()
    }

    /// Whether a scan waits for a job or for its result.
    pub(crate) fn has_scan_jobs(&self) -> bool {
        !self.scan_queue.is_empty()
    }

    /// Returns a job that is due. Pass its result to [`Gate::queue_scan_result`].
    pub(crate) fn poll_scan_job(&mut self) -> Option<ScanJob> {
        let (sequence, number) = self.scan_queue.start_job()?;
        let deferred = Deferred::clone(&self.deferred[&sequence]);
        Some(ScanJob { number, deferred })
    }

    /// Makes `result` the first work of the next [`Gate::promote`].
    pub(crate) fn queue_scan_result(&mut self, result: ScanResult) {
        self.arrivals.push_front(Task::FinishScan(Box::new(result)));
    }

    /// Makes the running jobs due again, for a caller that cannot wait for them. Their results will be ignored.
    pub(crate) fn requeue_scan_jobs(&mut self) {
        self.scan_queue.requeue_running();
    }

    /// Does queued work and returns the artifacts that closed, each after all its references.
    ///
    /// One unit of `work_budget` is about one index lookup. A call exceeds it by at most the
    /// load and scan of one artifact.
    pub fn promote(&mut self, lookup: &impl Lookup, work_budget: usize) -> Vec<Reference> {
        let mut step = Step {
            work_budget,
            closed: Vec::new(),
        };
        while step.work_budget > 0
            && let Some(task) = self.arrivals.pop_front().or_else(|| self.tasks.pop())
        {
            match task {
                Task::Scan {
                    sequence,
                    references,
                } => {
                    self.retained_reference_count -=
                        references.as_ref().map_or(0, References::get_count);
                    self.scan(lookup, sequence, references, &mut step);
                }
                Task::FinishScan(result) => self.finish_scan(lookup, *result, &mut step),
                Task::Notify {
                    reference,
                    mut sequences,
                } => {
                    let sequence = sequences
                        .next()
                        .expect("a queued notification has a watcher");
                    if sequences.len() > 0 {
                        self.tasks.push(Task::Notify {
                            reference,
                            sequences,
                        });
                    }
                    self.notify(sequence, reference);
                }
            }
            step.work_budget = step.work_budget.saturating_sub(1);
        }
        if self.deferred.is_empty() {
            self.arrived_blob_ids = None;
        }
        step.closed
    }

    /// Returns the number of deferred manifests and chunk lists.
    #[cfg(test)]
    pub fn get_deferred_count(&self) -> usize {
        self.deferred.len()
    }

    /// Whether `reference` was added and has not closed.
    pub fn is_deferred(&self, reference: Reference) -> bool {
        self.sequences.contains_key(&reference)
    }

    /// Whether `reference` is in the watch window of a deferred artifact.
    pub fn is_watched(&self, reference: Reference) -> bool {
        self.watchers.contains(reference)
    }

    /// Returns the entry of a deferred artifact.
    pub fn get_deferred(&self, reference: Reference) -> Option<Arc<Deferred>> {
        self.sequences
            .get(&reference)
            .map(|sequence| self.deferred[sequence].clone())
    }

    /// Returns up to `limit` entries in order of arrival. Sequence numbers start at 1.
    pub fn list_deferred(&self, after_sequence: u64, limit: usize) -> Vec<Arc<Deferred>> {
        let entries = self
            .deferred
            .range((Bound::Excluded(after_sequence), Bound::Unbounded));
        entries
            .take(limit)
            .map(|(_, deferred)| deferred.clone())
            .collect()
    }

    /// Returns up to `limit` deferred manifests in order of id, which is the same on every node.
    pub fn list_deferred_manifests(
        &self,
        after_id: Option<Id>,
        limit: usize,
    ) -> Vec<Arc<Deferred>> {
        let start = after_id.map_or(Bound::Unbounded, |id| {
            Bound::Excluded(Reference::manifest(id))
        });
        let entries = self.sequences.range((start, Bound::Unbounded));
        let manifests = entries.filter(|(reference, _)| reference.kind == Kind::Manifest);
        manifests
            .take(limit)
            .map(|(_, sequence)| self.deferred[sequence].clone())
            .collect()
    }

    fn make_scan(&mut self, sequence: u64, references: Option<References>) -> Task {
        let references = references.filter(|references| {
            self.retained_reference_count < MAX_RETAINED_REFERENCE_COUNT
                || references.get_count() <= WATCH_WINDOW_SIZE
        });
        self.retained_reference_count += references.as_ref().map_or(0, References::get_count);
        Task::Scan {
            sequence,
            references,
        }
    }

    fn queue_notification(&mut self, reference: Reference) {
        if let Some(sequences) = self.watchers.take(reference) {
            self.tasks.push(Task::Notify {
                reference,
                sequences: sequences.into_iter(),
            });
        }
    }

    fn notify(&mut self, sequence: u64, reference: Reference) {
        let Some(deferred) = self.deferred.get_mut(&sequence) else {
            return;
        };
        let watched = &mut Arc::make_mut(deferred).watched;
        match watched.iter().position(|&watched| watched == reference) {
            Some(index) => {
                watched.swap_remove(index);
                if watched.is_empty() {
                    self.tasks.push(Task::Scan {
                        sequence,
                        references: None,
                    });
                }
            }
            None => self
                .watchers
                .restore_collision(reference, watched, sequence),
        }
    }

    fn scan(
        &mut self,
        lookup: &impl Lookup,
        sequence: u64,
        references: Option<References>,
        step: &mut Step,
    ) {
        let Some(deferred) = self.deferred.get_mut(&sequence).map(Arc::make_mut) else {
            return;
        };
        // An artifact that comes with its references has just been verified, which cached what it needs.
        if lookup.needs_scan_job(deferred.reference, deferred.is_scan_complete)
            || (references.is_none()
                && !lookup.is_cached(deferred.reference, deferred.is_scan_complete))
        {
            if deferred.watched.is_empty() {
                self.scan_queue.insert(sequence);
            }
            return;
        }
        // A later copy of the artifact can have another size.
        self.scan_queue.remove(sequence);
        if deferred.can_scan() {
            let references = references.or_else(|| {
                let references = lookup.load_references(deferred.reference)?;
                // A load costs about as much as 8 lookups, plus one for every 4 references.
                step.work_budget = step
                    .work_budget
                    .saturating_sub(8 + references.get_count() / 4);
                Some(references)
            });
            let Some(references) = references else {
                self.unreadable_sequences.insert(sequence);
                return;
            };
            self.unreadable_sequences.remove(&sequence);
            let is_complete = |reference: Reference| {
                (reference.kind == Kind::Blob
                    && self
                        .arrived_blob_ids
                        .as_ref()
                        .is_some_and(|ids| ids.contains(&reference.id)))
                    || is_closed(&self.sequences, lookup, reference)
            };
            let old_watched_count = deferred.watched.len();
            // A scan is suspended only if it can keep its references, or each step would load them.
            let can_suspend = self.retained_reference_count < MAX_RETAINED_REFERENCE_COUNT;
            let lookup_limit = if can_suspend {
                step.work_budget.max(WATCH_WINDOW_SIZE)
            } else {
                usize::MAX
            };
            let lookup_count =
                deferred.advance_scan(&references, lookup, is_complete, lookup_limit);
            step.work_budget = step.work_budget.saturating_sub(lookup_count);
            for &watched in &deferred.watched[old_watched_count..] {
                self.watchers.insert(watched, sequence);
            }
            if deferred.can_scan() {
                let task = self.make_scan(sequence, Some(references));
                self.tasks.push(task);
                return;
            }
            if !deferred.is_scan_complete {
                self.arrived_blob_ids.get_or_insert_default();
            }
        }
        if deferred.watched.is_empty() {
            let reference = deferred.reference;
            self.close_artifact(sequence, reference, step);
        }
    }

    fn finish_scan(&mut self, lookup: &impl Lookup, result: ScanResult, step: &mut Step) {
        let mut deferred = result.deferred;
        let sequence = deferred.sequence;
        if !self.scan_queue.finish_job(sequence, result.job_number) {
            return;
        }
        if !result.is_readable {
            self.unreadable_sequences.insert(sequence);
            return;
        }
        self.unreadable_sequences.remove(&sequence);
        // What has closed since the job looked it up will notify no watcher.
        step.work_budget = step.work_budget.saturating_sub(deferred.watched.len());
        deferred
            .watched
            .retain(|&reference| !is_closed(&self.sequences, lookup, reference));
        for &watched in &deferred.watched {
            self.watchers.insert(watched, sequence);
        }
        if deferred.watched.is_empty() {
            if deferred.is_scan_complete {
                return self.close_artifact(sequence, deferred.reference, step);
            }
            self.scan_queue.insert(sequence);
        }
        self.deferred.insert(sequence, Arc::new(deferred));
    }

    fn close_artifact(&mut self, sequence: u64, reference: Reference, step: &mut Step) {
        self.deferred.remove(&sequence);
        self.sequences.remove(&reference);
        self.unreadable_sequences.remove(&sequence);
        self.queue_notification(reference);
        step.closed.push(reference);
        step.work_budget = step.work_budget.saturating_sub(CLOSURE_WORK);
    }
}

fn is_closed(
    deferred_sequences: &BTreeMap<Reference, u64>,
    lookup: &impl Lookup,
    reference: Reference,
) -> bool {
    (reference.kind == Kind::Blob || !deferred_sequences.contains_key(&reference))
        && lookup.is_durable(reference)
}
