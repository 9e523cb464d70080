//! Brings into the page cache what the writer will read, on threads that may wait for the disk (I13).
//!
//! Nothing here decides anything: the writer repeats each lookup. So results and errors are dropped, and an
//! eviction in between costs only time. journal/design/cold-reads.md compares the alternatives.

use std::convert::Infallible;

use weir_format::limits::MAX_DELTA_CHAIN_LENGTH;
use weir_format::{Artifact, Encoding, Id, Kind, Record, Reference};
use weir_os::threads::map_on_threads;

use super::Store;
use crate::disk::Priority;
use crate::disk::read_policy::{ReadPolicy, has_refused_read, try_without_waiting};
use crate::index::{Layers, Table};
use crate::log::{BatchSummary, Entry, FlushResult};
use crate::schema::make_reference_key;

/// The device reads that interactive work makes before it is paced: enough for an ordinary push or fetch.
const UNPACED_READ_COUNT: usize = 32;
const SAMPLED_CHAIN_COUNT: usize = 32;

impl Store {
    /// Runs `work` so that its reads from the device yield to pushes, and to work of a higher priority.
    pub fn with_priority<T>(&self, priority: Priority, work: impl FnOnce() -> T) -> T {
        if !self.expects_cold_reads() {
            return work();
        }
        let unpaced_count = match priority {
            Priority::Interactive => UNPACED_READ_COUNT,
            Priority::Urgent | Priority::Background => 0,
        };
        ReadPolicy::Pace {
            priority,
            unpaced_count,
        }
        .apply(work)
        .0
    }

    /// Notes that pushes are using the disk. Without that, [`Store::with_priority`] delays nothing.
    pub fn record_foreground_activity(&self) {
        self.shared.segments.disk.record_foreground_activity();
    }

    /// Caches what `read` needs for each of `items`. Those that need the device are read concurrently.
    pub fn preload<Item: Sync, Ignored>(
        &self,
        items: impl IntoIterator<Item = Item>,
        read: impl Fn(&Item) -> Ignored + Sync,
    ) {
        if !self.expects_cold_reads() {
            return;
        }
        let priority = match ReadPolicy::get_current() {
            ReadPolicy::Refuse { .. } => {
                for item in items.into_iter().take_while(|_| !has_refused_read()) {
                    read(&item);
                }
                return;
            }
            ReadPolicy::Pace { priority, .. } => priority,
            ReadPolicy::Wait | ReadPolicy::Count { .. } => Priority::Interactive,
        };
        let cold_items: Vec<Item> = items
            .into_iter()
            .filter(|item| try_without_waiting(|| read(item)).is_none())
            .collect();
        if matches!(ReadPolicy::get_current(), ReadPolicy::Count { .. }) {
            // Waiting for other threads would hide these reads from the count.
            for item in &cold_items {
                read(item);
            }
            return;
        }
        let is_urgent = priority == Priority::Interactive && cold_items.len() <= UNPACED_READ_COUNT;
        let policy = ReadPolicy::Pace {
            priority,
            unpaced_count: if is_urgent { UNPACED_READ_COUNT } else { 0 },
        };
        let Ok(_) = map_on_threads(&cold_items, self.shared.options.read_thread_count, |item| {
            policy.apply(|| read(item));
            Ok::<_, Infallible>(())
        });
    }

