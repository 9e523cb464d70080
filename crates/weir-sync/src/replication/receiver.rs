//! Receiving origin streams: batches are appended in order, and wait in a queue while they cannot be.
//!
//! A batch waits for its delta bases, for room in a flush, or for disk space. Its sender gets no credit for it
//! meanwhile, so the credit windows bound the queues.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_format::{Batch, Id, Lane, Origin, Reference, parse_records};
use weir_store::{Presence, Store, StoreError, VerifiedRecords};

use super::batch_repair::BatchRepair;
use super::reverification::{Candidate, Reverification, verify_candidates};
use crate::job::Output;
use crate::replica::{Replica, Role};
use crate::{ConnectionId, Message, NodeState, Time};

/// How long a batch waits for another stream to bring a delta base, before that is fetched by id.
const BASE_DELAY: Duration = Duration::from_millis(700);
/// The same for a small batch, behind which every later push of its origin waits.
const URGENT_BASE_DELAY: Duration = Duration::from_millis(100);
/// How long a batch blocks its stream for a delta base before another copy is requested, and between such requests.
const COPY_REQUEST_INTERVAL: Duration = Duration::from_millis(2500);
/// The bytes of one stream's batches past which a job gets no more of them.
const MAX_CANDIDATE_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(crate) struct Receiver {
    queues: BTreeMap<Origin, BTreeMap<u64, QueuedBatch>>,
    /// The node that last sent a copy without a destroyed base, and when. Later versions of that file follow.
    last_copy: Option<(Arc<str>, Time)>,
    /// Rotates the node that is asked for a copy.
    rotation: usize,
}

struct QueuedBatch {
    connection: ConnectionId,
    sender: Arc<str>,
    pushed_by: Option<Arc<str>>,
    body: Bytes,
    state: BatchState,
    /// Whether a running job may verify it.
    is_in_job: bool,
    receive_time: Time,
    /// When a copy is requested next, once the batch has blocked its stream.
    copy_request_time: Option<Time>,
}

enum BatchState {
    Verified(VerifiedRecords),
    MissingBase(Id),
    /// Verification is running, or failed for a local reason, such as a read error. The next tick then repeats it.
    Unverified,
}

/// Whether the blob `id` can serve as a delta base.
pub(crate) fn has_base(store: &Store, id: Id) -> bool {
    matches!(
        store.get_presence(Reference::blob(id)),
        Ok(Presence::Staged | Presence::Durable)
    )
}

/// Returns the delta bases of the records in `body` that neither `store` nor an earlier record holds.
pub(crate) fn find_absent_bases(store: &Store, body: &Bytes) -> Vec<Reference> {
    let mut known_ids = std::collections::HashSet::new();
    let mut bases = Vec::new();
    for record in parse_records(body.clone()).unwrap_or_default() {
        bases.extend(
            record
                .base()
                .filter(|&base| known_ids.insert(base) && !has_base(store, base)),
        );
        known_ids.insert(record.id);
    }
    bases.into_iter().map(Reference::blob).collect()
}

