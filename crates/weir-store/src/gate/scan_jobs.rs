//! Scans of large artifacts, which run off the writer's thread because each lookup may wait for the disk (I13).
//!
//! A job races with arrivals. That is safe because the artifact stays deferred meanwhile, a job counts only published
//! artifacts as closed, which is never withdrawn, and the gate looks up again the few that the job found open.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::{Artifact, Id, Kind, Manifest};

use super::resolution::{find_open, remove_collapsed};

use super::{Deferred, Lookup, References};
use crate::Priority;
use crate::Store;

/// Bounds the threads and the decoded manifests of scans.
const MAX_RUNNING_JOB_COUNT: usize = 16;

/// The deferred artifacts, by sequence number, whose scans are left to jobs.
#[derive(Debug, Default)]
pub(super) struct ScanQueue {
    waiting: BTreeSet<u64>,
    /// The number of the one job whose result counts.
    running: BTreeMap<u64, u64>,
    last_job_number: u64,
}

impl ScanQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    pub(super) fn insert(&mut self, sequence: u64) {
        if !self.running.contains_key(&sequence) {
            self.waiting.insert(sequence);
        }
    }

    /// Also makes the result of a running job obsolete.
    pub(super) fn remove(&mut self, sequence: u64) {
        self.waiting.remove(&sequence);
        self.running.remove(&sequence);
    }

    /// Returns the next artifact to scan, and the number of its job.
    pub(super) fn start_job(&mut self) -> Option<(u64, u64)> {
        if self.running.len() >= MAX_RUNNING_JOB_COUNT {
            return None;
        }
        let sequence = self.waiting.pop_first()?;
        self.last_job_number += 1;
        self.running.insert(sequence, self.last_job_number);
        Some((sequence, self.last_job_number))
    }

    /// Returns whether the job's result counts.
    pub(super) fn finish_job(&mut self, sequence: u64, job_number: u64) -> bool {
        let is_current = self.running.get(&sequence) == Some(&job_number);
        if is_current {
            self.running.remove(&sequence);
        }
        is_current
    }

    pub(super) fn requeue_running(&mut self) {
        self.waiting
            .extend(std::mem::take(&mut self.running).into_keys());
    }
}

/// Loads one deferred artifact, and continues its scan.
#[derive(Debug)]
pub(crate) struct ScanJob {
    pub(super) number: u64,
    pub(super) deferred: Deferred,
}

/// The result of a [`ScanJob`].
#[derive(Debug)]
pub(crate) struct ScanResult {
    pub(super) job_number: u64,
    /// The entry after the scan.
    pub(super) deferred: Deferred,
    pub(super) is_readable: bool,
    /// Saves reading the manifest again to publish it.
    pub manifest: Option<Manifest>,
    pub lookup_count: usize,
}

impl ScanResult {
    /// Returns the id of the scanned manifest, with that manifest or its outline.
    pub(crate) fn take_manifest(&mut self) -> Option<(Id, Manifest)> {
        Some((self.deferred.reference.id, self.manifest.take()?))
    }
}

impl ScanJob {
    pub(crate) fn run(self, store: &Store) -> ScanResult {
        store.with_priority(Priority::Interactive, || {
            let result = self.scan(store);
            // The writer looks up the open references again, and then the parents.
            store.preload_publication(result.deferred.watched.iter().copied(), std::iter::empty());
            if let Some(manifest) = &result.manifest {
                store.preload_closure(&Artifact::Manifest(manifest.clone()));
            }
            result
        })
    }

    fn scan(self, store: &Store) -> ScanResult {
        let mut deferred = self.deferred;
        let mut manifest = None;
        let references = if deferred.reference.kind == Kind::Manifest {
            manifest = store
                .read_outline_or_manifest(deferred.reference.id)
                .ok()
                .flatten();
            manifest.as_ref().map(References::of_manifest)
        } else {
            store.load_references(deferred.reference)
        };
        let mut lookup_count = 0;
        if let Some(references) = &references {
            let mut unscanned = deferred.list_unscanned(references, store);
            if let Some(manifest) = &manifest {
                remove_collapsed(store, manifest.header(), &mut unscanned);
            }
            lookup_count = unscanned.len();
            let open = find_open(store, &unscanned, &references.parents);
            let is_closed = |reference| !open.contains(&reference);
            deferred.advance_scan(references, store, is_closed, usize::MAX);
        }
        ScanResult {
            job_number: self.number,
            deferred,
            is_readable: references.is_some(),
            manifest,
            lookup_count,
        }
    }
}
