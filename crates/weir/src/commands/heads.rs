//! `heads`.

use std::path::PathBuf;

use clap::Args;
use weir_console::context::CommandContext;
use weir_console::output::format_variant;
use weir_lib::operations::heads::HeadsRequest;
use weir_lib::text::escape_text;
use weir_lib::{ApiResult, HeadRecord};

use super::listing::Listing;
use super::options::{HubOption, PageOptions, unescape_argument};
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct HeadsArguments {
    /// List only the heads of this branch
    #[arg(long, value_name = "NAME")]
    branch: Option<String>,
    /// Omit closed heads
    #[arg(long)]
    open: bool,
    /// List only the heads whose unlanded work changes this file or directory
    #[arg(long)]
    path: Option<PathBuf>,
    /// Add each head's time, token, check results and subject
    #[arg(long, short)]
    long: bool,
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
    let listing = Listing {
        field: "leaves",
        format_record: &format_head,
    };
    listing.print(&arguments.page, context, |page| {
        let request = HeadsRequest {
            branch: arguments.branch.clone(),
            open: arguments.open,
            path: arguments.path.as_deref().map(unescape_argument),
            long: arguments.long,
            limit: page.limit,
            cursor: page.cursor,
            hub: arguments.hub.hub_name.clone(),
        };
        Ok((client.run(&request)?, None))
    })
}

fn format_head(head: &HeadRecord) -> String {
    let mut line = format!("{}  {}", head.id, head.branch);
    if head.closed {
        line += "  (closed)";
    } else if head.fork {
        line += "  (fork)";
    }
    if let Some(details) = &head.details {
        let token_name = details.pushed_by.as_deref().unwrap_or("-");
        line += &format!("  {:.0}  {token_name}", details.time);
        for check in &details.checks {
            line += &format!("  {}={}", check.name, format_variant(check.state));
        }
        line += &format!("  {}", details.subject);
    }
    format!("{}\n", escape_text(&line))
}
