//! The index from a reference to the deferred artifacts that watch it.

use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, RandomState};

use foldhash::HashMap;
use weir_format::Reference;

/// Most references have one watcher, which then needs no allocation.
#[derive(Debug)]
enum Sequences {
    One(u64),
    #[expect(
        clippy::box_collection,
        reason = "the box keeps a table slot at 24 bytes instead of 32"
    )]
    Many(Box<Vec<u64>>),
}

/// Keys are 64-bit hashes, a quarter of the size of a reference. The hash is keyed, because a
/// client chooses the ids that a manifest lacks. The table is never iterated, so the random key
/// does not affect the order of promotions.
#[derive(Debug, Default)]
pub(super) struct Watchers {
    hasher: RandomState,
    table: HashMap<u64, Sequences>,
}

impl Watchers {
    pub(super) fn insert(&mut self, reference: Reference, sequence: u64) {
        match self.table.entry(self.hasher.hash_one(reference)) {
            Entry::Vacant(entry) => {
                entry.insert(Sequences::One(sequence));
            }
            Entry::Occupied(mut entry) => match entry.get_mut() {
                Sequences::Many(sequences) => sequences.push(sequence),
                &mut Sequences::One(first) => {
                    *entry.get_mut() = Sequences::Many(Box::new(vec![first, sequence]))
                }
            },
        }
    }

    /// Whether `reference`, or any reference with its hash, has a watcher.
    pub(super) fn contains(&self, reference: Reference) -> bool {
        self.table.contains_key(&self.hasher.hash_one(reference))
    }

    /// Removes and returns the watchers of `reference`, and those of any reference with its hash.
    pub(super) fn take(&mut self, reference: Reference) -> Option<Vec<u64>> {
        if self.table.is_empty() {
            return None;
        }
        let sequences = self.table.remove(&self.hasher.hash_one(reference))?;
        if self.table.is_empty() {
            self.table.shrink_to(1024);
        }
        Some(match sequences {
            Sequences::One(sequence) => vec![sequence],
            Sequences::Many(sequences) => *sequences,
        })
    }

    pub(super) fn remove(&mut self, reference: Reference, sequence: u64) {
        for other in self
            .take(reference)
            .into_iter()
            .flatten()
            .filter(|&other| other != sequence)
        {
            self.insert(reference, other);
        }
    }

    /// Registers `sequence` again if `take(taken)` removed it only because of a hash collision.
    pub(super) fn restore_collision(
        &mut self,
        taken: Reference,
        watched: &[Reference],
        sequence: u64,
    ) {
        let key = self.hasher.hash_one(taken);
        if watched
            .iter()
            .any(|reference| self.hasher.hash_one(reference) == key)
        {
            self.insert(taken, sequence);
        }
    }
}
