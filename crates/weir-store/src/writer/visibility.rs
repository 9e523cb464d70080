//! Turns what the gate closes into the visible index: the timeline, generations, heads and the digest.

use foldhash::HashMap;
use weir_format::{Id, Kind, Manifest, ManifestHeader, Reference};

use super::view::IndexView;
use crate::gate::ScanResult;
use crate::index::{Key, Table, Value};
use crate::schema::{
    ScopeKey, decode_manifest_info, decode_numbers, encode_head_value, encode_manifest_info,
    encode_numbers, make_head_key, make_reference_key, make_timeline_key, parse_id_prefix,
};
use crate::{Arrival, ManifestInfo, ScopeRecord, Store, StoreError};

/// Runs the gate for `work_budget`, and returns the manifests that became visible. `known_manifests` has
/// manifests or their outlines, and saves reads.
pub(super) fn promote(
    store: &Store,
    work_budget: usize,
    known_manifests: &HashMap<Id, Manifest>,
) -> Result<Vec<Id>, StoreError> {
    // The lock is held until all are published, so that no reader finds a manifest neither deferred nor visible.
    let mut gate = store.shared.gate.lock();
    let closed = gate.promote(&IndexView::new(store), work_budget);
    store.check_failure()?;
    let (mut visible, mut previous_parent) = (Vec::new(), None);
    for reference @ Reference { id, kind } in closed {
        if kind != Kind::Manifest {
            store.shared.state.write().memtable.insert(
                Table::Complete,
                make_reference_key(reference),
                Value::new(),
            );
            continue;
        }
        let manifest = match known_manifests.get(&id) {
            Some(manifest) => Some(manifest.clone()),
            None => store.read_outline_or_manifest(id).ok().flatten(),
        };
        match manifest {
            Some(manifest)
                if publish_manifest(store, id, manifest.header(), &mut previous_parent)? =>
            {
                visible.push(id)
            }
            // Adding it again would close it again, forever.
            Some(manifest) if !manifest.references().any(|needed| gate.is_deferred(needed)) => {
                return Err(store.discard_index(format!(
                    "the deferred set and the index disagree on {reference}"
                )));
            }
            // It became unreadable while it was deferred, or descends from one that did. It waits for the repair.
            _ => gate.add(reference, Arrival::default(), None),
        }
    }
    store.check_failure()?;
    Ok(visible)
}

/// Like [`promote`], starting with the `result` of a job.
pub(super) fn promote_scanned(
    store: &Store,
    work_budget: usize,
    mut result: ScanResult,
) -> Result<Vec<Id>, StoreError> {
    let known_manifests = HashMap::from_iter(result.take_manifest());
    store.shared.gate.lock().queue_scan_result(result);
    promote(store, work_budget, &known_manifests)
}

/// Does all the gate's work and its jobs on the calling thread, and returns the manifests that became visible.
pub(super) fn promote_until_idle(store: &Store) -> Result<Vec<Id>, StoreError> {
    let (gate, options) = (&store.shared.gate, &store.shared.options);
    gate.lock().requeue_scan_jobs();
    let mut visible = Vec::new();
    loop {
        store.check_failure()?;
        while gate.lock().has_work() {
            visible.extend(promote(
                store,
                options.promotion_step_size,
                &HashMap::default(),
            )?);
        }
        let Some(job) = gate.lock().poll_scan_job() else {
            return Ok(visible);
        };
        let result = job.run(store);
        visible.extend(promote_scanned(store, options.promotion_step_size, result)?);
    }
}

