//! `blame`.

use serde::{Deserialize, Serialize};

use super::{Access, Operation};
use crate::history::hub_queries::ask_hubs;
use crate::history::revision::{CURRENT_REVISION, resolve_revision};
use crate::{ApiResult, BlameResult, Context, ErrorCode, LocalPath, Session};

/// Finds the commit that last changed each line of a file. A scoped leaf asks a hub if it lacks history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlameRequest {
    /// The file.
    pub path: LocalPath,
    /// The revision, or else the checked-out one.
    pub revision: Option<String>,
}

impl Operation for BlameRequest {
    const NAME: &str = "blame";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = BlameResult;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<BlameResult> {
        let queries = &session.leaf.queries;
        let revision = self.revision.as_deref().unwrap_or(CURRENT_REVISION);
        let id = resolve_revision(revision, queries, session, context)?.id;
        let paths = session.convert_paths(std::slice::from_ref(&self.path), context)?;
        let result = match queries.blame_file(id, &paths[0]) {
            Err(error) if error.code == ErrorCode::HistoryMissing => {
                let result = ask_hubs(session, context, context.get_timeout(), |hub| {
                    hub.blame_file(id, &paths[0])
                });
                result.map_err(|error| match error.code {
                    ErrorCode::UnknownId => error
                        .with_context("only a hub has the history")
                        .with_hint("run `weir push` first"),
                    _ => error,
                })?
            }
            result => result?,
        };
        if self.revision.is_none() {
            let changes = session.read_tree(context, |tree, tree_context| {
                tree.list_changes(tree_context, &paths)
            })?;
            if !changes.is_empty() {
                context.report_notice(
                    "the file has uncommitted changes; these are its committed lines",
                );
            }
        }
        Ok(result)
    }
}
