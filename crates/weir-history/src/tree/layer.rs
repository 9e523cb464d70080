//! One link of a baseline chain, with a filter that lets most lookups skip it and a table that speeds up the others.

use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use smallvec::SmallVec;
use weir_format::{Entry, Manifest};

/// With two bits for each key in one word, about one probe in 200 is a false positive.
const FILTER_BITS_PER_KEY: usize = 32;
/// The table is built after one binary search for this many entries, when the searches have cost about as much.
const ENTRIES_PER_SEARCH: usize = 16;
/// A layer whose paths collide more than this has no table.
const MAX_PROBE_COUNT: usize = 128;

/// A manifest in a chain. Clones share the filter and the table, which are built on demand.
#[derive(Clone, Debug)]
pub struct Layer {
    manifest: Manifest,
    indexes: Arc<Indexes>,
}

#[derive(Debug, Default)]
struct Indexes {
    /// A Bloom filter of the entries' paths, and of their directories under other keys.
    filter: OnceLock<Box<[u64]>>,
    /// A hash table with linear probing. A slot has the high half of a path's key and its entry index plus one, or 0.
    table: OnceLock<Option<Box<[u64]>>>,
    search_count: AtomicUsize,
}

impl From<Manifest> for Layer {
    fn from(manifest: Manifest) -> Self {
        Self {
            manifest,
            indexes: Arc::default(),
        }
    }
}

impl Deref for Layer {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.manifest
    }
}

impl Layer {
    /// Returns false only if the layer has no entry at, above or below the path of `keys`.
    pub(super) fn may_touch(&self, keys: &PathKeys) -> bool {
        self.may_have_any_key(&keys.0)
    }

    /// Returns false only if the layer has no entry at exactly the path of `keys`. It builds no filter.
    pub(super) fn may_have_entry(&self, keys: &PathKeys) -> bool {
        self.indexes.filter.get().is_none() || self.may_have_any_key(&[keys.get_path_key()])
    }

    fn may_have_any_key(&self, keys: &[u64]) -> bool {
        let words = self
            .indexes
            .filter
            .get_or_init(|| build_filter(&self.manifest));
        keys.iter().any(|&key| {
            let (index, mask) = locate_key(key, words.len());
            words[index] & mask == mask
        })
    }

    /// Returns the entry at exactly `path`, whose keys are `keys`.
    pub(super) fn look_up_entry(&self, path: &[u8], keys: &PathKeys) -> Option<Entry<'_>> {
        let Indexes {
            table,
            search_count,
            ..
        } = &*self.indexes;
        let is_due = table.get().is_some()
            || search_count.fetch_add(1, Ordering::Relaxed)
                > self.entry_count() / ENTRIES_PER_SEARCH;
        if !is_due {
            return self.find_entry(path);
        }
        let Some(slots) = table.get_or_init(|| build_table(self)) else {
            return self.find_entry(path);
        };
        let key = keys.get_path_key();
        iterate_slot_indexes(key, slots.len())
            .map(|index| slots[index])
            .take_while(|&slot| slot != 0)
            .filter(|slot| slot >> 32 == key >> 32)
            .filter_map(|slot| self.get_entry(slot as u32 as usize - 1))
            .find(|entry| entry.path == path)
    }
}

/// The filter keys of the entries that can decide a path: its ancestors, itself, and itself as a directory.
pub(super) struct PathKeys(SmallVec<[u64; 16]>);

impl PathKeys {
    pub(super) fn new(path: &[u8]) -> Self {
        let mut keys = SmallVec::new();
        keys.extend(hash_prefixes(path).map(|(_, key)| key));
        keys.extend(keys.last().copied().map(to_directory_key));
        Self(keys)
    }

    fn get_path_key(&self) -> u64 {
        self.0[self.0.len() - 2]
    }
}

fn build_filter(manifest: &Manifest) -> Box<[u64]> {
    let (mut keys, mut previous_path) = (Vec::with_capacity(manifest.entry_count() * 2), &[][..]);
    for entry in manifest.entries() {
        for (length, key) in hash_prefixes(entry.path) {
            if length == entry.path.len() {
                keys.push(key);
            } else if !previous_path.starts_with(&entry.path[..=length]) {
                keys.push(to_directory_key(key));
            }
        }
        previous_path = entry.path;
    }
    let mut words =
        vec![0; (keys.len() * FILTER_BITS_PER_KEY / 64).next_power_of_two()].into_boxed_slice();
    for key in keys {
        let (index, mask) = locate_key(key, words.len());
        words[index] |= mask;
    }
    words
}

fn build_table(manifest: &Manifest) -> Option<Box<[u64]>> {
    let mut slots = vec![0; (manifest.entry_count() * 2).next_power_of_two()].into_boxed_slice();
    for (entry_number, entry) in (1..).zip(manifest.entries()) {
        let (_, key) = hash_prefixes(entry.path).last()?;
        let index = iterate_slot_indexes(key, slots.len()).find(|&index| slots[index] == 0)?;
        slots[index] = key >> 32 << 32 | entry_number;
    }
    Some(slots)
}

fn iterate_slot_indexes(key: u64, slot_count: usize) -> impl Iterator<Item = usize> {
    (0..MAX_PROBE_COUNT)
        .map(move |distance| (key as usize).wrapping_add(distance) & (slot_count - 1))
}

/// Yields the length and the hash of each directory of `path`, and then of `path`.
fn hash_prefixes(path: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    path.split(|&byte| byte == b'/')
        .scan((0, 0), |(start, hash), name| {
            *hash = name.chunks(8).fold(*hash, |hash, chunk| {
                mix_bits(
                    chunk
                        .iter()
                        .fold(hash, |word, &byte| word.rotate_left(8) ^ u64::from(byte)),
                )
            });
            *start += name.len() + 1;
            Some((*start - 1, *hash))
        })
}

fn to_directory_key(key: u64) -> u64 {
    mix_bits(key ^ u64::from(b'/'))
}

fn mix_bits(value: u64) -> u64 {
    let product = u128::from(value ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

fn locate_key(key: u64, word_count: usize) -> (usize, u64) {
    (
        (key >> 12) as usize & (word_count - 1),
        1 << (key & 63) | 1 << (key >> 6 & 63),
    )
}
