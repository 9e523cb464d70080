//! Reads an immutable sorted run through a memory map.
//!
//! For each table, a run has data pages, then fence pages (the first eight key bytes of each data page), then Bloom
//! filter pages. The last page lists these sections. A page's checksum is verified when it is first used, so opening
//! a run reads one page.
//!
//! That first use goes through a system call, so an unreadable page is damage and not `SIGBUS`. The signal remains
//! possible for a page that becomes unreadable later, and the next process then finds the damage in the same way.

use std::fmt;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use weir_format::FormatError;
use weir_format::codec::{Reader, write_varint};

use super::merge::KeyValue;
use super::page::{
    DataPage, FENCES_PER_PAGE, PAGE_BYTES, PAYLOAD_BYTES, compute_checksum, find_partition_point,
    get_key_prefix,
};
use super::{IndexDamage, Key, Table, bloom};
use crate::disk::read_policy::prepare_read;
use crate::disk::{Access, Disk, DiskFile};

/// The pages of one table in a run.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Section {
    pub first_page: usize,
    pub data_page_count: usize,
    pub bloom_block_count: usize,
    pub entry_count: usize,
}

impl Section {
    pub(super) fn write_to(&self, output: &mut Vec<u8>) {
        for number in [
            self.first_page,
            self.data_page_count,
            self.bloom_block_count,
            self.entry_count,
        ] {
            write_varint(output, number as u64);
        }
    }

    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let mut read_number = || {
            reader
                .read_varint("run section")
                .map(|number| number as usize)
        };
        Ok(Self {
            first_page: read_number()?,
            data_page_count: read_number()?,
            bloom_block_count: read_number()?,
            entry_count: read_number()?,
        })
    }

    fn has_hash_keys(&self) -> bool {
        self.bloom_block_count > 0
    }

    fn get_first_fence_page(&self) -> usize {
        self.first_page + self.data_page_count
    }

    fn get_end_page(&self) -> usize {
        self.get_first_bloom_page() + self.bloom_block_count.div_ceil(bloom::BLOCKS_PER_PAGE)
    }

    fn get_first_bloom_page(&self) -> usize {
        self.get_first_fence_page() + self.data_page_count.div_ceil(FENCES_PER_PAGE)
    }
}

/// An open run.
pub(crate) struct Run {
    number: u64,
    file: Arc<dyn DiskFile>,
    bytes: Bytes,
    /// One bit for each page whose checksum was verified.
    verified_pages: Box<[AtomicU64]>,
    sections: [Section; Table::ALL.len()],
    /// Copies of each table's fence and filter pages, with the index of the first. The kernel cannot evict them.
    pinned_pages: Vec<(usize, Vec<u8>)>,
}

impl Run {
    pub(crate) fn format_name(number: u64) -> String {
        format!("{number:010}.run")
    }

    pub(crate) fn parse_name(name: &str) -> Option<u64> {
        name.strip_suffix(".run")?.parse().ok()
    }

