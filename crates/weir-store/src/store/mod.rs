//! The read handle, and the state that it shares with the writer.

mod artifacts;
mod batches;
mod deferred;
mod ledgers;
mod loss;
mod missing_data;
mod outlines;
mod preload;
mod slices;
mod visible;

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use weir_format::{Origin, Record, Reference, VersionVector};

use self::batches::StagedBatches;
use self::loss::Loss;
pub(crate) use self::loss::{
    SETTLED_LOSS_METADATA_KEY, SKIPPED_ENTRIES_METADATA_KEY, decode_ranges, encode_ranges,
};
pub(crate) use self::outlines::build_outline;
use crate::base_cache::BaseCache;
use crate::checkpoint::{CHECKPOINT_NAME, CheckpointState};
use crate::disk::cancellation::begin_lookup;
use crate::format_file::{has_finalized_format, write_exclusive_format, write_finalized_format};
use crate::gate::Gate;
use crate::index::{Layers, Memtable, Table};
use crate::log::{Part, Segments};
use crate::verify::BlobSender;
use crate::{StoreError, StoreOptions, StoreStatus};

/// A cloneable handle that reads a store from any thread.
///
/// It implements [`crate::gate::Lookup`], for [`crate::gate::Deferred::find_absent`] and
/// [`crate::gate::MissingResolver`].
#[derive(Clone)]
pub struct Store {
    pub(crate) shared: Arc<Shared>,
}

/// Locks are held for in-memory work only, except that the writer holds `gate` during a promotion step. A thread
/// that holds several takes them in the order of these fields.
pub(crate) struct Shared {
    pub options: StoreOptions,
    pub segments: Arc<Segments>,
    pub gate: Mutex<Gate>,
    pub damaged: RwLock<BTreeSet<Reference>>,
    pub state: RwLock<State>,
    /// The records that are appended and not yet published. A whole record replaces a delta.
    pub staged_records: RwLock<HashMap<Reference, Record>>,
    pub staged_batches: RwLock<StagedBatches>,
    pub base_cache: BaseCache,
    pub loss: Mutex<Loss>,
    pub blob_senders: Mutex<Vec<Weak<BlobSender>>>,
    /// See [`Store::set_missing_ledger_heads`].
    pub missing_ledger_heads: Mutex<Vec<weir_format::LedgerHead>>,
    pub is_disk_full: AtomicBool,
    /// See [`Store::mark_finalized`].
    pub is_finalized: AtomicBool,
    failure: OnceLock<String>,
}

/// Everything that is derived from the durable log. Under its lock it describes one visible set.
#[derive(Default)]
pub(crate) struct State {
    pub memtable: Memtable,
    pub layers: Arc<Layers>,
    pub checkpoint_state: CheckpointState,
}

impl Store {
    pub(crate) fn new(
        segments: Arc<Segments>,
        options: StoreOptions,
        state: State,
        gate: Gate,
    ) -> Self {
        let shared = Shared {
            is_finalized: has_finalized_format(&*segments.disk).into(),
            segments,
            gate: Mutex::new(gate),
            damaged: RwLock::default(),
            state: RwLock::new(state),
            staged_records: RwLock::default(),
            staged_batches: RwLock::default(),
            base_cache: BaseCache::new(options.base_cache_bytes),
            loss: Mutex::default(),
            blob_senders: Mutex::default(),
            missing_ledger_heads: Mutex::default(),
            is_disk_full: AtomicBool::new(false),
            failure: OnceLock::new(),
            options,
        };
        Self {
            shared: Arc::new(shared),
        }
    }

    /// Returns the durable prefix of each replicated origin.
    pub fn get_vector(&self) -> VersionVector {
        self.shared
            .state
            .read()
            .checkpoint_state
            .streams
            .iter()
            .filter(|(origin, _)| origin.is_replicated())
            .collect()
    }

