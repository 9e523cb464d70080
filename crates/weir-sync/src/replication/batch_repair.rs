//! Replacing the batches that this node has lost with another node's copies: both sides of [`Message::FetchBatches`].
//!
//! A repair by id makes the artifacts readable, but a subscriber needs the batch before it can take any later one.

use std::sync::Arc;
use std::time::Duration;

use weir_format::{Lane, Origin};
use weir_store::gate::Arrival;
use weir_store::{StoreError, StoreWriter, VerifiedRecords};

use super::DestroyedBases;
use crate::job::Output;
use crate::replica::{Replica, Role, compute_backoff, read_batches};
use crate::{ConnectionId, Message, SyncError, Time};

/// The most batches that one request names.
const MAX_REQUESTED_BATCH_COUNT: usize = 1024;
/// The delay before an unanswered request is repeated, which then doubles.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(200);
/// The delay after a replacement, in which the rest of its reply arrives.
const NEXT_PAGE_DELAY: Duration = Duration::from_millis(100);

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
    pub destroyed_bases: DestroyedBases,
}

impl BatchRepair {
    pub(super) fn tick(&mut self, replica: &mut Replica) {
        if replica.storage.get_fault().is_some() {
            return;
        }
        if replica.storage.can_resolve_loss() {
            // After a failure the next tick tries again.
            let _ = replica.write_entry(StoreWriter::mark_loss_resolved);
        }
        if replica.now < self.next_time {
            return;
        }
        let lost = replica.store.list_lost_batches(MAX_REQUESTED_BATCH_COUNT);
        let mut sources =
            replica.list_connections(|role| matches!(role, Role::Peer | Role::Upstream));
        sources.retain(|&id| replica.is_responsive(id));
        if lost.is_empty() || sources.is_empty() {
            return;
        }
        self.next_time = replica.now
            + compute_backoff(
                FIRST_RETRY_DELAY,
                self.attempt_count,
                replica.tuning.max_fetch_interval,
            );
        // The first attempt asks one node, so that the usual replacement arrives once.
        let fan_out = if self.attempt_count == 0 {
            1
        } else {
            usize::MAX
        };
        self.attempt_count = self.attempt_count.saturating_add(1);
        let offset = self.rotation % sources.len();
        self.rotation += 1;
        sources.rotate_left(offset);
        tracing::debug!(
            batch_count = lost.len(),
            attempt = self.attempt_count,
            "requesting copies of lost batches"
        );
        let ranges = group_into_ranges(&lost);
        for lane in Lane::ALL {
            let ranges: Vec<_> = ranges
                .iter()
                .copied()
                .filter(|range| range.0.lane() == lane)
                .collect();
            let mut ids = sources.clone();
            ids.retain(|id| replica.connections[id].lane == lane && !ranges.is_empty());
            let message = Message::FetchBatches(ranges);
            for id in ids.into_iter().take(fan_out) {
                replica.send(id, &message);
            }
        }
    }

    /// Takes a duplicate of a batch, if that is lost here. One whose delta base awaits its repair is requested again.
    pub(super) fn receive_batch_copy(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        origin: Origin,
        sequence: u64,
        records: Result<VerifiedRecords, StoreError>,
        pushed_by: Option<Arc<str>>,
    ) {
        if let Ok(records) = records
            && replica.store.is_batch_lost(origin, sequence)
        {
            let sender = replica.connections[&id].name.clone();
            if self
                .replace_batch(
                    replica,
                    origin,
                    sequence,
                    records,
                    sender.clone(),
                    pushed_by,
                )
                .is_ok()
            {
                replica.log_info(format!(
                    "replaced batch {sequence} of origin {origin} with a copy from {sender:?}"
                ));
            }
        }
    }

    /// Stages `records` as the new body of a lost batch.
    pub(crate) fn replace_batch(
        &mut self,
        replica: &mut Replica,
        origin: Origin,
        sequence: u64,
        records: VerifiedRecords,
        sender: Arc<str>,
        pushed_by: Option<Arc<str>>,
    ) -> Result<(), SyncError> {
        let arrival = Arrival {
            time_seconds: replica.unix_time,
            sender,
            pushed_by,
        };
        let hash = crate::BatchHash::from_records(records.records());
        replica.write_entry(|writer| writer.replace_batch(origin, sequence, records, arrival))?;
        replica.batch_hashes.insert(origin, sequence, hash);
        self.next_time = replica.now + NEXT_PAGE_DELAY;
        self.attempt_count = 0;
        self.last_replacement_time = replica.now;
        Ok(())
    }

    pub(super) fn serve_batch_fetch(
        &self,
        replica: &mut Replica,
        id: ConnectionId,
        mut ranges: Vec<(Origin, u64, u64)>,
    ) {
        if ranges.len() > MAX_REQUESTED_BATCH_COUNT {
            return replica.refuse_message(id);
        }
        let limit = replica.get_publisher(id).limit();
        for (origin, _, last) in &mut ranges {
            *last = limit.get(*origin).min(*last);
        }
        let budget_bytes = match replica.connections[&id].role {
            // A slice of a catch-up may be larger here than on the peer that planned it.
            Role::Peer => replica
                .tuning
                .bulk_threshold_bytes
                .max(2 * replica.tuning.get_slice_bytes()),
            _ => replica.tuning.bulk_threshold_bytes,
        };
        if replica.begin_reply(id) {
            let mut filter = self.destroyed_bases.create_filter();
            replica.spawn_requested_job(crate::JobClass::Transfer, id, move |store| {
                let (mut batches, _) = read_batches(store, &ranges, budget_bytes);
                filter.rewrite_batches(store, &mut batches);
                Output::BatchCopiesRead {
                    connection: id,
                    batches,
                    filter,
                }
            });
        }
    }
}

/// Joins consecutive `batches` into ranges: an origin, with a first and a last sequence number.
fn group_into_ranges(batches: &[(Origin, u64)]) -> Vec<(Origin, u64, u64)> {
    let runs = batches.chunk_by(|&(origin, sequence), &next| next == (origin, sequence + 1));
    runs.map(|run| (run[0].0, run[0].1, run[run.len() - 1].1))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_ends_at_a_gap_and_at_another_origin() {
        let (first, second) = (Origin(8), Origin(9));
        assert_eq!(
            group_into_ranges(&[(first, 1), (first, 2), (first, 4), (second, 5)]),
            [(first, 1, 2), (first, 4, 4), (second, 5, 5)]
        );
    }
}
