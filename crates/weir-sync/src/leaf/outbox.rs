//! The outbox: the leaf's own writes, each pushed until two hubs have acknowledged it.
//!
//! The writes are the stream [`Origin::OUTBOX`] in the log, and a note holds the end of its acknowledged prefix. A
//! write is sent while its local fsync runs. Its sequence number is the request id of its push.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use weir_format::{Id, Kind, Lane, Origin};
use weir_store::{StoreError, VerifiedRecords};

use super::Leaf;
use super::bulk_writes::BulkWrites;
use super::metadata::AcknowledgedWrites;
use crate::inbound::check_push_size;
use crate::job::Output;
use crate::replica::{Replica, compute_backoff};
use crate::{ConnectionId, ErrorCode, Message, Response, SyncError, Time};

/// The note that holds the last acknowledgement of the acknowledged prefix, as a frame.
const METADATA_KEY: &str = "outbox";
/// The most pushes in flight in one lane.
const MAX_IN_FLIGHT_COUNT: usize = 1024;
/// How many of the oldest unsent writes are read ahead, concurrently, so that the link does not wait for the disk.
const READ_AHEAD_COUNT: usize = 8;
/// How many acknowledged manifests are remembered for requests that come just after the acknowledgement.
const RECENT_MANIFEST_COUNT: usize = 256;
/// The lowest rate at which a hub is expected to take pushes. It extends the timeout of large ones.
const MIN_BYTES_PER_SECOND: f64 = 4e6;

#[derive(Default)]
pub(super) struct Outbox {
    /// The unacknowledged writes.
    writes: BTreeMap<u64, Write>,
    lanes: [LaneQueue; 2],
    /// The rejected writes, by the time of their next attempt.
    retries: BTreeSet<(Time, u64)>,
    bulk_writes: BulkWrites,
    waiters: Vec<Waiter>,
    /// The latest acknowledged manifests, with their hubs.
    recent_manifests: VecDeque<(Id, [String; 2])>,
    last_hubs: Vec<String>,
    last_error: Option<SyncError>,
}

struct Waiter {
    request_id: u64,
    /// It is answered once this write and all earlier ones are acknowledged,
    sequence: u64,
    /// or as soon as this manifest is.
    manifest_id: Option<Id>,
}

struct Write {
    lane: Lane,
    /// The last manifest in it, unless it is from before this start.
    manifest_id: Option<Id>,
    body: Option<Bytes>,
    rejection_count: u32,
}

#[derive(Default)]
struct LaneQueue {
    unsent: BTreeSet<u64>,
    /// The size and the time of each push in flight.
    sent: BTreeMap<u64, (usize, Time)>,
    sent_bytes: usize,
    /// The bytes of the bodies that are kept in memory.
    retained_bytes: usize,
    /// When the hub last answered, or was given work while it had none.
    progress_time: Time,
    /// The writes whose bodies are being read from the log.
    reading: BTreeSet<u64>,
}

impl Outbox {
    pub fn load(replica: &mut Replica) -> Self {
        let mut outbox = Self::default();
        let last_sequence = replica.storage.get_last_sequence(Origin::OUTBOX);
        let mut acknowledged_sequence = 0;
        if let Some(Ok(AcknowledgedWrites { sequence, hubs })) = replica
            .store
            .get_metadata(METADATA_KEY)
            .map(|value| AcknowledgedWrites::decode(&value))
        {
            (acknowledged_sequence, outbox.last_hubs) =
                (sequence.min(last_sequence), hubs.to_vec());
            // If the log lost writes, their sequence numbers are used again and must not count as acknowledged.
            if sequence > last_sequence {
                replica.set_metadata(
                    METADATA_KEY,
                    AcknowledgedWrites {
                        sequence: last_sequence,
                        hubs,
                    }
                    .encode(),
                );
            }
        }
        let sequences = acknowledged_sequence + 1..=last_sequence;
        let mut total_bytes = 0;
        let is_bulk = sequences.clone().any(|sequence| {
            let batch = replica
                .store
                .read_batch(Origin::OUTBOX, sequence)
                .ok()
                .flatten();
            total_bytes += batch.map_or(0, |batch| batch.body.len());
            total_bytes > replica.tuning.bulk_threshold_bytes
        });
        outbox.bulk_writes = BulkWrites::from_recovered(sequences.clone().filter(|_| is_bulk));
        sequences.for_each(|sequence| {
            outbox.insert(
                sequence,
                if is_bulk { Lane::Bulk } else { Lane::Small },
                None,
                None,
            )
        });
        outbox
    }

