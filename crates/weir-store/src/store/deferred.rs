//! Queries of the deferred set, and what the gate reads from the store.

use std::sync::Arc;

use weir_format::{Artifact, Id, Manifest, Reference};

use super::Store;
use crate::StoreError;
use crate::gate::{Deferred, Lookup, References};
use crate::index::Table;
use crate::schema::{ScopeKey, make_reference_key};

impl Store {
    /// Returns a deferred manifest or chunk list.
    pub fn get_deferred(&self, reference: Reference) -> Option<Arc<Deferred>> {
        self.shared.gate.lock().get_deferred(reference)
    }

    /// Whether `reference` is among the first missing references of a deferred artifact.
    pub fn is_watched(&self, reference: Reference) -> bool {
        self.shared.gate.lock().is_watched(reference)
    }

    /// Returns up to `limit` deferred manifests and chunk lists, in arrival order.
    pub fn list_deferred(&self, after_sequence: u64, limit: usize) -> Vec<Arc<Deferred>> {
        self.shared.gate.lock().list_deferred(after_sequence, limit)
    }

    /// Returns up to `limit` deferred manifests in order of id, which is the same on every node.
    pub fn list_deferred_manifests(
        &self,
        after_id: Option<Id>,
        limit: usize,
    ) -> Vec<Arc<Deferred>> {
        self.shared
            .gate
            .lock()
            .list_deferred_manifests(after_id, limit)
    }

    /// Returns whether `manifest` may be visible without `parent`.
    pub fn has_parent_exemption(&self, manifest: Id, parent: Id) -> Result<bool, StoreError> {
        Ok(self.is_scoped()
            && self.contains_key(
                Table::Scope,
                &ScopeKey::ParentExemption { manifest, parent }.encode(),
            )?)
    }

    /// Returns an artifact that the gate could not read although it is not damaged.
    pub(crate) fn find_stalled_promotion(&self) -> Option<Reference> {
        let gate = self.shared.gate.lock();
        gate.list_unreadable()
            .find(|reference| !self.shared.damaged.read().contains(reference))
    }

    /// Whether the store has a scope record, so that a manifest may have become visible before its parent.
    pub fn is_scoped(&self) -> bool {
        self.shared.state.read().checkpoint_state.scope_record_count > 0
    }
}

/// Index damage is answered with `false`. It also fails the store, so the writer publishes nothing that rests on it.
impl Lookup for Store {
    fn is_durable(&self, reference: Reference) -> bool {
        self.contains_key(Table::Artifacts, &make_reference_key(reference))
            .unwrap_or(false)
    }

    fn is_complete(&self, reference: Reference) -> bool {
        self.contains_key(Table::Complete, &make_reference_key(reference))
            .unwrap_or(false)
    }

    fn load_references(&self, reference: Reference) -> Option<References> {
        match self.read_outline_or_artifact(reference).ok()?? {
            Artifact::Manifest(manifest) => Some(References::of_manifest(&manifest)),
            Artifact::ChunkList(chunk_list) => Some(References::of_chunk_list(&chunk_list)),
            Artifact::LedgerPage(page) => Some(References::of_ledger_page(&page)),
            Artifact::Blob { .. } | Artifact::Admin { .. } => Some(References::default()),
        }
    }

    fn load_manifest(&self, id: Id) -> Option<Manifest> {
        self.read_manifest(id).ok()?
    }

    fn is_parent_exempt(&self, manifest: Id, parent: Id) -> bool {
        self.has_parent_exemption(manifest, parent).unwrap_or(false)
    }
}
