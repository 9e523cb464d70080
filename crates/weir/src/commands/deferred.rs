//! `deferred`.

use std::fmt::Write;

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::operations::deferred::DeferredRequest;
use weir_lib::text::{escape_text, format_count};
use weir_lib::{ApiResult, DeferredRecord};

use super::listing::Listing;
use super::options::{HubOption, PageOptions};
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct DeferredArguments {
    /// Show only this manifest
    id: Option<String>,
    #[command(flatten)]
    page: PageOptions,
    #[command(flatten)]
    hub: HubOption,
}

/// Runs `deferred`.
pub(crate) fn run_deferred(
    arguments: DeferredArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let listing = Listing {
        field: "deferred",
        format_record: &format_deferred,
    };
    listing.print(&arguments.page, context, |page| {
        let request = DeferredRequest {
            id: arguments.id.clone(),
            limit: page.limit,
            cursor: page.cursor,
            hub: arguments.hub.hub_name.clone(),
        };
        Ok((client.run(&request)?, None))
    })
}

fn format_deferred(deferred: &DeferredRecord) -> String {
    let mut text = format!(
        "{}  pushed by {}, {} s ago, {}\n",
        deferred.id,
        escape_text(deferred.pushed_by.as_deref().unwrap_or("an unknown sender")),
        deferred.age_seconds,
        format_count(deferred.attempt_count, "request"),
    );
    for missing in &deferred.missing {
        let path = missing
            .path
            .as_deref()
            .map(|path| format!("  {}", escape_text(path)))
            .unwrap_or_default();
        let _ = writeln!(text, "  missing {} {}{path}", missing.kind, missing.id);
    }
    text
}
