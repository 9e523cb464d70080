//! Choosing the heads that `merge --all-heads` merges.

use std::time::Instant;

use weir_format::Id;
use weir_format::limits::MAX_PARENT_COUNT;

use crate::ApiResult;
use crate::context::Context;
use crate::history::published_heads::find_replacement_heads;
use crate::leaf::Session;
use crate::operations::branch::refresh_branch;

/// Returns the tip of `branch`, since forks change nothing for others until they land. Without a tip it
/// returns the open heads, or the newest ones if one merge cannot have them all as parents.
pub(crate) fn select_heads(
    branch: &str,
    session: &Session,
    context: &Context,
) -> ApiResult<Vec<Id>> {
    // The checked-out manifest is a parent too.
    const MAX_HEAD_COUNT: usize = MAX_PARENT_COUNT - 1;
    let leaf = session.leaf;
    if leaf.is_followed(branch)? {
        refresh_branch(branch, session, context)?;
    } else {
        leaf.fetch_branch(branch, context).map_err(|error| {
            error.with_context(format!("cannot ask a hub for the heads of {branch:?}"))
        })?;
        leaf.report_stale_hub(branch, context);
    }
    if let Some(record) = weir_sync::read_branch_record(leaf.queries.store(), branch)?
        && record.are_heads_forks()
    {
        return Ok(Vec::from_iter(record.get_tip()));
    }
    let mut heads = wait_for_stable_heads(branch, session, context)?;
    // The last commit of a landed branch still counts as its head.
    if heads.is_empty()
        && let Some(last) = leaf.queries.find_branch_head(branch)?
        && !leaf
            .queries
            .history()
            .read_manifest(last.id)?
            .header()
            .closed
    {
        heads.push(last.id);
    }
    let mut heads = find_replacement_heads(branch, &heads, session, context)?.unwrap_or(heads);
    if heads.len() > MAX_HEAD_COUNT {
        context.report_notice(&format!(
            "merging the newest {MAX_HEAD_COUNT} of {} heads; `weir merge --all-heads` merges the rest",
            heads.len()
        ));
        heads.truncate(MAX_HEAD_COUNT);
    }
    Ok(heads)
}

/// Returns the open heads of `branch`. In a storm of merges of merges it first lets them settle, for at most half
/// the timeout, so that all agents merge the same heads.
fn wait_for_stable_heads(branch: &str, session: &Session, context: &Context) -> ApiResult<Vec<Id>> {
    let deadline = Instant::now() + context.get_timeout() / 2;
    let mut heads = session.leaf.queries.list_open_heads(branch)?;
    loop {
        let delay = session.leaf.queries.history().compute_merge_delay(&heads)?;
        if delay.is_zero() || Instant::now() + delay > deadline {
            return Ok(heads);
        }
        std::thread::sleep(delay);
        session.leaf.check_caller(context)?;
        if std::mem::replace(&mut heads, session.leaf.queries.list_open_heads(branch)?) == heads {
            return Ok(heads);
        }
    }
}
