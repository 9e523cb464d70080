//! `blob put`.

use std::path::PathBuf;

use clap::Subcommand;
use weir_lib::operations::blob::PutBlobsRequest;
use weir_lib::{ApiResult, LocalPath};

use crate::client::LeafClient;
use crate::context::Context;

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
    context: &Context,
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
