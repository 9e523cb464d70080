//! `scope widen`.

use serde::{Deserialize, Serialize};
use weir_sync::Scope;

use super::pull::{PullResult, summarize_download};
use super::{Access, Operation};
use crate::history::revision::wait_for_revision;
use crate::{ApiError, ApiResult, Context, ErrorCode, Session};

/// Adds branches or history to a scoped leaf. What is left out is taken from the current scope.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WidenScopeRequest {
    /// Glob patterns of the branches to hold.
    #[serde(default)]
    pub branches: Vec<String>,
    /// The generations of history to hold below each head, from 1.
    pub depth: Option<u32>,
    /// A manifest to hold, whatever its branch.
    pub revision: Option<String>,
}

impl Operation for WidenScopeRequest {
    const NAME: &str = "widen_scope";
    type Output = PullResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<PullResult> {
        if self.depth == Some(0) {
            return Err(ApiError::new(
                ErrorCode::Usage,
                "`depth` is 0, and must be at least 1",
            ));
        }
        if self.branches.is_empty() && self.depth.is_none() && self.revision.is_none() {
            return Err(ApiError::new(
                ErrorCode::Usage,
                "`scope widen` needs `--branch`, `--depth` or `--rev`",
            )
            .with_hint("run `weir scope widen --branch '*'` to add every branch"));
        }
        // A full replica already holds whatever the options name.
        if let Some(current) = session.leaf.node.get_status()?.scope {
            let resolve = |text: &str| {
                text.parse().or_else(|_| {
                    wait_for_revision(text, session, context).map(|revision| revision.id)
                })
            };
            let revision = self.revision.as_deref().map(resolve).transpose()?;
            let depth = self.depth.or(current.depth);
            let scope = match (&self.branches[..], revision) {
                ([], None) => Scope { depth, ..current },
                (branches, revision) => Scope {
                    branches: branches.to_vec(),
                    depth,
                    revisions: Vec::from_iter(revision),
                },
            };
            let result = session.leaf.widen_scope(scope, context);
            // The rule stays after a timeout.
            result.and(super::reclone::save_scope_copy(session.leaf))?;
        }
        summarize_download(session, context)
    }
}