/// Makes one manifest visible, atomically. Returns false if a manifest that it needs is not visible.
///
/// `previous_parent` is a parent of the previous manifest, on its branch, and so is not a head. Siblings look it up once.
fn publish_manifest(
    store: &Store,
    id: Id,
    header: &ManifestHeader,
    previous_parent: &mut Option<ManifestInfo>,
) -> Result<bool, StoreError> {
    let view = IndexView::new(store);
    let mut totals = view.state.checkpoint_state.visible;
    totals.add_manifest(id);
    let visible_hash = view.state.checkpoint_state.visible_hash.clone();
    let mut visible_hash = visible_hash.expect("the index is upgraded before any promotion");
    visible_hash.insert(id);
    let mut info = ManifestInfo {
        id,
        ordinal: totals.count,
        timeline_checksum: totals.timeline_checksum,
        timeline_hash: Some(visible_hash.compute_digest()),
        generation: 1,
        has_complete_history: true,
        parents: header.parents.clone(),
        branch: header.branch.clone(),
        time_microseconds: header.time_microseconds,
        closed: header.closed,
    };
    let (mut unchecked_baseline, mut branch_parent) = (header.baseline, None);
    let mut writes: Vec<(Table, Key, Value)> = Vec::new();
    for &parent in &header.parents {
        let known_info = previous_parent.take_if(|info| info.id == parent);
        let may_be_head = known_info.is_none();
        let parent_info = if may_be_head {
            find_info(&view, parent)?
        } else {
            known_info
        };
        unchecked_baseline.take_if(|baseline| *baseline == parent && parent_info.is_some());
        if parent_info.is_none()
            && view
                .get_scope_value(ScopeKey::ParentExemption {
                    manifest: id,
                    parent,
                })?
                .is_none()
        {
            return Ok(false);
        }
        info.generation = info
            .generation
            .max(parent_info.as_ref().map_or(0, |parent| parent.generation) + 1);
        info.has_complete_history &= parent_info
            .as_ref()
            .is_some_and(|parent| parent.has_complete_history);
        match &parent_info {
            Some(parent_info) if parent_info.branch != info.branch => continue,
            Some(parent_info) if may_be_head && is_head(&view, parent_info)? => {
                writes.push((Table::Heads, make_head_key(parent_info), Value::new()));
                totals.head_count -= 1;
            }
            Some(_) if !is_head_suppressed(&view, parent)? => {}
            _ => writes.push((
                Table::Scope,
                ScopeKey::Child {
                    id: parent,
                    branch: &info.branch,
                }
                .encode(),
                Value::new(),
            )),
        }
        branch_parent = parent_info;
    }
    if let Some(baseline) = unchecked_baseline
        && find_ordinal(&view, baseline)?.is_none()
    {
        return Ok(false);
    }
    if !is_head_suppressed(&view, id)? && !has_earlier_child(&view, &info)? {
        writes.push((
            Table::Heads,
            make_head_key(&info),
            encode_head_value(info.closed),
        ));
        totals.head_count += 1;
    }
    writes.push((
        Table::Timeline,
        make_timeline_key(info.ordinal),
        encode_manifest_info(&info),
    ));
    writes.push((
        Table::Complete,
        make_reference_key(Reference::manifest(id)),
        encode_numbers(&[info.ordinal]),
    ));
    writes.extend(list_git_entries(&view, id, header)?);
    drop(view);
    let mut state = store.shared.state.write();
    for (table, key, value) in writes {
        state.memtable.insert(table, key, value);
    }
    state.checkpoint_state.visible = totals;
    state.checkpoint_state.visible_hash = Some(visible_hash);
    *previous_parent = branch_parent;
    Ok(true)
}

/// Returns the index entries that find the manifest `id` by its git id, if it was imported.
pub(super) fn list_git_entries(
    view: &IndexView<'_>,
    id: Id,
    header: &ManifestHeader,
) -> Result<Vec<(Table, Key, Value)>, StoreError> {
    let mut entries = Vec::new();
    let Some(git_id) = header.get_git_id() else {
        return Ok(entries);
    };
    let [padded_id, _] = parse_id_prefix(git_id).expect("a git id is hexadecimal");
    let key = ScopeKey::GitCommit(padded_id);
    if view
        .get_scope_value(key)?
        .is_none_or(|other_id| id.0[..] < other_id[..])
    {
        entries.push((Table::Scope, key.encode(), Value::from_slice(&id.0)));
    }
    if header.parents.is_empty() {
        entries.push((
            Table::Scope,
            ScopeKey::GitRoot(git_id).encode(),
            Value::new(),
        ));
    }
    Ok(entries)
}

