//! `cat`.

use std::ffi::OsString;

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::cat::CatRequest;

use super::options::HubOption;
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct CatArguments {
    /// An id, a unique id prefix or a branch
    #[arg(value_name = "REV")]
    revision: String,
    /// The file's path from the repository root
    #[arg(value_name = "PATH")]
    path: OsString,
    #[command(flatten)]
    hub: HubOption,
}

/// Runs `cat`.
pub(crate) fn run_cat(
    arguments: CatArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = CatRequest {
        revision: arguments.revision,
        path: arguments.path.into(),
        stream: !context.json,
        hub: arguments.hub.hub_name,
    };
    context.print_output(&client.run(&request)?, |_| String::new())
}
