//! The public operations.
#![allow(unused_variables, dead_code)]

use std::sync::Arc;

use bytes::Bytes;
use weir_format::{Artifact, Batch, ChunkList, Id, Manifest, Origin, Record, Reference, VersionVector};

use crate::disk::Disk;
use crate::gate::{Arrival, Deferred, Lookup, References};
use crate::*;

/// A cloneable handle that reads a store from any thread. It implements [`Lookup`], for
/// [`Deferred::find_absent`] and [`gate::MissingResolver`].
#[derive(Clone, Debug)]
pub struct Store(Arc<()>);

impl Store {
    /// Decodes, reconstructs and hash-checks concatenated records. A delta's base is stored, staged or earlier in `body`.
    pub fn verify_body(&self, body: Bytes) -> Result<VerifiedRecords, StoreError> {
        todo!()
    }
    /// Like [`Store::verify_body`], for records that are not yet concatenated.
    pub fn verify_records(&self, records: &[Record]) -> Result<VerifiedRecords, StoreError> {
        todo!()
    }
    /// Returns whether the artifact is stored.
    pub fn get_presence(&self, reference: Reference) -> Result<Presence, StoreError> {
        todo!()
    }
    /// Reads and hash-checks a durable or staged artifact, visible or not.
    pub fn read_artifact(&self, reference: Reference) -> Result<Option<Artifact>, StoreError> {
        todo!()
    }
    /// Reads and hash-checks a blob.
    pub fn read_blob(&self, id: Id) -> Result<Option<Bytes>, StoreError> {
        todo!()
    }
    /// Reads a blob, with the number of deltas that it is stored behind.
    pub fn read_blob_with_depth(&self, id: Id) -> Result<Option<(Bytes, usize)>, StoreError> {
        todo!()
    }
    /// Reads and hash-checks a chunk list.
    pub fn read_chunk_list(&self, id: Id) -> Result<Option<ChunkList>, StoreError> {
        todo!()
    }
    /// Reads and hash-checks a manifest, if it is visible.
    pub fn read_visible_manifest(&self, id: Id) -> Result<Option<Manifest>, StoreError> {
        todo!()
    }
    /// Returns a hash-checked record that is not a delta, for a fetch by id.
    pub fn read_whole_record(&self, reference: Reference) -> Result<Option<Record>, StoreError> {
        todo!()
    }
    /// Returns a durable or staged batch. A damaged one is rebuilt from its artifacts once they are repaired.
    pub fn read_batch(&self, origin: Origin, sequence: u64) -> Result<Option<Batch>, StoreError> {
        todo!()
    }
    /// Returns where a durable or staged batch is in the log.
    pub fn get_batch_position(
        &self,
        origin: Origin,
        sequence: u64,
    ) -> Result<Option<LogPosition>, StoreError> {
        todo!()
    }
    /// Returns the durable prefix of each replicated origin.
    pub fn get_vector(&self) -> VersionVector {
        todo!()
    }
    /// Returns the last durable sequence number of `origin`, which may be [`Origin::OUTBOX`].
    pub fn get_durable_sequence(&self, origin: Origin) -> u64 {
        todo!()
    }
    /// Returns the durable value of a note.
    pub fn get_note(&self, key: &str) -> Option<Bytes> {
        todo!()
    }
    /// Returns the ids of all durable admin artifacts, sorted.
    pub fn list_admin_ids(&self) -> Result<Vec<Id>, StoreError> {
        todo!()
    }
    /// Returns up to `limit` artifacts that need a whole record from a peer, in order, from after `after`.
    pub fn list_damaged(&self, after: Option<Reference>, limit: usize) -> Vec<Reference> {
        todo!()
    }
    /// Returns whether a manifest is visible.
    pub fn is_visible(&self, id: Id) -> Result<bool, StoreError> {
        todo!()
    }
    /// Returns the metadata of a manifest, if it is visible.
    pub fn get_manifest_info(&self, id: Id) -> Result<Option<ManifestInfo>, StoreError> {
        todo!()
    }
    /// Returns the number of visible manifests, which is the last ordinal.
    pub fn get_visible_count(&self) -> u64 {
        todo!()
    }
    /// Returns up to `limit` manifests with ordinals above `ordinal`, oldest first.
    pub fn list_timeline_after(&self, ordinal: u64, limit: usize) -> Result<Vec<ManifestInfo>, StoreError> {
        todo!()
    }
    /// Returns up to `limit` manifests with ordinals below `ordinal`, newest first. `u64::MAX` starts at the newest.
    pub fn list_timeline_before(&self, ordinal: u64, limit: usize) -> Result<Vec<ManifestInfo>, StoreError> {
        todo!()
    }
    /// Returns up to `limit` heads of one visible set.
    pub fn list_heads(&self, query: HeadQuery<'_>, limit: usize) -> Result<Vec<Head>, StoreError> {
        todo!()
    }
    /// Returns up to `limit` visible manifests whose ids start with the hexadecimal digits `prefix`.
    pub fn find_visible_by_prefix(&self, prefix: &str, limit: usize) -> Result<Vec<Id>, StoreError> {
        todo!()
    }
    /// Returns whether `manifest` may be visible without `parent`.
    pub fn has_parent_exemption(&self, manifest: Id, parent: Id) -> Result<bool, StoreError> {
        todo!()
    }
    /// Returns a deferred manifest or chunk list.
    pub fn get_deferred(&self, reference: Reference) -> Option<Arc<Deferred>> {
        todo!()
    }
    /// Returns up to `limit` deferred manifests and chunk lists, in arrival order.
    pub fn list_deferred(&self, after_sequence: u64, limit: usize) -> Vec<Arc<Deferred>> {
        todo!()
    }
    /// Returns up to `limit` deferred manifests in order of id, which is the same on every node.
    pub fn list_deferred_manifests(&self, after_id: Option<Id>, limit: usize) -> Vec<Arc<Deferred>> {
        todo!()
    }
    /// Returns the counters.
    pub fn get_status(&self) -> StoreStatus {
        todo!()
    }
    /// Copies the durable log to the empty `destination`, which then opens as a store. Returns the copy's vector.
    pub fn write_backup(&self, destination: &dyn Disk) -> Result<VersionVector, StoreError> {
        todo!()
    }
}

