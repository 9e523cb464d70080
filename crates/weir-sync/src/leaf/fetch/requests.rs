//! The artifacts that a leaf is requesting, and the form of each fetch.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use weir_format::{Kind, Lane, PerLane, Reference};
use weir_protocol::{DeltaFetch, DeltaTarget};

use crate::replica::{FetchPurpose, Replica};
use crate::{ConnectionId, Time};

/// The references in one fetch. At a few KB each they fill about one reply.
pub(super) const FETCH_SIZE: usize = 256;
/// The fetches in flight in each lane. The hub reads their replies, and the leaf verifies them, in parallel.
const MAX_FETCH_COUNT: usize = 12;
/// Up to this many manifests are each fetched with their blobs. More would repeat the blobs that they share, unless
/// each is the task of another tree.
const MAX_CLOSURE_FETCH_COUNT: usize = 3;
/// The most files for which a leaf postpones its requests while manifests are arriving.
const MAX_HELD_FILE_COUNT: usize = 1 << 18;
/// How long whole artifacts are fetched after deltas have failed.
const WHOLE_FETCH_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Requests {
    unsent: PerLane<VecDeque<Reference>>,
    /// The artifacts other than manifests that [`Self::release_files`] has not queued yet.
    held_files: Vec<(Lane, Reference)>,
    /// The fetches in flight, by number.
    sent: BTreeMap<u64, (Lane, Vec<Reference>)>,
    /// Everything in `unsent`, `held_files` and `sent`, each with a path that has it, or an empty one.
    paths: HashMap<Reference, Vec<u8>>,
    manifest_count: usize,
    /// When deltas may be requested again.
    delta_resume_time: Time,
}

impl Requests {
    pub(super) fn count(&self) -> usize {
        self.paths.len()
    }

    pub(super) fn contains(&self, reference: Reference) -> bool {
        self.paths.contains_key(&reference)
    }

    pub(super) fn has_fetch_in_flight(&self) -> bool {
        !self.sent.is_empty()
    }

    pub(super) fn has_manifests(&self) -> bool {
        self.manifest_count > 0
    }

    pub(super) fn add(&mut self, lane: Lane, reference: Reference, path: &[u8]) {
        if self.paths.insert(reference, path.to_vec()).is_none() {
            if reference.kind == Kind::Manifest {
                self.manifest_count += 1;
                self.unsent[lane].push_back(reference);
            } else {
                self.held_files.push((lane, reference));
            }
        }
    }

    /// Queues the files that were added. A leaf that `is_cloning`, or that lacks many, first gets the whole chain of
    /// baselines, and then requests in path order: the versions of a file share a root, which is then sent and
    /// decompressed once.
    pub(super) fn release_files(&mut self, is_cloning: bool) {
        let is_bulk = self.held_files.len() > FETCH_SIZE;
        // A chain arrives a few manifests at a time. More are history, which the files must not wait for.
        let is_chain_arriving = is_bulk && self.manifest_count <= MAX_CLOSURE_FETCH_COUNT;
        if (is_cloning || is_chain_arriving)
            && self.has_manifests()
            && self.held_files.len() < MAX_HELD_FILE_COUNT
        {
            return;
        }
        if is_cloning || is_bulk {
            let paths = &self.paths;
            (self.held_files).sort_by_cached_key(|(_, reference)| &paths[reference]);
        }
        for (lane, reference) in std::mem::take(&mut self.held_files) {
            self.unsent[if is_bulk { Lane::Bulk } else { lane }].push_back(reference);
        }
    }

    /// Makes the fetches in flight due again. Their replies are still stored if they arrive.
    pub(super) fn requeue_sent(&mut self) {
        for (lane, references) in std::mem::take(&mut self.sent).into_values() {
            self.unsent[lane].extend(references);
        }
    }

    pub(super) fn suspend_deltas(&mut self, now: Time) {
        self.delta_resume_time = now + WHOLE_FETCH_DURATION;
    }

    /// Sends the fetches of `lane`. `build_fetch` adds what the leaf has to a target.
    pub(super) fn send(
        &mut self,
        replica: &mut Replica,
        lane: Lane,
        id: ConnectionId,
        build_fetch: impl Fn(DeltaTarget) -> DeltaFetch,
    ) {
        if replica.storage.get_staged_bytes() >= 2 * replica.tuning.window_bytes[Lane::Bulk] {
            return;
        }
        let fetch_count = self
            .sent
            .values()
            .filter(|(sent_lane, _)| *sent_lane == lane)
            .count();
        for _ in fetch_count..MAX_FETCH_COUNT {
            let mut references: Vec<_> =
                self.unsent[lane].iter().take(FETCH_SIZE).copied().collect();
            let Some(&first) = references.first() else {
                return;
            };
            let number = replica.allocate_number();
            let purpose = FetchPurpose::Closure { number };
            let is_sent = if replica.now < self.delta_resume_time {
                replica.fetch(id, references.clone(), purpose)
            } else {
                let max_count = match replica.is_awaited(first.id) {
                    true => MAX_FETCH_COUNT,
                    false => MAX_CLOSURE_FETCH_COUNT,
                };
                let target = if first.kind == Kind::Manifest && self.manifest_count <= max_count {
                    references.truncate(1);
                    DeltaTarget::Manifest(first.id)
                } else {
                    DeltaTarget::Files(
                        references
                            .iter()
                            .map(|reference| (*reference, self.paths[reference].clone()))
                            .collect(),
                    )
                };
                replica.fetch_deltas(id, build_fetch(target), purpose)
            };
            if !is_sent {
                return;
            }
            self.unsent[lane].drain(..references.len());
            self.sent.insert(number, (lane, references));
        }
    }

    /// Ends the fetch `number`, and returns its first `searched_count` references. The rest are sent again.
    pub(super) fn finish_fetch(&mut self, number: u64, searched_count: usize) -> Vec<Reference> {
        let Some((lane, mut references)) = self.sent.remove(&number) else {
            return Vec::new();
        };
        for reference in references
            .drain(searched_count.min(references.len())..)
            .rev()
        {
            self.unsent[lane].push_front(reference);
        }
        for reference in &references {
            self.paths.remove(reference);
            self.manifest_count -= usize::from(reference.kind == Kind::Manifest);
        }
        if self.paths.is_empty() {
            // A clone leaves megabytes of capacity.
            self.paths = HashMap::default();
            self.unsent = Default::default();
        }
        references
    }
}
