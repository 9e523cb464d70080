//! The blobs of clones and jumps, each whole or as a delta on a whole one.
//!
//! A clone's 12 jobs read every entry once, so an order of use would only make them contend
//! (journal/design/scoped-clones.md). An entry has only the period of its last use, which a read rarely changes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use foldhash::HashMap;
use parking_lot::RwLock;
use weir_format::{Id, Record};

use super::cache::ENTRY_OVERHEAD_BYTES;

/// A period ends whenever this fraction of the capacity has been inserted.
const PERIOD_DIVISOR: usize = 32;
/// A full cache evicts whole periods, oldest first, until this fraction is free. A scan of all entries then stays rare.
const FREED_DIVISOR: usize = 8;

pub(super) struct CloneCache {
    capacity_bytes: usize,
    contents: RwLock<Contents>,
}

#[derive(Default)]
struct Contents {
    /// Each record with the period of its last use.
    entries: HashMap<Id, (Record, AtomicUsize)>,
    size_bytes: usize,
    /// The bytes of all insertions so far.
    inserted_bytes: usize,
    period: usize,
}

fn count_entry_bytes(record: &Record) -> usize {
    record.payload.len() + ENTRY_OVERHEAD_BYTES
}

impl Contents {
    fn use_record(&self, id: Id) -> Option<&Record> {
        let (record, period) = self.entries.get(&id)?;
        if period.load(Ordering::Relaxed) != self.period {
            period.store(self.period, Ordering::Relaxed);
        }
        Some(record)
    }

    fn evict_unused(&mut self, max_kept_bytes: usize) {
        let mut period_bytes = BTreeMap::<usize, usize>::new();
        for (record, period) in self.entries.values_mut() {
            *period_bytes.entry(*period.get_mut()).or_default() += count_entry_bytes(record);
        }
        while self.size_bytes > max_kept_bytes
            && let Some((_, evicted_bytes)) = period_bytes.pop_first()
        {
            self.size_bytes -= evicted_bytes;
        }
        (self.entries).retain(|_, (_, period)| period_bytes.contains_key(period.get_mut()));
    }
}

impl CloneCache {
    pub(super) fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            contents: RwLock::default(),
        }
    }

    /// Calls `use_records` with the records of `ids`, each after its root if it is a delta, up to the first
    /// that is not cached. Lookups in a row overlap their memory accesses.
    pub(super) fn read_with_roots<T>(
        &self,
        ids: impl Iterator<Item = Id>,
        use_records: impl FnOnce(Vec<[Option<&Record>; 2]>) -> T,
    ) -> T {
        let contents = self.contents.read();
        let found = Vec::from_iter(ids.map_while(|id| contents.use_record(id)));
        let with_roots = found.into_iter().map_while(|record| {
            let root = match record.base() {
                Some(id) => Some(
                    contents
                        .use_record(id)
                        .filter(|root| root.base().is_none())?,
                ),
                None => None,
            };
            Some([root, Some(record)])
        });
        use_records(with_roots.collect())
    }

    pub(super) fn get(&self, id: Id) -> Option<Record> {
        self.contents.read().use_record(id).cloned()
    }

    pub(super) fn insert(&self, record: Record) {
        let entry_bytes = count_entry_bytes(&record);
        let contents = &mut *self.contents.write();
        if contents.entries.contains_key(&record.id) {
            return;
        }
        if contents.size_bytes + entry_bytes > self.capacity_bytes {
            contents.evict_unused(self.capacity_bytes - self.capacity_bytes / FREED_DIVISOR);
        }
        let entry = (record, contents.period.into());
        contents.entries.insert(entry.0.id, entry);
        contents.size_bytes += entry_bytes;
        contents.inserted_bytes += entry_bytes;
        contents.period = contents.inserted_bytes / (self.capacity_bytes / PERIOD_DIVISOR);
    }
}

#[cfg(test)]
mod tests {
    use weir_format::{Encoding, Kind};

    use super::*;

    const ENTRY_COUNT: u8 = 64;

    fn make_record(number: u8, encoding: Encoding) -> Record {
        Record {
            id: Id([number; 32]),
            encoding,
            ..Record::from_content(Kind::Blob, "").unwrap()
        }
    }

    fn create_full_cache() -> CloneCache {
        let cache = CloneCache::new(usize::from(ENTRY_COUNT) * ENTRY_OVERHEAD_BYTES);
        cache.insert(make_record(0, Encoding::Raw));
        for number in 1..ENTRY_COUNT {
            cache.insert(make_record(number, Encoding::Delta { base: Id([0; 32]) }));
        }
        cache
    }

    fn list_numbers(cache: &CloneCache, number: u8) -> Vec<u8> {
        cache.read_with_roots([Id([number; 32])].into_iter(), |found| {
            let records = found.into_iter().flatten().flatten();
            records.map(|record| record.id.0[0]).collect()
        })
    }

    #[test]
    fn a_full_cache_keeps_what_was_used_lately_with_its_root() {
        let cache = create_full_cache();
        assert_eq!(list_numbers(&cache, 1), [0, 1]);
        cache.insert(make_record(ENTRY_COUNT, Encoding::Raw));
        assert_eq!(list_numbers(&cache, 1), [0, 1]);
        assert_eq!(cache.get(Id([2; 32])), None);
        assert!(
            (ENTRY_COUNT / 4..=ENTRY_COUNT).all(|number| cache.get(Id([number; 32])).is_some())
        );
    }

    #[test]
    fn a_delta_is_found_only_with_its_root() {
        let cache = create_full_cache();
        cache.get(Id([1; 32])).unwrap();
        cache.insert(make_record(ENTRY_COUNT, Encoding::Raw));
        assert!(cache.get(Id([1; 32])).is_some() && list_numbers(&cache, 1).is_empty());
    }

    #[test]
    fn a_full_cache_whose_entries_are_all_in_use_starts_again() {
        let cache = create_full_cache();
        assert!((0..ENTRY_COUNT).all(|number| cache.get(Id([number; 32])).is_some()));
        cache.insert(make_record(ENTRY_COUNT, Encoding::Raw));
        assert_eq!(cache.contents.read().entries.len(), 1);
    }
}
