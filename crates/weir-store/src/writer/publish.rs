//! Applies a durable frame to the index and the gate. A flush and a replay run this same code.

use foldhash::HashMap;
use weir_format::{Artifact, Id, Kind, Manifest, Origin, Pusher, Reference};

use super::visibility;
use crate::gate::{CLOSURE_WORK, Gate, References};
use crate::index::{Table, Value};
use crate::log::{BatchSummary, Entry, Frame, Part, RecordSummary};
use crate::schema::{
    ArtifactLocation, BatchLocation, ScopeKey, SummaryCopy, encode_numbers, make_batch_key,
    make_reference_key,
};
use crate::store::State;
use crate::{Arrival, LogPosition, Published, Store, StoreError};

/// The most promotion steps that publishing one frame runs, so that ordinary pushes become visible at once.
const MAX_INLINE_STEP_COUNT: usize = 16;
/// Readers contend for the locks, so each is taken once for this many records.
const MAX_RECORDS_PER_LOCK: usize = 64;

/// Publishes `entries`, which are those of `frame`. `artifacts` saves decoding them from the summary.
pub(super) fn publish_frame(
    store: &Store,
    frame: &Frame,
    entries: &[Entry<BatchSummary>],
    artifacts: Vec<Artifact>,
) -> Result<Published, StoreError> {
    // Runs are read before the write lock is taken, because a read may fault.
    let layers = store.shared.state.read().layers.clone();
    let records = entries.iter().flat_map(Entry::get_records);
    let keys: Vec<_> = records
        .map(|record| make_reference_key(record.reference))
        .collect();
    let are_in_layers = layers
        .contains_keys(Table::Artifacts, &keys)
        .map_err(|damage| store.discard_index(damage))?;
    let mut publisher = Publisher {
        store,
        are_in_layers: are_in_layers.into_iter(),
        artifacts: artifacts
            .into_iter()
            .map(|artifact| (artifact.reference(), artifact))
            .collect(),
        manifests: HashMap::default(),
        batches: Vec::new(),
        reference_count: 0,
        published: Published {
            durable_position: frame.header.get_end().position,
            ..Published::default()
        },
    };
    for (position, entry) in (frame.header.start.position + 1..).zip(entries) {
        publisher
            .apply_entry(position, entry)
            .map_err(|error| store.set_failure(error.to_string()))?;
    }
    let Publisher {
        manifests,
        batches,
        reference_count,
        mut published,
        ..
    } = publisher;
    let step_size = store.shared.options.promotion_step_size;
    let work_budget = (step_size + 2 * reference_count + CLOSURE_WORK * manifests.len())
        .min(MAX_INLINE_STEP_COUNT * step_size);
    published.visible = visibility::promote(store, work_budget, &manifests)?;
    // The vector advances last, so that a reader who sees a batch also sees what it made visible.
    let state = &mut *store.shared.state.write();
    for batch in batches {
        let key = (batch.origin, batch.sequence);
        if extend_stream(store, state, batch) {
            published.batches.push(key);
        }
    }
    let checkpoint_state = &mut state.checkpoint_state;
    checkpoint_state.cursor = frame.header.get_end();
    checkpoint_state.require_extent(frame.header.get_extent(Part::Log));
    checkpoint_state.log_bytes += u64::from(frame.header.get_extent(Part::Log).length);
    checkpoint_state.summary_bytes += frame.summary.len() as u64;
    Ok(published)
}

/// A batch of the frame, with its value in [`Table::Batches`].
struct IndexedBatch {
    origin: Origin,
    sequence: u64,
    value: Value,
}

/// Returns whether `batch` is the next of its stream.
///
/// After a lost frame, a replicated stream stops at the gap until a peer sends the rest again. No one can fill
/// a gap in the outbox, so it continues after one. The index lists the latest copy of each batch, even past a gap.
fn extend_stream(store: &Store, state: &mut State, batch: IndexedBatch) -> bool {
    let IndexedBatch {
        origin,
        sequence,
        value,
    } = batch;
    (state.memtable).insert(Table::Batches, make_batch_key(origin, sequence), value);
    let streams = &mut state.checkpoint_state.streams;
    let expected = streams.get(origin) + 1;
    if sequence < expected {
        store.shared.loss.lock().batches.remove(&(origin, sequence));
        return false;
    }
    let is_next = sequence == expected || !origin.is_replicated();
    if is_next {
        streams.advance(origin, sequence);
    }
    is_next
}

