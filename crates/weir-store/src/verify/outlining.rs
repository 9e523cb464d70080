//! Decides which batches get [outlines](crate::store::build_outline): those whose manifests follow all their files.
//!
//! The verification looks the files up, in place of the gate, and the writer checks only those that were absent then.
//! Neither waits for a hub's disk (I13). Whenever the answer is unknown, the summary keeps whole manifests.

use std::sync::atomic::Ordering;

use foldhash::HashSet;
use weir_format::{Kind, Record, Reference};

use super::VerifiedRecords;
use crate::gate::{Lookup, find_open, remove_collapsed};
use crate::{Presence, Store, StoreError, try_without_waiting};

impl Store {
    /// Returns the file contents of the manifests among `records` that may not be closed. Returns `None` unless this is
    /// a finalized hub, and if the lookups would delay the batches that follow `records` on their connection.
    pub(super) fn find_unresolved_contents(
        &self,
        records: &VerifiedRecords,
    ) -> Option<Vec<Reference>> {
        if !self.shared.is_finalized.load(Ordering::Relaxed) {
            return None;
        }
        try_without_waiting(|| {
            let mut lookup_budget = self.shared.options.promotion_step_size;
            let (mut unresolved, blobs) = (Vec::new(), collect_blobs(records));
            for manifest in records.list_manifests() {
                let files = manifest.entries().filter_map(|entry| entry.file);
                let mut contents = Vec::from_iter(files.map(|file| file.content));
                remove_collapsed(self, manifest.header(), &mut contents);
                lookup_budget = lookup_budget.checked_sub(contents.len())?;
                // The writer accepts the batch's own blobs, which are most of a push's files, without a lookup.
                unresolved.extend(contents.extract_if(.., |content| blobs.contains(content)));
                if contents.is_empty() {
                    continue;
                }
                let open = find_open(self, &contents, &manifest.header().parents);
                unresolved.extend(
                    contents
                        .into_iter()
                        .filter(|content| open.contains(content)),
                );
            }
            Some(unresolved)
        })?
    }

    /// Whether the summary may keep only outlines of the manifests among `records`, if they are staged now.
    pub(crate) fn can_outline(&self, records: &VerifiedRecords) -> Result<bool, StoreError> {
        let Some(unresolved_contents) = &records.unresolved_contents else {
            return Ok(false);
        };
        if records.list_manifests().next().is_none() || !self.trusts_outlines() {
            return Ok(false);
        }
        let check_records = || {
            for manifest in records.list_manifests() {
                // The index needs a git id, which an outline lacks. The gate may be in the middle of a stored
                // manifest's references.
                if manifest.header().get_git_id().is_some()
                    || self.get_presence(Reference::manifest(manifest.id()))? != Presence::Absent
                {
                    return Ok(false);
                }
            }
            let blobs = collect_blobs(records);
            for content in unresolved_contents {
                if !blobs.contains(content) && !self.has_content(*content)? {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        if self.expects_cold_reads() {
            try_without_waiting(check_records).unwrap_or(Ok(false))
        } else {
            check_records()
        }
    }

    /// Whether the log has all of a file's `content`, once what is staged is durable.
    pub(super) fn has_content(&self, content: Reference) -> Result<bool, StoreError> {
        let is_stored = matches!(
            self.get_presence(content)?,
            Presence::Staged | Presence::Durable
        );
        Ok(is_stored && (content.kind == Kind::Blob || self.is_complete(content)))
    }
}

fn collect_blobs(records: &VerifiedRecords) -> HashSet<Reference> {
    let blobs = (records.records.iter()).filter(|record| record.kind == Kind::Blob);
    blobs.map(Record::reference).collect()
}
