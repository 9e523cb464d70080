//! `restore`.

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::{Access, Operation, build_usage_error};
use crate::history::revision::{CURRENT_REVISION, split_ancestor_suffix, wait_for_revision};
use crate::{ApiResult, Context, LocalPath, Session};

/// Discards the working tree's changes to paths, or takes them from another revision.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    /// The files or directories to restore. At least one is required.
    #[serde(default)]
    pub paths: Vec<LocalPath>,
    /// The source of the content, instead of the checked-out revision or the pending merge's result.
    pub revision: Option<String>,
}

/// What [`RestoreRequest`] did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreResult {
    /// The manifest that the content came from.
    pub id: Option<Id>,
    /// The files that were written or deleted.
    pub changed_file_count: usize,
}

impl Operation for RestoreRequest {
    const NAME: &str = "restore";
    const RESTARTS_AFTER_REPAIR: bool = true;
    type Output = RestoreResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<RestoreResult> {
        if self.paths.is_empty() {
            return Err(build_usage_error("`paths` is empty"));
        }
        let paths = session.to_tree_paths(&self.paths, context)?;
        let source_id = match &self.revision {
            Some(text) => Some(wait_for_revision(text, session, context)?.id),
            None => None,
        };
        if self
            .revision
            .as_deref()
            .is_none_or(|text| split_ancestor_suffix(text).0 == CURRENT_REVISION)
        {
            session.check_restored_paths(&paths, context)?;
        }
        let id = source_id.or(session.get_current_id(context)?);
        let file_count = session.use_tree(context, "Writing files", |tree, tree_context| {
            tree.restore(tree_context, &paths, source_id)
        })?;
        Ok(RestoreResult {
            id,
            changed_file_count: file_count,
        })
    }
}