    /// Returns the last durable sequence number of `origin`, which may be [`Origin::OUTBOX`].
    pub fn get_durable_sequence(&self, origin: Origin) -> u64 {
        self.shared
            .state
            .read()
            .checkpoint_state
            .streams
            .get(origin)
    }

    /// Returns the position up to which the log is durable and published.
    pub fn get_durable_position(&self) -> crate::LogPosition {
        self.shared.state.read().checkpoint_state.cursor.position
    }

    /// Returns the number of the segment that has the last durable frame, or 0 if the log is empty. It never decreases.
    pub fn get_durable_segment(&self) -> u32 {
        let cursor = self.shared.state.read().checkpoint_state.cursor;
        // A cursor at offset 0 is in a segment whose files may not exist yet.
        cursor.segment - u32::from(cursor.get_offset(Part::Log) == 0)
    }

    /// Returns the durable value of a note.
    pub fn get_metadata(&self, key: &str) -> Option<Bytes> {
        self.shared
            .state
            .read()
            .checkpoint_state
            .notes
            .get(key)
            .cloned()
    }

    /// Returns the durable metadata values whose keys start with `key_prefix`, in key order.
    pub fn list_metadata(&self, key_prefix: &str) -> Vec<Bytes> {
        let state = self.shared.state.read();
        let entries = state.checkpoint_state.notes.range(key_prefix.to_owned()..);
        entries
            .take_while(|(key, _)| key.starts_with(key_prefix))
            .map(|(_, value)| value.clone())
            .collect()
    }

    /// Whether the log may be far larger than the page cache, so that reading a delta base may wait for the disk.
    pub fn expects_cold_reads(&self) -> bool {
        self.shared.options.expects_cold_reads
    }

    /// Returns the counters.
    pub fn get_status(&self) -> StoreStatus {
        let damaged_count = self.shared.damaged.read().len() as u64;
        let State {
            layers,
            checkpoint_state,
            ..
        } = &*self.shared.state.read();
        StoreStatus {
            blob_count: checkpoint_state.blob_count,
            visible_count: checkpoint_state.visible.count,
            visible_digest: checkpoint_state.visible.digest,
            head_count: checkpoint_state.visible.head_count,
            deferred_count: checkpoint_state.manifest_count - checkpoint_state.visible.count,
            damaged_count,
            durable_position: checkpoint_state.cursor.position,
            log_bytes: checkpoint_state.log_bytes,
            index_bytes: layers.runs.iter().map(|run| run.get_size()).sum(),
            index_run_count: layers.runs.len() as u64,
            scrub_pass_count: checkpoint_state.scrub_pass_count,
            scrub_position: checkpoint_state.scrub_cursor.position,
            is_disk_full: self.shared.is_disk_full.load(Ordering::Relaxed),
            failure: self.shared.failure.get().cloned(),
        }
    }

    /// Looks `key` up and passes its value to `decode`. No lock is held while a run is read, which may wait for the disk.
    pub(crate) fn get_value<T>(
        &self,
        table: Table,
        key: &[u8],
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        self.get_value_from(table, key, Ok, decode)
    }

    /// Reads the memtable, and then the result of `select_layers`.
    fn get_value_from<T>(
        &self,
        table: Table,
        key: &[u8],
        select_layers: impl FnOnce(Arc<Layers>) -> Result<Arc<Layers>, crate::index::IndexDamage>,
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        begin_lookup()?;
        let layers = {
            let state = self.shared.state.read();
            if let Some(value) = state.memtable.get(table, key) {
                return Ok(Some(decode(value)));
            }
            state.layers.clone()
        };
        select_layers(layers)
            .and_then(|layers| Ok(layers.get(table, key)?.as_deref().map(decode)))
            .map_err(|damage| self.discard_index(damage))
    }