impl Lookup for Store {
    fn is_durable(&self, reference: Reference) -> bool {
        todo!()
    }
    fn is_closed(&self, reference: Reference) -> bool {
        todo!()
    }
    fn load_references(&self, reference: Reference) -> Option<References> {
        todo!()
    }
    fn load_manifest(&self, id: Id) -> Option<Manifest> {
        todo!()
    }
    fn is_parent_exempt(&self, manifest: Id, parent: Id) -> bool {
        todo!()
    }
}

/// Records that were reconstructed and hash-checked: the only input that [`StoreWriter::append`] takes.
#[derive(Clone, Debug, Default)]
pub struct VerifiedRecords(());

impl VerifiedRecords {
    /// The concatenated records: the body of their batch.
    pub fn body(&self) -> &Bytes {
        todo!()
    }
    /// The records, in order.
    pub fn records(&self) -> &[Record] {
        todo!()
    }
    /// The decoded manifests, chunk lists and admin artifacts among the records, in order.
    pub fn artifacts(&self) -> &[Artifact] {
        todo!()
    }
    /// Keeps the records for which `predicate` is true. The base of a kept delta must be kept or stored.
    pub fn retain(&mut self, predicate: impl FnMut(&Record) -> bool) {
        todo!()
    }
    /// Concatenates `parts`.
    pub fn concatenate(parts: Vec<Self>) -> Self {
        todo!()
    }
}

/// The single writer of a store. Only `open`, `flush`, `run_jobs` and `close` wait for a write or an fsync.
#[derive(Debug)]
pub struct StoreWriter(());

