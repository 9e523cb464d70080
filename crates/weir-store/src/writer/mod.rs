//! The single writer: staging and group commit.

mod jobs;
mod maintenance;
mod publish;
mod recovery;
mod replacement;
mod scrub;
mod scrub_schedule;
mod upgrade;
mod view;
mod visibility;

use std::collections::hash_map::Entry as MapEntry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use weir_format::limits::MAX_LOG_ENTRY_BYTES;
use weir_format::{
    Artifact, Batch, FormatError, Id, Kind, Origin, Record, Reference, VersionVector,
    encode_records,
};

pub use self::jobs::{BackgroundJob, JobResult};
use self::maintenance::Maintenance;
pub use self::scrub::request_scrub_pass;
use crate::log::{BatchSummary, Entry, Frame, Tail};
use crate::{
    Arrival, FlushJob, FlushResult, LogPosition, Presence, Published, ScopeRecord, Store,
    StoreError, VerifiedRecords,
};

/// A flush takes entries until it has this many bytes or records, which bounds the time that publishing it takes.
const MAX_FLUSH_BYTES: usize = 16 << 20;
const MAX_FLUSH_RECORD_COUNT: usize = 16 << 10;
/// A slow flush of fewer bytes was slow for the disk's latency, not its throughput.
const MAX_LATENCY_BOUND_FLUSH_BYTES: usize = 1 << 20;
/// The multiple of the two limits that the flush after such a one may take.
const SLOW_DISK_FLUSH_MULTIPLE: usize = 4;
const IDLE_STAGED_RECORD_CAPACITY: usize = 896;

/// The single writer of a store. Only `open`, `flush` and `run_jobs` wait for a write or an fsync.
#[derive(Debug)]
pub struct StoreWriter {
    store: Store,
    tail: Tail,
    maintenance: Maintenance,
    /// The entries that are not durable, in log order.
    staged: VecDeque<StagedEntry>,
    staged_bytes: usize,
    /// The estimated size of the running or last flush.
    flush_bytes: usize,
    /// See [`Self::report_slow_flush`].
    is_next_flush_enlarged: bool,
    /// The duration of the small flush with which the current series of enlarged ones began.
    small_flush_duration: Option<Duration>,
    /// The last sequence number of each stream, and the last log position, with the staged entries.
    last_sequences: VersionVector,
    last_position: LogPosition,
    /// The value of each note, with the staged entries.
    notes: BTreeMap<String, Bytes>,
    /// The number of staged entries in the frame that is being flushed, or that must be retried.
    frame_entry_count: usize,
    is_flushing: bool,
    has_lost_entries: bool,
}

#[derive(Debug)]
struct StagedEntry {
    entry: Entry<Bytes>,
    record_count: usize,
    /// The decoded artifacts of a batch, so that publishing parses nothing.
    artifacts: Vec<Artifact>,
}

/// A frame that is on disk, and whose records readers still see as staged.
#[derive(Debug)]
#[must_use = "pass it to `StoreWriter::publish_frame`"]
pub struct DurableFrame {
    frame: Frame,
    entries: Vec<Entry<BatchSummary>>,
    artifacts: Vec<Artifact>,
}

impl StoreWriter {
    /// The read handle.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Whether [`StoreWriter::open`] reported lost entries.
    pub fn has_lost_entries(&self) -> bool {
        self.has_lost_entries
    }

    /// Returns the last sequence number of `origin`, staged batches included.
    pub fn get_last_sequence(&self, origin: Origin) -> u64 {
        self.last_sequences.get(origin)
    }

    /// Returns the prefix of each replicated origin, staged batches included.
    pub fn get_staged_vector(&self) -> VersionVector {
        self.last_sequences
            .iter()
            .filter(|(origin, _)| origin.is_replicated())
            .collect()
    }

    /// Returns the bytes that are staged or being flushed, for back-pressure.
    pub fn get_staged_bytes(&self) -> usize {
        self.staged_bytes
    }

