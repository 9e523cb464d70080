//! Answers whether two trees differ in a path, for the same pairs and many paths.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_format::Id;
use weir_format::path::is_within;

use crate::weighted_cache::WeightedCache;
use crate::{History, Result};

/// About 10,000 tasks of 30 files each.
const CAPACITY_BYTES: usize = 24 << 20;
/// The estimated size of a cache entry or of a path, without the path's bytes.
const OVERHEAD_BYTES: usize = 48;

type TreePair = (Option<Id>, Id);
type PathList = Arc<[Vec<u8>]>;

/// The paths in which pairs of trees differ. Loading two trees takes up to 120 lookups, where this takes one.
pub struct ChangedPathCache(Mutex<WeightedCache<TreePair, PathList>>);

impl Default for ChangedPathCache {
    fn default() -> Self {
        Self(Mutex::new(WeightedCache::new(CAPACITY_BYTES)))
    }
}

impl ChangedPathCache {
    /// Returns whether the trees of `old` and `new` differ in the file or directory `path`. `None` is the empty tree.
    pub fn has_change(
        &self,
        history: &History,
        old: Option<Id>,
        new: Id,
        path: &[u8],
    ) -> Result<bool> {
        let cached_paths = self.0.lock().get(&(old, new)).cloned();
        let paths = match cached_paths {
            Some(paths) => paths,
            None => {
                let changes = history.diff(old, Some(new))?.into_iter();
                let paths: PathList = changes.map(|change| change.path).collect();
                let path_bytes: usize = paths.iter().map(|path| OVERHEAD_BYTES + path.len()).sum();
                self.0
                    .lock()
                    .insert((old, new), paths.clone(), 4 * OVERHEAD_BYTES + path_bytes);
                paths
            }
        };
        Ok(paths
            .iter()
            .any(|changed_path| is_within(changed_path, path)))
    }
}
