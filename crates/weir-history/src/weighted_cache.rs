//! An LRU cache that is bounded by the estimated bytes of its entries.

use std::hash::Hash;

use lru::LruCache;

pub(crate) struct WeightedCache<Key, Value> {
    entries: LruCache<Key, (Value, usize)>,
    used_bytes: usize,
    /// A change takes effect at the next insertion.
    pub capacity_bytes: usize,
}

impl<Key: Hash + Eq, Value> WeightedCache<Key, Value> {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self {
            entries: LruCache::unbounded(),
            used_bytes: 0,
            capacity_bytes,
        }
    }

    pub(crate) fn get(&mut self, key: &Key) -> Option<&Value> {
        self.entries.get(key).map(|(value, _)| value)
    }

    /// Like [`WeightedCache::get`], but does not count as a use.
    pub(crate) fn peek(&self, key: &Key) -> Option<&Value> {
        self.entries.peek(key).map(|(value, _)| value)
    }

    pub(crate) fn insert(&mut self, key: Key, value: Value, weight_bytes: usize) {
        self.used_bytes += weight_bytes;
        if let Some((_, replaced_bytes)) = self.entries.put(key, (value, weight_bytes)) {
            self.used_bytes -= replaced_bytes;
        }
        while self.used_bytes > self.capacity_bytes
            && let Some((_, (_, evicted_bytes))) = self.entries.pop_lru()
        {
            self.used_bytes -= evicted_bytes;
        }
    }
}
