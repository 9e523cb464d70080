//! `revert` of several commits.

use std::cmp::Reverse;

use weir_format::{Id, escape_path};
use weir_history::RevertConflict;
use weir_worktree::MergeOutcome;

use super::check_revert_target;
use crate::history::fetch::{find_or_fetch_merge_bases, run_with_history};
use crate::tree_state::record::OperationRecord;
use crate::{ApiError, ApiResult, Context, ErrorCode, Session};

/// The most commits in one revert. The default message, which names each, then fits.
pub(super) const MAX_REVERTED_COUNT: usize = 1000;

/// Commits the revert of all `target_ids`, or of none if one conflicts.
pub(super) fn revert_all(
    target_ids: &[Id],
    message: Option<&str>,
    record: &OperationRecord,
    session: &Session,
    context: &Context,
) -> ApiResult<MergeOutcome> {
    let ordered_ids = sort_newest_first(target_ids, session, context)?;
    let mut default_message = format!("Revert {} commits\n", ordered_ids.len());
    for &id in &ordered_ids {
        let target = session.leaf.queries.history().read_manifest(id)?;
        check_revert_target(&target, session, context)?;
        let subject = target.header().message.lines().next().unwrap_or_default();
        default_message += &format!("\nThis reverts {id}: \"{subject:.200}\".");
    }
    record.run_attempt(target_ids, session, context, |attempt| {
        let description = attempt.describe_commit(message.unwrap_or(&default_message), context);
        run_with_history(session, context, |tree, tree_context| {
            tree.revert_all(tree_context, &ordered_ids, description)
        })
        .map_err(|error| match error.code {
            ErrorCode::NothingToCommit => ApiError::new(
                error.code,
                "the checked-out commit has none of the changes of these commits",
            )
            .with_hint("run `weir log` to see whether they are reverted already"),
            _ => error,
        })?
        .map_err(build_conflict_error)
    })
}

/// Puts each of `ids` before its ancestors. In another order, the revert of a deletion could restore a file whose addition
/// is reverted too.
fn sort_newest_first(ids: &[Id], session: &Session, context: &Context) -> ApiResult<Vec<Id>> {
    let queries = &session.leaf.queries;
    let mut infos = Vec::new();
    for &id in ids {
        queries.require_visible(id)?;
        infos.extend(queries.store().get_manifest_info(id)?);
    }
    if infos.iter().all(|info| info.has_complete_history) {
        infos.sort_by_key(|info| Reverse(info.generation));
        return Ok(infos.iter().map(|info| info.id).collect());
    }
    // A scoped leaf's generations are only hints, so it asks about ancestry. The times and numbers spare most questions.
    let mut keys = Vec::new();
    for info in infos {
        let number = queries
            .history()
            .read_manifest(info.id)?
            .header()
            .get_landing_number();
        keys.push((Reverse((info.time_microseconds, number)), info.id));
    }
    keys.sort();
    let mut sorted_ids: Vec<Id> = Vec::new();
    for (_, id) in keys {
        let mut index = sorted_ids.len();
        for (earlier_index, &earlier_id) in sorted_ids.iter().enumerate().rev() {
            let bases = find_or_fetch_merge_bases([earlier_id, id], session, context)?;
            // Its descendant precedes all its ancestors.
            if bases == [id] {
                break;
            } else if bases == [earlier_id] {
                index = earlier_index;
            }
        }
        sorted_ids.insert(index, id);
    }
    Ok(sorted_ids)
}

fn build_conflict_error(RevertConflict { target, conflicts }: RevertConflict) -> ApiError {
    let paths = Vec::from_iter(conflicts.iter().map(|conflict| escape_path(&conflict.path)));
    let message = format!(
        "the revert of {target:.12} conflicts with later changes, such as in {}, so nothing was reverted",
        paths[0]
    );
    ApiError::new(ErrorCode::InvalidState, message)
        .with_hint(format!(
            "revert the others, then run `weir revert {target:.12}` and resolve its conflicts"
        ))
        .with_detail("conflicting_id", target)
        .with_detail("paths", paths)
}
