//! Writing new artifacts to the leaf's outbox.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_format::{Artifact, Id, Kind, Manifest, Record};
use weir_history::{HistoryError, RecordGrouper, RecordSink};
use weir_node::PendingRequest;

use super::Leaf;
use crate::ApiResult;

/// The most content in one write. An everyday commit is a single write, and so
/// a single fsync and a single push.
const MAX_WRITE_CONTENT_BYTES: usize = 4 << 20;
/// With this many writes awaiting their fsync, writers block.
const MAX_PENDING_WRITE_COUNT: usize = 16;
/// A write ends before the record that would take its payload past this. Every node fsyncs a write whole, and small
/// pushes wait for that (journal/design/large-pushes.md).
const MAX_WRITE_PAYLOAD_BYTES: usize = 1 << 20;

/// Groups one command's records into writes. Threads that fill a write also verify it, in parallel.
pub struct OutboxSink<'a> {
    leaf: &'a Leaf,
    grouper: Mutex<RecordGrouper>,
    pending_writes: Mutex<VecDeque<PendingRequest>>,
    flush_start_time: Mutex<Option<Instant>>,
    flush_duration: Mutex<Duration>,
    last_manifest_id: Mutex<Option<Id>>,
}

impl<'a> OutboxSink<'a> {
    pub(super) fn new(leaf: &'a Leaf) -> Self {
        OutboxSink {
            leaf,
            grouper: Mutex::new(RecordGrouper::new(
                MAX_WRITE_CONTENT_BYTES,
                MAX_WRITE_PAYLOAD_BYTES,
            )),
            pending_writes: Mutex::default(),
            flush_start_time: Mutex::default(),
            flush_duration: Mutex::default(),
            last_manifest_id: Mutex::default(),
        }
    }

    /// Returns the total time of the flushes, each from its beginning.
    pub fn get_flush_duration(&self) -> Duration {
        *self.flush_duration.lock()
    }

    /// Returns the last manifest that was written.
    pub fn get_last_manifest_id(&self) -> Option<Id> {
        *self.last_manifest_id.lock()
    }

    /// Starts writing `records`, then waits until at most `max_pending_count` writes are pending.
    fn submit(&self, records: &[Record], max_pending_count: usize) -> ApiResult<()> {
        let write = (!records.is_empty())
            .then(|| self.leaf.node.begin_write(records))
            .transpose()?;
        let mut pending_writes = self.pending_writes.lock();
        pending_writes.extend(write);
        let excess_count = pending_writes.len().saturating_sub(max_pending_count);
        pending_writes
            .drain(..excess_count)
            .try_for_each(|write| self.leaf.wait_until_durable(write))
    }
}

impl RecordSink for OutboxSink<'_> {
    fn write_record(&self, record: Record) -> Result<(), HistoryError> {
        if record.kind == Kind::Manifest {
            *self.last_manifest_id.lock() = Some(record.id);
        }
        let Some(records) = self.grouper.lock().add_record(record) else {
            return Ok(());
        };
        self.submit(&records, MAX_PENDING_WRITE_COUNT)
            .map_err(|error| HistoryError::Storage(error.into()))
    }

    /// A manifest outside the token's branches fails here, while the command can still tell that nothing is stored.
    fn write_manifest(&self, manifest: &Manifest) -> Result<(), HistoryError> {
        (self.leaf.authorize_manifest(manifest))
            .map_err(|error| HistoryError::Storage(error.into()))?;
        self.write_record(Record::from_artifact(&Artifact::Manifest(manifest.clone())))
    }

    fn begin_flush(&self) -> Result<(), HistoryError> {
        *self.flush_start_time.lock() = Some(Instant::now());
        let records = self.grouper.lock().take_group().unwrap_or_default();
        self.submit(&records, MAX_PENDING_WRITE_COUNT)
            .map_err(|error| HistoryError::Storage(error.into()))
    }

    fn flush(&self) -> Result<(), HistoryError> {
        let start_time = self
            .flush_start_time
            .lock()
            .take()
            .unwrap_or_else(Instant::now);
        let records = self.grouper.lock().take_group().unwrap_or_default();
        let result = self.submit(&records, 0);
        *self.flush_duration.lock() += start_time.elapsed();
        result.map_err(|error| HistoryError::Storage(error.into()))
    }
}
