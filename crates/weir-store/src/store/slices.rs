//! Divides the batches that another node lacks into slices, in this node's log order.

use std::collections::BTreeMap;

use weir_format::{Origin, VersionVector};

use super::Store;
use crate::StoreError;
use crate::log::Extent;

/// The most batches of a slice, which bounds its receiver's memory when they are tiny.
const MAX_SLICE_BATCH_COUNT: usize = 4096;
/// The most origins of a slice: those that one request can name.
const MAX_SLICE_ORIGIN_COUNT: usize = 1024;

impl Store {
    /// Returns up to `max_count` slices of about `slice_bytes` that follow `vector`, each as the last batch of each of
    /// its origins. Also returns the size of the log after them, which is 0 if no batch is left. It reads only the index.
    pub fn plan_slices(
        &self,
        vector: &VersionVector,
        slice_bytes: usize,
        max_count: usize,
    ) -> Result<(Vec<VersionVector>, u64), StoreError> {
        let durable = self.get_vector();
        let locate_batch = |origin: Origin, sequence: u64| {
            if sequence > durable.get(origin) {
                return Ok(None);
            }
            let location = self.find_batch(origin, sequence)?;
            Ok::<_, StoreError>(
                location.map(|location| (location.position, (origin, sequence, location.extent))),
            )
        };
        let mut next_batches = BTreeMap::new();
        for (origin, _) in durable.iter() {
            next_batches.extend(locate_batch(origin, vector.get(origin).saturating_add(1))?);
        }
        let mut slices = Vec::new();
        while slices.len() < max_count && !next_batches.is_empty() {
            let (mut slice, mut byte_count, mut batch_count) = (VersionVector::default(), 0, 0);
            while byte_count < slice_bytes
                && batch_count < MAX_SLICE_BATCH_COUNT
                && slice.iter().len() < MAX_SLICE_ORIGIN_COUNT
                && let Some((_, (origin, sequence, extent))) = next_batches.pop_first()
            {
                slice.advance(origin, sequence);
                byte_count += extent.length as usize;
                batch_count += 1;
                next_batches.extend(locate_batch(origin, sequence + 1)?);
            }
            slices.push(slice);
        }
        let next_extent = next_batches.values().next().map(|&(.., extent)| extent);
        Ok((
            slices,
            next_extent.map_or(0, |extent| self.count_log_bytes_from(extent)),
        ))
    }

    fn count_log_bytes_from(&self, extent: Extent) -> u64 {
        let state = self.shared.state.read();
        let sizes = state.checkpoint_state.segment_sizes.range(extent.segment..);
        let total_bytes: u64 = sizes.map(|(_, &size_bytes)| u64::from(size_bytes)).sum();
        total_bytes.saturating_sub(extent.offset.into())
    }
}
