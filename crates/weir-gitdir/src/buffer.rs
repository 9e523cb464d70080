//! Memory for an encoded index.

use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// An update needs one, and updates of several trees can overlap.
const MAX_SPARE_COUNT: usize = 3;
const SPARE_LIFETIME: Duration = Duration::from_secs(60);

/// The large maps that updates have freed, with the time of that. All trees of the process share them.
static SPARE_MAPS: Mutex<Vec<(MmapMut, Instant)>> = Mutex::new(Vec::new());

/// Frees the memory for indexes that no command has used recently. A daemon calls it periodically.
pub fn release_idle_buffers() {
    SPARE_MAPS
        .lock()
        .retain(|(_, time)| time.elapsed() < SPARE_LIFETIME);
}

/// A byte vector of fixed capacity. The page faults of new memory take longer than reading an index into it, so a large
/// one is reused, and is on huge pages (journal/design/git-index.md).
pub(crate) struct Buffer {
    /// It is `None` only in `drop`. The bytes from `length` on may be another tree's.
    map: Option<MmapMut>,
    length: usize,
}

impl Buffer {
    pub(crate) fn with_capacity(capacity: usize) -> io::Result<Self> {
        // The kernel aligns a mapping whose length is a multiple of a huge page.
        let map_length = (capacity + 1).next_multiple_of(HUGE_PAGE_BYTES);
        let is_suitable =
            |(map, _): &mut (MmapMut, _)| (map_length..2 * map_length).contains(&map.len());
        let spare = SPARE_MAPS.lock().extract_if(.., is_suitable).next();
        let map = spare.map_or_else(|| MmapMut::map_anon(map_length), |(map, _)| Ok(map))?;
        if capacity > HUGE_PAGE_BYTES / 2 {
            // A kernel without huge pages refuses this.
            let _ = map.advise(Advice::HugePage);
        }
        Ok(Self {
            map: Some(map),
            length: 0,
        })
    }

    /// Returns the first `length` bytes of `file`.
    pub(crate) fn read_file(file: &File, length: usize) -> io::Result<Self> {
        let mut buffer = Self::with_capacity(length)?;
        buffer.length = length;
        file.read_exact_at(&mut buffer, 0).map(|()| buffer)
    }

    /// Panics if `bytes` exceed the capacity.
    pub(crate) fn extend(&mut self, bytes: &[u8]) {
        let start = self.length;
        self.length += bytes.len();
        self[start..].copy_from_slice(bytes);
    }

    pub(crate) fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut spare_maps = SPARE_MAPS.lock();
        if spare_maps.len() < MAX_SPARE_COUNT
            && let Some(map) = self.map.take_if(|map| map.len() > HUGE_PAGE_BYTES)
        {
            spare_maps.push((map, Instant::now()));
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.map.as_deref().unwrap_or_default()[..self.length]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.map.as_deref_mut().unwrap_or_default()[..self.length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reused_buffer_shows_only_its_own_bytes() {
        let mut first = Buffer::with_capacity(2 * HUGE_PAGE_BYTES).unwrap();
        first.extend(b"another tree's index");
        drop(first);
        release_idle_buffers();
        assert_eq!(SPARE_MAPS.lock().len(), 1);
        let mut second = Buffer::with_capacity(2 * HUGE_PAGE_BYTES).unwrap();
        assert!(SPARE_MAPS.lock().is_empty());
        second.extend(b"own");
        assert_eq!(&*second, b"own");
    }
}
