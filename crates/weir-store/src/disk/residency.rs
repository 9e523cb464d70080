//! Asks the kernel which pages of a file are in the page cache.
//!
//! `mincore` starts no read. A probe with `RWF_NOWAIT` may start readahead, which nothing could pace.

use std::fs::File;
use std::ops::Range;

use memmap2::{MmapOptions, MmapRaw};
use parking_lot::RwLock;
use weir_os::memory::are_pages_resident;

/// A map extends to a multiple of this, so that a growing file is seldom mapped again.
const MAP_STEP_BYTES: usize = 256 << 20;

/// A map of the file that is never accessed, and so may extend past its end.
#[derive(Debug, Default)]
pub(super) struct Residency(RwLock<Option<MmapRaw>>);

impl Residency {
    /// Returns whether all of `range` is cached, and true if the kernel does not say.
    pub(super) fn is_cached(&self, file: &File, range: Range<u64>) -> bool {
        let range = range.start as usize..range.end as usize;
        if let Some(map) = self.0.read().as_ref().filter(|map| map.len() >= range.end) {
            return is_range_resident(map, range);
        }
        let length = range.end.next_multiple_of(MAP_STEP_BYTES);
        let Ok(map) = MmapOptions::new().len(length).map_raw_read_only(file) else {
            return true;
        };
        let is_cached = is_range_resident(&map, range);
        *self.0.write() = Some(map);
        is_cached
    }
}

fn is_range_resident(map: &MmapRaw, range: Range<usize>) -> bool {
    let address = map.as_ptr().addr();
    are_pages_resident(address + range.start..address + range.end)
}
