//! `resolve`.

use serde::{Deserialize, Serialize};
use weir_format::escape_path;

use super::status::ConflictRecord;
use super::{Access, Operation, build_usage_error};
use crate::{ApiResult, Context, LocalPath, Session};

/// Marks conflicts of the pending merge as resolved, with their files as they are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResolveRequest {
    /// Conflicted files, or directories, which stand for their conflicts without markers. At least one is required.
    #[serde(default)]
    pub paths: Vec<LocalPath>,
}

/// What a [`ResolveRequest`] did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveResult {
    /// The paths of the conflicts that it marked.
    pub resolved_paths: Vec<String>,
    /// The conflicts that still keep the merge from being committed.
    pub unresolved_conflicts: Vec<ConflictRecord>,
}

impl Operation for ResolveRequest {
    const NAME: &str = "resolve";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = ResolveResult;

    fn get_access(&self) -> Access {
        Access::Local
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<ResolveResult> {
        if self.paths.is_empty() {
            return Err(build_usage_error("`paths` is empty"));
        }
        let paths = session.convert_paths(&self.paths, context)?;
        session.use_tree(context, "Reading files", |tree, tree_context| {
            let resolved_paths = tree.resolve_conflicts(tree_context, &paths)?;
            let conflicts = tree.list_unresolved_conflicts(tree_context)?;
            Ok(ResolveResult {
                resolved_paths: resolved_paths
                    .iter()
                    .map(|path| escape_path(path).into_owned())
                    .collect(),
                unresolved_conflicts: conflicts.iter().map(ConflictRecord::from).collect(),
            })
        })
    }
}
