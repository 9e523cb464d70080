//! The heads of a branch, and what its name means without a tip.

use std::collections::HashSet;

use weir_format::{Id, Manifest, Reference};
use weir_history::{AncestorSet, HistoryError, MAX_COMPARED_CLOSED_HEAD_COUNT, Repository};
use weir_store::{HeadQuery, ManifestInfo, Store};

use crate::job::JobContext;

/// How many commits from each head [`select_valid_commit`] reads.
const MAX_VALIDATED_COMMIT_COUNT: usize = 64;

/// Returns the open heads of `branch`, newest first.
pub(crate) fn list_open_heads(context: &JobContext, branch: &str) -> Result<Vec<Id>, HistoryError> {
    let query = HeadQuery {
        branch: Some(branch),
        open_only: true,
        ..HeadQuery::default()
    };
    let heads = context.store.list_heads(query, usize::MAX)?;
    Ok(heads.into_iter().map(|head| head.id).collect())
}

/// Returns the newest heads of `branch`, open or closed, among which the meaning of its name is chosen.
pub(crate) fn list_newest_heads(
    context: &JobContext,
    branch: &str,
) -> Result<Vec<Id>, HistoryError> {
    let query = HeadQuery {
        branch: Some(branch),
        ..HeadQuery::default()
    };
    let heads = context
        .store
        .list_heads(query, MAX_COMPARED_CLOSED_HEAD_COUNT)?;
    Ok(heads.into_iter().map(|head| head.id).collect())
}

/// Whether `branch` has a head, open or closed.
pub(crate) fn has_commits(context: &JobContext, branch: &str) -> Result<bool, HistoryError> {
    let query = HeadQuery {
        branch: Some(branch),
        ..HeadQuery::default()
    };
    Ok(!context.store.list_heads(query, 1)?.is_empty())
}

/// Returns `ids` and their ancestors, down to `min_generation`, without the ancestry of those that `is_boundary`.
fn collect_ancestors(
    store: &Store,
    mut ids: Vec<Id>,
    min_generation: u64,
    is_boundary: impl Fn(&ManifestInfo) -> Result<bool, HistoryError>,
) -> Result<HashSet<Id>, HistoryError> {
    let mut ancestors = HashSet::new();
    while let Some(id) = ids.pop() {
        if ancestors.insert(id)
            && let Some(info) = store.get_manifest_info(id)?
            && info.generation > min_generation
            && !is_boundary(&info)?
        {
            ids.extend(info.parents);
        }
    }
    Ok(ancestors)
}

/// Returns those of `manifests` that `tip` is or descends from.
pub fn select_landed_manifests(
    store: &Store,
    tip: Id,
    manifests: &[&ManifestInfo],
) -> Result<Vec<Id>, HistoryError> {
    let Some(oldest) = manifests.iter().min_by_key(|info| info.generation) else {
        return Ok(Vec::new());
    };
    let mut ancestors = AncestorSet::new(store, [tip])?;
    // On a scoped leaf generations are only hints, so every answer gets the longest walk.
    ancestors.contains(oldest)?;
    let mut landed_ids = Vec::new();
    for info in manifests {
        if ancestors.contains(info)? {
            landed_ids.push(info.id);
        }
    }
    Ok(landed_ids)
}

/// Returns whether the visible manifest `id` has been closed, itself or through later commits that are no merges, and neither `tip` nor
/// a fork of its branch contains it.
pub fn is_abandoned(store: &Store, id: Id, tip: Option<Id>) -> Result<bool, HistoryError> {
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
    let heads = store.list_heads(query, usize::MAX)?;
    // A leader closes landed sources and uncommitted landings, which abandons nothing.
    let is_made_by_leader = |child: &ManifestInfo| -> Result<bool, HistoryError> {
        if !child.closed && child.parents.len() < 2 {
            return Ok(false);
        }
        let artifact = Repository::read_artifact(store, Reference::manifest(child.id))?;
        let manifest = Manifest::parse(artifact.content().clone())?;
        let header = manifest.header();
        Ok(header.get_landing_term().is_some() || header.get_landed_source().is_some())
    };
    let is_in_heads = |closed| {
        // Closing a merge gives up the merge, and says nothing of the forks that it joined.
        let is_boundary = |child: &ManifestInfo| {
            Ok((closed && !child.closed && child.parents.len() > 1) || is_made_by_leader(child)?)
        };
        let ids = heads
            .iter()
            .filter(|head| head.closed == closed)
            .map(|head| head.id);
        collect_ancestors(store, ids.collect(), info.generation, is_boundary)
            .map(|ancestors| ancestors.contains(&id))
    };
    if !is_in_heads(true)? || is_in_heads(false)? {
        return Ok(false);
    }
    match tip {
        Some(tip) => Ok(select_landed_manifests(store, tip, &[&info])?.is_empty()),
        None => Ok(true),
    }
}

/// Returns the manifest that the name `branch` means: its newest open head, or the last commit of a landed branch.
pub(crate) fn resolve_branch(
    context: &JobContext,
    branch: &str,
) -> Result<Option<Id>, HistoryError> {
    if let Some(&head) = list_open_heads(context, branch)?.first() {
        return Ok(Some(head));
    }
    let ids = list_newest_heads(context, branch)?.into_iter();
    let Some(closed_head) = context.history.select_last_closed_head(ids)? else {
        return Ok(None);
    };
    let manifest = context.history.read_manifest(closed_head)?;
    Ok(manifest.header().get_landed_source())
}

/// Returns the first tip for a request whose `source` was pushed to the target branch itself: the head that the name
/// meant before the request's own commits, or the source if no other head stands in its way.
pub(crate) fn resolve_branch_before(
    context: &JobContext,
    source: &ManifestInfo,
) -> Result<Id, HistoryError> {
    for head in list_open_heads(context, &source.branch)? {
        let descends_from_source =
            context.history.find_independent_heads(&[head, source.id])? == [head];
        if descends_from_source {
            continue;
        }
        // The source retired its parents, one of which may have been the newest head.
        let mut newest = (context.read_info(head)?.time_microseconds, head);
        for &parent in &source.parents {
            let info = context.read_info(parent)?;
            if info.branch == source.branch && !info.closed {
                newest = newest.max((info.time_microseconds, parent));
            }
        }
        return Ok(newest.1);
    }
    Ok(source.id)
}

/// Returns the first of `heads` that a working tree can use, and that is not `is_excluded`. Any other stands for its
/// nearest such ancestor along first parents on its branch.
pub(crate) fn select_valid_commit(
    context: &JobContext,
    heads: &[Id],
    is_excluded: impl Fn(Id) -> Result<bool, HistoryError>,
) -> Result<Option<Id>, HistoryError> {
    for &head in heads {
        let mut commit = context.read_info(head)?;
        for _ in 0..MAX_VALIDATED_COMMIT_COUNT {
            if !is_excluded(commit.id)? && !context.history.has_invalid_file(commit.id)? {
                return Ok(Some(commit.id));
            }
            let Some(&parent_id) = commit.parents.first() else {
                break;
            };
            let parent = context.read_info(parent_id)?;
            if parent.branch != commit.branch || parent.closed {
                break;
            }
            commit = parent;
        }
    }
    Ok(None)
}
