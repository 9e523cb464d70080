//! The batches that this node cannot forward, and the frames that both of their files have lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use weir_format::codec::{Reader, write_varint};
use weir_format::{Origin, Reference};

use super::Store;
use crate::checkpoint::CheckpointState;
use crate::index::{END_KEY, Table};
use crate::log::{Entry, Extent, Frame, LogCursor, LogScanner, Part};
use crate::schema::{ArtifactLocation, BatchLocation, parse_batch_key, parse_reference_key};
use crate::{LogPosition, StoreError};

/// The note that lists the ranges of lost entries that a start no longer reports.
pub(crate) const SETTLED_LOSS_METADATA_KEY: &str = "settled loss";
/// The ranges that replays have skipped. This note is in checkpoints and not in the log, so that a checkpoint past a
/// lost frame cannot hide it before it is settled.
pub(crate) const SKIPPED_ENTRIES_METADATA_KEY: &str = "skipped entries";

/// The loss that this process has found. A read or the scrub finds it again after a restart.
#[derive(Default)]
pub(crate) struct Loss {
    /// The lost batches of replicated origins, each with whether its replacement is staged.
    pub batches: BTreeMap<(Origin, u64), bool>,
    /// Every lost range of entries, as the positions before its first entry and of its last.
    pub ranges: Vec<Range<LogPosition>>,
    /// Whether `ranges` has changed since the last note of it.
    pub has_unresolved_range: bool,
    /// See [`Store::has_missing_data`].
    pub has_missing_data: bool,
}

impl Loss {
    /// Adds `range`, and returns how many of its entries were not in `ranges` before.
    fn add_range(&mut self, range: Range<LogPosition>) -> u64 {
        let overlapping = self.ranges.extract_if(.., |other| {
            other.start <= range.end && range.start <= other.end
        });
        let (merged, known_count) =
            overlapping.fold((range.clone(), 0), |(merged, count), other| {
                (
                    merged.start.min(other.start)..merged.end.max(other.end),
                    count + other.end - other.start,
                )
            });
        let new_count = merged.end - merged.start - known_count;
        self.ranges.extend((!merged.is_empty()).then_some(merged));
        self.has_unresolved_range |= new_count > 0;
        new_count
    }
}

pub(crate) fn encode_ranges(ranges: &[Range<LogPosition>]) -> Bytes {
    let mut output = Vec::new();
    let positions = ranges.iter().flat_map(|range| [range.start, range.end]);
    for position in positions {
        write_varint(&mut output, position);
    }
    output.into()
}

pub(crate) fn decode_ranges(note: &[u8]) -> Vec<Range<LogPosition>> {
    let mut reader = Reader::new(note);
    let mut read_position = || reader.read_varint("log position").ok();
    std::iter::from_fn(|| Some(read_position()?..read_position()?)).collect()
}

impl Store {
    /// Returns up to `limit` batches that need [`crate::StoreWriter::replace_batch`], in order.
    pub fn list_lost_batches(&self, limit: usize) -> Vec<(Origin, u64)> {
        let loss = self.shared.loss.lock();
        loss.batches
            .iter()
            .filter(|(_, is_staged)| !**is_staged)
            .map(|(key, _)| *key)
            .take(limit)
            .collect()
    }

    /// Whether the batch is among [`Store::list_lost_batches`].
    pub fn is_batch_lost(&self, origin: Origin, sequence: u64) -> bool {
        self.shared.loss.lock().batches.get(&(origin, sequence)) == Some(&false)
    }

    /// Whether this store is known to have lost a frame, at any time.
    pub fn has_lost_frames(&self) -> bool {
        !self.shared.loss.lock().ranges.is_empty()
    }

    /// Whether frames have been found lost since the last [`crate::StoreWriter::mark_loss_resolved`].
    pub fn has_unresolved_loss(&self) -> bool {
        self.shared.loss.lock().has_unresolved_range
    }