    /// Stages `records` as the next batch of `origin` (`sequence` is 0 for [`Origin::LOCAL`]), and returns its
    /// position. Any copy of a damaged artifact repairs it.
    pub fn append(
        &mut self,
        origin: Origin,
        sequence: u64,
        records: VerifiedRecords,
        arrival: Arrival,
    ) -> Result<LogPosition, StoreError> {
        let expected = if origin == Origin::LOCAL {
            0
        } else {
            self.get_last_sequence(origin) + 1
        };
        if sequence != expected {
            return Err(StoreError::OutOfOrder {
                origin,
                sequence,
                expected,
            });
        }
        self.stage_records(origin, sequence, records, arrival)
    }

    fn stage_records(
        &mut self,
        origin: Origin,
        sequence: u64,
        mut records: VerifiedRecords,
        arrival: Arrival,
    ) -> Result<LogPosition, StoreError> {
        self.check_writable(records.body.len())?;
        self.check_bases(&records)?;
        let batch = Batch {
            pushed_by: arrival.pushed_by.clone(),
            origin,
            sequence,
            body: records.body.clone(),
        };
        let omitted_ids = self.omit_stored_blobs(&batch, &mut records)?;
        let is_outlined = omitted_ids.is_empty() && self.store.can_outline(&records)?;
        let local_copies = std::mem::take(&mut records.local_copies);
        if !local_copies.is_empty() {
            let copies = VerifiedRecords {
                body: encode_records(&local_copies),
                records: local_copies,
                ..VerifiedRecords::default()
            };
            let batch = Batch {
                pushed_by: None,
                origin: Origin::LOCAL,
                sequence: 0,
                body: copies.body.clone(),
            };
            self.stage_batch(batch, copies, Vec::new(), false, arrival.clone());
        }
        Ok(self.stage_batch(batch, records, omitted_ids, is_outlined, arrival))
    }

    /// A leaf's own writes come back in its feed. This removes their large, whole blobs from `records`, which are those
    /// of `batch`, and returns their ids.
    fn omit_stored_blobs(
        &self,
        batch: &Batch,
        records: &mut VerifiedRecords,
    ) -> Result<Vec<Id>, StoreError> {
        let mut omitted_ids = BTreeSet::new();
        if batch.origin.is_replicated() && self.has_own_writes() {
            for record in &records.records {
                if record.kind == Kind::Blob
                    && record.base().is_none()
                    && record.payload.len() >= self.store.shared.options.min_omitted_bytes
                    && self.store.get_presence(record.reference())? == Presence::Durable
                {
                    omitted_ids.insert(record.id);
                }
            }
            records.retain(|record| record.kind != Kind::Blob || !omitted_ids.contains(&record.id));
        }
        Ok(Vec::from_iter(omitted_ids))
    }

    fn has_own_writes(&self) -> bool {
        let first_stream = self.last_sequences.iter().next();
        first_stream.is_some_and(|(origin, _)| !origin.is_replicated())
    }

    /// Stages a small value that replaces any earlier one for `key`.
    pub fn set_metadata(&mut self, key: &str, value: Bytes) -> Result<LogPosition, StoreError> {
        self.check_writable(key.len() + value.len())?;
        self.notes.insert(key.to_owned(), value.clone());
        Ok(self.stage_entry(
            Entry::Metadata {
                key: key.to_owned(),
                value,
            },
            0,
            Vec::new(),
        ))
    }

    /// Stages a scope record.
    pub fn append_scope_record(&mut self, record: ScopeRecord) -> Result<LogPosition, StoreError> {
        self.check_writable(0)?;
        Ok(self.stage_entry(Entry::Scope(record), 0, Vec::new()))
    }

    /// Says that the last flush took `duration`, which is seconds. If it was small, or about as fast as the small one
    /// before it, the next may take all that has been staged meanwhile, since each further flush would take as long.
    /// Returns whether a large flush has shown that.
    pub fn report_slow_flush(&mut self, duration: Duration) -> bool {
        let is_small = self.flush_bytes < MAX_LATENCY_BOUND_FLUSH_BYTES;
        if is_small {
            self.small_flush_duration = Some(duration);
        }
        self.is_next_flush_enlarged =
            (self.small_flush_duration).is_some_and(|small| duration.abs_diff(small) <= small / 10);
        self.is_next_flush_enlarged && !is_small
    }

