//! `land`.

use clap::Args;
use weir_lib::ApiResult;
use weir_lib::operations::land::LandRequest;

use super::commit::format_commit;
use super::options::MessageOption;
use crate::client::LeafClient;
use crate::context::Context;

#[derive(Debug, Args)]
pub struct LandArguments {
    /// The branch to land on
    #[arg(long = "into", value_name = "BRANCH", default_value = "main")]
    target_branch: String,
    #[command(flatten)]
    message: MessageOption,
}

/// Runs `land`.
pub fn run_land(arguments: LandArguments, client: &LeafClient, context: &Context) -> ApiResult<()> {
    let request = LandRequest {
        into: Some(arguments.target_branch),
        message: arguments.message.join_paragraphs(),
    };
    context.print_output(&client.run(&request)?, |result| {
        format_commit("Landed as", result)
    })
}