    /// Returns a superset of the stored artifacts that only `lost_batches`, or batches past a gap in their stream, carry.
    ///
    /// A batch in a lost frame has no list of its records. Each of its artifacts is still indexed in a lost frame, or
    /// has been repaired by an unnumbered batch, or is in another numbered batch. This reads every summary and the
    /// whole index.
    pub fn list_unreplicated_artifacts(
        &self,
        lost_batches: &BTreeSet<(Origin, u64)>,
    ) -> Result<Vec<Reference>, StoreError> {
        let (mut unreplicated, mut uncarried) = (BTreeSet::new(), BTreeSet::new());
        let CheckpointState {
            cursor: end,
            streams,
            ..
        } = self.shared.state.read().checkpoint_state.clone();
        let mut visit_frame = |frame: &Frame| -> Result<(), StoreError> {
            let is_published = frame.header.start.position < end.position;
            for entry in frame.parse_entries()? {
                let Entry::Batch {
                    origin, sequence, ..
                } = entry
                else {
                    continue;
                };
                let references = entry.get_records().iter().map(|record| record.reference);
                if lost_batches.contains(&(origin, sequence)) {
                    unreplicated.extend(references);
                } else if origin == Origin::LOCAL
                    || (is_published && sequence > streams.get(origin))
                {
                    uncarried.extend(references);
                } else if !uncarried.is_empty() {
                    for reference in references {
                        uncarried.remove(&reference);
                    }
                }
            }
            Ok(())
        };
        let mut gaps = Vec::new();
        let mut scanner = LogScanner::new(&self.shared.segments, LogCursor::START);
        while scanner.cursor.position < end.position {
            let expected = scanner.cursor;
            let scanned = scanner.read_next_before(end)?;
            let actual = scanned
                .as_ref()
                .map_or(end, |scanned| scanned.frame.header.start);
            gaps.extend((actual.position > expected.position).then_some(expected..actual));
            let Some(scanned) = scanned else { break };
            visit_frame(&scanned.frame)?;
        }
        let indexed = self.list_artifacts_in(&gaps)?;
        // A repair may have moved an artifact out of a gap before the scan of the index.
        let mut scanner = LogScanner::new(&self.shared.segments, end);
        while let Some(scanned) = scanner.read_next()? {
            visit_frame(&scanned.frame)?;
        }
        unreplicated.extend(indexed);
        if !gaps.is_empty() {
            unreplicated.extend(uncarried);
        }
        Ok(unreplicated.into_iter().collect())
    }

    /// Returns the artifacts whose records in use are in `gaps`. It scans the whole index.
    pub(crate) fn list_artifacts_in(
        &self,
        gaps: &[Range<LogCursor>],
    ) -> Result<Vec<Reference>, StoreError> {
        let get_address = |cursor: LogCursor| (cursor.segment, cursor.get_offset(Part::Log));
        let is_lost = |Extent {
                           segment, offset, ..
                       }| {
            gaps.iter().any(|gap| {
                (get_address(gap.start)..get_address(gap.end)).contains(&(segment, offset))
            })
        };
        let limit = if gaps.is_empty() { 0 } else { usize::MAX };
        self.scan_table(Table::Artifacts, &[]..END_KEY, limit, |key, value| {
            is_lost(ArtifactLocation::decode(value).extent).then(|| parse_reference_key(key))
        })
    }

    /// Records that the entries in `range` are lost, with the batches that the index lists there.
    pub(crate) fn record_lost_entries(&self, range: Range<LogPosition>) -> Result<(), StoreError> {
        let batches = self.scan_table(Table::Batches, &[]..END_KEY, usize::MAX, |key, value| {
            range
                .contains(&(BatchLocation::decode(value).position - 1))
                .then(|| parse_batch_key(key))
        })?;
        for (origin, sequence) in batches {
            self.record_lost_batch(origin, sequence);
        }
        self.shared.loss.lock().add_range(range);
        Ok(())
    }

    /// No other node has the batches of an origin that is not replicated, so those are not recorded.
    pub(crate) fn record_lost_batch(&self, origin: Origin, sequence: u64) {
        if origin.is_replicated() && sequence <= self.get_durable_sequence(origin) {
            self.shared
                .loss
                .lock()
                .batches
                .entry((origin, sequence))
                .or_insert(false);
        }
    }

    /// Records that a replay found no entry in `range`, which may be empty.
    pub(crate) fn record_skipped_entries(&self, range: Range<LogPosition>) {
        if !range.is_empty() {
            let mut ranges = self.read_ranges(SKIPPED_ENTRIES_METADATA_KEY);
            ranges.push(range);
            self.shared
                .state
                .write()
                .checkpoint_state
                .notes
                .insert(SKIPPED_ENTRIES_METADATA_KEY.into(), encode_ranges(&ranges));
        }
    }

    /// Loads the lost ranges after a replay, and returns how many of their entries no note has settled.
    pub(crate) fn load_loss(&self) -> u64 {
        let [settled, skipped] = [SETTLED_LOSS_METADATA_KEY, SKIPPED_ENTRIES_METADATA_KEY]
            .map(|key| self.read_ranges(key));
        let mut loss = self.shared.loss.lock();
        for range in settled {
            loss.add_range(range);
        }
        loss.has_unresolved_range = false;
        skipped.into_iter().map(|range| loss.add_range(range)).sum()
    }

    fn read_ranges(&self, metadata_key: &str) -> Vec<Range<LogPosition>> {
        decode_ranges(&self.get_metadata(metadata_key).unwrap_or_default())
    }
}
