//! The heads of a branch, and what its name means without a tip.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Id;
use weir_history::HistoryError;
use weir_store::{HeadQuery, ManifestInfo};

use crate::job::Context;

/// Returns the open heads of `branch`, newest first.
pub(crate) fn list_open_heads(context: &Context, branch: &str) -> Result<Vec<Id>, HistoryError> {
    let query = HeadQuery {
        branch: Some(branch),
        open_only: true,
        ..HeadQuery::default()
    };
    let heads = context.store.list_heads(query, usize::MAX)?;
    Ok(heads.into_iter().map(|head| head.id).collect())
}

/// Returns whether someone has closed `commit` without landing it.
pub(crate) fn is_abandoned(context: &Context, commit: &ManifestInfo) -> Result<bool, HistoryError> {
    if context.store.is_head(commit.id)? {
        return Ok(false);
    }
    let query = HeadQuery {
        branch: Some(&commit.branch),
        ..HeadQuery::default()
    };
    for head in context.store.list_heads(query, usize::MAX)? {
        if head.closed && context.read_info(head.id)?.parents == [commit.id] {
            let manifest = context.history.read_manifest(head.id)?;
            if manifest.header().get_landed_source().is_none() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns those of `heads` that are proper ancestors of `tip`, in one walk down to the least of their generations.
pub(crate) fn find_merged_heads(
    context: &Context,
    tip: Id,
    heads: &[ManifestInfo],
) -> Result<Vec<Id>, HistoryError> {
    let mut remaining_heads: BTreeSet<(u64, Id)> = heads
        .iter()
        .filter(|head| head.id != tip)
        .map(|head| (head.generation, head.id))
        .collect();
    let tip = context.read_info(tip)?;
    let mut frontier = BTreeMap::from([((tip.generation, tip.id), tip.parents)]);
    let mut merged_ids = Vec::new();
    while let Some((key @ (_, id), parents)) = frontier.pop_last()
        && remaining_heads.first().is_some_and(|&oldest| oldest <= key)
    {
        if remaining_heads.remove(&key) {
            merged_ids.push(id);
        }
        for parent in parents {
            let info = context.read_info(parent)?;
            frontier.insert((info.generation, parent), info.parents);
        }
    }
    Ok(merged_ids)
}

/// Returns the manifest that the name `branch` means: its newest open head, or the last commit of a landed branch.
pub(crate) fn resolve_branch(context: &Context, branch: &str) -> Result<Option<Id>, HistoryError> {
    if let Some(&head) = list_open_heads(context, branch)?.first() {
        return Ok(Some(head));
    }
    let query = HeadQuery {
        branch: Some(branch),
        ..HeadQuery::default()
    };
    let Some(closed_head) = context.store.list_heads(query, 1)?.pop() else {
        return Ok(None);
    };
    let manifest = context.history.read_manifest(closed_head.id)?;
    Ok(manifest.header().get_landed_source())
}

/// Returns the first tip for a request whose `source` was pushed to the target branch itself: the head that the name
/// meant before the request's own commits, or the source if no other head stands in its way.
pub(crate) fn resolve_branch_before(
    context: &Context,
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
