//! `worktree set-token`: a sandbox's tree, with its unpushed commits, outlives a token that expires.

use serde::{Deserialize, Serialize};
use weir_protocol::{Action, Token};

use super::sandboxed::{find_tree, read_token_file};
use crate::leaf::sandbox_writes::replace_checked_token;
use crate::operations::{Access, Operation};
use crate::{ApiError, ApiResult, Context, ErrorCode, LocalPath, Session};

/// Replaces the token of a tree that has its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetWorktreeTokenRequest {
    /// The working tree's root.
    pub directory: LocalPath,
    /// The file that holds the new token.
    pub token_file: LocalPath,
}

/// The result of a [`SetWorktreeTokenRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetWorktreeTokenResult {
    /// The working tree's root.
    pub directory: LocalPath,
}

impl Operation for SetWorktreeTokenRequest {
    const NAME: &str = "set_worktree_token";
    type Output = SetWorktreeTokenResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn list_input_paths(&self) -> &[LocalPath] {
        std::slice::from_ref(&self.token_file)
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<SetWorktreeTokenResult> {
        let (host, directory) = (session.leaf, context.resolve_path(&self.directory));
        // As for a removal, the caller shows that it may write the leaf.
        context.get_caller().check_new_directory(&host.directory)?;
        let tree = find_tree(&directory, host).ok_or_else(|| {
            let message = format!(
                "{} is no tree with its own token, or the leaf has no daemon",
                directory.display()
            );
            ApiError::new(ErrorCode::NotFound, message).with_hint("run `weir worktree list`")
        })?;
        let secret = read_token_file(&self.token_file, context)?;
        if let Some(token) = Token::read_claims(&secret) {
            for id in tree.list_unpushed_commits()? {
                let manifest = host.queries.history().read_manifest(id)?;
                token
                    .authorize(Action::from_header(manifest.header()))
                    .map_err(|error| {
                        ApiError::from(error)
                            .with_context(format!("the tree has not pushed {id:.12}"))
                            .with_hint("give it a token that allows that branch")
                    })?;
            }
        }
        replace_checked_token(tree.get_node(), &secret)?;
        Ok(SetWorktreeTokenResult {
            directory: tree.directory.clone().into(),
        })
    }
}
