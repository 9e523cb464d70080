//! What the searches for renames of successive landings share. Without it, each compares all that the tip has
//! changed since the fork, or the whole trees after a collapse, and reads every added file (journal/design/landing-queue.md).

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_format::path::split_path;
use weir_format::{Id, Reference};

use super::rename::Signature;
use crate::weighted_cache::WeightedCache;
use crate::{Change, History, Tree};

/// The capacity for the steps, and that for the signatures.
const CAPACITY_BYTES: usize = 16 << 20;
/// The estimated size of a cache entry or of a path, apart from its content.
const OVERHEAD_BYTES: usize = 256;

/// The previous tree, and the paths of the structural changes from it.
type Step = (Id, Arc<[Vec<u8>]>);

/// Its keys are hashes, so no entry becomes wrong, whichever landings commit.
pub(crate) struct LandingCache {
    steps: Mutex<WeightedCache<Id, Step>>,
    signatures: Mutex<WeightedCache<Reference, Arc<Signature>>>,
}

impl LandingCache {
    pub(crate) fn new() -> Self {
        Self {
            steps: Mutex::new(WeightedCache::new(CAPACITY_BYTES)),
            signatures: Mutex::new(WeightedCache::new(CAPACITY_BYTES)),
        }
    }

    pub(super) fn find_signature(&self, content: Reference) -> Option<Arc<Signature>> {
        self.signatures.lock().get(&content).cloned()
    }

    pub(super) fn insert_signature(&self, content: Reference, signature: Arc<Signature>) {
        let weight = signature.get_size_bytes() + OVERHEAD_BYTES;
        self.signatures.lock().insert(content, signature, weight);
    }

    /// Returns the paths of each step from `old_id` to `new_id`, if all of them are cached.
    fn list_steps(&self, old_id: Id, mut new_id: Id) -> Option<Vec<Arc<[Vec<u8>]>>> {
        let mut steps = Vec::new();
        while new_id != old_id {
            let (previous_id, paths) = self.steps.lock().peek(&new_id)?.clone();
            steps.push(paths);
            new_id = previous_id;
        }
        Some(steps)
    }
}

/// Whether `change` can affect the merge of another path: it adds or deletes a file, or changes attributes.
fn is_structural(change: &Change) -> bool {
    change.old.is_some() != change.new.is_some()
        || (change.old != change.new && split_path(&change.path).1 == b".gitattributes")
}

impl History {
    /// Tells the cache of [`History::with_landing_cache`] that `changes` is the result of `old.diff(new)`.
    pub fn record_landing(&self, old: &Tree, new: &Tree, changes: &[Change]) {
        if let (Some(cache), Some(old_id), Some(new_id)) = (&self.landing_cache, old.id(), new.id())
        {
            let changes = changes.iter().filter(|change| is_structural(change));
            let paths: Arc<[_]> = changes.map(|change| change.path.clone()).collect();
            let path_bytes: usize = paths.iter().map(|path| path.len() + OVERHEAD_BYTES).sum();
            cache
                .steps
                .lock()
                .insert(new_id, (old_id, paths), path_bytes + OVERHEAD_BYTES);
        }
    }

    /// Returns the changes from `old` to `new` that add a file, delete one or edit a `.gitattributes`, sorted by path.
    pub fn list_structural_changes(&self, old: &Tree, new: &Tree) -> Vec<Change> {
        let cache = self.landing_cache.as_ref();
        let mut changes = match cache.and_then(|cache| cache.list_steps(old.id()?, new.id()?)) {
            Some(steps) => BTreeSet::from_iter(steps.iter().flat_map(|paths| paths.iter()))
                .into_iter()
                .map(|path| Change {
                    path: path.clone(),
                    old: old.find_file(path),
                    new: new.find_file(path),
                })
                .collect(),
            None => old.diff(new),
        };
        changes.retain(is_structural);
        changes
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use weir_format::{Entry, FileState, Mode};

    use super::*;
    use crate::MemoryRepository;

    #[test]
    fn recorded_landings_give_the_same_changes_as_a_diff() {
        let paths = ["a", "a/b", "a/b/c", "a/.gitattributes", "d"].map(str::as_bytes);
        let uncached = History::new(Arc::new(MemoryRepository::default()));
        let cached = uncached.with_landing_cache();
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut trees = vec![Tree::default()];
        for index in 0..100 {
            let file = FileState {
                mode: Mode::File,
                content: Reference::blob(Id([random.random_range(0..3); 32])),
            };
            let entry = Entry {
                path: paths.choose(&mut random).unwrap(),
                file: random.random_bool(0.7).then_some(file),
            };
            let new = trees[index].apply_changes([entry]).unwrap();
            // A fast-forward leaves a gap.
            if random.random_bool(0.95) {
                cached.record_landing(&trees[index], &new, &trees[index].diff(&new));
            }
            for old in &trees {
                assert_eq!(
                    cached.list_structural_changes(old, &new),
                    uncached.list_structural_changes(old, &new)
                );
            }
            trees.push(new);
        }
    }
}
