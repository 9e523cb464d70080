//! Scans of large artifacts, which run off the writer's thread because each lookup may wait for the disk (I13).
//!
//! A job races with arrivals. That is safe because the artifact stays deferred meanwhile, a job counts only published
//! artifacts as closed, which is never withdrawn, and the gate looks up again the few that the job found open.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use foldhash::HashSet;
use weir_format::{Kind, Manifest, Reference};
use weir_os::threads::map_on_threads;

use super::{Deferred, Lookup, References};
use crate::Store;
use crate::index::Table;
use crate::schema::make_reference_key;

/// Bounds the threads and the decoded manifests of scans.
const MAX_RUNNING_JOB_COUNT: usize = 16;
/// The lookups that justify a thread, and that one takes at a time.
const LOOKUPS_PER_THREAD: usize = 64;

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

impl ScanJob {
    /// Looks the references up on at most `max_thread_count` threads.
    pub(crate) fn run(self, store: &Store, max_thread_count: usize) -> ScanResult {
        let mut deferred = self.deferred;
        let mut manifest = None;
        let references = if deferred.reference.kind == Kind::Manifest {
            manifest = store.load_manifest(deferred.reference.id);
            manifest.as_ref().map(References::of_manifest)
        } else {
            store.load_references(deferred.reference)
        };
        let mut lookup_count = 0;
        if let Some(references) = &references {
            let unscanned = deferred.list_unscanned(references, store);
            lookup_count = unscanned.len();
            let open = find_open(store, &unscanned, max_thread_count);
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

/// Returns those of `references` that have not been published as closed.
fn find_open(
    store: &Store,
    references: &[Reference],
    max_thread_count: usize,
) -> HashSet<Reference> {
    let get_table = |reference: Reference| match reference.kind {
        Kind::Blob | Kind::Admin => Table::Artifacts,
        Kind::Manifest | Kind::ChunkList | Kind::LedgerPage => Table::Complete,
    };
    // The threads take no lock, since the writer would wait for any that is preempted while it holds one.
    let layers = store.shared.state.read().layers.clone();
    let is_unresolved = |&reference: &Reference| {
        !matches!(
            layers.get(get_table(reference), &make_reference_key(reference)),
            Ok(Some(_))
        )
    };
    let chunks: Vec<_> = references.chunks(LOOKUPS_PER_THREAD).collect();
    let thread_count = (references.len() / LOOKUPS_PER_THREAD).clamp(1, max_thread_count);
    let Ok(unresolved) = map_on_threads(&chunks, thread_count, |chunk| {
        Ok::<Vec<_>, Infallible>(chunk.iter().copied().filter(is_unresolved).collect())
    });
    // This adds the memtable. Index damage fails the store here, so the writer does not use the result.
    let is_open = |&reference: &Reference| {
        store.contains_key(get_table(reference), &make_reference_key(reference)) != Ok(true)
    };
    unresolved.into_iter().flatten().filter(is_open).collect()
}
