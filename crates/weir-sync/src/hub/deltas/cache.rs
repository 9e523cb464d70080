//! The caches of bounded size that jobs share.

use std::hash::Hash;

use foldhash::HashMap;
use lru::LruCache;
use parking_lot::{Mutex, RwLock};
use weir_format::{Id, Record};
use weir_protocol::ManifestPatch;

use super::known::VisibleManifest;
use super::{Reply, ReplyKey};

/// The memory of an entry apart from its value's content.
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// What is read or encoded once for all leaves.
pub(super) struct Caches {
    pub manifests: SharedCache<Id, VisibleManifest>,
    /// By blob and base.
    pub deltas: SharedCache<(Id, Id), Record>,
    pub cloned_blobs: CloneCache,
    /// By manifest and bases.
    pub patches: SharedCache<(Id, Vec<Id>), ManifestPatch>,
    pub replies: SharedCache<ReplyKey, Reply>,
}

impl Default for Caches {
    fn default() -> Self {
        Self {
            manifests: SharedCache::new(64 << 20),
            deltas: SharedCache::new(32 << 20),
            cloned_blobs: CloneCache::new(384 << 20),
            patches: SharedCache::new(8 << 20),
            replies: SharedCache::new(16 << 20),
        }
    }
}

/// The blobs that were sent without a base, each whole or as a delta on a whole one.
///
/// A clone's 12 jobs read every entry once, so an order of use would only make them contend (journal/design/scoped-clones.md).
/// A full cache is emptied instead, which costs one clone's reads.
pub(super) struct CloneCache {
    capacity_bytes: usize,
    /// The records, and their size.
    contents: RwLock<(HashMap<Id, Record>, usize)>,
}

impl CloneCache {
    fn new(capacity_bytes: usize) -> Self {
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
        let (records, _) = &*self.contents.read();
        let found = Vec::from_iter(ids.map_while(|id| records.get(&id)));
        let with_roots = found.into_iter().map_while(|record| {
            let root = match record.base() {
                Some(id) => Some(records.get(&id).filter(|root| root.base().is_none())?),
                None => None,
            };
            Some([root, Some(record)])
        });
        use_records(with_roots.collect())
    }

    pub(super) fn get(&self, id: Id) -> Option<Record> {
        self.contents.read().0.get(&id).cloned()
    }

    pub(super) fn insert(&self, record: Record) {
        let size_bytes = record.payload.len() + ENTRY_OVERHEAD_BYTES;
        let (records, total_bytes) = &mut *self.contents.write();
        if *total_bytes + size_bytes > self.capacity_bytes {
            records.clear();
            *total_bytes = 0;
        }
        records.entry(record.id).or_insert_with(|| {
            *total_bytes += size_bytes;
            record
        });
    }
}

pub(super) struct SharedCache<K, V> {
    capacity_bytes: usize,
    contents: Mutex<Contents<K, V>>,
}

struct Contents<K, V> {
    /// Each value with its size.
    entries: LruCache<K, (V, usize)>,
    total_bytes: usize,
}

impl<K: Hash + Eq, V: Clone> SharedCache<K, V> {
    pub(super) fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            contents: Mutex::new(Contents {
                entries: LruCache::unbounded(),
                total_bytes: 0,
            }),
        }
    }

    pub(super) fn get(&self, key: &K) -> Option<V> {
        self.contents
            .lock()
            .entries
            .get(key)
            .map(|(value, _)| value.clone())
    }

    pub(super) fn insert(&self, key: K, value: V, content_bytes: usize) {
        let Contents {
            entries,
            total_bytes,
        } = &mut *self.contents.lock();
        let entry_bytes = content_bytes + ENTRY_OVERHEAD_BYTES;
        *total_bytes += entry_bytes;
        if let Some((_, replaced_bytes)) = entries.put(key, (value, entry_bytes)) {
            *total_bytes -= replaced_bytes;
        }
        while *total_bytes > self.capacity_bytes
            && let Some((_, (_, evicted_bytes))) = entries.pop_lru()
        {
            *total_bytes -= evicted_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delta_is_found_only_with_its_root_and_a_full_clone_cache_starts_again() {
        let root = Record::from_content(weir_format::Kind::Blob, "").unwrap();
        let [first, second] = [1, 2].map(|byte| Record {
            id: Id([byte; 32]),
            encoding: weir_format::Encoding::Delta { base: root.id },
            ..root.clone()
        });
        let cache = CloneCache::new(2 * ENTRY_OVERHEAD_BYTES);
        for record in [&root, &root, &first] {
            cache.insert(record.clone());
        }
        let list_ids = |id| {
            cache.read_with_roots([id].into_iter(), |found| {
                Vec::from_iter(
                    found
                        .into_iter()
                        .flatten()
                        .flatten()
                        .map(|record| record.id),
                )
            })
        };
        assert_eq!(list_ids(first.id), [root.id, first.id]);
        cache.insert(second.clone());
        assert_eq!([root.id, second.id].map(list_ids), [[], []]);
    }

    #[test]
    fn the_least_recently_used_entry_is_evicted_and_a_replaced_one_counts_once() {
        let cache = SharedCache::new(2 * ENTRY_OVERHEAD_BYTES);
        for key in [1, 2, 1, 3] {
            cache.insert(key, (), 0);
        }
        assert_eq!(
            [1, 2, 3].map(|key| cache.get(&key).is_some()),
            [true, false, true]
        );
    }
}
