//! `blob put`.

use std::path::PathBuf;

use clap::Subcommand;
use weir_console::context::CommandContext;
use weir_lib::operations::blob::PutBlobsRequest;
use weir_lib::{ApiResult, LocalPath};

use crate::client::LeafClient;

#[derive(Debug, Subcommand)]
pub(crate) enum BlobCommand {
    /// Store files' content and push it, to supply what a deferred manifest is missing
    Put {
        /// The files whose content to store; `-` is stdin
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
    },
}

/// Runs `blob put`.
pub(crate) fn run_blob(
    arguments: BlobCommand,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let BlobCommand::Put { files } = arguments;
    let request = PutBlobsRequest {
        files: files.iter().map(LocalPath::from).collect(),
    };
    context.print_output(&client.run(&request)?, |result| {
        result
            .ids
            .iter()
            .zip(&files)
            .map(|(id, path)| format!("{id}  {}\n", path.display()))
            .collect()
    })
}
