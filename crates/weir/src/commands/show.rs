//! `show`.

use std::fmt::Write;

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::operations::show::ShowRequest;
use weir_lib::text::escape_text;
use weir_lib::{ApiResult, ManifestRecord};

use super::options::DiffOutputOptions;
use crate::client::LeafClient;

#[derive(Debug, Args)]
pub(crate) struct ShowArguments {
    /// An id, a unique id prefix or a branch [default: the checked-out revision]
    #[arg(value_name = "REV")]
    revision: Option<String>,
    #[command(flatten)]
    options: DiffOutputOptions,
}

/// Runs `show`.
pub(crate) fn run_show(
    arguments: ShowArguments,
    client: &LeafClient,
    context: &CommandContext,
) -> ApiResult<()> {
    let mut request = ShowRequest {
        revision: arguments.revision,
        options: arguments.options.to_request_options(context.json),
    };
    if request.options.stream && !request.options.name_only {
        // The header precedes the patch, and a result follows its stream.
        let mut summary_request = request.clone();
        summary_request.options.name_only = true;
        summary_request.options.stream = false;
        let summary = client.run(&summary_request)?;
        context.print_output(&summary.manifest, format_header)?;
        request.revision = Some(summary.manifest.id.to_string());
    }
    context.print_output(&client.run(&request)?, |_| String::new())
}

pub(super) fn format_header(manifest: &ManifestRecord) -> String {
    let ManifestRecord {
        id,
        parents,
        branch,
        author,
        time,
        message,
        ..
    } = manifest;
    let mut text = format!("Manifest: {id}\n");
    for parent in parents {
        let _ = writeln!(text, "Parent:   {parent}");
    }
    let branch = escape_text(branch);
    let author = escape_text(author);
    let _ = writeln!(
        text,
        "Branch:   {branch}\nAuthor:   {author}\nTime:     {time:.0}"
    );
    if let Some(token_name) = &manifest.pushed_by {
        let _ = writeln!(text, "Token:    {}", escape_text(token_name));
    }
    text.push('\n');
    for line in message.lines() {
        let _ = writeln!(text, "    {}", escape_text(&line.replace('\t', "    ")));
    }
    text + "\n"
}
