//! The writer's own reads of the index.

use parking_lot::RwLockReadGuard;
use weir_format::{Id, Kind, Manifest, Reference};

use crate::gate::{Lookup, References};
use crate::index::{Table, Value};
use crate::schema::{ArtifactLocation, ScopeKey, make_reference_key};
use crate::store::State;
use crate::{Store, StoreError, try_without_waiting};

/// Many lookups under one read lock, which spares each its contended atomic operations.
///
/// Only the writer takes the write lock. So while it holds this guard no reader waits, not even for a read of the disk,
/// and a recursive read lock cannot deadlock.
pub(super) struct IndexView<'a> {
    pub store: &'a Store,
    pub state: RwLockReadGuard<'a, State>,
}

impl<'a> IndexView<'a> {
    pub(super) fn new(store: &'a Store) -> Self {
        Self {
            store,
            state: store.shared.state.read(),
        }
    }

    pub(super) fn get(&self, table: Table, key: &[u8]) -> Result<Option<Value>, StoreError> {
        match self.state.memtable.get(table, key) {
            Some(value) => Ok(Some(Value::from_slice(value))),
            None => self
                .state
                .layers
                .get(table, key)
                .map_err(|damage| self.store.discard_index(damage)),
        }
    }

    pub(super) fn get_scope_value(&self, key: ScopeKey<'_>) -> Result<Option<Value>, StoreError> {
        if self.state.checkpoint_state.scope_record_count == 0 {
            Ok(None)
        } else {
            self.get(Table::Scope, &key.encode())
        }
    }
}

impl Lookup for IndexView<'_> {
    fn is_durable(&self, reference: Reference) -> bool {
        matches!(
            self.get(Table::Artifacts, &make_reference_key(reference)),
            Ok(Some(_))
        )
    }

    fn is_complete(&self, reference: Reference) -> bool {
        self.store.is_complete(reference)
    }

    fn load_references(&self, reference: Reference) -> Option<References> {
        self.store.load_references(reference)
    }

    fn load_manifest(&self, id: Id) -> Option<Manifest> {
        self.store.load_manifest(id)
    }

    fn needs_scan_job(&self, reference: Reference, is_scan_complete: bool) -> bool {
        let options = &self.store.shared.options;
        let max_bytes = if !is_scan_complete {
            options.max_inline_scan_bytes
        } else if reference.kind == Kind::Manifest {
            options.max_inline_load_bytes
        } else {
            return false;
        };
        let is_large = || {
            matches!(
                self.get(Table::Artifacts, &make_reference_key(reference)),
                Ok(Some(value)) if ArtifactLocation::decode(&value).get_scanned_bytes() > max_bytes
            )
        };
        if self.store.expects_cold_reads() {
            try_without_waiting(is_large).unwrap_or(true)
        } else {
            is_large()
        }
    }

    fn is_cached(&self, reference: Reference, is_scan_complete: bool) -> bool {
        let preload = || {
            let Ok(Some(artifact)) = self.store.read_outline_or_artifact(reference) else {
                return;
            };
            if is_scan_complete {
                self.store.preload_closure(&artifact);
            } else {
                self.store
                    .preload_publication(std::iter::empty(), [&artifact].into_iter());
            }
        };
        !self.store.expects_cold_reads() || try_without_waiting(preload).is_some()
    }

    fn is_parent_exempt(&self, manifest: Id, parent: Id) -> bool {
        matches!(
            self.get_scope_value(ScopeKey::ParentExemption { manifest, parent }),
            Ok(Some(_))
        )
    }
}