    fn insert(&mut self, sequence: u64, lane: Lane, manifest_id: Option<Id>, body: Option<Bytes>) {
        self.lanes[lane as usize].retained_bytes += body.as_ref().map_or(0, Bytes::len);
        self.writes.insert(
            sequence,
            Write {
                lane,
                manifest_id,
                body,
                rejection_count: 0,
            },
        );
        self.lanes[lane as usize].unsent.insert(sequence);
    }

    pub fn count_unacknowledged(&self) -> usize {
        self.writes.len()
    }

    fn get_first_unacknowledged(&self) -> u64 {
        self.writes
            .first_key_value()
            .map_or(u64::MAX, |(&sequence, _)| sequence)
    }

    pub fn describe_problem(&self) -> Option<String> {
        self.last_error
            .as_ref()
            .map(|error| format!("a push failed and will be retried: {error}"))
    }

    pub fn cancel_wait(&mut self, request_id: u64) {
        self.waiters
            .retain(|waiter| waiter.request_id != request_id);
    }

    /// Makes every unacknowledged write due to be sent.
    pub fn requeue_sent(&mut self) {
        for lane in &mut self.lanes {
            lane.unsent
                .extend(std::mem::take(&mut lane.sent).into_keys());
            lane.sent_bytes = 0;
        }
        self.requeue_retries(Time::MAX);
    }

    fn requeue_retries(&mut self, now: Time) {
        for (_, sequence) in self.retries.extract_if(..=(now, u64::MAX), |_| true) {
            self.writes
                .get(&sequence)
                .map(|write| self.lanes[write.lane as usize].unsent.insert(sequence));
        }
    }

    /// Whether a lane has had no answer for `timeout`, plus the time that its oldest push may take to arrive.
    pub fn is_overdue(&self, now: Time, timeout: Duration) -> bool {
        self.lanes.iter().zip([1, 8]).any(|(lane, factor)| {
            lane.sent
                .first_key_value()
                .is_some_and(|(_, &(byte_count, _))| {
                    let transfer_time =
                        Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
                    now >= lane.progress_time + timeout * factor + transfer_time
                })
        })
    }

    /// Notes the answer to a push, and returns when it was sent.
    fn finish_push(&mut self, sequence: u64, now: Time) -> Option<Time> {
        let lane = &mut self.lanes[self.writes.get(&sequence)?.lane as usize];
        let (byte_count, send_time) = lane.sent.remove(&sequence)?;
        (lane.sent_bytes, lane.progress_time) = (lane.sent_bytes - byte_count, now);
        Some(send_time)
    }
}

impl Leaf {
    pub(super) fn write_to_outbox(&mut self, request_id: u64, records: VerifiedRecords) {
        let result = if records.records().is_empty() {
            Ok(())
        } else {
            self.append_write(records)
        };
        match result {
            Ok(()) => self.replica.request_flush(request_id),
            Err(error) => self.replica.reply(request_id, Err(error)),
        }
    }

    fn append_write(&mut self, records: VerifiedRecords) -> Result<(), SyncError> {
        check_push_size(&records)?;
        let (outbox, tuning) = (&mut self.outbox, &self.replica.tuning);
        let manifests = records
            .records()
            .iter()
            .filter(|record| record.kind == Kind::Manifest);
        let manifest_ids: Vec<Id> = manifests.map(|record| record.id).collect();
        let sequence = self.replica.storage.get_last_sequence(Origin::OUTBOX) + 1;
        let is_bulk = outbox.bulk_writes.admit_write(
            self.replica.now,
            sequence,
            &records,
            !manifest_ids.is_empty(),
            tuning.bulk_threshold_bytes,
        );
        let lane = if is_bulk { Lane::Bulk } else { Lane::Small };
        let has_capacity =
            outbox.lanes[lane as usize].retained_bytes < tuning.window_bytes[lane as usize];
        let body = (has_capacity && self.hubs.is_serving()).then(|| records.body().clone());
        self.replica
            .append(Origin::OUTBOX, records, self.replica.name.clone())
            .inspect_err(|_| outbox.bulk_writes.remove_write(sequence))?;
        outbox.insert(sequence, lane, manifest_ids.last().copied(), body);
        if let Some(scope) = &mut self.scope {
            scope.record_write(manifest_ids);
        }
        Ok(())
    }

