//! `files`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_console::output::format_variant;
use weir_lib::operations::files::FilesRequest;
use weir_lib::text::escape_text;
use weir_lib::{ApiResult, FileRecord};

use super::listing::Listing;
use super::options::{HubOption, PageOptions};
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct FilesArguments {
    /// An id, a unique id prefix or a branch
    #[arg(value_name = "REV")]
    revision: String,
    #[command(flatten)]
    page: PageOptions,
    #[command(flatten)]
    hub: HubOption,
}

/// Runs `files`.
pub(crate) fn run_files(
    arguments: FilesArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let format_record = &|file: &FileRecord| {
        let mode = format_variant(file.mode);
        format!("{}  {mode:10}  {}\n", file.id, escape_text(&file.path))
    };
    let listing = Listing {
        field: "files",
        format_record,
    };
    let mut revision = arguments.revision;
    listing.print(&arguments.page, context, |page| {
        let result = client.run(&FilesRequest {
            revision: revision.clone(),
            limit: page.limit,
            cursor: page.cursor,
            hub: arguments.hub.hub_name.clone(),
        })?;
        // A branch may move between two pages.
        revision = result.revision.id.to_string();
        Ok((result.page, Some(result.revision)))
    })
}
