//! The 4 KiB checksummed pages of a run.
//!
//! A data page holds the entry count, the end offset of each key and each value (all 16-bit little-endian), and then
//! the keys and values.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use super::merge::KeyValue;

pub(super) const PAGE_BYTES: usize = 4096;
pub(super) const PAYLOAD_BYTES: usize = PAGE_BYTES - 4;
pub(super) const FENCES_PER_PAGE: usize = PAYLOAD_BYTES / 8;

/// A copy of a page whose checksum was verified.
pub(super) type Page = Arc<[u8; PAGE_BYTES]>;

/// Returns the first eight bytes of `key`, padded with zeros, as a number that sorts as the key does.
pub(super) fn get_key_prefix(key: &[u8]) -> u64 {
    u64::from_be_bytes(match key.first_chunk() {
        Some(prefix) => *prefix,
        None => std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)),
    })
}

/// Returns which of `part_count` equal parts of the key space has `key`. It never decreases as keys increase, so a
/// filter is built sequentially.
pub(super) fn scale_key(key: &[u8], part_count: usize) -> usize {
    ((u128::from(get_key_prefix(key)) * part_count as u128) >> 64) as usize
}

/// Covers the page's address too, so that a misdirected write is detected.
pub(super) fn compute_checksum(run_number: u64, page_index: usize, payload: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&run_number.to_le_bytes());
    hasher.update(&(page_index as u64).to_le_bytes());
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

/// Returns the first index of `range` for which `is_before` is false. It must be true for a prefix of the indexes.
pub(super) fn find_partition_point<E>(
    mut range: Range<usize>,
    mut is_before: impl FnMut(usize) -> Result<bool, E>,
) -> Result<usize, E> {
    while !range.is_empty() {
        let index = range.start.midpoint(range.end);
        if is_before(index)? {
            range.start = index + 1;
        } else {
            range.end = index;
        }
    }
    Ok(range.start)
}

/// Like [`find_partition_point`], but its probes start at `estimate` and move away in steps that double. So a good
/// estimate keeps them within a few pages.
pub(super) fn find_partition_point_near<E>(
    mut range: Range<usize>,
    estimate: usize,
    mut is_before: impl FnMut(usize) -> Result<bool, E>,
) -> Result<usize, E> {
    let (mut index, mut step) = (estimate, 1);
    while range.contains(&index) {
        if is_before(index)? {
            range.start = index + 1;
            index += step;
        } else {
            range.end = index;
            index = index.wrapping_sub(step);
        }
        step *= 2;
    }
    find_partition_point(range, is_before)
}

/// A data page whose checksum was verified.
#[derive(Clone, Copy)]
pub(super) struct DataPage<'a>(pub &'a Page);

impl<'a> DataPage<'a> {
    pub(super) fn get_entry_count(self) -> usize {
        self.read_number(0)
    }

    pub(super) fn get_entry(self, index: usize) -> KeyValue<'a> {
        let data = &self.0[2 + 4 * self.get_entry_count()..];
        let key_start = if index == 0 {
            0
        } else {
            self.read_number(2 * index)
        };
        let (key_end, value_end) = (
            self.read_number(2 * index + 1),
            self.read_number(2 * index + 2),
        );
        (&data[key_start..key_end], &data[key_end..value_end])
    }

    /// Returns the index of the first entry that is not below `key`.
    pub(super) fn find_lower_bound(self, key: &[u8]) -> usize {
        let Ok(index) = find_partition_point::<Infallible>(0..self.get_entry_count(), |index| {
            Ok(self.get_entry(index).0 < key)
        });
        index
    }

    fn read_number(self, index: usize) -> usize {
        u16::from_le_bytes([self.0[2 * index], self.0[2 * index + 1]]).into()
    }
}

/// Collects the entries of one data page.
#[derive(Default)]
pub(super) struct DataPageBuilder {
    end_offsets: Vec<u8>,
    data: Vec<u8>,
}

impl DataPageBuilder {
    pub(super) fn is_empty(&self) -> bool {
        self.end_offsets.is_empty()
    }

    pub(super) fn has_space_for(&self, (key, value): KeyValue<'_>) -> bool {
        2 + self.end_offsets.len() + self.data.len() + 4 + key.len() + value.len() <= PAYLOAD_BYTES
    }

    pub(super) fn push(&mut self, entry: KeyValue<'_>) {
        assert!(self.has_space_for(entry), "an index entry exceeds a page");
        for bytes in [entry.0, entry.1] {
            self.data.extend_from_slice(bytes);
            self.end_offsets
                .extend_from_slice(&(self.data.len() as u16).to_le_bytes());
        }
    }

    /// Returns the page's payload, and starts a new page.
    pub(super) fn take_payload(&mut self) -> Vec<u8> {
        let entry_count = (self.end_offsets.len() / 4) as u16;
        let payload = [
            &entry_count.to_le_bytes()[..],
            &self.end_offsets,
            &self.data,
        ]
        .concat();
        self.end_offsets.clear();
        self.data.clear();
        payload
    }
}
