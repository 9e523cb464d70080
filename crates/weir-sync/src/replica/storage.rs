//! The use of the store's writer: appends, group commits, promotion and maintenance.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use weir_format::{Lane, Origin, VersionVector};
use weir_protocol::BranchRecord;
use weir_store::gate::Arrival;
use weir_store::{
    DurableFrame, FlushJob, FlushResult, JobResult, LogPosition, Published, StoreError,
    StoreWriter, VerifiedRecords,
};

use crate::job::Output;
use crate::tips::RecordStage;
use crate::{ConnectionId, ErrorCode, Job, JobKind, NodeState, Response, SyncError, Time, Tuning};

/// How often a flush is tried while the disk is full.
const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_millis(350);
/// How long a flush of seconds waits for the batches that the credit of the previous one lets the senders send.
const CREDIT_ROUND_TRIP: Duration = Duration::from_millis(250);

pub(crate) struct Storage {
    writer: StoreWriter,
    /// The prefix of each replicated origin that has been appended.
    pub staged: VersionVector,
    pub durable: VersionVector,
    /// The entries of `durable` that this process has raised. Every restart of a hub adds origins permanently, so
    /// comparing only these keeps the cost of an announcement from growing with the age of the cluster.
    pub durable_since_start: VersionVector,
    staged_position: LogPosition,
    durable_position: LogPosition,
    /// The bulk bytes that wait for the next flush.
    staged_bulk_bytes: usize,
    last_flush_time: Option<Time>,
    /// See [`CREDIT_ROUND_TRIP`].
    min_flush_time: Time,
    /// When the first flush since the last successful one was started. A full disk ends it too.
    flush_start_time: Option<Time>,
    /// A frame that is published one poll late, so that the disk writes the next one meanwhile.
    unpublished_frame: Option<DurableFrame>,
    /// Whether the poll that starts the next flush is over.
    pub(super) is_publication_due: bool,
    /// When to flush again, while the disk is full.
    disk_full_retry_time: Option<Time>,
    /// The metadata that the full disk refused.
    unstaged_metadata: BTreeMap<String, Bytes>,
    pub(super) failure: Option<String>,
    may_have_jobs: bool,
    /// Whether something happened that may unblock a batch that waits to be appended.
    pub has_new_artifacts: bool,
    next_scrub_time: Time,
    /// The credit to return to each sender when its batch is durable.
    held_credit: VecDeque<(LogPosition, ConnectionId, usize)>,
    /// Requests to answer when a position is durable and the gate has processed it.
    flush_waiters: VecDeque<(LogPosition, u64)>,
}

impl Storage {
    pub(super) fn new(writer: StoreWriter, next_scrub_time: Time) -> Self {
        // The tip tables read the same records, and report any error. A hub's stored record may be newer than the shown one.
        let records = [RecordStage::Shown, RecordStage::Stored]
            .map(|stage| stage.list_records(writer.store()).unwrap_or_default())
            .concat();
        let mut storage = Self {
            staged: writer.get_staged_vector(),
            durable: writer.store().get_vector(),
            durable_since_start: VersionVector::default(),
            writer,
            staged_position: 0,
            durable_position: 0,
            staged_bulk_bytes: 0,
            last_flush_time: None,
            min_flush_time: Time::ZERO,
            flush_start_time: None,
            unpublished_frame: None,
            is_publication_due: false,
            disk_full_retry_time: None,
            unstaged_metadata: BTreeMap::new(),
            failure: None,
            may_have_jobs: true,
            has_new_artifacts: false,
            next_scrub_time,
            held_credit: VecDeque::new(),
            flush_waiters: VecDeque::new(),
        };
        for record in &records {
            storage.request_mainline_index(record);
        }
        storage
    }

    pub(crate) fn get_last_sequence(&self, origin: Origin) -> u64 {
        self.writer.get_last_sequence(origin)
    }

    pub(crate) fn get_staged_bytes(&self) -> usize {
        self.writer.get_staged_bytes()
    }

    /// Returns since when a flush has been running or failing.
    pub(crate) fn get_flush_start_time(&self) -> Option<Time> {
        self.flush_start_time
    }

    pub(crate) fn is_durable(&self, position: LogPosition) -> bool {
        position <= self.durable_position
    }

    pub(crate) fn can_resolve_loss(&self) -> bool {
        self.writer.can_resolve_loss()
    }

