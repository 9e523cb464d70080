//! Memory for an encoded index.

use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::FileExt;

use memmap2::{Advice, MmapMut};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A byte vector of fixed capacity, on huge pages if it is large. The page faults of a `Vec` take three times as long as
/// reading the index into it, and keeping one for reuse would cost an idle tree 7 MB (journal/design/git-index.md).
pub(crate) struct Buffer {
    map: MmapMut,
    length: usize,
}

impl Buffer {
    pub(crate) fn with_capacity(capacity: usize) -> io::Result<Self> {
        // The kernel aligns a mapping whose length is a multiple of a huge page.
        let map = MmapMut::map_anon((capacity + 1).next_multiple_of(HUGE_PAGE_BYTES))?;
        if capacity > HUGE_PAGE_BYTES / 2 {
            // A kernel without huge pages refuses this.
            let _ = map.advise(Advice::HugePage);
        }
        Ok(Self { map, length: 0 })
    }

    /// Returns the first `length` bytes of `file`.
    pub(crate) fn read_file(file: &File, length: usize) -> io::Result<Self> {
        let mut buffer = Self::with_capacity(length)?;
        buffer.length = length;
        file.read_exact_at(&mut buffer, 0).map(|()| buffer)
    }

    /// Panics if `bytes` exceed the capacity.
    pub(crate) fn extend(&mut self, bytes: &[u8]) {
        self.map[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    pub(crate) fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.map[..self.length]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.map[..self.length]
    }
}