    pub(super) fn wait_until_acknowledged(&mut self, request_id: u64) {
        self.add_waiter(request_id, None);
    }

    pub(super) fn wait_until_manifest_acknowledged(&mut self, request_id: u64, id: Id) {
        match self
            .outbox
            .recent_manifests
            .iter()
            .find(|(recent_id, _)| *recent_id == id)
        {
            Some((_, hubs)) => self.replica.reply(
                request_id,
                Ok(Response::Acknowledged {
                    hubs: hubs.to_vec(),
                }),
            ),
            None => self.add_waiter(request_id, Some(id)),
        }
    }

    fn add_waiter(&mut self, request_id: u64, manifest_id: Option<Id>) {
        let sequence = self.replica.storage.get_last_sequence(Origin::OUTBOX);
        self.outbox.waiters.push(Waiter {
            request_id,
            sequence,
            manifest_id,
        });
        self.outbox.requeue_retries(Time::MAX);
        self.answer_acknowledgement_waiters();
    }

    fn answer_acknowledgement_waiters(&mut self) {
        let first_sequence = self.outbox.get_first_unacknowledged();
        for Waiter { request_id, .. } in self
            .outbox
            .waiters
            .extract_if(.., |waiter| waiter.sequence < first_sequence)
        {
            self.replica.reply(
                request_id,
                Ok(Response::Acknowledged {
                    hubs: self.outbox.last_hubs.clone(),
                }),
            );
        }
    }

    /// Fails the requests that wait for the write `first_sequence` or a later one.
    pub(super) fn fail_acknowledgement_waiters(&mut self, first_sequence: u64, error: &SyncError) {
        for Waiter { request_id, .. } in self
            .outbox
            .waiters
            .extract_if(.., |waiter| waiter.sequence >= first_sequence)
        {
            self.replica.reply(request_id, Err(error.clone()));
        }
    }

    pub(super) fn send_outbox(&mut self) {
        if self.outbox.writes.is_empty() {
            return;
        }
        self.outbox.requeue_retries(self.replica.now);
        for (lane, id) in [Lane::Small, Lane::Bulk]
            .into_iter()
            .zip(self.hubs.get_connections())
        {
            if let Some(id) =
                id.filter(|&id| self.replica.is_established(id) && self.hubs.is_serving())
            {
                self.send_lane(lane, id);
            }
        }
    }

    fn send_lane(&mut self, lane: Lane, id: ConnectionId) {
        let queue = &mut self.outbox.lanes[lane as usize];
        let window_bytes = self.replica.tuning.window_bytes[lane as usize];
        while queue.sent_bytes < window_bytes
            && queue.sent.len() < MAX_IN_FLIGHT_COUNT
            // An expedited write cannot overtake those that the bulk sender has queued.
            && self.replica.bulk_sender.count_queued_bytes(id) <= self.replica.tuning.bulk_threshold_bytes
            && let Some(sequence) = match lane {
                Lane::Small => queue.unsent.first().copied(),
                Lane::Bulk => self.outbox.bulk_writes.choose_write(&queue.unsent),
            }
        {
            let Some(records) = self
                .outbox
                .writes
                .get_mut(&sequence)
                .and_then(|write| write.body.take())
            else {
                return self.read_writes(lane, Some(sequence));
            };
            if queue.sent.is_empty() {
                queue.progress_time = self.replica.now;
            }
            if lane == Lane::Bulk {
                self.outbox.bulk_writes.record_send();
            }
            queue.unsent.remove(&sequence);
            queue
                .sent
                .insert(sequence, (records.len(), self.replica.now));
            queue.sent_bytes += records.len();
            queue.retained_bytes -= records.len();
            self.replica.send(
                id,
                &Message::Push {
                    request_id: sequence,
                    require_visible: true,
                    records,
                },
            );
        }
        self.read_writes(lane, None);
    }

