//! The content of one [`MemoryDisk`](super::MemoryDisk) file: a page cache over a device.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use rand::Rng;

/// The unit that the device writes atomically.
const SECTOR_SIZE_BYTES: usize = 512;

#[derive(Clone, Debug, Default)]
pub(super) struct Content {
    /// What reads return.
    pub cached: Vec<u8>,
    /// What survives a power loss.
    pub durable: Vec<u8>,
    /// The bytes from the start for which space is allocated, whatever the size, and how many survive a power loss.
    pub reserved_bytes: u64,
    pub durable_reserved_bytes: u64,
    /// The ranges whose reads fail, until the file is truncated before them.
    pub bad_ranges: Vec<Range<usize>>,
    /// The ranges of `cached` that were modified since the last sync, in order of modification.
    dirty_ranges: Vec<Range<usize>>,
    /// The sectors whose next read counts as a miss of the page cache. This changes no content.
    cold_sectors: BTreeSet<usize>,
}

fn get_sectors(range: Range<u64>) -> Range<usize> {
    range.start as usize / SECTOR_SIZE_BYTES..(range.end as usize).div_ceil(SECTOR_SIZE_BYTES)
}

impl Content {
    /// Returns the space that the file takes on the disk.
    pub(super) fn get_allocated_bytes(&self) -> u64 {
        self.reserved_bytes.max(self.cached.len() as u64)
    }

    pub(super) fn mark_cold(&mut self) {
        self.cold_sectors = get_sectors(0..self.cached.len() as u64).collect();
    }

    pub(super) fn mark_cached(&mut self, range: Range<u64>) {
        for sector in get_sectors(range) {
            self.cold_sectors.remove(&sector);
        }
    }

    pub(super) fn is_cached(&self, range: Range<u64>) -> bool {
        self.cold_sectors.range(get_sectors(range)).next().is_none()
    }

    pub(super) fn read(&self, buffer: &mut [u8], offset: usize) -> io::Result<()> {
        let source = self.cached.get(offset..offset.saturating_add(buffer.len()));
        buffer.copy_from_slice(source.ok_or(io::ErrorKind::UnexpectedEof)?);
        if self
            .bad_ranges
            .iter()
            .any(|range| range.start < offset + buffer.len() && offset < range.end)
        {
            return Err(rustix::io::Errno::IO.into());
        }
        Ok(())
    }

    pub(super) fn write(&mut self, bytes: &[u8], offset: usize) {
        if bytes.is_empty() {
            return;
        }
        let range = offset..offset + bytes.len();
        if range.end > self.cached.len() {
            self.resize(range.end);
        }
        self.cached[range.clone()].copy_from_slice(bytes);
        self.mark_cached(range.start as u64..range.end as u64);
        self.dirty_ranges.push(range);
    }

    pub(super) fn resize(&mut self, size_bytes: usize) {
        // A truncated range that is extended again must not show its old content after a sync.
        if size_bytes < self.cached.len() {
            self.dirty_ranges.push(size_bytes..self.cached.len());
        }
        self.cached.resize(size_bytes, 0);
        self.bad_ranges.retain(|range| range.start < size_bytes);
    }

    /// Writes all dirty ranges to the device.
    pub(super) fn sync(&mut self) {
        self.durable_reserved_bytes = self.reserved_bytes;
        self.write_back(self.cached.len(), || true);
    }

    /// Writes a random part of the dirty sectors to the device and marks all of them clean.
    pub(super) fn sync_partially(&mut self, random: &mut impl Rng) {
        let (old_size, new_size) = (self.durable.len(), self.cached.len());
        let size_bytes = match random.random_range(0..4) {
            0 => old_size,
            1 => random.random_range(old_size.min(new_size)..=old_size.max(new_size)),
            _ => new_size,
        };
        let sector_count = self
            .dirty_ranges
            .iter()
            .map(|range| range.len() / SECTOR_SIZE_BYTES + 1)
            .sum();
        match random.random_range(0..4) {
            0 => self.write_back(size_bytes, || false),
            1 => self.write_back(size_bytes, || true),
            2 => self.write_back(size_bytes, || random.random_bool(0.5)),
            _ => {
                let mut prefix = 0..random.random_range(0..=sector_count);
                self.write_back(size_bytes, || prefix.next().is_some());
            }
        }
    }

    /// Replaces the clean cached bytes of `range` with the device's.
    pub(super) fn evict(&mut self, range: Range<usize>) {
        let range = range.start.min(self.cached.len())..range.end.min(self.cached.len());
        if self.durable.get(range.clone()) == Some(&self.cached[range.clone()]) {
            return;
        }
        for index in range {
            if !self.dirty_ranges.iter().any(|dirty| dirty.contains(&index)) {
                self.cached[index] = self.durable.get(index).copied().unwrap_or(0);
            }
        }
    }

    fn write_back(&mut self, size_bytes: usize, mut is_sector_written: impl FnMut() -> bool) {
        self.durable.resize(size_bytes, 0);
        for range in std::mem::take(&mut self.dirty_ranges) {
            let end = range.end.min(size_bytes).min(self.cached.len());
            let mut start = range.start;
            while start < end {
                let sector_end = (start + 1).next_multiple_of(SECTOR_SIZE_BYTES).min(end);
                if is_sector_written() {
                    self.durable[start..sector_end]
                        .copy_from_slice(&self.cached[start..sector_end]);
                }
                start = sector_end;
            }
        }
    }
}
