//! Sends an outbox's writes within each lane's window, and again after a rejection.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use weir_format::Lane;
use weir_store::StoreError;

use super::{Damage, Outbox};
use crate::job::Output;
use crate::leaf::failover::HubLinks;
use crate::replica::{Replica, compute_backoff};
use crate::{ConnectionId, ErrorCode, Message, SyncError, Time};

/// The first and the longest delay before a rejected write is sent again.
const RESEND_DELAYS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(5));
/// How many refused writes each acknowledgement requeues. With two, the pushes in flight double when an overload ends.
const RESEND_COUNT_PER_ACKNOWLEDGEMENT: usize = 2;
/// How many of the oldest unsent writes are read ahead, concurrently, so that the link does not wait for the disk.
const READ_AHEAD_COUNT: usize = 8;

impl Outbox {
    /// Sends what is due, if the current one of `hubs` is serving.
    pub(in crate::leaf) fn send_to_hub(&mut self, replica: &mut Replica, hubs: &HubLinks) {
        if hubs.is_serving() {
            self.send(replica, hubs.get_connections());
            if let Some(deadline) = hubs.get_hedge_deadline(self)
                && deadline > replica.now
            {
                replica.wake_at(deadline);
            }
        }
    }

    pub(in crate::leaf) fn has_unsent_bulk_writes(&self) -> bool {
        !self.lanes[Lane::Bulk as usize].unsent.is_empty()
    }

    /// `connections` has one for each lane.
    pub(super) fn send(&mut self, replica: &mut Replica, connections: [Option<ConnectionId>; 2]) {
        if self.audit.is_none()
            && let Some(connection) = connections[Lane::Small as usize]
        {
            self.coverage
                .request_renewal(replica, connection, self.recorded_sequence);
        }
        self.is_audit_due &= self.audit.is_some();
        if !self.has_work() {
            return;
        }
        if let Some(audit) = &mut self.audit
            && let Some(connection) = connections[Lane::Small as usize]
        {
            self.coverage.request_confirmation(replica, connection);
            audit.advance(replica, connection);
        }
        if let Some(connection) = connections[Lane::Small as usize] {
            self.damage_queries.send_request(replica, connection);
        }
        self.requeue_retries(replica.now);
        for (lane, connection) in [Lane::Small, Lane::Bulk].into_iter().zip(connections) {
            if let Some(id) = connection
                && replica.is_established(id)
            {
                assert_eq!(replica.connections[&id].identity, self.identity);
                self.send_lane(replica, lane, id);
            }
        }
    }

    fn send_lane(&mut self, replica: &mut Replica, lane: Lane, id: ConnectionId) {
        let queue = &mut self.lanes[lane as usize];
        let window_bytes = replica.tuning.window_bytes[lane as usize];
        while queue.in_flight.has_capacity(window_bytes)
            // An expedited write cannot overtake those that the bulk sender has queued.
            && replica.bulk_sender.count_queued_bytes(id) <= replica.tuning.bulk_threshold_bytes
            && let Some(sequence) = match lane {
                Lane::Small => queue.unsent.first().copied(),
                Lane::Bulk => self.bulk_writes.choose_write(&queue.unsent),
            }
        {
            let Some(records) = self
                .writes
                .get_mut(&sequence)
                .and_then(|write| write.body.take())
            else {
                return self.read_writes(replica, lane, Some(sequence));
            };
            if lane == Lane::Bulk {
                self.bulk_writes.record_send();
            }
            queue.unsent.remove(&sequence);
            queue
                .in_flight
                .begin_push(replica.now, sequence, records.len());
            queue.retained_bytes -= records.len();
            replica.send(
                id,
                &Message::Push {
                    request_id: sequence,
                    require_visible: true,
                    records,
                },
            );
        }
        self.read_writes(replica, lane, None);
    }

    /// Starts to read the bodies that are not in memory: those of `next_sequence` and of the oldest unsent writes.
    fn read_writes(&mut self, replica: &mut Replica, lane: Lane, next_sequence: Option<u64>) {
        let queue = &mut self.lanes[lane as usize];
        for sequence in next_sequence
            .into_iter()
            .chain(queue.unsent.iter().copied().take(READ_AHEAD_COUNT))
        {
            let lacks_body = self
                .writes
                .get(&sequence)
                .is_some_and(|write| write.body.is_none());
            if lacks_body && queue.reading.insert(sequence) {
                let identity = self.identity;
                replica.spawn_job(move |store| {
                    let result = store
                        .read_batch(identity.get_origin(), sequence)
                        .map(|batch| batch.map(|batch| batch.body));
                    Output::OutboxRead {
                        identity,
                        lane,
                        sequence,
                        result,
                    }
                });
            }
        }
    }

