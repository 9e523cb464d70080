//! Keeps a tree's commits within the branches of its token, which the token's secret names. It needs no hub.
//!
//! The node refuses such a manifest in any write. These checks come before a command has done anything.

use weir_format::Manifest;
use weir_protocol::Action;
use weir_sync::SyncError;

use super::{Leaf, Session};
use crate::text::escape_text;
use crate::{ApiError, ApiResult, Context};

/// Converts the refusal of a manifest that is outside the `branches` of a token.
fn describe_refused_commit(error: SyncError, branches: &[String]) -> ApiError {
    let example = branches
        .first()
        .map_or(String::new(), |glob| suggest_branch(glob));
    ApiError::from(error)
        .with_hint(format!(
            "continue on a branch of your own, with `weir commit --branch {example}` or `weir checkout --new-branch {example}`"
        ))
        .with_detail("allowed_branches", branches)
}

/// Returns a name that `glob` matches.
fn suggest_branch(glob: &str) -> String {
    glob.replace("**", "*")
        .replace('*', "NAME")
        .replace('?', "N")
}

impl Leaf {
    /// Fails if `manifest` is new, and outside the branches of the token.
    pub(super) fn authorize_manifest(&self, manifest: &Manifest) -> ApiResult<()> {
        let Some(token) = self.node.find_confined_token() else {
            return Ok(());
        };
        weir_sync::authorize_manifest(&token, self.node.store(), manifest).map_err(|error| {
            match error.code {
                weir_sync::ErrorCode::PermissionDenied => {
                    describe_refused_commit(error, &token.limits.branches)
                }
                _ => error.into(),
            }
        })
    }
}

impl Session<'_> {
    /// Fails unless the tree's token may commit on `branch`.
    pub(crate) fn authorize_commit(&self, branch: &str) -> ApiResult<()> {
        let Some(token) = self.leaf.node.find_confined_token() else {
            return Ok(());
        };
        (token.limits.authorize(&token.name, Action::Commit(branch)))
            .map_err(|error| describe_refused_commit(error, &token.limits.branches))
    }

    /// Fails unless the tree's token may close a head of `branch`.
    pub(crate) fn authorize_close(&self, branch: &str) -> ApiResult<()> {
        let Some(token) = self.leaf.node.find_confined_token() else {
            return Ok(());
        };
        (token.limits.authorize(&token.name, Action::Close(branch))).map_err(|error| {
            ApiError::from(error)
                .with_hint("that needs a token whose `--branch` matches it")
                .with_detail("allowed_branches", &token.limits.branches)
        })
    }

    /// Says so if the token may not commit on the checked-out `branch`, and then returns the globs of those that it may.
    pub(crate) fn report_foreign_branch(&self, branch: &str, context: &Context) -> Vec<String> {
        let (Err(error), Some(token)) = (
            self.authorize_commit(branch),
            self.leaf.node.find_confined_token(),
        ) else {
            return Vec::new();
        };
        let hint = error.hint.unwrap_or_default();
        context.report_notice(&escape_text(&format!("{}; {hint}", error.message)));
        token.limits.branches
    }
}