impl Receiver {
    pub(super) fn receive_batch(
        &mut self,
        replica: &mut Replica,
        batch_repair: &mut BatchRepair,
        id: ConnectionId,
        batch: Batch,
        records: Option<Result<VerifiedRecords, StoreError>>,
    ) {
        let Batch {
            origin,
            sequence,
            pushed_by,
            body,
        } = batch;
        replica.record_data(id);
        replica.counters.received_batch_count += 1;

        if let Some(queue) = self.queues.get_mut(&origin)
            && let Some(queued) = queue.get(&sequence)
            && matches!(queued.state, BatchState::MissingBase(_))
            && queued.body != body
        {
            replica.consume_bytes(queued.connection, queued.body.len());
            queue.remove(&sequence);
            self.last_copy = Some((replica.connections[&id].name.clone(), replica.now));
            // The next version of the file may be blocking another stream.
            for mut head in self.queues.values_mut().filter_map(BTreeMap::first_entry) {
                head.get_mut().copy_request_time = None;
            }
        }
        let is_queued = self
            .queues
            .get(&origin)
            .is_some_and(|queue| queue.contains_key(&sequence));
        if is_queued || sequence <= replica.storage.staged.get(origin) {
            replica.counters.duplicate_batch_count += 1;
            if let Some(records) = records {
                batch_repair.receive_batch_copy(replica, id, origin, sequence, records, pushed_by);
            }
            return replica.consume_bytes(id, body.len());
        }
        if replica.is_hub() && replica.get_origins().contains(&origin) {
            return replica.refuse_message(id);
        }
        let sender = replica.connections[&id].name.clone();
        let queued = QueuedBatch {
            connection: id,
            sender,
            pushed_by,
            body,
            state: BatchState::Unverified,
            is_in_job: false,
            receive_time: replica.now,
            copy_request_time: None,
        };
        self.queues
            .entry(origin)
            .or_default()
            .insert(sequence, queued);
        match records {
            Some(records) => {
                self.set_result(replica, origin, sequence, records);
                self.advance_queue(replica, origin);
            }
            None => self.verify_again(replica, origin, sequence),
        }
    }

    fn set_result(
        &mut self,
        replica: &mut Replica,
        origin: Origin,
        sequence: u64,
        result: Result<VerifiedRecords, StoreError>,
    ) {
        let Some(queue) = self.queues.get_mut(&origin) else {
            return;
        };
        let Some(queued) = queue.get_mut(&sequence) else {
            return;
        };
        match result {
            Ok(records) => queued.state = BatchState::Verified(records),
            Err(StoreError::MissingBase(base)) => queued.state = BatchState::MissingBase(base),
            Err(error @ StoreError::Invalid(_)) => {
                let id = queued.connection;
                queue.remove(&sequence);
                replica.refuse(id, error.into());
            }
            Err(error) => {
                queued.state = BatchState::Unverified;
                replica.stop_if_failed(&error);
            }
        }
    }

    /// Appends the queued batches that are ready.
    pub(super) fn advance_queues(&mut self, replica: &mut Replica) {
        while std::mem::take(&mut replica.storage.has_new_artifacts) {
            let origins: Vec<Origin> = self.queues.keys().copied().collect();
            for origin in origins {
                self.advance_queue(replica, origin);
            }
        }
    }

    fn advance_queue(&mut self, replica: &mut Replica, origin: Origin) {
        if let Some(sequence) = self.append_verified(replica, origin) {
            self.verify_again(replica, origin, sequence);
        }
    }

    /// Appends the next batches of `origin`. Returns the one at which it stops, if that is due for a verification.
    fn append_verified(&mut self, replica: &mut Replica, origin: Origin) -> Option<u64> {
        loop {
            let sequence = replica.storage.staged.get(origin) + 1;
            let can_append = replica.can_append(origin.lane());
            let queue = self.queues.get_mut(&origin)?;
            let Some(queued) = queue.get_mut(&sequence) else {
                if queue.is_empty() {
                    self.queues.remove(&origin);
                }
                return None;
            };
            match std::mem::replace(&mut queued.state, BatchState::Unverified) {
                BatchState::Verified(records) if can_append => {
                    // The batch that holds a base may have failed, or may be waiting in another queue.
                    if !records
                        .cross_batch_bases()
                        .iter()
                        .all(|&base| has_base(&replica.store, base))
                    {
                        return Some(sequence);
                    }
                    let (id, sender, byte_count) =
                        (queued.connection, queued.sender.clone(), queued.body.len());
                    let pushed_by = queued.pushed_by.clone();
                    replica
                        .append_pushed(origin, records, sender, pushed_by)
                        .ok()?;
                    queue.remove(&sequence);
                    replica.storage.hold_credit(id, byte_count);
                }
                state => {
                    let is_due = matches!(state, BatchState::MissingBase(base) if has_base(&replica.store, base));
                    queued.state = state;
                    return is_due.then_some(sequence);
                }
            }
        }
    }

