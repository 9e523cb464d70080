//! Where a sender gets batches from: a cache of the recent ones, and the log for the rest.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use weir_format::{Batch, Lane, Origin, PerLane};
use weir_protocol::write_batch_header;
use weir_store::{LogPosition, Store, StoreError};

use crate::Time;

/// The memory of a cache entry apart from its body.
const ENTRY_BYTES: usize = 160;
/// Bulk batches are large and come in bursts, so they are freed after a pause of this length.
const BULK_RETENTION: Duration = Duration::from_secs(5);
/// A larger body is sent without a copy.
const MAX_COPIED_BYTES: usize = 16 << 10;
/// An upper bound of a batch's frame header, apart from the name in `pushed_by`.
const MAX_HEADER_BYTES: usize = 32;

/// The most recent batches of each lane, with their log positions.
#[derive(Default)]
pub(super) struct BatchCache {
    lanes: PerLane<LaneCache>,
}

#[derive(Default)]
struct LaneCache {
    entries: HashMap<(Origin, u64), (LogPosition, Batch)>,
    /// The keys in order of insertion.
    keys: VecDeque<(Origin, u64)>,
    total_bytes: usize,
    last_insert_time: Time,
}

impl BatchCache {
    pub(crate) fn get(&self, origin: Origin, sequence: u64) -> Option<&(LogPosition, Batch)> {
        self.lanes[origin.lane()].entries.get(&(origin, sequence))
    }

    pub(crate) fn insert(
        &mut self,
        now: Time,
        position: LogPosition,
        batch: Batch,
        capacity_bytes: usize,
    ) {
        let lane = &mut self.lanes[batch.origin.lane()];
        while lane.total_bytes > capacity_bytes
            && let Some(key) = lane.keys.pop_front()
        {
            let (_, evicted) = lane.entries.remove(&key).expect("each key has an entry");
            lane.total_bytes -= evicted.body.len() + ENTRY_BYTES;
        }
        let key = (batch.origin, batch.sequence);
        lane.total_bytes += batch.body.len() + ENTRY_BYTES;
        lane.last_insert_time = now;
        lane.keys.push_back(key);
        let previous = lane.entries.insert(key, (position, batch));
        assert!(previous.is_none(), "batch {key:?} was appended twice");
    }

    pub(crate) fn free_idle_bulk_lane(&mut self, now: Time) {
        if now >= self.lanes[Lane::Bulk].last_insert_time + BULK_RETENTION {
            self.lanes[Lane::Bulk] = LaneCache::default();
        }
    }
}

/// The frames of the last list of batches that was encoded. Subscribers that are up to date all share them.
#[derive(Default)]
pub(crate) struct EncodedBatches {
    keys: Vec<(Origin, u64)>,
    parts: Vec<Bytes>,
}

impl EncodedBatches {
    /// Returns the frames of `batches`. Small bodies are copied into one part, and large ones are shared.
    pub(super) fn encode(&mut self, batches: &[Batch]) -> &[Bytes] {
        let keys = batches.iter().map(|batch| (batch.origin, batch.sequence));
        if !keys.clone().eq(self.keys.iter().copied()) {
            self.keys = keys.collect();
            self.parts.clear();
            for group in batches.split_inclusive(is_body_shared) {
                let mut buffer = Vec::with_capacity(group.iter().map(estimate_copied_bytes).sum());
                let mut shared_body = None;
                for batch in group {
                    write_batch_header(&mut buffer, batch);
                    if is_body_shared(batch) {
                        shared_body = Some(batch.body.clone());
                    } else {
                        buffer.extend_from_slice(&batch.body);
                    }
                }
                self.parts.push(buffer.into());
                self.parts.extend(shared_body);
            }
        }
        &self.parts
    }
}

fn is_body_shared(batch: &Batch) -> bool {
    batch.body.len() > MAX_COPIED_BYTES
}

/// Returns the buffer capacity that the frame of `batch` needs. A buffer that grew would copy its bodies again.
fn estimate_copied_bytes(batch: &Batch) -> usize {
    let header_bytes = MAX_HEADER_BYTES + batch.pushed_by.as_deref().map_or(0, str::len);
    if is_body_shared(batch) {
        header_bytes
    } else {
        header_bytes + batch.body.len()
    }
}

/// Reads the batches in `ranges` (origin, first, last) in log order, up to `budget_bytes`. An origin whose next
/// batch cannot be read is left out.
pub(crate) fn read_batches(
    store: &Store,
    ranges: &[(Origin, u64, u64)],
    budget_bytes: usize,
) -> (Vec<Batch>, Option<StoreError>) {
    store.with_priority(weir_store::Priority::Background, || {
        read_in_log_order(store, ranges, budget_bytes)
    })
}

fn read_in_log_order(
    store: &Store,
    ranges: &[(Origin, u64, u64)],
    budget_bytes: usize,
) -> (Vec<Batch>, Option<StoreError>) {
    let (mut batches, mut first_error, mut total_bytes) = (Vec::new(), None, 0);
    let locate = |origin, sequence, last| {
        let position = if sequence <= last {
            store.get_batch_position(origin, sequence)
        } else {
            Ok(None)
        };
        // After an error, position 0 makes the read come next and report it.
        position
            .unwrap_or(Some(0))
            .map(|position| (position, origin, sequence, last))
    };
    let mut heads: BTreeSet<_> = ranges
        .iter()
        .filter_map(|&(origin, first, last)| locate(origin, first, last))
        .collect();
    while total_bytes < budget_bytes
        && let Some((_, origin, sequence, last)) = heads.pop_first()
    {
        match store.read_batch(origin, sequence) {
            Ok(Some(batch)) => {
                total_bytes += batch.body.len();
                batches.push(batch);
                heads.extend(locate(origin, sequence + 1, last));
            }
            Ok(None) => {}
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    (batches, first_error)
}
