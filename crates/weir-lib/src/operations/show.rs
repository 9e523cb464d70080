//! `show`.

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::diff::{Diff, DiffFormat, DiffResult, describe_diff};
use super::revision::{CURRENT_REVISION, resolve_revision};
use super::{Access, Operation};
use crate::{ApiResult, Context, ErrorCode, LocalPath, ManifestRecord, Session};

/// Describes a revision and its changes. A merge is compared with `REV^`, or with its first parent
/// if that is ambiguous.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShowRequest {
    /// The revision, or else the checked-out one.
    pub revision: Option<String>,
    /// The files or directories to compare. Empty means all.
    #[serde(default)]
    pub paths: Vec<LocalPath>,
    /// Whether to list the changed files without a patch.
    #[serde(default)]
    pub name_only: bool,
    /// Whether to count each file's changed lines, in place of the patch.
    #[serde(default)]
    pub stat: bool,
    /// Whether the bytes go to the caller's output stream, instead of into the result.
    #[serde(default)]
    pub stream: bool,
}

/// The result of a [`ShowRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowResult {
    /// The revision.
    #[serde(flatten)]
    pub manifest: ManifestRecord,
    /// The parent that it is compared with.
    pub old_id: Option<Id>,
    /// Its changes.
    #[serde(flatten)]
    pub diff: DiffResult,
}

impl Operation for ShowRequest {
    const NAME: &str = "show";
    type Output = ShowResult;

    fn get_access(&self) -> Access {
        Access::Query
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<ShowResult> {
        let queries = &session.leaf.queries;
        let text = self.revision.as_deref().unwrap_or(CURRENT_REVISION);
        let manifest =
            queries.describe_manifest(resolve_revision(text, queries, session, context)?.id)?;
        let parent_id = match manifest.parents.first() {
            None => None,
            Some(&first_id) => {
                match resolve_revision(&format!("{}^", manifest.id), queries, session, context) {
                    Err(error) if error.code == ErrorCode::AmbiguousRevision => Some(first_id),
                    result => Some(result?.id),
                }
            }
        };
        let paths = session.to_tree_paths(&self.paths, context)?;
        let diff = Diff::between_manifests(parent_id, manifest.id, &paths, session)?;
        let diff = describe_diff(
            &diff,
            &paths,
            DiffFormat::choose(self.name_only, self.stat),
            self.stream,
            session,
            context,
        )?;
        Ok(ShowResult {
            manifest,
            old_id: parent_id,
            diff,
        })
    }
}
