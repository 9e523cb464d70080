//! The derived index: ordered tables in a log-structured merge tree of sorted runs.
//!
//! Writes go to a [`Memtable`]. A checkpoint freezes it and writes it as a [`Run`], and merges keep the number of
//! runs logarithmic. The log is the index's write-ahead log.

mod bloom;
mod memtable;
mod merge;
mod page;
mod run;
mod run_writer;
mod spill;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

pub(crate) use self::memtable::Memtable;
use self::merge::{Entry, MergedEntries, Source};
pub(crate) use self::run::Run;
pub(crate) use self::run_writer::write_run;
use crate::{StoreError, StoreOptions};

pub(crate) type Key = SmallVec<[u8; 40]>;
pub(crate) type Value = SmallVec<[u8; 16]>;

/// Greater than every key.
pub(crate) const END_KEY: &[u8] = &[0xff; 34];
/// The number of runs that one merge combines.
const MERGE_WIDTH: usize = 4;
/// The keys whose filter blocks are loaded together: few enough that their pages stay in the TLB.
const PREFETCH_KEY_COUNT: usize = 128;

/// One key space of the index. `crate::schema` encodes the keys and values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Table {
    /// Reference to location, for every durable artifact.
    Artifacts,
    /// Reference to ordinal, for closed manifests and chunk lists.
    Complete,
    /// Ordinal to manifest metadata.
    Timeline,
    /// Branch, time and id of every head. It is the only table with deletions.
    Heads,
    /// Origin and sequence number to location.
    Batches,
    /// The ids of admin artifacts.
    Admins,
    /// Facts about single manifests: a scoped leaf's horizon, and who pushed them.
    Scope,
    /// Ledger pages by number, and their numbers by the keys of their entries. A run without this section has
    /// zeros in its place, which describe an empty table. It also holds the entries of `crate::mainline`.
    Ledgers,
}

impl Table {
    const ALL: [Self; 8] = [
        Self::Artifacts,
        Self::Complete,
        Self::Timeline,
        Self::Heads,
        Self::Batches,
        Self::Admins,
        Self::Scope,
        Self::Ledgers,
    ];

    /// Whether keys start with 16 bytes of a hash. Such a table has Bloom filters.
    fn has_hash_keys(self) -> bool {
        matches!(self, Self::Artifacts | Self::Complete)
    }

    /// Whether nearly all keys start with a hash, so that a key predicts its position.
    fn has_uniform_keys(self) -> bool {
        self.has_hash_keys() || self == Self::Scope
    }

    /// Whether an empty value is a deletion. Insertions and deletions of a key must alternate, and its value must
    /// not change. Then any two consecutive writes cancel, so deletions do not accumulate.
    fn has_deletions(self) -> bool {
        self == Self::Heads
    }

    fn is_deletion(self, value: &[u8]) -> bool {
        self.has_deletions() && value.is_empty()
    }
}

/// A page of a run is unreadable, or failed its checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("page {page_index} of index run {run_number} is damaged")]
pub(crate) struct IndexDamage {
    pub run_number: u64,
    pub page_index: usize,
}

impl IndexDamage {
    pub(crate) fn at_offset(run_number: u64, offset: u64) -> Self {
        Self {
            run_number,
            page_index: offset as usize / page::PAGE_BYTES,
        }
    }
}

/// Why a run could not be written.
#[derive(Debug)]
pub(crate) enum RunError {
    Input(IndexDamage),
    Output(StoreError),
}

/// Returns how many of `runs`, which are newest first, can be pinned within [`StoreOptions::index_memory_bytes`]. Every
/// lookup of a new key probes each run once, so the memory saves most reads on the newest runs, which are the smallest.
fn count_pinnable_runs<'a>(runs: impl Iterator<Item = &'a Run>, options: &StoreOptions) -> usize {
    let mut total_bytes = 0;
    runs.take_while(|run| {
        total_bytes += run.get_pinned_bytes(options);
        total_bytes <= options.index_memory_bytes
    })
    .count()
}

/// The immutable part of the index. Both lists are oldest first, and all runs are older than all memtables.
#[derive(Clone, Debug, Default)]
pub(crate) struct Layers {
    pub runs: Vec<Arc<Run>>,
    pub frozen: Vec<Arc<Memtable>>,
}

impl Layers {
    /// Returns the layers of `runs`, and pins those that fit.
    pub(crate) fn from_runs(
        mut runs: Vec<Run>,
        options: &StoreOptions,
    ) -> Result<Self, IndexDamage> {
        let pinned_count = count_pinnable_runs(runs.iter().rev(), options);
        for run in runs.iter_mut().rev().take(pinned_count) {
            run.pin(options)?;
        }
        Ok(Self {
            runs: runs.into_iter().map(Arc::new).collect(),
            frozen: Vec::new(),
        })
    }

    /// Pins `run`, which will replace `inputs` or else be the newest, if it fits. The filters that it will displace are
    /// loaded into the page cache, since lookups that have been preloaded need them there (I13).
    pub(crate) fn prepare_insertion(
        &self,
        run: &mut Run,
        inputs: &[Arc<Run>],
        options: &StoreOptions,
    ) -> Result<(), IndexDamage> {
        let start = (self.runs.iter())
            .position(|other| inputs.iter().any(|input| input.number() == other.number()))
            .unwrap_or(self.runs.len());
        let mut runs = Vec::from_iter(self.runs.iter().map(|other| &**other));
        runs.splice(start..start + inputs.len(), [&*run]);
        let unpinned_count = runs.len() - count_pinnable_runs(runs.iter().rev().copied(), options);
        for displaced_run in &runs[..unpinned_count] {
            if displaced_run.is_pinned() && options.expects_cold_reads {
                displaced_run.load_filters();
            }
        }
        if start >= unpinned_count {
            run.pin(options)?;
        }
        Ok(())
    }

