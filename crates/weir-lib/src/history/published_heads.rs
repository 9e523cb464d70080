//! What a branch's name means to a tree while a head is only in another tree's outbox (I16).
//!
//! The hubs may refuse that tree's token for good, so waiting for its push could block the branch on the whole leaf.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_format::Id;
use weir_store::HeadQuery;

use crate::operations::branch::is_ancestor;
use crate::text::escape_text;
use crate::{ApiResult, Context, Revision, Session};

/// How long a branch's name waits for another tree's push before it means the earlier heads.
const MAX_PUSH_WAIT: Duration = Duration::from_secs(2);

/// Returns `head`, which the name `branch` means on this leaf, or the newest published head if it stays withheld.
pub(crate) fn replace_withheld_head(
    branch: &str,
    head: Revision,
    session: &Session,
    context: &Context,
) -> ApiResult<Revision> {
    let heads = find_replacement_heads(branch, &[head.id], session, context)?;
    Ok(heads.map_or(head, |heads| Revision {
        id: heads[0],
        head_count: Some(heads.len()).filter(|&count| count > 1),
    }))
}

/// Waits briefly for the withheld ones among `heads`. If one remains, returns the published heads of `branch`, unless
/// it has none, or has a tip.
pub(crate) fn find_replacement_heads(
    branch: &str,
    heads: &[Id],
    session: &Session,
    context: &Context,
) -> ApiResult<Option<Vec<Id>>> {
    let leaf = session.leaf;
    let timeout = MAX_PUSH_WAIT.min(context.get_timeout() / 2);
    let Some(withheld_id) = leaf.find_withheld_after(heads, timeout, context)? else {
        return Ok(None);
    };
    if leaf.queries.find_tip(branch)?.is_some() {
        return Ok(None);
    }
    let heads = list_published_heads(branch, session, context)?;
    if heads.is_empty() {
        return Ok(None);
    }
    context.report_notice(&format!(
        "leaving out {withheld_id:.12} of {}, which another tree of this leaf has not pushed",
        escape_text(branch)
    ));
    Ok(Some(heads))
}

/// Returns the open heads that `branch` has without the manifests that are withheld from this tree, newest first.
pub(crate) fn list_published_heads(
    branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<Id>> {
    let leaf = session.leaf;
    let query = HeadQuery {
        branch: Some(branch),
        ..HeadQuery::default()
    };
    let heads = leaf.queries.store().list_heads(query, usize::MAX)?;
    let head_ids = BTreeSet::from_iter(heads.iter().map(|head| head.id));
    let (mut pending_ids, mut seen_ids) = (head_ids.clone(), head_ids.clone());
    let mut candidates = Vec::new();
    while let Some(id) = pending_ids.pop_first() {
        let manifest = leaf.queries.history().read_manifest(id)?;
        let header = manifest.header();
        if header.branch != branch {
            continue;
        } else if leaf.is_withheld(id) {
            pending_ids.extend(header.parents.iter().filter(|&&id| seen_ids.insert(id)));
        } else {
            candidates.push((header.time_microseconds, id, header.closed));
        }
    }
    candidates.sort_unstable_by(|first, second| second.cmp(first));
    let mut published_ids = Vec::new();
    for &(_, id, _) in candidates.iter().filter(|(_, _, is_closed)| !is_closed) {
        // The parent of a withheld manifest may have a published child too.
        let mut is_retired = false;
        for &(_, other_id, _) in candidates.iter().filter(|_| !head_ids.contains(&id)) {
            is_retired =
                is_retired || other_id != id && is_ancestor(id, other_id, session, context)?;
        }
        published_ids.extend((!is_retired).then_some(id));
    }
    Ok(published_ids)
}