    /// Extends the store's mainline index to the tip of the durable `record`, unless the store lacks history.
    pub(crate) fn request_mainline_index(&mut self, record: &BranchRecord) {
        if let Some(tip) = record.get_tip()
            && record.is_branch()
            && !self.writer.store().is_scoped()
        {
            self.writer.request_mainline_index(&record.branch, tip);
            self.may_have_jobs = true;
        }
    }

    pub(crate) fn request_checkpoint(&mut self) {
        self.writer.request_checkpoint();
        self.may_have_jobs = true;
    }

    /// Whether the gate has processed every durable artifact.
    pub(crate) fn is_gate_idle(&self) -> bool {
        !self.writer.has_promotion_work() && !self.writer.has_failed()
    }

    /// Whether every manifest whose references are all durable is visible. A damaged one is not, until its repair.
    pub(crate) fn is_fully_promoted(&self) -> bool {
        self.is_gate_idle() && !self.writer.has_unreadable_deferral()
    }

    /// Whether a deferred artifact cannot be promoted until it is readable again.
    pub(crate) fn has_unreadable_deferral(&self) -> bool {
        self.writer.has_unreadable_deferral()
    }

    /// Whether a transient read error keeps a manifest deferred, until the next scrub step retries it.
    pub(crate) fn has_stalled_promotion(&self) -> bool {
        self.writer.has_stalled_promotion()
    }

    /// Returns the state that a storage fault puts the node in, if there is a fault.
    pub(crate) fn get_fault(&self) -> Option<NodeState> {
        match self.failure {
            Some(_) => Some(NodeState::Failed),
            None => self.disk_full_retry_time.map(|_| NodeState::DiskFull),
        }
    }

    /// Returns the error for a request that a storage fault prevents.
    pub(crate) fn get_fault_error(&self) -> Option<SyncError> {
        let code = match self.get_fault()? {
            NodeState::DiskFull => ErrorCode::DiskFull,
            _ => ErrorCode::StorageFailure,
        };
        Some(SyncError::new(code, self.describe_fault()?))
    }

    pub(crate) fn describe_fault(&self) -> Option<String> {
        self.failure.clone().or_else(|| {
            self.disk_full_retry_time
                .map(|_| StoreError::DiskFull.to_string())
        })
    }

    /// One flush takes a bounded amount of bulk data, because small pushes share its fsync.
    /// A recovering hub takes none, and stages a slice of its catch-up while it flushes another.
    pub(super) fn can_append(&self, lane: Lane, state: NodeState, tuning: &Tuning) -> bool {
        let has_room = match state {
            NodeState::Recovering => self.get_staged_bytes() < 2 * tuning.get_slice_bytes(),
            _ => lane == Lane::Small || self.staged_bulk_bytes < tuning.bulk_threshold_bytes,
        };
        has_room && self.get_fault().is_none()
    }

    pub(super) fn write_entry(
        &mut self,
        write: impl FnOnce(&mut StoreWriter) -> Result<LogPosition, StoreError>,
    ) -> Result<LogPosition, StoreError> {
        self.staged_position = write(&mut self.writer)?;
        Ok(self.staged_position)
    }

    pub(super) fn set_metadata(
        &mut self,
        key: &str,
        value: Bytes,
    ) -> Result<LogPosition, StoreError> {
        let result = self.write_entry(|writer| writer.set_metadata(key, value.clone()));
        if result == Err(StoreError::DiskFull) {
            self.unstaged_metadata.insert(key.to_owned(), value);
        }
        result
    }

    /// Stages the next batch of `origin`, and returns its sequence number and position.
    pub(super) fn append(
        &mut self,
        origin: Origin,
        records: VerifiedRecords,
        arrival: Arrival,
    ) -> Result<(u64, LogPosition), StoreError> {
        let sequence = if origin == Origin::LOCAL {
            0
        } else {
            self.get_last_sequence(origin) + 1
        };
        let byte_count = records.body().len();
        let position =
            self.write_entry(|writer| writer.append(origin, sequence, records, arrival))?;
        self.has_new_artifacts = true;
        if origin.lane() == Lane::Bulk {
            self.staged_bulk_bytes += byte_count;
        }
        if origin.is_replicated() {
            assert_eq!(
                self.staged.get(origin) + 1,
                sequence,
                "the stream {origin} has a gap"
            );
            self.staged.advance(origin, sequence);
        }
        Ok((sequence, position))
    }

