//! The caches of bounded size that jobs share.

use std::hash::Hash;
use std::sync::atomic::AtomicBool;

use lru::LruCache;
use parking_lot::Mutex;
use weir_format::{Id, Record};
use weir_protocol::ManifestPatch;

use super::clone_cache::CloneCache;
use super::known::VisibleManifest;
use super::{Reply, ReplyKey};

/// The memory of an entry apart from its value's content.
pub(super) const ENTRY_OVERHEAD_BYTES: usize = 256;

/// What is read or encoded once for all leaves.
pub(super) struct Caches {
    pub manifests: SharedCache<Id, VisibleManifest>,
    /// By blob and base.
    pub deltas: SharedCache<(Id, Id), Record>,
    pub cloned_blobs: CloneCache,
    /// Whether a clone or a jump has used `cloned_blobs`.
    pub has_served_bulk: AtomicBool,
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
            has_served_bulk: AtomicBool::new(false),
            patches: SharedCache::new(8 << 20),
            replies: SharedCache::new(16 << 20),
        }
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
