//! `show`.

use serde::{Deserialize, Serialize};
use weir_format::Id;

use super::diff::{DiffOptions, DiffPrinter};
use super::frame_loss::is_full_id;
use super::own_pushers::fill_own_pushers;
use super::{Access, Operation};
use crate::history::revision::{CURRENT_REVISION, resolve_revision};
use crate::{ApiResult, Context, DiffResult, ErrorCode, ManifestRecord, Session};

/// Describes a revision and its changes. A merge is compared with `REV^`, or with its first parent
/// if that is ambiguous.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShowRequest {
    /// The revision, or else the checked-out one.
    pub revision: Option<String>,
    /// What to print.
    #[serde(flatten)]
    pub options: DiffOptions,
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

    fn tolerates_lost_frame(&self) -> bool {
        self.revision.as_deref().is_some_and(is_full_id)
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<ShowResult> {
        let queries = &session.leaf.queries;
        let text = self.revision.as_deref().unwrap_or(CURRENT_REVISION);
        let describe_revision = |text: &str| {
            queries.describe_manifest(resolve_revision(text, queries, session, context)?.id)
        };
        let mut manifest = describe_revision(text)?;
        while manifest.git_pointer {
            manifest = describe_revision(&manifest.parents[0].to_string())?;
        }
        fill_own_pushers([(manifest.id, &mut manifest.pushed_by)], session, context)?;
        let parent_id = match manifest.parents.first() {
            None => None,
            Some(&first_id) => {
                match resolve_revision(&format!("{}^", manifest.id), queries, session, context) {
                    Err(error) if error.code == ErrorCode::AmbiguousRevision => {
                        Some(resolve_revision(&first_id.to_string(), queries, session, context)?.id)
                    }
                    result => Some(result?.id),
                }
            }
        };
        let diff = DiffPrinter::new(&self.options, session, context)?
            .print_diff(parent_id, Some(manifest.id))?;
        Ok(ShowResult {
            manifest,
            old_id: parent_id,
            diff,
        })
    }
}
