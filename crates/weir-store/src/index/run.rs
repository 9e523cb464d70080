//! Reads an immutable sorted run.
//!
//! For each table, a run has data pages, then fence pages (the first eight key bytes of each data page), then Bloom
//! filter pages. The last page lists these sections. Opening a run reads only that page.
//!
//! A **pinned** run keeps its fences and filters in memory. Any other reads them as it does data pages.
//!
//! Each page is copied with a system call and verified. Through a memory map, a page that the kernel evicted and could
//! not read again would raise `SIGBUS`, and one that it read wrongly would pass unchecked.

use std::fmt;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use weir_format::FormatError;
use weir_format::codec::{Reader, write_varint};

use super::merge::Entry;
use super::page::{
    DataPage, FENCES_PER_PAGE, PAGE_BYTES, PAYLOAD_BYTES, Page, compute_checksum,
    find_partition_point, find_partition_point_near, get_key_prefix, scale_key,
};
use super::{IndexDamage, Key, Table, Value, bloom};
use crate::StoreOptions;
use crate::disk::read_policy::prepare_read;
use crate::disk::{Access, Disk, DiskFile, Priority};

/// A leaf's pinned run keeps one in this many of its pages, within these bounds. They serve repeated lookups, as in a walk of the history.
const CACHE_DIVISOR: usize = 8;
const CACHED_PAGE_COUNTS: (usize, usize) = (64, 2048);
const UNPINNED_CACHED_PAGE_COUNT: usize = 256;

/// A page with its index.
type CacheSlot = Mutex<Option<(usize, Page)>>;

fn create_cache(slot_count: usize) -> Box<[CacheSlot]> {
    (0..slot_count).map(|_| Mutex::default()).collect()
}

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

    /// Returns the pages of the fences and the filter.
    fn get_filter_pages(&self) -> Range<usize> {
        let bloom_page_count = self.bloom_block_count.div_ceil(bloom::BLOCKS_PER_PAGE);
        self.get_first_fence_page()..self.get_first_bloom_page() + bloom_page_count
    }

    fn get_first_bloom_page(&self) -> usize {
        self.get_first_fence_page() + self.data_page_count.div_ceil(FENCES_PER_PAGE)
    }
}

/// An open run.
pub(crate) struct Run {
    number: u64,
    file: Arc<dyn DiskFile>,
    size_bytes: u64,
    sections: [Section; Table::ALL.len()],
    /// Each table's fence and filter pages, kept from their first use, with the index of the first. It is empty
    /// unless the run is pinned.
    filter_pages: Vec<(usize, Box<[OnceLock<Page>]>)>,
    /// Other recent pages, each in the slot that its index selects.
    cached_pages: Box<[CacheSlot]>,
}

impl Run {
    pub(crate) fn format_name(number: u64) -> String {
        format!("{number:010}.run")
    }

    pub(crate) fn parse_name(name: &str) -> Option<u64> {
        name.strip_suffix(".run")?.parse().ok()
    }

    /// Opens the run `number`, unpinned. A damaged last page is an `InvalidData` error.
    pub(crate) fn open(disk: &dyn Disk, number: u64, access: Access) -> io::Result<Self> {
        let file = disk.open(&Self::format_name(number))?;
        file.set_access(access)?;
        let size_bytes = file.get_size()?;
        let page_count = (size_bytes as usize / PAGE_BYTES).max(1);
        let mut run = Self {
            number,
            file,
            size_bytes,
            sections: Default::default(),
            filter_pages: Vec::new(),
            cached_pages: create_cache(page_count.min(UNPINNED_CACHED_PAGE_COUNT)),
        };
        let footer = run
            .get_page(page_count - 1)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let mut reader = Reader::new(&footer[..PAYLOAD_BYTES]);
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
        Ok(run)
    }

    /// Lets the run keep its fences and filters. A hub reads them all now, so that no lookup waits for one.
    pub(super) fn pin(&mut self, options: &StoreOptions) -> Result<(), IndexDamage> {
        self.cached_pages = create_cache(self.count_pinned_cache_slots(options));
        let ranges = self.sections.map(|section| section.get_filter_pages());
        for Range { start, end } in ranges.clone() {
            let pages = (start..end).map(|_| OnceLock::new()).collect();
            self.filter_pages.push((start, pages));
            self.file
                .prefetch((start * PAGE_BYTES) as u64..(end * PAGE_BYTES) as u64);
        }
        if options.expects_cold_reads {
            for page_index in ranges.into_iter().flatten() {
                self.read_filter_page(page_index, |_| ())?;
            }
        }
        Ok(())
    }