impl StoreWriter {
    /// Creates or recovers the store on `disk`. The caller holds the lock that keeps other processes out.
    pub fn open(disk: Arc<dyn Disk>, options: StoreOptions) -> Result<(Self, RecoveryReport), StoreError> {
        todo!()
    }
    /// The read handle.
    pub fn store(&self) -> &Store {
        todo!()
    }
    /// Returns the last sequence number of `origin`, staged batches included.
    pub fn get_last_sequence(&self, origin: Origin) -> u64 {
        todo!()
    }
    /// Returns the prefix of each replicated origin, staged batches included.
    pub fn get_staged_vector(&self) -> VersionVector {
        todo!()
    }
    /// Stages `records` as the next batch of `origin` (`sequence` is 0 for [`Origin::LOCAL`]). A whole record
    /// repairs a damaged artifact.
    pub fn append(
        &mut self,
        origin: Origin,
        sequence: u64,
        records: VerifiedRecords,
        arrival: Arrival,
    ) -> Result<LogPosition, StoreError> {
        todo!()
    }
    /// Stages a small value that replaces any earlier one for `key`.
    pub fn set_note(&mut self, key: &str, value: Bytes) -> Result<LogPosition, StoreError> {
        todo!()
    }
    /// Stages a scope record.
    pub fn append_scope_record(&mut self, record: ScopeRecord) -> Result<LogPosition, StoreError> {
        todo!()
    }
    /// Returns the bytes that are staged or being flushed, for back-pressure.
    pub fn get_staged_bytes(&self) -> usize {
        todo!()
    }
    /// Returns the job that makes the staged entries durable, unless there are none or a flush is running.
    pub fn begin_flush(&mut self) -> Option<FlushJob> {
        todo!()
    }
    /// Publishes a flush. After [`StoreError::DiskFull`] the entries stay staged: call `begin_flush` again after
    /// a delay. After [`StoreError::Failed`], reopen the store.
    pub fn finish_flush(&mut self, result: FlushResult) -> Result<Published, StoreError> {
        todo!()
    }
    /// Whether [`StoreWriter::promote`] has work left.
    pub fn has_promotion_work(&self) -> bool {
        todo!()
    }
    /// Runs one bounded step of a large promotion.
    pub fn promote(&mut self) -> Result<Published, StoreError> {
        todo!()
    }
    /// Returns a checkpoint, merge, pre-write or scrub job that is due. Call it until `None` after every
    /// `finish_flush`, `finish_job` and `request_*`. Jobs may run concurrently with each other and with a flush.
    pub fn poll_job(&mut self) -> Option<BackgroundJob> {
        todo!()
    }
    /// Applies a job's result. An error other than [`StoreError::Failed`] only needs logging.
    pub fn finish_job(&mut self, result: JobResult) -> Result<(), StoreError> {
        todo!()
    }
    /// Makes one step of the scrub due. The caller's timer sets the rate.
    pub fn request_scrub_step(&mut self) {
        todo!()
    }
    /// Makes a checkpoint due.
    pub fn request_checkpoint(&mut self) {
        todo!()
    }
    /// Flushes and promotes everything, on the calling thread.
    pub fn flush(&mut self) -> Result<Published, StoreError> {
        todo!()
    }
    /// Runs every due job, on the calling thread.
    pub fn run_jobs(&mut self) -> Result<(), StoreError> {
        todo!()
    }
}

/// One group commit.
#[derive(Debug)]
pub struct FlushJob(());
/// The input of [`StoreWriter::finish_flush`].
#[derive(Debug)]
pub struct FlushResult(());
impl FlushJob {
    /// Writes and fsyncs.
    pub fn run(self) -> FlushResult {
        todo!()
    }
}
/// Maintenance that runs off the writer's thread.
#[derive(Debug)]
pub struct BackgroundJob(());
/// The input of [`StoreWriter::finish_job`].
#[derive(Debug)]
pub struct JobResult(());
impl BackgroundJob {
    /// Does the I/O. A merge of a large index takes many seconds.
    pub fn run(self) -> JobResult {
        todo!()
    }
}

/// The result of [`verify_log`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    pub artifact_count: u64,
    pub visible_count: u64,
    pub visible_digest: [u8; 32],
    pub deferred_count: u64,
    /// One sentence for each violation. The store is sound if there is none.
    pub violations: Vec<String>,
}

/// Rehashes every artifact and recomputes the closure from the log alone. It writes nothing, and may run while the
/// store is open.
pub fn verify_log(disk: &dyn Disk) -> Result<VerifyReport, StoreError> {
    todo!()
}
