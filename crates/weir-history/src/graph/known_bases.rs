//! Merge bases that another node has computed. A scoped leaf lacks the history that leads to them.

use std::num::NonZeroUsize;

use lru::LruCache;
use parking_lot::Mutex;
use weir_format::Id;

const MAX_PAIR_COUNT: NonZeroUsize = NonZeroUsize::new(1024).expect("the count is not zero");

/// The merge bases of recently merged pairs of heads. Ancestry never changes, so no entry gets stale.
pub struct KnownMergeBases(Mutex<LruCache<[Id; 2], Vec<Id>>>);

impl KnownMergeBases {
    pub(crate) fn new() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_PAIR_COUNT)))
    }

    /// Records that `bases` are all the merge bases of `heads`.
    pub fn insert(&self, mut heads: [Id; 2], bases: Vec<Id>) {
        heads.sort_unstable();
        self.0.lock().put(heads, bases);
    }

    /// Returns the recorded merge bases of `heads`, in either order.
    pub fn get(&self, mut heads: [Id; 2]) -> Option<Vec<Id>> {
        heads.sort_unstable();
        self.0.lock().get(&heads).cloned()
    }
}