    /// Starts a job that verifies the batch `sequence` of `origin`, and the queued batches of its lane that can follow.
    fn verify_again(&mut self, replica: &mut Replica, origin: Origin, sequence: u64) {
        let queue = self.queues.get_mut(&origin);
        let Some(queued) = queue.and_then(|queue| queue.get_mut(&sequence)) else {
            return;
        };
        if queued.is_in_job {
            return;
        }
        queued.state = BatchState::Unverified;
        let mut streams = vec![self.take_candidates(origin, sequence)];
        for other in Vec::from_iter(self.queues.keys().copied()) {
            if other != origin && other.lane() == origin.lane() {
                streams.push(self.take_candidates(other, replica.storage.staged.get(other) + 1));
            }
        }
        replica.spawn_job(move |store| Output::BatchesVerified(verify_candidates(store, streams)));
    }

    /// Assigns to a job the consecutive batches of `origin`, from `first_sequence`, that no job has.
    fn take_candidates(&mut self, origin: Origin, first_sequence: u64) -> VecDeque<Candidate> {
        let queue = self
            .queues
            .get_mut(&origin)
            .expect("the origin has a queue");
        let (mut candidates, mut total_bytes) = (VecDeque::new(), 0);
        let mut sequence = first_sequence;
        while total_bytes < MAX_CANDIDATE_BYTES
            && let Some(queued) = queue.get_mut(&sequence)
            && !std::mem::replace(&mut queued.is_in_job, true)
        {
            total_bytes += queued.body.len();
            candidates.push_back(Candidate {
                origin,
                sequence,
                body: queued.body.clone(),
            });
            sequence += 1;
        }
        candidates
    }

    /// Ends the job of `candidate`. Returns false if it has left the queue, or another copy has replaced it.
    fn release_candidate(&mut self, candidate: &Candidate) -> bool {
        self.queues
            .get_mut(&candidate.origin)
            .and_then(|queue| queue.get_mut(&candidate.sequence))
            .filter(|queued| queued.body == candidate.body)
            .is_some_and(|queued| std::mem::take(&mut queued.is_in_job))
    }

    pub(super) fn finish_job(&mut self, replica: &mut Replica, output: Reverification) {
        for (candidate, result) in output.results {
            if self.release_candidate(&candidate) {
                self.set_result(replica, candidate.origin, candidate.sequence, result);
                self.append_verified(replica, candidate.origin);
            }
        }
        for candidate in &output.skipped {
            self.release_candidate(candidate);
        }
        for origin in Vec::from_iter(self.queues.keys().copied()) {
            self.advance_queue(replica, origin);
        }
    }

    /// Returns the next batch of each origin that has one in its queue.
    fn list_queue_heads(
        &self,
        replica: &Replica,
    ) -> impl Iterator<Item = (Origin, u64, &QueuedBatch)> {
        self.queues.iter().filter_map(|(&origin, queue)| {
            let sequence = replica.storage.staged.get(origin) + 1;
            queue
                .get(&sequence)
                .map(|queued| (origin, sequence, queued))
        })
    }

    pub(super) fn tick(&mut self, replica: &mut Replica) {
        let unverified = self
            .list_queue_heads(replica)
            .filter(|(.., queued)| matches!(queued.state, BatchState::Unverified));
        for (origin, sequence) in unverified
            .map(|(origin, sequence, _)| (origin, sequence))
            .collect::<Vec<_>>()
        {
            self.verify_again(replica, origin, sequence);
        }
    }

