//! `merge-base`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::merge_base::MergeBaseRequest;

use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct MergeBaseArguments {
    /// One revision
    #[arg(value_name = "REV")]
    first_revision: String,
    /// The other revision
    #[arg(value_name = "REV")]
    second_revision: String,
    /// Print every merge base, and not only the newest
    #[arg(long)]
    all: bool,
}

/// Runs `merge-base`.
pub(crate) fn run_merge_base(
    arguments: MergeBaseArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = MergeBaseRequest {
        revisions: [arguments.first_revision, arguments.second_revision],
    };
    context.print_output(&client.run(&request)?, |result| {
        let bases = result
            .bases
            .iter()
            .filter(|&&id| arguments.all || id == result.id);
        bases.map(|id| format!("{id}\n")).collect()
    })
}
