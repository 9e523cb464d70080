//! `scope widen`.

use clap::Subcommand;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::scope::WidenScopeRequest;

use super::options::ScopeOptions;
use super::pull::format_summary;
use crate::client::LeafClient;

#[derive(Debug, Subcommand)]
pub(crate) enum ScopeCommand {
    /// Add branches or history to a scoped leaf
    Widen(ScopeOptions),
}

/// Runs `scope widen`.
pub(crate) fn run_scope(
    arguments: ScopeCommand,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let ScopeCommand::Widen(options) = arguments;
    let request = WidenScopeRequest {
        branches: options.branches,
        depth: options.depth,
        revision: options.revision,
    };
    context.print_output(&client.run(&request)?, format_summary)
}
