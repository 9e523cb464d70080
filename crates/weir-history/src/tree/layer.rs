//! One link of a baseline chain, with a filter that lets most lookups skip it.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use weir_format::Manifest;

/// With two bits for each key in one word, about one probe in 200 is a false positive.
const FILTER_BITS_PER_KEY: usize = 32;

/// A manifest in a chain. Clones share the filter, which is built on first use.
#[derive(Clone, Debug)]
pub struct Layer {
    manifest: Manifest,
    /// A Bloom filter of the entries' paths, and of their directories under other keys.
    filter: Arc<OnceLock<Box<[u64]>>>,
}

impl From<Manifest> for Layer {
    fn from(manifest: Manifest) -> Self {
        Self { manifest, filter: Arc::default() }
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
        let words = self.filter.get_or_init(|| build_filter(&self.manifest));
        keys.0.iter().any(|&key| {
            let (index, mask) = locate_key(key, words.len());
            words[index] & mask == mask
        })
    }
}

/// The filter keys of the entries that can decide a path: its ancestors, itself, and itself as a directory.
pub(super) struct PathKeys(Vec<u64>);

impl PathKeys {
    pub fn new(path: &[u8]) -> Self {
        let mut keys = Vec::with_capacity(16);
        keys.extend(hash_prefixes(path).map(|(_, key)| key));
        keys.extend(keys.last().copied().map(to_directory_key));
        Self(keys)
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
    let mut words = vec![0; (keys.len() * FILTER_BITS_PER_KEY / 64).next_power_of_two()].into_boxed_slice();
    for key in keys {
        let (index, mask) = locate_key(key, words.len());
        words[index] |= mask;
    }
    words
}

/// Yields the length and the hash of each directory of `path`, and then of `path`.
fn hash_prefixes(path: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    path.split(|&byte| byte == b'/').scan((0, 0), |(start, hash), name| {
        *hash = name.chunks(8).fold(*hash, |hash, chunk| {
            mix_bits(chunk.iter().fold(hash, |word, &byte| word.rotate_left(8) ^ u64::from(byte)))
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
    ((key >> 12) as usize & (word_count - 1), 1 << (key & 63) | 1 << (key >> 6 & 63))
}
