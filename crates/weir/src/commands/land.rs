//! `land`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::land::LandRequest;

use super::commit::format_commit;
use super::options::MessageOption;
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct LandArguments {
    /// The branch to land on; it must exist
    #[arg(long = "into", value_name = "BRANCH", default_value = "main")]
    target_branch: String,
    #[command(flatten)]
    message: MessageOption,
    /// Leave the files as they are if the landing succeeds
    #[arg(long)]
    no_checkout: bool,
    /// Wait, up to --timeout, for the required checks and for the end of a pause
    #[arg(long)]
    wait: bool,
}

/// Runs `land`.
pub(crate) fn run_land(
    arguments: LandArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = LandRequest {
        into: Some(arguments.target_branch),
        message: arguments.message.join_paragraphs(),
        no_checkout: arguments.no_checkout,
        wait: arguments.wait,
    };
    context.print_output(&client.run(&request)?, |result| {
        let verb = if result.already_landed {
            "Already landed as"
        } else {
            "Landed as"
        };
        format_commit(verb, &result.commit)
    })
}
