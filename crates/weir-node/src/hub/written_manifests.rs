//! What has become of a manifest that was written to a protected branch, according to a hub's store.

use std::collections::HashSet;

use weir_format::Id;
use weir_store::{HeadQuery, ManifestInfo, Store, StoreError};

/// Returns `ids` and their ancestors, down to `min_generation`. `list_parents` gives the edges to follow.
fn collect_ancestors(
    store: &Store,
    mut ids: Vec<Id>,
    min_generation: u64,
    list_parents: impl Fn(&ManifestInfo) -> &[Id],
) -> Result<HashSet<Id>, StoreError> {
    let mut ancestors = HashSet::new();
    while let Some(id) = ids.pop() {
        if ancestors.insert(id)
            && let Some(info) = store.get_manifest_info(id)?
            && info.generation > min_generation
        {
            ids.extend(list_parents(&info));
        }
    }
    Ok(ancestors)
}

/// Returns those of `manifests` that `tip` is or descends from.
pub fn select_landed_manifests(
    store: &Store,
    tip: Id,
    manifests: &[&ManifestInfo],
) -> Result<Vec<Id>, StoreError> {
    let Some(min_generation) = manifests.iter().map(|info| info.generation).min() else {
        return Ok(Vec::new());
    };
    let ancestors = collect_ancestors(store, vec![tip], min_generation, |info| &info.parents)?;
    let ids = manifests.iter().map(|info| info.id);
    Ok(ids.filter(|id| ancestors.contains(id)).collect())
}

/// Whether the visible manifest `id` has been closed, itself or through a later commit, and neither the tip nor an
/// open head of its branch contains it.
pub fn is_abandoned(store: &Store, id: Id) -> Result<bool, StoreError> {
    let Some(info) = store.get_manifest_info(id)? else {
        return Ok(false);
    };
    if store.is_head(id)? {
        return Ok(info.closed);
    }
    let query = HeadQuery {
        branch: Some(&info.branch),
        ..HeadQuery::default()
    };
    let record = weir_sync::read_branch_record(store, &info.branch)?;
    let mut open_ids = Vec::from_iter(record.and_then(|record| record.get_tip()));
    let mut closed_ids = Vec::new();
    for head in store.list_heads(query, usize::MAX)? {
        if head.closed {
            closed_ids.push(head.id);
        } else {
            open_ids.push(head.id);
        }
    }
    // A deposed leader's proposal is closed too, and has its source as the second parent.
    let closed = collect_ancestors(store, closed_ids, info.generation, |child| {
        match child.parents.split_at_checked(1) {
            Some((first_parent, _)) if !child.closed => first_parent,
            _ => &child.parents,
        }
    })?;
    Ok(closed.contains(&id)
        && !collect_ancestors(store, open_ids, info.generation, |child| &child.parents)?
            .contains(&id))
}