struct Publisher<'a> {
    store: &'a Store,
    /// For each record that is yet to be applied, whether a run or a frozen memtable has its artifact.
    are_in_layers: std::vec::IntoIter<bool>,
    artifacts: HashMap<Reference, Artifact>,
    /// The manifests that are new in this frame, or their outlines.
    manifests: HashMap<Id, Manifest>,
    /// They are indexed together, since each release of the write lock wakes every waiting reader.
    batches: Vec<IndexedBatch>,
    reference_count: usize,
    published: Published,
}

impl Publisher<'_> {
    fn apply_entry(
        &mut self,
        position: LogPosition,
        entry: &Entry<BatchSummary>,
    ) -> Result<(), StoreError> {
        match entry {
            Entry::Batch {
                origin,
                sequence,
                arrival,
                body,
                omitted_ids,
                ..
            } => {
                for records in body.records.chunks(MAX_RECORDS_PER_LOCK) {
                    self.apply_records(records, arrival)?;
                }
                if !origin.is_replicated() && *origin != Origin::LOCAL {
                    self.index_outbox_write(*origin, *sequence, &body.records);
                }
                for &id in omitted_ids {
                    // The frame that had it is lost. The stream then ends here, so this batch is received again.
                    if self.store.find_location(Reference::blob(id))?.is_none() {
                        return Ok(());
                    }
                }
                let location = BatchLocation {
                    is_partial: !omitted_ids.is_empty(),
                    position,
                    extent: body.extent,
                    checksum: body.checksum,
                };
                if *origin != Origin::LOCAL {
                    let mut value = location.encode();
                    let pusher = arrival.pushed_by.as_deref().unwrap_or_default();
                    value.extend_from_slice(pusher.as_bytes());
                    self.batches.push(IndexedBatch {
                        origin: *origin,
                        sequence: *sequence,
                        value,
                    });
                }
            }
            Entry::Metadata { key, value } => {
                self.store
                    .shared
                    .state
                    .write()
                    .checkpoint_state
                    .notes
                    .insert(key.clone(), value.clone());
            }
            Entry::Scope(record) => visibility::apply_scope_record(self.store, *record)?,
        }
        Ok(())
    }

    fn index_outbox_write(&self, origin: Origin, sequence: u64, records: &[RecordSummary]) {
        for &RecordSummary { reference, .. } in records {
            if reference.kind == Kind::Manifest {
                let id = reference.id;
                let key = ScopeKey::OutboxWrite { id, origin }.encode();
                let mut state = self.store.shared.state.write();
                (state.memtable).insert(Table::Scope, key, encode_numbers(&[sequence]));
            }
        }
    }

    fn apply_records(
        &mut self,
        records: &[RecordSummary],
        arrival: &Arrival,
    ) -> Result<(), StoreError> {
        let shared = &self.store.shared;
        let trusts_outlines =
            records.iter().any(RecordSummary::is_outlined) && self.store.trusts_outlines();
        let mut are_new = [false; MAX_RECORDS_PER_LOCK];
        let mut state = shared.state.write();
        for (record, is_new) in records.iter().zip(&mut are_new) {
            let is_in_layers = self
                .are_in_layers
                .next()
                .expect("each record was looked up");
            let copy = locate_copy(record, trusts_outlines);
            *is_new = index_record(&mut state, record, copy, is_in_layers);
            if *is_new {
                index_pusher(&mut state, record, arrival);
            }
        }
        drop(state);

        for (record, is_new) in records.iter().zip(are_new) {
            // A manifest may have been fetched by its id, or written here, before its batch came. Two hubs may also
            // have taken it, and replicas get their batches in any order.
            if !is_new
                && record.reference.kind == Kind::Manifest
                && let Some(pusher) = &arrival.pushed_by
                && self
                    .store
                    .find_pusher_text(record.reference.id)?
                    .is_none_or(|known| Pusher::parse(pusher) < Pusher::parse(&known))
            {
                index_pusher(&mut shared.state.write(), record, arrival);
            }
        }

        let mut gate = shared.gate.lock();
        for (record, is_new) in records.iter().zip(are_new) {
            if is_new {
                self.add_to_gate(&mut gate, record, arrival)?;
            } else if !record.is_delta && shared.damaged.write().remove(&record.reference) {
                gate.rescan(record.reference);
            } else {
                continue;
            }
            self.published.artifacts.push(record.reference);
        }
        Ok(())
    }

    fn add_to_gate(
        &mut self,
        gate: &mut Gate,
        record: &RecordSummary,
        arrival: &Arrival,
    ) -> Result<(), StoreError> {
        self.reference_count += 1;
        let Some((_, copy)) = &record.copy else {
            gate.add_blob(record.reference.id);
            return Ok(());
        };
        if (!self.store.is_scanned_inline(copy.get_encoded_length())
            || (record.is_outlined() && !self.store.trusts_outlines()))
            && matches!(record.reference.kind, Kind::Manifest | Kind::ChunkList)
        {
            gate.add(record.reference, arrival.clone(), None);
            return Ok(());
        }
        let references = match self
            .artifacts
            .remove(&copy.reference())
            .map_or_else(|| copy.decode(&[]), Ok)?
        {
            Artifact::Manifest(manifest) => {
                let references = References::of_manifest(&manifest);
                self.manifests.insert(record.reference.id, manifest);
                references
            }
            Artifact::ChunkList(chunk_list) => References::of_chunk_list(&chunk_list),
            Artifact::LedgerPage(page) => {
                self.store.index_ledger_page(&page);
                References::of_ledger_page(&page)
            }
            Artifact::Blob { .. } | Artifact::Admin { .. } => return Ok(()),
        };
        self.reference_count += references.parents.len() + references.required.len();
        gate.add(record.reference, arrival.clone(), Some(references));
        Ok(())
    }
}

