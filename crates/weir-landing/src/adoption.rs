//! The commits that the leader lands when their branch becomes protected, and the tokens for which it does so.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::{Id, Pusher};
use weir_history::HistoryError;

use crate::batch::AdoptedHead;
use crate::closing::find_restored_parent;
use crate::heads::is_abandoned;
use crate::job::JobContext;
use crate::mainline::{MainlineIndex, Relation};

pub(crate) fn read_adopted_head(context: &JobContext, id: Id) -> Result<AdoptedHead, HistoryError> {
    let text = context.store.find_pusher_text(id)?;
    let pusher = text.as_deref().map(Pusher::parse);
    let is_written_by_leader = pusher.as_ref().is_some_and(|pusher| pusher.unix_time == 0)
        && (find_landing_epoch(context, id)?.is_some()
            || find_restored_parent(context, id)?.is_some());
    Ok(AdoptedHead {
        id,
        pusher: pusher.as_ref().map(|pusher| (*pusher.token_name).into()),
        revocation_count: pusher
            .filter(|_| !is_written_by_leader)
            .map(|pusher| pusher.revocation_count),
    })
}

fn find_landing_epoch(context: &JobContext, id: Id) -> Result<Option<u64>, HistoryError> {
    let manifest = context.history.read_manifest(id)?;
    Ok(manifest.header().get_landing_term().map(|term| term.epoch))
}

/// Returns the former heads of the branch that landings of earlier epochs retired, from `head` down to `tip`.
///
/// The search ends at a landing from which a later source descends, since that source may have reverted it.
pub(crate) fn list_retired_heads(
    context: &JobContext,
    tip: Id,
    head: Id,
) -> Result<Vec<Id>, HistoryError> {
    let is_earlier_landing = |id| {
        find_landing_epoch(context, id)
            .map(|epoch| epoch.is_some_and(|epoch| epoch < context.term.epoch))
    };
    let mut retired_ids = Vec::new();
    if !is_earlier_landing(head)? || !context.store.is_visible(tip)? {
        return Ok(retired_ids);
    }
    let Relation::Diverged(divergence) = MainlineIndex::search_exhaustively(context, tip, head)?
    else {
        return Ok(retired_ids);
    };
    let branch = context.read_info(head)?.branch;
    let unlanded = BTreeMap::from_iter(divergence.commits.iter().map(|commit| (commit.id, commit)));
    let mut source_ancestors = BTreeSet::new();
    let mut next_id = Some(head);
    while let Some(commit) = next_id.take().and_then(|id| unlanded.get(&id))
        && !source_ancestors.contains(&commit.id)
    {
        // Any other commit was the source of a fast-forward.
        let mut source = commit.id;
        if let [previous_tip, merged_id] = commit.parents[..]
            && is_earlier_landing(commit.id)?
        {
            (next_id, source) = (Some(previous_tip), merged_id);
        }
        if context.read_info(source)?.branch == branch
            && !is_abandoned(&context.store, source, None)?
        {
            retired_ids.push(source);
        }
        let mut pending_ids = vec![source];
        while let Some(id) = pending_ids.pop() {
            if source_ancestors.insert(id)
                && let Some(ancestor) = unlanded.get(&id)
            {
                pending_ids.extend(ancestor.parents.iter());
            }
        }
    }
    retired_ids.reverse();
    Ok(retired_ids)
}
