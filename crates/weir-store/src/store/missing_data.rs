//! Finds, at a start, the records of log files that are absent or truncated. The scrub would take days to reach them.

use std::collections::{BTreeMap, BTreeSet};

use super::Store;
use crate::StoreError;
use crate::index::{END_KEY, Table};
use crate::log::{Extent, Part};
use crate::schema::{ArtifactLocation, BatchLocation, parse_batch_key, parse_reference_key};

impl Store {
    /// Whether the start found a log file absent or truncated, and damaged artifacts have remained ever since.
    pub fn has_missing_data(&self) -> bool {
        let has_damage = !self.shared.damaged.read().is_empty();
        let mut loss = self.shared.loss.lock();
        loss.has_missing_data &= has_damage;
        loss.has_missing_data
    }

    /// Lists as damaged each artifact whose record is past the end of its log file, and returns their number. It reads
    /// the index only if a file is too short.
    pub(crate) fn find_missing_data(&self) -> Result<u64, StoreError> {
        let expected_sizes = self
            .shared
            .state
            .read()
            .checkpoint_state
            .segment_sizes
            .clone();
        let mut short_sizes = BTreeMap::new();
        let mut unsummarized_segments = BTreeSet::new();
        for (segment, expected_bytes) in expected_sizes {
            let actual_bytes = self.get_file_size(segment, Part::Log)?;
            if actual_bytes < expected_bytes.into() {
                short_sizes.insert(segment, actual_bytes as u32);
                if self.get_file_size(segment, Part::Summary)? == 0 {
                    unsummarized_segments.insert(segment);
                }
            }
        }
        if short_sizes.is_empty() {
            return Ok(0);
        }

        let is_missing = |extent: Extent| {
            short_sizes
                .get(&extent.segment)
                .is_some_and(|&size_bytes| size_bytes < extent.get_end())
        };
        let artifacts =
            self.scan_table(Table::Artifacts, &[]..END_KEY, usize::MAX, |key, value| {
                let extent = ArtifactLocation::decode(value).extent;
                is_missing(extent).then(|| (extent.segment, parse_reference_key(key)))
            })?;
        // A batch that has a summary is rebuilt from its repaired artifacts.
        let batches = self.scan_table(Table::Batches, &[]..END_KEY, usize::MAX, |key, value| {
            let extent = BatchLocation::decode(value).extent;
            (is_missing(extent) && unsummarized_segments.contains(&extent.segment))
                .then(|| parse_batch_key(key))
        })?;
        for (origin, sequence) in batches {
            self.record_lost_batch(origin, sequence);
        }
        for &(segment, reference) in &artifacts {
            short_sizes.remove(&segment);
            self.shared.damaged.write().insert(reference);
        }
        self.shared.loss.lock().has_missing_data = !artifacts.is_empty();
        // The files that are left have been repaired, so later starts need not read the index for them.
        self.shared
            .state
            .write()
            .checkpoint_state
            .segment_sizes
            .extend(short_sizes);
        Ok(artifacts.len() as u64)
    }

    fn get_file_size(&self, segment: u32, part: Part) -> Result<u64, StoreError> {
        self.shared
            .segments
            .get_size(segment, part)
            .map_err(|error| {
                StoreError::from_io(
                    format!("read the size of {}", part.format_name(segment)),
                    &error,
                )
            })
    }
}