    /// Reads the fences and filters into the page cache.
    pub(super) fn load_filters(&self) {
        for Range { start, end } in self.sections.map(|section| section.get_filter_pages()) {
            let range = (start * PAGE_BYTES) as u64..(end * PAGE_BYTES) as u64;
            self.file.load(range, Priority::Interactive);
        }
    }

    /// Returns the same run, unpinned.
    pub(super) fn to_unpinned(&self) -> Self {
        Self {
            file: self.file.clone(),
            filter_pages: Vec::new(),
            cached_pages: create_cache(self.cached_pages.len().min(UNPINNED_CACHED_PAGE_COUNT)),
            ..*self
        }
    }

    pub(crate) fn is_pinned(&self) -> bool {
        !self.filter_pages.is_empty()
    }

    /// Counts the pages that the run holds now, if it is pinned.
    #[cfg(test)]
    pub(super) fn count_pinned_pages(&self) -> usize {
        let slots = self.filter_pages.iter().flat_map(|(_, slots)| slots);
        let cached = self
            .cached_pages
            .iter()
            .filter(|slot| slot.lock().is_some());
        slots.filter_map(OnceLock::get).count() + usize::from(self.is_pinned()) * cached.count()
    }

    /// Returns the most memory that the run's pages take while it is pinned.
    pub(super) fn get_pinned_bytes(&self, options: &StoreOptions) -> usize {
        let page_counts = self
            .sections
            .map(|section| section.get_filter_pages().len());
        (page_counts.iter().sum::<usize>() + self.count_pinned_cache_slots(options)) * PAGE_BYTES
    }

    /// A hub may cache a small run whole, since landings look up the newest entries many times
    /// (journal/design/landing-admission.md).
    fn count_pinned_cache_slots(&self, options: &StoreOptions) -> usize {
        let (page_count, (min_count, max_count)) =
            (self.size_bytes as usize / PAGE_BYTES, CACHED_PAGE_COUNTS);
        let divisor = if options.expects_cold_reads {
            1
        } else {
            CACHE_DIVISOR
        };
        (page_count / divisor)
            .clamp(min_count, max_count)
            .min(page_count)
    }

