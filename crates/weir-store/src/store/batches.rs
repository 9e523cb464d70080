//! Reads numbered batches for forwarding.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;
use weir_format::limits::MAX_FRAME_BYTES;
use weir_format::{Batch, Origin, Pusher, Record, Reference, encode_records};

use super::Store;
use crate::chain::reconstruct_artifact;
use crate::index::Table;
use crate::log::{BatchSummary, Entry, LogCursor, LogScanner, Part, RecordSummary, is_media_error};
use crate::schema::{BatchLocation, ScopeKey, decode_batch_pusher, decode_numbers, make_batch_key};
use crate::{LogPosition, StoreError};

/// The most bytes of a batch's message apart from its body.
const BATCH_HEADER_BYTES: usize = 32;

/// The batches that cannot be read from the log yet.
#[derive(Default)]
pub(crate) struct StagedBatches {
    batches: HashMap<(Origin, u64), (LogPosition, Batch)>,
    /// The keys in log order.
    keys: VecDeque<(Origin, u64)>,
}

impl StagedBatches {
    pub(crate) fn insert(&mut self, position: LogPosition, batch: Batch) {
        self.keys.push_back((batch.origin, batch.sequence));
        self.batches
            .insert((batch.origin, batch.sequence), (position, batch));
    }

    pub(crate) fn remove_durable(&mut self, durable_position: LogPosition) {
        while let Some(key) = self
            .keys
            .pop_front_if(|key| self.batches[key].0 <= durable_position)
        {
            self.batches.remove(&key);
        }
    }
}

impl Store {
    /// Returns a durable or staged batch. A damaged one is rebuilt from its artifacts, once they are repaired.
    /// One that cannot be rebuilt is in [`Store::list_lost_batches`] until it is replaced.
    pub fn read_batch(&self, origin: Origin, sequence: u64) -> Result<Option<Batch>, StoreError> {
        if let Some((_, batch)) = self
            .shared
            .staged_batches
            .read()
            .batches
            .get(&(origin, sequence))
        {
            return Ok(Some(batch.clone()));
        }
        let decode = |value: &[u8]| (BatchLocation::decode(value), decode_batch_pusher(value));
        let key = make_batch_key(origin, sequence);
        let Some((location, pushed_by)) = self.get_value(Table::Batches, &key, decode)? else {
            return Ok(None);
        };
        let body = self
            .read_body(origin, sequence, location)
            .inspect_err(|error| {
                if matches!(
                    error,
                    StoreError::Damaged(_) | StoreError::UnreadableBatch { .. }
                ) {
                    self.record_lost_batch(origin, sequence);
                }
            })?;
        Ok(Some(Batch {
            origin,
            sequence,
            pushed_by,
            body,
        }))
    }

    /// Returns the name of the token that first pushed the manifest `id`, if this store has its batch.
    pub fn find_pusher(&self, id: weir_format::Id) -> Result<Option<String>, StoreError> {
        let text = self.find_pusher_text(id)?;
        Ok(text.map(|text| Pusher::parse(&text).token_name.into_owned()))
    }

    /// As [`Self::find_pusher`], without a token that [has only supplied](Pusher::is_supplier) the manifest.
    pub fn find_reported_pusher(&self, id: weir_format::Id) -> Result<Option<String>, StoreError> {
        let text = self.find_pusher_text(id)?;
        let pusher = (text.as_deref().map(Pusher::parse)).filter(|pusher| !pusher.is_supplier());
        Ok(pusher.map(|pusher| pusher.token_name.into_owned()))
    }

    /// Returns the text of the least [`Pusher`] of the manifest `id`.
    pub fn find_pusher_text(&self, id: weir_format::Id) -> Result<Option<String>, StoreError> {
        let decode = |value: &[u8]| String::from_utf8_lossy(value).into_owned();
        self.get_manifest_value(id, Table::Scope, &ScopeKey::Pusher(id).encode(), decode)
    }

    /// Returns the sequence number of the last write of the outbox `origin` that has the manifest `id`.
    pub fn find_outbox_write(
        &self,
        origin: Origin,
        id: weir_format::Id,
    ) -> Result<Option<u64>, StoreError> {
        let key = ScopeKey::OutboxWrite { id, origin }.encode();
        self.get_manifest_value(id, Table::Scope, &key, |value| {
            decode_numbers::<1>(value)[0]
        })
    }

    /// Returns the outboxes that have a durable write.
    pub fn list_outbox_origins(&self) -> Vec<Origin> {
        let state = self.shared.state.read();
        let origins = state
            .checkpoint_state
            .streams
            .iter()
            .map(|(origin, _)| origin);
        Vec::from_iter(origins.filter(|&origin| !origin.is_replicated() && origin != Origin::LOCAL))
    }

