//! `merge-base`.

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::history::find_or_fetch_merge_bases;
use super::revision::{CURRENT_REVISION, resolve_revision};
use super::{Access, Operation};
use crate::{ApiResult, Context, ErrorCode, MergeBaseResult, Queries, Session};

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

/// Splits a range at `separator`, unless all of `text` names a branch. An empty side is `HEAD`.
pub(super) fn split_range<'a>(
    text: &'a str,
    separator: &str,
    queries: &dyn Queries,
) -> ApiResult<Option<[&'a str; 2]>> {
    let Some((first, second)) = text.split_once(separator) else {
        return Ok(None);
    };
    match queries.resolve_revision(text) {
        Ok(_) => Ok(None),
        Err(error)
            if matches!(
                error.code,
                ErrorCode::NotFound | ErrorCode::InvalidInput | ErrorCode::UnknownId
            ) =>
        {
            Ok(Some([first, second].map(|side| {
                if side.is_empty() {
                    CURRENT_REVISION
                } else {
                    side
                }
            })))
        }
        Err(error) => Err(error),
    }
}
