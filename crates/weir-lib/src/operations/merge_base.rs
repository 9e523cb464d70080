//! `merge-base`.

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::history::find_or_fetch_merge_bases;
use super::revision::{CURRENT_REVISION, resolve_revision};
use super::{Access, Operation};
use crate::{ApiError, ApiResult, Context, ErrorCode, Queries, Session};

/// Finds the best common ancestors of two revisions. A scoped leaf asks its hub if it lacks history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MergeBaseRequest {
    /// The two revisions.
    pub revisions: [String; 2],
}

/// The result of a [`MergeBaseRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeBaseResult {
    /// The newest of `bases`.
    pub id: Id,
    /// Each common ancestor that is not an ancestor of another, sorted.
    pub bases: Vec<Id>,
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
    let history = session.leaf.queries.history();
    let bases = find_or_fetch_merge_bases(heads, session, context)?;
    let mut newest = None;
    for &id in &bases {
        newest = newest.max(Some((
            history.read_manifest(id)?.header().time_microseconds,
            id,
        )));
    }
    match newest {
        Some((_, id)) => Ok(MergeBaseResult { id, bases }),
        None => Err(ApiError::new(
            ErrorCode::NotFound,
            format!(
                "{:.12} and {:.12} have no common ancestor",
                heads[0], heads[1]
            ),
        )),
    }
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