    /// Starts to read the bodies that are not in memory: those of `next_sequence` and of the oldest unsent writes.
    fn read_writes(&mut self, lane: Lane, next_sequence: Option<u64>) {
        let queue = &mut self.outbox.lanes[lane as usize];
        for sequence in next_sequence
            .into_iter()
            .chain(queue.unsent.iter().copied().take(READ_AHEAD_COUNT))
        {
            let lacks_body = self
                .outbox
                .writes
                .get(&sequence)
                .is_some_and(|write| write.body.is_none());
            if lacks_body && queue.reading.insert(sequence) {
                self.replica.spawn_job(move |store| {
                    let result = store
                        .read_batch(Origin::OUTBOX, sequence)
                        .map(|batch| batch.map(|batch| batch.body));
                    Output::OutboxRead {
                        lane,
                        sequence,
                        result,
                    }
                });
            }
        }
    }

    pub(super) fn finish_outbox_read(
        &mut self,
        lane: Lane,
        sequence: u64,
        result: Result<Option<Bytes>, StoreError>,
    ) {
        self.outbox.lanes[lane as usize].reading.remove(&sequence);
        let Some(write) = self.outbox.writes.get_mut(&sequence) else {
            return;
        };
        match result.and_then(|body| {
            body.ok_or(StoreError::UnreadableBatch {
                origin: Origin::OUTBOX,
                sequence,
            })
        }) {
            Ok(body) => {
                self.outbox.lanes[lane as usize].retained_bytes += body.len();
                write.body = Some(body);
            }
            Err(error) => {
                self.outbox.lanes[lane as usize].unsent.remove(&sequence);
                self.schedule_retry(sequence, error.into());
            }
        }
    }

    pub(super) fn handle_acknowledged(&mut self, sequence: u64, hubs: [String; 2]) {
        let Some(send_time) = self.outbox.finish_push(sequence, self.replica.now) else {
            return;
        };
        let latency = self.replica.get_age(send_time);
        self.replica.counters.record_acknowledgement(latency);
        self.hubs.record_answer_latency(&self.replica, latency);
        let outbox = &mut self.outbox;
        let is_first = outbox.get_first_unacknowledged() == sequence;
        if let Some(id) = outbox
            .writes
            .remove(&sequence)
            .and_then(|write| write.manifest_id)
        {
            for waiter in outbox
                .waiters
                .extract_if(.., |waiter| waiter.manifest_id == Some(id))
            {
                self.replica.reply(
                    waiter.request_id,
                    Ok(Response::Acknowledged {
                        hubs: hubs.to_vec(),
                    }),
                );
            }
            outbox.recent_manifests.truncate(RECENT_MANIFEST_COUNT - 1);
            outbox.recent_manifests.push_front((id, hubs.clone()));
        }
        outbox.last_hubs = hubs.to_vec();
        outbox.bulk_writes.remove_write(sequence);
        if outbox.retries.is_empty() {
            outbox.last_error = None;
        }
        if is_first {
            let last_sequence = self.replica.storage.get_last_sequence(Origin::OUTBOX);
            let request_id = last_sequence.min(outbox.get_first_unacknowledged() - 1);
            self.replica.set_metadata(
                METADATA_KEY,
                AcknowledgedWrites {
                    sequence: request_id,
                    hubs,
                }
                .encode(),
            );
            self.answer_acknowledgement_waiters();
        }
    }

    pub(super) fn handle_rejected(&mut self, sequence: u64, error: SyncError) {
        if self
            .outbox
            .finish_push(sequence, self.replica.now)
            .is_some()
        {
            self.replica.counters.rejected_push_count += 1;
            self.schedule_retry(sequence, error);
        }
    }

    /// Sends a write again after a delay. It is never dropped, whatever the error.
    fn schedule_retry(&mut self, sequence: u64, error: SyncError) {
        let Some(write) = self.outbox.writes.get_mut(&sequence) else {
            return;
        };
        let tuning = &self.replica.tuning;
        let delay = compute_backoff(
            tuning.heartbeat_interval / 2,
            write.rejection_count,
            tuning.connection_timeout,
        );
        write.rejection_count = write.rejection_count.saturating_add(1);
        self.outbox
            .retries
            .insert((self.replica.now + delay, sequence));
        if !error.code.is_retryable() && error.code != ErrorCode::MissingBase {
            self.fail_acknowledgement_waiters(sequence, &error);
        }
        self.outbox.last_error = Some(error);
    }
}
