//! The unacknowledged writes of the trees that have their own tokens. They move to the new store's outboxes, so that a
//! refused token does not prevent a reclone, and no other token pushes them (I16). So do the commits of those
//! trees that the hubs have lost, of which the leaf may have the last copy.

use std::collections::BTreeSet;
use std::path::Path;

use weir_format::{Artifact, Id, Kind, Record, Reference};
use weir_node::{Connectivity, LeafHandle};
use weir_store::{Presence, ScopeRecord, Store, StoreError};
use weir_sync::{Identity, Request, Response, SandboxCommit};

use super::damaged_leaf::{is_commit_lost, push_surviving_writes};
use crate::{ApiResult, Context, DEFAULT_TIMEOUT, Leaf};

#[derive(Default)]
pub(super) struct UnpushedWrites {
    /// The artifacts of each write, in the order of its outbox.
    writes: Vec<(Identity, Vec<Reference>)>,
    manifest_ids: BTreeSet<Id>,
    /// The manifests that are in no outbox, and that the hub lacks.
    lost_ids: BTreeSet<Id>,
    /// The commits of removed trees that the hub of a full leaf lacks, and those that a lost frame has destroyed. Only those
    /// that are also in `lost_ids` are copied.
    discarded_ids: BTreeSet<Id>,
}

