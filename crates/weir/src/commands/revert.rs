//! `revert` and `cherry-pick`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::revert::PickRequest;

use super::commit::format_commit;
use super::options::{LandOptions, MessageOption};
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct PickArguments {
    /// The revision that made the changes; those of a merge are what it took from other branches. `revert` takes several
    #[arg(value_name = "REV", required = true)]
    revisions: Vec<String>,
    #[command(flatten)]
    message: MessageOption,
    /// Wait until two hubs have acknowledged the commit, and land it if its branch is protected
    #[arg(long)]
    push: bool,
    #[command(flatten)]
    landing: LandOptions,
}

/// Runs `revert` if `REVERTS` is true, and otherwise `cherry-pick`.
pub(crate) fn run_pick<const REVERTS: bool>(
    mut arguments: PickArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    // An empty `revision` counts as absent, so an empty first argument stays in the list, where it is an error.
    let revision = match arguments.revisions.len() {
        1 => arguments.revisions.remove(0),
        _ => String::new(),
    };
    let request = PickRequest::<REVERTS> {
        revision,
        revisions: arguments.revisions,
        message: arguments.message.join_paragraphs(),
        push: arguments.push,
        land: arguments.landing.land,
        into: arguments.landing.into,
    };
    let verb = if REVERTS {
        "Reverted with"
    } else {
        "Committed"
    };
    context.print_output(&client.run(&request)?, |result| format_commit(verb, result))
}
