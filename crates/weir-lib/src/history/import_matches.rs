//! Gives an import what the hubs have of its source.

use std::time::Duration;

use weir_git::{ImportMatches, ImportQuery, match_import};
use weir_sync::Request;

use super::hub_queries::ask_hubs;
use crate::tree_state::unlanded::{CommitStatus, list_imports};
use crate::{ApiError, ApiResult, Context, ErrorCode, Session};

/// A hub may read its whole timeline before it answers.
const MATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// How many manifests a scoped leaf fetches at a time.
const FETCH_WINDOW_COUNT: usize = 64;

/// Answers `query` for the whole repository, and makes the manifests of the answer visible. A full leaf must have pulled.
pub(crate) fn fetch_import_matches(
    query: ImportQuery,
    session: &Session,
    context: &Context,
) -> ApiResult<ImportMatches> {
    let leaf = session.leaf;
    let branches = query.branches.clone();
    let mut matches = if leaf.node.store().is_scoped() {
        ask_hubs(session, context, MATCH_TIMEOUT, |hub| {
            match hub.match_import(&query) {
                // The hub runs 0.6.0, so the leaf decides from its own heads.
                Err(error) if error.code == ErrorCode::InvalidInput && !query.tips.is_empty() => {
                    Ok(ImportMatches::default())
                }
                result => result.map_err(explain_absent_route),
            }
        })?
    } else {
        // Every manifest is visible already.
        let query = ImportQuery {
            branches: query.branches,
            ..ImportQuery::default()
        };
        match_import(&query, &leaf.catalog, leaf.queries.history())?
    };
    let last_imports = matches.last_imports.values().flatten();
    let ids = Vec::from_iter(
        matches
            .ids
            .iter()
            .chain(last_imports)
            .chain(&matches.merge_closing_ids)
            .copied(),
    );
    for ids in ids.chunks(FETCH_WINDOW_COUNT) {
        let begin_fetch = |&id| leaf.node.begin_request(Request::WaitUntilVisible { id });
        let _fetches = Vec::from_iter(ids.iter().map(begin_fetch));
        for &id in ids {
            leaf.wait_until_visible(id, context)?;
        }
    }
    for commit in list_imports(session)? {
        if branches.contains(&commit.branch)
            && !commit.is_obsolete(CommitStatus::Imported, session)?
        {
            matches
                .last_imports
                .entry(commit.branch)
                .or_default()
                .push(commit.id);
        }
    }
    Ok(matches)
}

fn explain_absent_route(error: ApiError) -> ApiError {
    if error.code != ErrorCode::NotFound {
        return error;
    }
    let message = "an import on a scoped leaf needs a hub of release 0.6.0 or later";
    ApiError::new(ErrorCode::Unavailable, message)
        .with_hint("upgrade the hubs, or import on a full leaf")
}
