//! The writes since a checkpoint.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{Bound, Range};

use foldhash::fast::RandomState;
use indexmap::IndexMap;

use super::merge::{self, Source};
use super::page::get_key_prefix;
use super::{Key, Table, Value};

/// A smaller memtable rehashes in under a millisecond, so it starts empty and an idle leaf stays small.
const MIN_RESERVED_ENTRY_COUNT: usize = 64 << 10;

/// The entries of one table. Lookups by hash dominate the write path, and cost a tree several cache misses.
#[derive(Debug)]
enum Entries {
    /// Entries are in order of insertion, so recent ones share cache lines, and a miss reads only the small index.
    Hashed(IndexMap<Key, Value, RandomState>),
    /// Keys are consecutive 64-bit numbers, so the first one gives the index of every other.
    Consecutive(Vec<(Key, Value)>),
    Ordered(BTreeMap<Key, Value>),
}

/// The newest layer of the index, in memory.
#[derive(Debug)]
pub(crate) struct Memtable {
    tables: [Entries; Table::ALL.len()],
    write_count: usize,
}

impl Default for Memtable {
    fn default() -> Self {
        let create_entries = |table: Table| match table {
            Table::Timeline => Entries::Consecutive(Vec::new()),
            Table::Artifacts | Table::Complete | Table::Scope => {
                Entries::Hashed(IndexMap::default())
            }
            Table::Heads | Table::Batches | Table::Admins | Table::Ledgers => {
                Entries::Ordered(BTreeMap::new())
            }
        };
        Self {
            tables: Table::ALL.map(create_entries),
            write_count: 0,
        }
    }
}

impl Memtable {
    /// Returns an empty memtable with room for the entries of this one, if large, so that no rehash stalls a flush.
    pub(crate) fn create_successor(&self) -> Self {
        let mut successor = Self::default();
        for (entries, table) in successor.tables.iter_mut().zip(Table::ALL) {
            if let Entries::Hashed(map) = entries
                && self.write_count >= MIN_RESERVED_ENTRY_COUNT
            {
                map.reserve(self.get_entry_count(table));
            }
        }
        successor
    }

    pub(crate) fn get(&self, table: Table, key: &[u8]) -> Option<&Value> {
        match &self.tables[table as usize] {
            Entries::Hashed(map) => map.get(key),
            Entries::Consecutive(entries) => entries
                .get(find_index(entries, key)?)
                .map(|(_, value)| value),
            Entries::Ordered(map) => map.get(key),
        }
    }

    pub(crate) fn insert(&mut self, table: Table, key: Key, value: Value) {
        self.write_count += 1;
        match &mut self.tables[table as usize] {
            Entries::Hashed(map) => {
                map.insert(key, value);
            }
            Entries::Consecutive(entries) => {
                assert_eq!(
                    find_index(entries, &key).unwrap_or(0),
                    entries.len(),
                    "the keys of {table:?} are consecutive"
                );
                entries.push((key, value));
            }
            Entries::Ordered(map) => match map.entry(key) {
                Entry::Occupied(entry) if table.has_deletions() => {
                    entry.remove();
                }
                entry => {
                    entry.insert_entry(value);
                }
            },
        }
    }

    /// Returns the number of insertions, which is what a restart would replay.
    pub(crate) fn get_write_count(&self) -> usize {
        self.write_count
    }

    /// Copies `range` of `table` until `limit` live entries are `is_counted`, so that a scan holds no lock.
    pub(crate) fn copy_range(
        &self,
        table: Table,
        range: Range<&[u8]>,
        mut limit: usize,
        is_counted: impl Fn(&[u8], &[u8]) -> bool,
    ) -> Vec<(Key, Value)> {
        let mut copies = Vec::new();
        let mut entries = self.iterate_range(table, range).flatten();
        while limit > 0
            && let Some(entry) = entries.next()
        {
            let (key, value) = entry.get_key_value();
            limit -= usize::from(!table.is_deletion(value) && is_counted(key, value));
            copies.push((key.into(), value.into()));
        }
        copies
    }

    pub(super) fn get_entry_count(&self, table: Table) -> usize {
        match &self.tables[table as usize] {
            Entries::Hashed(map) => map.len(),
            Entries::Consecutive(entries) => entries.len(),
            Entries::Ordered(map) => map.len(),
        }
    }

    /// Iterates in key order. For [`Entries::Hashed`], this reads every entry.
    pub(super) fn iterate_range(&self, table: Table, range: Range<&[u8]>) -> Source<'_> {
        match &self.tables[table as usize] {
            Entries::Hashed(map) => {
                let entries = map.iter().filter(|(key, _)| range.contains(&&key[..]));
                let mut entries: Vec<_> = entries
                    .map(|(key, value)| (get_key_prefix(key), key, value))
                    .collect();
                entries.sort_unstable();
                Box::new(
                    entries
                        .into_iter()
                        .map(|(_, key, value)| Ok(merge::Entry::Borrowed((key, value)))),
                )
            }
            Entries::Consecutive(entries) => {
                let [start, end] = [range.start, range.end]
                    .map(|bound| entries.partition_point(|(key, _)| &key[..] < bound));
                Box::new(
                    entries[start..end.max(start)]
                        .iter()
                        .map(|(key, value)| Ok(merge::Entry::Borrowed((key, value)))),
                )
            }
            Entries::Ordered(map) => {
                let bounds = (
                    Bound::Included(range.start),
                    Bound::Excluded(range.end.max(range.start)),
                );
                Box::new(
                    map.range::<[u8], _>(bounds)
                        .map(|(key, value)| Ok(merge::Entry::Borrowed((key, value)))),
                )
            }
        }
    }
}

/// Returns the index that `key` has or would have among consecutive `entries`, unless it is below the first.
fn find_index(entries: &[(Key, Value)], key: &[u8]) -> Option<usize> {
    usize::try_from(get_key_prefix(key).checked_sub(get_key_prefix(&entries.first()?.0))?).ok()
}
