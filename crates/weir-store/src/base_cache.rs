//! Memoizes the decompression of the records at which delta chains start. All versions of a file share one.

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use weir_format::{Artifact, Encoding, FormatError, Id, Kind, Record};

/// The key includes a checksum of the stored bytes, so a read finds damage to them just as it would without a cache.
pub(crate) struct BaseCache(Mutex<Cache<(Id, u32), Bytes, ContentWeighter>>);

#[derive(Clone)]
struct ContentWeighter;

impl Weighter<(Id, u32), Bytes> for ContentWeighter {
    fn weight(&self, _: &(Id, u32), content: &Bytes) -> u64 {
        const ENTRY_OVERHEAD_BYTES: u64 = 160;
        content.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

impl BaseCache {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self(Mutex::new(Cache::with_weighter(
            capacity_bytes as u64,
            ContentWeighter,
        )))
    }

    pub(crate) fn set_capacity(&self, capacity_bytes: usize) {
        self.0.lock().set_capacity(capacity_bytes as u64);
    }

    /// Returns the hash-checked blob of the whole `record`, if it is cached. It adds none: a clone reads each blob once.
    pub(crate) fn find_blob(&self, record: &Record) -> Option<Artifact> {
        let is_cacheable = record.kind == Kind::Blob && record.encoding == Encoding::Zstd;
        let key = is_cacheable.then(|| compute_cache_key(record))?;
        let content = self.0.lock().get(&key)?.clone();
        Artifact::parse(Kind::Blob, content)
            .ok()
            .filter(|artifact| artifact.reference().id == record.id)
    }

    pub(crate) fn decompress(&self, record: &Record) -> Result<Bytes, FormatError> {
        let key = compute_cache_key(record);
        if let Some(content) = self.0.lock().get(&key) {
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
