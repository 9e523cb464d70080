//! A blocked Bloom filter over keys that start with 16 bytes of a hash. A probe reads one cache line.

use super::page::{PAYLOAD_BYTES, get_key_prefix};

pub(super) const BLOCK_BYTES: usize = 64;
pub(super) const BLOCKS_PER_PAGE: usize = PAYLOAD_BYTES / BLOCK_BYTES;
/// With 7 probes, about 0.4% of absent keys pass.
const BITS_PER_KEY: usize = 12;
const PROBE_COUNT: u32 = 7;

pub(super) fn get_block_count(key_count: usize) -> usize {
    (key_count * BITS_PER_KEY).div_ceil(BLOCK_BYTES * 8)
}

pub(super) fn insert_key(block: &mut [u8], key: &[u8]) {
    for bit in iterate_bits(key) {
        block[bit / 8] |= 1 << (bit % 8);
    }
}

pub(super) fn may_contain_key(block: &[u8], key: &[u8]) -> bool {
    iterate_bits(key).all(|bit| block[bit / 8] & (1 << (bit % 8)) != 0)
}

fn iterate_bits(key: &[u8]) -> impl Iterator<Item = usize> {
    let hash = get_key_prefix(&key[8..]);
    (0..PROBE_COUNT).map(move |probe| (hash >> (9 * probe)) as usize % (BLOCK_BYTES * 8))
}