    /// Requests other copies of the batches that block their streams. See [`super::DestroyedBases`].
    pub(super) fn request_blocked_batches(&mut self, replica: &mut Replica) {
        self.last_copy
            .take_if(|(_, time)| replica.get_age(*time) >= COPY_REQUEST_INTERVAL);
        for (&origin, queue) in &mut self.queues {
            let sequence = replica.storage.staged.get(origin) + 1;
            let Some(queued) = queue.get_mut(&sequence) else {
                continue;
            };
            let is_due = queued.copy_request_time.map(|time| time <= replica.now);
            if !matches!(queued.state, BatchState::MissingBase(_)) || is_due == Some(false) {
                continue;
            }
            queued.copy_request_time = Some(replica.now + COPY_REQUEST_INTERVAL);
            let mut sources =
                replica.list_connections(|role| matches!(role, Role::Peer | Role::Upstream));
            sources.retain(|&id| {
                let connection = &replica.connections[&id];
                let is_last_source = |(name, _): &(Arc<str>, Time)| *name == connection.name;
                connection.lane == origin.lane()
                    && (is_due.is_some() || self.last_copy.as_ref().is_some_and(is_last_source))
            });
            if !sources.is_empty() {
                self.rotation += 1;
                let id = sources[self.rotation % sources.len()];
                replica.send(
                    id,
                    &Message::FetchBatches(vec![(origin, sequence, sequence)]),
                );
            }
        }
    }

    /// Drops the batches that wait behind one that has not arrived, and returns their credit.
    pub(crate) fn discard_batches_after_gaps(&mut self, replica: &mut Replica) {
        for (&origin, queue) in &mut self.queues {
            let mut sequence = replica.storage.staged.get(origin) + 1;
            while queue.contains_key(&sequence) {
                sequence += 1;
            }
            for queued in queue.split_off(&sequence).into_values() {
                replica.consume_bytes(queued.connection, queued.body.len());
            }
        }
    }

    /// Whether the next batch of `origin` has arrived and is waiting.
    pub(crate) fn has_queued_batch(&self, replica: &Replica, origin: Origin) -> bool {
        let sequence = replica.storage.staged.get(origin) + 1;
        self.queues
            .get(&origin)
            .is_some_and(|queue| queue.contains_key(&sequence))
    }

    pub(crate) fn count_queued_batches(&self) -> usize {
        self.queues.values().map(BTreeMap::len).sum()
    }

    /// Returns the delta bases that other streams did not bring in time, to be fetched by id.
    pub(super) fn list_overdue_bases(&self, replica: &Replica) -> Vec<Reference> {
        let get_delay = |origin: Origin| match origin.lane() {
            Lane::Small if replica.get_state() != NodeState::Recovering => URGENT_BASE_DELAY,
            _ => BASE_DELAY,
        };
        self.list_queue_heads(replica)
            .filter(|(.., queued)| matches!(queued.state, BatchState::MissingBase(_)))
            .filter(|(origin, _, queued)| {
                replica.get_age(queued.receive_time) >= get_delay(*origin)
            })
            .flat_map(|(.., queued)| find_absent_bases(&replica.store, &queued.body))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::Role;
    use crate::replica::fixture::{add_connection, create_hub_replica, verify_blob};

    #[test]
    fn batches_are_appended_in_order_and_once() {
        let (mut replica, mut receiver) = (create_hub_replica(), Receiver::default());
        let id = add_connection(&mut replica, "hub-b", Role::Peer);
        let origin = Origin::from_random(42, Lane::Small);
        for (sequence, expected_staged) in [(2, 0), (2, 0), (1, 2), (1, 2)] {
            let records = verify_blob(&replica, &[sequence as u8]);
            let batch = Batch::from_records(origin, sequence, records.records());
            receiver.receive_batch(
                &mut replica,
                &mut BatchRepair::default(),
                id,
                batch,
                Some(Ok(records)),
            );
            assert_eq!(replica.storage.staged.get(origin), expected_staged);
        }
        assert_eq!(
            (
                replica.counters.duplicate_batch_count,
                receiver.count_queued_batches()
            ),
            (2, 0)
        );
    }
}
