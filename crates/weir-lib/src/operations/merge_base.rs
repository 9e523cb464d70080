//! `merge-base`.

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::{Access, Operation};
use crate::history::fetch::find_or_fetch_merge_bases;
use crate::history::revision::{CURRENT_REVISION, resolve_revision};
use crate::{ApiResult, Context, ErrorCode, MergeBaseResult, Queries, Revision, Session};

/// Finds the best common ancestors of two revisions. A scoped leaf asks its hub if it lacks history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MergeBaseRequest {
    /// The two revisions.
    pub revisions: [String; 2],
}

impl Operation for MergeBaseRequest {
    const NAME: &str = "merge_base";
    type Output = MergeBaseResult;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<MergeBaseResult> {
        let queries = &session.leaf.queries;
        let first_id = resolve_revision(&self.revisions[0], queries, session, context)?.id;
        let second_id = resolve_revision(&self.revisions[1], queries, session, context)?.id;
        find_merge_base([first_id, second_id], session, context)
    }
}

pub(super) fn find_merge_base(
    heads: [Id; 2],
    session: &Session,
    context: &Context,
) -> ApiResult<MergeBaseResult> {
    let bases = find_or_fetch_merge_bases(heads, session, context)?;
    session.leaf.queries.describe_merge_bases(heads, bases)
}

/// Splits a range at `separator`. An empty side is `HEAD`. An import or an HTTP write may give a branch such a name,
/// which means that branch only if a side names nothing.
pub(super) fn split_range<'a>(
    text: &'a str,
    separator: &str,
    queries: &dyn Queries,
    session: &Session,
    context: &Context,
) -> ApiResult<Option<[&'a str; 2]>> {
    let Some((first, second)) = text.split_once(separator) else {
        return Ok(None);
    };
    let sides = [first, second].map(|side| match side {
        "" => CURRENT_REVISION,
        side => side,
    });
    let is_found = |result: ApiResult<Revision>| match result {
        Ok(_) => Ok(true),
        Err(error) => match error.code {
            ErrorCode::NotFound | ErrorCode::InvalidInput | ErrorCode::UnknownId => Ok(false),
            _ => Err(error),
        },
    };
    if is_found(queries.resolve_revision(text))? {
        for side in sides {
            if !is_found(resolve_revision(side, queries, session, context))? {
                return Ok(None);
            }
        }
    }
    Ok(Some(sides))
}
