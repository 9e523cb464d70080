//! Keeps a tree's commits within the branches of its token, which the token's secret names. It needs no hub.
//!
//! The node refuses such a manifest in any write. These checks come before a command has done anything.

use weir_format::{Id, Manifest};
use weir_history::RecordSink;
use weir_protocol::{Access, Action};
use weir_sync::{Request, Response, SyncError};

use super::{Leaf, Session};
use crate::text::escape_text;
use crate::{ApiError, ApiResult, Context, ErrorCode};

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
                weir_sync::ErrorCode::PermissionDenied if token.access == Access::Write => {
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

    /// Returns `error` of the push of `id`, unless it is the refusal of an earlier commit, which another token has left
    /// in the outbox. Then it goes on waiting for `id` alone.
    pub(super) fn push_past_refusal(
        &self,
        id: Id,
        error: ApiError,
        context: &Context,
    ) -> ApiResult<Vec<String>> {
        let token =
            (self.leaf.node.find_confined_token()).filter(|_| error.code == ErrorCode::Forbidden);
        let Some(token) = token else {
            return Err(error);
        };
        let manifest = self.leaf.queries.history().read_manifest(id)?;
        if token
            .authorize(Action::from_header(manifest.header()))
            .is_err()
        {
            return Err(error);
        }
        context.report_notice(&escape_text(&format!(
            "an earlier commit of this leaf is not pushed: {error}"
        )));
        // The leaf may have changed hubs during the refusal, and so have forgotten the acknowledgement.
        self.sink.write_manifest(&manifest)?;
        self.sink.flush()?;
        let response = self
            .leaf
            .run_request(Request::WaitUntilManifestAcknowledged { id }, context);
        response.map(Response::into_hubs)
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
