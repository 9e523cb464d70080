//! Keeps the files with conflict markers out of the repository. No commit holds them, and every replica would have to
//! verify and store them (journal/design/diverging-agents.md).

use std::collections::HashSet;

use parking_lot::Mutex;
use weir_format::{Kind, Record, Reference};
use weir_history::{ConflictKind, HistoryError, RecordSink, TreeMerge};

use crate::Result;

/// The journal takes at most this much. The records of further files are stored.
const MAX_JOURNALED_BYTES: usize = 128 << 10;

/// Holds the records of a merge until its conflicts are known.
#[derive(Default)]
pub(crate) struct MergeOutput(Mutex<Vec<Record>>);

impl RecordSink for MergeOutput {
    fn write_record(&self, record: Record) -> Result<(), HistoryError> {
        self.0.lock().push(record);
        Ok(())
    }

    fn flush(&self) -> Result<(), HistoryError> {
        Ok(())
    }
}

impl MergeOutput {
    /// Returns the records of the conflicted files of `merge`, and stores the others in `sink`.
    pub(crate) fn take_conflict_records(
        self,
        merge: &TreeMerge,
        sink: &dyn RecordSink,
    ) -> Result<Vec<Record>> {
        let find_content = |path: &Vec<u8>| {
            let index = merge
                .changes
                .binary_search_by(|change| change.path.cmp(path))
                .ok()?;
            Some(merge.changes[index].new?.content)
        };
        let conflicted: HashSet<Reference> = merge
            .conflicts
            .iter()
            // Such a file has no markers, and git's index needs it.
            .filter(|conflict| conflict.kind != ConflictKind::RenameRename)
            .filter_map(|conflict| find_content(&conflict.path))
            .collect();
        let mut conflict_records = Vec::new();
        let mut byte_count = 0;
        for record in self.0.into_inner() {
            let is_blob = record.kind == Kind::Blob;
            let length = record.get_encoded_length();
            if is_blob
                && conflicted.contains(&record.reference())
                && byte_count + length <= MAX_JOURNALED_BYTES
            {
                byte_count += length;
                conflict_records.push(record);
            } else {
                sink.write_record(record)?;
            }
        }
        sink.flush()?;
        Ok(conflict_records)
    }
}