    /// Unpins the runs that newer ones have left no memory for. Dropping the result frees their pages.
    pub(crate) fn unpin_oldest_runs(&mut self, options: &StoreOptions) -> Vec<Arc<Run>> {
        let pinned_count = count_pinnable_runs(self.runs.iter().rev().map(|run| &**run), options);
        let older_runs = self.runs.iter_mut().rev().skip(pinned_count);
        older_runs
            .filter(|run| run.is_pinned())
            .map(|run| std::mem::replace(run, Arc::new(run.to_unpinned())))
            .collect()
    }

    /// Returns the newest value of `key`, which may be a deletion.
    pub(crate) fn get(&self, table: Table, key: &[u8]) -> Result<Option<Value>, IndexDamage> {
        if let Some(value) = self
            .frozen
            .iter()
            .rev()
            .find_map(|memtable| memtable.get(table, key))
        {
            return Ok(Some(Value::from_slice(value)));
        }
        self.runs
            .iter()
            .rev()
            .find_map(|run| run.get(table, key).transpose())
            .transpose()
    }

    /// Returns these layers without the runs before the first that has `anchor_key` in `anchor_table`. The anchor's
    /// Bloom filters thus serve a table that has none, for keys that are written no earlier than it.
    pub(crate) fn select_since(
        &self,
        anchor_table: Table,
        anchor_key: &[u8],
    ) -> Result<Self, IndexDamage> {
        let mut runs = &self.runs[..];
        while let [oldest, newer @ ..] = runs
            && oldest.get(anchor_table, anchor_key)?.is_none()
        {
            runs = newer;
        }
        Ok(Self {
            runs: runs.to_vec(),
            frozen: self.frozen.clone(),
        })
    }

    /// Returns whether each of `keys` has a value. It is faster than a [`Layers::get`] of each, if most have none.
    pub(crate) fn contains_keys(
        &self,
        table: Table,
        keys: &[Key],
    ) -> Result<Vec<bool>, IndexDamage> {
        let is_frozen = |key: &Key| {
            self.frozen
                .iter()
                .any(|memtable| memtable.get(table, key).is_some())
        };
        let mut results: Vec<bool> = keys.iter().map(is_frozen).collect();
        // In the order of `get`, so that this reads only the pages that were preloaded.
        for run in self.runs.iter().rev() {
            for (keys, results) in keys
                .chunks(PREFETCH_KEY_COUNT)
                .zip(results.chunks_mut(PREFETCH_KEY_COUNT))
            {
                run.prefetch_filter(table, keys)?;
                for (key, is_present) in keys.iter().zip(results) {
                    *is_present = *is_present || run.get(table, key)?.is_some();
                }
            }
        }
        Ok(results)
    }

    /// Calls `visit` with each live entry in `range`, in key order, until it returns false. `newest_entries`
    /// override the layers.
    pub(crate) fn scan(
        &self,
        table: Table,
        range: Range<&[u8]>,
        newest_entries: &[(Key, Value)],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), IndexDamage> {
        let mut sources = self.open_sources(table, range.clone())?;
        sources.push(Box::new(
            newest_entries
                .iter()
                .map(|(key, value)| Ok(Entry::Borrowed((key, value)))),
        ));
        for entry in MergedEntries::new(table, sources)? {
            let entry = entry?;
            let (key, value) = entry.get_key_value();
            if key >= range.end || !(table.is_deletion(value) || visit(key, value)) {
                break;
            }
        }
        Ok(())
    }

    /// Returns the adjacent runs to merge next: of similar size, the newest possible, and all `is_available`.
    pub(crate) fn select_merge(
        &self,
        is_available: impl Fn(&Run) -> bool,
    ) -> Option<Vec<Arc<Run>>> {
        let mut windows = self.runs.windows(MERGE_WIDTH).rev();
        let window = windows.find(|runs| {
            runs[0].get_size() <= 2 * runs[MERGE_WIDTH - 1].get_size()
                && runs.iter().all(|run| is_available(run))
        });
        window.map(<[_]>::to_vec)
    }

    fn open_sources<'a>(
        &'a self,
        table: Table,
        range: Range<&[u8]>,
    ) -> Result<Vec<Source<'a>>, IndexDamage> {
        let mut sources: Vec<Source<'a>> = Vec::new();
        for run in &self.runs {
            sources.push(Box::new(run.iterate_from(table, range.start)?));
        }
        sources.extend(
            self.frozen
                .iter()
                .map(|memtable| memtable.iterate_range(table, range.clone())),
        );
        Ok(sources)
    }

    /// Returns an upper bound of the number of keys in `table`.
    pub(crate) fn count_entries(&self, table: Table) -> usize {
        let frozen_count: usize = self
            .frozen
            .iter()
            .map(|memtable| memtable.get_entry_count(table))
            .sum();
        frozen_count
            + self
                .runs
                .iter()
                .map(|run| run.get_entry_count(table))
                .sum::<usize>()
    }
}
