//! Choosing the heads that `merge --all-heads` and `land` merge.

use std::time::Instant;

use weir_format::Id;
use weir_format::limits::MAX_PARENT_COUNT;
use weir_store::HeadQuery;
use weir_sync::Scope;

use crate::ApiResult;
use crate::context::Context;
use crate::leaf::Session;

/// Pulls, and adds `branch` to a scope that does not name it. The heads that such a leaf shows, of `--rev` or of its own
/// commits, may be outdated, and landing on them would fork the branch.
pub fn pull_branch(branch: &str, session: &Session, context: &Context) -> ApiResult<()> {
    session.leaf.pull(context, || Ok(()))?;
    match session.leaf.node.get_status()?.scope {
        Some(scope)
            if !scope
                .branches
                .iter()
                .any(|pattern| pattern == "*" || pattern == branch) =>
        {
            let addition = Scope {
                branches: vec![branch.to_owned()],
                depth: scope.depth,
                revisions: Vec::new(),
            };
            session.leaf.widen_scope(addition, context)
        }
        _ => Ok(()),
    }
}

fn list_open_heads(branch: &str, session: &Session) -> ApiResult<Vec<Id>> {
    let query = HeadQuery {
        branch: Some(branch),
        open_only: true,
        after: None,
    };
    Ok(session
        .leaf
        .node
        .store()
        .list_heads(query, usize::MAX)?
        .into_iter()
        .map(|head| head.id)
        .collect())
}

/// Returns the open heads of `branch`, or the newest ones if one merge cannot have them all as parents.
pub fn select_heads(branch: &str, session: &Session, context: &Context) -> ApiResult<Vec<Id>> {
    // The checked-out manifest is a parent too.
    const MAX_HEAD_COUNT: usize = MAX_PARENT_COUNT - 1;
    let mut heads = wait_for_stable_heads(branch, session, context)?;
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
    let mut heads = list_open_heads(branch, session)?;
    loop {
        let delay = session.leaf.queries.history().compute_merge_delay(&heads)?;
        if delay.is_zero() || Instant::now() + delay > deadline {
            return Ok(heads);
        }
        std::thread::sleep(delay);
        session.leaf.check_caller(context)?;
        if std::mem::replace(&mut heads, list_open_heads(branch, session)?) == heads {
            return Ok(heads);
        }
    }
}
