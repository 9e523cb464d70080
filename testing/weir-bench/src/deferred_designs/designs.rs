//! The production gate and the designs that lost to it, behind one trait.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};

use clap::ValueEnum;
use weir_format::{Artifact, Id, Manifest, Record, Reference};
use weir_store::gate::{Arrival, Gate, Lookup, References, WATCH_WINDOW_SIZE};

use super::workloads::Workload;

const WORK_BUDGET: usize = 4096;

/// An index in a hash table, and manifests that are decoded and hashed on every load.
pub(super) struct MemoryStore {
    pub durable: HashSet<Reference>,
    pub load_count: Cell<u64>,
    records: HashMap<Reference, Record>,
}

impl MemoryStore {
    pub(super) fn new(workload: &Workload) -> Self {
        let durable = HashSet::with_capacity(workload.manifests.len() + workload.blobs.len());
        Self {
            durable,
            load_count: Cell::new(0),
            records: workload.manifests.iter().cloned().collect(),
        }
    }

    fn list_references(&self, reference: Reference) -> Vec<Reference> {
        self.load_manifest(reference.id)
            .expect("the workload is valid")
            .references()
            .collect()
    }
}

impl Lookup for MemoryStore {
    fn is_durable(&self, reference: Reference) -> bool {
        self.durable.contains(&reference)
    }

    fn is_complete(&self, _: Reference) -> bool {
        unreachable!("only reports call is_complete")
    }

    fn load_references(&self, reference: Reference) -> Option<References> {
        self.load_manifest(reference.id)
            .as_ref()
            .map(References::of_manifest)
    }

    fn load_manifest(&self, id: Id) -> Option<Manifest> {
        self.load_count.update(|count| count + 1);
        match self
            .records
            .get(&Reference::manifest(id))?
            .decode(&[])
            .ok()?
        {
            Artifact::Manifest(manifest) => Some(manifest),
            _ => None,
        }
    }

    fn is_parent_exempt(&self, _: Id, _: Id) -> bool {
        false
    }
}

pub(super) trait DeferredSet {
    fn add_manifest(&mut self, store: &MemoryStore, reference: Reference);
    fn add_blob(&mut self, reference: Reference);
    /// Does one step of the queued work and returns how many manifests closed, or `None` if idle.
    fn run_step(&mut self, store: &MemoryStore) -> Option<usize>;
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(super) enum Design {
    /// The production gate: a watch window that is spread over the references
    SpreadWindow,
    /// A watch window that advances in path order
    SequentialWindow,
    /// Every missing edge in a reverse index, with a count per manifest
    ReverseIndex,
    /// Checks every deferred manifest on each arrival
    Rescan,
}

impl Design {
    pub(super) fn create(self) -> Box<dyn DeferredSet> {
        match self {
            Self::SpreadWindow => Box::new(Gate::new()),
            Self::SequentialWindow => Box::new(CountingIndex::new(WATCH_WINDOW_SIZE as u32)),
            Self::ReverseIndex => Box::new(CountingIndex::new(u32::MAX)),
            Self::Rescan => Box::new(Rescan::default()),
        }
    }
}

impl DeferredSet for Gate {
    fn add_manifest(&mut self, _: &MemoryStore, reference: Reference) {
        self.add(reference, Arrival::default(), None);
    }

    fn add_blob(&mut self, reference: Reference) {
        Gate::add_blob(self, reference.id);
    }

    fn run_step(&mut self, store: &MemoryStore) -> Option<usize> {
        self.has_work()
            .then(|| self.promote(store, WORK_BUDGET).len())
    }
}

struct Counter {
    reference: Reference,
    missing_count: u32,
    /// Where the scan continues, or `None` if it is complete.
    next_index: Option<u32>,
}

/// A reverse index of up to `window_size` missing edges per manifest, taken in path order.
#[derive(Default)]
struct CountingIndex {
    window_size: u32,
    counters: Vec<Counter>,
    deferred: HashSet<Reference>,
    watchers: HashMap<Reference, Vec<u32>>,
    /// Closed references whose watchers have not been notified.
    closed: Vec<Reference>,
    /// Indexes of the counters that are at zero.
    ready: Vec<u32>,
}

impl CountingIndex {
    fn new(window_size: u32) -> Self {
        Self {
            window_size,
            ..Self::default()
        }
    }
}

impl DeferredSet for CountingIndex {
    fn add_manifest(&mut self, _: &MemoryStore, reference: Reference) {
        self.ready.push(self.counters.len() as u32);
        self.counters.push(Counter {
            reference,
            missing_count: 0,
            next_index: Some(0),
        });
        self.deferred.insert(reference);
    }

    fn add_blob(&mut self, reference: Reference) {
        self.closed.push(reference);
    }

    fn run_step(&mut self, store: &MemoryStore) -> Option<usize> {
        for index in self
            .closed
            .drain(..)
            .filter_map(|closed| self.watchers.remove(&closed))
            .flatten()
        {
            let counter = &mut self.counters[index as usize];
            counter.missing_count -= 1;
            if counter.missing_count == 0 {
                self.ready.push(index);
            }
        }
        let index = self.ready.pop()?;
        let counter = &mut self.counters[index as usize];
        if let Some(start) = counter.next_index.take() {
            for (position, &needed) in
                (start..).zip(&store.list_references(counter.reference)[start as usize..])
            {
                if counter.missing_count == self.window_size {
                    counter.next_index = Some(position);
                    break;
                }
                if !store.is_durable(needed) || self.deferred.contains(&needed) {
                    self.watchers.entry(needed).or_default().push(index);
                    counter.missing_count += 1;
                }
            }
        }
        if counter.missing_count > 0 {
            return Some(0);
        }
        self.deferred.remove(&counter.reference);
        self.closed.push(counter.reference);
        Some(1)
    }
}

/// The most favorable form of the naive design: it keeps the references in memory, never checks a
/// closed one twice, and does not rescan when a manifest arrives.
#[derive(Default)]
struct Rescan {
    entries: Vec<(Reference, Vec<Reference>)>,
    deferred: HashSet<Reference>,
    has_changed: bool,
}

impl DeferredSet for Rescan {
    fn add_manifest(&mut self, store: &MemoryStore, reference: Reference) {
        self.entries
            .push((reference, store.list_references(reference)));
        self.deferred.insert(reference);
    }

    fn add_blob(&mut self, _: Reference) {
        self.has_changed = true;
    }

    fn run_step(&mut self, store: &MemoryStore) -> Option<usize> {
        if !self.has_changed {
            return None;
        }
        let old_count = self.entries.len();
        // Scanning in reverse closes a chain that arrived newest first in one pass.
        for (reference, needed) in self.entries.iter_mut().rev() {
            while needed
                .pop_if(|needed| store.is_durable(*needed) && !self.deferred.contains(needed))
                .is_some()
            {}
            if needed.is_empty() {
                self.deferred.remove(reference);
            }
        }
        self.entries.retain(|(_, needed)| !needed.is_empty());
        self.has_changed = self.entries.len() < old_count;
        Some(old_count - self.entries.len())
    }
}