    /// Like [`Store::get_value`], for a key that is written no earlier than the manifest `id` is stored or, in
    /// [`Table::Heads`], is visible.
    pub(crate) fn get_manifest_value<T>(
        &self,
        id: weir_format::Id,
        table: Table,
        key: &[u8],
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        let anchor_table = if table == Table::Heads {
            Table::Complete
        } else {
            Table::Artifacts
        };
        let anchor_key = crate::schema::make_reference_key(Reference::manifest(id));
        let select_layers =
            |layers: Arc<Layers>| layers.select_since(anchor_table, &anchor_key).map(Arc::new);
        self.get_value_from(table, key, select_layers, decode)
    }

    pub(crate) fn contains_key(&self, table: Table, key: &[u8]) -> Result<bool, StoreError> {
        Ok(self.get_value(table, key, |_| ())?.is_some())
    }

    /// Returns the first `limit` entries of `range` that `decode` accepts, from one snapshot of the index.
    pub(crate) fn scan_table<T>(
        &self,
        table: Table,
        range: Range<&[u8]>,
        limit: usize,
        decode: impl Fn(&[u8], &[u8]) -> Option<T>,
    ) -> Result<Vec<T>, StoreError> {
        self.scan_ranges(table, [range], limit, decode)
    }

    /// Concatenates the [`Store::scan_table`] of each of `ranges`, all from one snapshot.
    pub(crate) fn scan_ranges<T, const N: usize>(
        &self,
        table: Table,
        ranges: [Range<&[u8]>; N],
        limit: usize,
        decode: impl Fn(&[u8], &[u8]) -> Option<T>,
    ) -> Result<Vec<T>, StoreError> {
        let mut items = Vec::new();
        if limit == 0 {
            return Ok(items);
        }
        begin_lookup()?;
        let state = self.shared.state.read();
        let is_counted = |key: &[u8], value: &[u8]| decode(key, value).is_some();
        let newest_entries = ranges
            .clone()
            .map(|range| state.memtable.copy_range(table, range, limit, is_counted));
        let layers = state.layers.clone();
        drop(state);
        for (range, newest_entries) in ranges.into_iter().zip(newest_entries) {
            let earlier_count = items.len();
            let visit = |key: &[u8], value: &[u8]| {
                items.extend(decode(key, value));
                items.len() - earlier_count < limit
            };
            layers
                .scan(table, range, &newest_entries, visit)
                .map_err(|damage| self.discard_index(damage))?;
        }
        Ok(items)
    }

    /// Durably marks a hub's store as one of a finalized cluster, which no release before 0.6.0 opens (I18). From then
    /// on, summaries keep only outlines of the manifests that follow their files.
    pub fn mark_finalized(&self) -> Result<(), StoreError> {
        write_finalized_format(&*self.shared.segments.disk)?;
        self.shared.is_finalized.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Durably marks the store as one that no earlier release opens (I18).
    pub fn exclude_earlier_releases(&self) -> Result<(), StoreError> {
        write_exclusive_format(&*self.shared.segments.disk)
    }

    /// Fails the store, so that the next open rebuilds the index from the log. A read that
    /// [`crate::try_without_waiting`] refused is no damage, and only gets a retryable error.
    pub(crate) fn discard_index(&self, damage: impl fmt::Display) -> StoreError {
        if crate::disk::read_policy::has_refused_read() {
            return StoreError::from_io("read the index", &std::io::ErrorKind::WouldBlock.into());
        }
        // If the removal fails, the next process finds the same damage and tries again.
        let _ = self.shared.segments.disk.remove(CHECKPOINT_NAME);
        self.set_failure(damage.to_string())
    }

    /// Refuses all later writes. The first reason is kept.
    pub(crate) fn set_failure(&self, reason: String) -> StoreError {
        StoreError::Failed {
            reason: self.shared.failure.get_or_init(|| reason).clone(),
        }
    }

    pub(crate) fn check_failure(&self) -> Result<(), StoreError> {
        self.shared.failure.get().map_or(Ok(()), |reason| {
            Err(StoreError::Failed {
                reason: reason.clone(),
            })
        })
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Store").finish_non_exhaustive()
    }
}
