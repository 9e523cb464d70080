//! Reconstructs an artifact from its chain of delta records, wherever those are kept.

use std::collections::BTreeSet;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use weir_format::limits::MAX_DELTA_CHAIN_LENGTH;
use weir_format::{Artifact, Encoding, FormatError, Id, Record, Reference};

use crate::StoreError;

/// Follows the bases of `record` through `load_record`, and returns the hash-checked artifact with the number of
/// deltas that were applied. [`StoreError::Damaged`] names the deepest link that is wrong or lacks its base.
pub(crate) fn reconstruct_artifact(
    record: Record,
    cache: Option<&BaseCache>,
    mut load_record: impl FnMut(Reference) -> Result<Option<Record>, StoreError>,
) -> Result<(Artifact, usize), StoreError> {
    let mut deltas = Vec::new();
    let mut visited_ids = BTreeSet::new();
    let mut link = record;
    while let Some(base) = link.base() {
        let damage = StoreError::Damaged(link.reference());
        // Only damage makes a cycle, so chains of ordinary length skip the check.
        if deltas.len() > MAX_DELTA_CHAIN_LENGTH && !visited_ids.insert(link.id) {
            return Err(damage);
        }
        deltas.push(std::mem::replace(&mut link, load_record(Reference::blob(base))?.ok_or(damage)?));
    }
    let depth = deltas.len();
    deltas.push(link);
    let (target, bases) = deltas.split_first().expect("the chain has its whole record");
    match decode_bases(bases, cache).and_then(|content| target.decode(&content)) {
        Ok(artifact) => Ok((artifact, depth)),
        Err(_) => Err(StoreError::Damaged(find_damaged_link(target, bases))),
    }
}

/// Returns the unverified content of the first of `bases`, each of which is a delta on the next.
fn decode_bases(bases: &[Record], cache: Option<&BaseCache>) -> Result<Bytes, FormatError> {
    let Some((root, deltas)) = bases.split_last() else { return Ok(Bytes::new()) };
    let root_content = match cache {
        Some(cache) if root.encoding == Encoding::Zstd => cache.decompress(root)?,
        _ => root.decode_unverified(&[])?,
    };
    deltas.iter().rev().try_fold(root_content, |content, delta| delta.decode_unverified(&content))
}

fn find_damaged_link(target: &Record, bases: &[Record]) -> Reference {
    let result = bases.iter().rev().try_fold(Bytes::new(), |content, link| {
        link.decode(&content).map(|artifact| artifact.content().clone()).map_err(|_| link.reference())
    });
    result.err().unwrap_or(target.reference())
}

/// Memoizes the decompression of the records at which delta chains start. All versions of a file share one.
///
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
    pub fn new(capacity_bytes: usize) -> Self {
        Self(Mutex::new(Cache::with_weighter(capacity_bytes as u64, ContentWeighter)))
    }

    fn decompress(&self, record: &Record) -> Result<Bytes, FormatError> {
        let key = (record.id, crc32fast::hash(&record.payload) ^ record.content_length);
        if let Some(content) = self.0.lock().get(&key) {
            return Ok(content.clone());
        }
        let content = record.decode_unverified(&[])?;
        self.0.lock().insert(key, content.clone());
        Ok(content)
    }
}
