//! The refused landings. A peer that was absent must not request them again: the policy may have changed since.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};

use weir_format::Id;
use weir_store::disk::{Disk, FileDisk};

use super::{ENTRY_BYTES, encode_entries, read_entries};
use crate::error::{IoContext, NodeError};

/// How many of its latest refusals a hub keeps although every peer has them.
pub(super) const RETAINED_REFUSAL_COUNT: usize = 4096;
pub(super) const FILE_NAME: &str = "refused-landings";

/// Its methods block on the disk.
pub(super) struct Refusals {
    path: PathBuf,
    /// Oldest first.
    entries: Vec<[Id; 2]>,
    distinct_entries: HashSet<[Id; 2]>,
    /// How many of `entries` the file has, or 0 if the next write must replace it.
    stored_count: usize,
}

impl Refusals {
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        let entries = read_entries(&path)?;
        Ok(Self {
            path,
            distinct_entries: entries.iter().copied().collect(),
            stored_count: entries.len(),
            entries,
        })
    }

    pub(super) fn get_entries(&self) -> &[[Id; 2]] {
        &self.entries
    }

    pub(super) fn contains(&self, entry: &[Id; 2]) -> bool {
        self.distinct_entries.contains(entry)
    }

    /// Adds the new ones of `entries`, and appends them to the file on `disk`. After a failure, the next call does.
    pub(super) fn add_entries(&mut self, disk: &FileDisk, entries: &[[Id; 2]]) {
        let new_entries = entries
            .iter()
            .filter(|&&entry| self.distinct_entries.insert(entry));
        self.entries.extend(new_entries);
        if !entries.is_empty()
            && let Err(error) = self.store_entries(disk)
        {
            tracing::warn!(%error, "the refusal of a deferred landing was not stored");
        }
    }

    fn store_entries(&mut self, disk: &FileDisk) -> Result<(), NodeError> {
        if self.stored_count == 0 {
            return self.replace_file();
        }
        let content = encode_entries(self.entries[self.stored_count..].iter().copied());
        if content.is_empty() {
            return Ok(());
        }
        let offset = std::mem::take(&mut self.stored_count) * ENTRY_BYTES;
        let append = || {
            let file = disk.open(FILE_NAME)?;
            file.write_all_at(&content, offset as u64)?;
            file.sync_data()
        };
        append().with_operation(|| format!("write {FILE_NAME}"))?;
        self.stored_count = self.entries.len();
        Ok(())
    }

    pub(super) fn remove_oldest(&mut self, entry_count: usize) -> Result<(), NodeError> {
        self.entries.drain(..entry_count);
        self.distinct_entries = self.entries.iter().copied().collect();
        self.replace_file()
    }

    fn replace_file(&mut self) -> Result<(), NodeError> {
        self.stored_count = 0;
        crate::write_private_file(&self.path, &encode_entries(self.entries.iter().copied()))?;
        self.stored_count = self.entries.len();
        Ok(())
    }
}
