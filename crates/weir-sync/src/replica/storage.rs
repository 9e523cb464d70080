//! The use of the store's writer: appends, group commits, promotion and maintenance.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use weir_format::{Batch, Lane, Origin, VersionVector};
use weir_store::gate::Arrival;
use weir_store::{
    DurableFrame, FlushResult, JobResult, LogPosition, Published, StoreError, StoreWriter,
    VerifiedRecords,
};

use super::{Event, Replica};
use crate::job::Output;
use crate::{
    Action, BatchHash, ConnectionId, ErrorCode, Job, NodeState, Response, SyncError, Time,
};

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
    /// A frame that is published one poll late, so that the disk writes the next one meanwhile.
    unpublished_frame: Option<DurableFrame>,
    /// Whether the poll that starts the next flush is over.
    is_publication_due: bool,
    /// When to flush again, while the disk is full.
    disk_full_retry_time: Option<Time>,
    failure: Option<String>,
    may_have_jobs: bool,
    next_scrub_time: Time,
    /// The credit to return to each sender when its batch is durable.
    held_credit: VecDeque<(LogPosition, ConnectionId, usize)>,
    /// Requests to answer when a position is durable and the gate has processed it.
    flush_waiters: VecDeque<(LogPosition, u64)>,
}

impl Storage {
    pub(super) fn new(writer: StoreWriter, next_scrub_time: Time) -> Self {
        Self {
            staged: writer.get_staged_vector(),
            durable: writer.store().get_vector(),
            durable_since_start: VersionVector::default(),
            writer,
            staged_position: 0,
            durable_position: 0,
            staged_bulk_bytes: 0,
            last_flush_time: None,
            unpublished_frame: None,
            is_publication_due: false,
            disk_full_retry_time: None,
            failure: None,
            may_have_jobs: true,
            next_scrub_time,
            held_credit: VecDeque::new(),
            flush_waiters: VecDeque::new(),
        }
    }

    pub fn get_last_sequence(&self, origin: Origin) -> u64 {
        self.writer.get_last_sequence(origin)
    }

    pub fn get_staged_bytes(&self) -> usize {
        self.writer.get_staged_bytes()
    }

    pub fn get_staged_position(&self) -> LogPosition {
        self.staged_position
    }

    pub fn is_durable(&self, position: LogPosition) -> bool {
        position <= self.durable_position
    }

    pub fn can_resolve_loss(&self) -> bool {
        self.writer.can_resolve_loss()
    }

    pub fn request_checkpoint(&mut self) {
        self.writer.request_checkpoint();
        self.may_have_jobs = true;
    }

    /// Whether the gate has processed every durable artifact.
    pub fn is_gate_idle(&self) -> bool {
        !self.writer.has_promotion_work() && !self.writer.has_failed()
    }

    /// Whether every manifest whose references are all durable is visible. A damaged one is not, until its repair.
    pub fn is_fully_promoted(&self) -> bool {
        self.is_gate_idle() && !self.writer.has_unreadable_deferral()
    }

    /// Whether a deferred artifact cannot be promoted until it is readable again.
    pub fn has_unreadable_deferral(&self) -> bool {
        self.writer.has_unreadable_deferral()
    }

    /// Whether a transient read error keeps a manifest deferred, until the next scrub step retries it.
    pub fn has_stalled_promotion(&self) -> bool {
        self.writer.has_stalled_promotion()
    }

    /// Returns the state that a storage fault puts the node in, if there is a fault.
    pub fn get_fault(&self) -> Option<NodeState> {
        match self.failure {
            Some(_) => Some(NodeState::Failed),
            None => self.disk_full_retry_time.map(|_| NodeState::DiskFull),
        }
    }

    /// Returns the error for a request that a storage fault prevents.
    pub fn get_fault_error(&self) -> Option<SyncError> {
        let code = match self.get_fault()? {
            NodeState::DiskFull => ErrorCode::DiskFull,
            _ => ErrorCode::StorageFailure,
        };
        Some(SyncError::new(code, self.describe_fault()?))
    }

    pub fn describe_fault(&self) -> Option<String> {
        self.failure.clone().or_else(|| {
            self.disk_full_retry_time
                .map(|_| StoreError::DiskFull.to_string())
        })
    }
}

impl Replica {
    /// Whether data of `lane` may be appended now. One flush takes a bounded amount of bulk data, because small
    /// pushes share its fsync.
    pub fn can_append(&self, lane: Lane) -> bool {
        self.storage.get_fault().is_none()
            && (lane == Lane::Small
                || self.storage.staged_bulk_bytes < self.tuning.bulk_threshold_bytes)
    }

