//! The merge of sorted sources, for scans and for writing runs.

use super::page::{DataPage, Page};
use super::{IndexDamage, Table};

pub(super) type KeyValue<'a> = (&'a [u8], &'a [u8]);
pub(super) type Source<'a> = Box<dyn Iterator<Item = Result<Entry<'a>, IndexDamage>> + 'a>;

/// An entry of a memtable, or the one at an index of a run's data page.
pub(super) enum Entry<'a> {
    Borrowed(KeyValue<'a>),
    Paged(Page, usize),
}

impl Entry<'_> {
    pub(super) fn get_key_value(&self) -> KeyValue<'_> {
        match self {
            Self::Borrowed(entry) => *entry,
            Self::Paged(page, index) => DataPage(page).get_entry(*index),
        }
    }
}

/// Yields the newest value of each key, in key order. Writes that cancel are left out.
pub(super) struct MergedEntries<'a> {
    table: Table,
    /// The sources that are not exhausted, oldest first, each with its next entry.
    sources: Vec<(Entry<'a>, Source<'a>)>,
}

impl<'a> MergedEntries<'a> {
    /// Merges `sources`, which are oldest first.
    pub(super) fn new(table: Table, sources: Vec<Source<'a>>) -> Result<Self, IndexDamage> {
        let sources = sources
            .into_iter()
            .filter_map(|mut source| Some(source.next()?.map(|entry| (entry, source))));
        Ok(Self {
            table,
            sources: sources.collect::<Result<_, _>>()?,
        })
    }

    /// Returns the current entry of the source `index`, and advances that source.
    fn take_entry(&mut self, index: usize) -> Result<Entry<'a>, IndexDamage> {
        let (entry, source) = &mut self.sources[index];
        Ok(match source.next().transpose()? {
            Some(next_entry) => std::mem::replace(entry, next_entry),
            None => self.sources.remove(index).0,
        })
    }

    fn get_key(&self, index: usize) -> &[u8] {
        self.sources[index].0.get_key_value().0
    }

    fn take_next(&mut self) -> Result<Option<Entry<'a>>, IndexDamage> {
        // `min_by_key` returns the first minimum, which in reverse order is the newest.
        while let Some(newest) = (0..self.sources.len())
            .rev()
            .min_by_key(|&index| self.get_key(index))
        {
            let entry = self.take_entry(newest)?;
            let (key, _) = entry.get_key_value();
            let mut write_count = 1;
            for index in (0..newest).rev() {
                if self.get_key(index) == key {
                    write_count += 1;
                    self.take_entry(index)?;
                }
            }
            if !self.table.has_deletions() || write_count % 2 == 1 {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }
}

impl<'a> Iterator for MergedEntries<'a> {
    type Item = Result<Entry<'a>, IndexDamage>;

    fn next(&mut self) -> Option<Self::Item> {
        self.take_next().transpose()
    }
}
