//! The unacknowledged writes of the trees that have their own tokens. They move to the new store's outboxes, so that a
//! refused token does not prevent a reclone, and no other token pushes them (I16).

use std::collections::BTreeSet;
use std::path::Path;

use weir_format::{Artifact, Id, Kind, Record, Reference};
use weir_node::{Connectivity, LeafHandle};
use weir_store::{Presence, Store, StoreError};
use weir_sync::{Identity, Request, Response};

use super::damaged_leaf::push_surviving_writes;
use crate::{ApiResult, Context, DEFAULT_TIMEOUT, Leaf};

#[derive(Default)]
pub(super) struct UnpushedWrites {
    /// The artifacts of each write, in the order of its outbox.
    writes: Vec<(Identity, Vec<Reference>)>,
    manifest_ids: BTreeSet<Id>,
}

impl UnpushedWrites {
    /// Lists those of `leaf`, and those of its own token if it `includes_own_outbox`. If it has lost a frame, only a push shows which have survived, so none remains.
    pub(super) fn collect(
        leaf: &Leaf,
        includes_own_outbox: bool,
        context: &Context,
    ) -> ApiResult<Self> {
        let mut unpushed = Self::default();
        leaf.wait_until_durable(leaf.node.begin_request(Request::Flush))?;
        if includes_own_outbox {
            unpushed.add_outbox(&leaf.node)?;
        }
        for node in leaf.node.list_identities() {
            let status = node.get_identity_status().unwrap_or_default();
            if status.unacknowledged_count > 0 && leaf.has_lost_frame() {
                push_surviving_writes(&leaf.create_view(node, &leaf.directory), context)?;
            } else if status.unacknowledged_count > 0 {
                unpushed.add_outbox(&node)?;
            }
        }
        Ok(unpushed)
    }

    fn add_outbox(&mut self, node: &LeafHandle) -> ApiResult<()> {
        let mut request = node.begin_request(Request::ListUnacknowledgedWrites);
        let Response::Writes(sequences) = request.wait(DEFAULT_TIMEOUT)? else {
            unreachable!("the request is answered with writes");
        };
        let (identity, store) = (node.get_identity(), node.store());
        let origin = identity.get_origin();
        for sequence in sequences {
            // During the download, commands still write. The installation lists their writes again.
            if sequence <= store.get_durable_sequence(origin) {
                let batch = (store.read_batch(origin, sequence)?)
                    .ok_or(StoreError::UnreadableBatch { origin, sequence })?;
                let references =
                    Vec::from_iter(batch.parse_records()?.iter().map(Record::reference));
                let manifests =
                    (references.iter()).filter(|reference| reference.kind == Kind::Manifest);
                self.manifest_ids
                    .extend(manifests.map(|reference| reference.id));
                self.writes.push((identity, references));
            }
        }
        Ok(())
    }

    /// Whether the manifest `id` is in one of the writes.
    pub(super) fn contains(&self, id: Id) -> bool {
        self.manifest_ids.contains(&id)
    }

    /// Returns the parents and baselines that the new store must show first.
    pub(super) fn list_required_manifests(&self, old_store: &Store) -> ApiResult<Vec<Id>> {
        let mut ids = Vec::new();
        for &id in &self.manifest_ids {
            if let Some(Artifact::Manifest(manifest)) =
                old_store.read_artifact(Reference::manifest(id))?
            {
                let header = manifest.header();
                ids.extend(header.parents.iter().chain(&header.baseline));
            }
        }
        Ok(ids)
    }

    /// Appends the writes to the store of the closed leaf in `leaf_directory`, which has no token to push them with.
    pub(super) fn copy_to_leaf(&self, old_store: &Store, leaf_directory: &Path) -> ApiResult<()> {
        if self.writes.is_empty() {
            return Ok(());
        }
        let node = LeafHandle::open(leaf_directory, Connectivity::Offline, None)?;
        let run_request = |request| node.begin_request(request).wait(DEFAULT_TIMEOUT * 10);
        let read_records = |references: &[Reference]| -> ApiResult<_> {
            let mut records = Vec::new();
            for &reference in references {
                // The new store may lack a delta's base.
                records.push(
                    (old_store.read_whole_record(reference)?)
                        .ok_or(StoreError::Damaged(reference))?,
                );
            }
            Ok(node.store().verify_records(&records)?)
        };
        let mut contents = Vec::new();
        for (identity, references) in &self.writes {
            let records = read_records(references)?;
            contents.extend(records.artifacts().iter().flat_map(Artifact::references));
            let identity = *identity;
            run_request(Request::InheritWrite { identity, records })?;
        }
        // A commit leaves out the content that the old store had.
        while let Some(reference) = contents.pop() {
            if reference.kind != Kind::Manifest
                && node.store().get_presence(reference)? == Presence::Absent
            {
                let records = read_records(&[reference])?;
                contents.extend(records.artifacts().iter().flat_map(Artifact::references));
                run_request(Request::InheritContents { records })?;
            }
        }
        run_request(Request::Flush)?;
        node.shutdown();
        Ok(())
    }
}