fn locate_copy(record: &RecordSummary, trusts_outlines: bool) -> Option<SummaryCopy> {
    let &(offset, ref copy) = record.copy.as_ref()?;
    if !record.is_outlined() {
        return Some(SummaryCopy::Whole { offset });
    }
    let length = copy.get_encoded_length() as u32;
    trusts_outlines.then_some(SummaryCopy::Outline { offset, length })
}

fn index_pusher(state: &mut State, record: &RecordSummary, arrival: &Arrival) {
    if let Some(name) = &arrival.pushed_by
        && record.reference.kind == Kind::Manifest
    {
        let key = ScopeKey::Pusher(record.reference.id).encode();
        state
            .memtable
            .insert(Table::Scope, key, name.as_bytes().into());
    }
}

/// Returns whether the artifact is new.
///
/// The latest whole record of an artifact is the one in use. A delta is used only for an artifact that is new, so
/// bases always lead to earlier or whole records and never form a cycle.
fn index_record(
    state: &mut State,
    record: &RecordSummary,
    copy: Option<SummaryCopy>,
    is_in_layers: bool,
) -> bool {
    let key = make_reference_key(record.reference);
    let is_new = !is_in_layers && state.memtable.get(Table::Artifacts, &key).is_none();
    if is_new {
        match record.reference.kind {
            Kind::Blob => state.checkpoint_state.blob_count += 1,
            Kind::Manifest => state.checkpoint_state.manifest_count += 1,
            Kind::Admin => state
                .memtable
                .insert(Table::Admins, key.clone(), Value::new()),
            Kind::ChunkList | Kind::LedgerPage => {}
        }
    }
    if is_new || !record.is_delta {
        let location = ArtifactLocation {
            extent: record.extent,
            copy,
        };
        state
            .memtable
            .insert(Table::Artifacts, key, location.encode());
    }
    is_new
}