    /// Returns the job that makes staged entries durable, unless there are none or a flush is running.
    pub fn begin_flush(&mut self) -> Option<FlushJob> {
        if self.is_flushing || self.staged.is_empty() || self.store.check_failure().is_err() {
            return None;
        }
        if self.frame_entry_count == 0 {
            let multiple = if std::mem::take(&mut self.is_next_flush_enlarged) {
                SLOW_DISK_FLUSH_MULTIPLE
            } else {
                self.small_flush_duration = None;
                1
            };
            let (mut frame_bytes, mut record_count) = (0, 0);
            for staged in &self.staged {
                if frame_bytes >= multiple * MAX_FLUSH_BYTES
                    || record_count >= multiple * MAX_FLUSH_RECORD_COUNT
                {
                    break;
                }
                frame_bytes += staged.entry.estimate_size();
                record_count += staged.record_count;
                self.frame_entry_count += 1;
            }
            self.tail.reserve_frame(frame_bytes);
            self.flush_bytes = frame_bytes;
        }
        self.is_flushing = true;
        let entries = self
            .staged
            .range(..self.frame_entry_count)
            .map(|staged| staged.entry.clone());
        Some(self.tail.create_flush_job(entries.collect()))
    }

    /// Publishes a flush. After [`StoreError::DiskFull`] the entries stay staged: call `begin_flush` again after
    /// a delay. After [`StoreError::Failed`], reopen the store.
    pub fn finish_flush(&mut self, result: FlushResult) -> Result<Published, StoreError> {
        let frame = self.complete_flush(result)?;
        self.publish_frame(frame)
    }

    /// The first half of [`StoreWriter::finish_flush`], after which the next flush may begin. The frame must be
    /// published before that one is completed.
    pub fn complete_flush(&mut self, result: FlushResult) -> Result<DurableFrame, StoreError> {
        assert!(
            std::mem::take(&mut self.is_flushing),
            "finish_flush was called without begin_flush"
        );
        self.store.check_failure()?;
        self.store.shared.is_disk_full.store(
            matches!(result.0, Err(StoreError::DiskFull)),
            Ordering::Relaxed,
        );
        let (frame, entries) = result.0.map_err(|error| match error {
            StoreError::DiskFull => error,
            StoreError::Failed { reason } => self.store.set_failure(reason),
            _ => self.store.set_failure(error.to_string()),
        })?;
        self.tail.advance(&frame);
        self.maintenance.count_flush();
        let mut artifacts = Vec::new();
        for staged in self
            .staged
            .drain(..std::mem::take(&mut self.frame_entry_count))
        {
            self.staged_bytes -= staged.entry.estimate_size();
            artifacts.extend(staged.artifacts);
        }
        Ok(DurableFrame {
            frame,
            entries,
            artifacts,
        })
    }

    /// The second half of [`StoreWriter::finish_flush`]: indexes the frame and runs the gate.
    pub fn publish_frame(&mut self, frame: DurableFrame) -> Result<Published, StoreError> {
        self.store.check_failure()?;
        let DurableFrame {
            frame,
            entries,
            artifacts,
        } = frame;
        let published_position = self
            .store
            .shared
            .state
            .read()
            .checkpoint_state
            .cursor
            .position;
        assert_eq!(
            frame.header.start.position, published_position,
            "frames are published in log order"
        );
        let published = publish::publish_frame(&self.store, &frame, &entries, artifacts)?;
        self.unstage_records(
            entries
                .iter()
                .flat_map(Entry::get_records)
                .map(|record| record.reference),
        );
        self.store
            .shared
            .staged_batches
            .write()
            .remove_durable(published.durable_position);
        Ok(published)
    }

