//! Replacing the batches that this node has lost with another node's copies: both sides of [`Message::FetchBatches`].
//!
//! A repair by id makes the artifacts readable, but a subscriber needs the batch before it can take any later one.

use std::sync::Arc;

use weir_format::{Batch, Lane, Origin};
use weir_store::gate::Arrival;
use weir_store::{StoreError, StoreWriter, VerifiedRecords};

use super::publisher::read_batches;
use super::{Replica, Role, compute_backoff};
use crate::job::Output;
use crate::{ConnectionId, Message, SyncError, Time};

/// The most batches that one request names.
const MAX_REQUESTED_BATCH_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct BatchRepair {
    next_time: Time,
    /// The requests since the last replacement.
    attempt_count: u32,
    /// Rotates the node that is asked first.
    rotation: usize,
    pub last_replacement_time: Time,
    /// Whether a [`Message::LostBatch`] has arrived, whose artifacts moved to another stream.
    pub has_received_lost_batch: bool,
}

impl Replica {
    pub(super) fn tick_batch_repair(&mut self) {
        if self.storage.get_fault().is_some() {
            return;
        }
        if self.storage.can_resolve_loss() {
            // After a failure the next tick tries again.
            let _ = self.write_entry(StoreWriter::mark_loss_resolved);
        }
        if self.now < self.batch_repair.next_time {
            return;
        }
        let lost = self.store.list_lost_batches(MAX_REQUESTED_BATCH_COUNT);
        let mut sources = self.list_connections(|role| matches!(role, Role::Peer | Role::Upstream));
        sources.retain(|&id| self.is_responsive(id));
        if lost.is_empty() || sources.is_empty() {
            return;
        }
        let repair = &mut self.batch_repair;
        let limit = self.tuning.max_fetch_interval;
        repair.next_time = self.now
            + compute_backoff(
                self.tuning.heartbeat_interval * 2,
                repair.attempt_count,
                limit,
            );
        // The first attempt asks one node, so that the usual replacement arrives once.
        let fan_out = if repair.attempt_count == 0 {
            1
        } else {
            usize::MAX
        };
        repair.attempt_count = repair.attempt_count.saturating_add(1);
        let offset = repair.rotation % sources.len();
        repair.rotation += 1;
        sources.rotate_left(offset);
        let mut ranges: Vec<(Origin, u64, u64)> = Vec::new();
        for (origin, sequence) in lost {
            match ranges.last_mut() {
                Some((last_origin, _, last)) if (*last_origin, *last + 1) == (origin, sequence) => {
                    *last += 1
                }
                _ => ranges.push((origin, sequence, sequence)),
            }
        }
        for lane in [Lane::Small, Lane::Bulk] {
            let ranges: Vec<_> = ranges
                .iter()
                .copied()
                .filter(|range| range.0.lane() == lane)
                .collect();
            let mut ids = sources.clone();
            ids.retain(|id| self.connections[id].lane == lane && !ranges.is_empty());
            let message = Message::FetchBatches(ranges);
            ids.into_iter()
                .take(fan_out)
                .for_each(|id| self.send(id, &message));
        }
    }

    pub(super) fn serve_batch_fetch(
        &mut self,
        id: ConnectionId,
        mut ranges: Vec<(Origin, u64, u64)>,
    ) {
        if ranges.len() > MAX_REQUESTED_BATCH_COUNT {
            return self.refuse_message(id);
        }
        let limit = self.get_publisher(id).limit();
        ranges
            .iter_mut()
            .for_each(|(origin, _, last)| *last = limit.get(*origin).min(*last));
        let budget_bytes = self.tuning.bulk_threshold_bytes;
        if self.begin_reply(id) {
            self.spawn_job(move |store| {
                let (batches, _) = read_batches(store, &ranges, budget_bytes);
                Output::BatchCopiesRead {
                    connection: id,
                    batches,
                }
            });
        }
    }

    pub(super) fn send_batch_copies(&mut self, id: ConnectionId, batches: &[Batch]) {
        self.cancel_reply(id);
        self.send_batches(id, batches, &mut Default::default());
    }

    /// Takes a duplicate of a batch, if that is lost here. One whose delta base awaits its repair is requested again.
    pub(super) fn receive_batch_copy(
        &mut self,
        id: ConnectionId,
        origin: Origin,
        sequence: u64,
        records: Result<VerifiedRecords, StoreError>,
    ) {
        if let Ok(records) = records
            && self.store.is_batch_lost(origin, sequence)
        {
            let sender = self.connections[&id].name.clone();
            if self
                .replace_batch(origin, sequence, records, sender.clone())
                .is_ok()
            {
                self.log_info(format!(
                    "replaced batch {sequence} of origin {origin} with a copy from {sender:?}"
                ));
            }
        }
    }

    /// Stages `records` as the new body of a lost batch.
    pub fn replace_batch(
        &mut self,
        origin: Origin,
        sequence: u64,
        records: VerifiedRecords,
        sender: Arc<str>,
    ) -> Result<(), SyncError> {
        let arrival = Arrival {
            time_seconds: self.unix_time,
            sender,
        };
        let hash = crate::BatchHash::from_records(records.records());
        self.write_entry(|writer| writer.replace_batch(origin, sequence, records, arrival))?;
        self.batch_hashes.insert(origin, sequence, hash);
        let repair = &mut self.batch_repair;
        (repair.next_time, repair.attempt_count) = (self.now + self.tuning.heartbeat_interval, 0);
        repair.last_replacement_time = self.now;
        Ok(())
    }
}
