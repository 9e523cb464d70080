//! Copies files from the old store to the new one, so that the hubs send only manifests.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use weir_format::{Artifact, Id, Kind, Record, Reference, encode_records};
use weir_protocol::BranchRule;
use weir_store::{Presence, Store, StoreError};
use weir_sync::{Request, list_branch_records};

use super::retained::RetainedSet;
use super::scope_rules::is_from_earlier_epoch;
use crate::{ApiResult, Context, Leaf};

/// A batch is written once its records have this many bytes.
const BATCH_BYTES: usize = 2 << 20;

/// Returns the manifests that commands of `leaf` have used recently and `new_store` lacks, unless the hubs may have lost them.
pub(super) fn list_recent_manifests(leaf: &Leaf, new_store: &Store) -> ApiResult<Vec<Id>> {
    let mut unresolvable_ids = leaf.list_unresolvable_commits()?;
    let mut ids = Vec::new();
    for id in leaf.recent_manifests.list_ids() {
        if !new_store.is_visible(id)? && !is_from_earlier_epoch(leaf.node.store(), id)? {
            ids.push(id);
        }
    }
    if !ids.is_empty() {
        for node in leaf.node.list_identities() {
            unresolvable_ids.extend(
                leaf.create_view(node, &leaf.directory)
                    .list_unresolvable_commits()?,
            );
        }
        ids.retain(|id| !unresolvable_ids.contains(id));
    }
    Ok(ids)
}

/// Copies the files of the tips of `old_leaf` to their depth, and of the manifests in use.
pub(super) fn copy_used_files(
    old_leaf: &Leaf,
    new_leaf: &Leaf,
    context: &Context,
) -> ApiResult<()> {
    let old_store = old_leaf.node.store();
    let depth = old_leaf
        .node
        .get_status()?
        .scope
        .and_then(|scope| scope.depth);
    let mut stack = Vec::new();
    for record in list_branch_records(old_store)? {
        if old_leaf.is_followed(&record.branch)? {
            let depth = depth.unwrap_or(BranchRule::UNLIMITED_DEPTH);
            stack.extend(record.get_tip().map(|id| (id, depth)));
        }
    }
    let retained = RetainedSet::collect(old_leaf, &mut HashMap::new(), false, context)?;
    stack.extend(retained.manifests.iter().map(|&(_, id)| (id, 1)));
    let recent_ids = list_recent_manifests(old_leaf, new_leaf.node.store())?;
    stack.extend(recent_ids.into_iter().map(|id| (id, 1)));

    let (mut depths, mut manifests) = (HashMap::new(), Vec::new());
    while let Some((id, depth)) = stack.pop() {
        if depths
            .get(&id)
            .is_none_or(|&known_depth| known_depth < depth)
            && let Some(info) = old_store.get_manifest_info(id)?
        {
            if depths.insert(id, depth).is_none() {
                let manifest = old_leaf.queries.history().read_manifest(id)?;
                stack.extend(manifest.header().baseline.map(|id| (id, 1)));
                manifests.push((info.ordinal, id));
            }
            if let Some(depth) = BranchRule::get_parent_depth(depth) {
                stack.extend(info.parents.iter().map(|&id| (id, depth)));
            }
        }
    }
    // An older version of a file comes first, so that a delta on it can stay one.
    manifests.sort_unstable();
    let mut copier = ContentCopier::new(old_leaf, new_leaf, context);
    // The last content at each path, by the path's hash. A collision only makes a delta larger.
    let (mut last_contents, path_hasher) = (HashMap::new(), RandomState::new());
    for (_, id) in manifests {
        let Some(Artifact::Manifest(manifest)) =
            old_store.read_artifact(Reference::manifest(id))?
        else {
            continue;
        };
        for entry in manifest.entries() {
            if let Some(file) = entry.file {
                let previous = last_contents.insert(path_hasher.hash_one(entry.path), file.content);
                copier.copy_content(file.content, previous)?;
            }
        }
    }
    copier.write_batch()
}

