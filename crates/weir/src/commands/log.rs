//! `log`.

use std::path::PathBuf;

use clap::Args;
use weir_console::context::CommandContext;
use weir_console::output::to_json_object;
use weir_lib::operations::log::LogRequest;
use weir_lib::text::escape_text;
use weir_lib::{ApiResult, ManifestRecord};

use super::listing::Listing;
use super::options::{HubOption, PageOptions, unescape_argument};
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct LogArguments {
    /// Show this revision and its ancestors; A..B leaves out those of A [default: the checked-out revision]
    #[arg(value_name = "REV")]
    revision: Option<String>,
    /// Show every visible manifest, on all branches
    #[arg(long, conflicts_with = "revision")]
    all: bool,
    /// Follow only the first parent of each merge: on a protected branch, its landings
    #[arg(long, conflicts_with = "all")]
    first_parent: bool,
    /// Show only the manifests whose author contains this text
    #[arg(long, value_name = "TEXT")]
    author: Option<String>,
    #[command(flatten)]
    page: PageOptions,
    #[command(flatten)]
    hub: HubOption,
    /// Show only the manifests that changed this file or directory
    #[arg(value_name = "PATH", last = true)]
    path: Option<PathBuf>,
}

/// Runs `log`.
pub(crate) fn run_log(
    arguments: LogArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let mut revision = arguments.revision;
    let listing = Listing {
        field: "manifests",
        format_record: &format_manifest,
    };
    let mut is_truncated = false;
    listing.print_with_fields(&arguments.page, context, |page| {
        let result = client.run(&LogRequest {
            revision: revision.take(),
            all: arguments.all,
            first_parent: arguments.first_parent,
            author: arguments.author.clone(),
            path: arguments.path.as_deref().map(unescape_argument),
            limit: page.limit,
            cursor: page.cursor,
            hub: arguments.hub.hub_name.clone(),
        })?;
        // A branch may move between two pages.
        revision = result
            .revision
            .as_ref()
            .map(|start| match result.excluded_id {
                Some(excluded_id) => format!("{excluded_id}..{}", start.id),
                None => start.id.to_string(),
            });
        let mut fields = result
            .revision
            .as_ref()
            .map(to_json_object)
            .unwrap_or_default();
        if result.truncated {
            is_truncated = true;
            fields.insert("truncated".to_owned(), true.into());
        }
        Ok((result.page, fields))
    })?;
    if is_truncated {
        context.print_notice("notice: this list lacks commits outside this leaf's scope; `weir log --hub NAME` lists them, and `weir scope widen --depth N` fetches them");
    }
    Ok(())
}

fn format_manifest(manifest: &ManifestRecord) -> String {
    let ManifestRecord {
        id,
        time,
        branch,
        author,
        message,
        ..
    } = manifest;
    let subject = message.lines().next().unwrap_or_default();
    let line = format!("{id:.12}  {time:.0}  {branch}  {author}  {subject}");
    format!("{}\n", escape_text(&line))
}