impl UnpushedWrites {
    /// Lists those of `leaf`, and those of its own token if it `includes_own_outbox`, without those of an identity that
    /// `is_discarded`. If it has lost a frame, only a push shows which have survived, so none remains.
    pub(super) fn collect(
        leaf: &Leaf,
        includes_own_outbox: bool,
        is_discarded: impl Fn(Identity) -> bool,
        context: &Context,
    ) -> ApiResult<Self> {
        let mut unpushed = Self::default();
        leaf.wait_until_durable(leaf.node.begin_request(Request::Flush))?;
        if includes_own_outbox {
            unpushed.add_outbox(&leaf.node)?;
        }
        for node in leaf.node.list_identities() {
            let status = node.get_identity_status().unwrap_or_default();
            if is_discarded(node.get_identity()) {
                continue;
            } else if status.unacknowledged_count > 0 && leaf.has_lost_frame() {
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

    /// Adds those of `commits` that the hub of `leaf` lacks, and the history that it lacks of them and of the writes. A full
    /// leaf also keeps their descendants, and the lost ancestors and descendants of `discarded_commits`.
    pub(super) fn add_lost_manifests(
        &mut self,
        commits: &[SandboxCommit],
        discarded_commits: &[SandboxCommit],
        leaf: &Leaf,
        context: &Context,
    ) -> ApiResult<()> {
        let store = leaf.node.store();
        let mut ids = Vec::from_iter(commits.iter().map(|commit| commit.id));
        // The leaf's own writes have passed through the hubs, or its audit sends them again.
        if self
            .writes
            .iter()
            .any(|&(identity, _)| identity != Identity::LEAF)
        {
            ids.extend(self.list_required_manifests(leaf)?);
        }
        if store.is_scoped() {
            return self.add_absent_history(ids, leaf, context);
        }
        let discarded_ids = discarded_commits.iter().map(|commit| commit.id);
        let discarded_ids = discarded_ids.filter(|&id| !leaf.is_withheld(id)).collect();
        self.discarded_ids = leaf.find_absent_manifests(discarded_ids, context)?;
        let ancestor_ids = list_referenced_manifests(&self.discarded_ids, leaf)?.into_iter();
        ids.extend(ancestor_ids.filter(|id| !self.discarded_ids.contains(id)));
        self.add_absent_history(ids, leaf, context)?;
        loop {
            let lost_count = self.lost_ids.len();
            self.add_absent_history(self.list_descendants(leaf)?, leaf, context)?;
            if self.lost_ids.len() == lost_count {
                return Ok(());
            }
        }
    }

    /// Discards the lost manifests of which a lost frame of `old_leaf` held a part, and returns them.
    pub(super) fn discard_damaged_manifests(
        &mut self,
        old_leaf: &Leaf,
        new_leaf: &Leaf,
        context: &Context,
    ) -> ApiResult<BTreeSet<Id>> {
        let mut damaged_ids = BTreeSet::new();
        for &id in self.lost_ids.iter().filter(|_| old_leaf.has_lost_frame()) {
            if is_commit_lost(id, old_leaf, new_leaf, context)? {
                damaged_ids.insert(id);
            }
        }
        self.lost_ids.retain(|id| !damaged_ids.contains(id));
        self.discarded_ids.extend(&damaged_ids);
        Ok(damaged_ids)
    }

    /// Returns the other manifests of `leaf` that depend on a lost or discarded one. The new store cannot push those.
    fn list_descendants(&self, leaf: &Leaf) -> ApiResult<Vec<Id>> {
        const PAGE_SIZE: usize = 256;
        let store = leaf.node.store();
        let mut ancestor_ids = &self.lost_ids | &self.discarded_ids;
        let last_ordinal = store.get_visible_count();
        let mut first_ordinal = last_ordinal;
        for &id in &ancestor_ids {
            if let Some(info) = store.get_manifest_info(id)? {
                first_ordinal = first_ordinal.min(info.ordinal);
            }
        }
        let mut descendant_ids = Vec::new();
        for ordinal in (first_ordinal..last_ordinal).step_by(PAGE_SIZE) {
            for info in store.list_timeline_after(ordinal, PAGE_SIZE)? {
                if !ancestor_ids.contains(&info.id)
                    && !leaf.is_withheld(info.id)
                    && (list_referenced_manifests([&info.id], leaf)?.iter())
                        .any(|id| ancestor_ids.contains(id))
                {
                    ancestor_ids.insert(info.id);
                    descendant_ids.push(info.id);
                }
            }
        }
        Ok(descendant_ids)
    }

    /// Adds those of the manifests `ids`, and of their ancestors, that the hub of `leaf` lacks.
    fn add_absent_history(
        &mut self,
        mut ids: Vec<Id>,
        leaf: &Leaf,
        context: &Context,
    ) -> ApiResult<()> {
        while !ids.is_empty() {
            ids.retain(|&id| !self.contains(id));
            let absent_ids = leaf.find_absent_manifests(ids, context)?;
            ids = list_referenced_manifests(&absent_ids, leaf)?;
            self.lost_ids.extend(absent_ids);
        }
        Ok(())
    }

    /// Whether [`Self::copy_to_leaf`] copies the manifest `id`.
    pub(super) fn contains(&self, id: Id) -> bool {
        self.is_in_outbox(id) || self.lost_ids.contains(&id)
    }

    /// Whether the hub lacks the manifest `id`, and it is copied or discarded instead of being pushed.
    pub(super) fn is_lost(&self, id: Id) -> bool {
        self.lost_ids.contains(&id) || self.discarded_ids.contains(&id)
    }

    /// Whether the manifest `id` is in one of the writes.
    pub(super) fn is_in_outbox(&self, id: Id) -> bool {
        self.manifest_ids.contains(&id)
    }

    /// Returns the parents and baselines that the new store must show first.
    pub(super) fn list_required_manifests(&self, old_leaf: &Leaf) -> ApiResult<Vec<Id>> {
        list_referenced_manifests(self.manifest_ids.iter().chain(&self.lost_ids), old_leaf)
    }

    /// Appends the writes to the store of the closed leaf in `leaf_directory`, which has no token to push them with.
    pub(super) fn copy_to_leaf(&self, old_store: &Store, leaf_directory: &Path) -> ApiResult<()> {
        if self.writes.is_empty() && self.lost_ids.is_empty() {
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
        for &id in &self.lost_ids {
            let info = old_store.get_manifest_info(id)?;
            for parent in info.into_iter().flat_map(|info| info.parents) {
                if !old_store.is_visible(parent)? {
                    let record = ScopeRecord::ExemptParent {
                        manifest: id,
                        parent,
                    };
                    run_request(Request::InheritScopeRecord { record })?;
                }
            }
            if old_store.is_scoped() && !old_store.is_head(id)? {
                let record = ScopeRecord::SuppressHead(id);
                run_request(Request::InheritScopeRecord { record })?;
            }
            let records = read_records(&[Reference::manifest(id)])?;
            contents.extend(records.artifacts().iter().flat_map(Artifact::references));
            run_request(Request::InheritContents { records })?;
        }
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

/// Returns the parents and baselines of the manifests `ids`.
fn list_referenced_manifests<'a>(
    ids: impl IntoIterator<Item = &'a Id>,
    leaf: &Leaf,
) -> ApiResult<Vec<Id>> {
    let (store, has_lost_frame) = (leaf.node.store(), leaf.has_lost_frame());
    let mut referenced_ids = Vec::new();
    for &id in ids {
        let artifact = match store.read_artifact(Reference::manifest(id)) {
            Err(StoreError::Damaged(_)) if has_lost_frame => None,
            result => result?,
        };
        if let Some(Artifact::Manifest(manifest)) = artifact {
            let header = manifest.header();
            referenced_ids.extend(header.parents.iter().chain(&header.baseline));
        }
    }
    Ok(referenced_ids)
}