    /// Caches the stored copies and delta bases that the verification of `records` reads.
    pub(crate) fn preload_bases<'a>(&self, records: impl Iterator<Item = &'a Record>) {
        // Without other threads, the verification itself makes the same reads.
        if self.shared.options.read_thread_count == 1
            || matches!(ReadPolicy::get_current(), ReadPolicy::Refuse { .. })
        {
            return;
        }
        let ids = records
            .filter(|record| record.kind == Kind::Blob && record.encoding != Encoding::Raw)
            .flat_map(|record| [Some(record.id), record.base()])
            .flatten();
        let ids = Vec::from_iter(ids);
        let read_chain = |&id: &Id| {
            (0..=MAX_DELTA_CHAIN_LENGTH).try_fold(id, |id, _| {
                self.load_record(Reference::blob(id)).ok()??.base()
            })
        };
        // A sample spares a warm store from reading every chain twice.
        let mut sample = ids.iter().step_by((ids.len() / SAMPLED_CHAIN_COUNT) | 1);
        if sample.any(|id| try_without_waiting(|| read_chain(id)).is_none()) {
            self.preload(ids, read_chain);
        }
    }

    /// Caches the index pages that the writer reads to publish `references`, and to scan the `artifacts` among them.
    pub(crate) fn preload_publication<'a>(
        &self,
        references: impl Iterator<Item = Reference>,
        artifacts: impl Iterator<Item = &'a Artifact>,
    ) {
        if !self.expects_cold_reads() {
            return;
        }
        let layers = self.shared.state.read().layers.clone();
        let needed = artifacts.flat_map(|artifact| {
            artifact
                .references()
                .map(move |reference| (reference, Some(artifact)))
        });
        let lookups = references.map(|reference| (reference, None)).chain(needed);
        self.preload(lookups, |&(reference, owner)| {
            self.read_index_entries(&layers, reference, owner)
        });
    }

    /// Caches what the writer reads to publish a flush, again. The batches of a catch-up can wait for a minute after
    /// their verification, in which pages are evicted and runs are merged.
    pub fn preload_flush(&self, result: &FlushResult) {
        if let Ok((_, entries)) = &result.0
            && self.expects_cold_reads()
        {
            self.preload_entries(entries);
        }
    }

    /// Like [`Store::preload_publication`], for durable `entries`. Returns whether anything was not cached.
    pub(crate) fn preload_entries(&self, entries: &[Entry<BatchSummary>]) -> bool {
        let records = || entries.iter().flat_map(Entry::get_records);
        let artifacts: Vec<_> = records()
            .filter_map(|record| Some(&record.copy.as_ref()?.1))
            .filter(|copy| self.is_scanned_inline(copy.get_encoded_length()))
            .filter_map(|copy| copy.decode(&[]).ok())
            .collect();
        let preload =
            || self.preload_publication(records().map(|record| record.reference), artifacts.iter());
        let is_cold = try_without_waiting(preload).is_none();
        if is_cold {
            preload();
        }
        is_cold
    }

    /// Caches the index pages that the writer reads to close `artifact`, once it has been scanned.
    pub(crate) fn preload_closure(&self, artifact: &Artifact) {
        let Artifact::Manifest(manifest) = artifact else {
            return;
        };
        let layers = self.shared.state.read().layers.clone();
        let header = manifest.header();
        self.preload(header.parents.iter().chain(&header.baseline), |&&id| {
            self.read_index_entries(&layers, Reference::manifest(id), Some(artifact))
        });
    }

    /// Makes the writer's lookups for `reference`, which `owner` needs, or which is being stored.
    fn read_index_entries(&self, layers: &Layers, reference: Reference, owner: Option<&Artifact>) {
        // Most manifests are in no run, and then no lock is taken.
        let key = make_reference_key(reference);
        let is_in_layers = matches!(layers.get(Table::Artifacts, &key), Ok(Some(_)));
        if reference.kind == Kind::Blob {
            return;
        }
        match owner {
            None => {
                let _ = layers.get(Table::Complete, &key);
                if is_in_layers {
                    let _ = self.find_pusher(reference.id);
                }
            }
            Some(Artifact::Manifest(child)) if is_in_layers => {
                let header = child.header();
                if !header.parents.contains(&reference.id) {
                    let _ = layers.get(Table::Complete, &key);
                } else if let Ok(Some(parent)) = self.get_manifest_info(reference.id)
                    && parent.branch == header.branch
                {
                    let _ = self.is_head(parent.id);
                }
            }
            Some(_) => {}
        }
    }

    /// Whether the writer scans the references of an artifact whose record has `stored_bytes`, and not a job.
    pub(crate) fn is_scanned_inline(&self, stored_bytes: usize) -> bool {
        stored_bytes <= self.shared.options.max_inline_scan_bytes as usize
    }
}