    /// Returns `byte_count` bytes of credit to a sender once everything staged is durable.
    pub(crate) fn hold_credit(&mut self, id: ConnectionId, byte_count: usize) {
        self.held_credit
            .push_back((self.staged_position, id, byte_count));
    }

    pub(super) fn pop_durable_credit(&mut self) -> Option<(ConnectionId, usize)> {
        let (_, id, byte_count) = self
            .held_credit
            .pop_front_if(|(position, ..)| *position <= self.durable_position)?;
        Some((id, byte_count))
    }

    pub(super) fn add_flush_waiter(&mut self, request_id: u64) {
        self.flush_waiters
            .push_back((self.staged_position, request_id));
    }

    /// Returns the next request whose flush has finished or failed.
    pub(super) fn pop_flush_reply(&mut self) -> Option<(u64, Result<Response, SyncError>)> {
        let &(position, request_id) = self.flush_waiters.front()?;
        let result = if self.is_durable(position) && self.is_gate_idle() {
            Ok(Response::Done)
        } else {
            Err(self.get_fault_error()?)
        };
        self.flush_waiters.pop_front();
        Some((request_id, result))
    }

    /// Returns the group commit to start, if one is due, and when to poll again. A flush that is not urgent waits
    /// for more to share it.
    pub(super) fn begin_flush(
        &mut self,
        now: Time,
        is_urgent: bool,
        tuning: &Tuning,
    ) -> (Option<FlushJob>, Time) {
        let is_urgent = is_urgent
            || !self.flush_waiters.is_empty()
            || self.staged_bulk_bytes > 0
            || self.get_staged_bytes() >= tuning.window_bytes[Lane::Small] / 8;
        let due_time = match (self.disk_full_retry_time, self.last_flush_time) {
            (Some(retry_time), _) => retry_time,
            (None, Some(last_time)) if !is_urgent => last_time + tuning.feed_flush_delay,
            (None, _) => now,
        }
        .max(self.min_flush_time);
        if due_time > now {
            return (
                None,
                if self.is_durable(self.staged_position) {
                    Time::MAX
                } else {
                    due_time
                },
            );
        }
        let Some(job) = self.writer.begin_flush() else {
            return (None, Time::MAX);
        };
        self.last_flush_time = Some(now);
        self.flush_start_time.get_or_insert(now);
        if std::mem::take(&mut self.staged_bulk_bytes) == 0 {
            return (Some(job), Time::MAX);
        }
        // The next flush has room for the bulk batches that are waiting.
        self.has_new_artifacts = true;
        (Some(job), now)
    }

    /// Keeps the durable frame for [`Self::publish_frame`].
    pub(super) fn complete_flush(
        &mut self,
        now: Time,
        result: FlushResult,
    ) -> Result<(), StoreError> {
        assert!(
            self.unpublished_frame.is_none(),
            "frames are published in order"
        );
        self.may_have_jobs = true;
        let result = self.writer.complete_flush(result);
        let duration = self
            .flush_start_time
            .map_or(Duration::ZERO, |time| now - time);
        if duration >= weir_consensus::STALL_TIMEOUT && self.writer.report_slow_flush(duration) {
            self.min_flush_time = now + CREDIT_ROUND_TRIP;
        }
        if matches!(result, Ok(_) | Err(StoreError::DiskFull)) {
            self.flush_start_time = None;
        }
        if matches!(result, Err(StoreError::DiskFull)) {
            self.disk_full_retry_time = Some(now + DISK_FULL_RETRY_INTERVAL);
        }
        self.unpublished_frame = Some(result?);
        self.disk_full_retry_time = None;
        for (key, value) in std::mem::take(&mut self.unstaged_metadata) {
            self.set_metadata(&key, value)?;
        }
        Ok(())
    }

    /// Ends a poll, and returns whether the next one has a frame to publish or manifests to promote.
    pub(super) fn finish_poll(&mut self) -> bool {
        self.is_publication_due = self.unpublished_frame.is_some();
        self.is_publication_due || self.is_promotion_due()
    }

    /// A step on a failed store reports the failure.
    fn is_promotion_due(&self) -> bool {
        self.writer.can_promote() || self.writer.has_failed()
    }