    /// Whether the gate has work left, for [`StoreWriter::promote`] or for a job.
    pub fn has_promotion_work(&self) -> bool {
        self.can_promote() || (!self.has_failed() && self.store.shared.gate.lock().has_scan_jobs())
    }

    /// Whether [`StoreWriter::promote`] has work that waits for no job.
    pub fn can_promote(&self) -> bool {
        !self.has_failed()
            && (self.maintenance.has_scan_result() || self.store.shared.gate.lock().has_work())
    }

    /// Whether a transient read error has stopped a promotion. [`StoreWriter::request_scrub_step`] retries it.
    pub fn has_stalled_promotion(&self) -> bool {
        self.store.find_stalled_promotion().is_some()
    }

    /// Whether the store must be reopened. It then promotes nothing, whatever is waiting.
    pub fn has_failed(&self) -> bool {
        self.store.check_failure().is_err()
    }

    /// Whether a deferred artifact cannot be promoted until it is readable again, after a repair or a retry.
    pub fn has_unreadable_deferral(&self) -> bool {
        self.store
            .shared
            .gate
            .lock()
            .list_unreadable()
            .next()
            .is_some()
    }

    /// Runs one bounded step of a large promotion.
    pub fn promote(&mut self) -> Result<Published, StoreError> {
        let step_size = self.store.shared.options.promotion_step_size;
        let mut visible = Vec::new();
        // Few jobs run at once, and applying a result takes at most one watch window of lookups.
        while let Some(result) = self.maintenance.pop_scan_result(&self.store) {
            visible.extend(visibility::promote_scanned(&self.store, 1, result)?);
        }
        visible.extend(visibility::promote(
            &self.store,
            step_size,
            &HashMap::default(),
        )?);
        self.maintenance.count_promotion_step(&self.store);
        let durable_position = self
            .store
            .shared
            .state
            .read()
            .checkpoint_state
            .cursor
            .position;
        Ok(Published {
            durable_position,
            visible,
            ..Published::default()
        })
    }

    /// Flushes and promotes everything, on the calling thread. No other flush may be running.
    pub fn flush(&mut self) -> Result<Published, StoreError> {
        let mut total = Published::default();
        while let Some(job) = self.begin_flush() {
            total.extend(self.finish_flush(job.run())?);
        }
        total.extend(self.promote()?);
        total
            .visible
            .extend(visibility::promote_until_idle(&self.store)?);
        Ok(total)
    }

    /// Returns a scan, checkpoint, merge, pre-write, scrub or mainline job that is due. Call it until `None` after every
    /// `finish_flush`, `promote`, `finish_job` and `request_*`. Jobs may run beside each other and a flush.
    pub fn poll_job(&mut self) -> Option<BackgroundJob> {
        self.maintenance.poll_job(&self.store, Some(&mut self.tail))
    }

    /// Applies a job's result. An error other than [`StoreError::Failed`] only needs logging.
    pub fn finish_job(&mut self, result: JobResult) -> Result<(), StoreError> {
        self.maintenance
            .finish_job(&self.store, Some(&mut self.tail), result)
    }

    /// Makes one step of the scrub due, and retries what has failed.
    pub fn request_scrub_step(&mut self) {
        self.request_scrub_steps(Duration::ZERO);
    }

    /// Like [`StoreWriter::request_scrub_step`], with the steps that the store's size needs if this is called once
    /// per `interval`.
    pub fn request_scrub_steps(&mut self, interval: Duration) {
        let (status, options) = (self.store.get_status(), &self.store.shared.options);
        let pass_step_count =
            (status.log_bytes + status.index_bytes) as f64 / f64::from(options.scrub_step_bytes);
        let step_count = pass_step_count * interval.div_duration_f64(options.scrub_pass_duration);
        self.maintenance
            .request_scrub_steps((step_count.ceil() as u64).max(1));
        self.maintenance.limit_cold_replay(&self.store);
        self.store.shared.gate.lock().retry_unreadable();
    }