    /// Stages `records` as the next batch of `origin`, and returns its sequence number.
    pub fn append(
        &mut self,
        origin: Origin,
        records: VerifiedRecords,
        sender: Arc<str>,
    ) -> Result<u64, SyncError> {
        self.append_pushed(origin, records, sender, None)
    }

    /// Like [`Self::append`], for records that the token `pushed_by` pushed.
    pub fn append_pushed(
        &mut self,
        origin: Origin,
        records: VerifiedRecords,
        sender: Arc<str>,
        pushed_by: Option<Arc<str>>,
    ) -> Result<u64, SyncError> {
        let hash = self
            .origins
            .is_some()
            .then(|| BatchHash::from_records(records.records()));
        let sequence = if origin == Origin::LOCAL {
            0
        } else {
            self.storage.get_last_sequence(origin) + 1
        };
        let body = records.body().clone();
        let arrival = Arrival {
            time_seconds: self.unix_time,
            sender,
        };
        let position =
            self.write_entry(|writer| writer.append(origin, sequence, records, arrival))?;
        self.receiver.has_new_artifacts = true;
        if origin.lane() == Lane::Bulk {
            self.storage.staged_bulk_bytes += body.len();
        }
        if origin.is_replicated() {
            self.storage.staged.advance(origin, sequence);
            if let Some(hash) = hash {
                self.batch_hashes.insert(origin, sequence, hash);
            }
            self.offer_batch(
                position,
                Batch {
                    origin,
                    sequence,
                    pushed_by,
                    body,
                },
            );
        }
        Ok(sequence)
    }

    /// Stages a note. A failure is ignored: every note only saves work or waiting after a restart.
    pub fn set_metadata(&mut self, key: &str, value: impl Into<Bytes>) -> bool {
        self.write_entry(|writer| writer.set_metadata(key, value.into()))
            .is_ok()
    }

    /// Stages one log entry with `write`.
    pub fn write_entry(
        &mut self,
        write: impl FnOnce(&mut StoreWriter) -> Result<LogPosition, StoreError>,
    ) -> Result<LogPosition, SyncError> {
        let result = write(&mut self.storage.writer);
        match &result {
            Ok(position) => self.storage.staged_position = *position,
            Err(error) => self.stop_if_failed(error),
        }
        Ok(result?)
    }

    /// Returns `byte_count` bytes of credit to a sender once everything staged is durable.
    pub(super) fn hold_credit(&mut self, id: ConnectionId, byte_count: usize) {
        self.storage
            .held_credit
            .push_back((self.storage.staged_position, id, byte_count));
    }

    /// Replies to `request_id` once everything staged is durable.
    pub fn request_flush(&mut self, request_id: u64) {
        self.storage
            .flush_waiters
            .push_back((self.storage.staged_position, request_id));
        self.answer_flush_waiters();
    }

    fn answer_flush_waiters(&mut self) {
        let fault = self.storage.get_fault_error();
        while let Some(&(position, request_id)) = self.storage.flush_waiters.front() {
            let result = match &fault {
                _ if position <= self.storage.durable_position && self.storage.is_gate_idle() => {
                    Ok(Response::Done)
                }
                Some(error) => Err(error.clone()),
                None => return,
            };
            self.storage.flush_waiters.pop_front();
            self.reply(request_id, result);
        }
    }

    /// Starts a group commit and the store's maintenance. A flush that is not urgent waits for more to share it.
    pub(super) fn start_storage_jobs(&mut self, is_urgent: bool) {
        let storage = &mut self.storage;
        if storage.failure.is_some() {
            return;
        }
        let is_urgent = is_urgent
            || !storage.flush_waiters.is_empty()
            || !self.visibility_waiters.is_empty()
            || storage.staged_bulk_bytes > 0
            || storage.writer.get_staged_bytes()
                >= self.tuning.window_bytes[Lane::Small as usize] / 8;
        let due_time = match (storage.disk_full_retry_time, storage.last_flush_time) {
            (Some(retry_time), _) => retry_time,
            (None, Some(last_time)) if !is_urgent => last_time + self.tuning.feed_flush_delay,
            (None, _) => self.now,
        };
        if due_time > self.now {
            if storage.staged_position > storage.durable_position {
                self.wake_at(due_time);
            }
        } else if let Some(job) = storage.writer.begin_flush() {
            storage.last_flush_time = Some(self.now);
            if std::mem::take(&mut storage.staged_bulk_bytes) > 0 {
                self.receiver.has_new_artifacts = true;
                self.wake_at(self.now);
            }
            self.counters.flush_count += 1;
            self.push_action(Action::RunJob(Job::new(true, move || {
                Output::Flushed(job.run())
            })));
        }
        if std::mem::take(&mut self.storage.may_have_jobs) {
            while let Some(job) = self.storage.writer.poll_job() {
                self.push_action(Action::RunJob(Job::new(false, move || {
                    Output::Maintained(job.run())
                })));
            }
        }
        self.storage.is_publication_due = self.storage.unpublished_frame.is_some();
        if self.storage.is_publication_due || !self.storage.is_gate_idle() {
            self.wake_at(self.now);
        }
    }

