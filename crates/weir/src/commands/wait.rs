//! `wait`.

use clap::Args;
use weir_lib::ApiResult;
use weir_lib::operations::wait::WaitRequest;

use crate::client::LeafClient;
use crate::context::Context;

#[derive(Debug, Args)]
pub(crate) struct WaitArguments {
    /// The manifest's full id
    id: String,
}

/// Runs `wait`.
pub(crate) fn run_wait(
    arguments: WaitArguments,
    client: &LeafClient,
    context: &Context,
) -> ApiResult<()> {
    let result = client.run(&WaitRequest { id: arguments.id })?;
    context.print_output(&result, |result| format!("{} is visible.", result.id))
}
