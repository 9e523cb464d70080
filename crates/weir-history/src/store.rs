//! [`Repository`] and [`RecordSink`] for a store.

use parking_lot::Mutex;
use weir_format::{Artifact, Id, Kind, Origin, Record, Reference};
use weir_store::{Arrival, Presence, Store, StoreError, StoreWriter};

use crate::{GraphNode, HistoryError, RecordSink, Repository, Result};

/// A [`StoreSink`] flushes by itself when this much is staged.
const MAX_STAGED_BYTES: usize = 16 << 20;

impl Repository for Store {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact> {
        Store::read_artifact(self, reference)?.ok_or(HistoryError::Missing(reference))
    }

    fn read_blob_delta(&self, id: Id) -> Result<Option<Record>> {
        let record = self.load_record(Reference::blob(id))?;
        Ok(record.filter(|record| record.base().is_some()))
    }

    fn read_blob_length(&self, id: Id) -> Result<usize> {
        let reference = Reference::blob(id);
        match self.load_record(reference) {
            Ok(Some(record)) if record.content_length > 0 => Ok(record.content_length as usize),
            // This also reports and records any damage.
            _ => Ok(Repository::read_artifact(self, reference)?.content().len()),
        }
    }

    fn may_have_damage(&self) -> bool {
        !self.list_damaged(None, 1).is_empty()
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool> {
        // Damaged content counts as absent, so that writing it again repairs it.
        if self.get_presence(reference)? != Presence::Durable {
            return Ok(false);
        }
        if reference.kind == Kind::ChunkList && self.may_have_damage() {
            for chunk in Repository::read_artifact(self, reference)?.references() {
                if self.get_presence(chunk)? == Presence::Damaged {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>> {
        Ok(self.get_manifest_info(id)?.map(|info| GraphNode {
            parents: info.parents,
            generation: info.generation,
            has_complete_history: info.has_complete_history,
            time_microseconds: info.time_microseconds,
        }))
    }

    fn get_local_store(&self) -> Option<&Store> {
        Some(self)
    }
}

impl From<StoreError> for HistoryError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Damaged(reference) => Self::Damaged(reference),
            StoreError::Invalid(error) => Self::Format(error),
            error => Self::Storage(Box::new(error)),
        }
    }
}

/// Writes straight into a store that no node runs, for tests and benchmarks. Nothing is replicated.
pub struct StoreSink(Mutex<StoreWriter>);

impl StoreSink {
    /// Takes the store's single writer.
    pub fn new(writer: StoreWriter) -> Self {
        Self(Mutex::new(writer))
    }

    /// Flushes, and extends the store's mainline index to `tip`, as a node does for each tip of `branch`.
    pub fn index_mainline(&self, branch: &str, tip: Id) -> Result<()> {
        self.0.lock().request_mainline_index(branch, tip);
        self.flush()
    }
}

impl RecordSink for StoreSink {
    fn write_record(&self, record: Record) -> Result<()> {
        let mut writer = self.0.lock();
        let records = writer.store().verify_records(&[record])?;
        writer.append(
            Origin::LOCAL,
            0,
            records,
            Arrival {
                time_seconds: 0,
                sender: "local".into(),
                pushed_by: None,
            },
        )?;
        let is_full = writer.get_staged_bytes() > MAX_STAGED_BYTES;
        drop(writer);
        if is_full { self.flush() } else { Ok(()) }
    }

    fn flush(&self) -> Result<()> {
        let mut writer = self.0.lock();
        writer.flush()?;
        Ok(writer.run_jobs()?)
    }
}