/// Applies a durable scope record. Applying it again changes nothing.
pub(super) fn apply_scope_record(store: &Store, record: ScopeRecord) -> Result<(), StoreError> {
    store
        .shared
        .state
        .write()
        .checkpoint_state
        .scope_record_count += 1;
    let insert = |key: ScopeKey<'_>, value: &[u8]| {
        store
            .shared
            .state
            .write()
            .memtable
            .insert(Table::Scope, key.encode(), value.into());
    };
    match record {
        ScopeRecord::ExemptParent { manifest, parent } => {
            insert(ScopeKey::ParentExemption { manifest, parent }, &[]);
            store
                .shared
                .gate
                .lock()
                .rescan(Reference::manifest(manifest));
        }
        ScopeRecord::SuppressHead(id) => {
            // A manifest that is visible or restored is within the scope permanently.
            let key = ScopeKey::HeadSuppression(id);
            if !store.is_visible(id)? && !store.contains_key(Table::Scope, &key.encode())? {
                insert(key, ScopeKey::SUPPRESSED);
            }
        }
        ScopeRecord::RetireHead(id) => {
            let view = IndexView::new(store);
            let head_key = match find_info(&view, id)? {
                Some(info) if is_head(&view, &info)? => Some(make_head_key(&info)),
                _ => None,
            };
            drop(view);
            if let Some(head_key) = head_key {
                let mut state = store.shared.state.write();
                state.memtable.insert(Table::Heads, head_key, Value::new());
                state.checkpoint_state.visible.head_count -= 1;
            }
            insert(ScopeKey::HeadSuppression(id), ScopeKey::RETIRED);
        }
        ScopeRecord::RestoreHead(id) => {
            let view = IndexView::new(store);
            if view
                .get_scope_value(ScopeKey::HeadSuppression(id))?
                .as_deref()
                == Some(ScopeKey::RETIRED)
            {
                return Ok(());
            }
            let info = if is_head_suppressed(&view, id)? {
                find_info(&view, id)?
            } else {
                None
            };
            let has_child = info
                .as_ref()
                .map_or(Ok(false), |info| has_earlier_child(&view, info))?;
            drop(view);
            if let Some(info) = info
                && !has_child
            {
                insert_head(store, &info);
            }
            insert(ScopeKey::HeadSuppression(id), &[]);
        }
        ScopeRecord::ReopenHead(id) => {
            if let Some(info) = store.get_manifest_info(id)?
                && !store.is_head(id)?
            {
                insert_head(store, &info);
            }
            insert(ScopeKey::HeadSuppression(id), &[]);
        }
    }
    Ok(())
}

fn insert_head(store: &Store, info: &ManifestInfo) {
    let mut state = store.shared.state.write();
    state.memtable.insert(
        Table::Heads,
        make_head_key(info),
        encode_head_value(info.closed),
    );
    state.checkpoint_state.visible.head_count += 1;
}

fn find_ordinal(view: &IndexView<'_>, id: Id) -> Result<Option<u64>, StoreError> {
    let value = view.get(
        Table::Complete,
        &make_reference_key(Reference::manifest(id)),
    )?;
    Ok(value.map(|value| decode_numbers::<1>(&value)[0]))
}

/// The result may lack the parents.
fn find_info(view: &IndexView<'_>, id: Id) -> Result<Option<ManifestInfo>, StoreError> {
    let Some(key) = find_ordinal(view, id)?.map(make_timeline_key) else {
        return Ok(None);
    };
    Ok(view
        .get(Table::Timeline, &key)?
        .map(|value| decode_manifest_info(&key, &value).0))
}

fn is_head(view: &IndexView<'_>, info: &ManifestInfo) -> Result<bool, StoreError> {
    let (memtable, key) = (&view.state.memtable, make_head_key(info));
    let is_live = |value: &[u8]| !value.is_empty();
    // No run knows the head of a manifest that became visible since the last checkpoint.
    let value = match memtable.get(Table::Timeline, &make_timeline_key(info.ordinal)) {
        Some(_) => memtable.get(Table::Heads, &key).map(|value| is_live(value)),
        None => view
            .store
            .get_manifest_value(info.id, Table::Heads, &key, is_live)?,
    };
    Ok(value == Some(true))
}

fn is_head_suppressed(view: &IndexView<'_>, id: Id) -> Result<bool, StoreError> {
    Ok(matches!(
        view.get_scope_value(ScopeKey::HeadSuppression(id))?
            .as_deref(),
        Some(ScopeKey::SUPPRESSED | ScopeKey::RETIRED)
    ))
}

/// Whether a child on its branch became visible before the manifest could be a head.
fn has_earlier_child(view: &IndexView<'_>, info: &ManifestInfo) -> Result<bool, StoreError> {
    Ok(view
        .get_scope_value(ScopeKey::Child {
            id: info.id,
            branch: &info.branch,
        })?
        .is_some())
}
