//! What a [`Replica`] does with its log: appending, flushing, publishing, and stopping after a failure.

use std::sync::Arc;

use bytes::Bytes;
use weir_format::{Batch, Lane, Origin};
use weir_store::gate::Arrival;
use weir_store::{
    FlushResult, JobResult, LogPosition, Published, StoreError, StoreWriter, VerifiedRecords,
};

use super::{Event, Replica, compute_cost, storage};
use crate::job::Output;
use crate::{Action, BatchHash, Job, JobKind, NodeState, Response, StopCause, SyncError};

impl Replica {
    pub(crate) fn is_flush_stalled(&self) -> bool {
        let start_time = self.storage.get_flush_start_time();
        start_time.is_some_and(|time| self.get_age(time) >= weir_consensus::STALL_TIMEOUT)
    }

    /// Whether data of `lane` may be appended now.
    pub(crate) fn can_append(&self, lane: Lane) -> bool {
        self.storage.can_append(lane, self.state, &self.tuning)
    }

    /// Like [`Self::append`], for records that the token `pushed_by` pushed.
    pub(crate) fn append_pushed(
        &mut self,
        origin: Origin,
        records: VerifiedRecords,
        sender: Arc<str>,
        pushed_by: Option<Arc<str>>,
    ) -> Result<u64, SyncError> {
        let hash = self
            .is_hub()
            .then(|| BatchHash::from_records(records.records()));
        let body = records.body().clone();
        let cost = compute_cost(&records);
        let arrival = Arrival {
            time_seconds: self.unix_time,
            sender,
            pushed_by: pushed_by.clone(),
        };
        let result = self.storage.append(origin, records, arrival);
        let (sequence, position) = result.inspect_err(|error| self.stop_if_failed(error))?;
        if !origin.is_replicated() {
            return Ok(sequence);
        }
        self.mesh.raise_limit(origin, sequence);
        match hash {
            Some(hash) => {
                self.batch_hashes.insert(origin, sequence, hash);
                self.stream_costs.add_batch(origin, sequence, cost);
            }
            // Everything in a leaf's streams came from a feed, so it is durable on two hubs.
            None => self.feed.raise_limit(origin, sequence),
        }
        if self.is_hub() || self.feed.has_subscriptions() {
            let capacity_bytes = 2 * self.tuning.window_bytes[origin.lane()];
            let batch = Batch {
                origin,
                sequence,
                pushed_by,
                body,
            };
            self.cache.insert(self.now, position, batch, capacity_bytes);
        }
        Ok(sequence)
    }

    /// Stages one log entry with `write`.
    pub(crate) fn write_entry(
        &mut self,
        write: impl FnOnce(&mut StoreWriter) -> Result<LogPosition, StoreError>,
    ) -> Result<LogPosition, SyncError> {
        let result = self.storage.write_entry(write);
        Ok(result.inspect_err(|error| self.stop_if_failed(error))?)
    }

    /// Stages `records` as the next batch of `origin`, and returns its sequence number.
    pub(crate) fn append(
        &mut self,
        origin: Origin,
        records: VerifiedRecords,
        sender: Arc<str>,
    ) -> Result<u64, SyncError> {
        self.append_pushed(origin, records, sender, None)
    }

    /// Stages a value of the store's metadata, and returns whether that succeeded. On a full disk it is
    /// staged once there is space, before anything else, since a marker of a loss must precede the catch-up.
    pub(crate) fn set_metadata(&mut self, key: &str, value: impl Into<Bytes>) -> bool {
        let result = self.storage.set_metadata(key, value.into());
        result
            .inspect_err(|error| self.stop_if_failed(error))
            .is_ok()
    }

    /// Stops the node if `error` means that the store must be reopened.
    pub(crate) fn stop_if_failed(&mut self, error: &StoreError) {
        if matches!(error, StoreError::Failed { .. }) {
            self.stop(StopCause::StoreFailed, error.to_string());
        }
    }

    /// Ends all writing, and asks the driver to start the node again.
    pub(crate) fn stop(&mut self, cause: StopCause, reason: String) {
        if self.storage.failure.is_none() {
            self.storage.failure = Some(reason.clone());
            self.set_state(self.state);
            self.answer_flush_waiters();
            self.push_action(Action::Stop { cause, reason });
        }
    }

    /// Replies to `request_id` once everything staged is durable.
    pub(crate) fn request_flush(&mut self, request_id: u64) {
        self.storage.add_flush_waiter(request_id);
        self.answer_flush_waiters();
    }

    fn answer_flush_waiters(&mut self) {
        while let Some((request_id, result)) = self.storage.pop_flush_reply() {
            self.reply(request_id, result);
        }
    }

    /// Starts a group commit and the store's maintenance.
    pub(super) fn start_storage_jobs(&mut self, is_urgent: bool) {
        if self.storage.failure.is_some() {
            return;
        }
        let is_urgent = is_urgent || self.list_awaited_manifests().len() > 0;
        let (flush, wake_time) = self.storage.begin_flush(self.now, is_urgent, &self.tuning);
        self.wake_at(wake_time);
        if let Some(flush) = flush {
            self.counters.flush_count += 1;
            let is_recovering = self.state == NodeState::Recovering;
            if !is_recovering {
                self.store.record_foreground_activity();
            }
            // No push waits for the flushes of a recovering hub, so they may read the disk.
            let preloading_store = is_recovering.then(|| self.store.clone());
            let job = Job::new(JobKind::StoreFlush, move || {
                let result = flush.run();
                if let Some(store) = preloading_store {
                    store.preload_flush(&result);
                }
                Output::Flushed(result)
            });
            self.push_action(Action::RunJob(job));
        }
        for job in self.storage.take_maintenance_jobs() {
            self.push_action(Action::RunJob(job));
        }
        if self.storage.finish_poll() {
            self.wake_at(self.now);
        }
    }

    pub(crate) fn finish_flush(&mut self, result: FlushResult) {
        self.publish(storage::Storage::publish_frame);
        let was_disk_full = self.storage.get_fault() == Some(NodeState::DiskFull);
        match self.storage.complete_flush(self.now, result) {
            Ok(()) => {
                if was_disk_full {
                    self.log_info("the disk has space again".to_owned());
                }
                // Only a hub flushes back to back.
                if !self.is_hub() || self.storage.get_staged_bytes() == 0 {
                    self.publish(storage::Storage::publish_frame);
                }
            }
            Err(StoreError::DiskFull) => {
                if !was_disk_full {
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

    pub(crate) fn finish_maintenance(&mut self, result: JobResult) {
        if let Err(error) = self.storage.finish_maintenance(result) {
            self.log_warning(format!("store maintenance failed: {error}"));
            self.stop_if_failed(&error);
        }
    }

    /// Runs `step`, and tells everything that waits for what it made durable or visible.
    pub(super) fn publish(
        &mut self,
        step: fn(&mut storage::Storage) -> Result<Option<Published>, StoreError>,
    ) {
        let published = match step(&mut self.storage) {
            Ok(Some(published)) => published,
            Ok(None) => return,
            Err(error) => return self.stop_if_failed(&error),
        };
        while let Some((id, byte_count)) = self.storage.pop_durable_credit() {
            self.consume_bytes(id, byte_count);
        }
        if !published.visible.is_empty() {
            self.shared.remove_attempts(&published.visible);
            for &id in &published.visible {
                self.answer_visibility_waiters(id, &Ok(Response::Done));
            }
            self.push_action(Action::Visible(published.visible.clone()));
        }
        self.answer_flush_waiters();
        self.storage.has_new_artifacts = true;
        self.events.push_back(Event::Published(published));
    }
}