    /// Makes jobs due that extend the index of [`Store::find_mainline`] to `tip`, the visible tip of `branch`.
    pub fn request_mainline_index(&mut self, branch: &str, tip: Id) {
        self.maintenance.mainline.add_tip(branch, tip);
    }

    /// Makes a checkpoint due.
    pub fn request_checkpoint(&mut self) {
        self.maintenance.request_checkpoint();
    }

    /// Runs every due job, on the calling thread.
    pub fn run_jobs(&mut self) -> Result<(), StoreError> {
        self.maintenance.run_jobs(&self.store, Some(&mut self.tail))
    }

    fn check_writable(&self, entry_bytes: usize) -> Result<(), StoreError> {
        self.store.check_failure()?;
        FormatError::check_limit("log entry size", entry_bytes as u64, MAX_LOG_ENTRY_BYTES)?;
        if self.store.shared.is_disk_full.load(Ordering::Relaxed) {
            Err(StoreError::DiskFull)
        } else {
            Ok(())
        }
    }

    /// Checks I2 again, because [`VerifiedRecords::retain`] can remove a base.
    fn check_bases(&self, verified: &VerifiedRecords) -> Result<(), StoreError> {
        let is_absent = |base: Id| {
            let look_up = || {
                Ok::<_, StoreError>(
                    self.store.get_presence(Reference::blob(base))? == Presence::Absent,
                )
            };
            if !self.store.expects_cold_reads() || verified.has_removed_records {
                return look_up();
            }
            match crate::try_without_waiting(look_up) {
                Some(result) => result,
                None if verified.cross_batch_bases.contains(&base) => look_up(),
                // The verification found it in the store, and its index page has been evicted since (I13).
                None => Ok(false),
            }
        };
        let records = &verified.records;
        let mut unseen_ids: HashSet<_> = records.iter().filter_map(Record::base).collect();
        for record in records {
            if let Some(base) = record.base()
                && unseen_ids.remove(&base)
                && is_absent(base)?
            {
                return Err(StoreError::MissingBase(base));
            }
            if record.kind == Kind::Blob {
                unseen_ids.remove(&record.id);
            }
        }
        Ok(())
    }

    fn stage_batch(
        &mut self,
        batch: Batch,
        records: VerifiedRecords,
        omitted_ids: Vec<Id>,
        is_outlined: bool,
        arrival: Arrival,
    ) -> LogPosition {
        let VerifiedRecords {
            body,
            records,
            artifacts,
            ..
        } = records;
        let record_count = records.len();
        let mut staged_records = self.store.shared.staged_records.write();
        for record in records {
            match staged_records.entry(record.reference()) {
                MapEntry::Occupied(_) if record.base().is_some() => {}
                entry => {
                    entry.insert_entry(record);
                }
            }
        }
        drop(staged_records);
        let Batch {
            origin, sequence, ..
        } = batch;
        let position = self.stage_entry(
            Entry::Batch {
                origin,
                sequence,
                arrival,
                body,
                omitted_ids,
                is_outlined,
            },
            record_count,
            artifacts,
        );
        // A replacement is not cached, because it must not be read before it is durable.
        if origin != Origin::LOCAL && self.last_sequences.advance(origin, sequence) {
            self.store
                .shared
                .staged_batches
                .write()
                .insert(position, batch);
        }
        position
    }

    fn stage_entry(
        &mut self,
        entry: Entry<Bytes>,
        record_count: usize,
        artifacts: Vec<Artifact>,
    ) -> LogPosition {
        self.staged_bytes += entry.estimate_size();
        self.staged.push_back(StagedEntry {
            entry,
            record_count,
            artifacts,
        });
        self.last_position += 1;
        self.last_position
    }

    fn unstage_records(&self, references: impl Iterator<Item = Reference>) {
        let mut staged_records = self.store.shared.staged_records.write();
        for reference in references {
            staged_records.remove(&reference);
        }
        if staged_records.is_empty() {
            staged_records.shrink_to(IDLE_STAGED_RECORD_CAPACITY);
        }
    }
}
