//! The merge of sorted sources, for scans and for writing runs.

use super::{IndexDamage, Table};

pub(super) type KeyValue<'a> = (&'a [u8], &'a [u8]);
pub(super) type Source<'a> = Box<dyn Iterator<Item = Result<KeyValue<'a>, IndexDamage>> + 'a>;

/// Yields the newest value of each key, in key order. Writes that cancel are left out.
pub(super) struct MergedEntries<'a> {
    table: Table,
    /// The sources that are not exhausted, oldest first, each with its next entry.
    sources: Vec<(KeyValue<'a>, Source<'a>)>,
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

    /// Advances every source that is at `key`, and returns their number.
    fn skip_key(&mut self, key: &[u8]) -> Result<usize, IndexDamage> {
        let mut write_count = 0;
        for index in (0..self.sources.len()).rev() {
            let (entry, source) = &mut self.sources[index];
            if entry.0 == key {
                write_count += 1;
                match source.next().transpose()? {
                    Some(next_entry) => *entry = next_entry,
                    None => {
                        drop(self.sources.remove(index));
                    }
                }
            }
        }
        Ok(write_count)
    }
}

impl<'a> Iterator for MergedEntries<'a> {
    type Item = Result<KeyValue<'a>, IndexDamage>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            // `min_by_key` returns the first minimum, which in reverse order is the newest.
            let entry = self
                .sources
                .iter()
                .rev()
                .map(|(entry, _)| *entry)
                .min_by_key(|entry| entry.0)?;
            match self.skip_key(entry.0) {
                Ok(write_count) if self.table.has_deletions() && write_count % 2 == 0 => {}
                result => return Some(result.map(|_| entry)),
            }
        }
    }
}
