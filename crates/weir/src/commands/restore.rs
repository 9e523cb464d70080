//! `restore`.

use std::path::PathBuf;

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::ApiResult;
use weir_lib::operations::restore::RestoreRequest;
use weir_lib::text::format_count;

use super::options::unescape_arguments;
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct RestoreArguments {
    /// The files or directories to restore
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Take the content from this revision instead of the checked-out one
    #[arg(long = "from", value_name = "REV")]
    revision: Option<String>,
}

/// Runs `restore`.
pub(crate) fn run_restore(
    arguments: RestoreArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let request = RestoreRequest {
        paths: unescape_arguments(&arguments.paths),
        revision: arguments.revision,
    };
    context.print_output(&client.run(&request)?, |result| {
        format!(
            "Restored {}.",
            format_count(result.changed_file_count, "file")
        )
    })
}
