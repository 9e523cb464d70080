//! Receiving origin streams: batches are appended in order, and wait in a queue while they cannot be.
//!
//! A batch waits for its delta bases, for room in a flush, or for disk space. Its sender gets no credit for it
//! meanwhile, so the credit windows bound the queues.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use weir_format::{Batch, Id, Lane, Origin, Reference, parse_records};
use weir_store::{Presence, Store, StoreError, VerifiedRecords};

use super::Replica;
use crate::job::Output;
use crate::{ConnectionId, NodeState, Time};

#[derive(Default)]
pub(super) struct Receiver {
    queues: BTreeMap<Origin, BTreeMap<u64, QueuedBatch>>,
    /// Whether something happened that may unblock a queue.
    pub has_new_artifacts: bool,
}

struct QueuedBatch {
    connection: ConnectionId,
    sender: Arc<str>,
    pushed_by: Option<Arc<str>>,
    body: Bytes,
    state: BatchState,
    receive_time: Time,
}

enum BatchState {
    Verified(VerifiedRecords),
    MissingBase(Id),
    /// Verification failed for a local reason, such as a read error. The next tick repeats it.
    Unverified,
    Verifying,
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

impl Replica {
    pub(super) fn receive_batch(
        &mut self,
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
        self.record_data(id);
        self.counters.received_batch_count += 1;

        let is_queued = self
            .receiver
            .queues
            .get(&origin)
            .is_some_and(|queue| queue.contains_key(&sequence));
        if is_queued || sequence <= self.storage.staged.get(origin) {
            self.counters.duplicate_batch_count += 1;
            records
                .into_iter()
                .for_each(|records| self.receive_batch_copy(id, origin, sequence, records));
            return self.consume_bytes(id, body.len());
        }
        if self
            .origins
            .is_some_and(|origins| origins.contains(&origin))
        {
            return self.refuse_message(id);
        }
        let sender = self.connections[&id].name.clone();
        let queued = QueuedBatch {
            connection: id,
            sender,
            pushed_by,
            body,
            state: BatchState::Verifying,
            receive_time: self.now,
        };
        self.receiver
            .queues
            .entry(origin)
            .or_default()
            .insert(sequence, queued);
        match records {
            Some(records) => self.finish_verification(origin, sequence, records),
            None => self.verify_again(origin, sequence),
        }
    }

    pub(super) fn finish_verification(
        &mut self,
        origin: Origin,
        sequence: u64,
        result: Result<VerifiedRecords, StoreError>,
    ) {
        let Some(queue) = self.receiver.queues.get_mut(&origin) else {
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
                self.refuse(id, error.into());
            }
            Err(error) => {
                queued.state = BatchState::Unverified;
                self.stop_if_failed(&error);
            }
        }
        self.advance_queue(origin);
    }

    /// Appends the queued batches that are ready.
    pub(super) fn advance_queues(&mut self) {
        while std::mem::take(&mut self.receiver.has_new_artifacts) {
            let origins: Vec<Origin> = self.receiver.queues.keys().copied().collect();
            origins
                .into_iter()
                .for_each(|origin| self.advance_queue(origin));
        }
    }

    fn advance_queue(&mut self, origin: Origin) {
        loop {
            let sequence = self.storage.staged.get(origin) + 1;
            let can_append = self.can_append(origin.lane());
            let Some(queue) = self.receiver.queues.get_mut(&origin) else {
                return;
            };
            let Some(queued) = queue.get_mut(&sequence) else {
                if queue.is_empty() {
                    self.receiver.queues.remove(&origin);
                }
                return;
            };
            match std::mem::replace(&mut queued.state, BatchState::Unverified) {
                BatchState::Verified(records) if can_append => {
                    // The batch that lent a base may have failed, or may be waiting in another queue.
                    if !records
                        .cross_batch_bases()
                        .iter()
                        .all(|&base| has_base(&self.store, base))
                    {
                        return self.verify_again(origin, sequence);
                    }
                    let (id, sender, byte_count) =
                        (queued.connection, queued.sender.clone(), queued.body.len());
                    let pushed_by = queued.pushed_by.clone();
                    if self
                        .append_pushed(origin, records, sender, pushed_by)
                        .is_err()
                    {
                        return;
                    }
                    self.receiver
                        .queues
                        .get_mut(&origin)
                        .map(|queue| queue.remove(&sequence));
                    self.hold_credit(id, byte_count);
                }
                BatchState::MissingBase(base) if has_base(&self.store, base) => {
                    return self.verify_again(origin, sequence);
                }
                state => return queued.state = state,
            }
        }
    }

    fn verify_again(&mut self, origin: Origin, sequence: u64) {
        let queue = self.receiver.queues.get_mut(&origin);
        let Some(queued) = queue.and_then(|queue| queue.get_mut(&sequence)) else {
            return;
        };
        queued.state = BatchState::Verifying;
        let body = queued.body.clone();
        self.spawn_job(move |store| Output::BatchVerified {
            origin,
            sequence,
            result: store.verify_body(body),
        });
    }

    /// Returns the next batch of each origin that has one in its queue.
    fn list_queue_heads(&self) -> impl Iterator<Item = (Origin, u64, &QueuedBatch)> {
        self.receiver.queues.iter().filter_map(|(&origin, queue)| {
            let sequence = self.storage.staged.get(origin) + 1;
            queue
                .get(&sequence)
                .map(|queued| (origin, sequence, queued))
        })
    }

    pub(super) fn tick_receiver(&mut self) {
        let unverified = self
            .list_queue_heads()
            .filter(|(.., queued)| matches!(queued.state, BatchState::Unverified));
        for (origin, sequence) in unverified
            .map(|(origin, sequence, _)| (origin, sequence))
            .collect::<Vec<_>>()
        {
            self.verify_again(origin, sequence);
        }
    }

    /// Whether the next batch of `origin` has arrived and is waiting.
    pub fn has_queued_batch(&self, origin: Origin) -> bool {
        let sequence = self.storage.staged.get(origin) + 1;
        self.receiver
            .queues
            .get(&origin)
            .is_some_and(|queue| queue.contains_key(&sequence))
    }

    pub fn count_queued_batches(&self) -> usize {
        self.receiver.queues.values().map(BTreeMap::len).sum()
    }

    /// Returns the delta bases that other streams did not bring in time, to be fetched by id.
    pub(super) fn list_overdue_bases(&self) -> Vec<Reference> {
        // Every later push of its origin waits behind a small batch, so that is worth a duplicate of the base.
        let get_delay = |origin: Origin| match origin.lane() {
            Lane::Small if self.state != NodeState::Recovering => self.tuning.heartbeat_interval,
            _ => self.tuning.failover_timeout * 2,
        };
        self.list_queue_heads()
            .filter(|(.., queued)| matches!(queued.state, BatchState::MissingBase(_)))
            .filter(|(origin, _, queued)| self.get_age(queued.receive_time) >= get_delay(*origin))
            .flat_map(|(.., queued)| find_absent_bases(&self.store, &queued.body))
            .collect()
    }
}
