//! Memoizes the decompression of the records at which delta chains start. All versions of a file share one.

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use weir_format::{Artifact, Encoding, FormatError, Id, Kind, Record};

/// The key includes a checksum of the stored bytes, so a read finds damage to them just as it would without a cache.
type CacheKey = (Id, u32);

/// The memory of an entry apart from its content.
const ENTRY_OVERHEAD_BYTES: usize = 160;

pub(crate) struct BaseCache(Mutex<Entries>);

struct Entries {
    contents: LruCache<CacheKey, Bytes>,
    size_bytes: usize,
    capacity_bytes: usize,
}

impl Entries {
    fn insert(&mut self, key: CacheKey, content: Bytes) {
        let entry_bytes = content.len() + ENTRY_OVERHEAD_BYTES;
        if entry_bytes <= self.capacity_bytes && !self.contents.contains(&key) {
            self.contents.put(key, content);
            self.size_bytes += entry_bytes;
            self.evict();
        }
    }

    fn evict(&mut self) {
        while self.size_bytes > self.capacity_bytes
            && let Some((_, content)) = self.contents.pop_lru()
        {
            self.size_bytes -= content.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}

impl BaseCache {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self(Mutex::new(Entries {
            contents: LruCache::unbounded(),
            size_bytes: 0,
            capacity_bytes,
        }))
    }

    pub(crate) fn set_capacity(&self, capacity_bytes: usize) {
        let mut entries = self.0.lock();
        entries.capacity_bytes = capacity_bytes;
        entries.evict();
    }

    /// Returns the hash-checked blob of the whole `record`, if it is cached. It adds none: a clone reads each blob once.
    pub(crate) fn find_blob(&self, record: &Record) -> Option<Artifact> {
        let is_cacheable = record.kind == Kind::Blob && record.encoding == Encoding::Zstd;
        let key = is_cacheable.then(|| compute_cache_key(record))?;
        let content = self.0.lock().contents.get(&key)?.clone();
        Artifact::parse(Kind::Blob, content)
            .ok()
            .filter(|artifact| artifact.reference().id == record.id)
    }

    /// Adds the `content` of the whole `record`, on which a delta is about to be applied.
    pub(crate) fn insert(&self, record: &Record, content: Bytes) {
        if record.encoding == Encoding::Zstd {
            let key = compute_cache_key(record);
            self.0.lock().insert(key, content);
        }
    }

    pub(crate) fn decompress(&self, record: &Record) -> Result<Bytes, FormatError> {
        let key = compute_cache_key(record);
        if let Some(content) = self.0.lock().contents.get(&key) {
            return Ok(content.clone());
        }
        let content = record.decode_unverified(&[])?;
        self.0.lock().insert(key, content.clone());
        Ok(content)
    }
}

fn compute_cache_key(record: &Record) -> (Id, u32) {
    (
        record.id,
        crc32fast::hash(&record.payload) ^ record.content_length,
    )
}
