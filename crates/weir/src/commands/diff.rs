//! `diff`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::diff::DiffRequest;

use super::options::DiffOutputOptions;
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct DiffArguments {
    /// The old side, or A...B for the changes of B since its merge base with A [default: the checked-out revision]
    #[arg(value_name = "REV")]
    old_revision: Option<String>,
    /// The new side [default: the working tree]
    #[arg(value_name = "REV")]
    new_revision: Option<String>,
    #[command(flatten)]
    options: DiffOutputOptions,
}

/// Runs `diff`.
pub(crate) fn run_diff(
    arguments: DiffArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = DiffRequest {
        old_revision: arguments.old_revision,
        new_revision: arguments.new_revision,
        options: arguments.options.to_request_options(context.json),
        output_file: weir_console::console::identify_stdout_file(),
    };
    context.print_output(&client.run(&request)?, |_| String::new())
}