    /// Returns the outbox, the [`Self::find_outbox_write`] and the id of each manifest of every outbox, sorted.
    pub fn list_outbox_manifests(&self) -> Result<Vec<(Origin, u64, weir_format::Id)>, StoreError> {
        let decode = |key: &[u8], value: &[u8]| {
            let id = weir_format::Id(*key.first_chunk()?);
            let origin = Origin(u64::from_be_bytes(*key.last_chunk()?));
            (*ScopeKey::OutboxWrite { id, origin }.encode() == *key)
                .then(|| (origin, decode_numbers::<1>(value)[0], id))
        };
        let mut manifests =
            self.scan_table(Table::Scope, &[0]..&[u8::MAX; 33], usize::MAX, decode)?;
        manifests.sort_unstable();
        Ok(manifests)
    }

    /// Returns where a durable or staged batch is in the log.
    pub fn get_batch_position(
        &self,
        origin: Origin,
        sequence: u64,
    ) -> Result<Option<LogPosition>, StoreError> {
        if let Some(&(position, _)) = self
            .shared
            .staged_batches
            .read()
            .batches
            .get(&(origin, sequence))
        {
            return Ok(Some(position));
        }
        Ok(self
            .find_batch(origin, sequence)?
            .map(|location| location.position))
    }

    pub(super) fn find_batch(
        &self,
        origin: Origin,
        sequence: u64,
    ) -> Result<Option<BatchLocation>, StoreError> {
        self.get_value(
            Table::Batches,
            &make_batch_key(origin, sequence),
            BatchLocation::decode,
        )
    }

    fn read_body(
        &self,
        origin: Origin,
        sequence: u64,
        location: BatchLocation,
    ) -> Result<Bytes, StoreError> {
        let intact_body = match self.shared.segments.read(Part::Log, location.extent) {
            Ok(body) if crc32fast::hash(&body) != location.checksum => None,
            Ok(body) if !location.is_partial => return Ok(body),
            Ok(body) => Some(body),
            Err(error) if is_media_error(&error) => None,
            Err(error) => return Err(StoreError::from_io("read a batch", &error)),
        };
        let unreadable = StoreError::UnreadableBatch { origin, sequence };
        let Some(Entry::Batch {
            body: summary,
            omitted_ids,
            ..
        }) = self.find_entry(location)?
        else {
            // Both files have lost its frame. No peer can replace such a batch, so its owner must not wait for the scrub.
            if !origin.is_replicated() {
                self.record_lost_entries(location.position - 1..location.position)?;
            }
            return Err(unreadable);
        };
        let stored_body = intact_body.map_or_else(|| self.rebuild_body(&summary.records), Ok)?;
        // These come first, since they may be delta bases.
        let mut body = Vec::new();
        for reference in omitted_ids.into_iter().map(Reference::blob) {
            self.read_whole_record(reference)?
                .ok_or(StoreError::Damaged(reference))?
                .write_to(&mut body);
        }
        body.extend_from_slice(&stored_body);
        // Whole records in place of deltas can exceed what a receiver takes.
        if body.len() > MAX_FRAME_BYTES - BATCH_HEADER_BYTES {
            return Err(unreadable);
        }
        Ok(body.into())
    }

    /// Searches the summary of the batch's segment. This is slow. Only damage needs it, and a relay's old writes.
    fn find_entry(
        &self,
        location: BatchLocation,
    ) -> Result<Option<Entry<BatchSummary>>, StoreError> {
        let start = LogCursor::at_segment_start(location.extent.segment, 0);
        let mut scanner = LogScanner::new(&self.shared.segments, start);
        while let Some(scanned) = scanner.read_next()? {
            if scanner.cursor.position >= location.position {
                let mut entries = scanned.frame.parse_entries()?.into_iter();
                let index = location
                    .position
                    .checked_sub(scanned.frame.header.start.position + 1);
                return Ok(index.and_then(|index| entries.nth(index as usize)));
            }
        }
        Ok(None)
    }

    /// Keeps the intact records, and replaces each other one with a whole record of its artifact.
    fn rebuild_body(&self, summaries: &[RecordSummary]) -> Result<Bytes, StoreError> {
        let load_record = |summary: &RecordSummary| -> Result<Record, StoreError> {
            let original = self
                .shared
                .segments
                .read_record(summary.reference, Part::Log, summary.extent)
                .and_then(|record| {
                    reconstruct_artifact(record.clone(), None, |base| self.load_record(base))
                        .map(|_| record)
                });
            original.or_else(|_| {
                self.read_whole_record(summary.reference)?
                    .ok_or(StoreError::Damaged(summary.reference))
            })
        };
        // Every record is tried before an error is returned, so that all the damage is repaired in one round.
        let results: Vec<_> = summaries.iter().map(load_record).collect();
        Ok(encode_records(
            &results.into_iter().collect::<Result<Vec<_>, _>>()?,
        ))
    }
}
