//! Asks the kernel which pages of a file are in the page cache.
//!
//! `mincore` starts no read. A probe with `RWF_NOWAIT` may start readahead, which nothing could pace.

use std::fs::File;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use memmap2::{MmapOptions, MmapRaw};
use parking_lot::RwLock;
use weir_os::memory::are_pages_resident;

/// A map extends to a multiple of this, so that a growing file is seldom mapped again.
const MAP_STEP_BYTES: usize = 256 << 20;

/// A range that was found cached counts as cached for up to this long. Its reader has just used it, so the kernel
/// evicts it last.
const MEMO_SECONDS: u64 = 2;
const MAX_MEMOIZED_BYTES: u64 = 64 << 10;
const PAGE_BYTES: u64 = 4096;

/// Hashes of a file, a range of pages and a time, each in the slot that it selects. The system calls took a tenth of a
/// warm hub's CPU time (journal/design/cold-reads.md).
static RECENT_RANGES: [AtomicU64; 1 << 16] = [const { AtomicU64::new(0) }; 1 << 16];
static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Answers for one file.
#[derive(Debug, Default)]
pub(super) struct Residency {
    /// It is never accessed, and so may extend past the end of the file.
    map: RwLock<Option<MmapRaw>>,
    /// Its seed tells this file's ranges from those of others.
    hasher: foldhash::quality::RandomState,
}

impl Residency {
    /// Returns whether all of `range` is cached, and true if the kernel does not say.
    pub(super) fn is_cached(&self, file: &File, range: Range<u64>) -> bool {
        if range.end - range.start > MAX_MEMOIZED_BYTES {
            return self.query_kernel(file, range);
        }
        let pages = (range.start / PAGE_BYTES, range.end.div_ceil(PAGE_BYTES));
        let hash = self
            .hasher
            .hash_one((pages, START_TIME.elapsed().as_secs() / MEMO_SECONDS));
        let slot = &RECENT_RANGES[hash as usize % RECENT_RANGES.len()];
        if slot.load(Ordering::Relaxed) == hash {
            return true;
        }
        let is_cached = self.query_kernel(file, range);
        if is_cached {
            slot.store(hash, Ordering::Relaxed);
        }
        is_cached
    }

    fn query_kernel(&self, file: &File, range: Range<u64>) -> bool {
        let range = range.start as usize..range.end as usize;
        if let Some(map) = self
            .map
            .read()
            .as_ref()
            .filter(|map| map.len() >= range.end)
        {
            return is_range_resident(map, range);
        }
        let length = range.end.next_multiple_of(MAP_STEP_BYTES);
        let Ok(map) = MmapOptions::new().len(length).map_raw_read_only(file) else {
            return true;
        };
        let is_cached = is_range_resident(&map, range);
        *self.map.write() = Some(map);
        is_cached
    }
}

fn is_range_resident(map: &MmapRaw, range: Range<usize>) -> bool {
    let address = map.as_ptr().addr();
    are_pages_resident(address + range.start..address + range.end)
}

#[test]
fn written_pages_are_cached_and_holes_are_not() {
    use std::os::unix::fs::FileExt;

    let (file, residency) = (tempfile::tempfile().unwrap(), Residency::default());
    for offset in [0, 2 * MAP_STEP_BYTES as u64] {
        file.set_len(offset + (64 << 20)).unwrap();
        assert!(!residency.is_cached(&file, offset..offset + 10));
        file.write_all_at(&[1; 10_000], offset).unwrap();
        assert!(residency.is_cached(&file, offset..offset + 10));
        assert!(residency.is_cached(&file, offset + 100..offset + 10_000));
        assert!(!residency.is_cached(&file, offset..offset + (32 << 20)));
    }
}
