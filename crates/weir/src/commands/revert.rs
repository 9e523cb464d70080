//! `revert` and `cherry-pick`.

use clap::Args;
use weir_lib::ApiResult;
use weir_lib::operations::revert::{CherryPickRequest, RevertRequest};

use super::commit::format_commit;
use super::options::MessageOption;
use crate::client::LeafClient;
use crate::context::Context;

#[derive(Debug, Args)]
pub(crate) struct RevertArguments {
    /// The revision whose changes to undo; for a merge, what it took from other branches
    #[arg(value_name = "REV")]
    revision: String,
    #[command(flatten)]
    message: MessageOption,
    /// Wait until two hubs have acknowledged the revert, and land it if its branch is protected
    #[arg(long)]
    push: bool,
}

/// Runs `revert`.
pub(crate) fn run_revert(
    arguments: RevertArguments,
    client: &LeafClient,
    context: &Context,
) -> ApiResult<()> {
    let request = RevertRequest {
        revision: arguments.revision,
        message: arguments.message.join_paragraphs(),
        push: arguments.push,
    };
    context.print_output(&client.run(&request)?, |result| {
        format_commit("Reverted with", result)
    })
}

#[derive(Debug, Args)]
pub(crate) struct CherryPickArguments {
    /// The revision whose changes to apply; for a merge, what it took from other branches
    #[arg(value_name = "REV")]
    revision: String,
    #[command(flatten)]
    message: MessageOption,
    /// Wait until two hubs have acknowledged the commit, and land it if its branch is protected
    #[arg(long)]
    push: bool,
}

/// Runs `cherry-pick`.
pub(crate) fn run_cherry_pick(
    arguments: CherryPickArguments,
    client: &LeafClient,
    context: &Context,
) -> ApiResult<()> {
    let request = CherryPickRequest {
        revision: arguments.revision,
        message: arguments.message.join_paragraphs(),
        push: arguments.push,
    };
    context.print_output(&client.run(&request)?, |result| {
        format_commit("Committed", result)
    })
}