    pub(super) fn finish_flush(&mut self, result: FlushResult) {
        self.publish_frame();
        self.storage.may_have_jobs = true;
        match self.storage.writer.complete_flush(result) {
            Ok(frame) => {
                if self.storage.disk_full_retry_time.take().is_some() {
                    self.log_info("the disk has space again".to_owned());
                }
                self.storage.unpublished_frame = Some(frame);
                // Only a hub flushes back to back.
                if self.origins.is_none() || self.storage.get_staged_bytes() == 0 {
                    self.publish_frame();
                }
            }
            Err(StoreError::DiskFull) => {
                let retry_time = self.now + self.tuning.failover_timeout;
                if self
                    .storage
                    .disk_full_retry_time
                    .replace(retry_time)
                    .is_none()
                {
                    self.log_warning(
                        "the disk is full: writes are refused until it has space".to_owned(),
                    );
                }
                self.answer_flush_waiters();
            }
            Err(error @ StoreError::Failed { .. }) => self.stop_if_failed(&error),
            Err(error) => self.log_warning(format!("a flush failed and will be retried: {error}")),
        }
    }

    pub(super) fn finish_maintenance(&mut self, result: JobResult) {
        match self.storage.writer.finish_job(result) {
            Ok(()) => self.storage.may_have_jobs = true,
            Err(error) => {
                self.log_warning(format!("store maintenance failed: {error}"));
                self.stop_if_failed(&error);
            }
        }
    }

    fn publish_frame(&mut self) {
        self.storage.is_publication_due = false;
        let Some(frame) = self.storage.unpublished_frame.take() else {
            return;
        };
        self.storage.may_have_jobs = true;
        match self.storage.writer.publish_frame(frame) {
            Ok(published) => self.publish(published),
            Err(error) => self.stop_if_failed(&error),
        }
    }

    /// Publishes the frame that is due, and runs one bounded step of a large promotion.
    pub(super) fn run_promotion(&mut self) {
        if self.storage.is_publication_due {
            self.publish_frame();
        }
        if self.storage.failure.is_none() && !self.storage.is_gate_idle() {
            self.storage.may_have_jobs = true;
            match self.storage.writer.promote() {
                Ok(published) => self.publish(published),
                Err(error) => self.stop_if_failed(&error),
            }
        }
    }

    fn publish(&mut self, published: Published) {
        self.storage.durable_position = self
            .storage
            .durable_position
            .max(published.durable_position);
        for &(origin, sequence) in published
            .batches
            .iter()
            .filter(|(origin, _)| origin.is_replicated())
        {
            self.storage.durable.advance(origin, sequence);
            self.storage.durable_since_start.advance(origin, sequence);
        }
        let durable_position = self.storage.durable_position;
        while let Some((_, id, byte_count)) = self
            .storage
            .held_credit
            .pop_front_if(|(position, ..)| *position <= durable_position)
        {
            self.consume_bytes(id, byte_count);
        }
        if !published.visible.is_empty() {
            self.remove_fetch_attempts(&published.visible);
            published
                .visible
                .iter()
                .for_each(|&id| self.answer_visibility_waiters(id, &Ok(Response::Done)));
            self.push_action(Action::Visible(published.visible.clone()));
        }
        self.answer_flush_waiters();
        self.receiver.has_new_artifacts = true;
        self.events.push_back(Event::Published(published));
    }

    pub(super) fn tick_storage(&mut self) {
        if self.now >= self.storage.next_scrub_time {
            self.storage.next_scrub_time = self.now + self.tuning.scrub_interval;
            self.storage.writer.request_scrub_step();
            self.storage.may_have_jobs = true;
            // A read on another thread may have found the index damaged.
            if let Some(reason) = self.store.get_status().failure {
                self.stop_if_failed(&StoreError::Failed { reason });
            }
        }
    }

    /// Stops the node if `error` means that the store must be reopened.
    pub fn stop_if_failed(&mut self, error: &StoreError) {
        if matches!(error, StoreError::Failed { .. }) {
            self.stop(error.to_string());
        }
    }

    /// Ends all writing, and asks the driver to start the node again.
    pub fn stop(&mut self, reason: String) {
        if self.storage.failure.is_none() {
            self.storage.failure = Some(reason.clone());
            self.set_state(self.state);
            self.answer_flush_waiters();
            self.push_action(Action::Stop { reason });
        }
    }
}