    /// Maps the run `number`. A damaged last page is an `InvalidData` error.
    pub(crate) fn open(disk: &dyn Disk, number: u64, access: Access) -> io::Result<Self> {
        let file = disk.open(&Self::format_name(number))?;
        let bytes = file.map(access)?;
        let page_count = (bytes.len() / PAGE_BYTES).max(1);
        let verified_pages = (0..page_count.div_ceil(64))
            .map(|_| AtomicU64::new(0))
            .collect();
        let mut run = Self {
            number,
            file,
            bytes,
            verified_pages,
            sections: Default::default(),
            pinned_pages: Vec::new(),
        };
        let footer = run
            .get_page(page_count - 1)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let mut reader = Reader::new(footer);
        let mut sections = run.sections;
        let recorded_page_count = reader
            .read_varint("run page count")
            .map_err(io::Error::other)?;
        if recorded_page_count != page_count as u64 {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the run is truncated",
            ));
        }
        for section in &mut sections {
            *section = Section::read_from(&mut reader).map_err(io::Error::other)?;
        }
        run.sections = sections;
        // Every lookup reads fences and filters, which are 3% of a run. Data pages are read on demand.
        for section in &sections {
            let end_page = section.get_end_page();
            run.file.prefetch(
                (section.get_first_fence_page() * PAGE_BYTES) as u64
                    ..(end_page * PAGE_BYTES) as u64,
            );
        }
        Ok(run)
    }

    /// Copies the fences and filters into memory. Each of their pages is used too seldom to stay in a busy page cache,
    /// and a lookup would then read every run.
    pub(crate) fn pin_filters(&mut self) -> Result<(), IndexDamage> {
        for section in self.sections {
            let pages = section.get_first_fence_page()..section.get_end_page();
            let mut payloads = Vec::with_capacity(pages.len() * PAYLOAD_BYTES);
            for page_index in pages.clone() {
                payloads.extend_from_slice(self.get_page(page_index)?);
            }
            self.pinned_pages.push((pages.start, payloads));
        }
        Ok(())
    }

    pub(crate) fn number(&self) -> u64 {
        self.number
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Reads about `byte_count` bytes at `offset` from the device and verifies them. Returns the end of that range.
    pub(crate) fn scrub(
        &self,
        disk: &dyn Disk,
        offset: u64,
        byte_count: u64,
    ) -> io::Result<Result<u64, IndexDamage>> {
        let end = (offset + byte_count.next_multiple_of(PAGE_BYTES as u64)).min(self.get_size());
        let mut buffer = vec![0; (end - offset) as usize];
        disk.open(&Self::format_name(self.number))?
            .read_uncached_at(&mut buffer, offset)?;
        let mut pages = (offset as usize / PAGE_BYTES..).zip(buffer.chunks_exact(PAGE_BYTES));
        Ok(pages
            .try_for_each(|(page_index, page)| self.verify_page(page_index, page))
            .map(|()| end))
    }

    pub(super) fn get_entry_count(&self, table: Table) -> usize {
        self.sections[table as usize].entry_count
    }

    pub(super) fn get(&self, table: Table, key: &[u8]) -> Result<Option<&[u8]>, IndexDamage> {
        let section = &self.sections[table as usize];
        if self
            .find_bloom_block(section, key)?
            .is_some_and(|block| !bloom::may_contain_key(block, key))
        {
            return Ok(None);
        }
        let Some(page_offset) = self.count_pages_through(section, key)?.checked_sub(1) else {
            return Ok(None);
        };
        let page = DataPage(self.get_page(section.first_page + page_offset)?);
        let index = page.find_lower_bound(key);
        let entry = (index < page.get_entry_count()).then(|| page.get_entry(index));
        Ok(entry.filter(|entry| entry.0 == key).map(|entry| entry.1))
    }

    /// Loads the filter blocks of `keys` into the CPU's cache. No branch depends on a load, so their misses overlap.
    pub(super) fn prefetch_filter(&self, table: Table, keys: &[Key]) -> Result<(), IndexDamage> {
        for key in keys {
            std::hint::black_box(
                self.find_bloom_block(&self.sections[table as usize], key)?
                    .map(|block| block[0]),
            );
        }
        Ok(())
    }

    #[inline]
    fn find_bloom_block(
        &self,
        section: &Section,
        key: &[u8],
    ) -> Result<Option<&[u8]>, IndexDamage> {
        if !section.has_hash_keys() {
            return Ok(None);
        }
        let block_index = bloom::get_block_index(key, section.bloom_block_count);
        let page = self.get_filter_page(
            section.get_first_bloom_page() + block_index / bloom::BLOCKS_PER_PAGE,
        )?;
        Ok(Some(
            &page[block_index % bloom::BLOCKS_PER_PAGE * bloom::BLOCK_BYTES..],
        ))
    }

    /// Iterates over the entries of `table` that are not below `start`.
    pub(super) fn iterate_from(
        &self,
        table: Table,
        start: &[u8],
    ) -> Result<RunEntries<'_>, IndexDamage> {
        let section = &self.sections[table as usize];
        let next_page = section.first_page + self.count_pages_through(section, start)?;
        let page = if next_page > section.first_page {
            DataPage(self.get_page(next_page - 1)?)
        } else {
            DataPage::EMPTY
        };
        let next_pages = next_page..section.get_first_fence_page();
        Ok(RunEntries {
            run: self,
            page,
            index: page.find_lower_bound(start),
            next_pages,
        })
    }

    /// Returns the number of data pages whose first key is at most `key`.
    fn count_pages_through(&self, section: &Section, key: &[u8]) -> Result<usize, IndexDamage> {
        let prefix = get_key_prefix(key);
        find_partition_point(section.data_page_count, |page_offset| {
            let fence = self.get_fence(section, page_offset)?;
            if fence != prefix {
                return Ok(fence < prefix);
            }
            Ok(DataPage(self.get_page(section.first_page + page_offset)?)
                .get_entry(0)
                .0
                <= key)
        })
    }

    /// Returns the prefix of the first key of a data page.
    #[inline]
    fn get_fence(&self, section: &Section, page_offset: usize) -> Result<u64, IndexDamage> {
        let fences =
            self.get_filter_page(section.get_first_fence_page() + page_offset / FENCES_PER_PAGE)?;
        Ok(get_key_prefix(&fences[page_offset % FENCES_PER_PAGE * 8..]))
    }

    #[inline]
    fn get_filter_page(&self, page_index: usize) -> Result<&[u8], IndexDamage> {
        let pinned = self.pinned_pages.iter().find_map(|(first_page, payloads)| {
            let start = page_index.checked_sub(*first_page)? * PAYLOAD_BYTES;
            payloads.get(start..start + PAYLOAD_BYTES)
        });
        pinned.map_or_else(|| self.get_page(page_index), Ok)
    }

    #[inline]
    fn get_page(&self, page_index: usize) -> Result<&[u8], IndexDamage> {
        let page = self
            .bytes
            .get(page_index * PAGE_BYTES..(page_index + 1) * PAGE_BYTES);
        let damage = IndexDamage {
            run_number: self.number,
            page_index,
        };
        let page = page.ok_or(damage)?;
        let offset = (page_index * PAGE_BYTES) as u64;
        // `Store::discard_index` tells a refused read from damage.
        prepare_read(&*self.file, offset..offset + PAGE_BYTES as u64).map_err(|_| damage)?;
        let (word, bit) = (
            &self.verified_pages[page_index / 64],
            1 << (page_index % 64),
        );
        if word.load(Ordering::Relaxed) & bit == 0 {
            self.file
                .load_page(((page_index + 1) * PAGE_BYTES) as u64)
                .map_err(|_| damage)?;
            self.verify_page(page_index, page)?;
            word.fetch_or(bit, Ordering::Relaxed);
        }
        Ok(&page[..PAYLOAD_BYTES])
    }

    fn verify_page(&self, page_index: usize, page: &[u8]) -> Result<(), IndexDamage> {
        let (payload, checksum) = page.split_at(PAYLOAD_BYTES);
        let is_valid = compute_checksum(self.number, page_index, payload) == checksum;
        if is_valid {
            Ok(())
        } else {
            Err(IndexDamage {
                run_number: self.number,
                page_index,
            })
        }
    }
}

impl fmt::Debug for Run {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Run({}, {} bytes)",
            self.number,
            self.bytes.len()
        )
    }
}

/// The entries of one table of a run, in key order.
pub(super) struct RunEntries<'a> {
    run: &'a Run,
    page: DataPage<'a>,
    index: usize,
    next_pages: Range<usize>,
}

impl<'a> Iterator for RunEntries<'a> {
    type Item = Result<KeyValue<'a>, IndexDamage>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.index == self.page.get_entry_count() {
            match self.run.get_page(self.next_pages.next()?) {
                Ok(page) => (self.page, self.index) = (DataPage(page), 0),
                Err(damage) => return Some(Err(damage)),
            }
        }
        self.index += 1;
        Some(Ok(self.page.get_entry(self.index - 1)))
    }
}