    pub(super) fn finish_read(
        &mut self,
        replica: &mut Replica,
        lane: Lane,
        sequence: u64,
        result: Result<Option<Bytes>, StoreError>,
    ) {
        self.lanes[lane as usize].reading.remove(&sequence);
        let Some(write) = self.writes.get_mut(&sequence) else {
            return;
        };
        match result.and_then(|body| {
            body.ok_or(StoreError::UnreadableBatch {
                origin: self.identity.get_origin(),
                sequence,
            })
        }) {
            Ok(body) => {
                self.lanes[lane as usize].retained_bytes += body.len();
                write.body = Some(body);
                write.damage = None;
            }
            Err(error) => {
                write.damage = match error {
                    StoreError::Damaged(reference) => {
                        self.damage_queries.queue_reference(reference);
                        Some(Damage::Artifact(reference))
                    }
                    StoreError::UnreadableBatch { .. } => Some(Damage::LostFrame),
                    _ => None,
                };
                self.lanes[lane as usize].unsent.remove(&sequence);
                self.schedule_retry(replica, sequence, error.into());
            }
        }
    }

    /// Whether a lane has had no answer for `timeout`, plus the time that its oldest push may take to arrive.
    pub(in crate::leaf) fn is_overdue(&self, now: Time, timeout: Duration) -> bool {
        let bulk_timeout = timeout * 8;
        if (self.audit.as_ref()).is_some_and(|audit| audit.is_overdue(now, timeout, bulk_timeout)) {
            return true;
        }
        let [small, bulk] = &self.lanes;
        small.in_flight.is_overdue(now, timeout) || bulk.in_flight.is_overdue(now, bulk_timeout)
    }

    /// Returns when the small pushes in flight exceed `timeout`, if a request waits for them and no bulk data would
    /// have to be sent again to another hub.
    pub(in crate::leaf) fn get_hedge_deadline(&self, timeout: Duration) -> Option<Time> {
        let [small, bulk] = &self.lanes;
        if self.waiters.is_empty() || !bulk.unsent.is_empty() || !bulk.in_flight.is_empty() {
            return None;
        }
        small.in_flight.get_deadline(timeout)
    }

    /// Notes the answer to a push, and returns when it was sent.
    pub(super) fn finish_push(&mut self, sequence: u64, now: Time) -> Option<Time> {
        let lane = &mut self.lanes[self.writes.get(&sequence)?.lane as usize];
        lane.in_flight.finish_push(now, sequence)
    }

    pub(super) fn handle_rejected(
        &mut self,
        replica: &mut Replica,
        sequence: u64,
        error: SyncError,
    ) {
        if self.finish_push(sequence, replica.now).is_some() {
            replica.counters.rejected_push_count += 1;
            self.schedule_retry(replica, sequence, error);
        }
    }

    /// Sends a write again after a delay, whatever the error.
    fn schedule_retry(&mut self, replica: &mut Replica, sequence: u64, error: SyncError) {
        let Some(write) = self.writes.get_mut(&sequence) else {
            return;
        };
        let delay = compute_backoff(RESEND_DELAYS.0, write.rejection_count, RESEND_DELAYS.1);
        write.rejection_count = write.rejection_count.saturating_add(1);
        write.lacks_dependency =
            matches!(error.code, ErrorCode::Incomplete | ErrorCode::MissingBase);
        self.retries.insert((replica.now + delay, sequence));
        if error.code == ErrorCode::Overloaded {
            (self.lanes[write.lane as usize].refused).insert(sequence, replica.now + delay);
        }
        if !error.code.is_retryable() && error.code != ErrorCode::MissingBase {
            self.fail_waiters(replica, sequence, &error);
        }
        self.last_error = Some(error);
        self.fail_blocked_waiters(replica, &BTreeSet::new());
    }

    /// Ends the backoff of the oldest refused writes of `lane`, on which the hub has just acknowledged a push.
    pub(super) fn requeue_refused_writes(&mut self, lane: Lane) {
        let queue = &mut self.lanes[lane as usize];
        for (sequence, retry_time) in
            std::iter::from_fn(|| queue.refused.pop_first()).take(RESEND_COUNT_PER_ACKNOWLEDGEMENT)
        {
            self.retries.remove(&(retry_time, sequence));
            queue.unsent.insert(sequence);
        }
    }

    pub(super) fn requeue_retries(&mut self, now: Time) {
        for (_, sequence) in self.retries.extract_if(..=(now, u64::MAX), |_| true) {
            if let Some(write) = self.writes.get(&sequence) {
                let queue = &mut self.lanes[write.lane as usize];
                queue.refused.remove(&sequence);
                queue.unsent.insert(sequence);
            }
        }
    }
}
