//! `close`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::close::CloseRequest;

use super::commit::format_commit;
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct CloseArguments {
    /// The head to close
    #[arg(value_name = "REV")]
    revision: String,
    /// Wait until two hubs have acknowledged the closing manifest
    #[arg(long)]
    push: bool,
}

/// Runs `close`.
pub(crate) fn run_close(
    arguments: CloseArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = CloseRequest {
        revision: arguments.revision,
        push: arguments.push,
    };
    context.print_output(&client.run(&request)?, |result| {
        format_commit("Closed with", &result.commit)
            + match result.cancelled {
                Some(true) => "Its landing is cancelled.\n",
                Some(false) => "It had already landed. To undo it, run `weir revert`.\n",
                None => "",
            }
    })
}
