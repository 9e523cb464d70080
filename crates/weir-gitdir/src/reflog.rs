//! The reflog of `HEAD`, which is the only record of the git commands that ran between two weir commands.

use std::io;

use bstr::ByteSlice;
use gix_hash::ObjectId;

use crate::files::Files;
use crate::record::Record;

const REFLOG_FILE: &str = "logs/HEAD";

#[derive(PartialEq)]
pub(crate) struct ReflogEntry {
    pub old_id: ObjectId,
    pub new_id: ObjectId,
    pub message: String,
}

pub(crate) struct Reflog {
    pub entries: Vec<ReflogEntry>,
    /// The index of the first entry since weir last replaced git's index.
    pub first_new_index: usize,
}

impl Reflog {
    pub(crate) fn read(files: &Files, record: &Record) -> io::Result<Self> {
        let text = files.read_file(REFLOG_FILE)?.unwrap_or_default();
        let (mut entries, mut first_new_index) = (Vec::new(), None);
        for line in text.to_str_lossy().lines() {
            entries.extend(parse_reflog_entry(line));
            if Some(line) == record.last_reflog_entry.as_deref() {
                first_new_index.get_or_insert(entries.len());
            }
        }
        Ok(Self {
            entries,
            first_new_index: first_new_index.unwrap_or(0),
        })
    }

    pub(crate) fn get_new_entries(&self) -> &[ReflogEntry] {
        &self.entries[self.first_new_index..]
    }

    /// Whether git has moved `HEAD` since weir last replaced the index, and first did so without a `MERGE_HEAD`.
    pub(crate) fn has_moved_without_merge(&self) -> bool {
        let mut entries = self.get_new_entries().iter();
        let first_move = entries.find(|entry| entry.old_id != entry.new_id);
        first_move.is_some_and(|entry| !entry.message.starts_with("commit (merge)"))
    }
}

/// Returns the newest entry of the reflog of `HEAD`.
pub(crate) fn read_last_reflog_entry(files: &Files) -> io::Result<Option<String>> {
    let reflog = files.read_file(REFLOG_FILE)?.unwrap_or_default();
    let line = reflog.lines().next_back();
    Ok(line.map(|line| line.to_str_lossy().into()))
}

pub(crate) fn parse_reflog_entry(line: &str) -> Option<ReflogEntry> {
    let (header, message) = line.split_once('\t').unwrap_or((line, ""));
    let mut ids = header.split(' ').map(|word| word.parse().ok());
    Some(ReflogEntry {
        old_id: ids.next()??,
        new_id: ids.next()??,
        message: message.to_owned(),
    })
}