/// Stages the contents `references` in `new_leaf`. They bypass its outbox, since its token may be read-only.
pub(super) fn copy_contents(
    references: Vec<Reference>,
    old_leaf: &Leaf,
    new_leaf: &Leaf,
    context: &Context,
) -> ApiResult<()> {
    let mut copier = ContentCopier::new(old_leaf, new_leaf, context);
    for reference in references {
        copier.copy_content(reference, None)?;
    }
    copier.write_batch()
}

struct ContentCopier<'a> {
    old_leaf: &'a Leaf,
    new_leaf: &'a Leaf,
    context: &'a Context,
    batch: Vec<Record>,
    batch_references: HashSet<Reference>,
    batch_bytes: usize,
}

impl<'a> ContentCopier<'a> {
    fn new(old_leaf: &'a Leaf, new_leaf: &'a Leaf, context: &'a Context) -> Self {
        Self {
            old_leaf,
            new_leaf,
            context,
            batch: Vec::new(),
            batch_references: HashSet::new(),
            batch_bytes: 0,
        }
    }

    fn is_copied(&self, reference: Reference) -> ApiResult<bool> {
        Ok(self.batch_references.contains(&reference)
            || self.new_leaf.node.store().get_presence(reference)? != Presence::Absent)
    }

    /// Copies a blob, or a chunk list after its chunks. A delta whose base is not copied becomes one on `previous`.
    fn copy_content(&mut self, reference: Reference, previous: Option<Reference>) -> ApiResult<()> {
        if reference.kind == Kind::Manifest {
            return Ok(());
        }
        let old_store = self.old_leaf.node.store();
        let has_lost_frame = self.old_leaf.has_lost_frame();
        if reference.kind != Kind::Blob {
            let list = ignore_damage(old_store.read_artifact(reference), has_lost_frame)?;
            for chunk in list.iter().flat_map(|list| list.references()) {
                self.copy_content(chunk, None)?;
            }
        }
        if self.is_copied(reference)? {
            return Ok(());
        }
        // This read checks the hash, so that the old store has a damaged record repaired.
        let whole_record = old_store.read_whole_record(reference);
        let Some(mut record) = ignore_damage(whole_record, has_lost_frame)? else {
            return Ok(());
        };
        if let Some(stored) = old_store.load_record(reference)?
            && let Some(base_id) = stored.base()
        {
            if self.is_copied(Reference::blob(base_id))? {
                record = stored;
            } else if let Some(base) = previous.filter(|base| base.kind == Kind::Blob)
                && self.is_copied(base)?
                && let Some(base_content) =
                    ignore_damage(old_store.read_blob(base.id), has_lost_frame)?
            {
                record = Record::from_artifact_with_base(
                    &record.decode(&[]).map_err(StoreError::from)?,
                    base.id,
                    &base_content,
                );
            }
        }
        self.batch_bytes += record.payload.len();
        self.batch_references.insert(reference);
        self.batch.push(record);
        if self.batch_bytes >= BATCH_BYTES {
            self.write_batch()?;
        }
        Ok(())
    }

    /// Waits for the fsync, which keeps the copy from filling the memory or the disk's queue.
    fn write_batch(&mut self) -> ApiResult<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        self.old_leaf.check_interruption(self.context)?;
        let node = &self.new_leaf.node;
        // No other node gets these records, so a delta that makes its chain too long is replaced.
        let body = encode_records(&std::mem::take(&mut self.batch));
        let records = node.store().verify_fetched(body, Vec::new())?;
        for request in [Request::InheritContents { records }, Request::Flush] {
            self.new_leaf
                .wait_until_durable(node.begin_request(request))?;
        }
        self.batch_references.clear();
        self.batch_bytes = 0;
        Ok(())
    }
}

fn ignore_damage<T>(
    result: Result<Option<T>, StoreError>,
    has_lost_frame: bool,
) -> ApiResult<Option<T>> {
    match result {
        Err(StoreError::Damaged(_)) if has_lost_frame => Ok(None),
        result => Ok(result?),
    }
}