    pub(crate) fn number(&self) -> u64 {
        self.number
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.size_bytes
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

    pub(super) fn get(&self, table: Table, key: &[u8]) -> Result<Option<Value>, IndexDamage> {
        let section = &self.sections[table as usize];
        if self.read_bloom_block(section, key, |block| bloom::may_contain_key(block, key))?
            == Some(false)
        {
            return Ok(None);
        }
        let Some(page_offset) = self.count_pages_through(table, key)?.checked_sub(1) else {
            return Ok(None);
        };
        let page = self.get_page(section.first_page + page_offset)?;
        let page = DataPage(&page);
        let index = page.find_lower_bound(key);
        let entry = (index < page.get_entry_count()).then(|| page.get_entry(index));
        Ok(entry
            .filter(|entry| entry.0 == key)
            .map(|entry| Value::from_slice(entry.1)))
    }

    /// Loads the filter blocks of `keys` into the CPU's cache. No branch depends on a load, so their misses overlap.
    pub(super) fn prefetch_filter(&self, table: Table, keys: &[Key]) -> Result<(), IndexDamage> {
        let section = &self.sections[table as usize];
        for key in keys.iter().filter(|_| self.is_pinned()) {
            std::hint::black_box(self.read_bloom_block(section, key, |block| block[0])?);
        }
        Ok(())
    }

    /// Passes the filter block of `key` to `read`, if the section has a filter.
    #[inline]
    fn read_bloom_block<T>(
        &self,
        section: &Section,
        key: &[u8],
        read: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, IndexDamage> {
        if !section.has_hash_keys() {
            return Ok(None);
        }
        let block_index = scale_key(key, section.bloom_block_count);
        self.read_filter_page(
            section.get_first_bloom_page() + block_index / bloom::BLOCKS_PER_PAGE,
            |page| {
                Some(read(
                    &page[block_index % bloom::BLOCKS_PER_PAGE * bloom::BLOCK_BYTES..],
                ))
            },
        )
    }

    /// Iterates over the entries of `table` that are not below `start`.
    pub(super) fn iterate_from(
        &self,
        table: Table,
        start: &[u8],
    ) -> Result<RunEntries<'_>, IndexDamage> {
        let section = &self.sections[table as usize];
        let next_page = section.first_page + self.count_pages_through(table, start)?;
        let page = if next_page > section.first_page {
            Some(self.get_page(next_page - 1)?)
        } else {
            None
        };
        let next_pages = next_page..section.get_first_fence_page();
        Ok(RunEntries {
            run: self,
            index: page
                .as_ref()
                .map_or(0, |page| DataPage(page).find_lower_bound(start)),
            page,
            next_pages,
        })
    }

    /// Returns the number of data pages whose first key is at most `key`.
    fn count_pages_through(&self, table: Table, key: &[u8]) -> Result<usize, IndexDamage> {
        let (section, prefix) = (&self.sections[table as usize], get_key_prefix(key));
        let is_before = |page_offset| {
            let fence = self.get_fence(section, page_offset)?;
            if fence != prefix {
                return Ok(fence < prefix);
            }
            Ok(DataPage(&self.get_page(section.first_page + page_offset)?)
                .get_entry(0)
                .0
                <= key)
        };
        let page_count = section.data_page_count;
        if table.has_uniform_keys() {
            find_partition_point_near(0..page_count, scale_key(key, page_count), is_before)
        } else {
            find_partition_point(0..page_count, is_before)
        }
    }

    /// Returns the prefix of the first key of a data page.
    #[inline]
    fn get_fence(&self, section: &Section, page_offset: usize) -> Result<u64, IndexDamage> {
        self.read_filter_page(
            section.get_first_fence_page() + page_offset / FENCES_PER_PAGE,
            |fences| get_key_prefix(&fences[page_offset % FENCES_PER_PAGE * 8..]),
        )
    }

    /// Passes a fence or filter page to `read`.
    #[inline]
    fn read_filter_page<T>(
        &self,
        page_index: usize,
        read: impl FnOnce(&[u8]) -> T,
    ) -> Result<T, IndexDamage> {
        let slot = self
            .filter_pages
            .iter()
            .find_map(|(first_page, pages)| pages.get(page_index.checked_sub(*first_page)?));
        let Some(slot) = slot else {
            return Ok(read(&self.get_page(page_index)?[..PAYLOAD_BYTES]));
        };
        let page = match slot.get() {
            Some(page) => page,
            None => {
                self.prepare_page(page_index)?;
                let page = self.read_page(page_index)?;
                slot.get_or_init(|| page)
            }
        };
        Ok(read(&page[..PAYLOAD_BYTES]))
    }

    /// Returns a page that is not pinned. No lock is held while it is read.
    fn get_page(&self, page_index: usize) -> Result<Page, IndexDamage> {
        // Also for a cached page: a preload must leave it with the kernel, since the slot may be reused before the lookup.
        self.prepare_page(page_index)?;
        let slot = &self.cached_pages[page_index % self.cached_pages.len()];
        if let Some((cached_index, page)) = &*slot.lock()
            && *cached_index == page_index
        {
            return Ok(page.clone());
        }
        let page = self.read_page(page_index)?;
        *slot.lock() = Some((page_index, page.clone()));
        Ok(page)
    }

    /// Applies the thread's read policy. `Store::discard_index` tells a refused read from damage.
    fn prepare_page(&self, page_index: usize) -> Result<(), IndexDamage> {
        let offset = (page_index * PAGE_BYTES) as u64;
        prepare_read(&*self.file, offset..offset + PAGE_BYTES as u64)
            .map_err(|_| IndexDamage::at_offset(self.number, offset))
    }

    fn read_page(&self, page_index: usize) -> Result<Page, IndexDamage> {
        let offset = (page_index * PAGE_BYTES) as u64;
        let mut page = Arc::new([0; PAGE_BYTES]);
        let buffer = Arc::get_mut(&mut page).expect("the page is new");
        self.file
            .read_page(buffer, offset)
            .map_err(|_| IndexDamage::at_offset(self.number, offset))?;
        self.verify_page(page_index, buffer)?;
        Ok(page)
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
        write!(formatter, "Run({}, {} bytes)", self.number, self.size_bytes)
    }
}

/// The entries of one table of a run, in key order.
pub(super) struct RunEntries<'a> {
    run: &'a Run,
    /// `None` before the first page.
    page: Option<Page>,
    index: usize,
    next_pages: Range<usize>,
}

impl<'a> Iterator for RunEntries<'a> {
    type Item = Result<Entry<'a>, IndexDamage>;

    fn next(&mut self) -> Option<Self::Item> {
        let entry_count = self
            .page
            .as_ref()
            .map_or(0, |page| DataPage(page).get_entry_count());
        if self.index == entry_count {
            match self.run.get_page(self.next_pages.next()?) {
                Ok(page) => (self.page, self.index) = (Some(page), 0),
                Err(damage) => return Some(Err(damage)),
            }
        }
        self.index += 1;
        Some(Ok(Entry::Paged(self.page.clone()?, self.index - 1)))
    }
}