    pub(super) fn publish_frame(&mut self) -> Result<Option<Published>, StoreError> {
        self.is_publication_due = false;
        let Some(frame) = self.unpublished_frame.take() else {
            return Ok(None);
        };
        self.may_have_jobs = true;
        let published = self.writer.publish_frame(frame)?;
        Ok(Some(self.record_published(published)))
    }

    /// Runs one bounded step of a large promotion, if there is one.
    pub(super) fn promote(&mut self) -> Result<Option<Published>, StoreError> {
        if self.failure.is_some() || !self.is_promotion_due() {
            return Ok(None);
        }
        self.may_have_jobs = true;
        let published = self.writer.promote()?;
        Ok(Some(self.record_published(published)))
    }

    fn record_published(&mut self, published: Published) -> Published {
        self.durable_position = self.durable_position.max(published.durable_position);
        for &(origin, sequence) in &published.batches {
            if origin.is_replicated() {
                assert!(
                    sequence <= self.staged.get(origin),
                    "batch {sequence} of {origin} was never staged"
                );
                self.durable.advance(origin, sequence);
                self.durable_since_start.advance(origin, sequence);
            }
        }
        published
    }

    pub(super) fn take_maintenance_jobs(&mut self) -> Vec<Job> {
        let mut jobs = Vec::new();
        if std::mem::take(&mut self.may_have_jobs) {
            while let Some(job) = self.writer.poll_job() {
                jobs.push(Job::new(JobKind::Background, move || {
                    Output::Maintained(job.run())
                }));
            }
        }
        jobs
    }

    pub(super) fn finish_maintenance(&mut self, result: JobResult) -> Result<(), StoreError> {
        self.writer.finish_job(result)?;
        self.may_have_jobs = true;
        Ok(())
    }

    /// Requests the next steps of the scrub if `interval` has passed, and returns whether it has.
    pub(super) fn advance_scrub(&mut self, now: Time, interval: Duration) -> bool {
        if now < self.next_scrub_time {
            return false;
        }
        self.next_scrub_time = now + interval;
        self.writer.request_scrub_steps(interval);
        self.may_have_jobs = true;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixture::{append_blob, create_hub_replica, create_hub_replica_on, flush};

    #[test]
    fn a_flush_waits_until_it_is_urgent_and_releases_credit_once_published() {
        let mut replica = create_hub_replica();
        append_blob(&mut replica, b"first");
        flush(&mut replica);
        append_blob(&mut replica, b"second");
        let (storage, tuning, id) = (
            &mut replica.storage,
            Tuning::default(),
            ConnectionId::Inbound(1),
        );
        storage.hold_credit(id, 10);
        let (job, wake_time) = storage.begin_flush(Time::ZERO, false, &tuning);
        assert_eq!((job.is_some(), wake_time), (false, tuning.feed_flush_delay));
        storage.add_flush_waiter(7);
        let (job, _) = storage.begin_flush(Time::ZERO, false, &tuning);
        storage
            .complete_flush(Time::ZERO, job.unwrap().run())
            .unwrap();
        assert_eq!(
            (storage.pop_durable_credit(), storage.pop_flush_reply()),
            (None, None)
        );
        storage.publish_frame().unwrap();
        assert_eq!(storage.pop_durable_credit(), Some((id, 10)));
        assert_eq!(storage.pop_flush_reply(), Some((7, Ok(Response::Done))));
    }

    #[test]
    fn metadata_that_a_full_disk_refused_is_staged_when_space_returns() {
        let disk = weir_store::disk::MemoryDisk::new(0);
        let mut replica = create_hub_replica_on(disk.clone());
        let storage = &mut replica.storage;
        storage
            .set_metadata("large", vec![1; 1 << 20].into())
            .unwrap();
        disk.set_capacity(Some(0));
        let (job, _) = storage.begin_flush(Time::ZERO, true, &Tuning::default());
        assert_eq!(
            storage.complete_flush(Time::ZERO, job.unwrap().run()),
            Err(StoreError::DiskFull)
        );
        assert!(!replica.set_metadata("marker", "value"));
        disk.set_capacity(None);
        replica.now += DISK_FULL_RETRY_INTERVAL;
        flush(&mut replica);
        flush(&mut replica);
        assert_eq!(replica.store.get_metadata("marker"), Some("value".into()));
    }
}
