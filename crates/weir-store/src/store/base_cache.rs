//! Recently reconstructed blobs, as bases for the deltas that arrive next.

use bytes::Bytes;
use foldhash::HashMap;
use weir_format::Id;

/// The memory of an entry apart from its content.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// An approximate LRU cache of two generations: when the young one is full, it replaces the old one.
pub(crate) struct BaseCache {
    young: HashMap<Id, (Bytes, usize)>,
    old: HashMap<Id, (Bytes, usize)>,
    young_bytes: usize,
    generation_bytes: usize,
}

impl BaseCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            young: HashMap::default(),
            old: HashMap::default(),
            young_bytes: 0,
            generation_bytes: capacity_bytes / 2,
        }
    }

    /// Returns a blob's content and the length of its stored delta chain.
    pub fn get(&mut self, id: Id) -> Option<(Bytes, usize)> {
        if let Some(entry) = self.young.get(&id) {
            return Some(entry.clone());
        }
        let (content, depth) = self.old.remove(&id)?;
        self.insert(id, content.clone(), depth);
        Some((content, depth))
    }

    /// `content` must not be a slice of a larger buffer.
    pub fn insert(&mut self, id: Id, content: Bytes, depth: usize) {
        let size = content.len() + ENTRY_OVERHEAD_BYTES;
        if size > self.generation_bytes {
            return;
        }
        if self.young_bytes + size > self.generation_bytes {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
        }
        self.young_bytes += size;
        self.young.insert(id, (content, depth));
    }
}
