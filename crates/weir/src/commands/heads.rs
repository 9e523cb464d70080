//! `heads`.

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::operations::heads::HeadsRequest;
use weir_lib::text::escape_text;
use weir_lib::{ApiResult, HeadRecord};

use super::listing::Listing;
use super::options::{HubOption, PageOptions};
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct HeadsArguments {
    /// List only the heads of this branch
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    /// Omit closed heads
    #[arg(long)]
    open: bool,
    #[command(flatten)]
    page: PageOptions,
    #[command(flatten)]
    hub: HubOption,
}

/// Runs `heads`.
pub(crate) fn run_heads(
    arguments: HeadsArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let format_record = &|head: &HeadRecord| {
        format!(
            "{}  {}{}\n",
            head.id,
            escape_text(&head.branch),
            if head.closed {
                "  (closed)"
            } else if head.fork {
                "  (fork)"
            } else {
                ""
            }
        )
    };
    let listing = Listing {
        field: "leaves",
        format_record,
    };
    listing.print(&arguments.page, context, |page| {
        let request = HeadsRequest {
            branch: arguments.branch.clone(),
            open: arguments.open,
            limit: page.limit,
            cursor: page.cursor,
            hub: arguments.hub.hub_name.clone(),
        };
        Ok((client.run(&request)?, None))
    })
}
