//! `wait`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::wait::WaitRequest;

use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct WaitArguments {
    /// The manifest's full id
    id: String,
}

/// Runs `wait`.
pub(crate) fn run_wait(
    arguments: WaitArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let result = client.run(&WaitRequest { id: arguments.id })?;
    context.print_output(&result, |result| format!("{} is visible.", result.id))
}
